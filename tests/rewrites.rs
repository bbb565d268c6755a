//! Plans that read or move less than a query's text suggests, and still give its rows.

use crate::harness::{Client, Cluster};

/// The small tables fit in their samples, so no estimate that matters here depends on chance. One hour is listed twice.
const TABLES: &str = "
    CREATE TABLE sales AS SELECT n AS id, n % 100 AS shop, nullif(n % 997, 5) AS hour, n * 7 % 50021 AS buyer, n % 13 AS units
        FROM generate_series(1, 400000) n DISTRIBUTED BY (id);
    CREATE TABLE buyers AS SELECT n AS buyer, n % 7 AS tier FROM generate_series(0, 500000) n DISTRIBUTED BY (buyer);
    CREATE TABLE shops AS SELECT n AS shop, n % 20 AS town FROM generate_series(0, 99) n DISTRIBUTED REPLICATED;
    CREATE TABLE hours AS SELECT n % 997 AS hour, n % 997 / 24 AS day FROM generate_series(0, 997) n DISTRIBUTED BY (hour);
    ANALYZE";

async fn shop() -> (Cluster, Client) {
    let cluster = Cluster::start_with(3, "--memory 256MiB --threads 1").await;
    let client = cluster.connect(1).await;
    for statement in TABLES.split(';') {
        client.run(statement).await;
    }
    client.run("SET shardline.reuse = off").await;
    (cluster, client)
}

async fn explain(client: &Client, sql: &str) -> String {
    client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.join("\n")
}

#[tokio::test]
async fn stars_that_differ_in_one_filter_are_scanned_once() {
    let (_cluster, client) = shop().await;
    let parts = ["day < 2", "day IN (1, 30)", "day = 40"].map(|days| {
        format!("SELECT count(*), sum(units) FROM sales JOIN shops USING (shop) JOIN hours USING (hour) WHERE town < 2 AND {days}")
    });
    let sql = format!("SELECT * FROM ({}) a, ({}) b, ({}) c", parts[0], parts[1], parts[2]);
    let (shared, plan) = (client.row(&sql).await, explain(&client, &sql).await);
    assert_eq!(plan.matches("Scan sales").count(), 1, "{plan}");
    client.run("SET shardline.adaptive = off").await;
    assert_eq!(explain(&client, &sql).await.matches("Scan sales").count(), 3);
    assert_eq!(client.row(&sql).await, shared);
}

#[tokio::test]
async fn a_join_filters_the_scans_below_a_union_unless_it_keeps_their_rows() {
    let (_cluster, client) = shop().await;
    client.run("SET shardline.without = 'all'").await;
    let both = "(SELECT shop, units FROM sales UNION ALL SELECT units, shop FROM sales) u";
    let join = |kind| format!("SELECT count(*) FROM {both} {kind} JOIN shops s ON s.shop = u.shop AND town = 19");
    assert_eq!(client.row(&join("INNER")).await, "20000");
    assert_eq!(client.row(&join("LEFT")).await, "800000");
    let plan = explain(&client, &join("INNER")).await;
    assert!(plan.lines().any(|line| line.contains("Scan sales") && line.contains("actual 0 rows")), "{plan}");
}

#[tokio::test]
async fn a_shared_union_is_held_by_the_key_that_its_readers_join_on() {
    let (_cluster, client) = shop().await;
    client.run("SET shardline.without = 'all'").await;
    let sums = |key| format!("SELECT buyer, {key} AS k, sum(units) AS units FROM sales GROUP BY 1, 2");
    let (first, second) = (sums("shop"), sums("hour"));
    let sql = format!(
        "WITH t AS ({first} UNION ALL {second}) SELECT count(*) FROM t a JOIN t b USING (buyer) WHERE a.k < b.units"
    );
    let plan = explain(&client, &sql).await;
    assert!(plan.matches("Shuffle").count() == 2 && plan.contains("Join (colocated"), "{plan}");
}

#[tokio::test]
async fn a_filter_that_seems_to_drop_nothing_is_sampled_before_rows_move() {
    let (_cluster, client) = shop().await;
    client.run("SET shardline.without = local_copies").await;
    for (table, key, filter, found) in [("shops", "shop", "town = 3", 5), ("hours", "hour", "day = 3", 24)] {
        let sql = format!(
            "SELECT sum(tier * id) FROM sales JOIN buyers USING (buyer) JOIN {table} USING ({key}) WHERE {filter}"
        );
        client.run("SET shardline.estimate_scale = 1").await;
        let answer = client.row(&sql).await;
        client.run("SET shardline.estimate_scale = 1000").await;
        let plan = explain(&client, &sql).await;
        let first_stage = plan.split("Stage 2").next().unwrap();
        assert!(first_stage.contains(&format!("found about {found}\n")), "{plan}");
        assert_eq!(client.row(&sql).await, answer);
    }
}

#[tokio::test]
async fn a_maximum_of_a_dimension_lets_the_facts_be_summed_up_first() {
    let (_cluster, client) = shop().await;
    for from in ["sales JOIN hours USING (hour)", "hours LEFT JOIN sales USING (hour)"] {
        let sql = format!(
            "SELECT day % 5, sum(units), min(id), max(day), min(100 / (day + 1)) FROM {from} GROUP BY 1 ORDER BY 1"
        );
        client.run("SET shardline.without = none; SET shardline.join_strategy = shuffle").await;
        let (rows, plan) = (client.rows(&sql).await, explain(&client, &sql).await);
        assert!(plan.contains("early_aggregation"), "{plan}");
        client.run("SET shardline.without = early_aggregation").await;
        assert_eq!(client.rows(&sql).await, rows);
    }
}

#[tokio::test]
async fn a_table_that_one_star_joins_twice_is_shared_once() {
    let (_cluster, client) = shop().await;
    let once = "(SELECT sum(units) FROM sales s JOIN hours a USING (hour) WHERE a.day = 0)";
    let twice = "(SELECT sum(units) FROM sales s JOIN hours a ON a.hour = s.hour JOIN hours b ON b.hour = s.hour
        WHERE a.day = 0 AND b.day = 0)";
    for pair in [[once, twice], [twice, once], [twice, twice]] {
        let sql = format!("SELECT {} + 0, {}", pair[0].replace("sum(units)", "count(*)"), pair[1]);
        let (shared, plan) = (client.row(&sql).await, explain(&client, &sql).await);
        assert_eq!(plan.matches("Scan sales").count(), 1, "{plan}");
        assert_eq!(shared, client.row(&format!("SET LOCAL shardline.adaptive = off; {sql}")).await, "{sql}");
    }
}

#[tokio::test]
async fn summing_up_early_overflows_only_on_a_row_that_has_a_partner() {
    let (_cluster, client) = shop().await;
    let sql = "SELECT sum(total) FROM (
        SELECT sum(units * units) AS total FROM sales s JOIN buyers b ON b.buyer = s.shop GROUP BY b.buyer) q";
    client.run("SET shardline.join_strategy = shuffle").await;
    let (total, plan) = (client.row(sql).await, explain(&client, sql).await);
    assert!(plan.contains("early_aggregation"), "{plan}");
    client.run("INSERT INTO sales (id, shop, units) VALUES (0, -1, 100000)").await;
    assert_eq!(client.row(sql).await, total);
    assert_eq!(client.row(&format!("CREATE TABLE totals AS {sql}; TABLE totals")).await, total);
    client.run("INSERT INTO buyers VALUES (-1, 0)").await;
    assert_eq!(client.state(sql).await, "22003");
}
