//! Primary keys, unique constraints and unique indexes in a table's definition, and what they mean for its distribution.

use itertools::Itertools;
use model::{Distribution, Error, KeyKind, Result, SqlState, Table, UniqueKey, Version};

use super::{DefinitionBinder, fail, formulas::duplicate_constraint, partitions::check_partition_key};
use crate::parse::{Constraint, KeyDefinition, quote_name};

/// As in PostgreSQL.
const MAX_KEY_COLUMNS: usize = 32;

impl DefinitionBinder<'_, '_> {
    pub fn add_constraints(&mut self, table: &mut Table, constraints: &[&Constraint]) -> Result<()> {
        let (mut keys, mut foreign) = (Vec::new(), Vec::new());
        for constraint in constraints {
            match constraint {
                Constraint::Check(check) => self.add_check(table, check)?,
                Constraint::Key(key) => keys.push(key),
                Constraint::Foreign(key) => foreign.push(key),
            }
        }
        keys.sort_by_key(|key| (key.kind, key.name.is_none()));
        for (at, key) in keys.iter().enumerate() {
            let meaning = |key: &KeyDefinition| (key.columns.clone(), key.nulls_distinct, key.is_enforced);
            let repeats = keys[..at].iter().any(|earlier| meaning(earlier) == meaning(key));
            if !(repeats && key.name.is_none() && key.kind == KeyKind::Unique) {
                self.add_key(table, key)?;
            }
        }
        foreign.into_iter().try_for_each(|key| self.add_foreign_key(table, key))
    }

    pub fn add_key(&self, table: &mut Table, definition: &KeyDefinition) -> Result<()> {
        let &KeyDefinition { ref name, kind, columns: ref names, nulls_distinct, is_enforced } = definition;
        if kind == KeyKind::Primary && table.properties.keys.values().any(|key| key.kind == kind) {
            let message = format!("multiple primary keys for table \"{}\" are not allowed", table.name);
            return fail(SqlState::INVALID_TABLE_DEFINITION, message);
        } else if let Some(name) = names.iter().duplicates().next().filter(|_| kind != KeyKind::Index) {
            return fail(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" appears twice in a key"));
        } else if names.len() > MAX_KEY_COLUMNS {
            return fail(
                SqlState::TOO_MANY_COLUMNS,
                format!("cannot use more than {MAX_KEY_COLUMNS} columns in a key"),
            );
        }
        let position = |name: &String| match table.position(name) {
            Some(at) => Ok(at),
            None => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" named in key does not exist")),
        };
        let columns: Vec<_> = names.iter().unique().map(position).try_collect()?;
        let name = match kind {
            KeyKind::Primary => self.index_name(table, name.clone(), &[], "pkey"),
            KeyKind::Unique => self.index_name(table, name.clone(), &columns, "key"),
            KeyKind::Index => self.index_name(table, name.clone(), &columns, "idx"),
        }?;
        if table.properties.has_constraint(&name) {
            return duplicate_constraint(&name, table);
        }
        columns.iter().for_each(|&at| table.columns[at].not_null |= kind == KeyKind::Primary);
        // Foreign keys rest on the oldest of equal keys, so those of one transaction need an order too.
        let equal = table.properties.keys.values().filter(|key| key.has_columns(&columns));
        let made_at =
            equal.map(|key| Version(key.made_at.0 + 1)).chain(self.schema.version()).max().unwrap_or_default();
        table.properties.keys.insert(name, UniqueKey { kind, columns, nulls_distinct, is_enforced, made_at });
        Ok(())
    }
}

/// Distributes a table by its primary key, or else by another, if nobody has said otherwise. A distribution that it
/// `has_already` stays if it serves that key too.
pub fn distribute_by_key(table: &mut Table, has_already: bool) {
    let keys = table.properties.enforced_keys().map(|(_, key)| key).collect_vec();
    let Some(first) = keys.first().filter(|_| table.properties.has_undeclared_distribution) else { return };
    let deciding = if first.kind == KeyKind::Primary { &keys[..1] } else { &keys };
    let has_one = has_already && table.distribution != Distribution::Hashed(Vec::new());
    if !(has_one && deciding.iter().any(|key| table.keeps_together(&key.columns))) {
        table.distribution = Distribution::Hashed(first.columns.clone());
    }
}

pub fn check_keys(table: &Table) -> Result<()> {
    for (name, key) in &table.properties.keys {
        let mut types = key.columns.iter().map(|&at| table.columns[at].ty);
        if let Some(ty) = types.find(|&ty| expression::require_order(ty).is_err()) {
            return fail(SqlState::UNDEFINED_OBJECT, format!("a column of type {ty} cannot be part of a key"));
        }
        if key.is_enforced && !table.keeps_together(&key.columns) && !table.properties.has_undeclared_distribution {
            let columns = key.columns.iter().map(|&at| quote_name(&table.columns[at].name)).join(", ");
            let message = format!("key \"{name}\" does not contain the distribution key of table \"{}\"", table.name);
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_detail(
                    "Rows with equal keys could be in any shard, so every write would have to ask all of them.",
                )
                .with_hint(format!(
                    "Say DISTRIBUTED BY ({columns}) or DISTRIBUTED REPLICATED, or mark the key NOT ENFORCED."
                )));
        }
    }
    check_partition_key(table)
}

/// Removes a primary key or a unique constraint, but no index.
pub fn take_constraint(table: &mut Table, name: &str) -> Option<UniqueKey> {
    table.properties.keys.get(name).filter(|key| key.kind != KeyKind::Index)?;
    table.properties.keys.remove(name)
}
