//! Commits that are too small for files. The catalog's side is tested in `catalog-copy`, and faults also in the simulation.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use itertools::Itertools;
use rand::{prelude::*, rngs::StdRng};

use crate::{
    files::{EVERY_TYPE, tool},
    gauge::Gauge,
    harness::{Client, Cluster, eventually},
    memory::REFERENCE,
    shop::{Errors, Shop, balanced},
};

const TOTALS: &str = "SELECT count(*), sum(k), sum(v) FROM t";

/// Has the rows 0 to 9, inlined.
async fn small_table(client: &Client) {
    client.run("DROP TABLE IF EXISTS t").await;
    client.run("CREATE TABLE t AS SELECT k, 0 AS v FROM generate_series(0, 9) k DISTRIBUTED BY (k)").await;
}

/// A deletion vector makes the table's flush due at once. The row with the key 0 pays for that.
async fn start_flush(client: &Client) {
    client.run("BEGIN; SET LOCAL shardline.inline = off; DELETE FROM t WHERE k = 0; COMMIT").await;
}

async fn segments(client: &Client) -> u64 {
    client.row("SELECT segments FROM shardline.tables WHERE name = 't'").await.parse().unwrap()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn inlining_ends_before_the_disks_reserve() {
    let mut cluster = Cluster::unstarted();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher(&format!("up --port 0 --nodes 3 {REFERENCE}")).await;
    let client = cluster.connect(1).await;
    small_table(&client).await;
    // The reserve is 100 MiB.
    let leave = |free_mib: [&str; 3]| {
        for (node, free_mib) in cluster.nodes().iter().zip(free_mib) {
            std::fs::write(node.data.join("no-space"), free_mib).unwrap();
        }
    };
    let refill = "TRUNCATE t; INSERT INTO t VALUES (1, 1)";
    let writes_a_file = async || {
        client.run(refill).await;
        segments(&client).await > 0
    };
    for free_mib in [["130"; 3], ["1000", "1000", "90"]] {
        leave(free_mib);
        eventually("commits write files", writes_a_file).await;
        leave(["1000"; 3]);
        eventually("commits are inlined again", async || !writes_a_file().await).await;
    }
    leave(["90"; 3]);
    eventually("commits are refused", async || client.simple_query(refill).await.is_err()).await;
    assert_eq!(client.state("INSERT INTO t VALUES (2, 2)").await, "53100");
    assert_eq!(client.row(TOTALS).await, "1|1|1");
    client.run("DROP TABLE t").await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_commit_just_after_a_disk_has_filled_leaves_the_reserve_alone() {
    let mut cluster = Cluster::unstarted();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher(&format!("up --port 0 --nodes 1 {REFERENCE}")).await;
    let client = cluster.connect(1).await;
    small_table(&client).await;
    std::fs::write(cluster.node(1).data.join("no-space"), "90").unwrap();
    assert_eq!(client.state("INSERT INTO t VALUES (10, 0)").await, "53100");
}

#[tokio::test]
async fn small_commits_write_no_file_and_outlive_every_process() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(2).await;
    cluster.close_gate("flush");
    small_table(&client).await;
    client.copy("COPY t FROM STDIN", "10\t1\n11\t1\n").await.unwrap();
    client
        .run("BEGIN; INSERT INTO t VALUES (12, 1); UPDATE t SET v = v + 5 WHERE k >= 9; DELETE FROM t WHERE k = 1")
        .await;
    client
        .run("CREATE TABLE r (a serial, b text) DISTRIBUTED REPLICATED; INSERT INTO r (b) VALUES ('x'), ('y'); COMMIT")
        .await;
    let inserts =
        "SELECT DISTINCT nodes, bytes_moved FROM shardline.queries WHERE query LIKE 'INSERT%' OR query LIKE 'COPY%'";
    assert_eq!(client.row(inserts).await, "1|0");
    cluster.kill(1..=3).await;
    assert!((1..=3).all(|node| cluster.segments(node).is_empty()));
    cluster.launcher("up").await;
    for node in 1..=3 {
        let client = cluster.connect(node).await;
        assert_eq!(client.row(TOTALS).await, "12|77|23");
        assert_eq!(client.rows("SELECT k, b FROM t JOIN r ON k = a + 1 ORDER BY k").await, ["2|x", "3|y"]);
        assert_eq!(client.row("SELECT rows, bytes > 0 FROM shardline.tables WHERE name = 't'").await, "12|t");
    }
}

#[tokio::test]
async fn every_type_is_the_same_inlined_as_in_a_file_and_after_a_backup() {
    let (inlining, on_files, restored) = tokio::join!(Cluster::start(2), Cluster::on_files(1), Cluster::start(1));
    inlining.close_gate("flush");
    for cluster in [&inlining, &on_files] {
        cluster.connect(1).await.run(EVERY_TYPE).await;
    }
    tool(&inlining, &["backup", "saved"]).await.unwrap();
    tool(&restored, &["restore", inlining.dir().join("saved").to_str().unwrap()]).await.unwrap();
    let rows =
        async |cluster: &Cluster| cluster.connect(1).await.rows("SELECT * FROM every").await.into_iter().sorted();
    for cluster in [&inlining, &restored] {
        itertools::assert_equal(rows(cluster).await, rows(&on_files).await);
    }
}

#[tokio::test]
async fn rows_that_are_compressed_count_in_full_and_come_back_on_every_path() {
    let cluster = Cluster::start(2).await;
    cluster.close_gate("flush");
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (k int PRIMARY KEY, v text) DISTRIBUTED BY (k)").await;
    client.run("BEGIN; INSERT INTO t SELECT k, repeat('é' || k, 100 * k) FROM generate_series(0, 19) k").await;
    let sound = "SELECT count(*) FROM t WHERE v = repeat('é' || k, 100 * k) AND k > 0";
    assert_eq!(client.row(sound).await, "19");
    client.run("COMMIT; ALTER TABLE t ADD COLUMN w int; UPDATE t SET w = 1 WHERE k = 19").await;
    cluster.kill(1..=2).await;
    cluster.launcher("up").await;
    let client = cluster.connect(2).await;
    assert_eq!(client.row(sound).await, "19");
    assert_eq!(client.state("INSERT INTO t VALUES (18, repeat('x', 999))").await, "23505");
    assert_eq!(client.row("SELECT segments, bytes > 70000 FROM shardline.tables WHERE name = 't'").await, "0|t");
    cluster.open_gate("flush");
    start_flush(&client).await;
    eventually("the rows are flushed", async || segments(&client).await > 1).await;
    assert_eq!(client.row(sound).await, "19");
}

#[tokio::test]
async fn a_flush_changes_nothing_for_deletes_and_snapshots_that_span_it() {
    let cluster = Cluster::start(3).await;
    let [client, reader, early, late] = [1, 2, 3, 1].map(|node| cluster.connect(node));
    let (client, reader, early, late) = tokio::join!(client, reader, early, late);
    small_table(&client).await;
    reader.run("BEGIN; SELECT 1 FROM t WHERE false").await;
    early.run("BEGIN; DELETE FROM t WHERE k = 1").await;
    late.run("BEGIN; UPDATE t SET v = 100 WHERE k = 2").await;
    // The flush drops this row together with its deletion.
    client.run("UPDATE t SET v = 7 WHERE k = 2").await;
    cluster.close_gate("flushed");
    start_flush(&client).await;
    cluster.held_at("flushed").await;
    client.run("DELETE FROM t WHERE k = 3; INSERT INTO t VALUES (20, 1)").await;
    assert_eq!(client.row(TOTALS).await, "9|62|8");
    cluster.open_gate("flushed");
    eventually("the rows are flushed", async || segments(&client).await > 1).await;
    assert_eq!(client.row(TOTALS).await, "9|62|8");
    early.run("COMMIT").await;
    assert_eq!(late.state("COMMIT").await, "40001");
    assert_eq!((reader.row(TOTALS).await, client.row(TOTALS).await), ("10|45|0".into(), "8|61|8".into()));
    assert_eq!(client.row("SELECT rows FROM shardline.tables WHERE name = 't'").await, "8");
}

#[tokio::test]
async fn a_flush_that_a_truncate_has_overtaken_brings_no_row_back() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    small_table(&client).await;
    cluster.close_gate("flushed");
    start_flush(&client).await;
    cluster.held_at("flushed").await;
    client.run("TRUNCATE t; INSERT INTO t SELECT k, 1 FROM generate_series(0, 19) k").await;
    cluster.open_gate("flushed");
    start_flush(&client).await;
    eventually("the new rows are flushed", async || segments(&client).await > 1).await;
    assert_eq!(client.row(TOTALS).await, "19|190|19");
}

