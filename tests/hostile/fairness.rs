//! One user takes all that can be had, for ever, and the others go on working.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio_postgres::NoTls;

use super::threads::endless;
use crate::{
    admission::{ENDLESS, HEAVY},
    harness::{Client, Cluster, eventually, patiently, refusal},
    memory::{REFERENCE, list, numbers},
    raw_client::{RawClient, framed},
    users::log_in,
};

/// Starts `sql` in so many sessions of a new user on the first node. Dropping them ends it.
async fn hog(cluster: &Cluster, user: &str, sessions: usize, sql: &str) -> Vec<Client> {
    cluster.connect(1).await.run(&format!("CREATE USER {user} PASSWORD 'pw' RIGHTS read")).await;
    let mut clients = Vec::new();
    for _ in 0..sessions {
        clients.push(log_in(cluster, 1, user, "pw").await.unwrap());
    }
    for client in &clients {
        drop(client.simple_query_raw(sql).await.unwrap());
    }
    clients
}

async fn running(admin: &Client, user: &str) -> Vec<String> {
    admin.rows(&format!("SELECT id FROM shardline.queries WHERE username = '{user}' AND state = 'running'")).await
}

#[tokio::test]
async fn a_user_who_computes_in_many_sessions_leaves_a_thread_for_others_and_any_number_leave_one_for_admins() {
    let cluster = Cluster::start_with(1, "--memory 2GiB --threads 1").await;
    let admin = numbers(&cluster, 1000).await;
    admin.run("CREATE USER ann PASSWORD 'pw' RIGHTS read").await;
    let _first = hog(&cluster, "first", 6, &endless()).await;
    eventually("it runs", async || !running(&admin, "first").await.is_empty()).await;
    assert_eq!(log_in(&cluster, 1, "ann", "pw").await.unwrap().row("SELECT count(*) FROM t").await, "1000");

    let _second = hog(&cluster, "second", 6, &endless()).await;
    eventually("it runs", async || !running(&admin, "second").await.is_empty()).await;
    let cancel_all = async || {
        let ids = running(&admin, "second").await;
        for id in &ids {
            // It may have ended since.
            patiently(admin.simple_query(&format!("CANCEL QUERY {id}"))).await.ok();
        }
        ids.is_empty()
    };
    eventually("they end", cancel_all).await;
}

#[tokio::test]
async fn a_user_who_computes_in_many_sessions_does_not_make_the_node_unwell() {
    let cluster = Cluster::start_with(3, "--memory 2GiB --threads 1").await;
    let observer = cluster.connect(2).await;
    let _hog = hog(&cluster, "hog", 6, &endless()).await;
    for _ in 0..12 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(observer.rows("SELECT reason FROM shardline.nodes WHERE reason LIKE '%session%'").await, [""; 0]);
    }
    assert!(!running(&observer, "hog").await.is_empty());
}

#[tokio::test]
async fn a_user_who_has_every_heavy_ticket_keeps_no_other_waiting() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (admin, _hog) = (cluster.connect(1).await, hog(&cluster, "hog", 6, ENDLESS).await);
    let queued = "SELECT count(*) FROM shardline.queries WHERE username = 'hog' AND state = 'queued'";
    eventually("all but two wait", async || admin.row(queued).await == "4").await;
    assert_eq!(admin.row(HEAVY).await, "5000000");
}

#[tokio::test]
async fn two_users_who_have_every_heavy_ticket_leave_one_for_a_third() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (admin, mut hogs) = (cluster.connect(1).await, Vec::new());
    for user in ["hog", "boar"] {
        hogs.push(hog(&cluster, user, 1, ENDLESS).await);
        eventually("it runs", async || !running(&admin, user).await.is_empty()).await;
    }
    assert_eq!(admin.row(HEAVY).await, "5000000");
}

