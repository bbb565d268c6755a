//! A node's exchanges: the credit pool, and finding the attempt that a one-way message belongs to.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use memory::{Account, Governor, TheNode};
use model::{Assignment, AttemptId, Error, NodeId, SqlState};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore};
use transport::{OneWayHandler, Transport};

use crate::{
    attempt::{Attempt, Traffic},
    credit::{Allowance, RECEIVER_EAGER_BYTES},
    message::{Answer, Head, Message, Payload},
};

/// The credit pool is this part of the memory for work, within bounds: the lower one keeps a few senders busy, and the
/// upper one fills any link.
const POOL_DIVISOR: usize = 12;
const POOL_BYTES: (usize, usize) = (1 << 20, 64 << 20);

/// Eager frames can overtake the plan that they belong to. They are kept up to this much and this long. Beyond either,
/// the oldest such attempt is given up, and fails if its plan does come.
const EARLY_BYTES: usize = RECEIVER_EAGER_BYTES;
const EARLY_LIFETIME: Duration = Duration::from_secs(30);

/// Ended attempts that are remembered, so that their stragglers are not taken for early frames.
const REMEMBERED_ATTEMPTS: usize = 1024;

/// Receivers that are pinged at any one time while they keep us waiting. Pinging all would be 160,000 pings in a wide
/// shuffle. They take turns, and one that is gone is soon the only one left.
const WATCHED_RECEIVERS: usize = 8;

/// One for the node.
#[derive(Clone)]
pub struct Exchanges(Arc<Switchboard>);

struct Switchboard {
    node: Arc<NodeExchanges>,
    attempts: Arc<Mutex<Attempts>>,
}

/// What all attempts on a node share.
pub(crate) struct NodeExchanges {
    pub transport: Transport,
    /// Holds what is granted or waits in inboxes.
    pub pool: Account,
    pub allowances: Mutex<HashMap<NodeId, Allowance>>,
    pub piggyback_allowance: Mutex<Allowance>,
    pub watches: Semaphore,
    /// Passes on the frames of broadcasts, which must not queue behind the work on rows.
    pub forwarding: Handle,
    pool_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Attempts {
    live: HashMap<AttemptId, Arc<Traffic>>,
    /// The live ones whose plan has not come, oldest first, each with the cost of its messages.
    early: Vec<(AttemptId, usize)>,
    /// Oldest first, and the same as a set.
    ended: VecDeque<AttemptId>,
    is_ended: HashSet<AttemptId>,
}

impl Exchanges {
    pub fn new(transport: Transport, governor: &Arc<Governor>) -> Self {
        let pool_bytes = (governor.pool_bytes() / POOL_DIVISOR).clamp(POOL_BYTES.0, POOL_BYTES.1);
        let node = NodeExchanges {
            transport,
            pool: governor.account(),
            allowances: Mutex::default(),
            piggyback_allowance: Mutex::default(),
            watches: Semaphore::new(WATCHED_RECEIVERS),
            forwarding: Handle::current(),
            pool_bytes,
        };
        let switchboard = Arc::new(Switchboard { node: Arc::new(node), attempts: Arc::default() });
        switchboard.node.transport.serve_one_way(Arc::<Switchboard>::downgrade(&switchboard));
        Self(switchboard)
    }

    /// This node's part in an attempt. To be called once, and kept until the attempt has ended on all nodes.
    pub fn attempt(&self, id: AttemptId, account: Account, assignment: Arc<Assignment>) -> Attempt {
        let mut attempts = self.0.attempts.lock();
        attempts.early.retain(|&(early, _)| early != id);
        let traffic = attempts.find(&self.0.node, id).unwrap_or_else(|| {
            let traffic = Traffic::new(self.0.node.clone(), id);
            // With a culprit, the statement is tried again without the node that its plan could not reach in time.
            let error = Error::new(SqlState::NODE_UNAVAILABLE, "rows came long before their plan, and were dropped");
            traffic.fail(error.blaming(traffic.me));
            traffic
        });
        Attempt::new(traffic, account, assignment, self.0.attempts.clone())
    }
}

impl NodeExchanges {
    pub fn is_on_loopback(&self) -> bool {
        self.transport.local_address().ip().is_loopback()
    }

    pub fn pool_spare_bytes(&self) -> usize {
        self.pool_bytes.saturating_sub(self.pool.used_bytes())
    }
}

impl Attempts {
    /// The attempt's traffic, new if need be, unless it has ended.
    fn find(&mut self, node: &Arc<NodeExchanges>, id: AttemptId) -> Option<Arc<Traffic>> {
        if !self.live.contains_key(&id) && self.is_ended.contains(&id) {
            return None;
        }
        Some(self.live.entry(id).or_insert_with(|| Traffic::new(node.clone(), id)).clone())
    }

    pub fn end(&mut self, id: AttemptId) {
        self.early.retain(|&(early, _)| early != id);
        if let Some(traffic) = self.live.remove(&id) {
            traffic.end();
            if self.ended.len() == REMEMBERED_ATTEMPTS {
                self.ended.pop_front().inspect(|oldest| _ = self.is_ended.remove(oldest));
            }
            self.is_ended.insert(id);
            self.ended.push_back(id);
        }
    }

    fn is_early(&self, id: AttemptId) -> bool {
        self.early.iter().any(|&(early, _)| early == id)
    }
}

impl Switchboard {
    fn traffic_for_message(&self, id: AttemptId, cost_bytes: usize) -> Option<Arc<Traffic>> {
        let mut attempts = self.attempts.lock();
        let known = attempts.live.contains_key(&id);
        let traffic = attempts.find(&self.node, id)?;
        if !known {
            attempts.early.push((id, 0));
            let attempts = self.attempts.clone();
            memory::spawn_on(&self.node.transport.io_runtime(), TheNode, async move {
                tokio::time::sleep(EARLY_LIFETIME).await;
                let mut attempts = attempts.lock();
                if attempts.is_early(id) {
                    attempts.end(id);
                }
            });
        }
        attempts.early.iter_mut().filter(|(early, _)| *early == id).for_each(|(_, bytes)| *bytes += cost_bytes);
        while attempts.early.iter().map(|(_, bytes)| bytes).sum::<usize>() > EARLY_BYTES {
            let (oldest, _) = attempts.early[0];
            attempts.end(oldest);
        }
        Some(traffic)
    }
}

impl OneWayHandler for Switchboard {
    fn receive(&self, from: NodeId, received: Bytes) {
        let Ok((head, rest)) = postcard::take_from_bytes::<Head>(&received) else {
            return self.lost(from, &Error::new(SqlState::PROTOCOL_VIOLATION, "a frame is garbled").blaming(from));
        };
        let frame = Payload::Frame(received.slice_ref(rest));
        match (self.traffic_for_message(head.attempt, frame.cost_bytes()), head.message) {
            (Some(traffic), message) => traffic.receive(from, head.stream, message, frame, received.len()),
            (None, Message::Ask { .. }) => {
                let close = Head { message: Message::Answer(Answer::Close), ..head };
                // If this fails, so does the sender's end of the connection.
                let _ = self.node.transport.link(from).note(model::encode(&close));
            }
            (None, _) => {}
        }
    }

    fn lost(&self, peer: NodeId, error: &Error) {
        // In order, since no seed of a simulation decides that of this map.
        let live = std::collections::BTreeMap::from_iter(self.attempts.lock().live.clone());
        live.values().for_each(|traffic| traffic.lost(peer, error));
    }
}
