//! One connection's state: the frames waiting to go out, and what to do with those that come in. It does no I/O.

use std::{
    collections::{HashMap, VecDeque},
    fmt::Display,
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Instant,
};

use model::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::{
    Carrier, Channel, Delivery, MAX_ONE_WAY_BYTES, Service, UNIDENTIFIED,
    channel::Flow,
    frame::{Frame, Kind, Violation},
    incarnation::{Ends, Incarnations},
    lineage::OF_LINEAGE,
    liveness::{Action, Liveness},
    node::TransportNode,
    round_trips::RoundTrips,
    ticks::Active,
    writer::{self, Writer},
};

/// Data that may wait for one socket. It is a small part of the node's limit, so a slow peer holds up only its own.
const UNSENT_BYTES: usize = 256 << 10;

/// One write takes frames until it has this much: enough to fill the largest packets.
const WRITE_BYTES: usize = 96 << 10;

/// Control frames are bounded by their channels' windows. A peer that lets this many pile up is not reading.
const MAX_CONTROL_FRAMES: usize = 1 << 16;

/// Far more than all sessions of a node need, and few enough that a broken peer cannot use up our memory.
const MAX_CHANNELS: usize = 1 << 13;

/// An empty queue keeps room for this many frames, so that an idle connection holds next to nothing.
const IDLE_CAPACITY: usize = 4;

/// The first check may come before the bytes have reached the carrier.
const DELIVERY_CHECKS: u8 = 2;

pub struct Connection {
    pub peer: NodeId,
    pub urgent: bool,
    pub created: Instant,
    /// There is output, or the connection has failed.
    pub changed: Notify,
    pub state: Mutex<State>,
    pub unfinished: Arc<Semaphore>,
    node: Weak<TransportNode>,
    /// Its place in the node's list of active connections.
    active: (Arc<Active>, Weak<Self>),
    incarnations: Arc<Incarnations>,
    unsent: Arc<Semaphore>,
    node_unsent: Arc<Semaphore>,
}

#[derive(Default)]
pub struct State {
    pub failure: Option<Error>,
    pub channels: HashMap<u64, Flow>,
    /// Those who wait for the peer without having a channel.
    pub watchers: usize,
    pub carrier: Option<Weak<dyn Carrier>>,
    /// Dangling unless other threads than the I/O thread may write to the socket.
    pub(crate) writer: Weak<Writer>,
    /// Something was written since the carrier last had all acknowledged.
    pub may_be_undelivered: bool,
    /// For this many more ticks, the carrier is asked whether what was written has stalled.
    delivery_checks: u8,
    pub ends: Ends,
    /// Its bytes go through a third node.
    pub is_relayed: bool,
    /// Where the peer was when this end dialed it.
    pub dialed_at: Option<SocketAddr>,
    has_heard: bool,
    is_active: bool,
    /// The dialer's channels are even and the other end's are odd.
    next_channel: u64,
    control: VecDeque<Frame>,
    /// So many of the control frames are no reason to write.
    unhurried_frames: usize,
    data: VecDeque<(Frame, Option<SendPermit>)>,
    partial_one_way: Vec<u8>,
    frames_written: u32,
    frames_read: u32,
    pub liveness: Liveness,
    pub(crate) round_trips: RoundTrips,
    /// If this is a probe: the silent connection that it asks about.
    probing_for: Option<Weak<Connection>>,
}

