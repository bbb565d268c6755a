//! The sorted rows, numbered from zero, and cursors that read them a block at a time.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use arrow::{
    array::{
        ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, make_comparator, new_empty_array, new_null_array,
    },
    buffer::ScalarBuffer,
    compute::{SortOptions, concat},
    datatypes::Int64Type,
};
use futures::StreamExt;
use memory::{Account, Reservation, Spool, Spooled};
use model::{Batches, Column, Error, Result, Type, schema_of, take};
use parking_lot::Mutex;

use crate::{
    batch::{Widths, canonical_columns, even_out, new_batch},
    limits::Limits,
    workers::yield_if_due,
};

/// The cursors of different calls are mostly near one another, so few blocks spare most reads.
const RECENT_BLOCKS: usize = 4;

/// Each block has the input's columns and two more: the number of the row's partition, and that of its group of peers.
/// Both count up along the whole tape.
pub struct Tape {
    spool: Arc<Spooled>,
    recent: Mutex<Recent>,
    /// Each block's first row.
    starts: Vec<u64>,
    types: Vec<Type>,
    limits: Limits,
    /// The widest value of each of the input's columns.
    pub most_bytes: Vec<usize>,
    pub longest_partition_rows: u64,
}

struct Recent {
    /// With their positions and sizes, the one that was used longest ago first.
    blocks: VecDeque<(usize, Arc<RecordBatch>, usize)>,
    reservation: Reservation,
}

impl Tape {
    /// The first `partition_keys` of `keys` make the partition, and all of them the group of peers.
    pub async fn record(
        sorted: Batches,
        columns: &[Column],
        keys: &[usize],
        partition_keys: usize,
        limits: &Limits,
    ) -> Result<Self> {
        let types: Vec<_> = columns.iter().map(|column| column.ty).chain([Type::BigInt; 2]).collect();
        let (schema, mut sorted) = (schema_of(types.clone()), even_out(sorted, limits));
        let (mut spool, mut starts, mut most_bytes) = (Spool::new(&limits.account), Vec::new(), vec![0; columns.len()]);
        let (mut partition, mut group, mut partition_rows, mut longest_partition_rows) = (0, 0, 0, 0);
        let mut previous_keys: Option<Vec<ArrayRef>> = None;
        while let Some(batch) = sorted.next().await {
            let batch = batch?;
            let (rows, keys) = (batch.num_rows(), canonical_columns(&batch, keys));
            let changes = first_changed_keys(previous_keys.as_deref(), &keys, rows)?;
            let (mut partitions, mut groups) = (Vec::with_capacity(rows), Vec::with_capacity(rows));
            for changed in changes {
                partition += i64::from(changed < partition_keys);
                group += i64::from(changed < keys.len());
                partition_rows = if changed < partition_keys { 1 } else { partition_rows + 1 };
                longest_partition_rows = partition_rows.max(longest_partition_rows);
                partitions.push(partition);
                groups.push(group);
            }
            previous_keys = Some(keys.iter().map(|key| key.slice(rows - 1, 1)).collect());
            for (most, array) in most_bytes.iter_mut().zip(batch.columns()) {
                *most = Widths::new([array]).most_bytes.max(*most);
            }
            let numbers = [partitions, groups].map(|numbers| Arc::new(Int64Array::from(numbers)) as ArrayRef);
            starts.push(spool.rows());
            spool.push(new_batch(&schema, batch.columns().iter().cloned().chain(numbers).collect(), rows)?)?;
        }
        let recent = Mutex::new(Recent { blocks: VecDeque::new(), reservation: limits.account.reservation() });
        let (spool, limits) = (spool.finish(), limits.clone());
        Ok(Self { spool, recent, starts, types, limits, most_bytes, longest_partition_rows })
    }

    pub fn rows(&self) -> u64 {
        self.spool.rows()
    }

    pub fn account(&self) -> &Account {
        &self.limits.account
    }

    pub fn blocks(&self) -> usize {
        self.starts.len()
    }

    /// With the number of its first row.
    pub fn block(&self, index: usize) -> Result<(u64, Arc<RecordBatch>)> {
        let Recent { blocks, reservation } = &mut *self.recent.lock();
        let known = blocks.iter().position(|(at, ..)| *at == index).and_then(|at| blocks.remove(at));
        let (_, block, bytes) = match known {
            Some(known) => known,
            None => {
                blocks.drain(..blocks.len().saturating_sub(RECENT_BLOCKS - 1));
                let block = self.spool.batch(index);
                let block = block.ok_or_else(|| Error::internal("a window reads beyond its last row"))??;
                let bytes = memory::batch_bytes(&block);
                (index, Arc::new(block), bytes)
            }
        };
        blocks.push_back((index, block.clone(), bytes));
        reservation.resize(blocks.iter().map(|(.., bytes)| bytes).sum());
        Ok((self.starts[index], block))
    }

