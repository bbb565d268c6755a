//! How an attempt tells its nodes who owns each shard (journal 4090).
//!
//! Most attempts name one of a few assignments that every node works out from the shard map. Any other is one of those and a
//! list of exceptions. Only the coordinator knows why it chose them, so that choice may change from release to release.

use model::{Assignment, Error, NodeId, Result, Shard, ShardMap};
use serde::{Deserialize, Serialize};

/// The first two variants were an `Option`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Owners {
    /// Each shard is on its first replica that is not avoided.
    #[default]
    FirstReplicas,
    /// The nodes of this replica group own the shards.
    Group(u8),
    /// As in the group, or on the first replicas if there is none, but for some shards. Since `ClusterVersion::V10`.
    Except { group: Option<u8>, shards: Vec<OtherOwner> },
}

/// Most take two bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherOwner {
    /// The shard's position in the map, counted from that of the one before.
    distance: u32,
    /// The owner's place among the shard's replicas.
    replica: u8,
}

impl Owners {
    /// What turns the assignment that is `usual` for the `group` into the `wanted` one.
    pub(crate) fn naming(wanted: &Assignment, group: Option<u8>, usual: &Assignment, map: &ShardMap) -> Result<Self> {
        let (mut shards, mut last) = (Vec::new(), 0);
        let pairs = wanted.shards().iter().zip(usual.shards()).enumerate();
        for (position, (&(shard, owner), _)) in pairs.filter(|(_, (wanted, usual))| wanted != usual) {
            let replica = (0..=u8::MAX).zip(&map.shards[position].replicas).find(|(_, it)| it.node == owner);
            let no_replica = || Error::internal(format!("node {owner} has no replica of shard {shard}"));
            shards.push(OtherOwner { distance: (position - last) as u32, replica: replica.ok_or_else(no_replica)?.0 });
            last = position;
        }
        Ok(if shards.is_empty() {
            group.map_or(Self::FirstReplicas, Self::Group)
        } else {
            Self::Except { group, shards }
        })
    }
}

pub(crate) fn with_exceptions(
    usual: &Assignment,
    exceptions: &[OtherOwner],
    map: &ShardMap,
    avoided: &[NodeId],
) -> Result<Assignment> {
    let (mut owners, mut position) = (Vec::from_iter(usual.shards().iter().map(|it| it.1)), 0);
    for exception in exceptions {
        position += exception.distance as usize;
        let replica = map.shards.get(position).and_then(|shard| shard.replicas.get(usize::from(exception.replica)));
        let replica = replica.filter(|it| !avoided.contains(&it.node));
        let owner = replica.ok_or_else(|| Error::internal("an attempt names an owner that it cannot use"))?.node;
        owners[position] = owner;
    }
    Ok(usual.with_owners(|position, _| owners[position]))
}

/// During an upgrade, a coordinator of release 0.9 moves a hot shard by a number of a group from 128 on. That gives the
/// shard's position modulo 64, and its second or third usable replica.
pub(crate) fn by_older_code(code: u8, usual: &Assignment, map: &ShardMap, avoided: &[NodeId]) -> Option<Assignment> {
    let code = usize::from(code.checked_sub(128)?);
    Some(usual.with_owners(|position, owner| {
        let other = || usable_replicas(&map.shards[position], avoided).nth(1 + code % 2);
        if position % 64 == code / 2 { other().unwrap_or(owner) } else { owner }
    }))
}

pub fn usable_replicas<'a>(shard: &'a Shard, avoided: &'a [NodeId]) -> impl Iterator<Item = NodeId> + Clone + 'a {
    shard.replicas.iter().map(|replica| replica.node).filter(|node| !avoided.contains(node))
}

#[cfg(test)]
mod tests {
    use model::ShardId;
    use placement::EligibleNode;

    use super::*;

    const AVOIDED: [NodeId; 1] = [NodeId(3)];

    fn map() -> (ShardMap, Assignment) {
        let nodes = Vec::from_iter((0..40).map(|id| EligibleNode { id: NodeId(id), domain: "one" }));
        let map = placement::lay_out(&nodes, ShardId(0), 1);
        let usual = Assignment::new(&map, &AVOIDED).unwrap();
        (map, usual)
    }

    #[test]
    fn any_shard_can_go_to_any_usable_replica_and_no_other_moves_with_it() {
        let (map, usual) = map();
        for (position, shard) in map.shards.iter().enumerate() {
            for owner in usable_replicas(shard, &AVOIDED) {
                let wanted = usual.with_owners(|at, usual| if at == position { owner } else { usual });
                match Owners::naming(&wanted, None, &usual, &map).unwrap() {
                    Owners::Except { shards, .. } => {
                        assert_eq!(with_exceptions(&usual, &shards, &map, &AVOIDED).unwrap(), wanted)
                    }
                    owners => assert_eq!((owners, &wanted), (Owners::FirstReplicas, &usual)),
                }
            }
        }
    }

    #[test]
    fn an_owner_that_is_avoided_or_has_no_replica_is_refused() {
        let (map, usual) = map();
        for (distance, replica) in [(3, 0), (0, 3), (160, 0)] {
            assert!(with_exceptions(&usual, &[OtherOwner { distance, replica }], &map, &AVOIDED).is_err());
        }
        assert!(Owners::naming(&usual.with_owners(|_, _| NodeId(0)), None, &usual, &map).is_err());
    }

    #[test]
    fn what_release_0_9_sends_keeps_its_bytes_and_its_meaning() {
        assert_eq!(
            [Owners::FirstReplicas, Owners::Group(2)].map(|it| model::encode(&it)),
            [None, Some(2_u8)].map(|it| model::encode(&it))
        );
        let (map, usual) = map();
        assert!(by_older_code(2, &usual, &map, &AVOIDED).is_none());
        let third = |at: usize, owner| if at % 64 == 20 { map.shards[at].replicas[2].node } else { owner };
        assert_eq!(by_older_code(128 + 2 * 20 + 1, &usual, &map, &AVOIDED), Some(usual.with_owners(third)));
        for (position, shard) in map.shards.iter().enumerate() {
            let usable = Vec::from_iter(shard.replicas.iter().map(|it| it.node).filter(|it| !AVOIDED.contains(it)));
            for later in 0..2 {
                let moved = by_older_code(128 + 2 * (position % 64) as u8 + later, &usual, &map, &AVOIDED).unwrap();
                let wanted = |at: usize, owner| match usable.get(1 + usize::from(later)) {
                    _ if at != position => owner,
                    Some(&other) => other,
                    None => usable[0],
                };
                assert_eq!(moved, moved.with_owners(wanted));
            }
        }
    }
}
