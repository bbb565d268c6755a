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

/// The rows that the top operator of the plan expects.
async fn estimate(client: &Client, sql: &str) -> f64 {
    let plan = client.rows(&format!("EXPLAIN {sql}")).await;
    let figure = plan[0].split_once("  (").unwrap().1.split_once(" rows").unwrap().0;
    figure.replace('K', "e3").replace('M', "e6").parse().unwrap()
}

#[tokio::test]
async fn calendars_self_joins_and_alternatives_are_estimated_within_a_factor_of_five() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT n AS id, n % 10 AS g FROM generate_series(1, 1000) n").await;
    client.run("CREATE TABLE days AS SELECT n AS k, n / 365 AS y, n / 7 AS w FROM generate_series(0, 72999) n").await;
    client.run("CREATE TABLE sales AS SELECT n AS id, 36500 + n % 1825 AS k FROM generate_series(1, 200000) n").await;
    client.run("ANALYZE").await;
    client.run("SET shardline.without = point_lookups").await;
    for sql in [
        "SELECT id FROM sales JOIN days USING (k) WHERE y = 102",
        "SELECT id FROM sales JOIN days USING (k) WHERE y = 101 OR y = 102",
        "SELECT id FROM sales WHERE k IN (SELECT b.k FROM days a JOIN days b USING (w) WHERE a.y = 102)",
        "SELECT a.id, b.id AS other FROM t a JOIN t b USING (g) GROUP BY 1, 2",
        "SELECT DISTINCT y FROM days WHERE y = 1 OR y = 2",
        "SELECT sales.id FROM sales LEFT JOIN t USING (id) WHERE t.g IS NULL",
    ] {
        let rows: f64 = client.row(&format!("SELECT count(*) FROM ({sql}) q")).await.parse().unwrap();
        let expected = estimate(&client, sql).await;
        assert!((0.2..5.0).contains(&(expected / rows)), "{sql}: {expected} were expected, and there are {rows}");
    }
}

#[tokio::test]
async fn explain_analyze_tells_when_the_nodes_finished() {
    let (_cluster, client) = clicks().await;
    let sql = "SELECT sum(a.k + b.k) FROM clicks a JOIN clicks b ON a.k = b.id";
    client.run("SET shardline.join_strategy = shuffle").await;
    let parts = ["Sent to exchange 2: ", "Sent to exchange 1: ", "Finished: "];
    for (keep_work, parts) in [("off", &parts[..]), ("always", &["Finished in step 1"])] {
        client.run(&format!("SET shardline.keep_work = {keep_work}")).await;
        let story = explain(&client, sql).await;
        for part in parts {
            let line = story.lines().rfind(|line| line.trim_start().starts_with(part)).expect(&story);
            let millis = |rest: &str| rest.split(' ').next().unwrap().parse::<f64>().unwrap();
            let times = Vec::from_iter(line.split(" at ").skip(1).map(millis));
            assert!(times.len() == 3 && times.is_sorted(), "{story}");
            assert!(line.contains("half of 6 at") && line.contains("; the last, n"), "{story}");
        }
    }
}
