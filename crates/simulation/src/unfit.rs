//! Nodes that answer pings and are of no use: one that is starved of CPU, and one whose link loses large packets.

use std::{path::Path, time::Duration};

use health::{Ailment, Resource};
use model::SqlState;
use rand::Rng;
use timeouts::{PROMISED_AVOIDANCE, PROMISED_DELAY, PROMISED_ERROR};

use crate::{
    cluster::Cluster,
    history::History,
    hung_disks::troubles,
    runner::Runner,
    scenarios::{PROMPT, Scene},
};

/// Its stages and its rows take several packets.
const LARGE_WRITE: &str = "INSERT INTO wide SELECT i, md5(i::text) FROM generate_series(1, 2000) i";

fn unwell_as_known_to(cluster: &Cluster, machine: usize) -> Vec<Ailment> {
    cluster.transport(machine).health().read(|monitor| monitor.unwell().values().cloned().collect())
}

/// Lets about half a second pass, of which these machines get to run for a moment.
fn starve(cluster: &mut Cluster, machines: &[usize]) {
    machines.iter().for_each(|&machine| cluster.set_paused(machine, true));
    let pause = cluster.random.random_range(Duration::from_millis(200)..Duration::from_millis(800));
    cluster.run_for(pause);
    machines.iter().for_each(|&machine| cluster.set_paused(machine, false));
    cluster.run_for(Duration::from_micros(500));
}

fn narrow(cluster: &mut Cluster, machines: &[usize]) {
    cluster.network().narrow = machines.to_vec();
    cluster.run_for(Duration::from_millis(500));
}

/// The seeds go through the leader, another voter, and a node that does not vote. All nodes have clients.
fn is_left_out_until_it_recovers(seed: u64, root: &Path, suffer: fn(&mut Cluster, &[usize]), reason: &str) {
    let (machines, victim) = [(5, 1), (5, 3), (6, 6)][seed as usize % 3];
    let Scene { mut cluster, mut history } = Scene::new(seed, root, machines);
    cluster.execute(1, "CREATE TABLE wide (k bigint, s text) DISTRIBUTED BY (k)").unwrap();
    // A link that loses large packets shows only once one is sent, and the times below count from now.
    let struck = cluster.now();
    let mut sent = vec![(2, struck, cluster.submit(2, LARGE_WRITE))];
    for turn in 0..80 {
        let machine = 1 + turn % machines;
        let reply = match cluster.random.random_range(0..4) {
            0 => cluster.submit(machine, LARGE_WRITE),
            1 => history.write(&mut cluster, machine),
            _ => history.read(&mut cluster, machine),
        };
        sent.push((machine, cluster.now(), reply));
        suffer(&mut cluster, &[victim]);
        if cluster.now() > struck + PROMISED_AVOIDANCE {
            let unwell = unwell_as_known_to(&cluster, 2);
            assert!(unwell.len() == 1 && unwell[0].to_string() == reason, "{unwell:?} are unwell");
        }
    }
    (0..60).for_each(|_| suffer(&mut cluster, &[victim]));
    history.check();

    for (machine, sent, reply) in sent {
        let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("n{machine} has not answered since {sent:?}"));
        let story = format!("n{machine} took from {sent:?} to {ended:?}, after a fault at {struck:?}: {outcome:?}");
        if machine == victim {
            let states = [SqlState::NODE_UNAVAILABLE, SqlState::COMPLETION_UNKNOWN];
            assert!(outcome.as_ref().err().is_none_or(|error| states.contains(&error.state)), "{story}");
            assert!(*ended - sent <= PROMISED_ERROR, "{story}");
        } else {
            assert!(outcome.is_ok() && *ended <= (struck + PROMISED_AVOIDANCE).max(sent + PROMPT), "{story}");
        }
    }
    cluster.network().narrow.clear();
    cluster.run_for(Duration::from_secs(20));
    assert!(!troubles(&mut cluster, victim).iter().any(|trouble| trouble.contains("unwell")));
    Scene { cluster, history }.succeeds(History::write, victim);
}

#[test]
fn a_node_that_is_starved_of_cpu_is_left_out_until_it_recovers() {
    Runner::new(0..6)
        .expect_no_failure(|seed, root| is_left_out_until_it_recovers(seed, root, starve, "it is starved of CPU"));
}

