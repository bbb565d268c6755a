//! Queries on the catalog: what they may not do, and what they may cost. `sql/catalog.slt` and `catalog_answers` have their answers.

use futures::future::join_all;

use crate::{
    gauge::{Gauge, MIB, anonymous_bytes},
    harness::{Cluster, eventually},
    memory::{REFERENCE, list, numbers},
};

const TABLES: &str = "SELECT count(*) FROM information_schema.tables";
const ENDLESS: &str = "SELECT count(*) FROM pg_proc a, pg_proc b, pg_proc c, pg_proc d WHERE md5(concat(a.oid, b.oid, c.oid, d.oid)) = ''";

#[tokio::test]
async fn a_greedy_query_fails_alone_or_spills() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    for (query, state) in [
        ("SELECT length(repeat(nspname, 100000000)) FROM pg_namespace", "54000"),
        ("SELECT array_agg(a.proname || b.proname || c.proname) FROM pg_proc a, pg_proc b, pg_proc c", "53200"),
    ] {
        assert_eq!(client.state(query).await, state, "{query}");
        assert_eq!(client.row(TABLES).await, "0");
    }
    let pairs = "SELECT count(DISTINCT repeat(a.oid || ' ' || b.oid || ',', 40)) = count(*) FROM pg_proc a, pg_proc b";
    assert_eq!(client.row(pairs).await, "t");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_crowd_browses_within_the_budget() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    cluster.connect(1).await.run("CREATE TABLE t (k int)").await;
    let clients = join_all((0..300).map(|_| cluster.connect(1))).await;
    join_all(clients.iter().map(async |client| assert_eq!(client.row("SELECT relname FROM pg_class").await, "t")))
        .await;
    gauge.assert_within(128 - 24);
}

#[tokio::test]
async fn a_small_node_describes_sixty_thousand_columns() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    let columns = list(1000, ", ", |at| format!("a_column_{at} varchar(20)"));
    for table in 0..60 {
        client.run(&format!("CREATE TABLE t{table} ({columns})")).await;
    }
    let described = "SELECT count(DISTINCT table_name || column_name), sum(character_maximum_length), min(data_type)
        FROM information_schema.columns";
    assert_eq!(client.row(described).await, "60000|1200000|character varying");
    gauge.assert_within(128);
}

#[tokio::test]
async fn queries_that_fill_the_pool_leave_room_for_browsing() {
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
async fn a_timeout_costs_only_the_statement() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    assert_eq!(client.state(&format!("BEGIN; SET LOCAL statement_timeout = 200; {ENDLESS}")).await, "57014");
    client.run("ROLLBACK").await;
    assert_eq!(client.row(TABLES).await, "0");
}

#[tokio::test]
async fn an_endless_query_is_ended_unless_it_reads_a_table() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(1).await);
    other.run("CREATE TABLE t AS SELECT 1 AS k; SET statement_timeout = '21s'").await;
    let with_table = format!("{ENDLESS} AND EXISTS (SELECT FROM t)");
    assert_eq!(tokio::join!(client.state(ENDLESS), other.state(&with_table)), ("54000".into(), "57014".into()));
    assert_eq!(client.row(TABLES).await, "1");
}

#[tokio::test]
async fn the_catalog_joins_with_tables_and_cannot_be_changed() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (k int); CREATE TABLE pg_x (k int); INSERT INTO pg_x VALUES (7)").await;
    client.run("INSERT INTO t SELECT relnatts FROM pg_class; CREATE VIEW v AS SELECT relname FROM pg_class").await;
    assert_eq!(
        client.row("SELECT count(*), (SELECT max(k) FROM pg_x) FROM t JOIN pg_class ON relnatts = k").await,
        "6|7"
    );
    assert_eq!(client.row("SELECT count(*) FROM shardline.tables, information_schema.tables").await, "6");
    for (statement, state) in [
        ("DELETE FROM pg_catalog.pg_class", "42501"),
        ("UPDATE pg_class SET relname = 'x'", "42501"),
        ("DROP TABLE pg_class", "42501"),
        ("DROP VIEW information_schema.tables", "42501"),
        ("SELECT _look_up('setting', 'timezone')", "42883"),
        ("CREATE TABLE names AS SELECT oid::regclass FROM pg_class", "0A000"),
    ] {
        assert_eq!(client.state(statement).await, state, "{statement}");
    }
    let oids = "SELECT oid, relname, reltuples FROM pg_class ORDER BY 2";
    let listed = client.rows(oids).await;
    assert!(listed[0].ends_with("|pg_x|1"), "{listed:?}");
    assert_eq!(cluster.connect(2).await.rows(oids).await, listed);

    // A user's table hides the catalog's only if the path says so, and from no view.
    client.run("CREATE TABLE pg_class (k int)").await;
    let counts = format!("SELECT count(*), (SELECT count(*) FROM v), ({TABLES}) FROM pg_class");
    assert_eq!(client.row(&counts).await, "4|4|4");
    assert_eq!(
        client.row("SELECT 'public.pg_class'::regclass, 'pg_class'::regclass::oid").await,
        "public.pg_class|1259"
    );
    client.run("SET search_path = public, pg_catalog").await;
    assert_eq!(client.row(&counts).await, "0|4|4");
}

#[tokio::test]
async fn a_whole_row_in_a_view_follows_its_table_and_so_does_the_view_s_definition() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t VALUES (1, 2)").await;
    let queries = [
        "SELECT *, to_jsonb(t) FROM t",
        "SELECT x.*, to_jsonb(x) FROM t x (k)",
        "SELECT a, b, to_jsonb(t) FROM t GROUP BY a",
        "SELECT*, to_jsonb(x) FROM t x NATURAL JOIN t WHERE b = (SELECT c FROM t, (SELECT 2 AS c) q)",
    ];
    for (at, query) in queries.iter().enumerate() {
        client.run(&format!("CREATE VIEW v{at} AS {query}")).await;
    }
    client.run("ALTER TABLE t ADD c int; ALTER TABLE t RENAME b TO z").await;
    for at in 0..queries.len() {
        for sql in [format!("TABLE v{at}"), client.row(&format!("SELECT pg_get_viewdef('v{at}'::regclass)")).await] {
            assert_eq!(client.row(&sql).await, r#"1|2|{"a": 1, "c": null, "z": 2}"#, "{sql}");
        }
    }
}
