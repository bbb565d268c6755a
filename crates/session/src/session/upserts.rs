//! An INSERT with ON CONFLICT that is a transaction by itself. The same goes for a TRUNCATE, which deletes a partition's rows.
//!
//! In PostgreSQL it waits for a concurrent writer of its key, and then sees that one's row. Here nothing waits, and the
//! second to commit fails. But its client has seen nothing of it yet, so it can run again on a new snapshot, to the same effect.

use std::time::Duration;

use coordinator::Outcome;
use futures::FutureExt;
use model::{Error, Result, SqlState, Type, Value, hash::remix};
use sql::Parsed;
use tokio::time::{Instant, sleep};

use super::{Block, Session};
use crate::lines::Head;

/// It gives up with 40001 if it loses every race for this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// A large write would never win against a stream of small ones. So whenever it has lost for this long, one try has the
/// table's other writers wait. If every try did, they would find no gap between the turns.
const PATIENCE_WITHOUT_TURN: Duration = Duration::from_secs(5);

/// For an upsert, a turn is the last resort. Large ones that only lose to each other all win in the end without any.
const UPSERT_PATIENCE_WITHOUT_TURN: Duration = Duration::from_secs(45);

/// The pause before the next try is drawn from a span that doubles, up to this many times what a try takes. So about as
/// many writers of one key seldom meet.
const MOST_TRIES_PER_PAUSE: u32 = 32;
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// The tries of one transaction.
pub struct Retries {
    began: Instant,
    arrived: Instant,
    /// When the latest began.
    tried: Instant,
    /// Since when it has tried without asking for a turn. None during a try that has asked.
    without_turn: Option<Instant>,
    span: u32,
    /// It waits in its table's line only once, and then stays at the head until it has won or is overtaken.
    head: Option<Head>,
}

impl Session {
    /// As `start_batch` and `execute`. Unless the batch has been started already, nothing but `end_batch` may follow.
    pub async fn execute_in_batch(&mut self, parsed: &Parsed, parameters: &[(Value, Type)]) -> Result<Outcome> {
        if self.is_between_batches()
            && self.is_loading_dump()
            && let Some(record) = parsed.after_failure_in_dump()
        {
            return self.execute_or_record(parsed, &record).boxed().await;
        }
        let Some(mut retries) = self.retries().filter(|_| parsed.may_run_again()) else {
            self.start_batch();
            return self.execute(parsed, parameters).await;
        };
        // Only the caller can compute the arguments again.
        if self.has_snapshot() {
            return self.execute(parsed, parameters).await;
        }
        loop {
            match self.execute(parsed, parameters).await {
                Err(error) => self.before_retry(&mut retries, error).await?,
                outcome => return outcome,
            }
        }
    }

    /// Runs the query that computes the arguments of the next statement, in the transaction of that one.
    pub async fn execute_for_arguments(&mut self, query: &Parsed) -> Result<Outcome> {
        let was_between_batches = self.is_between_batches();
        self.start_batch();
        let outcome = self.execute(query, &[]).await?;
        if was_between_batches {
            self.block = Block::Statement;
        }
        Ok(outcome)
    }

    /// None unless the next statement begins a transaction, which ends with its batch.
    pub fn retries(&self) -> Option<Retries> {
        let now = Instant::now();
        self.is_between_batches().then(|| Retries {
            began: now,
            arrived: self.arrived.unwrap_or(now),
            tried: now,
            without_turn: Some(now),
            span: 1,
            head: None,
        })
    }

    /// Pauses after a try that has lost a race, and a small write waits in line from its second loss on. It gives any other error back.
    pub async fn before_retry(&mut self, retries: &mut Retries, error: Error) -> Result<()> {
        let Retries { began, arrived, tried, span, .. } = *retries;
        if error.state != SqlState::SERIALIZATION_FAILURE || began.elapsed() >= PATIENCE {
            return Err(error);
        }
        // All tries share one timeout.
        self.arrived = Some(arrived);
        let share = remix(began.elapsed().as_nanos() as u64, self.backend_pid as u64) as f64 / u64::MAX as f64;
        let took = tried.elapsed();
        let pause = (took * (span - 1)).min(LONGEST_PAUSE).mul_f64(share);
        let (table, lines) = (self.table_of_small_write.take().filter(|_| span > 1), &self.engine.lines);
        let wait = async {
            match (table, &retries.head) {
                (Some(table), None) => retries.head = Some(lines.wait(table).await),
                (Some(_), Some(head)) if !head.is_overtaken() => {}
                _ => sleep(pause).await,
            }
            Ok(())
        };
        let paused = self.scope().guard(wait.boxed()).await;
        (retries.tried, retries.span) = (Instant::now(), MOST_TRIES_PER_PAUSE.min(2 * span));
        paused.inspect_err(|_| self.arrived = None)?;
        let is_due = retries.without_turn.get_or_insert_with(Instant::now).elapsed() >= PATIENCE_WITHOUT_TURN;
        let table = self.contested_table.take().and_then(|(table, truncates)| {
            (is_due && (truncates || began.elapsed() >= UPSERT_PATIENCE_WITHOUT_TURN)).then_some(table)
        });
        retries.without_turn.take_if(|_| table.is_some());
        self.transaction.work.wanted_turn = table.map(|table| (table, took));
        Ok(())
    }

    pub fn is_between_batches(&self) -> bool {
        matches!(self.block, Block::Statement)
    }

    /// What a client is to hear of an error. Any but 40003 would tell it that nothing was written.
    pub fn as_reported(&mut self, error: Error) -> Error {
        if !std::mem::take(&mut self.has_committed_early) {
            return error;
        }
        Error::new(SqlState::COMPLETION_UNKNOWN, "the statement has committed, but its rows could not be returned")
            .with_detail(error.message.clone())
    }
}
