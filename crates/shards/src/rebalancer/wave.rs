//! Which of the incoming replicas become complete in a round, and so begin to be read.

use std::collections::{BTreeMap, BTreeSet};

use catalog::Snapshot;
use model::{NodeId, Replica, Shard, ShardId};

use crate::readiness::Readiness;

/// Those that fill a replica, or have a shard's segments cut.
pub fn nodes_at_work(snapshot: &Snapshot, down: &[NodeId]) -> BTreeSet<NodeId> {
    let at_work = |shard: &Shard| {
        let cutter = shard.replicas.first().filter(|_| !snapshot.cuts(shard.id).is_empty());
        Vec::from_iter(snapshot.incoming(shard.id).iter().chain(cutter).map(|replica| replica.node))
    };
    snapshot.shard_map().shards.iter().flat_map(at_work).filter(|node| !down.contains(node)).collect()
}

/// The filled replicas, but for those of nodes that no query uses yet, while some node of their domain is still receiving.
/// Every query would wait for such a machine. A replica that is to relieve a node which is down or full never waits.
pub fn completions(
    snapshot: &Snapshot,
    down: &[NodeId],
    ready: &[(ShardId, Readiness)],
) -> BTreeMap<ShardId, Vec<Replica>> {
    let domain = |replica: &Replica| snapshot.member(replica.node).map(|member| &member.domain);
    let is_out = |it: &Replica| down.contains(&it.node) || snapshot.member(it.node).is_none_or(|it| it.is_full);
    let (mut filled, mut tried) = (Vec::new(), BTreeSet::new());
    for &(shard, readiness) in ready {
        if let Readiness::Filled(replica) | Readiness::Stuck(replica) = readiness {
            tried.insert((shard, replica.node));
            filled.extend((readiness == Readiness::Filled(replica)).then_some((shard, replica)));
        }
    }
    let (mut receiving, mut in_use) = (BTreeSet::new(), BTreeSet::new());
    for shard in &snapshot.shard_map().shards {
        let is_receiving = |it: &&Replica| !is_out(it) && !tried.contains(&(shard.id, it.node));
        receiving.extend(snapshot.incoming(shard.id).iter().filter(is_receiving).map(domain));
        in_use.extend(shard.replicas.iter().map(|replica| replica.node));
    }
    let mut due = BTreeMap::<_, Vec<_>>::new();
    for (shard, replica) in filled {
        let is_urgent = snapshot.shard(shard).is_some_and(|shard| shard.replicas.iter().any(is_out));
        if is_urgent || in_use.contains(&replica.node) || !receiving.contains(&domain(&replica)) {
            due.entry(shard).or_default().push(replica);
        }
    }
    due
}
