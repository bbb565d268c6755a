//! A second process on a copy of a node's directory, and old directories under an open write.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use nix::sys::signal::Signal;
use tokio::process::Command;

use crate::harness::{Client, Cluster, eventually, patiently, shardline};

const ROWS: &str = "SELECT count(*), sum(n) FROM t";

async fn copy_directory(cluster: &Cluster, number: usize) -> PathBuf {
    let copy = cluster.dir().join(format!("copy-of-{number}"));
    cluster.signal(number, Signal::SIGSTOP);
    // A file may vanish under the first try, if the signal has yet to reach a thread.
    eventually("the directory is copied", async || {
        let mut command = Command::new("cp");
        command.arg("-aT").args([&cluster.node(number).data, &copy]).status().await.unwrap().success()
    })
    .await;
    cluster.signal(number, Signal::SIGCONT);
    copy
}

/// The command that runs a node on this directory at new addresses, and the way to connect to it.
fn elsewhere(cluster: &Cluster, data: &Path) -> (Command, String) {
    let (seed, mut command) = (cluster.node(1), shardline());
    // The cluster has this host to itself, and neither the launcher nor the kernel gives out such ports.
    let [listen, sql] = [19_001, 19_002].map(|port| format!("{}:{port}", seed.listen.split_once(':').unwrap().0));
    command.args(["node", "--listen", &listen, "--sql", &sql, "--join", &seed.listen, "--memory", "256MiB"]);
    command.args(["--threads", "2"]).arg("--data").arg(data).arg("--secret-file").arg(cluster.dir().join("secret"));
    (command, seed.dsn.replace(&seed.sql, &sql))
}

#[tokio::test]
async fn of_a_node_and_its_clone_one_stops_and_says_why_and_keeps_its_files() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").await;
    let (original, files) = (cluster.node(3), cluster.segments(3));
    let (mut clone, dsn) = elsewhere(&cluster, &copy_directory(&cluster, 3).await);

    let refused = patiently(clone.output()).await.unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains(&format!("which is running at {}", original.listen)), "{said}");
    cluster.connect(3).await.run("INSERT INTO t VALUES (1001)").await;

    // Nobody can tell a paused node from one that was moved, so now the clone takes its place.
    cluster.signal(3, Signal::SIGSTOP);
    let mut running = clone.stderr(Stdio::null()).spawn().unwrap();
    eventually("the clone serves", async || Client::connect(&dsn).await.is_ok()).await;
    let twin = Client::connect(&dsn).await.unwrap();
    twin.run("INSERT INTO t VALUES (1002)").await;
    cluster.signal(3, Signal::SIGCONT);
    let lock = fs::File::open(cluster.dir().join("locks").join(&original.name)).unwrap();
    eventually("the original ends", async || lock.try_lock().is_ok()).await;
    drop(lock);
    assert!(fs::read_to_string(&original.log).unwrap().contains("this process is fenced"));
    assert!(!files.is_empty() && files.keys().all(|file| file.exists()));
    assert_eq!(twin.row(ROWS).await, "1002|502503");

    running.kill().await.unwrap();
    cluster.launcher("restart --node n3").await;
    assert_eq!(cluster.connect(3).await.row(ROWS).await, "1002|502503");
}

#[tokio::test]
async fn holders_that_come_back_on_old_disks_get_an_open_writes_files_before_it_commits() {
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (n int)").await;
    let old_disks = [(2, copy_directory(&cluster, 2).await), (3, copy_directory(&cluster, 3).await)];
    client.run("BEGIN; INSERT INTO t SELECT n FROM generate_series(1, 1000) n").await;
    for (number, old) in old_disks {
        cluster.kill([number]).await;
        fs::remove_dir_all(cluster.node(number).data).unwrap();
        fs::rename(old, cluster.node(number).data).unwrap();
        cluster.launcher(&format!("restart --node n{number}")).await;
    }
    cluster.close_gate("fetch");
    client.run("COMMIT").await;
    cluster.kill([1]).await;
    assert_eq!(cluster.connect(2).await.row(ROWS).await, "1000|500500");
}
