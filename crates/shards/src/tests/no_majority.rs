//! How long a write that has no majority waits for its stand-ins.

use timeouts::{LAST_TRY, PROMISED_ERROR, STALL_LIMIT, timeout_in_ticks};
use tokio::sync::Notify;
use transport::Service;

use super::*;
use crate::{stand_in::choose, transfer::Request};

/// The writer's peers answer probes, and finish no copy. Its two fellow replicas may say so at once.
async fn write_that_nobody_finishes(replicas_refuse: bool) -> Error {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    cluster.answer_probes();
    let (outsider, replicas) = cluster.outsider_and_replicas(&cluster.load(0, 0..1000).await[0]);
    let asked = Arc::new(Notify::new());
    for node in [outsider, replicas[1], replicas[2]] {
        let asked = asked.clone();
        cluster.nodes[node].0.transport.serve(Service::Shards, move |_, mut channel| {
            let asked = asked.clone();
            async move {
                let Ok(Some(request)) = channel.recv().await else { return };
                match decode(&request) {
                    Ok(Request::Probe) => drop(channel.send(encode(&Result::<()>::Ok(()))).await),
                    _ if replicas_refuse && node != outsider => {}
                    _ => {
                        asked.notify_one();
                        std::future::pending().await
                    }
                }
            }
        });
    }
    // In ticks, and from the first copy that hangs, so that no stall of this process or its disk counts.
    let promised = async {
        asked.notified().await;
        timeout_in_ticks(PROMISED_ERROR, std::future::pending::<()>()).await
    };
    tokio::select! {
        biased;
        written = cluster.write(replicas[0], rows(0..1000, 1)) => written.expect_err("one disk is too few"),
        _ = promised => panic!("the write has not failed in time"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_fails_in_time_although_its_stand_ins_finish_no_copy_either() {
    let errors = tokio::join!(write_that_nobody_finishes(false), write_that_nobody_finishes(true));
    assert_eq!([errors.0.state, errors.1.state], [SqlState::NODE_UNAVAILABLE; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stand_in_whose_copy_moves_is_waited_for_although_the_write_is_late() {
    const PAUSE: Duration = Duration::from_millis(250);
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    cluster.answer_probes();
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let (outsider, _) = cluster.outsider_and_replicas(&segment);
    let (mut holders, stand_in) = (segment.holders[..2].to_vec(), &cluster.nodes[outsider]);
    let writer = &cluster.nodes[cluster.position(holders[0].node)];
    writer.0.catalog.take_steps(vec![Step::StandIn { shard: segment.shard, node: stand_in.0.me }]).await.unwrap();
    // It reads slowly for longer than the limit, and then all the rest.
    stand_in.0.transport.serve(Service::Shards, |_, mut channel| async move {
        for _ in 0..LAST_TRY.as_millis() / PAUSE.as_millis() + 12 {
            let _ = channel.recv().await;
            tokio::time::sleep(PAUSE).await;
        }
        while let Ok(Some(_)) = channel.recv().await {}
        let _ = channel.send(encode(&Result::<()>::Ok(()))).await;
    });
    let (large, source) = (Segment { bytes: 4 << 20, ..segment }, tempfile::NamedTempFile::new().unwrap());
    source.as_file().set_len(large.bytes).unwrap();
    let source = storage::open_file(source.path()).unwrap();
    writer.make_up_for_majority(&large, &source, &mut holders, STALL_LIMIT).await.unwrap();
    assert_eq!(holders.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stand_in_on_which_the_limit_ends_is_asked_last_but_not_taken_for_stalled() {
    let cluster = Cluster::start(5, Distribution::Replicated).await;
    cluster.answer_probes();
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let mut holders = segment.holders[..2].to_vec();
    let writer = &cluster.nodes[cluster.position(holders[0].node)];
    let latest = writer.0.catalog.latest();
    let first = choose(&latest, latest.shard(segment.shard).unwrap(), &holders, |_| false).unwrap();
    writer.0.catalog.take_steps(vec![Step::StandIn { shard: segment.shard, node: first }]).await.unwrap();
    cluster.answer_only_probes(cluster.position(first), Duration::MAX);
    let source = storage::open_file(&cluster.path(&segment, holders[0])).unwrap();
    // It fails, unless a stall of this process makes the stand-in look silent.
    if writer.make_up_for_majority(&segment, &source, &mut holders, STALL_LIMIT).await.is_err() {
        assert!(!writer.0.has_stalled(first));
        writer.make_up_for_majority(&segment, &source, &mut holders, Duration::ZERO).await.unwrap();
    }
    assert_eq!(holders.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stand_in_ends_the_wait_for_a_third_replica_that_finishes_no_copy() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    cluster.answer_probes();
    let (_, replicas) = cluster.outsider_and_replicas(&cluster.load(0, 0..1000).await[0]);
    cluster.answer_only_probes(replicas[2], Duration::MAX);
    // In ticks, so that no stall of this process counts.
    let written = timeout_in_ticks(STALL_LIMIT, cluster.write(replicas[0], rows(0..1000, 1))).await;
    let segment = cluster.commit(replicas[0], written.expect("it waits").unwrap()).await.remove(0);
    assert_eq!(segment.holders.iter().filter(|&&holder| cluster.is_sound(&segment, holder)).count(), 3);
}

/// The counterpart of the tests above: this write has its majority, and so no such limit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_has_its_majority_does_not_wait_long_for_a_third_copy() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    cluster.answer_probes();
    let (outsider, replicas) = cluster.outsider_and_replicas(&cluster.load(0, 0..1000).await[0]);
    [replicas[2], outsider].into_iter().for_each(|node| cluster.answer_only_probes(node, Duration::MAX));
    let write = cluster.write(replicas[0], rows(0..1000, 1));
    let written = timeout_in_ticks(STALL_LIMIT + Duration::from_secs(2), write).await;
    // It does not show if a stall makes the two look silent.
    crate::known_bug::may_show("a write spends at most 20 seconds without progress", written.is_some());
}
