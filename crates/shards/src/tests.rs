mod sparse_ids;

use std::{
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray},
    datatypes::Int64Type,
};
use catalog::{Catalog, Change, Config, Intent, Segment, Start, Step};
use futures::{StreamExt, TryStreamExt, stream};
use memory::{Account, Governor};
use model::{hash::key_hashes, *};
use tempfile::TempDir;
use transport::Transport;

use crate::{
    Shards, Written,
    place::{FileId, fingerprint},
};

mod commits;
mod copies;
mod damage;
mod drains;
mod losses;
mod no_majority;
mod parallel_loads;
mod replaced;
mod side_by_side;

const POOL_BYTES: usize = 8 << 20;

/// Only a test that has failed waits this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

struct Cluster {
    _dir: TempDir,
    nodes: Vec<Shards>,
    governor: Arc<Governor>,
    table: Arc<Table>,
    all_started: Version,
}

impl Cluster {
    /// With one table of an id and a text.
    async fn start(count: usize, distribution: Distribution) -> Self {
        let dir = testing::scratch_dir();
        let governor = Governor::new(POOL_BYTES, dir.path().join("spill")).unwrap();
        let mut nodes: Vec<Shards> = Vec::new();
        for at in 0..count {
            let transport = Transport::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
            let (address, name) = (transport.local_address(), format!("n{at}"));
            let catalog = Catalog::open(Config {
                dir: dir.path().join(&name).join("catalog"),
                segments_dir: None,
                transport: transport.clone(),
                start: nodes.first().map_or(Start::Init, |first| Start::Join(vec![first.0.transport.local_address()])),
                name: name.clone(),
                address,
                sql_address: address,
                domain: "here".into(),
                tickets: catalog::TicketLimits { short: 2, heavy: 1 },
            });
            let segments = dir.path().join(&name).join("segments");
            let workers = tokio::runtime::Handle::current();
            nodes.push(Shards::open(segments, catalog.await.unwrap(), transport, &governor, workers).await.unwrap());
        }
        let column = |name: &str, ty| TableColumn { name: name.into(), ty, not_null: true };
        let columns = vec![column("id", Type::BigInt), column("note", Type::Text)];
        let catalog = &nodes[0].0.catalog;
        let table =
            Table::new(catalog.reserve_table_id().await.unwrap(), model::FullName::public("t"), columns, distribution);
        let intent = catalog.begin_write().await.unwrap();
        nodes[0]
            .commit(&intent, model::Version(0), Vec::new(), vec![Change::CreateTable(table.clone().into())])
            .await
            .unwrap();
        let all_started = catalog.latest().version();
        Self { _dir: dir, nodes, governor, table: Arc::new(table), all_started }
    }

    async fn write(&self, node: usize, input: Batches) -> Result<(Intent, Written)> {
        let shards = &self.nodes[node];
        let intent = shards.0.catalog.begin_write().await?;
        let pin = shards.0.catalog.pin().await?;
        let written = shards.write(pin.snapshot(), &self.table, intent.id(), input, &self.governor.account()).await?;
        Ok((intent, decode(&encode(&written))?))
    }

    async fn commit(&self, node: usize, (intent, written): (Intent, Written)) -> Vec<Segment> {
        let segments = written.segments.clone();
        self.nodes[node]
            .commit(&intent, self.all_started, vec![(self.table.clone(), written)], Vec::new())
            .await
            .unwrap();
        segments
    }

    async fn load(&self, node: usize, ids: std::ops::Range<i64>) -> Vec<Segment> {
        self.commit(node, self.write(node, rows(ids, 1)).await.unwrap()).await
    }

    /// The ids in these shards, or in all, in the order in which they come.
    async fn ids(&self, node: usize, shards: Option<Vec<ShardId>>) -> Result<Vec<i64>> {
        self.ids_for(node, shards, &self.governor.account()).await
    }

