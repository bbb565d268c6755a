//! Unique keys under races and faults, and on every path of writing. `sql/unique_keys.slt` has what one session sees.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use futures::future::join_all;
use itertools::Itertools;

use crate::{
    files::tool,
    gauge::Gauge,
    harness::{Cluster, eventually, patiently, refusal},
    memory::{SMALLEST, list},
    shop::balanced,
};

const CREATE: &str = "DROP TABLE IF EXISTS t; CREATE TABLE t (k bigint PRIMARY KEY, v bigint)";
const DOUBLED: &str = "SELECT count(*) - count(DISTINCT k) FROM t";

/// More than a commit lists.
const BULK_ROWS: i64 = 17_000;

/// Ways to add a key. Others that they add begin at `spare`, where the table must have a row.
const WAYS: [fn(i64, i64) -> String; 4] = [
    |key, _| format!("INSERT INTO t VALUES ({key})"),
    |key, _| format!("SET LOCAL shardline.inline = off; INSERT INTO t VALUES ({key})"),
    |key, spare| format!("UPDATE t SET k = {key} WHERE k = {spare}"),
    |key, spare| format!("INSERT INTO t SELECT {spare} + generate_series(1, {BULK_ROWS}) UNION ALL SELECT {key}"),
];

#[tokio::test]
async fn of_two_transactions_that_add_one_key_the_second_fails_and_otherwise_neither() {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    for ((one, other), key) in WAYS.into_iter().cartesian_product(WAYS).cartesian_product([1, 2]) {
        first.run(&format!("{CREATE}; INSERT INTO t VALUES (100000), (200000)")).await;
        second.run(&format!("BEGIN; {}", other(key, 200_000))).await;
        first.run(&one(1, 100_000)).await;
        match key {
            1 => assert_eq!(refusal(second.simple_query("COMMIT").await).detail(), Some("Key (k)=(1) already exists.")),
            _ => second.run("COMMIT").await,
        }
        assert_eq!(first.row("SELECT count(*) FROM t WHERE k < 3").await, key.to_string());
    }
}

#[tokio::test]
async fn a_commit_compares_its_keys_with_rows_of_a_wider_table() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    for (key, outcome) in [(1, Err("23505".to_owned())), (2, Ok(()))] {
        first.run(CREATE).await;
        second.run(&format!("BEGIN; INSERT INTO t VALUES ({key})")).await;
        first.run("ALTER TABLE t ADD w int").await;
        first.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(second.batch_execute("COMMIT").await.map_err(|error| error.code().unwrap().code().into()), outcome);
    }
}

#[tokio::test]
async fn a_key_that_is_added_while_a_load_checks_again_is_not_missed() {
    let cluster = Cluster::start(2).await;
    let (small, bulk) = (cluster.connect(1).await, cluster.connect(2).await);
    for round in 0..12 {
        small.run(CREATE).await;
        bulk.run(&format!("BEGIN; INSERT INTO t SELECT generate_series(1, {BULK_ROWS})")).await;
        small.run("INSERT INTO t VALUES (0)").await;
        small.run("BEGIN; INSERT INTO t VALUES (1)").await;
        let later = async {
            for _ in 0..round {
                small.run("SELECT 1").await;
            }
            small.batch_execute("COMMIT").await
        };
        let (one, other) = tokio::join!(bulk.batch_execute("COMMIT"), later);
        assert!(one.is_ok() || other.is_ok());
        assert_eq!(refusal(one.and(other)).code().code(), "23505");
    }
}

#[tokio::test]
async fn only_keys_that_are_live_at_the_commit_conflict() {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let (insert, replace) = ("INSERT INTO t VALUES (1)", "DELETE FROM t WHERE k = 0; INSERT INTO t VALUES (0)");
    for (open, meanwhile, state) in [
        (insert, &[insert, "DELETE FROM t WHERE k = 1"][..], None),
        (insert, &[insert, "UPDATE t SET v = 1"], Some("23505")),
        (&format!("{insert}; DELETE FROM t WHERE k = 1"), &[insert], None),
        (&format!("INSERT INTO t VALUES (2); SAVEPOINT s; {insert}; ROLLBACK TO s"), &[insert], None),
        (&format!("{insert}; UPDATE t SET v = 1 WHERE k = 1"), &[insert], Some("23505")),
        (&format!("{insert} ON CONFLICT DO NOTHING"), &[insert], Some("40001")),
        (replace, &[replace], Some("40001")),
    ] {
        first.run(&format!("{CREATE}; INSERT INTO t VALUES (0)")).await;
        second.run(&format!("BEGIN; {open}")).await;
        for statement in meanwhile {
            first.run(statement).await;
        }
        let failure = second.simple_query("COMMIT").await.err();
        assert_eq!(failure.as_ref().map(|error| error.code().unwrap().code()), state, "{open} beside {meanwhile:?}");
        assert_eq!(first.row(DOUBLED).await, "0");
    }
}

