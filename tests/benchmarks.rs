//! The benchmarks at a tiny size, and proof that their checks notice a database that cheats.

use std::net::SocketAddr;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::harness::{Cluster, shardline};

const LIVE: &str = "--workload live --gb 0.01 --seconds 3 --joins 15 --commits 3 --connections 2 --writers 2";

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn the_live_workload_is_right_and_can_go_on_where_it_stopped() {
    let cluster = Cluster::unstarted();
    let ours = format!("--nodes 3 --domains 3 --dir {} --binary {}", cluster.dir().display(), binary());
    for rates in ["--checks 10 --per-hour 5000", "--checks 100 --per-hour 0"] {
        let report = bench(&format!("{LIVE} {rates} {ours}")).await.unwrap();
        assert!(report.contains(" 0 wrong; 0 requests failed") && !report.contains("checked 0"), "{report}");
    }
    let refusal = bench(&format!("--gb 0.01 {ours}")).await.unwrap_err();
    assert!(refusal.contains("the workload live has changed these tables"), "{refusal}");
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn the_workload_of_uneven_tenants_is_right() {
    let cluster = Cluster::unstarted();
    let ours = format!("--nodes 3 --domains 3 --dir {} --binary {}", cluster.dir().display(), binary());
    let report = bench(&format!("{} --checks 100 {ours}", LIVE.replace("live", "tenants"))).await.unwrap();
    assert!(report.contains(" 0 wrong; 0 requests failed") && !report.contains("checked 0"), "{report}");
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn a_reader_that_keeps_an_old_snapshot_is_noticed() {
    is_noticed("END TRANSACTION", "SELECT 1", "WRONG: stale").await;
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn a_lost_commit_is_noticed() {
    is_noticed("COMMIT", "ROLLBACK", "WRONG: stale").await;
}

/// Its returns are committed only when its connection begins the next one.
#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn a_transaction_that_commits_in_two_steps_is_noticed() {
    let (cluster, mut held) = (Cluster::start(1).await, String::new());
    let late = move |sql: &str| match sql {
        "START TRANSACTION" => format!("{}; COMMIT; {sql}", std::mem::take(&mut held)),
        _ if sql.starts_with("INSERT INTO returns") => {
            held = sql.into();
            "SELECT 1".into()
        }
        _ => sql.into(),
    };
    let report = live_behind(&cluster, late).await;
    assert!(report.lines().any(|line| line.contains("WRONG: partial") && !line.contains("like audits")), "{report}");
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn a_transaction_without_its_delete_is_noticed() {
    is_noticed(") AND line_no = 1", ") AND false", "WRONG: partial").await;
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn a_wrong_join_is_noticed() {
    is_noticed("LEFT JOIN", "JOIN", "WRONG: other rows").await;
}

#[tokio::test]
#[ignore = "needs Python with duckdb"]
async fn the_harder_mix_is_right_and_notices_a_load_without_its_updates() {
    let cluster = Cluster::start(3).await;
    let harder = "--workload harder --gb 0.02 --seconds 3 --connections 4";
    let report =
        bench(&format!("{harder} --climb --per-hour 20000,40000 --dsn {}", cluster.node(1).dsn)).await.unwrap();
    assert!(
        report.contains("the highest of these rates") && report.contains("; 0 failed or were forgotten"),
        "{report}"
    );

    let dsn = proxy(&cluster, |sql| sql.replace("SET segment = ", "SET notes = ")).await;
    // On a busy machine this run's queries may all end before its load does.
    bench(&format!("{harder} --per-hour 1 --dsn {dsn}")).await.ok();
    let report = bench(&format!("--workload harder --gb 0.02 --only 03 --dsn {dsn}")).await.unwrap_err();
    assert!(report.contains("WRONG, and in no mean: 03_segment_revenue"), "{report}");
}

#[tokio::test]
#[ignore = "needs Python with duckdb and duckdb-extension-tpcds"]
async fn tpcds_agrees_with_duckdb_and_a_refused_query_is_listed() {
    let cluster = Cluster::start(3).await;
    let tpcds = format!("--workload tpcds --scale 0.05 --variants 1 --oracle {}/oracle", cluster.dir().display());
    let report = bench(&format!("{tpcds} --dsn {}", cluster.node(1).dsn)).await.unwrap();
    assert!(report.contains("99 of 99 right"), "{report}");

    let dsn = proxy(&cluster, |sql| sql.replace("r_reason_sk = 1", "unheard_of(1)")).await;
    let report = bench(&format!("{tpcds} --only q09 --dsn {dsn}")).await.unwrap_err();
    assert!(report.contains("refused, and in no mean: q09"), "{report}");
}

async fn is_noticed(right: &'static str, wrong: &'static str, complaint: &str) {
    let report = live_behind(&Cluster::start(1).await, move |sql| sql.replace(right, wrong)).await;
    assert!(report.contains(complaint), "{report}");
}

/// The report of a run that must fail.
async fn live_behind(cluster: &Cluster, rewrite: impl FnMut(&str) -> String + Clone + Send + 'static) -> String {
    bench(&format!("{LIVE} --checks 100 --per-hour 0 --dsn {}", proxy(cluster, rewrite).await)).await.unwrap_err()
}

/// The DSN of the first node behind a proxy, which rewrites each simple query. Each connection has its own `rewrite`.
async fn proxy(cluster: &Cluster, rewrite: impl FnMut(&str) -> String + Clone + Send + 'static) -> String {
    let (node, listener) = (cluster.node(1), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let dsn = node.dsn.replace(&node.sql, &listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, node.sql.parse().unwrap(), rewrite.clone()));
        }
    });
    dsn
}

async fn relay(client: TcpStream, node: SocketAddr, mut rewrite: impl FnMut(&str) -> String) -> std::io::Result<()> {
    let node = TcpStream::connect(node).await?;
    client.set_nodelay(true).and(node.set_nodelay(true))?;
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) = (client.into_split(), node.into_split());
    tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_client).await });
    // Only the first message has no tag.
    let mut tag = None;
    loop {
        let mut body = vec![0; from_client.read_u32().await? as usize - 4];
        from_client.read_exact(&mut body).await?;
        if tag == Some(b'Q') {
            body = (rewrite(str::from_utf8(&body[..body.len() - 1]).unwrap()) + "\0").into_bytes();
        }
        to_node.write_all(&[tag.as_slice(), &(body.len() as u32 + 4).to_be_bytes(), &body].concat()).await?;
        tag = Some(from_client.read_u8().await?);
    }
}

fn binary() -> String {
    shardline().as_std().get_program().to_string_lossy().into()
}

/// All that it printed, as an error if it failed.
async fn bench(arguments: &str) -> Result<String, String> {
    let output =
        shardline().arg("bench").args(arguments.split(' ')).args(["--picture", "/dev/null"]).output().await.unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(report) } else { Err(report) }
}
