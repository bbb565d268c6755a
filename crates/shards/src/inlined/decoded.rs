//! A shard's inlined rows as a few batches. A scan decodes only the commits since the last scan.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    compute::concat_batches,
};
use catalog::{Inlined, KeyRows, Wanted};
use memory::{Account, Cache};
use model::{BATCH_BYTES, BATCH_ROWS, Result, RowId, Table, TableId, Type, Version, schema_of};
use storage::RowDecoder;

use crate::Shards;

/// The share of the pool that keeps decoded rows.
const CACHE_ONE_IN: usize = 16;

/// The share of that for the rows of one table in one shard. Any more are decoded by each scan, a page at a time.
const SHARD_ONE_IN: usize = 8;

/// No value takes more in an array, beside the bytes that it is stored in.
const VALUE_BYTES: usize = 16;

/// A batch of fewer rows costs more to filter than to copy, so it is always joined with the next.
const TINY_ROWS: usize = 128;

pub(super) struct DecodedCache {
    entries: Cache<Key, Arc<Decoded>>,
    shard_bytes: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    table: TableId,
    hashes: (u64, u64),
    types: Vec<Type>,
    /// Only for snapshots from before the last flush, so that the usual entry takes the place of its predecessor.
    after: Option<Version>,
}

/// What the commits after one version and through another did within a range of key hashes.
#[derive(Clone, Default)]
pub(super) struct Decoded {
    after: Version,
    through: Version,
    /// In the order of the ids, each with the version that deleted it.
    pub deleted: Arc<Vec<(RowId, Version)>>,
    pub rows: Vec<Rows>,
    /// `rows` lacks those of later versions.
    pub rows_through: Version,
}

/// Rows in the order of their commits. They have the table's columns, and then their ids.
#[derive(Clone)]
pub(super) struct Rows {
    pub batch: RecordBatch,
    versions: Arc<[Version]>,
    bytes: usize,
}

impl DecodedCache {
    pub fn new(pool_bytes: usize, account: &Account) -> Self {
        let bytes = pool_bytes / CACHE_ONE_IN;
        Self { entries: Cache::new(bytes, account), shard_bytes: bytes / SHARD_ONE_IN }
    }
}

impl Rows {
    fn new(batch: RecordBatch, versions: Vec<Version>) -> Self {
        Self { bytes: batch.get_array_memory_size() + size_of_val(&versions[..]), batch, versions: versions.into() }
    }

    pub fn committed_by(&self, version: Version) -> RecordBatch {
        match self.versions.partition_point(|&made| made <= version) {
            all if all == self.versions.len() => self.batch.clone(),
            some => self.batch.slice(0, some),
        }
    }
}

/// In batches of a bounded size.
pub(super) fn decode<'a>(
    table: &'a Table,
    commits: impl IntoIterator<Item = (Version, &'a Inlined), IntoIter: Send + 'a>,
) -> Box<dyn Iterator<Item = Result<Rows>> + Send + 'a> {
    let runs = |(version, inlined): (Version, &'a Inlined)| inlined.rows.iter().map(move |run| (version, inlined, run));
    let (mut runs, types) = (commits.into_iter().flat_map(runs).peekable(), || table.columns.iter().map(|it| it.ty));
    Box::new(std::iter::from_fn(move || {
        runs.peek()?;
        let mut next_batch = || {
            let (mut decoder, mut bytes) = (RowDecoder::new(types()), 0);
            let (mut versions, mut writes, mut numbers) = (Vec::new(), Vec::new(), Vec::new());
            while bytes < BATCH_BYTES / 2
                && versions.len() < BATCH_ROWS / 2
                && let Some((version, inlined, KeyRows { first, count, columns, values, .. })) = runs.next()
            {
                let count = *count as usize;
                decoder.push(values, count, *columns as usize)?;
                versions.resize(versions.len() + count, version);
                writes.resize(versions.len(), inlined.write as i64);
                numbers.extend((*first as i64..).take(count));
                bytes += values.len() + count * table.columns.len() * VALUE_BYTES;
            }
            let mut columns = decoder.finish()?;
            columns.extend([writes, numbers].map(|half| Arc::new(Int64Array::from(half)) as ArrayRef));
            Ok(Rows::new(RecordBatch::try_new(schema_of(types().chain([Type::BigInt; 2])), columns)?, versions))
        };
        Some(memory::check().and_then(|()| next_batch()))
    }))
}

impl Shards {
    /// It may have later commits than were wanted too.
    pub(super) async fn decoded(&self, table: &Table, wanted: Wanted) -> Result<Arc<Decoded>> {
        let (DecodedCache { entries, shard_bytes }, after) = (&self.0.inlining.decoded, wanted.after);
        let types = table.columns.iter().map(|column| column.ty).collect();
        let mut key = Key { table: table.id, hashes: wanted.hashes, types, after: None };
        let mut known = entries.get(key.clone());
        if known.as_ref().is_some_and(|known| known.after > after) {
            key.after = Some(after);
            known = entries.get(key.clone());
        }
        let mut decoded = match known.filter(|known| known.after == after) {
            Some(known) if known.through >= wanted.through => return Ok(known),
            Some(known) => Decoded::clone(&known),
            None => Decoded { after, through: after, rows_through: after, ..Decoded::default() },
        };
        while decoded.through < wanted.through {
            let page = self.0.catalog.inlined(Wanted { after: decoded.through, ..wanted }).await?;
            let commits = Vec::from_iter(page.commits.iter().map(|(version, inlined)| (*version, inlined)));
            decoded.add_deleted(&commits);
            if decoded.rows_through == decoded.through && decoded.rows_bytes() < *shard_bytes {
                decode(table, commits).try_for_each(|rows| decoded.add_rows(rows?))?;
                decoded.rows_through = page.through;
            }
            decoded.through = page.through;
        }
        let bytes = size_of_val(&key.types[..]) + size_of::<(Key, Decoded)>() + size_of_val(&decoded.deleted[..]);
        let decoded = Arc::new(decoded);
        entries.replace(key, decoded.clone(), bytes + decoded.rows_bytes());
        Ok(decoded)
    }
}

impl Decoded {
    pub fn rows_bytes(&self) -> usize {
        self.rows.iter().map(|rows| rows.bytes).sum()
    }

    fn add_deleted(&mut self, commits: &[(Version, &Inlined)]) {
        let new =
            commits.iter().flat_map(|&(version, inlined)| inlined.deleted.iter().map(move |row| (row.id, version)));
        if new.clone().next().is_some() {
            let deleted = Arc::make_mut(&mut self.deleted);
            deleted.extend(new);
            deleted.sort();
        }
    }

    /// Batches of like size are joined, so there are few of them and each row is copied few times.
    fn add_rows(&mut self, mut rows: Rows) -> Result<()> {
        loop {
            let joins = |last: &mut Rows| {
                let (earlier, later) = (last.versions.len(), rows.versions.len());
                earlier <= TINY_ROWS.max(2 * later)
                    && earlier + later <= BATCH_ROWS
                    && last.bytes + rows.bytes <= BATCH_BYTES
            };
            let Some(last) = self.rows.pop_if(joins) else { break };
            let batch = concat_batches(rows.batch.schema_ref(), [&last.batch, &rows.batch])?;
            rows = Rows::new(batch, [last.versions, rows.versions].concat());
        }
        self.rows.push(rows);
        Ok(())
    }
}
