//! Finds the replica groups of a map: three sets of nodes, each of which has a replica of every shard (journal 1540).

use std::{cmp::Reverse, collections::BTreeMap};

use model::{NodeId, ShardMap};

use crate::REPLICAS;

/// The members of each group. Every node of a query works them out, so they may change only with the cluster version.
pub fn replica_groups(map: &ShardMap, follows_neighbours: bool) -> [Vec<NodeId>; REPLICAS] {
    let mut shards_of = BTreeMap::<NodeId, Vec<usize>>::new();
    for (position, shard) in map.shards.iter().enumerate() {
        shard.replicas.iter().for_each(|replica| shards_of.entry(replica.node).or_default().push(position));
    }
    let mut holders = Vec::from_iter(shards_of.into_iter().map(|(node, shards)| Holder { node, shards, groups: 0 }));
    let mut holders_of = vec![Vec::new(); map.shards.len()];
    for (place, holder) in holders.iter().enumerate() {
        holder.shards.iter().for_each(|&shard| holders_of[shard].push(place));
    }
    std::array::from_fn(|_| {
        let chosen = cover(&holders, &holders_of, follows_neighbours);
        chosen.iter().for_each(|&place| holders[place].groups += 1);
        chosen.into_iter().map(|place| holders[place].node).collect()
    })
}

/// A node, and the positions of its shards.
struct Holder {
    node: NodeId,
    shards: Vec<usize>,
    /// How many groups it is in so far.
    groups: usize,
}

/// The greedy set cover: again and again, the holder whose shards the chosen ones most often lack. One that is in a
/// group already counts for less, so that the groups share few nodes.
///
/// If it `follows_neighbours`, a tie goes to the holder with most shards whose other holders would all be partly wasted.
/// That finds the layout's stride in whatever order the nodes were dealt their shards. Other ties go to the lowest id.
fn cover(holders: &[Holder], holders_of: &[Vec<usize>], follows_neighbours: bool) -> Vec<usize> {
    let (mut replicas, mut chosen) = (vec![0_u8; holders_of.len()], Vec::new());
    let mut lacking = Vec::from_iter(holders.iter().map(|holder| holder.shards.len()));
    let mut is_spoilt = Vec::from_iter(holders.iter().map(|holder| holder.groups > 0));
    let mut is_last_hope = vec![false; holders_of.len()];
    let mut last_hopes = vec![0; holders.len()];
    let bid = |place: usize, lacking: &[usize]| {
        let Holder { shards, groups, .. } = &holders[place];
        (1000 * lacking[place]).div_ceil(shards.len()) << (REPLICAS - groups)
    };
    let mut bids = Vec::from_iter((0..holders.len()).map(|place| bid(place, &lacking)));
    while let Some((1.., _, Reverse(place))) =
        (0..holders.len()).map(|at| (bids[at], last_hopes[at], Reverse(at))).max()
    {
        chosen.push(place);
        let mut spoilt = Vec::new();
        for &shard in &holders[place].shards {
            replicas[shard] += 1;
            for &other in holders_of[shard].iter().filter(|_| replicas[shard] == 1) {
                lacking[other] -= 1;
                bids[other] = bid(other, &lacking);
                spoilt.extend((!std::mem::replace(&mut is_spoilt[other], true)).then_some(other));
            }
        }
        for &shard in spoilt.iter().flat_map(|&other| &holders[other].shards).filter(|_| follows_neighbours) {
            let mut unspoilt = holders_of[shard].iter().filter(|&&other| !is_spoilt[other]);
            if let (Some(&last), None) = (unspoilt.next(), unspoilt.next()) {
                last_hopes[last] += usize::from(!std::mem::replace(&mut is_last_hope[shard], true));
            }
        }
    }
    chosen.retain(|&place| {
        let is_needed = holders[place].shards.iter().any(|&shard| replicas[shard] == 1);
        holders[place].shards.iter().filter(|_| !is_needed).for_each(|&shard| replicas[shard] -= 1);
        is_needed
    });
    chosen
}
