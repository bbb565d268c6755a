//! The times of commits, by which the catalog knows when each state of a table has held.

use std::sync::atomic::Ordering::Relaxed;

use catalog_copy::{now_micros, protocol::Request};
use catalog_state::{Began, Change, Segment};
use model::{ClusterVersion, Result, TableId, Version};

use crate::Catalog;

impl Catalog {
    /// Has this node's commits keep the states that they end.
    pub fn keep_history(&self) {
        self.keeps_history.store(true, Relaxed);
    }

    /// Lets the sweep take this node's files of the past states that have been dropped, although older snapshots see them.
    pub fn let_go_of_dropped_states(&self) {
        let mut mirror = self.node.follower.mirror.lock();
        mirror.let_go_through = mirror.version();
    }

    /// What a commit with these changes begins with.
    pub(crate) fn time_for(&self, changes: &[Change], version: ClusterVersion) -> Option<Change> {
        let is_upkeep = |change: &Change| matches!(change, Change::RemoveSegments { .. } | Change::Flush { .. });
        let is_timed = self.keeps_history.load(Relaxed) && version >= ClusterVersion::V8;
        (is_timed && !changes.iter().any(is_upkeep)).then(|| Change::Time(now_micros()))
    }

    /// The time by the voters' clocks. None unless this node leads, and those agree so well that they may erase something.
    pub fn certain_time(&self) -> Option<i64> {
        self.host.membership.voter()?.certain_time()
    }

    /// The time since which the table has been as it is at this version. None if it has changed again, or nobody knows.
    pub async fn unchanged_since(&self, table: TableId, version: Version) -> Result<Option<i64>> {
        let began: Option<Began> = self.node.client.ask(Request::Began { version, table }).await?;
        Ok(began.filter(|it| it.version <= version).map(|it| it.micros))
    }

    /// Whether the segment is a past state's, or that of an uncommitted clone of one. The state may have been given up.
    pub fn is_of_past_state(&self, segment: &Segment) -> bool {
        let read = self.node.follower.mirror.lock().is_of_past_state(segment);
        read()
    }

    /// The listings that name the segment's file in its shard now, one for each table that shares it.
    pub fn listings_of(&self, segment: &Segment) -> Vec<Segment> {
        let read = self.node.follower.mirror.lock().listings_of(segment.id, segment.shard);
        read()
    }
}
