//! Making batches, choosing their columns, and keeping them near one size.

use std::{collections::HashMap, ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, RecordBatch, UInt32Array},
    buffer::OffsetBuffer,
    datatypes::{DataType, SchemaRef},
};
use async_stream::try_stream;
use futures::StreamExt;
use model::{
    Batches, Column, Error, Result,
    form::{self, Form},
    schema_of,
};

use crate::{
    cells::{Cells, offset_bytes, width_bytes},
    limits::Limits,
    workers::yield_if_due,
};

/// Rows wait for at most this many later batches, so that a LIMIT above a rare match does not wait for the whole input.
const MOST_WAITED_BATCHES: usize = 256;

/// The arrays may have any form.
pub fn new_batch(schema: &SchemaRef, arrays: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    form::batch(schema, arrays, rows)
}

pub fn schema_for(columns: &[Column]) -> SchemaRef {
    schema_of(columns.iter().map(|column| column.ty))
}

pub fn position(columns: &[Column], wanted: Column) -> Result<usize> {
    let found = columns.iter().position(|column| column.id == wanted.id);
    found.ok_or_else(|| Error::internal(format!("an operator has no column {}", wanted.id.0)))
}

pub fn positions(columns: &[Column], wanted: &[Column]) -> Result<Vec<usize>> {
    wanted.iter().map(|&column| position(columns, column)).collect()
}

/// These columns of `batch`, with one representation for equal values.
pub fn canonical_columns(batch: &RecordBatch, positions: &[usize]) -> Vec<ArrayRef> {
    canonical_arrays(positions.iter().map(|&at| batch.column(at)))
}

/// An array is copied at most once, however many keys name it.
pub fn canonical_arrays<'a>(arrays: impl IntoIterator<Item = &'a ArrayRef>) -> Vec<ArrayRef> {
    let mut copies = HashMap::new();
    let canonical = |array: &ArrayRef| match Form::of(array) != Form::Flat || is_copied(array.data_type()) {
        true => copies.entry(Arc::as_ptr(array).cast::<()>()).or_insert_with(|| expression::canonical(array)).clone(),
        false => array.clone(),
    };
    arrays.into_iter().map(canonical).collect()
}

/// Whether the canonical form of such an array is a copy.
pub fn is_copied(ty: &DataType) -> bool {
    model::Physical::of(ty).has_equal_spellings()
}

/// Unlike `slice`, it makes no new arrays if these are all of the rows.
pub fn part(batch: &RecordBatch, start: usize, rows: usize) -> RecordBatch {
    if rows == batch.num_rows() { batch.clone() } else { batch.slice(start, rows) }
}

pub fn take_rows(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch> {
    let rows = UInt32Array::from(rows);
    let arrays = batch.columns().iter().map(|array| expression::take(array, &rows));
    new_batch(batch.schema_ref(), arrays.collect::<Result<_>>()?, rows.len())
}

/// Whether it is a dictionary that keeps more alive than its rows would take if they were flat.
pub fn is_sparse_dictionary(array: &ArrayRef) -> bool {
    form::as_dictionary(array).is_some_and(|(codes, entries)| entries.len() > codes.len())
}

/// `batch`, or a copy of it if it keeps much more memory alive than its rows need. For batches that are kept for long.
pub fn compact(batch: RecordBatch) -> Result<RecordBatch> {
    // A copy would have the same entries.
    let entries: Vec<_> =
        batch.columns().iter().filter_map(|array| Some(form::as_dictionary(array)?.1.clone())).collect();
    let overhead_bytes = (batch.num_columns() + 1) * 512 + memory::buffers_bytes(&entries);
    match memory::held_bytes(&batch) > memory::batch_bytes(&batch) / 4 * 5 + overhead_bytes {
        true => take_rows(&batch, (0..batch.num_rows() as u32).collect()),
        false => Ok(batch),
    }
}

/// Chooses the delivered columns from those that an operator has.
#[derive(Clone)]
pub struct Projection {
    positions: Vec<usize>,
    schema: SchemaRef,
}

impl Projection {
    pub fn new(from: &[Column], to: &[Column]) -> Result<Self> {
        Ok(Self { positions: positions(from, to)?, schema: schema_for(to) })
    }

    pub fn pick(&self, arrays: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
        new_batch(&self.schema, self.positions.iter().map(|&at| arrays[at].clone()).collect(), rows)
    }

    pub fn apply(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        self.pick(batch.columns(), batch.num_rows())
    }

    pub fn stream(self, input: Batches) -> Batches {
        input.map(move |batch| self.apply(&batch?)).boxed()
    }
}

/// The size of each row of some arrays.
#[derive(Default)]
pub struct Widths {
    /// What a row of NULLs takes.
    pub fixed_bytes: usize,
    offsets: Vec<OffsetBuffer<i32>>,
    /// Of dictionaries: their codes, and the offsets of their entries.
    coded: Vec<(UInt32Array, OffsetBuffer<i32>)>,
    /// No row is wider.
    pub most_bytes: usize,
}

impl Widths {
    pub fn new<'a>(arrays: impl IntoIterator<Item = &'a ArrayRef>) -> Self {
        let mut widths = Self::default();
        for array in arrays {
            let (codes, values) = form::as_dictionary(array).map_or((None, array), |(codes, all)| (Some(codes), all));
            let Cells::Varying { offsets, .. } = Cells::new(values) else {
                let width = width_bytes(&form::flat_type(values.data_type())).or(width_bytes(values.data_type()));
                widths.fixed_bytes += width.unwrap_or(0);
                continue;
            };
            widths.fixed_bytes += offset_bytes(values);
            widths.most_bytes += match is_sparse_dictionary(array) {
                true => form::longest_even_bytes(values),
                false => form::longest_bytes(values),
            };
            match codes {
                Some(codes) => widths.coded.push((codes.clone(), offsets)),
                None => widths.offsets.push(offsets),
            }
        }
        widths.most_bytes += widths.fixed_bytes;
        widths
    }

    pub fn of(&self, row: usize) -> usize {
        let length = |offsets: &OffsetBuffer<i32>, at: usize| (offsets[at + 1] - offsets[at]) as usize;
        let coded = self.coded.iter().filter(|(codes, _)| codes.is_valid(row));
        self.fixed_bytes
            + self.offsets.iter().map(|offsets| length(offsets, row)).sum::<usize>()
            + coded.map(|(codes, offsets)| length(offsets, codes.value(row) as usize)).sum::<usize>()
    }
}

