//! Commits that meet hung disks or a lost failure domain, and when their answers come.

use std::time::Duration;

use model::{SqlState, Value};
use timeouts::{PROMISED_AVOIDANCE, PROMISED_DELAY, PROMISED_ERROR};

use crate::{cluster::Cluster, history::History, known_bug, runner::Runner};

/// Its shards have moved to a new node, whose slow link stands for a slow machine.
#[test]
fn a_commit_that_has_long_been_copying_when_most_disks_hang_gets_its_error_in_time() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 200) n").unwrap();
        cluster.holds_commits.send_replace(true);
        let inserts = "INSERT INTO t SELECT n FROM generate_series(1, 200) n;".repeat(20);
        let commit = cluster.submit(2, &format!("BEGIN; {inserts} COMMIT"));
        cluster.run_for(PROMISED_DELAY);
        let new = cluster.add_machine();
        cluster.join(new, [1]);
        cluster.run_for(2 * PROMISED_AVOIDANCE);

        let sent = cluster.now();
        cluster.network().late = Some((new, Duration::from_millis(300)));
        cluster.holds_commits.send_replace(false);
        cluster.run_for(Duration::from_secs(14));
        assert!(commit.get().is_none(), "it ended too soon: {:?}", commit.get());
        (3..=new).for_each(|machine| cluster.set_disk_hung(machine, true));
        cluster.run_for(PROMISED_ERROR);
        let (ended, outcome) = commit.get().expect("it still waits");
        assert!(outcome.is_err());
        cluster.note(format_args!("it took {:.2?}", *ended - sent));
        known_bug::shows(
            "a commit hears of hung disks within 30 seconds of its sending",
            *ended - sent <= PROMISED_ERROR,
        );
    });
}

/// The domain that is cut off has the leader.
#[test]
fn commits_wait_no_longer_for_a_failure_domain_than_for_a_node() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let (mut cluster, domain) = (Cluster::found_with(seed, root, 9, 0, 3), [1, 4, 7]);
        let mut history = History::start(&mut cluster);
        cluster.run_for(PROMISED_DELAY);
        let (others, mut writes) = (cluster.machines_but(&domain), Vec::new());
        for turn in 0..20 {
            writes.push((cluster.now(), history.write(&mut cluster, others[turn % others.len()])));
            cluster.run_for(Duration::from_millis(if turn == 0 { 5 } else { 200 }));
            cluster.isolate(&domain);
        }
        let mut longest = Duration::ZERO;
        for (sent, reply) in writes {
            cluster.await_reply(&reply).unwrap();
            longest = longest.max(reply.get().unwrap().0 - sent);
        }
        cluster.note(format_args!("the longest wait was {longest:.2?}"));
        known_bug::may_show("commits wait at most 5 seconds for a failure domain", longest <= PROMISED_DELAY);
    });
}

/// Another transaction has deleted a row between its own, or one of them. The seeds go through the nodes that do not lead.
#[test]
fn other_nodes_compare_deletions_for_a_commit_whose_own_disk_hangs() {
    Runner::new(0..8).expect_no_failure(|seed, root| {
        let (mut cluster, victim) = (Cluster::found(0, root, 5), 2 + seed as usize % 4);
        let (theirs, state, rows) =
            [(500, None, 997), (900, Some(SqlState::SERIALIZATION_FAILURE), 999)][seed as usize / 4 % 2];
        cluster.execute(1, "CREATE TABLE t AS SELECT 1 AS k, n FROM generate_series(1, 1000) n").unwrap();
        cluster.holds_commits.send_replace(true);
        let commit = cluster.submit(victim, "BEGIN; DELETE FROM t WHERE n IN (1, 900); COMMIT");
        cluster.run_for(Duration::from_secs(2));
        cluster.execute(1, &format!("DELETE FROM t WHERE n = {theirs}")).unwrap();

        cluster.set_disk_hung(victim, true);
        cluster.holds_commits.send_replace(false);
        cluster.run_for(PROMISED_AVOIDANCE);
        assert_eq!(commit.get().expect("it still waits").1.as_ref().err().map(|error| error.state), state);
        assert_eq!(cluster.execute(1, "SELECT count(*) FROM t").unwrap(), [[Value::Int(rows)]]);
    });
}

/// The seeds go through the clients, and the moments of the write at which the leader's domain is cut off.
#[test]
fn a_commit_that_is_under_way_waits_no_longer_for_a_failure_domain_than_for_a_node() {
    Runner::new(0..48).expect_no_failure(|seed, root| {
        let (mut cluster, domain) = (Cluster::found_with(seed, root, 9, 0, 3), [1, 4, 7]);
        let mut history = History::start(&mut cluster);
        cluster.run_for(PROMISED_DELAY);
        let client = cluster.machines_but(&domain)[seed as usize % 6];
        let (sent, reply) = (cluster.now(), history.write(&mut cluster, client));
        cluster.run_for(Duration::from_millis(seed / 6 % 8 * 5));
        cluster.isolate(&domain);
        cluster.await_reply(&reply).unwrap();
        let waited = reply.get().unwrap().0 - sent;
        assert!(waited <= PROMISED_DELAY, "{waited:?}");
    });
}
