//! Short statements that would take hours, or many times a node's memory, in a function or an operator.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tokio_postgres::NoTls;

use crate::{
    gauge::{Gauge, MIB, anonymous_bytes, cpu_ticks},
    harness::{Client, Cluster, eventually, patiently, refusal},
    memory::{REFERENCE, list, numbers},
};

const MANY_THREADS: &str = "--memory 128MiB --threads 8";

/// Each spends far longer on one batch than any test waits, and most of them on one value.
fn endless() -> Vec<String> {
    let long = "repeat('a', 2000000) || k";
    let conditions = [
        format!("{long} LIKE '%' || repeat('a_', 400000) || 'b'"),
        // The automaton has a state for every choice of the last 10,000 letters, and its cache holds few of them.
        "repeat(translate(md5(s) || md5(i::text) || repeat(s, 9000), '0123456789', 'ababababab'), 6) ~ \
         'a([a-f]{250}){40}z'"
            .into(),
        format!("regexp_count({long}, '.*z|a') = 0"),
        "to_char(DATE '2020-01-01' + i::int, repeat('a', 2000000)) = s".into(),
    ];
    let mut statements = Vec::from(conditions.map(|condition| format!("SELECT count(*) FROM t WHERE {condition}")));
    statements.extend([
        "SELECT repeat('a', 2000000) LIKE '%' || repeat('a_', 400000) || 'b'".into(),
        "SELECT count(*) FROM t a, t b, t c, t d WHERE a.i + b.i + c.i + d.i < 0".into(),
        format!(
            "SELECT count(*) FROM t a JOIN t b ON a.k % 2 = b.k % 2 AND md5(a.s || b.s || '{}') = ''",
            "x".repeat(50_000)
        ),
        "SELECT max(length(w)) FROM (SELECT string_agg('', '') OVER (ORDER BY x ROWS 20000 PRECEDING) w \
         FROM generate_series(1, 1000000) x) d"
            .into(),
    ]);
    statements
}

async fn ticks_in_a_moment(cluster: &Cluster) -> u64 {
    let ticks = || cluster.nodes().iter().map(cpu_ticks).sum::<u64>();
    let before = ticks();
    sleep(Duration::from_millis(300)).await;
    ticks() - before
}

async fn until_idle(cluster: &Cluster, sql: &str) {
    eventually(&format!("no node works on {sql:.90}"), async || ticks_in_a_moment(cluster).await <= 1).await;
}

/// The SQLSTATE, if it fails.
async fn outcome(client: &Client, sql: &str) -> String {
    match patiently(client.simple_query(sql)).await {
        Ok(_) => "ok".into(),
        failed => refusal(failed).code().code().into(),
    }
}

async fn assert_recovers(cluster: &Cluster) {
    for node in 1..=cluster.nodes().len() {
        assert_eq!(cluster.connect(node).await.row("SELECT count(*) FROM t").await, "1000");
    }
    let is_back = async || cluster.nodes().iter().all(|node| anonymous_bytes(node) < 40 * MIB);
    eventually("the memory has gone back", is_back).await;
}

#[tokio::test]
async fn no_node_works_on_after_a_timeout_or_a_cancel_request() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let client = numbers(&cluster, 1000).await;
    for (at, sql) in endless().iter().enumerate() {
        let is_timed = at % 2 == 0;
        client.run(&format!("SET statement_timeout = {}", if is_timed { 700 } else { 0 })).await;
        let cancel = async {
            if !is_timed {
                eventually("it is at work", async || ticks_in_a_moment(&cluster).await >= 5).await;
                client.cancel_token().cancel_query(NoTls).await.unwrap();
            }
        };
        assert_eq!(tokio::join!(outcome(&client, sql), cancel).0, "57014", "{sql:.90}");
        until_idle(&cluster, sql).await;
    }
}

#[tokio::test]
async fn other_queries_run_while_one_never_lets_go_of_its_threads() {
    let cluster = Cluster::start_with(2, "--memory 128MiB --threads 1").await;
    let (hog, other) = (numbers(&cluster, 1000).await, cluster.connect(2).await);
    let others = async {
        eventually("it is at work", async || ticks_in_a_moment(&cluster).await >= 5).await;
        for _ in 0..5 {
            assert_eq!(other.row("SELECT count(*) FROM t a JOIN t b ON a.s = b.s").await, "1000");
        }
        // Had they waited for it to be moved among the heavy statements, it would have been started again.
        assert_eq!(other.row("SELECT max(attempts) FROM shardline.queries").await, "1");
        hog.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let sql = &endless()[0];
    assert_eq!(tokio::join!(outcome(&hog, sql), others).0, "57014");
    until_idle(&cluster, sql).await;
}

#[tokio::test]
async fn functions_of_two_long_texts_take_linear_time() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 1000).await;
    let (a, b) = ("repeat('a', 2000000)", "repeat('b', 1999998) || i");
    for (value, answer) in [
        (format!("length(translate({a}, {b}, ''))"), "2000000"),
        (format!("length(translate({a}, {b} || 'a', ''))"), "0"),
        (format!("length(btrim({a}, {b} || 'a'))"), "0"),
        (format!("position((repeat('a', 999999) || i)::bytea IN {a}::bytea)"), "0"),
        (format!("length(split_part({a} || i, 'a', -1))"), "1"),
        (format!("length(regexp_replace({a} || i, '(a)(\\d)$', '\\2'))"), "2000000"),
    ] {
        assert_eq!(client.row(&format!("SELECT max({value}) FROM t WHERE i < 4")).await, answer, "{value}");
    }
    gauge.assert_within(128);
}

