//! Whether it pays to drop an attempt that is at work, to go around a node that is unwell or stopping.

use std::{collections::BTreeSet, time::Duration};

use model::NodeId;
use timeouts::{FAILURE_NOTICED_WITHIN, PROMISED_DELAY, STALL_LIMIT};

use super::{News, Running};

/// In an overload the verdicts keep coming, and each new start adds to it. So a statement throws its work away only this
/// often for verdicts that may be an overload's, and then stays with the nodes for as long as they make progress.
const COSTLY_MOVES: usize = 2;

/// Most statements end within this time. They finish on a node that is stopping, which waits for them.
const SHORT_STATEMENT: Duration = Duration::from_secs(1);

/// A stage that has read this part of its input may be about to end.
const NEARLY_DONE: f64 = 0.75;

/// It is given this part of the time that starting again would cost.
const STAKE_PER_WAIT: u32 = 3;

#[derive(Default)]
pub struct Moves {
    /// Moves that follow each other closely count as one.
    costly: usize,
    /// How long the attempts ran that were dropped since the last move that counted.
    dropped: Duration,
    /// The nodes that were unwell at any move.
    left: BTreeSet<NodeId>,
    /// The running attempt's age when it last stayed with a node that is unwell.
    stayed_at: Duration,
    /// Its age when it heard that a node is stopping.
    warned_at: Option<Duration>,
}

impl Moves {
    pub fn begin(&mut self) {
        (self.stayed_at, self.warned_at) = (Duration::ZERO, None);
    }

    pub fn forgive(&mut self) {
        *self = Self { warned_at: self.warned_at, ..Self::default() };
    }

    /// An overload's verdicts come close together, and lapse. Others are of faults, and are always heeded.
    pub fn leaves_unwell_node(&mut self, news: &News, running: Running) -> bool {
        let is_cheap = self.dropped + running.at_stake < FAILURE_NOTICED_WITHIN;
        let was_calm = running.age.saturating_sub(self.stayed_at) >= STALL_LIMIT;
        self.stayed_at = running.age;
        let still_stands = |left: &NodeId| news.ranks.contains_key(left);
        is_cheap || self.costly < COSTLY_MOVES || was_calm || self.left.iter().all(still_stands)
    }

    pub fn note(&mut self, news: &News, ran_for: Duration) {
        self.left.extend(news.stalled.iter().map(|(node, ..)| *node));
        self.dropped += ran_for;
        if self.dropped >= FAILURE_NOTICED_WITHIN {
            (self.costly, self.dropped) = (self.costly + 1, Duration::ZERO);
        }
    }

    /// Work that goes on there is lost if the node's grace ends first, so only what is short or nearly done goes on.
    pub fn leaves_stopping_node(&mut self, running: Running) -> bool {
        let waited = running.age - *self.warned_at.get_or_insert(running.age);
        let is_nearly_done = running.share_read.is_some_and(|share| share >= NEARLY_DONE)
            && waited < PROMISED_DELAY.min(running.at_stake / STAKE_PER_WAIT);
        running.age >= SHORT_STATEMENT && !is_nearly_done
    }
}
