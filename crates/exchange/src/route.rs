//! The sending end: which receiver gets a row, and gathering enough rows for each to make frames worth sending.
//!
//! There is one buffer, not one for each receiver. It holds the batches as they came, and is sorted by receiver when
//! it is full, so 400 receivers need no more memory than four.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arrow::array::{ArrayRef, RecordBatch};
use bytes::Bytes;
use futures::TryStreamExt;
use memory::{Account, Caller, Reservation, Tasks};
use model::{
    Assignment, Batches, Column, Error, NodeId, Result, form,
    plan::{Exceptions, Exchange, Hop, Hot, Route},
};
use parking_lot::Mutex;

use crate::{
    CountingTree, RowCounts, Sent,
    attempt::Traffic,
    codec,
    message::{Payload, ReaderKind, StreamId},
    outbox::Outbox,
    picking::{ORDERED_VALUE_BYTES, Picker},
    piggyback,
    relay::Tree,
    rule::{self, DROPPED, Rule},
    runs::in_runs,
};

/// Cutting a frame takes a position for each row, so even rows of one boolean count as this much.
const LEAST_ROW_BYTES: usize = 4;

/// The rows of one frame take about this much in memory. Both ends hold one frame beyond their reservations.
pub const FRAME_ROWS_BYTES: usize = 1 << 20;

/// The buffer takes this part of the account's share, and never less than the minimum, which is not refused.
const SHARE_DIVISOR: usize = 10;
pub const MIN_BUFFER_BYTES: usize = 256 << 10;

/// A client's rows, which keep their order, all leave from one node, and their stage has no other use for its memory. So
/// the buffer may take more, until a frame has about this much (journal 2900).
const LOAD_FRAME_BYTES: usize = 128 << 10;
const LOAD_SHARE_DIVISOR: usize = 3;

/// A buffered row's group, which becomes its place in the sorted order, and a copy of one of its values or its old place.
pub const ROW_OVERHEAD_BYTES: usize = size_of::<u32>() + ORDERED_VALUE_BYTES;

/// The last buffer is encoded by several tasks if each gets this many rows, because the query is waiting for it.
const ROWS_WORTH_A_TASK: usize = 8192;

pub async fn send(
    traffic: &Arc<Traffic>,
    account: &Account,
    assignment: &Arc<Assignment>,
    exchange: &Exchange,
    columns: &[Column],
    (streams, keeps_order): (Vec<Batches>, bool),
    tree: Option<CountingTree>,
) -> Result<Sent> {
    let mut router = Router { keeps_order, ..Router::new(traffic, account, assignment, exchange, columns)? };
    if keeps_order {
        let wanted_bytes = (account.share_bytes() / LOAD_SHARE_DIVISOR).min(router.groups * LOAD_FRAME_BYTES);
        router.buffer_limit_bytes = router.buffer_limit_bytes.max(wanted_bytes / streams.len().clamp(1, 2));
    }
    let router = Arc::new(router);
    let worker_count = streams.len();
    run_all(streams.into_iter().map(|stream| router.clone().drain(stream))).await?;

    router.has_ended.store(true, Relaxed);
    let sent = send_last(&router, traffic, assignment, exchange, tree, worker_count).await?;
    router.outbox.release_all();
    Ok(sent)
}

async fn send_last(
    router: &Arc<Router>,
    traffic: &Traffic,
    assignment: &Assignment,
    exchange: &Exchange,
    tree: Option<CountingTree>,
    worker_count: usize,
) -> Result<Sent> {
    let last = std::mem::replace(&mut *router.buffer.lock(), Buffer::new(&router.account));
    let sent = || Sent { counts: std::mem::take(&mut *router.sent.lock()), ..Sent::default() };
    // Rows that go nowhere must not travel first.
    let tree = tree.filter(|_| !last.groups.iter().any(|groups| groups.contains(&DROPPED)));
    if let Some(limit_bytes @ 1..) = tree.map(|tree| piggyback::limit_bytes(exchange, assignment, tree, &last.batches))
    {
        let rows = form::concat(&last.batches)?;
        let frame = codec::Encoder::new(router.version, false).encode(&rows)?;
        if frame.len() <= limit_bytes && traffic.try_spend_on_piggyback(frame.len(), router.senders) {
            memory::transferred(-(frame.len() as isize));
            return Ok(Sent { piggybacked: vec![frame], piggybacked_rows: rows.num_rows() as u64, ..sent() });
        }
        if let Rule::Everyone = router.rule {
            return router.push(rows, |_| Ok(frame), 0).await.map(|()| sent());
        }
    }
    if last.batches.is_empty() {
        return Ok(sent());
    }
    let last = Arc::new(last.sort(router.groups)?);
    let tasks = (last.starts[router.groups] / ROWS_WORTH_A_TASK).min(worker_count).min(router.groups).max(1);
    let flush_part = |task| {
        let (router, last) = (router.clone(), last.clone());
        async move { router.flush(&last, (task..router.groups).step_by(tasks)).await }
    };
    run_all((0..tasks).map(flush_part)).await?;
    Ok(sent())
}

