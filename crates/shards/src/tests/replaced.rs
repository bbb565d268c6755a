//! Files that only older snapshots read.

use super::*;
use crate::throttle::Pace;

impl Cluster {
    /// Gives a snapshot and one of its segments, which the table no longer has.
    pub(super) async fn load_and_truncate(&self) -> (catalog::Pin, Segment) {
        let (segment, catalog) = (self.load(0, 0..1000).await.remove(0), &self.nodes[0].0.catalog);
        let (pin, intent) = (catalog.pin().await.unwrap(), catalog.begin_write().await.unwrap());
        catalog.commit(&intent, vec![Change::Truncate(self.table.id)]).await.unwrap();
        for node in 0..self.nodes.len() {
            self.assert_holds(node, 0..0).await;
        }
        (pin, segment)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_that_only_an_open_snapshot_reads_is_fetched_again_if_it_is_missing_or_damaged() {
    let cluster = Cluster::start(3, hashed()).await;
    let (_pin, segment) = cluster.load_and_truncate().await;
    let [missing, damaged, _] = segment.holders[..] else { panic!() };
    fs::remove_file(cluster.path(&segment, missing)).unwrap();
    fs::write(cluster.path(&segment, damaged), vec![0; segment.bytes as usize]).unwrap();

    let (never, runtime) = (Duration::from_secs(3600), tokio::runtime::Handle::current());
    for (replica, scrub_every) in [(missing, never), (damaged, Duration::from_secs(1))] {
        let policy = crate::Policy {
            lost_after: never,
            bytes_per_second: 1 << 30,
            scrub_every,
            inline_bytes: 0,
            wide_shards: None,
            narrow_rows: None,
            history: Duration::ZERO,
        };
        cluster.nodes[cluster.position(replica.node)].start_keeping(policy, &runtime).await;
        eventually(async || cluster.is_sound(&segment, replica)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_replica_gets_the_files_that_only_an_open_snapshot_reads() {
    let cluster = Cluster::start(4, hashed()).await;
    let (_pin, segment) = cluster.load_and_truncate().await;
    let is_spare = |shards: &&Shards| segment.holders.iter().all(|holder| holder.node != shards.0.me);
    let (spare, shard) = (cluster.nodes.iter().find(is_spare).unwrap(), segment.shard);
    let catalog = &spare.0.catalog;
    let replica = catalog.take_steps(vec![Step::Begin { shard, node: spare.0.me }]).await.unwrap().incoming(shard)[0];
    let steps = vec![Step::Complete { shard, replica }, Step::Drop { shard, replica: segment.holders[0] }];
    catalog.take_steps(steps).await.unwrap();
    fs::remove_file(cluster.path(&segment, segment.holders[0])).unwrap();

    spare.mend_replaced(true, Pace::Full).await;
    assert!(cluster.is_sound(&segment, replica));
}
