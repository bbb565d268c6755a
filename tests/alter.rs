//! Tables and schemas that change while others use them, and while nodes die.

use std::cell::Cell;

use futures::future::join_all;
use nix::sys::signal::Signal;

use crate::{
    harness::{Client, Cluster, eventually, patiently, refusal},
    writes::{Writes, test_both_ways},
};

const REDISTRIBUTE: &str = "ALTER TABLE t SET DISTRIBUTED BY (k)";
const TOTALS: &str = "SELECT count(*), count(DISTINCT id), sum(k) FROM t";

/// `t` has the ids up to `rows`, in `parts` segments for each shard. `keys` is distributed by the values of `t.k`.
async fn fill(client: &Client, rows: u64, parts: u64) {
    client.run("DROP TABLE IF EXISTS t, u, keys CASCADE; CREATE TABLE t (id bigint, k bigint)").await;
    client.run("CREATE TABLE keys AS SELECT g::bigint AS k FROM generate_series(0, 999) g").await;
    for part in 0..parts {
        let ids = format!("generate_series({}, {}) g", part * rows / parts + 1, (part + 1) * rows / parts);
        client.run(&format!("INSERT INTO t SELECT g, g % 1000 FROM {ids}")).await;
    }
}

/// A row in the wrong shard would miss its partner in one of these joins, whichever key the table has.
async fn assert_placed(client: &Client) {
    let by_id = "SELECT count(*) FROM t JOIN (SELECT DISTINCT id + 0 AS id FROM t) ids USING (id)";
    let all = format!("SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM t JOIN keys USING (k)), ({by_id})");
    let counts = client.row(&all).await;
    let counts: Vec<_> = counts.split('|').collect();
    assert_eq!(counts, [counts[0]; 3]);
}

async fn of_a_change_and_a_write_that_cannot_both_count_the_second_fails(writes: Writes) {
    let cluster = writes.cluster(3).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let writes = [
        "INSERT INTO t VALUES (5000, 7)",
        "UPDATE t SET k = 1 WHERE id = 2",
        "DELETE FROM t WHERE id = 2",
        "TRUNCATE t",
        "ALTER TABLE t ADD COLUMN x text",
        "ALTER TABLE t SET DISTRIBUTED REPLICATED",
    ];
    let others = [
        ("ALTER TABLE t ADD COLUMN x text", "ALTER TABLE t ADD COLUMN y text"),
        ("ALTER TABLE t RENAME k TO j; ALTER TABLE t ADD k bigint", "DROP TABLE t"),
        ("ALTER TABLE t RENAME TO u; CREATE TABLE t AS TABLE u", "TRUNCATE t"),
        ("ALTER TABLE t RENAME TO u; CREATE TABLE t AS TABLE u", writes[0]),
        ("ALTER TABLE t RENAME k TO j; ALTER TABLE t ADD k bigint", writes[0]),
        (writes[0], "ALTER TABLE t RENAME TO u; CREATE TABLE t AS TABLE u"),
        ("CREATE VIEW v AS SELECT * FROM t", "DROP TABLE t"),
        ("DROP TABLE keys", "CREATE VIEW v AS SELECT * FROM keys"),
    ];
    let with_writes = writes.into_iter().flat_map(|write| [(write, REDISTRIBUTE), (REDISTRIBUTE, write)]);
    for (winner, loser) in with_writes.chain(others) {
        fill(&first, 1000, 1).await;
        second.run(&format!("BEGIN; {loser}")).await;
        first.run(winner).await;
        let totals = first.row(TOTALS).await;
        assert_eq!(second.state("COMMIT").await, "40001", "{loser} after {winner}");
        assert_eq!(second.row(TOTALS).await, totals, "{loser} after {winner}");
    }

    fill(&first, 1000, 1).await;
    second.run("BEGIN").await;
    second.copy("COPY t FROM STDIN", "5000\t7\n").await.unwrap();
    first.run(REDISTRIBUTE).await;
    assert_eq!(second.state("COMMIT").await, "40001");
    assert_placed(&second).await;

    first.run("CREATE SCHEMA a; CREATE SCHEMA b").await;
    second.run("BEGIN; DROP SCHEMA a CASCADE").await;
    first.run("ALTER TABLE keys SET SCHEMA a").await;
    assert_eq!(second.state("COMMIT").await, "40001");
    second.run("BEGIN; ALTER TABLE t SET SCHEMA b").await;
    first.run("DROP SCHEMA b").await;
    assert_eq!(second.state("COMMIT").await, "3F000");
}
test_both_ways!(of_a_change_and_a_write_that_cannot_both_count_the_second_fails);

