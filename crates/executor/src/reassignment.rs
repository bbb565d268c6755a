//! An attempt in which a hot shard is owned by another of its replicas than the first.

use model::{Assignment, NodeId, Shard, ShardMap};

/// `Terms::replica_group` has the number of a group below this, and from here on the code of a `Reassignment`.
const FIRST_CODE: u8 = 128;

/// A code has room for only so many positions. In a larger map, those that are a multiple of this apart move together.
const POSITIONS: usize = 64;

/// Since `ClusterVersion::V7`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reassignment {
    position: usize,
    /// Among the shard's replicas that are not avoided: the second or the third.
    is_third: bool,
}

impl Reassignment {
    /// None if `owner` is the usual one.
    pub fn to(owner: NodeId, position: usize, map: &ShardMap, avoided: &[NodeId]) -> Option<Self> {
        let rank = usable_replicas(&map.shards[position], avoided).position(|node| node == owner)?;
        matches!(rank, 1 | 2).then_some(Self { position: position % POSITIONS, is_third: rank == 2 })
    }

    pub fn code(self) -> u8 {
        FIRST_CODE + 2 * self.position as u8 + u8::from(self.is_third)
    }

    pub(crate) fn of_code(code: u8) -> Option<Self> {
        code.checked_sub(FIRST_CODE).map(|code| Self { position: usize::from(code / 2), is_third: code % 2 == 1 })
    }

    pub(crate) fn apply(self, usual: &Assignment, map: &ShardMap, avoided: &[NodeId]) -> Assignment {
        usual.with_owners(|position, owner| {
            let other = || usable_replicas(&map.shards[position], avoided).nth(1 + usize::from(self.is_third));
            if position % POSITIONS == self.position { other().unwrap_or(owner) } else { owner }
        })
    }
}

pub fn usable_replicas<'a>(shard: &'a Shard, avoided: &'a [NodeId]) -> impl Iterator<Item = NodeId> + Clone + 'a {
    shard.replicas.iter().map(|replica| replica.node).filter(|node| !avoided.contains(node))
}

#[cfg(test)]
mod tests {
    use model::ShardId;
    use placement::EligibleNode;

    use super::*;

    #[test]
    fn any_shard_can_go_to_any_usable_replica_and_few_others_move_with_it() {
        let nodes = Vec::from_iter((0..40).map(|id| EligibleNode { id: NodeId(id), domain: "one" }));
        let (map, avoided) = (placement::lay_out(&nodes, ShardId(0), 1), [NodeId(3)]);
        let usual = Assignment::new(&map, &avoided).unwrap();
        for (position, shard) in map.shards.iter().enumerate() {
            for owner in usable_replicas(shard, &avoided) {
                let Some(code) = Reassignment::to(owner, position, &map, &avoided).map(Reassignment::code) else {
                    assert_eq!(owner, usual.shards()[position].1);
                    continue;
                };
                let moved = Reassignment::of_code(code).unwrap().apply(&usual, &map, &avoided);
                assert_eq!(moved.shards()[position].1, owner);
                let owners = || moved.shards().iter().map(|it| it.1);
                assert!(
                    owners().zip(&map.shards).all(|(owner, it)| usable_replicas(it, &avoided).any(|it| it == owner))
                );
                let changed = owners().zip(usual.shards()).filter(|(new, old)| *new != old.1).count();
                assert!(changed <= map.shards.len().div_ceil(POSITIONS));
            }
        }
    }
}