#[tokio::test]
async fn a_user_whose_statements_never_wait_leaves_the_workers_serving() {
    let cluster = Cluster::start_with(1, "--memory 1GiB --threads 1").await;
    let admin = numbers(&cluster, 1000).await;
    let slow = "SELECT count(*) FROM t WHERE repeat('a', 1000000) || i LIKE '%' || repeat('a_', 100000) || 'b%'";
    let _hog = hog(&cluster, "hog", 11, slow).await;
    eventually("all of them run", async || running(&admin, "hog").await.len() == 11).await;
    for _ in 0..3 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(admin.row("SELECT count(*) FROM t").await, "1000");
    }
}

#[tokio::test]
async fn a_user_whose_long_statements_take_all_memory_for_parsing_leaves_some_for_others() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let keys = |count| list(count, ", ", |at| at.to_string());
    let (admin, endless) = (numbers(&cluster, 10).await, format!("{ENDLESS} g(i) WHERE i IN ({})", keys(15_000)));
    let _hog = hog(&cluster, "hog", 4, &endless).await;
    eventually("it runs", async || !running(&admin, "hog").await.is_empty()).await;
    // Those in line give up only after a minute.
    admin.run("SET statement_timeout = '40s'").await;
    let count = |listed| format!("SELECT count(*) FROM t WHERE i IN ({})", keys(listed));
    assert_eq!(admin.row(&count(500)).await, "10");

    assert_eq!(admin.row(&count(3000)).await, "10");
}

#[tokio::test]
async fn a_statement_that_keeps_nearly_all_memory_for_parsing_from_another_user_is_stopped() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let keys = |count| list(count, ", ", |at| at.to_string());
    let (admin, hog) = (numbers(&cluster, 10).await, hog(&cluster, "hog", 1, "").await.remove(0));
    let endless = format!("{ENDLESS} g(i) WHERE i IN ({})", keys(18_000));
    let other = async {
        eventually("it runs", async || !running(&admin, "hog").await.is_empty()).await;
        assert_eq!(admin.row(&format!("SELECT count(*) FROM t WHERE i IN ({})", keys(8000))).await, "10");
    };
    let stopped = refusal(tokio::join!(patiently(hog.simple_query(&endless)), other).0);
    assert!(stopped.code().code() == "53200" && stopped.message().contains("another user"), "{stopped}");
    assert_eq!(hog.row("SELECT 1").await, "1");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_user_whose_queued_statements_keep_the_node_near_its_budget_does_not_lock_out_the_admin() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (admin, hogs) = (cluster.connect(1).await, hog(&cluster, "hog", 450, "").await);
    let texts = list(40, ", ", |at| format!("repeat('{at}', 8000)"));
    let endless = format!("{ENDLESS} g(i) WHERE i::text NOT IN ({texts})");
    for client in &hogs {
        drop(client.simple_query_raw(&endless).await.unwrap());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let cancel_one = async || match running(&admin, "hog").await.first() {
        // It may have ended since.
        Some(id) => patiently(admin.simple_query(&format!("CANCEL QUERY {id}"))).await.is_ok(),
        None => false,
    };
    eventually("the admin cancels one", cancel_one).await;

    // Those in line give up only after a minute, and so do the other user's that wait for the node.
    admin.run("SET statement_timeout = '40s'").await;
    assert_eq!(admin.row(&format!("SELECT 1 IN ({})", list(3000, ", ", |at| at.to_string()))).await, "t");
}

#[tokio::test]
async fn a_statement_that_needs_most_memory_for_parsing_gets_it_from_a_smaller_one() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (admin, keys) = (numbers(&cluster, 10).await, |count| list(count, ", ", |at| at.to_string()));
    let _hog = hog(&cluster, "hog", 1, &format!("{ENDLESS} g(i) WHERE i IN ({})", keys(8000))).await;
    eventually("it runs", async || !running(&admin, "hog").await.is_empty()).await;
    assert_eq!(admin.row(&format!("SELECT count(*) FROM t WHERE i IN ({})", keys(18_000))).await, "10");
    assert_eq!(running(&admin, "hog").await.len(), 1);
}

