//! Whether following `shardline.advice` saves what it says, and whether it keeps quiet when it should.

use crate::harness::{Client, Cluster};

const ADVICE: &str = "SELECT statement FROM shardline.advice";

const BY_ORDER: &str = "SELECT count(*), sum(r.amount * o.total) FROM returns r JOIN orders o ON r.order_id = o.id";
const BY_RETURN: &str = "SELECT count(*), sum(r.amount * n.weight) FROM returns r JOIN notes n ON r.id = n.return_id";

/// Every return has an order and a note. Returns lie with their notes.
async fn shop(cluster: &Cluster) -> Client {
    let (client, rows) = (cluster.connect(1).await, "FROM generate_series(1::bigint, 200000) g");
    let tables = [
        format!("orders AS SELECT g AS id, g * 31 % 9973 AS total, g * 7 % 20000 AS store, g % 3 AS kind {rows}"),
        format!("returns AS SELECT g AS id, g * 7919 % 200000 + 1 AS order_id, g * g % 99991 AS amount {rows}"),
        format!("notes AS SELECT g AS return_id, g * g % 65521 AS weight {rows}"),
        "stores AS SELECT g AS id, md5(g::text) AS name FROM generate_series(0::bigint, 19999) g".into(),
    ];
    for table in tables {
        client.run(&format!("CREATE TABLE {table}")).await;
    }
    client
}

/// Runs each query so many times, on all nodes in turn, and gives the bytes that all runs moved.
async fn run(cluster: &Cluster, workload: &[(&str, usize)]) -> f64 {
    let mut moved = 0.0;
    for &(query, runs) in workload {
        for turn in 0..runs {
            let client = cluster.connect(1 + turn % 4).await;
            client.run(query).await;
            let last =
                "SELECT bytes_moved FROM shardline.queries WHERE state = 'done' ORDER BY started_at DESC LIMIT 1";
            moved += client.row(last).await.parse::<f64>().unwrap();
        }
    }
    moved
}

/// The workload has run once, and moved `before`.
async fn follow(cluster: &Cluster, workload: &[(&str, usize)], before: f64, expected: &str) {
    let client = cluster.connect(2).await;
    assert_eq!(client.rows(ADVICE).await.first().map(String::as_str), Some(expected));
    let promised: f64 = client.row("SELECT max(bytes_saved) FROM shardline.advice").await.parse().unwrap();
    client.run(expected).await;
    let saved = before - run(cluster, workload).await;
    println!("{expected}: {before} bytes before, {promised} promised, {saved} saved");
    assert!((0.75..1.33).contains(&(saved / promised)), "promised {promised}, saved {saved}");
}

#[tokio::test]
async fn a_new_key_is_advised_only_when_it_saves_more_than_it_spoils() {
    let cluster = Cluster::start(4).await;
    let client = shop(&cluster).await;
    run(&cluster, &[(BY_RETURN, 3), ("SELECT kind, sum(total) FROM orders GROUP BY 1", 3)]).await;
    assert_eq!(client.rows(ADVICE).await, [""; 0], "nothing moves");
    let mut before = run(&cluster, &[(BY_ORDER, 1)]).await;
    assert_eq!(client.rows(ADVICE).await, [""; 0], "three local joins outweigh one that moves");

    let unseen = cluster.connect(3).await;
    unseen.run(&format!("SET shardline.reuse = off; {}", [BY_ORDER; 11].join("; "))).await;
    assert_eq!(client.rows(ADVICE).await, [""; 0], "that session teaches nothing");

    before += run(&cluster, &[(BY_ORDER, 11)]).await;
    client.run("CREATE USER ann PASSWORD 'a' RIGHTS read").await;
    let ann = crate::users::log_in(&cluster, 2, "ann", "a").await.unwrap();
    assert_eq!(ann.rows(ADVICE).await, [""; 0], "it would tell of another user's joins");
    let workload = [(BY_ORDER, 12), (BY_RETURN, 3)];
    follow(&cluster, &workload, before, "ALTER TABLE public.returns SET DISTRIBUTED BY (order_id)").await;
    assert_eq!(client.rows(ADVICE).await, [""; 0], "no way back is advised");
}

#[tokio::test]
async fn a_small_table_that_keeps_being_sent_is_to_be_replicated() {
    let cluster = Cluster::start(4).await;
    let client = shop(&cluster).await;
    let by_store = "SELECT max(s.name || o.total) FROM orders o JOIN stores s ON o.store = s.id";
    let with_notes = "SELECT sum(o.total * n.weight) FROM orders o JOIN notes n ON o.id = n.return_id";
    let mut before = run(&cluster, &[(by_store, 4), (with_notes, 8)]).await;
    assert_eq!(client.rows(ADVICE).await, [""; 0], "sending the table to every node would move more");
    before += run(&cluster, &[(by_store, 16)]).await;
    let workload = [(by_store, 20), (with_notes, 8)];
    follow(&cluster, &workload, before, "ALTER TABLE public.stores SET DISTRIBUTED REPLICATED").await;
    assert_eq!(client.rows(ADVICE).await, [""; 0]);
}
