//! A large part of the cluster is cut off from the voters, so that some shards have no replica left, and then comes back.

use std::{path::Path, time::Duration};

use model::Value;
use timeouts::{PROMISED_DELAY, PROMISED_ERROR, RETURN_PROBE};

use crate::{cluster::Cluster, history::History, known_bug, runner::Runner, scenarios::PROMPT};

const MACHINES: usize = 24;
const CUT_OFF: usize = 12;

const STEP: Duration = Duration::from_millis(500);

struct Cut {
    cluster: Cluster,
    history: History,
    near: Vec<usize>,
    far: Vec<usize>,
}

impl Cut {
    /// All nodes have talked to each other, and the cut has just begun.
    fn new(seed: u64, root: &Path) -> Self {
        let mut cluster = Cluster::found_without_repair(seed, root, MACHINES);
        let history = History::start(&mut cluster);
        cluster.run_for(PROMISED_DELAY);
        let others = format!("SELECT id FROM shardline.nodes WHERE NOT is_voter ORDER BY id DESC LIMIT {CUT_OFF}");
        let ids = cluster.execute(1, &others).unwrap().concat().into_iter();
        let ids = ids.map(|id| if let Value::Int(id) = id { model::NodeId(id as u32) } else { panic!("{id:?}") });
        let far = cluster.machines_with_ids(&Vec::from_iter(ids));
        let mut cut = Self { near: cluster.machines_but(&far), far, cluster, history };
        cut.cluster.execute(1, "CREATE TABLE t AS SELECT n, n % 1000 AS k FROM generate_series(1, 5000) n").unwrap();
        for machine in cut.cluster.machines() {
            cut.cluster.execute(machine, &shuffle("earlier")).unwrap();
        }
        cut.cluster.isolate(&cut.far);
        cut
    }

    /// Forty seconds with clients on the voters' side.
    fn last(mut self) -> Self {
        for turn in 0..80 {
            let machine = self.near[turn % self.near.len()];
            self.history.read(&mut self.cluster, machine);
            self.cluster.submit(machine, &shuffle("meanwhile"));
            self.cluster.run_for(STEP);
        }
        self
    }

    /// The most that a statement with this label has needed.
    fn most_attempts(&mut self, label: &str) -> i64 {
        let query = format!(
            "SELECT max(attempts)::bigint FROM shardline.queries WHERE query LIKE 'SELECT count(*) AS {label} %'"
        );
        let answers =
            self.cluster.machines().into_iter().flat_map(|it| self.cluster.execute(it, &query).unwrap().concat());
        answers.filter_map(|most| if let Value::Int(most) = most { Some(most) } else { None }).max().unwrap()
    }

    /// Whatever still waits gets its answer, and nothing of the cut is left for later statements to meet.
    fn recovers(mut self) {
        let healed = self.cluster.now();
        self.cluster.run_for(PROMISED_DELAY);
        for operation in &self.history.operations {
            let (ended, outcome) = operation.reply.get().unwrap_or_else(|| panic!("{operation} still waits"));
            let is_excused = |error: &model::Error| {
                *ended <= healed + RETURN_PROBE && error.message.contains("no reachable replica")
            };
            assert!(outcome.as_ref().err().is_none_or(is_excused), "{operation}, at {ended:?}: {outcome:?}");
        }
        let not_up = "SELECT node, reason FROM shardline.nodes WHERE state <> 'up' OR reason LIKE '%link%'";
        assert_eq!(self.cluster.execute(1, not_up).unwrap(), Vec::<Vec<Value>>::new());
        let (began, mut sent) = (self.cluster.now(), Vec::new());
        for machine in self.cluster.machines().into_iter().cycle().take(2 * MACHINES) {
            sent.push((self.cluster.now(), self.cluster.submit(machine, &shuffle("later"))));
            self.cluster.run_for(STEP);
        }
        self.cluster.run_for(PROMISED_ERROR);
        for (sent, reply) in sent {
            let (ended, outcome) = reply.get().unwrap();
            assert!(outcome.is_ok() && *ended - sent < PROMPT, "{:?} after {began:?}: {outcome:?}", (sent, ended));
        }
        assert_eq!(self.most_attempts("later"), 1);
        // One that meets the cut, one that finds a shard without a replica, and one once that is back.
        known_bug::may_show("three attempts take a statement across a large cut", self.most_attempts("meanwhile") <= 3);
        self.history.check();
    }
}

/// Every node sends rows to every other.
fn shuffle(label: &str) -> String {
    format!("SELECT count(*) AS {label} FROM t one JOIN t other ON one.k + 1 = other.k")
}

#[test]
fn a_statement_that_waits_for_a_replica_makes_no_further_attempts() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cut = Cut::new(seed, root);
        cut.cluster.run_for(PROMISED_ERROR);
        let error = cut.cluster.execute(cut.near[1], &shuffle("alone")).unwrap_err();
        assert!(error.message.contains("no reachable replica"), "{error:?}");
        cut.cluster.heal();
        cut.cluster.await_all_up();
        assert_eq!(cut.most_attempts("alone"), 1);
    });
}

#[test]
fn statements_go_on_when_a_large_cut_heals_and_later_ones_meet_no_dead_connection() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cut = Cut::new(seed, root).last();
        cut.cluster.heal();
        cut.recovers();
    });
}

/// The machines of the far side get each of their links back at another moment, within two seconds.
#[test]
fn links_that_return_one_by_one_after_a_large_cut_are_not_gone_around() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cut = Cut::new(seed, root).last();
        for round in 0..4 {
            cut.cluster.network().cuts.retain(|(one, other)| (one + other) % 4 > round);
            cut.cluster.run_for(if round < 3 { 4 * STEP / 3 } else { Duration::ZERO });
        }
        let ends = cut.near.iter().flat_map(|&near| cut.far.iter().flat_map(move |&far| [(near, far), (far, near)]));
        for _ in 0..4 {
            for (one, other) in ends.clone() {
                let peer = cut.cluster.transport(other).me();
                assert!(!cut.cluster.transport(one).has_detour_to(peer), "n{one} goes around its link to n{other}");
            }
            cut.cluster.run_for(STEP);
        }
    });
}

#[test]
fn a_query_that_has_waited_for_its_ticket_goes_by_the_verdicts_of_that_time() {
    const QUERY: &str = "SELECT max(n) FROM t";
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 3000) n; ANALYZE").unwrap();
        cluster.run_for(PROMISED_DELAY);
        // The first queries wait for this node, for less time than it takes to find it silent, and the others for their tickets.
        cluster.set_paused(4, true);
        let heavy = format!("SET shardline.reuse = off; SET shardline.size_scale = 1000000; {QUERY}");
        let replies = [(); 24].map(|()| cluster.submit(1, &heavy));
        cluster.run_for(STEP);
        cluster.kill(5);
        // It is short, and so passes them. It has the leader find the node down.
        cluster.submit(2, "SELECT min(n) FROM t");
        cluster.run_for(4 * STEP);
        cluster.set_paused(4, false);
        replies.iter().for_each(|reply| assert_eq!(cluster.await_reply(reply).unwrap(), [[Value::Int(3000)]]));
        let spared = format!("SELECT 1 FROM shardline.queries WHERE query = '{QUERY}' AND attempts = 1 AND nodes = 4");
        assert!(!cluster.execute(1, &spared).unwrap().is_empty(), "each has had to meet the dead node");
    });
}
