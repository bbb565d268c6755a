//! SERIALIZABLE and FOR UPDATE.

use futures::future::join_all;
use nix::sys::signal::Signal;

use crate::{
    harness::{Cluster, eventually},
    raw_client::{BIND, EXECUTE, RawClient, SYNC},
};

const SERIALIZABLE: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";

#[tokio::test]
async fn a_writer_fails_if_what_it_has_read_has_changed() {
    let cluster = Cluster::start(3).await;
    let (one, other) = (cluster.connect(1).await, cluster.connect(2).await);
    let make = "DROP TABLE IF EXISTS t, log, apart CASCADE; CREATE TABLE log (k int); CREATE TABLE apart (k int);
        CREATE TABLE t (k int) PARTITION BY RANGE (k); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
        INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT k FROM low";
    let (write, change) = ("INSERT INTO log VALUES (1)", "INSERT INTO t VALUES (2)");
    // How it begins, what it does, what another commits meanwhile, and whether it fails.
    let cases = [
        (SERIALIZABLE, "SELECT count(*) FROM t", write, change, true),
        (SERIALIZABLE, "SELECT * FROM v WHERE k = 2", write, change, true),
        (SERIALIZABLE, "UPDATE t SET k = 3 WHERE k = 2", write, change, true),
        (SERIALIZABLE, "SAVEPOINT s; SELECT * FROM t; ROLLBACK TO s", write, "DELETE FROM t", true),
        (SERIALIZABLE, "SELECT * FROM t", write, "TRUNCATE t", true),
        (SERIALIZABLE, "SELECT * FROM apart", write, "DROP TABLE apart", true),
        (SERIALIZABLE, "SELECT * FROM apart", write, "ALTER TABLE apart ALTER k TYPE text", true),
        (SERIALIZABLE, "SELECT * FROM t", "CREATE TABLE apart_too (k int)", change, true),
        (SERIALIZABLE, "SELECT * FROM t", "SELECT 1", change, false),
        (SERIALIZABLE, "SELECT * FROM t", write, "INSERT INTO apart VALUES (1); INSERT INTO log VALUES (2)", false),
        (SERIALIZABLE, "SELECT * FROM apart; DROP TABLE apart", write, change, false),
        ("BEGIN", "SELECT * FROM t", write, change, false),
        ("BEGIN", "SELECT * FROM t FOR UPDATE", "SELECT 1", "UPDATE t SET k = 2", true),
        ("BEGIN", "SELECT * FROM (SELECT * FROM v FOR SHARE NOWAIT) s", write, "DELETE FROM t", true),
        ("BEGIN", "SELECT * FROM t; SELECT * FROM apart FOR UPDATE OF apart", write, change, true),
        ("BEGIN", "SELECT * FROM t FOR UPDATE", "UPDATE t SET k = 5", write, false),
        ("BEGIN", "SELECT * FROM t FOR UPDATE", "SELECT 1", write, false),
    ];
    for (begin, read, then, meanwhile, fails) in cases {
        one.run(make).await;
        one.run(&format!("{begin}; {read}; {then}")).await;
        other.run(meanwhile).await;
        if fails {
            assert_eq!(one.state("COMMIT").await, "40001", "{read}; {meanwhile}");
            assert_eq!(other.row("SELECT count(*) FROM log").await, "0");
        } else {
            one.run("COMMIT").await;
        }
    }

    one.run("CREATE TABLE keyed (k int PRIMARY KEY); INSERT INTO keyed VALUES (1)").await;
    assert_eq!(one.state(&format!("{SERIALIZABLE}; SAVEPOINT s; INSERT INTO keyed VALUES (1)")).await, "23505");
    one.run(&format!("ROLLBACK TO s; {write}")).await;
    other.run("DELETE FROM keyed").await;
    assert_eq!(one.state("COMMIT").await, "40001");

    one.run("SET default_transaction_isolation = 'serializable'").await;
    assert_eq!(one.row("SHOW transaction_isolation").await, "serializable");
    one.run(&format!("BEGIN; SELECT * FROM t; {write}")).await;
    other.run(change).await;
    assert_eq!(one.state("COMMIT").await, "40001");
    one.run("BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED").await;
    assert_eq!(one.row("SHOW transaction_isolation").await, "repeatable read");
    assert_eq!(one.state("SELECT * FROM t; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE").await, "25001");
    assert_eq!(other.state("BEGIN READ ONLY; SELECT * FROM t FOR UPDATE").await, "25006");
}