/// Several parts each get a task, which dies with the returned future.
async fn run_all(parts: impl Iterator<Item = impl Future<Output = Result<()>> + Send + 'static>) -> Result<()> {
    let mut parts: Vec<_> = parts.collect();
    if parts.len() == 1 {
        return parts.remove(0).await;
    }
    let mut tasks = Tasks::default();
    parts.into_iter().for_each(|part| tasks.spawn(Caller, part));
    while let Some(result) = tasks.join_next().await {
        result.map_err(Error::internal)??;
    }
    Ok(())
}

/// A stream may always be ready, and the pumps must still get to run.
async fn let_others_run() {
    tokio::task::coop::consume_budget().await;
    memory::yield_if_due().await;
}

/// Rows with the same receivers make a group. A shuffle has one for each receiver, and a last one for the rows
/// that are copied to all. Other exchanges have only that.
struct Router {
    rule: Rule,
    /// The positions of the columns that the rule reads.
    keys: Vec<usize>,
    exceptions: Exceptions,
    groups: usize,
    me: NodeId,
    /// The outbox's receivers: those of the exchange, or else only the root of its tree.
    receivers: Vec<NodeId>,
    /// How many nodes send to one receiver.
    senders: usize,
    /// In the first hop of a grid: for each receiver, the one that is sent its rows.
    relays: Option<Vec<u32>>,
    is_relayed: bool,
    outbox: Arc<Outbox>,
    account: Account,
    buffer: Mutex<Buffer>,
    buffer_limit_bytes: usize,
    sent: Mutex<RowCounts>,
    /// Only the last buffer is left.
    has_ended: AtomicBool,
    keeps_order: bool,
    /// Whether its rows are dealt out by ranges, so that each must have a receiver.
    is_by_ranges: bool,
    version: model::ClusterVersion,
}

impl Router {
    fn new(
        traffic: &Arc<Traffic>,
        account: &Account,
        assignment: &Arc<Assignment>,
        exchange: &Exchange,
        columns: &[Column],
    ) -> Result<Self> {
        let receivers = exchange.receivers.resolve(assignment);
        let (rule, keys) = Rule::of(exchange, columns, assignment)?;
        let groups = if let Rule::Everyone = rule { 1 } else { receivers.len() + 1 };
        if !receivers.is_sorted() {
            return Err(Error::internal("an exchange's receivers are not in order"));
        }
        let (reader, is_relayed, receivers) = match Tree::of(traffic.id, exchange, assignment) {
            Some(tree) => (ReaderKind::Relay, true, vec![tree.root()]),
            None => (ReaderKind::Consumer, false, receivers.to_vec()),
        };
        let stream = StreamId { exchange: exchange.id, reader };
        let (senders, hop) = (exchange.senders.resolve(assignment), exchange.exceptions.hop);
        let here = senders.partition_point(|&sender| sender < traffic.me);
        let relay_of = |home| hop.next_node(here, home, receivers.len()) as u32;
        let relays = matches!(hop, Hop::First { .. }).then(|| (0..receivers.len()).map(relay_of).collect());
        let senders = hop.senders_each(senders.len());
        Ok(Self {
            rule,
            keys,
            exceptions: exchange.exceptions.clone(),
            groups,
            me: traffic.me,
            outbox: Outbox::new(traffic, account, receivers.iter().map(|&to| (to, stream)), senders),
            receivers,
            senders,
            relays,
            is_relayed,
            account: account.clone(),
            buffer: Buffer::new(account).into(),
            buffer_limit_bytes: (account.share_bytes() / SHARE_DIVISOR).min(groups * FRAME_ROWS_BYTES),
            sent: Mutex::default(),
            has_ended: false.into(),
            keeps_order: false,
            is_by_ranges: matches!(exchange.route, Route::ToRange(_)),
            version: traffic.version(),
        })
    }

