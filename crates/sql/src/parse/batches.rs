//! Which statements can run as one.

use std::ops::ControlFlow;

use sqlparser::ast;

use super::{Cell, Insert, OnConflict, Parsed, Source, Syntax};

/// The quoted times whose values depend on when a statement was prepared.
const RELATIVE_TIMES: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

impl Parsed {
    /// Whether it is an INSERT of one row that reads no other table, and returns nothing.
    pub fn may_be_in_batch(&self) -> bool {
        let Some((insert, row)) = self.single_row_insert() else { return false };
        // A batch has one ON CONFLICT for all rows. So a parameter there must stand for the proposed row's value.
        let mut clause = insert.on_conflict.iter().flat_map(OnConflict::computations);
        row.iter().filter_map(Cell::expr).all(|expr| !has(expr, is_subquery))
            && clause.all(|expr| !has(expr, is_subquery) && !has(expr, is_parameter))
    }

    /// Whether it may be in one batch with `first`, which `may_be_in_batch`.
    pub fn may_join(&self, first: &Self) -> bool {
        let Some(((own, _), (other, _))) = self.single_row_insert().zip(first.single_row_insert()) else {
            return false;
        };
        (&own.table, &own.alias, &own.columns) == (&other.table, &other.alias, &other.columns)
            && (own.overriding, &own.on_conflict) == (other.overriding, &other.on_conflict)
            && self.may_be_in_batch()
    }

    /// "Yes" is always safe.
    pub fn may_quote_a_relative_time(&self) -> bool {
        let text = self.text().to_lowercase();
        let is_quoted = |word| text.match_indices(word).any(|(at, word)| !text[at + word.len()..].starts_with('('));
        text.contains('\\') || RELATIVE_TIMES.into_iter().any(is_quoted)
    }

    /// Whether the time of a FOR SYSTEM_TIME AS OF may be a parameter. "Yes" is always safe.
    pub fn is_dated_by_parameter(&self) -> bool {
        const WORD: &[u8] = b"system_time";
        self.text().contains('$') && self.text().as_bytes().windows(WORD.len()).any(|it| it.eq_ignore_ascii_case(WORD))
    }

    pub(crate) fn single_row_insert(&self) -> Option<(&Insert, &[Cell])> {
        match self.syntax() {
            Syntax::Insert(insert) if insert.with.is_none() && insert.returning.is_empty() => match &insert.source {
                Source::Rows(rows) if rows.len() == 1 => Some((insert, &rows[0])),
                _ => None,
            },
            _ => None,
        }
    }
}

impl OnConflict {
    fn computations(&self) -> impl Iterator<Item = &ast::Expr> {
        let cells = self.assignments.iter().flatten().map(|(_, cell)| cell).filter(|cell| !cell.is_parameter());
        cells.filter_map(Cell::expr).chain(&self.condition)
    }
}

impl Cell {
    pub fn is_parameter(&self) -> bool {
        self.expr().is_some_and(is_parameter)
    }

    fn expr(&self) -> Option<&ast::Expr> {
        if let Self::Expr(expr) = self { Some(expr) } else { None }
    }
}

fn has(expr: &ast::Expr, is_sought: fn(&ast::Expr) -> bool) -> bool {
    let look = |part: &ast::Expr| if is_sought(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    ast::visit_expressions(expr, look).is_break()
}

fn is_subquery(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Function(call) => matches!(call.args, ast::FunctionArguments::Subquery(_)),
        other => matches!(other, ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. }),
    }
}

fn is_parameter(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(_), .. }))
}
