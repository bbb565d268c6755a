use std::collections::{BTreeMap, BTreeSet};

use model::hash::range_of;
use proptest::prelude::*;

use super::*;

const DOMAINS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

fn nodes(domains: impl IntoIterator<Item = usize>) -> Vec<EligibleNode<'static>> {
    domains.into_iter().zip(1..).map(|(domain, id)| EligibleNode { id: NodeId(id), domain: DOMAINS[domain] }).collect()
}

/// Carries the moves out, and returns how many replicas that made.
fn carry_out(map: &mut ShardMap, moves: &[Move]) -> usize {
    let mut copied = 0;
    for Move { shard, to } in moves {
        let shard = map.shards.iter_mut().find(|other| other.id == *shard).unwrap();
        copied += to.iter().filter(|&&node| shard.replicas.iter().all(|replica| replica.node != node)).count();
        shard.replicas = to.iter().map(|&node| Replica { node, generation: 1 }).collect();
    }
    copied
}

/// The least and the most of the first `places` replicas that a node has.
fn extremes(map: &ShardMap, nodes: &[EligibleNode], places: usize) -> (usize, usize) {
    let mut counts: BTreeMap<_, _> = nodes.iter().map(|node| (node.id, 0)).collect();
    for replica in map.shards.iter().flat_map(|shard| shard.replicas.iter().take(places)) {
        *counts.get_mut(&replica.node).unwrap() += 1;
    }
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn assert_safe(map: &ShardMap, nodes: &[EligibleNode]) {
    let all_domains: BTreeSet<_> = nodes.iter().map(|node| node.domain).collect();
    for shard in &map.shards {
        let holders: Vec<_> =
            nodes.iter().filter(|node| shard.replicas.iter().any(|replica| replica.node == node.id)).collect();
        assert_eq!((holders.len(), shard.replicas.len()), (REPLICAS.min(nodes.len()), holders.len()));
        let domains: BTreeSet<_> = holders.iter().map(|node| node.domain).collect();
        assert_eq!(domains.len(), REPLICAS.min(all_domains.len()));
    }
}

#[test]
fn a_fresh_map_is_perfectly_even_at_every_size() {
    for (count, domains) in [(1, 1), (2, 1), (3, 3), (4, 1), (16, 1), (16, 4), (400, 1), (400, 8), (1000, 5)] {
        let nodes = nodes((0..count).map(|node| node * domains / count));
        let map = lay_out(&nodes, ShardId(0), 1);
        assert_safe(&map, &nodes);
        assert_eq!(extremes(&map, &nodes, 1), (SHARDS_PER_NODE, SHARDS_PER_NODE));
        let replicas = SHARDS_PER_NODE * REPLICAS.min(count);
        assert_eq!(extremes(&map, &nodes, REPLICAS), (replicas, replicas), "{count} nodes in {domains} domains");
        for (position, shard) in map.shards.iter().enumerate().skip(1) {
            assert_eq!(range_of(shard.start, map.shards.len()), position);
            assert_eq!(range_of(shard.start - 1, map.shards.len()), position - 1);
        }
    }
}

#[test]
fn a_failed_nodes_reads_fall_to_several_others() {
    let map = lay_out(&nodes([0; 16]), ShardId(0), 1);
    let read_by_one = map.shards.iter().filter(|shard| shard.replicas[0].node == NodeId(1));
    let heirs: BTreeSet<_> = read_by_one.map(|shard| shard.replicas[1].node).collect();
    assert_eq!(heirs.len(), SHARDS_PER_NODE);
}

/// Splits as often as `cuts` asks for it.
fn split(map: &mut ShardMap, nodes: usize) {
    while let cuts @ [_, ..] = &cuts(map, nodes)[..] {
        let pieces = map.shards.iter().zip(cuts).flat_map(|(shard, (_, cuts))| {
            [&shard.start].into_iter().chain(cuts).map(|&start| (start, shard.replicas.clone()))
        });
        map.shards =
            pieces.zip(0..).map(|((start, replicas), id)| Shard { id: ShardId(id), start, replicas }).collect();
    }
}

#[test]
fn a_ninth_more_nodes_take_a_tenth_of_the_replicas_and_split_nothing() {
    let all = nodes((0..445).map(|node| node % 8));
    let mut map = lay_out(&all[..400], ShardId(0), 1);
    assert_eq!(cuts(&map, all.len()), []);
    let moves = rebalance(&map, &all);
    assert!((450..=540).contains(&carry_out(&mut map, &moves)));
    assert_eq!(extremes(&map, &all, 1), (3, 4));
}

#[test]
fn a_cluster_that_grows_to_64_nodes_stays_even_and_copies_little_whatever_the_stride() {
    for (stride, domains) in [(1, 1), (4, 4), (12, 1), (20, 4), (60, 1), (60, 4)] {
        let all = nodes((0..64).map(|node| node % domains));
        let mut map = lay_out(&all[..4], ShardId(0), 1);
        for count in (4 + stride..=64).step_by(stride) {
            split(&mut map, count);
            let (nodes, shards) = (&all[..count], map.shards.len());
            let moves = rebalance(&map, nodes);
            let least = (shards * REPLICAS * stride).div_ceil(count);
            assert!(carry_out(&mut map, &moves) * 10 <= least * 12, "{count} nodes by {stride}");
            assert_safe(&map, nodes);
            assert!((3..=8).contains(&(shards / count)), "{shards} shards on {count} nodes");
            for places in [1, REPLICAS] {
                let (least, most) = extremes(&map, nodes, places);
                let even = (shards * places) as f64 / count as f64;
                assert!(least as f64 >= even * 0.8 && most as f64 <= even * 1.2, "{least}..{most} on {count} nodes");
            }
        }
    }
}

proptest! {
    #[test]
    fn any_fresh_map_is_safe_even_for_reads_and_at_rest(domains in prop::collection::vec(0..5usize, 1..40)) {
        let nodes = nodes(domains);
        let map = lay_out(&nodes, ShardId(7), 1);
        assert_safe(&map, &nodes);
        prop_assert_eq!(extremes(&map, &nodes, 1), (SHARDS_PER_NODE, SHARDS_PER_NODE));
        prop_assert_eq!(rebalance(&map, &nodes), []);
    }

    #[test]
    fn any_change_of_members_ends_safe_and_at_rest(
        members in prop::collection::vec((0..5usize, any::<bool>(), any::<bool>()), 1..40),
    ) {
        let all = nodes(members.iter().map(|member| member.0));
        let those = |pick: fn(&(usize, bool, bool)) -> bool| -> Vec<_> {
            all.iter().zip(&members).filter(|(node, member)| node.id == NodeId(1) || pick(member)).map(|(node, _)| *node).collect()
        };
        let (before, after) = (those(|member| member.1), those(|member| member.2));
        let mut map = lay_out(&before, ShardId(0), 1);
        let moves = rebalance(&map, &after);
        carry_out(&mut map, &moves);
        assert_safe(&map, &after);
        prop_assert_eq!(rebalance(&map, &after), []);
    }

    #[test]
    fn growing_copies_only_what_the_new_nodes_get(before in 3..40usize, added in 1..20usize) {
        let after = nodes(vec![0; before + added]);
        let mut map = lay_out(&after[..before], ShardId(0), 1);
        let moves = rebalance(&map, &after);
        let copied = carry_out(&mut map, &moves);
        let on_new_nodes = map.shards.iter().flat_map(|shard| &shard.replicas).filter(|replica| replica.node.0 as usize > before);
        prop_assert_eq!(copied, on_new_nodes.count());
        for places in [1, REPLICAS] {
            let (least, most) = extremes(&map, &after, places);
            prop_assert!(most - least <= 1);
        }
    }

    #[test]
    fn losing_a_node_copies_little_more_than_it_had(count in 4..60usize, lost in any::<prop::sample::Index>()) {
        let mut nodes = nodes(vec![0; count]);
        let mut map = lay_out(&nodes, ShardId(0), 1);
        nodes.remove(lost.index(count));
        let moves = rebalance(&map, &nodes);
        prop_assert!(carry_out(&mut map, &moves) * 10 <= SHARDS_PER_NODE * REPLICAS * 12);
        let (least, most) = extremes(&map, &nodes, 1);
        prop_assert!(most - least <= 1);
    }

    #[test]
    fn voters_span_domains_and_stay_put(domains in prop::collection::vec(0..8usize, 1..30), current in prop::collection::btree_set(1..30u32, 0..5)) {
        let nodes = nodes(domains);
        let voters = choose_voters(&nodes, &current.into_iter().map(NodeId).collect());
        prop_assert_eq!(voters.len(), MAX_VOTERS.min(nodes.len()));
        let domains = |nodes: Vec<&EligibleNode>| nodes.iter().map(|node| node.domain).collect::<BTreeSet<_>>().len();
        let voting = nodes.iter().filter(|node| voters.contains(&node.id)).collect();
        prop_assert_eq!(domains(voting), MAX_VOTERS.min(domains(nodes.iter().collect())));
        prop_assert_eq!(choose_voters(&nodes, &voters), voters);
    }
}

#[test]
fn a_full_node_keeps_its_replicas_and_gets_no_more() {
    let nodes: Vec<_> =
        (1..=6).map(|id| EligibleNode { id: NodeId(id), domain: ["a", "b", "c"][id as usize % 3] }).collect();
    let (mut map, full) = (lay_out(&nodes, ShardId(0), 0), NodeId(3));
    for Move { shard, to } in rebalance_around(&map, &nodes[..5], &[full], &[]) {
        let replicas = &mut map.shards[shard.0 as usize].replicas;
        assert!(to.len() == 3 && (!to.contains(&full) || replicas.iter().any(|replica| replica.node == full)));
        *replicas = to.into_iter().map(|node| Replica { node, generation: 0 }).collect();
    }
    assert_eq!(rebalance_around(&map, &nodes[..5], &[full], &[]), []);
}

#[test]
fn no_shard_stays_on_voters_alone_and_few_replicas_move_for_that() {
    for (count, domains) in [(10, 1), (10, 3), (11, 8), (16, 3), (16, 4), (25, 1), (400, 1), (400, 3), (400, 8)] {
        let nodes = nodes((0..count).map(|node| node % domains));
        let (mut map, voters) =
            (lay_out(&nodes, ShardId(0), 1), Vec::from_iter(choose_voters(&nodes, &BTreeSet::new())));
        let is_on_voters = |shard: &&Shard| shard.replicas.iter().all(|replica| voters.contains(&replica.node));
        let (exposed, loads) = (map.shards.iter().filter(is_on_voters).count(), extremes(&map, &nodes, REPLICAS));
        let moves = rebalance_around(&map, &nodes, &[], &voters);
        assert!(carry_out(&mut map, &moves) <= 2 * exposed);
        assert_safe(&map, &nodes);
        assert_eq!((map.shards.iter().filter(is_on_voters).count(), extremes(&map, &nodes, REPLICAS)), (0, loads));
        assert_eq!(rebalance_around(&map, &nodes, &[], &voters), []);
        println!("{count} nodes in {domains} domains: {exposed} shards");
    }
}

#[test]
fn from_seven_nodes_on_no_shard_is_on_voters_alone_in_a_first_map_or_a_grown_one() {
    for (count, domains) in (7..=17).flat_map(|count| [1, 2, 3, 4, 8].map(|domains| (count, domains))) {
        let nodes = nodes((0..count).map(|node| node % domains));
        let voters = Vec::from_iter(choose_voters(&nodes, &BTreeSet::new()));
        let mut grown = lay_out(&nodes[..5], ShardId(0), 1);
        split(&mut grown, count);
        let moves = rebalance_around(&grown, &nodes, &[], &voters);
        carry_out(&mut grown, &moves);
        for map in [lay_out_around(&nodes, &voters, ShardId(0), 1), grown] {
            assert_safe(&map, &nodes);
            let exposed = map.shards.iter().filter(|it| it.replicas.iter().all(|it| voters.contains(&it.node)));
            assert_eq!(exposed.count(), 0, "{count} nodes in {domains} domains");
            assert_eq!(rebalance_around(&map, &nodes, &[], &voters), [], "{count} nodes in {domains} domains");
            let most = extremes(&map, &nodes, REPLICAS).1;
            assert!(domains > 1 || most * count * 5 <= map.shards.len() * REPLICAS * 6);
        }
    }
}

proptest! {
    #[test]
    fn keeping_replicas_off_any_voters_ends_safe_and_at_rest(
        domains in prop::collection::vec(0..5usize, 6..20),
        voters in prop::collection::btree_set(1..20u32, 5),
    ) {
        let (nodes, voters) = (nodes(domains), Vec::from_iter(voters.into_iter().map(NodeId)));
        let map = lay_out_around(&nodes, &voters, ShardId(0), 1);
        assert_safe(&map, &nodes);
        prop_assert_eq!(rebalance_around(&map, &nodes, &[], &voters), []);
    }
}

/// So many machines of eight nodes each, which have joined in no order. The first `founders` machines make the map.
fn machines(names: &[String], founders: usize) -> (Vec<EligibleNode<'_>>, ShardMap) {
    let mut joined = Vec::from_iter(0..names.len() * 8);
    joined.sort_by_key(|&node| (node / 8 >= founders, model::hash::remix(node as u64, 1)));
    let all = joined.into_iter().zip(1..).map(|(node, id)| EligibleNode { id: NodeId(id), domain: &names[node / 8] });
    let all = Vec::from_iter(all);
    let mut first = all[..founders * 8].to_vec();
    spread_groups(&mut first);
    (all, lay_out(&first, ShardId(0), 1))
}

#[test]
fn groups_stay_a_third_and_machines_even_when_machines_come_and_go() {
    let names = Vec::from_iter((0..56).map(|machine| machine.to_string()));
    let (all, fresh) = machines(&names, 50);
    let without_one = |nodes: &[_]| nodes.iter().copied().filter(|it: &EligibleNode| it.domain != "33").collect();
    for changes in [vec![without_one(&all[..400])], vec![all.clone(), without_one(&all)]] {
        let mut map = fresh.clone();
        for nodes in changes {
            assert!(machines_need_no_split(&map, &nodes));
            let moves = rebalance(&map, &nodes);
            carry_out(&mut map, &moves);
            assert_safe(&map, &nodes);
            assert_eq!(rebalance(&map, &nodes), []);

            let (mut reads, mut seats) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
            let machine = |id: NodeId| all[id.0 as usize - 1].domain;
            map.shards.iter().for_each(|shard| *reads.entry(machine(shard.replicas[0].node)).or_default() += 1);
            assert!(reads.values().max().unwrap() - reads.values().min().unwrap() <= 1, "{reads:?}");
            for group in replica_groups(&map, true) {
                assert!(group.len() * 100 <= nodes.len() * 37, "{} of {}", group.len(), nodes.len());
                group.into_iter().for_each(|node| *seats.entry(machine(node)).or_default() += 1);
            }
            assert!(seats.values().all(|&seats| seats <= 11), "{seats:?}");
        }
    }
}

#[test]
fn machines_are_split_only_once_they_have_grown_by_a_fifth() {
    let names = Vec::from_iter((0..61).map(|machine| machine.to_string()));
    let (all, map) = machines(&names, 50);
    assert!((380..=480).all(|count| machines_need_no_split(&map, &all[..count])));
    assert!(!machines_need_no_split(&map, &all[..481]));
    assert!(!machines_need_no_split(&map, &nodes((0..392).map(|node| node % 8))));
}

proptest! {
    #[test]
    fn any_change_of_machines_ends_safe_even_and_at_rest(
        founders in 12..20usize,
        added in 0..4usize,
        gone in prop::collection::btree_set(1..96u32, 0..10),
    ) {
        let names = Vec::from_iter((0..founders + added).map(|machine| machine.to_string()));
        let (mut nodes, mut map) = machines(&names, founders);
        nodes.retain(|node| !gone.contains(&node.id.0));
        let moves = rebalance(&map, &nodes);
        let least = (gone.len() * SHARDS_PER_NODE + map.shards.len() * 8 * added / nodes.len()) * REPLICAS;
        prop_assert!(carry_out(&mut map, &moves) * 10 <= least * 12);
        assert_safe(&map, &nodes);
        prop_assert_eq!(rebalance(&map, &nodes), []);
        let (least, most) = extremes(&map, &nodes, 1);
        prop_assert!(most - least <= 1);
    }
}
