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
    attempt::Traffic,
    codec,
    inbox::Reader,
    message::{Payload, ReaderKind, StreamId},
    outbox::Outbox,
    route::FRAME_ROWS_BYTES,
};

/// No link carries a broadcast more often than this. Four reaches 1,365 nodes in five hops.
const FAN_OUT: usize = 4;

/// A broadcast that is one small frame waits for hops and not for links. It takes the first of these fan-outs with which
/// no link carries more than `WIDE_BYTES`. More shapes would need more connections.
const WIDE_FAN_OUTS: [usize; 2] = [64, 16];
static WIDE_BYTES: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("WIDE_KIB").map_or(64, |it| it.parse().unwrap()) << 10);

/// Broadcasts take turns among this many trees. One would always load the same links, and a new one for every
/// broadcast would always have to open new connections.
const TREES: u64 = 4;

/// The root passes a frame of this size on as it is, rather than become the cluster's one encoder.
const LARGE_FRAME_BYTES: usize = 128 << 10;

/// Sorting takes this much for each value, beside a copy of the rows.
const SORTING_BYTES: usize = 12;

pub struct Tree {
    senders: Vec<NodeId>,
    /// The root first. The children of the node at `i` start at `i * fan_out + 1`.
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

    /// The nodes that may send to `node`.
    pub fn sources(&self, node: NodeId) -> Vec<NodeId> {
        match self.position(node) {
            Some(position) if position > 0 => {
                let fan_outs = self.wide_fan_outs().chain([FAN_OUT]);
                fan_outs.map(|fan_out| self.receivers[(position - 1) / fan_out]).collect()
            }
            _ => self.senders.clone(),
        }
    }

    /// Only a root that merges has to wait for the end anyway, and so knows in time that a frame is the only one.
    fn wide_fan_outs(&self) -> impl Iterator<Item = usize> {
        WIDE_FAN_OUTS.into_iter().filter(|_| self.senders.len() > 1)
    }

    fn children(&self, node: NodeId, fan_out: usize) -> impl Iterator<Item = NodeId> {
        let first = self.position(node).map_or(usize::MAX, |position| position * fan_out + 1);
        self.receivers.iter().skip(first).take(fan_out).copied()
    }

    fn position(&self, node: NodeId) -> Option<usize> {
        self.receivers.iter().position(|&receiver| receiver == node)
    }
}

/// Passes the rows on to this node's children and its own consumer. It does not depend on that consumer reading them.
pub async fn run(tree: Tree, mut reader: Reader, schema: SchemaRef, account: Account) -> Result<()> {
    let merges = reader.traffic.me == tree.root() && tree.senders.len() > 1;
    let mut small = Merger { batches: Vec::new(), bytes: 0, reservation: account.reservation() };
    let mut onward = Onward::new(tree, &reader, account);
    while onward.outbox.is_wanted()
        && let Some(payload) = reader.next().await?
    {
        match payload {
            Payload::Frame(frame) if merges && frame.len() < LARGE_FRAME_BYTES => {
                if !small.add(codec::decode(&frame, &schema)?) {
                    small.flush(&mut onward).await?;
                }
            }
            payload => onward.push(payload).await?,
        }
    }
    small.flush(&mut onward).await?;
    onward.finish().await
}

/// Where frames go from this node. All nodes see the same frames, so all choose the same shape of tree unasked.
struct Onward {
    tree: Tree,
    traffic: Arc<Traffic>,
    stream: StreamId,
    account: Account,
    /// For the children in the narrow tree, and then our own consumer.
    outbox: Arc<Outbox>,
    children: Range<usize>,
    is_first: bool,
    /// A small first frame, which the children get once we know whether it is the only one, with its fan-out if so.
    alone: Option<(Payload, usize)>,
}

impl Onward {
    fn new(tree: Tree, reader: &Reader, account: Account) -> Self {
        let (traffic, stream) = (reader.traffic.clone(), reader.stream);
        let mut receivers: Vec<_> = tree.children(traffic.me, FAN_OUT).map(|child| (child, stream)).collect();
        let children = 0..receivers.len();
        receivers.push((traffic.me, StreamId { reader: ReaderKind::Consumer, ..stream }));
        let outbox = Outbox::new(&traffic, &account, receivers, 1);
        Self { tree, traffic, stream, account, outbox, children, is_first: true, alone: None }
    }

    async fn push(&mut self, payload: Payload) -> Result<()> {
        let consumer = self.children.end;
        let fits = |fan_out: &usize| payload.cost_bytes() * (*fan_out).min(self.tree.receivers.len()) <= *WIDE_BYTES;
        let wide = self.tree.wide_fan_outs().find(fits);
        if let (true, Some(fan_out)) = (std::mem::take(&mut self.is_first), wide) {
            self.alone = Some((payload.clone(), fan_out));
            return self.outbox.push(payload, [consumer]).await;
        }
        if let Some((first, _)) = self.alone.take() {
            self.outbox.push(first, self.children.clone()).await?;
        }
        self.outbox.push(payload, 0..consumer + 1).await
    }

    async fn finish(self) -> Result<()> {
        let Some((payload, fan_out)) = self.alone else { return Ok(()) };
        let children: Vec<_> = self.tree.children(self.traffic.me, fan_out).map(|child| (child, self.stream)).collect();
        let all = 0..children.len();
        Outbox::new(&self.traffic, &self.account, children, 1).push(payload, all).await
    }
}

/// The root's rows. As many as memory allows are sorted together before they are cut into frames: eight frames that
/// each span all keys would take three more bits a row, on every link.
struct Merger {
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

    async fn flush(&mut self, onward: &mut Onward) -> Result<()> {
        let Some(first) = self.batches.first() else { return Ok(()) };
        let all = concat_batches(first.schema_ref(), &self.batches)?;
        (self.batches, self.bytes) = (Vec::new(), 0);
        let order = codec::best_order(&all);
        self.reservation.resize(memory::held_bytes(&all) + all.num_rows() * size_of::<u32>());
        let frames = (memory::batch_bytes(&all) / FRAME_ROWS_BYTES).max(1);
        let step = all.num_rows().div_ceil(frames).max(1);
        for start in (0..all.num_rows()).step_by(step) {
            let rows = step.min(all.num_rows() - start);
            let frame = match &order {
                Some(order) => codec::encode(&take_record_batch(&all, &order.slice(start, rows))?),
                None => codec::encode(&all.slice(start, rows)),
            };
            onward.push(Payload::Frame(frame)).await?;
            tokio::task::yield_now().await;
        }
        self.reservation.resize(0);
        Ok(())
    }
}
