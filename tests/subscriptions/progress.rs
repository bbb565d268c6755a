//! A subscription advances or says why it does not, within the node's memory.

use std::{cell::Cell, time::Duration};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::time::{Instant, sleep};

use super::Pair;
use crate::{
    gauge::Gauge,
    harness::{Client, Cluster, eventually},
};

const ALL: &str = "SELECT * FROM t";

async fn small_nodes(definitions: &str) -> Pair {
    Pair::with(Cluster::start_with(3, "--memory 128MiB --threads 2").await, definitions).await
}

/// Repeats the statement until the work is done. It may lose races.
async fn beside(client: Client, statement: &str, work: impl Future<Output = ()>) {
    let is_done = Cell::new(false);
    let repeat = async {
        while !is_done.get() {
            if let Err(error) = client.simple_query(statement).await {
                assert_eq!(error.code().unwrap().code(), "40001");
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(repeat, async {
        work.await;
        is_done.set(true)
    });
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_first_copy_ends_beside_truncates_and_a_large_update_beside_local_writes() {
    let pair = Pair::start(2, "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE staging (id int)").await;
    pair.ours.run("ALTER TABLE t ADD own int").await;
    pair.theirs.run("INSERT INTO t SELECT generate_series(1, 500000), 0").await;
    let sums = "SELECT count(*), sum(v) FROM t";
    beside(pair.source.connect().await, "TRUNCATE staging; INSERT INTO staging VALUES (1)", async {
        pair.subscribe("p").await;
        pair.agree_on(sums).await;
    })
    .await;
    pair.agree_on("SELECT * FROM staging").await;
    beside(pair.cluster.connect(2).await, "UPDATE t SET own = 1 WHERE id = 1", async {
        pair.theirs.run("UPDATE t SET v = 1").await;
        pair.agree_on(sums).await;
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_row_that_is_too_large_is_passed_over_if_it_is_skipped_or_not_followed() {
    let pair = small_nodes("CREATE TABLE t (id int PRIMARY KEY, body text)").await;
    pair.theirs.run("INSERT INTO t VALUES (0)").await;
    pair.subscribe("p").await;
    pair.agree_on(ALL).await;
    pair.theirs.run("CREATE TABLE other AS SELECT repeat('x', 20000000); INSERT INTO t VALUES (1)").await;
    pair.agree_on(ALL).await;
    pair.theirs.run("INSERT INTO t VALUES (2, repeat('x', 20000000))").await;
    pair.theirs.run("INSERT INTO t VALUES (3, repeat('y', 1500000))").await;
    pair.skip(&pair.stops_with("has sent a row of").await).await;
    pair.agree_on("SELECT id, length(body) FROM t WHERE id <> 2").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_bad_row_during_a_refresh_is_named_and_the_earlier_ones_arrive() {
    let pair = Pair::start(1, "CREATE TABLE t (id int)").await;
    pair.ours.run("ALTER TABLE t ADD CHECK (id < 5)").await;
    pair.theirs.run("INSERT INTO t VALUES (0)").await;
    pair.subscribe("p").await;
    pair.agree_on(ALL).await;
    pair.on_both("CREATE TABLE u (id int)").await;
    let busy = pair.source.connect().await;
    busy.run("BEGIN; INSERT INTO u VALUES (1)").await;
    pair.ours.run("ALTER SUBSCRIPTION s REFRESH PUBLICATION").await;
    until_slot_is_awaited(&pair).await;
    for id in 1..=5 {
        pair.theirs.run(&format!("INSERT INTO t VALUES ({id})")).await;
    }
    busy.run("COMMIT").await;
    let error = pair.stops_with("finished at").await;
    assert_eq!(pair.ours.row("SELECT max(id) FROM t").await, "4");
    pair.skip(&error).await;
    pair.agree_on("SELECT * FROM u").await;
}

async fn until_slot_is_awaited(pair: &Pair) {
    let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'";
    eventually("a new slot waits for the open transaction", async || pair.theirs.row(waiting).await == "1").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_creation_that_is_canceled_or_whose_node_dies_leaves_no_slot() {
    for is_killed in [false, true] {
        let pair = Pair::start(3, "CREATE TABLE t (id int)").await;
        let create = format!("CREATE SUBSCRIPTION s CONNECTION {} PUBLICATION p", pair.source.connection(""));
        let (busy, slots) = (pair.source.connect().await, "SELECT count(*) FROM pg_replication_slots");
        let signal_others = |signal| (2..=3).for_each(|number| pair.cluster.signal(number, signal));
        busy.run("BEGIN; INSERT INTO t VALUES (1)").await;
        let (outcome, ()) = tokio::join!(pair.ours.simple_query(&create), async {
            // The source makes the slot while nothing can commit here.
            until_slot_is_awaited(&pair).await;
            signal_others(Signal::SIGSTOP);
            busy.run("COMMIT").await;
            let made = format!("{slots} WHERE confirmed_flush_lsn IS NOT NULL");
            eventually("the slot is made", async || pair.theirs.row(&made).await == "1").await;
            match is_killed {
                true => pair.cluster.kill([1]).await,
                false => pair.ours.cancel_token().cancel_query(tokio_postgres::NoTls).await.unwrap(),
            }
        });
        assert!(outcome.is_err());
        signal_others(Signal::SIGCONT);
        let witness = pair.cluster.connect(2).await;
        eventually("nothing is left", async || {
            pair.theirs.row(slots).await == "0"
                && witness.row("SELECT count(*) FROM shardline.subscriptions").await == "0"
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn the_lag_is_never_less_than_the_age_of_a_missing_row() {
    let pair = Pair::start(1, "CREATE TABLE t (id int); CREATE TABLE unpublished (id int)").await;
    pair.theirs.run("CREATE PUBLICATION one FOR TABLE t; INSERT INTO t VALUES (0)").await;
    pair.subscribe("one").await;
    pair.agree_on(ALL).await;
    let sender = "SELECT pid FROM pg_stat_replication WHERE state = 'streaming'";
    eventually("it streams", async || pair.theirs.rows(sender).await.len() == 1).await;
    let sender = Pid::from_raw(pair.theirs.row(sender).await.parse().unwrap());
    kill(sender, Signal::SIGSTOP).unwrap();
    for _ in 0..40 {
        pair.theirs.run("INSERT INTO unpublished SELECT generate_series(1, 100000); TRUNCATE unpublished").await;
    }
    pair.theirs.run("INSERT INTO t VALUES (1)").await;
    let committed = Instant::now();
    kill(sender, Signal::SIGCONT).unwrap();
    eventually("the row arrives", async || {
        let (age, lag) = (committed.elapsed().as_secs_f64(), pair.shown("lag_seconds").await);
        let has_arrived = pair.ours.row("SELECT max(id) FROM t").await == "1";
        // The lag is cut to milliseconds.
        assert!(has_arrived || lag.parse().ok().is_none_or(|lag: f64| lag + 0.002 >= age), "{lag} at {age}");
        has_arrived
    })
    .await;
    sleep(Duration::from_secs(3)).await;
    eventually("an idle one is current", async || pair.shown("lag_seconds < 2").await == "t").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn the_first_copies_of_all_subscriptions_at_once_stay_within_the_budget() {
    let pair = small_nodes("CREATE TABLE other (id int)").await;
    let (columns, mut enable) = (String::from_iter((0..20).map(|at| format!(", c{at} text"))), String::new());
    for n in 0..32 {
        pair.on_both(&format!("CREATE TABLE t{n} (id int PRIMARY KEY{columns})")).await;
        let (rows, times, values) = if n < 8 { (3, 60_000, 1) } else { (20_000, 1, 20) };
        let values = format!(", repeat(left(md5(i::text), 24), {times})").repeat(values);
        let fill = format!("INSERT INTO t{n} SELECT i{values} FROM generate_series(1, {rows}) i");
        pair.theirs.run(&format!("{fill}; CREATE PUBLICATION p{n} FOR TABLE t{n}")).await;
        let connection = pair.source.connection("");
        pair.ours
            .run(&format!("CREATE SUBSCRIPTION s{n} CONNECTION {connection} PUBLICATION p{n} WITH (enabled = false)"))
            .await;
        enable += &format!("ALTER SUBSCRIPTION s{n} ENABLE;");
    }
    let gauge = Gauge::start(&pair.cluster);
    pair.ours.run(&enable).await;
    eventually("all are copied", async || pair.shown("sum(copied_tables)").await == "32").await;
    gauge.assert_within(128);
    assert_eq!(pair.ours.row("SELECT count(*), (SELECT count(*) FROM t31) FROM t0").await, "3|20000");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_creation_that_ends_while_its_slot_is_awaited_leaves_none() {
    let pair = Pair::start(1, "CREATE TABLE t (id int)").await;
    let create = format!("CREATE SUBSCRIPTION s CONNECTION {} PUBLICATION p", pair.source.connection(""));
    for is_killed in [false, true] {
        let busy = pair.source.connect().await;
        busy.run("BEGIN; INSERT INTO t VALUES (1)").await;
        let (outcome, ()) = tokio::join!(pair.ours.simple_query(&create), async {
            until_slot_is_awaited(&pair).await;
            match is_killed {
                true => pair.cluster.kill([1]).await,
                false => pair.ours.cancel_token().cancel_query(tokio_postgres::NoTls).await.unwrap(),
            }
        });
        assert!(is_killed || crate::harness::refusal(outcome).code().code() == "57014");
        busy.run("COMMIT").await;
        let senders = "SELECT count(*) FROM pg_stat_replication";
        eventually("the source has noticed", async || pair.theirs.row(senders).await == "0").await;
        assert_eq!(pair.theirs.row("SELECT count(*) FROM pg_replication_slots WHERE NOT temporary").await, "0");
    }
}
