//! The statements that define, alter, fill and empty tables.

use std::sync::Arc;

use catalog::Change;
use model::{
    Batches, ClusterVersion, Error, Result, SqlState, Table, TableId, UniqueKey, View, logical::Query,
    temporary::is_temporary,
};
use sql::{Alteration, OldRows, OnCommit, Statement};

use crate::{
    Outcome, Run, Transaction, dependents, keys, materialized,
    rewrite::{self, Copied},
};

/// For a new table whose query runs first, on the statement's view as it is.
pub struct Early {
    pub input: Option<Batches>,
    /// The DROP of the table that it replaces, which the query may still read.
    pub drop: Option<Box<Statement>>,
}

pub async fn create(
    run: &mut Run,
    transaction: &mut Transaction,
    table: Table,
    mut query: Option<Query>,
    on_commit: Option<OnCommit>,
    early: Option<Early>,
) -> Result<Outcome> {
    let id = run.scope.node.catalog.reserve_table_id().await?;
    // A detached partition keeps its id as its origin.
    let mut table = Table { id, origin: if table.origin == TableId::default() { id } else { table.origin }, ..table };
    table.properties.has_undeclared_distribution &= run.view.snapshot.cluster_version() >= ClusterVersion::V3;
    table.properties.in_c.retain(|_| query.is_none() || run.view.snapshot.cluster_version() >= ClusterVersion::V4);
    if is_temporary(&table.schema) {
        if transaction.is_staged() {
            return Err(Error::unsupported("a temporary table in a staged transaction"));
        }
        table.schema = Box::pin(transaction.temporary.admit(&run.scope.node.catalog, id, on_commit)).await?;
    }
    transaction.counters.supply(&run.scope.node, &mut table).await?;
    let (table, mut written) = (Arc::new(table), None);
    if let Some(Early { input, drop }) = early {
        if let Some(query) = query.take() {
            written = Some(run.write(query, table.clone(), input).await?);
        }
        if let Some(drop) = drop {
            Box::pin(crate::statement::perform(run, transaction, *drop)).await?;
        }
    }
    transaction.change(Change::CreateTable(table.clone()));
    // Fails if the name is taken, before any row is computed.
    run.view = transaction.peek(&run.scope.node).await?;
    let tag = match &table.properties {
        properties if properties.is_of_table() => "CREATE TABLE",
        properties if properties.is_sequence => "CREATE SEQUENCE",
        _ => "CREATE TYPE",
    };
    if let Some(query) = query {
        written = Some(run.write(query, table.clone(), None).await?);
    }
    let Some(written) = written else { return Ok(Outcome::done(tag)) };
    Ok(Outcome::Done { tag: "SELECT", rows: Some(transaction.add_rows(&run.scope.node, table, written)?) })
}

/// The name of the session's temporary schema, for a new view. The statement's snapshot then shows that schema.
pub async fn temporary_schema(run: &mut Run, transaction: &mut Transaction) -> Result<String> {
    if transaction.is_staged() {
        return Err(Error::unsupported("a temporary view in a staged transaction"));
    } else if run.view.snapshot.cluster_version() < ClusterVersion::V9 {
        // Older voters would keep the view after its session has ended.
        let message = "temporary views need cluster version 9, which not every node's build has";
        return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message));
    }
    let name = transaction.temporary.admit(&run.scope.node.catalog, TableId::default(), None).await?;
    run.view = transaction.peek(&run.scope.node).await?;
    Ok(name)
}

/// Gives a new view or partition its id.
pub async fn identified(run: &Run, view: Arc<View>) -> Result<Arc<View>> {
    if view.id.is_some() || !view.is_plain() || run.view.snapshot.cluster_version() < ClusterVersion::V7 {
        return Ok(view);
    }
    Ok(Arc::unwrap_or_clone(view).with_id(run.scope.node.catalog.reserve_table_id().await?).into())
}

/// A table whose rows change is written anew, beside the old one, which older snapshots go on reading.
pub async fn alter(run: &mut Run, transaction: &mut Transaction, alteration: Alteration) -> Result<()> {
    let Alteration { old, mut new, rows, mut dependents, .. } = alteration;
    transaction.counters.supply(&run.scope.node, &mut new).await?;
    match &mut dependents.new_partition {
        Some(view) => {
            *view = identified(run, view.clone()).await?;
            // Fails if a restore has the name.
            run.view.snapshot.with_uncommitted(&[Change::CreateView { view: view.clone(), replace: false }])?;
            // Each definition has all bounds, and a transaction may add thousands.
            transaction.expect_or_take_back(Change::Expect(old.clone()))
        }
        None => transaction.change(Change::Expect(old.clone())),
    }
    for sequence in &mut dependents.released {
        transaction.counters.released.extend(sequence.properties.counters().map(|counter| (counter, old.origin)));
        transaction.counters.supply(&run.scope.node, sequence).await?;
    }
    dependents::changes(&run.view.snapshot, dependents, false).into_iter().for_each(|it| transaction.change(it));
    match rows {
        OldRows::Keep => {}
        OldRows::Validate(query) => {
            // It has seen the rows, so its commit must find that nobody has added any.
            transaction.is_interactive = true;
            run.spool(query).await?;
        }
        OldRows::Rewrite(steps, query) => {
            new.properties.missing_values.clear();
            let new = Arc::new(Table { id: run.scope.node.catalog.reserve_table_id().await?, ..new });
            let copy = rewrite::Copy { old: &old, new: &new, steps, query };
            let Copied { written, read, unchanged } = Box::pin(copy.run(run, transaction)).await?;
            let replace = Change::ReplaceTable { old: old.id, new: new.clone(), read };
            materialized::rewriting(&run.view.snapshot, &old, replace)
                .into_iter()
                .for_each(|it| transaction.change(it));
            transaction.add_rows(&run.scope.node, new.clone(), written)?;
            // A change of type can make unequal values equal.
            let is_kept = |key: &UniqueKey| {
                key.columns.iter().all(|at| unchanged.contains(at))
                    && old.properties.enforced_keys().any(|it| it.1 == key)
            };
            return Box::pin(keys::validate(run, transaction, &new, |key| !is_kept(key))).await;
        }
    }
    let new = Arc::new(new);
    transaction.change(Change::AlterTable(new.clone()));
    materialized::renaming(&run.view.snapshot, &old, &new).into_iter().for_each(|change| transaction.change(change));
    Box::pin(keys::validate(run, transaction, &new, |key| old.properties.keys.values().all(|old| old != key))).await
}

pub async fn truncate(run: &Run, transaction: &mut Transaction, tables: Vec<Arc<Table>>, restarts: bool) -> Result<()> {
    for table in tables {
        // A table that has been renamed meanwhile is no longer the one that the client means to empty.
        transaction.change(Change::Expect(table.clone()));
        transaction.change(Change::Truncate(table.id));
        if restarts && !table.properties.sequences.is_empty() {
            let mut table = Table::clone(&table);
            table.properties.sequences.values_mut().for_each(|sequence| sequence.restart(None));
            transaction.counters.supply(&run.scope.node, &mut table).await?;
            transaction.change(Change::AlterTable(Arc::new(table)));
        }
    }
    Ok(())
}
