//! Any node answers, and asks no more nodes than it must.

use futures::future::join_all;

use crate::harness::Cluster;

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
