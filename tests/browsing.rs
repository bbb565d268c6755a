//! Queries on the catalog: what they may not do, and what they may cost. `sql/catalog.slt` and `catalog_answers` have their answers.

use std::fs;

use futures::future::join_all;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use crate::{
    gauge::{Gauge, MIB, anonymous_bytes},
    harness::{Cluster, NodeEntry, eventually},
    memory::{REFERENCE, list, numbers},
};

const TABLES: &str = "SELECT count(*) FROM information_schema.tables";
const ENDLESS: &str = "SELECT count(*) FROM pg_proc a, pg_proc b, pg_proc c WHERE a.oid + b.oid < c.oid";

/// The node's children. Between vfork and exec a child shows its parent's memory and command line, and is left out.
fn clerks(node: &NodeEntry) -> Vec<NodeEntry> {
    let threads = fs::read_dir(format!("/proc/{}/task", node.pid)).unwrap().flatten();
    let lists: Vec<_> = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    let command = |pid: i32| fs::read(format!("/proc/{pid}/cmdline")).ok();
    let pids = lists.iter().flat_map(|list| list.split_whitespace()).map(|pid| pid.parse().unwrap());
    pids.filter(|&pid| command(pid) != command(node.pid)).map(|pid| NodeEntry { pid, ..node.clone() }).collect()
}

#[tokio::test]
async fn a_greedy_query_fails_alone_and_the_clerk_stays_within_its_memory() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client, node) = (Gauge::start(&cluster), cluster.connect(1).await, cluster.node(1));
    let doubling = list(24, ", ", |at| format!("w{} AS (SELECT * FROM w{at} UNION ALL SELECT * FROM w{at})", at + 1));
    let greedy = [
        "SELECT length(repeat(nspname, 3000000)) FROM pg_namespace".into(),
        "SELECT array_agg(a.proname || b.proname) FROM pg_proc a, pg_proc b".into(),
        "SELECT a.proname, b.prosrc FROM pg_proc a, pg_proc b ORDER BY 2, 1".into(),
        "SELECT max(n) FROM pg_namespace, generate_series(1, 1000000000) n".into(),
        format!(
            "WITH w0 AS (SELECT oid FROM pg_type), {doubling} SELECT oid FROM w24 a JOIN w24 b USING (oid) ORDER BY 1"
        ),
    ];
    let asking = async {
        assert_eq!(client.state("SELECT length(repeat(nspname, 100000000)) FROM pg_namespace").await, "54000");
        for query in &greedy {
            assert_eq!(client.state(query).await, "53200", "{query}");
            assert_eq!(client.row(TABLES).await, "0");
        }
    };
    let mut peak_bytes = 0;
    let watching = async {
        loop {
            peak_bytes = peak_bytes.max(clerks(&node).iter().map(anonymous_bytes).sum());
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    tokio::select! { () = asking => {}, () = watching => {} }
    assert!((MIB..=24 * MIB).contains(&peak_bytes), "the clerk held {peak_bytes} bytes");
    gauge.assert_within(128 - 24);
}

#[tokio::test]
async fn a_crowd_shares_one_clerk_which_then_ends() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, node) = (Gauge::start(&cluster), cluster.node(1));
    cluster.connect(1).await.run("CREATE TABLE t (k int)").await;
    assert!(clerks(&node).is_empty());
    let clients = join_all((0..300).map(|_| cluster.connect(1))).await;
    join_all(clients.iter().map(async |client| {
        assert_eq!(client.row("SELECT relname FROM pg_class").await, "t");
        assert!(clerks(&node).len() <= 1);
    }))
    .await;
    gauge.assert_within(128 - 24);
    eventually("the clerk ends", async || clerks(&node).is_empty()).await;
}

#[tokio::test]
async fn queries_that_fill_the_pool_make_room_for_the_clerk() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (client, node) = (numbers(&cluster, 100_000).await, cluster.node(1));
    let heavy = "SELECT count(*) FROM (SELECT max(repeat(s, 60)) AS m FROM t GROUP BY i) g WHERE m <> ''";
    let working = join_all((0..4).map(async |_| assert_eq!(cluster.connect(1).await.row(heavy).await, "100000")));
    let mut answers = 0;
    let browsing = async {
        eventually("the pool fills", async || anonymous_bytes(&node) > 40 * MIB).await;
        loop {
            assert_eq!(client.row(TABLES).await, "1");
            answers += 1;
            assert!(anonymous_bytes(&node) <= (128 - 24) * MIB);
        }
    };
    tokio::select! { _ = working => {}, () = browsing => {} }
    assert!(answers > 0);
}

#[tokio::test]
async fn a_timeout_or_a_dead_clerk_costs_only_the_statement() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (client, node) = (cluster.connect(1).await, cluster.node(1));
    assert_eq!(client.state(&format!("BEGIN; SET LOCAL statement_timeout = 200; {ENDLESS}")).await, "57014");
    client.run("ROLLBACK").await;
    eventually("the clerk ends", async || clerks(&node).is_empty()).await;
    let killing = async {
        eventually("a clerk starts", async || !clerks(&node).is_empty()).await;
        kill(Pid::from_raw(clerks(&node)[0].pid), Signal::SIGKILL).unwrap();
    };
    assert_eq!(tokio::join!(client.state(ENDLESS), killing).0, "XX000");
    assert_eq!(client.row(TABLES).await, "0");
}

#[tokio::test]
async fn the_clerk_sees_no_rows_no_files_and_changes_nothing() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (k int); CREATE TABLE pg_x (k int); INSERT INTO pg_x VALUES (7)").await;
    assert_eq!(client.row("SELECT k FROM pg_x").await, "7");
    for (statement, state) in [
        ("SELECT * FROM t, pg_class", "0A000"),
        ("SELECT (SELECT max(k) FROM pg_x) FROM pg_class", "0A000"),
        ("SELECT * FROM shardline.tables, information_schema.tables", "0A000"),
        ("INSERT INTO t SELECT relpages FROM pg_class", "0A000"),
        ("CREATE VIEW v AS SELECT relname FROM pg_class", "0A000"),
        ("DELETE FROM pg_catalog.pg_class", "42501"),
        ("SELECT * FROM pg_class, \"/etc/passwd\"", "42P01"),
        ("SELECT * FROM pg_class, read_csv('/etc/passwd')", "0A000"),
        ("SELECT relkind FROM pg_class EXCEPT ALL SELECT 'r'", "0A000"),
        ("SELECT relname INTO copied FROM pg_class", "0A000"),
    ] {
        assert_eq!(client.state(statement).await, state, "{statement}");
    }
    let oids = "SELECT oid, relname, reltuples FROM pg_class ORDER BY 2";
    let listed = client.rows(oids).await;
    assert!(listed[0].ends_with("|pg_x|1"), "{listed:?}");
    assert_eq!(cluster.connect(2).await.rows(oids).await, listed);
}