#[tokio::test]
async fn adding_a_key_conflicts_with_a_concurrent_write_both_ways() {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let insert = "INSERT INTO t VALUES (1, 1)";
    for add in ["ALTER TABLE t ADD UNIQUE (k)", "CREATE UNIQUE INDEX ON t (k)", "ALTER TABLE t ADD UNIQUE (v)"] {
        for (open, meanwhile) in [(add, insert), (insert, add)] {
            first.run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t (k int, v int); {insert}")).await;
            second.run(&format!("BEGIN; {open}")).await;
            first.run(meanwhile).await;
            assert_eq!(second.state("COMMIT").await, "40001", "{open} beside {meanwhile}");
        }
    }
}

#[tokio::test]
async fn a_commit_compares_its_keys_across_splits_and_moves() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run(&format!("{CREATE}; INSERT INTO t SELECT 100000 * generate_series(1, 8)")).await;
    let mut open = Vec::new();
    for (way, key) in WAYS.iter().cycle().zip(1..=8) {
        open.push(cluster.connect(1).await);
        open.last().unwrap().run(&format!("BEGIN; {}", way(key, 100_000 * key))).await;
    }
    cluster.launcher("add --nodes 5").await;
    balanced(&client, 6).await;
    client.run("INSERT INTO t SELECT generate_series(-20000, 2)").await;
    client.run("INSERT INTO t VALUES (3), (4)").await;
    for (writer, key) in open.iter().zip(1..) {
        if key <= 4 { assert_eq!(writer.state("COMMIT").await, "23505") } else { writer.run("COMMIT").await }
    }
    assert_eq!(client.row("SELECT count(*) FROM t WHERE k BETWEEN 1 AND 8").await, "8");
}

#[tokio::test]
async fn upserts_of_one_key_all_succeed_and_each_returns_its_own_value() {
    const UPSERT: &str = "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET v = t.v + 1 RETURNING v";
    let cluster = Cluster::start(3).await;
    cluster.connect(1).await.run(CREATE).await;
    let count = async |writer: usize| {
        let (client, mut seen) = (cluster.connect(1 + writer % 3).await, Vec::<i64>::new());
        for _ in 0..5 {
            seen.push(client.row(UPSERT).await.parse().unwrap());
            seen.push(client.query_one(UPSERT, &[]).await.unwrap().get(0));
        }
        seen
    };
    assert_eq!(join_all((0..6).map(count)).await.concat().into_iter().sorted().collect_vec(), Vec::from_iter(1..=60));
}

#[tokio::test]
async fn an_upsert_is_run_again_however_its_driver_ends_the_transaction() {
    const UPSERT: &str = "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET v = t.v + 1";
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run(CREATE).await;
    let count = async |_| {
        let mut raw = crate::raw_client::RawClient::connect(&cluster).await;
        raw.ask(&[format!("QPREPARE up AS {UPSERT}\0").as_bytes()]).await;
        let ways: [(&str, &[&[u8]]); 3] =
            [(UPSERT, &[b"H", b"S"]), (UPSERT, &[b"CP\0", b"S"]), ("EXECUTE up", &[b"S"])];
        for (sql, end) in ways.repeat(3) {
            let parse = format!("P\0{sql}\0\0\0");
            raw.send_together(&[&[parse.as_bytes(), b"B\0\0\0\0\0\0\0\0", b"E\0\0\0\0\0"], end].concat()).await;
            let replies = raw.ask(&[]).await;
            assert!(!replies.contains("E:"), "{sql}: {replies}");
        }
    };
    join_all((0..4).map(count)).await;
    assert_eq!(client.row("SELECT v FROM t WHERE k = 1").await, "36");
}

