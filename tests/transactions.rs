//! Transactions that run side by side.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use nix::sys::signal::Signal;

use crate::harness::{Client, Cluster, patiently, refusal};

const DISTRIBUTIONS: [&str; 2] = ["BY (id)", "REPLICATED"];

async fn two_clients(cluster: &Cluster, distribution: &str) -> (Client, Client) {
    let (one, other) = (cluster.connect(1).await, cluster.connect(4).await);
    one.run("DROP TABLE IF EXISTS t").await;
    one.run(&format!(
        "CREATE TABLE t AS SELECT g AS id, 0 AS v FROM generate_series(1, 10000) g DISTRIBUTED {distribution}"
    ))
    .await;
    (one, other)
}

#[tokio::test]
async fn a_load_of_two_tables_is_seen_by_itself_at_once_and_by_others_whole() {
    let cluster = Cluster::start(4).await;
    let (loader, reader) = (cluster.connect(1).await, cluster.connect(2).await);
    loader.run("CREATE TABLE orders (id integer); CREATE TABLE items (id integer)").await;
    let both = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM items JOIN orders USING (id))";
    for (end, after) in [("ROLLBACK", "0|0"), ("SELECT 1 / 0", "0|0"), ("COMMIT", "3|4")] {
        loader.run("BEGIN").await;
        loader.copy("COPY orders FROM STDIN", "1\n2\n3\n").await.unwrap();
        loader.copy("COPY items FROM STDIN", "1\n1\n2\n3\n").await.unwrap();
        assert_eq!(loader.row(both).await, "3|4");
        reader.run("BEGIN").await;
        assert_eq!(reader.row(both).await, "0|0");
        if loader.simple_query(end).await.is_err() {
            loader.run("COMMIT").await;
        }
        assert_eq!(reader.row(both).await, "0|0");
        reader.run("COMMIT").await;
        assert_eq!(reader.row(both).await, after);
    }
}

#[tokio::test]
async fn the_second_of_two_that_change_one_row_fails_and_neighbours_both_succeed() {
    let cluster = Cluster::start(4).await;
    // The first's rows, the second's, and what is left if both may commit.
    let cases = [
        ("id = 5", "id = 5", None),
        ("id % 2 = 0", "id % 2 = 1 OR id = 5000", None),
        ("id = 5000", "true", None),
        ("id = 5", "id = 6", Some("9999|1")),
        ("id % 2 = 0", "id % 2 = 1", Some("5000|5000")),
    ];
    for distribution in DISTRIBUTIONS {
        for (updated, deleted, left) in cases {
            let (first, second) = two_clients(&cluster, distribution).await;
            second.run(&format!("BEGIN; INSERT INTO t VALUES (0, 7); DELETE FROM t WHERE id = 0 OR {deleted}")).await;
            first.run(&format!("UPDATE t SET v = 1 WHERE {updated}")).await;
            let totals = "SELECT count(*), sum(v) FROM t";
            let before = first.row(totals).await;
            match left {
                Some(_) => second.run("COMMIT").await,
                None => assert_eq!(second.state("COMMIT").await, "40001", "{updated}, {deleted}"),
            }
            assert_eq!(second.row(totals).await, left.unwrap_or(&before));
        }
    }
}

#[tokio::test]
async fn truncate_and_drop_come_before_or_after_a_writer_and_bring_no_row_back() {
    let cluster = Cluster::start(4).await;
    let (update, insert) = ("UPDATE t SET v = 1 WHERE id < 100", "INSERT INTO t VALUES (0, 0)");
    // What commits second, what commits first, the second's error, and the rows that are left.
    let cases = [
        (update, "TRUNCATE t", Some("40001"), "0"),
        (insert, "TRUNCATE t", None, "1"),
        ("TRUNCATE t", update, None, "0"),
        ("TRUNCATE t; INSERT INTO t VALUES (1, 1), (2, 2); DELETE FROM t WHERE id = 1", "TRUNCATE t", None, "1"),
        (update, "DROP TABLE t; CREATE TABLE t (id integer, v integer)", Some("42P01"), "0"),
        (insert, "DROP TABLE t; CREATE TABLE t (id integer, v integer)", Some("42P01"), "0"),
    ];
    for distribution in DISTRIBUTIONS {
        for (late, early, state, left) in cases {
            let (first, second) = two_clients(&cluster, distribution).await;
            second.run(&format!("BEGIN; {late}")).await;
            let seen = second.row("SELECT count(*) FROM t").await;
            first.run(early).await;
            assert_eq!(second.row("SELECT count(*) FROM t").await, seen);
            match state {
                Some(state) => assert_eq!(second.state("COMMIT").await, state),
                None => second.run("COMMIT").await,
            }
            assert_eq!(first.row("SELECT count(*) FROM t").await, left, "{late}, after {early}");
        }
    }
}

