//! Keeps Raft's log short, but not so short that a voter which is sent the whole state must be sent it again.

use model::{Error, Result};
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::{raft::PAUSE, transfers::index, voter::Voter};

impl Voter {
    /// Raft itself would count only entries, and heed no transfer. Returns when it has stopped.
    pub(super) async fn trim_log(&self) -> Result<()> {
        let (mut applied, kept_entries) = (self.machine.applied(), self.limits.kept_log_entries);
        let mut last_cut = index(self.raft.data_metrics().borrow_watched().purged);
        loop {
            let start = applied.borrow().clone();
            let cut = loop {
                let (log_index, grown_bytes) = {
                    let now = applied.borrow_and_update();
                    (now.log_index, now.log_bytes - start.log_bytes)
                };
                let is_large = grown_bytes >= self.limits.kept_log_bytes;
                let cut = log_index.saturating_sub(kept_entries).max(if is_large { start.log_index } else { 0 });
                if !is_large && cut < last_cut + kept_entries {
                    applied.changed().await.map_err(Error::internal)?;
                } else if self.transfers.need(&self.raft.metrics().borrow_watched(), cut, grown_bytes, self.limits) {
                    sleep(PAUSE).await;
                } else {
                    break cut;
                }
            };
            self.machine.disk.checkpoint_through(cut).await?;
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
