//! The rows that are among the first few of their partitions so far, found by hashing and not by sorting.
//!
//! Only the keys are looked at. The other columns stay in their batches and their forms, and are copied once at most.

use std::{cmp::Ordering, collections::BinaryHeap, ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch},
    buffer::BooleanBuffer,
};
use model::{Column, Result, Type, form, plan::TopOfEach};

use super::{Order, ranges::prefix};
use crate::{
    aggregate::{Keys, MOST_GROUPS, SCRATCH_BYTES_PER_ROW},
    batch::{compact, positions, take_rows},
    limits::Budget,
};

/// What a key in a heap takes beside its bytes: its allocation, and its place there.
const KEY_OVERHEAD_BYTES: usize = 96;

/// The leaders of many partitions are far larger than the processor's cache, so each is asked for this many rows ahead.
const AHEAD_ROWS: usize = 16;

/// What is wanted, in terms of positions in the input.
pub struct Rule {
    partition: Vec<(usize, Type)>,
    order: Option<Order>,
    count: usize,
}

impl Rule {
    pub fn new(top: &TopOfEach, columns: &[Column]) -> Result<Arc<Self>> {
        let types = top.partition.iter().map(|column| column.ty);
        Ok(Arc::new(Self {
            partition: positions(columns, &top.partition)?.into_iter().zip(types).collect(),
            order: (!top.order.is_empty()).then(|| Order::new(&top.order, columns)).transpose()?,
            count: top.count.try_into().unwrap_or(usize::MAX),
        }))
    }

    /// Which rows pass a test of their position and their key in the order.
    fn test(&self, batch: &RecordBatch, mut passes: impl FnMut(usize, &[u8]) -> bool) -> Result<BooleanBuffer> {
        let keys = self.order.as_ref().map(|order| order.keys(batch)).transpose()?;
        let key = |row| keys.as_ref().map_or(&[][..], |keys| keys.row(row).data());
        Ok(BooleanBuffer::collect_bool(batch.num_rows(), |row| passes(row, key(row))))
    }
}

pub struct Leaders {
    rule: Arc<Rule>,
    partitions: Keys,
    capacity: usize,
    best: Best,
    batches: Vec<Offered>,
    rows: usize,
    rows_bytes: usize,
    /// The rows that were left when all were last checked.
    checked_rows: usize,
}

/// Rows that were among the best when they came, and a few others.
struct Offered {
    batch: RecordBatch,
    /// Each row's partition.
    groups: Vec<u32>,
    /// With one leader for each partition: the `Leader::serial` of each row's key, or zero if it never led.
    serials: Vec<u64>,
}

impl Leaders {
    pub fn new(rule: &Arc<Rule>) -> Self {
        let best = match rule.count {
            1 => Best::One { bytes: Vec::new(), places: Vec::new(), serial: 0 },
            count => Best::Several { count, heaps: Vec::new(), keys: 0, keys_bytes: 0 },
        };
        let (rule, partitions) = (rule.clone(), Keys::new(&rule.partition));
        Self { rule, partitions, capacity: 0, best, batches: Vec::new(), rows: 0, rows_bytes: 0, checked_rows: 0 }
    }

    /// How many rows it would deliver, not counting ties.
    pub fn best_rows(&self) -> usize {
        match &self.best {
            Best::One { places, .. } => places.len(),
            Best::Several { keys, .. } => *keys,
        }
    }

    /// Reserves what `push` can take at its peak, if that is granted.
    pub fn try_make_room(&self, batch: &RecordBatch, budget: &mut Budget) -> bool {
        let (rows, capacity) = (batch.num_rows(), self.capacity_for(batch));
        let new_lists_bytes = if capacity > self.capacity { capacity * self.partitions.group_bytes() } else { 0 };
        // A key in the order is about as large as its columns, and the list of the best may double.
        let more_bytes = 2 * memory::batch_bytes(batch) + rows * SCRATCH_BYTES_PER_ROW + 2 * self.best.held_bytes();
        let strings_bytes = self.partitions.next_allocations_bytes(&self.partition_columns(batch));
        capacity <= MOST_GROUPS && budget.try_resize(self.held_bytes() + new_lists_bytes + strings_bytes + more_bytes)
    }

