//! What happens when a node runs out of something for reasons that are not its own.
#![cfg(target_os = "linux")]

use std::fs;

use futures::TryStreamExt;

use crate::{
    admission::{ENDLESS, SHORT},
    gauge::{MIB, anonymous_bytes, spill_files},
    harness::{Cluster, eventually, limit_open_files, patiently, refusal},
    memory::{REFERENCE, numbers},
    monitoring::ask,
};

pub async fn start(nodes: usize) -> Cluster {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher(&format!("up --port 0 --nodes {nodes} {REFERENCE}")).await;
    cluster
}

#[tokio::test]
async fn a_full_disk_fails_what_must_write_and_harms_nothing_else() {
    let cluster = start(3).await;
    let client = numbers(&cluster, 100_000).await;
    let (sort, contents) = (
        "SELECT count(*) FROM (SELECT repeat(s, 50) FROM t ORDER BY 1 OFFSET 1) s",
        "SELECT count(*), sum(i) FROM t WHERE s = md5(i::text)",
    );
    let folders = cluster.nodes().into_iter().flat_map(|node| ["spill", "shards"].map(|name| node.data.join(name)));
    let markers: Vec<_> = folders.map(|folder| folder.join("disk-full")).collect();
    markers.iter().for_each(|marker| fs::write(marker, "").unwrap());

    client.run("SET shardline.query_memory = '1MB'").await;
    let other = cluster.connect(2).await;
    for statement in [sort, "INSERT INTO t SELECT * FROM t", "DELETE FROM t WHERE k = 7"] {
        let (failed, count) = tokio::join!(patiently(client.simple_query(statement)), other.row(SHORT));
        let error = refusal(failed);
        assert_eq!((error.code().code(), error.hint().is_some(), &*count), ("53100", true, "100000"), "{error:?}");
    }
    eventually("the files close", async || cluster.nodes().iter().all(|node| spill_files(node) == 0)).await;
    assert_eq!(other.row(contents).await, "100000|5000050000");

    markers.iter().for_each(|marker| fs::remove_file(marker).unwrap());
    assert_eq!(client.row(sort).await, "99999");
    client.run("INSERT INTO t SELECT * FROM t").await;
    cluster.kill(1..=3).await;
    cluster.launcher("up").await;
    assert_eq!(cluster.connect(3).await.row(contents).await, "200000|10000100000");
}

#[tokio::test]
async fn the_spill_quota_follows_the_free_space() {
    let cluster = start(1).await;
    numbers(&cluster, 100_000).await;
    let marker = cluster.node(1).data.join("no-space");
    fs::write(&marker, "").unwrap();
    cluster.launcher("restart --node n1").await;
    let client = cluster.connect(1).await;
    client.run("SET shardline.query_memory = '1MB'").await;
    let groups = "SELECT count(*) FROM (SELECT DISTINCT repeat(s, 10) FROM t) s";
    for _ in 0..2 {
        assert_eq!(client.state(groups).await, "53100");
        fs::remove_file(&marker).unwrap();
        assert_eq!(client.row(groups).await, "100000");
        fs::write(&marker, "").unwrap();
    }
}

#[tokio::test]
async fn a_query_spills_on_other_replicas_when_one_disk_is_full() {
    let cluster = start(3).await;
    let client = numbers(&cluster, 100_000).await;
    fs::write(cluster.node(2).data.join("spill/disk-full"), "").unwrap();
    client.run("SET shardline.query_memory = '1MB'").await;
    let groups = "SELECT count(*) FROM (SELECT DISTINCT repeat(s, 10) FROM t) s";
    assert_eq!(client.row(groups).await, "100000");
    let attempts = format!("SELECT attempts FROM shardline.queries WHERE query = '{groups}' AND bytes_spilled > 0");
    assert_eq!(client.row(&attempts).await, "2");
}

#[tokio::test]
async fn a_node_whose_disk_has_no_room_for_a_replicated_table_has_another_read_it() {
    let cluster = start(5).await;
    let other = numbers(&cluster, 1000).await;
    fs::write(cluster.node(2).data.join("shards/disk-full"), "").unwrap();
    other
        .run("CREATE TABLE r AS SELECT generate_series AS n FROM generate_series(1, 100) DISTRIBUTED REPLICATED")
        .await;
    let client = cluster.connect(2).await;
    assert_eq!(client.row("SELECT count(*), sum(n) FROM r").await, "100|5050");
    let mixed = "SELECT sum(n) FROM (SELECT n FROM r UNION ALL SELECT i FROM t JOIN r ON i = n) u";
    assert_eq!(client.row(mixed).await, "10100");
    client.run("ANALYZE r").await;
}

