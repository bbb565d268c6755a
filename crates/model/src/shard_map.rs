use serde::{Deserialize, Serialize};

use crate::{Error, NodeId, Result, ShardId, SqlState};

/// The ranges that the hash space is cut into, and the nodes that keep each. All tables share it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// In the order of their starts; the first starts at zero.
    pub shards: Vec<Shard>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    /// The lowest key hash in the shard. It ends where the next one starts.
    pub start: u64,
    /// Complete replicas. Queries read the first that they can reach.
    pub replicas: Vec<Replica>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeId,
    /// Tells this replica from an earlier one of the same shard on the same node.
    pub generation: u64,
}

/// The one node that answers for each shard during an attempt: its owner.
///
/// Every node works it out from the shard map and the avoided nodes, and is sent at most a list of exceptions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    starts: Vec<u64>,
    shards: Vec<(ShardId, NodeId)>,
    owners: Vec<NodeId>,
    /// Of all shards, on nodes that are not avoided.
    replicas: usize,
}

impl Assignment {
    pub fn new(map: &ShardMap, avoided: &[NodeId]) -> Result<Self> {
        let owned = |shard: &Shard| match shard.replicas.iter().find(|replica| !avoided.contains(&replica.node)) {
            Some(replica) => Ok((shard.id, replica.node)),
            None => Err(Error::new(SqlState::NODE_UNAVAILABLE, format!("shard {} has no reachable replica", shard.id))
                .with_hint("See which nodes are down in shardline.nodes.")),
        };
        let shards = map.shards.iter().map(owned).collect::<Result<Vec<_>>>()?;
        let mut owners: Vec<_> = shards.iter().map(|&(_, owner)| owner).collect();
        owners.sort_unstable();
        owners.dedup();
        let replicas =
            map.shards.iter().flat_map(|shard| &shard.replicas).filter(|it| !avoided.contains(&it.node)).count();
        Ok(Self { starts: map.shards.iter().map(|shard| shard.start).collect(), shards, owners, replicas })
    }

    /// The same shards, each on an imagined node that has its number. A plan that is right there is right on any replicas.
    pub fn with_a_node_for_each_shard(&self) -> Self {
        Self { replicas: self.shards.len(), ..self.with_owners(|position, _| NodeId(self.shards[position].0.0)) }
    }

    /// The same shards, each on the node that `owner` gives for its position and its present owner.
    pub fn with_owners(&self, mut owner: impl FnMut(usize, NodeId) -> NodeId) -> Self {
        let shards: Vec<_> =
            self.shards.iter().enumerate().map(|(at, &(shard, now))| (shard, owner(at, now))).collect();
        let mut owners: Vec<_> = shards.iter().map(|&(_, owner)| owner).collect();
        owners.sort_unstable();
        owners.dedup();
        Self { starts: self.starts.clone(), replicas: self.replicas, shards, owners }
    }

    /// The position in `shards()` of the shard that holds this key hash.
    #[inline]
    pub fn position_of(&self, hash: u64) -> usize {
        // Shards are equally wide, unless a split is under way.
        let guess = crate::hash::range_of(hash, self.starts.len());
        if self.starts[guess] <= hash && self.starts.get(guess + 1).is_none_or(|&next| hash < next) {
            return guess;
        }
        self.starts.partition_point(|&start| start <= hash) - 1
    }

    /// Every shard with its owner, in the order of the hash space.
    pub fn shards(&self) -> &[(ShardId, NodeId)] {
        &self.shards
    }

    /// How many nodes could read a shard in this attempt.
    pub fn mean_replicas(&self) -> f64 {
        self.replicas as f64 / self.shards.len().max(1) as f64
    }

    /// Every node that owns a shard, in order.
    pub fn owners(&self) -> &[NodeId] {
        &self.owners
    }
}
