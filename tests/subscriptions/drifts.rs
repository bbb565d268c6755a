//! What the source changes without sending it stops a subscription, until the table has been copied again.

use std::process::Command;

use super::Pair;
use crate::{harness::eventually, known_bug};

const ALL: &str = "SELECT id, a, b FROM t";

const REFRESH: &str = "ALTER SUBSCRIPTION s REFRESH PUBLICATION";

/// The source's table `t` is partitioned, and published by its root.
async fn following() -> Pair {
    let pair = Pair::start(2, "CREATE TABLE marks (n int)").await;
    pair.ours.run("CREATE TABLE t (id int, a int, b int, note text)").await;
    pair.theirs
        .run(
            "CREATE TABLE t (id int PRIMARY KEY, note text, a int, b int) PARTITION BY RANGE (id);
             CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (10) TO (20);
             INSERT INTO t SELECT i, '', i, -i FROM generate_series(1, 19) i;
             CREATE PUBLICATION root FOR TABLE t, marks WITH (publish_via_partition_root)",
        )
        .await;
    pair.subscribe("root").await;
    pair.agree_on(ALL).await;
    pair
}

const ATTACH: &str = "CREATE TABLE t3 (LIKE t); INSERT INTO t3 VALUES (20, '', 0, 0);
    ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (20) TO (30)";

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn rows_that_change_unsent_stop_it_after_the_earlier_transactions_until_they_are_copied_again() {
    let pair = following().await;
    for (change, complaint) in [
        ("ALTER TABLE t DROP b; ALTER TABLE t ADD b int", "replaced by another of that name"),
        (
            "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b",
            "replaced by another",
        ),
        ("ALTER TABLE t ALTER b TYPE int USING b * 2", "was rewritten"),
        (&format!("{ATTACH}; COMMIT; UPDATE t SET a = 1"), "was attached"),
        (
            "BEGIN; CREATE TABLE t4 (LIKE t); SAVEPOINT s; INSERT INTO t4 VALUES (30); RELEASE s;
             ALTER TABLE t ATTACH PARTITION t4 DEFAULT; COMMIT",
            "was attached",
        ),
        ("ALTER TABLE t ALTER note TYPE text USING 'x', ALTER a TYPE bigint", "was rewritten"),
        ("TRUNCATE t1", "was truncated"),
        ("TRUNCATE t2; INSERT INTO t VALUES (10); ANALYZE t2", "was truncated"),
    ] {
        pair.ours.run("ALTER SUBSCRIPTION s DISABLE").await;
        pair.theirs.run("TRUNCATE marks; INSERT INTO marks VALUES (1)").await;
        pair.theirs.run(change).await;
        pair.theirs.run("INSERT INTO marks VALUES (2)").await;
        pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
        pair.stops_with(complaint).await;
        assert_eq!(pair.ours.rows("SELECT * FROM marks").await, ["1"], "{change}");
        pair.ours.run(&format!("{REFRESH} WITH (copy_data = false)")).await;
        pair.stops_with("must be copied again, and still has rows").await;
        pair.ours.run("TRUNCATE t").await;
        pair.agree_on(ALL).await;
        pair.agree_on("SELECT * FROM marks").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn an_attached_partition_is_noticed_after_the_source_has_crashed() {
    let pair = following().await;
    pair.ours.run("ALTER SUBSCRIPTION s DISABLE").await;
    pair.theirs.run(ATTACH).await;
    pair.theirs.run("UPDATE t SET a = 1").await;
    pair.source.restart("immediate");
    pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
    pair.stops_with("was attached").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn such_a_stop_outlives_its_cause_and_only_skip_accepts_it() {
    let pair = following().await;
    pair.theirs.run(ATTACH).await;
    pair.stops_with("was attached").await;
    pair.theirs.run("DROP TABLE t3; INSERT INTO marks VALUES (1)").await;
    pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
    pair.skip(&pair.stops_with("was attached").await).await;
    pair.agree_on("SELECT * FROM marks").await;

    pair.theirs.run("DROP TABLE t1; INSERT INTO marks VALUES (2)").await;
    let first = pair.stops_with("was detached or dropped").await;
    pair.theirs.run("ALTER TABLE t ALTER b TYPE int USING b * 2").await;
    pair.skip(&first).await;
    pair.skip(&pair.stops_with("was rewritten").await).await;
    pair.agree_on("SELECT * FROM marks").await;
    assert_eq!(pair.ours.row("SELECT count(*) FROM t").await, "19");

    // Only the stream shows names that were swapped for a moment.
    let swap = "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b";
    pair.theirs.run(&format!("{swap}; UPDATE t SET a = 0; {swap}")).await;
    pair.stops_with("replaced by another").await;
    pair.ours.run(&format!("TRUNCATE t; {REFRESH}")).await;
    pair.agree_on(ALL).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_skip_accepts_the_changes_of_one_table() {
    let pair = following().await;
    pair.theirs
        .run("DROP TABLE t1; INSERT INTO marks VALUES (1); ALTER TABLE marks ALTER n TYPE int USING n + 1")
        .await;
    pair.skip(&pair.stops_with("was detached or dropped").await).await;
    pair.stops_with("was rewritten").await;
    pair.ours.run(REFRESH).await;
    pair.agree_on("SELECT * FROM marks").await;
    assert_eq!(pair.ours.row("SELECT count(*) FROM t").await, "19");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn changes_of_the_catalog_that_leave_the_rows_alone_do_not_stop_it() {
    let pair = following().await;
    pair.ours.run("ALTER TABLE t ADD c int DEFAULT 7").await;
    for changes in [
        &["ALTER TABLE t ADD c int DEFAULT 7"][..],
        &["VACUUM FULL t", "ALTER TABLE t ALTER a SET DEFAULT 1"],
        &["CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (20) TO (30); INSERT INTO t VALUES (20)"],
        &["CREATE TABLE t4 (LIKE t); ALTER TABLE t ATTACH PARTITION t4 DEFAULT; INSERT INTO t VALUES (30)"],
        &["TRUNCATE t; INSERT INTO t VALUES (1, '', 1, 1); ALTER TABLE t ALTER b SET NOT NULL"],
    ] {
        pair.ours.run("ALTER SUBSCRIPTION s DISABLE").await;
        for change in changes {
            pair.theirs.run(change).await;
        }
        pair.theirs.run("UPDATE t SET b = b + 1 WHERE id < 30; INSERT INTO marks VALUES (1)").await;
        pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
        pair.agree_on("SELECT * FROM marks").await;
        pair.agree_on("SELECT id, a, b, c FROM t").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_publication_without_truncates_lets_partitions_go() {
    let pair = following().await;
    pair.theirs.run("ALTER PUBLICATION root SET (publish = 'insert, update, delete')").await;
    for removal in ["TRUNCATE t1", "DROP TABLE t2"] {
        pair.theirs.run(&format!("{removal}; INSERT INTO marks VALUES (1)")).await;
        pair.agree_on("SELECT * FROM marks").await;
    }
    assert_eq!(pair.ours.row("SELECT count(*) FROM t").await, "19");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_truncate_that_names_every_partition_is_noticed() {
    let pair = following().await;
    assert!(stops_or_agrees(&pair, &["TRUNCATE t1, t2"]).await);
    pair.skip(&pair.stops_with("was truncated").await).await;
    pair.agree_on("SELECT * FROM marks").await;
    // Those of the root are sent, and make no difference for a later one that is not.
    for id in 1..4 {
        pair.theirs
            .run(&format!("TRUNCATE t; INSERT INTO t VALUES ({id}); COMMIT; TRUNCATE t; INSERT INTO t VALUES ({id})"))
            .await;
        pair.theirs.run("INSERT INTO marks VALUES (1)").await;
        pair.agree_on("SELECT * FROM marks").await;
    }
    pair.theirs.run("TRUNCATE t1, t2; INSERT INTO t VALUES (9); ANALYZE t").await;
    pair.stops_with("was truncated").await;
    assert_eq!(pair.ours.rows("SELECT id FROM t").await, ["3"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn the_writes_to_an_unlogged_partition_are_not_missed_in_silence() {
    for changes in [
        &["ALTER TABLE t1 SET UNLOGGED", "INSERT INTO t VALUES (0)", "ALTER TABLE t1 SET LOGGED"][..],
        &["ALTER TABLE t1 SET UNLOGGED; ALTER TABLE t2 SET UNLOGGED", "INSERT INTO t VALUES (0)"],
        &["CREATE UNLOGGED TABLE t3 PARTITION OF t DEFAULT", "INSERT INTO t VALUES (20)"],
    ] {
        let pair = following().await;
        assert!(stops_or_agrees(&pair, changes).await);
        pair.skip(&pair.stops_with("unlogged").await).await;
        pair.agree_on("SELECT * FROM marks").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn new_files_for_the_only_partition_are_no_truncate() {
    let pair = following().await;
    pair.theirs.run("DROP TABLE t2").await;
    pair.skip(&pair.stops_with("was detached or dropped").await).await;
    for change in ["VACUUM FULL t", "CLUSTER t1 USING t1_pkey", "TRUNCATE t"] {
        pair.theirs.run(change).await;
        pair.theirs.run("UPDATE t SET a = a + 1 WHERE id < 10; INSERT INTO marks VALUES (1)").await;
        pair.agree_on("SELECT * FROM marks").await;
    }
    pair.agree_on(ALL).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_partition_that_comes_and_goes_while_it_streams_is_noticed() {
    let pair = following().await;
    pair.theirs.run("CREATE TABLE t3 PARTITION OF t DEFAULT; INSERT INTO t VALUES (20); DROP TABLE t3").await;
    pair.stops_with("was detached or dropped").await;
    pair.agree_on(ALL).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_partition_that_came_and_went_between_two_looks_is_noticed() {
    let changes = ["CREATE TABLE t3 PARTITION OF t DEFAULT; INSERT INTO t VALUES (20)", "DROP TABLE t3"];
    let pair = following().await;
    assert!(stops_or_agrees(&pair, &changes).await);
    pair.skip(&pair.stops_with("was detached or dropped").await).await;
    pair.agree_on("SELECT * FROM marks").await;
    assert_eq!(pair.ours.row("SELECT count(*) FROM t").await, "20");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_rewrite_beside_a_new_type_of_an_earlier_column_is_noticed() {
    let pair = following().await;
    pair.ours.run("ALTER TABLE t ALTER a TYPE bigint").await;
    let held = stops_or_agrees(&pair, &["ALTER TABLE t ALTER a TYPE bigint, ALTER b TYPE int USING b * 2"]).await;
    known_bug::shows("a subscription notices a USING beside a new type of an earlier column", held);
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_doubt_about_rows_that_were_all_sent_does_not_stop_it() {
    let pair = following().await;
    let changes = ["CREATE TABLE t3 (LIKE t); ALTER TABLE t ATTACH PARTITION t3 DEFAULT", "INSERT INTO t VALUES (20)"];
    assert!(stops_or_agrees(&pair, &changes).await);
    known_bug::shows(
        "an empty table that is attached and then filled stops nothing",
        pair.shown("state").await != "stopped",
    );
}

/// The changes are made while the subscription is disabled.
async fn stops_or_agrees(pair: &Pair, changes: &[&str]) -> bool {
    pair.ours.run("ALTER SUBSCRIPTION s DISABLE").await;
    let slot = "SELECT count(*) FROM pg_replication_slots WHERE active";
    eventually("its applier has ended", async || pair.theirs.row(slot).await == "0").await;
    for change in changes.iter().chain(&["TRUNCATE marks; INSERT INTO marks VALUES (1)"]) {
        pair.theirs.run(change).await;
    }
    pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
    let has_stopped = async || pair.shown("state").await == "stopped";
    eventually("it goes on or stops", async || has_stopped().await || pair.ours.rows("TABLE marks").await == ["1"])
        .await;
    let all = "SELECT count(*), sum(b) FROM t";
    has_stopped().await || pair.ours.row(all).await == pair.theirs.row(all).await
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_volatile_default_stops_it_even_if_it_is_dropped_again_but_only_in_a_published_column() {
    for (columns, stops) in [("", true), ("(id)", false)] {
        let pair = Pair::start(1, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE marks (n int)").await;
        pair.ours.run("ALTER TABLE t ADD b float8").await;
        pair.theirs
            .run(&format!("INSERT INTO t VALUES (1); CREATE PUBLICATION one FOR TABLE t {columns}, marks"))
            .await;
        pair.subscribe("one").await;
        pair.agree_on("SELECT id FROM t").await;
        stops_or_agrees(&pair, &["ALTER TABLE t ADD b float8 DEFAULT random()", "ALTER TABLE t ALTER b DROP DEFAULT"])
            .await;
        assert_eq!(pair.shown("state").await == "stopped", stops, "{columns}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_source_that_was_put_back_before_the_first_copy_stops_it() {
    let mut pair = Pair::start(1, "CREATE TABLE t (id int)").await;
    pair.subscribe("p WITH (enabled = false)").await;
    copy_disk(&mut pair).await;
    pair.theirs.run("INSERT INTO t VALUES (1)").await;
    pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
    pair.agree_on("SELECT * FROM t").await;
    put_disk_back(&mut pair).await;
    pair.theirs.run("INSERT INTO t SELECT generate_series(1, 5000)").await;
    pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
    pair.stops_with("has other transactions").await;
}

async fn copy_disk(pair: &mut Pair) {
    let data = pair.source.server.data();
    pair.source.server.stop("fast").unwrap();
    assert!(Command::new("cp").arg("-a").args([&data, &data.with_file_name("old")]).status().unwrap().success());
    pair.source.start_again();
    pair.theirs = pair.source.connect().await;
}

/// It leaves the subscription disabled.
async fn put_disk_back(pair: &mut Pair) {
    let data = pair.source.server.data();
    pair.ours.run("ALTER SUBSCRIPTION s DISABLE").await;
    pair.source.server.stop("fast").unwrap();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(data.with_file_name("old"), data).unwrap();
    pair.source.start_again();
    pair.theirs = pair.source.connect().await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn tables_are_followed_by_their_identity_on_both_sides() {
    let pair = Pair::start(2, "CREATE TABLE t (id int); CREATE TABLE u (id int)").await;
    pair.theirs.run("INSERT INTO t VALUES (1); INSERT INTO u VALUES (2)").await;
    pair.subscribe("p").await;
    let all = "SELECT 't', id FROM t UNION ALL SELECT 'u', id FROM u";
    pair.agree_on(all).await;
    let swap = "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u";
    for mend in [swap.into(), format!("{REFRESH}; TRUNCATE t, u")] {
        pair.theirs.run(&format!("{swap}; INSERT INTO t VALUES (3); INSERT INTO u VALUES (4)")).await;
        pair.stops_with("has been replaced").await;
        pair.ours.run(&mend).await;
        pair.agree_on(all).await;
    }

    pair.theirs.run("ALTER TABLE t RENAME TO old; CREATE TABLE t (id int); INSERT INTO t VALUES (5)").await;
    pair.stops_with("has been replaced").await;
    pair.ours.run("TRUNCATE t; CREATE TABLE old (id int)").await;
    pair.ours.run(REFRESH).await;
    pair.agree_on(&format!("{all} UNION ALL SELECT 'old', id FROM old")).await;

    pair.ours.run("DROP TABLE u; CREATE TABLE u (id int)").await;
    pair.stops_with("table \"u\" here has been replaced").await;
    pair.ours.run(REFRESH).await;
    pair.agree_on(all).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_refresh_without_a_copy_keeps_the_copies_that_are_due() {
    let pair = Pair::start(1, "CREATE TABLE t (id int)").await;
    pair.theirs.run("INSERT INTO t VALUES (1)").await;
    pair.subscribe("p WITH (enabled = false)").await;
    pair.on_both("CREATE TABLE u (id int)").await;
    pair.theirs.run("INSERT INTO u VALUES (1)").await;
    pair.ours.run(&format!("{REFRESH} WITH (copy_data = false); ALTER SUBSCRIPTION s ENABLE")).await;
    pair.agree_on("SELECT * FROM t").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_source_that_was_put_back_stops_it_however_much_it_has_written_since() {
    // The source loses a transaction, or only some of its log, in whose place it then has one.
    for lost in ["t", "unpublished"] {
        let mut pair = Pair::start(1, "CREATE TABLE t (id int); CREATE TABLE unpublished (id int)").await;
        pair.theirs.run("CREATE PUBLICATION one FOR TABLE t; INSERT INTO t VALUES (0)").await;
        pair.subscribe("one").await;
        pair.agree_on("SELECT * FROM t").await;
        copy_disk(&mut pair).await;
        pair.theirs.run(&format!("INSERT INTO {lost} SELECT generate_series(1, 1000)")).await;
        let has_passed = format!("'{}'", pair.theirs.row("SELECT pg_current_wal_flush_lsn()").await);
        eventually("the position has passed that", async || {
            pair.theirs.row(&format!("SELECT pg_lsn '{}' >= {has_passed}", pair.shown("position").await)).await == "t"
        })
        .await;
        let before = pair.ours.row("SELECT count(*), sum(id) FROM t").await;
        put_disk_back(&mut pair).await;
        let first = if lost == "t" { "unpublished" } else { "t" };
        pair.theirs.run(&format!("INSERT INTO {first} VALUES (-1)")).await;
        pair.theirs.run("INSERT INTO t SELECT generate_series(1, 5000)").await;
        for _ in 0..2 {
            pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
            pair.stops_with("has other transactions").await;
            assert_eq!(pair.ours.row("SELECT count(*), sum(id) FROM t").await, before);
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn what_comes_with_a_truncate_of_all_partitions_does_not_hide_it() {
    for changes in [
        &["BEGIN; SAVEPOINT s; TRUNCATE t1, t2; RELEASE s; INSERT INTO t VALUES (1), (11); COMMIT"][..],
        &["TRUNCATE t1, t2; INSERT INTO t VALUES (1), (11); UPDATE t SET b = 1"],
        &["TRUNCATE t1, t2; ALTER TABLE t ALTER a SET DEFAULT 4"],
        &["TRUNCATE t1, t2", "VACUUM FULL t"],
    ] {
        let pair = following().await;
        assert!(stops_or_agrees(&pair, changes).await, "{changes:?}");
        pair.stops_with("was truncated").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_truncate_of_all_partitions_is_noticed_after_their_new_rows_were_counted() {
    let pair = following().await;
    let held = stops_or_agrees(&pair, &["TRUNCATE t1, t2; INSERT INTO t VALUES (1), (11)", "VACUUM FULL t"]).await;
    known_bug::shows("a subscription notices a TRUNCATE of all partitions that were refilled and copied", held);
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_partition_that_is_unlogged_only_for_its_load_is_noticed() {
    for change in [
        "CREATE UNLOGGED TABLE t3 PARTITION OF t DEFAULT; INSERT INTO t VALUES (20); ALTER TABLE t3 SET LOGGED",
        "TRUNCATE t; ALTER TABLE t1 SET UNLOGGED; INSERT INTO t VALUES (1), (11); ALTER TABLE t1 SET LOGGED",
    ] {
        let pair = following().await;
        assert!(stops_or_agrees(&pair, &[change]).await, "{change}");
        pair.stops_with("unlogged").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn new_files_for_empty_or_unlogged_partitions_do_not_stop_it() {
    let pair = following().await;
    pair.theirs.run("CREATE UNLOGGED TABLE t3 PARTITION OF t DEFAULT").await;
    pair.skip(&pair.stops_with("unlogged").await).await;
    for (mark, changes) in [
        &["VACUUM FULL t"][..],
        &["TRUNCATE t", "INSERT INTO t VALUES (1), (11)"],
        &["DELETE FROM t", "CLUSTER t1 USING t1_pkey; CLUSTER t2 USING t2_pkey; CLUSTER t3 USING t3_pkey"],
        &["VACUUM FULL t", "GRANT SELECT ON t1, t2, t3 TO PUBLIC"],
    ]
    .into_iter()
    .enumerate()
    {
        pair.theirs.run(&format!("INSERT INTO marks VALUES ({mark})")).await;
        pair.agree_on("SELECT * FROM marks").await;
        pair.ours.run("ALTER SUBSCRIPTION s DISABLE").await;
        let slot = "SELECT count(*) FROM pg_replication_slots WHERE active";
        eventually("its applier has ended", async || pair.theirs.row(slot).await == "0").await;
        for change in changes.iter().chain(&["INSERT INTO marks VALUES (-1)"]) {
            pair.theirs.run(change).await;
        }
        pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
        pair.agree_on("SELECT * FROM marks").await;
        pair.agree_on(ALL).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_cluster_of_all_partitions_after_an_update_of_all_rows_does_not_stop_it() {
    let pair = following().await;
    let change = "UPDATE t SET b = 5; CLUSTER t1 USING t1_pkey; CLUSTER t2 USING t2_pkey";
    assert!(stops_or_agrees(&pair, &[change]).await);
    known_bug::shows("a CLUSTER without older rows stops nothing", pair.shown("state").await != "stopped");
}
