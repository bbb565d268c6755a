//! The link between two nodes is lost, in one direction or both, while each of them still reaches all others.

use std::{path::Path, time::Duration};

use model::Value;

use crate::{cluster::Cluster, history::History, runner::Runner, scenarios::Scene};

/// The size of the cluster, and the ranks of the two ends: the leader is the first, and the next four vote.
const LINKS: [(usize, [usize; 2]); 5] = [(5, [1, 2]), (3, [1, 3]), (7, [1, 7]), (5, [3, 4]), (7, [6, 7])];

/// The seeds go through `LINKS`, and through the loss of both directions, of one, and of the other.
fn scene(seed: u64, root: &Path) -> (Scene, [usize; 2], impl Fn(&mut Cluster) + use<>) {
    let ((machines, ranks), direction) = (LINKS[seed as usize % 5], seed / 5 % 3);
    let mut scene = Scene::new(seed, root, machines);
    let ranking = "SELECT substr(node, 2)::int FROM shardline.nodes ORDER BY is_voter DESC, node";
    let ranking = scene.cluster.execute(1, ranking).unwrap();
    let [one, other] = ranks.map(|rank| if let Value::Int(at) = ranking[rank - 1][0] { at as usize } else { panic!() });
    let cut = move |cluster: &mut Cluster| {
        if direction != 1 {
            cluster.cut(&[one], &[other]);
        }
        if direction != 2 {
            cluster.cut(&[other], &[one]);
        }
    };
    (scene, [one, other], cut)
}

#[test]
fn a_lost_link_and_its_return_cost_the_clients_of_all_nodes_a_short_delay() {
    Runner::new(0..15).expect_no_failure(|seed, root| {
        let (mut scene, _, cut) = scene(seed, root);
        let all = scene.cluster.machines();
        scene.only_delays_clients_of(&all, cut);
        let not_up = scene.cluster.execute(1, "SELECT node FROM shardline.nodes WHERE state <> 'up'").unwrap();
        assert_eq!(not_up, Vec::<Vec<Value>>::new());
        scene.only_delays_clients_of(&all, Cluster::heal);
    });
}

#[test]
fn a_transaction_keeps_its_snapshot_and_its_files_behind_a_lost_link_to_the_leader() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let (Scene { mut cluster, mut history }, [_, other], cut) = scene(seed, root);
        cluster.holds_commits.send_replace(true);
        let write = history.rewrite(&mut cluster, other);
        cluster.run_for(Duration::from_secs(1));
        cut(&mut cluster);
        cluster.run_for(3 * timeouts::LEASE);
        cluster.holds_commits.send_replace(false);
        cluster.await_reply(&write).unwrap();
        Scene { cluster, history }.succeeds(History::read, other);
    });
}

#[test]
fn the_loss_of_the_node_that_relays_costs_a_short_delay() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let (mut scene, _, cut) = scene(0, root);
        cut(&mut scene.cluster);
        scene.succeeds(History::read, 2);
        scene.cluster.run_for(Duration::from_secs(5));
        // One of the three is the relay.
        let third = 3 + seed as usize % 3;
        let fault = [Cluster::kill, Cluster::cut_power][seed as usize / 3 % 2];
        scene.only_delays_clients_of(&scene.cluster.machines_but(&[third]), |cluster| fault(cluster, third));
    });
}

