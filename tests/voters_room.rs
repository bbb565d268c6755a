//! What clones and history take of the voters' disks.
#![cfg(target_os = "linux")]

use std::{
    fs,
    os::unix::fs::MetadataExt,
    time::{Duration, Instant},
};

use crate::{
    harness::{Cluster, eventually},
    known_bug,
};

/// Its disks have a reserve of 100 MiB, and `leave_free` says how much is free in all.
async fn on_small_disks() -> Cluster {
    let mut cluster = Cluster::unstarted();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher("up --port 0 --nodes 3 --memory 1GiB --threads 2").await;
    cluster
}

fn leave_free(cluster: &Cluster, mib: u64) {
    for marker in cluster.nodes().iter().map(|node| node.data.join("no-space")) {
        fs::write(marker.with_extension("new"), mib.to_string()).unwrap();
        fs::rename(marker.with_extension("new"), marker).unwrap();
    }
}

fn state_file_mib(cluster: &Cluster) -> u64 {
    fs::metadata(cluster.nodes()[0].data.join("catalog/voter.redb")).unwrap().blocks() >> 11
}

#[tokio::test]
async fn clones_and_past_states_copy_no_inlined_rows_and_the_voters_give_their_room_back() {
    let cluster = on_small_disks().await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT k, 0 AS v, md5(k::text) FROM generate_series(1, 1500) k").await;
    for round in 0..40 {
        client.run("UPDATE t SET v = v + 1").await;
        client.run(&format!("CREATE TABLE c{round} CLONE t")).await;
    }
    assert!(state_file_mib(&cluster) < 40, "the commits have 7 MB, and the file {} MiB", state_file_mib(&cluster));
    assert_eq!(cluster.connect(3).await.row("SELECT sum(v) FROM c19").await, "30000");

    while state_file_mib(&cluster) < 40 {
        client.run("INSERT INTO t SELECT k, 0, md5(random()::text) FROM generate_series(1, 2000) k").await;
    }
    // The rows are flushed, and then no snapshot may see them any more.
    let began = Instant::now();
    while state_file_mib(&cluster) >= 24 {
        assert!(began.elapsed() < Duration::from_secs(240), "the file keeps its size");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(client.row("SELECT sum(v) FROM c39").await, "60000");
}

#[tokio::test]
async fn only_what_makes_room_may_use_the_second_half_of_the_reserve() {
    let cluster = on_small_disks().await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE a AS SELECT generate_series(1, 100000) AS k; CREATE TABLE b AS TABLE a").await;
    leave_free(&cluster, 40);
    let mut clones = (0..).map(|number| format!("CREATE TABLE c{number} CLONE a"));
    // Voters look at their disks twice a second, and the leader asks them as often.
    let mut accepted_at = Instant::now();
    eventually("clones are refused for two seconds", async || {
        match client.simple_query(&clones.next().unwrap()).await {
            Ok(_) => accepted_at = Instant::now(),
            Err(error) => assert_eq!(error.code().unwrap().code(), "53100"),
        }
        accepted_at.elapsed() > Duration::from_secs(2)
    })
    .await;
    assert_eq!(client.state("CREATE TABLE d (k int)").await, "53100");
    client.run("DROP TABLE a").await;
    client.run("TRUNCATE b").await;
    assert_eq!(client.row("SELECT count(*) FROM shardline.past_states WHERE name IN ('a', 'b')").await, "0");
    leave_free(&cluster, 1000);
    eventually("a table can be made", async || client.simple_query("CREATE TABLE d (k int)").await.is_ok()).await;
}

#[tokio::test]
async fn a_partition_can_be_dropped_on_full_disks() {
    let cluster = on_small_disks().await;
    let client = cluster.connect(1).await;
    let setup = "CREATE TABLE t (k int) PARTITION BY RANGE (k); CREATE TABLE old PARTITION OF t FOR VALUES FROM (0) TO (200000);
        INSERT INTO t SELECT generate_series(1, 100000)";
    client.run(setup).await;
    leave_free(&cluster, 100);
    known_bug::shows("a partition can be dropped on full disks", client.simple_query("DROP TABLE old").await.is_ok());
}

#[tokio::test]
async fn clones_of_a_fresh_table_share_the_files_of_its_flush() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(1).await;
    for (name, distributed) in [("hashed", "BY (k)"), ("replicated", "REPLICATED")] {
        client.run(&format!("CREATE TABLE {name} (k int, v int) DISTRIBUTED {distributed}")).await;
        client.run(&format!("INSERT INTO {name} SELECT k, 1 FROM generate_series(1, 500) k")).await;
        client.run(&format!("DELETE FROM {name} WHERE k = 500")).await;
        for number in 0..20 {
            client.run(&format!("CREATE TABLE {name}{number} CLONE {name}")).await;
        }
        client.run(&format!("UPDATE {name}1 SET v = 2 WHERE k = 1; ALTER TABLE {name}2 DROP COLUMN v")).await;
    }
    tokio::time::sleep(Duration::from_secs(25)).await;
    eventually("few files are left", async || (1..80).contains(&cluster.segments(1).len())).await;
    for name in ["hashed", "replicated"] {
        client.run(&format!("DELETE FROM {name}3 WHERE k <= 9; DELETE FROM {name} WHERE k = 1")).await;
        let sums = ["", "0", "1", "3"].map(|number| format!("(SELECT sum(v) FROM {name}{number})")).join(", ");
        assert_eq!(client.row(&format!("SELECT {sums}, (SELECT count(*) FROM {name}2)")).await, "498|499|500|490|499");
    }
}
