//! The changes that a DROP or an ALTER TABLE makes to other objects than those that it names.

use std::sync::Arc;

use catalog::{Change, Snapshot, TextDigest};
use model::{ClusterVersion, Table};
use sql::Dependents;

use crate::materialized;

pub fn dropping(table: Arc<Table>) -> [Change; 2] {
    let id = table.id;
    [Change::ExpectToDrop(table), Change::DropTable(id)]
}

/// `loses_sources` says that each of the views has lost something that it reads, by the time that it is dropped.
pub fn changes(snapshot: &Snapshot, dependents: Dependents, loses_sources: bool) -> Vec<Change> {
    let Dependents { views, sequences, tables, released, partitions, new_partition } = dependents;
    let may_pass_over = loses_sources && snapshot.cluster_version() >= ClusterVersion::V2;
    let views = views.into_iter().map(|name| match snapshot.view(&name) {
        // One that only names what goes has lost no source.
        Some(view) if may_pass_over && sql::constants::in_view(&view).is_empty() => {
            Change::DropDependent { name, text: TextDigest::of(&view) }
        }
        _ => Change::DropView(name),
    });
    let altered = tables.into_values().flat_map(|(old, mut new)| {
        // An earlier step of the statement may have taken partitions from it.
        let old = snapshot.table_by_origin(old.origin).unwrap_or(old);
        new.properties.partitioned.clone_from(&old.properties.partitioned);
        // The client has not named the table. So if it is gone by the commit, the statement is worth repeating.
        [Change::ExpectToDrop(old), Change::AlterTable(new.into())]
    });
    views
        .flat_map(|drop| materialized::with_other_half(snapshot, drop))
        .chain(altered)
        .chain(sequences.into_iter().flat_map(dropping))
        .chain(released.into_iter().map(|sequence| Change::CreateTable(sequence.into())))
        .chain(partitions.into_iter().map(|view| Change::CreateView { view, replace: true }))
        .chain(new_partition.map(|view| Change::CreateView { view, replace: false }))
        .collect()
}
