//! Reads on full disks, and a long `COPY` whose own node's disk fills. That disk keeps its rows for another attempt, and takes some of its segments.
#![cfg(target_os = "linux")]

use std::{fs, pin::pin};

use bytes::Bytes;
use futures::SinkExt;

use crate::{
    harness::{Cluster, refusal},
    scarcity::start,
};

/// About 24 MB when packed, which is more than may be kept in memory, and more than sockets hold when sent.
const ROWS_IN_STEP: usize = 48_000;
const ROWS_IN_MESSAGE: usize = 100;

/// The rows come in steps, before each of which the disk has so many MiB free. Says whether the `COPY` succeeded.
async fn outlasts(cluster: &Cluster, free_mib: &[u64]) -> bool {
    let (client, other) = (cluster.connect(4).await, cluster.connect(1).await);
    other.run("CREATE TABLE t (k int, note text) DISTRIBUTED BY (k)").await;
    let row =
        |key: u16| format!("{key}\t{}\n", String::from_iter((0..32).map(|_| format!("{:x}", rand::random::<u128>()))));
    let copy = async {
        let mut sink = pin!(client.copy_in::<_, Bytes>("COPY t FROM STDIN").await?);
        for free_mib in free_mib {
            // Renamed, since a marker that is seen empty means a full disk.
            let marker = cluster.node(4).data.join("no-space");
            fs::write(marker.with_extension("new"), free_mib.to_string()).unwrap();
            fs::rename(marker.with_extension("new"), marker).unwrap();
            for _ in 0..ROWS_IN_STEP / ROWS_IN_MESSAGE {
                sink.send(String::from_iter((0..ROWS_IN_MESSAGE).map(|_| row(0))).into()).await?;
            }
        }
        // Only these reach all shards, so no segment shows earlier that the disk is full.
        sink.send(String::from_iter((0..1000).map(row)).into()).await?;
        sink.finish().await
    };
    let outcome = copy.await;
    let rows = if outcome.is_ok() { free_mib.len() * ROWS_IN_STEP + 1000 } else { 0 };
    assert!(outcome.is_ok() || refusal(outcome).code().code() == "53100");
    assert_eq!(other.row("SELECT count(*), count(DISTINCT left(note, 30)) FROM t").await, format!("{rows}|{rows}"));
    rows > 0
}

#[tokio::test]
async fn a_copy_leaves_its_own_full_disk_while_it_can_still_start_again() {
    let cluster = start(4).await;
    let has_succeeded = outlasts(&cluster, &[1000, 0]).await;
    // That is logged only while another attempt can follow.
    cluster.until_logged(4, "an attempt failed").await;
    assert!(has_succeeded);
}

/// At first the disk has room for segments, but no longer for spill files.
#[tokio::test]
async fn a_copy_outlasts_its_own_disk_filling_slowly() {
    assert!(outlasts(&start(4).await, &[1000, 150, 0]).await);
}

/// No other replica could take a shard over, and the nodes outside the table's home shard have never read it.
#[tokio::test]
async fn a_narrow_table_is_read_although_no_disk_can_cache_it() {
    let mut cluster = Cluster::unstarted();
    cluster.variables.push(("SHARDLINE_NARROW_ROWS", "1000"));
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher("up --port 0 --nodes 7 --memory 128MiB --threads 1 --inline-limit 1KiB").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT k, md5(k::text) AS s FROM generate_series(1, 500) k").await;
    assert!(client.rows("EXPLAIN SELECT count(*) FROM t").await.concat().contains("all of narrow"));
    cluster.nodes().iter().for_each(|node| fs::write(node.data.join("shards/no-space"), "").unwrap());
    for node in 1..=7 {
        let sql = "SELECT count(*), sum(k) FROM t WHERE s = md5(k::text)";
        assert_eq!(cluster.connect(node).await.row(sql).await, "500|125250");
    }
}