    async fn drain(self: Arc<Self>, mut stream: Batches) -> Result<()> {
        let stays_here = matches!(self.rule, Rule::Everyone) && !self.is_relayed && self.receivers == [self.me];
        while self.outbox.is_wanted()
            && let Some(batch) = stream.try_next().await?
        {
            if batch.num_rows() == 0 {
                continue;
            }
            if stays_here {
                self.push(batch, codec::encode_in_any_order, 0).await?;
            } else if let Some(full) = self.add(batch)? {
                self.flush(&full.sort(self.groups)?, 0..self.groups).await?;
            }
            let_others_run().await;
        }
        Ok(())
    }

    /// Returns the buffer if it is full.
    fn add(&self, batch: RecordBatch) -> Result<Option<Buffer>> {
        let groups = self.groups_of(&batch);
        if self.is_by_ranges && groups.contains(&DROPPED) {
            return Err(Error::internal("a range belongs to a node that does not receive it"));
        }
        let (batch, groups) = in_runs(batch, groups, self.groups)?;
        let batch = form::map_columns(&batch, |column| {
            let column = codec::writable(column);
            form::narrowed(&column).map_or(column, |narrow| Arc::new(narrow) as ArrayRef)
        });
        // It is flattened if other batches of the buffer are flat.
        let bytes = memory::held_bytes(&batch).max(memory::batch_bytes(&batch)) + batch.num_rows() * ROW_OVERHEAD_BYTES;

        let mut buffer = self.buffer.lock();
        buffer.batches.push(batch);
        buffer.groups.push(groups);
        let total_bytes = buffer.reservation.bytes() + bytes;
        let fits = total_bytes <= MIN_BUFFER_BYTES
            || total_bytes <= self.buffer_limit_bytes && buffer.reservation.try_grow(bytes);
        buffer.reservation.resize(total_bytes);
        Ok((!fits).then(|| std::mem::replace(&mut *buffer, Buffer::new(&self.account))))
    }

    fn groups_of(&self, batch: &RecordBatch) -> Vec<u32> {
        let keys: Vec<_> = self.keys.iter().map(|&key| form::flatten(batch.column(key))).collect();
        let group_of = |node: NodeId| self.receivers.binary_search(&node).ok().map(|at| at as u32);
        if let Rule::Everyone = self.rule {
            return vec![0; batch.num_rows()];
        }
        let (mut groups, hashes) = self.rule.homes_of(&keys, batch.num_rows());
        if let Rule::ToNode(_) = self.rule {
            return groups;
        }
        if let Some(relays) = &self.relays {
            groups.iter_mut().for_each(|group| *group = relays.get(*group as usize).copied().unwrap_or(DROPPED));
        }
        let stay = group_of(self.me).unwrap_or(self.me.0 % self.receivers.len() as u32);
        match &self.exceptions.hot {
            Hot::None => {}
            Hot::Stay(hot) => rule::staying(&keys, &hashes, hot).for_each(|row| groups[row] = stay),
            Hot::Copied(hot) => {
                rule::hot_rows(&hashes, hot).for_each(|(row, _)| groups[row] = self.groups as u32 - 1);
            }
        }
        for nulls in keys.iter().filter(|_| self.exceptions.nulls_stay).filter_map(|key| key.nulls()) {
            (!nulls.inner()).set_indices().for_each(|row| groups[row] = stay);
        }
        groups
    }

