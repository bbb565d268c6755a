//! The commands that scripts rely on.

use std::{fs, net::TcpListener, time::Duration};

use nix::sys::signal::Signal;
use tokio::{net::TcpStream, process::Command};

use crate::harness::{Client, Cluster, eventually, patiently, shardline};

const TABLE: &str = "CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 1000) g DISTRIBUTED BY (id)";

#[tokio::test]
async fn a_cluster_grows_restarts_and_stops() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(1).await;
    assert_eq!(client.row("SELECT count(*) FROM shardline.nodes WHERE is_voter").await, "3");
    client.run(TABLE).await;

    let pids = || cluster.nodes().iter().map(|node| node.pid).collect::<Vec<_>>();
    let before = pids();
    cluster.launcher("up").await;
    assert_eq!(pids(), before);

    cluster.launcher("add --nodes 2").await;
    cluster.signal(2, Signal::SIGSTOP);
    cluster.launcher("restart --node n2").await;
    assert_eq!(before.iter().zip(pids()).map(|(old, new)| *old == new).collect::<Vec<_>>(), [true, false, true]);
    for node in 1..=5 {
        assert_eq!(cluster.connect(node).await.row("SELECT count(*) FROM t").await, "1000");
    }

    cluster.launcher("down").await;
    for node in cluster.nodes() {
        assert!(TcpStream::connect(node.sql).await.is_err());
    }
}

#[tokio::test]
async fn a_first_node_with_an_empty_disk_rejoins_instead_of_founding() {
    let cluster = Cluster::start(3).await;
    cluster.connect(1).await.run(TABLE).await;
    cluster.kill([1]).await;
    fs::remove_dir_all(cluster.node(1).data).unwrap();
    cluster.launcher("restart --node n1").await;
    assert_eq!(cluster.connect(1).await.row("SELECT count(*) FROM t").await, "1000");
}

#[tokio::test]
async fn up_starts_the_nodes_that_are_still_dying() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(3).await;
    client.run(TABLE).await;
    // A killed process keeps its lock and its sockets until the kernel has freed its memory. Here that takes a second.
    cluster.kill([2]).await;
    let lock = fs::File::open(cluster.dir().join("locks/n2")).unwrap();
    lock.lock().unwrap();
    let remains = (lock, TcpListener::bind(cluster.node(2).http).unwrap());
    // This one lives on until its client's transaction ends.
    client.run("BEGIN; SELECT count(*) FROM t").await;
    cluster.signal(3, Signal::SIGTERM);
    eventually("n3 stops listening", async || TcpStream::connect(cluster.node(3).sql).await.is_err()).await;

    let die = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop((remains.1, remains.0, client));
    };
    tokio::join!(cluster.launcher("up"), die);
    for node in 1..=3 {
        assert_eq!(cluster.connect(node).await.row("SELECT count(*) FROM t").await, "1000");
    }

    (1..=3).for_each(|node| cluster.signal(node, Signal::SIGKILL));
    cluster.launcher("up").await;
    for node in 1..=3 {
        assert_eq!(cluster.connect(node).await.row("SELECT count(*) FROM t").await, "1000");
    }
}

#[tokio::test]
async fn a_pid_that_has_been_reused_is_left_alone() {
    let cluster = Cluster::start(1).await;
    cluster.kill([1]).await;
    let mut stranger = Command::new("sleep").arg("600").kill_on_drop(true).spawn().unwrap();
    let file = cluster.dir().join("cluster.json");
    let mut layout: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    layout["nodes"][0]["pid"] = stranger.id().into();
    fs::write(file, layout.to_string()).unwrap();
    fs::write(cluster.dir().join("locks/n1"), stranger.id().unwrap().to_string()).unwrap();

    cluster.launcher("down").await;
    cluster.launcher("restart --node n1").await;
    assert_eq!(stranger.try_wait().unwrap(), None);
}

#[tokio::test]
async fn what_keeps_a_node_from_starting_is_reported() {
    let cluster = Cluster::unstarted();
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = squatter.local_addr().unwrap().port();
    let error = cluster.try_launcher(&format!("up --nodes 1 --port {port}")).await.unwrap_err();
    assert!(error.contains(&format!("port {port} is not free")), "{error}");

    fs::write(cluster.dir().join("n2"), "a file where the node's directory should be").unwrap();
    let error = cluster.try_launcher("up --nodes 2 --port 0").await.unwrap_err();
    assert!(error.contains("n2 ended while starting") && error.contains("cannot use"), "{error}");
    assert!(TcpStream::connect(cluster.node(1).sql).await.is_err());
}

#[tokio::test]
async fn a_directory_has_one_node_at_a_time() {
    let cluster = Cluster::start(1).await;
    let second = patiently(shardline().args(["node", "--init", "--data"]).arg(cluster.node(1).data).output()).await;
    assert!(String::from_utf8_lossy(&second.unwrap().stderr).contains("another node is running"));
}

#[tokio::test]
async fn a_command_that_nobody_reads_ends_quietly_and_stops_its_cluster() {
    let cluster = Cluster::unstarted();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut bench = shardline();
    bench
        .args(["bench", "--nodes", "1", "--dir"])
        .arg(cluster.dir())
        .stdout(writer)
        .stderr(std::process::Stdio::piped());
    let output = bench.spawn().unwrap().wait_with_output().await.unwrap();
    assert_eq!((output.status.code(), String::from_utf8_lossy(&output.stderr)), (Some(141), "".into()));
    assert!(Client::connect(&cluster.node(1).dsn).await.is_err());
}

#[tokio::test]
async fn no_new_cluster_is_founded_on_the_nodes_of_an_old_one() {
    let cluster = Cluster::start(1).await;
    cluster.launcher("down").await;
    let secret = fs::read(cluster.dir().join("secret")).unwrap();
    fs::remove_file(cluster.dir().join("cluster.json")).unwrap();
    assert!(cluster.try_launcher("up --nodes 1 --port 0").await.unwrap_err().contains("Put cluster.json back"));
    assert_eq!(fs::read(cluster.dir().join("secret")).unwrap(), secret);
}

#[tokio::test]
async fn up_gives_new_options_to_running_nodes_or_refuses_them() {
    let cluster = Cluster::start(3).await;
    cluster.connect(1).await.run(TABLE).await;
    let pids = || cluster.nodes().iter().map(|node| node.pid).collect::<Vec<_>>();
    let (before, file) = (pids(), cluster.dir().join("cluster.json"));
    assert!(cluster.try_launcher("up --tls-cert none --tls-key none").await.unwrap_err().contains("for TLS"));
    cluster.launcher("up").await;
    assert_eq!(pids(), before);

    let have_budget = async |mib: usize| {
        let (client, budgets) = (cluster.connect(1).await, "SELECT budget_bytes >> 20 FROM shardline.memory");
        eventually("all have it", async || client.rows(budgets).await == vec![mib.to_string(); 3]).await;
        assert_eq!(client.row("SELECT count(*) FROM t").await, "1000");
    };
    cluster.kill([2]).await;
    cluster.launcher("up --encrypt --memory 192MiB").await;
    have_budget(192).await;

    // What a launcher leaves that is interrupted before its restarts.
    let mut layout: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    layout["memory_bytes"] = (160 << 20).into();
    fs::write(file, layout.to_string()).unwrap();
    cluster.launcher("up").await;
    have_budget(160).await;
}
