//! Shards that move and split while clients load and query.

use std::{collections::BTreeMap, fs};

use nix::sys::signal::Signal;

use crate::{
    harness::{Cluster, eventually, patiently},
    shop::{Errors, Shop, balanced},
    writes::{Writes, test_both_ways},
};

/// The steps of a split and then of a move, in order.
const STEPS: [&str; 8] = ["cut", "replace", "split", "begin", "fetch", "hold", "complete", "switch"];

#[tokio::test]
async fn added_nodes_get_their_share_and_no_query_or_load_fails() {
    let cluster = Cluster::on_files(3).await;
    let shop = Shop::open(&cluster).await;
    let crowd = shop.crowd(&cluster, [2, 3], Errors::Forbidden).await;
    cluster.launcher("add --nodes 2").await;
    let client = cluster.connect(5).await;
    balanced(&client, 5).await;
    crowd.leave().await;
    shop.check_placement(&client).await;
}

async fn destroying_a_whole_domain_under_load_loses_nothing(writes: Writes) {
    let cluster = writes.cluster_with(6, "--memory 256MiB --threads 2 --domains 3 --lost-after 2").await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(2).await);
    let spread =
        "SELECT DISTINCT count(DISTINCT domain) FROM shardline.shards JOIN shardline.nodes USING (node) GROUP BY shard";
    assert_eq!(client.row(spread).await, "3");
    let voters =
        "SELECT max(votes) FROM (SELECT count(*) AS votes FROM shardline.nodes WHERE is_voter GROUP BY domain) v";
    assert_eq!(client.row(voters).await, "2");

    let crowd = shop.crowd(&cluster, [2, 3], Errors::Allowed).await;
    cluster.kill([1, 4]).await;
    [1, 4].into_iter().for_each(|node| std::fs::remove_dir_all(cluster.node(node).data).unwrap());
    balanced(&client, 4).await;
    crowd.leave().await;
    shop.check_placement(&client).await;
    assert_eq!(client.row(spread).await, "2");
}
test_both_ways!(destroying_a_whole_domain_under_load_loses_nothing);

#[tokio::test]
async fn queries_and_loads_that_are_held_at_each_step_of_a_split_and_a_move_end_right() {
    let cluster = Cluster::on_files_with(3, "--memory 2GiB --threads 8").await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let (mut readers, mut loads) = (Vec::new(), Vec::new());
    let mut begin_both = async || {
        let [reader, long, short] = [cluster.connect(1).await, cluster.connect(2).await, cluster.connect(3).await];
        reader.run("BEGIN").await;
        readers.push((Shop::batches(&reader).await.unwrap(), reader));
        loads.push((shop.begin_load(&long).await.unwrap(), long));
        (shop.begin_load(&short).await.unwrap(), short)
    };
    // One load lasts from each step to the next, and one from each step to the end.
    let mut short = begin_both().await;
    STEPS.iter().for_each(|step| cluster.close_gate(step));
    cluster.launcher("add --nodes 3").await;
    for step in STEPS {
        cluster.held_at(step).await;
        short.0.finish(&short.1).await.unwrap_or_else(|error| panic!("at {step}: {error:?}"));
        shop.check(&client).await;
        let kinds = client.rows("SELECT kind FROM shardline.moves WHERE bytes_done < bytes_total").await;
        for (at, kind) in [("cut", "split"), ("fetch", "copy")] {
            assert!(step != at || kinds.contains(&kind.into()), "at {step}: {kinds:?}");
        }
        short = begin_both().await;
        cluster.open_gate(step);
    }
    balanced(&client, 6).await;
    for (load, client) in loads.into_iter().chain([short]) {
        load.finish(&client).await.unwrap();
    }
    for (seen, reader) in readers {
        assert_eq!(Shop::batches(&reader).await.unwrap(), seen);
    }
    shop.check_placement(&cluster.connect(6).await).await;
    assert_eq!(client.row("SELECT count(*) FROM orders").await, (500 * (1 + 2 * (STEPS.len() + 1))).to_string());
}

#[tokio::test]
async fn a_split_and_a_move_end_although_their_node_is_killed_at_each_step() {
    let cluster = Cluster::on_files(5).await;
    let shop = Shop::open(&cluster).await;
    let crowd = shop.crowd(&cluster, [2, 3], Errors::Allowed).await;
    STEPS.iter().for_each(|step| cluster.close_gate(step));
    // One more would not be enough to cause a split.
    cluster.launcher("add --nodes 2").await;
    for step in STEPS {
        let node = cluster.held_at(step).await;
        cluster.kill([node]).await;
        shop.check(&cluster.connect(node % 7 + 1).await).await;
        cluster.launcher(&format!("restart --node n{node}")).await;
        cluster.open_gate(step);
    }
    let client = cluster.connect(7).await;
    balanced(&client, 7).await;
    crowd.leave().await;
    shop.check_placement(&client).await;
}

#[tokio::test]
async fn a_split_ends_although_a_node_is_lost_for_good_in_the_middle_of_it() {
    let cluster = Cluster::on_files_with(4, "--memory 256MiB --threads 2 --lost-after 2").await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    cluster.close_gate("cut");
    cluster.launcher("add --nodes 2").await;
    cluster.held_at("cut").await;
    cluster.kill([2]).await;
    cluster.open_gate("cut");
    balanced(&client, 5).await;
    shop.check_placement(&client).await;
}

