//! Depth that no single text shows, or that the parser does not count. A stack that overflows ends the whole node.

use futures::future::join_all;

use crate::{
    gauge::Gauge,
    harness::{Cluster, patiently, refusal},
    memory::{REFERENCE, list, numbers},
};

#[tokio::test]
async fn no_chain_or_nest_of_the_grammar_overflows_a_stack() {
    let cluster = Cluster::start_with(1, "--memory 1GiB").await;
    let client = cluster.connect(1).await;
    let chains_in_calls = |link: &str, times| {
        format!("SELECT {}1{} AND true", "abs(".repeat(50), format!("){}", link.repeat(times)).repeat(50))
    };
    for sql in [
        format!("SELECT {}'1 day'", "interval ".repeat(25_000)),
        format!("SELECT 1::{}int", "array<".repeat(40_000)),
        format!("SELECT 1::int{}", "[]".repeat(100_000)),
        format!("SELECT 1::{}int", "table(a ".repeat(30_000)),
        format!("SELECT 1{}", ":a".repeat(100_000)),
        chains_in_calls("+1", 290),
        chains_in_calls(" BETWEEN 1 AND 2", 290),
    ] {
        assert_eq!(client.state(&sql).await, "54001", "{sql:.60}");
    }
    assert_eq!(client.row(&format!("SELECT 0{}", " + 1".repeat(280))).await, "280");
}

#[tokio::test]
async fn very_many_brackets_are_refused_before_they_are_parsed() {
    let cluster = Cluster::start_with(1, "--memory 1GiB").await;
    let client = cluster.connect(1).await;
    // Looking through them for the SELECT would take longer.
    client.run("SET statement_timeout = '10s'").await;
    assert_eq!(client.state(&format!("{}SELECT 1", "(".repeat(200_000))).await, "54001");
}

#[tokio::test]
async fn a_chain_of_views_is_refused_before_it_overflows_a_stack() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run("CREATE VIEW v0 AS SELECT 1 AS x").await;
    for at in 1.. {
        let sql = format!("CREATE VIEW v{at} AS SELECT {}(SELECT x FROM v{}) AS x", "+ ".repeat(280), at - 1);
        if let refused @ Err(_) = patiently(client.simple_query(&sql)).await {
            assert_eq!(refusal(refused).code().code(), "54001");
            break;
        }
    }
    assert_eq!(client.row("SELECT x FROM v5").await, "1");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_condition_is_not_pushed_down_until_it_overflows_a_stack() {
    let cluster = Cluster::start_with(2, "--memory 256MiB").await;
    let client = numbers(&cluster, 100).await;
    let step = |at: usize| format!("t{} AS (SELECT {}i AS i FROM t{at})", at + 1, "- ".repeat(280));
    let sql = format!("WITH t0 AS (SELECT i FROM t), {} SELECT count(*) FROM t70 WHERE i > 50", list(70, ", ", step));
    assert_eq!(client.row(&sql).await, "50");
}

#[tokio::test]
async fn the_stacks_of_many_deep_statements_at_once_stay_within_the_budget() {
    let cluster = Cluster::start_with(1, "--memory 64MiB --threads 8").await;
    let (gauge, clients) = (Gauge::start(&cluster), join_all((0..24).map(|_| cluster.connect(1))).await);
    for depth in (1200..1700).step_by(25) {
        let sql = format!("SELECT {}'1'", "interval ".repeat(depth));
        for state in join_all(clients.iter().map(|client| client.state(&sql))).await {
            assert!(["42601", "53200", "54001"].contains(&state.as_str()), "{state}");
        }
    }
    gauge.assert_within(64);
}

#[tokio::test]
async fn a_table_is_made_from_deeply_nested_choices_among_numerics() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE d (n numeric(10, 2)); INSERT INTO d VALUES (1.5)").await;
    for (table, first, written) in [("computed", "+n", "1.255"), ("declared", "n", "1.26")] {
        let nested = format!("{}{first}{}", "nullif(".repeat(45), ", 1)".repeat(45));
        client.run(&format!("CREATE TABLE {table} AS SELECT {nested} AS n FROM d")).await;
        client.run(&format!("INSERT INTO {table} VALUES (1.255)")).await;
        assert_eq!(client.rows(&format!("SELECT n FROM {table} ORDER BY n")).await, [written, "1.50"]);
    }
}
