//! A segment while it is being filled, and the division of rows among such segments. Loads and cuts share both.

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanArray, RecordBatch, UInt32Array},
    compute::filter_record_batch,
    datatypes::Int64Type,
};
use catalog::{Segment, SegmentId, Snapshot};
use model::{
    Column, ColumnId, Distribution, Expr, Result, RowIds, SegmentKind, ShardId, Table, TableColumn, Type,
    hash::{key_hashes, range_of},
};
use storage::{Disk, EncodedGroup, Fingerprint, FinishedSegment, NewFile, ScanRequest, SegmentWriter, row_ids};

/// What one write brought is usually close together in time, and far from what a write beside it brought. So a row
/// group ends with a write of this many rows, or its bounds would rule nothing out. Fewer are not worth a group.
const LARGE_WRITE_ROWS: usize = storage::LEAST_GROUP_ROWS;

pub(crate) struct Piece {
    pub writer: SegmentWriter,
    table: Arc<Table>,
    kind: SegmentKind,
    hashes: (u64, u64),
    ids: Option<RowIds>,
    /// The write that the last stored id belongs to, and how many rows in a run it has had.
    last_write: (i64, usize),
}

/// The rows of a batch that fall in one range of hashes.
pub(crate) struct Part<Rows = RecordBatch> {
    pub range: usize,
    /// No row has a lower one than the first, or a higher one than the second.
    pub hashes: (u64, u64),
    pub rows: Rows,
}

impl Part<Vec<u32>> {
    /// The result keeps little more alive than its own rows. `batch` may be a slice of a larger one.
    pub fn copy(self, batch: &RecordBatch) -> Result<Part> {
        let Self { range, hashes, rows } = self;
        let is_compact = || memory::buffers_bytes(batch.columns()) <= memory::batch_bytes(batch) / 2 * 3;
        if rows.len() == batch.num_rows() && is_compact() {
            return Ok(Part { range, hashes, rows: batch.clone() });
        }
        let rows = UInt32Array::from(rows);
        let columns = batch.columns().iter().map(|column| model::take(column, &rows)).collect::<Result<_>>()?;
        Ok(Part { range, hashes, rows: model::form::batch(batch.schema_ref(), columns, rows.len())? })
    }

    /// Keeps the first `count` rows, and gives the others. Both keep the bounds of the whole.
    pub fn split_off(&mut self, count: usize) -> Option<Self> {
        (count < self.rows.len()).then(|| Self { rows: self.rows.split_off(count), ..*self })
    }
}

pub(crate) const NO_HASHES: (u64, u64) = (u64::MAX, 0);

impl Piece {
    pub fn new(disk: &Disk, table: &Arc<Table>, kind: SegmentKind) -> Self {
        let writer = SegmentWriter::new(disk.clone(), Arc::new(stored_as(table, kind)));
        Self { writer, table: table.clone(), kind, hashes: NO_HASHES, ids: None, last_write: (0, 0) }
    }

    pub fn push(&mut self, Part { hashes, rows, .. }: Part) -> Result<()> {
        self.hashes = widen(self.hashes, hashes);
        let ids = match self.kind {
            SegmentKind::Loaded => None,
            SegmentKind::Compacted => RowIds::of(row_ids(&rows, self.table.columns.len())),
            SegmentKind::Deletions => RowIds::of(row_ids(&rows, 0)),
        };
        self.ids = self.ids.into_iter().chain(ids).reduce(RowIds::with);
        if self.kind == SegmentKind::Compacted { self.push_by_write(&rows) } else { self.writer.push(&rows) }
    }

    /// Takes a row group of new rows, with their lowest and highest hashes.
    pub fn append(&mut self, group: EncodedGroup, hashes: (u64, u64)) -> Result<()> {
        self.hashes = widen(self.hashes, hashes);
        self.writer.append(group)
    }

    /// Call it once `writer` has been given all rows of this segment.
    pub fn note_rows_of(&mut self, segment: &Segment) {
        self.hashes = widen(self.hashes, segment.hashes);
        self.ids = Some(self.ids.map_or(segment.ids, |ids| ids.with(segment.ids)));
    }

    fn push_by_write(&mut self, rows: &RecordBatch) -> Result<()> {
        let writes = rows.column(self.table.columns.len()).as_primitive::<Int64Type>().values();
        let (mut pushed, mut seen) = (0, 0);
        for run in writes.chunk_by(|one, other| one == other) {
            if run[0] != self.last_write.0 {
                if self.last_write.1 >= LARGE_WRITE_ROWS {
                    self.writer.push(&rows.slice(pushed, seen - pushed))?;
                    self.writer.offer_to_end_group()?;
                    pushed = seen;
                }
                self.last_write = (run[0], 0);
            }
            self.last_write.1 += run.len();
            seen += run.len();
        }
        self.writer.push(&rows.slice(pushed, seen - pushed))
    }

