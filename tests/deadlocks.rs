//! The ways in which other engines have deadlocked. Each query moves far more than all credit and outboxes hold.

use futures::future::join_all;

use crate::{
    gauge::open_files,
    harness::{Client, Cluster, Joins, eventually, patiently},
    memory::{SMALLEST, numbers},
};

/// With `w`: 100 MB that the wire cannot shrink much, nearly all of it under one value of `hot`.
async fn wide(cluster: &Cluster) -> Client {
    let client = numbers(cluster, 200_000).await;
    let digests = (0..16).map(|at| format!("md5(s || '{at}')")).collect::<Vec<_>>().join(" || ");
    let select = format!("SELECT i, s, least(i, 10) AS hot, {digests} AS w FROM t");
    client.run(&format!("CREATE TABLE w AS {select} DISTRIBUTED BY (i)")).await;
    client.run("SET shardline.join_strategy = shuffle; SET shardline.adaptive = off").await;
    client
}

#[tokio::test]
async fn nodes_that_read_two_exchanges_in_different_orders() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    let client = wide(&cluster).await;
    // The node with the hot key is still reading one input when the others want the next, which waits on its sender.
    let first = "SELECT a.s, a.w FROM w a JOIN w b ON a.hot = b.i + 0";
    let query = format!("SELECT count(*) FROM ({first}) ab FULL JOIN w c ON ab.s = c.s AND ab.w >= c.w");
    assert_eq!(client.row(&query).await, "200000");
}

#[tokio::test]
async fn a_consumer_that_ends_early() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    let client = wide(&cluster).await;
    assert_eq!(client.rows("SELECT a.w, b.w FROM w a JOIN w b USING (s) LIMIT 3").await.len(), 3);
    // All nodes but one have an empty build side, and so no use for their probe side.
    assert_eq!(client.row("SELECT count(a.w) FROM w a JOIN (SELECT s FROM t WHERE i + 0 = 5) b USING (s)").await, "1");
}

#[tokio::test]
async fn an_ordered_result_whose_senders_have_disjoint_ranges() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    let client = wide(&cluster).await;
    // The order wants all of one node's rows before any of the next node's.
    let ranked = "SELECT i, w, rank() OVER (PARTITION BY i % 3 ORDER BY w) FROM w ORDER BY i % 3, i OFFSET 199999";
    assert!(client.row(ranked).await.starts_with("200000|"));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn queries_that_each_hold_files_and_want_more() {
    tokio::join!(want_more_files(Joins::SendRows), want_more_files(Joins::ReadLocalReplicas));
}

#[cfg(target_os = "linux")]
async fn want_more_files(way: Joins) {
    let cluster = Cluster::start_with(2, SMALLEST).await;
    let client = numbers(&cluster, 20_000).await.joining(way).await;
    let query = "SELECT count(*) FROM (SELECT a.s FROM t a JOIN t b USING (s) ORDER BY 1 OFFSET 1) s";
    let clients = join_all((0..8).map(async |at| cluster.connect(at % 2 + 1).await.joining(way).await)).await;
    join_all(clients.iter().map(|client| client.run("SET shardline.query_memory = '8kB'"))).await;
    assert_eq!(client.row(query).await, "19999");
    for node in cluster.nodes() {
        crate::harness::limit_open_files(&node, open_files(&node).len() + 12);
    }
    let outcomes = patiently(join_all(clients.iter().map(|client| client.query_one(query, &[])))).await;
    let mut refused = 0;
    for outcome in outcomes {
        match outcome {
            Ok(row) => assert_eq!(row.get::<_, i64>(0), 19_999),
            Err(error) => {
                assert_eq!(error.code().unwrap().code(), "53000", "{error:?}");
                refused += 1;
            }
        }
    }
    assert!(refused > 0);
    eventually("there are files again", async || client.simple_query(query).await.is_ok()).await;
}
