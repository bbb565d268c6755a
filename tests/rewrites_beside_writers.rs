//! An ALTER TABLE that writes all rows anew commits although others keep writing, and keeps what they wrote.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::harness::{Client, Cluster, patiently, refusal};

const CHANGES: [&str; 11] = [
    "SET DISTRIBUTED BY (v)",
    "ALTER id TYPE bigint",
    "ADD w int DEFAULT 7",
    "ALTER id TYPE int USING id",
    "ALTER id TYPE bigint USING id",
    "ADD s int DEFAULT 7 + random()::int * 0",
    "SET DISTRIBUTED RANDOMLY",
    "CLUSTER BY (v)",
    "SET DISTRIBUTED REPLICATED",
    "SET DISTRIBUTED BY (id), ADD r float8 DEFAULT random()",
    "ADD PRIMARY KEY (id), ALTER v TYPE bigint USING v",
];

/// Whether it has committed. A conflict is the only other outcome.
async fn commits(client: &Client, sql: &str) -> bool {
    let outcome = patiently(client.simple_query(sql)).await;
    outcome.is_ok() || {
        assert_eq!(refusal(outcome).code().code(), "40001", "{sql}");
        false
    }
}

/// Each writer has ids of its own, and never pauses for long. A rewrite may lose only if the machine stalls its last step.
async fn every_row_is_kept(rows: i64) {
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(1).await;
    client.run(&format!("CREATE TABLE t AS SELECT id, id AS v FROM generate_series(1, {rows}) id")).await;
    let (expected, is_done) = (RefCell::new(BTreeMap::from_iter((1..=rows).map(|id| (id, id)))), Cell::new(false));
    let write = async |writer: i64| {
        let (client, mut dice) = (cluster.connect(2 + writer as usize).await, StdRng::seed_from_u64(writer as u64));
        let mut next_id = 10 * rows + writer;
        while !is_done.get() {
            let old = dice.random_range(0..rows / 3) * 3 + writer;
            let (id, v) = (if dice.random() { old } else { next_id - 3 }, dice.random_range(0..1_000_000));
            match dice.random_range(0..3) {
                0 if commits(&client, &format!("DELETE FROM t WHERE id = {id}")).await => {
                    expected.borrow_mut().remove(&id);
                }
                1 if commits(&client, &format!("UPDATE t SET v = {v} WHERE id = {id}")).await => {
                    expected.borrow_mut().entry(id).and_modify(|old| *old = v);
                }
                2 if commits(&client, &format!("INSERT INTO t (id, v) VALUES ({next_id}, {v})")).await => {
                    expected.borrow_mut().insert(next_id, v);
                    next_id += 3;
                }
                _ => {}
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let change = async {
        for change in CHANGES {
            let mut tries = 1;
            while !commits(&client, &format!("ALTER TABLE t {change}")).await {
                tries += 1;
                assert!(tries <= 5, "{change} never wins");
            }
        }
        is_done.set(true);
    };
    tokio::join!(join_all([0, 1, 2].map(write)), change);
    let expected = Vec::from_iter(expected.take().iter().map(|(id, v)| format!("{id}|{v}|7|7")));
    assert!(client.rows("SELECT id, v, w, s FROM t ORDER BY id").await == expected);
}

#[tokio::test]
async fn a_small_table_is_copied_while_its_writers_wait() {
    every_row_is_kept(3000).await;
}

#[tokio::test]
async fn a_large_table_is_copied_and_then_takes_the_changes_since() {
    every_row_is_kept(90_000).await;
}

/// Its snapshot is older than the write, so every step of the rewrite is certain to be taken.
#[tokio::test]
async fn a_transaction_whose_rewrite_took_later_rows_commits_them_but_cannot_read_them() {
    let cluster = Cluster::start(3).await;
    let (altering, other) = (cluster.connect(1).await, cluster.connect(2).await);
    other.run("CREATE TABLE another AS SELECT 1 AS id").await;
    for rows in [100, 60_000] {
        other.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int)").await;
        other.run(&format!("INSERT INTO t SELECT id, 1 FROM generate_series(1, {rows}) id")).await;
        let rewrite_after = async |write: &str, change: &str| {
            altering.run("BEGIN; SELECT count(*) FROM another").await;
            other.run(write).await;
            patiently(altering.simple_query(&format!("ALTER TABLE t {change}"))).await
        };
        rewrite_after("INSERT INTO t VALUES (0, 1)", "ALTER v TYPE bigint USING v").await.unwrap();
        assert_eq!(altering.state("SELECT count(*) FROM t").await, "40001");
        altering.run("ROLLBACK").await;

        let doubling = rewrite_after("INSERT INTO t VALUES (-1, 1)", "ALTER id TYPE bigint USING abs(id)").await;
        assert_eq!(refusal(doubling).code().code(), "23505");
        altering.run("ROLLBACK").await;

        let writes = "DELETE FROM t WHERE id % 2 = 0; UPDATE t SET v = 2 WHERE id = 1";
        rewrite_after(writes, "ALTER v TYPE bigint USING v * 10").await.unwrap();
        altering.run("COMMIT").await;
        assert_eq!(other.row("SELECT count(*), sum(v) FROM t").await, format!("{}|{}", rows / 2 + 1, rows * 5 + 20));

        rewrite_after("TRUNCATE t", "ADD w float8 DEFAULT random()").await.unwrap();
        assert_eq!(altering.state("COMMIT").await, "40001");
    }
}

#[tokio::test]
async fn a_rewrite_does_not_let_its_transaction_discard_rows_that_it_has_not_seen() {
    let cluster = Cluster::start(3).await;
    let (archiving, other) = (cluster.connect(1).await, cluster.connect(2).await);
    other.run("CREATE TABLE archive (id int, note text)").await;
    for rows in [10, 60_000] {
        other.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int, note text)").await;
        other.run(&format!("INSERT INTO t SELECT id, 1, 'old' FROM generate_series(1, {rows}) id")).await;
        for (id, discard) in (-3..).zip(["TRUNCATE t", "DROP TABLE t", "ALTER TABLE t DROP note"]) {
            archiving.run("BEGIN; INSERT INTO archive SELECT id, note FROM t").await;
            other.run(&format!("INSERT INTO t VALUES ({id}, 1, 'new')")).await;
            let rest = format!("ALTER TABLE t ALTER v TYPE bigint USING v; {discard}; COMMIT");
            assert!(!commits(&archiving, &rest).await, "{discard}");
            archiving.run("ROLLBACK").await;
        }
        assert_eq!(other.row("SELECT count(*) FROM t WHERE note = 'new'").await, "3");
    }
}

#[tokio::test]
async fn the_later_rows_that_a_rewrite_takes_in_are_not_removed_by_its_transaction() {
    let cluster = Cluster::start(2).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(2).await);
    other.run("CREATE TABLE t AS SELECT 0 AS id, 0 AS v").await;
    for discard in ["TRUNCATE t", "DROP TABLE t", "TRUNCATE t; ALTER TABLE t SET DISTRIBUTED BY (v); DROP TABLE t"] {
        client.run("BEGIN; SELECT 1").await;
        other.run("INSERT INTO t VALUES (1, 1)").await;
        assert!(!commits(&client, &format!("ALTER TABLE t ALTER v TYPE text; {discard}; COMMIT")).await, "{discard}");
        client.run("ROLLBACK").await;
    }
    assert_eq!(other.row("SELECT count(*) FROM t").await, "4");
    client.run("BEGIN; ALTER TABLE t ALTER v TYPE text; TRUNCATE t; COMMIT").await;
}

#[tokio::test]
async fn a_rewrite_that_takes_later_rows_looks_them_up_in_the_other_table_as_it_is_by_then() {
    let cluster = Cluster::start(2).await;
    let (client, other) = (cluster.connect(1).await, cluster.connect(2).await);
    client
        .run(
            "CREATE TABLE t AS SELECT id, 'row ' || id AS who, id AS c FROM generate_series(1, 2) id;
            CREATE TABLE states AS SELECT id AS code, 'state ' || id AS name FROM generate_series(1, 2) id;
            CREATE FUNCTION name_of(x int) RETURNS text STABLE RETURN (SELECT name FROM states WHERE code = x)",
        )
        .await;
    client.run("BEGIN; SELECT 1 FROM shardline.tables").await;
    other.run("INSERT INTO states VALUES (3, 'state 3'); INSERT INTO t VALUES (3, 'late', 3)").await;
    client.run("ALTER TABLE t ALTER c TYPE text USING name_of(c); COMMIT").await;
    assert_eq!(client.rows("SELECT c FROM t ORDER BY id").await, ["state 1", "state 2", "state 3"]);
}
