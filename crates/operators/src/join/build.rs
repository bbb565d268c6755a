//! Reading the build side, and deciding how much of it stays in memory.

use std::sync::Arc;

use arrow::{
    array::{BooleanArray, RecordBatch},
    buffer::NullBuffer,
    compute::filter_record_batch,
};
use futures::StreamExt;
use model::{Batches, Result};

use super::{
    ProbeFilter, Spilled, Task,
    codes::KeyRanges,
    shape::Shape,
    table::{self, Table},
};
use crate::{
    batch::compact,
    cells::{Cells, nulls_of},
    lanes::breathe,
    limits::Budget,
    partitions::Partitions,
};

/// A table's rows are numbered, and its strings located, by 31 bits.
const MOST_PER_TABLE: usize = i32::MAX as usize;

#[derive(Clone)]
pub struct Built {
    pub table: Arc<Table>,
    pub spilled: Option<Arc<Spilled>>,
}

pub async fn read(task: Arc<Task>, mut input: Batches, filter: ProbeFilter) -> Result<Built> {
    let Task { shape, limits, level, sharers } = &*task;
    let mut resident = Resident::new(shape, limits.budget(*sharers));
    let (partitions, mut spilled_count) = (Partitions::new(shape.build.schema.clone(), *level, limits), 0);
    let spill = |batch: RecordBatch, count| match count {
        0 => Ok(batch),
        _ => partitions.spill(&batch, &level.assign(&batch, &shape.build.keys), count),
    };
    let mut build_rows = 0;
    while let Some(batch) = input.next().await {
        let batch = without_hopeless_rows(shape, batch?)?;
        build_rows += batch.num_rows();
        resident.ranges.add(shape, &batch);
        resident.push(spill(batch, spilled_count)?)?;
        while !resident.fits() {
            // A third of the resident partitions go at a time, so all of these sweeps together cost as much as three.
            spilled_count += (level.partitions - spilled_count).div_ceil(3);
            for batch in resident.take_batches() {
                resident.push(spill(batch, spilled_count)?)?;
                breathe().await;
            }
        }
    }
    drop(input);
    filter.publish(shape, &resident.ranges, (spilled_count == 0).then_some(&resident.batches));

    let spilled = (spilled_count > 0).then(|| {
        let probe = Partitions::new(shape.probe.schema.clone(), *level, limits);
        Arc::new(Spilled { count: spilled_count, build: partitions, probe, build_rows, next_to_join: 0.into() })
    });
    Ok(Built { table: Arc::new(resident.into_table(shape).await?), spilled })
}

/// Leaves out the rows whose NULL keys match nothing, unless they are to be delivered for that very reason.
fn without_hopeless_rows(shape: &Shape, batch: RecordBatch) -> Result<RecordBatch> {
    let keys = shape.strict_keys(&shape.build);
    match keys.fold(None, |all, at| NullBuffer::union(all.as_ref(), nulls_of(batch.column(at)))) {
        Some(valid) if !shape.build.role.delivers_unmatched() => {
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
}

impl Resident {
    pub fn new(shape: &Shape, budget: Budget) -> Self {
        let column_bytes = vec![0; shape.build.columns.len()];
        Self { ranges: KeyRanges::new(shape), batches: Vec::new(), budget, rows: 0, held_bytes: 0, column_bytes }
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() > 0 {
            let batch = compact(batch)?;
            self.rows += batch.num_rows();
            self.held_bytes += memory::held_bytes(&batch);
            for (bytes, array) in self.column_bytes.iter_mut().zip(batch.columns()) {
                *bytes += match Cells::new(array) {
                    Cells::Fixed { bytes, .. } => bytes.len(),
                    cells => cells.varying_bytes() + size_of::<i32>() * array.len(),
                };
            }
            self.batches.push(batch);
        }
        Ok(())
    }

    /// The memory stays reserved.
    fn take_batches(&mut self) -> Vec<RecordBatch> {
        (self.rows, self.held_bytes) = (0, 0);
        self.column_bytes.fill(0);
        std::mem::take(&mut self.batches)
    }

    /// Reserves what making the table takes at its peak, if that is granted.
    pub fn fits(&mut self) -> bool {
        let largest_column_bytes = self.column_bytes.iter().copied().max().unwrap_or(0);
        self.rows.max(largest_column_bytes) < MOST_PER_TABLE && self.budget.try_resize(self.peak_bytes())
    }

    /// Columns are put together one at a time, and the index is made after that.
    fn peak_bytes(&self) -> usize {
        let largest_column_bytes = self.column_bytes.iter().copied().max().unwrap_or(0);
        self.held_bytes + largest_column_bytes.max(table::index_bytes(self.rows, &self.ranges))
    }

    pub async fn into_table(mut self, shape: &Shape) -> Result<Table> {
        self.budget.resize(self.peak_bytes());
        Table::new(shape, self.batches, &self.ranges, self.budget).await
    }
}
