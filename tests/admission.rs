//! Who runs and who waits. A node of `REFERENCE` size has two heavy tickets and eight short ones for the cluster.

use std::pin::pin;

use bytes::Bytes;
use futures::{SinkExt, StreamExt, future::join_all, stream::FuturesUnordered};

use crate::{
    gauge::Gauge,
    harness::{Client, Cluster, Joins, allow_many_files, eventually, patiently, refusal},
    memory::{REFERENCE, numbers},
};

pub const ENDLESS: &str = "SELECT count(*) FROM generate_series(1, 1000000000000000)";
pub const HEAVY: &str = "SELECT count(*) FROM generate_series(1, 5000000)";
pub const SHORT: &str = "SELECT count(*) FROM t a JOIN t b USING (s)";

/// Starts `sql` on new connections. Dropping them ends it.
pub async fn start(cluster: &Cluster, node: usize, count: usize, sql: &str) -> Vec<Client> {
    let clients = join_all((0..count).map(|_| cluster.connect(node))).await;
    for client in &clients {
        drop(client.simple_query_raw(sql).await.unwrap());
    }
    let (watcher, running) =
        (cluster.connect(node).await, format!("state IN ('running', 'queued') AND query = '{sql}'"));
    let running = format!("SELECT count(*) >= {count} FROM shardline.queries WHERE {running}");
    eventually("all have begun", async || watcher.row(&running).await == "t").await;
    clients
}

#[tokio::test]
async fn three_hundred_connections_firing_at_once_all_get_their_answer() {
    let cluster = Cluster::start_with(4, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    numbers(&cluster, 20_000).await;
    let keys = (1..=2000).map(|key| key.to_string()).collect::<Vec<_>>().join(",");
    let listed = format!("SELECT count(*) FROM t WHERE i IN ({keys})");
    let queries = [
        (SHORT, "20000"),
        (HEAVY, "5000000"),
        (&listed, "2000"),
        ("SELECT count(*) FROM (SELECT DISTINCT repeat(s, 50) FROM t) d", "20000"),
        ("SELECT count(*) FROM t a JOIN t b ON a.k = b.i JOIN t c ON b.k = c.i JOIN t d ON c.s = d.s", "19980"),
    ];
    for (coordinators, sends_rows) in [(1, true), (4, true), (4, false)] {
        let mut clients = join_all((0..300).map(|at| cluster.connect(at % coordinators + 1))).await;
        if sends_rows {
            clients = join_all(clients.into_iter().map(|client| client.joining(Joins::SendRows))).await;
        }
        let asked = clients.iter().zip(queries.iter().cycle());
        join_all(asked.map(async |(client, (sql, answer))| assert_eq!(client.row(sql).await, *answer))).await;
    }
    gauge.assert_within(128);
}

#[tokio::test]
async fn short_queries_pass_heavy_ones_and_a_dead_coordinator_s_tickets_come_back() {
    let cluster = Cluster::start_with(3, REFERENCE).await;
    numbers(&cluster, 1000).await;
    // The founder leads the catalog, so its death also makes the queue move to another node.
    for (coordinator, asked) in [(3, 2), (1, 2)] {
        let _endless = start(&cluster, coordinator, 20, ENDLESS).await;
        let client = cluster.connect(asked).await;
        assert_eq!(client.row(SHORT).await, "1000");
        client.run("SET statement_timeout = '3s'").await;
        assert_eq!(client.state(HEAVY).await, "57014");
        client.run("RESET statement_timeout").await;
        let (count, ()) = tokio::join!(client.row(HEAVY), cluster.kill([coordinator]));
        assert_eq!(count, "5000000");
        cluster.launcher(&format!("restart --node n{coordinator}")).await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn heavy_work_is_done_by_threads_that_give_way() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    // The clock ticks that threads of this name have worked, and their niceness.
    let threads = |name: &str| {
        let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.node(1).pid)).unwrap();
        let stats = tasks.filter_map(|task| std::fs::read_to_string(task.unwrap().path().join("stat")).ok());
        stats.filter(|stat| stat.contains(&format!("({name})"))).fold((0, 0), |(ticks, _), stat| {
            let field = |at: usize| stat.split(' ').nth(at).unwrap().parse::<i64>().unwrap();
            (ticks + field(13), field(18))
        })
    };
    for (rows, busy, idle) in [(100_000, "short", "heavy"), (2_000_000, "heavy", "short")] {
        let before = [busy, idle, "control"].map(|name| threads(name).0);
        client
            .run(&format!("SELECT max(md5(repeat(n::text, {}))) FROM generate_series(1, {rows}) n", 20_000_000 / rows))
            .await;
        let worked = [threads(busy).0 - before[0], threads(idle).0 - before[1], threads("control").0 - before[2]];
        assert!(worked[0] > 4 * (worked[1] + worked[2]), "{busy}: {worked:?}");
    }
    // It passes for short, and moves once it has had a tenth of a second.
    let before = ["heavy", "short"].map(|name| threads(name).0);
    client.run("CREATE TABLE t AS SELECT max(md5(repeat(n::text, 200))) FROM generate_series(1, 600000) n").await;
    let worked = [threads("heavy").0 - before[0], threads("short").0 - before[1]];
    assert!(worked[0] > 2 * worked[1] && worked[1] > 0, "{worked:?}");
    // Threads that a busy machine has starved take equal turns for two seconds.
    eventually("heavy threads give way", async || threads("heavy").1 == (threads("short").1 + 10).min(19)).await;
}

