//! Answers checked against engines that we did not write: random queries against PostgreSQL, and the workloads
//! against DuckDB.

use crate::harness::{Cluster, shardline};

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn fuzzed_queries_agree_with_postgres() {
    succeeds("fuzz --seed 1 --queries 9000 --out ../../target/fuzz").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn fuzzed_queries_agree_with_postgres_when_every_operator_spills() {
    succeeds("fuzz --seed 11 --queries 1500 --nodes 3 --set shardline.query_memory=1kB --out ../../target/fuzz").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn fuzzed_queries_agree_with_postgres_on_narrow_tables() {
    let narrow = [("SHARDLINE_NARROW_ROWS", "300"), ("SHARDLINE_INLINE_LIMIT", "0")];
    succeeds_with("fuzz --seed 21 --queries 2250 --nodes 4 --out ../../target/fuzz", &narrow).await;
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn tpch_agrees_with_duckdb() {
    under_every_strategy("--workload tpch --scale 0.05").await;
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn larkspur_agrees_with_duckdb() {
    under_every_strategy("--workload larkspur --scale 0.02").await;
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn night_agrees_with_duckdb() {
    under_every_strategy("--workload night --scale 0.02").await;
}

async fn under_every_strategy(workload: &str) {
    let cluster = Cluster::start(4).await;
    let dsns: Vec<_> = cluster.nodes().into_iter().map(|node| node.dsn).collect();
    for setting in
        ["adaptive=on", "adaptive=off", "join_strategy=broadcast", "join_strategy=shuffle", "estimate_scale=0.001"]
    {
        succeeds(&format!("bench {workload} --variants 1 --dsn {} --set shardline.{setting}", dsns.join(","))).await;
    }
}

async fn succeeds(arguments: &str) {
    succeeds_with(arguments, &[]).await
}

async fn succeeds_with(arguments: &str, variables: &[(&str, &str)]) {
    let output = shardline().args(arguments.split(' ')).envs(variables.iter().copied()).output().await.unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "shardline {arguments}\n{stdout}{stderr}");
}
