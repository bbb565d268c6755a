//! SIGTERM. Waiting for a timeout would show as a second attempt or as an election, so no time is measured.

use std::{fs, process::Stdio, time::Duration};

use nix::{
    sys::signal::{Signal::SIGTERM, kill},
    unistd::Pid,
};
use tokio::io::AsyncWriteExt;

use crate::{
    harness::{Client, Cluster, eventually, patiently, refusal, shardline},
    monitoring::leader,
    raw_client::{BIND, EXECUTE, RawClient, SYNC, framed},
    shop::{Errors, Shop},
    writes::{Writes, test_both_ways},
};

fn log(cluster: &Cluster, node: usize) -> String {
    fs::read_to_string(cluster.node(node).log).unwrap()
}

async fn a_rolling_restart_fails_no_statement_on_other_nodes(writes: Writes) {
    let cluster = writes.cluster(6).await;
    let shop = Shop::open(&cluster).await;
    for (restarted, clients) in [([1, 2, 3], [5, 6]), ([4, 5, 6], [1, 2])] {
        let mut crowd = shop.crowd(&cluster, clients, Errors::Forbidden).await;
        for node in restarted {
            cluster.launcher(&format!("restart --node n{node}")).await;
            assert!(log(&cluster, node).contains(" stopped"));
            crowd.gets_on().await;
        }
        crowd.leave().await;
    }
    shop.check(&cluster.connect(3).await).await;
}
test_both_ways!(a_rolling_restart_fails_no_statement_on_other_nodes);

#[tokio::test]
async fn open_work_ends_while_new_work_goes_around_the_node() {
    let cluster = Cluster::on_files_with(4, "--memory 256MiB --threads 2 --grace 100").await;
    let shop = Shop::open(&cluster).await;
    let node = leader(&cluster).await;
    let next = node % 4 + 1;
    let (loader, other) = (cluster.connect(node).await, cluster.connect(next).await);
    let (_idle, idle) = tokio_postgres::connect(&cluster.node(node).dsn, tokio_postgres::NoTls).await.unwrap();
    let load = shop.begin_load(&loader).await.unwrap();

    cluster.signal(node, SIGTERM);
    assert_eq!(refusal(patiently(idle).await).code().code(), "57P01");
    let plan = async || other.rows("EXPLAIN ANALYZE SELECT count(*) FROM orders").await.join("\n");
    eventually("queries avoid the node", async || plan().await.contains("Gather: 3 -> 1")).await;
    assert!(Client::connect(&cluster.node(node).dsn).await.is_err());
    // It still runs and is heard, so no election would replace it.
    eventually("it has handed over", async || leader(&cluster).await != node).await;
    load.finish(&loader).await.unwrap();

    eventually("the node has stopped", async || log(&cluster, node).contains(" stopped")).await;
    let down = &format!("SELECT state FROM shardline.nodes WHERE node = 'n{node}'");
    eventually("it is down", async || shop.try_check(&other).await.is_ok() && other.row(down).await == "down").await;
    let used_again = eventually("queries use it again", async || plan().await.contains("Gather: 4 -> 1"));
    let restart = format!("restart --node n{node}");
    tokio::join!(cluster.launcher(&restart), used_again);
    assert!(!log(&cluster, next).contains("an attempt failed"));
}

/// The query would run for days, and the grace outlasts the test. So the node stops only if the query leaves it.
#[tokio::test]
async fn a_long_query_leaves_a_stopping_node_and_goes_on() {
    let cluster = Cluster::on_files_with(4, "--memory 256MiB --threads 1 --grace 1000").await;
    let (client, watcher) = (cluster.connect(1).await, cluster.connect(1).await);
    client.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 50000) n DISTRIBUTED BY (n)").await;
    let running = "FROM shardline.queries WHERE query LIKE 'SELECT sum%' AND state = 'running'";
    let stop = async {
        let has_begun = &format!("SELECT count(*) {running} AND attempts > 0");
        eventually("the query runs", async || watcher.row(has_begun).await == "1").await;
        cluster.signal(3, SIGTERM);
        eventually("the node has stopped", async || log(&cluster, 3).contains(" stopped")).await;
        let goes_on = &format!("SELECT count(*) {running} AND attempts > 1");
        eventually("the query goes on", async || watcher.row(goes_on).await == "1").await;
        let id = watcher.row(&format!("SELECT id {running}")).await;
        watcher.run(&format!("CANCEL QUERY {id}")).await;
    };
    let endless = "SELECT sum(a.n % (b.n + c.n)) FROM t a, t b, t c";
    assert_eq!(tokio::join!(client.state(endless), stop).0, "57014");
}

