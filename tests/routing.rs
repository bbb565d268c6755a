//! Any node answers, and asks no more nodes than it must.

use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;

use crate::harness::{Cluster, eventually};

#[tokio::test]
async fn every_node_sees_what_any_node_has_acknowledged() {
    // More nodes than voters, so that some only follow the catalog.
    let cluster = Cluster::start(7).await;
    let clients = join_all((1..=7).map(|node| cluster.connect(node))).await;
    clients[6].run("CREATE TABLE facts (k integer) DISTRIBUTED BY (k)").await;
    clients[5].run("CREATE TABLE kinds (k integer) DISTRIBUTED REPLICATED").await;
    for (written, writer) in (1..).zip(&clients) {
        writer.run(&format!("INSERT INTO facts VALUES ({written}); INSERT INTO kinds VALUES ({written})")).await;
        for reader in &clients {
            assert_eq!(reader.row("SELECT count(*) FROM facts JOIN kinds USING (k)").await, written.to_string());
        }
    }
}

#[tokio::test]
async fn a_query_on_one_key_touches_its_owner_and_no_other_node() {
    let cluster = Cluster::start(7).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE a AS SELECT g AS k FROM generate_series(1, 5000) g DISTRIBUTED BY (k)").await;
    client.run("CREATE TABLE b AS SELECT k, g FROM a, generate_series(1, 3) g DISTRIBUTED BY (k)").await;
    let nodes_for = async |condition: String, rows: &str| -> usize {
        let sql = format!("SELECT count(*) FROM a JOIN b ON a.k = b.k WHERE {condition}");
        assert_eq!(client.row(&sql).await, rows);
        client.row(&format!("SELECT nodes FROM shardline.queries WHERE query = '{sql}'")).await.parse().unwrap()
    };
    assert_eq!(nodes_for("a.k > 0".into(), "15000").await, 7);
    for key in 1..10 {
        // The second is the coordinator.
        assert!(nodes_for(format!("a.k = {key}"), "3").await <= 2);
    }
}

/// Stops node 7 during each query, until queries leave it out. Gives the nodes that are not simply up then.
async fn troubles_of_a_node_that_runs_between_stops_for(rest: Duration) -> Vec<String> {
    let cluster = Cluster::start(7).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE a AS SELECT g AS k FROM generate_series(1, 5000) g DISTRIBUTED BY (k)").await;
    let last = "SELECT nodes, attempts FROM shardline.queries WHERE query = 'SELECT sum(k) FROM a' ORDER BY started_at DESC LIMIT 1";
    let is_avoided = async || {
        tokio::time::sleep(rest).await;
        // Too short a stop for it to be taken for dead.
        cluster.signal(7, Signal::SIGSTOP);
        let wake = async {
            tokio::time::sleep(Duration::from_millis(1200)).await;
            cluster.signal(7, Signal::SIGCONT);
        };
        assert_eq!(tokio::join!(client.row("SELECT sum(k) FROM a"), wake).0, "12502500");
        client.row(last).await == "6|1"
    };
    assert!(!is_avoided().await, "once is not enough");
    eventually("the slow node is left out", is_avoided).await;
    client.rows("SELECT node, state, reason FROM shardline.nodes WHERE state <> 'up' OR reason IS NOT NULL").await
}

const QUARANTINED: &str = "n7|up|it is quarantined, because queries had to wait for it";

#[tokio::test]
async fn a_node_that_keeps_queries_waiting_has_its_shards_read_elsewhere() {
    assert_eq!(troubles_of_a_node_that_runs_between_stops_for(Duration::from_secs(1)).await, [QUARANTINED]);
}

/// Either verdict may come first.
#[tokio::test]
async fn a_node_that_hardly_runs_between_its_stops_is_left_out_and_not_taken_for_down() {
    let troubles = troubles_of_a_node_that_runs_between_stops_for(Duration::ZERO).await;
    assert!(troubles == [QUARANTINED] || troubles == ["n7|unwell|it is starved of CPU"], "{troubles:?}");
}