    pub fn partition_column(&self) -> usize {
        self.types.len() - 2
    }

    pub fn group_column(&self) -> usize {
        self.types.len() - 1
    }
}

/// For each row, the first key in which it differs from the row before, or the number of keys if there is none.
fn first_changed_keys(previous: Option<&[ArrayRef]>, keys: &[ArrayRef], rows: usize) -> Result<Vec<usize>> {
    let mut changes = vec![keys.len(); rows];
    for (at, key) in keys.iter().enumerate().rev() {
        let differs = arrow::compute::kernels::cmp::distinct(&key.slice(0, rows - 1), &key.slice(1, rows - 1))?;
        differs.values().set_indices().for_each(|row| changes[row + 1] = at);
        if let Some(previous) = previous
            && make_comparator(&previous[at], key, SortOptions::default())?(0, 0).is_ne()
        {
            changes[0] = at;
        }
    }
    Ok(changes)
}

/// One column of one block.
pub struct Cursor<'a> {
    pub tape: &'a Tape,
    column: usize,
    pub rows: Range<u64>,
    pub array: ArrayRef,
    reservation: Reservation,
}

impl<'a> Cursor<'a> {
    pub fn new(tape: &'a Tape, column: usize) -> Self {
        let array = new_empty_array(&tape.types[column].arrow());
        Self { tape, column, rows: 0..0, array, reservation: tape.limits.account.reservation() }
    }

    /// Moves to the block that has `row`.
    pub async fn load(&mut self, row: u64) -> Result<()> {
        if !self.rows.contains(&row) {
            let (first_row, block) = self.tape.block(self.tape.starts.partition_point(|&start| start <= row) - 1)?;
            self.rows = first_row..first_row + block.num_rows() as u64;
            // A copy does not keep alive the other columns of a block that was read from disk.
            self.array = take(block.column(self.column), &UInt32Array::from_iter_values(0..block.num_rows() as u32))?;
            self.reservation.resize(self.array.get_buffer_memory_size());
            yield_if_due().await;
        }
        Ok(())
    }

    /// Where `row` is in `array`.
    #[inline]
    pub fn index(&self, row: u64) -> usize {
        (row - self.rows.start) as usize
    }

    /// The values in these rows, and NULL where there is no row.
    pub async fn gather(&mut self, mut rows: &[Option<u64>]) -> Result<ArrayRef> {
        let mut pieces = Vec::new();
        while let Some(&first) = rows.iter().flatten().next() {
            self.load(first).await?;
            let count = rows.iter().take_while(|row| row.is_none_or(|row| self.rows.contains(&row))).count();
            let indices: UInt32Array = rows[..count].iter().map(|row| row.map(|row| self.index(row) as u32)).collect();
            pieces.push(take(&self.array, &indices)?);
            rows = &rows[count..];
        }
        if pieces.is_empty() {
            return Ok(new_null_array(self.array.data_type(), rows.len()));
        }
        Ok(concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
    }
}

/// Finds where a partition or a group of peers starts, by its number.
pub struct Seeker<'a> {
    cursor: Cursor<'a>,
    row: u64,
}

impl<'a> Seeker<'a> {
    pub fn new(tape: &'a Tape, column: usize) -> Self {
        Self { cursor: Cursor::new(tape, column), row: 0 }
    }

    /// For each of `numbers` the first row whose number is at least `distance` greater, or the end of the tape. The
    /// numbers must never fall, even from one call to the next.
    pub async fn first_rows(&mut self, numbers: &[i64], distance: i64) -> Result<Vec<u64>> {
        let mut found = Vec::with_capacity(numbers.len());
        while found.len() < numbers.len() && self.row < self.cursor.tape.rows() {
            self.cursor.load(self.row).await?;
            let (block, mut at) = (self::numbers(&self.cursor.array), self.cursor.index(self.row));
            for number in &numbers[found.len()..] {
                at += block[at..].iter().take_while(|&&other| other < number.saturating_add(distance)).count();
                if at == block.len() {
                    break;
                }
                found.push(self.cursor.rows.start + at as u64);
            }
            self.row = self.cursor.rows.start + at as u64;
        }
        found.resize(numbers.len(), self.row);
        Ok(found)
    }
}

pub fn numbers(array: &ArrayRef) -> ScalarBuffer<i64> {
    array.as_primitive::<Int64Type>().values().clone()
}
