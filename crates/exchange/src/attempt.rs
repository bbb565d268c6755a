//! One attempt's exchanges on one node.

use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream},
};
use hashbrown::{HashMap, HashSet};
use memory::{Account, Owner, TheNode};
use model::{
    Assignment, AttemptId, Batches, Column, Error, ExchangeId, NodeId, Result, SqlState, plan::Exchange, schema_of,
};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::{runtime::Handle, sync::oneshot};
use tokio_util::sync::CancellationToken;

use crate::{
    CountingTree, Deliveries, RowCounts, Sent, batcher,
    inbox::{Inbox, Reader},
    message::{Answer, Head, Message, Payload, ReaderKind, StreamId},
    node::{Attempts, NodeExchanges},
    piggyback,
    relay::{self, Tree},
    route,
    rule::Copies,
};

/// Dropping it frees everything, and later frames are discarded. It must outlive the other nodes' reading: frames
/// leave its outboxes, and pass through its relays, after its own work is done.
pub struct Attempt {
    traffic: Arc<Traffic>,
    account: Account,
    assignment: Arc<Assignment>,
    attempts: Arc<Mutex<Attempts>>,
}

impl Attempt {
    pub(crate) fn new(
        traffic: Arc<Traffic>,
        account: Account,
        assignment: Arc<Assignment>,
        attempts: Arc<Mutex<Attempts>>,
    ) -> Self {
        Self { traffic, account, assignment, attempts }
    }

    /// Lets its frames have the encodings of this version, which every node must have. Otherwise they have the oldest.
    pub fn at_version(self, version: model::ClusterVersion) -> Self {
        self.traffic.version.get_or_init(|| version);
        self
    }

    /// Polls each stream in a task of its own, and returns when all rows are queued or no receiver wants any more.
    /// It finishes whether or not the receivers are reading, by spilling if it must.
    ///
    /// If the result will travel up `tree`, a few rows may be in it.
    pub async fn send(
        &self,
        exchange: &Exchange,
        columns: &[Column],
        streams: Vec<Batches>,
        tree: Option<CountingTree>,
    ) -> Result<Sent> {
        self.send_as(exchange, columns, streams, tree, false).await
    }

    /// As `send`. Unless it `keeps_order`, the rows of each frame are sorted in whichever way makes it smallest.
    pub async fn send_as(
        &self,
        exchange: &Exchange,
        columns: &[Column],
        streams: Vec<Batches>,
        tree: Option<CountingTree>,
        keeps_order: bool,
    ) -> Result<Sent> {
        let rows = (streams, keeps_order);
        tokio::select! {
            sent = route::send(&self.traffic, &self.account, &self.assignment, exchange, columns, rows, tree) => sent,
            error = self.failed() => Err(error),
        }
    }

    /// For the root of the tree, with what all senders have `sent`: each receiver's total, and the rows that go with it.
    pub fn totals(&self, exchange: &Exchange, columns: &[Column], sent: Sent) -> Result<(RowCounts, Deliveries)> {
        piggyback::route(&self.traffic, &self.account, &self.assignment, exchange, columns, sent)
    }

    /// The rows for this node, in one stream for each worker. Every receiver must call it once, even if it will not read
    /// them, and then drop the streams: that is what lets the senders finish, and what passes a broadcast on to other nodes.
    pub fn receive_in(&self, exchange: &Exchange, columns: &[Column], workers: usize) -> Vec<Batches> {
        batcher::batches(self.reader(exchange, columns), &schema(columns), workers, &self.account)
    }

    /// The same in one stream, and flat.
    pub fn receive(&self, exchange: &Exchange, columns: &[Column]) -> Batches {
        model::form::flatten_stream(self.receive_in(exchange, columns, 1).remove(0))
    }

