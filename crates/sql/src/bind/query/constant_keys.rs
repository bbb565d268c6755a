//! Keys of grouping sets that read no column, hold a subquery, or equal another expression once constants are folded.
//!
//! The first kind is NULL where a set leaves it out. PostgreSQL 15 still takes it for a constant, and neither sorts
//! by it nor compares it. And whether the same expression elsewhere means the key depends on whether its planner has
//! folded it. Where either would show, the query is refused.

use std::{
    collections::{HashMap, HashSet},
    ops::ControlFlow,
};

use itertools::Itertools;
use model::{Column, Expr, Result, Type};
use sqlparser::ast;

use super::{QueryBinder, clauses::Order, deferred::Work, group_by::GroupBy, refuse};

impl QueryBinder<'_> {
    /// `compared` are the keys of the query's windows and DISTINCT. `computed` are its outputs, its HAVING, and
    /// all that its windows take.
    pub fn check_constant_keys(
        &mut self,
        select: &ast::Select,
        group_by: &GroupBy,
        order: &[Order],
        compared: &[&Expr],
        computed: &[&Expr],
    ) -> Result<()> {
        for key in group_by.optional_keys() {
            let read = self.reads(key);
            let is_drawn = expression::is_volatile(key) || self.has_volatile_operand(key) || self.has_series(key);
            if is_drawn || read.into_iter().any(|column| self.block().scope.has(column)) {
                continue;
            }
            // To PostgreSQL, the output `'x'` is the key `'x'::text`.
            let is_untyped_output = matches!(key, Expr::Literal(value, Type::Text)
                if computed.iter().any(|it| matches!(it, Expr::Literal(own, Type::Unknown) if own == value)));
            // Sorting by it is harmless where the later keys alone would also put its NULLs at that end.
            let is_sorted = order.iter().enumerate().any(|(at, sort)| {
                let agrees = |later: &Order| {
                    later.nulls_first == sort.nulls_first && group_by.is_left_out_with(key, &later.expr)
                };
                self.original(&sort.expr) == self.original(key)
                    && !(sort.expr == *key && order[at + 1..].iter().all(agrees))
            });
            let key = self.original(key);
            let is_compared = is_sorted || compared.iter().any(|other| self.original(other) == key);
            let is_repeated = computed.iter().map(|it| mentions(self.original(it), key)).sum::<usize>() > 1;
            let may_be_unfolded = || {
                let is_time =
                    matches!(key.ty().unrounded(), Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz);
                is_time || !key.columns().is_empty() || asks_the_connection(select)
            };
            refuse(&[
                (is_compared, "a constant key of a grouping set as a key of ORDER BY, DISTINCT or a window"),
                (
                    is_repeated && may_be_unfolded() || is_untyped_output,
                    "repeating a key of a grouping set that reads no column",
                ),
            ])?;
        }
        Ok(())
    }

    /// PostgreSQL plans each copy of a subquery on its own. So only one output, and the `sorted` keys of ORDER BY,
    /// DISTINCT ON and windows, mean a key that holds one. Any other copy is computed anew, which shows where a
    /// set leaves out the key or a column that it reads.
    ///
    /// A key `of_windows` that is bound first has a subquery of its own, so we cannot tell whether it is a copy.
    pub fn check_subquery_keys(
        &mut self,
        group_by: &GroupBy,
        outputs: &[&Expr],
        sorted: &[&Expr],
        others: &[&Expr],
        of_windows: &[&Expr],
    ) -> Result<()> {
        let optional: HashSet<_> = group_by.optional_keys().collect();
        if optional.is_empty() {
            return Ok(());
        }
        for key in &group_by.keys {
            let original = self.original(key).clone();
            let is_subquery = |column: &Column| matches!(self.deferred[column].work, Work::Subquery(_));
            if !self.placeholders(&original).iter().any(is_subquery) {
                continue;
            }
            let may_be_copy = |expr: &&Expr| {
                *self.original(expr) != original && self.placeholders(self.original(expr)).iter().any(is_subquery)
            };
            let is_in_doubt = of_windows.iter().any(may_be_copy);
            let mut read = self.reads(key);
            read.retain(|column| self.block().scope.has(*column));
            let may_differ = read.into_iter().any(|column| {
                optional.contains(key) || optional.iter().any(|other| *self.original(other) == Expr::from(column))
            });
            let is_key = |expr: &&&Expr| *self.original(expr) == original;
            let mut rest = outputs.iter().chain(sorted).filter(|it| !is_key(it)).chain(others);
            let is_repeated =
                outputs.iter().filter(is_key).count() > 1 || rest.any(|it| mentions(self.original(it), &original) > 0);
            refuse(&[(
                may_differ && (is_repeated || is_in_doubt),
                "repeating a key of a grouping set that holds a subquery",
            )])?;
        }
        Ok(())
    }

    /// PostgreSQL folds constants before it looks for keys, so it takes `k + 2` for the key `k + (1 + 1)`. We would
    /// compute it from the key `k`, which shows where a set leaves out only one of the two.
    pub fn check_folded_keys(&self, group_by: &GroupBy, exprs: &[&Expr]) -> Result<()> {
        if group_by.optional_keys().next().is_none() {
            return Ok(());
        }
        let keys = group_by.keys.iter().map(|key| self.original(key));
        let mut keys = keys.into_group_map_by(|&key| expression::fold_around_marks(key.clone()));
        keys.retain(|folded, _| !folded.columns().is_empty());
        let is_respelled = exprs.iter().any(|expr| respells_key(self.original(expr), &keys));
        refuse(&[(is_respelled, "repeating a key of a grouping set with its constants written in another way")])
    }
}

/// Whether some part of `expr` folds to the same as a key that it does not contain. `keys` are listed by what they fold to.
fn respells_key(expr: &Expr, keys: &HashMap<Expr, Vec<&Expr>>) -> bool {
    model::interrupt::poll();
    if expr.columns().is_empty() {
        return false;
    }
    match (keys.get(&expression::fold_around_marks(expr.clone())), expr) {
        (Some(alike), _) => alike.iter().any(|key| mentions(expr, key) == 0),
        (None, Expr::Call { args, .. }) => args.iter().any(|arg| respells_key(arg, keys)),
        (None, _) => false,
    }
}

fn mentions(expr: &Expr, key: &Expr) -> usize {
    model::interrupt::poll();
    match expr {
        _ if expr == key => 1,
        Expr::Call { args, .. } => args.iter().map(|arg| mentions(arg, key)).sum(),
        _ => 0,
    }
}

/// Whether it calls a function without arguments, such as `now()` or `current_user`. Binding has made a literal of that.
fn asks_the_connection(select: &ast::Select) -> bool {
    let found = ast::visit_expressions(select, |part| match part {
        ast::Expr::Function(call) => match &call.args {
            ast::FunctionArguments::List(list) if !list.args.is_empty() => ControlFlow::Continue(()),
            _ => ControlFlow::Break(()),
        },
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}
