//! One fault at a time, with what the client may expect of it. Time is virtual, so waits can be asserted exactly.

use std::{path::Path, time::Duration};

use model::{Result, SqlState, Value};
use rand::Rng;

use crate::{
    cluster::{Cluster, PATIENCE, Reply},
    history::History,
    runner::Runner,
};

/// What the failure of one node may add to any statement.
const LONGEST_DELAY: Duration = Duration::from_secs(5);

/// A statement that takes this long has waited for a node that is gone.
pub const PROMPT: Duration = Duration::from_secs(1);

/// An error that says what is missing comes within this.
const LONGEST_REFUSAL: Duration = Duration::from_secs(30);

/// What real machines may add to that.
const SLACK: Duration = Duration::from_secs(3);

type Send = fn(&mut History, &mut Cluster, usize) -> Reply;

pub struct Scene {
    pub cluster: Cluster,
    pub history: History,
}

impl Scene {
    /// Node 1 leads the catalog, and every shard has rows.
    pub fn new(seed: u64, root: &Path, machines: usize) -> Self {
        Self::on(Cluster::found(seed, root, machines))
    }

    fn on(mut cluster: Cluster) -> Self {
        let history = History::start(&mut cluster);
        let mut scene = Self { cluster, history };
        (0..12).for_each(|_| scene.succeeds(History::write, 1));
        let phase = scene.cluster.random.random_range(Duration::from_secs(2)..Duration::from_secs(4));
        scene.cluster.run_for(phase);
        scene
    }

    fn outcome(&mut self, send: Send, machine: usize) -> (Duration, Result<()>) {
        let (sent, reply) = (self.cluster.now(), send(&mut self.history, &mut self.cluster, machine));
        assert!(self.cluster.run_until(PATIENCE, |_| reply.get().is_some()), "n{machine} never answered");
        self.cluster.run_for(Duration::from_micros(1));
        self.history.check();
        let (ended, outcome) = reply.get().unwrap().clone();
        (ended - sent, outcome.map(drop))
    }

    pub fn succeeds(&mut self, send: Send, machine: usize) {
        self.outcome(send, machine).1.unwrap();
    }

    fn is_refused(&mut self, send: Send, machine: usize, naming: &str) {
        let (wait, outcome) = self.outcome(send, machine);
        let error = outcome.unwrap_err();
        assert!(error.state == SqlState::NODE_UNAVAILABLE && error.message.contains(naming), "{error:?}");
        assert!(wait <= LONGEST_REFUSAL, "the error took {wait:?}");
    }

    pub fn all_serve(&mut self) {
        self.cluster.await_all_up();
        for machine in self.cluster.machines() {
            if self.cluster.is_running(machine) {
                self.succeeds(History::write, machine);
                self.succeeds(History::read, machine);
            }
        }
    }

    /// Clients of the other nodes send statements from just before the fault until well after it.
    fn only_delays(mut self, victim: usize, fault: fn(&mut Cluster, usize)) {
        self.only_delays_clients_of(&self.cluster.machines_but(&[victim]), |cluster| fault(cluster, victim));
    }

    pub fn only_delays_clients_of(&mut self, healthy: &[usize], fault: impl Fn(&mut Cluster)) {
        let (first, mut struck) = (self.history.operations.len(), Duration::ZERO);
        for turn in 0..80 {
            let send = if self.cluster.random.random_bool(0.3) { History::write } else { History::read };
            send(&mut self.history, &mut self.cluster, healthy[turn % healthy.len()]);
            if turn == 0 {
                let head_start = self.cluster.random.random_range(Duration::ZERO..Duration::from_millis(20));
                self.cluster.run_for(head_start);
                fault(&mut self.cluster);
                struck = self.cluster.now();
            }
            self.cluster.run_for(Duration::from_millis(if turn < 50 { 150 } else { 1100 }));
        }
        self.cluster.run_for(LONGEST_DELAY);
        self.history.check();
        let mut longest = (Duration::ZERO, Duration::ZERO);
        for operation in &self.history.operations[first..] {
            let Some((ended, Ok(_))) = operation.reply.get() else {
                panic!("{operation}: {:?}", operation.reply.get())
            };
            let is_late = operation.sent > struck + LONGEST_DELAY;
            let slot = if is_late { &mut longest.1 } else { &mut longest.0 };
            *slot = (*ended - operation.sent).max(*slot);
        }
        self.cluster.note(format_args!("the longest wait was {:.2?}, and later {:.2?}", longest.0, longest.1));
        assert!(longest.0 <= LONGEST_DELAY && longest.1 < PROMPT, "the fault cost {longest:.2?}");
    }
}