/// A share of the socket's and the node's limits on unsent data.
pub struct SendPermit(#[expect(dead_code, reason = "held to be dropped")] [OwnedSemaphorePermit; 2]);

/// Bytes for one write.
#[derive(Default)]
pub struct Output {
    pub bytes: Vec<u8>,
    permits: Vec<SendPermit>,
}

impl State {
    pub fn has_output(&self) -> bool {
        self.control.len() > self.unhurried_frames || !self.data.is_empty()
    }

    pub fn has_dialed(&self) -> bool {
        self.next_channel.is_multiple_of(2)
    }

    /// Whether anything here depends on the peer.
    fn is_waiting(&self) -> bool {
        !self.channels.is_empty() || self.watchers > 0 || !self.data.is_empty()
    }

    /// A dial may time out long after its connection was given up. That says nothing of the peer as it is now.
    fn is_end_by_silence(&self, has_timed_out: bool) -> bool {
        self.failure.is_none() && (has_timed_out || self.liveness.has_pinged())
    }
}

impl Connection {
    pub fn new(node: &Arc<TransportNode>, peer: NodeId, urgent: bool, dialed: bool) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            active: (node.active.clone(), this.clone()),
            peer,
            urgent,
            created: Instant::now(),
            changed: Notify::new(),
            state: Mutex::new(State { next_channel: u64::from(!dialed), ..State::default() }),
            unfinished: node.unfinished.clone(),
            node: Arc::downgrade(node),
            incarnations: node.incarnations.clone(),
            unsent: Arc::new(Semaphore::new(UNSENT_BYTES)),
            node_unsent: node.unsent.clone(),
        })
    }

    pub fn open(self: &Arc<Self>, service: Service) -> Channel {
        let mut state = self.state.lock();
        self.activate(&mut state);
        let id = state.next_channel;
        state.next_channel += 2;
        state.channels.insert(id, Flow::new(false));
        Channel::new(self.clone(), id, service)
    }

    /// Waits until `bytes` more of data may be queued.
    pub async fn send_permit(&self, bytes: usize) -> Result<SendPermit> {
        let bytes = bytes.min(UNSENT_BYTES) as u32;
        let failed = |_| self.state.lock().failure.clone().unwrap_or_else(|| self.error("the connection is closed"));
        let socket = self.unsent.clone().acquire_many_owned(bytes).await.map_err(failed)?;
        Ok(SendPermit([socket, self.node_unsent.clone().acquire_many_owned(bytes).await.map_err(failed)?]))
    }

    pub fn send_control(&self, state: &mut State, frame: Frame) {
        if state.failure.is_none() {
            state.control.push_back(frame);
            self.have_written(state);
        }
    }

    /// The frame leaves with the next one for this peer, or else at the next tick.
    pub fn send_unhurried(&self, state: &mut State, frame: Frame) {
        if state.failure.is_none() {
            state.control.push_back(frame);
            state.unhurried_frames += 1;
            self.activate(state);
        }
    }

    pub fn send_data(&self, state: &mut State, frame: Frame, permit: Option<SendPermit>) {
        if state.failure.is_none() {
            state.data.push_back((frame, permit));
            self.have_written(state);
        }
    }

    /// Has the connection ticked until it is at rest again.
    pub fn activate(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_active, true) {
            self.active.0.lock().push(self.active.1.clone());
        }
    }

    /// For each connection that a tick has taken from the list of active ones.
    pub fn rest_or_stay_active(&self) {
        let mut state = self.state.lock();
        state.is_active = false;
        let is_at_rest = !state.is_waiting()
            && state.control.is_empty()
            && state.delivery_checks == 0
            && state.liveness.is_at_rest();
        if !is_at_rest && state.failure.is_none() {
            self.activate(&mut state);
        }
    }

    fn have_written(&self, state: &mut State) {
        self.activate(state);
        if !writer::promise_write(&state.writer) {
            self.changed.notify_one();
        }
    }

    /// Adds waiting frames to `output`, control frames first. Says whether the connection is still alive.
    pub fn fill(&self, output: &mut Output) -> bool {
        let mut state = self.state.lock();
        if !state.has_output() {
            return state.failure.is_none();
        }
        state.unhurried_frames = 0;
        while output.bytes.len() < WRITE_BYTES {
            let control = state.control.pop_front().map(|frame| (frame, None));
            let Some((frame, permit)) = control.or_else(|| state.data.pop_front()) else {
                state.control.shrink_to(IDLE_CAPACITY);
                state.data.shrink_to(IDLE_CAPACITY);
                break;
            };
            for introduction in self.incarnations.introductions(self.peer, &mut state.ends) {
                introduction.write(&mut state.frames_written, &mut output.bytes);
            }
            frame.write(&mut state.frames_written, &mut output.bytes);
            output.permits.extend(permit);
            state.liveness.spoke();
            (state.may_be_undelivered, state.delivery_checks) = (true, DELIVERY_CHECKS);
        }
        state.failure.is_none()
    }

    /// Handles the whole frames at the start of `input` and returns the rest. It never waits: whatever a peer may send
    /// has room already, by a channel's window or by the rules of the handler of one-way messages.
    pub fn receive<'a>(self: &Arc<Self>, mut input: &'a [u8]) -> Result<&'a [u8], Violation> {
        let node = self.node.upgrade().ok_or("this node is stopping")?;
        let mut frames_read = self.state.lock().frames_read;
        while let Some(frame) = Frame::read(&mut frames_read, &mut input)? {
            self.handle(&node, frame)?;
        }
        let mut state = self.state.lock();
        state.liveness.heard(!input.is_empty());
        if state.is_waiting() || !input.is_empty() {
            self.activate(&mut state);
        }
        (state.has_heard, state.frames_read) = (true, frames_read);
        Ok(input)
    }

    fn handle(self: &Arc<Self>, node: &TransportNode, frame: Frame) -> Result<(), Violation> {
        let mut state = self.state.lock();
        if state.ends.is_ignored {
            return Ok(());
        }
        // A node that cannot hear us still talks. Only an answer shows that it is of use.
        let is_our_channel = frame.channel % 2 == state.next_channel % 2;
        if frame.kind == Kind::Pong || is_our_channel && matches!(frame.kind, Kind::Message | Kind::LastMessage) {
            node.health.update_quietly(|monitor| monitor.heard_from(self.peer));
        }
        match frame.kind {
            _ if state.failure.is_some() => return Err("the connection is closed"),
            _ if state.control.len() > MAX_CONTROL_FRAMES => return Err("it does not read its answers"),
            Kind::Ping => {
                // Padding does not count. A node in doubt sends it to two others, so the doubt would spread without end.
                let is_probe = self.peer == UNIDENTIFIED && frame.payload.is_empty();
                node.was_probed.fetch_or(is_probe, std::sync::atomic::Ordering::Relaxed);
                self.send_control(&mut state, Frame::empty(Kind::Pong, 0))
            }
            Kind::Pong => {
                state.round_trips.answered();
                if let Some(silent) = state.probing_for.take() {
                    drop(state);
                    silent.upgrade().inspect(|silent| silent.state.lock().liveness.excuse());
                    self.fail("the probe is answered");
                }
            }
            Kind::Incarnation if frame.channel == OF_LINEAGE => {
                drop(state);
                self.hear_of_lineage(node, &frame)?;
            }
            Kind::Incarnation => {
                drop(state);
                self.hear_of_incarnation(node, &frame)?;
            }
            Kind::Hangup => {
                drop(state);
                node.health.update_quietly(|monitor| monitor.turned_away_by(self.peer));
                self.fail(String::from_utf8_lossy(&frame.payload));
            }
            Kind::Open => {
                let service = frame.payload.first().and_then(|&code| Service::ALL.get(usize::from(code)));
                let service = *service.ok_or("it asked for an unknown service")?;
                if is_our_channel || state.channels.contains_key(&frame.channel) {
                    return Err("it opened a channel that is not its own");
                }
                match node.handler(service).filter(|_| state.channels.len() < MAX_CHANNELS) {
                    None => self.send_control(&mut state, Frame::empty(Kind::Refuse, frame.channel)),
                    Some(handler) => {
                        state.channels.insert(frame.channel, Flow::new(true));
                        drop(state);
                        handler(self.peer, Channel::new(self.clone(), frame.channel, service));
                    }
                }
            }
            Kind::OneWayPart | Kind::OneWay
                if state.partial_one_way.len() + frame.payload.len() > MAX_ONE_WAY_BYTES =>
            {
                return Err("it sent a one-way message that is too long");
            }
            Kind::OneWayPart => state.partial_one_way.extend_from_slice(&frame.payload),
            Kind::OneWay | Kind::Note => {
                let mut message = frame.payload;
                if frame.kind == Kind::OneWay && !state.partial_one_way.is_empty() {
                    message = [&std::mem::take(&mut state.partial_one_way)[..], &message].concat().into();
                }
                drop(state);
                node.one_way_handler()
                    .ok_or("it sent a one-way message before this node was ready")?
                    .receive(self.peer, message);
            }
            // Frames for a channel that was dropped here may still have been on their way.
            _ => return state.channels.get_mut(&frame.channel).map_or(Ok(()), |flow| flow.receive(frame)),
        }
        Ok(())
    }

    /// Whether it has no channel and nothing left to send.
    pub fn is_unused(&self) -> bool {
        let state = self.state.lock();
        state.channels.is_empty() && !state.has_output()
    }

    /// Waits until it has failed, or was made for one question whose answer nobody awaits any longer.
    pub async fn until_unwanted(&self) {
        let is_wanted = |state: &State| {
            state.failure.is_none() && (self.peer != UNIDENTIFIED || !state.channels.is_empty() || state.watchers > 0)
        };
        while is_wanted(&self.state.lock()) {
            self.changed.notified().await;
        }
    }

    /// If the other end has been given up, or has gone with its machine's power, this draws a reset.
    pub fn ping(&self) {
        self.send_control(&mut self.state.lock(), Frame::empty(Kind::Ping, 0));
    }

    /// Whether it shows that the link to the peer works.
    pub fn is_answering_directly(&self) -> bool {
        let state = self.state.lock();
        !state.is_relayed && state.failure.is_none() && state.liveness.shows_a_working_link()
    }

    pub fn has_heard(&self) -> bool {
        self.state.lock().has_heard
    }

    pub fn delivery(&self) -> Delivery {
        let carrier = self.state.lock().carrier.as_ref().and_then(Weak::upgrade);
        let delivery = carrier.map_or(Delivery::Acknowledged, |carrier| carrier.delivery());
        self.state.lock().may_be_undelivered = delivery != Delivery::Acknowledged;
        delivery
    }

    /// Whether it is silent, although its peer answers on a new connection.
    pub fn is_blocked(&self) -> bool {
        self.state.lock().liveness.is_excused()
    }

    /// Has the peer end the connection, if it is in use. All that waits on it there fails, and blames this node.
    pub fn turn_away(&self, why: impl Display) {
        let mut state = self.state.lock();
        if state.is_waiting() {
            self.send_control(&mut state, Frame::new(Kind::Hangup, 0, why.to_string().into()));
        }
    }

    /// Nobody watches a one-way message once it is written, and its receiver does not know who owes it rows. So only the
    /// carrier can tell that one does not get through.
    pub fn check_for_stall(&self) -> bool {
        let mut state = self.state.lock();
        let Some(checks_left) = state.delivery_checks.checked_sub(1) else { return false };
        state.delivery_checks = checks_left;
        let carrier = state.carrier.as_ref().and_then(Weak::upgrade);
        drop(state);
        let delivery = carrier.map_or(Delivery::Acknowledged, |carrier| carrier.delivery());
        if delivery != Delivery::Acknowledged {
            let mut state = self.state.lock();
            state.delivery_checks = state.delivery_checks.max(1);
        }
        delivery == Delivery::Stalled
    }

    /// A connection that `is_stalled` counts as one that is waited on.
    pub fn tick(self: &Arc<Self>, is_stalled: bool) {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.unhurried_frames) > 0 {
            self.changed.notify_one();
        }
        // The kernel repeats a dial ever more rarely, so the next caller would wait for it long after the peer is back.
        let is_dialing = state.dialed_at.is_some() && state.carrier.is_none() && !state.is_relayed;
        let waiting = is_stalled || is_dialing || state.is_waiting();
        let action = state.liveness.tick(waiting);
        if action == Some(Action::GiveUp) || state.control.len() > MAX_CONTROL_FRAMES {
            drop(state);
            return self.break_off(io::Error::new(ErrorKind::TimedOut, "it does not answer"));
        }
        // Probes go to the peer's new address. Their answers would excuse this connection, which leads nowhere.
        let is_in_doubt = !state.has_heard || action == Some(Action::Probe);
        if let Some(dialed_at) = state.dialed_at.filter(|_| is_in_doubt) {
            drop(state);
            if self.node.upgrade().and_then(|node| node.address_of(self.peer)).is_some_and(|now| now != dialed_at) {
                return self.fail("it has moved to another address");
            }
            state = self.state.lock();
        }
        match action {
            Some(Action::Ping) => self.send_control(&mut state, Frame::empty(Kind::Ping, 0)),
            Some(Action::Pong) => self.send_control(&mut state, Frame::empty(Kind::Pong, 0)),
            Some(Action::Probe) if self.peer != UNIDENTIFIED => {
                drop(state);
                self.probe();
            }
            _ => {}
        }
    }

    /// The probe is anonymous, so that neither its coming nor its end is news of us to the peer.
    fn probe(self: &Arc<Self>) {
        let Some(node) = self.node.upgrade() else { return };
        node.check_link(self);
        // A dial is as good as a probe, and there are thousands of them while a part of the cluster is cut off.
        if !self.has_heard() && node.health.read(|monitor| monitor.is_cut_off(self.peer)) {
            return;
        }
        let probe = Self::new(&node, UNIDENTIFIED, true, true);
        let mut state = probe.state.lock();
        (state.probing_for, state.watchers) = (Some(Arc::downgrade(self)), 1);
        probe.send_control(&mut state, Frame::empty(Kind::Ping, 0));
        drop(state);
        node.dial_probe(&probe, self.peer);
    }

    /// Fails, and casts suspicion on the peer if it took waiting to find that out.
    pub fn break_off(self: &Arc<Self>, why: io::Error) {
        // A node that cannot hear us may hang up before we do, with our ping unanswered.
        let is_ignored = self.state.lock().ends.is_ignored;
        let has_timed_out = matches!(why.kind(), ErrorKind::TimedOut | ErrorKind::HostUnreachable);
        let was_silent = self.state.lock().is_end_by_silence(has_timed_out);
        if let Some(node) = self.node.upgrade().filter(|_| was_silent && !is_ignored && self.peer != UNIDENTIFIED) {
            node.health.update(|monitor| monitor.found_silent(self.peer));
        }
        // A link can also be lost at once, to a firewall's refusal or a missing route.
        let is_relayed = self.state.lock().is_relayed;
        let has_heard = self.state.lock().has_heard;
        if let Some(node) = self.node.upgrade().filter(|_| !is_ignored && (was_silent || is_relayed || !has_heard)) {
            node.check_link(self);
        }
        self.fail(why);
    }

    /// Ends the connection and all that depends on it. Whatever was sent on it may be lost.
    pub fn fail(&self, why: impl Display) {
        let error = self.error(why);
        let may_have_one_way = {
            let mut state = self.state.lock();
            if state.failure.is_some() {
                return;
            }
            state.failure = Some(error.clone());
            (state.control, state.data, state.partial_one_way) = Default::default();
            state.channels.values_mut().for_each(Flow::wake);
            !self.urgent && self.peer != UNIDENTIFIED && !state.ends.is_ignored
        };
        self.unsent.close();
        self.changed.notify_one();
        tracing::debug!(%error, "a connection ended");
        let Some(node) = self.node.upgrade() else { return };
        node.forget(self);
        if let Some(handler) = node.one_way_handler().filter(|_| may_have_one_way) {
            handler.lost(self.peer, &error);
        }
    }

    pub fn error(&self, why: impl Display) -> Error {
        match self.peer {
            UNIDENTIFIED => Error::new(SqlState::NODE_UNAVAILABLE, format!("the node is unreachable: {why}")),
            peer => Error::unreachable(peer, why),
        }
    }
}
