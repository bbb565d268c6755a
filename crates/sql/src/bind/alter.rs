//! ALTER TABLE, as the table's definition before and after.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Expr, Result, SqlState, Table,
    logical::{Logical, Query},
};

use super::{
    Binder, fail,
    statements::{check_width, distribution},
};
use crate::{
    Alteration, Statement,
    parse::{Action, Name},
};

impl Binder<'_> {
    pub fn alter_table(&mut self, name: &Name, if_exists: bool, actions: &[Action]) -> Result<Statement> {
        self.check_database(name)?;
        if if_exists && self.look_up(name).is_none() {
            return Ok(Statement::AlterTable(None));
        }
        let old = self.table(name)?;
        let mut new = Table::clone(&old);
        actions.iter().try_for_each(|action| self.apply(action, &mut new))?;
        let rows = (new.distribution != old.distribution).then(|| self.all_rows(&old, &new)).transpose()?;
        Ok(Statement::AlterTable(Some(Alteration { old, new, rows })))
    }

    fn apply(&self, action: &Action, table: &mut Table) -> Result<()> {
        let position = |name: &String| table.columns.iter().position(|column| column.name == *name);
        let taken = |name: &String| {
            let message = format!("column \"{name}\" of relation \"{}\" already exists", table.name);
            fail(SqlState::DUPLICATE_COLUMN, message)
        };
        match action {
            Action::Rename(name) if *name == table.name => {
                return fail(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"));
            }
            Action::Rename(name) => table.name.clone_from(name),
            Action::SetSchema(schema) => {
                self.check_schema(schema)?;
                table.schema.clone_from(schema);
            }
            Action::RenameColumn { old, new } => match (position(old), position(new)) {
                (None, _) => return fail(SqlState::UNDEFINED_COLUMN, format!("column \"{old}\" does not exist")),
                (_, Some(_)) => return taken(new),
                (Some(at), None) => table.columns[at].name.clone_from(new),
            },
            Action::AddColumn { column, if_not_exists } => match position(&column.name) {
                Some(_) if *if_not_exists => {}
                Some(_) => return taken(&column.name),
                None => table.columns.push(column.clone()),
            },
            Action::Distribute(distributed) => table.distribution = distribution(&table.columns, distributed)?,
        }
        check_width(&table.columns)
    }

    fn all_rows(&mut self, old: &Arc<Table>, new: &Table) -> Result<Query> {
        let kept = new.columns.iter().take(old.columns.len()).collect_vec();
        let columns = kept.iter().map(|own| self.builder.names.column(&own.name, own.ty)).collect_vec();
        let values = columns.iter().copied().map(Expr::from).collect();
        let columns = columns.into_iter().enumerate().collect();
        self.whole_rows(new, Logical::Scan { table: old.clone(), alias: old.name.clone(), columns }, &kept, values)
    }
}
