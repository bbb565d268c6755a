//! `pg_stat_activity`, the signals that end a session or its statement, and the limit on idle transactions.

use crate::{
    admission::ENDLESS,
    harness::{Client, Cluster, eventually, patiently},
    users::log_in,
};

async fn activity(viewer: &Client, pid: &str) -> Vec<String> {
    let columns = "usename, application_name, coalesce(state, '?'), xact_start IS NOT NULL, query";
    viewer.rows(&format!("SELECT {columns} FROM pg_stat_activity WHERE pid = {pid}")).await
}

async fn until_active(viewer: &Client, pid: &str) {
    eventually("the statement runs", async || activity(viewer, pid).await[0].ends_with(ENDLESS)).await;
}

async fn until_gone(viewer: &Client, pid: &str) {
    eventually("the session has ended", async || activity(viewer, pid).await.is_empty()).await;
}

#[tokio::test]
async fn an_admin_finds_an_idle_transaction_on_another_node_and_ends_it() {
    let cluster = Cluster::start(2).await;
    let (admin, idle) = (cluster.connect(1).await, cluster.connect(2).await);
    admin.run("CREATE TABLE t (n int)").await;
    let (pid, user) = (idle.row("SELECT pg_backend_pid()").await, idle.row("SELECT current_user").await);
    idle.run("SET application_name = 'etl'").await;
    assert_eq!(activity(&admin, &pid).await, [format!("{user}|etl|idle|f|SET application_name = 'etl'")]);
    idle.run("BEGIN; INSERT INTO t VALUES (1)").await;
    assert_eq!(activity(&admin, &pid).await, [format!("{user}|etl|idle in transaction|t|INSERT INTO t VALUES (1)")]);
    assert_eq!(admin.row("SELECT state FROM pg_catalog.pg_stat_activity WHERE pid = pg_backend_pid()").await, "active");

    let held = format!("SELECT count(*) FROM shardline.transactions WHERE session = {pid}");
    assert_eq!(admin.row(&held).await, "1");
    let end = "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'";
    assert_eq!(admin.row(end).await, format!("{pid}|t"));
    until_gone(&admin, &pid).await;
    assert!(idle.batch_execute("COMMIT").await.is_err());
    assert_eq!([admin.row(&held).await, admin.row("SELECT count(*) FROM t").await], ["0", "0"]);

    let again = admin.prepare("SELECT pg_terminate_backend($1), pg_cancel_backend(NULL)").await.unwrap();
    let row = admin.query_one(&again, &[&pid.parse::<i32>().unwrap()]).await.unwrap();
    assert_eq!((row.get("pg_terminate_backend"), row.get(1)), (false, None::<bool>));
    assert_eq!(admin.state("SELECT 1 WHERE pg_terminate_backend(1)").await, "0A000");
}

#[tokio::test]
async fn only_its_own_user_and_admins_see_and_signal_a_session() {
    let cluster = Cluster::start(2).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE USER ann PASSWORD 'pw' RIGHTS read; CREATE USER bob PASSWORD 'pw' RIGHTS write").await;
    let connect = async |node, user| log_in(&cluster, node, user, "pw").await.unwrap();
    let (busy, ann, bob) = (connect(2, "ann").await, connect(1, "ann").await, connect(1, "bob").await);
    let pid = busy.row("SELECT pg_backend_pid()").await;
    for (function, state) in [("pg_cancel_backend", "57014"), ("pg_terminate_backend", "57P01")] {
        let signal = format!("SELECT {function}({pid})");
        let stop = async {
            until_active(&ann, &pid).await;
            assert_eq!(activity(&bob, &pid).await, ["ann||?|f|<insufficient privilege>"]);
            assert!(
                bob.rows("SELECT pid FROM pg_stat_activity WHERE query LIKE '%generate_' || 'series%'")
                    .await
                    .is_empty()
            );
            assert_eq!(bob.state(&signal).await, "42501");
            assert_eq!(activity(&admin, &pid).await, [format!("ann||active|t|{ENDLESS}")]);
            assert_eq!(ann.row(&signal).await, "t");
        };
        assert_eq!(patiently(async { tokio::join!(busy.state(ENDLESS), stop).0 }).await, state);
    }
    until_gone(&admin, &pid).await;
}

#[tokio::test]
async fn a_session_that_is_idle_in_a_transaction_for_too_long_is_ended() {
    let cluster = Cluster::start(1).await;
    let (admin, outside) = (cluster.connect(1).await, cluster.connect(1).await);
    admin.run("CREATE TABLE t (n int)").await;
    outside.run("SET idle_in_transaction_session_timeout = '10ms'").await;
    for last in ["SELECT 1", "SELECT 1 / 0"] {
        let inside = cluster.connect(1).await;
        let pid = inside.row("SELECT pg_backend_pid()").await;
        inside.run("SET idle_in_transaction_session_timeout = 10").await;
        let begun = inside.batch_execute(&format!("BEGIN; INSERT INTO t VALUES (1); {last}")).await;
        assert_eq!(begun.is_ok(), last == "SELECT 1");
        until_gone(&admin, &pid).await;
        assert!(inside.batch_execute("COMMIT").await.is_err());
    }
    assert_eq!(outside.row("SELECT count(*) FROM t").await, "0");
    assert_eq!(outside.row("SHOW idle_in_transaction_session_timeout").await, "10ms");
}

#[tokio::test]
async fn sessions_can_be_counted_and_ended_although_their_statements_are_too_many_to_list() {
    crate::harness::allow_many_files();
    let cluster = Cluster::start(3).await;
    let (admin, mut idle) = (cluster.connect(1).await, Vec::new());
    for at in 0..1200 {
        idle.push(cluster.connect(1 + at % 3).await);
        idle[at].run(&format!("SELECT 1 /* {} */", "x".repeat(1000))).await;
    }
    assert_eq!(admin.row("SELECT count(*) FROM pg_stat_activity").await, "1201");
    let with_texts = "SELECT count(*) FROM pg_stat_activity WHERE pid % 2 = 0 AND query LIKE 'SELECT 1 /* x%'";
    assert_ne!(admin.row(with_texts).await, "0");
    let ended =
        admin.rows("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()").await;
    assert_eq!(ended, ["t"; 1200]);
}
