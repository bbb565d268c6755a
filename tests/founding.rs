//! The options that found a cluster, and those that start one again.

use std::fs;

use crate::harness::{Cluster, patiently, shardline};

/// What a node says that is started by hand in the place of node `number`, and ends.
async fn complaint(cluster: &Cluster, number: usize, options: &str) -> String {
    let (node, mut command) = (cluster.node(number), shardline());
    command.args(["node", "--memory=256MiB", "--threads=1", "--listen", &node.listen, "--sql", &node.sql]);
    command.arg("--data").arg(&node.data).arg("--secret-file").arg(cluster.dir().join("secret"));
    let output = patiently(command.args(options.split(' ')).output()).await.unwrap();
    assert!(!output.status.success());
    String::from_utf8_lossy(&output.stderr).into()
}

#[tokio::test]
async fn a_first_node_restarts_only_with_the_address_of_another() {
    let cluster = Cluster::start(3).await;
    cluster.kill([1]).await;
    assert!(complaint(&cluster, 1, "--init").await.contains("belongs to one already"));
    let itself = format!("--join {}", cluster.node(1).listen);
    assert!(complaint(&cluster, 1, &itself).await.contains("names no node but this one"));
    assert!(complaint(&cluster, 1, "--alone").await.contains("is for a cluster of one"));
    cluster.launcher("up").await;
}

#[tokio::test]
async fn an_emptied_first_node_founds_no_cluster_beside_its_peers() {
    let cluster = Cluster::start(3).await;
    cluster.connect(2).await.run("CREATE TABLE t AS SELECT 1 AS id").await;
    cluster.kill([1]).await;
    fs::remove_dir_all(cluster.node(1).data).unwrap();
    let beside = format!("--init --join {},{}", cluster.node(2).listen, cluster.node(3).listen);
    assert!(complaint(&cluster, 1, &beside).await.contains("would found a second cluster"));
    assert!(complaint(&cluster, 1, "--alone").await.contains("holds no cluster"));
    cluster.launcher("up").await;
    assert_eq!(cluster.connect(1).await.row("SELECT id FROM t").await, "1");
}

#[tokio::test]
async fn a_reopened_cluster_of_one_admits_only_the_nodes_that_the_launcher_adds() {
    for grow in ["add --nodes 2", "up --nodes 3"] {
        let cluster = Cluster::start(1).await;
        cluster.connect(1).await.run("CREATE TABLE t AS SELECT 1 AS id").await;
        cluster.launcher("down").await;
        cluster.launcher("up").await;

        let (first, mut stranger) = (cluster.node(1), shardline());
        // The cluster has this host to itself, and neither the launcher nor the kernel gives out such ports.
        let [listen, sql] = [19_001, 19_002].map(|port| format!("{}:{port}", first.listen.split_once(':').unwrap().0));
        stranger.args(["node", "--memory=256MiB", "--listen", &listen, "--sql", &sql, "--join", &first.listen]);
        stranger.arg("--data").arg(cluster.dir().join("other")).arg("--secret-file").arg(cluster.dir().join("secret"));
        let output = patiently(stranger.output()).await.unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("admits no node"));

        cluster.launcher(grow).await;
        let client = cluster.connect(3).await;
        assert_eq!(client.row("SELECT id FROM t").await, "1");
        assert_eq!(client.row("SELECT count(*) FROM shardline.nodes WHERE is_voter").await, "3");
    }
}
