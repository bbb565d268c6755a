//! The HTTP port, as monitors and strangers see it. The console's page is tested in a browser, in `clients/`.

use std::{collections::BTreeMap, fs};

use futures::future::join_all;
use nix::sys::signal::Signal::SIGTERM;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::harness::{Cluster, eventually, patiently, refusal, shardline};

/// The status, or 0 if there was no answer, and the body.
pub async fn ask(address: &str, request: &str, headers: &str) -> (u16, String) {
    let mut answer = String::new();
    if let Ok(mut socket) = TcpStream::connect(address).await {
        socket.write_all(format!("{request} HTTP/1.1\r\n{headers}\r\n").as_bytes()).await.ok();
        patiently(socket.read_to_string(&mut answer)).await.ok();
    }
    let status = answer.split(' ').nth(1).map_or(0, |status| status.parse().unwrap());
    (status, answer.split_once("\r\n\r\n").unwrap_or_default().1.into())
}

pub async fn status(address: &str, request: &str) -> u16 {
    ask(address, request, "").await.0
}

/// The node that leads the catalog. That is the first at first, but any stall of a second can cause an election.
pub async fn leader(cluster: &Cluster) -> usize {
    let mut leaders = Vec::new();
    eventually("one node leads", async || {
        let pages = metrics_of_all(cluster).await.into_iter().zip(1..);
        leaders =
            pages.filter(|(page, _)| page.contains("shardline_catalog_leader 1\n")).map(|(_, node)| node).collect();
        leaders.len() == 1
    })
    .await;
    leaders[0]
}

async fn metrics_of_all(cluster: &Cluster) -> Vec<String> {
    join_all(cluster.nodes().iter().map(async |node| ask(&node.http, "GET /metrics", "").await.1)).await
}

#[tokio::test]
async fn a_node_is_healthy_but_not_ready_while_it_waits_or_stops() {
    let cluster = Cluster::start_with(2, "--memory 256MiB --threads 2 --grace 100").await;
    let http = &cluster.node(1).http;
    let probes = async || [status(http, "GET /health").await, status(http, "GET /ready").await];
    assert_eq!(probes().await, [200, 200]);

    let client = cluster.connect(1).await;
    client.run("BEGIN").await;
    cluster.signal(1, SIGTERM);
    eventually("it is not ready", async || probes().await == [200, 503]).await;
    drop(client);

    cluster.launcher("down").await;
    let alone = async {
        eventually("it is healthy", async || status(http, "GET /health").await == 200).await;
        assert_eq!(probes().await, [200, 503]);
        assert!(ask(http, "GET /metrics", "").await.1.contains("shardline_serving 0\n"));
        cluster.launcher("restart --node n2").await;
    };
    tokio::join!(cluster.launcher("restart --node n1"), alone);
    eventually("it is ready", async || probes().await == [200, 200]).await;
}

#[tokio::test]
async fn metrics_count_statements() {
    let cluster = Cluster::start(1).await;
    let (client, http) = (cluster.connect(1).await, cluster.node(1).http);
    assert_eq!(client.state("SELECT * FROM nowhere").await, "42P01");
    let (_, text) = ask(&http, "GET /metrics", "").await;
    let value = |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
    assert_eq!(value("shardline_statements_total{outcome=\"failed\"}"), Some(1), "{text}");
    let all = value("shardline_statements_total{outcome=\"done\"}").map(|done| done + 1);
    assert_eq!(value("shardline_statement_seconds_bucket{le=\"+Inf\"}"), all, "{text}");
    assert_eq!(value("shardline_catalog_leader"), Some(1));
    assert!(text.contains("# TYPE shardline_statements_total counter\n"), "{text}");
    assert!(value("shardline_memory_pool_bytes") > Some(100 << 20));
}

