//! Stages that are far over their estimates are stopped, and the rest is planned again.

use crate::harness::{Client, Cluster};

/// Most keys are unique, but the flagged rows share a hundred. No statistic says so.
async fn clicks() -> (Cluster, Client) {
    let cluster = Cluster::start_with(6, "--memory 256MiB --threads 1").await;
    let client = cluster.connect(1).await;
    let columns = "n AS id, n % 50 = 0 AS flagged, CASE WHEN n % 50 = 0 THEN n % 5000 ELSE n END AS k";
    client.run(&format!("CREATE TABLE clicks AS SELECT {columns} FROM generate_series(1, 1000000) n")).await;
    client.run("ANALYZE").await;
    (cluster, client)
}

async fn explain(client: &Client, sql: &str) -> String {
    client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.join("\n")
}

#[tokio::test]
async fn a_join_that_explodes_is_stopped_and_another_plan_gives_its_rows() {
    let (_cluster, client) = clicks().await;
    let sql = "SELECT count(*), sum(a.id) FROM clicks a JOIN clicks b USING (k) JOIN clicks c USING (k)
               WHERE a.flagged AND b.flagged AND c.flagged";
    let story = explain(&client, sql).await;
    assert!(story.contains("Stopped: Join") && story.contains("early_aggregation"), "{story}");
    let expected = client.row("SELECT count(*) * 200 * 200, sum(id) * 200 * 200 FROM clicks WHERE flagged").await;
    assert_eq!(client.row(sql).await, expected);

    let as_estimated = explain(&client, "SELECT sum(a.k + b.k) FROM clicks a JOIN clicks b ON a.k = b.id").await;
    assert!(!as_estimated.contains("Stopped") && as_estimated.contains(", slowest n"), "{as_estimated}");
}

#[tokio::test]
async fn a_statement_stops_a_bounded_number_of_times_and_writes_each_row_once() {
    let (_cluster, client) = clicks().await;
    client.run("CREATE TABLE copies (k int, id int); SET shardline.random_stops = on").await;
    let story = explain(&client, "INSERT INTO copies SELECT k, id FROM clicks").await;
    assert!((1..=3).contains(&story.matches("Stopped: ").count()), "{story}");
    let sums = async |table| client.row(&format!("SELECT count(*), sum(id), sum(k) FROM {table}")).await;
    assert_eq!(sums("copies").await, sums("clicks").await);

    client.run("UPDATE copies SET k = k + 1 WHERE id % 2 = 0; DELETE FROM copies WHERE id % 2 = 1").await;
    assert_eq!(sums("copies").await, sums("(SELECT id, k + 1 AS k FROM clicks WHERE id % 2 = 0) t").await);
}

#[tokio::test]
async fn what_cannot_be_done_twice_is_never_stopped() {
    let (_cluster, client) = clicks().await;
    client.run("CREATE TABLE numbers (n int); SET shardline.random_stops = on").await;
    let story =
        explain(&client, "SELECT k, count(*) FROM clicks WHERE random() < 2 GROUP BY k ORDER BY 2 LIMIT 1").await;
    assert!(!story.contains("Stopped"), "{story}");
    let lines = String::from_iter((0..100_000).map(|number| format!("{number}\n")));
    assert_eq!(client.copy("COPY numbers FROM STDIN", lines).await.unwrap(), 100_000);
    assert_eq!(client.row("SELECT count(DISTINCT n) FROM numbers").await, "100000");
}
