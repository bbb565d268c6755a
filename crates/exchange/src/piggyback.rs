//! A few rows travel inside the messages that count them, and so cost no message of their own (journal 1361).
//!
//! Every sender reports its row counts up the stage's tree, and every receiver gets its total down the same tree. A sender
//! whose last rows are few puts them into its report, as one frame. The root merges those of all senders, routes them, and
//! puts each receiver's rows beside its total.

use arrow::{
    array::{RecordBatch, UInt32Array},
    compute::{concat_batches, take_record_batch},
};
use bytes::Bytes;
use memory::Account;
use model::{
    Assignment, Column, Error, NodeId, Result,
    plan::{Exceptions, Exchange, Route},
    schema_of,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

use crate::{
    RowCounts, Sent,
    attempt::Traffic,
    batcher::Batcher,
    codec,
    message::{Payload, ReaderKind},
    relay::Tree,
    rule::{DROPPED, Rule},
};

/// The packets of one message, and its CPU time at the planner's price. To save one, so many more bytes may be sent.
const MESSAGE_WORTH_BYTES: usize = 330;

/// Its packets alone. A shuffle can be most of a query's bytes, so it may add no more than it saves.
const PACKETS_BYTES: usize = 160;

/// All senders of an exchange together piggyback at most this much, since it all crosses the root's link.
const EXCHANGE_BYTES: usize = 256 << 10;

/// A larger frame is worth a message, and would hold up the tree's others.
const FRAME_BYTES: usize = 8 << 10;

/// Rows that take more than this many times the frame's limit in memory are not tried. That also bounds what the root decodes.
const MOST_COMPRESSION: usize = 12;

/// A stage's tree is wide, so each parent's link carries a broadcast many times. A larger one takes the relays' narrow tree.
const BROADCAST_BYTES: usize = 32 << 10;

/// The tree that carries an exchange's row counts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CountingTree {
    pub root: NodeId,
    /// Hops from the root to the farthest node.
    pub depth: u8,
}

/// The rows that come down a stage's tree with the totals.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Deliveries {
    /// For every receiver's consumer.
    everyone: Option<Bytes>,
    each: Vec<(NodeId, ReaderKind, Bytes)>,
}

impl Deliveries {
    /// Those for these nodes, which are in order.
    pub fn among(&self, nodes: &[NodeId]) -> Self {
        let each = self.each.iter().filter(|(to, ..)| nodes.binary_search(to).is_ok());
        Self { everyone: self.everyone.clone(), each: each.cloned().collect() }
    }

    pub fn bytes(&self) -> usize {
        self.each.iter().map(|(.., frame)| frame).chain(&self.everyone).map(Bytes::len).sum()
    }

    pub(crate) fn to(&self, node: NodeId) -> impl Iterator<Item = (ReaderKind, Bytes)> {
        let own =
            self.each.iter().filter(move |(to, ..)| *to == node).map(|(_, reader, frame)| (*reader, frame.clone()));
        own.chain(self.everyone.clone().map(|frame| (ReaderKind::Consumer, frame)))
    }
}

/// The largest frame that one sender should piggyback, if it has these batches left. Zero means none.
pub(crate) fn limit_bytes(
    exchange: &Exchange,
    assignment: &Assignment,
    tree: CountingTree,
    batches: &[RecordBatch],
) -> usize {
    let (senders, receivers) = (exchange.senders.resolve(assignment), exchange.receivers.resolve(assignment));
    // The root could not tell where such rows came from, and that decides where they go.
    if exchange.exceptions != Exceptions::default() || tree.depth == 0 {
        return 0;
    }
    let (rows, depth) = (batches.iter().map(RecordBatch::num_rows).sum::<usize>(), usize::from(tree.depth));
    let (saved_bytes, more_hops) = match exchange.route {
        Route::Broadcast => (2 * receivers.len().div_ceil(senders.len()) * MESSAGE_WORTH_BYTES, depth - 1),
        _ if receivers == [tree.root] => (MESSAGE_WORTH_BYTES, depth - 1),
        Route::Gather => (MESSAGE_WORTH_BYTES, 2 * depth - 1),
        _ => (rows.min(receivers.len()) * PACKETS_BYTES, 2 * depth - 1),
    };
    let worth_bytes = saved_bytes.checked_div(more_hops).unwrap_or(usize::MAX);
    let limit_bytes = worth_bytes.min(FRAME_BYTES).min(EXCHANGE_BYTES / senders.len());
    let memory_bytes = batches.iter().map(memory::batch_bytes).sum::<usize>().max(rows);
    if rows > 0 && memory_bytes <= MOST_COMPRESSION * limit_bytes { limit_bytes } else { 0 }
}

/// For the root, once all senders have reported: what each receiver must expect, and the rows to hand down with that.
pub(crate) fn route(
    traffic: &Traffic,
    account: &Account,
    assignment: &Arc<Assignment>,
    exchange: &Exchange,
    columns: &[Column],
    Sent { mut counts, piggybacked, piggybacked_rows }: Sent,
) -> Result<(RowCounts, Deliveries)> {
    let (receivers, mut deliveries) = (exchange.receivers.resolve(assignment), Deliveries::default());
    if piggybacked.iter().map(|frame| codec::rows(frame)).sum::<Result<usize>>()? as u64 != piggybacked_rows {
        return Err(Error::internal("rows were lost on their way up a stage's tree"));
    }
    if piggybacked.is_empty() {
        return Ok((counts, deliveries));
    }
    let merged = || {
        let schema = schema_of(columns.iter().map(|column| column.ty));
        let mut batcher = Batcher::new(piggybacked.iter().cloned().map(Payload::Frame), schema.clone(), account);
        let batches = std::iter::from_fn(|| batcher.next().transpose()).collect::<Result<Vec<_>>>()?;
        let all = concat_batches(&schema, &batches.into_iter().map(model::form::flatten_batch).collect::<Vec<_>>())?;
        memory::check_room_for(&all).map(|()| all)
    };
    let (rule, keys) = Rule::of(exchange, columns, assignment)?;
    if let Rule::Everyone = rule {
        counts.merge(&RowCounts::for_everyone(piggybacked_rows));
        if receivers == [traffic.me] {
            deliveries.each.extend(piggybacked.into_iter().map(|frame| (traffic.me, ReaderKind::Consumer, frame)));
            return Ok((counts, deliveries));
        }
        let frame = if let [only] = &piggybacked[..] { only.clone() } else { codec::encode_in_any_order(&merged()?)? };
        match Tree::of(traffic.id, exchange, assignment).filter(|_| frame.len() > BROADCAST_BYTES) {
            Some(relays) => deliveries.each.push((relays.root(), ReaderKind::Relay, frame)),
            None => deliveries.everyone = Some(frame),
        }
        return Ok((counts, deliveries));
    }
    let (all, mut rows_of) = (merged()?, BTreeMap::<_, Vec<u32>>::new());
    let keys: Vec<_> = keys.iter().map(|&key| all.column(key).clone()).collect();
    for (home, row) in rule.homes_of(&keys, all.num_rows()).0.into_iter().zip(0..).filter(|it| it.0 != DROPPED) {
        rows_of.entry(receivers[home as usize]).or_default().push(row);
    }
    for (to, rows) in rows_of {
        memory::check()?;
        counts.add(to, rows.len() as u64);
        let own = match all.num_columns() {
            0 => all.slice(0, rows.len()),
            _ => take_record_batch(&all, &UInt32Array::from(rows))?,
        };
        deliveries.each.push((to, ReaderKind::Consumer, codec::encode_in_any_order(&own)?));
    }
    Ok((counts, deliveries))
}