#[tokio::test]
async fn two_changes_of_a_row_conflict_wherever_each_of_them_and_the_row_are_kept() {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    cluster.close_gate("flush");
    let ways = ["on", "off"].map(|way| format!("BEGIN; SET LOCAL shardline.inline = {way};"));
    for (rows, ours, theirs) in itertools::iproduct!(&ways, &ways, &ways) {
        let create = "CREATE TABLE t AS SELECT 1 AS k, n, 0 AS v FROM generate_series(1, 9) n DISTRIBUTED BY (k)";
        first.run(&format!("{rows} DROP TABLE IF EXISTS t; {create}; COMMIT")).await;
        // The ranges of their ids overlap, and share no end.
        for (our_rows, their_rows, conflicts) in [("1, 5, 9", "2, 5, 8", true), ("1, 4, 9", "3, 6", false)] {
            first.run(&format!("{ours} UPDATE t SET v = v + 1 WHERE n IN ({our_rows})")).await;
            second.run(&format!("{theirs} UPDATE t SET v = v + 10 WHERE n IN ({their_rows}); COMMIT")).await;
            match conflicts {
                true => assert_eq!(first.state("COMMIT").await, "40001"),
                false => first.run("COMMIT").await,
            }
        }
        assert_eq!(second.row(TOTALS).await, "9|9|53", "{rows} {ours} {theirs}");
    }
}

