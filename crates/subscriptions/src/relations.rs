//! Which of the source's tables a subscription takes, and whether one has changed in a way that ours has not.
//!
//! PostgreSQL sends no change of a definition, and none of the rows that it rewrites for one. All that its stream shows
//! is that a table's next change comes with other columns. `drift` finds the rest.

use std::collections::HashMap;

use catalog::{
    Snapshot,
    subscription::{SourceColumn, SubscribedTable},
};
use expression::oids;
use model::{Error, FullName, Result, SqlState, TableColumn, TableId, Type, interrupt};

use crate::{
    identity::{Identity, Kind},
    source::pgoutput::Relation,
};

const MEND: &str = "Make all of the source's changes to the table here too, with the same USING, and the subscription goes on by itself. \
    ALTER SUBSCRIPTION .. REFRESH PUBLICATION accepts a dropped column or another type as it is.";

pub const COPY_AGAIN: &str =
    "To have it copied again, run ALTER SUBSCRIPTION .. REFRESH PUBLICATION, and empty the table here.";

/// For what REFRESH cannot know of.
pub const COPY_BY_HAND: &str = "To have the table copied again, take it out of the publication, REFRESH, empty it here, put it back, and REFRESH again.";

/// What tells our table or partition of this name from another that has had the name.
pub fn local_id(snapshot: &Snapshot, name: &FullName) -> Result<Option<TableId>> {
    interrupt::caught(|| snapshot.table(name).map(|table| table.origin).or_else(|| snapshot.view(name)?.id))
}

/// The columns of our table or partition of this name.
pub fn local_columns(snapshot: &Snapshot, name: &FullName) -> Result<Vec<TableColumn>> {
    let partition = || snapshot.view(name).filter(|view| view.properties.partition_bound.is_some());
    let table = || snapshot.table(name).filter(|table| table.properties.is_of_table());
    let columns = || table().map(|it| it.visible_columns()).or_else(|| Some(partition()?.columns.clone()));
    interrupt::caught(columns)?.ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_TABLE, format!("the source's table \"{name}\" does not exist here"))
            .with_hint("If the source has renamed it, do the same. Otherwise create it.")
    })
}

/// The places, among the source's columns, of a key of our table that lies within the identity. No two rows agree in it.
pub fn own_key(snapshot: &Snapshot, relation: &Relation, identity: &Identity) -> Result<Option<Vec<usize>>> {
    let parent = || snapshot.table_by_origin(snapshot.view(&relation.name)?.parent()?);
    let Some(table) = interrupt::caught(|| snapshot.table(&relation.name).or_else(parent))? else { return Ok(None) };
    let place = |&at: &usize| {
        let own = Some(&table.columns[at]).filter(|own| own.not_null || identity.kind != Kind::Whole)?;
        identity.places.iter().copied().find(|&place| relation.columns[place].name == own.name)
    };
    let mut key: Option<Vec<_>> =
        table.properties.enforced_keys().find_map(|(_, key)| key.columns.iter().map(place).collect());
    key.iter_mut().for_each(|key| key.sort_unstable());
    Ok(key)
}

/// Fails unless our table has each of the source's columns.
pub fn check_columns(name: &FullName, theirs: &[SourceColumn], ours: &[TableColumn]) -> Result<()> {
    match theirs.iter().find(|column| !ours.iter().any(|own| own.name == column.name)) {
        _ if theirs.is_empty() => Err(Error::unsupported(format!("following \"{name}\", which has no columns,"))),
        None => Ok(()),
        Some(SourceColumn { name: column, .. }) => Err(Error::new(
            SqlState::UNDEFINED_COLUMN,
            format!("the source's table \"{name}\" has a column \"{column}\", which the table here lacks"),
        )
        .with_hint("If the source has renamed a column, do the same. Otherwise add it, with the default that the source gave to its old rows.")),
    }
}

/// Fails if our type of a key's column can round two of the source's keys to one. A change could then hit the wrong row.
/// Where it depends on the values, as with a text that is a number here, the write's count of rows decides.
pub fn check_key(relation: &Relation, key: &[usize], ours: &[TableColumn]) -> Result<()> {
    for column in key.iter().map(|&at| &relation.columns[at]) {
        let own = ours.iter().find(|own| own.name == column.name).map(|own| own.ty);
        let (Some(own), Some(theirs)) = (own, oids::type_of(column.type_oid, column.type_modifier)) else { continue };
        let is_exact = matches!(own, Type::Text | Type::SmallInt | Type::Integer | Type::BigInt | Type::LongNumeric)
            || matches!((own, theirs), (Type::Varchar(_), Type::Text | Type::Varchar(_)) | (Type::Enum(_), _));
        if !is_exact && !theirs.widens_to(own) {
            let (name, table) = (&column.name, &relation.name);
            let message = format!("column \"{name}\" of \"{table}\" may not tell the source's keys apart");
            let hint = format!("Give it the type {}, and have the table copied again.", sql::declaration(theirs));
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(hint));
        }
    }
    Ok(())
}

/// Fails if a column has been dropped or given another type since the table was `known`, and ours has not.
pub fn check_followed(known: &SubscribedTable, now: &Relation, ours: &[TableColumn]) -> Result<()> {
    for old in known.columns.iter().filter(|old| !now.columns.contains(old)) {
        match now.columns.iter().find(|new| new.name == old.name) {
            Some(new) => check_retyped(&now.name, new, ours)?,
            None if ours.iter().any(|own| own.name == old.name) => {
                return Err(unfollowed(&now.name, old, "was dropped"));
            }
            None => {}
        }
    }
    Ok(())
}

/// For a column that the source has given another type.
pub fn check_retyped(table: &FullName, new: &SourceColumn, ours: &[TableColumn]) -> Result<()> {
    match oids::type_of(new.type_oid, new.type_modifier) {
        Some(ty) if ours.iter().any(|own| own.name == new.name && own.ty == ty) => Ok(()),
        Some(ty) => Err(unfollowed(table, new, &format!("now has type {}", sql::declaration(ty)))),
        None => Err(unfollowed(table, new, "now has another type")),
    }
}

fn unfollowed(table: &FullName, column: &SourceColumn, what: &str) -> Error {
    let message = format!("column \"{}\" of the source's table \"{table}\" {what}", column.name);
    Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(MEND)
}

/// The source never moves a column. So if two names have changed places, one of them stands for another column than before.
pub fn check_order(known: &SubscribedTable, now: &Relation) -> Result<(), String> {
    let old_places = HashMap::<_, _>::from_iter(known.columns.iter().enumerate().map(|(at, it)| (&it.name, at)));
    match now.columns.iter().filter_map(|it| old_places.get(&it.name)).is_sorted() {
        true => Ok(()),
        false => {
            Err(format!("a column of the source's table \"{}\" has been replaced by another of its name", now.name))
        }
    }
}

pub fn replaced(name: &FullName) -> Error {
    let message = format!("the source's table \"{name}\" has been replaced by another of that name");
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_detail("The new table can be copied only if it is in the publication.")
        .with_hint(COPY_AGAIN)
}

pub fn replaced_here(name: &FullName) -> Error {
    let message = format!("table \"{name}\" here has been replaced by another of that name");
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(COPY_AGAIN)
}
