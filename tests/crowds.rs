//! Many statements at once, resource groups, and a node that is slow.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio::time::sleep;

use crate::{
    admission::{ENDLESS, HEAVY},
    harness::{Client, Cluster, Joins, eventually, patiently, refusal},
    known_bug,
    memory::numbers,
    users::log_in,
};

const GROUPS: &str = "SELECT * FROM shardline.resource_groups";

/// The planner cannot know that these rows take about 20 MB, which no codec makes much smaller.
const WIDE_GROUPS: &str = "SELECT count(*) FROM (SELECT DISTINCT md5(n::text) || md5((n + 0.1)::text) || \
    md5((n + 0.2)::text) || md5((-n)::text) FROM generate_series(1, 150000) n) d";

const WIDE_SORT: &str = "SELECT count(*) FROM (SELECT repeat(md5(n::text), 20000), repeat(md5((-n)::text), 20000) \
    FROM generate_series(1, 60) n ORDER BY 1, 2 OFFSET 1) s (a, b)";

async fn spilled_bytes(client: &Client, sql: &str) -> u64 {
    let latest = format!("SELECT bytes_spilled FROM shardline.queries WHERE query = '{sql}' ORDER BY started_at DESC");
    client.rows(&latest).await[0].parse().unwrap()
}

#[tokio::test]
async fn two_thousand_connections_that_each_send_a_query_at_once_all_get_an_answer() {
    crate::harness::allow_many_files();
    let cluster = Cluster::start_with(2, "--memory 512MiB --threads 2").await;
    let mut clients = Vec::new();
    for _ in 0..100 {
        clients.extend(join_all((0..20).map(|at| cluster.connect(1 + at % 2))).await);
    }
    clients[0].run("CREATE TABLE t AS SELECT n FROM generate_series(1, 20000) n DISTRIBUTED BY (n)").await;
    let answers =
        join_all(clients.iter().map(|client| client.row("SELECT count(*) FROM t a JOIN t b USING (n)"))).await;
    assert!(answers.iter().all(|answer| answer == "20000"));
}

#[tokio::test]
async fn queries_that_each_fit_into_the_spill_quota_all_succeed_together() {
    let cluster = Cluster::start_with(1, "--memory 256MiB --threads 2 --spill 32MiB").await;
    let clients = join_all((0..5).map(|_| cluster.connect(1))).await;
    join_all(clients.iter().map(|client| client.run("SET shardline.query_memory = '4MB'"))).await;
    assert_eq!(join_all(clients.iter().map(|client| client.row(WIDE_GROUPS))).await, ["150000"; 5]);
    assert!(spilled_bytes(&clients[0], WIDE_GROUPS).await > 12 << 20, "three would have fitted");
    assert_eq!(clients[0].state(&WIDE_GROUPS.replace("150000", "900000")).await, "53100");
}

#[tokio::test]
async fn short_statements_that_each_fit_into_memory_all_succeed_together() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 2").await;
    let clients = join_all((0..6).map(|_| cluster.connect(1))).await;
    assert_eq!(clients[0].row(WIDE_SORT).await, "59");
    let outcomes = join_all(clients.iter().map(|client| client.simple_query(WIDE_SORT))).await;
    known_bug::may_show("a statement waits for memory that others hold", outcomes.iter().all(Result::is_ok));
}

#[tokio::test]
async fn short_statements_with_long_texts_wait_for_memory_too() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 2").await;
    let clients = join_all((0..6).map(|_| cluster.connect(1))).await;
    let sql = format!("{WIDE_SORT} HAVING {}", crate::memory::list(600, " AND ", |at| format!("count(*) + {at} > 0")));
    assert_eq!(clients[0].row(&sql).await, "59");
    let outcomes = join_all(clients.iter().map(|client| client.simple_query(&sql))).await;
    known_bug::may_show("a statement waits for memory that others hold", outcomes.iter().all(Result::is_ok));
}

