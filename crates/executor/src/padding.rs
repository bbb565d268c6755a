//! An outer join whose preserved side has had the rows of hot keys copied to every node.
//!
//! Such a row must be padded only if it has a match on no node, and then only once. The node that its key hashes to can
//! tell: of the other side's rows that stay, some with each key go there too. So the other nodes never pad it.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::filter_record_batch,
};
use futures::StreamExt;
use model::{
    Batches, Column, ColumnId, Result, Type,
    logical::JoinKind,
    plan::{Exchange, Hot, Join, Operator, Plan},
};

use crate::{
    participant::Participant,
    pipeline::{with_column, without_last_columns},
};

const IS_COPY: Column = Column { id: ColumnId(u32::MAX), ty: Type::Boolean };
/// A column of the other side that only padding makes NULL.
const HAS_MATCH: Column = Column { id: ColumnId(u32::MAX - 1), ty: Type::Boolean };

/// The position of the input that is both copied and preserved, and its exchange.
pub fn copied_side<'a>(plan: &'a Plan, join: &Join) -> Option<(usize, &'a Exchange)> {
    let preserved = match join.kind {
        JoinKind::Left => 1,
        JoinKind::Full => 2,
        _ => 0,
    };
    plan.inputs.iter().take(preserved).enumerate().find_map(|(at, input)| match &input.operator {
        Operator::Exchange(exchange) if matches!(exchange.exceptions.hot, Hot::Copied(_)) => Some((at, exchange)),
        _ => None,
    })
}

pub fn join(
    participant: &Participant,
    plan: &Plan,
    (copied, exchange): (usize, &Exchange),
    mut inputs: Vec<Vec<Batches>>,
    context: &operators::Context,
) -> Result<Vec<Batches>> {
    let copies = Arc::new(participant.exchanges.copies(exchange, &plan.inputs[copied].columns)?);
    let mut marked = plan.clone();
    marked.columns.extend([IS_COPY, HAS_MATCH]);
    for (at, streams) in inputs.iter_mut().enumerate() {
        marked.inputs[at].columns.push(if at == copied { IS_COPY } else { HAS_MATCH });
        let mark_stream = |stream: Batches| {
            let copies = copies.clone();
            let marks = move |batch: &RecordBatch| match at == copied {
                true => copies.among(batch),
                false => BooleanBuffer::new_set(batch.num_rows()),
            };
            let mark = move |batch: RecordBatch| with_column(&batch, Arc::new(BooleanArray::new(marks(&batch), None)));
            stream.map(move |batch| mark(batch?)).boxed()
        };
        *streams = std::mem::take(streams).into_iter().map(mark_stream).collect();
    }
    let streams = operators::run(&marked, inputs, context)?;
    Ok(streams.into_iter().map(|stream| stream.map(|batch| without_padded_copies(&batch?)).boxed()).collect())
}

fn without_padded_copies(batch: &RecordBatch) -> Result<RecordBatch> {
    let [is_copy, has_match] = [2, 1].map(|from_end| batch.column(batch.num_columns() - from_end).as_boolean());
    let is_kept = |row| has_match.is_valid(row) || is_copy.is_null(row) || !is_copy.value(row);
    let kept = BooleanArray::new(BooleanBuffer::collect_bool(batch.num_rows(), is_kept), None);
    Ok(filter_record_batch(&without_last_columns(batch, 2)?, &kept)?)
}
