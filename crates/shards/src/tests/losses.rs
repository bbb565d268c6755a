//! Splits and compactions beside files that are lost on all nodes. No upkeep runs here unasked.

use super::*;
use crate::{load::Load, throttle::Pace};

impl Cluster {
    async fn listed(&self, shard: ShardId) -> Vec<Segment> {
        let catalog = &self.nodes[0].0.catalog;
        catalog.listed(&catalog.latest(), &self.table, shard).try_collect().await.unwrap()
    }

    /// Takes the only node's file away, and gives its contents.
    async fn lose(&self, segment: &Segment) -> Vec<u8> {
        let (replica, segments) = (segment.holders[0], vec![(segment.table, segment.id)]);
        let contents = fs::read(self.path(segment, replica)).unwrap();
        fs::remove_file(self.path(segment, replica)).unwrap();
        self.nodes[0].0.catalog.take_steps(vec![Step::Lose { shard: segment.shard, replica, segments }]).await.unwrap();
        contents
    }

    /// Deletes the rows at these positions of a loaded segment, which has `ids`.
    async fn delete(&self, loaded: &Segment, ids: &[i64], positions: impl Iterator<Item = usize>) -> Vec<Segment> {
        let (node, account, RowId { write, number }) = (&self.nodes[0], self.governor.account(), loaded.ids.first);
        let (keys, numbers): (Vec<_>, Vec<_>) = positions.map(|at| (ids[at], number as i64 + at as i64)).unzip();
        let hashes = key_hashes(&[Arc::new(Int64Array::from(keys))], numbers.len()).into_iter().map(|it| it as i64);
        let columns = [vec![write as i64; numbers.len()], numbers, hashes.collect()];
        let columns = columns.map(|values| Arc::new(Int64Array::from(values)) as ArrayRef).to_vec();
        let (intent, latest) = (node.0.catalog.begin_write().await.unwrap(), node.0.catalog.latest());
        let mut load = Load::new(node, &latest, &self.table, intent.id(), &account);
        let named = RecordBatch::try_new(schema_of([Type::BigInt; 3]), columns).unwrap();
        load.put(SegmentKind::Deletions, &named).await.unwrap();
        let written = load.finish().await.unwrap();
        let (segments, writes) = (written.segments.clone(), vec![(self.table.clone(), written)]);
        node.commit(&intent, latest.version(), writes, Vec::new()).await.unwrap();
        segments
    }

    async fn put_back(&self, segment: &Segment, contents: &[u8]) {
        let (catalog, replica) = (&self.nodes[0].0.catalog, segment.holders[0]);
        fs::write(self.path(segment, replica), contents).unwrap();
        let (latest, segments) = (catalog.latest(), vec![(segment.table, segment.id)]);
        let hold =
            |it: &Shard| Step::Hold { shard: it.id, replica, segments: segments.clone(), confirmed: latest.version() };
        catalog.take_steps(latest.shard_map().shards.iter().map(hold).collect()).await.unwrap();
    }

    async fn count_at(&self, snapshot: &Arc<catalog::Snapshot>) -> usize {
        let all = snapshot.shard_map().shards.iter().map(|shard| shard.id).collect();
        let (request, account) = (crate::piece::request_for(&[]).unwrap(), self.governor.account());
        let streams = self.nodes[0].scan(snapshot, self.table.id, request, all, 3, &account).await.unwrap().0;
        stream::select_all(streams).try_fold(0, async |rows, batch| Ok(rows + batch.num_rows())).await.unwrap()
    }

    async fn split_at(&self, at: Vec<u64>) {
        let catalog = &self.nodes[0].0.catalog;
        let shard = catalog.latest().shard_at(at[0]).id;
        catalog.take_steps(vec![Step::Cut { shard, at }]).await.unwrap();
        catalog.take_steps(vec![Step::Split(shard)]).await.unwrap();
    }