#[tokio::test]
async fn an_inlined_write_breaks_premises_even_once_it_is_flushed_and_a_flush_breaks_none() {
    let cluster = Cluster::start(1).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(1).await);
    let changes = ["SELECT count(*) FROM t; TRUNCATE t", "ALTER TABLE t SET DISTRIBUTED BY (v)"];
    cluster.close_gate("flush");
    for change in changes {
        small_table(&client).await;
        other.run(&format!("BEGIN; {change}")).await;
        client.run("INSERT INTO t VALUES (10, 0)").await;
        assert_eq!(other.state("COMMIT").await, "40001");
    }
    for (change, is_written) in changes.into_iter().cartesian_product([true, false]) {
        small_table(&client).await;
        cluster.close_gate("flush");
        start_flush(&client).await;
        other.run(&format!("BEGIN; {change}")).await;
        if is_written {
            client.run("INSERT INTO t VALUES (10, 0)").await;
        }
        cluster.open_gate("flush");
        eventually("the rows are flushed", async || segments(&client).await > 1).await;
        match is_written {
            true => assert_eq!(other.state("COMMIT").await, "40001"),
            false => other.run("COMMIT").await,
        }
    }
}

#[tokio::test]
async fn a_deleted_row_raises_no_error_and_added_columns_are_null() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TEMP TABLE t (k int, v int) DISTRIBUTED BY (k); INSERT INTO t VALUES (1, 0), (2, 2)").await;
    client.run("BEGIN; SET LOCAL shardline.inline = off; INSERT INTO t VALUES (1, 0), (1, 4); COMMIT").await;
    client.run("DELETE FROM t WHERE v = 0").await;
    assert_eq!(client.row("SELECT count(*) FROM t WHERE 8 / v > 1").await, "2");
    client.run("BEGIN; ALTER TABLE t ADD w text; INSERT INTO t VALUES (9, 9, 'x'); SELECT * FROM t; ROLLBACK").await;
    client
        .run("BEGIN; INSERT INTO t VALUES (3, 3); ALTER TABLE t ADD w date; INSERT INTO t VALUES (4, 4, '2030-01-02')")
        .await;
    let expected = ["1|4|NULL", "2|2|NULL", "3|3|NULL", "4|4|2030-01-02"];
    assert_eq!(client.rows("SELECT * FROM t ORDER BY k").await, expected);
    assert_eq!(client.rows("COMMIT; SELECT * FROM t ORDER BY k").await, expected);
    client.run("ALTER TABLE t DROP v").await;
    assert_eq!(client.row("SELECT * FROM t WHERE w IS NOT NULL").await, "4|2030-01-02");
}