/// The seeds go through the leader, another voter, and (of six) a node that may not vote.
fn one_node_fails(seed: u64, root: &Path, fault: fn(&mut Cluster, usize)) {
    let (machines, victim) = [(3, 1), (6, 1), (3, 2), (6, 6)][seed as usize % 4];
    Scene::new(seed, root, machines).only_delays(victim, fault);
}

#[test]
fn a_killed_node_costs_a_short_delay() {
    Runner::new(0..4).expect_no_failure(|seed, root| one_node_fails(seed, root, Cluster::kill));
}

#[test]
fn a_node_without_power_costs_a_short_delay() {
    Runner::new(0..4).expect_no_failure(|seed, root| one_node_fails(seed, root, Cluster::cut_power));
}

#[test]
fn a_paused_node_costs_a_short_delay() {
    Runner::new(0..4).expect_no_failure(|seed, root| one_node_fails(seed, root, |c, node| c.set_paused(node, true)));
}

#[test]
fn a_node_that_cannot_send_costs_a_short_delay() {
    let fault = |seed, root: &Path| one_node_fails(seed, root, |c, node| c.cut(&[node], &c.machines()));
    Runner::new(0..4).expect_no_failure(fault);
}

#[test]
fn a_node_that_cannot_hear_costs_a_short_delay() {
    let fault = |seed, root: &Path| one_node_fails(seed, root, |c, node| c.cut(&c.machines(), &[node]));
    Runner::new(0..8).expect_no_failure(fault);
    // In this one a statement once waited for its ticket until the deaf leader hung up.
    Runner::new(89..90).expect_no_failure(fault);
}

#[test]
fn a_node_on_a_crowded_link_costs_a_short_delay() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let victim = [2, 6][seed as usize % 2];
        Scene::new(seed, root, 6).only_delays(victim, |cluster, node| cluster.network().crowded = Some(node));
    });
}

#[test]
fn a_crowded_link_is_left_out_until_it_is_good_again() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 6);
        let nodes_used_after = |scene: &mut Scene, seconds| {
            scene.cluster.run_for(Duration::from_secs(seconds));
            scene.succeeds(History::read, 1);
            let last = "SELECT nodes FROM shardline.queries WHERE nodes > 1 ORDER BY started_at DESC LIMIT 1";
            scene.cluster.execute(1, last).unwrap().remove(0)
        };
        scene.cluster.network().crowded = Some(6);
        for machine in (1..=5).cycle().take(20) {
            scene.history.read(&mut scene.cluster, machine);
            scene.cluster.run_for(Duration::from_millis(150));
        }
        assert_eq!(nodes_used_after(&mut scene, 90), [Value::Int(5)]);
        scene.cluster.network().crowded = None;
        assert_eq!(nodes_used_after(&mut scene, 30), [Value::Int(6)]);
    });
}

#[test]
fn the_minority_side_says_so_and_serves_nothing_stale() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 5);
        let minority = if seed % 2 == 0 { [1, 2] } else { [4, 5] };
        scene.cluster.isolate(&minority);
        scene.is_refused(History::read, minority[0], "catalog");
        scene.is_refused(History::write, minority[1], "catalog");
        scene.succeeds(History::read, 3);
        scene.cluster.heal();
        scene.all_serve();
    });
}

