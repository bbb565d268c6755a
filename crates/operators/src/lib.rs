//! The operators that run within one node: join, aggregation, sort, windows and the small ones between them.
//!
//! An operator's input and output are several streams that together hold its rows. Each is polled by a task of its own,
//! a *worker*. That is all the parallelism inside a node. Every operator finishes, by spilling, even if it is granted
//! no memory.
//!
//! They never know where rows come from or go to: no tables, no shards, no network.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod accumulator;
mod aggregate;
mod batch;
mod bitwise;
mod buckets;
mod cells;
mod comoments;
mod concatenation;
mod few_groups;
mod join;
mod limits;
mod long_numerics;
mod partitions;
mod sketches;
mod sort;
mod streaming;
#[cfg(test)]
mod tests;
mod unnest;
mod window;
mod workers;

use memory::Account;
use model::{
    Batches, Column, Error, Result, SortKey,
    plan::{Operator, Plan},
};

use crate::limits::Limits;
pub use crate::{
    join::{Keys, ProbeFilter, RuntimeFilter},
    workers::{merge, spread},
};

/// What a query's operators share on one node.
#[derive(Clone, Debug)]
pub struct Context {
    pub account: Account,
    /// How many streams, one for each worker, an operator may deliver when the choice is its own.
    pub workers: usize,
}

/// Starts the operator at the top of `plan`. `inputs` has the streams of each of the plan's inputs.
///
/// No work is done until a stream is polled. The streams wait for one another, so all must be polled, or all dropped.
/// There is at least one, and exactly one if the output is ordered. An input may be dropped before its end.
///
/// The inputs may have any form, and the output is flat.
pub fn run(plan: &Plan, inputs: Vec<Vec<Batches>>, context: &Context) -> Result<Vec<Batches>> {
    let outputs = run_in_any_form(plan, inputs, context, ProbeFilter::default())?;
    Ok(outputs.into_iter().map(model::form::flatten_stream).collect())
}

/// Like `run`, but the output need not be flat. A join fills in `filter` before it first polls its probe side.
pub fn run_in_any_form(
    plan: &Plan,
    inputs: Vec<Vec<Batches>>,
    context: &Context,
    filter: ProbeFilter,
) -> Result<Vec<Batches>> {
    run_within(plan, inputs, &Limits::new(context), filter)
}

/// The same rows in the same order, in batches of the usual size.
pub fn even_out(stream: Batches, context: &Context) -> Batches {
    batch::even_out(stream, &Limits::new(context))
}

/// The rows of a stream that has these columns, in this order.
pub fn sorted(stream: Batches, columns: &[Column], order: &[SortKey], context: &Context) -> Result<Batches> {
    sort::sorted(columns, order, None, vec![model::form::flatten_stream(stream)], &Limits::new(context))
}

fn run_within(
    plan: &Plan,
    mut inputs: Vec<Vec<Batches>>,
    limits: &Limits,
    filter: ProbeFilter,
) -> Result<Vec<Batches>> {
    for streams in inputs.iter_mut().filter(|streams| streams.is_empty()) {
        streams.push(workers::empty());
    }
    // An operator that has loops for other forms takes its input as it comes.
    let as_is = std::mem::take::<Vec<Batches>>;
    let take = |streams: &mut Vec<Batches>| streams.drain(..).map(model::form::flatten_stream).collect::<Vec<_>>();
    match (&plan.operator, inputs.as_mut_slice()) {
        (Operator::Values(rows), []) => Ok(vec![streaming::values(plan, rows, limits)]),
        (Operator::Series(series), []) => Ok(vec![streaming::series(plan, *series, limits)?]),
        (Operator::Filter(condition), [input]) => streaming::filter(plan, condition, as_is(input), limits),
        (Operator::Map(exprs), [input]) => streaming::map(plan, exprs, as_is(input), limits),
        (Operator::Limit { offset, count }, [input]) => Ok(vec![streaming::limit(plan, *offset, *count, take(input))?]),
        (Operator::Unnest(unnest), [input]) => unnest::run(plan, unnest, take(input), limits),
        (Operator::Union, inputs) => Ok(streaming::union(inputs.iter_mut().map(as_is).collect())),
        (Operator::Join(join), [left, right]) => join::run(plan, join, [as_is(left), as_is(right)], limits, filter),
        (Operator::Aggregate(aggregation), [input]) => aggregate::run(plan, aggregation, as_is(input), limits),
        (Operator::Sort { order, count }, [input]) => Ok(vec![sort::run(plan, order, *count, as_is(input), limits)?]),
        (Operator::TopOfEach(top), [input]) => sort::firsts::roughly(plan, top, as_is(input), limits),
        (Operator::FirstOfEach(top), [input]) => sort::firsts::exactly(plan, top, as_is(input), limits),
        (Operator::Ranges(ranges), [rows, bounds]) => {
            sort::ranges::run(plan, ranges, [as_is(rows), take(bounds)], limits)
        }
        (Operator::Window(window), [input]) => window::run(plan, window, take(input), limits),
        (other, inputs) => Err(Error::internal(format!("cannot run {other:?} on {} inputs", inputs.len()))),
    }
}
