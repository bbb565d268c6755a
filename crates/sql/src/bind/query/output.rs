//! From the rows of a query to its statement.

use itertools::Itertools;
use model::{Result, SqlState, logical::Query};
use sqlparser::ast;

use super::{QueryBinder, Rows, decimals::decimal_types, fail, stored_types::declared_type};
use crate::Statement;

impl QueryBinder<'_> {
    pub fn finish(&mut self, Rows { mut plan, outputs, order }: Rows) -> Result<(Query, Vec<String>)> {
        let (names, exprs) = outputs.into_iter().unzip();
        let output = self.compute(&mut plan, exprs)?;
        Ok((self.builder.finish(plan, output, order.shown_keys())?, names))
    }

    /// A query as a whole statement.
    pub fn answer(&mut self, query: &ast::Query) -> Result<Statement> {
        let rows = self.query(query)?;
        self.answer_with(rows)
    }

    pub fn answer_with(&mut self, mut rows: Rows) -> Result<Statement> {
        let scales = rows.outputs.iter().map(|(_, output)| self.scale_of(output)).collect_vec();
        let (shown, order) =
            (rows.order.shown_keys().iter().map(|key| key.column).collect_vec(), rows.order.breaking_ties_of(&[]));
        self.draw(&mut rows.plan, rows.outputs.iter_mut().map(|(_, output)| output), (&shown, &order))?;
        let (query, names) = self.finish(rows)?;
        let types = match self.environment.decimals {
            true => decimal_types(&query),
            false => query.output.iter().zip(scales).map(|(it, scale)| declared_type(it.ty, scale)).collect(),
        };
        let columns = names.into_iter().zip(types).collect();
        Ok(match self.steps.pop() {
            Some(step) => Statement::Drawing { step: Box::new(step), query, columns },
            None => Statement::Query { query, columns },
        })
    }
}

pub fn rename_outputs(rows: &mut Rows, names: &[String]) -> Result<()> {
    if names.len() > rows.outputs.len() {
        return fail(SqlState::SYNTAX_ERROR, "too many column names were specified");
    }
    rows.outputs.iter_mut().zip(names).for_each(|((own, _), name)| own.clone_from(name));
    Ok(())
}
