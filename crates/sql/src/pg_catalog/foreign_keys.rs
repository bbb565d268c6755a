//! Foreign keys as PostgreSQL shows them. No row is checked against one, so each is NOT VALID.

use std::sync::Arc;

use expression::quote_ident;
use itertools::Itertools;
use model::{
    Result, Table,
    dependencies::Needed,
    foreign_keys::{ForeignKey, KeyAction},
};

use super::{
    Directory,
    directory::oid_of_origin,
    keys::{PG_CONSTRAINT, constraint_keys, numbers},
    rows::{PG_CLASS, Rows},
};
use crate::bind::{action_text, referenced_by};

pub(super) struct Reference<'a> {
    pub oid: u32,
    name: &'a String,
    key: &'a ForeignKey,
    other: Arc<Table>,
    /// That of the unique key that it rests on.
    index: u32,
}

impl Directory<'_> {
    /// Without those that rest on no unique key, which PostgreSQL could not have.
    pub(super) fn references<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = Reference<'a>> {
        table.properties.foreign_keys.iter().filter_map(|(name, key)| {
            let other = referenced_by(table, key, self.schema)?;
            let (unique, _) = Needed::Key(other.origin, key.referenced.clone()).key_in(&other)?;
            let oid = self.names.constraints[&(oid_of_origin(table.origin), name.clone())];
            Some(Reference { oid, name, key, index: self.part_oid(&other, unique), other })
        })
    }

    pub(super) fn foreign_key_constraints(&self, table: &Table, schema: u32, rows: &mut Rows) -> Result<()> {
        let letter = |action: Option<KeyAction>| action.map_or('a', |action| ['c', 'n', 'd'][action as usize]);
        self.references(table).try_for_each(|Reference { oid, name, key, other, index }| {
            rows.add(&[
                &oid,
                name,
                &schema,
                &'f',
                &false,
                &oid_of_origin(table.origin),
                &index,
                &oid_of_origin(other.origin),
                &letter(key.on_update),
                &letter(key.on_delete),
                &'s',
                &true,
                &numbers(&key.columns),
                &numbers(&key.referenced),
                &"",
            ])
        })
    }

    /// From these rows of `pg_depend`, a parallel `pg_restore` learns to make unique keys before foreign ones, and to add one
    /// constraint to a table at a time.
    pub(super) fn constraint_dependencies(&self, table: &Table, rows: &mut Rows) -> Result<()> {
        let relation = oid_of_origin(table.origin);
        let mut add =
            |constraint: u32, on: u32, kind: char| rows.add(&[&PG_CONSTRAINT, &constraint, &PG_CLASS, &on, &0, &kind]);
        for (name, _) in constraint_keys(&table.properties) {
            add(self.names.constraints[&(relation, name.clone())], relation, 'a')?;
        }
        for Reference { oid, other, index, .. } in self.references(table) {
            let needed = [(relation, 'a'), (oid_of_origin(other.origin), 'n'), (index, 'n')];
            needed.into_iter().filter(|(on, _)| *on != 0).try_for_each(|(on, kind)| add(oid, on, kind))?;
        }
        Ok(())
    }

    pub(super) fn foreign_key_definition(&self, table: &Table, Reference { key, other, .. }: &Reference) -> String {
        let list = |table: &Table, all: &[usize]| all.iter().map(|&at| quote_ident(&table.columns[at].name)).join(", ");
        let actions = [("UPDATE", key.on_update), ("DELETE", key.on_delete)].into_iter();
        let actions = actions.filter_map(|(event, action)| Some(format!(" {}", action_text(event, action?)))).join("");
        // PostgreSQL refuses those words for a partitioned table.
        let validity = if table.properties.partitioned.is_some() { "" } else { " NOT VALID" };
        let (own, theirs) = (list(table, &key.columns), list(other, &key.referenced));
        format!("FOREIGN KEY ({own}) REFERENCES {}({theirs}){actions}{validity}", self.spelled(&other.full_name()))
    }
}
