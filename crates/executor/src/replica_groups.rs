//! A replica group is a set of nodes that has a replica of every shard, and so can answer a query without the others.
//!
//! With three replicas there are three groups, each of about a third of the nodes. They follow from the shard map alone, so
//! every node works out the same ones (journal 1540).

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use catalog::Snapshot;
use health::MachineLoad;
use model::{Assignment, ClusterVersion, Error, NodeId, Result, ShardMap};

use crate::{
    heirs::{self, Grain},
    owners::{self, Owners},
};

pub const REPLICA_GROUPS: usize = placement::REPLICAS;

/// All the assignments that one shard map allows without some nodes.
pub struct Assignments {
    map: Arc<ShardMap>,
    avoided: Vec<NodeId>,
    version: ClusterVersion,
    /// Each shard on its first replica, which spreads them over all nodes.
    pub widest: Arc<Assignment>,
    /// The same, with the avoided nodes' shards on as many heirs as can be.
    spread: OnceLock<Arc<Assignment>>,
    /// They take a millisecond to find, and do not depend on the avoided nodes.
    members: Arc<OnceLock<[Vec<NodeId>; REPLICA_GROUPS]>>,
    groups: [OnceLock<Arc<Assignment>>; REPLICA_GROUPS],
}

impl Assignments {
    pub(crate) fn new(map: &Arc<ShardMap>, avoided: &[NodeId], version: ClusterVersion) -> Result<Self> {
        let (widest, (spread, members, groups)) = (Arc::new(Assignment::new(map, avoided)?), Default::default());
        Ok(Self { map: map.clone(), avoided: avoided.to_vec(), version, widest, spread, members, groups })
    }

    pub(crate) fn avoiding(&self, avoided: &[NodeId]) -> Result<Self> {
        Ok(Self { members: self.members.clone(), ..Self::new(&self.map, avoided, self.version)? })
    }

    pub(crate) fn follow_from(&self, map: &Arc<ShardMap>, version: ClusterVersion) -> bool {
        Arc::ptr_eq(&self.map, map) && self.version == version
    }

    pub fn avoided(&self) -> &[NodeId] {
        &self.avoided
    }

    pub fn within(&self, group: Option<u8>) -> Result<Arc<Assignment>> {
        let Some(group) = group.map(usize::from) else { return Ok(self.widest.clone()) };
        let known = self.groups.get(group).ok_or_else(|| Error::internal("there is no such replica group"))?;
        let members =
            || self.members.get_or_init(|| placement::replica_groups(&self.map, self.version >= ClusterVersion::V9));
        Ok(known.get_or_init(|| Arc::new(self.among(&members()[group]))).clone())
    }

    /// The best assignment for a statement in this group, or on all nodes. The `seed` rounds the shares of the `loads`.
    pub fn choose(
        &self,
        group: Option<u8>,
        snapshot: &Snapshot,
        loads: Option<&[MachineLoad]>,
        seed: u64,
    ) -> Result<Arc<Assignment>> {
        let mut usual = self.within(group)?;
        if self.version < ClusterVersion::V10 {
            return Ok(usual);
        }
        let host_of = |node| snapshot.member(node).map(|member| member.address.ip());
        if group.is_none() && !self.avoided.is_empty() {
            usual = self.spread.get_or_init(|| heirs::spread(&usual, &self.map, &self.avoided, host_of).into()).clone();
        }
        let Some(loads) = loads else { return Ok(usual) };
        let machine_of = |host| loads.binary_search_by_key(&host, |load| load.host).ok();
        let members = snapshot.members().iter();
        let mut nodes = Vec::from_iter(members.filter_map(|it| Some((it.id, machine_of(it.address.ip())?))));
        // A voter's own threads have the most other work, and every commit waits for them.
        nodes.sort_by_key(|(node, _)| !snapshot.voters().contains(node));
        let grain = if group.is_some() { Grain::Nodes } else { Grain::Shards };
        Ok(heirs::relieve(&usual, (&self.map, &self.avoided), (loads, &nodes), grain, seed).into())
    }

