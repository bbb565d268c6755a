//! A shard's inlined rows as a few batches, and a short *tail* of the latest commits, which are still encoded.
//!
//! A commit brings a shard a row or two. Adding each to a batch would copy all of its columns, so they wait in the tail.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    compute::concat_batches,
};
use catalog::{Inlined, KeyRows, Wanted};
use memory::{Account, Cache};
use model::{BATCH_BYTES, BATCH_ROWS, Result, Table, TableId, Type, Version, schema_of};
use storage::{BatchIndexes, DeletedIds, RowDecoder};

use crate::Shards;

/// The share of the pool that keeps decoded rows.
const CACHE_ONE_IN: usize = 16;

/// The share of that for the rows of one table in one shard. Any more are decoded by each scan, a page at a time.
const SHARD_ONE_IN: usize = 8;

/// No value takes more in an array, beside the bytes that it is stored in.
const VALUE_BYTES: usize = 16;

/// A batch of fewer rows costs more to filter than to copy, so it is always joined with the next.
const TINY_ROWS: usize = 128;

/// A scan that cannot choose among a tail's rows by their key hashes decodes them all. It is a few dozen rows.
const TAIL_BYTES: u64 = 2 << 10;

pub(super) struct DecodedCache {
    entries: Cache<Key, Arc<Decoded>>,
    shard_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    table: TableId,
    hashes: (u64, u64),
    /// Only for snapshots from before the last flush, so that the usual entry takes the place of its predecessor.
    after: Option<Version>,
}

/// What the commits after one version and through another did within a range of key hashes.
#[derive(Clone, Default)]
pub(super) struct Decoded {
    after: Version,
    through: Version,
    types: Arc<[Type]>,
    pub settled: Arc<Settled>,
    pub tail: Arc<Tail>,
}

/// The commits that follow those which are `Settled`.
#[derive(Clone, Default)]
pub(super) struct Tail {
    pub commits: Vec<(Version, Arc<Inlined>)>,
    pub deleted: DeletedIds,
    tallied_bytes: u64,
    memory_bytes: usize,
}

#[derive(Clone, Default)]
pub(super) struct Settled {
    pub through: Version,
    pub deleted: DeletedIds,
    pub rows: Vec<Rows>,
    /// `rows` lacks those of later versions.
    pub rows_through: Version,
}

/// Rows in the order of their commits. They have the table's columns, and then their ids.
#[derive(Clone)]
pub(super) struct Rows {
    pub batch: RecordBatch,
    pub indexes: Arc<BatchIndexes>,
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
        let bytes =
            batch.get_array_memory_size() + size_of_val(&versions[..]) + BatchIndexes::bytes_for(versions.len());
        Self { bytes, batch, indexes: Arc::default(), versions: versions.into() }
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
    let runs = |(version, it): (Version, &'a Inlined)| it.rows.iter().map(move |run| (version, it.write, run));
    decode_runs(table, commits.into_iter().flat_map(runs))
}

/// Each run comes with its commit's version and write.
pub(super) fn decode_runs<'a>(
    table: &'a Table,
    runs: impl IntoIterator<Item = (Version, u64, &'a KeyRows), IntoIter: Send + 'a>,
) -> Box<dyn Iterator<Item = Result<Rows>> + Send + 'a> {
    let (mut runs, types) = (runs.into_iter().peekable(), || table.columns.iter().map(|it| it.ty));
    Box::new(std::iter::from_fn(move || {
        runs.peek()?;
        let mut next_batch = || {
            let (mut decoder, mut bytes) = (RowDecoder::new(types()), 0);
            let (mut versions, mut writes, mut numbers) = (Vec::new(), Vec::new(), Vec::new());
            while bytes < BATCH_BYTES / 2
                && versions.len() < BATCH_ROWS / 2
                && let Some((version, write, KeyRows { first, count, columns, values, .. })) = runs.next()
            {
                let count = *count as usize;
                decoder.push(values, count, *columns as usize)?;
                versions.resize(versions.len() + count, version);
                writes.resize(versions.len(), write as i64);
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
        let types = || table.columns.iter().map(|column| column.ty);
        let mut key = Key { table: table.id, hashes: wanted.hashes, after: None };
        let mut known = entries.get(key);
        if known.as_ref().is_some_and(|known| known.after > after) {
            key.after = Some(after);
            known = entries.get(key);
        }
        let mut decoded = match known.filter(|known| known.after == after && types().eq(known.types.iter().copied())) {
            Some(known) if known.through >= wanted.through => return Ok(known),
            Some(known) => Decoded::clone(&known),
            None => {
                let settled = Arc::new(Settled { through: after, rows_through: after, ..Settled::default() });
                Decoded { after, through: after, types: types().collect(), settled, tail: Arc::default() }
            }
        };
        while decoded.through < wanted.through {
            let page = self.0.catalog.inlined(Wanted { after: decoded.through, ..wanted }).await?;
            if !page.commits.is_empty() {
                Arc::make_mut(&mut decoded.tail).extend(page.commits);
            }
            if decoded.tail.tallied_bytes > TAIL_BYTES {
                let tail = std::mem::take(&mut decoded.tail);
                Arc::make_mut(&mut decoded.settled).extend(table, &tail, page.through, *shard_bytes)?;
            }
            decoded.through = page.through;
        }
        let decoded = Arc::new(decoded);
        entries.replace(key, decoded.clone(), decoded.memory_bytes());
        Ok(decoded)
    }
}

impl Decoded {
    pub fn memory_bytes(&self) -> usize {
        let Self { types, settled, tail, .. } = self;
        let lists = size_of_val(&types[..]) + size_of_val(&settled.deleted[..]) + size_of_val(&tail.deleted[..]);
        size_of::<(Key, Self, Settled, Tail)>() + lists + settled.rows_bytes() + tail.memory_bytes
    }
}

impl Tail {
    fn extend(&mut self, commits: Vec<(Version, Inlined)>) {
        let deleted = commits.iter().flat_map(|(version, it)| it.deleted.iter().map(move |row| (row.id, *version)));
        add_deleted(&mut self.deleted, deleted);
        for (version, inlined) in commits {
            self.tallied_bytes += inlined.tally().bytes;
            self.memory_bytes += inlined.memory_bytes();
            self.commits.push((version, Arc::new(inlined)));
        }
    }
}

fn add_deleted(ids: &mut DeletedIds, new: impl Iterator<Item = (model::RowId, Version)>) {
    let mut new = new.peekable();
    if new.peek().is_some() {
        let ids = Arc::make_mut(ids);
        ids.extend(new);
        ids.sort();
    }
}

impl Settled {
    fn rows_bytes(&self) -> usize {
        self.rows.iter().map(|rows| rows.bytes).sum()
    }

    fn extend(&mut self, table: &Table, tail: &Tail, through: Version, most_bytes: usize) -> Result<()> {
        add_deleted(&mut self.deleted, tail.deleted.iter().copied());
        if self.rows_through == self.through && self.rows_bytes() < most_bytes {
            let commits = tail.commits.iter().map(|(version, inlined)| (*version, &**inlined));
            decode(table, commits).try_for_each(|rows| self.add_rows(rows?))?;
            self.rows_through = through;
        }
        self.through = through;
        Ok(())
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