#[tokio::test]
async fn returning_is_described_and_tagged_and_may_follow_a_long_list() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    client.run(CREATE).await;
    let insert = client.prepare("INSERT INTO t VALUES ($1), ($1 + 1) RETURNING k, v IS NULL AS empty").await.unwrap();
    let columns = insert.columns().iter().map(|column| format!("{} {}", column.name(), column.type_())).join(", ");
    assert_eq!(columns, "k int8, empty bool");
    assert_eq!(client.execute(&insert, &[&0_i64]).await.unwrap(), 2);
    // The parser takes a long list in pieces, and the clauses after it may be cut too.
    let (rows, returned) =
        (list(20_000, ", ", |k| format!("({k}, 1)")), list(1500, ", ", |_| format!("abs({:99})", "v")));
    let clauses = format!("ON CONFLICT (k) DO UPDATE SET v = abs(7), k = t.k WHERE t.k = 1 RETURNING {returned}");
    client.run(&format!("INSERT INTO t VALUES {rows} ON CONFLICT DO NOTHING")).await;
    assert_eq!(client.row(&format!("INSERT INTO t VALUES {rows} {clauses}")).await, list(1500, "|", |_| "7".into()));
}

#[tokio::test]
async fn bulk_loads_and_small_commits_of_other_keys_all_go_through() {
    let cluster = Cluster::start(3).await;
    let (client, inserted, loads) = (cluster.connect(1).await, Cell::new(0), Cell::new(0));
    client.run(CREATE).await;
    let trickle = async |writer: usize| {
        let client = cluster.connect(1 + writer % 3).await;
        while loads.get() < 4 {
            inserted.update(|count| count + 1);
            client.run(&format!("INSERT INTO t VALUES ({})", 5 * inserted.get())).await;
        }
    };
    let load = async |remainder: usize| {
        let client = cluster.connect(1 + remainder % 3).await;
        client.run(&format!("INSERT INTO t SELECT 5 * generate_series(1, 50000) + {remainder}")).await;
        loads.update(|count| count + 1);
    };
    tokio::join!(join_all((0..12).map(trickle)), join_all((1..=4).map(load)));
    assert_eq!(client.row("SELECT count(DISTINCT k) FROM t").await, (200_000 + inserted.get()).to_string());
}

#[tokio::test]
async fn racing_writers_add_each_key_once_through_flushes_splits_moves_and_kills() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(2).await;
    client.run(CREATE).await;
    let (next_key, goes_on, won) = (Cell::new(1_i64), Cell::new(true), RefCell::new(BTreeSet::new()));
    let race = async |writer: usize| {
        let client = cluster.connect(1 + writer % 3).await;
        client.run(&format!("SET shardline.inline = {}", writer < 4)).await;
        while goes_on.get() && !client.is_closed() {
            let key = next_key.get();
            match patiently(client.simple_query(&format!("INSERT INTO t VALUES ({key}, {writer})"))).await {
                Ok(_) => drop(won.borrow_mut().insert(format!("{key}|{writer}"))),
                Err(error) if error.code().is_some_and(|state| state.code() == "23505") => {}
                Err(error) => {
                    let state = error.code().map(|state| state.code());
                    assert!(matches!(state, None | Some("40001" | "40003" | "58000")), "{error:?}");
                    continue;
                }
            }
            next_key.update(|next| next.max(key + 1));
        }
    };
    let some_more_races = async || {
        let start = next_key.get();
        eventually("more keys are added", async || next_key.get() > start + 20).await;
        // A deletion vector makes a flush due at once.
        let flush = "SET LOCAL shardline.inline = off; INSERT INTO t VALUES (0); DELETE FROM t WHERE k = 0";
        eventually("a flush is due", async || client.simple_query(flush).await.is_ok()).await;
    };
    let faults = async {
        some_more_races().await;
        cluster.launcher("add --nodes 2").await;
        balanced(&client, 5).await;
        some_more_races().await;
        cluster.kill([1]).await;
        some_more_races().await;
        goes_on.set(false);
    };
    tokio::join!(join_all((0..6).map(race)), faults);
    assert_eq!(client.row(DOUBLED).await, "0");
    let rows = BTreeSet::from_iter(client.rows(&format!("SELECT k, v FROM t WHERE k < {}", next_key.get())).await);
    assert!(won.borrow().is_subset(&rows));
    assert_eq!(rows.len() as i64, next_key.get() - 1, "a key was refused although no row has it");
}

