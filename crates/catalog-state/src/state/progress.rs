use std::io;

use model::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{inventory::Inventory, manifests, rows::ReadRows};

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
    /// The node is making a new replica.
    Copy(NodeId),
    /// The node's replica has missed writes, or lost files.
    Repair(NodeId),
    Split,
}

impl Inventory {
    pub fn progress(&self, rows: &impl ReadRows) -> io::Result<Vec<Progress>> {
        let mut all = Vec::new();
        for placed in &self.shards {
            let shard = placed.shard.id;
            let replicas: Vec<_> = placed.incoming.iter().chain(&placed.shard.replicas).collect();
            let (mut bytes, mut cut_bytes, mut held_bytes) = (0, 0, vec![0; replicas.len()]);
            for listing in manifests::present(rows, shard)? {
                let segment = listing?.1.segment;
                bytes += segment.bytes;
                cut_bytes += if segment.straddles(&placed.cuts) { 0 } else { segment.bytes };
                for (replica, held_bytes) in replicas.iter().zip(&mut held_bytes) {
                    *held_bytes += if segment.holders.contains(replica) { segment.bytes } else { 0 };
                }
            }
            let progress = |task, done_bytes| Progress { shard, task, done_bytes, bytes };
            for (replica, held_bytes) in replicas.into_iter().zip(held_bytes) {
                if placed.incoming.contains(replica) {
                    all.push(progress(Task::Copy(replica.node), held_bytes));
                } else if held_bytes < bytes {
                    all.push(progress(Task::Repair(replica.node), held_bytes));
                }
            }
            if !placed.cuts.is_empty() {
                all.push(progress(Task::Split, cut_bytes));
            }
        }
        Ok(all)
    }
}
