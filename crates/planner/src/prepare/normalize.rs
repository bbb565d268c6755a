//! Rewrites that are right whatever the data: folding, moving conditions down, and weakening outer joins.

use expression::{access_paths, fold, is_volatile};
use model::{
    Column, Expr, Function, Type, Value,
    logical::{JoinKind, Logical},
};

use super::{
    barriers,
    branches::{guard_columns, take_postponed},
    stored::Stored,
};
use crate::prepare::conditions::{
    checks_rows, implied, is_movable, is_not_null, is_worth_substituting, join_key, reads_only, rejects_nulls,
    restriction, split, substitute, without_row_checks,
};

pub fn normalize(node: Logical) -> Logical {
    let below = |input: Box<Logical>| Box::new(normalize(*input));
    match node {
        Logical::Filter { input, condition } => {
            let mut conditions = split(condition);
            // One of the joins is the subquery's own.
            if matches!(&*input, Logical::Join { left, .. } if has_join(left)) {
                conditions.extend(conditions.iter().filter_map(without_row_checks).collect::<Vec<_>>());
            }
            push(normalize(*input), conditions)
        }
        Logical::Map { input, exprs } => {
            let exprs = exprs.into_iter().map(|(column, expr)| (column, fold(guard_columns(expr, &input)))).collect();
            map(normalize(*input), exprs)
        }
        Logical::Join { kind, left, right, on } => {
            let (mut left, mut right) = (normalize(*left), normalize(*right));
            let mut postponed = if kind == JoinKind::Full { vec![] } else { take_postponed(&mut left, &on) };
            if kind == JoinKind::Inner {
                postponed.extend(take_postponed(&mut right, &on));
            }
            postponed.into_iter().rev().fold(Join { kind, left, right, on: vec![] }.add(split(on), vec![]), map)
        }
        Logical::Aggregate { input, keys, calls } => Logical::Aggregate { input: below(input), keys, calls },
        Logical::Window { input, window } => Logical::Window { input: below(input), window },
        Logical::Unnest { input, unnest } => Logical::Unnest { input: below(input), unnest },
        // Clients ask for no rows to learn a query's columns, and expect neither a wait nor an error.
        Logical::Limit { input, count: Some(0), .. } => Logical::Values { columns: input.columns(), rows: vec![] },
        Logical::Limit { input, order, offset, count } => Logical::Limit { input: below(input), order, offset, count },
        Logical::Union { inputs, columns } => {
            Logical::Union { inputs: inputs.into_iter().map(|(input, own)| (normalize(input), own)).collect(), columns }
        }
        leaf => leaf,
    }
}

fn has_join(node: &Logical) -> bool {
    matches!(node, Logical::Join { .. }) || node.inputs().into_iter().any(has_join)
}

/// Expressions over literal rows become literal rows, so that an INSERT knows its owners.
fn map(input: Logical, exprs: Vec<(Column, Expr)>) -> Logical {
    if let Logical::Values { columns, rows } = &input {
        let extend = |row: &Vec<Value>| {
            let literals =
                columns.iter().zip(row).map(|(&column, value)| (column, Expr::Literal(value.clone(), column.ty)));
            let literals: Vec<_> = literals.collect();
            let computed = exprs.iter().map(|(_, expr)| match fold(substitute(expr, &literals)) {
                Expr::Literal(value, _) => Some(value),
                _ => None,
            });
            row.iter().cloned().map(Some).chain(computed).collect::<Option<Vec<_>>>()
        };
        if let Some(rows) = rows.iter().map(extend).collect() {
            let columns = columns.iter().copied().chain(exprs.iter().map(|&(column, _)| column)).collect();
            return Logical::Values { columns, rows };
        }
    }
    Logical::Map { input: Box::new(input), exprs }
}

