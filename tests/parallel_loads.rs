//! Many clients that each COPY a part of one table.

use std::{fmt::Write, fs};

use futures::future::join_all;

use crate::{
    harness::{Cluster, eventually},
    memory::REFERENCE,
};

const CLIENTS: usize = 8;
const ROWS_EACH: usize = 30_000;

/// `a` and `b` are equal, which only a sample can tell.
fn lines(part: usize) -> String {
    let line = |mut text: String, id| writeln!(text, "{id},{0},{0}", id % 10).map(|()| text).unwrap();
    (part * ROWS_EACH..(part + 1) * ROWS_EACH).fold(String::new(), line)
}

fn packs(cluster: &Cluster, node: usize) -> usize {
    fs::read_dir(cluster.node(node).data.join("shards/packs")).map_or(0, Iterator::count)
}

#[tokio::test]
async fn their_rows_lie_in_packs_that_outlast_a_kill() {
    let cluster = Cluster::on_files(3).await;
    cluster.connect(1).await.run("CREATE TABLE t (id bigint, a integer, b integer) DISTRIBUTED BY (id)").await;
    let copy = async |part: usize| {
        let client = cluster.connect(part % 3 + 1).await;
        client.copy("COPY t FROM STDIN (FORMAT csv)", lines(part)).await.unwrap();
    };
    let mut parts = 0;
    eventually("every node has a pack", async || {
        join_all((parts..parts + CLIENTS).map(copy)).await;
        parts += CLIENTS;
        (1..=3).all(|node| packs(&cluster, node) > 0)
    })
    .await;
    cluster.kill(1..=3).await;
    cluster.launcher("up").await;
    let (client, rows) = (cluster.connect(1).await, parts * ROWS_EACH);
    assert_eq!(client.row("SELECT count(*), sum(id) FROM t").await, format!("{rows}|{}", rows * (rows - 1) / 2));
}

/// Such nodes have eight short tickets and two heavy ones, of which loads get one.
#[tokio::test]
async fn one_that_finds_no_short_ticket_takes_a_heavy_one() {
    let cluster = Cluster::start_with(3, REFERENCE).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id bigint, a integer, b integer) DISTRIBUTED BY (id)").await;
    cluster.close_gate("write");
    let copy = async |part: usize| {
        let client = cluster.connect(part % 3 + 1).await;
        client.copy("COPY t FROM STDIN (FORMAT csv)", lines(part)).await.unwrap();
    };
    let watch = async {
        let begun = "SELECT count(*) FROM shardline.queries WHERE query LIKE 'COPY%' AND attempts > 0";
        eventually("nine have begun", async || client.row(begun).await == "9").await;
        cluster.open_gate("write");
    };
    tokio::join!(join_all((0..12).map(copy)), watch);
    let rows = 12 * ROWS_EACH;
    assert_eq!(client.row("SELECT count(*), sum(id) FROM t").await, format!("{rows}|{}", rows * (rows - 1) / 2));
}

#[tokio::test]
async fn their_merge_outlasts_a_rollback_among_them_and_a_kill() {
    let cluster = Cluster::on_files(3).await;
    cluster.connect(1).await.run("CREATE TABLE t (id bigint, a integer, b integer) DISTRIBUTED BY (id)").await;
    cluster.close_gate("compacted");
    let copy = async |part: usize| {
        let client = cluster.connect(part % 3 + 1).await;
        client.run("BEGIN").await;
        client.copy("COPY t FROM STDIN (FORMAT csv)", lines(part)).await.unwrap();
        client.run(if part + 1 < CLIENTS { "COMMIT" } else { "ROLLBACK" }).await;
    };
    join_all((0..CLIENTS).map(copy)).await;
    let (rows, totals) = ((CLIENTS - 1) * ROWS_EACH, "SELECT count(*), sum(id) FROM t");
    let expected = format!("{rows}|{}", rows * (rows - 1) / 2);

    let merging = cluster.held_at("compacted").await;
    cluster.kill([merging]).await;
    let client = cluster.connect(merging % 3 + 1).await;
    assert_eq!(client.row(totals).await, expected);
    cluster.launcher(&format!("restart --node n{merging}")).await;
    cluster.open_gate("compacted");
    // A merge that began before the last commits may leave three segments beside its own.
    let are_few = "SELECT count(*) FROM shardline.tables
        WHERE name = 't' AND segments <= 4 * (SELECT count(DISTINCT shard) FROM shardline.shards)";
    eventually("the segments are merged", async || client.row(are_few).await == "1").await;
    assert_eq!(client.row(totals).await, expected);
}

#[tokio::test]
async fn rows_keep_their_ids_and_their_values_in_merges_that_copy_pages() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id bigint, a integer, b integer) DISTRIBUTED BY (id)").await;
    cluster.close_gate("compacted");
    for part in 0..4 {
        client.copy("COPY t FROM STDIN (FORMAT csv)", lines(part)).await.unwrap();
    }
    cluster.held_at("compacted").await;
    // Too few for the segments to be written again without them.
    client.run("DELETE FROM t WHERE a = 3").await;
    let totals = "SELECT count(*), sum(id), sum(id * a), sum(b), count(*) FILTER (WHERE id % 10 = 3) FROM t";
    let before = client.row(totals).await;
    assert!(before.starts_with(&format!("{}|", 4 * ROWS_EACH / 10 * 9)) && before.ends_with("|0"), "{before}");
    cluster.open_gate("compacted");
    let are_merged = "SELECT count(*) FROM shardline.tables
        WHERE name = 't' AND segments <= 2 * (SELECT count(DISTINCT shard) FROM shardline.shards)";
    eventually("each shard has one segment and one vector", async || client.row(are_merged).await == "1").await;
    assert_eq!(client.row(totals).await, before);
}

#[tokio::test]
async fn the_node_that_deals_the_rows_out_draws_their_sample() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id bigint, a integer, b integer) DISTRIBUTED BY (id)").await;
    client.copy("COPY t FROM STDIN (FORMAT csv)", lines(0)).await.unwrap();
    eventually("all rows are expected to pass", async || {
        let plan = client.rows("EXPLAIN SELECT id FROM t WHERE a - b = 0").await;
        plan.iter().any(|line| line.contains("Scan") && line.contains("(30.0K rows)"))
    })
    .await;
}
