//! A wider number and a constant default rewrite nothing. The table then reads as a twin does that was rewritten.

use crate::harness::{Client, Cluster, eventually};

const COLUMNS: &str = "(id int, small smallint, noise int, price numeric(9, 2), rare numeric(18, 0))";

/// `noise` and `rare` are stored plainly, and the others as differences.
fn rows(first: i64, last: i64) -> String {
    format!(
        "SELECT n, nullif(n % 100, 7), n * 2654435761 % 4294967291 - 2147483645, n / 100.0, \
         nullif(n * 11400714819323 % 999999999989 * 999983, 0) FROM generate_series({first}::bigint, {last}) n"
    )
}

const IN_PLACE: &str = "ALTER id TYPE bigint, ALTER small TYPE int, ALTER noise TYPE bigint, \
    ALTER price TYPE numeric(30, 2), ALTER rare TYPE numeric(20, 0), ADD nothing int, \
    ADD flag boolean NOT NULL DEFAULT true, ADD note text DEFAULT 'none', ADD day date DEFAULT '2020-02-29'";

const QUERIES: [&str; 7] = [
    "SELECT md5(string_agg(concat_ws('|', id, small, noise, price, rare, nothing, flag, note, day), ',' ORDER BY id))",
    "SELECT count(*), sum(noise), sum(price), sum(rare), max(small), count(note), count(DISTINCT day)",
    "SELECT count(*), sum(id) FILTER (WHERE note IS NULL), sum(price * 3) FILTER (WHERE flag)",
    "SELECT count(*), sum(rare) WHERE note = 'none' AND day < '2021-01-01' AND flag AND price > 100",
    "SELECT count(*) WHERE note IS NULL OR day > '2021-01-01'",
    "SELECT max(noise), max(price), max(rare), max(note) WHERE id IN (5, 20001, 40002) AND note >= 'n'",
    "SELECT count(*) WHERE noise > 2147483647 OR noise < -2000000000",
];

async fn on_both(client: &Client, sql: &str) {
    client.run(&format!("{}; {}", sql.replace("<T>", "t"), sql.replace("<T>", "twin"))).await;
}

/// Lookups use their caches only from the fifth time on.
async fn assert_same(client: &Client, queries: &[&str]) {
    for query in queries {
        let (selected, condition) = query.rsplit_once(" WHERE ").unwrap_or((query, "true"));
        let from = |table| format!("{selected} FROM {table} WHERE {condition}");
        let expected = client.row(&from("twin")).await;
        for _ in 0..8 {
            assert_eq!(client.row(&from("t")).await, expected, "{query}");
        }
    }
}

async fn stored(client: &Client) -> String {
    client.row("SELECT segments, bytes FROM shardline.tables WHERE name = 't'").await
}

#[tokio::test]
async fn old_segments_and_inlined_rows_read_anew_through_updates_merges_and_splits() {
    let cluster = Cluster::start(2).await;
    let (client, early) = (cluster.connect(1).await, cluster.connect(2).await);
    on_both(&client, &format!("CREATE TABLE <T> {COLUMNS} DISTRIBUTED BY (id)")).await;
    on_both(&client, &format!("INSERT INTO <T> {}", rows(1, 40_000))).await;
    assert_same(&client, &["SELECT max(noise), max(price), max(rare) WHERE id IN (5, 20001)"]).await;
    early.run("BEGIN; SELECT count(*) FROM t").await;
    client.run("BEGIN").await;
    let before = stored(&client).await;
    client.run(&format!("ALTER TABLE t {IN_PLACE}")).await;
    assert_eq!(stored(&client).await, before);
    client.run("ROLLBACK").await;

    on_both(&client, &format!("INSERT INTO <T> {}", rows(40_001, 40_100))).await;
    client.run("BEGIN; ALTER TABLE t ADD note text DEFAULT 'other'").await;
    assert_eq!(client.row("SELECT count(*) FROM t WHERE note = 'other'").await, "40100");
    client.run("ROLLBACK; BEGIN; ALTER TABLE t ADD note text DEFAULT 'another'").await;
    assert_eq!(client.row("SELECT count(*) FROM t WHERE note = 'another'").await, "40100");
    client.run("ROLLBACK").await;
    client.run(&format!("ALTER TABLE t {IN_PLACE}; ALTER TABLE twin {IN_PLACE}, CLUSTER BY (id)")).await;
    assert_same(&client, &QUERIES).await;
    assert_eq!(early.row("SELECT count(*), pg_typeof(max(id)) FROM t").await, "40000|integer");
    early.run("COMMIT").await;

    on_both(&client, "ALTER TABLE <T> ALTER note SET DEFAULT 'later'").await;
    on_both(&client, "INSERT INTO <T> (id, noise, price) VALUES (5000000000, 5000000000, 1e25)").await;
    on_both(&client, "UPDATE <T> SET note = NULL, day = NULL WHERE id % 2 = 0").await;
    assert_same(&client, &QUERIES).await;
    // Only the rows with NULLs are left, which a merge must not take for rows that lack those columns.
    for deleted in ["id % 4 = 1", "note IS NOT NULL"] {
        let updated = stored(&client).await;
        on_both(&client, &format!("DELETE FROM <T> WHERE {deleted}")).await;
        eventually("the table is compacted", async || {
            let bytes = |row: &str| row.split_once('|').unwrap().1.parse::<u64>().unwrap();
            let are_dropped = "SELECT deleted_rows < 1000 FROM shardline.tables WHERE name = 't'";
            bytes(&stored(&client).await) < bytes(&updated) && client.row(are_dropped).await == "t"
        })
        .await;
        assert_same(&client, &QUERIES).await;
    }
    let shards = "SELECT count(DISTINCT shard) FROM shardline.shards";
    let before = client.row(shards).await;
    cluster.launcher("add --nodes 3").await;
    eventually("the shards are split", async || client.row(shards).await != before).await;
    assert_same(&client, &QUERIES).await;
    assert_eq!(client.row("SELECT count(*), count(note), count(day), count(flag) FROM t").await, "20051|0|0|20051");
}

#[tokio::test]
async fn a_write_that_is_under_way_commits_too_and_keeps_its_keys_unique() {
    let cluster = Cluster::start(3).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let change = "ALTER TABLE t ALTER id TYPE bigint, ADD c int NOT NULL DEFAULT 7";
    let reset = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)";
    for rows in [1, 100_000] {
        let insert = &*format!("INSERT INTO t SELECT generate_series(1, {rows})");
        for (earlier, later) in [(change, insert), (insert, change)] {
            first.run(reset).await;
            second.run(&format!("BEGIN; {later}")).await;
            first.run(earlier).await;
            second.run("COMMIT").await;
            assert_eq!(first.row("SELECT count(*), sum(c) FROM t").await, format!("{}|{}", rows + 1, 7 * (rows + 1)));
        }
        first.run(reset).await;
        second.run(&format!("BEGIN; {insert}")).await;
        first.run(change).await;
        first.run("INSERT INTO t VALUES (1), (4294967298)").await;
        assert_eq!(second.state("COMMIT").await, "40001");
    }
}
