//! Keeps a voter on a slow disk from ending an election that is still under way.
//!
//! Raft's timers are constants, and run while votes are written. A voter that has written its vote may hear nothing
//! until the winner has written its own vote and its first entry. If the voter stands meanwhile, all begins again.

use std::{mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// It leaves a waiting statement time for an election.
const LONGEST: Duration = timeouts::STALL_LIMIT.checked_div(2).unwrap();

/// The winner's two writes, and one to spare.
const WRITES: u32 = 3;

#[derive(Clone, Default)]
pub struct Backoff(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// How long the last vote, or the last entries, took to write.
    last_write: Duration,
    until: Option<Instant>,
}

impl Backoff {
    /// The shorter of the last two writes counts, so that a single stall delays no election. On a sound disk the wait
    /// is over long before Raft's timer runs out.
    pub fn note_vote_written(&self, took: Duration) {
        let mut state = self.0.lock();
        let usual = mem::replace(&mut state.last_write, took).min(took);
        state.until = Some(Instant::now() + LONGEST.min(WRITES * usual));
    }

    /// A candidate's timer runs while its own vote is written.
    pub fn note_vote_begun(&self) {
        self.0.lock().until = Some(Instant::now() + LONGEST);
    }

    pub fn note_entries_written(&self, took: Duration) {
        self.0.lock().last_write = took;
    }

    pub fn is_over(&self) -> bool {
        self.0.lock().until.is_none_or(|until| Instant::now() >= until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_slow_writes_in_a_row_make_it_wait_long() {
        let backoff = Backoff::default();
        for (took, wait) in [(60_000, 0), (5, 15), (1000, 15), (1000, 3000), (60_000, 3000), (60_000, 10_000), (5, 15)]
        {
            let before = Instant::now();
            backoff.note_vote_written(Duration::from_millis(took));
            let from = backoff.0.lock().until.unwrap() - Duration::from_millis(wait);
            assert!((before..=Instant::now()).contains(&from), "{took}");
        }
    }
}
