//! A segment while it is being filled, and the division of rows among such segments. Loads and cuts share both.

use std::sync::Arc;

use arrow::{
    array::{AsArray, RecordBatch, UInt32Array},
    compute::take_record_batch,
    datatypes::Int64Type,
};
use catalog::{Segment, SegmentId, Snapshot};
use model::{
    Column, ColumnId, Distribution, Expr, Result, RowIds, SegmentKind, ShardId, Table, TableColumn, Type,
    hash::key_hashes, plan::Scan,
};
use storage::{Disk, Fingerprint, FinishedSegment, NewFile, SegmentWriter, row_ids};

pub(crate) struct Piece {
    pub writer: SegmentWriter,
    table: Arc<Table>,
    kind: SegmentKind,
    hashes: (u64, u64),
    ids: Option<RowIds>,
}

/// The rows of a batch that fall in one range of hashes.
pub(crate) struct Part {
    pub range: usize,
    /// The lowest and the highest.
    hashes: (u64, u64),
    rows: RecordBatch,
}

const NO_HASHES: (u64, u64) = (u64::MAX, 0);

impl Piece {
    pub fn new(disk: &Disk, table: &Arc<Table>, kind: SegmentKind) -> Self {
        let writer = SegmentWriter::new(disk.clone(), Arc::new(stored_as(table, kind)));
        Self { writer, table: table.clone(), kind, hashes: NO_HASHES, ids: None }
    }

    pub fn push(&mut self, Part { hashes, rows, .. }: Part) -> Result<()> {
        self.hashes = widen(self.hashes, hashes);
        let ids = match self.kind {
            SegmentKind::Loaded => None,
            SegmentKind::Compacted => RowIds::of(row_ids(&rows, self.table.columns.len())),
            SegmentKind::Deletions => RowIds::of(row_ids(&rows, 0)),
        };
        self.ids = self.ids.into_iter().chain(ids).reduce(RowIds::with);
        self.writer.push(&rows)
    }

    /// The segment has no holders yet. If it is `Loaded`, it has no ids either until `Written::number_rows`.
    pub fn finish(self, id: SegmentId, shard_at: impl Fn(u64) -> ShardId) -> Result<(Segment, NewFile)> {
        let Self { writer, table, kind, hashes, ids } = self;
        let FinishedSegment { file, rows, summary } = writer.finish()?;
        let Fingerprint { bytes, checksum } = file.fingerprint();
        let (table, shard, ids, holders) = (table.id, shard_at(hashes.0), ids.unwrap_or_default(), Vec::new());
        Ok((Segment { id, table, shard, hashes, kind, ids, rows, bytes, checksum, holders, summary }, file))
    }
}

/// The columns of a segment's file.
fn stored_as(table: &Table, kind: SegmentKind) -> Table {
    let bigint = |name: &str| TableColumn { name: name.into(), ty: Type::BigInt, not_null: true };
    let id = ["_row_write", "_row_number"].map(bigint);
    let columns = match kind {
        SegmentKind::Loaded => table.columns.clone(),
        SegmentKind::Compacted => [&table.columns[..], &id].concat(),
        SegmentKind::Deletions => [&id[..], &[bigint("_key_hash")]].concat(),
    };
    Table { columns, ..table.clone() }
}

/// A scan that delivers what a segment of this kind stores.
pub(crate) fn scan_for(table: &Table, kind: SegmentKind) -> (Scan, Vec<Column>) {
    let stored = stored_as(table, kind).columns.into_iter().zip(0..);
    let columns: Vec<_> = stored.map(|(column, id)| Column { id: ColumnId(id), ty: column.ty }).collect();
    let all = columns.iter().copied().enumerate().collect();
    (Scan { table: table.id, columns: all, filter: Expr::TRUE, shards: None }, columns)
}

/// `batch` begins with the table's columns.
pub(crate) fn row_hashes(table: &Table, batch: &RecordBatch) -> Vec<u64> {
    match &table.distribution {
        Distribution::Hashed(key) => {
            key_hashes(&Vec::from_iter(key.iter().map(|&position| batch.column(position).clone())), batch.num_rows())
        }
        Distribution::Replicated => vec![Snapshot::home_hash(table.id); batch.num_rows()],
    }
}

/// `batch` is for segments of this kind. `starts` begins with zero.
pub(crate) fn divide(table: &Table, kind: SegmentKind, batch: &RecordBatch, starts: &[u64]) -> Result<Vec<Part>> {
    let hashes = match kind {
        SegmentKind::Deletions => {
            batch.column(2).as_primitive::<Int64Type>().values().iter().map(|&hash| hash as u64).collect()
        }
        SegmentKind::Loaded | SegmentKind::Compacted => row_hashes(table, batch),
    };
    let mut ranges = vec![(Vec::new(), NO_HASHES); starts.len()];
    for (row, hash) in (0u32..).zip(hashes) {
        let (rows, seen) = &mut ranges[starts.partition_point(|&start| start <= hash) - 1];
        rows.push(row);
        *seen = widen(*seen, (hash, hash));
    }
    // Taking copies even when all rows are in one range, so that a slice does not keep its parent alive.
    let part =
        |(range, (rows, hashes))| Ok(Part { range, hashes, rows: take_record_batch(batch, &UInt32Array::from(rows))? });
    ranges.into_iter().enumerate().filter(|(_, (rows, _))| !rows.is_empty()).map(part).collect()
}

fn widen(one: (u64, u64), other: (u64, u64)) -> (u64, u64) {
    (one.0.min(other.0), one.1.max(other.1))
}

/// The start of every shard, and every cut, in order.
pub(crate) fn starts(snapshot: &Snapshot) -> Vec<u64> {
    let shards = snapshot.shard_map().shards.iter();
    shards.flat_map(|shard| [&shard.start].into_iter().chain(snapshot.cuts(shard.id))).copied().collect()
}