#[test]
fn a_node_whose_link_loses_large_packets_is_left_out_until_it_recovers() {
    const REASON: &str = "its link loses large packets";
    Runner::new(0..6).expect_no_failure(|seed, root| is_left_out_until_it_recovers(seed, root, narrow, REASON));
}

/// They are as the nodes of one real machine, which still pass large packets to each other. In some seeds one is the leader.
#[test]
fn nodes_behind_one_link_that_loses_large_packets_are_found_unwell() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (machines, behind) = [(7, [6, 7]), (7, [1, 7]), (5, [4, 5]), (5, [1, 3])][seed as usize % 4];
        let Scene { mut cluster, .. } = Scene::new(seed, root, machines);
        cluster.execute(1, "CREATE TABLE wide (k bigint, s text) DISTRIBUTED BY (k)").unwrap();
        let (struck, mut sent, ids) =
            (cluster.now(), Vec::new(), behind.map(|machine| cluster.transport(machine).me()));
        while cluster.now() < struck + 2 * PROMISED_AVOIDANCE {
            sent.push((cluster.now(), cluster.submit(2, LARGE_WRITE)));
            narrow(&mut cluster, &behind);
            let unwell = cluster.transport(2).health().read(|monitor| monitor.unwell().clone());
            assert!(unwell.keys().all(|node| ids.contains(node)), "{unwell:?} are unwell");
            let are_found = unwell.values().eq(&[Ailment::Stalled(Resource::Link), Ailment::Stalled(Resource::Link)]);
            assert!(are_found || cluster.now() < struck + PROMISED_AVOIDANCE + PROMISED_DELAY, "{unwell:?} are unwell");
        }
        cluster.run_for(PROMISED_DELAY);
        for (sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("no answer since {sent:?}"));
            let story = format!("from {sent:?} to {ended:?}, after a fault at {struck:?}: {outcome:?}");
            assert!(outcome.is_ok() && *ended <= (struck + PROMISED_AVOIDANCE).max(sent) + PROMISED_DELAY, "{story}");
        }
    });
}

/// The sound nodes wake late now and then, as on a busy machine. Their worst wake is as late as the usual one of the node
/// that runs for a millisecond in every 300. The seeds go through the leader and another voter.
#[test]
fn a_node_that_is_starved_among_peers_that_are_sometimes_late_is_left_out() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let (Scene { mut cluster, mut history }, victim) = (Scene::new(seed, root, 5), 1 + seed as usize % 2 * 2);
        let (struck, others, mut sent) =
            (cluster.now() + PROMISED_AVOIDANCE, cluster.machines_but(&[victim]), Vec::new());
        for turn in 0.. {
            let now = cluster.now();
            if now >= struck + 2 * PROMISED_AVOIDANCE {
                break;
            }
            if now >= struck && turn % 2 == 0 {
                let (send, machine) = ([History::read, History::write][sent.len() / 4 % 2], others[sent.len() % 4]);
                sent.push((now, send(&mut history, &mut cluster, machine)));
            }
            let late = others[cluster.random.random_range(0..others.len())];
            cluster.set_paused(victim, now >= struck);
            for is_late in [true, false] {
                cluster.set_paused(late, is_late);
                cluster.run_for(Duration::from_millis(150));
            }
            cluster.set_paused(victim, false);
            cluster.run_for(Duration::from_millis(1));
            let unwell = cluster.transport(2).health().read(|monitor| Vec::from_iter(monitor.unwell().keys().copied()));
            assert!(unwell.iter().all(|node| *node == cluster.transport(victim).me()), "{unwell:?} are unwell");
            assert!(unwell.len() == 1 || now < struck + PROMISED_AVOIDANCE, "it is not unwell");
        }
        cluster.run_for(PROMPT);
        history.check();
        for (sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("no answer since {sent:?}"));
            let story = format!("from {sent:?} to {ended:?}, after a fault at {struck:?}: {outcome:?}");
            assert!(outcome.is_ok() && *ended <= (struck + PROMISED_AVOIDANCE).max(sent + PROMPT), "{story}");
        }
    });
}

