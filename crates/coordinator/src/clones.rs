//! CLONE, UNDROP and PURGE. Each is a change of the catalog, and touches no file.

use catalog::{Change, Premise};
use model::{ClusterVersion, Error, Result, SqlState, TableId};
use sql::Cloning;

use crate::{Outcome, Run, Transaction, tables};

/// Until its commit, the transaction reads the clone from the source's listings of its snapshot. The commit shares the
/// source's newest listings, which have the same rows under the same ids unless somebody has written: see `premises`.
pub async fn create(run: &mut Run, transaction: &mut Transaction, cloning: Cloning) -> Result<Outcome> {
    let Cloning { tag, source, table, must_not_change } = cloning;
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
    tables::create(run, transaction, table, None, None, None).await?;
    let made = run.view.uncommitted.iter().rev().find_map(|change| match change {
        Change::CreateTable(table) => Some(table.clone()),
        _ => None,
    });
    let made = made.ok_or_else(|| Error::internal("the clone was not created"))?;
    for (own, theirs) in made.counters_beside(&source) {
        transaction.counters.inherit(own, seen.drawn(theirs));
    }
    transaction.change(Change::Clone { source: source.id, table: made.id });
    Ok(Outcome::done(tag))
}

/// An older cluster has no past states.
pub fn purge(run: &Run, transaction: &mut Transaction, origins: Vec<TableId>) -> Outcome {
    if run.view.snapshot.cluster_version() >= ClusterVersion::V8 {
        origins.into_iter().for_each(|origin| transaction.change(Change::Purge(origin)));
    }
    Outcome::done("PURGE TABLE")
}

/// For a transaction that has read or written rows. One that has not may as well take its clones at its commit, however
/// busy their sources are.
pub fn premises(changes: &[Change], since: model::Version) -> impl Iterator<Item = Change> {
    changes.iter().filter_map(move |change| match *change {
        Change::Clone { source, .. } => Some(Change::Require { premise: Premise::NotWritten(source), since }),
        _ => None,
    })
}