    async fn flush(&self, sorted: &Sorted, groups: impl Iterator<Item = usize>) -> Result<()> {
        // Each sender starts after itself, so that they do not all fall on the same receiver at once.
        let first = self.receivers.partition_point(|&receiver| receiver <= self.me);
        let mut encoder = codec::Encoder::new(self.version, self.keeps_order).with_keys(&self.keys);
        for group in groups.map(|group| (first + group) % self.groups) {
            let rows = sorted.starts[group]..sorted.starts[group + 1];
            if rows.is_empty() || !self.receivers_of(group).any(|receiver| self.outbox.is_wanted_by(receiver)) {
                continue;
            }
            let frames = (rows.len() * sorted.row_bytes / FRAME_ROWS_BYTES).max(1);
            let step = rows.len().div_ceil(frames);
            for rows in rows.clone().step_by(step).map(|start| start..rows.end.min(start + step)) {
                memory::check_room(rows.len() * sorted.row_bytes)?;
                let mut batch = sorted.picker.pick(rows)?;
                if self.receivers_of(group).any(|receiver| self.is_local(receiver)) {
                    // A copy, since these rows are not encoded, and would keep the whole buffer alive.
                    batch = form::concat(&[batch.slice(0, 0), batch])?;
                }
                self.push(batch, |batch| encoder.encode(batch), group).await?;
                let_others_run().await;
            }
        }
        Ok(())
    }

    fn is_local(&self, receiver: usize) -> bool {
        self.receivers[receiver] == self.me && !self.is_relayed
    }

    fn receivers_of(&self, group: usize) -> Range<usize> {
        if group == self.groups - 1 { 0..self.receivers.len() } else { group..group + 1 }
    }

    async fn push(
        &self,
        batch: RecordBatch,
        encode: impl FnOnce(&RecordBatch) -> Result<Bytes>,
        group: usize,
    ) -> Result<()> {
        let (local, remote): (Vec<_>, Vec<_>) = self.receivers_of(group).partition(|&receiver| self.is_local(receiver));
        let mut sent = RowCounts::default();
        match group == self.groups - 1 {
            true => sent = RowCounts::for_everyone(batch.num_rows() as u64),
            false => sent.add(self.receivers[group], batch.num_rows() as u64),
        }
        if !remote.is_empty() {
            memory::check_room_for(&batch)?;
            let frame = encode(&batch)?;
            let more_will_follow = self.groups > 1 && !self.has_ended.load(Relaxed);
            self.outbox.queue(Payload::Frame(frame), remote, more_will_follow).await?;
        }
        if !local.is_empty() {
            self.outbox.push(Payload::Rows(form::flatten_batch(batch)), local).await?;
        }
        self.sent.lock().merge(&sent);
        Ok(())
    }
}

pub struct Buffer {
    pub batches: Vec<RecordBatch>,
    /// The group of each row of each batch.
    pub groups: Vec<Vec<u32>>,
    pub reservation: Reservation,
}

/// A buffer's rows in the order of their groups.
pub struct Sorted {
    pub picker: Picker,
    _reservation: Reservation,
    /// Where each group starts, and the last one ends.
    pub starts: Vec<usize>,
    pub row_bytes: usize,
}

impl Buffer {
    pub fn new(account: &Account) -> Self {
        Self { batches: Vec::new(), groups: Vec::new(), reservation: account.reservation() }
    }

    /// A counting sort. It keeps the order within a group, which often compresses well.
    pub fn sort(self, group_count: usize) -> Result<Sorted> {
        let Self { batches, mut groups, reservation } = self;
        // Rows that go nowhere are sorted behind the last group.
        let (mut starts, slot) = (vec![0; group_count + 2], |group: u32| group_count.min(group as usize));
        // Counting a run of one group row by row would make each row wait for the last.
        for groups in &groups {
            match groups.is_sorted() {
                true => groups.chunk_by(u32::eq).for_each(|run| starts[slot(run[0]) + 1] += run.len()),
                false => groups.iter().for_each(|&group| starts[slot(group) + 1] += 1),
            }
        }
        (0..=group_count).for_each(|group| starts[group + 1] += starts[group]);
        let mut next = starts.clone();
        let mut place = |run: &mut [u32]| {
            let first = &mut next[slot(run[0])];
            run.iter_mut().zip(*first..).for_each(|(group, place)| *group = place as u32);
            *first += run.len();
        };
        for groups in &mut groups {
            match groups.is_sorted() {
                true => groups.chunk_by_mut(u32::eq).for_each(&mut place),
                false => groups.iter_mut().for_each(|group| place(std::slice::from_mut(group))),
            }
        }
        let bytes: usize = batches.iter().map(memory::batch_bytes).sum();
        let row_bytes = bytes.div_ceil(starts[group_count + 1].max(1)).max(LEAST_ROW_BYTES);
        Ok(Sorted { picker: Picker::new(batches, &groups)?, _reservation: reservation, starts, row_bytes })
    }
}