/// No stop is long enough for the node to be found silent. The seeds go through the leader and another voter.
#[test]
fn a_node_that_runs_only_between_long_stops_holds_up_nobody_for_long() {
    Runner::new(0..12).expect_no_failure(|seed, root| {
        let (victim, (stop, run)) =
            (1 + seed as usize % 2 * 2, [(2500, 20), (1500, 3), (2500, 100)][seed as usize % 3]);
        let Scene { mut cluster, mut history } = Scene::new(seed, root, 5);
        let (struck, others, mut sent) = (cluster.now(), cluster.machines_but(&[victim]), Vec::new());
        while cluster.now() < struck + 3 * PROMISED_AVOIDANCE {
            cluster.set_paused(victim, true);
            for _ in 0..stop / 500 {
                let (send, machine) = ([History::read, History::write][sent.len() / 4 % 2], others[sent.len() % 4]);
                sent.push((cluster.now(), send(&mut history, &mut cluster, machine)));
                cluster.run_for(Duration::from_millis(500));
            }
            cluster.set_paused(victim, false);
            cluster.run_for(Duration::from_millis(run));
        }
        history.check();
        for (sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("no answer since {sent:?}"));
            let story = format!("from {sent:?} to {ended:?}, after a fault at {struck:?}: {outcome:?}");
            assert!(outcome.is_ok() && *ended <= (struck + PROMISED_AVOIDANCE).max(sent + PROMPT), "{story}");
        }
    });
}

/// Most stops are long enough for its peers to give it up, so it may never hear its verdict. Its clients' first `judged`
/// statements must end, and those that fail must do so in time.
fn hardly_ever_runs(seed: u64, root: &Path, judged: usize) {
    let (Scene { mut cluster, mut history }, victim) = (Scene::new(seed, root, 5), 1 + seed as usize % 2 * 2);
    let (struck, mut sent) = (cluster.now(), Vec::new());
    while cluster.now() < struck + 2 * PROMISED_ERROR {
        if cluster.now() < struck + PROMISED_ERROR {
            sent.extend(
                [History::read, History::write].map(|send| (cluster.now(), send(&mut history, &mut cluster, victim))),
            );
        }
        cluster.set_paused(victim, true);
        let stop = cluster.random.random_range(Duration::from_millis(100)..Duration::from_secs(5));
        cluster.run_for(stop);
        cluster.set_paused(victim, false);
        cluster.run_for(Duration::from_micros(500));
    }
    history.check();
    for (sent, reply) in sent.into_iter().take(judged) {
        let (ended, outcome) = reply.get().unwrap_or_else(|| panic!("no answer since {sent:?}"));
        assert!(
            outcome.is_ok() || *ended - sent <= PROMISED_ERROR,
            "from {sent:?} to {ended:?}, after a fault at {struck:?}: {outcome:?}"
        );
    }
}

#[test]
fn the_statements_that_meet_a_node_as_it_all_but_stops_get_no_late_error() {
    Runner::new(0..6).expect_no_failure(|seed, root| hardly_ever_runs(seed, root, 2));
}

#[test]
fn the_clients_of_a_node_that_hardly_ever_runs_are_answered_in_time() {
    Runner::new(0..6).expect_no_failure(|seed, root| hardly_ever_runs(seed, root, usize::MAX));
}

/// The stops are short, as under a quota. Each node has its own, or all have them together, for a share of the time.
#[test]
fn when_all_nodes_are_stopped_often_none_is_blamed() {
    Runner::new(0..6).expect_no_failure(|seed, root| {
        let Scene { mut cluster, .. } = Scene::new(seed, root, 3);
        let (share, are_together) = ([0.4, 0.7, 0.9][seed as usize % 3], seed / 3 % 2 == 1);
        for _ in 0..1500 {
            let mut is_stopped = cluster.random.random_bool(share);
            for machine in cluster.machines() {
                is_stopped = if are_together { is_stopped } else { cluster.random.random_bool(share) };
                cluster.set_paused(machine, is_stopped);
            }
            cluster.run_for(Duration::from_millis(15));
            assert!(cluster.machines().into_iter().all(|machine| unwell_as_known_to(&cluster, machine).is_empty()));
        }
    });
}

#[test]
fn when_most_nodes_are_starved_none_is_blamed() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let Scene { mut cluster, .. } = Scene::new(seed, root, 5);
        let starved = if seed % 2 == 0 { cluster.machines() } else { vec![3, 4, 5] };
        for _ in 0..60 {
            starve(&mut cluster, &starved);
            assert!(cluster.machines().into_iter().all(|machine| unwell_as_known_to(&cluster, machine).is_empty()));
        }
    });
}