#[tokio::test]
async fn two_users_who_compute_leave_a_thread_for_a_third() {
    let cluster = Cluster::start_with(1, "--memory 2GiB --threads 1").await;
    let (admin, ann) = (cluster.connect(1).await, hog(&cluster, "ann", 1, "").await.remove(0));
    let mut hogs = Vec::new();
    for user in ["hog", "boar"] {
        hogs.push(hog(&cluster, user, 1, &endless()).await);
        eventually("it runs", async || !running(&admin, user).await.is_empty()).await;
    }
    assert_eq!(ann.row("SELECT 1").await, "1");
    let ids = [running(&admin, "hog").await, running(&admin, "boar").await].concat();
    assert_eq!(ids.len(), 2, "the answer came only after one of them had ended");

    for id in ids {
        admin.run(&format!("CANCEL QUERY {id}")).await;
    }
    assert_eq!(ann.row("SELECT 1").await, "1");
}

#[tokio::test]
async fn a_canceled_statement_ends_while_another_session_of_its_user_computes() {
    let cluster = Cluster::start_with(1, "--memory 2GiB --threads 1").await;
    let (admin, _first) = (cluster.connect(1).await, hog(&cluster, "hog", 1, ENDLESS).await);
    let listed = async || {
        admin.rows("SELECT id FROM shardline.queries WHERE username = 'hog' AND state IN ('queued', 'running')").await
    };
    eventually("it has begun", async || listed().await.len() == 1).await;
    let (id, second) = (listed().await.remove(0), log_in(&cluster, 1, "hog", "pw").await.unwrap());
    drop(second.simple_query_raw(&endless()).await.unwrap());
    eventually("both have begun", async || listed().await.len() == 2).await;
    admin.run(&format!("CANCEL QUERY {id}")).await;
    eventually("it ends", async || !listed().await.contains(&id)).await;
    assert_eq!(listed().await.len(), 1);

    admin.run("DROP USER hog").await;
    eventually("dropping the user ends the other", async || listed().await.is_empty()).await;
}

#[tokio::test]
async fn a_canceled_copy_says_so_while_another_session_of_its_user_computes() {
    let cluster = Cluster::start_with(1, "--memory 2GiB --threads 1").await;
    let (busy, mut loader) = (cluster.connect(1).await, RawClient::connect(&cluster).await);
    busy.run("CREATE TABLE t (i int); CREATE USER ann PASSWORD 'pw' RIGHTS read").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    loader.0.write_all(&framed(b"QCOPY t FROM STDIN\0")).await.unwrap();
    assert_eq!(loader.reply().await.unwrap().0, b'G');
    drop(busy.simple_query_raw(&endless()).await.unwrap());
    eventually("both run", async || running(&ann, "shardline").await.len() == 2).await;

    loader.cancel().await;
    assert_eq!(loader.ask(&[b"d1\n", b"c"]).await, "E:57014 Z:I");
    assert_eq!(running(&ann, "shardline").await.len(), 1);
    busy.cancel_token().cancel_query(NoTls).await.unwrap();
    assert_eq!(loader.ask(&[b"QSELECT count(*) FROM t\0"]).await, "T D:0 C:SELECT 1 Z:I");
}

#[tokio::test]
async fn a_statement_that_gets_no_thread_hears_its_cancel_request_and_its_timeout() {
    let cluster = Cluster::start_with(1, "--memory 2GiB --threads 1").await;
    let (observer, mut canceled) = (cluster.connect(1).await, RawClient::connect(&cluster).await);
    observer.run("CREATE USER ann PASSWORD 'pw' RIGHTS read").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    let (busy, timed) = (cluster.connect(1).await, cluster.connect(1).await);
    drop(busy.simple_query_raw(&endless()).await.unwrap());
    eventually("it runs", async || !running(&ann, "shardline").await.is_empty()).await;

    canceled.0.write_all(&framed(b"QSELECT 1\0")).await.unwrap();
    canceled.cancel().await;
    assert_eq!(canceled.ask(&[]).await, "E:57014 Z:I");
    timed.run("SET statement_timeout = 200").await;
    assert_eq!(timed.state(ENDLESS).await, "57014");
    assert!(!running(&ann, "shardline").await.is_empty());
    busy.cancel_token().cancel_query(NoTls).await.unwrap();
}