    /// Each shard has the rows with these ids that belong to it, and no others.
    async fn assert_shards_hold(&self, ids: &[i64]) {
        let latest = self.nodes[0].0.catalog.latest();
        let hashes = key_hashes(&[Arc::new(Int64Array::from(ids.to_vec()))], ids.len());
        for shard in &latest.shard_map().shards {
            let expected = ids.iter().zip(&hashes).filter(|(_, hash)| latest.shard_at(**hash).id == shard.id);
            assert!(self.ids(0, Some(vec![shard.id])).await.unwrap() == Vec::from_iter(expected.map(|(id, _)| *id)));
        }
        assert_eq!(self.ids(0, None).await.unwrap().len(), ids.len());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shard_is_split_although_files_are_lost_and_each_row_counts_once_when_they_are_back() {
    let cluster = Cluster::start(1, hashed()).await;
    let (node, account) = (&cluster.nodes[0], cluster.governor.account());
    let (catalog, table) = (&node.0.catalog, cluster.table.id);
    let (intent, mut written) = cluster.write(0, rows(0..50_000, 1)).await.unwrap();
    written.number_rows(&mut 0);
    let loaded = cluster.commit(0, (intent, written)).await.remove(0);

    // Every tenth row of that segment is deleted.
    let ids = cluster.ids(0, Some(vec![loaded.shard])).await.unwrap();
    let deleted = Int64Array::from_iter_values(ids.iter().copied().step_by(10));
    let vector = cluster.delete(&loaded, &ids, (0..ids.len()).step_by(10)).await.remove(0);
    let live = Vec::from_iter((0..50_000).filter(|id| deleted.values().binary_search(id).is_err()));

    let files = [(&loaded, cluster.lose(&loaded).await), (&vector, cluster.lose(&vector).await)];
    let at = |eighths: u64| loaded.hashes.0 + (loaded.hashes.1 - loaded.hashes.0) / 8 * eighths;
    cluster.split_at(vec![at(2), at(4)]).await;
    cluster.split_at(vec![at(6)]).await;
    let shards = [1, 3, 5, 7].map(|eighths| catalog.latest().shard_at(at(eighths)).id);
    for shard in shards {
        assert_eq!(cluster.ids(0, Some(vec![shard])).await.unwrap_err().state, SqlState::DATA_CORRUPTED);
    }
    assert_eq!(catalog.latest().rows(table), live.len() as u64);

    let replica = loaded.holders[0];
    for (segment, contents) in files {
        fs::write(cluster.path(segment, replica), contents).unwrap();
        let confirmed = catalog.latest().version();
        let hold = |shard| Step::Hold { shard, replica, segments: vec![(table, segment.id)], confirmed };
        catalog.take_steps(shards.map(hold).to_vec()).await.unwrap();
    }
    cluster.sweep().await;
    cluster.assert_shards_hold(&live).await;

    let (part, intent) = (cluster.listed(shards[1]).await.remove(0), catalog.begin_write().await.unwrap());
    let pieces = node.cut(&cluster.table, part, &[at(3)], intent.id()).await.unwrap();
    assert!(pieces.len() == 2 && at(2) <= pieces[0].hashes.0 && pieces[1].hashes.1 < at(4));

    // The count of rows, by which a backup is checked, stays exact while only some parts have been rewritten.
    node.compact(table, &mut vec![shards[0], shards[3]], &Default::default(), Pace::Full, &account).await.unwrap();
    assert_eq!(catalog.latest().rows(table), live.len() as u64);
    cluster.assert_shards_hold(&live).await;

    eventually(async || {
        node.compact(table, &mut Vec::new(), &Default::default(), Pace::Full, &account).await == Ok(false)
    })
    .await;
    cluster.assert_shards_hold(&live).await;
    assert_eq!(catalog.latest().rows(table), live.len() as u64);
    for shard in shards {
        assert!(cluster.listed(shard).await.iter().all(|segment| segment.part_of.is_none()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_small_segments_beside_one_that_is_lost_are_merged() {
    let cluster = Cluster::start(1, Distribution::Replicated).await;
    let lost = cluster.load(0, 0..10).await.remove(0);
    cluster.lose(&lost).await;
    for start in [10, 20, 30, 40] {
        let (intent, mut written) = cluster.write(0, rows(start..start + 10, 1)).await.unwrap();
        written.number_rows(&mut 0);
        cluster.commit(0, (intent, written)).await;
    }
    let account = cluster.governor.account();
    assert_eq!(
        cluster.nodes[0].compact(cluster.table.id, &mut Vec::new(), &Default::default(), Pace::Full, &account).await,
        Ok(true)
    );
    assert_eq!(cluster.listed(lost.shard).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parts_keep_their_rows_through_deletes_cuts_compactions_and_sweeps_and_for_older_snapshots() {
    let cluster = Cluster::start(1, hashed()).await;
    let (node, account) = (&cluster.nodes[0], cluster.governor.account());
    let (catalog, table) = (&node.0.catalog, cluster.table.id);
    let (intent, mut written) = cluster.write(0, rows(0..20_000, 1)).await.unwrap();
    written.number_rows(&mut 0);
    let loaded = cluster.commit(0, (intent, written)).await.remove(0);
    let ids = cluster.ids(0, Some(vec![loaded.shard])).await.unwrap();
    let at = |eighths: u64| loaded.hashes.0 + (loaded.hashes.1 - loaded.hashes.0) / 8 * eighths;
    let delete = async |round: usize| cluster.delete(&loaded, &ids, (round..ids.len()).step_by(20)).await;
    let live = |rounds: usize| {
        Vec::from_iter((0..20_000).filter(|id| !ids.binary_search(id).is_ok_and(|at| at % 20 < rounds)))
    };
    let mut pins = Vec::new();
    let mut check = async |rounds| {
        let live = live(rounds);
        cluster.sweep().await;
        cluster.assert_shards_hold(&live).await;
        pins.push((catalog.pin().await.unwrap(), live.len()));
        for (pin, rows) in &pins {
            assert_eq!((cluster.count_at(pin.snapshot()).await, pin.snapshot().rows(table)), (*rows, *rows as u64));
        }
    };
    let split_while_lost = async |shard, at| {
        let mut files = Vec::new();
        for segment in cluster.listed(shard).await {
            files.push((cluster.lose(&segment).await, segment));
        }
        cluster.split_at(at).await;
        cluster.sweep().await;
        for (contents, segment) in files {
            cluster.put_back(&segment, &contents).await;
        }
    };

    // More vectors than a window lists. The first part has no row but the one with the lowest hash.
    for round in 0..9 {
        delete(round).await;
    }
    check(9).await;
    split_while_lost(loaded.shard, vec![loaded.hashes.0 + 1, at(2), at(4)]).await;
    check(9).await;
    delete(9).await;
    check(10).await;

    // Some parts are rewritten, and the result is lost and split in its turn.
    let shard_at = |hash| catalog.latest().shard_at(hash).id;
    node.compact(table, &mut vec![shard_at(at(1)), shard_at(at(3))], &Default::default(), Pace::Full, &account)
        .await
        .unwrap();
    check(10).await;
    split_while_lost(shard_at(at(5)), vec![at(6)]).await;
    delete(10).await;
    check(11).await;

    // Parts that are back are cut like any segment.
    let shard = shard_at(at(2));
    let latest = catalog.take_steps(vec![Step::Cut { shard, at: vec![at(3)] }]).await.unwrap();
    assert_eq!(node.cut_segments(latest.shard(shard).unwrap(), &[at(3)], Pace::Full).await, Ok(true));
    catalog.take_steps(vec![Step::Split(shard)]).await.unwrap();
    assert_ne!(shard_at(at(2)), shard_at(at(3)));
    check(11).await;

    eventually(async || {
        node.compact(table, &mut Vec::new(), &Default::default(), Pace::Full, &account).await == Ok(false)
    })
    .await;
    check(11).await;
    assert_eq!(catalog.latest().size(table).correction_rows, 0);
}

/// A statement is also stopped when another user's needs its memory.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refused_commit_that_is_stopped_for_any_reason_can_never_take_effect() {
    let cluster = Cluster::start(1, hashed()).await;
    let (node, (intent, written)) = (&cluster.nodes[0], cluster.write(0, rows(0..10, 1)).await.unwrap());
    let unheld = written.segments.iter().map(|segment| Segment { holders: Vec::new(), ..segment.clone() }).collect();
    let stop = async || Error::new(SqlState::OUT_OF_MEMORY, "it must give way");
    let refused =
        node.commit_unless(&intent, cluster.all_started, Vec::new(), vec![Change::AddSegments(unheld)], None, stop);
    assert!(refused.await.is_err());
    // As a copy of the request would be, which arrives late and finds the holders back.
    let duplicate = vec![Change::ConfirmedAt(cluster.all_started), Change::AddSegments(written.segments)];
    assert_eq!(node.0.catalog.commit(&intent, duplicate).await.unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    cluster.assert_holds(0, 0..0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_scrub_reads_on_after_a_row_whose_key_has_the_hash_of_a_replicated_table() {
    let cluster = Cluster::start(1, hashed()).await;
    let key = (u64::from(cluster.table.id.0) ^ 0x9e37_79b9_7f4a_7c15 ^ 0x2545_f491_4f6c_dd1d) as i64;
    let (odd, home) = (cluster.load(0, key..key + 1).await.remove(0), catalog::Snapshot::home_hash(cluster.table.id));
    assert_eq!(odd.hashes, (home, home));
    let later = cluster.load(0, 0..1000).await.into_iter().find(|it| it.shard == odd.shard).unwrap();
    fs::write(cluster.path(&later, later.holders[0]), vec![0; later.bytes as usize]).unwrap();
    cluster.nodes[0].check_contents(&mut Default::default(), Pace::Full).await.unwrap();
    assert_eq!(Vec::from_iter(cluster.nodes[0].0.catalog.unheld_segments(odd.shard).map(|it| it.id)), [later.id]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_catalog_hears_of_damage_that_a_scan_finds_before_it_is_dropped() {
    let cluster = Cluster::start(3, hashed()).await;
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let reader = *segment.holders.iter().find(|replica| cluster.position(replica.node) == 0).unwrap();
    let asked = std::sync::Arc::new(tokio::sync::Notify::new());
    for other in &cluster.nodes[1..] {
        let asked = asked.clone();
        other.0.transport.serve(transport::Service::Shards, move |_, channel| {
            asked.notify_one();
            async move {
                let _open = channel;
                std::future::pending().await
            }
        });
    }
    fs::write(cluster.path(&segment, reader), vec![0; segment.bytes as usize]).unwrap();
    tokio::select! {
        _ = cluster.ids(0, None) => panic!("the fetch has ended"),
        () = asked.notified() => {}
    }
    eventually(async || !cluster.listed(segment.shard).await[0].holders.contains(&reader)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_catalog_hears_of_damage_that_a_scan_finds_while_the_other_holders_do_not_answer() {
    let cluster = Cluster::start(3, hashed()).await;
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let reader = *segment.holders.iter().find(|replica| cluster.position(replica.node) == 0).unwrap();
    for other in &cluster.nodes[1..] {
        other.0.transport.serve(transport::Service::Shards, |_, _| async {});
    }
    fs::write(cluster.path(&segment, reader), vec![0; segment.bytes as usize]).unwrap();
    assert_eq!(cluster.ids(0, None).await.unwrap_err().state, SqlState::NODE_UNAVAILABLE);
    eventually(async || !cluster.listed(segment.shard).await[0].holders.contains(&reader)).await;
}
