//! Tables of extreme shapes on small nodes. Whatever was saved can be read, compacted and split within the budget.

use std::{io::Write, time::Duration};

use bytes::Bytes;
use futures::{SinkExt, future::join_all};
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::StdRng};

use crate::{
    gauge::Gauge,
    harness::{Client, Cluster, eventually},
    memory::{REFERENCE, SMALLEST, list},
};

async fn about_t(client: &Client, figure: &str) -> u64 {
    client.row(&format!("SELECT {figure} FROM shardline.tables WHERE name = 't'")).await.parse().unwrap()
}

async fn until_deleted_rows_are_dropped(client: &Client) {
    eventually("the deleted rows are dropped", async || about_t(client, "deleted_rows").await == 0).await;
}

/// A second node needs more shards than the first has.
async fn split(cluster: &Cluster, client: &Client) {
    let before = client.row("SELECT count(*) FROM shardline.shards").await;
    cluster.launcher("add --nodes 1").await;
    let is_done = format!(
        "SELECT count(*) > {before} AND NOT EXISTS (SELECT 1 FROM shardline.moves) FROM shardline.shards WHERE node = 'n2'"
    );
    eventually("the shards are split and copied", async || client.row(&is_done).await == "t").await;
}

/// A node that has anything to compact starts on it within three seconds.
async fn until_compaction_rests(cluster: &Cluster, client: &Client) {
    until_deleted_rows_are_dropped(client).await;
    let is_at_rest = async || {
        let before = cluster.segments(1);
        tokio::time::sleep(Duration::from_secs(4)).await;
        cluster.segments(1).keys().all(|file| before.contains_key(file))
    };
    eventually("compaction comes to rest", is_at_rest).await;
}

/// Its rows are all in one shard, and each of `columns` has the text that `value` makes of `n` and its position.
async fn load_wide(client: &Client, columns: usize, rows: usize, value: impl Fn(usize) -> String) {
    client
        .run(&format!("CREATE TABLE t (k integer, id integer, {})", list(columns, ",", |at| format!("c{at} text"))))
        .await;
    client
        .run(&format!("INSERT INTO t SELECT 1, n, {} FROM generate_series(1, {rows}) n", list(columns, ",", value)))
        .await;
}

#[tokio::test]
async fn a_sparse_wide_table_is_read_and_compacted() {
    const COLUMNS: usize = 1200;
    let cluster = Cluster::on_files_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    let columns = list(COLUMNS, ",", |at| format!("c{at} text"));
    client.run(&format!("CREATE TABLE t (id integer, {columns}) DISTRIBUTED REPLICATED")).await;
    let mut sink = Box::pin(client.copy_in::<_, Bytes>("COPY t FROM STDIN").await.unwrap());
    for (at, bytes) in (0..COLUMNS).flat_map(|at| [(at, 120_000), (at, 20_000)]) {
        let (before, after) = ("\\N\t".repeat(at), "\t\\N".repeat(COLUMNS - at - 1));
        sink.send(format!("{at}\t{before}{}{after}\n", "a".repeat(bytes)).into()).await.unwrap();
    }
    sink.as_mut().finish().await.unwrap();
    assert_eq!(client.rows("SELECT * FROM t LIMIT 1").await.len(), 1);
    client.run("DELETE FROM t WHERE id % 2 = 0").await;
    until_deleted_rows_are_dropped(&client).await;
    assert_eq!(client.row("SELECT count(*), sum(length(c1)), count(c2) FROM t").await, "1200|140000|0");
    gauge.assert_within(128);
}