    /// The segment has no holders yet. If it is `Loaded`, it has no ids either until `Written::number_rows`.
    pub fn finish(self, id: SegmentId, shard_at: impl Fn(u64) -> ShardId) -> Result<(Segment, NewFile)> {
        let Self { writer, table, kind, hashes, ids, .. } = self;
        let FinishedSegment { file, rows, summary } = writer.finish()?;
        let Fingerprint { bytes, checksum } = file.fingerprint();
        let (table, shard, ids, holders) = (table.id, shard_at(hashes.0), ids.unwrap_or_default(), Vec::new());
        Ok((
            Segment { id, table, shard, hashes, part_of: None, kind, ids, rows, bytes, checksum, holders, summary },
            file,
        ))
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

/// The columns that a segment of this kind stores, each with its position.
pub(crate) fn stored_columns(table: &Table, kind: SegmentKind) -> Vec<(usize, Column)> {
    let stored = stored_as(table, kind).columns.into_iter().zip(0..);
    stored.map(|(column, id)| Column { id: ColumnId(id), ty: column.ty }).enumerate().collect()
}

/// Asks for these columns of every row.
pub(crate) fn request_for(columns: &[(usize, Column)]) -> Result<ScanRequest> {
    let delivered: Vec<_> = columns.iter().map(|&(_, column)| column).collect();
    ScanRequest::new(columns, &Expr::TRUE, &delivered, Vec::new())
}

/// The table with only its first `used_columns`, or as many as its key needs. A segment need not store the NULLs after
/// them, and a column that was added at no cost should not cost a value for each row when the rows are rewritten.
pub(crate) fn narrowed(table: &Table, used_columns: usize) -> Table {
    let key = if let Distribution::Hashed(key) = &table.distribution { &key[..] } else { &[] };
    // A column with a missing value would read as that.
    let needed = key.iter().chain(table.properties.missing_values.keys());
    let width = needed.map(|position| position + 1).fold(used_columns.max(1), usize::max);
    Table { columns: table.columns.iter().take(width).cloned().collect(), ..table.clone() }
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
pub(crate) fn divide(table: &Table, kind: SegmentKind, batch: &RecordBatch, starts: &[u64]) -> Vec<Part<Vec<u32>>> {
    let hashes = match kind {
        SegmentKind::Deletions if table.distribution != Distribution::Replicated => {
            batch.column(2).as_primitive::<Int64Type>().values().iter().map(|&hash| hash as u64).collect()
        }
        SegmentKind::Loaded | SegmentKind::Compacted | SegmentKind::Deletions => row_hashes(table, batch),
    };
    // A node has a few of thousands of ranges. This has each one's position in `parts`, counted from one.
    let (mut parts, mut part_of) = (Vec::<Part<Vec<u32>>>::new(), vec![0_u32; starts.len()]);
    for (row, hash) in (0u32..).zip(hashes) {
        let range = range_with(hash, starts);
        if part_of[range] == 0 {
            parts.push(Part { range, hashes: NO_HASHES, rows: Vec::new() });
            part_of[range] = parts.len() as u32;
        }
        let part = &mut parts[part_of[range] as usize - 1];
        part.rows.push(row);
        part.hashes = widen(part.hashes, (hash, hash));
    }
    parts.sort_unstable_by_key(|part| part.range);
    parts
}

/// The ranges are mostly of one size, so the first guess is mostly right.
pub(crate) fn range_with(hash: u64, starts: &[u64]) -> usize {
    let guess = range_of(hash, starts.len());
    match starts[guess] <= hash && starts.get(guess + 1).is_none_or(|&next| hash < next) {
        true => guess,
        false => starts.partition_point(|&start| start <= hash) - 1,
    }
}

/// The rows of a deletion vector whose key hashes are in this range.
pub(crate) fn deletions_within(batch: &RecordBatch, (low, high): (u64, u64)) -> Result<RecordBatch> {
    let hashes = batch.column(2).as_primitive::<Int64Type>();
    Ok(filter_record_batch(batch, &BooleanArray::from_unary(hashes, |hash| (low..=high).contains(&(hash as u64))))?)
}

pub(crate) fn widen(one: (u64, u64), other: (u64, u64)) -> (u64, u64) {
    (one.0.min(other.0), one.1.max(other.1))
}

/// The start of every shard, and every cut, in order.
pub(crate) fn starts(snapshot: &Snapshot) -> Vec<u64> {
    let shards = snapshot.shard_map().shards.iter();
    shards.flat_map(|shard| [&shard.start].into_iter().chain(snapshot.cuts(shard.id))).copied().collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};
    use model::{FullName, TableId, schema_of};

    use super::*;

    /// A writer has no file until its first row group ends.
    fn ends_a_group(rows_of_writes: &[usize]) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let column = TableColumn { name: "day".into(), ty: Type::BigInt, not_null: true };
        let table = Arc::new(Table::new(TableId(1), FullName::public("t"), vec![column], Distribution::Replicated));
        let mut piece = Piece::new(&Disk::open(dir.path().into()).unwrap(), &table, SegmentKind::Compacted);
        let writes: Vec<_> = rows_of_writes.iter().zip(1..).flat_map(|(&rows, write)| vec![write; rows]).collect();
        for writes in writes.chunks(700) {
            let columns = vec![Arc::new(Int64Array::from(writes.to_vec())) as ArrayRef; 3];
            let rows = RecordBatch::try_new(schema_of([Type::BigInt; 3]), columns).unwrap();
            piece.push(Part { range: 0, hashes: (0, 0), rows }).unwrap();
        }
        piece.writer.has_file()
    }

    #[test]
    fn a_merge_keeps_large_writes_in_row_groups_of_their_own_and_joins_small_ones() {
        assert!(ends_a_group(&[1500, 1]) && ends_a_group(&[1400, 1500]));
        assert!(!ends_a_group(&[500; 10]) && !ends_a_group(&[5000]));
    }
}