#[tokio::test]
async fn keys_hold_for_copies_and_come_back_from_a_backup() {
    let (old, new) = tokio::join!(Cluster::start(2), Cluster::start(1));
    let (client, lake) = (old.connect(1).await, old.dir().join("lake"));
    client.run(CREATE).await;
    let copy = async |rows: String| client.copy("COPY t (k) FROM STDIN", rows).await;
    assert_eq!(copy("1\n2\n".into()).await.unwrap(), 2);
    for rows in ["2\n".into(), "3\n3\n".into(), list(50_000, "\n", |k| (k + 2).to_string())] {
        assert_eq!(refusal(copy(rows).await).code().code(), "23505");
    }
    std::fs::create_dir(&lake).unwrap();
    std::fs::write(lake.join("a.csv"), "k,v\n5,0\n2,0\n").unwrap();
    client.run(&format!("CREATE LOCATION lake URL '{}'", lake.display())).await;
    assert_eq!(client.state(&format!("COPY t FROM '{}/a.csv' (FORMAT csv, HEADER)", lake.display())).await, "23505");

    let more = "CREATE TABLE u (a int PRIMARY KEY, b int UNIQUE NULLS NOT DISTINCT, c int, d int UNIQUE NOT ENFORCED);
        CREATE UNIQUE INDEX ON u (c); INSERT INTO u VALUES (1, NULL, 1, 1), (2, 2, 2, 1)";
    client.run(more).await;
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    let (restored, definitions) = (new.connect(1).await, "SELECT statement FROM shardline.definitions ORDER BY 1");
    assert_eq!(restored.rows(definitions).await, client.rows(definitions).await);
    for row in ["t VALUES (2)", "u VALUES (1, 3, 3)", "u VALUES (3, NULL, 3)", "u VALUES (3, 3, 1)"] {
        assert_eq!(restored.state(&format!("INSERT INTO {row}")).await, "23505", "{row}");
    }
}

#[tokio::test]
async fn keys_and_merges_larger_than_the_budget_spill() {
    let cluster = Cluster::start_with(1, SMALLEST).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    // 100,000 keys of 1 KB.
    let keys =
        |from: u32| format!("SELECT repeat(md5(i::text), 32) AS k, 0 FROM generate_series({from}, {from} + 99999) i");
    client.run(&format!("CREATE TABLE t (k text PRIMARY KEY, v int); INSERT INTO t {}", keys(1))).await;
    assert_eq!(client.state(&format!("INSERT INTO t {}", keys(100_000))).await, "23505");
    let clauses = "WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 2)";
    client.run(&format!("MERGE INTO t USING ({}) s ON t.k = s.k {clauses}", keys(50_001))).await;
    assert_eq!(client.rows("UPDATE t SET v = v + 1 WHERE v > 0 RETURNING v").await.len(), 100_000);
    assert_eq!(client.row("SELECT count(*), sum(v) FROM t").await, "150000|250000");
    gauge.assert_within(64);
}

#[tokio::test]
async fn long_writes_get_their_turn_among_streams_of_short_ones() {
    const UPSERT: &str = "ON CONFLICT (k) DO UPDATE SET v = t.v + 1";
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let tables = "CREATE TABLE t (k bigint PRIMARY KEY, v bigint) PARTITION BY RANGE (k);
        CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t SELECT generate_series(1, 20000), 1";
    client.run(tables).await;
    for (long, left) in [("UPDATE t SET v = 2 WHERE k % 2 = 0", "20000"), ("TRUNCATE part", "0")] {
        let is_over = std::cell::Cell::new(false);
        let stream = async |key: u32| {
            let client = cluster.connect(1).await;
            while !is_over.get() {
                client.run(&format!("INSERT INTO t VALUES ({key}, 1) {UPSERT}")).await;
            }
        };
        let long = async {
            client.run(long).await;
            is_over.set(true);
        };
        tokio::join!(join_all([5001, 10001, 15001].map(stream)), long);
        assert_eq!(client.row("SELECT coalesce(sum(v), 0) FROM t WHERE k % 2 = 0").await, left);
    }
}
