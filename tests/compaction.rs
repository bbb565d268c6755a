//! Segments that are merged, and files that are collected, while clients read and write.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs,
    path::PathBuf,
};

use futures::future::join_all;

use crate::{
    harness::{Client, Cluster, USUAL_OPTIONS, eventually},
    shop::{Shop, balanced},
};

/// Before a compaction writes, and before it commits.
const STEPS: [&str; 2] = ["compact", "compacted"];

const TOTALS: &str = "SELECT count(*), count(DISTINCT id), sum(v) FROM t";

/// The ids are 1 to 4,000, in many small segments.
async fn fragmented(client: &Client, distribution: &str) {
    client.run(&format!("CREATE TABLE t (id integer, v integer) DISTRIBUTED {distribution}")).await;
    for part in 0..20 {
        client.run(&format!("INSERT INTO t SELECT {part} * 200 + g, 0 FROM generate_series(1, 200) g")).await;
    }
}

/// Adds 800 rows in enough segments that all are merged again, however few of their rows are deleted.
async fn provoke_merge(client: &Client) {
    for part in 20..24 {
        client.run(&format!("INSERT INTO t SELECT {part} * 200 + g, 0 FROM generate_series(1, 200) g")).await;
    }
}

/// The files of segments on all nodes, cached ones too.
fn files(cluster: &Cluster) -> BTreeSet<PathBuf> {
    let list = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    cluster.nodes().into_iter().flat_map(|node| list(node.data.join("shards"))).flat_map(list).collect()
}

/// How many whole files there are of each segment.
fn copies(cluster: &Cluster) -> BTreeMap<OsString, usize> {
    let mut copies = BTreeMap::new();
    for file in files(cluster).iter().filter(|file| !file.parent().unwrap().ends_with("partial")) {
        *copies.entry(file.file_name().unwrap().to_owned()).or_default() += 1;
    }
    copies
}

/// How many segments the table has, and how many rows they hold, deleted ones included.
pub async fn stored(client: &Client) -> [usize; 2] {
    let row = client.row("SELECT segments, rows + deleted_rows FROM shardline.tables WHERE name = 't'").await;
    let (segments, rows) = row.split_once('|').unwrap();
    [segments, rows].map(|number| number.parse().unwrap())
}

#[tokio::test]
async fn readers_and_writers_that_are_held_at_each_step_of_a_compaction_end_right() {
    join_all(["BY (id)", "REPLICATED"].map(async |distribution| {
        let cluster = Cluster::on_files(4).await;
        STEPS.iter().for_each(|step| cluster.close_gate(step));
        let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
        fragmented(&client, distribution).await;
        let mut held = Vec::new();
        for (turn, step) in STEPS.into_iter().enumerate() {
            cluster.held_at(step).await;
            let [reader, winner, loser, loader] = [2, 3, 4, 2].map(|node| cluster.connect(node));
            let (reader, winner, loser, loader) = tokio::join!(reader, winner, loser, loader);
            let seen = reader.row(&format!("BEGIN; {TOTALS}")).await;
            winner.run(&format!("BEGIN; UPDATE t SET v = v + 1 WHERE id % 10 = {turn}")).await;
            loser.run(&format!("BEGIN; UPDATE t SET v = 9 WHERE id % 100 = 4 + {turn} OR id = 2002 + {turn}")).await;
            client.run(&format!("DELETE FROM t WHERE id % 10 = 2 + {turn}")).await;
            held.push((seen, reader, winner, loser, shop.begin_load(&loader).await.unwrap(), loader));
            cluster.open_gate(step);
        }
        // The deleted rows, and the vectors that named them, are gone before the others commit.
        provoke_merge(&client).await;
        eventually("all is merged", async || matches!(stored(&client).await, [..=48, 4000])).await;
        for (seen, reader, winner, loser, load, loader) in held {
            winner.run("COMMIT").await;
            assert_eq!(loser.state("COMMIT").await, "40001");
            load.finish(&loader).await.unwrap();
            assert_eq!(reader.row(TOTALS).await, seen);
        }
        assert_eq!(client.row(TOTALS).await, "4000|4000|800");
        shop.check(&client).await;
    }))
    .await;
}