    async fn ids_for(&self, node: usize, shards: Option<Vec<ShardId>>, account: &Account) -> Result<Vec<i64>> {
        let pin = self.nodes[node].0.catalog.pin().await?;
        let id = Column { id: ColumnId(0), ty: Type::BigInt };
        let all = pin.snapshot().shard_map().shards.iter().map(|shard| shard.id).collect();
        let request = crate::ScanRequest::new(&[(0, id)], &Expr::TRUE, &[id], Vec::new())?;
        let streams =
            self.nodes[node].scan(pin.snapshot(), self.table.id, request, shards.unwrap_or(all), 1, account).await?.0;
        let batches: Vec<_> = stream::iter(streams).flatten().try_collect().await?;
        Ok(batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec()).collect())
    }

    async fn assert_holds(&self, node: usize, expected: std::ops::Range<i64>) {
        let mut ids = self.ids(node, None).await.unwrap();
        ids.sort_unstable();
        assert!(ids == Vec::from_iter(expected));
    }

    fn position(&self, node: NodeId) -> usize {
        self.nodes.iter().position(|shards| shards.0.me == node).unwrap()
    }

    fn path(&self, segment: &Segment, replica: Replica) -> PathBuf {
        FileId::in_replica(segment, replica).path(&self.nodes[self.position(replica.node)].0.disk)
    }

    fn is_sound(&self, segment: &Segment, replica: Replica) -> bool {
        FileId::in_replica(segment, replica).read_fingerprint(&self.nodes[self.position(replica.node)].0.disk)
            == Ok(fingerprint(segment))
    }

    fn files(&self) -> usize {
        self.nodes.iter().map(|shards| shards.0.disk.files().unwrap().count()).sum()
    }

    async fn sweep(&self) {
        for shards in &self.nodes {
            shards.sweep().await.unwrap();
        }
    }
}

/// Each note has `words` random words of 16 bytes.
fn rows(ids: std::ops::Range<i64>, words: u64) -> Batches {
    let batch = move |start: i64| {
        let ids = start..ids.end.min(start + 500);
        let note = |id| (0..words).map(|word| format!("{:016x}", hash::remix(id as u64, word))).collect::<String>();
        let notes = StringArray::from_iter_values(ids.clone().map(note));
        let columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(ids)), Arc::new(notes)];
        Ok(RecordBatch::try_new(schema_of([Type::BigInt, Type::Text]), columns)?)
    };
    stream::iter(ids.step_by(500).map(batch)).boxed()
}

