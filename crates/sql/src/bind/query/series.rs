//! Functions that return sets, in a select list. They repeat each row, and those of one list run side by side.

use expression::SetColumn;
use itertools::Itertools;
use model::{
    Column, Expr, Result, SqlState,
    logical::{Logical, WindowFunction},
};
use sqlparser::ast;

use super::{
    QueryBinder,
    clauses::Order,
    deferred::Work,
    expr::unnested,
    fail,
    function::{no_such_function, plain_call},
    group_by::IN_GROUP_BY,
    refuse,
    row_order::RowOrder,
    scope::Clause,
};
use crate::{
    lower::{Question, Subquery, tree},
    parse::{BETWEEN_SYMMETRIC, NOT_BETWEEN_SYMMETRIC},
};

const UNUSED: &str = "a set-returning function whose values are not used";

/// The sets of one select list.
#[derive(Default)]
pub struct Sets {
    /// Each call with its placeholder, so that GROUP BY and ORDER BY can repeat it and mean the same.
    pub calls: Vec<(SetColumn, Expr)>,
    /// Once the rows have been repeated: the order of their copies, and the columns of the members.
    repeated: Option<(RowOrder, Vec<Column>)>,
}

impl QueryBinder<'_> {
    /// `field` names one column of a function that has several, as in `(jsonb_each(x)).key`.
    pub fn set_in_select_list(&mut self, name: &str, args: Vec<Expr>, field: Option<&str>) -> Result<Expr> {
        let is_allowed = [Clause::Output, IN_GROUP_BY].contains(&self.block().clause);
        refuse(&[(!is_allowed, &format!("{name} outside FROM and the select list"))])?;
        if name == "unnest" && args.len() > 1 {
            return no_such_function(name, &args);
        }
        let mut columns = self.set_call(name, args)?;
        if let Some(field) = field {
            let is_row = columns.len() > 1;
            columns.retain(|column| is_row && column.name == Some(field));
            if columns.is_empty() {
                return fail(SqlState::UNDEFINED_COLUMN, format!("{name} has no column \"{field}\""));
            }
        }
        refuse(&[(columns.len() > 1, &format!("the whole row of {name} as a value"))])?;
        let column = columns.remove(0);
        let earlier = self.block().sets.calls.iter().find(|it| it.0 == column && !expression::is_volatile(&column.set));
        let placeholder = earlier.map(|it| it.1.clone()).unwrap_or_else(|| self.defer(name, Work::Set(column.clone())));
        self.block().sets.calls.push((column, placeholder.clone()));
        Ok(placeholder)
    }

    /// Repeats the rows of `plan` for the sets in `exprs`. Those among the arguments of others come first.
    pub fn attach_sets<'e>(&mut self, plan: &mut Logical, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        let (mut levels, mut order, mut members) = (Vec::new(), RowOrder::default(), Vec::new());
        exprs.into_iter().for_each(|expr| _ = self.find_sets(plan, expr, &mut levels));
        for level in levels {
            let named =
                |(placeholder, set): &(Column, SetColumn)| (self.builder.names.of(*placeholder).into(), set.clone());
            let unnest = self.unnest(plan, level.iter().map(named).collect())?;
            for ((placeholder, _), (_, member)) in level.into_iter().zip(unnest.sets) {
                self.note_resolved(placeholder, member);
                members.push(member);
            }
            order = order.joined(RowOrder::as_generated(unnest.ordinality, false));
            self.block().sets.repeated = Some((order.clone(), members.clone()));
        }
        Ok(())
    }

    /// Adds the sets of `expr` that `plan` lacks to `levels`, and says how deeply they are nested.
    fn find_sets(&self, plan: &Logical, expr: &Expr, levels: &mut Vec<Vec<(Column, SetColumn)>>) -> usize {
        let depth = |placeholder: Column| match &self.deferred[&placeholder].work {
            Work::Subquery(Subquery { question: Question::Value(_), .. }) | Work::Call(..) => 0,
            _ if self.is_resolved(placeholder, plan) => 0,
            Work::Once(inner) | Work::Subquery(Subquery { question: Question::Any(inner), .. }) => {
                self.find_sets(plan, inner, levels)
            }
            Work::Set(column) => {
                let level = self.find_sets(plan, &column.set, levels);
                levels.resize(levels.len().max(level + 1), Vec::new());
                if levels[level].iter().all(|(other, _)| *other != placeholder) {
                    levels[level].push((placeholder, column.clone()));
                }
                level + 1
            }
        };
        self.placeholders(expr).into_iter().map(depth).max().unwrap_or(0)
    }

    pub fn has_series(&self, expr: &Expr) -> bool {
        self.placeholders(expr).iter().any(|placeholder| match &self.deferred[placeholder].work {
            Work::Set(_) => true,
            Work::Once(inner) | Work::Subquery(Subquery { question: Question::Any(inner), .. }) => {
                self.has_series(inner)
            }
            Work::Subquery(_) | Work::Call(..) => false,
        })
    }

    /// Prepares `plan` for the series of its select list, if it has one, and gives columns that tell its rows apart.
    /// Those that the list shows are enough, unless rows `may_look_alike`.
    pub fn repeated_by_series(
        &mut self,
        plan: &mut Logical,
        outputs: &[(String, Expr)],
        order: &[Order],
        may_look_alike: bool,
    ) -> Result<Vec<Column>> {
        if self.block().sets.calls.is_empty() {
            return Ok(Vec::new());
        }
        // PostgreSQL simplifies `generate_series(1, 3) + NULL` to one NULL, but not every expression that we simplify.
        let is_lost = |expr: &Expr| self.has_series(expr) && !self.has_series(&expression::fold(expr.clone()));
        let mut exprs = outputs.iter().map(|(_, expr)| expr).chain(order.iter().map(|key| &key.expr));
        refuse(&[(exprs.any(is_lost), UNUSED)])?;
        let is_pending = self.block().sets.repeated.is_none();
        let present = tree::delivered(plan);
        let read = outputs.iter().flat_map(|(_, output)| self.reads(output));
        let mut shown = read.filter(|it| present.contains(it)).unique().collect_vec();
        if may_look_alike && is_pending {
            // The planner drops this number unless something depends on the order.
            shown.push(self.builder.number(plan, WindowFunction::RowNumber, shown.clone(), Vec::new()));
        }
        Ok(shown)
    }

    /// The order of a SELECT's rows, and then that in which the series of its select list repeats each of them.
    /// Rows that `order` leaves tied are told apart by the `repeated` columns, so that the copies of each stay together.
    pub fn with_series_order(&mut self, plan: &Logical, order: RowOrder, repeated: Vec<Column>) -> Result<RowOrder> {
        let present = tree::delivered(plan);
        let repeated = repeated.into_iter().filter(|column| present.contains(column));
        let rows =
            repeated.fold(RowOrder::default(), |rows, column| rows.joined(RowOrder::as_generated(column, false)));
        let sets = &mut self.block().sets;
        refuse(&[(!sets.calls.is_empty() && sets.repeated.is_none(), UNUSED)])?;
        Ok(match sets.repeated.take() {
            Some((series, members))
                if series.columns().all(|it| present.contains(&it))
                    && !order.columns().any(|it| members.contains(&it)) =>
            {
                order.repeated(rows.joined(series))
            }
            _ => order,
        })
    }
}