#[tokio::test]
async fn huge_patterns_are_answered_or_refused_and_leave_nothing_behind() {
    let cluster = Cluster::start_with(2, MANY_THREADS).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 1000).await;
    for groups in [1500, 3000] {
        let found = format!("substring(repeat('a', {groups}) || i FROM repeat('(a?)', {groups}))");
        assert_eq!(client.row(&format!("SELECT count({found}), max({found}) FROM t WHERE i <= 8")).await, "8|a");
    }
    assert_eq!(client.state("SELECT 'a' ~ repeat('.', 2000000)").await, "2201B");
    assert_eq!(client.state("SELECT 'a' ~* repeat('[\\u0001-\\U0010ffff]', 700)").await, "2201B");
    assert_eq!(client.row("SELECT 'a' LIKE repeat('_', 2000000), 'a' LIKE repeat('%a', 1000000)").await, "f|f");
    assert_eq!(client.row("SELECT repeat('ba', 1000000) ILIKE repeat('%A', 1000000)").await, "t");
    assert_recovers(&cluster).await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn hundreds_of_window_frames_and_sorts_of_the_longest_values_are_answered() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 1000).await;
    let calls = list(800, ",", |rows| format!("max(x * 1.5) OVER (ORDER BY x ROWS {rows} PRECEDING)"));
    let last = client.row(&format!("SELECT {calls} FROM generate_series(1, 5000) x ORDER BY 1 DESC LIMIT 1")).await;
    assert_eq!(last, list(800, "|", |_| "7500.0".into()));
    let sorted = "SELECT right(v, 2) FROM (SELECT repeat('x', 2000000) || i v FROM t WHERE i < 100) d ORDER BY v DESC";
    let rows = client.rows(sorted).await;
    assert_eq!((rows.len(), &*rows[0], &*rows[98]), (99, "99", "x1"));
    gauge.assert_within(128);
}

#[tokio::test]
async fn rows_too_long_for_the_node_fail_their_statements_alone_and_in_a_crowd() {
    let cluster = Cluster::start_with(2, MANY_THREADS).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 1000).await;
    let long = "WITH b AS MATERIALIZED (SELECT i, repeat(i::text, 1900000) v FROM t WHERE i < 4)";
    let joins = |count: usize| {
        let joins = list(count - 1, " ", |at| format!("JOIN b b{0} ON b{0}.i = b0.i", at + 1));
        format!("{long} SELECT {} FROM b b0 {joins}", list(count, ",", |at| format!("b{at}.v")))
    };
    let shifts = format!("{long} SELECT {} FROM b", list(200, ",", |at| format!("max(v) OVER (ROWS {at} PRECEDING)")));
    for sql in [&joins(60), &shifts] {
        assert_eq!(client.state(sql).await, "53200", "{sql:.150}");
    }
    client.run("CREATE TABLE l AS SELECT i, repeat(i::text, 1900000) v FROM t WHERE i < 10").await;
    assert_eq!(client.state(&format!("SELECT {} FROM l", list(1500, ",", |_| "v".into()))).await, "54000");
    let statements = [joins(4), joins(20), joins(60), shifts];
    let ask = async |sql: &String| {
        let outcome = outcome(&cluster.connect(1).await, sql).await;
        assert!(outcome == "ok" || outcome == "53200", "{outcome} for {sql:.150}");
    };
    join_all(statements.iter().cycle().take(24).map(ask)).await;
    assert_recovers(&cluster).await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_table_of_the_most_columns_is_analyzed() {
    let cluster = Cluster::start_with(2, MANY_THREADS).await;
    let gauge = Gauge::start(&cluster);
    let client = cluster.connect(1).await;
    client.run(&format!("CREATE TABLE w ({})", list(1600, ",", |at| format!("c{at} numeric")))).await;
    assert_eq!(client.copy("COPY w (c0) FROM STDIN", "1\n".repeat(30_000)).await.unwrap(), 30_000);
    client.run("ANALYZE w").await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn numerics_that_are_far_longer_than_their_fields_are_loaded_and_restored_within_the_budget() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = cluster.connect(1).await;
    client.run(&format!("CREATE TABLE t ({})", list(4, ",", |at| format!("c{at} numeric")))).await;
    let rows = list(16_000, "", |at| format!("{at}\t1e4095\t1e-4096\t-{at}e4000\n"));
    assert_eq!(client.copy("COPY t FROM STDIN", rows).await.unwrap(), 16_000);
    let listed = format!("SELECT count(*) FROM t WHERE c0 IN ({})", list(8000, ",", |at| format!("'{at}e-4000'")));
    assert_eq!(client.state(&listed).await, "54001");
    crate::files::tool(&cluster, &["backup", "saved"]).await.unwrap();
    client.run("DROP TABLE t").await;
    crate::files::tool(&cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!(
        client.row("SELECT count(DISTINCT c0), max(c0), sum(c3) / 1e4000 FROM t").await,
        "16000|15999|-127992000.000000000000"
    );
    gauge.assert_within(128);
}

#[tokio::test]
async fn groups_of_string_agg_that_nearly_fill_a_node_are_answered_or_refused() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 1000).await;
    // The entries are far smaller than any list of their parts.
    let tiny = "SELECT length(string_agg('a', '')) FROM generate_series(1, 1200000) x";
    assert_eq!(client.row(tiny).await, "1200000");
    let ask = async |width: usize| {
        let sql = format!(
            "SELECT length(string_agg(repeat('a', {width}), ',' ORDER BY x)) FROM generate_series(1, 300000) x GROUP BY x % 5"
        );
        let outcome = outcome(&cluster.connect(1).await, &sql).await;
        assert!(outcome == "ok" || outcome == "53200", "{outcome} for {width}");
    };
    join_all([100, 200, 300, 450, 600, 875].map(ask)).await;
    assert_recovers(&cluster).await;
    gauge.assert_within(128);
}
