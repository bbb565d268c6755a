//! Real processes that are killed, paused, wiped and rolled back. How long that may take is for the simulation to say.

use std::{
    fs,
    path::Path,
    pin::pin,
    process::Command,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::SinkExt;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use crate::{
    harness::{Client, Cluster, eventually, patiently, refusal},
    shop::Shop,
    writes::{Writes, test_both_ways},
};

async fn clients_see_only_a_delay_while_each_other_node_is_paused_and_killed_in_turn(writes: Writes) {
    let cluster = writes.cluster(6).await;
    let (shop, reader, writer) = (Shop::open(&cluster).await, cluster.connect(3).await, cluster.connect(3).await);
    writer.run("CREATE TABLE marks (write bigint, id bigint) DISTRIBUTED BY (id)").await;
    let (done, reads, writes) = (AtomicBool::new(false), AtomicUsize::new(0), AtomicUsize::new(0));
    let reading = async {
        while !done.load(Relaxed) {
            shop.try_check(&reader).await.unwrap();
            let acknowledged = writes.load(Relaxed);
            let seen = reader.rows("SELECT count(*) FROM marks GROUP BY write").await;
            assert!(seen.len() >= acknowledged && seen.iter().all(|rows| rows == "50"), "{acknowledged}: {seen:?}");
            reads.fetch_add(1, Relaxed);
        }
    };
    let writing = async {
        while !done.load(Relaxed) {
            writer
                .run(&format!("INSERT INTO marks SELECT {}, g FROM generate_series(1, 50) g", writes.load(Relaxed)))
                .await;
            writes.fetch_add(1, Relaxed);
        }
    };
    let clients_go_on = async || {
        let goals = [&reads, &writes].map(|count| (count, count.load(Relaxed) + 3));
        eventually("clients go on", async || goals.iter().all(|(count, goal)| count.load(Relaxed) >= *goal)).await;
    };
    let faults = async {
        // The first leads the catalog at first, and one of the others does not vote.
        for node in [1, 2, 4, 5, 6] {
            cluster.signal(node, SIGSTOP);
            clients_go_on().await;
            cluster.signal(node, SIGCONT);
            cluster.kill([node]).await;
            clients_go_on().await;
            cluster.launcher("up").await;
        }
        done.store(true, Relaxed);
    };
    tokio::join!(reading, writing, faults);
    let rows = cluster.connect(1).await.row("SELECT count(*) FROM marks").await;
    assert_eq!(rows, (50 * writes.load(Relaxed)).to_string());
}
test_both_ways!(clients_see_only_a_delay_while_each_other_node_is_paused_and_killed_in_turn);

#[tokio::test]
async fn a_long_statement_outlives_two_failures_that_are_far_apart() {
    let cluster = Cluster::on_files(5).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE slowly (n bigint)").await;
    let mut sink = pin!(client.copy_in::<_, Bytes>("COPY slowly FROM STDIN").await.unwrap());
    let rows = Bytes::from((0..20_000).map(|n| format!("{n}\n")).collect::<String>());
    for second in 0..24 {
        sink.send(rows.clone()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        match second {
            1 => cluster.kill([4]).await,
            2 => cluster.launcher("restart --node n4").await,
            22 => cluster.kill([5]).await,
            _ => {}
        }
    }
    assert_eq!(sink.finish().await.unwrap(), 24 * 20_000);
    assert_eq!(client.row("SELECT count(*), count(DISTINCT n) FROM slowly").await, "480000|20000");
}

async fn a_leader_that_wakes_up_alone_says_so_instead_of_serving_its_old_snapshot(writes: Writes) {
    let cluster = writes.cluster(3).await;
    let (shop, deposed, other) = (Shop::open(&cluster).await, cluster.connect(1).await, cluster.connect(2).await);
    cluster.signal(1, SIGSTOP);
    other.run("INSERT INTO regions VALUES (3)").await;
    [2, 3].into_iter().for_each(|node| cluster.signal(node, SIGSTOP));
    cluster.signal(1, SIGCONT);
    assert_unavailable(&deposed, "SELECT count(*) FROM regions", "the catalog cannot be reached").await;

    [2, 3].into_iter().for_each(|node| cluster.signal(node, SIGCONT));
    assert_eq!(deposed.row("SELECT count(*) FROM regions").await, "4");
    shop.check(&deposed).await;
}
test_both_ways!(a_leader_that_wakes_up_alone_says_so_instead_of_serving_its_old_snapshot);

#[tokio::test]
async fn a_shard_whose_replicas_are_all_down_is_named() {
    let cluster = Cluster::on_files(7).await;
    let shop = Shop::open(&cluster).await;
    let holders = "SELECT substr(node, 2) FROM shardline.shards WHERE shard = (SELECT shard FROM shardline.shards \
                   JOIN shardline.nodes USING (node) WHERE NOT is_voter LIMIT 1)";
    let holders = cluster.connect(1).await.rows(holders).await;
    let holders: Vec<usize> = holders.iter().map(|number| number.parse().unwrap()).collect();
    let client = cluster.connect((1..=7).find(|node| !holders.contains(node)).unwrap()).await;
    cluster.kill(holders).await;
    assert_unavailable(&client, "SELECT sum(amount) FROM items", "has no reachable replica").await;
    cluster.launcher("up").await;
    shop.check(&client).await;
}

async fn the_whole_cluster_restarts_with_one_voter_rolled_back_and_then_wiped(writes: Writes) {
    let restarts = [2, 3, 5].map(async |nodes| {
        let cluster = writes.cluster(nodes).await;
        let (shop, data, old) = (Shop::open(&cluster).await, cluster.node(1).data, cluster.dir().join("old"));
        cluster.kill([1]).await;
        copy_dir(&data, &old);
        cluster.launcher("up").await;
        for disk in [Some(&old), None] {
            shop.load(&cluster.connect(1).await).await.unwrap();
            cluster.kill(1..=nodes).await;
            fs::remove_dir_all(&data).unwrap();
            disk.into_iter().for_each(|old| copy_dir(old, &data));
            cluster.launcher("up").await;
            shop.check(&cluster.connect(1).await).await;
        }
        shop.load(&cluster.connect(1).await).await.unwrap();
        shop.check(&cluster.connect(2).await).await;
    });
    futures::future::join_all(restarts).await;
}
test_both_ways!(the_whole_cluster_restarts_with_one_voter_rolled_back_and_then_wiped);

async fn lost_voters_are_replaced_until_most_of_the_first_are_gone(writes: Writes) {
    let cluster = writes.cluster_with(7, "--memory 256MiB --threads 2 --lost-after 2").await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let voters = async || client.rows("SELECT substr(node, 2) FROM shardline.nodes WHERE is_voter ORDER BY 1").await;
    let first = voters().await;
    for (lost, nodes_left) in first[2..].iter().zip([6, 5, 4]) {
        cluster.kill([lost.parse().unwrap()]).await;
        if nodes_left >= 5 {
            eventually("another node votes", async || !voters().await.contains(lost)).await;
            assert_eq!(voters().await.len(), 5);
        }
        crate::shop::balanced(&client, nodes_left).await;
    }
    shop.load(&client).await.unwrap();
    shop.check(&client).await;
}
test_both_ways!(lost_voters_are_replaced_until_most_of_the_first_are_gone);

#[tokio::test]
async fn a_directory_from_another_cluster_is_refused() {
    let (ours, theirs) = tokio::join!(Cluster::on_files(3), Cluster::on_files(3));
    let shop = Shop::open(&ours).await;
    tokio::join!(ours.kill([3]), theirs.kill([3]));
    fs::remove_dir_all(ours.node(3).data).unwrap();
    copy_dir(&theirs.node(3).data, &ours.node(3).data);
    let error = ours.try_launcher("up").await.unwrap_err();
    assert!(error.contains("belongs to another cluster"), "{error}");
    shop.check(&ours.connect(1).await).await;
}

async fn assert_unavailable(client: &Client, sql: &str, naming: &str) {
    let error = refusal(patiently(client.simple_query(sql)).await);
    assert!(error.code().code() == "58000" && error.message().contains(naming), "{error:?}");
}

fn copy_dir(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}
