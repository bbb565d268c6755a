//! Every file gets three sound copies, the last one is never given up, and one that is lost stops nothing else.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use crate::{
    harness::{Client, Cluster, eventually},
    shop::balanced,
};

const ROWS: &str = "SELECT n AS k, md5(n::text) AS v FROM generate_series(1, 2000) n";
const COUNT: &str = "SELECT count(*) FROM t WHERE v = md5(k::text)";

async fn with_table(cluster: &Cluster) -> Client {
    let client = cluster.connect(1).await;
    client.run(&format!("CREATE TABLE t AS {ROWS}")).await;
    client
}

fn flip_a_bit(file: &Path, sound: &[u8]) {
    let mut flipped = sound.to_vec();
    flipped[sound.len() / 2] ^= 1;
    fs::write(file, flipped).unwrap();
}

/// Where these nodes have each file.
fn copies(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) -> BTreeMap<OsString, Vec<PathBuf>> {
    let mut copies: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for file in nodes.into_iter().flat_map(|node| cluster.segments(node).into_keys()) {
        copies.entry(file.file_name().unwrap().into()).or_default().push(file);
    }
    copies
}

#[tokio::test]
async fn a_drain_has_the_copies_that_stay_read_and_repaired_first() {
    let cluster = Cluster::on_files(2).await;
    let client = with_table(&cluster).await;
    let sound = cluster.segments(1);
    sound.iter().for_each(|(file, contents)| flip_a_bit(file, contents));
    client.run("DRAIN NODE n2").await;
    eventually("the files that stay are sound", async || cluster.segments(1) == sound).await;
}

#[tokio::test]
async fn a_write_is_on_three_disks_although_replicas_are_down() {
    let cluster = Cluster::on_files(5).await;
    let client = with_table(&cluster).await;
    eventually("all vote", async || client.row("SELECT bool_and(is_voter) FROM shardline.nodes").await == "t").await;
    // No copy is made later.
    cluster.close_gate("fetch");
    for node in [5, 4] {
        cluster.kill([node]).await;
        client.run(&format!("CREATE TABLE t{node} AS {ROWS}")).await;
        let state = format!("SELECT state FROM shardline.nodes WHERE node = 'n{node}'");
        eventually("it is known to be down", async || client.row(&state).await == "down").await;
        let short = client.rows("SELECT name FROM shardline.replication").await;
        assert!(short.contains(&"t".into()) && !short.contains(&format!("t{node}")), "{short:?}");
    }
    let all = "SELECT count(*) FROM (SELECT * FROM t4 UNION ALL SELECT * FROM t5) t WHERE v = md5(k::text)";
    assert_eq!(client.row(all).await, "4000");
    cluster.open_gate("fetch");
    cluster.launcher("up").await;
    balanced(&client, 5).await;
    assert_eq!(client.row(all).await, "4000");
}

#[tokio::test]
async fn a_write_on_two_disks_gets_its_third_as_soon_as_a_node_can_take_it() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    eventually("all vote", async || client.row("SELECT bool_and(is_voter) FROM shardline.nodes").await == "t").await;
    client.run("CREATE TABLE earlier AS SELECT 1 AS n").await;
    cluster.kill([3]).await;
    client.run(&format!("CREATE TABLE t AS {ROWS}")).await;
    cluster.launcher("add --nodes 1").await;
    let short = "SELECT name FROM shardline.replication WHERE name = 't'";
    eventually("it has three copies", async || client.rows(short).await.is_empty()).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_scrub_reads_the_disk_and_not_the_cache() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/stale_cache.rs"));
    cluster.launcher("up --port 0 --nodes 2 --memory 256MiB --threads 2 --scrub-every 1").await;
    with_table(&cluster).await;
    let sound = cluster.segments(2);
    let (file, contents) = sound.first_key_value().unwrap();
    flip_a_bit(&cluster.dir().join("rotten"), contents);
    fs::rename(cluster.dir().join("rotten"), file.with_extension("disk")).unwrap();
    eventually("the disk's copy is replaced", async || cluster.segments(2) == sound).await;
}

