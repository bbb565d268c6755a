//! How often a statement runs, and on which nodes. On the real clock, a busy machine would add attempts and verdicts of its own.

use std::{
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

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

#[test]
fn upserts_of_one_hot_key_need_few_tries_however_many_they_are() {
    const CLIENTS: usize = 150;
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_inlining(seed, root, 3, INLINE_BYTES);
        cluster.execute(1, "CREATE TABLE hits (page int PRIMARY KEY, n bigint)").unwrap();
        let all_tries = Arc::new(Mutex::new(Vec::new()));
        for client in 0..CLIENTS {
            let all_tries = all_tries.clone();
            cluster.spawn_on(1 + client % 3, async move |engine| {
                let mut session = engine.session("simulation", "simulation");
                let upsert = "INSERT INTO hits VALUES (1, 1) ON CONFLICT (page) DO UPDATE SET n = hits.n + 1";
                let (upsert, mut retries, mut tries) = (sql::parse(upsert).unwrap(), session.retries().unwrap(), 1);
                while let Err(error) = session.execute(&upsert[0], &[]).await.map(drop) {
                    session.before_retry(&mut retries, error).await.unwrap();
                    tries += 1;
                }
                all_tries.lock().unwrap().push(tries);
            });
        }
        assert!(cluster.run_until(timeouts::STALL_LIMIT, |_| all_tries.lock().unwrap().len() == CLIENTS));
        let tries = all_tries.lock().unwrap().iter().sum::<usize>();
        assert!(tries <= 5 * CLIENTS, "{tries} tries");
        assert_eq!(texts(&mut cluster, 1, "SELECT n::text FROM hits"), [CLIENTS.to_string()]);
    });
}

/// Only on so many nodes can a query be heavy and still run within a replica group.
#[test]
fn queries_that_leave_their_replica_groups_wait_for_tickets_of_all_nodes() {
    const QUERY: &str = "SELECT max(n) FROM t";
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found_with(seed, root, 48, 0, 12);
        cluster.execute(1, "CREATE TABLE t AS SELECT n FROM generate_series(1, 3000) n; ANALYZE").unwrap();
        let sized = |scale| format!("SET shardline.reuse = off; SET shardline.size_scale = {scale}");
        let scales = Vec::from_iter((1..=1000).map(|step| step * 100));
        let in_a_group = scales.partition_point(|&scale| {
            texts(&mut cluster, 1, &format!("{}; EXPLAIN {QUERY}", sized(scale))).concat().contains("replica_groups")
        });
        let text = format!("{}; {QUERY}", sized(scales[in_a_group - 1]));
        let running = |cluster: &mut Cluster, attempts: usize| {
            let of_node_1 = format!("query = '{QUERY}' AND state = 'running' AND attempts = {attempts}");
            texts(cluster, 1, &format!("SELECT state FROM shardline.queries WHERE {of_node_1}")).len()
        };
        // Queries wait for these disks, for less time than it takes to blame them.
        let readers = Vec::from_iter(13..=48);
        readers.iter().for_each(|&machine| cluster.set_disk_hung(machine, true));
        let replies = [(); 24].map(|()| cluster.submit(1, &text));
        cluster.run_for(Duration::from_millis(500));
        let in_groups = running(&mut cluster, 1);
        [12, 24, 36, 48].into_iter().for_each(|machine| cluster.kill(machine));
        cluster.run_for(Duration::from_millis(500));
        let on_all_nodes = running(&mut cluster, 2);
        assert!(in_groups >= 6 && 3 * on_all_nodes <= in_groups, "{in_groups} ran in groups, and then {on_all_nodes}");
        readers.iter().filter(|&machine| machine % 12 != 0).for_each(|&machine| cluster.set_disk_hung(machine, false));
        replies.iter().for_each(|reply| assert_eq!(cluster.await_reply(reply).unwrap(), [[Value::Int(3000)]]));
    });
}
