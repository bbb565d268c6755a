//! What a transaction's commit must find unchanged. Nothing takes a lock, so these checks do the work of PostgreSQL's.

use std::{collections::BTreeSet, sync::Arc};

use catalog::{Change, Premise, Snapshot};
use model::{ClusterVersion, Table, TableId};
use shards::Written;

/// `snapshot` is without the transaction's own changes.
///
/// A transaction that `stands_alone` has only changed the catalog: it has seen no row, and told its client nothing yet.
/// It would do the same if it began at its commit, so it comes after all writers, however busy they are.
pub fn of(
    snapshot: &Snapshot,
    cluster_version: ClusterVersion,
    changes: &[Change],
    writes: &[(Arc<Table>, Written)],
    written_after_read: &BTreeSet<TableId>,
    stands_alone: bool,
) -> Vec<Change> {
    let (mut premises, mut views) = (BTreeSet::new(), Vec::new());
    let is_old = |id| snapshot.table_by_id(id).is_some();
    for change in changes {
        // A view that came meanwhile may use the column that is dropped or retyped.
        if let Change::AlterTable(new) | Change::ReplaceTable { new, .. } = change
            && snapshot.table_by_origin(new.origin).is_some_and(|old| !new.keeps_columns_of(&old))
        {
            premises.insert(Premise::SameReaders(new.origin));
        }
        match change {
            // Rows that came meanwhile would go, move to another name or escape a constraint, although the transaction
            // never saw them.
            Change::ReplaceTable { old, .. } if is_old(*old) => drop(premises.insert(Premise::NotWritten(*old))),
            Change::Truncate(id) | Change::DropTable(id) if !stands_alone && is_old(*id) => {
                premises.insert(Premise::NotWritten(*id));
            }
            Change::AlterTable(new)
                if !stands_alone && snapshot.table_by_id(new.id).is_some_and(|old| !new.takes_writes_for(&old)) =>
            {
                premises.insert(Premise::NotWritten(new.id));
            }
            Change::DropSchema(name) => drop(premises.insert(Premise::SameSchema(name.clone()))),
            Change::DropView(name) => drop(premises.insert(Premise::SameView(name.clone()))),
            Change::CreateView { view, replace } => {
                premises.extend(replace.then(|| Premise::SameView(view.name.clone())));
                // Below that version, no column can be dropped or retyped.
                let tables =
                    view.sources.iter().filter_map(|it| it.table.filter(|_| cluster_version >= ClusterVersion::V2));
                premises.extend(tables.map(Premise::SameColumns));
                views.push(view.clone());
            }
            _ => {}
        }
    }
    premises.extend(of_types_and_sequences(snapshot, changes));
    premises.extend(of_constants(snapshot, cluster_version, changes));
    // Also the views that are read through others: two replacements far apart can close a cycle.
    let mut reached = BTreeSet::new();
    while let Some(view) = views.pop() {
        for source in view.sources.iter().filter(|it| it.table.is_none() && reached.insert(it.name.clone())) {
            views.extend(snapshot.view(&source.name).inspect(|it| {
                premises.insert(Premise::SameView(it.name.clone()));
            }));
        }
    }
    for (table, written) in writes.iter().filter(|(table, written)| !written.is_empty() && is_old(table.id)) {
        premises.insert(Premise::NotRenamed(table.id));
        // Its values may be from before a RESTART IDENTITY, as for a serial column.
        let owned = table.properties.owned_sequences.keys().filter_map(|&origin| snapshot.table_by_origin(origin));
        premises.extend(owned.map(|sequence| Premise::NotTruncated(sequence.id)));
        if written.deleted_rows() > 0 && cluster_version >= ClusterVersion::V4 {
            premises.insert(Premise::SameActions(table.id));
        }
        // New rows may be copies of those that it read. A writer that read none can be taken to follow the TRUNCATE.
        if written_after_read.contains(&table.id) || written.deleted_rows() > 0 {
            premises.insert(Premise::NotTruncated(table.id));
        }
    }
    premises.into_iter().map(|premise| Change::Require { premise, since: snapshot.version() }).collect()
}

/// One transaction must not drop a type or a named sequence while another starts to use it.
fn of_types_and_sequences(snapshot: &Snapshot, changes: &[Change]) -> Vec<Premise> {
    let (mut used, mut dropped) = (BTreeSet::new(), BTreeSet::new());
    for change in changes {
        match change {
            Change::CreateTable(new) | Change::AlterTable(new) | Change::ReplaceTable { new, .. } => {
                used.extend(new.uses().map(|(_, origin)| origin).filter(|origin| *origin != new.origin))
            }
            Change::CreateView { view, .. } => used.extend(view.columns.iter().filter_map(|it| it.enum_origin())),
            Change::ExpectToDrop(table) if !table.properties.is_of_table() => drop(dropped.insert(table.origin)),
            _ => {}
        }
    }
    let kept = used.into_iter().filter(|&origin| snapshot.table_by_origin(origin).is_some()).map(Premise::NotDropped);
    kept.chain((!dropped.is_empty()).then(|| Premise::SameUsers(Vec::from_iter(dropped)))).collect()
}

/// One transaction must not rename a relation while another makes a view that names it in a constant.
fn of_constants(snapshot: &Snapshot, cluster_version: ClusterVersion, changes: &[Change]) -> Vec<Premise> {
    let (mut premises, mut old_names) = (Vec::new(), Vec::new());
    for at in 0..changes.len() {
        match &changes[at..] {
            [Change::CreateView { view, .. }, ..] => {
                for name in sql::relations_in_constants(view) {
                    premises.extend(snapshot.table(&name).map(|table| Premise::NotRenamed(table.id)));
                    premises.extend(snapshot.view(&name).map(|_| Premise::SameView(name)));
                }
            }
            [Change::AlterTable(new), ..] => {
                let old = snapshot.table_by_origin(new.origin).map(|old| old.full_name());
                old_names.extend(old.filter(|old| !new.is_called(old)));
            }
            [Change::ExpectView(old), Change::CreateView { replace: false, .. }, Change::DropView(_), ..] => {
                old_names.push(old.name.clone())
            }
            _ => {}
        }
    }
    if !old_names.is_empty() && cluster_version >= ClusterVersion::V6 {
        premises.push(Premise::NoViewQuotes(old_names.iter().map(sql::relation_constant).collect()));
    }
    premises
}
