//! Directories whose parts do not belong together or are taken from under their node, and the word that a voter is gone.

use std::{fs, path::Path};

use tokio::net::TcpStream;

use crate::harness::{Cluster, eventually, shardline};

#[tokio::test]
async fn segments_without_their_nodes_identity_are_refused_and_kept() {
    let cluster = Cluster::on_files(2).await;
    cluster.connect(1).await.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").await;
    cluster.launcher("down").await;
    let [first, second] = [1, 2].map(|number| cluster.node(number).data.join("catalog"));
    let (aside, segments) = (cluster.dir().join("aside"), cluster.segments(2));
    let is_refused = async |complaint| {
        let error = cluster.try_launcher("restart --node n2").await.unwrap_err();
        assert!(error.contains(complaint), "{error}");
        assert!(!segments.is_empty() && cluster.segments(2) == segments);
    };
    fs::rename(&second, &aside).unwrap();
    is_refused("has no identity").await;
    fs::rename(&first, &second).unwrap();
    is_refused("is that of node 1").await;

    fs::rename(&second, &first).unwrap();
    fs::rename(&aside, &second).unwrap();
    cluster.launcher("up").await;
    assert_eq!(cluster.connect(2).await.row("SELECT count(*) FROM t").await, "1000");
}

#[tokio::test]
async fn two_nodes_do_not_run_on_one_folder_of_segments() {
    let cluster = Cluster::on_files(2).await;
    cluster.kill([2]).await;
    let [first, second] = [1, 2].map(|number| cluster.node(number).data.join("shards"));
    fs::remove_dir_all(&second).and_then(|()| std::os::unix::fs::symlink(first, second)).unwrap();
    let error = cluster.try_launcher("restart --node n2").await.unwrap_err();
    assert!(error.contains("another node is running in it"), "{error}");
}

/// Whatever a cluster of one confirms after `displace` must be there when it starts again after `mend`. Both are given the
/// node's directory, and a path beside it.
async fn keeps_its_word(statement: &str, displace: fn(&Path, &Path), mend: fn(&Path, &Path)) {
    let cluster = Cluster::on_disk(1, crate::harness::USUAL_OPTIONS).await;
    let (client, data, aside) = (cluster.connect(1).await, cluster.node(1).data, cluster.dir().join("aside"));
    client.run("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.signal(1, nix::sys::signal::SIGSTOP);
    displace(&data, &aside);
    cluster.signal(1, nix::sys::signal::SIGCONT);
    // It is only the wait for an error that is cut short.
    let answer = tokio::time::timeout(std::time::Duration::from_secs(10), client.simple_query(statement)).await;
    let _ = nix::sys::signal::kill(nix::unistd::Pid::from_raw(cluster.node(1).pid), nix::sys::signal::SIGKILL);
    cluster.launcher("down").await;
    mend(&data, &aside);
    cluster.launcher("up").await;
    let sum = cluster.connect(1).await.row("SELECT sum(n) FROM t").await;
    assert!(sum != "1" || !matches!(answer, Ok(Ok(_))), "{statement} was confirmed, and is lost");
}

fn put_back(path: &Path, aside: &Path) {
    let _ = fs::remove_dir_all(path);
    fs::rename(aside, path).unwrap();
}

fn replace_by_copy(path: &Path, aside: &Path) {
    fs::rename(path, aside).unwrap();
    assert!(std::process::Command::new("cp").arg("-Rp").args([aside, path]).status().unwrap().success());
}

#[tokio::test]
async fn a_node_whose_directory_is_unmounted_or_replaced_confirms_nothing_that_it_loses() {
    let (insert, truncate) = ("INSERT INTO t VALUES (2)", "TRUNCATE t");
    let unmount = |data: &Path, aside: &Path| fs::rename(data, aside).and_then(|()| fs::create_dir(data)).unwrap();
    tokio::join!(
        keeps_its_word(insert, unmount, put_back),
        keeps_its_word(
            insert,
            |data, aside| fs::rename(data.join("shards"), aside).unwrap(),
            |data, aside| put_back(&data.join("shards"), aside)
        ),
        keeps_its_word(insert, replace_by_copy, |_, _| ()),
        keeps_its_word(truncate, |data, aside| replace_by_copy(&data.join("catalog/voter.redb"), aside), |_, _| ()),
        keeps_its_word(truncate, |data, aside| replace_by_copy(&data.join("catalog/voter.wal"), aside), |_, _| ()),
    );
}

#[tokio::test]
async fn a_node_whose_segments_are_moved_away_is_unwell_until_they_are_back() {
    let cluster = Cluster::on_files(3).await;
    let (client, shards, aside) =
        (cluster.connect(1).await, cluster.node(3).data.join("shards"), cluster.dir().join("aside"));
    client.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").await;
    fs::rename(&shards, &aside).unwrap();
    let state = "SELECT state FROM shardline.nodes WHERE node = 'n3'";
    eventually("it is unwell", async || client.row(state).await == "unwell").await;
    client.run("INSERT INTO t SELECT n FROM generate_series(1001, 2000) n").await;
    put_back(&shards, &aside);
    eventually("it is well", async || client.row(state).await == "up").await;
    eventually("it has caught up", async || client.rows("SELECT * FROM shardline.replication").await.is_empty()).await;
}

#[tokio::test]
async fn a_voter_says_whom_it_waits_for_and_starts_on_an_operators_word() {
    let cluster = Cluster::on_files(3).await;
    cluster.connect(1).await.run("CREATE VIEW v AS SELECT 1").await;
    cluster.kill([2, 3]).await;
    let (waiting, gone) = (cluster.node(2), cluster.node(3));
    let say_so = async {
        let names_it = format!("waits for the nodes at {}", gone.listen);
        eventually("the log names it", async || fs::read_to_string(&waiting.log).unwrap().contains(&names_it)).await;
        let mut command = shardline();
        command.args(["gone", &gone.listen.to_string(), "--node", &waiting.listen.to_string()]);
        assert!(command.arg("--secret-file").arg(cluster.dir().join("secret")).status().await.unwrap().success());
    };
    tokio::join!(cluster.launcher("restart --node n2"), say_so);
    // While another node is down, the launcher waits only for a short time.
    eventually("it serves", async || TcpStream::connect(&waiting.sql).await.is_ok()).await;
    assert_eq!(cluster.connect(2).await.row("SELECT * FROM v").await, "1");
}
