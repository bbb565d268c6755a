//! Reading what was committed to a table, a page at a time: its inlined rows, and its log.

use std::sync::Arc;

use catalog_copy::{Snapshot, protocol::Request};
use catalog_state::{Inlined, LogEntry, Page, Wanted};
use model::{ClusterVersion, Result, TableId, Version};

use crate::{Catalog, Pin};

impl Catalog {
    /// The first page of them. `wanted.after` must be before `wanted.through`. It costs a call only if the hashes are not
    /// those of one of this node's replicas, or if the node has not kept the commits.
    pub async fn inlined(&self, wanted: Wanted) -> Result<Page<Inlined>> {
        self.node.reach(wanted.seen_at).await?;
        let kept = self.node.follower.mirror.lock().recent.page(wanted, self.node.limits.piece_bytes);
        match kept {
            Ok(page) => Ok(page),
            Err(lacking) => self.node.client.ask(Request::Inlined(lacking)).await,
        }
    }

    /// What the table's commits after this version have brought to this node's replicas. None if it had no room for all.
    pub fn own_inlined_bytes(&self, table: TableId, after: Version) -> Option<u64> {
        self.node.follower.mirror.lock().recent.tallied_bytes(table, after)
    }

    /// Lets this node keep so much of the inlined commits that the feed brings it.
    pub fn keep_inlined(&self, bytes: usize) {
        self.node.follower.mirror.lock().recent.limit_bytes = bytes;
    }

    /// False if a commit that inlines so much more would have been refused at this snapshot.
    pub fn has_room_to_inline(&self, snapshot: &Snapshot, table: TableId, bytes: u64) -> bool {
        bytes <= self.room_to_inline(snapshot, table)
    }

    /// How much a commit could have inlined at this snapshot.
    pub fn room_to_inline(&self, snapshot: &Snapshot, table: TableId) -> u64 {
        let shards =
            if snapshot.cluster_version() >= ClusterVersion::V10 { snapshot.shard_map().shards.len() } else { 0 };
        self.node
            .limits
            .unflushed_bytes_over(shards)
            .saturating_sub(snapshot.unflushed(table).map_or(0, |it| it.tally.bytes))
    }

    /// Keeps a version that something else, such as a bookmark, has kept so far.
    pub async fn pin_earlier(&self, version: Version) -> Result<Pin> {
        let pin = self.hold_earlier(version).await?;
        let renewal = Request::renewal(vec![version], Vec::new(), self.latest().cluster_version());
        self.node.client.ask::<()>(renewal).await?;
        self.check_leases(version, None).await.map(|()| pin)
    }

    /// As `pin_earlier`, without a call. If the version has been collected already, reading it fails later.
    pub async fn hold_earlier(&self, version: Version) -> Result<Pin> {
        Ok(self.hold(self.at(version).await?))
    }

    /// Keeps the files of a recent snapshot. A pin of an earlier version does not.
    pub fn hold(&self, snapshot: Arc<Snapshot>) -> Pin {
        Pin::new(self.node.clone(), snapshot, Default::default())
    }

    /// The first page of the table's commits after one version and through another. The files of their vectors stay for
    /// as long as `after` is pinned.
    pub async fn log(&self, table: TableId, after: Version, through: Version) -> Result<Page<LogEntry>> {
        self.node.client.ask(Request::Log { table, after, through }).await
    }
}
