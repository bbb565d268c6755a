//! The rows of one run, sorted in memory.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use model::{Batches, Place, Result, interleave};

use super::{
    order::{Order, Threshold},
    ordinals::sorted_places,
};
use crate::{
    batch::{Widths, compact, fitting_rows, new_batch},
    limits::{Budget, Limits},
};

pub struct Buffer {
    order: Arc<Order>,
    batches: Vec<RecordBatch>,
    rows: usize,
    held_bytes: usize,
    /// What sorting may take for keys. It is a part of `held_bytes`.
    key_bytes: usize,
    budget: Budget,
}

impl Buffer {
    pub fn new(order: Arc<Order>, budget: Budget) -> Self {
        Self { order, batches: Vec::new(), rows: 0, held_bytes: 0, key_bytes: 0, budget }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// Keeps the batch in any case, and says whether the buffer still fits.
    pub fn push(&mut self, batch: RecordBatch) -> Result<bool> {
        if batch.num_rows() == 0 {
            return Ok(true);
        }
        let batch = compact(batch)?;
        let key_bytes = self.order.most_key_bytes(&batch);
        self.rows += batch.num_rows();
        self.held_bytes += memory::held_bytes(&batch) + key_bytes + batch.num_rows() * size_of::<Place>();
        self.key_bytes += key_bytes;
        self.batches.push(batch);
        Ok(self.fits())
    }

    /// Whether so many workers could each copy such rows, once their keys are freed.
    pub fn has_room_for_copy(&self, sharers: usize) -> bool {
        self.held_bytes.saturating_sub(2 * self.key_bytes) <= self.budget.account().spare_bytes() / sharers
    }

    pub fn fits(&mut self) -> bool {
        let fits = self.budget.try_resize(self.held_bytes);
        self.budget.resize(self.held_bytes);
        fits
    }

    /// Drops all but the first `count` rows, of which there must be more. For a moment it holds those twice, and
    /// it does nothing if there is no room for that.
    pub fn try_keep_first(&mut self, count: usize, limits: &Limits) -> Result<Option<Threshold>> {
        let copy_bytes = self.held_bytes / self.rows * count;
        if copy_bytes > limits.floor_bytes && !self.budget.try_resize(self.held_bytes + copy_bytes) {
            return Ok(None);
        }
        let mut entries = sorted_places(&self.order, &self.batches)?;
        let last = entries[count - 1];
        let threshold = Threshold::new(&self.order, &self.batches[last.batch as usize], last.row as usize)?;
        entries.truncate(count);
        (self.rows, self.held_bytes, self.key_bytes) = (0, 0, 0);
        let kept: Result<Vec<_>> = gather(std::mem::take(&mut self.batches), entries, limits.clone()).collect();
        kept?.into_iter().try_for_each(|batch| self.push(batch).map(drop))?;
        Ok(Some(threshold))
    }

    /// Sorts now, and copies rows as they are read.
    pub fn into_sorted(self, limits: &Limits) -> Result<Batches> {
        let entries = sorted_places(&self.order, &self.batches)?;
        let Self { batches, mut budget, held_bytes, key_bytes, .. } = self;
        budget.resize(held_bytes - key_bytes);
        let held_until_dropped = move |_: &_| _ = &budget;
        Ok(stream::iter(gather(batches, entries, limits.clone()).inspect(held_until_dropped)).boxed())
    }
}

pub fn gather(
    batches: Vec<RecordBatch>,
    entries: Vec<Place>,
    limits: Limits,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let widths: Vec<_> = batches.iter().map(|batch| Widths::new(batch.columns())).collect();
    let (most_bytes, mut start) = (widths.iter().map(|widths| widths.most_bytes).max().unwrap_or(0), 0);
    std::iter::from_fn(move || {
        let bytes_of = |at: usize| widths[entries[at].batch as usize].of(entries[at].row as usize);
        let entries = &entries[start..][..fitting_rows(start..entries.len(), most_bytes, bytes_of, &limits)];
        start += entries.len();
        (!entries.is_empty()).then(|| interleave_rows(&batches, entries))
    })
}

pub fn interleave_rows(batches: &[RecordBatch], places: &[Place]) -> Result<RecordBatch> {
    let column = |at| {
        memory::check()?;
        interleave(&Vec::from_iter(batches.iter().map(|batch| batch.column(at).as_ref())), places)
    };
    new_batch(batches[0].schema_ref(), (0..batches[0].num_columns()).map(column).collect::<Result<_>>()?, places.len())
}