#[tokio::test]
async fn a_node_whose_disk_is_full_commits_beside_another_writer_unless_they_share_a_row() {
    let mut cluster = Cluster::unstarted();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher(&format!("up --port 0 --nodes 4 {REFERENCE}")).await;
    let (sound, full) = (cluster.connect(1).await, cluster.connect(4).await);
    sound.run("SET shardline.inline = off; CREATE TABLE t AS SELECT k, 0 AS v FROM generate_series(0, 1999) k").await;
    sound.run("CREATE TABLE notes (k int, note text)").await;
    // These two keep their changes in memory while the disk fills, and the second more than a commit's record holds.
    let (small, large) = (cluster.connect(4).await, cluster.connect(4).await);
    small.run("BEGIN; UPDATE t SET v = 1 WHERE k = 1001").await;
    large.run("BEGIN").await;
    for _ in 0..2 {
        large.run("INSERT INTO notes SELECT k, repeat(md5(k::text), 32) FROM generate_series(1, 150) k").await;
    }
    fs::write(cluster.node(4).data.join("shards/disk-full"), "").unwrap();

    full.run("SET shardline.inline = off; BEGIN; UPDATE t SET v = 1 WHERE k < 1000 AND k % 2 = 1").await;
    sound.run("UPDATE t SET v = 1 WHERE k % 2 = 0").await;
    for client in [&full, &small, &large] {
        client.run("COMMIT").await;
    }
    full.run("BEGIN; UPDATE t SET v = 5 WHERE k <= 1000").await;
    sound.run("UPDATE t SET v = v WHERE k >= 1000").await;
    assert_eq!(full.state("COMMIT").await, "40001");
    assert_eq!(sound.row("SELECT sum(v), (SELECT count(*) FROM notes) FROM t").await, "1501|300");
}

#[tokio::test]
async fn statements_do_without_a_node_that_is_out_of_file_descriptors() {
    let cluster = start(4).await;
    let client = numbers(&cluster, 100_000).await;
    let contents = "SELECT count(*), sum(i) FROM t WHERE s = md5(i::text)";
    // The nodes connect to each other now, so that it is a file that cannot be opened later.
    client.run("CREATE TABLE copy AS SELECT * FROM t DISTRIBUTED BY (s)").await;
    limit_open_files(&cluster.node(2), 3);

    assert_eq!(client.row(contents).await, "100000|5000050000");
    assert_eq!(client.row(&format!("SELECT attempts FROM shardline.queries WHERE query = '{contents}'")).await, "2");
    client.run("INSERT INTO t SELECT * FROM copy").await;
    client.run("INSERT INTO t SELECT 0, 0, md5('0') FROM generate_series(1, 10)").await;
    assert_eq!(client.row(contents).await, "200010|10000100000");
}

/// Disks tend to fill together. Three that are full from spilling would mean that the query is too large.
#[tokio::test]
async fn a_query_reads_other_replicas_when_three_full_disks_cannot_take_their_missing_segments() {
    let cluster = start(8).await;
    let client = numbers(&cluster, 100_000).await;
    let dispensable = "WITH n AS (SELECT DISTINCT node FROM shardline.shards WHERE is_owner AND node <> 'n1') \
        SELECT substr(a.node, 2), substr(b.node, 2), substr(c.node, 2) FROM n a, n b, n c \
        WHERE a.node < b.node AND b.node < c.node AND NOT EXISTS (SELECT FROM shardline.shards x, shardline.shards y, \
        shardline.shards z WHERE x.shard = y.shard AND y.shard = z.shard AND x.node = a.node AND y.node = b.node \
        AND z.node = c.node) LIMIT 1";
    for node in client.row(dispensable).await.split('|').map(|number| number.parse().unwrap()) {
        fs::write(cluster.node(node).data.join("shards/disk-full"), "").unwrap();
        cluster.segments(node).keys().for_each(|file| fs::remove_file(file).unwrap());
    }
    assert_eq!(client.row("SELECT count(*), sum(i) FROM t WHERE s = md5(i::text)").await, "100000|5000050000");
}

