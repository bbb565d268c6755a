//! A batch of INSERTs with ON CONFLICT, in as few rounds as its repeated keys allow (journal 2922).

use std::collections::HashMap;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use model::{Error, Result, Value, hash::key_hashes};
use sql::{Apart, Rounds, Write};

use crate::{Outcome, Run, Transaction, writes};

/// It answers with the positions of the statements that have changed a row.
pub async fn execute(run: &mut Run, transaction: &mut Transaction, mut write: Write) -> Result<Outcome> {
    let malformed = || Error::internal("a batch lacks a step");
    let Rounds { proposing_steps, apart } = write.rounds.take().ok_or_else(malformed)?;
    let proposing = write.steps.drain(..proposing_steps).collect();
    let (proposed, _) = writes::run_steps(run, transaction, &write.table, proposing).await?.ok_or_else(malformed)?;
    let mut positions = Vec::new();
    for rows in rounds(&proposed.try_collect::<Vec<_>>().await?, &apart) {
        let mut round = write.clone();
        writes::list_input(&mut round.steps.first_mut().ok_or_else(malformed)?.query, &rows);
        run.view = transaction.peek(&run.scope.node).await?;
        if let Outcome::Rows { batches, .. } = Box::pin(writes::execute(run, transaction, round)).await? {
            positions.extend(batches.try_collect::<Vec<_>>().await?);
        }
    }
    let columns = write.returning.into_iter().map(|(column, _)| column).collect();
    Ok(Outcome::Rows { columns, batches: stream::iter(positions).map(Ok).boxed() })
}

/// The first round has the first row of each key, the second the second, and so on. Keys that only share a hash cost a round.
fn rounds(proposed: &[RecordBatch], apart: &Apart) -> Vec<Vec<Vec<Value>>> {
    let (mut rounds, mut earlier) = (Vec::<Vec<_>>::new(), HashMap::<u64, usize>::new());
    for batch in proposed {
        let key = match apart {
            Apart::ByKey(places) => places.iter().map(|&at| batch.column(at).clone()).collect(),
            Apart::None | Apart::All => Vec::new(),
        };
        for (row, hash) in writes::rows_of(batch).zip(key_hashes(&key, batch.num_rows())) {
            let round = earlier.entry(hash).or_default();
            rounds.resize_with(rounds.len().max(*round + 1), Vec::new);
            rounds[*round].push(row);
            *round += usize::from(*apart != Apart::None);
        }
    }
    rounds
}