#[tokio::test]
async fn loads_analyses_and_short_statements_start_again_if_others_hold_the_memory() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 2").await;
    let clients = join_all((0..11).map(|_| cluster.connect(1))).await;
    let rows = bytes::Bytes::from(format!("1\t{0}\t{0}\n", "x".repeat(640_000)).repeat(20));
    clients[0].run("CREATE TABLE t (n int, a text, b text); CREATE TABLE u (LIKE t)").await;
    clients[0].copy("COPY u FROM STDIN", rows.clone()).await.unwrap();
    let (loaded, refused, kinds) = (Cell::new(0), Cell::new(false), Cell::new(0_i64));
    // A sort soon runs short of memory. Whether one of the others does is chance.
    let end = tokio::time::Instant::now() + Duration::from_secs(40);
    let started_again = "SELECT count(DISTINCT query) FROM shardline.queries WHERE attempts > 1 AND state = 'done'";
    let work = async |(at, client): (usize, &Client)| {
        while kinds.get() < if tokio::time::Instant::now() < end { 2 } else { 1 } {
            let outcome = match at {
                0 => {
                    sleep(Duration::from_millis(200)).await;
                    client.query_one(started_again, &[]).await.map(|row| kinds.set(kinds.get().max(row.get(0))))
                }
                1 | 2 => {
                    client.copy("COPY t FROM STDIN", rows.clone()).await.map(|rows| loaded.update(|all| all + rows))
                }
                3 | 4 => client.batch_execute("ANALYZE u").await,
                _ => client.batch_execute(WIDE_SORT).await,
            };
            if outcome.is_err() {
                assert_eq!(refusal(outcome).code().code(), "53200");
                refused.set(true);
                // The driver cannot go on after a COPY that was refused before it began.
                if matches!(at, 1 | 2) {
                    break;
                }
            }
        }
    };
    patiently(join_all(clients.iter().enumerate().map(work))).await;
    assert_eq!(clients[0].row("SELECT count(*) FROM t").await, loaded.get().to_string());
    known_bug::may_show("a COPY waits for the memory to parse its rows", !refused.get());
}

#[tokio::test]
async fn spill_space_is_taken_back_from_the_user_who_holds_most() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 2 --spill 32MiB").await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE USER hog PASSWORD 'pw' RIGHTS read; SET shardline.query_memory = '4MB'").await;
    assert_eq!(admin.row(WIDE_GROUPS).await, "150000");
    let (hog, rows) =
        (log_in(&cluster, 1, "hog", "pw").await.unwrap(), WIDE_GROUPS.replace("count(*)", "*").replace("DISTINCT", ""));
    hog.run(&format!("SET shardline.query_memory = '4MB'; BEGIN; DECLARE c CURSOR FOR {rows}; FETCH 1 FROM c")).await;
    assert_eq!(admin.row(WIDE_GROUPS).await, "150000");
    assert_eq!(hog.state("MOVE ALL FROM c").await, "53100");
}

#[tokio::test]
async fn resource_groups_are_changed_by_admins_in_transactions_and_outlast_a_restart() {
    let cluster = Cluster::start(2).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE USER ann PASSWORD 'pw' RIGHTS read; CREATE RESOURCE GROUP etl WITH (CONCURRENCY = 2, CPU_WEIGHT = 50)").await;
    admin.run("ALTER ROLE ann RESOURCE GROUP etl; ALTER RESOURCE GROUP etl SET MEMORY_QUOTA 64").await;
    admin.run("BEGIN; ALTER RESOURCE GROUP etl SET CONCURRENCY 9, CPU_WEIGHT 7").await;
    assert_eq!(admin.row(GROUPS).await, "etl|7|9|64|ann");
    admin.run("ROLLBACK").await;
    for (sql, state) in [
        ("CREATE RESOURCE GROUP etl", "42710"),
        ("CREATE RESOURCE GROUP none", "22023"),
        ("CREATE RESOURCE GROUP g WITH (CPU_WEIGHT = 0)", "22023"),
        ("CREATE RESOURCE GROUP g WITH (CONCURRENCY = 1, CONCURRENCY = 2)", "42601"),
        ("CREATE RESOURCE GROUP g WITH (CPUSET = '1')", "0A000"),
        ("ALTER ROLE ann RESOURCE GROUP g", "42704"),
        ("ALTER ROLE bob RESOURCE GROUP etl", "42704"),
        ("DROP RESOURCE GROUP etl", "2BP01"),
    ] {
        assert_eq!(admin.state(sql).await, state, "{sql}");
    }
    cluster.launcher("down").await;
    cluster.launcher("up").await;
    let (admin, ann) = (cluster.connect(1).await, log_in(&cluster, 2, "ann", "pw").await.unwrap());
    assert_eq!(ann.row(GROUPS).await, "etl|50|2|64|ann");
    assert_eq!(ann.state("ALTER ROLE ann RESOURCE GROUP NONE").await, "42501");
    admin.run("DROP USER ann; DROP RESOURCE GROUP etl; DROP RESOURCE GROUP IF EXISTS etl").await;
    assert!(admin.rows(GROUPS).await.is_empty());
}

