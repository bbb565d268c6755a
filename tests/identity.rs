//! Directories whose parts do not belong together, and the word that a voter is gone.

use std::fs;

use crate::harness::{Cluster, eventually, shardline};

#[tokio::test]
async fn segments_without_their_nodes_identity_are_refused_and_kept() {
    let cluster = Cluster::start(2).await;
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
async fn a_voter_says_whom_it_waits_for_and_starts_on_an_operators_word() {
    let cluster = Cluster::start(3).await;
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
    assert_eq!(cluster.connect(2).await.row("SELECT * FROM v").await, "1");
}