async fn older_snapshots_read_and_write_the_old_shape(writes: Writes) {
    let cluster = writes.cluster(3).await;
    let (client, old, reader) = tokio::join!(cluster.connect(1), cluster.connect(2), cluster.connect(3));
    fill(&client, 1000, 1).await;
    old.run("BEGIN; INSERT INTO t VALUES (1001, 1)").await;
    reader.run("BEGIN; SELECT 1").await;
    let definer = cluster.connect(2).await;
    definer.run("BEGIN; SELECT 1").await;
    client.run("ALTER TABLE t ADD x text").await;
    client.run("UPDATE t SET x = 'new' WHERE id = 1").await;
    old.run("UPDATE t SET k = 0 WHERE id = 2; COMMIT").await;
    client.run("ALTER TABLE t RENAME k TO j; ALTER TABLE t RENAME TO u").await;
    definer.run("CREATE VIEW v AS SELECT * FROM t WHERE k = 1; COMMIT").await;
    client.run("ALTER TABLE u SET DISTRIBUTED BY (j)").await;
    let changed = "SELECT * FROM u WHERE id IN (1, 2, 1001) ORDER BY id";
    assert_eq!(old.rows(changed).await, ["1|1|new", "2|0|NULL", "1001|1|NULL"]);
    assert_eq!(old.rows("SELECT * FROM v ORDER BY id").await, ["1|1", "1001|1"]);
    assert_eq!(reader.rows("SELECT * FROM t WHERE id <= 2 ORDER BY id").await, ["1|1", "2|2"]);
    assert_placed(&reader).await;
}
test_both_ways!(older_snapshots_read_and_write_the_old_shape);

#[tokio::test]
async fn the_definition_shown_for_a_view_makes_the_same_view_again() {
    let cluster = Cluster::on_files(1).await;
    let client = cluster.connect(1).await;
    let setup = "CREATE SCHEMA s; SET search_path = s, public;
        CREATE TABLE t AS SELECT 1 AS a, 2 AS b; CREATE TABLE public.u AS SELECT 3 AS c; CREATE VIEW w AS SELECT 4 AS d;
        CREATE VIEW public.v (é) AS WITH q AS (SELECT 'é' AS e, x.b AS f FROM s.t x)
            SELECT u.c AS first, * FROM t, \"u\", q, w WHERE t.a IN (SELECT a FROM t AS inner_t);
        RESET search_path";
    client.run(setup).await;
    let changes = [
        "SELECT 1",
        "ALTER TABLE u RENAME TO \"U 2\"; CREATE TABLE u AS SELECT 9 AS c",
        "ALTER TABLE s.t RENAME b TO \"order\"; ALTER TABLE s.t ADD b text; ALTER TABLE s.t SET SCHEMA public",
        "CREATE OR REPLACE VIEW s.w AS SELECT 4 AS d, 5 AS more",
    ];
    for change in changes {
        client.run(change).await;
        let text = client.row("SELECT definition FROM pg_views WHERE viewname = 'v'").await;
        assert_eq!([client.row("TABLE v").await, client.row(&text).await], ["3|1|2|3|é|2|4"; 2], "{text}");
    }
}

