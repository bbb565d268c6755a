//! Damage is remembered, and a file that has been collected is no damage.

use futures::FutureExt;
use timeouts::Deadline;
use transport::Service;

use super::*;
use crate::{Policy, throttle::Pace, transfer::Request};

impl Cluster {
    /// From now on, all nodes but the first hang up on every request. Gives the count of those that asked for a file.
    fn serve_no_files(&self) -> Arc<AtomicUsize> {
        let fetches = Arc::new(AtomicUsize::new(0));
        for other in &self.nodes[1..] {
            let fetches = fetches.clone();
            other.0.transport.serve(Service::Shards, move |_, mut channel| {
                let fetches = fetches.clone();
                async move {
                    let Ok(Some(request)) = channel.recv().await else { return };
                    fetches.fetch_add(matches!(decode(&request), Ok(Request::Fetch(..))).into(), Relaxed);
                }
            });
        }
        fetches
    }

    fn first_nodes_copy(&self, segment: &Segment) -> (Replica, FileId) {
        let replica = *segment.holders.iter().find(|replica| self.position(replica.node) == 0).unwrap();
        (replica, FileId::in_replica(segment, replica))
    }

    /// What the first node has on its disk beside its segments.
    fn notes(&self) -> usize {
        let entries = fs::read_dir(self.nodes[0].0.disk.note_path("")).unwrap();
        entries.filter(|entry| entry.as_ref().unwrap().path().is_file()).count()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_that_a_node_has_found_is_reported_before_its_next_process_serves() {
    let cluster = Cluster::start(3, hashed()).await;
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let (old, (replica, file)) = (&cluster.nodes[0].0, cluster.first_nodes_copy(&segment));
    let (path, notes) = (cluster.path(&segment, replica), cluster.notes());
    let sound = fs::read(&path).unwrap();
    fs::write(&path, vec![0; sound.len()]).unwrap();
    cluster.serve_no_files();
    cluster.nodes[0].repair(file, &segment, Pace::Full).await.unwrap_err();

    let (dir, workers) = (old.disk.note_path(""), old.workers.clone());
    let new = Shards::open(dir, old.catalog.clone(), old.transport.clone(), &cluster.governor, workers).await.unwrap();
    new.check_names().await;
    assert_eq!(Vec::from_iter(old.catalog.unheld_segments(segment.shard).map(|it| it.id)), [segment.id]);

    fs::write(&path, sound).unwrap();
    new.repair(file, &segment, Pace::Full).await.unwrap();
    assert_eq!(cluster.notes(), notes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upkeep_that_the_sweep_overtakes_takes_no_collected_file_for_lost() {
    let cluster = Cluster::start(3, hashed()).await;
    let (node, segment) = (&cluster.nodes[0], cluster.load_and_truncate().await.1);
    let (fetches, notes, (replica, file)) =
        (cluster.serve_no_files(), cluster.notes(), cluster.first_nodes_copy(&segment));
    // The sweep also takes what the node has noted about a file.
    fs::write(cluster.path(&segment, replica), vec![0; segment.bytes as usize]).unwrap();
    assert_eq!(node.check(file, &segment).await, Ok(false));

    // It begins its list while older snapshots may still read the files, and goes on with it when they are gone.
    // On a busy machine, a pass can find all its files before it first has to wait. Such a pass changes nothing.
    let mut passes = (0..100).map(|_| Box::pin(node.mend_replaced(false, Pace::Full)));
    let mending = passes.find_map(|mut pass| pass.as_mut().now_or_never().is_none().then_some(pass)).unwrap();
    eventually(async || node.sweep().await.is_ok() && node.0.disk.files().unwrap().count() == 0).await;
    mending.await;
    // So may the scrub, or a node that has asked for the file.
    assert_eq!(node.check(file, &segment).await, Ok(false));
    assert_eq!((fetches.load(Relaxed), cluster.notes()), (0, notes));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sweeps_without_a_rest_delete_no_listed_file_while_shards_are_split_moved_and_compacted() {
    let cluster = Cluster::start(4, hashed()).await;
    let (catalog, leaving) = (&cluster.nodes[0].0.catalog, &cluster.nodes[3]);
    let load = async |round: i64| {
        let (intent, mut written) = cluster.write(0, rows(round * 500..(round + 1) * 500, 1)).await.unwrap();
        written.number_rows(&mut 0);
        cluster.commit(0, (intent, written)).await
    };
    let cut = |it: &Segment| Step::Cut { shard: it.shard, at: vec![it.hashes.0.midpoint(it.hashes.1)] };
    let steps = load(0).await.iter().map(cut).chain([Step::Drain(leaving.0.me)]).collect();
    catalog.take_steps(steps).await.unwrap();
    let (never, runtime) = (Duration::from_secs(3600), tokio::runtime::Handle::current());
    for node in &cluster.nodes {
        node.start_keeping(
            Policy {
                lost_after: never,
                bytes_per_second: 1 << 30,
                scrub_every: never,
                inline_bytes: 0,
                wide_shards: None,
                narrow_rows: None,
                history: Duration::ZERO,
            },
            &runtime,
        )
        .await;
    }
    let mut rounds = 1..6;
    eventually(async || {
        if let Some(round) = rounds.next() {
            load(round).await;
        }
        let pin = catalog.pin().await.unwrap();
        cluster.sweep().await;
        for shard in &pin.snapshot().shard_map().shards {
            let mut listed = catalog.listed(pin.snapshot(), &cluster.table, shard.id);
            while let Some(segment) = listed.try_next().await.unwrap() {
                assert!(segment.holders.iter().all(|&holder| cluster.path(&segment, holder).exists()), "{segment:?}");
            }
        }
        leaving.0.disk.files().unwrap().count() == 0
    })
    .await;
    cluster.assert_holds(0, 0..3000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_whose_files_were_collected_claims_no_loss_although_it_cannot_ask_the_catalog() {
    let cluster = Cluster::start(1, hashed()).await;
    let (node, (intent, written)) = (&cluster.nodes[0], cluster.write(0, rows(0..1000, 1)).await.unwrap());
    let Segment { shard, hashes: (low, high), .. } = written.segments[0];
    node.0.catalog.take_steps(vec![Step::Cut { shard, at: vec![low.midpoint(high)] }]).await.unwrap();
    node.0.catalog.give_up(&intent, catalog::concurrent_update()).await.unwrap_err();
    eventually(async || node.sweep().await.is_ok() && cluster.files() == 0).await;
    for service in [Service::Catalog, Service::Heartbeat] {
        node.0.transport.serve(service, |_, _| async {});
    }
    // With a snapshot from before its holder's start, the commit turns to its files before it turns to the catalog.
    let commit = node.commit(&intent, Version(0), vec![(cluster.table.clone(), written)], Vec::new());
    let error = Deadline::with_left(Duration::from_secs(2)).within(commit).await.unwrap_err();
    assert_eq!(error.state, SqlState::NODE_UNAVAILABLE, "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_without_its_majority_vouches_for_no_lease() {
    let cluster = Cluster::start(3, hashed()).await;
    eventually(async || cluster.nodes[0].0.catalog.latest().voters().len() == 3).await;
    let leader = &cluster.nodes.iter().find(|it| it.0.catalog.is_leader()).unwrap_or(&cluster.nodes[0]).0;
    let (intent, pin) = (leader.catalog.begin_write().await.unwrap(), leader.catalog.pin().await.unwrap());
    let check = || leader.catalog.check_leases(pin.snapshot().version(), Some(intent.id()));
    assert_eq!(check().await, Ok(()));
    cluster.nodes.iter().filter(|other| other.0.me != leader.me).for_each(|other| other.0.transport.close());
    let error = Deadline::with_left(Duration::from_secs(2)).within(check()).await.unwrap_err();
    assert_eq!(error.state, SqlState::NODE_UNAVAILABLE);
}
