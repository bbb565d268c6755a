//! Which nodes a fetch calls, for which shards, and with which keys.

use std::collections::BTreeMap;

use arrow::array::UInt32Array;
use catalog::{Change, Snapshot};
use model::{
    NodeId, Result, SplitId,
    hash::{key_hashes, remix},
    plan::{Fetch, Operator, Plan, Source},
};
use operators::Keys;

use super::Part;
use crate::{MOST_HOT_SHARDS, participant::Participant, usable_replicas};

/// Each shard that can have a row of use is in exactly one part. This node's own comes last, so that the calls leave first.
/// `keys` has those of each join above.
pub(super) fn parts(participant: &Participant, fetch: &Fetch, mut keys: Vec<Vec<Keys>>) -> Result<Vec<Part>> {
    let Participant { assignment, snapshot, terms, .. } = participant;
    let routed = keys.iter().enumerate().find_map(|(at, keys)| Some((at, hashes(fetch, keys)?)));
    let routed = routed.map(|(at, hashes)| {
        (keys.swap_remove(at), Vec::from_iter(hashes.into_iter().map(|hash| assignment.position_of(hash))))
    });
    let mut is_wanted = vec![routed.is_none(); assignment.shards().len()];
    routed.iter().flat_map(|(_, homes)| homes).for_each(|&home| is_wanted[home] = true);
    let split = |position: usize| SplitId::from(assignment.shards()[position].0);
    let is_read = |&position: &usize| {
        is_wanted[position] && fetch.splits.as_ref().is_none_or(|only| only.binary_search(&split(position)).is_ok())
    };
    let read = Vec::from_iter((0..is_wanted.len()).filter(is_read));
    let (late, loads) = (participant.node.late.all(), participant.node.loads.loads());
    let readers = |&position: &usize| {
        let (shard, owner) = assignment.shards()[position];
        let replicas = snapshot.shard(shard).into_iter().flat_map(|shard| usable_replicas(shard, &terms.avoided));
        let mut readers = Vec::from_iter(replicas.filter(|&node| node != owner).chain([owner]));
        if readers.iter().any(|node| !late.contains(node)) {
            readers.retain(|node| !late.contains(node));
        }
        let all = || readers.iter().copied();
        let chosen = match fetch.is_light {
            true => Vec::from_iter(all().filter(|&node| !loads.is_much_busier(node, all()))),
            false if read.len() <= MOST_HOT_SHARDS => vec![loads.choose(owner, all(), terms.id.query.0)],
            // Every owner has its share of the work.
            false => vec![owner],
        };
        chosen.into_iter().map(move |node| (node, position))
    };
    let readers = read.iter().flat_map(readers);

    let part = |(node, positions): (NodeId, Vec<usize>)| {
        let mut keys = keys.concat();
        if let Some((routed, homes)) = &routed {
            let rows = (0..).zip(homes).filter(|(_, home)| positions.binary_search(home).is_ok());
            let rows = UInt32Array::from_iter_values(rows.map(|(row, _)| row));
            for all in routed {
                keys.push(Keys { values: expression::take(&all.values, &rows)?, ..*all });
            }
        }
        Ok(Part { node, splits: positions.into_iter().map(split).collect(), keys })
    };
    cover(readers, is_wanted.len(), participant.me(), terms.id.query.0).into_iter().rev().map(part).collect()
}