#[tokio::test]
async fn memory_that_nobody_reserved_cancels_a_running_query_and_the_node_recovers() {
    let cluster = start(2).await;
    let other = numbers(&cluster, 1000).await;
    let (client, node) = (cluster.connect(2).await, cluster.node(2));
    let answer = client.simple_query_raw(ENDLESS).await.unwrap();
    let running = format!("SELECT count(*) FROM shardline.queries WHERE state = 'running' AND query = '{ENDLESS}'");
    eventually("it runs", async || other.row(&running).await == "1").await;

    let marker = cluster.dir().join("gates").join(format!("ballast.{}", node.pid));
    fs::create_dir_all(marker.parent().unwrap()).unwrap();
    fs::write(&marker, "118").unwrap();
    let error = refusal(patiently(answer.try_collect::<Vec<_>>()).await);
    assert_eq!((error.code().code(), error.message()), ("53200", "out of memory"));
    assert!(error.hint().is_some());

    fs::remove_file(marker).unwrap();
    eventually("the memory is back", async || anonymous_bytes(&node) < 64 * MIB).await;
    assert_eq!(client.row(SHORT).await, "1000");
}

#[tokio::test]
async fn an_idle_node_that_has_no_memory_for_a_statement_is_not_ready() {
    let cluster = start(1).await;
    let node = cluster.node(1);
    let marker = cluster.dir().join("gates").join(format!("ballast.{}", node.pid));
    fs::create_dir_all(marker.parent().unwrap()).unwrap();
    fs::write(&marker, "118").unwrap();
    eventually("it holds the ballast", async || anonymous_bytes(&node) > 118 * MIB).await;
    eventually("it says so", async || {
        let (status, reason) = ask(&node.http, "GET /ready", "").await;
        status == 503 && reason.contains("no memory")
    })
    .await;
    fs::remove_file(marker).unwrap();
    eventually("it is ready", async || ask(&node.http, "GET /ready", "").await.0 == 200).await;
}

/// Of 1,600 MiB, 100 are the catalog's.
#[tokio::test]
async fn segments_leave_a_reserve_in_which_a_table_can_be_dropped() {
    let cluster = start(3).await;
    let client = numbers(&cluster, 1000).await;
    fs::write(cluster.dir().join("no-space"), "99").unwrap();
    assert_eq!(client.state("INSERT INTO t SELECT * FROM t").await, "53100");
    assert_eq!(client.row("SELECT count(*) FROM t WHERE s = md5(i::text)").await, "1000");
    client.run("DROP TABLE t").await;
    fs::write(cluster.dir().join("no-space"), "110").unwrap();
    client.run("CREATE TABLE u AS SELECT n FROM generate_series(1, 1000) n").await;
}

#[tokio::test]
async fn spill_files_leave_room_for_writes_on_a_disk_that_others_have_nearly_filled() {
    let cluster = start(1).await;
    let client = numbers(&cluster, 100_000).await;
    fs::write(cluster.dir().join("no-space"), "190").unwrap();
    client.run("SET shardline.query_memory = '1MB'").await;
    assert_eq!(client.state("SELECT count(*) FROM (SELECT DISTINCT repeat(s, 10) FROM t) s").await, "53100");
    client.run("INSERT INTO t VALUES (0, 0, '')").await;
}

#[tokio::test]
async fn writes_and_repair_go_around_a_full_disk() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher(&format!("up --port 0 --nodes 5 --lost-after 2 {REFERENCE}")).await;
    let client = numbers(&cluster, 10_000).await;
    fs::write(cluster.node(5).data.join("shards/disk-full"), "").unwrap();
    cluster.kill([4]).await;
    let whole = "SELECT count(*) FROM shardline.shards WHERE node = 'n4' OR state <> 'ready'";
    eventually("the lost replicas are made again", async || client.row(whole).await == "0").await;
    client.run("INSERT INTO t SELECT * FROM t").await;
    assert!(client.rows("SELECT * FROM shardline.replication").await.is_empty());
}

/// There is no room for the split that would come first.
#[tokio::test]
async fn nodes_that_are_added_relieve_full_disks() {
    let cluster = start(3).await;
    let client = numbers(&cluster, 10_000).await;
    (1..=3).for_each(|node| fs::write(cluster.node(node).data.join("shards/disk-full"), "").unwrap());
    cluster.launcher("add --nodes 3").await;
    let used = "SELECT count(DISTINCT node) FROM shardline.shards WHERE state = 'ready'";
    eventually("they have replicas", async || client.row(used).await == "6").await;
    assert_eq!(client.row("SELECT count(*) FROM t WHERE s = md5(i::text)").await, "10000");
}
