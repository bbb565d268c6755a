//! The catalog's size does not decide a node's memory.

use futures::future::join_all;

use crate::{
    files::tool,
    gauge::{Gauge, MIB, anonymous_bytes},
    harness::{Client, Cluster, eventually},
    memory::{REFERENCE, SMALLEST, list},
};

/// Clients that create tables at once.
const WRITERS: usize = 6;

/// A table of these has a segment in every shard, and 50 KB of statistics.
const ROWS: &str = "SELECT x, md5(x::text) a, x * 1.5 b, x + 1 c, x + 2 d FROM generate_series(1, 2000) x";

/// Of 100 KB. It selects all rows of `t0` but one.
fn view(at: usize) -> String {
    format!("CREATE VIEW v{at} AS SELECT x FROM t0 WHERE x <> {} AND a <> '{}'", at + 1, "v".repeat(100_000))
}

async fn create_all(cluster: &Cluster, count: usize, statement: impl Fn(usize) -> String) {
    let write = async |writer: usize| {
        let client = cluster.connect(writer % 3 + 1).await;
        for at in (writer..count).step_by(WRITERS) {
            client.run(&statement(at)).await;
        }
    };
    join_all((0..WRITERS).map(write)).await;
}

/// Either outcome is allowed of a statement that lists the whole catalog, but no other.
async fn assert_right_or_refused(client: &Client, sql: &str, right: usize) {
    match client.postgres.query_one(sql, &[]).await {
        Ok(row) => assert_eq!(row.get::<_, i64>(0), right as i64, "{sql}"),
        Err(error) => assert!(["53200", "54001"].contains(&error.code().unwrap().code()), "{sql}: {error:?}"),
    }
}

async fn works_through_restarts(options: &str, budget_mib: u64, tables: usize, views: usize) {
    let cluster = Cluster::start_with(3, options).await;
    let mut gauge = Gauge::start(&cluster);
    create_all(&cluster, tables, |at| format!("CREATE TABLE t{at} AS {ROWS}")).await;
    create_all(&cluster, views, view).await;
    let (last_table, last_view) = (tables - 1, views - 1);
    let explain = format!("EXPLAIN SELECT a FROM t{last_table} WHERE c < 100");
    let plan = cluster.connect(2).await.rows(&explain).await;

    for restarted in [vec![2], vec![1, 2, 3]] {
        gauge.assert_within(budget_mib);
        cluster.kill(restarted).await;
        cluster.launcher("up").await;
        gauge = Gauge::start(&cluster);
        let client = cluster.connect(2).await;
        assert_eq!(client.rows(&explain).await, plan, "the plan has the table's statistics");
        let join = format!("SELECT count(*), sum(t.c) FROM t{last_table} t JOIN v{last_view} v USING (x)");
        assert_eq!(client.row(&join).await, format!("1999|{}", 2_003_000 - (last_view + 2)));
        let sizes = "SELECT count(*), sum(rows) FROM shardline.tables";
        assert_eq!(client.row(sizes).await, format!("{tables}|{}", tables * 2000));
        let classes =
            "SELECT count(*) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public'";
        assert_right_or_refused(&client, classes, tables + views).await;
        let definitions = "SELECT count(*) FROM shardline.definitions WHERE kind <> 'schema'";
        assert_right_or_refused(&client, definitions, tables + views).await;
        client.run("CREATE TABLE new AS SELECT * FROM t1; DROP TABLE new").await;
    }
    for arguments in
        [&["export", "t1", "t1.csv"][..], &["load", "t2", "t1.csv"], &["load", "new", "t1.csv", "--create"]]
    {
        tool(&cluster, arguments).await.unwrap();
    }
    assert_eq!(cluster.connect(2).await.row("SELECT (SELECT count(*) FROM t2), count(*) FROM new").await, "4000|2000");
    gauge.assert_within(budget_mib);
}

#[tokio::test]
async fn a_catalog_larger_than_a_node_s_memory_works_through_restarts() {
    works_through_restarts(SMALLEST, 64, 250, 600).await;
}

#[tokio::test]
#[ignore = "takes several minutes and 6 GB of disk"]
async fn ten_thousand_tables_and_a_thousand_long_views_work_through_restarts() {
    works_through_restarts(REFERENCE, 128, 10_000, 1000).await;
}

#[tokio::test]
async fn a_new_voter_is_sent_a_state_larger_than_its_memory() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    cluster.connect(1).await.run(&format!("CREATE TABLE t0 AS {ROWS}")).await;
    // Raft's log keeps only the last of them, and so cannot catch a new voter up.
    create_all(&cluster, 700, view).await;
    cluster.launcher("add --nodes 1").await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(4).await);
    let voters = "SELECT count(*) FROM shardline.nodes WHERE is_voter";
    eventually("the new node votes", async || client.row(voters).await == "4").await;
    assert_eq!(client.row("SELECT count(*) FROM v699").await, "1999");
    gauge.assert_within(64);
}

#[tokio::test]
async fn wide_tables_take_no_memory_and_too_many_in_one_transaction_are_refused() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    let gauge = Gauge::start(&cluster);
    let columns = list(1600, ", ", |at| format!("c{at}_{} int", "x".repeat(56)));
    create_all(&cluster, 240, |at| format!("CREATE TABLE w{at} ({columns})")).await;
    let client = cluster.connect(1).await;
    assert_eq!(client.row("SELECT count(*) FROM shardline.tables").await, "240");
    assert_right_or_refused(&client, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'", 240).await;

    client.run("BEGIN").await;
    for at in 0.. {
        if let Err(error) = client.simple_query(&format!("CREATE TABLE more{at} ({columns})")).await {
            assert_eq!(error.code().unwrap().code(), "53200");
            break;
        }
        assert!(at < 200, "a transaction's definitions have no limit");
    }
    client.run("ROLLBACK; INSERT INTO w239 VALUES (1)").await;
    gauge.assert_within(64);
}

#[tokio::test]
async fn create_is_refused_beyond_twenty_thousand_definitions() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    for batch in 0..400 {
        client.run(&list(50, "; ", |at| format!("CREATE SCHEMA s{batch}_{at}"))).await;
    }
    for create in ["CREATE TABLE t (i int)", "CREATE VIEW v AS SELECT 1", "CREATE SCHEMA s"] {
        assert_eq!(client.state(create).await, "54000");
    }
    client.run("DROP SCHEMA s0_0").await;
    client.run("CREATE TABLE t (i int)").await;
}

#[tokio::test]
async fn versions_that_an_open_snapshot_holds_take_no_memory() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    let (gauge, reader) = (Gauge::start(&cluster), cluster.connect(2).await);
    reader.run(&format!("CREATE TABLE t0 AS {ROWS}")).await;
    create_all(&cluster, WRITERS, view).await;
    reader.run("BEGIN").await;
    let first = reader.row("SELECT sum(x) FROM v0").await;
    let replace = |at: usize| view(at).replace(&format!("VIEW v{at}"), &format!("OR REPLACE VIEW v{}", at % WRITERS));
    create_all(&cluster, 720, replace).await;
    assert_eq!(reader.row("SELECT sum(x) FROM v0").await, first);
    assert_ne!(cluster.connect(2).await.row("SELECT sum(x) FROM v0").await, first);
    assert!(cluster.nodes().iter().all(|node| anonymous_bytes(node) < 48 * MIB));
    gauge.assert_within(64);
}
