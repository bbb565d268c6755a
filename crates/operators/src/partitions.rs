//! Rows set aside by the hash of their key, to be dealt with one partition at a time.

use std::{ops::Range, sync::Arc};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use async_stream::try_stream;
use memory::{Extent, SpillFile, record};
use model::{Batches, Result, hash};
use parking_lot::{Mutex, RwLock};

use crate::{
    batch::{compact, even_out, take_rows},
    limits::{Budget, Limits, is_ample},
};

/// More partitions would cut a batch into records too small to be worth a read each.
pub const MOST_PARTITIONS: usize = 32;

/// A join gathers batches, and so can afford more. With the last, even narrow rows of four times the node's memory need
/// no second level. They are primes, so that keys with a common step still have all remainders.
const JOIN_PARTITIONS: [usize; 4] = [31, 61, 89, 127];

/// What each column should bring to a record, on average.
const RECORD_BYTES_PER_COLUMN: usize = 4 << 10;

/// This many levels of partitions part any keys whose hashes differ at all, short of absurd luck.
pub const MOST_LEVELS: u32 = 24;

/// Tells the remixes of spill levels from those of filters and exchanges.
const SEED: u64 = 0x5911_1000;

/// Memory that is allocated before a check and touched after it is in no count of the process, so it must be little.
const MOST_AHEAD_BYTES: usize = 4 << 20;

/// Runs of rows of one partition that are this long on average are listed a run at a time.
const LEAST_ROWS_PER_RUN: usize = 16;

/// Every record starts with the extent of the partition's previous one.
const LINK_BYTES: usize = 16;

/// How rows are divided at one depth of the recursion.
#[derive(Clone, Copy)]
pub struct Level {
    pub depth: u32,
    pub partitions: usize,
}

impl Level {
    /// Nothing is known yet about the size of the input.
    pub const FIRST: Self = Self { depth: 0, partitions: MOST_PARTITIONS };

    pub fn first_of_join(limits: &Limits, columns: usize) -> Self {
        let affordable = limits.gathered_bytes / RECORD_BYTES_PER_COLUMN / columns.max(1);
        let partitions = JOIN_PARTITIONS.into_iter().rfind(|&count| count <= affordable);
        Self { depth: 0, partitions: partitions.unwrap_or(JOIN_PARTITIONS[0]) }
    }

    /// The level for a partition that needs about `needed_bytes`, should it not fit into `room_bytes`.
    pub fn below(self, needed_bytes: usize, room_bytes: usize) -> Self {
        Self { depth: self.depth + 1, partitions: (3 * needed_bytes / room_bytes.max(1)).clamp(4, MOST_PARTITIONS) }
    }

    /// Each row's partition.
    pub fn assign(self, batch: &RecordBatch, keys: &[usize]) -> Vec<u8> {
        let keys: Vec<_> = keys.iter().map(|&at| batch.column(at).clone()).collect();
        let (seed, partitions) = (SEED + u64::from(self.depth), u64::from(self.partitions as u32));
        let partition = move |key| (((hash::remix(key, seed) >> 32) * partitions) >> 32) as u8;
        vectors::map(&hash::key_hashes(&keys, batch.num_rows()), partition)
    }
}

/// Partitions that are being filled, from any number of workers.
///
/// All share one file and have no write buffers, and their records are chained on disk. So they cost one descriptor and
/// no memory, however much is spilled.
pub struct Partitions {
    schema: SchemaRef,
    limits: Limits,
    state: Mutex<State>,
}

struct State {
    file: Arc<RwLock<Option<SpillFile>>>,
    contents: Vec<Content>,
}

#[derive(Clone, Default)]
struct Content {
    rows: usize,
    bytes: usize,
    last_record: Extent,
    kept: Vec<(Arc<Kept>, Range<usize>)>,
}

/// Rows of one or more partitions, in memory.
struct Kept {
    batch: RecordBatch,
    _budget: Budget,
}

/// One finished partition. Its rows come in the same batches and order every time that it is read.
#[derive(Clone)]
pub struct Partition {
    content: Content,
    file: Arc<RwLock<Option<SpillFile>>>,
    schema: SchemaRef,
    limits: Limits,
}

impl Partitions {
    pub fn new(schema: SchemaRef, level: Level, limits: &Limits) -> Self {
        let state = State { file: Arc::default(), contents: vec![Content::default(); level.partitions] };
        Self { schema, limits: limits.clone(), state: Mutex::new(state) }
    }

    /// Writes to disk the rows that are `assigned` to the first `spilled` partitions, and returns the others.
    pub fn spill(&self, batch: &RecordBatch, assigned: &[u8], spilled: usize) -> Result<RecordBatch> {
        let mut rows = rows_of_partitions(assigned, spilled);
        let others = take_rows(batch, rows.pop().unwrap_or_default())?;
        let (mut out, mut records) = (Vec::new(), Vec::new());
        out.reserve_exact(
            memory::batch_bytes(batch).min(MOST_AHEAD_BYTES)
                + spilled * (record::most_bytes(&batch.slice(0, 0)) + LINK_BYTES),
        );
        for (partition, rows) in rows.into_iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
            let (start, count) = (out.len(), rows.len());
            let part = take_rows(batch, rows)?;
            let record_bytes = record::most_bytes(&part) + LINK_BYTES;
            memory::check_room(record_bytes)?;
            out.reserve_exact(record_bytes);
            out.extend([0; LINK_BYTES]);
            record::write(&part, &mut out)?;
            records.push((partition, count, start..out.len()));
        }
        if records.is_empty() {
            return Ok(others);
        }

