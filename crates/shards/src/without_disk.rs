//! A node whose disk is full still serves reads. So it reads a narrow segment that it cannot cache from memory.

use std::time::Duration;

use catalog::Segment;
use memory::TheNode;
use model::{NodeId, Result};
use tokio::time::sleep;
use transport::Service;

use crate::{
    Shards,
    place::{FileId, fingerprint},
    throttle::Pace,
    transfer::{Request, hung_up},
};

/// The scan that asked opens it at once, and keeps it while it reads. Those that follow within this time share it.
const KEPT_FOR: Duration = Duration::from_secs(10);

impl Shards {
    /// Makes `file` readable for a while. None if there is no memory for it either, or no holder sends a sound copy.
    pub(crate) async fn fetch_into_memory(&self, file: FileId, segment: &Segment) -> Option<()> {
        let mut holders = segment.holders.clone();
        holders.sort_by_cached_key(|holder| self.0.is_suspect(holder.node));
        for holder in holders {
            let mut room = self.0.account.reservation();
            room.try_resize(segment.bytes as usize).then_some(())?;
            let fetching = self.fetch_bytes(holder.node, FileId::in_replica(segment, holder), segment);
            if let Ok(bytes) = self.0.request(holder.node, fetching).await
                && let Some(kept) =
                    self.0.disk.keep_in_memory(file.path(&self.0.disk), bytes, fingerprint(segment), room)
            {
                memory::spawn(TheNode, async move {
                    sleep(KEPT_FOR).await;
                    drop(kept);
                });
                return Some(());
            }
        }
        None
    }

    async fn fetch_bytes(&self, holder: NodeId, file: FileId, segment: &Segment) -> Result<Vec<u8>> {
        let mut channel = self.0.transport.open(holder, Service::Shards);
        channel.send(model::encode(&Request::Fetch(file, fingerprint(segment), Pace::Full))).await?;
        model::decode::<Result<()>>(&channel.recv().await?.ok_or_else(|| hung_up(holder))?)??;
        let mut bytes = Vec::with_capacity(segment.bytes as usize);
        while bytes.len() < segment.bytes as usize {
            bytes.extend_from_slice(&channel.recv().await?.ok_or_else(|| hung_up(holder))?);
        }
        Ok(bytes)
    }
}
