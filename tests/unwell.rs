//! Nodes that answer every ping, and get no work done. How long that may cost is for the simulation to say.
#![cfg(target_os = "linux")]

use std::fs;

use Victim::*;
use futures::future::join_all;

use crate::{
    admission::{self, ENDLESS, HEAVY, SHORT},
    harness::{Cluster, eventually, refusal},
    memory::{REFERENCE, numbers},
    monitoring::{ask, leader},
    shop::{Errors, Shop, balanced},
};

#[derive(Clone, Copy, PartialEq)]
enum Victim {
    Leader,
    Follower,
}

/// Clients of other nodes load and read all along, and get neither an error nor a wrong answer. `marker` stays until
/// they have gone on, so whatever waited for the victim has been moved off it.
async fn clients_go_on_without(victim: Victim, marker: &str, reason: &str, resource: &str) {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/hangs.rs"));
    cluster.launcher("up --port 0 --nodes 4 --memory 256MiB --threads 1").await;
    let (shop, leader) = (Shop::open(&cluster).await, leader(&cluster).await);
    let [follower, writes_to, reads_from] = [0, 1, 2].map(|after| (leader + after) % 4 + 1);
    let (victim, client) = (if victim == Leader { leader } else { follower }, cluster.connect(writes_to).await);
    let (mut crowd, node) =
        (shop.crowd(&cluster, [writes_to, reads_from], Errors::Forbidden).await, cluster.node(victim));
    let troubles = async || client.rows("SELECT node, state, reason FROM shardline.nodes WHERE state <> 'up'").await;
    let metrics = async || ask(&node.http, "GET /metrics", "").await.1;
    let is_unwell = format!("shardline_unwell{{resource=\"{resource}\"}} 1\n");

    fs::write(node.data.join(marker), "").unwrap();
    eventually("it is unwell", async || troubles().await == [format!("n{victim}|unwell|{reason}")]).await;
    crowd.gets_on().await;
    assert_eq!(ask(&node.http, "GET /ready", "").await, (503, format!("this node is unwell: {reason}\n")));
    assert!(metrics().await.contains(&is_unwell));
    eventually("it does not lead", async || metrics().await.contains("shardline_catalog_leader 0\n")).await;
    crowd.gets_on().await;

    fs::remove_file(node.data.join(marker)).unwrap();
    eventually("it is ready", async || ask(&node.http, "GET /ready", "").await.0 == 200).await;
    assert!(!metrics().await.contains(&is_unwell));
    crowd.leave().await;
    balanced(&client, 4).await;
    shop.check(&cluster.connect(victim).await).await;
}

#[tokio::test]
async fn a_node_whose_disk_hangs_is_left_out_until_it_works_again() {
    join_all([Leader, Follower].map(|victim| clients_go_on_without(victim, "disk-hangs", "its disk hangs", "disk")))
        .await;
}

#[tokio::test]
async fn a_node_with_a_stuck_pool_of_threads_is_left_out_until_it_works_again() {
    let stuck = async |(victim, pool)| {
        clients_go_on_without(victim, &format!("{pool}-stuck"), &format!("its {pool} threads are stuck"), pool).await
    };
    join_all([(Leader, "control"), (Follower, "short"), (Follower, "heavy")].map(stuck)).await;
}

#[tokio::test]
async fn a_node_whose_catalog_threads_are_stuck_is_left_out_until_it_works_again() {
    let stuck = |victim| clients_go_on_without(victim, "catalog-stuck", "its catalog threads are stuck", "catalog");
    join_all([Leader, Follower].map(stuck)).await;
}

#[tokio::test]
async fn a_node_whose_full_disk_cannot_take_the_catalog_is_left_out_until_there_is_room() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/scarcity.rs"));
    cluster.launcher(&format!("up --port 0 --nodes 6 {REFERENCE}")).await;
    let client = numbers(&cluster, 1000).await;
    // It has no vote, so its copy of the catalog is all that is in that folder.
    let victim = client.row("SELECT substr(node, 2) FROM shardline.nodes WHERE NOT is_voter").await.parse().unwrap();
    let (own, marker) = (cluster.connect(victim).await, cluster.node(victim).data.join("catalog/disk-full"));
    fs::write(&marker, "").unwrap();
    for at in 0..200 {
        client.run(&format!("CREATE VIEW v{at} AS SELECT '{}'", "v".repeat(100_000))).await;
    }

    let troubles = async || client.rows("SELECT node, state, reason FROM shardline.nodes WHERE state <> 'up'").await;
    eventually("it is unwell", async || {
        troubles().await == [format!("n{victim}|unwell|its catalog threads are stuck")]
    })
    .await;
    assert_eq!(client.row(SHORT).await, "1000");
    assert_eq!(client.row(&format!("SELECT attempts FROM shardline.queries WHERE query = '{SHORT}'")).await, "1");
    assert_eq!(refusal(own.simple_query(SHORT).await).message(), "this node is unwell: its catalog threads are stuck");

    fs::remove_file(marker).unwrap();
    eventually("it is up", async || troubles().await.is_empty()).await;
    assert_eq!(own.row(SHORT).await, "1000");
}

#[tokio::test]
async fn the_tickets_that_an_unwell_node_holds_go_to_others() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/hangs.rs"));
    cluster.launcher(&format!("up --port 0 --nodes 3 {REFERENCE}")).await;
    let client = cluster.connect(3).await;
    client.run("CREATE TABLE t (k bigint) DISTRIBUTED BY (k)").await;
    let _holders = admission::start(&cluster, 2, 2, ENDLESS).await;
    fs::write(cluster.node(2).data.join("control-stuck"), "").unwrap();
    // Its segments reach node 2's control threads.
    client.run("INSERT INTO t SELECT generate_series FROM generate_series(1, 1000)").await;
    assert_eq!(client.row(HEAVY).await, "5000000");
    fs::remove_file(cluster.node(2).data.join("control-stuck")).unwrap();
}

/// A node whose machine has since become overloaded would testify against one that is still at work.
#[test]
fn a_node_that_has_long_been_idle_vouches_for_no_pace() {
    let (meter, turn) = (memory::PaceMeter::default(), std::time::Duration::from_millis(1));
    (0..1000).for_each(|_| meter.add_turn(turn, turn));
    assert!(meter.slowdown().is_some());
    std::thread::sleep(1500 * turn);
    assert_eq!(meter.slowdown(), None);
}