/// The rows of `node` for which all `conditions` hold, with each applied as early as is legal.
pub fn push(node: Logical, mut conditions: Vec<Expr>) -> Logical {
    if conditions.is_empty() {
        return node;
    }
    if conditions.iter().any(|condition| matches!(condition, Expr::Literal(Value::Boolean(false) | Value::Null, _))) {
        return Logical::Values { columns: node.columns(), rows: vec![] };
    }
    let node = match node {
        Logical::Filter { input, condition } => {
            filter(push(*input, take(&mut conditions, is_movable)), vec![condition])
        }
        Logical::Map { input, exprs } => {
            // A copy of `random()` would not give the value that the column has.
            let down = take(&mut conditions, |condition| {
                is_worth_substituting(condition, &exprs) && !is_volatile(&substitute(condition, &exprs))
            });
            let down = down.iter().flat_map(|condition| split(substitute(condition, &exprs))).collect();
            Logical::Map { input: Box::new(push(*input, down)), exprs }
        }
        // A condition on the keys drops whole groups. With no keys there is a row even when nothing is left.
        Logical::Aggregate { input, keys, calls } if !keys.is_empty() => {
            let mut down = take(&mut conditions, |condition| drops_whole_groups(condition, &keys));
            let weaker = conditions.iter().filter_map(|condition| implied(condition, &keys));
            down.extend(weaker.filter(|condition| drops_whole_groups(condition, &keys)));
            Logical::Aggregate { input: Box::new(push(*input, down)), keys, calls }
        }
        Logical::Window { input, window } => {
            let down = take(&mut conditions, |condition| drops_whole_groups(condition, &window.partition));
            Logical::Window { input: Box::new(push(*input, down)), window }
        }
        // As in PostgreSQL, a row's own conditions come first, and so guard the functions that make its sets.
        Logical::Unnest { input, unnest } => {
            let own = input.columns();
            let down = take(&mut conditions, |condition| !is_volatile(condition) && reads_only(condition, &own));
            Logical::Unnest { input: Box::new(push(*input, down)), unnest }
        }
        Logical::Union { inputs, columns } => {
            let down = take(&mut conditions, |condition| !is_volatile(condition));
            let into = |(input, own): (Logical, Vec<Column>)| {
                let renames: Vec<_> = columns.iter().zip(&own).map(|(&column, &own)| (column, own.into())).collect();
                (push(input, down.iter().map(|condition| substitute(condition, &renames)).collect()), own)
            };
            Logical::Union { inputs: inputs.into_iter().map(into).collect(), columns }
        }
        Logical::Join { kind, left, right, on } => {
            return Join { kind, left: *left, right: *right, on: on.conjuncts() }.add(vec![], conditions);
        }
        Logical::Limit { input, .. } if node.is_barrier() => {
            push(*input, barriers::copies_to_pass(&mut conditions)).behind_barrier()
        }
        Logical::Scan { .. } => {
            conditions = conditions.into_iter().map(barriers::unmarked_if_plain).collect();
            node
        }
        // Below a LIMIT, a condition would change which rows are the first.
        other => other,
    };
    filter(node, conditions)
}

/// 0.0 and -0.0 form one group, and so do '1 day' and '24 hours', yet a condition can tell them apart.
pub fn drops_whole_groups(condition: &Expr, keys: &[Column]) -> bool {
    is_movable(condition)
        && reads_only(condition, keys)
        && !condition.columns().iter().any(|it| it.ty.has_equal_spellings())
}

/// Applies `conditions` after any that `input` already ends with.
fn filter(input: Logical, conditions: Vec<Expr>) -> Logical {
    let (input, mut all) = match input {
        Logical::Filter { input, condition } => (*input, condition.conjuncts()),
        other => (other, vec![]),
    };
    for condition in conditions.into_iter().flat_map(Expr::conjuncts) {
        if is_volatile(&condition) || !all.contains(&condition) {
            all.push(condition);
        }
    }
    if all.is_empty() { input } else { Logical::Filter { input: Box::new(input), condition: Expr::all(all) } }
}

fn take(conditions: &mut Vec<Expr>, wanted: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    conditions.extract_if(.., |condition| wanted(condition)).collect()
}

