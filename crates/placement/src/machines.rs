//! What a rebalance heeds where the domains are machines, whose nodes share cores (journal 4051).
//!
//! A query waits for the machine that has the most to read, be it on all nodes or in a replica group. So a replica should
//! move to a node of the group that it serves, and to the emptiest machine. Otherwise its heir is drawn into a second group.

use model::{NodeId, ShardMap};

use crate::{REPLICAS, replica_groups};

/// A set of replica groups, with a bit for each.
type Groups = u8;

/// Nodes and machines are positions here, as in a `Layout`.
pub struct Machines {
    machine_of: Vec<usize>,
    /// How many nodes each has.
    sizes: Vec<u64>,
    groups: Vec<Groups>,
}

impl Machines {
    /// A node that is in no group yet is meant for the one that its machine has least of.
    pub fn new(map: &ShardMap, ids: &[NodeId], machine_of: &[usize]) -> Self {
        // Without the replicas that an earlier plan has begun, their nodes are meant for the same groups as then.
        let mut map = map.clone();
        map.shards.iter_mut().for_each(|shard| shard.replicas.truncate(REPLICAS));
        let mut groups = vec![0; ids.len()];
        let mut seats = vec![[0; REPLICAS]; machine_of.iter().max().map_or(0, |last| last + 1)];
        let (mut all_seats, mut sizes) = ([0; REPLICAS], vec![0; seats.len()]);
        for (group, members) in replica_groups(&map, true).iter().enumerate() {
            for node in (0..ids.len()).filter(|&node| members.contains(&ids[node])) {
                groups[node] |= 1 << group;
                seats[machine_of[node]][group] += 1;
                all_seats[group] += 1;
            }
        }
        for (own, &machine) in groups.iter_mut().zip(machine_of) {
            sizes[machine] += 1;
            if *own == 0 {
                let group =
                    (0..REPLICAS).min_by_key(|&it| (seats[machine][it], all_seats[it])).expect("there are some");
                *own = 1 << group;
                seats[machine][group] += 1;
                all_seats[group] += 1;
            }
        }
        Self { machine_of: machine_of.to_vec(), sizes, groups }
    }

    /// How many groups have a replica of a shard that lies on these nodes.
    pub fn groups_served(&self, holders: impl Iterator<Item = usize>) -> usize {
        holders.fold(0, |served: Groups, node| served | self.groups[node]).count_ones() as usize
    }

    /// For each node, the mean of these loads on its machine.
    pub fn means(&self, loads: &[u64]) -> Vec<u64> {
        let mut sums = vec![0; self.sizes.len()];
        loads.iter().zip(&self.machine_of).for_each(|(load, &machine)| sums[machine] += load);
        self.machine_of.iter().map(|&machine| sums[machine] / self.sizes[machine]).collect()
    }

    /// Whether it evens out the machines' `means` if one node hands `share` to the other. The margin is for rounding.
    pub fn evens_out(&self, means: &[u64], from: usize, to: usize, share: u64) -> bool {
        let margin = |node: usize| share * 3 / 4 / self.sizes[self.machine_of[node]];
        means[from] > means[to] + margin(from) + margin(to)
    }
}
