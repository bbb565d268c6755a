//! A batch of INSERTs with ON CONFLICT, in as few rounds as its repeated keys allow (journal 2922).

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use model::{Error, Result, Value, hash::key_hashes};
use sql::{Apart, Rounds, Write};

use crate::{Outcome, Run, Transaction, writes};

/// It answers with the positions of the statements that have changed a row, unless all must have.
pub async fn execute(run: &mut Run, transaction: &mut Transaction, mut write: Write) -> Result<Outcome> {
    let malformed = || Error::internal("a batch lacks a step");
    let Rounds { proposing_steps, apart, overwrites } = write.rounds.take().ok_or_else(malformed)?;
    let proposing = write.steps.drain(..proposing_steps).collect();
    let (proposed, _) =
        writes::run_steps(run, transaction, &write.table, (&mut None, proposing)).await?.ok_or_else(malformed)?;
    let mut positions = Vec::new();
    for rows in rounds(&proposed.try_collect::<Vec<_>>().await?, &apart, overwrites) {
        let mut round = write.clone();
        writes::list_input(&mut round.steps.first_mut().ok_or_else(malformed)?.query, &rows);
        run.view = transaction.peek(&run.scope.node).await?;
        if let Outcome::Rows { batches, .. } = Box::pin(writes::execute(run, transaction, round)).await? {
            positions.extend(batches.try_collect::<Vec<_>>().await?);
        }
    }
    if overwrites {
        return Ok(Outcome::done(write.tag));
    }
    let columns = write.returning.into_iter().map(|(column, _)| column).collect();
    Ok(Outcome::Rows { columns, batches: stream::iter(positions).map(Ok).boxed() })
}

/// The first round has the first row of each key, the second the second, and so on. Keys that only share a hash cost a round.
fn rounds(proposed: &[RecordBatch], apart: &Apart, overwrites: bool) -> Vec<Vec<Vec<Value>>> {
    let places = if let Apart::ByKey(places) = apart { &places[..] } else { &[] };
    let have_one_key = |rows: &[Vec<Value>]| places.iter().all(|&at| rows.iter().all(|row| row[at] == rows[0][at]));
    let mut alike = BTreeMap::<u64, Vec<_>>::new();
    for batch in proposed {
        let key = Vec::from_iter(places.iter().map(|&at| batch.column(at).clone()));
        for (row, hash) in writes::rows_of(batch).zip(key_hashes(&key, batch.num_rows())) {
            let rows = alike.entry(hash).or_default();
            rows.push(row);
            if overwrites && rows.last_chunk::<3>().is_some_and(|last| have_one_key(last)) {
                rows.remove(rows.len() - 2);
            }
        }
    }
    if *apart == Apart::None {
        return Vec::from_iter(alike.into_values());
    }
    let mut rounds = vec![Vec::new(); alike.values().map(Vec::len).max().unwrap_or(0)];
    alike.into_values().for_each(|rows| rounds.iter_mut().zip(rows).for_each(|(round, row)| round.push(row)));
    rounds
}