#[tokio::test]
async fn the_second_of_two_drops_that_overlap_is_a_conflict_and_can_be_run_again() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    // What commits first, and what commits second.
    for (early, late) in [
        ("DROP TABLE s.a CASCADE", "DROP TABLE s.b CASCADE"),
        ("DROP VIEW s.v", "DROP VIEW IF EXISTS s.v"),
        ("DROP TABLE s.c", "DROP TABLE IF EXISTS s.c"),
        ("DROP TABLE s.c", "DROP SCHEMA s CASCADE"),
        ("DROP SCHEMA e", "DROP SCHEMA IF EXISTS e"),
    ] {
        first.run("DROP SCHEMA IF EXISTS s, e CASCADE; CREATE SCHEMA s; CREATE SCHEMA e").await;
        first.run("CREATE TABLE s.a (x integer); CREATE TABLE s.b (y integer); CREATE TABLE s.c (z integer)").await;
        first.run("CREATE VIEW s.v AS SELECT * FROM s.a, s.b").await;
        second.run(&format!("BEGIN; {late}")).await;
        first.run(early).await;
        assert_eq!(second.state("COMMIT").await, "40001", "{late}, after {early}");
        second.run(late).await;
    }
}

#[tokio::test]
async fn concurrent_transfers_neither_make_nor_lose_money() {
    const ACCOUNTS: usize = 12;
    const TRANSFERS_EACH: usize = 40;
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(1).await;
    client
        .run(&format!(
            "CREATE TABLE accounts AS SELECT g AS id, 0 AS balance FROM generate_series(0, {ACCOUNTS} - 1) g"
        ))
        .await;
    let (conflicts, is_done) = (AtomicUsize::new(0), AtomicBool::new(false));
    let transfer = |teller: usize, turn: usize| {
        let from = (teller * 5 + turn * 7) % ACCOUNTS;
        (from, (from + 1 + turn % (ACCOUNTS - 1)) % ACCOUNTS, (teller * 100 + turn) as i64)
    };
    let tellers = (0..6).map(async |teller| {
        let client = cluster.connect(teller % 4 + 1).await;
        for (from, to, amount) in (0..TRANSFERS_EACH).map(|turn| transfer(teller, turn)) {
            let sql = match teller % 2 {
                0 => format!("UPDATE accounts SET balance = balance - {amount} WHERE id = {from}; UPDATE accounts SET balance = balance + {amount} WHERE id = {to}"),
                _ => format!("UPDATE accounts SET balance = balance + CASE id WHEN {to} THEN {amount} ELSE -{amount} END WHERE id IN ({from}, {to})"),
            };
            while let outcome @ Err(_) = patiently(client.simple_query(&sql)).await {
                assert_eq!(refusal(outcome).code().code(), "40001");
                conflicts.fetch_add(1, Relaxed);
            }
        }
    });
    let auditor = async {
        while !is_done.load(Relaxed) {
            let found = client.row("SELECT count(*), count(DISTINCT id), sum(balance) FROM accounts").await;
            assert_eq!(found, format!("{ACCOUNTS}|{ACCOUNTS}|0"));
        }
    };
    tokio::join!(auditor, async {
        join_all(tellers).await;
        is_done.store(true, Relaxed);
    });

    let mut balances = [0; ACCOUNTS];
    for (from, to, amount) in (0..6).flat_map(|teller| (0..TRANSFERS_EACH).map(move |turn| transfer(teller, turn))) {
        balances[from] -= amount;
        balances[to] += amount;
    }
    assert_eq!(client.rows("SELECT balance FROM accounts ORDER BY id").await, balances.map(|it| it.to_string()));
    assert!(conflicts.into_inner() > 0, "the tellers never met");
}

#[tokio::test]
async fn a_commit_that_gets_no_answer_says_so_and_is_not_applied_twice() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT g AS id, 0 AS v FROM generate_series(1, 1000) g").await;
    client.run("BEGIN; UPDATE t SET v = v + 1; INSERT INTO t VALUES (0, 1)").await;
    // The coordinator sends its commit again and again, and the copies wait in the paused voters' sockets.
    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::SIGSTOP));
    let state = client.state("COMMIT").await;
    [2, 3].into_iter().for_each(|node| cluster.signal(node, Signal::SIGCONT));
    assert_eq!(state, "40003");
    client.run("CREATE TABLE later (a integer)").await;
    let found = client.row("SELECT count(*), sum(v) FROM t").await;
    assert!(found == "1000|0" || found == "1001|1001", "{found}");
}