        let State { file, contents } = &mut *self.state.lock();
        let mut file = file.write();
        let file = match &mut *file {
            Some(file) => file,
            none => none.insert(self.limits.account.spill_file()?),
        };
        for (partition, rows, place) in records {
            let content = &mut contents[partition];
            out[place.start..][..8].copy_from_slice(&content.last_record.offset.to_ne_bytes());
            out[place.start + 8..][..4].copy_from_slice(&content.last_record.bytes.to_ne_bytes());
            out[place.start + 12..][..4].copy_from_slice(&content.last_record.checksum.to_ne_bytes());
            content.last_record = Extent::of(&out[place.clone()], file.bytes() + place.start as u64)?;
            content.rows += rows;
            content.bytes += place.len();
        }
        file.append(&out)?;
        Ok(others)
    }

    /// Keeps all rows in memory, or none of them if there is no room.
    pub fn try_keep(&self, batch: &RecordBatch, assigned: &[u8]) -> Result<bool> {
        if self.limits.account.spare_bytes() < self.kept_bytes() / 2 + 2 * memory::batch_bytes(batch) {
            return Ok(false);
        }
        let rows = rows_of_partitions(assigned, MOST_PARTITIONS);
        // One copy for all partitions is cheaper than one for each, but is freed only when the last has been read.
        let together = if is_ample(&self.limits.account) { rows.len() } else { 1 };
        for (first, rows) in (0..).step_by(together).zip(rows.chunks(together)) {
            if rows.iter().all(Vec::is_empty) {
                continue;
            }
            let is_whole = rows.iter().any(|rows| rows.len() == batch.num_rows());
            let copy = if is_whole { compact(batch.clone())? } else { take_rows(batch, rows.concat())? };
            let mut budget = self.limits.budget(1);
            budget.resize(memory::held_bytes(&copy));
            let row_bytes = budget.bytes().div_ceil(copy.num_rows());
            let (copy, mut start, mut state) = (Arc::new(Kept { batch: copy, _budget: budget }), 0, self.state.lock());
            for (content, rows) in state.contents[first..].iter_mut().zip(rows).filter(|(_, rows)| !rows.is_empty()) {
                content.rows += rows.len();
                content.bytes += rows.len() * row_bytes;
                content.kept.push((copy.clone(), start..start + rows.len()));
                start += rows.len();
            }
        }
        Ok(true)
    }

    pub fn rows(&self) -> usize {
        self.state.lock().contents.iter().map(|content| content.rows).sum()
    }

    fn kept_bytes(&self) -> usize {
        self.state.lock().contents.iter().map(|content| content.bytes).sum()
    }

    /// Leaves the partition empty.
    pub fn take(&self, partition: usize) -> Partition {
        let mut state = self.state.lock();
        let content = std::mem::take(&mut state.contents[partition]);
        Partition { content, file: state.file.clone(), schema: self.schema.clone(), limits: self.limits.clone() }
    }
}

/// The rows of each of the first `count` partitions, and last those of all others.
fn rows_of_partitions(assigned: &[u8], count: usize) -> Vec<Vec<u32>> {
    let changes = vectors::bits_where(
        assigned.get(1..).unwrap_or_default(),
        &assigned[..assigned.len().saturating_sub(1)],
        |a, b| a != b,
    );
    if vectors::count_ones(&changes) * LEAST_ROWS_PER_RUN < assigned.len() {
        let (mut rows, mut start) = (vec![Vec::new(); count + 1], 0);
        for end in vectors::positions(&changes).into_iter().map(|last| last + 1).chain([assigned.len() as u32]) {
            rows[count.min(assigned[start as usize].into())].extend(start..end);
            start = end;
        }
        return rows;
    }
    let mut sizes = vec![0; count + 1];
    assigned.iter().for_each(|&partition| sizes[count.min(partition.into())] += 1);
    let mut rows: Vec<_> = sizes.into_iter().map(Vec::with_capacity).collect();
    for (row, &partition) in assigned.iter().enumerate() {
        rows[count.min(partition.into())].push(row as u32);
    }
    rows
}

impl Partition {
    pub fn rows(&self) -> usize {
        self.content.rows
    }

    pub fn bytes(&self) -> usize {
        self.content.bytes
    }

    pub fn read(self) -> Batches {
        let Self { content: Content { mut last_record, kept, .. }, file, schema, limits } = self;
        let records = try_stream! {
            for (copy, rows) in kept {
                yield copy.batch.slice(rows.start, rows.len());
            }
            while last_record.bytes > 0 {
                let bytes = file.read().as_ref().expect("records are in the file").read(last_record);
                let bytes = bytes?;
                let link = bytes.slice_with_length(0, LINK_BYTES);
                last_record = Extent { offset: link.typed_data()[0], bytes: link.typed_data()[2], checksum: link.typed_data()[3] };
                yield record::read(&bytes.slice(LINK_BYTES), &schema)?;
            }
        };
        even_out(Box::pin(records), &limits)
    }
}