fn hashed() -> Distribution {
    Distribution::Hashed(vec![0])
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(GIVE_UP_AFTER, waiting).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_land_in_their_shard_in_order_on_three_disks_and_count_only_once_committed() {
    let cluster = Cluster::start(4, hashed()).await;
    let write = cluster.write(1, rows(0..30_000, 1)).await.unwrap();
    assert_eq!(write.1.rows, 30_000);
    cluster.sweep().await;
    cluster.assert_holds(2, 0..0).await;
    for segment in cluster.commit(1, write).await {
        assert_eq!(segment.holders.len(), 3);
        assert!(segment.holders.iter().all(|&replica| cluster.is_sound(&segment, replica)));
    }
    cluster.sweep().await;
    cluster.assert_holds(3, 0..30_000).await;

    let assignment = Assignment::new(cluster.nodes[0].0.catalog.latest().shard_map(), &[]).unwrap();
    let hashes = key_hashes(&[Arc::new(Int64Array::from_iter_values(0..30_000))], 30_000);
    for (position, &(shard, owner)) in assignment.shards().iter().enumerate() {
        let expected = (0..30_000).filter(|&id| assignment.position_of(hashes[id as usize]) == position);
        assert!(cluster.ids(cluster.position(owner), Some(vec![shard])).await.unwrap() == Vec::from_iter(expected));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_or_damaged_file_is_fetched_again_and_with_no_sound_copy_the_scan_fails() {
    let cluster = Cluster::start(3, hashed()).await;
    let segment = cluster.load(0, 0..1000).await.remove(0);
    let [first, second, third] = segment.holders[..] else { panic!() };
    let damage = |replica| fs::write(cluster.path(&segment, replica), vec![0; segment.bytes as usize]).unwrap();
    for (reader, other) in [(first, second), (first, third), (second, first)] {
        fs::remove_file(cluster.path(&segment, reader)).unwrap();
        damage(other);
        for replica in [reader, other] {
            cluster.assert_holds(cluster.position(replica.node), 0..1000).await;
            assert!(cluster.is_sound(&segment, replica));
        }
    }
    segment.holders.iter().copied().for_each(damage);
    assert_eq!(cluster.ids(0, None).await.unwrap_err().state, SqlState::DATA_CORRUPTED);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_needs_a_majority_of_the_replicas_and_names_only_those_that_have_it() {
    let cluster = Cluster::start(3, hashed()).await;
    let catalog = &cluster.nodes[0].0.catalog;
    let (intent, pin) = (catalog.begin_write().await.unwrap(), catalog.pin().await.unwrap());
    let account = cluster.governor.account();
    let write = || cluster.nodes[0].write(pin.snapshot(), &cluster.table, intent.id(), rows(0..1000, 1), &account);

    cluster.nodes[2].0.transport.close();
    for segment in write().await.unwrap().segments {
        assert_eq!(Vec::from_iter(segment.holders.iter().map(|replica| cluster.position(replica.node))), [0, 1]);
    }
    // The second node can be reached, but cannot make a file.
    let partial = cluster.nodes[1].0.disk.note_path("partial");
    fs::remove_dir_all(&partial).and_then(|()| fs::write(&partial, "")).unwrap();
    let error = write().await.unwrap_err();
    assert!([SqlState::IO_ERROR, SqlState::NODE_UNAVAILABLE].contains(&error.state), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_whose_shard_moved_before_its_commit_tops_up_the_new_replicas() {
    let cluster = Cluster::start(5, Distribution::Replicated).await;
    let write = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    let segment = write.1.segments[0].clone();
    let (catalog, shard) = (&cluster.nodes[0].0.catalog, segment.shard);
    let spare =
        cluster.nodes.iter().map(|shards| shards.0.me).filter(|&node| segment.holders.iter().all(|c| c.node != node));
    for (node, &old) in spare.zip(&segment.holders) {
        let replica = catalog.take_steps(vec![Step::Begin { shard, node }]).await.unwrap().incoming(shard)[0];
        catalog.take_steps(vec![Step::Complete { shard, replica }, Step::Drop { shard, replica: old }]).await.unwrap();
    }
    cluster.sweep().await;
    cluster.commit(0, write).await;
    let replicas = catalog.latest().shard(shard).unwrap().replicas.clone();
    assert_eq!(replicas.iter().filter(|replica| !segment.holders.contains(replica)).count(), 2);
    assert!(replicas.iter().all(|&replica| cluster.is_sound(&segment, replica)));
    cluster.assert_holds(4, 0..1000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_one_move_overtook_is_on_all_three_replicas_when_it_commits() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    let write = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    let segment = write.1.segments[0].clone();
    let (catalog, shard) = (&cluster.nodes[0].0.catalog, segment.shard);
    let mut nodes = cluster.nodes.iter().map(|shards| shards.0.me);
    let node = nodes.find(|&node| segment.holders.iter().all(|replica| replica.node != node)).unwrap();
    let replica = catalog.take_steps(vec![Step::Begin { shard, node }]).await.unwrap().incoming(shard)[0];
    catalog
        .take_steps(vec![Step::Complete { shard, replica }, Step::Drop { shard, replica: segment.holders[0] }])
        .await
        .unwrap();
    cluster.nodes[0]
        .commit(&write.0, Version(replica.generation - 1), vec![(cluster.table.clone(), write.1)], Vec::new())
        .await
        .unwrap();
    assert!(cluster.is_sound(&segment, replica));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_drops_no_replica_on_the_word_of_a_node_that_has_yet_to_look_for_its_files() {
    let cluster = Cluster::start(4, hashed()).await;
    let (catalog, [returned, leaving]) = (&cluster.nodes[0].0.catalog, [2, 3].map(|at| cluster.nodes[at].0.me));
    let on = |segment: &Segment, node| segment.holders.iter().copied().find(|holder| holder.node == node);
    let is_on_both = |segment: &Segment| on(segment, returned).and(on(segment, leaving)).is_some();
    let segment = cluster.load(0, 0..2000).await.into_iter().find(is_on_both).unwrap();
    let lost = on(&segment, returned).unwrap();
    fs::remove_file(cluster.path(&segment, lost)).unwrap();

    let (never, runtime) = (Duration::from_secs(3600), tokio::runtime::Handle::current());
    let policy = crate::Policy {
        lost_after: never,
        bytes_per_second: 1 << 30,
        scrub_every: never,
        inline_bytes: 0,
        wide_shards: None,
        narrow_rows: None,
        history: Duration::ZERO,
    };
    for at in [0, 1, 3] {
        cluster.nodes[at].start_keeping(policy, &runtime).await;
    }
    catalog.take_steps(vec![Step::Drain(leaving)]).await.unwrap();
    let nodes = || Vec::from_iter(catalog.latest().shard(segment.shard).unwrap().replicas.iter().map(|it| it.node));
    eventually(async || nodes().iter().filter(|&&node| node != leaving).count() == 3).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(nodes().contains(&leaving), "only two copies are left");

    cluster.nodes[2].start_keeping(policy, &runtime).await;
    eventually(async || !nodes().contains(&leaving)).await;
    assert!(cluster.is_sound(&segment, lost));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_was_given_up_stays_failed_when_its_duplicate_arrives() {
    let cluster = Cluster::start(4, Distribution::Replicated).await;
    let (intent, mut written) = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    let (catalog, segment) = (&cluster.nodes[0].0.catalog, &mut written.segments[0]);
    let (shard, mut nodes) = (segment.shard, cluster.nodes.iter().map(|shards| shards.0.me));
    let node = nodes.find(|&node| segment.holders.iter().all(|replica| replica.node != node)).unwrap();
    let replica = catalog.take_steps(vec![Step::Begin { shard, node }]).await.unwrap().incoming(shard)[0];
    // One holder does not count yet, and no top-up finds the file.
    segment.holders.iter().for_each(|&holder| fs::remove_file(cluster.path(segment, holder)).unwrap());
    segment.holders = vec![segment.holders[0], replica];
    let duplicate =
        vec![Change::ConfirmedAt(catalog.latest().version()), Change::AddSegments(written.segments.clone())];
    let failed =
        cluster.nodes[0].commit(&intent, cluster.all_started, vec![(cluster.table.clone(), written)], Vec::new()).await;
    assert_eq!(failed.unwrap_err().state, SqlState::SERIALIZATION_FAILURE);

    catalog.take_steps(vec![Step::Complete { shard, replica }]).await.unwrap();
    assert!(catalog.commit(&intent, duplicate).await.is_err());
    cluster.assert_holds(1, 0..0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn giving_up_reports_a_duplicate_that_got_through_and_without_a_majority_claims_nothing() {
    let cluster = Cluster::start(3, hashed()).await;
    let (catalog, reason) = (&cluster.nodes[0].0.catalog, catalog::concurrent_update);
    let (intent, written) = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    let changes = vec![Change::ConfirmedAt(catalog.latest().version()), Change::AddSegments(written.segments)];
    let version = catalog.commit(&intent, changes).await.unwrap();
    assert_eq!(catalog.give_up(&intent, reason()).await, Ok(version));

    let intent = catalog.begin_write().await.unwrap();
    eventually(async || catalog.latest().voters().len() == 3).await;
    cluster.nodes[1..].iter().for_each(|shards| shards.0.transport.close());
    assert_eq!(catalog.give_up(&intent, reason()).await.unwrap_err().state, SqlState::COMPLETION_UNKNOWN);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_holders_cut_a_segment_into_the_same_bytes_even_one_whose_file_is_damaged() {
    let cluster = Cluster::start(3, hashed()).await;
    // Wide enough for the pieces to outgrow their shared buffer.
    let segment = cluster.commit(0, cluster.write(0, rows(0..150_000, 64)).await.unwrap()).await.remove(0);
    fs::write(cluster.path(&segment, segment.holders[1]), vec![0; segment.bytes as usize]).unwrap();
    let (low, high) = segment.hashes;
    let cuts = [1, 2, 3].map(|quarter| low + (high - low) / 4 * quarter);
    let intent = cluster.nodes[0].0.catalog.begin_write().await.unwrap();
    let pieces = cluster.nodes[0].cut(&cluster.table, segment.clone(), &cuts, intent.id()).await.unwrap();
    assert_eq!((pieces.len(), pieces.iter().map(|piece| piece.rows).sum()), (4, segment.rows));
    for piece in pieces {
        assert!(!piece.straddles(&cuts) && piece.holders == segment.holders);
        assert!(piece.holders.iter().all(|&replica| cluster.is_sound(&piece, replica)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_gets_a_replicated_table_unasked() {
    let cluster = Cluster::start(5, Distribution::Replicated).await;
    cluster.load(3, 0..100).await;
    cluster.load(4, 100..200).await;
    eventually(async || cluster.files() == 2 * 5).await;
    cluster.sweep().await;
    assert_eq!(cluster.files(), 2 * 5);
    for node in 0..5 {
        cluster.assert_holds(node, 0..200).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_go_once_their_write_is_aborted_or_no_snapshot_sees_them() {
    let cluster = Cluster::start(1, hashed()).await;
    let kept = cluster.load(0, 0..1000).await.len();
    let catalog = &cluster.nodes[0].0.catalog;
    let old = catalog.pin().await.unwrap();
    let intent = catalog.begin_write().await.unwrap();
    cluster.nodes[0]
        .commit(&intent, model::Version(0), Vec::new(), vec![Change::Truncate(cluster.table.id)])
        .await
        .unwrap();
    drop(cluster.write(0, rows(0..1000, 1)).await.unwrap());
    assert_eq!(cluster.files(), 2 * kept);

    let swept_to = async |files| {
        cluster.sweep().await;
        assert!(cluster.files() >= files);
        cluster.files() == files
    };
    eventually(async || swept_to(kept).await).await;
    drop(old);
    eventually(async || swept_to(0).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_null_in_a_not_null_column_fails_the_write() {
    let cluster = Cluster::start(1, hashed()).await;
    let columns = vec![Value::to_array(Type::BigInt, [&Value::Int(1)]), Value::to_array(Type::Text, [&Value::Null])];
    let bad = RecordBatch::try_new(schema_of([Type::BigInt, Type::Text]), columns).unwrap();
    let error = cluster.write(0, rows(0..100_000, 1).chain(stream::iter([Ok(bad)])).boxed()).await.err().unwrap();
    assert_eq!(error.state, SqlState::NOT_NULL_VIOLATION);
    assert!(error.message.contains("\"note\""));
    assert_eq!(fs::read_dir(cluster.nodes[0].0.disk.path("partial", "")).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_of_wide_rows_many_times_the_pool_stays_within_it() {
    let cluster = Cluster::start(3, hashed()).await;
    let (governor, peak_bytes) = (cluster.governor.clone(), Arc::new(AtomicUsize::new(0)));
    let peak = peak_bytes.clone();
    let input = rows(0..60_000, 64).inspect(move |_| _ = peak.fetch_max(governor.used_bytes(), Relaxed));
    let write = cluster.write(0, input.boxed()).await.unwrap();
    assert!(write.1.segments.iter().map(|segment| segment.bytes).sum::<u64>() > 3 * POOL_BYTES as u64);
    assert!((POOL_BYTES / 2..=POOL_BYTES).contains(&peak_bytes.load(Relaxed)));
    cluster.commit(0, write).await;
    cluster.assert_holds(1, 0..60_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_loads_through_different_nodes_add_up_to_one_new_publication() {
    let cluster = Cluster::start(3, hashed()).await;
    let published = async || {
        let pin = cluster.nodes[2].0.catalog.pin().await.unwrap();
        let stats = cluster.nodes[2].table_stats(pin.snapshot(), cluster.table.id);
        (stats.rows, stats.columns.first().map(|id| (id.distinct, id.range.clone().unwrap().1)))
    };
    assert_eq!(published().await, (0, None));
    cluster.load(0, 0..10_000).await;
    eventually(async || published().await == (10_000, Some((10_000.0, Value::Int(9999))))).await;

    cluster.load(1, 10_000..10_400).await;
    cluster.load(2, 10_400..10_800).await;
    assert_eq!(published().await, (10_800, Some((10_800.0, Value::Int(9999)))));
    cluster.load(0, 10_800..11_200).await;
    eventually(async || published().await == (11_200, Some((11_200.0, Value::Int(11_199))))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loads_that_end_together_are_published_together() {
    let cluster = Cluster::start(1, hashed()).await;
    let (keeper, table) = (&cluster.nodes[0], cluster.table.id);
    let before = keeper.0.catalog.latest().version();
    let mut reports = Vec::new();
    for part in 0..20 {
        let mut report = statistics::Collector::new([Type::BigInt, Type::Text], part as u64);
        report.add(&rows(part * 500..(part + 1) * 500, 1).try_next().await.unwrap().unwrap()).unwrap();
        reports.push(keeper.keep_statistics(table, before, report));
    }
    futures::future::try_join_all(reports).await.unwrap();
    let latest = keeper.0.catalog.latest();
    assert_eq!(decode::<statistics::Collector>(&latest.stats(table).unwrap()).unwrap().rows(), 10_000);
    assert!(latest.version().0 - before.0 <= 3, "{} versions", latest.version().0 - before.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_sweep_goes_on_past_files_that_it_cannot_delete() {
    let cluster = Cluster::start(1, hashed()).await;
    let (intent, written) = cluster.write(0, rows(0..1000, 1)).await.unwrap();
    let folder = cluster.path(&written.segments[0], written.segments[0].holders[0]).with_file_name("");
    (0..50).for_each(|number| fs::create_dir(folder.join(format!("{}-1-{number:x}.parquet", intent.id()))).unwrap());
    drop(intent);
    eventually(async || cluster.nodes[0].sweep().await.is_err()).await;
    assert_eq!(cluster.files(), 50);
}