/// Each of six nodes keeps its links to two others, or only that to a hub, which is the leader or another voter.
#[test]
fn statements_succeed_while_the_nodes_are_linked_only_as_a_ring_or_a_star() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let Scene { mut cluster, mut history } = Scene::new(seed, root, 6);
        let is_kept = |one: usize, other: usize| match seed as usize % 3 {
            0 => [1, 5].contains(&one.abs_diff(other)),
            hub => one == hub || other == hub,
        };
        for one in 1..=6 {
            cluster.cut(&[one], &Vec::from_iter((1..=6).filter(|&other| other != one && !is_kept(one, other))));
        }
        // In the later seeds only one node has a client, so the others have no reason of their own to look for detours.
        let clients = if seed < 3 { cluster.machines() } else { vec![4] };
        let (struck, mut sent) = (cluster.now(), Vec::new());
        for (turn, &machine) in (0..120).zip(clients.iter().cycle()) {
            let send = [History::read, History::write][turn / clients.len() % 2];
            sent.push((cluster.now() - struck, cluster.now(), send(&mut history, &mut cluster, machine)));
            cluster.run_for(Duration::from_millis(500));
        }
        cluster.run_for(timeouts::PROMISED_ERROR);
        let mut were_prompt = true;
        for (after, sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("no answer to what was sent after {after:?}"));
            let is_prompt = *ended - sent <= timeouts::PROMISED_DELAY;
            were_prompt &= is_prompt;
            assert!(
                outcome.is_ok() && (is_prompt || after < timeouts::PROMISED_AVOIDANCE),
                "after {after:?}, {:?} for {outcome:?}",
                *ended - sent
            );
        }
        history.check();
        crate::known_bug::may_show("statements wait at most 5 seconds in a ring or a star", were_prompt);
    });
}

/// The nodes have found their ways around a ring, when it gives way to a star. So the hub's detours lead through nodes that
/// now need the hub. The seeds go through the hubs.
#[test]
fn detours_end_when_their_links_are_back_although_their_relays_are_lost() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let Scene { mut cluster, mut history } = Scene::new(seed, root, 6);
        let (hub, mut sent) = (1 + seed as usize % 6, Vec::new());
        for is_star in [false, true] {
            let is_kept = |one: usize, other| match is_star {
                true => one == hub || other == hub,
                false => [1, 5].contains(&one.abs_diff(other)),
            };
            cluster.heal();
            for one in 1..=6 {
                cluster.cut(&[one], &Vec::from_iter((1..=6).filter(|&other| other != one && !is_kept(one, other))));
            }
            sent.clear();
            for turn in 0..60 {
                let send = [History::read, History::write][turn / 6 % 2];
                sent.push((cluster.now(), send(&mut history, &mut cluster, 1 + turn % 6)));
                cluster.run_for(Duration::from_millis(500));
            }
        }
        cluster.run_for(timeouts::PROMISED_ERROR);
        let (struck, mut longest) = (sent[0].0, Duration::ZERO);
        for (sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("no answer since {sent:?}"));
            let story = format!("from {sent:?} to {ended:?}, after a change at {struck:?}: {outcome:?}");
            let due = (struck + timeouts::PROMISED_AVOIDANCE).max(sent + timeouts::PROMISED_DELAY);
            assert!(outcome.is_ok() && *ended <= due, "{story}");
            longest = longest.max(*ended - sent);
        }
        history.check();
        cluster.note(format_args!("the longest wait was {longest:.2?}"));
    });
}

/// The searches for a node that is cut off grow rare. The seeds go through the time from its return to the link's loss.
#[test]
fn a_link_that_is_lost_soon_after_a_cut_off_costs_a_short_delay() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut scene, [_, other], cut) = scene(0, root);
        let all = scene.cluster.machines();
        scene.cluster.isolate(&[other]);
        for second in 0..30 + 8 + 3 * seed {
            if second == 30 {
                scene.cluster.heal();
            }
            for &machine in &all {
                scene.history.read(&mut scene.cluster, machine);
            }
            scene.cluster.run_for(Duration::from_secs(1));
        }
        scene.only_delays_clients_of(&all, cut);
    });
}

/// The searches grow rare too while they keep finding that a link works. The seeds go through the time for which it is crowded.
#[test]
fn a_link_that_is_lost_after_it_was_crowded_costs_a_short_delay() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (mut scene, [_, other], cut) = scene(0, root);
        let all = scene.cluster.machines();
        scene.cluster.network().crowded = Some(other);
        for _ in 0..20 + 5 * seed {
            scene.history.read(&mut scene.cluster, other);
            scene.cluster.run_for(Duration::from_secs(1));
        }
        scene.cluster.network().crowded = None;
        scene.only_delays_clients_of(&all, cut);
    });
}
