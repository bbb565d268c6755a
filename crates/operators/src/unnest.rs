//! Repeats each row for the members of its sets. It holds no rows, and delivers a set of any length in batches.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Builder, RecordBatch, UInt32Array};
use async_stream::try_stream;
use expression::array::Members;
use futures::StreamExt;
use model::{Batches, Column, Result, logical::Unnest, plan::Plan};

use crate::{
    batch::{Projection, Widths, even_out, positions},
    limits::Limits,
    workers::yield_if_due,
};

struct Shape {
    unnest: Unnest,
    /// The positions in the input of the sets, and of the columns that are delivered again.
    sets: Vec<usize>,
    repeated: Vec<usize>,
    /// For each set, whether its members are delivered. Others are only counted.
    is_read: Vec<bool>,
    is_numbered: bool,
    /// What a row's new columns take at least.
    added_bytes: usize,
    projection: Projection,
    limits: Limits,
}

pub fn run(plan: &Plan, unnest: &Unnest, input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let columns = &plan.inputs[0].columns;
    let delivered = |all: &[Column]| Vec::from_iter(all.iter().copied().filter(|column| plan.columns.contains(column)));
    let (repeated, added) = (delivered(columns), delivered(&unnest.outputs()));
    let shape = Arc::new(Shape {
        unnest: unnest.clone(),
        sets: positions(columns, &unnest.reads())?,
        repeated: positions(columns, &repeated)?,
        is_read: unnest.sets.iter().map(|(_, member)| added.contains(member)).collect(),
        is_numbered: added.contains(&unnest.ordinality),
        added_bytes: added.iter().map(|column| memory::least_value_bytes(column.ty)).sum(),
        projection: Projection::new(&[repeated, added].concat(), &plan.columns)?,
        limits: limits.clone(),
    });
    let worker = |mut input: Batches| {
        let shape = shape.clone();
        let copies = try_stream! {
            while let Some(batch) = input.next().await {
                let batch = batch?;
                let mut expansion = Expansion::new(&shape, &batch);
                while let Some(copies) = expansion.next_batch()? {
                    yield copies;
                    yield_if_due().await;
                }
                yield_if_due().await;
            }
        };
        even_out(Box::pin(copies), limits)
    };
    Ok(input.into_iter().map(worker).collect())
}

/// One batch of the input, part of which has been delivered.
struct Expansion<'a> {
    shape: &'a Shape,
    batch: &'a RecordBatch,
    members: Vec<Members<'a>>,
    widths: Widths,
    /// How many rows have been opened.
    opened: usize,
    /// Of the last of those: how many members its longest set has, and how many have been delivered.
    length: u64,
    done: u64,
}

impl<'a> Expansion<'a> {
    fn new(shape: &'a Shape, batch: &'a RecordBatch) -> Self {
        let sets = shape.sets.iter().zip(&shape.unnest.sets);
        let members = sets.map(|(&at, (_, member))| Members::new(batch.column(at), member.ty)).collect();
        let widths = Widths::new(shape.repeated.iter().map(|&at| batch.column(at)));
        Self { shape, batch, members, widths, opened: 0, length: 0, done: 0 }
    }

    /// The members of varying length take no more than their sets do in the input, so only the repeated columns count.
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Shape { limits, is_numbered, .. } = self.shape;
        let (mut rows, mut numbers, mut bytes) = (Vec::new(), Int64Builder::with_capacity(0), 0);
        while rows.len() < limits.batch_rows && bytes < limits.batch_bytes {
            let mut wanted = self.length - self.done;
            if wanted == 0 {
                if self.opened == self.batch.num_rows() {
                    break;
                }
                self.length = self.members.iter_mut().map(|set| set.open(self.opened)).max().unwrap_or(0);
                (self.opened, self.done) = (self.opened + 1, 0);
                wanted = self.length.max(self.shape.unnest.keeps_empty.into());
            }
            let (row, mut count) = (self.opened - 1, wanted.min((limits.batch_rows - rows.len()) as u64) as usize);
            let row_bytes = self.widths.of(row) + self.shape.added_bytes;
            if bytes + count * row_bytes > limits.batch_bytes {
                count = (limits.batch_bytes - bytes).div_ceil(row_bytes);
            }
            bytes += count * row_bytes;
            rows.resize(rows.len() + count, row as u32);
            self.members.iter_mut().zip(&self.shape.is_read).filter(|it| *it.1).for_each(|(set, _)| set.read(count));
            if *is_numbered {
                numbers.extend((self.done + 1..).take(count).map(|number| (self.length > 0).then_some(number as i64)));
            }
            self.done = self.length.min(self.done + count as u64);
        }
        if rows.is_empty() {
            return Ok(None);
        }
        let rows = UInt32Array::from(rows);
        let repeated = self.shape.repeated.iter().map(|&at| expression::take(self.batch.column(at), &rows));
        let mut arrays = repeated.collect::<Result<Vec<_>>>()?;
        arrays.extend(self.members.iter_mut().zip(&self.shape.is_read).filter(|it| *it.1).map(|(set, _)| set.finish()));
        arrays.extend(is_numbered.then(|| Arc::new(numbers.finish()) as ArrayRef));
        self.shape.projection.pick(&arrays, rows.len()).map(Some)
    }
}
