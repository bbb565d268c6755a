//! ASOF JOIN, which gives each left row the one right row that has its keys and is nearest under an inequality.
//!
//! A window gives each right row the time of the next one. The join is then an ordinary one on the interval between the
//! two, which the join operator searches through an index. So the left side is never sorted, and need not move.

use std::ops::ControlFlow;

use model::{
    Comparison, Error, Expr, Function, Result, SortKey, SqlState,
    logical::{Bound, Frame, Logical, Window, WindowCall, WindowFunction},
};
use sqlparser::ast::{self, JoinConstraint};

use super::{QueryBinder, expr::unnested, fail, from::Relation, join::kind_of, refuse, scope::Scope};
use crate::{
    lower::tree,
    parse::{Name, identifier},
};

impl QueryBinder<'_> {
    /// In `FROM t ASOF JOIN u`, PostgreSQL takes the word for the alias of `t`, and so has the parser. This gives the table
    /// without it, if `next` names that table as it could not under an alias.
    pub fn before_asof(
        &self,
        factor: &ast::TableFactor,
        next: &ast::Join,
        others: &Scope,
    ) -> Result<Option<ast::TableFactor>> {
        let is_asof = |it: &ast::TableAlias| {
            !it.explicit && it.columns.is_empty() && it.name.quote_style.is_none() && identifier(&it.name) == "asof"
        };
        let Some(Some(constraint)) = kind_of(next).map(|it| it.1).filter(|_| alias_of(factor).is_some_and(is_asof))
        else {
            return Ok(None);
        };
        let (mut qualifiers, mut may_be_asof) = (Vec::new(), matches!(constraint, JoinConstraint::Using(_)));
        if let JoinConstraint::On(condition) = constraint {
            let _: ControlFlow<()> = ast::visit_expressions(condition, |part| {
                if let ast::Expr::CompoundIdentifier(parts) = part {
                    qualifiers.extend(parts.iter().nth_back(1).map(identifier));
                }
                ControlFlow::Continue(())
            });
            may_be_asof = may_have_inequality(condition);
            let has_query = ast::visit_relations(condition, |_| ControlFlow::Break(())).is_break();
            qualifiers.retain(|name| !has_query || name == "asof");
        }
        if !may_be_asof || qualifiers.iter().any(|name| name == "asof") {
            return Ok(None);
        }
        let mut bare = factor.clone();
        if let ast::TableFactor::Table { name, alias, .. } = &mut bare {
            let own = Name::new(name)?.name;
            let is_another = label_of(&next.relation).is_none_or(|it| it == own)
                || others.tables.iter().any(|item| item.name == own)
                || self.item(std::slice::from_ref(&own)).is_ok();
            if qualifiers.contains(&own) && !is_another {
                *alias = None;
                return Ok(Some(bare));
            }
        }
        if self.is_in_stored_text() {
            return Ok(None);
        }
        Err(Error::new(SqlState::SYNTAX_ERROR, "ASOF could start the join, or be the alias of the table before it")
            .with_hint("Give that table an alias, as in FROM trades t ASOF JOIN. For the alias, write AS asof."))
    }

    /// Adds to `right` the end of each row's interval, and to `on` that the left row lies before it.
    pub fn keep_nearest(&mut self, left: &Logical, right: &mut Relation, on: &mut Vec<Expr>) -> Result<()> {
        use Comparison::*;
        let (of_left, of_right) = (tree::delivered(left), tree::delivered(&right.plan));
        let is_lateral = tree::any_expr(&right.plan, &|expr| tree::reads(expr, &of_left));
        refuse(&[(is_lateral, "a LATERAL right side of an ASOF JOIN")])?;
        let (mut conditions, mut keys, mut times) = (Vec::new(), Vec::new(), Vec::new());
        for part in Expr::all(std::mem::take(on)).conjuncts() {
            let is_plain = self.placeholders(&part).is_empty() && !expression::is_volatile(&part);
            let is_of = |value: &Expr, own, other| tree::reads(value, own) && !tree::reads(value, other);
            let are_sides =
                |ours, theirs| is_plain && is_of(ours, &of_left, &of_right) && is_of(theirs, &of_right, &of_left);
            let (ours, comparison, theirs) = match &part {
                Expr::Call { function: Function::Compare(it), args, .. } if are_sides(&args[0], &args[1]) => {
                    (&args[0], *it, &args[1])
                }
                Expr::Call { function: Function::Compare(it), args, .. } if are_sides(&args[1], &args[0]) => {
                    (&args[1], it.mirrored(), &args[0])
                }
                _ => return Err(other_condition()),
            };
            let theirs = self.builder.compute(&mut right.plan, [theirs.clone()])[0];
            conditions.push(ours.clone().compare(comparison, theirs.into()));
            match comparison {
                Equal | NotDistinct => keys.push(theirs),
                GreaterOrEqual => times.push((ours.clone(), Less, theirs)),
                Greater => times.push((ours.clone(), LessOrEqual, theirs)),
                LessOrEqual => times.push((ours.clone(), Greater, theirs)),
                Less => times.push((ours.clone(), GreaterOrEqual, theirs)),
                _ => return Err(other_condition()),
            }
        }
        let Ok([(ours, ends, time)]) = <[_; 1]>::try_from(times) else {
            return fail(SqlState::SYNTAX_ERROR, "an ASOF JOIN needs exactly one inequality between its sides");
        };
        // Of rows with one time, all but the last get an empty interval. Rows without a time come after all others.
        let key = SortKey { column: time, descending: matches!(ends, Greater | GreaterOrEqual), nulls_first: false };
        let next = self.builder.names.column(format!("lead({})", self.builder.names.of(time)), time.ty);
        let frame = Frame { start: Bound::Unbounded, end: Bound::Groups(0) };
        let calls = vec![WindowCall { function: WindowFunction::Shift(1), args: vec![time], frame, output: next }];
        let window =
            Window { partition: tree::unique(keys), peer_keys: 1, order: right.order.breaking_ties_of(&[key]), calls };
        right.plan = Logical::Window { input: Box::new(tree::take(&mut right.plan)), window };
        conditions.push(tree::any([ours.compare(ends, next.into()), tree::is_null(next.into())]));
        *on = conditions;
        Ok(())
    }
}

