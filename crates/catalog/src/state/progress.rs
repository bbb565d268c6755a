use std::io;

use model::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{State, draft::Draft, manifests, rows::ReadRows};
use crate::{Segment, segment::ManifestId};

/// How far some work on a shard has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub shard: ShardId,
    pub task: Task,
    pub done_bytes: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Task {
    /// The node is making a new copy.
    Copy(NodeId),
    /// The node's copy has missed writes, or lost files.
    Repair(NodeId),
    Split,
}

impl State {
    pub fn progress(&self, rows: &impl ReadRows) -> io::Result<Vec<Progress>> {
        let (latest, replicated) = (Draft::default(), manifests::whole(rows, ManifestId::Replicated)?);
        let mut all = Vec::new();
        for placed in latest.shards(&self.records) {
            let shard = placed.shard.id;
            let hashed = manifests::whole(rows, ManifestId::Shard(shard))?;
            let present = hashed.iter().chain(&replicated).filter(|listing| listing.removed.is_none());
            let segments = present.map(|listing| &listing.segment).filter(|segment| segment.shard == shard);
            let progress = |task, is_done: &dyn Fn(&&Segment) -> bool| Progress {
                shard,
                task,
                done_bytes: segments.clone().filter(is_done).map(|segment| segment.bytes).sum(),
                bytes: segments.clone().map(|segment| segment.bytes).sum(),
            };
            for copy in &placed.incoming {
                all.push(progress(Task::Copy(copy.node), &|segment| segment.holders.contains(copy)));
            }
            for copy in &placed.shard.copies {
                let repair = progress(Task::Repair(copy.node), &|segment| segment.holders.contains(copy));
                all.extend((repair.done_bytes < repair.bytes).then_some(repair));
            }
            if !placed.cuts.is_empty() {
                all.push(progress(Task::Split, &|segment| !segment.straddles(&placed.cuts)));
            }
        }
        Ok(all)
    }
}
