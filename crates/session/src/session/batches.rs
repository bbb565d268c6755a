//! Like statements that follow each other in one transaction run as one (journal 2922).

use arrow::{array::AsArray, datatypes::Int64Type};
use coordinator::Outcome;
use futures::TryStreamExt;
use model::{Error, Result, SqlState};
use sql::{Call, Parameters};

use super::{Session, TransactionStatus};

impl Session {
    /// Whether `execute_together` may be called.
    pub fn can_execute_together(&self) -> bool {
        // A restore may commit between any two statements, and a dump records each one that fails.
        self.transaction_status() != TransactionStatus::Failed
            && !self.transaction.work.is_staged()
            && !self.is_loading_dump()
    }

    /// If not, even describing a statement costs a call.
    pub fn has_snapshot(&self) -> bool {
        self.transaction.work.pinned().is_some()
    }

    /// As `start_batch`, and then `execute` for each call until one fails. It adds the count of each other one to `counts`,
    /// which must be empty. They must be fit for `Parameters::Batch`.
    ///
    /// If they fail together, that is undone, and half as many are tried. So an error is always that of one statement alone.
    pub async fn execute_together(&mut self, calls: &[Call], counts: &mut Vec<u64>) -> Result<()> {
        self.start_batch();
        let mut at_once = calls.len();
        while let Some(next) = calls[counts.len()..].chunks(at_once).next() {
            if let [(parsed, parameters)] = next {
                let outcome = self.execute(parsed, parameters).await?;
                counts.push(if let Outcome::Done { rows: Some(rows), .. } = outcome { rows } else { 0 });
                continue;
            }
            let before = self.transaction.work.mark();
            match self.execute_as_one(next).await {
                Ok(own) => counts.extend(own),
                Err(error) if self.would_stop_any(&error) => {
                    self.fail();
                    return Err(error);
                }
                Err(error) => {
                    self.transaction.work.go_back(before);
                    at_once = if error.state == SqlState::FEATURE_NOT_SUPPORTED { 1 } else { next.len() / 2 };
                }
            }
        }
        Ok(())
    }

    async fn execute_as_one(&mut self, calls: &[Call]) -> Result<Vec<u64>> {
        let Outcome::Rows { mut batches, .. } = self.try_to_execute(&calls[0].0, Parameters::Batch(calls)).await?
        else {
            return Ok(vec![1; calls.len()]);
        };
        let mut counts = vec![0; calls.len()];
        while let Some(batch) = batches.try_next().await? {
            let positions = model::form::flatten(batch.column(0));
            positions.as_primitive::<Int64Type>().values().iter().for_each(|&at| counts[at as usize] += 1);
        }
        Ok(counts)
    }

    /// Whether the first statement would have met it alone too. Trying again would only make its client wait longer.
    fn would_stop_any(&self, error: &Error) -> bool {
        let is_of_cluster = [SqlState::NODE_UNAVAILABLE, SqlState::DATA_CORRUPTED, SqlState::INTERNAL_ERROR];
        is_of_cluster.contains(&error.state) || self.canceller.check(None).is_err()
    }
}
