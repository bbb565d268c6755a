//! Disks that lose files, damage them, go back in time or fail to sync.

use std::{fs, process::Command};

use crate::{
    harness::{Client, Cluster, eventually},
    shop::{Errors, Shop, balanced},
};

#[tokio::test]
async fn the_scrub_repairs_files_that_no_query_reads() {
    let cluster = Cluster::on_disk(3, "--memory 256MiB --threads 2 --scrub-every 1").await;
    Shop::open(&cluster).await;
    let sound = cluster.segments(2);
    for (position, (file, contents)) in sound.iter().enumerate() {
        let mut flipped = contents.clone();
        flipped[position * 37 % contents.len()] ^= 1;
        match position % 3 {
            0 => fs::write(file, flipped).unwrap(),
            1 => fs::write(file, &contents[..contents.len() / 2]).unwrap(),
            _ => fs::remove_file(file).unwrap(),
        }
    }
    eventually("the files are sound again", async || cluster.segments(2) == sound).await;
}

#[tokio::test]
async fn a_node_on_an_old_copy_of_its_disk_gets_what_it_forgot_and_what_it_missed() {
    let cluster = Cluster::on_files(3).await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let (disk, old_disk) = (cluster.node(3).data, cluster.dir().join("old"));
    cluster.kill([3]).await;
    assert!(Command::new("cp").arg("-a").args([&disk, &old_disk]).status().unwrap().success());
    cluster.launcher("restart --node n3").await;
    shop.load(&client).await.unwrap();
    balanced(&client, 3).await;

    cluster.kill([3]).await;
    shop.load(&client).await.unwrap();
    assert_eq!(client.row("SELECT DISTINCT kind, to_node FROM shardline.moves").await, "repair|n3");
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(old_disk, disk).unwrap();
    cluster.launcher("restart --node n3").await;
    assert_suffices_alone(&cluster, &shop, &client).await;
}