#[tokio::test]
async fn growing_fetches_little_more_than_the_new_nodes_share() {
    let cluster = Cluster::on_files(4).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT i, md5(i::text) FROM generate_series(1, 200000) i DISTRIBUTED BY (i)").await;
    let bytes = |files: &BTreeMap<_, Vec<u8>>| files.values().map(Vec::len).sum::<usize>();
    let before: Vec<_> = (1..=4).map(|node| cluster.segments(node)).collect();
    let first_folder = before[0].keys().next().unwrap().parent().unwrap().file_name().unwrap();
    cluster.launcher("add --nodes 3").await;
    balanced(&client, 7).await;

    let mut made: BTreeMap<_, _> = (1..=7).flat_map(|node| cluster.segments(node)).collect();
    made.retain(|file, _| !file.parent().unwrap().ends_with(first_folder));
    let least = before.iter().map(bytes).sum::<usize>() * 3 / 7;
    assert!((least * 9 / 10..least * 12 / 10).contains(&bytes(&made)), "{} against {least}", bytes(&made));
}

async fn a_drained_node_leaves_and_no_query_or_load_fails(writes: Writes) {
    let cluster = writes.cluster(4).await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(2).await);
    assert_eq!(client.state("DRAIN NODE nobody").await, "42704");
    let crowd = shop.crowd(&cluster, [2, 3], Errors::Forbidden).await;
    // The first node also leads the catalog.
    cluster.launcher("drain --node n1").await;
    balanced(&client, 3).await;
    crowd.leave().await;
    shop.check_placement(&client).await;
    assert_eq!(client.row("SELECT max(attempts) FROM shardline.queries").await, "1");
    eventually("it is forgotten", async || client.row("SELECT count(*) FROM shardline.nodes").await == "3").await;
    cluster.launcher("add --nodes 1").await;
    assert_eq!(Vec::from_iter(cluster.nodes().into_iter().map(|node| node.name)), ["n2", "n3", "n4", "n5"]);
}
test_both_ways!(a_drained_node_leaves_and_no_query_or_load_fails);

#[tokio::test]
async fn shards_that_leave_a_paused_node_and_come_back_survive_the_late_delete() {
    let cluster = Cluster::on_files_with(4, "--memory 256MiB --threads 2 --lost-after 2").await;
    let (shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    let old_files = cluster.segments(4);
    cluster.signal(4, Signal::SIGSTOP);
    balanced(&client, 3).await;
    assert_eq!(client.row("SELECT state FROM shardline.nodes WHERE node = 'n4'").await, "lost");
    cluster.signal(4, Signal::SIGCONT);
    balanced(&client, 4).await;

    eventually("the old replicas are deleted", async || old_files.keys().all(|file| !file.exists())).await;
    eventually("every segment is on exactly three disks", async || {
        let mut disks = BTreeMap::new();
        for (file, contents) in (1..=4).flat_map(|node| cluster.segments(node)) {
            *disks.entry((file.file_name().unwrap().to_owned(), contents)).or_insert(0) += 1;
        }
        disks.values().all(|&disks| disks == 3)
    })
    .await;
    shop.check(&client).await;
}

#[tokio::test]
async fn a_lost_node_has_its_replicas_until_they_are_dropped() {
    let cluster = Cluster::on_files_with(4, "--memory 256MiB --threads 2 --lost-after 2").await;
    let (_shop, client) = (Shop::open(&cluster).await, cluster.connect(1).await);
    cluster.close_gate("release");
    cluster.kill([4]).await;
    let listed = "SELECT count(*) FROM shardline.shards WHERE node = 'n4'";
    eventually("no shard lists it", async || client.row(listed).await == "0").await;
    assert_eq!(client.row("SELECT state, replicas > 0 FROM shardline.nodes WHERE node = 'n4'").await, "lost|t");
    cluster.open_gate("release");
    balanced(&client, 3).await;
}

/// Four nodes, of which n4 has run once without its disk. So its name is that of member 4, and of member 5, which is down.
async fn with_two_members_of_one_name() -> Cluster {
    let cluster = Cluster::on_files(3).await;
    cluster.launcher("add --nodes 1").await;
    cluster.connect(1).await.run("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    // A member that is replaced is forgotten once its replicas have moved.
    cluster.close_gate("begin");
    let (data, aside) = (cluster.node(4).data, cluster.dir().join("aside"));
    cluster.kill([4]).await;
    fs::rename(&data, &aside).unwrap();
    cluster.launcher("restart --node n4").await;
    cluster.kill([4]).await;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&aside, &data).unwrap();
    cluster.launcher("restart --node n4").await;
    cluster.open_gate("begin");
    cluster
}

#[tokio::test]
async fn the_launcher_drains_every_member_that_a_node_has_been() {
    let cluster = with_two_members_of_one_name().await;
    patiently(cluster.launcher("drain --node n4")).await;
    let client = cluster.connect(1).await;
    assert_eq!(client.row("SELECT count(*) FROM shardline.nodes WHERE node = 'n4' AND state <> 'drained'").await, "0");
    assert_eq!(client.row("SELECT count(*) FROM t").await, "1000");
}

#[tokio::test]
async fn a_drain_does_not_guess_between_members_of_one_name() {
    let cluster = with_two_members_of_one_name().await;
    let client = cluster.connect(1).await;
    assert_eq!(client.state("DRAIN NODE n4").await, "42P09");
    assert_eq!(client.state("DRAIN NODE n4 ID 3").await, "42704");
    assert_eq!(client.state("DRAIN NODE n4 ID four").await, "42601");
    client.run("DRAIN NODE n4 ID 4").await;
    let state = "SELECT state FROM shardline.nodes WHERE id = 4";
    eventually("it leaves", async || ["draining", "drained"].contains(&&*client.row(state).await)).await;
}
