//! Which outputs of a query have a precision of seconds, as `timestamp(0)` gives them.
//!
//! In PostgreSQL, a column that CREATE TABLE AS makes from one rounds all that is written to it later. Our columns cannot,
//! so that statement is refused. The precision passes through whatever picks one of several values.

use model::{Expr, Type};
use sqlparser::ast;

use super::{Binder, expr::unnested, function::plain_call};
use crate::{lower::Scale, parse::cast_type};

impl Binder<'_> {
    /// Whether `item` picks among values of which some may have a precision.
    pub fn picks_rounded_time(&self, item: &ast::Expr, bound: &Expr) -> bool {
        let item = unnested(item);
        let picks = matches!(item, ast::Expr::Case { .. } | ast::Expr::Subquery(_))
            || ["coalesce", "nullif", "greatest", "least"].iter().any(|name| plain_call(item, name).is_some());
        self.makes_table
            && picks
            && matches!(bound.ty(), Type::Timestamp | Type::TimestampTz | Type::Interval)
            && (self.reads_rounded_time(bound) || is_always_rounded(item))
    }

    pub fn reads_rounded_time(&self, expr: &Expr) -> bool {
        expr.columns().into_iter().any(|column| self.scale_of(&column.into()) == Some(Scale::Seconds))
    }

    /// Notes that `column` has a precision if something that `source` reads has one.
    pub fn pass_on_precision(&mut self, source: &Expr, column: model::Column) {
        let is_time = matches!(column.ty, Type::Timestamp | Type::TimestampTz | Type::Interval);
        if self.makes_table && is_time && self.reads_rounded_time(source) {
            self.builder.note_scale(column, Some(Scale::Seconds));
        }
    }
}

/// Whether every value that it can pick is written with a precision. One without is enough for the column to have none.
fn is_always_rounded(item: &ast::Expr) -> bool {
    match unnested(item) {
        ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
            matches!(cast_type(data_type), Ok((_, Some(..6))))
        }
        ast::Expr::Case { conditions, else_result: Some(other), .. } => {
            conditions.iter().map(|arm| &arm.result).chain([&**other]).all(is_always_rounded)
        }
        call => {
            let picked = ["coalesce", "greatest", "least"].iter().find_map(|name| plain_call(call, name));
            let picked = picked.or_else(|| Some(vec![*plain_call(call, "nullif")?.first()?]));
            picked.is_some_and(|args| args.into_iter().all(is_always_rounded))
        }
    }
}