#[tokio::test]
async fn queries_that_only_looked_short_give_way() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let client = numbers(&cluster, 100_000).await;
    let disguised = "SELECT count(*) FROM t WHERE length(md5(repeat(s, 30000))) = 1";
    let _slow = start(&cluster, 2, 16, disguised).await;
    assert_eq!(client.row("SELECT k FROM t WHERE i = 7").await, "7");
}

#[tokio::test]
async fn idle_transactions_and_stalled_loads_starve_nobody_and_lose_no_row() {
    let cluster = Cluster::start_with(3, REFERENCE).await;
    let client = numbers(&cluster, 1000).await;
    client.run("CREATE TABLE loaded (n bigint)").await;
    let idle = join_all((0..20).map(|_| cluster.connect(1))).await;
    for client in &idle {
        client.run(&format!("BEGIN; {HEAVY}; {SHORT}")).await;
    }

    let (stalled, go_on) = (tokio::sync::Barrier::new(17), tokio::sync::Barrier::new(17));
    let load = async |number: usize| {
        let loader = cluster.connect(number % 2 + 1).await;
        let mut sink = pin!(loader.copy_in::<_, Bytes>("COPY loaded FROM STDIN").await.unwrap());
        sink.send("1\n".repeat(30_000).into()).await.unwrap();
        stalled.wait().await;
        go_on.wait().await;
        sink.send("2\n".repeat(30_000).into()).await.unwrap();
        sink.finish().await.unwrap()
    };
    let meanwhile = async {
        stalled.wait().await;
        for _ in 0..3 {
            assert_eq!(client.row(HEAVY).await, "5000000");
            assert_eq!(client.row(SHORT).await, "1000");
        }
        // The stalled loads are more than node 1 has places for.
        assert_eq!(client.copy("COPY loaded FROM STDIN", "0\n").await.unwrap(), 1);
        go_on.wait().await;
    };
    let (loaded, ()) = patiently(async { tokio::join!(join_all((0..16).map(load)), meanwhile) }).await;
    assert_eq!(loaded, [60_000; 16]);
    assert_eq!(client.row("SELECT count(*), sum(n) FROM loaded").await, "960001|1440000");
}

#[tokio::test]
async fn a_full_queue_refuses_heavy_statements_and_lets_short_ones_run() {
    allow_many_files();
    let cluster = Cluster::start_with(4, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 1000).await;
    // Two run and a thousand wait, so eighteen are too many.
    let crowd = join_all((0..1020).map(|at| cluster.connect(at % 4 + 1))).await;
    let asked: FuturesUnordered<_> = crowd.iter().map(|client| client.simple_query(ENDLESS)).collect();
    for refused in patiently(asked.take(18).collect::<Vec<_>>()).await {
        let error = refusal(refused);
        assert_eq!((error.code().code(), error.hint().is_some()), ("53000", true));
    }
    assert_eq!(client.state(HEAVY).await, "53000");
    assert_eq!(client.row(SHORT).await, "1000");
    drop(crowd);
    eventually("the queue has room", async || client.simple_query(HEAVY).await.is_ok()).await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn the_lookups_of_a_transaction_do_not_queue() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let client = numbers(&cluster, 100_000).await;
    let _slow = start(&cluster, 2, 16, "SELECT count(*) FROM t WHERE length(md5(repeat(s, 30000))) = 1").await;
    client.run("BEGIN").await;
    for _ in 0..3 {
        client.run("UPDATE t SET k = k + 1 WHERE i = 7").await;
    }
    client.run("COMMIT").await;
    assert_eq!(client.row("SELECT k FROM t WHERE i = 7").await, "10");
    let waits = "SELECT count(*), sum(queued_seconds) FROM shardline.queries WHERE query LIKE 'UPDATE%'";
    assert_eq!(client.row(waits).await, "3|0");
}
