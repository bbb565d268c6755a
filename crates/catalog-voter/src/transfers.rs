use std::collections::BTreeMap;

use catalog_state::Limits;
use model::NodeId;
use openraft::RaftMetrics;
use parking_lot::Mutex;

use crate::raft::{LogId, Types};

/// The voters that have been sent the state, or a part of it, and have yet to get the entries that follow it.
#[derive(Default)]
pub struct Transfers {
    sent_bytes: Mutex<BTreeMap<NodeId, usize>>,
    /// For tests: while this is true, a transfer that has begun does not go on.
    pub are_held: tokio::sync::watch::Sender<bool>,
}

impl Transfers {
    pub fn note(&self, to: NodeId, sent_bytes: usize) {
        self.sent_bytes.lock().insert(to, sent_bytes);
    }

    pub fn give_up(&self, to: NodeId) {
        self.sent_bytes.lock().remove(&to);
    }

    pub fn is_under_way(&self, to: NodeId) -> bool {
        self.sent_bytes.lock().contains_key(&to)
    }

    /// Whether one of them needs entries up to `cut`, which are not yet more than it would take to send the state again.
    pub(crate) fn need(&self, metrics: &RaftMetrics<Types>, cut: u64, grown_bytes: usize, limits: &Limits) -> bool {
        let matched = |voter: &NodeId| metrics.replication.as_ref()?.get(voter).copied();
        let mut transfers = self.sent_bytes.lock();
        transfers.retain(|voter, sent_bytes| {
            matched(voter).is_some_and(|matched| index(matched) < cut)
                && grown_bytes < limits.kept_log_bytes + *sent_bytes
        });
        !transfers.is_empty()
    }
}

pub fn index(entry: Option<LogId>) -> u64 {
    entry.map_or(0, |entry| entry.index)
}