/// `expr` contains a series. PostgreSQL allows that only where every operand is always evaluated, and evaluated once.
pub fn check_takes_series(expr: &ast::Expr) -> Result<()> {
    use ast::{BinaryOperator as Op, Expr as E};
    let is_row = |side| matches!(unnested(side), E::Tuple(_)) || plain_call(unnested(side), "row").is_some();
    let is_conditional = matches!(expr, E::Case { .. }) || plain_call(expr, "coalesce").is_some();
    refuse(&[(is_conditional, "a set-returning function inside CASE or coalesce")])?;
    let is_condition = match expr {
        E::BinaryOp { op: Op::And | Op::Or, .. } => true,
        E::BinaryOp { op: Op::Custom(name), .. } => name == BETWEEN_SYMMETRIC || name == NOT_BETWEEN_SYMMETRIC,
        E::UnaryOp { op: ast::UnaryOperator::Not, .. } | E::Between { .. } | E::InSubquery { .. } => true,
        E::IsTrue(_) | E::IsNotTrue(_) | E::IsFalse(_) | E::IsNotFalse(_) | E::IsUnknown(_) | E::IsNotUnknown(_) => {
            true
        }
        E::AnyOp { right, .. } | E::AllOp { right, .. } => matches!(unnested(right), E::Subquery(_)),
        E::BinaryOp { left, .. } | E::IsDistinctFrom(left, _) | E::IsNotDistinctFrom(left, _) => is_row(left),
        E::InList { expr, list, .. } => {
            // A list of constants is one operation. PostgreSQL's answer for any other depends on what it reads.
            let is_listed = !is_row(expr) && list.iter().all(|item| matches!(item, E::Value(_))) && list.len() > 1;
            return refuse(&[(!is_listed, "a set-returning function with IN, unless the list has several constants,")]);
        }
        _ => false,
    };
    match is_condition {
        true => fail(SqlState::DATATYPE_MISMATCH, "the argument of a condition must not return a set"),
        false => Ok(()),
    }
}
