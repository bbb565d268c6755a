//! `row_number()` without an order, by counting the rows of each key in a hash table.
//!
//! UPDATE .. FROM, DELETE .. USING and MERGE ask for it, to find the rows that have several partners. Nearly none has,
//! and a sort would copy every column of every row to learn that. Here the rows pass as they come (journal 2705).
//!
//! If the table is refused memory, the remaining rows are sorted after all. One more row for each key of the table then
//! stands for those that have passed.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, new_null_array},
    compute::filter_record_batch,
};
use async_stream::try_stream;
use futures::{StreamExt, TryStreamExt, future::ready, stream};
use model::{
    Aggregate, Batches, Column, ColumnId, Result, SortKey, Type, interrupt,
    logical::{Bound, Frame, Window, WindowCall, WindowFunction},
};

use crate::{
    aggregate::{Keys, MOST_GROUPS, MOVING_BYTES_PER_GROUP, SCRATCH_BYTES_PER_ROW},
    batch::{Projection, even_out, new_batch, positions, schema_for},
    limits::{Budget, Limits},
    workers::{merge, spread, yield_if_due},
};

/// No NULL takes more room in an array.
const NULL_BYTES: usize = 16;

pub fn is_enough_for(window: &Window) -> bool {
    let only_numbers = matches!(&window.calls[..], [call] if call.function == WindowFunction::RowNumber);
    only_numbers && window.order.is_empty() && !window.partition.is_empty()
}

/// `projection` chooses among the `columns` and the number.
pub fn run(
    columns: Vec<Column>,
    partition: Vec<Column>,
    projection: Projection,
    input: Vec<Batches>,
    limits: &Limits,
) -> Result<Vec<Batches>> {
    let (mut counts, mut input) = (Counts::new(columns, partition, limits)?, even_out(merge(input), limits));
    let numbered = Box::pin(try_stream! {
        while let Some(batch) = input.next().await.transpose()? {
            let Some(numbers) = counts.try_number(&batch)? else {
                let mut sorted = counts.number_by_sorting(stream::iter([Ok(batch)]).chain(input).boxed())?;
                while let Some(batch) = sorted.next().await {
                    yield projection.apply(&batch?)?;
                }
                return;
            };
            yield projection.pick(&[batch.columns(), &[numbers]].concat(), batch.num_rows())?;
            yield_if_due().await;
        }
    });
    Ok(spread(vec![numbered], limits.workers))
}

/// How many rows each key has had so far.
struct Counts {
    columns: Vec<Column>,
    partition: Vec<Column>,
    /// Those of `partition` among the `columns`.
    positions: Vec<usize>,
    keys: Keys,
    rows: Vec<i64>,
    /// The keys that there is room for.
    capacity: usize,
    budget: Budget,
    limits: Limits,
}

impl Counts {
    fn new(columns: Vec<Column>, partition: Vec<Column>, limits: &Limits) -> Result<Self> {
        let positions = positions(&columns, &partition)?;
        let keys = Keys::new(&Vec::from_iter(positions.iter().map(|&at| (at, columns[at].ty))));
        let (rows, budget) = (Vec::new(), limits.budget(1));
        Ok(Self { columns, partition, positions, keys, rows, capacity: 0, budget, limits: limits.clone() })
    }

    /// None, with nothing counted, if the memory is refused.
    fn try_number(&mut self, batch: &RecordBatch) -> Result<Option<ArrayRef>> {
        let keys = Vec::from_iter(self.positions.iter().map(|&at| batch.column(at).clone()));
        let needed = self.keys.groups() + batch.num_rows();
        let capacity = if needed <= self.capacity { self.capacity } else { needed.max(2 * self.capacity) };
        let mut bytes =
            self.held_bytes() + self.keys.next_allocations_bytes(&keys) + batch.num_rows() * SCRATCH_BYTES_PER_ROW;
        if capacity > self.capacity {
            bytes += (capacity - self.capacity) * (self.keys.group_bytes() + size_of::<i64>())
                + self.capacity * MOVING_BYTES_PER_GROUP;
        }
        if capacity > MOST_GROUPS || !self.budget.try_resize(bytes) {
            return Ok(None);
        }
        let groups = interrupt::watched(memory::check, || {
            if capacity > self.capacity {
                self.keys.grow(capacity);
                self.rows.reserve_exact(capacity - self.rows.len());
                self.capacity = capacity;
            }
            Ok(self.keys.groups_of(&keys, batch.num_rows(), false))
        })?;
        self.rows.resize(self.keys.groups(), 0);
        self.budget.resize(self.held_bytes());
        let next = |group: u32| {
            let rows = &mut self.rows[group as usize];
            *rows += 1;
            *rows
        };
        Ok(Some(Arc::new(Int64Array::from_iter_values(groups.into_iter().map(next)))))
    }

