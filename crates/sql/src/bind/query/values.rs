//! VALUES.

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{Column, Expr, Result, SqlState, Type, logical::Logical};
use sqlparser::ast;

use super::{
    QueryBinder, Rows, fail,
    row_order::RowOrder,
    scope::{Clause, Scope},
};
use crate::lower::{bigint, tree};

pub const IN_VALUES: Clause = Clause::Plain("VALUES");

impl QueryBinder<'_> {
    pub fn values(&mut self, values: &ast::Values) -> Result<Rows> {
        let ast::Values { explicit_row, value_keyword, rows: written } = values;
        let rows = self.within(Scope::default(), IN_VALUES, |binder| {
            written.iter().map(|row| binder.exprs(&row.content)).collect::<Result<Vec<_>>>()
        })?;
        if *explicit_row || *value_keyword {
            return fail(SqlState::SYNTAX_ERROR, "syntax error in VALUES");
        }
        let Ok(width) = rows.iter().map(Vec::len).all_equal_value() else { return unequal_lengths() };
        let mut columns = Vec::new();
        for at in 0..width {
            let ty = expression::common_type_of(rows.iter().map(|row| &row[at]), &self.environment)?;
            columns.push(self.builder.names.column(format!("column{}", at + 1), ty));
            let scale = |(text, row): (&ast::Parens<Vec<ast::Expr>>, &Vec<Expr>)| {
                self.written_scale(&text.content[at], &row[at]).filter(|_| row[at].ty() == ty)
            };
            let shared = izip!(written, &rows).map(scale).all_equal_value().ok().flatten();
            self.builder.note_scale(columns[at], shared);
            rows.iter().for_each(|row| self.builder.pass_on_collation(&row[at..=at], columns[at]));
        }
        // The planner drops the rows' numbers unless something depends on their order.
        let number = (rows.len() > 1).then(|| self.builder.names.column("row number", Type::BigInt));
        let order = number.map(|number| RowOrder::as_generated(number, false)).unwrap_or_default();
        let numbered = columns.iter().copied().chain(number).collect();
        let plan = self.list_rows(numbered, (0..).zip(rows), |binder, (at, row)| {
            let values = izip!(row, &columns).map(|(expr, column)| binder.cast(expr, column.ty, Coercion::Implicit));
            values.chain(number.map(|_| Ok(bigint(at)))).collect()
        })?;
        let outputs = columns.iter().map(|&column| (self.builder.names.of(column).into(), column.into())).collect();
        Ok(Rows { plan, outputs, order })
    }

    /// The rows that `bind` gives. Constant rows become plain values, and any other is a SELECT of its own.
    pub fn list_rows<T>(
        &mut self,
        columns: Vec<Column>,
        rows: impl IntoIterator<Item = T>,
        mut bind: impl FnMut(&mut Self, T) -> Result<Vec<Expr>>,
    ) -> Result<Logical> {
        let (mut constant, mut inputs) = (Vec::new(), Vec::new());
        for row in rows {
            let row = bind(self, row)?;
            let is_constant = |expr: &Expr| expr.columns().is_empty() && !expression::is_volatile(expr);
            // In a subquery, a volatile row must be made anew for each outer row.
            if row.iter().all(|expr| is_constant(expr) || (self.blocks.len() <= 1 && expr.columns().is_empty())) {
                constant.push(row.into_iter().map(|expr| self.constant(expr, "a value")).collect::<Result<_>>()?);
            } else {
                self.builder.count_relation()?;
                let mut plan = tree::unit();
                let computed = self.compute(&mut plan, row)?;
                inputs.push((plan, computed));
            }
        }
        if inputs.is_empty() {
            return Ok(Logical::Values { columns, rows: constant });
        }
        if !constant.is_empty() {
            let own = columns.iter().map(|column| self.builder.twin(*column)).collect_vec();
            inputs.push((Logical::Values { columns: own.clone(), rows: constant }, own));
        }
        Ok(match <[_; 1]>::try_from(inputs) {
            Ok([(plan, computed)]) => tree::map(plan, izip!(columns, computed.into_iter().map(Expr::from)).collect()),
            Err(inputs) => Logical::Union { inputs, columns },
        })
    }
}

pub fn unequal_lengths<T>() -> Result<T> {
    fail(SqlState::SYNTAX_ERROR, "VALUES lists must all be the same length")
}

/// Whether all of its rows are written out in the statement.
pub fn is_listed(plan: &Logical) -> bool {
    match plan {
        Logical::Values { .. } => true,
        Logical::Map { .. } | Logical::Filter { .. } | Logical::Union { .. } => {
            plan.inputs().into_iter().all(is_listed)
        }
        _ => false,
    }
}