/// With two replicas on the last of nine nodes, the voters keep their majority without them.
pub fn holders_of_a_shard(cluster: &mut Cluster) -> Vec<usize> {
    let holders = "SELECT substr(node, 2)::int FROM shardline.shards WHERE shard = (SELECT max(shard) FROM \
        (SELECT shard FROM shardline.shards WHERE node > 'n5' GROUP BY shard HAVING count(*) > 1) s)";
    let number = |row: Vec<Value>| if let Value::Int(number) = row[0] { number as usize } else { panic!() };
    cluster.execute(1, holders).unwrap().into_iter().map(number).collect()
}

#[test]
fn a_shard_without_a_reachable_replica_is_named() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 9);
        let lost = holders_of_a_shard(&mut scene.cluster);
        match seed % 2 {
            0 => lost.iter().for_each(|&machine| scene.cluster.kill(machine)),
            _ => scene.cluster.isolate(&lost),
        }
        let client = scene.cluster.machines_but(&lost)[0];
        scene.is_refused(History::read, client, "no reachable replica");
        scene.cluster.heal();
        lost.iter().for_each(|&machine| scene.cluster.start(machine));
        scene.all_serve();
    });
}

/// The client's node has a slow link, so each attempt outlasts the time between two restarts.
#[test]
fn a_long_query_outlives_the_restart_of_each_replica_in_turn() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Scene::new(seed, root, 9).cluster;
        let holders = holders_of_a_shard(&mut cluster);
        let client = *cluster.machines_but(&holders).last().unwrap();
        let join = |input, _| format!("(SELECT max(t.w) AS w FROM {input} s JOIN a t ON t.w = s.w GROUP BY t.k)");
        let joins = (0..6).fold("a".to_owned(), join);
        let query = format!(
            "SET shardline.without = 'all'; SET shardline.join_strategy = 'shuffle'; SELECT count(*) FROM {joins} s"
        );
        let expected = cluster.execute(client, &query).unwrap();
        cluster.network().late = Some((client, Duration::from_millis(900)));
        let reply = cluster.submit(client, &query);
        for holder in holders {
            cluster.run_for(Duration::from_secs(8));
            assert!(reply.get().is_none(), "it ended too soon: {:?}", reply.get());
            cluster.kill(holder);
            cluster.start(holder);
        }
        assert_eq!(cluster.await_reply(&reply).unwrap(), expected);
    });
}

#[test]
fn a_copy_and_an_analyze_name_a_shard_without_a_reachable_replica_as_soon() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let mut cluster = Scene::new(seed, root, 9).cluster;
        let lost = holders_of_a_shard(&mut cluster);
        cluster.isolate(&lost);
        let copy = "SELECT i::bigint, i::bigint AS k FROM generate_series(1, 1000) i; COPY a FROM STDIN";
        let (client, sent) = (cluster.machines_but(&lost)[0], cluster.now());
        let error = cluster.execute(client, [copy, "ANALYZE a"][seed as usize % 2]).unwrap_err();
        assert!(
            error.state == SqlState::NODE_UNAVAILABLE && error.message.contains("no reachable replica"),
            "{error:?}"
        );
        assert!(cluster.now() - sent <= LONGEST_REFUSAL, "the error took {:?}", cluster.now() - sent);
    });
}

