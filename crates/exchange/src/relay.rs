//! A wide broadcast: the senders send to one receiver, the root, and the rows go down a tree from there.
//!
//! That takes two pairs for each node where sending directly takes hundreds. The root also merges small frames, and
//! keys from all over the cluster are much closer together, once sorted, than those of one sender.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::RecordBatch,
    compute::{concat_batches, take_record_batch},
    datatypes::SchemaRef,
};
use memory::{Account, Reservation};
use model::{
    Assignment, AttemptId, NodeId, Result,
    plan::{Exchange, MERGED_BROADCAST_BYTES, Route},
};

use crate::{
    codec,
    inbox::Reader,
    message::{Payload, ReaderKind, StreamId},
    outbox::Outbox,
    route::FRAME_ROWS_BYTES,
};

/// No link carries a broadcast more often than this. Four reaches 1,365 nodes in five hops.
const FAN_OUT: usize = 4;

/// Broadcasts take turns among this many trees. One would always load the same links, and a new one for every
/// broadcast would always have to open new connections.
const TREES: u64 = 4;

/// The root passes a frame of this size on as it is, rather than become the cluster's one encoder.
const LARGE_FRAME_BYTES: usize = 128 << 10;

/// Sorting takes this much for each value, beside a copy of the rows.
const SORTING_BYTES: usize = 12;

pub struct Tree {
    senders: Vec<NodeId>,
    /// The root first. The children of the node at `i` start at `i * FAN_OUT + 1`.
    receivers: Vec<NodeId>,
}

impl Tree {
    /// The tree, if the exchange has one. Every node works out the same.
    pub fn of(attempt: AttemptId, exchange: &Exchange, assignment: &Assignment) -> Option<Self> {
        let (senders, receivers) = (exchange.senders.resolve(assignment), exchange.receivers.resolve(assignment));
        if exchange.route != Route::Broadcast || receivers.len() <= FAN_OUT {
            return None;
        }
        let turn = attempt.query.0.wrapping_add(exchange.id.0.into()) % TREES;
        let only_sender = receivers.iter().position(|&receiver| senders == [receiver]);
        let mut receivers = receivers.to_vec();
        let root = only_sender.unwrap_or(turn as usize * receivers.len() / TREES as usize);
        receivers.rotate_left(root);
        Some(Self { senders: senders.to_vec(), receivers })
    }

    pub fn root(&self) -> NodeId {
        self.receivers[0]
    }

    pub fn merges_on(&self, node: NodeId) -> bool {
        node == self.root() && self.senders.len() > 1
    }

    /// The nodes that send to `node`.
    pub fn sources(&self, node: NodeId) -> Vec<NodeId> {
        match self.position(node) {
            Some(position) if position > 0 => vec![self.receivers[(position - 1) / FAN_OUT]],
            _ => self.senders.clone(),
        }
    }

    fn children(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let first = self.position(node).map_or(usize::MAX, |position| position * FAN_OUT + 1);
        self.receivers.iter().skip(first).take(FAN_OUT).copied()
    }

    fn position(&self, node: NodeId) -> Option<usize> {
        self.receivers.iter().position(|&receiver| receiver == node)
    }
}

/// Passes the rows on to this node's children and its own consumer. It does not depend on that consumer reading them.
pub async fn run(tree: Tree, mut reader: Reader, schema: SchemaRef, account: Account) -> Result<()> {
    let me = reader.traffic.me;
    let consumer = (me, StreamId { reader: ReaderKind::Consumer, ..reader.stream });
    let receivers: Vec<_> = tree.children(me).map(|child| (child, reader.stream)).chain([consumer]).collect();
    let everyone = 0..receivers.len();
    let outbox = Outbox::new(&reader.traffic, &account, receivers, 1);
    let merges = tree.merges_on(me);

    let mut small =
        Merger { version: reader.traffic.version(), batches: Vec::new(), bytes: 0, reservation: account.reservation() };
    while outbox.is_wanted()
        && let Some(payload) = reader.next().await?
    {
        match payload {
            Payload::Frame(frame) if merges && frame.len() < LARGE_FRAME_BYTES => {
                if !small.add(codec::decode(&frame, &schema)?) {
                    small.flush(&outbox, everyone.clone()).await?;
                }
            }
            payload => outbox.push(payload, everyone.clone()).await?,
        }
    }
    small.flush(&outbox, everyone).await
}

/// The root's rows. As many as memory allows are sorted together before they are cut into frames: eight frames that
/// each span all keys would take three more bits a row, on every link.
struct Merger {
    version: model::ClusterVersion,
    batches: Vec<RecordBatch>,
    bytes: usize,
    reservation: Reservation,
}

impl Merger {
    /// Says whether there is room for more.
    fn add(&mut self, batch: RecordBatch) -> bool {
        let (bytes, values) = (memory::held_bytes(&batch), batch.num_rows() * batch.num_columns());
        let needed_bytes = self.reservation.bytes() + 2 * bytes + values * SORTING_BYTES;
        self.batches.push(batch);
        self.bytes += bytes;
        let has_room = self.bytes < FRAME_ROWS_BYTES
            || self.bytes < MERGED_BROADCAST_BYTES
                && needed_bytes - self.reservation.bytes() < self.reservation.account().spare_bytes() / 2
                && self.reservation.try_resize(needed_bytes);
        self.reservation.resize(needed_bytes);
        has_room
    }

    async fn flush(&mut self, outbox: &Arc<Outbox>, to: Range<usize>) -> Result<()> {
        let Some(first) = self.batches.first() else { return Ok(()) };
        let all = concat_batches(first.schema_ref(), &self.batches)?;
        (self.batches, self.bytes) = (Vec::new(), 0);
        let order = codec::best_order(&all);
        self.reservation.resize(memory::held_bytes(&all) + all.num_rows() * size_of::<u32>());
        let frames = (memory::batch_bytes(&all) / FRAME_ROWS_BYTES).max(1);
        let step = all.num_rows().div_ceil(frames).max(1);
        for start in (0..all.num_rows()).step_by(step) {
            let rows = step.min(all.num_rows() - start);
            let mut encoder = codec::Encoder::new(self.version, order.is_some());
            let frame = match &order {
                Some(order) => encoder.encode(&take_record_batch(&all, &order.slice(start, rows))?)?,
                None => encoder.encode(&all.slice(start, rows))?,
            };
            outbox.push(Payload::Frame(frame), to.clone()).await?;
            tokio::task::yield_now().await;
        }
        self.reservation.resize(0);
        Ok(())
    }
}
