//! A call on a file holds its thread while the disk hangs, but must not hold a statement. Each fault lasts to the end.
#![cfg(target_os = "linux")]

use std::{
    fs,
    pin::pin,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    SinkExt, StreamExt,
    future::{join, join_all},
};
use tokio_postgres::error::SqlState;

use crate::{
    harness::{Cluster, patiently, refusal},
    memory::numbers,
};

/// What the documents promise for an error. A node whose sync hangs gives it after about 17 seconds.
const ERROR_WITHIN: Duration = Duration::from_secs(30);

/// Of 100 KB each, these are more than a node keeps in memory.
const VIEWS: usize = 100;

async fn start(nodes: usize, threads: usize) -> Cluster {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/hangs.rs"));
    cluster.launcher(&format!("up --port 0 --nodes {nodes} --memory 128MiB --threads {threads}")).await;
    numbers(&cluster, 1000).await;
    cluster
}

fn hang(cluster: &Cluster, node: usize, marker: &str) {
    fs::write(cluster.node(node).data.join(marker), "").unwrap();
}

fn assert_turned_away<T>(outcome: Result<T, tokio_postgres::Error>) {
    let error = refusal(outcome);
    assert_eq!(*error.code(), SqlState::SYSTEM_ERROR, "{error}");
}

/// The node has threads to spare, so none of its pools is stuck.
#[tokio::test]
async fn a_query_does_without_a_replica_whose_reads_hang() {
    let cluster = start(3, 4).await;
    let client = cluster.connect(1).await;
    hang(&cluster, 2, "shards/reads-hang");
    assert_eq!(patiently(client.row("SELECT sum(i) FROM t")).await, "500500");
}

/// The only node of a cluster gets no verdict.
#[tokio::test]
async fn the_clients_of_a_node_whose_reads_hang_get_an_answer_or_an_error() {
    let ask = async |nodes| {
        let cluster = start(nodes, 1).await;
        let client = cluster.connect(nodes).await;
        hang(&cluster, nodes, "shards/reads-hang");
        assert_turned_away(patiently(client.simple_query("SELECT sum(i) FROM t")).await);
    };
    join_all([1, 3].map(ask)).await;
}

#[tokio::test]
async fn a_copy_into_a_node_whose_disk_hangs_fails_and_saves_nothing() {
    let cluster = start(3, 2).await;
    let (own, other) = (cluster.connect(2).await, cluster.connect(1).await);
    other.run("CREATE TABLE w (s text)").await;
    hang(&cluster, 2, "spill/disk-hangs");
    hang(&cluster, 2, "shards/disk-hangs");
    let copy = async {
        let mut rows = pin!(own.copy_in("COPY w FROM STDIN").await?);
        for part in 0..400 {
            let line = |at| format!("{:x}\n", model::hash::remix(at, part));
            rows.send(Bytes::from((0..5000).map(line).collect::<String>())).await?;
        }
        rows.finish().await
    };
    assert_turned_away(patiently(copy).await);
    assert_eq!(other.row("SELECT count(*) FROM w").await, "0");
}

/// The node asks itself for its history as it asks others, and its thread for such calls is writing a segment.
#[tokio::test]
async fn a_query_on_the_history_of_a_node_whose_disk_hangs_ends() {
    let cluster = start(4, 1).await;
    let (own, other, watcher) = (cluster.connect(2).await, cluster.connect(1).await, cluster.connect(1).await);
    other.run("CREATE TABLE w (k bigint) DISTRIBUTED BY (k)").await;
    hang(&cluster, 2, "control-stuck");
    let write = other.simple_query("INSERT INTO w SELECT * FROM generate_series(1, 1000)");
    // Once the node has its verdict, nobody asks it. So a query must be under way before that.
    let ask = async {
        while own.simple_query("SELECT count(*) FROM shardline.queries").await.is_ok() {
            if watcher.row("SELECT count(*) FROM shardline.nodes WHERE state <> 'up'").await != "0" {
                break;
            }
        }
    };
    let _ = patiently(join(write, ask)).await;
}

/// The probe's syncs go on working. A commit whose record was written may yet take effect, and its error must say so.
#[tokio::test]
async fn a_write_whose_own_sync_hangs_gets_an_error() {
    let write = async |(marker, state, rows): (&str, SqlState, &[&str])| {
        let cluster = start(1, 1).await;
        let client = cluster.connect(1).await;
        client.run("CREATE TABLE w (k bigint)").await;
        client.run("BEGIN; INSERT INTO w VALUES (1)").await;
        hang(&cluster, 1, marker);
        let last = if state == SqlState::SYSTEM_ERROR { "INSERT INTO w VALUES (2)" } else { "COMMIT" };
        let sent = Instant::now();
        let error = refusal(patiently(client.simple_query(last)).await);
        assert_eq!(*error.code(), state, "{error}");
        assert!(sent.elapsed() <= ERROR_WITHIN, "it came after {:?}", sent.elapsed());

        fs::remove_file(cluster.node(1).data.join(marker)).unwrap();
        client.run("ROLLBACK").await;
        let recovery = async { while client.simple_query("INSERT INTO t (i) VALUES (0)").await.is_err() {} };
        patiently(recovery).await;
        assert!(rows.contains(&&*client.row("SELECT count(*) FROM w").await));
    };
    let segment = ("shards/syncs-hang", SqlState::SYSTEM_ERROR, &["0"][..]);
    let record = ("catalog/syncs-hang", SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN, &["0", "1"][..]);
    join_all([segment, record].map(write)).await;
}

