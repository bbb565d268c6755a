//! How often a statement runs, and on which nodes. On the real clock, a busy machine would add attempts and verdicts of its own.

use std::{path::Path, time::Duration};

use model::Value;

use crate::{
    cluster::{Cluster, PATIENCE},
    runner::Runner,
};

/// A node's usual limit for commits that write no file.
const INLINE_BYTES: usize = 256 << 10;

fn texts(cluster: &mut Cluster, machine: usize, query: &str) -> Vec<String> {
    let text_of = |value| if let Value::Text(text) = value { text } else { panic!("{value:?} is no text") };
    cluster.execute(machine, query).unwrap().concat().into_iter().map(text_of).collect()
}

#[test]
fn only_the_statement_that_meets_a_paused_node_runs_twice() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 4);
        let items = "CREATE TABLE items (order_id bigint, amount bigint) DISTRIBUTED BY (order_id);
            INSERT INTO items SELECT n % 500, n FROM generate_series(0, 999) n";
        cluster.execute(1, items).unwrap();
        cluster.set_paused(4, true);
        for _ in 0..3 {
            assert_eq!(cluster.execute(2, "SELECT count(*) AS paused FROM items").unwrap(), [[Value::Int(1000)]]);
        }
        let sum = "SELECT sum(attempts)::text FROM shardline.queries WHERE query LIKE 'SELECT count(*) AS paused%'";
        let attempts = texts(&mut cluster, 2, sum);
        assert!(attempts == ["3"] || attempts == ["4"], "{attempts:?}");
    });
}

#[test]
fn a_lost_domain_costs_a_query_one_attempt_and_not_one_for_each_node() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_with(seed, root, 12, 0, 3);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").unwrap();
        [3, 6, 9, 12].into_iter().for_each(|machine| cluster.kill(machine));
        assert_eq!(cluster.execute(1, "SELECT sum(n) FROM t").unwrap(), [[Value::Int(500_500)]]);
        let attempts = "SELECT attempts::text FROM shardline.queries WHERE query LIKE 'SELECT sum%'";
        let attempts = texts(&mut cluster, 1, attempts);
        assert!(attempts == ["1"] || attempts == ["2"], "{attempts:?}");
    });
}

/// Stops node 7 during each query, until queries leave it out. Gives the nodes that are not simply up then.
fn troubles_of_a_node_that_runs_between_stops_for(seed: u64, root: &Path, rest: Duration) -> Vec<String> {
    let mut cluster = Cluster::found_inlining(seed, root, 7, INLINE_BYTES);
    cluster.execute(1, "CREATE TABLE a AS SELECT g AS k FROM generate_series(1, 5000) g DISTRIBUTED BY (k)").unwrap();
    let last = "SELECT nodes || '|' || attempts FROM shardline.queries WHERE query = 'SELECT sum(k) FROM a'
        ORDER BY started_at DESC LIMIT 1";
    let is_avoided = |cluster: &mut Cluster| {
        cluster.run_for(rest);
        // Too short a stop for it to be taken for dead.
        cluster.set_paused(7, true);
        let sum = cluster.submit(1, "SELECT sum(k) FROM a");
        cluster.run_for(Duration::from_millis(1200));
        cluster.set_paused(7, false);
        assert_eq!(cluster.await_reply(&sum).unwrap(), [[Value::Int(12_502_500)]]);
        texts(cluster, 1, last) == ["6|1"]
    };
    assert!(!is_avoided(&mut cluster), "once is not enough");
    let end = cluster.now() + PATIENCE;
    while !is_avoided(&mut cluster) {
        assert!(cluster.now() < end, "the slow node is never left out");
    }
    let troubles =
        "SELECT concat_ws('|', node, state, reason) FROM shardline.nodes WHERE state <> 'up' OR reason IS NOT NULL";
    texts(&mut cluster, 1, troubles)
}

const QUARANTINED: &str = "n7|up|it is quarantined, because queries had to wait for it";

#[test]
fn a_node_that_keeps_queries_waiting_has_its_shards_read_elsewhere() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        assert_eq!(troubles_of_a_node_that_runs_between_stops_for(seed, root, Duration::from_secs(1)), [QUARANTINED]);
    });
}

/// Either verdict may come first.
#[test]
fn a_node_that_hardly_runs_between_its_stops_is_left_out_and_not_taken_for_down() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let troubles = troubles_of_a_node_that_runs_between_stops_for(seed, root, Duration::ZERO);
        assert!(troubles == [QUARANTINED] || troubles == ["n7|unwell|it is starved of CPU"], "{troubles:?}");
    });
}
