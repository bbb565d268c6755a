//! Small tables, whose few files hold rows of any key, and how they spread.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::harness::{Client, Cluster, eventually};

fn files(cluster: &Cluster) -> usize {
    (1..=cluster.nodes().len()).map(|node| cluster.segments(node).len()).sum()
}

/// Each segment must be on its three replicas. A slow one gets a stand-in, so there may be more copies.
async fn segments(cluster: &Cluster) -> usize {
    let copies = || (1..=cluster.nodes().len()).flat_map(|node| cluster.segments(node).into_values()).counts();
    eventually("every segment has three copies", async || copies().values().all(|&count| count >= 3)).await;
    assert!(copies().values().all(|&count| count <= 6));
    copies().len()
}

async fn is_read_whole(client: &Client, table: &str) -> bool {
    client.rows(&format!("EXPLAIN SELECT count(*) FROM {table}")).await.concat().contains("all of narrow")
}

#[tokio::test]
async fn on_a_wide_cluster_a_small_table_is_one_segment_and_a_large_one_goes_straight_to_its_shards() {
    let cluster = Cluster::start_with(16, "--memory 128MiB --threads 1").await;
    let client = cluster.connect(16).await;
    client.run("CREATE TABLE made AS SELECT k, 'name ' || k AS name FROM generate_series(1, 15000) k").await;
    client.run("CREATE TABLE copied (k int PRIMARY KEY, name text)").await;
    let lines = String::from_iter((1..=15_000).map(|k| format!("{k}\tname {k}\n")));
    client.copy("COPY copied FROM STDIN", lines).await.unwrap();
    assert_eq!(segments(&cluster).await, 2);

    client.run("CREATE TABLE large AS SELECT k, k % 15000 + 1 AS other FROM generate_series(1, 600000) k").await;
    assert_eq!(segments(&cluster).await, 2 + 64);
    assert!(is_read_whole(&client, "made").await && !is_read_whole(&client, "large").await);
    for strategy in ["auto", "shuffle", "broadcast"] {
        client.run(&format!("SET shardline.join_strategy = {strategy}")).await;
        let joins = "FROM large JOIN made ON made.k = other LEFT JOIN copied ON copied.k = large.k";
        assert_eq!(client.row(&format!("SELECT count(*) || ' ' || count(copied.k) {joins}")).await, "600000 15000");
    }
    assert_eq!(client.state("INSERT INTO copied VALUES (7, 'again')").await, "23505");
}

/// Each pair is of a writer whose deletions are narrow and one whose deletions go to the shards, or are inlined.
#[tokio::test]
async fn two_transactions_cannot_delete_one_row_whatever_their_files() {
    let cluster = Cluster::with_narrow_tables(4, "1000", "1KiB").await;
    let (one, other) = (cluster.connect(1).await, cluster.connect(4).await);
    for (inline, theirs) in [("on", "k = 250"), ("on", "k BETWEEN 250 AND 400"), ("off", "k BETWEEN 250 AND 400")] {
        for narrow_commits_first in [true, false] {
            one.run("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT k FROM generate_series(1, 500) k").await;
            one.run("BEGIN; DELETE FROM t WHERE k BETWEEN 100 AND 300").await;
            other.run(&format!("SET shardline.inline = {inline}")).await;
            other.run(&format!("BEGIN; DELETE FROM t WHERE {theirs}")).await;
            let (first, second) = if narrow_commits_first { (&one, &other) } else { (&other, &one) };
            first.run("COMMIT").await;
            assert_eq!(second.state("COMMIT").await, "40001", "{inline}, {theirs}");
        }
    }
}

type Rows = BTreeMap<i32, i32>;

/// By whichever plan is best, and by shards. `keys` has the same distribution key, so the join misses a misplaced row.
async fn assert_has(client: &Client, source: &str, rows: &Rows) {
    let expected = Vec::from_iter(rows.iter().map(|(k, v)| format!("{k}:{v}")));
    for without in ["none", "all"] {
        client.run(&format!("SET shardline.without = '{without}'")).await;
        let query = format!("SELECT k || ':' || v FROM {source} JOIN keys USING (k) ORDER BY k");
        assert_eq!(client.rows(&query).await, expected, "{source} without {without}");
    }
    client.run("RESET shardline.without").await;
}

