//! The shards of avoided nodes are spread so that the node with most has as few as can be (journal 4091).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
};

use model::{Assignment, NodeId, ShardMap};

use super::Draft;
use crate::usable_replicas;

/// `first` has each shard on its first replica that is not avoided.
pub fn spread<Machine: Ord>(
    first: &Assignment,
    map: &ShardMap,
    avoided: &[NodeId],
    machine_of: impl Fn(NodeId) -> Machine,
) -> Assignment {
    let mut draft = Draft::of(first);
    let is_orphan = |&shard: &usize| map.shards[shard].replicas[0].node != first.shards()[shard].1;
    let orphans = Vec::from_iter((0..map.shards.len()).filter(is_orphan));
    orphans.iter().for_each(|&shard| draft.take_away(shard));
    // No node gives up shards that it would have had anyway, unless it gets others for them.
    let most_of_its_own = first.owners().iter().map(|&node| draft.count(node)).max().unwrap_or(0);
    let limit = most_of_its_own.max(map.shards.len().div_ceil(first.owners().len().max(1)));

    // The nodes of a machine share its cores.
    let mut inherited = BTreeMap::<Machine, usize>::new();
    for &shard in &orphans {
        let burden = |&node: &NodeId| (draft.count(node), inherited.get(&machine_of(node)).copied());
        let heir = usable_replicas(&map.shards[shard], avoided).min_by_key(burden).unwrap_or(draft.owners[shard]);
        draft.give(shard, heir);
        *inherited.entry(machine_of(heir)).or_default() += 1;
    }

    // This ends, since each chain lowers the sum of the squares of the counts.
    let mut fullest = BinaryHeap::from_iter(draft.owned.iter().map(|(&node, own)| (own.len(), Reverse(node))));
    while let Some((count, Reverse(node))) = fullest.pop().filter(|&(count, _)| count > limit) {
        if count == draft.count(node)
            && let Some(last) = pass_one_on(&mut draft, node, map, avoided)
        {
            fullest.extend([node, last].map(|node| (draft.count(node), Reverse(node))));
        }
    }
    first.with_owners(|shard, _| draft.owners[shard])
}

/// Finds the shortest chain of nodes that each hand a shard to the next, and that ends at one with two fewer than `from`.
/// Gives that node.
fn pass_one_on(draft: &mut Draft, from: NodeId, map: &ShardMap, avoided: &[NodeId]) -> Option<NodeId> {
    let (mut would_get, mut queue) = (BTreeMap::new(), VecDeque::from([from]));
    let last = loop {
        let node = queue.pop_front()?;
        if draft.count(node) + 2 <= draft.count(from) {
            break node;
        }
        for &shard in draft.shards_of(node) {
            for other in usable_replicas(&map.shards[shard], avoided).filter(|&other| other != from) {
                would_get.entry(other).or_insert_with(|| {
                    queue.push_back(other);
                    shard
                });
            }
        }
    };
    let mut heir = last;
    while let Some(&shard) = would_get.get(&heir) {
        let giver = draft.owners[shard];
        draft.give(shard, heir);
        heir = giver;
    }
    Some(last)
}
