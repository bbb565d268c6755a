//! What the leader adds to each commit, since the state machine has no clock and cannot see a disk.

use serde::{Deserialize, Serialize};

/// A clock that differs from the catalog's by more than this is taken to be wrong. Within it, either may be right.
pub const CLOCK_SKEW_MICROS: i64 = 5_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    pub time: Stamp,
    pub room: VoterRoom,
}

/// The catalog's time, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub micros: i64,
    /// What other clocks say that cannot be ruled out. `micros` lies between the two.
    pub earliest: i64,
    pub latest: i64,
    /// The voters' clocks have run evenly for a while. If an earlier commit has a much later time, that one was wrong.
    pub is_settled: bool,
}

/// What the voters' disks had left a moment ago.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoterRoom {
    /// What a majority of them has free. A commit that drops or empties tables may use all of it.
    pub free_bytes: u64,
    /// The part of that which new tables, views and clones may use.
    pub growth_bytes: u64,
    /// What past states may use. Nobody has asked for them, so this goes by the fullest disk.
    pub history_bytes: u64,
}

impl Stamp {
    pub fn exactly(micros: i64) -> Self {
        Self { micros, earliest: micros, latest: micros, is_settled: true }
    }
}

impl VoterRoom {
    pub const UNLIMITED: Self = Self { free_bytes: u64::MAX, growth_bytes: u64::MAX, history_bytes: u64::MAX };
}
