//! The columns of a table, by their names.

use itertools::Itertools;
use model::{Result, SqlState, Table};

use super::fail;

pub fn position(table: &Table, name: &str) -> Result<usize> {
    table.position(name).map_or_else(|| no_such_column(name, &table.name), Ok)
}

pub fn no_such_column<T>(name: &str, relation: &str) -> Result<T> {
    fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" of relation \"{relation}\" does not exist"))
}

pub fn check_unique<'n>(names: impl Iterator<Item = &'n String>) -> Result<()> {
    match names.duplicates().next() {
        Some(name) => fail(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")),
        None => Ok(()),
    }
}