#[tokio::test]
async fn the_scrub_reaches_every_file_of_a_node_that_keeps_restarting() {
    let cluster = Cluster::on_files_with(3, "--memory 256MiB --threads 2 --scrub-every 8").await;
    with_table(&cluster).await;
    let sound = cluster.segments(3);
    let (file, contents) = sound.last_key_value().unwrap();
    flip_a_bit(file, contents);
    eventually("the file is sound again", async || {
        cluster.launcher("restart --node n3").await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.segments(3) == sound
    })
    .await;
}

#[tokio::test]
async fn a_node_makes_its_folders_again_and_is_unwell_while_it_cannot_create_files() {
    let cluster = Cluster::on_files(3).await;
    let client = with_table(&cluster).await;
    let partial = cluster.node(3).data.join("shards/partial");
    let is_blocked = async || fs::remove_dir(&partial).and_then(|()| fs::File::create_new(&partial)).is_ok();
    eventually("a file has taken the folder's place", is_blocked).await;
    let state = "SELECT state FROM shardline.nodes WHERE node = 'n3'";
    eventually("it is unwell", async || client.row(state).await == "unwell").await;
    client.run(&format!("INSERT INTO t {ROWS}")).await;
    let owner = cluster.node(3).data.join("shards/owner");
    fs::remove_file(&owner).unwrap();
    fs::remove_file(partial).unwrap();
    let short = "SELECT * FROM shardline.replication";
    eventually("it has caught up", async || client.rows(short).await.is_empty()).await;
    eventually("it has claimed its segments again", async || fs::read(&owner).is_ok_and(|it| !it.is_empty())).await;
    cluster.launcher("restart --node n3").await;
}

#[tokio::test]
async fn a_lost_file_holds_up_no_move_and_no_split() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    client.run(&format!("CREATE TABLE scratch AS {ROWS}")).await;
    copies(&cluster, 1..=3).pop_first().unwrap().1.iter().for_each(|file| fs::remove_file(file).unwrap());
    with_table(&cluster).await;
    assert_eq!(client.state("SELECT max(v) FROM scratch").await, "XX001");
    cluster.launcher("add --nodes 2").await;
    let grown = "SELECT count(DISTINCT node) = 5 AND count(DISTINCT shard) > 12 FROM shardline.shards";
    eventually("all nodes have replicas", async || client.row(grown).await == "t").await;
    assert_eq!([client.row(COUNT).await, client.state("SELECT max(v) FROM scratch").await], ["2000", "XX001"]);
    let shards = "SELECT count(DISTINCT shard) FROM shardline.shards";
    eventually("every shard is split", async || client.row(shards).await == "24").await;
    assert_eq!(client.state("SELECT max(v) FROM scratch").await, "XX001");

    client.run("DROP TABLE scratch").await;
    balanced(&client, 5).await;
    assert_eq!([client.row(COUNT).await, client.row(shards).await], ["2000", "24"]);
}

#[tokio::test]
async fn files_that_are_put_back_after_their_shards_were_split_give_each_row_once() {
    let cluster = Cluster::on_files(3).await;
    cluster.close_gate("compact");
    let client = cluster.connect(1).await;
    client.run(&format!("CREATE TABLE t AS {ROWS} DISTRIBUTED BY (v, k)")).await;
    client.run("DELETE FROM t WHERE k % 10 = 0").await;
    let files: Vec<_> = (1..=3).flat_map(|node| cluster.segments(node)).collect();
    files.iter().for_each(|(file, _)| fs::remove_file(file).unwrap());
    cluster.launcher("add --nodes 2").await;
    let grown = "SELECT count(DISTINCT node), count(DISTINCT shard) FROM shardline.shards";
    eventually("every shard is split, and some move", async || client.row(grown).await == "5|24").await;
    assert_eq!(client.state(COUNT).await, "XX001");

    files.iter().for_each(|(file, contents)| fs::write(file, contents).unwrap());
    balanced(&client, 5).await;
    let paired = "SELECT count(*), sum(k) FROM t JOIN t other USING (v, k)";
    assert_eq!(client.row(paired).await, "1800|1800000");
    client.run("DELETE FROM t WHERE k > 1000").await;
    assert_eq!(client.row(paired).await, "900|450000");
    cluster.open_gate("compact");
    let compacted = "SELECT segments <= 24, rows FROM shardline.tables";
    eventually("each shard has a file of its own", async || client.row(compacted).await == "t|900").await;
    assert_eq!(client.row(paired).await, "900|450000");
}

