//! Reading the build side, and deciding how much of it stays in memory.

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanArray, RecordBatch},
    buffer::NullBuffer,
    compute::filter_record_batch,
};
use futures::{StreamExt, stream};
use model::{
    Batches, Result,
    form::{Form, flatten_batch},
};
use parking_lot::Mutex;

use super::{
    ProbeFilter, Spilled, Task,
    codes::KeyRanges,
    columns::{admitted, have_same_entries},
    index::index_bytes,
    search::Paths,
    shape::Shape,
    spiller::Spiller,
    table::{Table, copied_bytes},
};
use crate::{
    batch::compact,
    cells::{flat_bytes, nulls_of},
    limits::Budget,
    workers::merge,
};

/// A table's rows are numbered, and its strings located, by 31 bits.
const MOST_PER_TABLE: usize = i32::MAX as usize;

/// Each sweep of the resident rows costs the same and saves less than the last. When less than this part of the
/// partitions would stay, all go.
const LEAST_KEPT_DIVISOR: usize = 4;

/// So few rows with NULL keys are not worth copying the others to be rid of. The index passes over them.
const FEW_NULLS_ONE_IN: usize = 8;

/// A table is made by several workers if each gets so many rows, which is about a millisecond's work.
const BATCHES_WORTH_A_WORKER: usize = 16;

/// Copying this much into fresh memory takes about as long as indexing a batch. So wide rows get more workers.
const COPIED_BYTES_PER_BATCH: usize = 128 << 10;

#[derive(Clone)]
pub struct Built {
    pub table: Arc<Table>,
    pub spilled: Option<Arc<Spilled>>,
}

/// The workers spill side by side, and only the rows that stay in memory come together.
pub async fn read(task: Arc<Task>, streams: Vec<Batches>, filter: ProbeFilter) -> Result<Built> {
    let Task { shape, limits, level, sharers } = &*task;
    let mut resident = Resident::new(shape, limits.budget(*sharers));
    let spiller = Spiller::new(&task, &shape.build, 0);
    let spilled_ranges = Arc::new(Mutex::new(KeyRanges::new(shape)));
    let split = |input| {
        let (task, ranges) = (task.clone(), spilled_ranges.clone());
        spiller.clone().split(input, move |batch| {
            let of_batch = KeyRanges::of(&task.shape, batch);
            ranges.lock().merge(&of_batch);
            task.assign(batch, &task.shape.build)
        })
    };
    let hopeful = |stream: Batches| {
        let task = task.clone();
        stream
            .map(move |batch| without_hopeless_rows(&task.shape, admitted(&task.shape, batch?, &task.limits.account)))
            .boxed()
    };

    let mut input = merge(streams.into_iter().map(hopeful).map(split).collect());
    while let Some(batch) = input.next().await {
        let mut batch = batch?;
        resident.ranges.merge(&KeyRanges::of(shape, &batch));
        // More partitions may have gone to disk since its worker split this batch.
        if spiller.spilled() > 0 && batch.num_rows() > 0 {
            batch = flatten_batch(batch);
            batch = spiller.partitions.spill(&batch, &task.assign(&batch, &shape.build), spiller.spilled())?;
        }
        resident.push(batch)?;
        while !resident.fits() {
            // A third of the resident partitions go at a time.
            let kept = (level.partitions - spiller.spilled()) * 2 / 3;
            spiller.set_spilled(level.partitions - if kept * LEAST_KEPT_DIVISOR < level.partitions { 0 } else { kept });
            let mut staying = split(stream::iter(resident.take_batches()).map(Ok).boxed());
            while let Some(batch) = staying.next().await {
                resident.push(batch?)?;
            }
        }
    }
    drop(input);
    let mut ranges = KeyRanges::new(shape);
    ranges.merge(&resident.ranges);
    ranges.merge(&spilled_ranges.lock());
    filter.publish(shape, &ranges, (spiller.spilled() == 0).then_some(&resident.batches));

    let spilled = (spiller.spilled() > 0).then(|| {
        let (probe, build_rows) = (Spiller::new(&task, &shape.probe, spiller.spilled()), spiller.partitions.rows());
        Arc::new(Spilled { build: spiller, probe, build_rows: build_rows + resident.rows, next_to_join: 0.into() })
    });
    let batches = (resident.rows / limits.batch_rows).max(resident.held_bytes / COPIED_BYTES_PER_BATCH);
    let workers = (limits.workers / sharers).min(batches / BATCHES_WORTH_A_WORKER);
    // Sharing the work adds to it, and two workers would gain too little.
    let workers = if workers > 2 { workers } else { 1 };
    let table = Arc::new(resident.into_table(shape, workers).await?);
    if spilled.is_none() {
        filter.publish_runtime_filter(shape, &table);
    }
    Ok(Built { table, spilled })
}

