//! How much an operator may hold, and how it asks for more.

use memory::{Account, Reservation};
use model::{BATCH_BYTES, BATCH_ROWS};

use crate::Context;

/// Below this, the cost of a batch outweighs that of its rows.
const LEAST_BATCH_BYTES: usize = 64 << 10;

/// Below this, spilling would partition again and again to save very little.
const LEAST_FLOOR_BYTES: usize = 256 << 10;

/// A query may have dozens of operators, each with a floor and with batches in flight on every worker.
const SMALL_PARTS_PER_SHARE: usize = 64;

/// Batches that are gathered to be spilled together should still be in the processor's cache when they are cut up.
const MOST_GATHERED_BYTES: usize = 2 << 20;

/// The sizes by which one operator works, fixed when it starts.
#[derive(Clone, Debug)]
pub struct Limits {
    pub account: Account,
    pub workers: usize,
    pub batch_rows: usize,
    pub batch_bytes: usize,
    /// How much one worker of a join gathers before it spills that by partitions.
    pub gathered_bytes: usize,
    /// What it may hold without asking, so that it can finish when every request is refused.
    pub floor_bytes: usize,
}

impl Limits {
    pub fn new(context: &Context) -> Self {
        let workers = context.workers.max(1);
        let part_bytes = context.account.share_bytes() / SMALL_PARTS_PER_SHARE / workers;
        // A session that asks for less than the least gets it, and pays in time.
        let limit_bytes = context.account.limit_bytes();
        let batch_bytes = part_bytes.clamp(LEAST_BATCH_BYTES, BATCH_BYTES).min(limit_bytes / 2);
        Self {
            account: context.account.clone(),
            workers,
            batch_rows: BATCH_ROWS.min(batch_bytes / 32),
            batch_bytes,
            gathered_bytes: (2 * part_bytes).min(MOST_GATHERED_BYTES),
            floor_bytes: part_bytes.clamp(LEAST_FLOOR_BYTES, 4 * BATCH_BYTES).min(limit_bytes),
        }
    }

    /// `sharers` is the number of workers that grow side by side, each with a budget like this one.
    pub fn budget(&self, sharers: usize) -> Budget {
        Budget { reservation: self.account.reservation(), floor_bytes: self.floor_bytes, sharers }
    }
}

/// Whether the query uses so little of its share that an operator may spend memory to save time.
pub fn is_ample(account: &Account) -> bool {
    account.used_bytes() < account.share_bytes() / 4
}

/// A reservation that leaves room for the query's other operators.
///
/// Nothing can take memory back from a finished hash table. So each operator stops at three quarters of what it could
/// have, and the next one still finds something.
pub struct Budget {
    reservation: Reservation,
    floor_bytes: usize,
    sharers: usize,
}

impl Budget {
    /// If the answer is no, the holder must spill. It may be no even for what it has, if other queries want their share.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        if bytes <= self.floor_bytes {
            self.reservation.resize(bytes);
            return true;
        }
        let (account, held_bytes) = (self.reservation.account(), self.reservation.bytes());
        let allowed = match bytes <= held_bytes {
            true => account.used_bytes() - (held_bytes - bytes) <= account.share_bytes(),
            false => bytes <= self.most_bytes(),
        };
        if !allowed {
            account.claim_share();
        }
        allowed && self.reservation.try_resize(bytes)
    }

    pub fn share_among(&mut self, sharers: usize) {
        self.sharers = sharers;
    }

    /// Records what is held already.
    pub fn resize(&mut self, bytes: usize) {
        self.reservation.resize(bytes);
    }

    pub fn account(&self) -> &Account {
        self.reservation.account()
    }

    pub fn bytes(&self) -> usize {
        self.reservation.bytes()
    }

    /// The most that it would be granted just now.
    pub fn most_bytes(&self) -> usize {
        let reachable_bytes = self.bytes() + self.reservation.account().spare_bytes() / self.sharers;
        (reachable_bytes / 4 * 3).max(self.floor_bytes)
    }
}
