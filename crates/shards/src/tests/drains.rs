//! Nothing is given up while a file of its shard is unaccounted for.

use super::{copies::drain_beside_damaged_copy, *};

impl Cluster {
    /// Gives a stand-in that does not find a file, for which the catalog lists only a lost node. The shard has three working replicas.
    async fn stand_in_beside_lost_holder(&self) -> (Segment, Replica) {
        let segment = self.load(0, 0..1000).await.remove(0);
        let (catalog, shard, lost) = (&self.nodes[0].0.catalog, segment.shard, segment.holders[0]);
        let nodes = self.nodes.iter().map(|it| it.0.me);
        let others = Vec::from_iter(nodes.filter(|&node| segment.holders.iter().all(|it| it.node != node)));
        let lose = |&replica| Step::Lose { shard, replica, segments: vec![(segment.table, segment.id)] };
        let mut steps = Vec::from_iter(segment.holders[1..].iter().map(lose));
        steps.extend([Step::Begin { shard, node: others[0] }, Step::StandIn { shard, node: others[1] }]);
        let latest = catalog.take_steps(steps).await.unwrap();
        let complete = Step::Complete { shard, replica: latest.incoming(shard)[0] };
        let replace = vec![Step::GiveUp(lost.node), complete, Step::Retire { shard, replica: lost }];
        catalog.take_steps(replace).await.unwrap();
        (segment, latest.stand_ins(shard)[0])
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_move_and_no_drain_drops_a_stand_in_while_only_a_lost_node_is_listed_for_a_file() {
    let cluster = Cluster::start(5, Distribution::Replicated).await;
    let (segment, stand_in) = cluster.stand_in_beside_lost_holder().await;
    assert_eq!(cluster.drops(segment.shard).await, []);
    cluster.nodes[0].0.catalog.take_steps(vec![Step::Drain(stand_in.node)]).await.unwrap();
    assert_eq!(cluster.drops(segment.shard).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stand_ins_that_wait_for_a_lost_file_go_once_its_table_is_dropped() {
    let cluster = Cluster::start(5, Distribution::Replicated).await;
    let (segment, _) = cluster.stand_in_beside_lost_holder().await;
    let catalog = &cluster.nodes[0].0.catalog;
    let intent = catalog.begin_write().await.unwrap();
    catalog.commit(&intent, vec![Change::DropTable(cluster.table.id)]).await.unwrap();
    assert_eq!(cluster.drops(segment.shard).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_gives_up_a_file_that_seems_absent_only_for_a_copy_that_has_been_read() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segment, leaving) = drain_beside_damaged_copy(&cluster).await;
    fs::remove_file(cluster.path(&segment, leaving)).unwrap();
    assert_eq!(cluster.drops(segment.shard).await, []);
}
