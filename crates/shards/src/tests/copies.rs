//! Which nodes a write waits for, and which copies a drain keeps. No repair runs here, so no copy is made unasked.

use timeouts::{ABORT_COMMIT_WITH, Deadline};
use transport::Service;

use super::*;
use crate::{
    place::Place,
    release::Release,
    stand_in::{SHORT_TRY, choose},
    throttle::Pace,
    transfer::Request,
};

impl Cluster {
    /// As if each node had looked for lost files, without which it answers no probe.
    pub(super) fn answer_probes(&self) {
        self.nodes.iter().for_each(|shards| shards.0.has_reported_losses.store(true, Relaxed));
    }

    /// A node that has no replica of the replicated table's shard, and the positions of those that have.
    pub(super) fn outsider_and_replicas(&self, segment: &Segment) -> (usize, Vec<usize>) {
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

    /// From now on, the node does `first` before it serves a request.
    fn before_each_request<F: Future + Send>(
        &self,
        node: usize,
        first: impl Fn() -> F + Clone + Send + Sync + 'static,
    ) {
        let shards = self.nodes[node].clone();
        self.nodes[node].0.transport.serve(Service::Shards, move |_, channel| {
            let (shards, first) = (shards.clone(), first.clone());
            async move {
                first().await;
                shards.serve(channel).await
            }
        });
    }

    /// From now on, the node answers probes, and hangs up on any other request after `delay`.
    pub(super) fn answer_only_probes(&self, node: usize, delay: Duration) {
        self.nodes[node].0.transport.serve(Service::Shards, move |_, mut channel| async move {
            let Ok(Some(request)) = channel.recv().await else { return };
            match decode(&request) {
                Ok(Request::Probe) => drop(channel.send(encode(&Result::<()>::Ok(()))).await),
                _ => tokio::time::sleep(delay).await,
            }
        });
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

    pub(super) async fn drops(&self, shard: ShardId) -> Vec<Step> {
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
    assert_eq!(cluster.drops(segment.shard).await, []);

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_finds_the_one_node_that_can_stand_in_however_many_cannot() {
    let cluster = Cluster::start(12, Distribution::Replicated).await;
    cluster.answer_probes();
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let (latest, mut unfit) = (cluster.nodes[0].0.catalog.latest(), vec![segment.holders[2].node]);
    let shard = latest.shard(segment.shard).unwrap();
    for _ in 0..8 {
        unfit.extend(choose(&latest, shard, &segment.holders[..2], |node| unfit.contains(&node)));
    }
    unfit.iter().for_each(|&node| cluster.set_creates_files(cluster.position(node), false));
    let (_, written) = cluster.write(cluster.position(segment.holders[0].node), rows(0..1000, 1)).await.unwrap();
    assert_eq!((unfit.len(), written.segments[0].holders.len()), (9, 3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_waits_for_a_slow_node_if_no_other_can_take_the_third_copy() {
    let cluster = Cluster::start(3, Distribution::Replicated).await;
    cluster.answer_probes();
    cluster.before_each_request(2, || tokio::time::sleep(Duration::from_millis(700)));
    cluster.nodes[0].suspect(&[cluster.nodes[2].0.me]);
    let (_, written) = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    assert_eq!(written.segments[0].holders.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_replica_takes_the_third_copy_if_the_stand_in_that_is_asked_beside_it_fails() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    cluster.answer_probes();
    let (outsider, replicas) = cluster.outsider_and_replicas(&cluster.load(0, 0..1000).await[0]);
    cluster.set_creates_files(outsider, false);
    cluster
        .before_each_request(replicas[2], || tokio::time::sleep(timeouts::PROMISED_AVOIDANCE + Duration::from_secs(2)));
    let (_, written) = cluster.write(replicas[0], rows(0..1000, 1)).await.unwrap();
    assert_eq!(written.segments[0].holders.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_of_many_segments_waits_only_once_for_a_node_that_finishes_no_copy() {
    let cluster = Cluster::start(3, hashed()).await;
    let (writer, account) = (&cluster.nodes[0], cluster.governor.account());
    cluster.set_creates_files(2, false);
    let (intent, mut written) = cluster.write(0, rows(0..200, 1)).await.unwrap();
    let pin = writer.0.catalog.pin().await.unwrap();
    for start in [200, 400, 600] {
        let more = writer.write(pin.snapshot(), &cluster.table, intent.id(), rows(start..start + 200, 1), &account);
        written.merge(more.await.unwrap());
    }
    assert_eq!(written.segments.len(), 48);
    cluster.answer_only_probes(2, Duration::MAX);
    tokio::time::timeout(GIVE_UP_AFTER, cluster.commit(0, (intent, written))).await.unwrap();
    cluster.assert_holds(0, 0..800).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_waits_in_vain_for_replicas_keeps_the_time_to_learn_that_it_failed() {
    let cluster = Cluster::start(3, Distribution::Replicated).await;
    let (intent, mut written) = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    // One holder, named three times so that nothing is copied before the first proposal.
    let holders = &mut written.segments[0].holders;
    *holders = vec![holders[0]; 3];
    for node in &cluster.nodes[1..] {
        node.0.transport.serve(Service::Shards, |_, channel| async move {
            let _open = channel;
            tokio::time::sleep(Duration::from_secs(2)).await
        });
    }
    // The commit asks for `stop` at each step: a proposal, a round of copies that starts with little time, and a proposal.
    let (deadline, steps) = (Deadline::default(), parking_lot::Mutex::new(Vec::new()));
    let stop = || {
        let mut steps = steps.lock();
        steps.push((deadline.left(), tokio::time::Instant::now()));
        if steps.len() == 2 {
            deadline.set_left(ABORT_COMMIT_WITH + Duration::from_secs(1));
        }
        std::future::pending()
    };
    let writes = vec![(cluster.table.clone(), written)];
    let commit = cluster.nodes[0].commit_unless(&intent, cluster.all_started, writes, Vec::new(), None, stop);
    let error = deadline.clone().within(commit).await.unwrap_err();
    let (began, (left, proposed)) = {
        let steps = steps.lock();
        (steps[1].1, steps[2])
    };
    // The error is due ten seconds after that round began, so a round of more than five leaves less time, down to two seconds.
    let kept =
        Duration::from_secs(10).saturating_sub(proposed - began).clamp(Duration::from_secs(2), ABORT_COMMIT_WITH);
    assert!(left >= kept, "{left:?}");
    // On a very busy machine, the catalog may really take all of that time.
    let was_slow = error.state == SqlState::COMPLETION_UNKNOWN && proposed.elapsed() >= kept;
    assert!(error.state == SqlState::SERIALIZATION_FAILURE || was_slow, "{error}");
}

/// The third node of three takes longer for a request than a suspect is waited for.
async fn holders_beside_slow_node(doubt: impl AsyncFnOnce(&Shards, NodeId)) -> usize {
    let cluster = Cluster::start(3, Distribution::Replicated).await;
    cluster.answer_probes();
    cluster.before_each_request(2, || tokio::time::sleep(Duration::from_millis(300)));
    doubt(&cluster.nodes[0], cluster.nodes[2].0.me).await;
    cluster.write(0, rows(0..1000, 1)).await.unwrap().1.segments[0].holders.len()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_on_a_lossy_link_takes_the_third_copy_if_no_other_can() {
    let hear_of_loss = async |writer: &Shards, node| {
        let bulletin = health::Bulletin { lossy: vec![node], ..Default::default() };
        writer.0.transport.health().update(|monitor| monitor.hear(writer.0.me, bulletin))
    };
    assert_eq!(holders_beside_slow_node(hear_of_loss).await, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_got_over_a_stall_takes_the_third_copy_if_no_other_can() {
    let stall = async |writer: &Shards, node| {
        writer.0.note_stall(node);
        tokio::time::sleep(SHORT_TRY).await
    };
    // On a very busy machine, the short try may run out.
    for _ in 0..5 {
        if holders_beside_slow_node(stall).await == 3 {
            return;
        }
    }
    panic!("every write was on two disks");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_whose_majority_finishes_no_copy_goes_to_stand_ins_or_fails() {
    let write_among = async |nodes| {
        let cluster = Cluster::start(nodes, Distribution::Replicated).await;
        cluster.answer_probes();
        let holders = cluster.load(0, 0..1000).await.remove(0).holders;
        holders[1..].iter().for_each(|it| cluster.answer_only_probes(cluster.position(it.node), Duration::MAX));
        let (node, account) = (&cluster.nodes[cluster.position(holders[0].node)], cluster.governor.account());
        let (intent, pin) = (node.0.catalog.begin_write().await.unwrap(), node.0.catalog.pin().await.unwrap());
        let write = node.write(pin.snapshot(), &cluster.table, intent.id(), rows(0..1000, 1), &account);
        // In ticks, and without the catalog's syncs, so that no stall of this process or its disk counts.
        let limit = if nodes == 3 { timeouts::PROMISED_ERROR - Duration::from_secs(1) } else { GIVE_UP_AFTER };
        let written = timeouts::timeout_in_ticks(limit, write).await.unwrap();
        assert!(written.as_ref().err().is_none_or(|error| error.is_overdue));
        written.map(|written| written.segments[0].holders.len()).map_err(|error| error.state)
    };
    assert_eq!(tokio::join!(write_among(3), write_among(5)), (Err(SqlState::NODE_UNAVAILABLE), Ok(3)));
}

/// The others are listed for the segment, but what they have is damaged. The file of the one that leaves is sound.
pub(super) async fn drain_beside_damaged_copy(cluster: &Cluster) -> (Segment, Replica) {
    let (segment, leaving) = cluster.drain_unlisted_copy().await;
    let (catalog, replica) = (&cluster.nodes[0].0.catalog, segment.holders[1]);
    fs::write(cluster.path(&segment, replica), vec![0; segment.bytes as usize]).unwrap();
    let (segments, confirmed) = (vec![(segment.table, segment.id)], catalog.latest().version());
    catalog.take_steps(vec![Step::Hold { shard: segment.shard, replica, segments, confirmed }]).await.unwrap();
    (segment, leaving)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_of_a_node_that_is_down_trusts_no_copy_that_has_not_been_read() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segment, leaving) = drain_beside_damaged_copy(&cluster).await;
    assert_eq!(cluster.drops_beside(segment.shard, &[leaving.node]).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_gives_up_a_file_that_it_cannot_read_only_for_a_copy_that_has_been_read() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segment, leaving) = drain_beside_damaged_copy(&cluster).await;
    let path = cluster.path(&segment, leaving);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    assert_eq!(cluster.drops(segment.shard).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_keeps_a_last_copy_that_is_absent_for_a_while() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segment, leaving) = cluster.drain_unlisted_copy().await;
    fs::remove_file(cluster.path(&segment, leaving)).unwrap();
    assert_eq!(cluster.drops(segment.shard).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_keeps_a_last_copy_that_is_written_off_while_the_others_are_asked() {
    let cluster = Cluster::start(3, hashed()).await;
    let (segment, leaving) = cluster.drain_unlisted_copy().await;
    // This lists the file again.
    assert_eq!(cluster.drops(segment.shard).await, []);
    let lose = Step::Lose { shard: segment.shard, replica: leaving, segments: vec![(segment.table, segment.id)] };
    for staying in &segment.holders[1..] {
        let (node, lose) = (cluster.position(staying.node), lose.clone());
        let catalog = cluster.nodes[node].0.catalog.clone();
        cluster.before_each_request(node, move || {
            let (catalog, lose) = (catalog.clone(), lose.clone());
            async move { catalog.take_steps(vec![lose]).await.is_ok() }
        });
    }
    cluster.nodes[cluster.position(leaving.node)].0.catalog.pin().await.unwrap();
    assert_eq!(cluster.drops(segment.shard).await, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_a_split_overtakes_waits_only_once_for_a_holder_that_cuts_nothing() {
    let cluster = Cluster::start(3, hashed()).await;
    let write = cluster.write(0, rows(0..3000, 1)).await.unwrap();
    let cut = |it: &Segment| Step::Cut { shard: it.shard, at: vec![it.hashes.0.midpoint(it.hashes.1)] };
    cluster.nodes[0].0.catalog.take_steps(write.1.segments.iter().map(cut).collect()).await.unwrap();
    cluster.answer_only_probes(2, Duration::MAX);
    tokio::time::timeout(GIVE_UP_AFTER, cluster.commit(0, write)).await.unwrap();
    cluster.assert_holds(0, 0..3000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_fails_at_once_when_it_finds_that_no_holder_has_its_file_any_more() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    cluster.answer_probes();
    let (intent, mut written) = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    let (node, segment) = (&cluster.nodes[0], written.segments[0].clone());
    let places = segment.holders.iter().map(|&holder| cluster.path(&segment, holder));
    let cached = FileId { place: Place::Cache, segment: segment.id }.path(&node.0.disk);
    places.chain([cached]).for_each(|path| drop(fs::remove_file(path)));
    written.segments[0].holders.truncate(2);
    let outcome = node.commit(&intent, cluster.all_started, vec![(cluster.table.clone(), written)], Vec::new()).await;
    assert_eq!(outcome.unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    assert_eq!(node.0.catalog.latest().stand_ins(segment.shard), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_ends_although_the_third_copy_is_on_a_stand_in_that_is_full() {
    let cluster = Cluster::start(5, Distribution::Replicated).await;
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let (catalog, shard, lacking) = (&cluster.nodes[0].0.catalog, segment.shard, segment.holders[2]);
    let others = cluster.nodes.iter().map(|it| it.0.me).filter(|&it| segment.holders.iter().all(|has| has.node != it));
    let latest = catalog.take_steps(others.map(|node| Step::StandIn { shard, node }).collect()).await.unwrap();
    let (&[full, draining], segments) = (latest.stand_ins(shard), vec![(segment.table, segment.id)]) else { panic!() };
    let mut steps = vec![Step::SetFull(lacking.node, true), Step::SetFull(full.node, true), Step::Drain(draining.node)];
    for replica in [full, draining] {
        let holder = &cluster.nodes[cluster.position(replica.node)];
        holder.repair(FileId::in_replica(&segment, replica), &segment, Pace::Full).await.unwrap();
        steps.push(Step::Hold { shard, replica, segments: segments.clone(), confirmed: latest.version() });
    }
    steps.push(Step::Lose { shard, replica: lacking, segments });
    catalog.take_steps(steps).await.unwrap();
    assert_eq!(cluster.drops(shard).await, [Step::Release { shard, replica: draining }]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sweep_deletes_nothing_from_a_directory_that_has_taken_the_place_of_its_own() {
    let cluster = Cluster::start(1, hashed()).await;
    let (node, mut segment) = (&cluster.nodes[0], cluster.load(0, 0..1000).await.remove(0));
    segment.id.number ^= 1;
    let (dir, theirs) = (cluster._dir.path().join("n0/segments"), cluster.path(&segment, segment.holders[0]));
    fs::rename(&dir, dir.with_extension("old")).unwrap();
    fs::create_dir_all(theirs.parent().unwrap()).and_then(|()| fs::write(&theirs, "")).unwrap();
    let _ = node.sweep().await;
    assert!(theirs.exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_being_drained_sends_no_file_that_another_can() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    let mut segments = Vec::new();
    for load in 0..20 {
        segments.extend(cluster.load(0, load * 100..(load + 1) * 100).await);
    }
    let (outsider, replicas) = cluster.outsider_and_replicas(&segments[0]);
    let (heir, shard, asked) = (&cluster.nodes[outsider], segments[0].shard, Arc::new(AtomicUsize::new(0)));
    let steps = vec![Step::Drain(cluster.nodes[replicas[0]].0.me), Step::Begin { shard, node: heir.0.me }];
    let incoming = heir.0.catalog.take_steps(steps).await.unwrap().incoming(shard)[0];
    let (leaving, fetches) = (cluster.nodes[replicas[0]].clone(), asked.clone());
    leaving.0.transport.serve(Service::Shards, move |_, mut channel| {
        let fetches = fetches.clone();
        async move {
            let Ok(Some(request)) = channel.recv().await else { return };
            fetches.fetch_add(usize::from(matches!(decode(&request), Ok(Request::Fetch(..)))), Relaxed);
        }
    });
    for segment in &segments {
        heir.repair(FileId::in_replica(segment, incoming), segment, Pace::Full).await.unwrap();
    }
    assert_eq!(asked.load(Relaxed), 0);
}
