//! Window functions.
//!
//! The sorted rows are put on a *tape*, in memory or on disk. As the current row moves forward, so do the ends of its
//! partition, of its peers and of its frame. Each of those is followed by a cursor that holds one block of the tape.
//! So no partition has to fit into memory, and no row is visited more than a few times, except by a short sum of floats.

mod call;
mod distinct;
mod frame;
mod in_order;
mod numbered;
mod numbering;
mod picking;
mod pieces;
pub mod shares;
mod side_by_side;
mod sliding;
mod tape;

use std::sync::Arc;

use async_stream::try_stream;
use model::{
    Aggregate, Batches, Column, Result, SortKey,
    logical::{Window, WindowFunction},
    plan::Plan,
};

use self::{call::Call, frame::Places, numbered::Numbered, tape::Tape};
use crate::{
    batch::{Projection, positions},
    limits::Limits,
    sort,
    workers::yield_if_due,
};

/// However many calls there are, their blocks together are no larger than so many ordinary batches.
const BATCHES_OF_ALL_CALLS: usize = 8;

/// Every call also keeps a partial result for each block of its frame, so smaller blocks would save nothing.
const LEAST_BLOCK_ROWS: usize = 32;

pub fn run(plan: &Plan, window: &Window, input: Vec<Batches>, limits: &Limits) -> Result<Vec<Batches>> {
    let columns = &plan.inputs[0].columns;
    if numbering::is_enough_for(window) {
        let projection = projection_to(&plan.columns, columns, window)?;
        return numbering::run(columns.clone(), window.partition.clone(), projection, input, limits);
    }
    if in_order::suits(&plan.inputs[0], window) && !joins_texts(window) {
        let projection = projection_to(&plan.columns, columns, window)?;
        let compute = |sorted| on_sorted(columns.clone(), window.clone(), projection.clone(), sorted, limits.clone());
        return input.into_iter().map(compute).collect();
    }
    by_sorting(columns, &plan.columns, window, input, limits)
}

/// The text of one frame may need all the memory that there is.
fn joins_texts(window: &Window) -> bool {
    window.calls.iter().any(|call| {
        matches!(
            call.function,
            WindowFunction::Aggregate(Aggregate::StringAgg) | WindowFunction::Excluding(Aggregate::StringAgg, _)
        )
    })
}

fn projection_to(output: &[Column], columns: &[Column], window: &Window) -> Result<Projection> {
    let made: Vec<Column> = columns.iter().copied().chain(window.calls.iter().map(|call| call.output)).collect();
    Projection::new(&made, output)
}

fn by_sorting(
    columns: &[Column],
    output: &[Column],
    window: &Window,
    input: Vec<Batches>,
    limits: &Limits,
) -> Result<Vec<Batches>> {
    let (own_columns, own_window, projection) =
        (columns.to_vec(), window.clone(), projection_to(output, columns, window)?);
    let compute = move |input, limits: &Limits| {
        on_one_tape(own_columns.clone(), own_window.clone(), projection.clone(), input, limits.clone())
    };
    if window.partition.is_empty() || joins_texts(window) {
        return Ok(vec![compute(input, limits)?]);
    }
    let numbered = Numbered::new(window, columns, output)?.map(Arc::new);
    shares::run(columns, &window.partition, input, limits, move |input, size, limits| {
        let Some(numbered) = &numbered else { return compute(input, limits) };
        let Numbered { columns, window, delivered, .. } = &**numbered;
        match numbered.try_number(input, size, limits) {
            Ok(input) => on_one_tape(columns.clone(), window.clone(), delivered.clone(), input, limits.clone()),
            Err(input) => compute(input, limits),
        }
    })
}

/// `input` has whole partitions.
fn on_one_tape(
    columns: Vec<Column>,
    window: Window,
    projection: Projection,
    input: Vec<Batches>,
    limits: Limits,
) -> Result<Batches> {
    let by_partition = window.partition.iter().map(|&column| SortKey { column, descending: false, nulls_first: false });
    let order: Vec<_> = by_partition.chain(window.order.iter().copied()).collect();
    let sorted = sort::sorted(&columns, &order, None, input, &limits)?;
    on_sorted(columns, window, projection, sorted, limits)
}

/// `sorted` has whole partitions, one after another and each in order.
fn on_sorted(
    columns: Vec<Column>,
    window: Window,
    projection: Projection,
    sorted: Batches,
    limits: Limits,
) -> Result<Batches> {
    let of_peers = window.order[..window.peer_keys].iter().map(|key| key.column);
    let keys = positions(&columns, &Vec::from_iter(window.partition.iter().copied().chain(of_peers)))?;

    Ok(Box::pin(try_stream! {
        let tape = Tape::record(sorted, &columns, &keys, window.partition.len(), &for_blocks(&window, &limits)).await?;
        let calls = window.calls.iter().map(|call| Call::new(call, &window, &columns, &tape));
        let mut calls = calls.collect::<Result<Vec<_>>>()?;
        let results_bytes = calls.iter().fold(1_usize, |bytes, call| bytes.saturating_add(call.most_result_bytes));
        let step_rows = (limits.batch_bytes / results_bytes).max(1);
        let mut places = Places::new(&tape);
        for index in 0..tape.blocks() {
            let (first_row, block) = tape.block(index)?;
            for start in (0..block.num_rows()).step_by(step_rows) {
                let rows = block.slice(start, step_rows.min(block.num_rows() - start));
                places.move_to(first_row + start as u64, &rows).await?;
                let mut arrays = rows.columns()[..columns.len()].to_vec();
                for call in &mut calls {
                    memory::check()?;
                    arrays.push(call.evaluate(&rows, &places.current).await?);
                }
                yield projection.pick(&arrays, rows.num_rows())?;
                yield_if_due().await;
            }
        }
    }))
}

/// Each call holds blocks of its own, so the more calls there are, the smaller the blocks.
fn for_blocks(window: &Window, limits: &Limits) -> Limits {
    let parts = window.calls.len().div_ceil(BATCHES_OF_ALL_CALLS).min(limits.batch_rows / LEAST_BLOCK_ROWS).max(1);
    // A call keeps only its own column, so a block's bytes are multiplied only by calls that share one.
    let mut args: Vec<_> = window.calls.iter().filter_map(|call| Some(call.args.first()?.id)).collect();
    args.sort_unstable();
    let sharers = args.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(1);
    let batch_bytes = limits.batch_bytes / sharers.div_ceil(BATCHES_OF_ALL_CALLS).min(parts);
    Limits { batch_rows: limits.batch_rows / parts, batch_bytes, ..limits.clone() }
}
