//! The receiving end of a stream: frames that have arrived, and the reader that grants credit for more.

use std::{cmp::Ordering, collections::VecDeque, sync::Arc, time::Duration};

use arrow::{array::RecordBatch, compute::concat_batches, datatypes::SchemaRef};
use futures::{Stream, stream};
use memory::Reservation;
use model::{BATCH_BYTES, BATCH_ROWS, Error, NodeId, Result, SqlState};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{
    attempt::Traffic,
    codec,
    credit::Granter,
    message::{Answer, Message, Payload, StreamId},
    node::NodeExchanges,
};

/// How long a small batch waits for more rows. A wide shuffle delivers hundreds of frames of a few rows each.
const LINGER: Duration = Duration::from_millis(3);

/// The last resort, for rows that were sent and do not come though no connection has failed. It is counted in waits of
/// a second, so that a stall of our own process counts only once, and is long enough for a frame on a very slow link.
const OVERDUE_AFTER_WAITS: u32 = 20;
const WAIT: Duration = Duration::from_secs(1);

pub struct Inbox {
    pub wire_bytes: u64,
    /// Each with its cost. Bounded by the senders' eager allowances and by the credit granted.
    arrived: VecDeque<(Payload, usize)>,
    granter: Granter,
    reservation: Reservation,
    expected_rows: Option<u64>,
    closed: bool,
    changed: Arc<Notify>,
}

impl Inbox {
    pub fn new(node: &NodeExchanges) -> Self {
        Self {
            wire_bytes: 0,
            arrived: VecDeque::new(),
            granter: Granter::new(node.transport.local_address().ip().is_loopback()),
            reservation: node.pool.reservation(),
            expected_rows: None,
            closed: false,
            changed: Arc::default(),
        }
    }

    pub fn arrived(&mut self, payload: Payload, cost_bytes: usize, message: Message) {
        if self.closed {
            return;
        }
        if let Message::Eager = message {
            self.granter.arrived_eagerly(cost_bytes);
            self.settle();
        } else {
            self.granter.arrived_on_credit(cost_bytes, Instant::now());
        }
        self.arrived.push_back((payload, cost_bytes));
        self.changed.notify_one();
    }

    /// Says whether the inbox is open, and so will answer the ask in time.
    pub fn asked(&mut self, sender: NodeId, bytes: usize) -> bool {
        if !self.closed {
            self.granter.asked(sender, bytes);
            self.changed.notify_one();
        }
        !self.closed
    }

    pub fn expect(&mut self, rows: u64) {
        self.expected_rows = Some(rows);
        self.changed.notify_one();
    }

    /// Returns the senders that wait for an answer.
    pub fn close(&mut self) -> impl Iterator<Item = NodeId> + use<> {
        (self.closed, self.arrived) = (true, VecDeque::new());
        self.reservation.resize(0);
        self.granter.close()
    }

    fn settle(&mut self) {
        self.reservation.resize(self.granter.held_bytes());
    }
}

/// Takes payloads out of an inbox. Only it grants credit, so none goes to a stream that nobody is pulling.
pub struct Reader {
    pub traffic: Arc<Traffic>,
    pub stream: StreamId,
    rows: u64,
    changed: Arc<Notify>,
}

impl Reader {
    pub fn new(traffic: Arc<Traffic>, stream: StreamId) -> Self {
        let changed = traffic.inbox(stream).changed.clone();
        Self { traffic, stream, rows: 0, changed }
    }

