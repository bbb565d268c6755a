use std::{collections::BTreeMap, net::Ipv4Addr, sync::Arc};

use health::MachineLoad;
use model::{ClusterVersion, Replica, ShardId, ShardMap};
use placement::EligibleNode;

use super::*;
use crate::{Assignments, Owners, usable_replicas};

const MACHINES: usize = 50;
const NODES: usize = 400;

fn machine_of(node: NodeId) -> usize {
    node.0 as usize % MACHINES
}

/// Laid out on the `first` nodes, and then rebalanced over all.
fn map(first: usize) -> Arc<ShardMap> {
    let names = Vec::from_iter((0..MACHINES).map(|machine| machine.to_string()));
    let node = |id: usize| EligibleNode { id: NodeId(id as u32), domain: &names[id % MACHINES] };
    let all = Vec::from_iter((0..NODES).map(node));
    let mut founders = all[..first].to_vec();
    placement::spread_groups(&mut founders);
    let mut map = placement::lay_out(&founders, ShardId(0), 1);
    for step in placement::rebalance(&map, &all) {
        map.shards[step.shard.0 as usize].replicas =
            step.to.iter().map(|&node| Replica { node, generation: 1 }).collect();
    }
    Arc::new(map)
}

/// Also checks that the other nodes come to the same assignment, which takes usable replicas. Gives the bytes of its name.
fn bytes_to_name(all: &Assignments, assignment: &Assignment, group: Option<u8>) -> usize {
    let named = model::encode(&all.name(assignment, group).unwrap());
    assert_eq!(*all.named(&model::decode::<Owners>(&named).unwrap()).unwrap(), *assignment);
    named.len()
}

fn shards_by<Key: Ord>(assignment: &Assignment, key: impl Fn(NodeId) -> Key) -> BTreeMap<Key, usize> {
    let mut counts = BTreeMap::new();
    assignment.shards().iter().for_each(|&(_, owner)| *counts.entry(key(owner)).or_default() += 1);
    counts
}

/// On one node, and on one machine.
fn most_shards(assignment: &Assignment) -> [usize; 2] {
    let (by_node, by_machine) = (shards_by(assignment, |node| node), shards_by(assignment, machine_of));
    [by_node.into_values().max().unwrap(), by_machine.into_values().max().unwrap()]
}

#[test]
fn the_heirs_of_one_or_two_machines_get_one_more_shard_each() {
    for founders in [NODES, 352] {
        let (map, mut worst) = (map(founders), [[0; 2]; 2]);
        for other in 0..MACHINES {
            let avoided =
                Vec::from_iter((0..NODES as u32).map(NodeId).filter(|&it| [7, other].contains(&machine_of(it))));
            let all = Assignments::new(&map, &avoided, ClusterVersion::NEWEST).unwrap();
            let spread = spread(&all.widest, &map, &avoided, machine_of);
            assert!(bytes_to_name(&all, &spread, None) < 200);
            for (worst, most) in worst.iter_mut().zip([most_shards(&all.widest), most_shards(&spread)]) {
                *worst = [worst[0].max(most[0]), worst[1].max(most[1])];
            }
        }
        println!("{founders} founders: {:?} on first replicas, and {:?} when spread", worst[0], worst[1]);
        assert!(worst[1][0] <= 5 && worst[1][1] <= 40 && worst[0][0] > 5);
    }
}

#[test]
fn however_many_nodes_are_avoided_no_heir_could_hand_a_shard_to_one_with_two_fewer() {
    let map = map(352);
    for seed in 0..20 {
        let mut avoided = Vec::new();
        for node in (0..10 * seed).map(|at| NodeId((model::hash::remix(at, seed) % NODES as u64) as u32)) {
            avoided.push(node);
            avoided.truncate(avoided.len() - usize::from(Assignment::new(&map, &avoided).is_err()));
        }
        let all = Assignments::new(&map, &avoided, ClusterVersion::NEWEST).unwrap();
        let spread = spread(&all.widest, &map, &avoided, machine_of);
        bytes_to_name(&all, &spread, None);
        let (counts, [most, _]) = (shards_by(&spread, |node| node), most_shards(&spread));
        assert!(most <= most_shards(&all.widest)[0] && (seed > 0 || spread == *all.widest));
        let is_even = most <= 1 + map.shards.len() / spread.owners().len();
        for (shard, (_, owner)) in map.shards.iter().zip(spread.shards()).filter(|(_, it)| counts[&it.1] == most) {
            assert!(
                is_even || usable_replicas(shard, &avoided).all(|it| counts.get(&it) >= Some(&(most - 1))),
                "{owner}"
            );
        }
    }
}

/// The mean shards of each machine and the mean nodes, over many queries, if the first machines shed these percents.
fn relieved(map: &Arc<ShardMap>, groups: &[Option<u8>], shed: &[u8]) -> (Vec<f64>, f64) {
    const QUERIES: usize = 120;
    let load = |machine: usize| {
        let shed_percent = shed.get(machine).copied().unwrap_or(0);
        let busy_percent = if shed_percent > 0 { 78 } else { 68 };
        MachineLoad { host: Ipv4Addr::from(machine as u32).into(), busy_percent, shed_percent }
    };
    let loads = Vec::from_iter((0..MACHINES).map(load));
    let nodes = Vec::from_iter((0..NODES as u32).map(|id| (NodeId(id), machine_of(NodeId(id)))));
    let all = Assignments::new(map, &[], ClusterVersion::NEWEST).unwrap();
    let (mut shards, mut owners, mut bytes) = (vec![0.0; MACHINES], 0.0, 0);
    for (seed, &group) in groups.iter().cycle().take(QUERIES).enumerate() {
        let (usual, grain) = (all.within(group).unwrap(), group.map_or(Grain::Shards, |_| Grain::Nodes));
        let relieved = relieve(&usual, (map, &[]), (&loads, &nodes), grain, seed as u64);
        assert!(most_shards(&relieved)[0] <= (most_shards(&usual)[0] * 5).div_ceil(4));
        bytes += bytes_to_name(&all, &relieved, group);
        shards_by(&relieved, machine_of)
            .into_iter()
            .for_each(|(at, count)| shards[at] += count as f64 / QUERIES as f64);
        owners += relieved.owners().len() as f64 / QUERIES as f64;
    }
    println!("{groups:?} {shed:?}: {owners:.0} nodes, {} bytes, shards {shards:.0?}", bytes / QUERIES);
    (shards, owners)
}

#[test]
fn full_machines_lose_their_share_of_the_shards_to_many_others_and_few_more_nodes_take_part() {
    for map in [map(NODES), map(352)] {
        for groups in [&[None][..], &[Some(0), Some(1), Some(2)]] {
            let (usual, usual_nodes) = relieved(&map, groups, &[]);
            let (one, _) = relieved(&map, groups, &[100]);
            assert!(one[0] < 1.0);
            let (five, nodes) = relieved(&map, groups, &[30; 5]);
            for (machine, (now, before)) in five.iter().zip(usual).enumerate() {
                let share = now / before;
                assert!(if machine < 5 { (0.6..0.85).contains(&share) } else { share < 1.26 }, "{machine}: {share}");
            }
            assert!(nodes < 1.25 * usual_nodes);
        }
    }
}