    pub fn held_bytes(&self) -> usize {
        self.partitions.held_bytes() + self.best.held_bytes() + self.rows_bytes
    }

    fn capacity_for(&self, batch: &RecordBatch) -> usize {
        let needed = self.partitions.groups() + batch.num_rows();
        if needed > self.capacity { needed.max(2 * self.capacity) } else { self.capacity }
    }

    fn partition_columns(&self, batch: &RecordBatch) -> Vec<ArrayRef> {
        self.rule.partition.iter().map(|&(at, _)| batch.column(at).clone()).collect()
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let (keys, capacity) = (self.partition_columns(&batch), self.capacity_for(&batch));
        let groups = model::interrupt::watched(memory::check, || {
            if capacity > std::mem::replace(&mut self.capacity, capacity) {
                self.partitions.grow(capacity);
            }
            Ok(self.partitions.groups_of(&keys, batch.num_rows(), false))
        })?;
        self.best.resize(self.partitions.groups());
        let mut offered = Offered { batch, groups, serials: Vec::new() };
        let kept = self.best.offer(&self.rule, &mut offered)?;
        self.keep(offered, kept)?;
        // Better rows have come since the earlier ones were kept.
        if self.rows > 2 * self.checked_rows.max(self.best_rows()) && self.rows_bytes > 2 * model::BATCH_BYTES {
            (self.rows, self.rows_bytes) = (0, 0);
            for offered in std::mem::take(&mut self.batches) {
                let kept = self.best.admits(&self.rule, &offered)?;
                self.keep(offered, kept)?;
            }
            self.checked_rows = self.rows;
        }
        Ok(())
    }

    /// A copy pays only if it leaves out most rows. Any others that must go are dropped at the end.
    fn keep(&mut self, offered: Offered, kept: BooleanBuffer) -> Result<()> {
        let Offered { mut batch, mut groups, mut serials } = offered;
        if kept.count_set_bits() <= batch.num_rows() / 4 * 3 {
            let rows = form::positions(&kept);
            groups = vectors::gather(&groups, &rows);
            serials = if serials.is_empty() { serials } else { vectors::gather(&serials, &rows) };
            batch = take_rows(&batch, rows)?;
        }
        if batch.num_rows() > 0 {
            let batch = compact(batch)?;
            self.rows += batch.num_rows();
            self.rows_bytes += memory::held_bytes(&batch) + size_of_val(&groups[..]) + size_of_val(&serials[..]);
            self.batches.push(Offered { batch, groups, serials });
        }
        Ok(())
    }

    /// A row is dropped only if `count` others of its partition come strictly before it. Without ties, only one row of
    /// each partition is left.
    pub fn finish(self, with_ties: bool) -> impl Iterator<Item = Result<RecordBatch>> + Send {
        let Self { rule, best, batches, partitions, .. } = self;
        let mut is_served = vec![false; partitions.groups()];
        let first_rows = move |offered: Offered| {
            let (mut rows, Offered { batch, groups, .. }) = (form::positions(&best.admits(&rule, &offered)?), offered);
            rows.retain(|&row| with_ties || !std::mem::replace(&mut is_served[groups[row as usize] as usize], true));
            if rows.len() == batch.num_rows() { Ok(batch) } else { take_rows(&batch, rows) }
        };
        batches.into_iter().map(first_rows)
    }
}

/// The best keys of each partition.
enum Best {
    /// A key that gives way to a longer one stays in `bytes`. The `serial` is the last one that was given out.
    One { bytes: Vec<u8>, places: Vec<Leader>, serial: u64 },
    /// Each heap has its worst key on top.
    Several { count: usize, heaps: Vec<BinaryHeap<Vec<u8>>>, keys: usize, keys_bytes: usize },
}

/// The best key of one partition. Its first bytes mostly decide, and spare a look at the rest.
#[derive(Clone, Default)]
struct Leader {
    prefix: [u64; 2],
    /// Where the rest is.
    rest: Range<usize>,
    /// Each key that takes the lead gets a new one, so a row that has it still leads, whatever its key is. Zero until then.
    serial: u64,
}

