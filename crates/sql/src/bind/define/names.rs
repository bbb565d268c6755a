//! A schema's one set of names: its tables, views and sequences, and the keys, index hints and sequences within its tables.
//!
//! A table or a view may take the name of a hint, and a type that of any part.

use itertools::Itertools;
use model::{FullName, Result, SqlState, Table, dependencies::Mention};

use super::{DefinitionBinder, fail, formulas::free_name};
use crate::Statement;

impl DefinitionBinder<'_, '_> {
    /// For a new hint, key or sequence: the name that was `given`, if it is free, or else one that is made of its columns.
    pub fn index_name(&self, table: &Table, given: Option<String>, columns: &[usize], label: &str) -> Result<String> {
        let own = table.mentions();
        let is_taken = |name: &str| {
            let name = FullName::new(&table.schema, name);
            self.is_taken_beside(&table.name, &name)
                || self.released_sequences.contains(&name)
                || own.contains(&Mention::Part(name))
        };
        let columns = columns.iter().map(|&at| &table.columns[at].name).join("_");
        // A table that was renamed to make way for its restored self keeps the names of its keys and sequences.
        let given = given.filter(|name| !(self.schema.is_being_restored() && is_taken(name)));
        let name = given.unwrap_or_else(|| free_name(&table.name, &columns, label, is_taken));
        if is_taken(&name) { name_taken(&name) } else { Ok(name) }
    }

    /// Early releases let objects share a name, so those of one backup may.
    fn is_taken_beside(&self, table: &str, name: &FullName) -> bool {
        let is_rival =
            |other: std::sync::Arc<Table>| other.name != table && !self.schema.is_restored(&other.full_name());
        self.resolver().find(name).is_some() && !self.schema.is_restored(name)
            || self.resolver().tables_with_part(name).any(is_rival)
    }

    /// For a table or a sequence that has been renamed or moved. Its parts move with it.
    pub fn check_new_place(&self, old: &Table, new: &Table) -> Result<()> {
        if !old.is_called(&new.full_name()) && self.resolver().names_a_part(&new.full_name()) {
            return name_taken(&new.name);
        }
        new.mentions().iter().filter(|_| old.schema != new.schema).try_for_each(|mention| match mention {
            Mention::Part(name) if self.is_taken_beside(&new.name, name) => name_taken(&name.name),
            _ => Ok(()),
        })
    }

    /// Keeps what the statement creates from the names of parts. The catalog keeps it from those of tables and views.
    pub fn check_new_names(&self, statement: &mut Statement) -> Result<()> {
        let is_taken = |name: &FullName| {
            let mut tables = self.resolver().tables_with_part(name);
            tables.any(|it| it.relation_parts().contains(&name.name) && !self.schema.is_restored(&it.full_name()))
        };
        match statement {
            Statement::Explain { statement, .. } => self.check_new_names(statement),
            Statement::Steps { steps, .. } => steps.iter_mut().try_for_each(|step| self.check_new_names(step)),
            Statement::CreateTable { table, if_not_exists, .. }
                if table.properties.labels.is_none() && is_taken(&table.full_name()) =>
            {
                if !*if_not_exists {
                    return name_taken(&table.name);
                }
                *statement = Statement::Steps { tag: "CREATE TABLE", steps: Vec::new() };
                Ok(())
            }
            Statement::CreateView { view, .. } | Statement::RenameView { new: view, .. }
                if self.schema.view(&view.name).is_none() && is_taken(&view.name) =>
            {
                name_taken(&view.name.name)
            }
            Statement::AlterTable(Some(it)) => {
                let taken = it.dependents.new_partition.as_ref().filter(|view| is_taken(&view.name));
                taken.map_or(Ok(()), |view| name_taken(&view.name.name))
            }
            _ => Ok(()),
        }
    }
}

fn name_taken<T>(name: &str) -> Result<T> {
    fail(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}
