//! Which nodes a write waits for, and which copies a drain keeps. No repair runs here, so no copy is made unasked.

use transport::Service;

use super::*;
use crate::{release::Release, throttle::Pace};

impl Cluster {
    /// As if each node had looked for lost files, without which it answers no probe.
    fn answer_probes(&self) {
        self.nodes.iter().for_each(|shards| shards.0.has_reported_losses.store(true, Relaxed));
    }

    /// A node that has no replica of the replicated table's shard, and the positions of those that have.
    fn outsider_and_replicas(&self, segment: &Segment) -> (usize, Vec<usize>) {
        let latest = self.nodes[0].0.catalog.latest();
        let replicas =
            Vec::from_iter(latest.shard(segment.shard).unwrap().replicas.iter().map(|it| self.position(it.node)));
        ((0..self.nodes.len()).find(|at| !replicas.contains(at)).unwrap(), replicas)
    }

    fn set_creates_files(&self, node: usize, creates_files: bool) {
        let partial = self.nodes[node].0.disk.note_path("partial");
        match creates_files {
            true => fs::remove_file(&partial).and_then(|()| fs::create_dir(&partial)).unwrap(),
            false => fs::remove_dir_all(&partial).and_then(|()| fs::write(&partial, "")).unwrap(),
        }
    }

    /// The last copy of a segment is on a stand-in that is being drained, and the catalog has been told that it is lost.
    async fn drain_unlisted_copy(&self) -> (Segment, Replica) {
        let segment = self.load(0, 0..1000).await.remove(0);
        let (catalog, shard, leaving) = (&self.nodes[0].0.catalog, segment.shard, segment.holders[0]);
        segment.holders[1..].iter().for_each(|&other| fs::remove_file(self.path(&segment, other)).unwrap());
        let lose = |&replica| Step::Lose { shard, replica, segments: vec![(segment.table, segment.id)] };
        let mut steps = Vec::from_iter(segment.holders.iter().map(lose));
        steps.extend([Step::Drain(leaving.node), Step::Retire { shard, replica: leaving }]);
        catalog.take_steps(steps).await.unwrap();
        (segment, leaving)
    }

    async fn drops(&self, shard: ShardId) -> Vec<Step> {
        self.drops_beside(shard, &[]).await
    }

    async fn drops_beside(&self, shard: ShardId, down: &[NodeId]) -> Vec<Step> {
        let latest = self.nodes[0].0.catalog.latest();
        let release = Release::of(&latest, latest.shard(shard).unwrap(), down, Pace::Full).unwrap();
        self.nodes[0].clone().prepare_release(release).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shunned_node_stands_in_if_no_other_can() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    cluster.answer_probes();
    let (outsider, replicas) = cluster.outsider_and_replicas(&cluster.load(0, 0..1000).await[0]);
    cluster.set_creates_files(replicas[1], false);
    // On a busy machine, a node may miss a probe.
    for _ in 0..20 {
        cluster.nodes[replicas[0]].suspect(&[cluster.nodes[outsider].0.me]);
        let (_, written) = cluster.write(replicas[0], rows(0..1000, 1)).await.unwrap();
        if let segment @ Segment { holders, .. } = &written.segments[0]
            && holders.len() == 3
        {
            return assert!(holders.iter().all(|&holder| cluster.is_sound(segment, holder)));
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    panic!("every write was on two disks");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_segment_on_two_disks_gets_its_third_if_a_node_is_back_by_the_commit() {
    let cluster = Cluster::start(3, hashed()).await;
    cluster.answer_probes();
    // On a busy machine, a node may miss a probe.
    for _ in 0..20 {
        cluster.set_creates_files(2, false);
        let write = cluster.write(0, rows(0..1000, 1)).await.unwrap();
        assert_eq!(write.1.segments[0].holders.len(), 2);
        cluster.set_creates_files(2, true);
        let segment = cluster.commit(0, write).await.remove(0);
        let latest = cluster.nodes[0].0.catalog.latest();
        if latest.shard(segment.shard).unwrap().replicas.iter().all(|&replica| cluster.is_sound(&segment, replica)) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    panic!("every commit was on two disks");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_keeps_the_last_copy_while_it_cannot_be_read_and_lists_it_once_it_can() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segment, leaving) = cluster.drain_unlisted_copy().await;
    let path = cluster.path(&segment, leaving);
    let sound = fs::read(&path).unwrap();
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    assert_eq!(cluster.drops(segment.shard).await, []);

    fs::remove_dir(&path).unwrap();
    assert_eq!(cluster.drops(segment.shard).await, [Step::Drop { shard: segment.shard, replica: leaving }]);

    fs::write(&path, sound).unwrap();
    assert_eq!(cluster.drops(segment.shard).await, []);
    cluster.assert_holds(cluster.position(segment.holders[1].node), 0..1000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_keeps_what_may_be_the_last_copy_while_its_node_is_down() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segment, leaving) = cluster.drain_unlisted_copy().await;
    assert_eq!(cluster.drops_beside(segment.shard, &[leaving.node]).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_two_splits_overtake_does_not_wait_for_a_shunned_replica() {
    let cluster = Cluster::start(3, hashed()).await;
    let [writer, holder, mute] = [0, 1, 2].map(|at| cluster.nodes[at].clone());
    mute.0.transport.serve(Service::Shards, |_, channel| async move {
        let _open = channel;
        std::future::pending().await
    });
    let keep_shunning = async {
        loop {
            writer.suspect(&[mute.0.me]);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let write_across_splits = async {
        let write = cluster.write(0, rows(0..3000, 1)).await.unwrap();
        let (low, high) = write.1.segments[0].hashes;
        let split = move |catalog: Catalog, one_in| async move {
            let (shard, at) = (catalog.latest().shard_at(low).id, vec![low + (high - low) / one_in]);
            catalog.take_steps(vec![Step::Cut { shard, at }]).await.unwrap();
            catalog.take_steps(vec![Step::Split(shard)]).await.unwrap();
        };
        split(writer.0.catalog.clone(), 2).await;
        // The second comes while the commit has its segment cut for the first.
        let (catalog, second) = (writer.0.catalog.clone(), Arc::new(tokio::sync::OnceCell::new()));
        holder.0.transport.clone().serve(Service::Shards, move |_, channel| {
            let (catalog, second, holder) = (catalog.clone(), second.clone(), holder.clone());
            async move {
                second.get_or_init(|| split(catalog, 4)).await;
                holder.serve(channel).await
            }
        });
        cluster.commit(0, write).await;
    };
    tokio::select! {
        biased;
        _ = keep_shunning => {}
        outcome = tokio::time::timeout(GIVE_UP_AFTER, write_across_splits) => outcome.unwrap(),
    }
    cluster.assert_holds(0, 0..3000).await;
}
