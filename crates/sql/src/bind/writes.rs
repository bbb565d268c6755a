//! INSERT and COPY, as queries that deliver whole rows of their table.

use std::sync::Arc;

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Error, Expr, Result, SqlState, Table, TableColumn, Type,
    logical::{Logical, Query},
};

use super::{
    Binder,
    expr::{is_mismatch, number_for, quoted},
    fail,
    scope::Scope,
    values::{IN_VALUES, unequal_lengths},
};
use crate::{
    CopyOptions, Statement,
    lower::tree,
    parse::{Cell, Source},
};

impl Binder<'_> {
    pub fn insert(&mut self, table: Arc<Table>, listed: Option<&[String]>, source: &Source) -> Result<Statement> {
        let mut targets = targets(&table, listed)?;
        let (plan, values) = match source {
            Source::Rows(rows) => {
                let Ok(width) = rows.iter().map(Vec::len).all_equal_value() else { return unequal_lengths() };
                fit(&mut targets, width, listed.is_some())?;
                let columns =
                    targets.iter().map(|target| self.builder.names.column(&target.name, target.ty)).collect_vec();
                let bind_row = |binder: &mut Self, row: &Vec<Cell>| {
                    izip!(row, &targets).map(|(cell, target)| binder.cell(cell, target)).collect()
                };
                let plan = self
                    .within(Scope::default(), IN_VALUES, |binder| binder.list_rows(columns.clone(), rows, bind_row))?;
                (plan, columns.into_iter().map(Expr::from).collect())
            }
            Source::Query(query) => {
                let rows = self.query(query)?;
                fit(&mut targets, rows.outputs.len(), listed.is_some())?;
                let values = izip!(rows.outputs, &targets).map(|((_, value), target)| self.assign(value, target));
                (rows.plan, values.collect::<Result<_>>()?)
            }
        };
        let query = self.whole_rows(&table, plan, &targets, values)?;
        Ok(Statement::Insert { table, query })
    }

    pub fn copy(&mut self, table: Arc<Table>, listed: Option<&[String]>, options: CopyOptions) -> Result<Statement> {
        let targets = targets(&table, listed)?;
        let mut forced = options.force_null.iter().chain(&options.force_not_null);
        if let Some(name) = forced.find(|name| !targets.iter().any(|target| target.name == **name)) {
            return fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" is not among those of the COPY"));
        }
        let columns = targets.iter().map(|target| self.builder.names.column(&target.name, target.ty)).collect_vec();
        let values = columns.iter().copied().map(Expr::from).collect();
        let query = self.whole_rows(&table, Logical::Input { columns }, &targets, values)?;
        Ok(Statement::Copy { columns: targets.into_iter().cloned().collect(), table, options, query })
    }

    pub fn cell(&mut self, cell: &Cell, target: &TableColumn) -> Result<Expr> {
        let value = match cell {
            Cell::Null => return Ok(tree::null(target.ty)),
            Cell::Number(digits) => number_for(digits, target.ty)?,
            Cell::Text(text) => quoted(text),
            Cell::Expr(expr) => self.expr_for(expr, target.ty)?,
        };
        self.assign(value, target)
    }

    fn assign(&mut self, value: Expr, TableColumn { name, ty, .. }: &TableColumn) -> Result<Expr> {
        let found: Type = value.ty();
        self.cast(value, *ty, Coercion::Assignment).map_err(|error| match is_mismatch(&error) {
            true => {
                let message = format!("column \"{name}\" is of type {ty} but expression is of type {found}");
                Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("You will need to rewrite or cast the expression.")
            }
            false => error,
        })
    }

    pub fn whole_rows(
        &mut self,
        table: &Table,
        mut plan: Logical,
        targets: &[&TableColumn],
        values: Vec<Expr>,
    ) -> Result<Query> {
        let value_of = |column: &TableColumn| match targets.iter().position(|target| target.name == column.name) {
            Some(at) => values[at].clone(),
            None => tree::null(column.ty),
        };
        let output = self.compute(&mut plan, table.columns.iter().map(value_of).collect())?;
        self.builder.finish(plan, output, Vec::new())
    }
}

pub fn targets<'t>(table: &'t Table, listed: Option<&[String]>) -> Result<Vec<&'t TableColumn>> {
    let Some(listed) = listed else { return Ok(table.columns.iter().collect()) };
    super::statements::check_unique(listed.iter())?;
    let find = |name: &String| match table.columns.iter().find(|column| column.name == *name) {
        Some(column) => Ok(column),
        None => {
            fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" of relation \"{}\" does not exist", table.name))
        }
    };
    listed.iter().map(find).collect()
}

/// With no list of columns, a short row fills the table's first ones.
fn fit(targets: &mut Vec<&TableColumn>, width: usize, listed: bool) -> Result<()> {
    if width > targets.len() {
        return fail(SqlState::SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if width < targets.len() && listed {
        return fail(SqlState::SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    targets.truncate(width);
    Ok(())
}
