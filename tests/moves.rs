//! Shards that move and split while clients load and query.

use crate::{
    harness::Cluster,
    shop::{Errors, Shop, balanced},
};

#[tokio::test]
async fn added_nodes_get_their_share_and_no_query_or_load_fails() {
    let cluster = Cluster::start(3).await;
    let shop = Shop::open(&cluster).await;
    let crowd = shop.crowd(&cluster, [2, 3], Errors::Forbidden).await;
    cluster.launcher("add --nodes 2").await;
    let client = cluster.connect(5).await;
    balanced(&client, 5).await;
    crowd.leave().await;
    shop.check(&client).await;
}

#[tokio::test]
async fn destroying_a_whole_domain_under_load_loses_nothing() {
    let cluster = Cluster::start_with(6, "--memory 256MiB --threads 2 --domains 3 --lost-after 2").await;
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
    shop.check(&client).await;
    assert_eq!(client.row(spread).await, "2");
}
