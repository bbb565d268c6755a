//! Rows whose ids lie far apart, as those of many small inserts do once they are merged.

use super::*;
use crate::{load::Load, throttle::Pace};

const ROWS: i64 = 600_000;

/// The rows' ids alone would take 22 MiB as one set.
const MOST_BYTES: usize = 8 << 20;

/// Each row comes from a write of its own.
fn stored(kind: SegmentKind, ids: &[i64], hash: u64) -> RecordBatch {
    let each = |value: &dyn Fn(i64) -> i64| Arc::new(Int64Array::from_iter_values(ids.iter().map(|&id| value(id))));
    let (write, number): (ArrayRef, ArrayRef) = (each(&|id| id + (1 << 40)), each(&|_| 0));
    let columns: Vec<ArrayRef> = match kind {
        SegmentKind::Deletions => vec![write, number, each(&|_| hash as i64)],
        _ => vec![each(&|id| id), Arc::new(StringArray::from(vec![""; ids.len()])), write, number],
    };
    RecordBatch::try_from_iter(columns.into_iter().map(|column| ("", column))).unwrap()
}

async fn add(cluster: &Cluster, kind: SegmentKind, ids: &[i64], hash: u64) -> Segment {
    let node = &cluster.nodes[0];
    let (intent, pin) = (node.0.catalog.begin_write().await.unwrap(), node.0.catalog.pin().await.unwrap());
    let mut load = Load::new(node, pin.snapshot(), &cluster.table, intent.id(), &cluster.governor.account());
    for ids in ids.chunks(BATCH_ROWS) {
        load.put(kind, &stored(kind, ids, hash)).await.unwrap();
    }
    let writes = vec![(cluster.table.clone(), load.finish().await.unwrap())];
    let first = writes[0].1.segments[0].clone();
    node.commit(&intent, pin.snapshot().version(), writes, Vec::new()).await.unwrap();
    first
}

async fn are_read_and_compacted_in_little_memory(vectors: usize) {
    let cluster = Cluster::start(1, Distribution::Replicated).await;
    let (node, table) = (&cluster.nodes[0], &cluster.table);
    let hash = add(&cluster, SegmentKind::Compacted, &Vec::from_iter(0..ROWS), 0).await.hashes.0;
    // Too few of these are deleted for a rewrite, so their ids must stay in the vectors.
    add(&cluster, SegmentKind::Compacted, &Vec::from_iter(ROWS..2 * ROWS), 0).await;
    let is_deleted = |id: &i64| (id % 10 == 0) != (*id < ROWS);
    let (deleted, live): (Vec<_>, Vec<_>) = (0..2 * ROWS).partition(is_deleted);
    for ids in deleted.chunks(deleted.len() / vectors) {
        add(&cluster, SegmentKind::Deletions, ids, hash).await;
    }

    let assert_reads = async || {
        let account = cluster.governor.account();
        let mut ids = cluster.ids_for(0, None, &account).await.unwrap();
        ids.sort_unstable();
        assert!(ids == live);
        assert!(account.peak_bytes() < MOST_BYTES, "a scan took {}", account.peak_bytes());
    };
    assert_reads().await;
    let account = cluster.governor.account();
    // The node's own compaction may get there first.
    eventually(async || {
        node.compact(table.id, &mut Vec::new(), &Default::default(), Pace::Full, &account).await == Ok(false)
    })
    .await;
    assert!(account.peak_bytes() < 2 * MOST_BYTES, "a compaction took {}", account.peak_bytes());
    assert_reads().await;
    let latest = node.0.catalog.latest();
    let listed = node.0.catalog.listed(&latest, table, latest.home_shard(table.id).id);
    let named = listed.try_fold(0, async |rows, segment| Ok(rows - segment.net_rows().min(0))).await;
    assert_eq!(named, Ok(ROWS / 10));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_one_vector() {
    are_read_and_compacted_in_little_memory(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_more_vectors_than_a_window_lists() {
    are_read_and_compacted_in_little_memory(10).await;
}