#[tokio::test]
async fn a_compaction_that_is_killed_at_each_step_or_overtaken_by_truncate_changes_nothing() {
    let cluster = Cluster::on_files(4).await;
    STEPS.iter().for_each(|step| cluster.close_gate(step));
    let client = cluster.connect(1).await;
    fragmented(&client, "BY (id)").await;
    client.run("DELETE FROM t WHERE id % 2 = 0; UPDATE t SET v = 1 WHERE id < 1000").await;
    for step in STEPS {
        let node = cluster.held_at(step).await;
        cluster.kill([node]).await;
        assert_eq!(cluster.connect(node % 4 + 1).await.row(TOTALS).await, "2000|2000|500");
        cluster.launcher(&format!("restart --node n{node}")).await;
        cluster.open_gate(step);
    }
    let client = cluster.connect(1).await;
    eventually("the deleted rows go", async || matches!(stored(&client).await, [..=48, 2000])).await;
    assert_eq!(client.row(TOTALS).await, "2000|2000|500");
    provoke_merge(&client).await;
    eventually("all is merged", async || matches!(stored(&client).await, [..=48, 2800])).await;
    assert_eq!(client.row(TOTALS).await, "2800|2800|500");

    cluster.close_gate("compacted");
    client.run("DELETE FROM t WHERE id > 2000").await;
    cluster.held_at("compacted").await;
    client.run("TRUNCATE t").await;
    cluster.open_gate("compacted");
    // A node starts on these rows only once it is done with the old ones.
    for id in 1..=4 {
        client.run(&format!("INSERT INTO t SELECT g * 4 + {id}, 1 FROM generate_series(1, 200) g")).await;
    }
    eventually("the new rows are merged", async || stored(&client).await[0] <= 16).await;
    assert_eq!(client.row(TOTALS).await, "800|800|800");
}

#[tokio::test]
async fn compaction_keeps_the_order_of_the_load() {
    let cluster = Cluster::on_files_with(1, "--memory 256MiB --threads 1").await;
    let client = cluster.connect(1).await;
    fragmented(&client, "REPLICATED").await;
    client.run("DELETE FROM t WHERE id % 3 = 0").await;
    eventually("all is merged", async || matches!(stored(&client).await, [..=3, 2667])).await;
    // One thread reads a replicated table in the order in which it is stored.
    let ids: Vec<_> = (1..=4000).filter(|id| id % 3 != 0).map(|id| id.to_string()).collect();
    assert_eq!(client.rows("SELECT id FROM t").await, ids);
}

#[tokio::test]
async fn a_shard_that_has_lost_a_file_does_not_keep_the_others_from_being_compacted() {
    let cluster = Cluster::on_files(1).await;
    cluster.close_gate("compact");
    let client = cluster.connect(1).await;
    // This table's first round is held at the gate, so the other's begins only once its file is gone.
    client.run("CREATE TABLE first AS SELECT 1 AS id; DELETE FROM first").await;
    cluster.held_at("compact").await;
    let earlier = cluster.segments(1);
    fragmented(&client, "BY (id)").await;
    let [before, _] = stored(&client).await;
    fs::remove_file(cluster.segments(1).into_keys().find(|file| !earlier.contains_key(file)).unwrap()).unwrap();
    cluster.open_gate("compact");
    eventually("the other shards are merged", async || stored(&client).await[0] < before / 2).await;
}