#[tokio::test]
async fn beyond_the_bound_commits_write_files_and_small_nodes_stay_within_their_memory() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    cluster.close_gate("flush");
    client.run("CREATE TABLE t (k int, v int, note text) DISTRIBUTED REPLICATED").await;
    let write = async |writer: usize| {
        let client = cluster.connect(1 + writer % 2).await;
        for _ in 0..25 {
            client.run("INSERT INTO t SELECT k, 1, repeat('x', 200) FROM generate_series(1, 1000) k").await;
        }
    };
    join_all((0..4).map(write)).await;
    assert!(segments(&client).await > 0);
    let read = async |reader: usize| {
        assert_eq!(cluster.connect(1 + reader % 2).await.row(TOTALS).await, "100000|50050000|100000")
    };
    join_all((0..8).map(read)).await;
    cluster.open_gate("flush");
    let bytes = "SELECT bytes < 2000000 FROM shardline.tables WHERE name = 't'";
    eventually("all is flushed", async || tokio::join!(read(0), client.row(bytes)).1 == "t").await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn inlined_rows_follow_splits_and_moves_and_outlive_the_leader() {
    let cluster = Cluster::start(3).await;
    let (shop, client, reader) = (Shop::open(&cluster).await, cluster.connect(2).await, cluster.connect(3).await);
    cluster.close_gate("flush");
    small_table(&client).await;
    reader.run("BEGIN; UPDATE t SET v = 1 WHERE k < 5").await;
    client.run("DELETE FROM t WHERE k = 9").await;
    let mut crowd = shop.crowd(&cluster, [2, 3], Errors::Allowed).await;
    cluster.launcher("add --nodes 3").await;
    balanced(&client, 6).await;
    assert_eq!(reader.row(&format!("{TOTALS}; COMMIT")).await, "10|45|5");
    assert_eq!(cluster.connect(6).await.row(TOTALS).await, "9|36|5");
    cluster.kill([1]).await;
    cluster.open_gate("flush");
    start_flush(&client).await;
    eventually("the rows are flushed", async || segments(&client).await > 1).await;
    crowd.gets_on().await;
    crowd.leave().await;
    shop.check(&client).await;
    assert_eq!(client.row(TOTALS).await, "8|36|4");
}

/// What a session should see of the table: each key's value, and the keys of committed rows that it has changed.
#[derive(Clone, Default)]
struct Seen {
    rows: BTreeMap<u32, u32>,
    changed: BTreeSet<u32>,
}

/// The limit is so low that some statements write files, and some transactions spill. Each vector starts a flush.
#[tokio::test]
async fn random_transactions_agree_with_a_model_of_snapshot_isolation() {
    compare_with_a_model(Cluster::start_with(3, "--memory 256MiB --threads 2 --inline-limit 2KiB").await).await
}

pub async fn compare_with_a_model(cluster: Cluster) {
    let clients = join_all([1, 2, 3].map(|node| cluster.connect(node))).await;
    for (seed, distribution) in [(1, "BY (k)"), (2, "BY (v)"), (3, "REPLICATED")] {
        clients[0]
            .run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (k int, v int) DISTRIBUTED {distribution}"))
            .await;
        let (mut dice, mut committed, mut next_key) = (StdRng::seed_from_u64(seed), BTreeMap::new(), 1);
        // For each session: what it sees, the same at its savepoint, and the keys that others have changed since it began.
        let mut sessions: [Option<(Seen, Seen, BTreeSet<u32>)>; 3] = Default::default();
        for _ in 0..1500 {
            let at = dice.random_range(0..clients.len());
            let client = &clients[at];
            let Some((seen, saved, overtaken)) = &mut sessions[at] else {
                client.run("BEGIN; SELECT 1 FROM t LIMIT 1; SAVEPOINT s").await;
                let seen = Seen { rows: committed.clone(), ..Seen::default() };
                sessions[at] = Some((seen.clone(), seen, BTreeSet::new()));
                continue;
            };
            let (first, count) = (dice.random_range(0..next_key), *[1, 1, 2, 3, 3, 20, 150].choose(&mut dice).unwrap());
            let chosen = Vec::from_iter(seen.rows.range(first..first + count).map(|(&key, _)| key));
            let condition = format!("k >= {first} AND k < {}", first + count);
            match dice.random_range(0..16) {
                0..4 => {
                    let keys = next_key..next_key + count;
                    client
                        .run(&format!("INSERT INTO t VALUES {}", keys.clone().map(|k| format!("({k}, {k})")).join(",")))
                        .await;
                    seen.rows.extend(keys.clone().zip(keys.clone()));
                    seen.changed.extend(keys);
                    next_key += count;
                }
                4..7 => {
                    client.run(&format!("UPDATE t SET v = v + 1 WHERE {condition}")).await;
                    seen.rows.range_mut(first..first + count).for_each(|(_, value)| *value += 1);
                    seen.changed.extend(chosen);
                }
                7 | 8 => {
                    client.run(&format!("DELETE FROM t WHERE {condition}")).await;
                    seen.rows.retain(|key, _| !(first..first + count).contains(key));
                    seen.changed.extend(chosen);
                }
                9 => {
                    client.run("RELEASE s; SAVEPOINT s").await;
                    *saved = seen.clone();
                }
                10 => {
                    client.run("ROLLBACK TO s").await;
                    *seen = saved.clone();
                }
                11 | 12 => {
                    let expected = seen.rows.iter().map(|(key, value)| format!("{key}|{value}"));
                    itertools::assert_equal(client.rows("SELECT * FROM t ORDER BY k").await, expected);
                }
                _ if !seen.changed.is_disjoint(overtaken) => {
                    assert_eq!(client.state("COMMIT").await, "40001");
                    sessions[at] = None;
                }
                _ => {
                    client.run("COMMIT").await;
                    let Seen { rows, changed } = sessions[at].take().unwrap().0;
                    committed.retain(|key, _| !changed.contains(key));
                    committed.extend(rows.into_iter().filter(|(key, _)| changed.contains(key)));
                    sessions.iter_mut().flatten().for_each(|(.., overtaken)| overtaken.extend(&changed));
                    let rows = client.row("SELECT rows FROM shardline.tables WHERE name = 't'").await;
                    assert_eq!(rows, committed.len().to_string());
                }
            }
        }
        join_all(clients.iter().map(|client| client.run("ROLLBACK"))).await;
    }
}