    /// How to tell the other nodes of an assignment that differs little from the group's.
    pub fn name(&self, assignment: &Assignment, group: Option<u8>) -> Result<Owners> {
        Owners::naming(assignment, group, &*self.within(group)?, &self.map)
    }

    pub(crate) fn named(&self, owners: &Owners) -> Result<Arc<Assignment>> {
        match owners {
            Owners::FirstReplicas => self.within(None),
            &Owners::Group(group) => match owners::by_older_code(group, &self.widest, &self.map, &self.avoided) {
                Some(assignment) => Ok(assignment.into()),
                None => self.within(Some(group)),
            },
            Owners::Except { group, shards } => {
                Ok(owners::with_exceptions(&*self.within(*group)?, shards, &self.map, &self.avoided)?.into())
            }
        }
    }

    /// A shard whose replicas among the `members` are all avoided keeps its usual owner.
    fn among(&self, members: &[NodeId]) -> Assignment {
        let usable = members.iter().copied().filter(|node| !self.avoided.contains(node));
        let mut loads: BTreeMap<_, _> = usable.map(|node| (node, 0)).collect();
        self.widest.with_owners(|position, usual| {
            let holders = self.map.shards[position].replicas.iter().map(|replica| replica.node);
            let owner = holders.filter(|node| loads.contains_key(node)).min_by_key(|node| loads[node]).unwrap_or(usual);
            loads.entry(owner).and_modify(|load| *load += 1);
            owner
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use model::{Replica, ShardId};
    use placement::EligibleNode;

    use super::*;

    /// Laid out on the `first` nodes, and then rebalanced over `all`.
    fn map(first: usize, all: usize, domains: usize) -> Arc<ShardMap> {
        let names: Vec<_> = (0..domains).map(|domain| domain.to_string()).collect();
        let nodes =
            Vec::from_iter((0..all).map(|at| EligibleNode { id: NodeId(at as u32), domain: &names[at % domains] }));
        let mut map = placement::lay_out(&nodes[..first], ShardId(0), 1);
        for step in placement::rebalance(&map, &nodes) {
            map.shards[step.shard.0 as usize].replicas =
                step.to.iter().map(|&node| Replica { node, generation: 1 }).collect();
        }
        Arc::new(map)
    }

    /// Also checks that every owner has a replica, and is not avoided.
    fn owners(map: &Arc<ShardMap>, avoided: &[NodeId]) -> [Vec<NodeId>; 3] {
        owners_at(ClusterVersion::NEWEST, map, avoided)
    }

    fn owners_at(version: ClusterVersion, map: &Arc<ShardMap>, avoided: &[NodeId]) -> [Vec<NodeId>; 3] {
        let assignments = Assignments::new(map, avoided, version).unwrap();
        [0, 1, 2].map(|group| {
            let assignment = assignments.within(Some(group)).unwrap();
            assert!(assignment.shards().iter().map(|it| it.0).eq(map.shards.iter().map(|it| it.id)));
            for (shard, (_, owner)) in map.shards.iter().zip(assignment.shards()) {
                assert!(shard.replicas.iter().any(|it| it.node == *owner) && !avoided.contains(owner));
            }
            assignment.owners().to_vec()
        })
    }

    #[test]
    fn each_group_has_few_nodes_and_together_they_have_nearly_all() {
        for (first, all, domains, most_percent) in [
            (400, 400, 1, 36),
            (400, 400, 400, 36),
            (399, 399, 3, 34),
            (32, 32, 1, 50),
            (400, 400, 8, 36),
            (360, 400, 1, 45),
            (50, 200, 1, 55),
        ] {
            let groups = owners(&map(first, all, domains), &[]);
            let (sizes, used) = (groups.each_ref().map(Vec::len), BTreeSet::from_iter(groups.concat()).len());
            println!("{first} nodes, then {all}, in {domains} domains: {sizes:?} of {used}");
            assert!(sizes.iter().all(|size| size * 100 <= all * most_percent) && used * 10 >= all * 9);
        }
    }

    /// The nodes of an earlier release work these out too, and must agree.
    #[test]
    fn the_groups_of_an_older_cluster_stay_as_they_were() {
        for (first, all, sizes) in
            [(400, 400, [137; 3]), (32, 32, [14; 3]), (360, 400, [167, 167, 163]), (50, 200, [100; 3])]
        {
            let groups = owners_at(ClusterVersion::V8, &map(first, all, 1), &[]);
            assert_eq!(groups.each_ref().map(Vec::len), sizes);
        }
    }

    /// The most nodes of a group, and the most shards that one reads on a machine, if nodes join from these `machines`.
    fn largest_shares(machines: &[usize], version: ClusterVersion) -> (usize, usize) {
        let names = Vec::from_iter(machines.iter().map(usize::to_string));
        let by_id = Vec::from_iter(names.iter().zip(0..).map(|(domain, id)| EligibleNode { id: NodeId(id), domain }));
        let mut nodes = by_id.clone();
        if version >= ClusterVersion::V9 {
            placement::spread_groups(&mut nodes);
        }
        let mut map = placement::lay_out(&nodes, ShardId(0), 1);
        assert_eq!(placement::rebalance(&map, &by_id), []);
        let voters = Vec::from_iter(placement::choose_voters(&by_id, &BTreeSet::new()));
        for step in placement::rebalance_around(&map, &by_id, &[], &voters) {
            map.shards[step.shard.0 as usize].replicas =
                step.to.iter().map(|&node| Replica { node, generation: 1 }).collect();
        }
        let assignments = Assignments::new(&Arc::new(map), &[], version).unwrap();
        let shares = [0, 1, 2].map(|group| {
            let (assignment, mut shards) = (assignments.within(Some(group)).unwrap(), vec![0; machines.len()]);
            assignment.shards().iter().for_each(|(_, owner)| shards[machines[owner.0 as usize]] += 1);
            (assignment.owners().len(), shards.into_iter().max().unwrap())
        });
        shares.into_iter().reduce(|a, b| (a.0.max(b.0), a.1.max(b.1))).unwrap()
    }

    #[test]
    fn a_group_lies_evenly_on_the_machines_in_whatever_order_their_nodes_join() {
        let mut misses = Vec::new();
        for (machines, each) in [(50, 8), (48, 8), (48, 3), (25, 16), (16, 4), (12, 6)] {
            for order in 0..6 {
                let mut joined = Vec::from_iter(0..machines * each);
                joined.sort_by_key(|&node| match order {
                    0 => node as u64,
                    1 => (node % each) as u64,
                    seed => model::hash::remix(node as u64, seed),
                });
                let joined = Vec::from_iter(joined.into_iter().map(|node| node / each));
                let [before, (nodes, shards)] =
                    [ClusterVersion::V8, ClusterVersion::V9].map(|it| largest_shares(&joined, it));
                println!("{machines} machines of {each}, order {order}: {before:?}, and then {:?}", (nodes, shards));
                // A few nodes that close the ring, or stand in for voters, are in two groups.
                let most_shards = (each.div_ceil(REPLICA_GROUPS) + 1) * REPLICA_GROUPS * placement::SHARDS_PER_NODE;
                if nodes > joined.len() / REPLICA_GROUPS + 8 || shards >= most_shards {
                    misses.push((machines, each, order));
                }
            }
        }
        assert_eq!(misses, []);
    }

    #[test]
    fn an_avoided_node_changes_only_the_owners_of_its_own_shards() {
        let map = map(99, 99, 1);
        let [first, second, _] = owners(&map, &[]);
        let [without, unchanged, _] = owners(&map, &first[..1]);
        assert!(first[1..].iter().all(|node| without.contains(node)) && without.len() < first.len() + 12);
        assert_eq!(unchanged, second);
        owners(&map, &first);
    }
}
