//! Writes of thousands of rows on a wide cluster, which are inlined where a smaller cluster writes files.

use crate::{
    harness::{Client, Cluster, USUAL_OPTIONS, eventually},
    inlining::compare_with_a_model,
};

const SHARDS: u64 = 16;
const TOTALS: &str = "SELECT count(*), sum(k), sum(v) FROM t";

/// No flush runs until the gate is opened.
async fn with_large_table() -> (Cluster, Client) {
    let cluster = Cluster::as_if_wide(4, USUAL_OPTIONS).await;
    let client = cluster.connect(2).await;
    cluster.close_gate("flush");
    client.run("CREATE TABLE t AS SELECT k, 0 AS v FROM generate_series(1, 100000) k DISTRIBUTED BY (k)").await;
    assert_eq!(segments(&client).await, SHARDS);
    (cluster, client)
}

async fn segments(client: &Client) -> u64 {
    client.row("SELECT segments FROM shardline.tables WHERE name = 't'").await.parse().unwrap()
}

#[tokio::test]
async fn corrections_write_no_file_until_one_flush_for_all_and_outlive_every_process() {
    let (cluster, client) = with_large_table().await;
    for first in (0..16).map(|round| 1 + 500 * round) {
        client.run(&format!("UPDATE t SET v = 1 WHERE k >= {first} AND k < {first} + 500")).await;
    }
    assert_eq!(segments(&client).await, SHARDS);
    cluster.kill(1..=4).await;
    cluster.launcher("up").await;
    for node in 1..=4 {
        assert_eq!(cluster.connect(node).await.row(TOTALS).await, "100000|5000050000|8000");
    }
    let client = cluster.connect(3).await;
    client.run("CREATE TABLE twin CLONE t").await;
    assert_eq!(client.row(&TOTALS.replace("FROM t", "FROM twin")).await, "100000|5000050000|8000");
    cluster.open_gate("flush");
    eventually("the rows are flushed", async || segments(&client).await > SHARDS).await;
    assert_eq!(segments(&client).await, 3 * SHARDS);
    assert_eq!(client.row(TOTALS).await, "100000|5000050000|8000");
}

#[tokio::test]
async fn a_transaction_makes_files_of_many_rows_before_it_reads_them_and_a_savepoint_outlives_that() {
    let (_cluster, client) = with_large_table().await;
    let update = "BEGIN; UPDATE t SET v = 1 WHERE k <= 500; SAVEPOINT s";
    client.run(update).await;
    assert_eq!(client.row(TOTALS).await, "100000|5000050000|500");
    client.run("COMMIT").await;
    assert_eq!(segments(&client).await, 3 * SHARDS);

    client.run(&update.replace("v = 1", "v = 2")).await;
    client.run("DELETE FROM t WHERE v = 2; ROLLBACK TO s; COMMIT").await;
    assert_eq!(client.row(TOTALS).await, "100000|5000050000|1000");
}

#[tokio::test]
async fn a_transaction_from_before_a_split_reads_and_changes_its_own_long_writes() {
    let (cluster, client) = with_large_table().await;
    let (other, update) = (cluster.connect(1).await, "UPDATE t SET v = v + 1 WHERE k <= 500");
    client.run(&format!("BEGIN; {TOTALS}")).await;
    cluster.launcher("add --nodes 4").await;
    let shards = async || other.row("SELECT count(DISTINCT shard) FROM shardline.shards").await.parse::<u64>().unwrap();
    eventually("the shards are split", async || shards().await >= 2 * SHARDS).await;
    client.run(update).await;
    assert_eq!(client.row(TOTALS).await, "100000|5000050000|500");
    client.run(&format!("{update}; COMMIT")).await;
    assert_eq!(other.row(TOTALS).await, "100000|5000050000|1000");
}

#[tokio::test]
async fn many_rows_of_one_key_or_with_a_unique_key_go_to_files() {
    let (_cluster, client) = with_large_table().await;
    client.copy("COPY t FROM STDIN", "7\t1\n".repeat(2000)).await.unwrap();
    assert_eq!(segments(&client).await, SHARDS + 1);
    client.run("CREATE TABLE u (k int PRIMARY KEY)").await;
    client.run("INSERT INTO u SELECT k FROM generate_series(1, 500) k").await;
    assert_eq!(client.row("SELECT segments FROM shardline.tables WHERE name = 'u'").await, SHARDS.to_string());
}

#[tokio::test]
async fn an_insert_of_a_few_computed_rows_runs_on_its_coordinator_alone() {
    let (_cluster, client) = with_large_table().await;
    client.run("INSERT INTO t SELECT -n, -n FROM generate_series(1, 50) n").await;
    client.run("INSERT INTO t SELECT * FROM unnest(ARRAY[-51, -52], ARRAY[1, 2])").await;
    let inserts = "SELECT DISTINCT attempts, nodes, bytes_moved FROM shardline.queries WHERE query LIKE 'INSERT%'";
    assert_eq!(client.row(inserts).await, "1|1|0");
    // Far more rows than the planner expects, and than a commit may inline.
    client.run("INSERT INTO t SELECT 0, 1 FROM unnest(string_to_array(repeat('a,', 49999) || 'a', ','))").await;
    assert_eq!(client.row(TOTALS).await, "150052|5000048622|48728");
}

#[tokio::test]
async fn random_transactions_agree_with_a_model_of_snapshot_isolation() {
    compare_with_a_model(Cluster::as_if_wide(3, USUAL_OPTIONS).await).await
}
