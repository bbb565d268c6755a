//! Replicas that fail one statement in turn, and are back before the last one fails. That is no outage.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use model::Value;

use crate::{
    cluster::{Cluster, PATIENCE, Reply},
    runner::Runner,
    scenarios::{Scene, holders_of_a_shard},
};

/// Long enough for every node to give up on a silent one.
const ABSENCE: Duration = Duration::from_secs(7);

/// Each round reads every shard.
const ROUNDS: &str = "SET shardline.without = 'all'; WITH RECURSIVE r(n) AS \
    (SELECT 1 UNION SELECT n + 1 FROM r JOIN a ON a.w + n > 0 WHERE n < 70) SELECT count(*) FROM r";

/// The client's node has a slow link, so each attempt outlasts the time between two faults.
struct LongQuery {
    cluster: Cluster,
    holders: Vec<usize>,
    reply: Reply,
    expected: Vec<Vec<Value>>,
}

impl LongQuery {
    fn start(seed: u64, root: &Path) -> Self {
        let mut cluster = Scene::new(seed, root, 9).cluster;
        let holders = holders_of_a_shard(&mut cluster);
        let client = *cluster.machines_but(&holders).last().unwrap();
        let expected = cluster.execute(client, ROUNDS).unwrap();
        cluster.network().late = Some((client, Duration::from_millis(200)));
        let reply = cluster.submit(client, ROUNDS);
        Self { cluster, holders, reply, expected }
    }

    fn works_for_a_while(&mut self) {
        self.cluster.run_for(Duration::from_secs(8));
        assert!(self.reply.get().is_none(), "it ended too soon: {:?}", self.reply.get());
    }

    /// Even seeds pause the machines, and odd ones cut them off.
    fn loses(&mut self, machines: &[usize], seed: u64) {
        self.works_for_a_while();
        match seed % 2 {
            0 => machines.iter().for_each(|&machine| self.cluster.set_paused(machine, true)),
            _ => self.cluster.isolate(machines),
        }
        self.cluster.run_for(ABSENCE);
        machines.iter().for_each(|&machine| self.cluster.set_paused(machine, false));
        self.cluster.heal();
    }

    fn succeeds(mut self) {
        assert_eq!(self.cluster.await_reply(&self.reply).unwrap(), self.expected);
    }
}

#[test]
fn a_long_query_outlives_the_absence_of_each_replica_in_turn() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut query = LongQuery::start(seed, root);
        query.holders.clone().into_iter().for_each(|holder| query.loses(&[holder], seed));
        query.succeeds();
    });
}

#[test]
fn a_long_query_goes_back_to_one_replica_when_the_other_two_leave_together() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut query = LongQuery::start(seed, root);
        let holders = query.holders.clone();
        query.loses(&holders[..1], seed);
        query.works_for_a_while();
        query.cluster.isolate(&holders[1..]);
        query.succeeds();
    });
}

#[test]
fn a_long_query_that_has_outlived_an_outage_outlives_another_fault() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut query = LongQuery::start(seed, root);
        let holders = query.holders.clone();
        holders.iter().for_each(|&holder| query.cluster.kill(holder));
        query.cluster.run_for(2 * ABSENCE);
        holders.iter().for_each(|&holder| query.cluster.start(holder));
        query.loses(&holders[..2], seed);
        query.succeeds();
    });
}

/// Never more than one node is down. Most attempts are too short to count as progress.
#[test]
fn a_long_query_outlives_dozens_of_single_deaths() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut query = LongQuery::start(seed, root);
        for holder in query.holders.repeat(10) {
            query.cluster.run_for(Duration::from_millis([500, 3000][seed as usize % 2]));
            assert!(query.reply.get().is_none(), "it ended too soon: {:?}", query.reply.get());
            query.cluster.kill(holder);
            query.cluster.start(holder);
            assert!(query.cluster.run_until(PATIENCE, |cluster| cluster.is_up(holder)));
        }
        query.succeeds();
    });
}

/// It is held back after the third death of each burst, and the calm that follows must not be held against it.
#[test]
fn a_long_query_outlives_bursts_of_deaths_with_calm_between_them() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut query = LongQuery::start(seed, root);
        for (turn, holder) in query.holders.repeat(5).into_iter().enumerate() {
            query.cluster.run_for(Duration::from_secs(if turn % 3 == 0 { [14, 18][seed as usize % 2] } else { 1 }));
            assert!(query.reply.get().is_none(), "it ended too soon: {:?}", query.reply.get());
            query.cluster.kill(holder);
            query.cluster.start(holder);
            assert!(query.cluster.run_until(PATIENCE, |cluster| cluster.is_up(holder)));
        }
        query.succeeds();
    });
}

#[test]
fn a_long_query_outlives_the_replacement_of_each_replica_in_turn() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut query = LongQuery::start(seed, root);
        for holder in query.holders.clone() {
            query.works_for_a_while();
            query.cluster.kill(holder);
            query.cluster.wipe(holder);
            query.cluster.start(holder);
            assert!(query.cluster.run_until(PATIENCE, |cluster| cluster.is_up(holder)));
        }
        query.succeeds();
    });
}

#[test]
fn a_long_query_leaves_a_stopping_node_within_seconds() {
    Runner::new(0..3).expect_no_failure(|seed, root| {
        let mut query = LongQuery::start(seed, root);
        let (holder, is_idle) = (query.holders[seed as usize % 3], Arc::new(OnceLock::new()));
        query.cluster.run_for(Duration::from_secs(3));
        query.cluster.give_notice(holder);
        query.cluster.run_for(timeouts::PROMISED_DELAY);
        let seen = is_idle.clone();
        query.cluster.spawn_on(holder, async move |node| seen.set(!node.is_busy()).unwrap());
        query.cluster.run_for(Duration::from_millis(10));
        assert_eq!((is_idle.get(), query.reply.get().is_some()), (Some(&true), false));
        query.cluster.kill(holder);
        query.succeeds();
    });
}