#[tokio::test]
async fn the_compaction_of_a_wide_table_comes_to_rest() {
    let cluster = Cluster::on_files_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    load_wide(&client, 900, 4000, |at| format!("rpad(n::text, {}, '.')", 200 + at * 7 % 400)).await;
    // A segment has about eleven rows, from a few runs of ids. It is rewritten only if a fifth of them are deleted.
    client.run("DELETE FROM t WHERE id % 2 = 0").await;
    until_compaction_rests(&cluster, &client).await;
    assert_eq!(client.row("SELECT count(*), sum(length(c0)) FROM t").await, "2000|400000");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_wide_table_is_analyzed_updated_compacted_and_split_on_the_smallest_nodes() {
    let cluster = Cluster::on_files_with(1, SMALLEST).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    load_wide(&client, 300, 3000, |_| "repeat(n::text, 30)".into()).await;
    client.run("ANALYZE t").await;
    client.run("UPDATE t SET k = id % 2").await;
    client.run("DELETE FROM t WHERE id % 3 = 0").await;
    until_deleted_rows_are_dropped(&client).await;
    split(&cluster, &client).await;
    assert_eq!(client.row("SELECT count(*), sum(k), count(DISTINCT c50) FROM t").await, "2000|1000|2000");
    gauge.assert_within(64);
}

#[tokio::test]
async fn documents_from_many_small_loads_are_merged() {
    let cluster = Cluster::on_files_with(1, SMALLEST).await;
    cluster.close_gate("compact");
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run("CREATE TABLE t (id integer, body text) DISTRIBUTED REPLICATED").await;
    let mut dice = StdRng::seed_from_u64(1);
    for _ in 0..32 {
        let mut lines = Vec::new();
        for id in 0..200 {
            write!(lines, "{id}\t").unwrap();
            lines.extend((&mut dice).sample_iter(Alphanumeric).take(10_000).chain([b'\n']));
        }
        client.copy("COPY t FROM STDIN", lines).await.unwrap();
    }
    cluster.open_gate("compact");
    eventually("they are merged", async || about_t(&client, "segments").await <= 17).await;
    assert_eq!(client.row("SELECT count(*), sum(length(body)) FROM t").await, "6400|64000000");
    gauge.assert_within(64);
}

#[tokio::test]
async fn long_values_that_no_short_one_is_above_stay_out_of_the_catalog_and_are_found() {
    let cluster = Cluster::on_files_with(3, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(2).await);
    client.run("CREATE TABLE t (k integer, a bytea, b bytea, name text)").await;
    let (white, last) = ("decode(repeat('ff', 800000), 'hex')", "repeat(chr(1114111), 200000)");
    let values = list(3, ",", |at| format!("CASE WHEN n % 3 = {at} THEN {} ELSE 'a' END", [white, white, last][at]));
    for _ in 0..2 {
        client.run(&format!("INSERT INTO t SELECT n / 3, {values} FROM generate_series(0, 89) n")).await;
    }
    assert_eq!(client.row("SELECT count(*) FROM t WHERE a > decode(repeat('ff', 1000), 'hex')").await, "60");
    assert_eq!(client.row("SELECT count(*) FROM t WHERE name > repeat(chr(1114111), 1000)").await, "60");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_split_stores_nothing_for_added_columns() {
    let cluster = Cluster::on_files_with(1, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run("CREATE TABLE t AS SELECT n AS k, n AS v FROM generate_series(1, 300000) n").await;
    client.run(&format!("ALTER TABLE t {}", list(1500, ",", |at| format!("ADD c{at} integer")))).await;
    client.run("UPDATE t SET c1499 = v WHERE k <= 100").await;
    split(&cluster, &client).await;
    assert_eq!(client.row("SELECT count(*), sum(v), sum(c1499), count(c7) FROM t").await, "300000|45000150000|5050|0");
    let bytes = about_t(&client, "bytes").await;
    assert!(bytes < 16 << 20, "{bytes}");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_few_rows_with_a_value_in_the_last_added_column_do_not_widen_all_others() {
    let cluster = Cluster::on_files_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT n AS k FROM generate_series(1, 60000) n DISTRIBUTED REPLICATED").await;
    client.run(&format!("ALTER TABLE t {}", list(1500, ",", |at| format!("ADD c{at} integer")))).await;
    client.run("INSERT INTO t (k, c1499) VALUES (1, 1), (2, 2); DELETE FROM t WHERE k % 2 = 0").await;
    until_deleted_rows_are_dropped(&client).await;
    assert_eq!(client.row("SELECT count(*), sum(c1499) FROM t").await, "30001|1");
    let bytes = about_t(&client, "bytes").await;
    assert!(bytes < 1 << 20, "{bytes}");
}

#[tokio::test]
async fn thousands_of_segments_are_read_by_many_scans_at_once_and_then_merged() {
    let cluster = Cluster::on_files_with(1, SMALLEST).await;
    cluster.close_gate("compact");
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run(&format!("CREATE TABLE t (k integer, {})", list(31, ",", |at| format!("c{at} text")))).await;
    // Each statement leaves a segment in every shard.
    let insert = format!(
        "INSERT INTO t SELECT n, {} FROM generate_series(1, 64) n;",
        list(31, ",", |_| "repeat('x', 60)".into())
    );
    let mut rows = 0;
    while about_t(&client, "segments").await < 3000 {
        client.run(&insert.repeat(20)).await;
        rows += 20 * 64;
    }
    client.run("DELETE FROM t WHERE k = 1").await;
    let (count, expected) = ("SELECT count(c1) FROM t", (rows / 64 * 63).to_string());
    let readers = join_all((0..8).map(|_| cluster.connect(1))).await;
    for answer in join_all(readers.iter().map(|reader| reader.row(count))).await {
        assert_eq!(answer, expected);
    }
    cluster.open_gate("compact");
    eventually("they are merged", async || about_t(&client, "segments").await < 300).await;
    assert_eq!(client.row(count).await, expected);
    gauge.assert_within(64);
}

#[tokio::test]
async fn rows_stay_deleted_under_more_deletion_vectors_than_are_listed_at_once() {
    const TOTALS: &str = "SELECT count(*), count(DISTINCT id), sum(v) FROM t";
    let cluster = Cluster::on_files_with(1, REFERENCE).await;
    let (client, reader) = (cluster.connect(1).await, cluster.connect(1).await);
    client
        .run("CREATE TABLE t AS SELECT n AS id, 0 AS v FROM generate_series(1, 30000) n DISTRIBUTED REPLICATED")
        .await;
    // The first segment then stores its rows' ids, and the later ones do not.
    client.run("DELETE FROM t WHERE id > 20000").await;
    until_deleted_rows_are_dropped(&client).await;
    cluster.close_gate("compact");
    let updates = |count| list(count, ";", |at| format!("UPDATE t SET v = v + 1 WHERE id = {}", 1 + at % 400 * 47));
    client.run(&updates(300)).await;
    client.run(&format!("BEGIN; {}", updates(300))).await;
    assert_eq!(client.row(TOTALS).await, "20000|20000|600");
    client.run("COMMIT").await;
    assert_eq!(reader.row(&format!("BEGIN; {TOTALS}")).await, "20000|20000|600");
    cluster.open_gate("compact");
    eventually("they are merged", async || about_t(&client, "segments").await < 20).await;
    for client in [client, reader] {
        assert_eq!(client.row(TOTALS).await, "20000|20000|600");
    }
}