impl Leader {
    /// The serial that a row with this key gets.
    #[inline(always)]
    fn offer(&mut self, key: &[u8], bytes: &mut Vec<u8>, last_serial: &mut u64) -> u64 {
        let (own, rest) = (prefix(key), key.get(size_of::<u128>()..).unwrap_or_default());
        // No key is the start of another, so the zeros behind a short one decide nothing.
        let best = u128::from(self.prefix[0]) << 64 | u128::from(self.prefix[1]);
        // Most keys have no rest. Comparing or copying nothing would still be a call.
        let by_rest = || if rest.is_empty() { 0.cmp(&self.rest.len()) } else { rest.cmp(&bytes[self.rest.clone()]) };
        match own.cmp(&best).then_with(by_rest) {
            Ordering::Greater if self.serial > 0 => return 0,
            Ordering::Equal if self.serial > 0 => return self.serial,
            _ => {}
        }
        let start = if rest.len() <= self.rest.len() { self.rest.start } else { bytes.len() };
        match start == bytes.len() {
            _ if rest.is_empty() => {}
            true => bytes.extend_from_slice(rest),
            false => bytes[start..][..rest.len()].copy_from_slice(rest),
        }
        *last_serial += 1;
        *self =
            Self { prefix: [(own >> 64) as u64, own as u64], rest: start..start + rest.len(), serial: *last_serial };
        self.serial
    }
}

impl Best {
    fn held_bytes(&self) -> usize {
        match self {
            Self::One { bytes, places, .. } => bytes.capacity() + places.capacity() * size_of::<Leader>(),
            Self::Several { heaps, keys_bytes, .. } => heaps.capacity() * KEY_OVERHEAD_BYTES + keys_bytes,
        }
    }

    fn resize(&mut self, groups: usize) {
        match self {
            Self::One { places, .. } => places.resize(groups, Leader::default()),
            Self::Several { heaps, .. } => heaps.resize_with(groups, BinaryHeap::new),
        }
    }

    /// Which rows are still among the best, or tie with one of them.
    fn admits(&self, rule: &Rule, Offered { batch, groups, serials }: &Offered) -> Result<BooleanBuffer> {
        match self {
            Self::One { places, .. } => {
                Ok(BooleanBuffer::collect_bool(groups.len(), |row| places[groups[row] as usize].serial == serials[row]))
            }
            Self::Several { heaps, .. } => {
                rule.test(batch, |row, key| heaps[groups[row] as usize].peek().is_none_or(|worst| key <= &worst[..]))
            }
        }
    }

    /// Says the same of new rows.
    fn offer(&mut self, rule: &Rule, Offered { batch, groups, serials }: &mut Offered) -> Result<BooleanBuffer> {
        match self {
            Self::One { bytes, places, serial } => {
                *serials = vec![0; groups.len()];
                rule.test(batch, |row, key| {
                    let later = groups.get(row + AHEAD_ROWS).map_or(0, |&later| later as usize);
                    // A leader may lie across two lines of the cache.
                    [later, later + 1].into_iter().for_each(|at| vectors::prefetch(places, at));
                    serials[row] = places[groups[row] as usize].offer(key, bytes, serial);
                    serials[row] > 0
                })
            }
            Self::Several { count, heaps, keys, keys_bytes } => rule.test(batch, |row, key| {
                let group = groups[row] as usize;
                if heaps[group].len() < *count {
                    (*keys, *keys_bytes) = (*keys + 1, *keys_bytes + key.len() + KEY_OVERHEAD_BYTES);
                    heaps[group].push(key.to_vec());
                    return true;
                }
                let Some(mut worst) = heaps[group].peek_mut() else { return false };
                let ordering = key.cmp(&worst[..]);
                if ordering.is_lt() {
                    *keys_bytes -= worst.capacity();
                    key.clone_into(&mut worst);
                    *keys_bytes += worst.capacity();
                }
                ordering.is_le()
            }),
        }
    }
}