#[tokio::test]
async fn last_copies_on_a_drained_node_that_is_down_hold_up_no_move_and_no_split() {
    let cluster = Cluster::on_files(4).await;
    let client = with_table(&cluster).await;
    cluster.kill([4]).await;
    let on_fourth = copies(&cluster, [4]);
    let others = copies(&cluster, 1..=3).into_iter().filter(|(name, _)| on_fourth.contains_key(name));
    others.flat_map(|(_, files)| files).for_each(|file| fs::remove_file(file).unwrap());
    client.run("DRAIN NODE n4").await;
    cluster.launcher("add --nodes 3").await;
    let moved = "SELECT count(DISTINCT node), count(DISTINCT shard), bool_and(node <> 'n4') FROM shardline.shards";
    eventually("all shards are split and move", async || client.row(moved).await == "6|32|t").await;

    cluster.launcher("up").await;
    balanced(&client, 6).await;
    assert_eq!(client.row(COUNT).await, "2000");
}

#[tokio::test]
async fn a_lost_file_holds_up_no_compaction_of_other_shards() {
    let cluster = Cluster::on_files(1).await;
    cluster.close_gate("compact");
    let client = with_table(&cluster).await;
    fs::remove_file(cluster.segments(1).pop_first().unwrap().0).unwrap();
    for _ in 0..4 {
        client.run("INSERT INTO t SELECT n, '' FROM generate_series(1, 100) n").await;
    }
    cluster.open_gate("compact");
    let segments = "SELECT segments < 15 FROM shardline.tables";
    eventually("three shards of four are compacted", async || client.row(segments).await == "t").await;
}

#[tokio::test]
async fn a_replicated_table_is_repaired_from_a_cache_and_shown_as_lost_without_one() {
    let cluster = Cluster::on_files(4).await;
    let client = cluster.connect(1).await;
    client.run(&format!("CREATE TABLE t AS {ROWS} DISTRIBUTED REPLICATED")).await;
    let (name, files) = copies(&cluster, 1..=4).pop_first().unwrap();
    let (holders, others): (Vec<_>, Vec<_>) = (1..=4).partition(|&node| !cluster.segments(node).is_empty());
    let (reader, cached) =
        (cluster.connect(holders[0]).await, cluster.node(others[0]).data.join("shards/cache").join(name));
    eventually("it is cached", async || cached.exists()).await;
    let damage = |file: &PathBuf| fs::write(file, vec![0; file.metadata().unwrap().len() as usize]).unwrap();
    let states = async || client.rows("SELECT state FROM shardline.replication").await;

    files.iter().for_each(damage);
    assert_eq!(reader.row(COUNT).await, "2000");
    let sound = fs::read(&cached).unwrap();
    let are_sound = || files.iter().all(|file| fs::read(file).unwrap() == sound);
    eventually("it is repaired", async || are_sound() && states().await.is_empty()).await;

    files.iter().chain([&cached]).for_each(damage);
    assert_eq!(reader.state(COUNT).await, "XX001");
    eventually("it is listed", async || states().await == ["lost"]).await;
}

#[tokio::test]
async fn a_drain_waits_for_a_last_copy_that_is_absent_and_hands_it_on_once_it_is_back() {
    let cluster = Cluster::on_files(3).await;
    let client = with_table(&cluster).await;
    let files = copies(&cluster, 1..=3).pop_first().unwrap().1;
    let sound = fs::read(&files[2]).unwrap();
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!(client.state(COUNT).await, "XX001");
    let short = "SELECT state FROM shardline.replication";
    eventually("it is listed", async || client.rows(short).await == ["lost"]).await;

    client.run("DRAIN NODE n3").await;
    let left = async || client.row("SELECT replicas FROM shardline.nodes WHERE node = 'n3'").await;
    eventually("all other shards have left", async || left().await == "1").await;
    // The rebalancer tries again within five seconds.
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(left().await, "1");

    fs::write(&files[2], &sound).unwrap();
    eventually("the last has left", async || left().await == "0").await;
    assert!(files[..2].iter().all(|file| fs::read(file).unwrap() == sound));
    assert_eq!(client.row(COUNT).await, "2000");
}
