//! Enforces unique keys, with no index and no lock.
//!
//! A statement first writes its rows, and then runs a query for a key that its transaction now sees twice (`queries`). That
//! leaves the rows which others commit after its snapshot. For those, its commit names its keys to the catalog, and checks
//! again if it was overtaken (`claims`). The conflicts of `partitions` are found in the same way.

mod claims;
mod partitions;
mod queries;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
pub use claims::{Claims, ask_others_to_wait, checker, take_turn};
use futures::TryStreamExt;
use model::{Batches, Error, Result, SqlState, Table, UniqueKey, logical::Query};
pub use partitions::Reliance;
use queries::{KeyQuery, NewRows};
use shards::Written;
use sql::KeyUse;

use crate::{Run, Transaction};

/// As `Transaction::add_rows`. If it fails, the rows may have been added, and the statement must be undone.
pub async fn add_rows(
    run: &mut Run,
    transaction: &mut Transaction,
    table: Arc<Table>,
    written: Written,
    keys: KeyUse,
) -> Result<u64> {
    if keys == KeyUse::Keeps || written.rows == 0 || table.properties.enforced_keys().next().is_none() {
        return transaction.add_rows(&run.scope.node, table, written);
    }
    let new = NewRows::new(&table, &written, transaction.next_row_id())?;
    transaction.add_rows(&run.scope.node, table.clone(), written)?;
    for (name, key) in Vec::from_iter(table.properties.enforced_keys()) {
        Box::pin(claim_and_check(run, transaction, (&table, name, key), &new, keys)).await?;
    }
    Ok(new.count)
}

async fn claim_and_check(
    run: &mut Run,
    transaction: &mut Transaction,
    (table, name, key): (&Arc<Table>, &str, &UniqueKey),
    new: &NewRows,
    how: KeyUse,
) -> Result<()> {
    // Whether the transaction has surely added none of these keys twice.
    let mut are_fresh = false;
    match (transaction.claims.of(&run.scope.node, table.id, how, new.count), &new.values) {
        (None, _) => {}
        (Some(digests), Some(columns)) => {
            are_fresh =
                digests.add(&Vec::from_iter(key.columns.iter().map(|&at| columns[at].clone())), key.nulls_distinct)
        }
        (Some(_), None) => {
            run.view = transaction.peek(&run.scope.node).await?;
            let mut batches = ask(run, KeyQuery::new(table, key).of(new)).await?;
            while let Some(batch) = batches.try_next().await? {
                let digests = transaction.claims.of(&run.scope.node, table.id, how, 0);
                digests.into_iter().for_each(|digests| _ = digests.add(batch.columns(), key.nulls_distinct));
            }
        }
    }
    if how == KeyUse::AddsAbsent {
        return Ok(());
    }
    if are_fresh && !transaction.has_deleted_from(table.id) && is_absent_from_snapshot(run, table, key, new).await? {
        return Ok(());
    }
    run.view = transaction.peek(&run.scope.node).await?;
    let query = KeyQuery::new(table, key).doubled_by(new, run.view.snapshot.rows(table.id));
    first_key(run, query, table, key).await?.map_or(Ok(()), |found| Err(violation(name, &found)))
}

/// Looks the keys up without the transaction's own rows. Those would travel with the query, so that each INSERT of a long
/// transaction cost more than the one before. "No" is always safe.
async fn is_absent_from_snapshot(run: &mut Run, table: &Arc<Table>, key: &UniqueKey, new: &NewRows) -> Result<bool> {
    run.view = run.view.without_own_changes();
    // Rows that came before the key did are not among the claims.
    if run.view.snapshot.table_by_id(table.id).as_ref() != Some(table) {
        return Ok(false);
    }
    Ok(first_key(run, KeyQuery::new(table, key).near(new), table, key).await?.is_none())
}

/// Fails unless the rows that the statement's transaction sees meet each key of the table that `is_new`.
pub async fn validate(
    run: &mut Run,
    transaction: &mut Transaction,
    table: &Arc<Table>,
    is_new: impl Fn(&UniqueKey) -> bool,
) -> Result<()> {
    run.view = transaction.peek(&run.scope.node).await?;
    for (name, key) in Vec::from_iter(table.properties.enforced_keys().filter(|(_, key)| is_new(key))) {
        // It has seen the rows, so its commit must find that nobody has added any.
        transaction.is_interactive = true;
        if let Some(found) = first_key(run, KeyQuery::new(table, key).doubled(), table, key).await? {
            let error = Error::new(SqlState::UNIQUE_VIOLATION, format!("could not create unique index \"{name}\""));
            return Err(error.with_detail(format!("Key {found} is duplicated.")));
        }
    }
    Ok(())
}

fn violation(name: &str, found: &str) -> Error {
    Error::new(SqlState::UNIQUE_VIOLATION, format!("duplicate key value violates unique constraint \"{name}\""))
        .with_detail(format!("Key {found} already exists."))
}

/// The first row of a query for keys, as `(a, b)=(1, 2)`.
async fn first_key(run: &mut Run, query: Query, table: &Table, key: &UniqueKey) -> Result<Option<String>> {
    let Some(found) = first_batch(run, query).await? else { return Ok(None) };
    let describe = |(&at, values): (&usize, &ArrayRef)| {
        let (column, values, mut text) = (&table.columns[at], model::form::flatten(values), Vec::new());
        let writer = expression::ColumnWriter::new(&values, column.ty, Default::default());
        if writer.is_null(0) {
            text.extend(b"null")
        } else {
            writer.write_text(0, &mut text)
        }
        (column.name.as_str(), String::from_utf8_lossy(&text).into_owned())
    };
    let (names, values): (Vec<_>, Vec<_>) = key.columns.iter().zip(found.columns()).map(describe).unzip();
    Ok(Some(format!("({})=({})", names.join(", "), values.join(", "))))
}

/// The first that has a row.
async fn first_batch(run: &mut Run, query: Query) -> Result<Option<RecordBatch>> {
    let batches: Vec<_> = ask(run, query).await?.try_collect().await?;
    Ok(batches.into_iter().find(|batch| batch.num_rows() > 0))
}

/// Runs a query that is not the client's: its settings do not apply, and it is neither explained nor counted as a read.
async fn ask(run: &mut Run, query: Query) -> Result<Batches> {
    let settings = std::mem::replace(&mut run.scope.settings, planner::Settings { reuse: false, ..Default::default() });
    let (explain, tables) = (std::mem::take(&mut run.explain), std::mem::take(&mut run.tables));
    let answer = run.answer(query).await;
    (run.scope.settings, run.explain, run.tables) = (settings, explain, tables);
    answer
}