#[tokio::test]
async fn compactions_and_splits_keep_new_columns_and_fail_no_change() {
    let cluster = Cluster::on_files(3).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(2).await);
    let segments = async || other.row("SELECT segments FROM shardline.tables WHERE name = 't'").await.parse::<u64>();
    let shards = async || other.row("SELECT count(DISTINCT shard) FROM shardline.shards").await.parse::<u64>().unwrap();

    // The compaction has written the old shape, with the rows' ids where the new columns will be.
    cluster.close_gate("compacted");
    fill(&client, 4000, 10).await;
    cluster.held_at("compacted").await;
    client.run("ALTER TABLE t ADD a bigint, ADD b bigint, ADD c text").await;
    cluster.open_gate("compacted");
    let merged = 3 * shards().await;
    eventually("segments are merged", async || segments().await.unwrap() <= merged).await;
    let filled =
        "SELECT count(*), count(a), count(b), count(c), (SELECT count(*) FROM t WHERE a IS NULL AND b IS NULL),
        (SELECT count(*) FROM t WHERE a >= 0 OR b >= 0) FROM t";
    assert_eq!(client.row(filled).await, "4000|0|0|0|4000|0");
    // After a compaction between two of these, too few rows might be deleted to be worth another.
    client.run("BEGIN; DELETE FROM t WHERE id % 10 = 0").await;
    for part in 1..6 {
        client.run(&format!("UPDATE t SET a = id, b = k, c = 'c' WHERE id % 10 = {part}")).await;
    }
    client.run("COMMIT").await;
    let deleted = "SELECT deleted_rows FROM shardline.tables WHERE name = 't'";
    eventually("the deleted rows are dropped", async || client.row(deleted).await == "0").await;
    assert_eq!(client.row(filled).await, "3600|2000|2000|2000|1600|2000");

    // Segments of both shapes are cut, and none of that stands in the way of the new key.
    client.run("ALTER TABLE t ADD d date; INSERT INTO t (id, k, d) VALUES (0, 0, '2020-01-01')").await;
    client.run(&format!("BEGIN; {REDISTRIBUTE}")).await;
    let before = shards().await;
    cluster.launcher("add --nodes 5").await;
    eventually("shards are split", async || shards().await >= 2 * before).await;
    assert_eq!(other.row(filled).await, "3601|2000|2000|2000|1601|2000");
    assert_eq!(other.rows("SELECT id FROM t WHERE d IS NOT NULL").await, ["0"]);
    client.run("COMMIT").await;
    assert_eq!(other.row(filled).await, "3601|2000|2000|2000|1601|2000");
    assert_placed(&other).await;

    // A compaction of the old table that commits after the change brings nothing back.
    cluster.close_gate("compact");
    fill(&client, 4000, 10).await;
    cluster.held_at("compact").await;
    client.run(REDISTRIBUTE).await;
    cluster.open_gate("compact");
    assert_eq!(other.row(TOTALS).await, "4000|4000|1998000");
    assert_placed(&other).await;
}

async fn no_confirmed_row_is_lost_while_the_key_keeps_changing(writes: Writes) {
    let cluster = writes.cluster(3).await;
    let client = cluster.connect(1).await;
    fill(&client, 1000, 1).await;
    let (changes, lost_in_a_row) = (Cell::new(0), Cell::new(0));
    let succeeds = async |client: &Client, sql: &str| match patiently(client.simple_query(sql)).await {
        Ok(_) => true,
        failure => {
            assert_eq!(refusal(failure).code().code(), "40001");
            false
        }
    };
    let write = async |node: usize| {
        let (client, mut confirmed) = (cluster.connect(node).await, 0);
        while changes.get() < 20 {
            let id = 1_000_000 * node + confirmed;
            confirmed += usize::from(succeeds(&client, &format!("INSERT INTO t VALUES ({id}, {id} % 1000)")).await);
            // Writers whose pauses are shorter than a change takes on this machine would always win.
            let pause = std::time::Duration::from_millis(id as u64 * 37 % 300);
            tokio::time::sleep(pause * (1 + lost_in_a_row.get() / 2)).await;
        }
        confirmed
    };
    let change = async {
        while changes.get() < 20 {
            let to = ["BY (k)", "REPLICATED", "BY (id)"][changes.get() % 3];
            let done = succeeds(&client, &format!("ALTER TABLE t SET DISTRIBUTED {to}")).await;
            changes.set(changes.get() + usize::from(done));
            lost_in_a_row.set(if done { 0 } else { lost_in_a_row.get() + 1 });
            assert!(lost_in_a_row.get() < 100, "no change wins");
        }
    };
    let (confirmed, ()) = tokio::join!(join_all([2, 3].map(write)), change);
    let rows = 1000 + confirmed.iter().sum::<usize>();
    assert_eq!(client.row("SELECT count(*), count(DISTINCT id) FROM t").await, format!("{rows}|{rows}"));
    assert_placed(&client).await;
}
test_both_ways!(no_confirmed_row_is_lost_while_the_key_keeps_changing);

