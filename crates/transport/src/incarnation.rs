//! Fencing: a process that a later one of the same node has replaced is not listened to.
//!
//! Each end of a connection names its incarnation before its first frame. A process that is still starting has none,
//! and names it once it has. Who must know of an incarnation before it may act is the catalog's business.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use model::{Incarnation, NodeId};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::{
    Transport, UNIDENTIFIED,
    connection::{Connection, State},
    frame::{Frame, Kind, Violation},
    lineage::{self, Descent},
    node::TransportNode,
};

/// The channel field of a `Kind::Incarnation` frame says whose it is.
const OF_SENDER: u64 = 0;
const OF_RECEIVER: u64 = 1;

const REPLACED: &str = "a later process has taken its place";

#[derive(Default)]
pub struct Incarnations {
    own: watch::Sender<Option<Incarnation>>,
    latest: Mutex<BTreeMap<NodeId, Incarnation>>,
    /// When each node was last found to have a new process.
    restarted: Mutex<BTreeMap<NodeId, Instant>>,
    is_fenced: watch::Sender<bool>,
    pub descent: Mutex<Descent>,
    pub claimant: watch::Sender<Option<NodeId>>,
    pub recovered: watch::Sender<Option<model::Lineage>>,
    /// The node that a member of some cluster has dialed here, while this one had no id.
    pub sought: watch::Sender<Option<NodeId>>,
}

/// What a connection knows of the processes at its ends.
#[derive(Default)]
pub struct Ends {
    has_named_own: bool,
    peer: Option<Incarnation>,
    has_named_lineage: bool,
    /// The peer's.
    pub descent: Option<Descent>,
    /// The peer is fenced. The connection is open only to tell it so, and all that it sends is dropped.
    pub is_ignored: bool,
}

impl Transport {
    /// Gives this process an incarnation later than all of its node's that it has heard of. Call it once, after `identify`.
    pub fn incarnate(&self) -> Incarnation {
        // The clock only makes it likely that this also passes an incarnation that few have heard of. If it does not,
        // this process is fenced when it meets that one, and the next start passes it.
        let now_millis = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let number = now_millis.max(self.latest_incarnation(self.me()).number.saturating_add(1));
        let incarnation = Incarnation { number, draw: rand::random() };
        self.0.incarnations.own.send_replace(Some(incarnation));
        self.fence(self.me(), incarnation);
        incarnation
    }

    /// None until `incarnate`.
    pub fn incarnation(&self) -> Option<Incarnation> {
        *self.0.incarnations.own.borrow()
    }

    pub async fn incarnated(&self) {
        let _ = self.0.incarnations.own.subscribe().wait_for(Option::is_some).await;
    }

    /// The default if none is known.
    pub fn latest_incarnation(&self, node: NodeId) -> Incarnation {
        self.0.incarnations.latest(node)
    }

    /// How long ago this node learnt that another process has taken the place of one that it knew.
    pub fn since_restart_of(&self, node: NodeId) -> Option<Duration> {
        self.0.incarnations.restarted.lock().get(&node).map(Instant::elapsed)
    }

    /// Once this returns, nothing passes to or from an earlier incarnation of the node. If this process is one, it has
    /// left the network for good.
    pub fn fence(&self, node: NodeId, incarnation: Incarnation) {
        self.0.fence(node, incarnation);
    }

    /// Waits until this process has heard of a later incarnation of its own node.
    pub async fn fenced(&self) {
        let _ = self.0.incarnations.is_fenced.subscribe().wait_for(|is_fenced| *is_fenced).await;
    }
}

impl Incarnations {
    pub fn is_fenced(&self) -> bool {
        *self.is_fenced.borrow()
    }

    fn latest(&self, node: NodeId) -> Incarnation {
        self.latest.lock().get(&node).copied().unwrap_or_default()
    }

    /// The frames that must go before any other, if they have not gone yet.
    pub fn introductions(&self, peer: NodeId, ends: &mut Ends) -> impl Iterator<Item = Frame> + use<> {
        let is_first = !std::mem::replace(&mut ends.has_named_lineage, true);
        let lineage = is_first.then(|| lineage::frame_of(&self.descent.lock())).flatten();
        lineage.into_iter().chain(self.introduction(peer, ends))
    }

    fn introduction(&self, peer: NodeId, ends: &mut Ends) -> Option<Frame> {
        if ends.has_named_own || peer == UNIDENTIFIED {
            return None;
        }
        let own = (*self.own.borrow())?;
        ends.has_named_own = true;
        Some(Frame::new(Kind::Incarnation, OF_SENDER, model::encode(&own)))
    }
}

impl TransportNode {
    fn fence(&self, node: NodeId, incarnation: Incarnation) {
        let has_restarted = {
            let mut latest = self.incarnations.latest.lock();
            let latest = latest.entry(node).or_default();
            if incarnation <= *latest {
                return;
            }
            std::mem::replace(latest, incarnation) != Incarnation::default()
        };
        if has_restarted {
            self.incarnations.restarted.lock().insert(node, Instant::now());
        }
        let is_earlier = |other: Option<Incarnation>| other.is_some_and(|other| other < incarnation);
        if node == self.me() && is_earlier(*self.incarnations.own.borrow()) {
            self.incarnations.is_fenced.send_replace(true);
            return self.connections(|_| true).iter().for_each(|it| it.fail("this process is fenced"));
        }
        for connection in self.connections(|connection| connection.peer == node) {
            let peer = connection.state.lock().ends.peer;
            if is_earlier(peer) {
                connection.fail(REPLACED);
            } else if peer.is_none() && has_restarted && node != self.me() {
                // A process that has only listened on it has not named itself. A ping makes it do so, or draws a reset if it
                // has gone with its machine's power. Otherwise the next statement would get that reset, and blame the new one.
                connection.ping();
            }
        }
    }
}

impl Connection {
    pub(crate) fn hear_of_incarnation(&self, node: &TransportNode, frame: &Frame) -> Result<(), Violation> {
        let named = model::decode(&frame.payload).ok().filter(|_| self.peer != UNIDENTIFIED);
        let incarnation: Incarnation = named.ok_or("it named no incarnation")?;
        if frame.channel != OF_SENDER {
            node.fence(node.me(), incarnation);
            return Ok(());
        }
        self.state.lock().ends.peer = Some(incarnation);
        node.fence(self.peer, incarnation);
        let latest = node.incarnations.latest(self.peer);
        if incarnation == latest {
            return Ok(());
        }
        node.stop_choosing(self);
        let mut state = self.state.lock();
        if is_in_use(&state) {
            return Err(REPLACED);
        }
        state.ends.is_ignored = true;
        self.send_control(&mut state, Frame::new(Kind::Incarnation, OF_RECEIVER, model::encode(&latest)));
        Ok(())
    }
}

/// Whether anything here depends on the connection, and must hear at once that it leads nowhere.
fn is_in_use(state: &State) -> bool {
    state.ends.has_named_own || state.has_output() || !state.channels.is_empty() || state.watchers > 0
}
