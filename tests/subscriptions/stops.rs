//! What cannot be applied stops a subscription, with everything before it applied and nothing lost.

use super::Pair;
use crate::harness::eventually;

const ALL: &str = "SELECT * FROM t";

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_changed_table_stops_it_until_ours_has_followed() {
    let pair = Pair::start(2, "CREATE TABLE t (id int PRIMARY KEY, price numeric(6,1), old text)").await;
    pair.theirs.run("INSERT INTO t VALUES (0, 1.5, 'a')").await;
    pair.subscribe("p").await;
    pair.agree_on(ALL).await;
    let steps = [
        ("ADD COLUMN size int DEFAULT 7", "has a column \"size\", which the table here lacks"),
        (
            "ALTER COLUMN price TYPE numeric(8,3)",
            "column \"price\" of the source's table \"t\" now has type numeric(8,3)",
        ),
        ("DROP COLUMN old", "column \"old\" of the source's table \"t\" was dropped"),
    ];
    for (step, (change, complaint)) in steps.into_iter().enumerate() {
        let insert = |id| format!("INSERT INTO t (id, price) VALUES ({}, 1.234)", 10 * step + id);
        pair.theirs.run(&insert(1)).await;
        pair.theirs.run(&format!("{}; ALTER TABLE t {change}; {}", insert(2), insert(3))).await;
        // A transaction that has rows with the dropped column needs it here, and without it. Only an admin can say that it is fine.
        pair.stops_with(complaint).await;
        assert_eq!(pair.ours.row("SELECT max(id) FROM t").await, (10 * step + 1).to_string());
        if change.starts_with("DROP") {
            pair.ours.run("ALTER SUBSCRIPTION s REFRESH PUBLICATION").await;
            pair.agree_on("SELECT id FROM t").await;
        }
        pair.ours.run(&format!("ALTER TABLE t {change}")).await;
        pair.agree_on(ALL).await;
    }

    pair.theirs.run("ALTER TABLE t RENAME TO u; DELETE FROM u WHERE id = 0; ALTER TABLE u RENAME TO t").await;
    pair.stops_with("the source's table \"u\" does not exist here").await;
    pair.ours.run("ALTER TABLE t RENAME TO u").await;
    eventually("it goes on", async || pair.ours.row("SELECT min(id) FROM u").await == "1").await;
    pair.ours.run("ALTER TABLE u RENAME TO t; ALTER SUBSCRIPTION s REFRESH PUBLICATION").await;

    pair.theirs
        .run("DROP TABLE t; CREATE TABLE t (id int, price numeric(8,3), size int); INSERT INTO t VALUES (99)")
        .await;
    pair.stops_with("has been replaced").await;
    pair.ours.run("TRUNCATE t; ALTER SUBSCRIPTION s REFRESH PUBLICATION").await;
    pair.agree_on(ALL).await;
    eventually("no error is left", async || pair.shown("state, error").await == "streaming|NULL").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_row_that_does_not_fit_stops_it_at_its_transaction() {
    let pair = Pair::start(2, "CREATE TABLE other (id int)").await;
    pair.theirs.run("CREATE TABLE t (id int PRIMARY KEY, v bigint); INSERT INTO t VALUES (0, 1e10)").await;
    pair.ours.run("CREATE TABLE t (id int PRIMARY KEY, v int CONSTRAINT positive CHECK (v > 0))").await;
    pair.subscribe("p").await;
    assert!(pair.stops_with("out of range").await.contains("the first copy of t, line 1, column v"));
    pair.theirs.run("UPDATE t SET v = 1").await;
    pair.agree_on(ALL).await;

    pair.ours.run("ALTER SUBSCRIPTION s DISABLE; INSERT INTO t VALUES (90, 1)").await;
    for id in 1..100 {
        let v = [(30, "1e10"), (60, "-1")].into_iter().find(|it| it.0 == id).map_or("1", |it| it.1);
        pair.theirs.run(&format!("INSERT INTO other VALUES ({id}); INSERT INTO t VALUES ({id}, {v})")).await;
    }
    assert_eq!(pair.shown("state").await, "disabled");
    pair.ours.run("ALTER SUBSCRIPTION s ENABLE").await;
    let arrived = async || pair.ours.row("SELECT count(*), max(id) FROM other").await;
    assert!(pair.stops_with("out of range").await.contains("table t, column v: \"10000000000\""));
    assert_eq!(arrived().await, "29|29");
    pair.ours.run("ALTER TABLE t ALTER COLUMN v TYPE bigint").await;
    pair.stops_with("violates check constraint \"positive\"").await;
    assert_eq!(arrived().await, "59|59");
    pair.ours.run("ALTER TABLE t DROP CONSTRAINT positive").await;
    let error = pair.stops_with("Key (id)=(90) already exists").await;
    assert_eq!(arrived().await, "89|89");
    let (_, commit) = error.split_once("that finished at ").unwrap();
    pair.ours.run(&format!("ALTER SUBSCRIPTION s SKIP (lsn = '{commit}')")).await;
    pair.agree_on(ALL).await;
    assert_eq!(arrived().await, "98|99");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_cluster_that_was_put_back_refuses_the_slot_that_has_moved_on() {
    let mut pair = Pair::start(1, "CREATE TABLE t (id int PRIMARY KEY)").await;
    pair.theirs.run("INSERT INTO t VALUES (1)").await;
    pair.subscribe("p").await;
    pair.agree_on(ALL).await;
    let (data, old) = (pair.cluster.node(1).data, pair.cluster.dir().join("old"));
    pair.cluster.kill([1]).await;
    assert!(std::process::Command::new("cp").arg("-a").args([&data, &old]).status().unwrap().success());
    pair.cluster.launcher("up").await;
    pair.ours = pair.cluster.connect(1).await;
    pair.theirs.run("INSERT INTO t VALUES (2)").await;
    pair.agree_on(ALL).await;
    let confirmed =
        format!("SELECT confirmed_flush_lsn >= '{}' FROM pg_replication_slots", pair.shown("position").await);
    eventually("the source has heard", async || pair.theirs.row(&confirmed).await == "t").await;

    pair.cluster.kill([1]).await;
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(old, data).unwrap();
    pair.theirs.run("INSERT INTO t VALUES (3)").await;
    pair.cluster.launcher("up").await;
    pair.ours = pair.cluster.connect(1).await;
    pair.stops_with("replication slot \"s\" is ahead of the subscription").await;
    assert_eq!(pair.ours.rows(ALL).await, ["1"]);

    pair.theirs.run("SELECT pg_drop_replication_slot('s')").await;
    pair.stops_with("does not exist on the source").await;
    pair.ours.run("DROP SUBSCRIPTION s").await;
    pair.ours.run("TRUNCATE t").await;
    pair.subscribe("p").await;
    pair.agree_on(ALL).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_key_that_our_type_would_round_stops_it_before_a_change_hits_two_rows() {
    let pair = Pair::start(1, "CREATE TABLE other (id int)").await;
    let rows = "INSERT INTO t VALUES ('2027-01-01 08:00', 1), ('2027-01-01 09:00', 2)";
    pair.theirs.run(&format!("CREATE TABLE t (at timestamp PRIMARY KEY, v int); {rows}")).await;
    pair.ours.run("CREATE TABLE t (at date, v int)").await;
    pair.subscribe("p").await;
    pair.agree_on("SELECT v FROM t").await;
    pair.theirs.run("DELETE FROM t WHERE v = 1").await;
    pair.stops_with("may not tell the source's keys apart").await;
    assert_eq!(pair.ours.row("SELECT count(*) FROM t").await, "2");
}