    /// Instead of `receive`, for a consumer that will decode the frames later.
    pub fn receive_payloads(&self, exchange: &Exchange, columns: &[Column]) -> BoxStream<'static, Result<Payload>> {
        let next = async |mut reader: Reader| Ok(reader.next().await?.map(|payload| (payload, reader)));
        stream::try_unfold(self.reader(exchange, columns), next).boxed()
    }

    fn reader(&self, exchange: &Exchange, columns: &[Column]) -> Reader {
        let stream = |reader| StreamId { exchange: exchange.id, reader };
        match Tree::of(self.traffic.id, exchange, &self.assignment) {
            Some(tree) => {
                self.traffic.depend_on(tree.sources(self.traffic.me));
                self.relay_on_demand(tree, stream(ReaderKind::Relay), schema(columns));
            }
            None => self.traffic.depend_on(exchange.senders.resolve(&self.assignment).iter().copied()),
        }
        Reader::new(self.traffic.clone(), stream(ReaderKind::Consumer))
    }

    /// Most broadcasts are piggybacked, and need no relay. So its thread is woken only if rows come for it.
    fn relay_on_demand(&self, tree: Tree, stream: StreamId, schema: SchemaRef) {
        // Merging is work on rows, and stays on the caller's threads. It may outlast this node's own stage.
        let merging = tree.merges_on(self.traffic.me).then(|| (Handle::current(), self.account.watch()));
        let (traffic, account) = (self.traffic.clone(), self.account.clone());
        let relay = async move { relay::run(tree, Reader::new(traffic, stream), schema, account).await };
        let traffic = self.traffic.clone();
        self.traffic.inbox(stream).start_reader_on_demand(move || match merging {
            Some((workers, watch)) => traffic.spawn_on(&workers, stream.exchange, watch, relay),
            None => traffic.spawn_on(&traffic.node.forwarding, stream.exchange, TheNode, relay),
        });
    }

    pub fn copies(&self, exchange: &Exchange, columns: &[Column]) -> Result<Copies> {
        Copies::new(exchange, columns, &self.assignment, self.traffic.me)
    }

    /// Says how many rows all senders together sent to this node, those in `deliveries` included. Only this ends the stream.
    pub fn expect(&self, exchange: ExchangeId, rows: u64, deliveries: &Deliveries) -> Result<()> {
        let (inbox, mut relayed_rows) = (|reader| self.traffic.inbox(StreamId { exchange, reader }), rows);
        for (reader, frame) in deliveries.to(self.traffic.me) {
            let frame = Payload::Frame(frame);
            if reader == ReaderKind::Consumer {
                relayed_rows = relayed_rows.saturating_sub(frame.rows()? as u64);
            }
            let cost_bytes = frame.cost_bytes();
            inbox(reader).arrived(frame, cost_bytes, Message::Eager);
        }
        inbox(ReaderKind::Relay).expect(relayed_rows);
        inbox(ReaderKind::Consumer).expect(rows);
        Ok(())
    }

    /// Ends one exchange on this node, and leaves the others as they are. Its queued rows are freed, those that arrive
    /// later are discarded, and its id must not be used again. Its other nodes may now wait in vain until they do the same.
    pub fn abandon(&self, exchange: ExchangeId) {
        self.traffic.tasks_of(exchange).cancel();
        for reader in [ReaderKind::Relay, ReaderKind::Consumer] {
            self.traffic.close(StreamId { exchange, reader });
        }
    }

    /// The bytes of rows that have come from other nodes. Once the stream has ended, that is all of them.
    pub fn received_bytes(&self, exchange: ExchangeId) -> u64 {
        let bytes = |reader| self.traffic.inbox(StreamId { exchange, reader }).wire_bytes;
        bytes(ReaderKind::Relay) + bytes(ReaderKind::Consumer)
    }

    /// Returns when a frame may have been lost, or a node that we send to or wait for is unreachable.
    pub async fn failed(&self) -> Error {
        self.traffic.failed().await
    }
}

fn schema(columns: &[Column]) -> SchemaRef {
    schema_of(columns.iter().map(|column| column.ty))
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.attempts.lock().end(self.traffic.id);
    }
}

/// The part of an attempt that the network and the attempt's tasks share. It may exist before the attempt does.
pub(crate) struct Traffic {
    pub node: Arc<NodeExchanges>,
    pub id: AttemptId,
    pub me: NodeId,
    inboxes: Mutex<HashMap<StreamId, Inbox>>,
    /// Our asks that are not answered yet, by stream and receiver.
    asks: Mutex<HashMap<(StreamId, NodeId), oneshot::Sender<Answer>>>,
    /// The nodes whose loss fails the attempt.
    peers: Mutex<HashSet<NodeId>>,
    failure: OnceLock<Error>,
    version: OnceLock<model::ClusterVersion>,
    stopped: CancellationToken,
    /// Children of `stopped`, each of which ends the tasks of one exchange.
    tasks: Mutex<HashMap<ExchangeId, CancellationToken>>,
}

impl Traffic {
    pub fn new(node: Arc<NodeExchanges>, id: AttemptId) -> Arc<Self> {
        Arc::new(Self {
            me: node.transport.me(),
            node,
            id,
            inboxes: Mutex::default(),
            asks: Mutex::default(),
            peers: Mutex::default(),
            failure: OnceLock::new(),
            version: OnceLock::new(),
            stopped: CancellationToken::new(),
            tasks: Mutex::default(),
        })
    }

    pub fn version(&self) -> model::ClusterVersion {
        self.version.get().copied().unwrap_or_default()
    }