/// Drivers report what they have read at ReadyForQuery, and an error before that as the statement's.
async fn a_commit_that_succeeded_is_not_answered_with_an_error_when_the_grace_ends(writes: Writes) {
    let cluster = writes.cluster_with(1, "--memory 256MiB --threads 2 --grace 1").await;
    let (mut client, watcher) = (RawClient::connect(&cluster).await, cluster.connect(1).await);
    client.ask(&[b"QBEGIN; CREATE TABLE t (a int)\0"]).await;
    client.0.write_all(&[b"P\0COMMIT\0\0\0", BIND, EXECUTE].map(framed).concat()).await.unwrap();
    eventually("it has committed", async || watcher.row("SELECT count(*) FROM shardline.tables").await == "1").await;
    cluster.signal(1, SIGTERM);
    eventually("the grace is over", async || log(&cluster, 1).contains("the grace is over")).await;
    let _ = client.0.write_all(&framed(SYNC)).await;
    // If the node has not waited for us, the lost connection means that the outcome is unknown.
    let replies = client.ask(&[]).await;
    assert!(["1 2 C:COMMIT Z:I", ""].contains(&&*replies), "{replies}");
}
test_both_ways!(a_commit_that_succeeded_is_not_answered_with_an_error_when_the_grace_ends);

#[tokio::test]
async fn a_node_that_is_set_up_by_a_file_logs_json_and_ends_an_endless_query_after_its_grace() {
    let cluster = Cluster::on_files(1).await;
    cluster.launcher("down").await;
    let (node, file) = (cluster.node(1), cluster.dir().join("node.toml"));
    let (data, sql, listen) = (&node.data, &node.sql, &node.listen);
    fs::write(&file, format!("data = {data:?}\nsql = '{sql}'\nlisten = '{listen}'\ngrace = 1000")).unwrap();
    let mut command = shardline();
    command.args(["node", "--memory=256MiB", "--threads=2", "--config"]).arg(&file).stderr(Stdio::piped());
    let variables = [("SHARDLINE_GRACE", "1"), ("SHARDLINE_LOG_FORMAT", "json"), ("SHARDLINE_SLOW_AFTER", "0")];
    let child = command.envs(variables).spawn().unwrap();
    eventually("it serves", async || Client::connect(&node.dsn).await.is_ok()).await;

    let (client, watcher) = (cluster.connect(1).await, cluster.connect(1).await);
    assert_eq!(client.state("SELECT 1 / (g - 1) FROM generate_series(1, 2) g").await, "22012");
    let failed = client.row("SELECT id FROM shardline.queries WHERE state = 'failed'").await;
    let stop = async {
        let running = "SELECT count(*) FROM shardline.queries WHERE query LIKE 'SELECT sum%'";
        eventually("the query runs", async || watcher.row(running).await == "1").await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        kill(Pid::from_raw(child.id().unwrap() as i32), SIGTERM).unwrap();
    };
    let (state, ()) = tokio::join!(client.state("SELECT sum(g % 7) FROM generate_series(1, 9000000000000) g"), stop);
    assert_eq!(state, "57P01");

    let output = patiently(child.wait_with_output()).await.unwrap();
    assert_eq!(output.status.code(), Some(0));
    let log = String::from_utf8(output.stderr).unwrap();
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["message"] == "a statement failed" && line["query"] == *failed), "{log}");
    assert!(lines.iter().any(|line| line["message"] == "a slow statement"), "{log}");
}
