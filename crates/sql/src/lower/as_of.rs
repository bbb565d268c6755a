//! `FROM e JOIN d ON d.t = (SELECT max(t) FROM d x WHERE x.t <= e.t)`: a subquery whose value is the key of a join.
//!
//! A subquery is usually computed for the rows of the whole FROM list. Here those are all pairs of `e` and `d`, since
//! the join has no key yet. So this one is computed for the rows of `e` alone, before the join. That may be for rows
//! which the join would have dropped, so it must be unable to fail, and must not be volatile.

use expression::{can_fail, is_volatile};
use model::{
    Aggregate, Column, Comparison, Expr, Function, Result,
    logical::{JoinKind, Logical},
};

use super::{Builder, Columns, tree};

impl Builder {
    /// Joins the value of `subquery` to the table of `from` that it reads, if it is such a key. `from` is about to be
    /// filtered by the equality of that value with `partner`.
    pub fn as_of_key(
        &mut self,
        from: &mut Logical,
        subquery: &Logical,
        value: Column,
        partner: &Expr,
    ) -> Result<Option<Expr>> {
        let outer = tree::outer_columns(subquery);
        let read: Columns = outer.iter().copied().collect();
        let is_bound = |it: &Expr| {
            use Comparison::*;
            let Expr::Call { function, .. } = it else { return false };
            matches!(function, Function::Compare(Less | LessOrEqual | Greater | GreaterOrEqual))
                && tree::reads(it, &read)
        };
        let has_bound = tree::any_expr(subquery, &|expr| expr.clone().conjuncts().iter().any(is_bound));
        if !has_bound || !picks_one_row(subquery) || tree::any_expr(subquery, &|it| can_fail(it) || is_volatile(it)) {
            return Ok(None);
        }
        let Some((table, known, renaming)) = asking_table(from, &outer, partner, Vec::new()) else { return Ok(None) };
        let own = tree::delivered(table);
        let is_own = |it: &Expr| it.columns().iter().all(|it| own.contains(it)) && !can_fail(it) && !is_volatile(it);
        *table = tree::filter(tree::take(table), known.into_iter().filter(is_own));
        let (mut subquery, copied) = self.copy(subquery)?;
        tree::rename(&mut subquery, &renaming);
        self.scalar(table, subquery, copied[&value]).map(Some)
    }
}

/// Whether `plan` has at most one row, which it takes from its input.
pub fn picks_one_row(plan: &Logical) -> bool {
    match plan {
        Logical::Map { input, .. } => picks_one_row(input),
        Logical::Limit { count, .. } => *count == Some(1),
        Logical::Aggregate { keys, calls, .. } => {
            keys.is_empty() && calls.iter().all(|call| matches!(call.function, Aggregate::Min | Aggregate::Max))
        }
        _ => false,
    }
}

/// A table of `from`, other than that of `partner`, which has each of the `outer` columns or one that must equal it. Also
/// gives the conditions on the way down to it, and its column for each of `outer`.
fn asking_table<'a>(
    from: &'a mut Logical,
    outer: &[Column],
    partner: &Expr,
    mut known: Vec<Expr>,
) -> Option<(&'a mut Logical, Vec<Expr>, tree::Renaming)> {
    fn is_join(plan: &Logical) -> bool {
        matches!(plan, Logical::Join { .. }) || matches!(plan, Logical::Filter { input, .. } if is_join(input))
    }
    if !is_join(from) {
        let own = tree::delivered(from);
        let stand_in = |&column: &Column| {
            let equal = |a: Column, b: Column| known.contains(&Expr::from(a).compare(Comparison::Equal, b.into()));
            let is_same = |it: Column| {
                it.ty == column.ty && !it.ty.has_equal_spellings() && (equal(it, column) || equal(column, it))
            };
            let found = own.get(&column).copied().or_else(|| from.columns().into_iter().find(|&it| is_same(it)));
            Some((column, found?))
        };
        let renaming = outer.iter().map(stand_in).collect::<Option<_>>()?;
        let is_other = !partner.columns().is_empty() && !tree::reads(partner, &own);
        return (is_other && tree::outer_columns(from).is_empty()).then_some((from, known, renaming));
    }
    match from {
        Logical::Filter { input, condition } => {
            known.extend(condition.clone().conjuncts());
            asking_table(input, outer, partner, known)
        }
        Logical::Join { kind: JoinKind::Inner, left, right, on } => {
            known.extend(on.clone().conjuncts());
            asking_table(left, outer, partner, known.clone()).or_else(|| asking_table(right, outer, partner, known))
        }
        Logical::Join { kind, left, .. } if *kind != JoinKind::Full => asking_table(left, outer, partner, known),
        _ => None,
    }
}
