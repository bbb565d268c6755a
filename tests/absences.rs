//! Reads, writes and compaction while a replica is down, full, slow or behind.
#![cfg(target_os = "linux")]

use std::{
    fs,
    time::{Duration, Instant},
};

use crate::{
    compaction::stored,
    harness::{Client, Cluster, eventually},
    scarcity,
};

/// Each load makes a segment in every shard.
async fn load_often(client: &Client, loads: usize) {
    for _ in 0..loads {
        client.run("INSERT INTO t SELECT n FROM generate_series(1, 1000) n").await;
    }
}

async fn fill_disk(cluster: &Cluster, node: usize) {
    fs::write(cluster.node(node).data.join("shards/disk-full"), "").unwrap();
    cluster.until_logged(node, "has no room for more segments").await;
}

#[tokio::test]
async fn a_node_that_returns_is_read_only_once_it_has_caught_up() {
    let cluster = Cluster::on_files(3).await;
    ["compact", "fetch"].into_iter().for_each(|step| cluster.close_gate(step));
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (n integer)").await;
    cluster.kill([3]).await;
    load_often(&client, 20).await;
    cluster.launcher("restart --node n3").await;

    for node in [1, 3] {
        assert_eq!(cluster.connect(node).await.row("SELECT sum(n) FROM t").await, "10010000");
    }
    assert!(cluster.segments(3).is_empty(), "a scan has fetched files");
    cluster.open_gate("fetch");
    let doubted = "SELECT count(reason) FROM shardline.nodes";
    eventually("it is read again", async || client.row(doubted).await == "0").await;
    assert!(!cluster.segments(3).is_empty());
}

#[tokio::test]
async fn what_is_written_while_a_replica_is_down_is_merged_and_older_segments_keep_their_copies() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (n integer)").await;
    client.run("INSERT INTO t SELECT -n FROM generate_series(1, 1000) n").await;
    let [shards, _] = stored(&client).await;
    cluster.kill([3]).await;
    client.run("DELETE FROM t WHERE n < 0").await;
    load_often(&client, 40).await;

    eventually("the segments are merged", async || stored(&client).await[0] < 8 * shards).await;
    assert_eq!(stored(&client).await[1], 41_000);
    assert_eq!(client.row("SELECT sum(n) FROM t").await, (40 * 500_500).to_string());
}

#[tokio::test]
async fn deleted_rows_are_dropped_while_a_replica_is_full() {
    let cluster = scarcity::start(4).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) n").await;
    fill_disk(&cluster, 4).await;
    client.run("DELETE FROM t WHERE n % 2 = 0").await;
    eventually("the rows are dropped", async || stored(&client).await[1] == 50_000).await;
    assert!(client.rows("SELECT * FROM shardline.replication").await.is_empty());
    assert_eq!(client.row("SELECT sum(n) FROM t").await, "2500000000");
}

/// No node can stand in, so a rewrite would have two copies where the rows have three.
#[tokio::test]
async fn no_rewrite_is_made_that_could_not_be_committed() {
    let cluster = scarcity::start(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) n").await;
    fill_disk(&cluster, 3).await;
    client.run("DELETE FROM t WHERE n % 2 = 0").await;
    let files = || [1, 2].map(|node| cluster.segments(node).len());
    let before = files();
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(files(), before);

    fs::remove_file(cluster.node(3).data.join("shards/disk-full")).unwrap();
    eventually("the rows are dropped", async || stored(&client).await[1] == 50_000).await;
}

#[tokio::test]
async fn a_node_whose_disk_is_full_takes_its_clients_writes() {
    let cluster = scarcity::start(4).await;
    fill_disk(&cluster, 2).await;
    fs::write(cluster.node(2).data.join("spill/disk-full"), "").unwrap();
    let client = cluster.connect(2).await;
    for (name, distribution) in [("hashed", "BY (n)"), ("copied", "REPLICATED")] {
        client.run(&format!("CREATE TABLE {name} AS SELECT 1 AS n DISTRIBUTED {distribution}")).await;
        client.run(&format!("INSERT INTO {name} SELECT n FROM generate_series(2, 100000) n")).await;
        client.copy(&format!("COPY {name} FROM STDIN"), "0\n".repeat(100_000)).await.unwrap();
        client.run(&format!("UPDATE {name} SET n = -n")).await;
        client.run(&format!("DELETE FROM {name} WHERE n < -100")).await;
        assert_eq!(client.row(&format!("SELECT count(*), sum(n) FROM {name}")).await, "100100|-5050");
    }
}

#[tokio::test]
async fn a_node_whose_disk_is_full_takes_its_clients_small_writes() {
    let mut cluster = Cluster::unstarted();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher("up --port 0 --nodes 4 --memory 256MiB --threads 2").await;
    let client = cluster.connect(2).await;
    client.run("CREATE TABLE hashed (n integer); CREATE TABLE copied (n integer) DISTRIBUTED REPLICATED").await;
    client.run("BEGIN; INSERT INTO hashed VALUES (1); INSERT INTO copied VALUES (1)").await;
    fill_disk(&cluster, 2).await;
    client.run("COMMIT").await;
    for name in ["hashed", "copied"] {
        client.run(&format!("INSERT INTO {name} VALUES (2)")).await;
        client.run(&format!("INSERT INTO {name} SELECT n FROM generate_series(3, 100) n")).await;
        client.copy(&format!("COPY {name} FROM STDIN"), "101\n".to_owned()).await.unwrap();
        client.run(&format!("UPDATE {name} SET n = -n")).await;
        client.run(&format!("DELETE FROM {name} WHERE n < -100")).await;
        assert_eq!(client.row(&format!("SELECT count(*), sum(n) FROM {name}")).await, "100|-5050");
    }
}

#[tokio::test]
async fn a_write_through_a_node_whose_syncs_are_slow_goes_around_it() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(&include_str!("preload/slow_syncs.rs").replace("from_secs(1)", "from_secs(2)"));
    cluster.launcher("up --port 0 --nodes 5 --memory 256MiB --threads 2").await;
    let client = cluster.connect(4).await;
    client.run("CREATE TABLE t (n integer)").await;
    load_often(&client, 1).await;
    [4, 5].into_iter().for_each(|node| fs::write(cluster.node(node).data.join("syncs-crawl"), "").unwrap());
    let (struck, mut waits) = (Instant::now(), Vec::new());
    while struck.elapsed() < Duration::from_secs(25) {
        let sent = Instant::now();
        load_often(&client, 1).await;
        waits.push(sent.elapsed());
    }
    assert!(waits.iter().all(|wait| wait.as_secs() < 15), "{waits:.1?}");
    assert_eq!(client.row("SELECT count(*) FROM t").await, (1000 * (waits.len() + 1)).to_string());
}
