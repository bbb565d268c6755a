//! A write on several cores stores what one on a single core would.

use std::collections::BTreeMap;

use super::*;

const WORKERS: usize = 8;

impl Cluster {
    async fn write_side_by_side(&self, input: Batches, account: &Account) -> Result<(Intent, Written)> {
        let shards = &self.nodes[0];
        let (intent, pin) = (shards.0.catalog.begin_write().await?, shards.0.catalog.pin().await?);
        let written = shards
            .write_side_by_side(
                pin.snapshot(),
                &self.table,
                intent.id(),
                (input, crate::Origin::Query),
                account,
                WORKERS,
            )
            .await?;
        Ok((intent, written))
    }

    fn roomy_account(&self) -> Account {
        Governor::new(1 << 30, self._dir.path().join("roomy")).unwrap().account()
    }

    fn by_shard(&self, ids: &[i64]) -> BTreeMap<ShardId, Vec<i64>> {
        let (snapshot, mut shards) = (self.nodes[0].0.catalog.latest(), BTreeMap::<_, Vec<_>>::new());
        for (hash, &id) in hashes_of(ids).into_iter().zip(ids) {
            shards.entry(snapshot.shard_at(hash).id).or_default().push(id);
        }
        shards
    }

    async fn assert_stores(&self, input: Batches, ids: &[i64], account: &Account) {
        let write = self.write_side_by_side(input, account).await.unwrap();
        assert_eq!([write.1.rows, write.1.statistics.as_ref().unwrap().rows()], [ids.len() as u64; 2]);
        let (segments, expected) = (self.commit(0, write).await, self.by_shard(ids));
        assert_eq!(segments.len(), expected.len());
        for segment in segments {
            let (ids, (low, high)) = (&expected[&segment.shard], segment.hashes);
            assert!(self.ids(0, Some(vec![segment.shard])).await.unwrap() == *ids);
            assert!(hashes_of(ids).iter().all(|hash| (low..=high).contains(hash)));
            assert_eq!(self.nodes[0].0.catalog.latest().shard_at(high).id, segment.shard);
        }
        assert_eq!(account.used_bytes(), 0);
    }
}

fn hashes_of(ids: &[i64]) -> Vec<u64> {
    key_hashes(&[Arc::new(Int64Array::from(ids.to_vec()))], ids.len())
}

fn batches(ids: &[i64], rows_each: usize, note: impl Fn(i64) -> Option<String>) -> Batches {
    let batch = |ids: &[i64]| {
        let notes = StringArray::from_iter(ids.iter().map(|&id| note(id)));
        let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from(ids.to_vec())), Arc::new(notes)];
        Ok(RecordBatch::try_new(schema_of([Type::BigInt, Type::Text]), columns)?)
    };
    stream::iter(Vec::from_iter(ids.chunks(rows_each).map(batch))).boxed()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_shard_gets_one_segment_with_its_rows_in_order() {
    for (count, rows_each, note_bytes) in [(400_000, 7001, 8), (30_000, 300, 4000), (3, 1, 8)] {
        let (cluster, ids) = (Cluster::start(1, hashed()).await, Vec::from_iter(0..count));
        let input = batches(&ids, rows_each, |id| Some("x".repeat(id as usize % note_bytes)));
        cluster.assert_stores(input, &ids, &cluster.roomy_account()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_shard_whose_rows_are_rare_keeps_few_batches_alive() {
    let cluster = Cluster::start(1, hashed()).await;
    let mut shards = cluster.by_shard(&Vec::from_iter(0..600_000)).into_values();
    let (common, rare) = (shards.next().unwrap(), shards.next().unwrap());
    let ids = Vec::from_iter(common.chunks(499).zip(rare).flat_map(|(common, rare)| [common, &[rare]].concat()));
    let (account, peak_bytes) = (cluster.roomy_account(), Arc::new(AtomicUsize::new(0)));
    let (watched, peak) = (account.clone(), peak_bytes.clone());
    let input = batches(&ids, 500, |_| Some("x".repeat(1000)))
        .inspect(move |_| _ = peak.fetch_max(watched.used_bytes(), Relaxed));
    cluster.assert_stores(input.boxed(), &ids, &account).await;
    assert!(peak_bytes.load(Relaxed) < 1000 * ids.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn rows_keep_their_order_when_memory_runs_short_halfway() {
    let (cluster, ids) = (Cluster::start(1, hashed()).await, Vec::from_iter(0..400_000));
    let account = cluster.roomy_account();
    let mut taken = account.reservation();
    let input = batches(&ids, 5000, |id| Some(id.to_string())).enumerate().map(move |(at, batch)| {
        taken.resize(if at == 40 { 1 << 30 } else { 0 });
        batch
    });
    cluster.assert_stores(input.boxed(), &ids, &account).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_null_that_only_an_encoder_sees_fails_the_write() {
    let cluster = Cluster::start(1, hashed()).await;
    let input = batches(&Vec::from_iter(0..200_000), 5000, |id| (id != 70_000).then(String::new));
    let account = cluster.roomy_account();
    let error = cluster.write_side_by_side(input.chain(stream::pending()).boxed(), &account).await.err().unwrap();
    assert_eq!(error.state, SqlState::NOT_NULL_VIOLATION);
    eventually(async || account.used_bytes() == 0).await;
}