#[tokio::test]
async fn lost_and_under_replicated_data_is_shown_by_table() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    let files = || BTreeMap::from_iter((1..=3).flat_map(|node| cluster.segments(node)));
    let shows = async |tables: &[&str], shards: &str, series: &str| {
        client.rows("SELECT name, state FROM shardline.replication ORDER BY name").await == tables
            && client.rows("SELECT DISTINCT state FROM shardline.shards ORDER BY 1").await.join(" ") == shards
            && metrics_of_all(&cluster).await[leader(&cluster).await - 1].contains(series)
    };
    client.run("CREATE TABLE kept AS SELECT n FROM generate_series(1, 1000) n").await;
    let kept = files();
    client.run("CREATE TABLE gone AS SELECT 1 AS n").await;
    assert!(client.rows("SELECT * FROM shardline.replication").await.is_empty());

    // The files keep their names and sizes, so only reading them finds it out.
    let mut gone = files();
    gone.retain(|file, _| !kept.contains_key(file));
    gone.iter().for_each(|(file, contents)| fs::write(file, vec![0; contents.len()]).unwrap());
    let error = refusal(client.postgres.simple_query("SELECT sum(n) FROM gone").await);
    assert!(error.code().code() == "XX001" && error.message().contains("\"public.gone\""), "{error:?}");
    assert_eq!(client.row("SELECT attempts FROM shardline.queries WHERE state = 'failed'").await, "3");
    eventually("it is listed", async || client.rows("SELECT state FROM shardline.replication").await == ["lost"]).await;
    let id = client.row("SELECT table_id FROM shardline.replication").await;
    let series = format!("shardline_table_segments_at_risk{{table_id=\"{id}\",state=\"lost\"}} 1\n");
    eventually("the leader's metrics show it", async || shows(&["gone|lost"], "damaged ready", &series).await).await;

    gone.iter().for_each(|(file, contents)| fs::write(file, contents).unwrap());
    eventually("it is back", async || client.rows("SELECT * FROM shardline.replication").await.is_empty()).await;
    cluster.kill([3]).await;
    let (tables, series) = (["gone|under_replicated", "kept|under_replicated"], "state=\"under_replicated\"} 1\n");
    eventually("both are short of a replica", async || shows(&tables, "down ready", series).await).await;
}

#[tokio::test]
async fn strangers_get_no_data_and_cannot_keep_others_out() {
    let cluster = Cluster::start(1).await;
    let http = &cluster.node(1).http;
    for request in ["GET /api/views/queries", "GET /api/queries/1", "POST /api/queries/1/cancel"] {
        for headers in ["", "authorization: Bearer \r\n", "authorization: Bearer 1\r\n"] {
            assert_eq!(ask(http, request, &format!("host: {http}\r\n{headers}")).await.0, 401, "{request} {headers}");
        }
    }
    assert_eq!(ask(http, "POST /api/login", "content-length: 1000000000\r\n").await.0, 413);
    assert_ne!(ask(http, "GET /health", &format!("x: {}\r\n", "x".repeat(100_000))).await.0, 200);

    let mut idle = Vec::new();
    for _ in 0..500 {
        idle.push(TcpStream::connect(http).await.unwrap());
    }
    assert_eq!(status(http, "GET /health").await, 200);
    let is_open =
        |socket: &&TcpStream| socket.try_read(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock);
    tokio::task::yield_now().await;
    assert!(idle.iter().filter(is_open).count() <= 64);
}

#[tokio::test]
async fn without_passwords_another_site_can_neither_read_nor_cancel() {
    let cluster = Cluster::start(1).await;
    cluster.launcher("down").await;
    let node = cluster.node(1);
    let mut command = shardline();
    command.args([
        "node",
        "--init",
        "--memory=256MiB",
        "--listen",
        &node.listen,
        "--sql",
        &node.sql,
        "--http",
        &node.http,
    ]);
    let _node = command.arg("--data").arg(cluster.dir().join("open")).spawn().unwrap();
    let http = &node.http;
    eventually("it is ready", async || status(http, "GET /ready").await == 200).await;

    let nodes = async |headers: &str| ask(http, "GET /api/views/nodes", headers).await;
    assert!(nodes(&format!("host: {http}\r\nauthorization: Bearer\r\n")).await.1.contains(r#""state":"up""#));
    assert_eq!(nodes("host: rebound.example\r\nauthorization: Bearer\r\n").await.0, 403);
    // A form can send this much. For a header of its own, a page would need a yes to OPTIONS.
    assert_eq!(ask(http, "POST /api/queries/1/cancel", &format!("host: {http}\r\n")).await.0, 401);
    assert_eq!(status(http, "OPTIONS /api/queries/1/cancel").await, 405);
}

#[tokio::test]
async fn a_participant_logs_a_failure_with_the_id_of_the_query() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 1000) g DISTRIBUTED BY (id)").await;
    let others = || [2, 3].map(|node| fs::read_to_string(cluster.node(node).log).unwrap()).concat();
    // Each key fails on one node only, which may be the coordinator.
    for key in 1..=30 {
        assert_eq!(client.state(&format!("SELECT sum(1 / (id - {key})) FROM t")).await, "22012");
    }
    let failed = client.rows("SELECT id FROM shardline.queries WHERE state = 'failed'").await;
    let is_logged = |id| others().contains(&format!("stage{{query={id}}}"));
    eventually("one of them is logged", async || failed.iter().any(is_logged)).await;
}
