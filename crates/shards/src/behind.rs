//! A node that has missed writes leaves reads to the other replicas until repair has fetched them.
//!
//! This is only advice. A scan that is sent here all the same fetches what it lacks, and gives the same rows.

use std::convert::Infallible;

use timeouts::BEHIND_EVERY;
use tokio::time::sleep;

use crate::{Shards, repair::is_lost};

/// A scan fetches this much in a moment, which costs less than giving other nodes this one's shards.
const FEW_SEGMENTS: usize = 16;
const FEW_BYTES: u64 = 16 << 20;

impl Shards {
    pub(crate) async fn keep_reporting_lag(&self) -> Infallible {
        let mut changes = self.0.catalog.changes();
        loop {
            changes.mark_unchanged();
            let is_behind = self.report_lag().await;
            sleep(BEHIND_EVERY).await;
            if !is_behind {
                let _ = changes.changed().await;
            }
        }
    }

    /// Tells the catalog's leader if this node is behind, and returns whether it is.
    pub(crate) async fn report_lag(&self) -> bool {
        let is_behind = self.is_behind();
        if is_behind {
            self.0.catalog.say_behind().await;
        }
        is_behind
    }

    /// Queries read only complete replicas, and no other node would do better with a file that is lost.
    fn is_behind(&self) -> bool {
        let (catalog, latest) = (&self.0.catalog, self.0.catalog.latest());
        let complete = self.own_replicas(&latest).into_iter().filter(|(shard, own)| shard.replicas.contains(own));
        let lacking = complete.flat_map(|(shard, _)| catalog.unheld_segments(shard.id));
        let sizes = lacking.filter(|segment| !is_lost(&latest, segment)).map(|segment| segment.bytes);
        let sizes: Vec<_> = sizes.take(FEW_SEGMENTS + 1).collect();
        sizes.len() > FEW_SEGMENTS || sizes.iter().sum::<u64>() > FEW_BYTES
    }
}
