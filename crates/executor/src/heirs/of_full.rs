//! One query leaves out a share of the shards of each machine that is too busy (journal 4090).
//!
//! It is always the same nodes' shards that go first, so that few more replicas have to cache them. Only the rounding of the
//! share is drawn for each query.

use std::cmp::Reverse;

use hashbrown::HashMap;
use health::MachineLoad;
use model::{Assignment, NodeId, ShardMap, hash::remix};

use super::Draft;
use crate::usable_replicas;

/// To take part in a query at all costs a node this part of what its shards do: messages, and its copy of each broadcast.
const COST_OF_TAKING_PART: f64 = 0.4;

/// An heir gets at most a quarter more shards than any node had, since a query waits for its last node.
const EXTRA_SHARDS_ONE_IN: usize = 4;

/// In what steps a machine gives work away.
#[derive(Clone, Copy, PartialEq)]
pub enum Grain {
    /// For an assignment in which all nodes take part anyway.
    Shards,
    /// For a replica group. Its heirs are further nodes, which pays only if the one that they replace drops out.
    Nodes,
}

struct Relief<'a> {
    draft: Draft,
    map: &'a ShardMap,
    avoided: &'a [NodeId],
    usual: &'a Assignment,
    loads: &'a [MachineLoad],
    machine_of: HashMap<NodeId, usize>,
    /// Each machine's `MachineLoad::demand`, with what it has inherited in this query.
    prices: Vec<f64>,
    most_shards: usize,
}

/// `nodes` has each node with its machine's place in `loads`. Those that stand first are relieved first.
pub fn relieve(
    usual: &Assignment,
    (map, avoided): (&ShardMap, &[NodeId]),
    (loads, nodes): (&[MachineLoad], &[(NodeId, usize)]),
    grain: Grain,
    seed: u64,
) -> Assignment {
    let draft = Draft::of(usual);
    let most = draft.owned.values().map(Vec::len).max().unwrap_or(0);
    let mut relief = Relief {
        draft,
        map,
        avoided,
        usual,
        loads,
        machine_of: nodes.iter().copied().collect(),
        prices: loads.iter().map(|load| f64::from(load.demand())).collect(),
        most_shards: most + most.div_ceil(EXTRA_SHARDS_ONE_IN),
    };
    let mut full = Vec::from_iter((0..loads.len()).filter(|&machine| loads[machine].shed_percent > 0));
    full.sort_by_key(|&machine| Reverse(loads[machine].demand()));
    for machine in full {
        let own = nodes.iter().filter(|it| it.1 == machine && relief.draft.count(it.0) > 0);
        let own = Vec::from_iter(own.map(|it| it.0));
        let draw = remix(machine as u64, seed) as usize % 100;
        let share_of = |all: usize| (all * usize::from(loads[machine].shed_percent) + draw) / 100;
        let (nodes, mut shards) = match grain {
            Grain::Shards => (own.len(), share_of(own.iter().map(|&node| relief.draft.count(node)).sum())),
            Grain::Nodes => (share_of(own.len()), usize::MAX),
        };
        own.into_iter().take(nodes).for_each(|node| shards -= relief.take_from(node, machine, shards));
    }
    usual.with_owners(|shard, _| relief.draft.owners[shard])
}

impl Relief<'_> {
    /// Gives away up to `most` of the node's shards, and says how many found an heir.
    fn take_from(&mut self, node: NodeId, machine: usize, most: usize) -> usize {
        let (mut left, mut given) = (self.draft.shards_of(node).to_vec(), 0);
        let shards_per_machine = self.map.shards.len() as f64 / self.loads.len() as f64;
        while given < most
            && let Some(&shard) = left.last()
        {
            let heirs = usable_replicas(&self.map.shards[shard], self.avoided);
            let offers = heirs.filter_map(|heir| Some((heir, self.cost(heir, machine, &left)?)));
            if let Some((heir, _)) = offers.min_by(|a, b| a.1.total_cmp(&b.1)) {
                self.draft.give(shard, heir);
                self.prices[self.machine_of[&heir]] += 100.0 / shards_per_machine;
                given += 1;
            }
            left.pop();
        }
        given
    }

    /// For each of the `shards` that the heir could take from that machine. None if it is to take none.
    fn cost(&self, heir: NodeId, from: usize, shards: &[usize]) -> Option<f64> {
        let (machine, count) = (*self.machine_of.get(&heir)?, self.draft.count(heir));
        let gives_away = self.loads[machine].shed_percent > 0 && self.usual.owners().binary_search(&heir).is_ok();
        if gives_away || count >= self.most_shards || self.loads[machine].demand() >= self.loads[from].demand() {
            return None;
        }
        let held = shards.iter().filter(|&&shard| self.map.shards[shard].replicas.iter().any(|it| it.node == heir));
        let shards_per_node = self.map.shards.len() as f64 / self.usual.owners().len() as f64;
        let entry = if count == 0 { COST_OF_TAKING_PART * shards_per_node / held.count() as f64 } else { 0.0 };
        Some(self.prices[machine] * (1.0 + entry))
    }
}
