//! The statements that define, alter, fill and empty tables.

use std::sync::Arc;

use catalog::Change;
use futures::{StreamExt, stream};
use model::{Batches, Error, Result, Table, logical::Query, temporary::is_temporary};
use shards::Written;
use sql::{Alteration, Numbering, OldRows, OnCommit};

use crate::{Outcome, Run, Transaction};

pub async fn create(
    run: &mut Run,
    transaction: &mut Transaction,
    table: Table,
    query: Option<Query>,
    on_commit: Option<OnCommit>,
) -> Result<Outcome> {
    let id = run.scope.node.catalog.reserve_table_id().await?;
    let mut table = Table { id, origin: id, ..table };
    if is_temporary(&table.schema) {
        if transaction.is_staged() {
            return Err(Error::unsupported("a temporary table in a staged transaction"));
        }
        table.schema = Box::pin(transaction.temporary.admit(&run.scope.node.catalog, id, on_commit)).await?;
    }
    transaction.counters.supply(&run.scope.node, &mut table).await?;
    transaction.change(Change::CreateTable(table.clone()));
    // Fails if the name is taken, before any row is computed.
    run.view = transaction.peek(&run.scope.node).await?;
    let (Some(query), table) = (query, Arc::new(table)) else { return Ok(Outcome::done("CREATE TABLE")) };
    let written = run.write(query, table.clone(), None).await?;
    Ok(Outcome::Done { tag: "SELECT", rows: Some(transaction.add_rows(&run.scope.node, table, written)?) })
}

/// A table whose rows change is written anew, beside the old one, which older snapshots go on reading.
pub async fn alter(run: &mut Run, transaction: &mut Transaction, alteration: Alteration) -> Result<()> {
    let Alteration { old, mut new, rows, dropped_views } = alteration;
    transaction.counters.supply(&run.scope.node, &mut new).await?;
    transaction.change(Change::Expect(old.clone()));
    dropped_views.into_iter().for_each(|view| transaction.change(Change::DropView(view)));
    match rows {
        OldRows::Keep => {}
        OldRows::Validate(query) => {
            // It has seen the rows, so its commit must find that nobody has added any.
            transaction.is_interactive = true;
            run.spool(query).await?;
        }
        OldRows::Rewrite(query, numbering) => {
            let new = Arc::new(Table { id: run.scope.node.catalog.reserve_table_id().await?, ..new });
            let written = write(run, transaction, &new, query, numbering).await?;
            transaction.change(Change::ReplaceTable {
                old: old.id,
                new: new.clone(),
                read: run.view.snapshot.version(),
            });
            return transaction.add_rows(&run.scope.node, new, written).map(drop);
        }
    }
    transaction.change(Change::AlterTable(Arc::new(new)));
    transaction.peek(&run.scope.node).await.map(drop)
}

pub async fn write(
    run: &mut Run,
    transaction: &Transaction,
    table: &Arc<Table>,
    query: Query,
    numbering: Option<Numbering>,
) -> Result<Written> {
    let mut input = None;
    if let Some(Numbering { source, draws }) = numbering {
        let [counted, numbered]: [Batches; 2] = match run.values_here(&source)? {
            Some(rows) => [rows.clone(), rows].map(|rows| stream::iter(rows).map(Ok).boxed()),
            None => run.spool(*source).await.map(|rows| [rows.clone(), rows].map(|rows| run.read(rows)))?,
        };
        let mut drawer = transaction.counters.drawer(&run.scope.node, table, draws);
        drawer.draw_ahead(counted).await?;
        input = Some(Arc::new(drawer).number(numbered));
    }
    run.write(query, table.clone(), input).await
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
