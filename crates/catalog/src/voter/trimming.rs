//! Keeps Raft's log short, but not so short that a voter which is sent the whole state must be sent it again.

use std::collections::BTreeMap;

use model::{Error, NodeId, Result};
use openraft::{RaftMetrics, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{LogId, Types, Voter, membership::PAUSE};

/// The log is cut back to this many entries whenever it has grown by as many. A voter further behind is sent the state.
const KEPT_LOG_ENTRIES: u64 = if cfg!(test) { 32 } else { 1024 };

/// Likewise in bytes, since an entry may have hundreds of kilobytes, and the same disk holds each again in the state.
const KEPT_LOG_BYTES: usize = if cfg!(test) { 256 << 10 } else { 24 << 20 };

/// The voters that have been sent the state, or a part of it, and have yet to get the entries that follow it.
#[derive(Default)]
pub struct Transfers {
    sent_bytes: Mutex<BTreeMap<NodeId, usize>>,
    /// While this is true, a transfer that has begun does not go on.
    #[cfg(test)]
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
    fn need(&self, metrics: &RaftMetrics<Types>, cut: u64, grown_bytes: usize) -> bool {
        let matched = |voter: &NodeId| metrics.replication.as_ref()?.get(voter).copied();
        let mut transfers = self.sent_bytes.lock();
        transfers.retain(|voter, sent_bytes| {
            matched(voter).is_some_and(|matched| index(matched) < cut) && grown_bytes < KEPT_LOG_BYTES + *sent_bytes
        });
        !transfers.is_empty()
    }
}

impl Voter {
    /// Raft itself would count only entries, and heed no transfer. Returns when it has stopped.
    pub(super) async fn trim_log(&self, transfers: &Transfers) -> Result<()> {
        let mut applied = self.machine.applied();
        let mut last_cut = index(self.raft.data_metrics().borrow_watched().purged);
        loop {
            let start = applied.borrow().clone();
            let cut = loop {
                let (log_index, grown_bytes) = {
                    let now = applied.borrow_and_update();
                    (now.log_index, now.log_bytes - start.log_bytes)
                };
                let is_large = grown_bytes >= KEPT_LOG_BYTES;
                let cut = log_index.saturating_sub(KEPT_LOG_ENTRIES).max(if is_large { start.log_index } else { 0 });
                if !is_large && cut < last_cut + KEPT_LOG_ENTRIES {
                    applied.changed().await.map_err(Error::internal)?;
                } else if transfers.need(&self.raft.metrics().borrow_watched(), cut, grown_bytes) {
                    sleep(PAUSE).await;
                } else {
                    break cut;
                }
            };
            // Raft purges only what a snapshot covers. Making one costs nothing.
            while index(self.raft.data_metrics().borrow_watched().snapshot) < cut {
                self.raft.trigger().snapshot().await.map_err(Error::internal)?;
                sleep(PAUSE / 10).await;
            }
            self.raft.trigger().purge_log(cut).await.map_err(Error::internal)?;
            last_cut = cut;
        }
    }
}

fn index(entry: Option<LogId>) -> u64 {
    entry.map_or(0, |entry| entry.index)
}