#[tokio::test]
async fn a_group_s_limits_hold_for_all_of_its_roles_together() {
    let cluster = Cluster::start_with(1, "--memory 1GiB --threads 1").await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE RESOURCE GROUP etl WITH (CONCURRENCY = 1, MEMORY_QUOTA = 4)").await;
    for user in ["ann", "bob"] {
        admin.run(&format!("CREATE USER {user} PASSWORD 'pw' RIGHTS read; ALTER USER {user} RESOURCE GROUP etl")).await;
    }
    let (ann, bob) = tokio::try_join!(log_in(&cluster, 1, "ann", "pw"), log_in(&cluster, 1, "bob", "pw")).unwrap();
    let groups = "SELECT count(*) FROM (SELECT DISTINCT n::text FROM generate_series(1, 1100000) n) d";
    for (client, spills) in [(&admin, false), (&bob, true)] {
        assert_eq!(client.row(groups).await, "1100000");
        assert_eq!(spilled_bytes(&admin, groups).await > 0, spills);
    }

    drop(ann.simple_query_raw(ENDLESS).await.unwrap());
    let running = format!("SELECT count(*) FROM shardline.queries WHERE attempts > 0 AND query = '{ENDLESS}'");
    eventually("it has its ticket", async || admin.row(&running).await == "1").await;
    assert_eq!((bob.row("SELECT 1").await, admin.row(HEAVY).await), ("1".into(), "5000000".into()));
    let leave = async {
        let queued = "SELECT count(*) FROM shardline.queries WHERE state = 'queued'";
        eventually("the other waits", async || admin.row(queued).await == "1").await;
        drop(ann);
    };
    assert_eq!(tokio::join!(bob.row(HEAVY), leave).0, "5000000");
}

/// Whether the others are fast enough to leave the slow node depends on the machine. The rows must not.
#[tokio::test]
async fn joins_are_exact_while_a_node_runs_a_tenth_of_the_time() {
    let cluster = Cluster::start_with(4, "--threads 1").await;
    numbers(&cluster, 100_000).await;
    let client = cluster.connect(1).await.joining(Joins::SendRows).await;
    client.run("SET shardline.reuse = off").await;
    let sql = "SELECT count(*), sum(a.i + c.i + n), max(md5(b.s || n)) \
        FROM t a JOIN t b USING (i) JOIN t c ON a.s = c.s, generate_series(1, 25) n";
    let expected = client.row(sql).await;
    let slow_down = async {
        loop {
            for (signal, millis) in [(Signal::SIGSTOP, 90), (Signal::SIGCONT, 10)] {
                cluster.signal(4, signal);
                sleep(Duration::from_millis(millis)).await;
            }
        }
    };
    let for_a_while = async {
        tokio::time::timeout(Duration::from_secs(4), slow_down).await.unwrap_or(());
        cluster.signal(4, Signal::SIGCONT);
    };
    assert_eq!(tokio::join!(client.row(sql), for_a_while).0, expected);
    assert_eq!(client.row(sql).await, expected);
}