/// In any spelling. A call may be of a function in SQL that compares.
fn may_have_inequality(condition: &ast::Expr) -> bool {
    use ast::{BinaryOperator::*, Expr as E};
    match unnested(condition) {
        E::BinaryOp { left, op: And, right } => may_have_inequality(left) || may_have_inequality(right),
        E::BinaryOp { op, .. } => {
            matches!(op, Gt | GtEq | Lt | LtEq | Overlaps | Custom(_) | PGCustomBinaryOperator(_))
        }
        E::UnaryOp { expr, .. } | E::IsTrue(expr) | E::IsNotTrue(expr) | E::IsFalse(expr) | E::IsNotFalse(expr) => {
            may_have_inequality(expr)
        }
        other => {
            matches!(other, E::Between { .. } | E::Function(_) | E::Case { .. } | E::AnyOp { .. } | E::AllOp { .. })
        }
    }
}

fn other_condition() -> Error {
    Error::unsupported("a condition of an ASOF JOIN that does not compare a value of one side with one of the other")
        .with_hint("Filter the side in a subquery, or the result in WHERE.")
}

pub fn alias_of(factor: &ast::TableFactor) -> Option<&ast::TableAlias> {
    use ast::TableFactor::*;
    match factor {
        Table { alias, .. }
        | Derived { alias, .. }
        | Function { alias, .. }
        | UNNEST { alias, .. }
        | NestedJoin { alias, .. }
        | Pivot { alias, .. } => alias.as_ref(),
        _ => None,
    }
}

/// The one name by which a condition can mean the item, if it has only one.
fn label_of(factor: &ast::TableFactor) -> Option<String> {
    match (alias_of(factor), factor) {
        (Some(alias), _) => Some(identifier(&alias.name)),
        (None, ast::TableFactor::Table { name, .. }) => Name::new(name).ok().map(|name| name.name),
        _ => None,
    }
}
