//! A proposal that is held up on its way must not take effect after its sender has given up, and reported an unknown outcome.
//!
//! So it names the last moment at which the leader may take it. That is a moment of the leader's own steady clock, which
//! the sender works out from an earlier reading. No two clocks need agree on more than their pace.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use timeouts::STALL_LIMIT;
use tokio::time::Instant;

/// A time daemon may slow one clock and hasten the other, each by a two-thousandth.
const LEAST_RELATIVE_PACE: f64 = 0.998;

/// For a proposal that is taken at its last moment to be committed before its sender gives up.
const TIME_TO_COMMIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Moment {
    clock: u64,
    pub(crate) since_start: Duration,
}

/// That of one run of a voter.
pub struct SteadyClock {
    id: u64,
    started: Instant,
}

impl SteadyClock {
    pub fn start(id: u64) -> Self {
        Self { id, started: Instant::now() }
    }

    pub fn now(&self) -> Moment {
        Moment { clock: self.id, since_start: self.started.elapsed() }
    }

    /// An expiry that is further off than any sender waits was worked out before this clock stood still.
    pub fn is_before(&self, expiry: Moment) -> bool {
        let left = expiry.since_start.checked_sub(self.started.elapsed());
        expiry.clock == self.id && left.is_some_and(|left| left <= STALL_LIMIT)
    }
}

/// What a leader's clock showed at some time before this was made.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    moment: Moment,
    received: Instant,
}

impl Reading {
    pub(crate) fn of(moment: Moment) -> Self {
        Self { moment, received: Instant::now() }
    }

    /// For a sender that will wait for at least `patience` from now. Any error makes it earlier.
    pub(crate) fn expiry(self, patience: Duration) -> Moment {
        let passed = self.received.elapsed().mul_f64(LEAST_RELATIVE_PACE);
        let left = patience - TIME_TO_COMMIT.min(patience / 2);
        Moment { since_start: self.moment.since_start + passed + left, ..self.moment }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expiry_holds_on_one_clock_and_ends_before_the_senders_patience() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let later_by = |id, time| SteadyClock { id, started: start - time };
        let reading = Reading { moment: later_by(1, Duration::ZERO).now(), received: start - 30 * second };
        let expiry = reading.expiry(STALL_LIMIT);
        assert!(later_by(1, 30 * second).is_before(expiry));
        assert!(!later_by(2, 30 * second).is_before(expiry));
        assert!(!later_by(1, 29 * second + STALL_LIMIT).is_before(expiry));
        assert!(!later_by(1, Duration::ZERO).is_before(expiry), "the clock has stood still");
    }
}