#[tokio::test]
async fn a_node_that_lost_the_files_of_a_write_before_its_commit_gets_them_again() {
    let cluster = Cluster::on_files(3).await;
    let (_, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let before = cluster.segments(3);
    client.run("BEGIN; INSERT INTO orders SELECT -i, 0 FROM generate_series(1, 100) i").await;
    let mut staged = cluster.segments(3);
    staged.retain(|file, _| !before.contains_key(file));
    assert!(!staged.is_empty());
    cluster.kill([3]).await;
    staged.keys().for_each(|file| fs::remove_file(file).unwrap());
    cluster.launcher("restart --node n3").await;
    client.run("COMMIT").await;
    eventually("the files are back", async || staged.keys().all(|file| file.exists())).await;
}

#[tokio::test]
async fn a_node_with_an_empty_disk_is_filled_under_load() {
    let cluster = Cluster::on_files(3).await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let crowd = shop.crowd(&cluster, [1, 2], Errors::Allowed).await;
    cluster.kill([3]).await;
    fs::remove_dir_all(cluster.node(3).data).unwrap();
    cluster.launcher("restart --node n3").await;
    shop.check(&cluster.connect(3).await).await;
    balanced(&client, 3).await;
    crowd.leave().await;
    assert_suffices_alone(&cluster, &shop, &client).await;
}

#[tokio::test]
async fn an_open_transaction_reads_replicas_that_were_made_after_it_began() {
    let cluster = Cluster::on_files(4).await;
    let (client, reader) = (cluster.connect(1).await, cluster.connect(1).await);
    client.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n").await;
    balanced(&client, 4).await;
    let elsewhere = "SELECT shard FROM shardline.shards GROUP BY shard HAVING bool_and(node <> 'n1')";
    assert!(!client.rows(elsewhere).await.is_empty());
    reader.run("BEGIN; SELECT sum(n) FROM t").await;
    let all_vote = "SELECT count(*) >= 3 AND bool_and(state = 'up') FROM shardline.nodes WHERE is_voter";
    for number in [2, 3, 4] {
        eventually("a voter can be spared", async || client.row(all_vote).await == "t").await;
        let known = client.row("SELECT max(id) FROM shardline.nodes").await;
        cluster.kill([number]).await;
        fs::remove_dir_all(cluster.node(number).data).unwrap();
        cluster.launcher(&format!("restart --node n{number}")).await;
        let is_replaced = format!("SELECT max(id) > {known} FROM shardline.nodes WHERE state = 'up'");
        eventually("the node has joined anew", async || client.row(&is_replaced).await == "t").await;
        balanced(&client, 4).await;
    }
    assert_eq!(client.row("SELECT sum(n) FROM t").await, "500500");
    client.run("INSERT INTO t SELECT -n FROM generate_series(1, 1000) n").await;
    assert_eq!(reader.row("SELECT sum(n) FROM t").await, "500500");
    assert_eq!(reader.row("SELECT count(*) FROM t a JOIN t b ON a.n = b.n + 1").await, "999");
    reader.run("UPDATE t SET n = 2 * n; COMMIT").await;
    assert_eq!(client.row("SELECT count(*), sum(n) FROM t").await, "2000|500500");
}

/// Waits, without a query that could make it fetch them, until the third node has its files, and deletes the others'.
async fn assert_suffices_alone(cluster: &Cluster, shop: &Shop, client: &Client) {
    balanced(client, 3).await;
    [1, 2].into_iter().flat_map(|node| cluster.segments(node)).for_each(|(file, _)| drop(fs::remove_file(file)));
    shop.check(client).await;
}

#[tokio::test]
async fn a_segment_that_is_missing_everywhere_fails_queries_and_can_be_put_back_after_its_shard_has_moved() {
    let cluster = Cluster::on_files(3).await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    cluster.close_gate("fetch");
    cluster.launcher("add --nodes 1").await;
    cluster.held_at("fetch").await;
    let files: Vec<_> = (1..=3).flat_map(|node| cluster.segments(node)).collect();
    files.iter().for_each(|(file, _)| drop(fs::remove_file(file)));
    cluster.open_gate("fetch");

    assert_eq!(client.state("SELECT sum(amount) FROM items").await, "XX001");
    let moved = "SELECT count(*) > 0 AND min(state) = 'damaged' FROM shardline.shards WHERE node = 'n4'";
    eventually("the new node has its replicas", async || client.row(moved).await == "t").await;
    assert_eq!(client.state("SELECT sum(amount) FROM items").await, "XX001");
    files.iter().for_each(|(file, contents)| fs::write(file, contents).unwrap());
    balanced(&client, 4).await;
    shop.check(&client).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_failed_fsync_is_never_acknowledged() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/failing_fsync.rs"));
    cluster.launcher("up --port 0 --nodes 3 --memory 256MiB --threads 2").await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let marker = |node, part| cluster.node(node).data.join(part).join("fsync-fails");

    fs::write(marker(3, "shards"), "").unwrap();
    shop.load(&client).await.unwrap();
    assert_eq!(client.row("SELECT DISTINCT kind, to_node FROM shardline.moves").await, "repair|n3");
    fs::write(marker(2, "shards"), "").unwrap();
    assert_eq!(client.state("INSERT INTO orders VALUES (-1, 0)").await, "58030");
    assert_eq!(client.row("SELECT count(*) FROM orders").await, "1000");
    [2, 3].into_iter().for_each(|node| fs::remove_file(marker(node, "shards")).unwrap());
    balanced(&client, 3).await;

    let load = shop.begin_load(&client).await.unwrap();
    [2, 3].into_iter().for_each(|node| fs::write(marker(node, "catalog"), "").unwrap());
    load.finish(&client).await.unwrap_err();
    [2, 3].into_iter().for_each(|node| fs::remove_file(marker(node, "catalog")).unwrap());
    cluster.launcher("down").await;
    cluster.launcher("up").await;
    shop.check(&cluster.connect(2).await).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_whose_disk_fails_costs_no_query_and_gives_up_its_replicas_until_it_works_again() {
    let mut cluster = Cluster::unstarted_on_files();
    cluster.preload(include_str!("preload/failing_fsync.rs"));
    cluster.launcher("up --port 0 --nodes 4 --memory 256MiB --threads 2 --lost-after 2").await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let crowd = shop.crowd(&cluster, [1, 2], Errors::Forbidden).await;
    let marker = cluster.node(4).data.join("shards/fsync-fails");
    fs::write(&marker, "").unwrap();
    cluster.segments(4).keys().for_each(|file| drop(fs::remove_file(file)));
    balanced(&client, 3).await;
    fs::remove_file(marker).unwrap();
    balanced(&client, 4).await;
    crowd.leave().await;
}