#[tokio::test]
async fn a_death_at_the_start_of_a_change_leaves_the_old_table_or_the_new() {
    die_during_changes(Pause::BeforeTheChange, &[(3, "BY (k)", "BY (id)"), (1, "BY (k)", "BY (k)")]).await;
}

#[tokio::test]
async fn a_death_in_the_middle_of_a_change_leaves_the_old_table_or_the_new() {
    let deaths = [(3, "BY (k)", "BY (id)"), (1, "BY (k, id)", "BY (k, id)"), (5, "BY (k)", "BY (k)")];
    tokio::join!(die_during_changes(Pause::WithTheDeath, &deaths), die_during_changes(Pause::UntilNoticed, &deaths));
}

/// When a node other than the victim is paused. The last two are while rows are being copied.
#[derive(Clone, Copy, PartialEq)]
enum Pause {
    BeforeTheChange,
    WithTheDeath,
    UntilNoticed,
}

/// Each death has its victim, the key that is asked for, and the key that is left. Node 1 leads the catalog at first.
/// Only the coordinator's own death undoes the change.
async fn die_during_changes(pause: Pause, deaths: &[(usize, &str, &str)]) {
    let cluster = Cluster::on_files(5).await;
    let watcher = cluster.connect(2).await;
    fill(&watcher, 1_000_000, 1).await;
    let totals = watcher.row(TOTALS).await;
    let distribution = "SELECT distribution FROM shardline.tables WHERE name = 't'";
    for (turn, &(victim, key, left)) in deaths.iter().enumerate() {
        let (client, change) = (cluster.connect(3).await, format!("ALTER /* {turn} */ TABLE t SET DISTRIBUTED {key}"));
        client.run("BEGIN; SELECT 1").await;
        // However slow this test is, the change cannot end before the death.
        cluster.close_gate("write");
        let paused = if victim == 5 { 4 } else { 5 };
        if pause == Pause::BeforeTheChange {
            cluster.signal(paused, Signal::SIGSTOP);
        }
        let kill = async {
            let is = async |what: &str| {
                let found = format!("SELECT count(*) FROM shardline.queries WHERE query = '{change}' AND {what}");
                watcher.row(&found).await == "1"
            };
            if pause != Pause::BeforeTheChange {
                // Only the coordinator's own scans show as progress, and a later attempt may do without those.
                let is_copying = async || {
                    is("progress > 0").await || (is("attempts > 1").await && cluster.node_at("write").is_some())
                };
                eventually("rows are being copied", is_copying).await;
                cluster.signal(paused, Signal::SIGSTOP);
            }
            if pause != Pause::WithTheDeath {
                // The view waits for the paused node until it counts as silent.
                eventually("the change is running", async || is("state = 'running'").await).await;
            }
            cluster.kill([victim]).await;
            cluster.signal(paused, Signal::SIGCONT);
            cluster.open_gate("write");
        };
        let (changed, ()) = tokio::join!(patiently(client.simple_query(&change)), kill);
        let outcome = changed.and(patiently(client.simple_query("COMMIT")).await);
        assert_eq!(outcome.is_ok(), victim != 3, "{outcome:?}");
        assert_eq!([watcher.row(distribution).await, watcher.row(TOTALS).await], [left, &totals]);
        assert_placed(&watcher).await;
        cluster.launcher("up").await;
    }
    cluster.kill(1..=5).await;
    cluster.launcher("up").await;
    let client = cluster.connect(1).await;
    assert_eq!([client.row(distribution).await, client.row(TOTALS).await], ["BY (k)", &totals]);
    assert_placed(&client).await;
}