/// Leaves out the rows whose NULL keys match nothing, unless they are to be delivered for that very reason.
fn without_hopeless_rows(shape: &Shape, batch: RecordBatch) -> Result<RecordBatch> {
    let keys = shape.strict_keys(&shape.build);
    match keys.fold(None, |all, at| NullBuffer::union(all.as_ref(), nulls_of(batch.column(at)))) {
        Some(valid)
            if !shape.build.role.delivers_unmatched() && valid.null_count() * FEW_NULLS_ONE_IN > valid.len() =>
        {
            Ok(filter_record_batch(&batch, &BooleanArray::new(valid.into_inner(), None))?)
        }
        _ => Ok(batch),
    }
}

/// The build rows that are to go into the next table, and the memory to make it.
pub struct Resident {
    pub ranges: KeyRanges,
    batches: Vec<RecordBatch>,
    budget: Budget,
    rows: usize,
    held_bytes: usize,
    column_bytes: Vec<usize>,
    keys: Vec<usize>,
    copied_bytes: usize,
    paths: Option<Arc<Paths>>,
    search_bytes: usize,
}

impl Resident {
    pub fn new(shape: &Shape, budget: Budget) -> Self {
        let column_bytes = vec![0; shape.build.columns.len()];
        Self {
            ranges: KeyRanges::new(shape),
            batches: Vec::new(),
            budget,
            rows: 0,
            held_bytes: 0,
            column_bytes,
            keys: shape.build.keys.clone(),
            copied_bytes: 0,
            paths: shape.paths().cloned(),
            search_bytes: 0,
        }
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() > 0 {
            // Entries that the batch before it has too are counted already.
            let earlier = self.batches.last().map(RecordBatch::columns).unwrap_or_default();
            let counted =
                batch.columns().iter().zip(earlier).filter(|(array, earlier)| have_same_entries(array, earlier));
            let counted: Vec<_> = counted.map(|(array, _)| array.as_any_dictionary().values().clone()).collect();
            let batch = compact(batch)?;
            self.rows += batch.num_rows();
            self.held_bytes += memory::held_bytes(&batch) - memory::buffers_bytes(&counted);
            self.copied_bytes += copied_bytes(&self.keys, &batch);
            self.search_bytes += self.paths.as_ref().map_or(0, |paths| paths.index_bytes(&batch));
            for (bytes, array) in self.column_bytes.iter_mut().zip(batch.columns()) {
                let flat_bytes = flat_bytes(array);
                *bytes += flat_bytes;
                // It may have to be flattened, if other pieces of its column are flat.
                if Form::of(array) != Form::Flat {
                    self.held_bytes +=
                        flat_bytes - array.len() * array.data_type().primitive_width().unwrap_or(size_of::<u32>());
                }
            }
            self.batches.push(batch);
        }
        Ok(())
    }

    /// The memory stays reserved.
    fn take_batches(&mut self) -> Vec<RecordBatch> {
        (self.rows, self.held_bytes, self.copied_bytes, self.search_bytes) = (0, 0, 0, 0);
        self.column_bytes.fill(0);
        std::mem::take(&mut self.batches)
    }

    /// Reserves what making the table takes at its peak, if that is granted.
    pub fn fits(&mut self) -> bool {
        let largest_column_bytes = self.column_bytes.iter().copied().max().unwrap_or(0);
        self.rows.max(largest_column_bytes) < MOST_PER_TABLE && self.budget.try_resize(self.peak_bytes())
    }

    /// Columns are put together one at a time, and the copies of the keys and the index are made after that.
    fn peak_bytes(&self) -> usize {
        let largest_column_bytes = self.column_bytes.iter().copied().max().unwrap_or(0);
        self.held_bytes
            + largest_column_bytes.max(self.copied_bytes + self.search_bytes + index_bytes(self.rows, &self.ranges))
    }

    pub async fn into_table(mut self, shape: &Shape, workers: usize) -> Result<Table> {
        self.budget.resize(self.peak_bytes());
        Table::new(shape, self.batches, &self.ranges, self.search_bytes, workers, self.budget).await
    }
}