    pub fn inbox(&self, stream: StreamId) -> MappedMutexGuard<'_, Inbox> {
        MutexGuard::map(self.inboxes.lock(), |all| all.entry(stream).or_insert_with(|| Inbox::new(&self.node)))
    }

    /// Whether one of an exchange's `senders` may send `bytes` more unasked.
    pub fn try_spend_allowance(&self, to: NodeId, bytes: usize, senders: usize) -> bool {
        let (nodes, mut allowances) = (self.node.transport.known_nodes(), self.node.allowances.lock());
        // Nothing would give back what is spent after `end`.
        self.failure.get().is_none() && allowances.entry(to).or_default().try_spend(self.id, bytes, senders, nodes)
    }

    /// Whether one of an exchange's `senders` may piggyback `bytes` more. Those are sent unasked too, and any node may get
    /// them. They count twice, so a node holds at most half as much of them as of eager frames.
    pub fn try_spend_on_piggyback(&self, bytes: usize, senders: usize) -> bool {
        let (nodes, mut allowance) = (self.node.transport.known_nodes(), self.node.piggyback_allowance.lock());
        self.failure.get().is_none() && allowance.try_spend(self.id, 2 * bytes, senders, nodes)
    }

    /// Takes a one-way message of `wire_bytes` from another node.
    pub fn receive(&self, from: NodeId, stream: StreamId, message: Message, frame: Payload, wire_bytes: usize) {
        if let Message::Eager | Message::Granted = message {
            let (cost_bytes, mut inbox) = (frame.cost_bytes(), self.inbox(stream));
            inbox.wire_bytes += wire_bytes as u64;
            drop(inbox);
            self.deliver(stream, frame, cost_bytes, message);
        } else {
            self.hear(from, stream, message);
        }
    }

    /// Puts rows into one of this node's inboxes.
    pub fn deliver(&self, stream: StreamId, payload: Payload, cost_bytes: usize, message: Message) {
        let mut inbox = self.inbox(stream);
        inbox.arrived(payload, cost_bytes, message);
        let granted = inbox.grant_for_reader(&self.node);
        drop(inbox);
        self.grant(stream, granted);
    }

    pub fn grant(&self, stream: StreamId, senders: Vec<NodeId>) {
        senders.into_iter().for_each(|sender| self.tell(sender, stream, Message::Answer(Answer::Grant)));
    }

    fn hear(&self, from: NodeId, stream: StreamId, message: Message) {
        if let Message::Ask { bytes } = message {
            let mut inbox = self.inbox(stream);
            let (open, granted) = (inbox.asked(from, bytes), inbox.grant_for_reader(&self.node));
            drop(inbox);
            self.grant(stream, granted);
            if !open {
                self.tell(from, stream, Message::Answer(Answer::Close));
            }
        } else if let Message::Answer(answer) = message
            && let Some(asker) = self.asks.lock().remove(&(stream, from))
        {
            // The asker is gone only if the attempt has stopped.
            let _ = asker.send(answer);
        }
    }

    /// Sends a message that has no rows.
    pub fn tell(&self, to: NodeId, stream: StreamId, message: Message) {
        if to == self.me {
            self.hear(to, stream, message);
        } else if let Err(error) = self.node.transport.link(to).note(self.head(stream, message)) {
            self.fail(error);
        }
    }

    pub fn ask(&self, to: NodeId, stream: StreamId, bytes: usize) -> oneshot::Receiver<Answer> {
        let (asker, answer) = oneshot::channel();
        self.asks.lock().insert((stream, to), asker);
        self.tell(to, stream, Message::Ask { bytes });
        answer
    }

    pub fn head(&self, stream: StreamId, message: Message) -> bytes::Bytes {
        model::encode(&Head { attempt: self.id, stream, message })
    }

    /// To be called before anything is sent to `peers`, or awaited from them.
    pub fn depend_on(&self, peers: impl IntoIterator<Item = NodeId>) {
        self.peers.lock().extend(peers);
    }

    pub fn lost(&self, peer: NodeId, error: &Error) {
        if self.peers.lock().contains(&peer) {
            self.fail(error.clone());
        }
    }

    fn tasks_of(&self, exchange: ExchangeId) -> CancellationToken {
        self.tasks.lock().entry(exchange).or_insert_with(|| self.stopped.child_token()).clone()
    }

    /// Runs `task` until the attempt stops or the exchange is abandoned. Its error or panic fails the attempt.
    pub fn spawn_on(
        self: &Arc<Self>,
        runtime: &Handle,
        exchange: ExchangeId,
        owner: impl Owner<Result<()>>,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let (traffic, task) = (self.clone(), std::panic::AssertUnwindSafe(owner.own(task)).catch_unwind());
        let stopped = self.tasks_of(exchange);
        memory::spawn_on(runtime, TheNode, async move {
            match stopped.run_until_cancelled(task).await {
                Some(Ok(Err(error))) => traffic.fail(error),
                Some(Err(_)) => traffic.fail(Error::internal("a task of an exchange panicked")),
                Some(Ok(Ok(()))) | None => {}
            }
        });
    }

    pub fn fail(&self, error: Error) {
        self.failure.get_or_init(|| error);
        self.stopped.cancel();
    }

    pub fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn failed(&self) -> Error {
        self.stopped.cancelled().await;
        self.failure.wait().clone()
    }

    pub fn close(&self, stream: StreamId) {
        let waiting = self.inbox(stream).close();
        waiting.for_each(|sender| self.tell(sender, stream, Message::Answer(Answer::Close)));
    }

    pub fn end(&self) {
        self.fail(Error::new(SqlState::QUERY_CANCELED, "the attempt has ended"));
        self.node.allowances.lock().retain(|_, allowance| allowance.end(self.id));
        self.node.piggyback_allowance.lock().end(self.id);
        let streams: Vec<_> = self.inboxes.lock().keys().copied().collect();
        streams.into_iter().for_each(|stream| self.close(stream));
    }
}
