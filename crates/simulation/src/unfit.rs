//! Nodes that answer pings and are of no use: one that is starved of CPU, and one whose link loses large packets.

use std::{path::Path, time::Duration};

use health::{Ailment, Resource};
use model::SqlState;
use rand::Rng;
use timeouts::{PROMISED_AVOIDANCE, PROMISED_ERROR};

use crate::{
    cluster::Cluster,
    history::History,
    hung_disks::troubles,
    known_bug,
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

/// They are as the nodes of one real machine, which still pass large packets to each other.
#[test]
fn nodes_behind_one_link_that_loses_large_packets_are_found_unwell() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let Scene { mut cluster, .. } = Scene::new(seed, root, 7);
        cluster.execute(1, "CREATE TABLE wide (k bigint, s text) DISTRIBUTED BY (k)").unwrap();
        let struck = cluster.now();
        while cluster.now() < struck + 2 * PROMISED_AVOIDANCE {
            cluster.submit(2, LARGE_WRITE);
            narrow(&mut cluster, &[6, 7]);
        }
        let unwell = unwell_as_known_to(&cluster, 2);
        let are_found = unwell == [Ailment::Stalled(Resource::Link), Ailment::Stalled(Resource::Link)];
        known_bug::shows("nodes behind one link that loses large packets are found unwell", are_found);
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