#[tokio::test]
async fn inlined_rows_that_swell_when_decoded_are_read_and_flushed_within_the_budget() {
    let cluster = Cluster::start_with(1, "--memory 64MiB --threads 8").await;
    let (client, readers) = (cluster.connect(1).await, join_all([1; 8].map(|node| cluster.connect(node))).await);
    cluster.close_gate("flush");
    client.run("CREATE TABLE t AS SELECT k FROM generate_series(0, 4999) k DISTRIBUTED REPLICATED").await;
    client.run(&format!("ALTER TABLE t {}", (0..1500).map(|n| format!("ADD c{n} numeric(30, 2)")).join(","))).await;
    client.run("CREATE TABLE packed (k integer, v text) DISTRIBUTED REPLICATED").await;
    for _ in 0..60 {
        client.run("INSERT INTO packed VALUES (1, repeat('x', 240000))").await;
    }
    assert_eq!(segments(&client).await, 0);
    let gauge = Gauge::start(&cluster);
    for (query, sum) in [("SELECT sum(k) FROM t", "12497500"), ("SELECT sum(k) FROM packed", "60")] {
        assert_eq!(join_all(readers.iter().map(|reader| reader.row(query))).await, [sum; 8]);
    }
    // These rows keep their ids, although batches end among them.
    client.run("DELETE FROM t WHERE k IN (100, 4900)").await;
    cluster.open_gate("flush");
    start_flush(&client).await;
    eventually("the rows are flushed", async || segments(&client).await > 1).await;
    assert_eq!(client.row("SELECT sum(k), count(c1499) FROM t").await, "12492500|0");
    gauge.assert_within(64);
}

#[tokio::test]
async fn the_check_of_a_key_decodes_no_other_column() {
    let cluster = Cluster::start_with(1, "--memory 64MiB --threads 2").await;
    let client = cluster.connect(1).await;
    let others = (0..1500).map(|n| format!("c{n} numeric(30, 2)")).join(",");
    client.run(&format!("CREATE TABLE t (k integer PRIMARY KEY, {others})")).await;
    let gauge = Gauge::start(&cluster);
    let insert = async |thousands: usize| {
        let rows = (0..1000).map(|n| format!("({})", 1000 * thousands + n)).join(",");
        cluster.connect(1).await.run(&format!("INSERT INTO t (k) VALUES {rows}")).await;
    };
    join_all((0..2).map(insert)).await;
    assert_eq!(client.state("INSERT INTO t (k) VALUES (1999)").await, "23505");
    gauge.assert_within(64);
}
