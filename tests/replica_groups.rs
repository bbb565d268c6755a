//! A modest query on a large cluster runs on the nodes that have one replica of each shard.

use crate::harness::{Client, Cluster};

const NODES: usize = 24;

/// Each sale but the deleted ones meets one customer and one line.
const JOIN: &str = "SELECT count(*), sum(s.id), count(DISTINCT c.id), sum(c.region) FROM sales s
    JOIN lines l ON l.sale = s.id JOIN customers c ON c.id = s.customer";

fn expected(ids: impl Iterator<Item = u64> + Clone) -> String {
    let regions: u64 = ids.clone().map(|id| id % 500 % 7).sum();
    format!("{}|{}|500|{regions}", ids.clone().count(), ids.sum::<u64>())
}

async fn answer(client: &Client) -> String {
    client.row(&format!("SELECT concat_ws('|', a, b, c, d) FROM ({JOIN}) AS t (a, b, c, d)")).await
}

async fn uses_a_group(client: &Client) -> bool {
    client.rows(&format!("EXPLAIN {JOIN}")).await.iter().any(|line| line.contains("replica_groups"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_gives_the_answer_of_all_nodes_and_goes_on_without_two_of_them() {
    let cluster = Cluster::start_with(NODES, "--memory 128MiB --threads 1").await;
    let client = cluster.connect(1).await;
    client
        .run(
            "CREATE TABLE sales AS SELECT i AS id, i % 500 AS customer FROM generate_series(1, 60000) i DISTRIBUTED BY (id);
             CREATE TABLE lines AS SELECT i AS sale FROM generate_series(1, 60001) i DISTRIBUTED BY (sale);
             CREATE TABLE customers AS SELECT i AS id, i % 7 AS region FROM generate_series(0, 499) i DISTRIBUTED BY (id)",
        )
        .await;
    client.run("DELETE FROM sales WHERE id <= 10; INSERT INTO sales VALUES (60001, 1)").await;
    let all = expected(11..=60_001);

    // Neighbours are in different groups, and each prefers its own.
    for (node, strategy) in [(1, "auto"), (2, "shuffle"), (3, "broadcast"), (4, "auto")] {
        let client = cluster.connect(node).await;
        client.run(&format!("SET shardline.reuse = off; SET shardline.join_strategy = {strategy}")).await;
        assert!(uses_a_group(&client).await);
        assert_eq!(answer(&client).await, all);
    }

    client.run("SET shardline.reuse = off").await;
    client.run("BEGIN; DELETE FROM sales WHERE id > 20000").await;
    assert_eq!(answer(&client).await, expected(11..=20_000));
    client.run("ROLLBACK").await;

    client.run("SET shardline.size_scale = 10000").await;
    assert!(!uses_a_group(&client).await, "a large query needs all cores");
    client.run("SET shardline.size_scale = 1; SET shardline.without = replica_groups").await;
    assert!(!uses_a_group(&client).await);
    assert_eq!(answer(&client).await, all);

    client.run("SET shardline.without = none").await;
    cluster.kill([NODES - 2, NODES]).await;
    for node in 1..=4 {
        assert_eq!(answer(&cluster.connect(node).await).await, all);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_point_plan_that_scans_much_calls_only_the_nodes_of_a_group() {
    const RARE: &str = "SELECT sum(id) FROM sales WHERE customer < 0";
    let cluster = Cluster::start_with(NODES, "--memory 128MiB --threads 1").await;
    let client = cluster.connect(1).await;
    client
        .run("CREATE TABLE sales AS SELECT i AS id, i % 500 AS customer FROM generate_series(1, 60000) i DISTRIBUTED BY (id)")
        .await;
    client.run("ANALYZE sales").await;
    client.run("SET shardline.reuse = off; SET shardline.size_scale = 300").await;
    // While any node is avoided, as one may be on a busy machine, the others are too few for groups.
    let is_planned_so = async || {
        client.rows(&format!("EXPLAIN {RARE}")).await.iter().any(|line| line.contains("point_lookups, replica_groups"))
    };
    crate::harness::eventually("a point plan runs within a group", is_planned_so).await;
    client.run("INSERT INTO sales SELECT i, -1 FROM generate_series(1, 20) i").await;
    assert_eq!(client.row(RARE).await, "210");
}
