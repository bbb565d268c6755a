//! Transactions that run side by side.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio::io::AsyncWriteExt;

use crate::{
    harness::{Client, Cluster, eventually, patiently, refusal},
    raw_client::{BIND, EXECUTE, RawClient, SYNC, framed},
    writes::{Writes, test_both_ways},
};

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
    let cluster = Cluster::on_files(4).await;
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
    let cluster = Cluster::on_files(4).await;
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

async fn truncate_and_drop_come_before_or_after_a_writer_and_bring_no_row_back(writes: Writes) {
    let cluster = writes.cluster(4).await;
    let (update, insert) = ("UPDATE t SET v = 1 WHERE id < 100", "INSERT INTO t VALUES (0, 0)");
    // What commits second, what commits first, the second's error, and the rows that are left.
    let cases = [
        (update, "TRUNCATE t", Some("40001"), "0"),
        (insert, "TRUNCATE t", None, "1"),
        ("INSERT INTO t SELECT * FROM t", "TRUNCATE t", Some("40001"), "0"),
        ("TRUNCATE t", update, Some("40001"), "10000"),
        ("DROP TABLE t; CREATE TABLE t (id integer)", insert, Some("40001"), "10001"),
        (
            "TRUNCATE t; INSERT INTO t VALUES (1, 1), (2, 2); DELETE FROM t WHERE id = 1",
            "TRUNCATE t",
            Some("40001"),
            "0",
        ),
        (update, "DROP TABLE t; CREATE TABLE t (id integer, v integer)", Some("40001"), "0"),
        (insert, "DROP TABLE t; CREATE TABLE t (id integer, v integer)", Some("40001"), "0"),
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
test_both_ways!(truncate_and_drop_come_before_or_after_a_writer_and_bring_no_row_back);

/// As pgJDBC does with `autosave=always`.
#[tokio::test]
async fn a_savepoint_of_one_name_before_every_statement_never_runs_out() {
    let cluster = Cluster::on_files(1).await;
    let client = cluster.connect(1).await;
    // The long setting makes each of them large.
    for schemas in [1, 600] {
        client.run(&format!("SET search_path = public{}", ",a".repeat(schemas))).await;
        client.run("BEGIN; CREATE TABLE t (id int); SAVEPOINT first; INSERT INTO t VALUES (1)").await;
        for _ in 0..600 {
            client.run("SAVEPOINT auto").await;
        }
        client.run("INSERT INTO t VALUES (2); SAVEPOINT auto; INSERT INTO t VALUES (4); SAVEPOINT other").await;
        for (name, sum) in [("other", "7"), ("auto", "3"), ("first", "0")] {
            client.run(&format!("ROLLBACK TO {name}")).await;
            assert_eq!(client.row("SELECT coalesce(sum(id), 0) FROM t").await, sum);
        }
        client.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn nested_savepoints_of_one_name_are_all_kept_while_there_is_room() {
    let cluster = Cluster::on_files(1).await;
    let client = cluster.connect(1).await;
    // The long setting makes each of them large.
    client.run(&format!("SET search_path = public{}", ",a".repeat(600))).await;
    client.run(&format!("BEGIN; {}", "SAVEPOINT nested;".repeat(60))).await;
    client.run(&format!("{} COMMIT", "RELEASE nested;".repeat(60))).await;

    // But for pgJDBC's, which would fill the quota.
    client.run(&format!("BEGIN; {}", "SAVEPOINT PGJDBC_AUTOSAVE;".repeat(60))).await;
    assert_eq!(client.state(&"RELEASE PGJDBC_AUTOSAVE;".repeat(60)).await, "3B001");
}

#[tokio::test]
async fn a_savepoint_that_was_forgotten_for_room_is_never_mistaken_for_another() {
    let cluster = Cluster::on_files(1).await;
    let client = cluster.connect(1).await;
    let others = String::from_iter((0..255).map(|at| format!("SAVEPOINT s{at};")));
    client.run(&format!("BEGIN; SAVEPOINT a; {others} SAVEPOINT a")).await;
    assert_eq!(client.state("SAVEPOINT b").await, "54000");
    client.run("ROLLBACK TO a; RELEASE a").await;
    assert_eq!(client.state("ROLLBACK TO a").await, "3B001");
    client.run("ROLLBACK TO s0").await;
}

#[tokio::test]
async fn a_truncate_that_commits_while_an_update_compares_its_rows_is_noticed() {
    let cluster = Cluster::on_files(1).await;
    let (updater, other) = (cluster.connect(1).await, cluster.connect(1).await);
    other.run("CREATE TABLE t AS SELECT g AS id, 0 AS v FROM generate_series(1, 1000) g").await;
    updater.run("BEGIN; UPDATE t SET v = 1 WHERE id % 2 = 0").await;
    other.run("UPDATE t SET v = 2 WHERE id % 2 = 1").await;
    cluster.close_gate("check_deletions");
    let truncate = async {
        cluster.held_at("check_deletions").await;
        other.run("TRUNCATE t").await;
        cluster.open_gate("check_deletions");
    };
    assert_eq!(tokio::join!(updater.state("COMMIT"), truncate).0, "40001");
    assert_eq!(other.row("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn changes_of_the_catalog_alone_empty_rename_or_drop_a_table_whatever_is_written_meanwhile() {
    let cluster = Cluster::on_files(1).await;
    let (mut client, writer) = (RawClient::connect(&cluster).await, cluster.connect(1).await);
    for statement in ["TRUNCATE t", "ALTER TABLE t RENAME TO u", "DROP TABLE t"] {
        let before: &[u8] = b"P\0CREATE TABLE IF NOT EXISTS other (id integer)\0\0\0";
        // After a Flush, the client knows that the statement has run, and what it then writes must stay.
        for is_told in [false, true] {
            writer.run("DROP TABLE IF EXISTS t, u; CREATE TABLE t (id integer)").await;
            let text = statement.replacen(' ', &format!(" /* {is_told} */ "), 1);
            let parse = format!("P\0{text}\0\0\0");
            client
                .0
                .write_all(&[before, BIND, EXECUTE, parse.as_bytes(), BIND, EXECUTE].map(framed).concat())
                .await
                .unwrap();
            let has_run = format!("SELECT count(*) FROM shardline.queries WHERE state = 'done' AND query = '{text}'");
            eventually("it has run", async || writer.row(&has_run).await == "1").await;
            if is_told {
                client.0.write_all(&framed(b"H")).await.unwrap();
                for _ in 0..2 {
                    while client.reply().await.unwrap().0 != b'C' {}
                }
            }
            writer.run("INSERT INTO t VALUES (1)").await;
            let replies = client.ask(&[SYNC]).await;
            assert_eq!(replies.contains("40001"), is_told, "{statement}: {replies}");
            assert_eq!(replies.contains("C:") && !replies.contains("E:"), !is_told, "{statement}: {replies}");
        }
    }
}

#[tokio::test]
async fn a_view_or_a_schema_is_neither_broken_nor_dropped_by_one_who_never_saw_it() {
    let cluster = Cluster::on_files(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    let (reader, reshape) = ("CREATE VIEW r AS SELECT x FROM d", "DROP VIEW d; CREATE VIEW d AS SELECT 1 AS y");
    // What commits first, and what commits second.
    for (early, late) in [
        ("CREATE OR REPLACE VIEW d AS SELECT 2 AS x", "DROP TABLE t CASCADE"),
        ("DROP VIEW d; CREATE VIEW d AS SELECT x FROM t", "DROP VIEW d"),
        ("CREATE VIEW r AS SELECT 1 AS x", "CREATE OR REPLACE VIEW r AS SELECT 2 AS x"),
        (reader, reshape),
        (reshape, reader),
        ("CREATE OR REPLACE VIEW a AS SELECT x FROM d2", "CREATE OR REPLACE VIEW c AS SELECT x FROM b"),
        ("DROP SCHEMA e; CREATE SCHEMA e", "DROP SCHEMA e"),
    ] {
        first.run("DROP SCHEMA IF EXISTS s, e CASCADE; CREATE SCHEMA s; CREATE SCHEMA e; SET search_path = s").await;
        first.run("CREATE TABLE t (x integer); CREATE VIEW a AS TABLE t; CREATE VIEW b AS TABLE a").await;
        first.run("CREATE VIEW c AS TABLE t; CREATE VIEW d2 AS TABLE c; CREATE VIEW d AS TABLE t").await;
        second.run(&format!("BEGIN; SET LOCAL search_path = s; {late}")).await;
        first.run(early).await;
        assert_eq!(second.state("COMMIT").await, "40001", "{late}, after {early}");
    }
}

#[tokio::test]
async fn settings_follow_the_implicit_transaction_of_a_string_or_a_pipeline() {
    let cluster = Cluster::on_files(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS id; CREATE TABLE t AS SELECT 2 AS id").await;
    client.run("SET LOCAL search_path = s; DELETE FROM t").await;
    assert_eq!(client.row("SELECT (SELECT count(*) FROM s.t), (SELECT count(*) FROM t)").await, "0|1");
    for (string, left) in [
        ("SET application_name = a; SELECT 1 / 0", "old"),
        ("SET application_name = a; ROLLBACK", "old"),
        ("SET application_name = a; BEGIN; ROLLBACK", "old"),
        ("SET application_name = a; COMMIT; SET application_name = b; SELECT 1 / 0", "a"),
        ("SET application_name = a; SET LOCAL application_name = b", "a"),
        ("SET LOCAL application_name = a; BEGIN; COMMIT", "old"),
        ("BEGIN; SAVEPOINT p; SET application_name = a; ROLLBACK TO p; COMMIT", "old"),
        ("SET application_name = a; BEGIN; SAVEPOINT p; SET application_name = b; ROLLBACK TO p; COMMIT", "a"),
    ] {
        client.run("SET application_name = old").await;
        patiently(client.simple_query(string)).await.ok();
        assert_eq!(client.row("SHOW application_name").await, left, "{string}");
    }
    let pipeline =
        [b"P\0SET LOCAL search_path = s\0\0\0", BIND, EXECUTE, b"P\0DELETE FROM t\0\0\0", BIND, EXECUTE, SYNC];
    assert!(RawClient::connect(&cluster).await.ask(&pipeline).await.contains("DELETE 0"));
}

#[tokio::test]
async fn a_cursor_whose_rows_did_not_reach_the_client_does_not_go_on_without_them() {
    let cluster = Cluster::on_files(1).await;
    let (client, hoarder) = (cluster.connect(1).await, cluster.connect(1).await);
    client.run("DECLARE c CURSOR WITH HOLD FOR SELECT g FROM generate_series(1, 5000) g ORDER BY g").await;
    assert_eq!(client.row("FETCH 1 FROM c").await, "1");
    assert_eq!(client.state("SELECT 1 / 0").await, "22012");
    assert_eq!(client.row("FETCH 1 FROM c").await, "2");
    let mut hoard = Vec::new();
    for bytes in [60_000, 1000] {
        while let Ok(statement) = hoarder.prepare(&format!("SHOW timezone -- {}", "x".repeat(bytes))).await {
            hoard.push(statement);
        }
    }
    assert_eq!(client.state("FETCH 1 FROM c").await, "53200");
    hoarder.run("DEALLOCATE ALL").await;
    assert_eq!(client.state("FETCH 1 FROM c").await, "34000");
}

#[tokio::test]
async fn one_statement_makes_more_attempts_than_a_byte_counts() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    client.run(&(0..270).map(|at| format!("CREATE TABLE t{at} (id integer);")).collect::<String>()).await;
    client.run("ANALYZE").await;
    let attempts = "SELECT attempts >= 270 FROM shardline.queries WHERE query = 'ANALYZE'";
    assert_eq!(client.row(attempts).await, "t");
}

#[tokio::test]
async fn two_transactions_of_hundreds_of_deletions_are_compared_exactly_and_without_a_stall() {
    const STATEMENTS: usize = 500;
    let cluster = Cluster::on_files(1).await;
    let clients = join_all([1; 4].map(|node| cluster.connect(node))).await;
    clients[0].run("CREATE TABLE t AS SELECT n FROM generate_series(0, 99999) n").await;
    // The first two share no row. The last two each share one row with one of those, in their last statement.
    let delete = async |(side, client): (usize, &Client)| {
        client.run("BEGIN").await;
        for at in 0..if side < 2 { STATEMENTS } else { 130 } {
            client.run(&format!("DELETE FROM t WHERE n % 2000 = {}", side * STATEMENTS + at)).await;
        }
    };
    join_all(clients.iter().enumerate().map(delete)).await;
    clients[2].run("DELETE FROM t WHERE n = 98499").await;
    clients[3].run("DELETE FROM t WHERE n = 500").await;
    clients[0].run("COMMIT").await;
    let began = Instant::now();
    clients[1].run("COMMIT").await;
    assert!(began.elapsed() < Duration::from_secs(20), "the commit took {:?}", began.elapsed());
    assert_eq!(clients[2].state("COMMIT").await, "40001");
    assert_eq!(clients[3].state("COMMIT").await, "40001");
    assert_eq!(clients[0].row("SELECT count(*), min(n % 2000) FROM t").await, "50000|1000");
}

#[tokio::test]
async fn a_transaction_that_reads_its_own_files_sends_each_node_little_about_them() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    let rows = |batch: usize| {
        let columns: String = (0..31).map(|at| format!(", md5(i || '-{at}') AS c{at}")).collect();
        format!("SELECT i{columns} FROM generate_series({}, {}) i", batch * 200, batch * 200 + 199)
    };
    client.run(&format!("BEGIN; CREATE TABLE t AS {}", rows(0))).await;
    for batch in 1..20 {
        client.run(&format!("INSERT INTO t {}", rows(batch))).await;
    }
    assert_eq!(client.row("SELECT count(*) FROM t WHERE c3 = md5('3999-3') OR i < 5").await, "6");
    assert_eq!(client.row("SELECT count(*) FROM t WHERE c30 IS NULL").await, "0");
    assert_eq!(client.row("SELECT sum(i) FROM t").await, "7998000");
    client.run("COMMIT").await;
    // Two nodes hear of 240 files, whose bounds alone take over 100 KB.
    let sent = client.row("SELECT bytes_moved FROM shardline.queries WHERE query = 'SELECT sum(i) FROM t'").await;
    assert!(sent.parse::<u64>().unwrap() < 80_000, "{sent} bytes were sent");
}

#[tokio::test]
async fn the_second_of_two_drops_that_overlap_is_a_conflict_and_can_be_run_again() {
    let cluster = Cluster::on_files(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    // What commits first, and what commits second.
    for (early, late) in [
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
async fn a_cascade_passes_over_a_view_that_is_gone_and_spares_one_that_has_other_sources_by_now() {
    let cluster = Cluster::on_files(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    let reader = "CREATE VIEW v AS SELECT * FROM a, b";
    let remade = format!("DROP VIEW a CASCADE; CREATE VIEW a AS SELECT 1 AS x; {reader}");
    for (meanwhile, commits, left) in [
        ("DROP VIEW b CASCADE", true, ""),
        ("ALTER VIEW b RENAME TO c", true, "c"),
        ("ALTER VIEW v RENAME TO c", false, "abct"),
        (&remade, false, "abtv"),
    ] {
        first.run("DROP VIEW IF EXISTS a, b, c, v; DROP TABLE IF EXISTS t; CREATE TABLE t (x integer)").await;
        first.run(&format!("CREATE VIEW a AS SELECT x FROM t; CREATE VIEW b AS SELECT 1 AS y; {reader}")).await;
        second.run("BEGIN; DROP TABLE t CASCADE").await;
        first.run(meanwhile).await;
        match commits {
            true => second.run("COMMIT").await,
            false => assert_eq!(second.state("COMMIT").await, "40001", "{meanwhile}"),
        }
        let names = first.rows("SELECT name FROM shardline.definitions WHERE kind <> 'schema' ORDER BY 1").await;
        assert_eq!(names.concat(), left, "{meanwhile}");
    }
    // The same text may come to mean another source.
    first.run("ALTER VIEW a RENAME TO old_a; CREATE VIEW a AS SELECT 2 AS x").await;
    second.run("BEGIN; DROP VIEW old_a CASCADE").await;
    first.run(&format!("DROP VIEW v; {reader}")).await;
    assert_eq!(second.state("COMMIT").await, "40001");
    assert_eq!(first.row("SELECT x FROM v").await, "2");
}

async fn concurrent_transfers_neither_make_nor_lose_money(writes: Writes) {
    const ACCOUNTS: usize = 12;
    const TRANSFERS_EACH: usize = 40;
    let cluster = writes.cluster(4).await;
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
test_both_ways!(concurrent_transfers_neither_make_nor_lose_money);

async fn a_commit_that_gets_no_answer_says_so_and_is_not_applied_twice(writes: Writes) {
    let cluster = writes.cluster(3).await;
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
test_both_ways!(a_commit_that_gets_no_answer_says_so_and_is_not_applied_twice);