#[tokio::test]
async fn a_writer_fails_if_a_definition_that_it_has_read_has_changed() {
    let cluster = Cluster::start(3).await;
    let (one, other) = (cluster.connect(1).await, cluster.connect(2).await);
    let make = "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE TABLE s.log (k int DEFAULT 1); CREATE TABLE s.t AS SELECT 1 AS k;
        CREATE FUNCTION s.f() RETURNS int RETURN 1; CREATE VIEW s.inner_view AS SELECT s.f() AS k; CREATE VIEW s.v AS TABLE s.inner_view";
    let (new_table, tables) = ("CREATE TABLE s.new (k int)", "SELECT count(*) FROM information_schema.tables");
    // What it reads, what another commits meanwhile, and whether it fails.
    let cases = [
        ("TABLE s.v", "CREATE OR REPLACE VIEW s.inner_view AS SELECT 2 AS k", true),
        ("TABLE s.v", "CREATE OR REPLACE FUNCTION s.f() RETURNS int RETURN 2", true),
        ("TABLE s.v", "DROP VIEW s.v", true),
        ("TABLE s.v", new_table, false),
        ("SELECT 1", "ALTER TABLE s.log ALTER k SET DEFAULT 2", true),
        (tables, new_table, true),
        (tables, "DROP TABLE s.t", true),
        ("TABLE pg_roles", "CREATE ROLE newcomer", true),
        ("SELECT to_regclass('s.new')", new_table, true),
        (tables, "CREATE TEMP TABLE own AS SELECT 1; INSERT INTO s.t VALUES (1); DELETE FROM s.t", false),
        (tables, "TRUNCATE s.t", false),
        ("SELECT current_setting('timezone')", new_table, false),
        ("SET LOCAL search_path = public, s; TABLE t", "CREATE VIEW public.t AS SELECT 2 AS k", true),
        ("SET LOCAL search_path = s, public; TABLE t", new_table, false),
        (
            "SET LOCAL search_path = s; SELECT upper('a')",
            "CREATE FUNCTION s.upper(a varchar) RETURNS int RETURN 1",
            true,
        ),
        (
            "SET LOCAL search_path = s; SELECT upper('a')",
            "CREATE FUNCTION s.lower(a varchar) RETURNS int RETURN 1",
            false,
        ),
        ("DROP TABLE IF EXISTS s.new", new_table, true),
        ("CREATE TABLE IF NOT EXISTS s.t (k int)", "DROP TABLE s.t", true),
    ];
    for (read, meanwhile, fails) in cases {
        one.run(make).await;
        one.run(&format!("{SERIALIZABLE}; {read}; INSERT INTO s.log DEFAULT VALUES")).await;
        other.run(meanwhile).await;
        let state = one.simple_query("COMMIT").await.err().map(|error| error.code().unwrap().code().to_owned());
        assert_eq!(state.as_deref(), fails.then_some("40001"), "{read}; {meanwhile}");
    }
    assert_eq!(one.state(&format!("{SERIALIZABLE}; SAVEPOINT p; TABLE s.new")).await, "42P01");
    one.run("ROLLBACK TO p; INSERT INTO s.log VALUES (1)").await;
    other.run(new_table).await;
    assert_eq!(one.state("COMMIT").await, "40001");
    one.run(&format!("{SERIALIZABLE}; TABLE shardline.tables")).await;
    assert_eq!(one.state("INSERT INTO s.log VALUES (1)").await, "0A000");
}

#[tokio::test]
async fn for_update_ignores_definitions_that_it_has_not_read() {
    let cluster = Cluster::start(1).await;
    let (one, other) = (cluster.connect(1).await, cluster.connect(1).await);
    one.run("CREATE TABLE t AS SELECT 'a'::text AS v").await;
    one.run("BEGIN; SELECT * FROM t FOR UPDATE; UPDATE t SET v = current_setting('timezone'); SAVEPOINT p").await;
    assert_eq!(one.state("SELECT mistyped FROM t").await, "42703");
    other.run("CREATE TABLE unrelated (k int)").await;
    one.run("ROLLBACK TO p; COMMIT").await;
    assert_eq!(other.row("SELECT v = current_setting('timezone') FROM t").await, "t");
}

