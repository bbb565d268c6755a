//! ALTER TABLE, as the table's definition before and after.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Error, Expr, FullName, Result, SqlState, Table, View,
    logical::{Logical, Query, Source},
};

use super::{
    Binder, fail,
    relations::Named,
    statements::{check_width, distribution},
};
use crate::{
    Alteration, Statement,
    parse::{Action, Name},
};

impl Binder<'_> {
    pub fn alter_table(
        &mut self,
        only_view: bool,
        name: &Name,
        if_exists: bool,
        actions: &[Action],
    ) -> Result<Statement> {
        self.check_database(name)?;
        if if_exists && self.look_up(name).is_none() {
            return Ok(Statement::AlterTable(None));
        }
        if let Some((_, Named::View(view))) = self.look_up(name) {
            return self.rename_view(view, actions);
        }
        let old = self.table(name)?;
        if only_view {
            return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a view"));
        }
        let mut new = Table::clone(&old);
        actions.iter().try_for_each(|action| self.apply(action, &mut new))?;
        let rows = (new.distribution != old.distribution).then(|| self.all_rows(&old, &new)).transpose()?;
        Ok(Statement::AlterTable(Some(Alteration { old, new, rows })))
    }

    fn rename_view(&self, old: Arc<View>, actions: &[Action]) -> Result<Statement> {
        let name = match actions {
            [Action::Rename(name)] => FullName::new(&old.name.schema, name),
            [Action::SetSchema(schema)] => self.check_schema(schema).map(|()| FullName::new(schema, &old.name.name))?,
            _ => return Err(Error::unsupported(format!("changing more than the name of the view \"{}\"", old.name))),
        };
        // Views find a table again by its id, but another view only by its name.
        let reads_it = |view: &Arc<View>| view.sources.iter().any(|it| it.table.is_none() && it.name == old.name);
        if let Some(reader) = self.schema.views().find(reads_it) {
            return Err(Error::unsupported("renaming a view that another view reads")
                .with_detail(format!("{} depends on it.", reader.name)));
        }
        Ok(Statement::RenameView { new: Arc::new(View { name, ..View::clone(&old) }), old })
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
        self.whole_rows(
            new,
            Logical::Scan { source: Source::Table(old.clone()), alias: old.name.clone(), columns },
            &kept,
            values,
        )
    }
}