#[tokio::test]
async fn deletions_and_open_transactions_outlast_a_split_and_a_move() {
    let cluster = Cluster::on_files(3).await;
    let [client, winner, loser] = [cluster.connect(1).await, cluster.connect(2).await, cluster.connect(3).await];
    client.run("CREATE TABLE t AS SELECT g AS id, 0 AS v FROM generate_series(1, 100000) g").await;
    client.run("CREATE TABLE r AS SELECT g AS id FROM generate_series(1, 1000) g DISTRIBUTED REPLICATED").await;
    winner.run("BEGIN; UPDATE t SET id = -id, v = 1 WHERE id % 100 < 2; DELETE FROM t WHERE id % 100 = -1").await;
    winner.run("DELETE FROM r WHERE id % 100 = 1").await;
    loser.run("BEGIN; DELETE FROM t WHERE id % 100 = 3 OR id = 50002").await;
    client.run("DELETE FROM t WHERE id % 100 = 2; DELETE FROM r WHERE id % 100 = 2").await;
    cluster.launcher("add --nodes 3").await;
    balanced(&client, 6).await;

    assert_eq!(client.row(TOTALS).await, "99000|99000|0");
    assert_eq!(winner.row("SELECT count(*) FROM r").await, "990");
    winner.run("COMMIT").await;
    assert_eq!(loser.state("COMMIT").await, "40001");
    let client = cluster.connect(6).await;
    assert_eq!(client.row(TOTALS).await, "98000|98000|1000");
    assert_eq!(client.row("SELECT count(*) FROM r").await, "980");
    assert_eq!(client.rows("SELECT rows FROM shardline.tables ORDER BY name").await, ["980", "98000"]);
}

#[tokio::test]
async fn files_go_once_no_snapshot_sees_them_and_no_write_may_commit_them() {
    // What is dropped or emptied stays for as long as history does, which is a day by default.
    let cluster = Cluster::on_files_with(4, &format!("{USUAL_OPTIONS} --history 1")).await;
    let [client, reader, slow] = [cluster.connect(1).await, cluster.connect(2).await, cluster.connect(3).await];
    let create = |name| format!("CREATE TABLE {name} AS SELECT g AS id, 0 AS v FROM generate_series(1, 1000) g");
    client.run(&create("kept")).await;
    let kept = copies(&cluster);
    let segments = async || -> usize {
        client.row("SELECT segments FROM shardline.tables WHERE name = 'kept'").await.parse().unwrap()
    };
    let of_each_write = segments().await;
    client.run(&format!("{}; {} DISTRIBUTED REPLICATED", create("dropped"), create("emptied"))).await;
    client.run("DELETE FROM dropped WHERE id < 500; SELECT * FROM emptied").await;
    client.run("DROP TABLE dropped; TRUNCATE emptied").await;
    client.run("BEGIN; UPDATE kept SET v = 1; ROLLBACK").await;
    let orphaned = cluster.connect(4).await;
    orphaned.run("BEGIN; INSERT INTO kept SELECT * FROM kept").await;
    cluster.kill([4]).await;
    cluster.launcher("restart --node n4").await;
    let mut garbage = copies(&cluster);
    garbage.retain(|segment, _| !kept.contains_key(segment));
    // The reader's snapshot would see these states, and rightly keep their files.
    eventually("history has ended", async || client.row("SELECT count(*) FROM shardline.past_states").await == "0")
        .await;

    client.run(&create("t")).await;
    reader.run(&format!("BEGIN; {TOTALS}")).await;
    client.run("DROP TABLE t").await;
    slow.run("BEGIN; INSERT INTO kept SELECT id + 1000, 1 FROM kept").await;
    // Beside what is needed, this has what was written by attempts that had to start again.
    let mut written = copies(&cluster);
    written.retain(|segment, _| !garbage.contains_key(segment));

    let mut left = BTreeMap::new();
    eventually("only what is needed is left", async || {
        left = copies(&cluster);
        left.keys().all(|segment| written.contains_key(segment)) && left.len() <= 3 * of_each_write
    })
    .await;
    assert_eq!(left.len(), 3 * of_each_write);
    // A write may end with two copies if the other nodes stall, but none that it made may go.
    assert!(left.iter().all(|(segment, &copies)| copies >= written[segment].min(3)), "{written:?} became {left:?}");
    assert_eq!(reader.row(TOTALS).await, "1000|1000|0");
    slow.run("COMMIT").await;
    assert_eq!(client.row("SELECT count(*), sum(v) FROM kept").await, "2000|1000");

    // No fourth copy stays either, once no open write needs a stand-in.
    reader.run("COMMIT").await;
    eventually("three files of each segment are left", async || files(&cluster).len() == 3 * segments().await).await;
}
