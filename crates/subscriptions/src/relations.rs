//! Which of the source's tables a subscription takes, and whether one has changed in a way that ours has not.
//!
//! PostgreSQL sends no change of a definition, and none of the rows that it rewrites for one. All that shows is that a
//! table's next change comes with other columns.

use catalog::{
    Snapshot,
    subscription::{SourceColumn, SubscribedTable},
};
use expression::oids;
use model::{Error, FullName, Result, SqlState, TableColumn, Type, interrupt};

use crate::source::pgoutput::Relation;

const MEND: &str = "Change the table here in the same way, and the subscription goes on by itself. \
    ALTER SUBSCRIPTION .. REFRESH PUBLICATION accepts a dropped column or another type as it is.";

/// The columns of our table or partition of this name.
pub fn local_columns(snapshot: &Snapshot, name: &FullName) -> Result<Vec<TableColumn>> {
    let partition = || snapshot.view(name).filter(|view| view.properties.partition_bound.is_some());
    let table = || snapshot.table(name).filter(|table| table.properties.is_of_table());
    let columns = || table().map(|it| it.visible_columns()).or_else(|| Some(partition()?.columns.clone()));
    interrupt::caught(columns)?.ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_TABLE, format!("the source's table \"{name}\" does not exist here"))
            .with_hint("Create it, or rename it if the source has.")
    })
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
        .with_hint("Add it, with the default that the source gave to its old rows.")),
    }
}

/// Fails if our type of a key's column can round two of the source's keys to one. A change of either row would then hit both.
pub fn check_key(relation: &Relation, ours: &[TableColumn]) -> Result<()> {
    // With a full identity, rows that are equal here are changed one at a time.
    let key = relation.identity.iter().filter(|_| !relation.has_full_identity).map(|&at| &relation.columns[at]);
    for column in key {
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
        let own = ours.iter().find(|own| own.name == old.name).map(|own| own.ty);
        let what = match now.columns.iter().find(|new| new.name == old.name) {
            None if own.is_none() => continue,
            None => "was dropped".into(),
            Some(new) => match oids::type_of(new.type_oid, new.type_modifier) {
                Some(ty) if own == Some(ty) => continue,
                Some(ty) => format!("now has type {}", sql::declaration(ty)),
                None => "now has another type".into(),
            },
        };
        let message = format!("column \"{}\" of the source's table \"{}\" {what}", old.name, now.name);
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(MEND));
    }
    Ok(())
}

/// For a table that the subscription does not take. Its changes are passed over, unless it has replaced one that it takes.
pub fn check_not_replacing(tables: &[SubscribedTable], other: &Relation) -> Result<()> {
    if !tables.iter().any(|table| table.name == other.name) {
        return Ok(());
    }
    let message = format!("the source's table \"{}\" has been replaced by another of that name", other.name);
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Empty the table here, and have it copied again with ALTER SUBSCRIPTION .. REFRESH PUBLICATION."))
}
