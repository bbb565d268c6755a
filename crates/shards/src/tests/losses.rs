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
    let hashes = key_hashes(&[Arc::new(deleted.clone())], deleted.len()).into_iter().map(|hash| hash as i64);
    let RowId { write, number } = loaded.ids.first;
    let numbers = (number as i64..).step_by(10).take(deleted.len());
    let columns = [vec![write as i64; deleted.len()], numbers.collect(), hashes.collect()];
    let columns = columns.map(|values| Arc::new(Int64Array::from(values)) as ArrayRef).to_vec();
    let (intent, latest) = (catalog.begin_write().await.unwrap(), catalog.latest());
    let mut load = Load::new(node, &latest, &cluster.table, intent.id(), &account);
    let named = RecordBatch::try_new(schema_of([Type::BigInt; 3]), columns).unwrap();
    load.put(SegmentKind::Deletions, &named).await.unwrap();
    let vector = cluster.commit(0, (intent, load.finish().await.unwrap())).await.remove(0);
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
    node.compact(table, &mut vec![shards[0], shards[3]], Pace::Full, &account).await.unwrap();
    assert_eq!(catalog.latest().rows(table), live.len() as u64);
    cluster.assert_shards_hold(&live).await;

    eventually(async || node.compact(table, &mut Vec::new(), Pace::Full, &account).await == Ok(false)).await;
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
    assert_eq!(cluster.nodes[0].compact(cluster.table.id, &mut Vec::new(), Pace::Full, &account).await, Ok(true));
    assert_eq!(cluster.listed(lost.shard).await.len(), 2);
}