/// A join whose sides and conditions are already in their places.
struct Join {
    kind: JoinKind,
    left: Logical,
    right: Logical,
    on: Vec<Expr>,
}

impl Join {
    /// Adds conditions for matching, and conditions on the result.
    fn add(mut self, mut on: Vec<Expr>, mut above: Vec<Expr>) -> Logical {
        let before = self.kind;
        let constants = self.simplify(&mut above);
        if self.kind != before {
            on.splice(0..0, self.on.drain(..));
        }
        let Self { kind, left, right, on: mut kept } = self;
        let (lefts, rights) = (left.columns(), right.columns());
        if kind == JoinKind::Inner {
            on.append(&mut above);
            above = take(&mut on, |it| !is_movable(it) && join_key(it, &lefts, &rights).is_none());
        }
        // A condition that can fail stays above the joins, but one of them may still search by it.
        let waiting = above.iter().filter(|it| !is_movable(it) && !is_volatile(it) && !checks_rows(it));
        let hints = waiting.filter(|it| guides_search(it, kind, &left, &right));
        let hints: Vec<_> = hints.map(|it| Expr::call(Function::Later, [it.clone()], Type::Boolean)).collect();
        if kind == JoinKind::Inner { &mut on } else { &mut above }.extend(hints);

        // A left row that fails a condition on the result is lost either way, unless the left side is padded too.
        let mut to_left = if kind == JoinKind::Full { vec![] } else { share(&mut above, &lefts) };
        let mut to_right = vec![];
        // A row that can match nothing may be dropped only from a side whose unmatched rows are not delivered.
        let (trims_left, trims_right) = (matches!(kind, JoinKind::Inner | JoinKind::Semi), kind != JoinKind::Full);
        if trims_right {
            to_right.extend(share(&mut on, &rights));
            to_right.extend(unpadded(&right, &on));
        }
        if trims_left {
            to_left.extend(share(&mut on, &lefts));
            to_left.extend(unpadded(&left, &on));
        }
        kept.extend(on);
        let (mut left, mut right) = (push(left, to_left), push(right, to_right));

        let keys = kept.iter().filter_map(|condition| join_key(condition, &lefts, &rights));
        let keys: Vec<_> = keys.filter(|&(_, _, nulls_match)| !nulls_match).collect();
        if trims_right {
            right = inherit(right, &left, keys.iter().map(|&(from, to, _)| (from, to)));
        }
        if trims_left {
            left = inherit(left, &right, keys.iter().map(|&(to, from, _)| (from, to)));
        }

        let join = Logical::Join { kind, left: Box::new(left), right: Box::new(right), on: Expr::all(kept) };
        filter(if constants.is_empty() { join } else { map(join, constants) }, above)
    }

    /// Takes the weakest kind that gives the same rows once `above` is applied. Gives the columns that become constants.
    fn simplify(&mut self, above: &mut Vec<Expr>) -> Vec<(Column, Expr)> {
        let drops_padding = |side: &Logical| {
            let columns = side.columns();
            above.iter().any(|condition| rejects_nulls(condition, &columns))
        };
        match self.kind {
            JoinKind::Left if drops_padding(&self.right) => self.kind = JoinKind::Inner,
            // Only a padded row has a NULL in a column that no match has one in.
            JoinKind::Left if let Some(at) = above.iter().position(|it| self.asks_for_padding(it)) => {
                above.remove(at);
                self.kind = JoinKind::Anti;
                return self.right.columns().into_iter().map(|it| (it, Expr::Literal(Value::Null, it.ty))).collect();
            }
            JoinKind::Full => match (drops_padding(&self.left), drops_padding(&self.right)) {
                (true, true) => self.kind = JoinKind::Inner,
                (true, false) => self.kind = JoinKind::Left,
                (false, true) => {
                    std::mem::swap(&mut self.left, &mut self.right);
                    self.kind = JoinKind::Left;
                }
                (false, false) => {}
            },
            JoinKind::Mark(mark) => {
                let unmarked = Expr::call(Function::Not, [mark.into()], Type::Boolean);
                for (test, kind, value) in
                    [(mark.into(), JoinKind::Semi, Expr::TRUE), (unmarked, JoinKind::Anti, Expr::FALSE)]
                {
                    if !take(above, |condition| *condition == test).is_empty() {
                        self.kind = kind;
                        return vec![(mark, value)];
                    }
                }
            }
            _ => {}
        }
        vec![]
    }