#[tokio::test]
async fn the_first_statement_of_a_pipeline_locks_for_those_that_follow() {
    let cluster = Cluster::start(1).await;
    let (mut client, other) = (RawClient::connect(&cluster).await, cluster.connect(1).await);
    other.run("CREATE TABLE t AS SELECT 1 AS k; CREATE TABLE log (k int)").await;
    let (lock, write) = (b"P\0SELECT k FROM t FOR UPDATE\0\0\0", b"P\0INSERT INTO log VALUES (1)\0\0\0");
    for (rest, replies) in [(&[write, BIND, EXECUTE, SYNC][..], "1 2 E:40001 Z:I"), (&[SYNC], "Z:I")] {
        client.send_together(&[lock, BIND, EXECUTE, b"H"]).await;
        while client.reply().await.unwrap().0 != b'C' {}
        other.run("UPDATE t SET k = k + 1").await;
        assert_eq!(client.ask(rest).await, replies);
    }
}

#[tokio::test]
async fn the_arguments_of_execute_are_read_in_the_transaction_of_its_statement() {
    let cluster = Cluster::start(3).await;
    let clients = join_all((1..=3).map(|node| cluster.connect(node))).await;
    let make = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE FUNCTION rows() RETURNS int STABLE RETURN (SELECT count(*) FROM t)";
    clients[0].run(make).await;
    // An upsert is tried until it wins, and so none of these fails.
    let prepare = "SET default_transaction_isolation = serializable; PREPARE add AS INSERT INTO t VALUES ($1, $2) ON CONFLICT DO NOTHING";
    join_all(clients.iter().zip(0..).map(async |(client, number)| {
        client.run(prepare).await;
        for id in 0..40 {
            client.run(&format!("EXECUTE add({}, rows())", 100 * number + id)).await;
        }
    }))
    .await;
    assert_eq!(clients[0].row("SELECT count(*), count(DISTINCT n) FROM t").await, "120|120");
}

/// Each transaction adds the number of rows that it sees. Under one snapshot alone, two would add the same number.
#[tokio::test]
async fn counting_writers_never_add_the_same_number_while_a_node_dies() {
    let cluster = Cluster::start(4).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE TABLE numbers (n bigint); CREATE TABLE guard AS SELECT 1 AS k").await;
    let count = async || admin.row("SELECT count(*) FROM numbers").await.parse::<u32>().unwrap();
    let writer = async |(node, begin): (usize, &str)| {
        let (client, mut confirmed) = (cluster.connect(node).await, 0);
        while confirmed < 15 {
            let text = format!("{begin}; INSERT INTO numbers SELECT count(*) FROM numbers; COMMIT");
            match client.simple_query(&text).await {
                Ok(_) => confirmed += 1,
                Err(_) => client.run("ROLLBACK").await,
            }
        }
    };
    let locking = "BEGIN; SELECT * FROM guard FOR UPDATE";
    let writers = join_all([(1, SERIALIZABLE), (2, SERIALIZABLE), (3, locking), (1, locking)].map(writer));
    let death = async {
        eventually("some have committed", async || count().await >= 5).await;
        cluster.signal(4, Signal::SIGKILL);
    };
    tokio::join!(writers, death);
    let checks = "SELECT count(*) >= 60, count(DISTINCT n) = count(*), max(n) = count(*) - 1 FROM numbers";
    assert_eq!(admin.row(checks).await, "t|t|t");
}

#[tokio::test]
async fn a_schema_of_the_search_path_that_appears_meanwhile_is_a_conflict() {
    let cluster = Cluster::start(1).await;
    let (reader, maker) = (cluster.connect(1).await, cluster.connect(1).await);
    maker.run("CREATE TABLE t AS SELECT 1 AS k; CREATE TABLE seen (k int)").await;
    reader.run(&format!("SET search_path = later, public; {SERIALIZABLE}; INSERT INTO seen SELECT k FROM t")).await;
    // Each transaction misses what the other writes.
    maker.run(&format!("{SERIALIZABLE}; TABLE seen; CREATE SCHEMA later; CREATE TABLE later.t (k int); COMMIT")).await;
    assert_eq!(reader.state("COMMIT").await, "40001");

    reader.run(&format!("SET search_path = absent, public; {SERIALIZABLE}; INSERT INTO seen SELECT k FROM t")).await;
    maker.run("CREATE SCHEMA other; CREATE TABLE other.t (k int)").await;
    reader.run("COMMIT").await;
}
