//! The planner is tested without a cluster: plans are read as text, or run on `simulator`'s imaginary nodes.

mod derived;
mod invalid;
mod larkspur;
mod random;
mod reuse;
mod simulator;

use std::{collections::HashMap, sync::Arc};

use model::{Assignment, NodeId, Replica, Shard, ShardId, ShardMap, TableId, TableStats};

use crate::{Context, Settings};

const SHARDS_PER_NODE: u32 = 4;

/// Nodes 1 to `nodes`, of which the first coordinates.
fn context(nodes: u32, stats: HashMap<TableId, Arc<TableStats>>, memory_bytes: u64) -> Context {
    let assignment = assignment(nodes, 1);
    Context {
        assignment,
        coordinator: NodeId(1),
        cluster_version: model::ClusterVersion::V6,
        replicated_from: None,
        may_inline: false,
        stats,
        derived: vec![],
        settings: Settings::default(),
        memory_bytes,
        seed: 0,
    }
}

fn assignment(nodes: u32, replicas: u32) -> Arc<Assignment> {
    let count = nodes * SHARDS_PER_NODE;
    let replica = |at: u32| Replica { node: NodeId(at % nodes + 1), generation: 1 };
    let shard = |at: u32| Shard {
        id: ShardId(at),
        start: u64::MAX / u64::from(count) * u64::from(at),
        replicas: (at..at + replicas.min(nodes)).map(replica).collect(),
    };
    Assignment::new(&ShardMap { shards: (0..count).map(shard).collect() }, &[]).unwrap().into()
}
