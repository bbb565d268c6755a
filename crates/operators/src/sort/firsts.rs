//! The first rows of each partition: roughly, before a window moves and sorts them, or exactly, in a window's place.

use std::sync::Arc;

use arrow::{
    array::{BooleanArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::filter_record_batch,
};
use async_stream::try_stream;
use futures::{StreamExt, TryStreamExt, stream};
use memory::Spool;
use model::{
    Batches, Column, Result, SortKey,
    plan::{Plan, TopOfEach},
};

use super::{
    Order,
    leaders::{Leaders, Rule},
};
use crate::{
    batch::{Projection, even_out},
    limits::Limits,
    window::shares,
    workers::{merge, spread, yield_if_due},
};

/// If more than half of this many rows are among the first of their partitions, looking at more is a waste.
const TRIAL_ROWS: usize = 1 << 16;

/// Dealing rows into shares copies each twice, which takes about as long as a second worker saves.
const MOST_WORKERS_OF_ONE_TABLE: usize = 2;

/// Each worker keeps the leaders among its own rows. It may deliver too many, so it never spills: when memory is refused,
/// it delivers what it holds and starts anew.
pub fn roughly(plan: &Plan, top: &TopOfEach, input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let (columns, sharers) = (&plan.inputs[0].columns, input.len());
    let (rule, projection) = (Rule::new(top, columns)?, Projection::new(columns, &plan.columns)?);
    let worker = |input: Batches| {
        let (rule, mut budget, mut input) = (rule.clone(), limits.budget(sharers), even_out(input, limits).fuse());
        let kept = Box::pin(try_stream! {
            let (mut leaders, mut seen_rows, mut delivered_rows) = (Leaders::new(&rule), 0, 0);
            while seen_rows < TRIAL_ROWS || delivered_rows + leaders.best_rows() <= seen_rows / 2 {
                let Some(batch) = input.try_next().await? else { break };
                if !leaders.try_make_room(&batch, &mut budget) {
                    for batch in std::mem::replace(&mut leaders, Leaders::new(&rule)).finish(true) {
                        let batch = batch?;
                        delivered_rows += batch.num_rows();
                        yield batch;
                    }
                }
                seen_rows += batch.num_rows();
                leaders.push(batch)?;
                budget.resize(leaders.held_bytes());
            }
            for batch in leaders.finish(true) {
                yield batch?;
            }
            drop(budget);
            while let Some(batch) = input.next().await {
                yield batch?;
            }
        });
        even_out(projection.clone().stream(kept), limits)
    };
    Ok(input.into_iter().map(worker).collect())
}

/// One row of each partition.
pub fn exactly(plan: &Plan, top: &TopOfEach, input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let columns = plan.inputs[0].columns.clone();
    let (rule, projection) = (Rule::new(top, &columns)?, Projection::new(&columns, &plan.columns)?);
    let firsts = Arc::new(Firsts { rule, top: top.clone(), columns });
    let found = match limits.workers <= MOST_WORKERS_OF_ONE_TABLE {
        true => spread(vec![firsts.by_hashing(merge(input), limits, None)], limits.workers),
        false => firsts.in_shares(input, limits)?,
    };
    Ok(found.into_iter().map(|found| even_out(projection.clone().stream(found), limits)).collect())
}

struct Firsts {
    rule: Arc<Rule>,
    top: TopOfEach,
    columns: Vec<Column>,
}

impl Firsts {
    fn in_shares(self: Arc<Self>, input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
        let (firsts, sharers) = (self.clone(), Some(limits.workers));
        let compute = move |input, _, limits: &Limits| Ok(firsts.clone().by_hashing(merge(input), limits, sharers));
        shares::run(&self.columns, &self.top.partition, input, limits, compute)
    }

    /// If memory is refused, the leaders so far and the rest of the input are dealt into shares, which can spill. A share,
    /// which has `sharers` beside it, is sorted instead.
    fn by_hashing(self: Arc<Self>, input: Batches, limits: &Limits, sharers: Option<usize>) -> Batches {
        let (mut input, limits) = (even_out(input, limits), limits.clone());
        Box::pin(try_stream! {
            let (mut leaders, mut budget, mut refused) = (Leaders::new(&self.rule), limits.budget(sharers.unwrap_or(1)), None);
            while let Some(batch) = input.try_next().await? {
                if !leaders.try_make_room(&batch, &mut budget) {
                    refused = Some(batch);
                    break;
                }
                leaders.push(batch)?;
            }
            budget.resize(leaders.held_bytes());
            let mut firsts = stream::iter(leaders.finish(false)).boxed();
            if let Some(refused) = refused {
                let mut so_far = Spool::new(&limits.account);
                so_far.spill()?;
                while let Some(batch) = firsts.try_next().await? {
                    so_far.push(model::form::flatten_batch(batch))?;
                    yield_if_due().await;
                }
                budget.resize(0);
                let all = so_far.finish().read().chain(stream::iter([Ok(refused)])).chain(input).boxed();
                firsts = match sharers {
                    Some(_) => by_sorting(all, &self.top, &self.columns, &limits)?,
                    None => merge(self.in_shares(vec![all], &limits)?),
                };
            }
            while let Some(batch) = firsts.try_next().await? {
                yield batch;
            }
        })
    }
}

fn by_sorting(input: Batches, top: &TopOfEach, columns: &[Column], limits: &Limits) -> Result<Batches> {
    let by_partition = top.partition.iter().map(|&column| SortKey { column, descending: false, nulls_first: false });
    let by_partition = Vec::from_iter(by_partition);
    let (partitions, mut last) = (Order::new(&by_partition, columns)?, Vec::new());
    let mut first_rows = move |batch: RecordBatch| {
        let keys = partitions.keys(&batch)?;
        let before = |row: usize| row.checked_sub(1).map_or(&last[..], |before| keys.row(before).data());
        let are_first = BooleanBuffer::collect_bool(batch.num_rows(), |row| keys.row(row).data() != before(row));
        last = before(batch.num_rows()).to_vec();
        Ok(filter_record_batch(&batch, &BooleanArray::new(are_first, None))?)
    };
    let sorted = super::sorted(columns, &[&by_partition[..], &top.order].concat(), None, vec![input], limits)?;
    Ok(sorted.map(move |batch| first_rows(batch?)).boxed())
}