/// Each statement that has a ticket keeps it while it tries other replicas, and the rest wait behind those.
#[test]
fn statements_in_the_queue_hear_of_a_shard_without_a_reachable_replica_as_soon() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        // A shard without files would be made anew on other nodes, and a COPY that began after that would rightly succeed.
        let mut cluster = Scene::on(Cluster::found_without_repair(seed, root, 9)).cluster;
        let lost = holders_of_a_shard(&mut cluster);
        match seed % 2 {
            0 => lost.iter().for_each(|&machine| cluster.kill(machine)),
            _ => cluster.isolate(&lost),
        }
        let copy = "SELECT i::bigint, i::bigint AS k FROM generate_series(1, 1000) i; COPY a FROM STDIN";
        let (clients, mut replies) = (cluster.machines_but(&lost), Vec::new());
        for turn in 0..100 {
            let text = [copy, "ANALYZE a"].into_iter().nth(turn % 7).unwrap_or("SELECT sum(w) FROM a");
            replies.push(cluster.submit(clients[turn % clients.len()], text));
            cluster.run_for(Duration::from_millis(100));
        }
        for reply in replies {
            let error = cluster.await_reply(&reply).unwrap_err();
            assert!(error.message.contains("no reachable replica"), "{error:?}");
        }
        // A COPY's own time, without that of the query which makes its rows.
        let times = "SELECT count(*), (1000 * max(seconds))::int FROM shardline.queries WHERE state = 'failed'";
        let [Value::Int(100), Value::Int(millis)] = cluster.execute(clients[0], times).unwrap()[0][..] else {
            panic!()
        };
        let longest = Duration::from_millis(millis as u64);
        cluster.note(format_args!("the last error took {longest:.1?}"));
        assert!(longest <= LONGEST_REFUSAL - SLACK, "an error took {longest:?}");
    });
}

/// The holders are given up while the queue empties, so the last statements may find the shard on other nodes.
#[test]
fn statements_in_the_queue_lose_no_row_while_all_holders_of_a_shard_are_given_up() {
    Runner::new(2..3).expect_no_failure(|seed, root| {
        let mut cluster = Scene::new(seed, root, 9).cluster;
        let lost = holders_of_a_shard(&mut cluster);
        let (clients, mut replies) = (cluster.machines_but(&lost), Vec::new());
        let Value::Int(mut rows) = cluster.execute(1, "SELECT count(*) FROM a").unwrap()[0][0] else { panic!() };
        lost.iter().for_each(|&machine| cluster.kill(machine));
        let copy = "SELECT i::bigint, i::bigint AS k FROM generate_series(1, 1000) i; COPY a FROM STDIN";
        for turn in 0..100 {
            let text = [copy, "ANALYZE a"].into_iter().nth(turn % 7).unwrap_or("SELECT sum(w) FROM a");
            replies.push((text, cluster.submit(clients[turn % clients.len()], text)));
            cluster.run_for(Duration::from_millis(100));
        }
        for (text, reply) in replies {
            match cluster.await_reply(&reply) {
                Ok(_) => rows += if text == copy { 1000 } else { 0 },
                Err(error) => assert!(error.message.contains("no reachable replica"), "{error:?}"),
            }
        }
        lost.iter().for_each(|&machine| cluster.start(machine));
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(cluster.execute(clients[0], "SELECT count(*) FROM a").unwrap(), [[Value::Int(rows)]]);
    });
}

#[test]
fn the_whole_cluster_restarts_with_one_disk_empty_or_old() {
    Runner::new(0..12).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, [2, 3, 5][seed as usize % 3]);
        let forgetful = 1 + seed as usize / 6 % 2;
        let old = scene.cluster.copy_disk(forgetful);
        scene.all_serve();
        scene.cluster.machines().into_iter().for_each(|machine| scene.cluster.cut_power(machine));
        match seed % 2 {
            0 => scene.cluster.wipe(forgetful),
            _ => scene.cluster.restore_disk(forgetful, &old),
        }
        scene.cluster.machines().into_iter().for_each(|machine| scene.cluster.start(machine));
        scene.all_serve();
    });
}

/// Only the leader and one other voter have a write. That voter forgets it, and meets the voter that never had it.
#[test]
fn a_voter_that_forgot_and_one_that_lags_wait_for_the_one_that_knows() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 3);
        let old = scene.cluster.copy_disk(2);
        scene.cluster.isolate(&[3]);
        scene.succeeds(History::write, 1);
        [1, 2].into_iter().for_each(|machine| scene.cluster.cut_power(machine));
        match seed % 2 {
            0 => scene.cluster.wipe(2),
            _ => scene.cluster.restore_disk(2, &old),
        }
        scene.cluster.heal();
        scene.cluster.start(2);
        scene.is_refused(History::read, 3, "catalog");
        scene.cluster.start(1);
        scene.all_serve();
    });
}

