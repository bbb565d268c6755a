//! What a transaction's commit must find unchanged. Nothing takes a lock, so these checks do the work of PostgreSQL's.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use catalog::{Change, Premise, Snapshot};
use model::{ClusterVersion, FullName, Table, TableId, dependencies::Mention, temporary::is_temporary};
use shards::Written;

/// A commit that takes more names away conflicts with any new constant that names something in their schemas.
const MOST_LISTED_NAMES: usize = 64;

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
    // For each table that a rewrite has made, the one that others write to.
    let mut rewritten = BTreeMap::new();
    for change in changes {
        if let Change::ReplaceTable { old, new, .. } = change {
            rewritten.insert(new.id, *rewritten.get(old).unwrap_or(old));
        }
        // A view that came meanwhile may use the column that is dropped or retyped.
        // The table may have been a partition, which this transaction has detached.
        if let Change::AlterTable(new) | Change::ReplaceTable { new, .. } = change
            && match snapshot.table_by_origin(new.origin) {
                Some(old) => !new.keeps_columns_of(&old),
                None => snapshot.view_by_id(new.origin).is_some(),
            }
        {
            premises.insert(Premise::SameReaders(new.origin));
        }
        match change {
            // Rows that came meanwhile would go, move to another name or escape a constraint, although the transaction
            // never saw them.
            Change::ReplaceTable { old, read, .. } if is_old(*old) && *read == snapshot.version() => {
                premises.insert(Premise::NotWritten(*old));
            }
            Change::Truncate(id) | Change::DropTable(id) if !stands_alone => {
                let id = *rewritten.get(id).unwrap_or(id);
                premises.extend(is_old(id).then_some(Premise::NotWritten(id)));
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
                // An ATTACH keeps the table's id but moves its columns, and must have seen all views that read it.
                let is_table =
                    |id: &TableId| cluster_version >= ClusterVersion::V7 && snapshot.table_by_origin(*id).is_some();
                premises.extend(view.id.filter(is_table).map(Premise::SameReaders));
                let read = view.sources.iter().filter_map(|it| it.table.filter(|_| view.parent().is_none()));
                premises.extend(read.filter(is_table).map(Premise::NotDropped));
                views.push(view.clone());
            }
            _ => {}
        }
    }
    premises.extend(of_types_and_sequences(snapshot, changes));
    premises.extend(of_lost_names(snapshot, cluster_version, changes));
    // Also the views that are read through others: two replacements far apart can close a cycle.
    let mut reached = BTreeSet::new();
    while let Some(view) = views.pop() {
        for source in view.sources.iter().filter(|it| reached.insert(it.reference())) {
            views.extend(snapshot.view_read_by(source).inspect(|it| {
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
    let required = premises.into_iter().map(|premise| Change::Require { premise, since: snapshot.version() });
    required.chain(of_new_constants(snapshot, changes)).collect()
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

/// What a definition comes to name in a constant must keep that name until the commit.
fn of_new_constants(snapshot: &Snapshot, changes: &[Change]) -> Vec<Change> {
    let (mut names, since) = (BTreeSet::new(), snapshot.version());
    for change in changes {
        match change {
            Change::CreateView { view, .. } => names.extend(sql::constants::in_view(view)),
            Change::CreateTable(new) | Change::AlterTable(new) | Change::ReplaceTable { new, .. }
                if new.properties.may_name_relations() =>
            {
                let before = snapshot.table_by_origin(new.origin).map(|old| sql::constants::in_table(&old));
                names.extend(&sql::constants::in_table(new) - &before.unwrap_or_default());
            }
            _ => {}
        }
    }
    let keeping = |name: FullName| match snapshot.table(&name) {
        Some(table) => {
            let kept = (snapshot.cluster_version() >= ClusterVersion::V3).then_some(Premise::NotDropped(table.origin));
            Vec::from_iter(
                kept.into_iter()
                    .chain([Premise::NotRenamed(table.id)])
                    .map(|premise| Change::Require { premise, since }),
            )
        }
        None if snapshot.view(&name).is_some() => vec![Change::Require { premise: Premise::SameView(name), since }],
        None => snapshot.tables_mentioning(Mention::Part(name)).map(Change::ExpectToDrop).collect(),
    };
    names.into_iter().flat_map(keeping).collect()
}

/// No definition may have come to name in a constant what the transaction renames or drops.
fn of_lost_names(snapshot: &Snapshot, cluster_version: ClusterVersion, changes: &[Change]) -> Option<Premise> {
    let mut names = BTreeSet::new();
    for change in changes {
        match change {
            Change::AlterTable(new) | Change::ReplaceTable { new, .. } => {
                let old = snapshot.table_by_origin(new.origin);
                names.extend(old.iter().flat_map(|old| &old.relation_names() - &new.relation_names()));
            }
            Change::DropTable(id) => names.extend(snapshot.table_by_id(*id).iter().flat_map(|it| it.relation_names())),
            Change::DropView(name) | Change::DropDependent { name, .. } => drop(names.insert(name.clone())),
            _ => {}
        }
    }
    names.retain(|name| !is_temporary(&name.schema));
    let texts = match names.len() {
        0 => return None,
        1..=MOST_LISTED_NAMES => names.iter().map(sql::constants::spelling).collect(),
        _ => Vec::from_iter(BTreeSet::from_iter(names.iter().map(|name| sql::constants::beginning(&name.schema)))),
    };
    match cluster_version {
        version if version >= ClusterVersion::V7 => Some(Premise::NothingQuotes(texts)),
        version => (version >= ClusterVersion::V6).then_some(Premise::NoViewQuotes(texts)),
    }
}
