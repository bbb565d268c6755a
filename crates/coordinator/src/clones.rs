//! CLONE, UNDROP and PURGE. Each is a change of the catalog, and touches no file.

use std::sync::Arc;

use catalog::{Change, Premise, Snapshot};
use model::{ClusterVersion, Error, Properties, Result, SqlState, Table, TableId};
use sql::Cloning;

use crate::{Outcome, Run, Transaction, tables};

/// Until its commit, the transaction reads the clone from the source's listings of its snapshot. The commit shares the
/// source's newest listings, which have the same rows under the same ids unless somebody has written: see `premises`.
pub async fn create(run: &mut Run, transaction: &mut Transaction, cloning: Cloning) -> Result<Outcome> {
    let Cloning { source, table, must_not_change, sequences, partitions } = cloning;
    let (seen, committed) = (run.view.snapshot.clone(), run.view.pin.snapshot().clone());
    if seen.cluster_version() < ClusterVersion::V8 {
        return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "a clone needs cluster version 8")
            .with_hint("The version rises once every node has started on the new build."));
    }
    let is_changed = seen.has_written(source.id) || committed.table_by_id(source.id).as_ref() != Some(&source);
    if is_changed || committed.table_by_origin(table.origin).is_some() {
        return Err(Error::unsupported("cloning or bringing back a table that the same transaction has changed")
            .with_hint("Commit first."));
    }
    transaction.change(Change::ExpectToDrop(source.clone()));
    if must_not_change {
        transaction.change(Change::Require { premise: Premise::NotWritten(source.id), since: committed.version() });
    }
    if table.origin != TableId::default() {
        let of_others = sequences.iter().map(|it| &it.0.properties).chain(partitions.iter().map(|it| &it.properties));
        check_not_disowned(&run.view.uncommitted, of_others.chain([&table.properties]))?;
        if seen.cluster_version() >= ClusterVersion::V10 {
            transaction
                .change(Change::Require { premise: Premise::StillDropped(source.id), since: committed.version() });
        }
    }
    for (sequence, count) in sequences {
        let made = create_table(run, transaction, sequence).await?;
        made.properties.counters().for_each(|counter| transaction.counters.start_at(counter, count));
    }
    let made = create_table(run, transaction, table).await?;
    for (own, theirs) in made.counters_beside(&source) {
        transaction.counters.inherit(own, seen.drawn(theirs));
    }
    transaction.change(Change::Clone { source: source.id, table: made.id });
    let mut views = Vec::new();
    for view in partitions {
        views.push(Change::CreateView { view: tables::identified(run, view).await?, replace: false });
    }
    run.view.snapshot.with_uncommitted(&views)?;
    views.into_iter().for_each(|change| transaction.change(change));
    Ok(Outcome::done("CREATE TABLE"))
}

async fn create_table(run: &mut Run, transaction: &mut Transaction, table: Table) -> Result<Arc<Table>> {
    tables::create(run, transaction, table, None, None, None).await?;
    let made = run.view.uncommitted.iter().rev().find_map(|change| match change {
        Change::CreateTable(table) => Some(table.clone()),
        _ => None,
    });
    made.ok_or_else(|| Error::internal("the table was not created"))
}

/// REASSIGN OWNED and DROP OWNED reach dropped tables only at their commit.
fn check_not_disowned<'a>(earlier: &[Change], mut brought_back: impl Iterator<Item = &'a Properties>) -> Result<()> {
    let role = |change: &Change| if let Change::Disown { role, .. } = change { Some(*role) } else { None };
    let disowned = Vec::from_iter(earlier.iter().filter_map(role));
    match brought_back.any(|it| it.acl().roles().any(|role| disowned.contains(&role))) {
        true => Err(Error::unsupported("bringing back a table whose rights the same transaction has changed")
            .with_hint("Commit first.")),
        false => Ok(()),
    }
}

/// An older cluster has no past states.
pub fn purge(run: &Run, transaction: &mut Transaction, origins: Vec<TableId>) -> Outcome {
    if run.view.snapshot.cluster_version() >= ClusterVersion::V8 {
        origins.into_iter().for_each(|origin| transaction.change(Change::Purge(origin)));
    }
    Outcome::done("PURGE TABLE")
}

/// A clone has the rows of its transaction's snapshot, or the commit fails.
///
/// A transaction that `stands_alone` has seen no row and told its client nothing. Unless a bookmark names its snapshot, it
/// may as well have run at its commit, however busy the sources are, if it would still be allowed to.
pub fn premises(changes: &[Change], snapshot: &Snapshot, stands_alone: bool) -> Vec<Change> {
    let is_tied = !stands_alone || changes.iter().any(|it| matches!(it, Change::Bookmark { new: Some(_), .. }));
    let has_version_10 = snapshot.cluster_version() >= ClusterVersion::V10;
    let premises = changes.iter().filter_map(|change| match *change {
        Change::Clone { source, .. } if is_tied => Some(Premise::NotWritten(source)),
        Change::Clone { source, .. } if has_version_10 => Some(Premise::ReadableLater(source)),
        Change::Disown { role, .. } if has_version_10 => Some(Premise::NothingBroughtBack(role)),
        _ => None,
    });
    premises.map(|premise| Change::Require { premise, since: snapshot.version() }).collect()
}
