//! A shard's inlined rows as a few batches, and a short *tail* of the latest commits, which are still encoded.
//!
//! A commit brings a shard a row or two. Adding each to a batch would copy all of its columns, so they wait in the tail.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use arrow::compute::concat;
use catalog::{Inlined, Wanted};
use memory::{Account, Cache};
use model::{BATCH_BYTES, BATCH_ROWS, Result, Table, TableId, Type, Value, Version};
use storage::{DeletedIds, HeldRows};

use super::encoded::{Columns, Runs, decode_runs, runs_of};
use crate::Shards;

/// The share of the pool that keeps decoded rows.
const CACHE_ONE_IN: usize = 16;

/// The share of that for the rows of one table in one shard. Any more are decoded by each scan, a page at a time.
const SHARD_ONE_IN: usize = 8;

/// A batch of fewer rows costs more to filter than to copy, so it is always joined with the next.
const TINY_ROWS: usize = 128;

/// A scan that cannot choose among a tail's rows by their key hashes decodes them all. It is a few dozen rows.
const TAIL_BYTES: u64 = 2 << 10;

/// A page is bounded only by its compressed size. So it is unpacked about this much at a time.
const UNPACKED_BYTES: u64 = 64 << 10;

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
pub(super) struct Decoded {
    after: Version,
    /// It rises in place over commits that do nothing within the range, as most do.
    through: AtomicU64,
    types: Arc<[Type]>,
    /// A transaction may have added a column with other ones than were committed later.
    missing_values: BTreeMap<usize, Value>,
    pub settled: Arc<Settled>,
    pub tail: Arc<Tail>,
}

/// The commits that follow those which are `Settled`.
#[derive(Clone, Default)]
pub(super) struct Tail {
    pub runs: Runs,
    pub deleted: DeletedIds,
    tallied_bytes: u64,
}

#[derive(Clone, Default)]
pub(super) struct Settled {
    pub through: Version,
    pub deleted: DeletedIds,
    pub rows: Vec<Rows>,
    /// `rows` lacks those of later versions.
    pub rows_through: Version,
}

/// Rows in the order of their commits.
#[derive(Clone)]
pub(super) struct Rows {
    pub held: Arc<HeldRows>,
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
    fn new(Columns { arrays, versions }: Columns) -> Self {
        let held = Arc::new(HeldRows::for_many_scans(arrays));
        Self { bytes: held.memory_bytes() + size_of_val(&versions[..]), held, versions: versions.into() }
    }

    /// How many of the first.
    pub fn committed_by(&self, version: Version) -> usize {
        match self.versions.last().is_some_and(|&last| last <= version) {
            true => self.versions.len(),
            false => self.versions.partition_point(|&made| made <= version),
        }
    }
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
        let missing_values = &table.properties.missing_values;
        let known = known.filter(|known| {
            known.after == after && types().eq(known.types.iter().copied()) && known.missing_values == *missing_values
        });
        let mut through = known.as_ref().map_or(after, |known| Version(known.through.load(Relaxed)));
        let (mut settled, mut tail) = match known {
            Some(known) if through >= wanted.through => return Ok(known),
            Some(ref known) => (known.settled.clone(), known.tail.clone()),
            None => (Arc::new(Settled { through: after, rows_through: after, ..Settled::default() }), Arc::default()),
        };
        while through < wanted.through {
            let page = self.0.catalog.inlined(Wanted { after: through, ..wanted }).await?;
            for commits in page.commits.chunk_by(|one, next| one.0 == next.0) {
                Arc::make_mut(&mut tail).extend(commits)?;
                if tail.tallied_bytes > UNPACKED_BYTES {
                    let tail = std::mem::take(&mut tail);
                    Arc::make_mut(&mut settled).extend(table, &tail, commits[0].0, *shard_bytes)?;
                }
            }
            if tail.tallied_bytes > TAIL_BYTES {
                let tail = std::mem::take(&mut tail);
                Arc::make_mut(&mut settled).extend(table, &tail, page.through, *shard_bytes)?;
            }
            through = page.through;
        }
        let types = match known {
            Some(known) if Arc::ptr_eq(&known.tail, &tail) => {
                known.through.fetch_max(through.0, Relaxed);
                return Ok(known);
            }
            Some(known) => known.types.clone(),
            None => types().collect(),
        };
        let decoded = Arc::new(Decoded {
            after,
            through: through.0.into(),
            types,
            missing_values: missing_values.clone(),
            settled,
            tail,
        });
        entries.replace(key, decoded.clone(), decoded.memory_bytes());
        Ok(decoded)
    }
}

impl Decoded {
    pub fn memory_bytes(&self) -> usize {
        let Self { types, settled, tail, .. } = self;
        let lists = size_of_val(&types[..]) + size_of_val(&settled.deleted[..]) + size_of_val(&tail.deleted[..]);
        size_of::<(Key, Self, Settled, Tail)>() + lists + settled.rows_bytes() + tail.runs.memory_bytes()
    }
}

impl Tail {
    fn extend(&mut self, commits: &[(Version, Inlined)]) -> Result<()> {
        let deleted = commits.iter().flat_map(|(version, it)| it.deleted.iter().map(move |row| (row.id, *version)));
        add_deleted(&mut self.deleted, deleted);
        for (version, inlined) in commits {
            self.tallied_bytes += inlined.tally().bytes;
            self.runs.extend(runs_of(*version, inlined))?;
        }
        Ok(())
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
        let has_room = self.rows_through == self.through && self.rows_bytes() < most_bytes;
        if has_room && self.add_all_or_none(table, &tail.runs, 2 * most_bytes)? {
            self.rows_through = through;
        }
        self.through = through;
        Ok(())
    }

    fn add_all_or_none(&mut self, table: &Table, runs: &Runs, most_bytes: usize) -> Result<bool> {
        let before = self.rows.clone();
        for rows in decode_runs(table, |_| true, runs.iter()) {
            self.add_rows(Rows::new(rows?))?;
            if self.rows_bytes() > most_bytes {
                self.rows = before;
                return Ok(false);
            }
        }
        Ok(true)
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
            let pairs = last.held.columns().iter().zip(rows.held.columns());
            let arrays = pairs.map(|(earlier, later)| concat(&[earlier, later])).collect::<Result<_, _>>()?;
            rows = Rows::new(Columns { arrays, versions: [last.versions, rows.versions].concat() });
        }
        self.rows.push(rows);
        Ok(())
    }
}