    fn asks_for_padding(&self, condition: &Expr) -> bool {
        let Expr::Call { function: Function::IsNull, args, .. } = condition else { return false };
        let (&[Expr::Column(column)], false) = (&args[..], self.on.iter().any(is_volatile)) else { return false };
        self.right.columns().contains(&column)
            && (self.on.iter().any(|it| rejects_nulls(it, &[column]))
                || Stored::of(&self.right, column).is_some_and(|it| !it.may_be_null))
    }
}

/// Whether the join that first has all columns of `condition` could search by it.
fn guides_search(condition: &Expr, kind: JoinKind, left: &Logical, right: &Logical) -> bool {
    let Some(mut side) = [left, right].into_iter().find(|side| reads_only(condition, &side.columns())) else {
        let rights = right.columns();
        return kind == JoinKind::Inner && !access_paths(condition, &|column| rights.contains(&column)).is_empty();
    };
    while let Logical::Filter { input, .. } = side {
        side = input;
    }
    matches!(side, Logical::Join { kind, left, right, .. } if guides_search(condition, *kind, left, right))
}

/// Takes the conditions that read only `columns`, and adds what the others imply for those columns.
fn share(conditions: &mut Vec<Expr>, columns: &[Column]) -> Vec<Expr> {
    let mut taken = take(conditions, |condition| is_movable(condition) && reads_only(condition, columns));
    taken.extend(conditions.iter().filter_map(|condition| implied(condition, columns)));
    taken
}

/// IS NOT NULL for the padded columns of `side` that `on` rejects, which turns their outer joins into inner ones.
fn unpadded(side: &Logical, on: &[Expr]) -> Vec<Expr> {
    fn is_padded(node: &Logical, column: Column) -> bool {
        match node {
            Logical::Join { kind: JoinKind::Full, .. } => node.columns().contains(&column),
            Logical::Join { kind: JoinKind::Left, right, .. } if right.columns().contains(&column) => true,
            _ => node.inputs().into_iter().any(|input| is_padded(input, column)),
        }
    }
    let rejected = |condition: &Expr| {
        let mut columns = condition.columns();
        columns.retain(|&column| rejects_nulls(condition, &[column]) && is_padded(side, column));
        columns
    };
    on.iter().flat_map(rejected).map(is_not_null).collect()
}

/// Gives `side` the constants and ranges that are known of the keys on the `other` side.
fn inherit<'a>(side: Logical, other: &Logical, keys: impl Iterator<Item = (&'a Expr, &'a Expr)>) -> Logical {
    let (theirs, ours) = (known(other), known(&side));
    let theirs: Vec<_> = theirs.into_iter().filter_map(restriction).collect();
    let transferred = keys.flat_map(|(from, to)| theirs.iter().filter_map(move |known| known.transfer(from, to)));
    let new = transferred.filter(|condition| !ours.contains(&condition)).collect();
    push(side, new)
}

/// Conditions that hold for every row. They may read columns that are no longer delivered.
fn known(node: &Logical) -> Vec<&Expr> {
    match node {
        Logical::Filter { input, condition } => {
            let mut known = known(input);
            match condition {
                Expr::Call { function: Function::And, args, .. } => known.extend(args),
                one => known.push(one),
            }
            known
        }
        Logical::Join { kind: JoinKind::Full, .. } | Logical::Union { .. } => vec![],
        Logical::Join { kind, left, .. } if *kind != JoinKind::Inner => known(left),
        _ => node.inputs().into_iter().flat_map(known).collect(),
    }
}
