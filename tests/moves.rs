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