#[tokio::test]
async fn a_view_is_renamed_unless_that_would_break_or_undo_another_definition() {
    let cluster = Cluster::on_files(1).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(1).await);
    client.run("CREATE SCHEMA s; CREATE TABLE t AS SELECT 1 AS a; CREATE VIEW v AS SELECT a FROM t").await;
    client.run("ALTER TABLE v RENAME TO w; ALTER VIEW w SET SCHEMA s").await;
    assert_eq!(client.row("TABLE s.w").await, "1");
    for (sql, state) in [
        ("TABLE v", "42P01"),
        ("ALTER VIEW t RENAME TO u", "42809"),
        ("ALTER VIEW s.w RENAME TO w", "42P07"),
        ("ALTER VIEW s.w RENAME a TO b", "0A000"),
        ("DROP TABLE t", "2BP01"),
    ] {
        assert_eq!(client.state(sql).await, state, "{sql}");
    }
    client.run("BEGIN; ALTER VIEW s.w RENAME TO x").await;
    other.run("CREATE OR REPLACE VIEW s.w AS SELECT 2 AS a").await;
    assert_eq!(client.state("COMMIT").await, "40001");
    client.run("BEGIN; ALTER VIEW s.w RENAME TO x; CREATE VIEW s.w AS SELECT 3 AS a").await;
    other.run("CREATE VIEW reader AS SELECT a FROM s.w").await;
    client.run("COMMIT").await;
    assert_eq!(client.state("DROP VIEW s.x").await, "2BP01");
    assert_eq!(client.row("TABLE reader").await, "2");
}

#[tokio::test]
async fn a_view_follows_concurrent_renames_of_its_sources() {
    let cluster = Cluster::on_files(1).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(1).await);
    client.run("CREATE VIEW a AS SELECT 1 AS x; CREATE VIEW b AS SELECT 2 AS y").await;
    client.run("CREATE VIEW reader AS SELECT x * 10 + y AS n FROM a, b").await;
    client.run("BEGIN; ALTER VIEW a RENAME TO old_a; CREATE VIEW a AS SELECT 3 AS x").await;
    other.run("ALTER VIEW b RENAME TO old_b; CREATE VIEW b AS SELECT 4 AS y").await;
    client.run("COMMIT").await;
    assert_eq!(client.row("TABLE reader").await, "12");

    client.run("BEGIN; ALTER VIEW old_a RENAME TO older; CREATE VIEW old_a AS SELECT 5 AS x").await;
    other.run("CREATE OR REPLACE VIEW reader AS SELECT x AS n FROM old_a").await;
    client.run("COMMIT").await;
    assert_eq!(client.row("TABLE reader").await, "1");

    client.run("BEGIN; ALTER VIEW older RENAME TO oldest; CREATE VIEW older AS SELECT 6 AS x").await;
    other.run("ALTER VIEW reader RENAME TO moved").await;
    client.run("COMMIT").await;
    assert_eq!(client.state("DROP VIEW oldest").await, "2BP01");
    assert_eq!(client.row("TABLE moved").await, "1");
}

#[tokio::test]
async fn a_table_keeps_its_oid_on_every_node_through_every_change() {
    let cluster = Cluster::start(2).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(2).await);
    client.run("CREATE SCHEMA s; CREATE TABLE t AS SELECT 1 AS k, 2 AS v DISTRIBUTED BY (k)").await;
    let query = "SELECT oid FROM pg_class WHERE relname IN ('t', 'u')";
    let oid = client.row(query).await;
    for change in [
        "t SET DISTRIBUTED BY (v)",
        "t ALTER k TYPE bigint USING k",
        "t ADD w int DEFAULT 3",
        "t RENAME TO u",
        "u SET SCHEMA s",
    ] {
        client.run(&format!("ALTER TABLE {change}")).await;
        assert_eq!(other.row(query).await, oid, "{change}");
    }
}