/// It is a replica's segment that hangs, or the log of the catalog's leader.
#[tokio::test]
async fn a_node_on_which_one_sync_hangs_is_found_unwell_and_left_out() {
    let write = async |(node, marker): (usize, &str)| {
        let cluster = start(3, 2).await;
        let client = cluster.connect(3).await;
        client.run("CREATE TABLE w (k bigint)").await;
        hang(&cluster, node, marker);
        // On a slow machine the verdict may come too late for this one.
        let first = patiently(client.simple_query("INSERT INTO w SELECT * FROM generate_series(1, 1000)")).await;
        let rows: &[&str] = if first.is_ok() { &["1000"] } else { &["0", "1000"] };
        let is_unwell = format!("SELECT state <> 'up' FROM shardline.nodes WHERE node = 'n{node}'");
        patiently(async { while client.row(&is_unwell).await != "t" {} }).await;
        patiently(client.run("INSERT INTO w SELECT -i FROM generate_series(1, 1000) i")).await;
        assert_eq!(client.row("SELECT count(*) FROM w WHERE k < 0").await, "1000");
        assert!(rows.contains(&&*client.row("SELECT count(*) FROM w WHERE k > 0").await));
    };
    join_all([(2, "shards/syncs-hang"), (1, "catalog/syncs-hang")].map(write)).await;
}

/// The node has one session thread, which must not be the one that waits.
#[tokio::test]
async fn a_client_whose_answer_is_in_a_spill_file_that_hangs_gets_an_error() {
    let cluster = start(3, 1).await;
    let client = cluster.connect(2).await;
    let large = "SELECT repeat(md5(g::text), 100) FROM generate_series(1, 30000) g";
    let mut rows = pin!(client.simple_query_raw(large).await.unwrap());
    rows.next().await.unwrap().unwrap();
    hang(&cluster, 2, "spill/reads-hang");
    let first_error = async {
        while let Some(row) = rows.next().await {
            row?;
        }
        Ok(())
    };
    assert_turned_away(patiently(first_error).await);
}

/// The node's copy of a large catalog is on its disk, and the session thread that binds a statement needs it. The node
/// has one such thread for this user. What that has stopped waiting for must not harm the copy.
#[tokio::test]
async fn a_statement_that_reads_a_large_catalog_from_a_disk_that_hangs_gets_an_error() {
    let cluster = start(1, 1).await;
    let (client, hasty) = (cluster.connect(1).await, cluster.connect(1).await);
    for at in 0..VIEWS {
        client.run(&format!("CREATE VIEW v{at} AS SELECT '{}'", "v".repeat(100_000))).await;
    }
    hasty.run("SET statement_timeout = '1s'").await;
    let read_all = async |client: &tokio_postgres::Client| {
        for at in 0..VIEWS {
            client.simple_query(&format!("SELECT count(*) FROM v{at}")).await?;
        }
        Ok(())
    };
    hang(&cluster, 1, "catalog/reads-hang");
    assert_eq!(*refusal(patiently(read_all(&hasty)).await).code(), SqlState::QUERY_CANCELED);
    assert_turned_away(patiently(read_all(&client)).await);
    assert_turned_away(patiently(client.simple_query("SELECT count(*) FROM pg_views")).await);

    fs::remove_file(cluster.node(1).data.join("catalog/reads-hang")).unwrap();
    let recovery = async {
        while let Err(error) = read_all(&client).await {
            assert_turned_away::<()>(Err(error));
        }
    };
    patiently(recovery).await;
}

#[tokio::test]
async fn a_change_of_rights_waits_for_its_own_disk_no_longer_than_other_statements() {
    let cluster = start(4, 2).await;
    let client = cluster.connect(4).await;
    hang(&cluster, 4, "disk-hangs");
    let outcome = tokio::time::timeout(Duration::from_secs(20), client.simple_query("CREATE ROLE late")).await;
    assert_eq!(refusal(outcome.expect("it still waits")).code(), &SqlState::IO_ERROR);
    cluster.connect(1).await.run("CREATE ROLE late").await;
}
