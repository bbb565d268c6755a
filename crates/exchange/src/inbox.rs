//! The receiving end of a stream: frames that have arrived, and the reader that grants credit for more.

use std::{cmp::Ordering, collections::VecDeque, sync::Arc, time::Duration};

use memory::Reservation;
use model::{Error, NodeId, Result, SqlState};
use tokio::{sync::Notify, time::Instant};

use crate::{
    attempt::Traffic,
    credit::Granter,
    message::{Message, Payload, StreamId},
    node::NodeExchanges,
};

/// Frames of this cost wake their reader, however few rows they have.
pub const WAKING_BYTES: usize = 64 << 10;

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
    /// Of all frames that have arrived, read or not.
    arrived_rows: u64,
    /// While the reader sleeps: it is to be woken by so many more rows, or bytes. A wake costs more than a small frame does.
    wanted: Option<(usize, usize)>,
    /// Starts the reader, if it has none until there is something to read.
    start_reader: Option<Box<dyn FnOnce() + Send>>,
    changed: Arc<Notify>,
}

impl Inbox {
    pub fn new(node: &NodeExchanges) -> Self {
        Self {
            wire_bytes: 0,
            arrived: VecDeque::new(),
            granter: Granter::new(node.is_on_loopback()),
            reservation: node.pool.reservation(),
            expected_rows: None,
            closed: false,
            arrived_rows: 0,
            wanted: None,
            start_reader: None,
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
        // The reader reports a garbled frame.
        let rows = payload.rows().unwrap_or(usize::MAX);
        self.arrived_rows = self.arrived_rows.saturating_add(rows as u64);
        self.arrived.push_back((payload, cost_bytes));
        let has_all = self.expected_rows.is_some_and(|expected| self.arrived_rows >= expected);
        match &mut self.wanted {
            Some(wanted) if rows < wanted.0 && cost_bytes < wanted.1 && !has_all => {
                *wanted = (wanted.0 - rows, wanted.1 - cost_bytes);
            }
            _ => self.wake_reader(),
        }
    }

    /// `start` is called once rows have come, or are known to be coming. The inbox is locked meanwhile.
    pub fn start_reader_on_demand(&mut self, start: impl FnOnce() + Send + 'static) {
        if !self.closed {
            self.start_reader = Some(Box::new(start));
        }
        if !self.arrived.is_empty() || self.granter.has_asks() || self.expected_rows > Some(0) {
            self.wake_reader();
        }
    }

    /// The senders that may now send. A reader that sleeps for lack of rows counts as pulling, and need not wake for this.
    pub fn grant_for_reader(&mut self, node: &NodeExchanges) -> Vec<NodeId> {
        let granted = if self.wanted.is_some() && self.granter.has_asks() { self.grant(node) } else { Vec::new() };
        // Only reading makes room for the others.
        if self.granter.has_asks() && (self.wanted.is_none() || !self.arrived.is_empty()) {
            self.wake_reader();
        }
        granted
    }

    fn grant(&mut self, node: &NodeExchanges) -> Vec<NodeId> {
        let next_grant = || {
            self.settle();
            self.granter.grant(node.pool_spare_bytes())
        };
        std::iter::from_fn(next_grant).collect()
    }

    fn wake_reader(&mut self) {
        self.wanted = None;
        self.changed.notify_one();
        self.start_reader.take().into_iter().for_each(|start| start());
    }

    /// Says whether the inbox is open, and so will answer the ask in time.
    pub fn asked(&mut self, sender: NodeId, bytes: usize) -> bool {
        if !self.closed {
            self.granter.asked(sender, bytes);
        }
        !self.closed
    }

    pub fn expect(&mut self, rows: u64) {
        self.expected_rows = Some(rows);
        if rows > 0 || self.start_reader.is_none() {
            self.wake_reader();
        }
    }

    /// Returns the senders that wait for an answer.
    pub fn close(&mut self) -> impl Iterator<Item = NodeId> + use<> {
        (self.closed, self.arrived, self.start_reader) = (true, VecDeque::new(), None);
        self.reservation.resize(0);
        self.granter.close()
    }

    fn settle(&mut self) {
        self.reservation.resize(self.granter.held_bytes());
    }
}

/// Takes payloads out of an inbox. Credit is granted only while it pulls, so none goes to a stream that nobody reads.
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
        self.next_of(1).await
    }

    /// The same for a caller that has no use for fewer than `wanted_rows`. If it must wait, it waits for so many.
    pub async fn next_of(&mut self, wanted_rows: usize) -> Result<Option<Payload>> {
        let mut overdue_waits = 0;
        loop {
            self.traffic.check()?;
            let (payload, expected_rows) = self.pull(wanted_rows);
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

    fn pull(&self, wanted_rows: usize) -> (Option<Payload>, Option<u64>) {
        let mut inbox = self.traffic.inbox(self.stream);
        let payload = inbox.arrived.pop_front().map(|(payload, cost_bytes)| {
            inbox.granter.consumed(cost_bytes);
            payload
        });
        inbox.wanted = payload.is_none().then_some((wanted_rows, WAKING_BYTES));
        let (granted, expected_rows) = (inbox.grant(&self.traffic.node), inbox.expected_rows);
        drop(inbox);
        self.traffic.grant(self.stream, granted);
        (payload, expected_rows)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.traffic.close(self.stream);
    }
}