async fn write_at_random(client: &Client, dice: &mut StdRng, rows: &mut Rows, most_key: i32) {
    let (first, count) = (dice.random_range(0..most_key), *[1, 5, 100, 300].choose(dice).unwrap());
    let (keys, last) = (first..first + count, first + count - 1);
    let sql = match dice.random_range(0..4) {
        0 => {
            rows.retain(|k, _| !keys.contains(k));
            format!("DELETE FROM t WHERE k BETWEEN {first} AND {last}")
        }
        1 => {
            rows.range_mut(keys).for_each(|(_, v)| *v += 1);
            format!("UPDATE t SET v = v + 1 WHERE k BETWEEN {first} AND {last}")
        }
        _ => {
            keys.for_each(|k| _ = rows.entry(k).or_insert(0));
            format!("INSERT INTO t SELECT k, 0 FROM generate_series({first}, {last}) k ON CONFLICT DO NOTHING")
        }
    };
    client.run(&sql).await;
}

#[tokio::test]
async fn rows_keys_and_changes_hold_while_a_table_is_merged_split_and_spread() {
    let cluster = Cluster::with_narrow_tables(4, "1500", "1KiB").await;
    let (client, mut dice, mut rows) = (cluster.connect(4).await, StdRng::seed_from_u64(1), Rows::new());
    client.run("CREATE TABLE keys AS SELECT k FROM generate_series(0, 99999) k DISTRIBUTED BY (k)").await;
    client.run("CREATE TABLE t (k int PRIMARY KEY, v int)").await;
    let mut marked = Vec::new();
    for step in 0..30 {
        client.run(&format!("CREATE BOOKMARK b{step}")).await;
        marked.push(rows.clone());
        client.run("BEGIN").await;
        for _ in 0..3 {
            write_at_random(&client, &mut dice, &mut rows, if step < 15 { 1000 } else { 6000 }).await;
            assert_has(&client, "t", &rows).await;
        }
        client.run("COMMIT").await;
        if step == 8 {
            cluster.launcher("add --nodes 2").await;
            let is_split = "SELECT count(DISTINCT shard) > 16 FROM shardline.shards";
            eventually("the shards are split", async || client.row(is_split).await == "t").await;
        }
        assert_has(&client, "t", &rows).await;
        if let Some((k, _)) = rows.first_key_value() {
            assert_eq!(client.state(&format!("INSERT INTO t VALUES ({k}, 0)")).await, "23505");
        }
    }
    assert!(rows.len() > 1500);
    client.run("CREATE BOOKMARK last").await;
    for (step, before) in marked.iter().enumerate() {
        // A row that was deleted and added again with its old value is in both, so only the net change is certain.
        let [added, deleted] =
            ["added", "deleted"].map(|it| format!("SELECT k, v FROM shardline.{it}_rows('t', 'b{step}', 'last')"));
        let net = format!("({added} EXCEPT ALL {deleted}) net");
        let added = rows.iter().filter(|(k, v)| before.get(k) != Some(v)).map(|(&k, &v)| (k, v)).collect();
        assert_has(&client, &net, &added).await;
    }
}

#[tokio::test]
async fn a_narrow_table_takes_a_large_load_and_is_narrow_again_after_truncate() {
    let cluster = Cluster::with_narrow_tables(4, "1000", "0").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT k FROM generate_series(1, 500) k").await;
    client.run("DELETE FROM t WHERE k <= 100").await;
    assert!(is_read_whole(&client, "t").await);
    client.run("INSERT INTO t SELECT k FROM generate_series(501, 100000) k").await;
    assert_eq!(client.row("SELECT count(*) FROM t").await, "99900");
    client.run("DELETE FROM t WHERE k <= 200").await;
    assert_eq!(client.row("SELECT count(*) || ' ' || min(k) FROM t").await, "99800 201");

    client.run("TRUNCATE t; INSERT INTO t VALUES (1)").await;
    assert!(is_read_whole(&client, "t").await);
    assert_eq!(client.row("SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn a_table_that_has_outgrown_its_limit_spreads_by_itself() {
    let cluster = Cluster::with_narrow_tables(4, "1000", "0").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT k FROM generate_series(1, 900) k").await;
    assert_eq!(segments(&cluster).await, 1);
    client.run("INSERT INTO t SELECT k FROM generate_series(901, 1800) k").await;
    eventually("every shard has a segment", async || files(&cluster) >= 16 * 3).await;
    assert!(!is_read_whole(&client, "t").await);
    assert_eq!(client.row("SELECT count(DISTINCT k) || ' ' || count(*) FROM t").await, "1800 1800");
}
