//! The changes of a table between two bookmarks. `sql/changes.slt` has what one session sees.

use std::collections::BTreeSet;

use rand::{prelude::*, rngs::StdRng};

use crate::{
    harness::{Client, Cluster, eventually},
    shop::balanced,
};

/// No two rows that the table ever has are equal, so its changes are the differences between such sets.
async fn contents(client: &Client, source: &str) -> BTreeSet<String> {
    // No row moves for this join, so it loses those that are read on the wrong node.
    let rows = client.rows(&format!("SELECT k, v FROM {source} JOIN keys USING (k)")).await;
    let set = BTreeSet::from_iter(rows.iter().cloned());
    assert_eq!(set.len(), rows.len(), "{source}");
    set
}

#[tokio::test]
async fn changes_are_the_differences_of_snapshots_through_flushes_compactions_splits_and_a_restart() {
    let cluster = Cluster::start_with(2, "--memory 256MiB --threads 2 --inline-limit 4KiB").await;
    let (mut client, mut dice) = (cluster.connect(1).await, StdRng::seed_from_u64(1));
    client.run("CREATE TABLE keys AS SELECT k FROM generate_series(0, 99999) k DISTRIBUTED BY (k)").await;
    client
        .run("CREATE TABLE h (k int, v int) DISTRIBUTED BY (k); CREATE TABLE r (k int, v int) DISTRIBUTED REPLICATED")
        .await;
    let (mut versions, mut next_key) = (Vec::new(), 1);
    for step in 0..40 {
        client.run(&format!("BEGIN; CREATE BOOKMARK b{step}")).await;
        versions.push([contents(&client, "h").await, contents(&client, "r").await]);
        client.run("COMMIT").await;
        for _ in 0..6 {
            let (table, count) = (["h", "r"][dice.random_range(0..2)], *[1, 3, 10, 400].choose(&mut dice).unwrap());
            let first = dice.random_range(0..next_key);
            let condition = format!("k >= {first} AND k < {first} + {count}");
            let sql = match dice.random_range(0..4) {
                0 => format!("DELETE FROM {table} WHERE {condition}"),
                1 => format!("UPDATE {table} SET v = v + 1 WHERE {condition}"),
                _ => {
                    next_key += count;
                    format!(
                        "INSERT INTO {table} SELECT k, 0 FROM generate_series({next_key} - {count}, {next_key} - 1) k"
                    )
                }
            };
            client.run(&sql).await;
        }
        match step {
            10 => client.run("ALTER TABLE h ADD w text").await,
            20 => {
                cluster.launcher("add --nodes 3").await;
                balanced(&client, 5).await;
            }
            30 => {
                cluster.kill(1..=5).await;
                cluster.launcher("up").await;
                client = cluster.connect(4).await;
            }
            _ => {}
        }
        for (at, table) in [(0, "h"), (0, "h"), (0, "h"), (1, "r")] {
            let to = dice.random_range(0..=step);
            let from = dice.random_range(0..=to);
            let (before, after) = (&versions[from][at], &versions[to][at]);
            for (function, expected) in [("added_rows", after - before), ("deleted_rows", before - after)] {
                let source = format!("shardline.{function}('{table}', 'b{from}', 'b{to}')");
                assert_eq!(contents(&client, &source).await, expected, "{source} at step {step}");
            }
        }
    }
}

#[tokio::test]
async fn a_row_that_was_changed_in_a_shard_which_has_split_is_given_once() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT k FROM generate_series(1, 100000) k DISTRIBUTED BY (k)").await;
    client.run("CREATE BOOKMARK b").await;
    client.run("UPDATE t SET k = k WHERE k <= 100").await;
    client.run("CREATE BOOKMARK c").await;
    let shards = "SELECT count(DISTINCT shard) FROM shardline.shards";
    let before = client.row(shards).await;
    cluster.launcher("add --nodes 8").await;
    balanced(&client, 9).await;
    assert_ne!(client.row(shards).await, before);
    assert_eq!(client.row("SELECT count(*), sum(k) FROM shardline.deleted_rows('t', 'b')").await, "100|5050");
    assert_eq!(client.row("SELECT count(*), sum(k) FROM shardline.added_rows('t', 'b', 'c')").await, "100|5050");
}

