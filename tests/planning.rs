//! Short texts that binding and planning would write out to more than a node holds.

use futures::future::join_all;

use crate::{
    gauge::Gauge,
    harness::{Cluster, patiently, refusal},
    memory::{REFERENCE, list, numbers},
};

/// Each level reads the column of the one below twice. Since 2^30 is 1 modulo 7, it comes to `i % 7`.
fn doubling() -> String {
    (0..30).fold("SELECT i FROM t".into(), |below, _| format!("SELECT (i + i) % 7 AS i FROM ({below}) d"))
}

fn too_large() -> Vec<String> {
    let (long, keys) = ("x".repeat(100_000), list(15_000, ",", |key| key.to_string()));
    let union = list(300, " UNION ALL ", |_| "SELECT k FROM t".into());
    vec![
        format!("SELECT count(*) FROM ({union}) d WHERE k IN ({keys})"),
        format!("SELECT CASE s || '{long}' {} END FROM t", list(2000, " ", |at| format!("WHEN '{at}' THEN 1"))),
        format!("SELECT s || '{long}' IN ({}) FROM t", list(2000, ",", |at| format!("s || {at}"))),
        format!("SELECT max(x) FROM (SELECT '{long}'::text x FROM (VALUES {}) v) d", list(5000, ",", |_| "(1)".into())),
    ]
}

#[tokio::test]
async fn expressions_that_would_double_at_every_level_are_computed_in_steps() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 700).await;
    assert_eq!(client.row(&format!("SELECT count(*) FROM ({}) d WHERE i = 1", doubling())).await, "100");
    let groups = format!("SELECT i, count(*) FROM ({}) d GROUP BY 1 ORDER BY 1 DESC LIMIT 1", doubling());
    assert_eq!(client.row(&groups).await, "6|100");
    let joins = list(39, " ", |at| format!("JOIN t t{} ON t{}.s = t{at}.s", at + 1, at + 1));
    assert_eq!(client.row(&format!("SELECT count(*) FROM t t0 {joins}")).await, "700");
    gauge.assert_within(128);
}

#[tokio::test]
async fn plans_that_outgrow_the_node_are_refused_alone_and_in_a_crowd() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 1000).await;
    let statements = too_large();
    for statement in &statements {
        assert_eq!(client.state(statement).await, "54001", "{statement:.80}");
    }
    let ask = async |statement: &String| {
        let state = cluster.connect(1).await.state(statement).await;
        assert!(state == "54001" || state == "53200", "{state} for {statement:.80}");
    };
    join_all(statements.iter().cycle().take(30).map(ask)).await;
    // Each of these fits alone, and has very many operators.
    let counts = list(1400, " UNION ALL ", |at| format!("SELECT count(*) FROM t WHERE k = {at}"));
    let subqueries = list(140, ",", |at| format!("(SELECT max(i) + {at} FROM t b WHERE b.k = a.i)"));
    for query in [counts, format!("SELECT {subqueries} FROM t a")] {
        let ask = async |_| patiently(cluster.connect(1).await.simple_query(&query)).await;
        for outcome in join_all((0..12).map(ask)).await.into_iter().filter(Result::is_err) {
            assert_eq!(refusal(outcome).code().code(), "53200");
        }
    }
    assert_eq!(client.row("SELECT count(*) FROM t").await, "1000");
    gauge.assert_within(128);
}

#[tokio::test]
async fn the_timeout_stops_planning() {
    let cluster = Cluster::start_with(1, "--memory 2GiB --threads 1").await;
    let client = numbers(&cluster, 1000).await;
    // Left alone, this plan would grow until it is refused, with another SQLSTATE.
    client.run("SET statement_timeout = 100").await;
    let error = refusal(patiently(client.simple_query(&too_large()[0])).await);
    assert_eq!(error.code().code(), "57014");
}
