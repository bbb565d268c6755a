//! Lets an old snapshot be read on replicas that were made after it.
//!
//! Such a replica may lack files that only old snapshots list. That is safe: a scan reads the listing of its own version, and
//! fetches each file that it lacks, or fails.

use std::sync::Arc;

use model::{NodeId, Replica, Shard, ShardId, ShardMap};

use super::Snapshot;

impl Snapshot {
    /// The replicas that `latest` has in addition, for each shard whose replicas in this snapshot are all out of reach.
    pub fn replacements(&self, latest: &Self, is_out: impl Fn(NodeId) -> bool) -> Vec<(ShardId, Replica)> {
        if !latest.has_stored_map() || Arc::ptr_eq(&self.cluster, &latest.cluster) {
            return Vec::new();
        }
        let newer = |shard: &Shard| {
            let is_new = |replica: &&Replica| shard.replicas.iter().all(|old| old.node != replica.node);
            Vec::from_iter(latest.shard_at(shard.start).replicas.iter().filter(is_new).map(|&it| (shard.id, it)))
        };
        let cut_off = self.shard_map().shards.iter().filter(|shard| shard.replicas.iter().all(|it| is_out(it.node)));
        cut_off.flat_map(newer).collect()
    }

    /// The same snapshot, with these at the ends of their shards' replicas. Nothing that is cached by version may come from it.
    pub fn with_later_replicas(self: &Arc<Self>, replicas: &[(ShardId, Replica)]) -> Arc<Self> {
        if replicas.is_empty() {
            return self.clone();
        }
        let mut map = ShardMap::clone(self.shard_map());
        for shard in &mut map.shards {
            shard.replicas.extend(replicas.iter().filter(|(id, _)| *id == shard.id).map(|&(_, replica)| replica));
        }
        let mut snapshot = Self::clone(self);
        let cluster = Arc::make_mut(&mut snapshot.cluster);
        cluster.map = Arc::new(map).into();
        cluster.later_replicas.extend(replicas);
        Arc::new(snapshot)
    }

    /// What another node must add to the same version to have this shard map.
    pub fn later_replicas(&self) -> &[(ShardId, Replica)] {
        &self.cluster.later_replicas
    }
}
