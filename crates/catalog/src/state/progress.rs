use std::io;

use model::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{State, draft::Draft, manifests, rows::ReadRows};
use crate::{Segment, segment::ManifestId};

/// How far a new copy, or the cutting of a shard's segments, has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub shard: ShardId,
    /// None for a split.
    pub to: Option<NodeId>,
    pub done_bytes: u64,
    pub bytes: u64,
}

impl State {
    pub fn progress(&self, rows: &impl ReadRows) -> io::Result<Vec<Progress>> {
        let (latest, replicated) = (Draft::default(), manifests::whole(rows, ManifestId::Replicated)?);
        let mut all = Vec::new();
        for placed in latest.shards(&self.records).filter(|placed| placed.incoming.len() + placed.cuts.len() > 0) {
            let shard = placed.shard.id;
            let hashed = manifests::whole(rows, ManifestId::Shard(shard))?;
            let present = hashed.iter().chain(&replicated).filter(|listing| listing.removed.is_none());
            let segments = present.map(|listing| &listing.segment).filter(|segment| segment.shard == shard);
            let progress = |to, is_done: &dyn Fn(&&Segment) -> bool| Progress {
                shard,
                to,
                done_bytes: segments.clone().filter(is_done).map(|segment| segment.bytes).sum(),
                bytes: segments.clone().map(|segment| segment.bytes).sum(),
            };
            for copy in &placed.incoming {
                all.push(progress(Some(copy.node), &|segment| segment.holders.contains(copy)));
            }
            if !placed.cuts.is_empty() {
                all.push(progress(None, &|segment| !segment.straddles(&placed.cuts)));
            }
        }
        Ok(all)
    }
}
