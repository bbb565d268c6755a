//! What the statements that this node has coordinated add up to, and the log's line for each that went badly.

use std::time::Duration;

use parking_lot::Mutex;

use crate::entry::{Entry, State};

/// The upper bounds of the buckets that statements are counted in, by how long they took.
pub const BUCKET_SECONDS: [f64; 12] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0, 60.0, 600.0];

/// Since the node started.
#[derive(Clone, Default)]
pub struct Counts {
    pub done: u64,
    pub failed: u64,
    pub canceled: u64,
    /// Attempts beyond a statement's first.
    pub retries: u64,
    pub wire_bytes: u64,
    pub spilled_bytes: u64,
    pub seconds: f64,
    /// The last is for statements that are beyond all bounds.
    pub buckets: [u64; BUCKET_SECONDS.len() + 1],
}

#[derive(Default)]
pub struct Tally {
    counts: Mutex<Counts>,
    slow_after: Mutex<Option<Duration>>,
}

impl Tally {
    pub fn counts(&self) -> Counts {
        self.counts.lock().clone()
    }

    /// Statements that take at least this long are logged.
    pub fn set_slow_after(&self, time: Duration) {
        *self.slow_after.lock() = Some(time);
    }

    /// For a statement that has ended.
    pub(crate) fn add(&self, entry: &Entry) {
        let Entry { id, user, text: statement, seconds, totals, .. } = entry;
        let is_slow = self.slow_after.lock().is_some_and(|limit| *seconds >= limit.as_secs_f64());
        // As text, because many readers of JSON would round so large a number.
        let query = tracing::field::display(id);
        match &entry.state {
            State::Failed(error) => tracing::warn!(query, user, seconds, error, statement, "a statement failed"),
            State::Canceled => tracing::info!(query, user, seconds, statement, "a statement was canceled"),
            _ if is_slow => {
                let (bytes_moved, bytes_spilled, attempts) = (totals.wire_bytes, totals.spilled_bytes, totals.attempts);
                tracing::info!(
                    query,
                    user,
                    seconds,
                    bytes_moved,
                    bytes_spilled,
                    attempts,
                    statement,
                    "a slow statement"
                );
            }
            _ => {}
        }

        let mut counts = self.counts.lock();
        match entry.state {
            State::Failed(_) => counts.failed += 1,
            State::Canceled => counts.canceled += 1,
            _ => counts.done += 1,
        }
        // Anybody can read these, and they would tell of hidden rows.
        if !entry.is_concealed {
            counts.retries += u64::from(totals.attempts.saturating_sub(1));
            counts.wire_bytes += totals.wire_bytes;
            counts.spilled_bytes += totals.spilled_bytes;
        }
        counts.seconds += seconds;
        counts.buckets[BUCKET_SECONDS.partition_point(|bound| bound < seconds)] += 1;
    }
}