#[tokio::test]
async fn a_bookmark_keeps_the_values_of_deleted_rows_while_older_files_are_collected() {
    keeps_the_values_of_deleted_rows("--history 0", "DROP TABLE dropped").await;
}

#[tokio::test]
async fn a_bookmark_keeps_the_values_of_deleted_rows_while_history_is_purged() {
    keeps_the_values_of_deleted_rows("", "DROP TABLE dropped PURGE").await;
}

async fn keeps_the_values_of_deleted_rows(history: &str, drop: &str) {
    let cluster = Cluster::start_with(1, format!("--memory 256MiB --threads 2 {history}").trim()).await;
    let client = cluster.connect(1).await;
    let create = |name| format!("CREATE TABLE {name} AS SELECT k, 2 * k AS v FROM generate_series(1, 200000) k");
    client.run(&create("dropped")).await;
    let older = cluster.segments(1);
    for sql in [drop, &create("t"), "INSERT INTO t VALUES (0, 1)", "CREATE BOOKMARK b"] {
        client.run(sql).await;
    }
    // More ranges of ids than one pass looks for.
    client.run("DELETE FROM t WHERE k % 2 = 0").await;
    client.run("PURGE TABLE t").await;
    let deleted = "SELECT deleted_rows FROM shardline.tables";
    eventually("the deleted rows are dropped", async || client.row(deleted).await == "0").await;
    eventually("older files are collected", async || older.keys().all(|file| !file.exists())).await;
    assert_eq!(client.row("SELECT count(*), sum(v) FROM shardline.deleted_rows('t', 'b')").await, "100001|20000200001");
}

#[tokio::test]
async fn a_reader_is_told_if_its_table_was_swapped_or_published_after_the_bookmark() {
    let cluster = Cluster::start(1).await;
    let (client, restorer) = (cluster.connect(1).await, cluster.connect(1).await);
    let added = |table| format!("SELECT k FROM shardline.added_rows('{table}', 'b')");
    client.run("CREATE TABLE t AS SELECT 1 AS k; CREATE TABLE rebuilt AS SELECT 2 AS k").await;
    restorer.run("BEGIN STAGED; CREATE TABLE staged AS SELECT 3 AS k").await;
    // So many that the first is committed as a piece.
    for number in 0..70 {
        restorer.run(&format!("CREATE TABLE other{number} (k int)")).await;
    }
    client.run("CREATE BOOKMARK b").await;
    restorer.run("COMMIT").await;
    client.run("INSERT INTO t VALUES (4)").await;
    client.run("ALTER TABLE t RENAME TO old; ALTER TABLE rebuilt RENAME TO t").await;
    assert_eq!([client.state(&added("t")).await, client.state(&added("staged")).await], ["55000"; 2]);
    assert_eq!(client.row(&added("old")).await, "4");
}

#[tokio::test]
async fn two_transactions_cannot_both_move_a_bookmark_past_the_same_changes() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    for sql in ["CREATE TABLE t (k int); CREATE TABLE copied (k int)", "CREATE BOOKMARK b", "INSERT INTO t VALUES (1)"]
    {
        first.run(sql).await;
    }
    let consume =
        "BEGIN; INSERT INTO copied SELECT * FROM shardline.added_rows('t', 'b'); CREATE OR REPLACE BOOKMARK b";
    first.run(consume).await;
    second.run(&format!("{consume}; INSERT INTO t VALUES (2); COMMIT")).await;
    assert_eq!(first.state("COMMIT").await, "40001");
    assert_eq!(first.rows(&format!("{consume}; COMMIT; SELECT * FROM copied ORDER BY k")).await, ["1", "2"]);
}