#[tokio::test]
async fn a_short_text_that_is_slow_to_parse_waits_for_a_thread_and_times_out_unparsed() {
    let cluster = Cluster::start_with(1, "--memory 2GiB --threads 1").await;
    let (admin, sessions) = (cluster.connect(1).await, hog(&cluster, "hog", 2, "").await);
    let (busy, timed) = (&sessions[0], &sessions[1]);
    timed.run("SET statement_timeout = 1000").await;
    drop(busy.simple_query_raw(&endless()).await.unwrap());
    eventually("it runs", async || !running(&admin, "hog").await.is_empty()).await;
    for level in ["(", "CASE ", "ARRAY["] {
        // Parsing it would give another error.
        let nested = format!("SELECT {},,", level.repeat(100));
        eventually("it times out", async || timed.state(&nested).await == "57014").await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_user_s_cursors_leave_descriptors_for_others() {
    let cluster = super::strangers::node_with_descriptors(512, "128MiB").await;
    let (admin, hogs) = (cluster.connect(1).await, hog(&cluster, "hog", 10, "").await);
    declare_cursors_until_refused(&hogs).await;
    assert!(crate::gauge::open_files(&cluster.node(1)).len() < 400);
    admin.run("CREATE TABLE t AS SELECT 1 AS x").await;
    assert_eq!(admin.row("SELECT x FROM t").await, "1");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_user_at_every_limit_and_strangers_on_every_port_leave_descriptors() {
    let cluster = super::strangers::node_with_descriptors(256, "128MiB").await;
    let (node, hogs, mut crowds) = (cluster.node(1), hog(&cluster, "hog", 64, "").await, Vec::new());
    declare_cursors_until_refused(&hogs).await;
    for (address, count) in [(&node.sql, 40), (&node.flight, 20), (&node.listen, 80), (&node.http, 64)] {
        crowds.push(super::strangers::silent_crowd(address, count).await);
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let ran_out = std::fs::read_to_string(node.log).unwrap().contains("cannot accept");
    assert!(!ran_out);
    let admin = cluster.connect(1).await;
    admin.run("CREATE TABLE t AS SELECT 1 AS x").await;
    assert_eq!(admin.row("SELECT x FROM t").await, "1");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_statement_with_many_open_files_leaves_descriptors() {
    let cluster = super::strangers::node_with_descriptors(128, "128MiB").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT i, repeat(md5(i::text), 10) AS s FROM generate_series(1, 20000) i").await;
    // Each keeps a segment open while it waits for its readers, and some keep a spill file too.
    let read_twice = |count| {
        let kept = list(count, ", ", |at| format!("c{at} AS MATERIALIZED (SELECT s, i + {at} AS i FROM t)"));
        let reads = list(2 * count, " UNION ALL ", |at| format!("SELECT * FROM c{}", at % count));
        format!("WITH {kept} SELECT count(s) FROM ({reads}) x WHERE i > 0")
    };
    let refused = refusal(patiently(client.simple_query(&read_twice(120))).await);
    assert!(refused.code().code() == "53000" && refused.message().contains("files at once"), "{refused}");
    eventually("its files are closed", async || crate::gauge::open_files(&cluster.node(1)).len() < 50).await;
    assert_eq!(client.row(&read_twice(20)).await, "800000");
}

/// They keep files only on a node whose memory is too small for their rows.
#[cfg(target_os = "linux")]
async fn declare_cursors_until_refused(hogs: &[Client]) {
    let mut refused = 0;
    for (at, client) in hogs.iter().cycle().take(600).enumerate() {
        let sql = format!(
            "DECLARE c{at} CURSOR WITH HOLD FOR SELECT repeat(md5(i::text), 10) FROM generate_series(1, 4000) i"
        );
        refused += usize::from(patiently(client.simple_query(&sql)).await.is_err());
        if refused == 3 {
            break;
        }
    }
    assert!(refused > 0);
}