/// The transaction's changes, without the inlined rows that `plan` cannot meet in these splits.
pub(super) fn uncommitted(participant: &Participant, plan: &Plan, splits: &[SplitId]) -> Vec<Change> {
    let Participant { assignment, terms, .. } = participant;
    let bearing = |change: &Change| {
        let Change::Inline { inlined, checked } = change else { return Some(change.clone()) };
        let reads = |source: Source| {
            let mut is_read = false;
            plan.walk(&mut |plan| is_read |= matches!(&plan.operator, Operator::Scan(scan) if scan.source == source));
            is_read
        };
        if reads(Source::Whole(inlined.table)) {
            return Some(change.clone());
        }
        let is_read = reads(Source::Table(inlined.table));
        let is_met = |hash: u64| {
            let (shard, _) = assignment.shards()[assignment.position_of(hash)];
            is_read && (hash == Snapshot::home_hash(inlined.table) || splits.contains(&shard.into()))
        };
        Some(Change::Inline { inlined: inlined.part(|hash| is_met(hash.get()))?.into(), checked: *checked })
    };
    terms.uncommitted.iter().filter_map(bearing).collect()
}

/// The hash of each key by which rows are distributed, if `keys` have all of its parts.
fn hashes(fetch: &Fetch, keys: &[Keys]) -> Option<Vec<u64>> {
    let values = |part: &Vec<_>| keys.iter().find(|it| part.contains(&it.column)).map(|it| it.values.clone());
    let parts = fetch.key.iter().map(values).collect::<Option<Vec<_>>>()?;
    Some(key_hashes(&parts, parts.first()?.len()))
}

/// Gives each of some shards to one of its `readers`, and uses few nodes: a call costs more than a shard.
///
/// This node takes all that it can, and then always the node that can take most. Ties are drawn by the `seed`, so the
/// replicas of a hot shard share its reads.
fn cover(
    readers: impl Iterator<Item = (NodeId, usize)>,
    shards: usize,
    me: NodeId,
    seed: u64,
) -> Vec<(NodeId, Vec<usize>)> {
    let mut offers = BTreeMap::<NodeId, Vec<usize>>::new();
    readers.for_each(|(node, shard)| offers.entry(node).or_default().push(shard));
    let (mut chosen, mut is_taken) = (Vec::new(), vec![false; shards]);
    loop {
        let merit = |&(&node, offer): &(&NodeId, &Vec<usize>)| (node == me, offer.len(), remix(node.0.into(), seed));
        let best = offers.iter().max_by_key(merit).map(|(&node, _)| node);
        let Some((node, taken)) = best.and_then(|node| offers.remove_entry(&node)) else { return chosen };
        taken.iter().for_each(|&shard| is_taken[shard] = true);
        offers.retain(|_, offer| {
            offer.retain(|&shard| !is_taken[shard]);
            !offer.is_empty()
        });
        chosen.push((node, taken));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Fifteen nodes in three domains.
    fn readers(shards: usize) -> impl Iterator<Item = (NodeId, usize)> {
        let node = |shard: usize, domain: u64| NodeId((domain * 5 + remix(shard as u64, domain) % 5) as u32);
        (0..shards).flat_map(move |shard| (0..3).map(move |domain| (node(shard, domain), shard)))
    }

    #[test]
    fn every_shard_is_read_once_from_a_replica_and_many_nodes_are_spared() {
        for seed in 0..100 {
            let chosen = cover(readers(120), 120, NodeId(seed as u32 % 15), seed);
            let pairs = Vec::from_iter(chosen.iter().flat_map(|(node, shards)| shards.iter().map(|&it| (*node, it))));
            assert!(pairs.iter().all(|pair| readers(120).any(|reader| reader == *pair)));
            assert_eq!((pairs.len(), BTreeSet::from_iter(pairs.iter().map(|pair| pair.1)).len()), (120, 120));
            assert!(chosen.len() <= 11, "{chosen:?}");
        }
    }

    #[test]
    fn all_replicas_serve_a_hot_shard_unless_the_coordinator_has_one() {
        let served = |me| BTreeSet::from_iter((0..50).map(|seed| cover(readers(1), 1, me, seed)[0].0));
        let replicas = BTreeSet::from_iter(readers(1).map(|(node, _)| node));
        assert_eq!(served(NodeId(99)), replicas);
        assert!(replicas.iter().all(|&me| served(me) == [me].into()));
    }
}