#[test]
fn two_empty_disks_of_three_never_outvote_the_third() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 3);
        scene.cluster.isolate(&[3]);
        scene.succeeds(History::write, 1);
        for machine in [1, 2] {
            scene.cluster.cut_power(machine);
            scene.cluster.wipe(machine);
            scene.cluster.start(machine);
        }
        scene.cluster.heal();
        scene.cluster.run_for(PATIENCE);
        scene.is_refused(History::read, 3, "catalog");
    });
}

/// The leader has one acknowledgment of a commit, from a voter that then forgets it. It gets a second only after that
/// voter has asked the others, who did not have the entry yet.
#[test]
fn a_forgotten_acknowledgment_is_not_counted_towards_a_commit() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 5);
        let Scene { cluster, history } = &mut scene;
        let old = cluster.copy_disk(2);
        cluster.holds_commits.send_replace(true);
        history.write(cluster, 1);
        cluster.run_for(Duration::from_millis(100));
        cluster.isolate(&[1, 2]);
        cluster.holds_commits.send_replace(false);
        cluster.run_for(Duration::from_millis(20));

        cluster.heal();
        cluster.isolate(&[1]);
        cluster.cut_power(2);
        cluster.restore_disk(2, &old);
        cluster.join(2, []);
        cluster.run_for(Duration::from_millis(1200));
        cluster.heal();
        cluster.isolate(&[1, 3]);
        cluster.run_for(Duration::from_secs(5));

        [1, 3].into_iter().for_each(|machine| cluster.cut_power(machine));
        let _ = scene.outcome(History::read, 4);
        scene.cluster.heal();
        [1, 3].into_iter().for_each(|machine| scene.cluster.start(machine));
        scene.all_serve();
    });
}

#[test]
fn the_cluster_restarts_without_its_leader() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 5);
        // Some of the others may stay up.
        let restarted = 2..=5 - seed as usize % 4;
        (1..=*restarted.end()).for_each(|machine| scene.cluster.cut_power(machine));
        restarted.clone().for_each(|machine| scene.cluster.start(machine));
        // Two that restart may both be on old disks, and the leader alone have a commit.
        if restarted.count() > 1 {
            assert!(!scene.cluster.run_until(LONGEST_REFUSAL, |cluster| cluster.is_up(2)), "it did not wait");
            scene.cluster.write_off(2, 1);
        }
        scene.all_serve();
    });
}

#[test]
fn a_voter_that_the_log_has_left_behind_loses_power_while_it_takes_the_state() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 3);
        scene.cluster.cut_power(3);
        scene.succeeds(History::write, 1);
        scene.cluster.execute(1, &"CREATE OR REPLACE VIEW v AS SELECT 1;".repeat(1100)).unwrap();
        for millis in (10..1500).step_by(150) {
            scene.cluster.start(3);
            scene.cluster.run_for(Duration::from_millis(millis));
            scene.cluster.cut_power(3);
        }
        scene.cluster.start(3);
        scene.all_serve();
        scene.cluster.cut_power(1);
        scene.all_serve();
    });
}

#[test]
fn the_others_restart_before_a_wiped_voter_has_been_replaced() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 3);
        scene.cluster.cut_power(3);
        scene.cluster.wipe(3);
        scene.cluster.start(3);
        // It has its new id by now, and no vote yet.
        scene.cluster.run_for(Duration::from_millis(15 + 5 * seed));
        scene.cluster.machines().into_iter().for_each(|machine| scene.cluster.cut_power(machine));
        scene.cluster.machines().into_iter().for_each(|machine| scene.cluster.start(machine));
        scene.all_serve();
    });
}