    /// The next payload, or `None` once exactly the expected rows were read. Nothing is lost if it is cancelled.
    pub async fn next(&mut self) -> Result<Option<Payload>> {
        let mut overdue_waits = 0;
        loop {
            self.traffic.check()?;
            let (payload, expected_rows) = self.pull();
            if let Some(payload) = payload {
                memory::transferred(payload.cost_bytes() as isize);
                self.rows += payload.rows()? as u64;
                return Ok(Some(payload));
            }
            match expected_rows.map(|expected| self.rows.cmp(&expected)) {
                Some(Ordering::Equal) => return Ok(None),
                Some(Ordering::Greater) => self.traffic.fail(Error::internal("more rows arrived than were sent")),
                Some(Ordering::Less) if overdue_waits == OVERDUE_AFTER_WAITS => {
                    let message = format!("rows that were sent to node {} did not arrive", self.traffic.me);
                    self.traffic.fail(Error::new(SqlState::NODE_UNAVAILABLE, message));
                }
                _ => {}
            }
            tokio::select! {
                () = self.changed.notified() => {}
                () = tokio::time::sleep(WAIT), if expected_rows.is_some() => overdue_waits += 1,
                error = self.traffic.failed() => return Err(error),
            }
        }
    }

    fn pull(&self) -> (Option<Payload>, Option<u64>) {
        let mut inbox = self.traffic.inbox(self.stream);
        let payload = inbox.arrived.pop_front().map(|(payload, cost_bytes)| {
            inbox.granter.consumed(cost_bytes);
            payload
        });
        let next_grant = || {
            inbox.settle();
            inbox.granter.grant(self.traffic.node.pool_spare_bytes())
        };
        let granted: Vec<_> = std::iter::from_fn(next_grant).collect();
        let expected_rows = inbox.expected_rows;
        drop(inbox);
        granted.into_iter().for_each(|sender| self.traffic.tell(sender, self.stream, Message::Answer(Answer::Grant)));
        (payload, expected_rows)
    }

    pub fn batches(self, schema: SchemaRef) -> impl Stream<Item = Result<RecordBatch>> {
        let batcher = Batcher { reader: self, schema, rest: None };
        stream::try_unfold(batcher, async |mut batcher| Ok(batcher.next().await?.map(|batch| (batch, batcher))))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.traffic.close(self.stream);
    }
}

/// Joins small frames and cuts large ones, so that the consumer gets batches of the usual size.
struct Batcher {
    reader: Reader,
    schema: SchemaRef,
    /// What is left of a large frame.
    rest: Option<RecordBatch>,
}

impl Batcher {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        // Frames may always be ready, and the task must still let others run.
        tokio::task::coop::consume_budget().await;
        let Some(first) = self.next_piece().await? else { return Ok(None) };
        let (mut rows, mut bytes) = (first.num_rows(), memory::batch_bytes(&first));
        memory::check_room(bytes)?;
        let most_pieces = memory::MOST_GATHERED_ARRAYS / first.num_columns().max(1);
        let mut pieces = vec![first];
        while rows < BATCH_ROWS / 2 && bytes < BATCH_BYTES / 2 && pieces.len() < most_pieces {
            let Some(piece) = timeout(LINGER, self.next_piece()).await.unwrap_or(Ok(None))? else { break };
            rows += piece.num_rows();
            bytes += memory::batch_bytes(&piece);
            pieces.push(piece);
        }
        Ok(Some(concat_batches(pieces[0].schema_ref(), &pieces)?))
    }

    async fn next_piece(&mut self) -> Result<Option<RecordBatch>> {
        let is_rest = self.rest.is_some();
        let batch = match self.rest.take() {
            Some(rest) => rest,
            None => match self.reader.next().await? {
                Some(Payload::Frame(frame)) => codec::decode(&frame, &self.schema)?,
                Some(Payload::Rows(batch)) => batch,
                None => return Ok(None),
            },
        };
        let pieces = (batch.num_rows() / BATCH_ROWS).max(memory::batch_bytes(&batch) / BATCH_BYTES);
        if pieces <= 1 && !is_rest {
            return Ok(Some(batch));
        }
        let rows = batch.num_rows().div_ceil(pieces.max(1));
        self.rest = (rows < batch.num_rows()).then(|| batch.slice(rows, batch.num_rows() - rows));
        // A copy, because whoever keeps a slice keeps, and is charged for, the whole frame.
        Ok(Some(concat_batches(batch.schema_ref(), &[batch.slice(0, rows), batch.slice(0, 0)])?))
    }
}
