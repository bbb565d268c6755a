//! The operators that hold no rows: Values, Series, Filter, Map, Limit and Union.

use std::{collections::HashSet, sync::Arc};

use arrow::{
    array::{Int64Array, RecordBatch},
    compute::cast,
};
use async_stream::try_stream;
use expression::{Compiled, CompiledList, is_beyond_limit, value_limit_bytes, values_bytes, within_limit};
use futures::{StreamExt, stream};
use model::{Batches, Column, Error, Expr, Result, SqlState, Value, logical::Series, plan::Plan};

use crate::{
    batch::{Projection, even_out, new_batch, part, schema_for, take_rows},
    limits::Limits,
    workers::{self, merge, yield_if_due},
};

pub fn values(plan: &Plan, rows: &[Vec<Value>], limits: &Limits) -> Batches {
    let array = |(at, column): (usize, &Column)| Value::to_array(column.ty, rows.iter().map(|row| &row[at]));
    let batch = new_batch(&schema_for(&plan.columns), plan.columns.iter().enumerate().map(array).collect(), rows.len());
    even_out(stream::iter([batch]).boxed(), limits)
}

pub fn series(plan: &Plan, Series { column, start, stop, step }: Series, limits: &Limits) -> Result<Batches> {
    if step == 0 {
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let (projection, batch_rows) = (Projection::new(&[column], &plan.columns)?, limits.batch_rows);
    let mut numbers = std::iter::successors(Some(start), move |number| number.checked_add(step))
        .take_while(move |&number| if step > 0 { number <= stop } else { number >= stop })
        .peekable();
    Ok(Box::pin(try_stream! {
        while numbers.peek().is_some() {
            let array = Int64Array::from(numbers.by_ref().take(batch_rows).collect::<Vec<_>>());
            yield projection.pick(&[cast(&array, &column.ty.arrow())?], array.len())?;
            yield_if_due().await;
        }
    }))
}

pub fn filter(plan: &Plan, condition: &Expr, input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let columns = &plan.inputs[0].columns;
    let (condition, projection) = (Compiled::new(condition, columns)?, Projection::new(columns, &plan.columns)?);
    let kept = in_steps(input, limits, 0, move |batch| {
        let (all, rows) = (projection.apply(batch)?, model::form::positions(condition.select_at_once(batch)?.values()));
        Ok((if rows.len() == all.num_rows() { all } else { take_rows(&all, rows)? }, 0))
    });
    Ok(kept.into_iter().map(|stream| even_out(stream, limits)).collect())
}

pub fn map(plan: &Plan, exprs: &[(Column, Expr)], input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let mut columns = plan.inputs[0].columns.clone();
    let compiled = CompiledList::new(&Vec::from_iter(exprs.iter().map(|it| &it.1)), &columns)?;
    columns.extend(exprs.iter().map(|&(column, _)| column));
    let projection = Projection::new(&columns, &plan.columns)?;
    // Even NULLs take this much, as when few columns are written to a wide table.
    let width_bytes = |columns: &[Column]| columns.iter().map(|it| memory::least_value_bytes(it.ty)).sum::<usize>();
    let row_bytes = width_bytes(&columns).max(width_bytes(&plan.columns)) - width_bytes(&plan.inputs[0].columns);
    Ok(in_steps(input, limits, row_bytes, move |batch| {
        let (mut arrays, mut made_bytes) = (batch.columns().to_vec(), 0);
        compiled.evaluate(batch, |array| {
            made_bytes += if arrays.iter().any(|had| Arc::ptr_eq(had, &array)) { 0 } else { values_bytes(&array) };
            arrays.push(array);
            within_limit(made_bytes)
        })?;
        // A column that is delivered again costs nothing here, but as much as a new one wherever the batch is copied.
        let (mapped, mut seen) = (projection.pick(&arrays, batch.num_rows())?, HashSet::new());
        let repeats = mapped.columns().iter().filter(|array| !seen.insert(Arc::as_ptr(array).addr()));
        made_bytes += repeats.map(|array| values_bytes(array)).sum::<usize>();
        within_limit(made_bytes)?;
        Ok((mapped, made_bytes))
    }))
}

/// Expressions can make far more than they are given, so a step takes as many rows as made a batch last time.
/// `compute` gives its result, and how many of its bytes are new. It adds at least `row_bytes` to each row.
fn in_steps(
    input: Vec<Batches>,
    limits: &Limits,
    row_bytes: usize,
    compute: impl Fn(&RecordBatch) -> Result<(RecordBatch, usize)> + Send + Sync + 'static,
) -> Vec<Batches> {
    let compute = Arc::new(compute);
    let target_bytes = (2 * limits.batch_bytes).min(value_limit_bytes() / 2);
    let most_rows = target_bytes.checked_div(row_bytes).unwrap_or(usize::MAX).max(1);
    let worker = |mut input: Batches| -> Batches {
        let compute = compute.clone();
        Box::pin(try_stream! {
            let mut step_rows = usize::MAX;
            while let Some(batch) = input.next().await {
                let (batch, mut start) = (batch?, 0);
                while start < batch.num_rows() {
                    let rows = step_rows.min(most_rows).min(batch.num_rows() - start);
                    match compute(&part(&batch, start, rows)) {
                        Err(error) if rows > 1 && is_beyond_limit(&error) => step_rows = rows.div_ceil(4),
                        computed => {
                            let (computed, made_bytes) = computed?;
                            start += rows;
                            step_rows = (rows * target_bytes / made_bytes.max(1)).clamp(1, step_rows.saturating_add(step_rows / 8 + 1));
                            yield computed;
                        }
                    }
                    yield_if_due().await;
                }
            }
        })
    };
    input.into_iter().map(worker).collect()
}

/// Passes every batch of every stream through `change`.
pub fn each_batch(
    streams: Vec<Batches>,
    change: impl Fn(&RecordBatch) -> Result<RecordBatch> + Send + Sync + 'static,
) -> Vec<Batches> {
    let change = Arc::new(change);
    let worker = |mut input: Batches| -> Batches {
        let change = change.clone();
        Box::pin(try_stream! {
            while let Some(changed) = input.next().await.map(|batch| change(&batch?)) {
                yield changed?;
                yield_if_due().await;
            }
        })
    };
    streams.into_iter().map(worker).collect()
}

pub fn limit(plan: &Plan, offset: u64, count: Option<u64>, input: Vec<Batches>) -> Result<Batches> {
    Ok(Projection::new(&plan.inputs[0].columns, &plan.columns)?.stream(cut(merge(input), offset, count)))
}

/// Drops `input` as soon as it has the last row that it wants.
pub fn cut(mut input: Batches, mut offset: u64, count: Option<u64>) -> Batches {
    let mut wanted = count.unwrap_or(u64::MAX);
    if wanted == 0 {
        return workers::empty();
    }
    Box::pin(try_stream! {
        while let Some(batch) = input.next().await {
            let batch = batch?;
            let skipped = offset.min(batch.num_rows() as u64);
            let kept = wanted.min(batch.num_rows() as u64 - skipped);
            (offset, wanted) = (offset - skipped, wanted - kept);
            let batch = batch.slice(skipped as usize, kept as usize);
            if wanted == 0 {
                drop(input);
                yield batch;
                return;
            }
            if kept > 0 {
                yield batch;
            }
            yield_if_due().await;
        }
    })
}

/// Each worker reads its part of one input after another, so that the inputs do not all hold memory at once.
pub fn union(inputs: Vec<Vec<Batches>>) -> Vec<Batches> {
    let count = inputs.iter().map(Vec::len).max().unwrap_or(1);
    let mut parts: Vec<Vec<Batches>> = (0..count).map(|_| Vec::new()).collect();
    for streams in inputs {
        parts.iter_mut().zip(streams).for_each(|(parts, stream)| parts.push(stream));
    }
    parts.into_iter().map(|parts| stream::iter(parts).flatten().boxed()).collect()
}