    fn held_bytes(&self) -> usize {
        self.keys.held_bytes() + self.rows.capacity() * size_of::<i64>()
    }

    /// The `rest` with their numbers. Each is a running sum of weights, in which the row for the counted ones comes first.
    fn number_by_sorting(self, rest: Batches) -> Result<Batches> {
        let unused = self.columns.iter().map(|column| column.id.0 + 1).max().unwrap_or(0);
        let [number, weight, is_real] = [(0, Type::BigInt), (1, Type::BigInt), (2, Type::Boolean)]
            .map(|(at, ty)| Column { id: ColumnId(unused + at), ty });
        let (function, frame) =
            (WindowFunction::Aggregate(Aggregate::SumCounts), Frame { start: Bound::Unbounded, end: Bound::Rows(0) });
        let window = Window {
            partition: self.partition.clone(),
            order: vec![SortKey { column: is_real, descending: false, nulls_first: false }],
            peer_keys: 1,
            calls: vec![WindowCall { function, args: vec![weight], frame, output: number }],
        };
        let [weighed, numbered] = [weight, number].map(|column| [&self.columns[..], &[column, is_real]].concat());
        let (schema, limits) = (schema_for(&weighed), self.limits.clone());
        let real = rest.map_ok(|batch| (batch.columns().to_vec(), vec![1; batch.num_rows()], true));
        let counted = stream::iter(self.into_rows()).map_ok(|(arrays, weights)| (arrays, weights, false));
        let input = counted.chain(real).and_then(move |(mut arrays, weights, is_real)| {
            let rows = weights.len();
            arrays.push(Arc::new(Int64Array::from(weights)));
            arrays.push(Arc::new(BooleanArray::from(vec![is_real; rows])));
            ready(new_batch(&schema, arrays, rows))
        });
        let sorted = super::by_sorting(&weighed, &numbered, &window, vec![input.boxed()], &limits)?;
        let only_real = |batch: RecordBatch| {
            filter_record_batch(&batch, batch.column(batch.num_columns() - 1).as_boolean()).map_err(Into::into)
        };
        let real = merge(sorted).and_then(move |batch| ready(only_real(batch)));
        Ok(real.try_filter(|batch| ready(batch.num_rows() > 0)).boxed())
    }

    /// A row for each key, with NULL in the other columns, and how many it stands for. The memory is freed after the last.
    fn into_rows(mut self) -> impl Iterator<Item = Result<(Vec<ArrayRef>, Vec<i64>)>> + Send {
        self.keys.free_index();
        self.budget.resize(self.held_bytes());
        let (mut left, mut start) = (Some(self), 0);
        std::iter::from_fn(move || {
            left.take_if(|counts| start == counts.rows.len());
            let Self { columns, positions, keys, rows, limits, .. } = left.as_ref()?;
            let most_rows = (limits.batch_bytes / (columns.len() * NULL_BYTES)).clamp(1, limits.batch_rows.max(1));
            let mut count = most_rows.min(rows.len() - start);
            while count > 1 && keys.varying_bytes(start..start + count) > limits.batch_bytes {
                count /= 2;
            }
            let groups = start..start + count;
            start += count;
            let mut arrays = Vec::from_iter(columns.iter().map(|column| new_null_array(&column.ty.arrow(), count)));
            let filled = positions.iter().zip(keys.arrays(groups.clone())).try_for_each(|(&at, key)| {
                arrays[at] = key?;
                Ok(())
            });
            Some(filled.map(|()| (arrays, rows[groups].to_vec())))
        })
    }
}
