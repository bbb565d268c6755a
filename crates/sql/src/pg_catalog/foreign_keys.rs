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
    keys::{PG_CONSTRAINT, numbers},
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
            let oid = self.constraints[&(oid_of_origin(table.origin), name.clone())];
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

    /// From these rows of `pg_depend`, a parallel `pg_restore` learns to make the unique keys first.
    pub(super) fn foreign_key_dependencies(&self, table: &Table, rows: &mut Rows) -> Result<()> {
        let mut indexed = self.references(table).filter(|it| it.index != 0);
        indexed.try_for_each(|it| rows.add(&[&PG_CONSTRAINT, &it.oid, &PG_CLASS, &it.index, &0, &'n']))
    }

    pub(super) fn foreign_key_definition(&self, table: &Table, Reference { key, other, .. }: &Reference) -> String {
        let list = |table: &Table, all: &[usize]| all.iter().map(|&at| quote_ident(&table.columns[at].name)).join(", ");
        let actions = [("UPDATE", key.on_update), ("DELETE", key.on_delete)].into_iter();
        let actions = actions.filter_map(|(event, action)| Some(action_text(event, action?) + " ")).join("");
        let (own, theirs) = (list(table, &key.columns), list(other, &key.referenced));
        format!("FOREIGN KEY ({own}) REFERENCES {}({theirs}) {actions}NOT VALID", self.spelled(&other.full_name()))
    }
}