/// How many of the first `rows` make one batch: at least one. No row is wider than `most_bytes`.
pub fn fitting_rows(
    rows: Range<usize>,
    most_bytes: usize,
    bytes_of: impl Fn(usize) -> usize,
    limits: &Limits,
) -> usize {
    let count = rows.len().min(limits.batch_rows);
    if count.saturating_mul(most_bytes) <= limits.batch_bytes {
        return count;
    }
    // Measuring each row costs more than a few more batches do.
    let sure_rows = limits.batch_bytes / most_bytes;
    if sure_rows > limits.batch_rows / 8 {
        return count.div_ceil(count.div_ceil(sure_rows));
    }
    let mut bytes = 0;
    let full = rows.take(count).position(|row| {
        bytes += bytes_of(row);
        bytes >= limits.batch_bytes
    });
    full.map_or(count, |last| last + 1)
}

/// The same rows in the same order, with tiny batches put together, huge ones cut up, and empty ones left out.
pub fn even_out(mut input: Batches, limits: &Limits) -> Batches {
    let limits = limits.clone();
    Box::pin(try_stream! {
        let mut waiting = Waiting::default();
        while let Some(batch) = input.next().await {
            let batch = batch?;
            let (rows, bytes) = (batch.num_rows(), memory::batch_bytes(&batch));
            memory::check_room_for(&batch)?;
            let small = rows < limits.batch_rows / 4 && bytes < limits.batch_bytes / 4;
            if small {
                waiting.push(batch, bytes);
                if waiting.rows >= limits.batch_rows / 4 * 3
                    || waiting.bytes >= limits.batch_bytes / 4 * 3
                    || waiting.arrays >= memory::MOST_GATHERED_ARRAYS
                    || waiting.waited_batches >= MOST_WAITED_BATCHES
                {
                    yield waiting.take()?;
                }
            } else {
                if waiting.rows > 0 {
                    yield waiting.take()?;
                }
                if rows > limits.batch_rows || bytes > 2 * limits.batch_bytes {
                    let (widths, mut start) = (Widths::new(batch.columns()), 0);
                    while start < rows {
                        let count = fitting_rows(start..rows, widths.most_bytes, |row| widths.of(row), &limits);
                        yield batch.slice(start, count);
                        start += count;
                    }
                } else if rows > 0 {
                    yield batch;
                }
            }
            yield_if_due().await;
        }
        drop(input);
        if waiting.rows > 0 {
            yield waiting.take()?;
        }
    })
}

#[derive(Default)]
struct Waiting {
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
    arrays: usize,
    waited_batches: usize,
}

impl Waiting {
    fn push(&mut self, batch: RecordBatch, bytes: usize) {
        if batch.num_rows() > 0 {
            self.rows += batch.num_rows();
            self.bytes += bytes;
            self.arrays += batch.num_columns();
            // Many small batches must not each keep other entries alive.
            let mut firsts = self.batches.first().unwrap_or(&batch).columns().iter();
            let entries = |array: &ArrayRef| form::as_dictionary(array).map(|(_, entries)| Arc::as_ptr(entries).addr());
            let batch = form::map_columns(&batch, |array| {
                let is_other = firsts.next().and_then(entries) != entries(array);
                if is_other && is_sparse_dictionary(array) { form::flatten(array) } else { array.clone() }
            });
            self.batches.push(batch);
        }
        self.waited_batches += usize::from(self.rows > 0);
    }

    fn take(&mut self) -> Result<RecordBatch> {
        let Self { batches, .. } = std::mem::take(self);
        form::concat(&batches)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::BooleanArray;
    use futures::{TryStreamExt, stream};
    use memory::Governor;
    use model::Type;

    use super::*;
    use crate::Context;

    #[tokio::test]
    async fn few_tiny_batches_of_a_wide_table_wait_to_be_put_together() {
        let account = Governor::new(1 << 30, std::env::temp_dir()).unwrap().account();
        let column: ArrayRef = Arc::new(BooleanArray::from(vec![true]));
        let row = new_batch(&schema_of([Type::Boolean; 1500]), vec![column; 1500], 1);
        let batches = even_out(stream::repeat(row).take(100).boxed(), &Limits::new(&Context { account, workers: 1 }));
        let rows: Vec<_> = batches.map_ok(|batch| batch.num_rows()).try_collect().await.unwrap();
        assert!(rows.iter().sum::<usize>() == 100 && rows.iter().all(|&rows| rows < 10), "{rows:?}");
    }
}
