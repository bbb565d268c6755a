//! Frames that wait for credit.
//!
//! A full outbox stops its producer. But the receiver that it waits for may itself be waiting, through any chain of
//! joins and exchanges, for rows that this producer has yet to make. No node can see such a cycle, so an outbox that
//! stays full spills, and the producer goes on.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use memory::{Account, Extent, Reservation, SpillFile, TheNode};
use model::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore},
    time::{sleep, timeout},
};

use crate::{
    attempt::Traffic,
    codec,
    credit::{Asker, Step},
    message::{Answer, Message, Payload, StreamId},
};

/// An outbox holds this part of its account's share. The lower bound is never refused; more than the upper one would
/// not move rows any faster.
const SHARE_DIVISOR: usize = 12;
const HELD_BYTES: (usize, usize) = (512 << 10, 16 << 20);

/// How long a full outbox waits before it spills. Most waits are for a hash table to be built, and end by themselves.
/// It halves with every spill since the last grant, down to a sixteenth, so that a true cycle is not crawled through.
const STALL: Duration = Duration::from_millis(400);
const MAX_STALL_HALVINGS: u32 = 4;

/// Without room on the disk it waits this long for a receiver that is only slow. After that it may be in a cycle, and fails.
const STALL_WITHOUT_DISK: Duration = Duration::from_secs(10);

/// A wide shuffle cuts each buffer into frames of a few kilobytes. So many of a pair's share one ask, one grant and one
/// write to the socket, which take longer than encoding such a frame does (journal 1541).
const GATHERED_BYTES: usize = 32 << 10;
const GATHERED_FRAMES: usize = 16;

/// Spilled frames that may be back in memory at once, waiting for their sockets.
const READ_BACK_FRAMES: usize = 4;

/// A receiver that keeps us waiting is watched for this long at a turn, which is enough for a ping to go out.
const WATCH_TURN: Duration = Duration::from_secs(2);

pub struct Outbox {
    traffic: Arc<Traffic>,
    account: Account,
    pairs: Vec<Pair>,
    open_pairs: AtomicUsize,
    meter: Arc<Meter>,
    /// What each pair may gather, so that all together leave room in the meter.
    gathered_bytes: usize,
    stalls: AtomicU32,
    file: Mutex<Option<SpillFile>>,
    read_back: Semaphore,
}

struct Pair {
    to: NodeId,
    stream: StreamId,
    queue: Mutex<Queue>,
}

struct Queue {
    parcels: VecDeque<Arc<Parcel>>,
    asker: Asker,
    /// A task is sending the parcels. There is none for a pair that has nothing to send.
    pumping: bool,
    closed: bool,
}

/// A payload, kept once however many pairs it is queued for.
struct Parcel {
    cost_bytes: usize,
    place: Mutex<Place>,
}

enum Place {
    Memory { payload: Payload, _held: Held },
    Disk(Extent),
}

struct Meter {
    reservation: Mutex<Reservation>,
    limit_bytes: usize,
    freed: Notify,
}

/// A parcel's part of the meter.
struct Held(Arc<Meter>, usize);

impl Outbox {
    /// `senders` is how many nodes send to each of the `receivers`.
    pub fn new(
        traffic: &Arc<Traffic>,
        account: &Account,
        receivers: impl IntoIterator<Item = (NodeId, StreamId)>,
        senders: usize,
    ) -> Arc<Self> {
        let asker = if traffic.node.is_on_loopback() { Asker::on_loopback } else { Asker::new };
        let queue = || Queue { parcels: VecDeque::new(), asker: asker(senders), pumping: false, closed: false };
        let pairs: Vec<_> =
            receivers.into_iter().map(|(to, stream)| Pair { to, stream, queue: queue().into() }).collect();
        traffic.depend_on(pairs.iter().map(|pair| pair.to));
        let limit_bytes = (account.share_bytes() / SHARE_DIVISOR).clamp(HELD_BYTES.0, HELD_BYTES.1);
        Arc::new(Self {
            traffic: traffic.clone(),
            account: account.clone(),
            open_pairs: pairs.len().into(),
            gathered_bytes: GATHERED_BYTES.min(limit_bytes * 3 / 4 / pairs.len().max(1)),
            pairs,
            meter: Arc::new(Meter { reservation: account.reservation().into(), limit_bytes, freed: Notify::new() }),
            stalls: AtomicU32::new(0),
            file: Mutex::new(None),
            read_back: Semaphore::new(READ_BACK_FRAMES),
        })
    }

    /// Whether any receiver still wants rows.
    pub fn is_wanted(&self) -> bool {
        self.open_pairs.load(Relaxed) > 0
    }

    pub fn is_wanted_by(&self, receiver: usize) -> bool {
        !self.pairs[receiver].queue.lock().closed
    }

    /// Queues `payload` for the receivers at these positions, once there is room.
    pub async fn push(self: &Arc<Self>, payload: Payload, receivers: impl IntoIterator<Item = usize>) -> Result<()> {
        self.queue(payload, receivers, false).await
    }

    /// The same. If `more_will_follow`, a small payload waits for those, and the caller must end with `release_all`.
    pub async fn queue(
        self: &Arc<Self>,
        payload: Payload,
        receivers: impl IntoIterator<Item = usize>,
        more_will_follow: bool,
    ) -> Result<()> {
        let cost_bytes = payload.cost_bytes();
        let place = Place::Memory { _held: self.room(cost_bytes).await?, payload };
        // From here on the reservation counts it, and the thread that sends it will free it.
        memory::transferred(-(cost_bytes as isize));
        let parcel = Arc::new(Parcel { cost_bytes, place: place.into() });
        for receiver in receivers {
            let mut queue = self.pairs[receiver].queue.lock();
            if !queue.closed {
                queue.parcels.push_back(parcel.clone());
                let waiting_bytes = || queue.parcels.iter().map(|parcel| parcel.cost_bytes).sum::<usize>();
                if !more_will_follow || queue.parcels.len() >= GATHERED_FRAMES || waiting_bytes() >= self.gathered_bytes
                {
                    self.release(receiver, &mut queue);
                }
            }
        }
        Ok(())
    }

    pub fn release_all(self: &Arc<Self>) {
        self.pairs.iter().enumerate().for_each(|(receiver, pair)| self.release(receiver, &mut pair.queue.lock()));
    }

    fn release(self: &Arc<Self>, receiver: usize, queue: &mut Queue) {
        if !queue.parcels.is_empty() && !std::mem::replace(&mut queue.pumping, true) {
            // It only passes on what is reserved, and may do so after the stage has ended.
            let pump = transport::writing_here(self.clone().pump(receiver));
            self.traffic.spawn_on(&Handle::current(), self.pairs[receiver].stream.exchange, TheNode, pump);
        }
    }

    async fn room(self: &Arc<Self>, bytes: usize) -> Result<Held> {
        let mut waited = Duration::ZERO;
        loop {
            let freed = self.meter.freed.notified();
            if let Some(held) = self.meter.try_hold(bytes) {
                return Ok(held);
            }
            self.release_all();
            let stalls = self.stalls.load(Relaxed);
            if timeout(STALL / (1 << stalls), freed).await.is_err() {
                self.stalls.store(MAX_STALL_HALVINGS.min(stalls + 1), Relaxed);
                waited += STALL / (1 << stalls);
                match self.spill() {
                    Err(error) if error.state == SqlState::DISK_FULL && waited < STALL_WITHOUT_DISK => {}
                    spilled => spilled?,
                }
            }
        }
    }

    fn spill(&self) -> Result<()> {
        let in_memory = |parcel: &&Arc<Parcel>| matches!(*parcel.place.lock(), Place::Memory { .. });
        let mut file = self.file.lock();
        let file = match &mut *file {
            Some(file) => file,
            none => none.insert(self.account.spill_file()?),
        };
        for pair in &self.pairs {
            let parcels: Vec<_> = pair.queue.lock().parcels.iter().filter(in_memory).cloned().collect();
            for parcel in parcels {
                let mut place = parcel.place.lock();
                *place = Place::Disk(match &*place {
                    Place::Memory { payload: Payload::Frame(frame), .. } => file.append(frame)?,
                    Place::Memory { payload: Payload::Rows(batch), .. } => file.append(&codec::encode(batch))?,
                    Place::Disk(extent) => *extent,
                });
            }
        }
        Ok(())
    }

    async fn pump(self: Arc<Self>, receiver: usize) -> Result<()> {
        let pair = &self.pairs[receiver];
        loop {
            let (step, new_bytes) = {
                let queue = &mut *pair.queue.lock();
                let costs = queue.parcels.iter().map(|parcel| parcel.cost_bytes);
                let step =
                    queue.asker.step(costs, |bytes, senders| self.traffic.try_spend_allowance(pair.to, bytes, senders));
                queue.pumping = step != Step::Wait;
                let new_bytes = match step {
                    Step::SendEager => queue.parcels.front().map(|parcel| parcel.cost_bytes),
                    Step::Ask { bytes } => Some(bytes),
                    Step::Wait | Step::SendGranted => None,
                };
                (step, new_bytes.filter(|_| pair.to != self.traffic.me))
            };
            // Before the ask, so that no receiver's credit lies unused meanwhile.
            if let Some(bytes) = new_bytes
                && let Some(throttle) = self.account.throttle()
            {
                self.traffic.node.transport.pace(&throttle, pair.to, bytes).await;
            }
            match step {
                Step::Wait => return Ok(()),
                Step::SendEager => self.send_first(pair, Message::Eager).await?,
                Step::SendGranted => self.send_first(pair, Message::Granted).await?,
                Step::Ask { bytes } => match self.ask(pair, bytes).await? {
                    Answer::Grant => {
                        self.stalls.store(0, Relaxed);
                        pair.queue.lock().asker.granted();
                    }
                    Answer::Close => {
                        let mut queue = pair.queue.lock();
                        (queue.closed, queue.parcels) = (true, VecDeque::new());
                        self.open_pairs.fetch_sub(1, Relaxed);
                    }
                },
            }
        }
    }

    async fn send_first(&self, pair: &Pair, message: Message) -> Result<()> {
        let parcel = pair.queue.lock().parcels.pop_front().expect("only a waiting parcel is to be sent");
        let found = match &*parcel.place.lock() {
            Place::Memory { payload, .. } => Ok(payload.clone()),
            Place::Disk(extent) => Err(*extent),
        };
        let (payload, _turn) = match found {
            Ok(payload) => (payload, None),
            Err(extent) => {
                let turn = self.read_back.acquire().await;
                let frame = self.file.lock().as_ref().expect("a spilled parcel has a file").read(extent)?;
                (Payload::Frame(Bytes::copy_from_slice(&frame)), Some(turn))
            }
        };
        match payload {
            Payload::Frame(frame) if pair.to != self.traffic.me => {
                let link = self.traffic.node.transport.link(pair.to);
                link.send_one_way(&self.traffic.head(pair.stream, message), frame).await?;
            }
            local => self.traffic.deliver(pair.stream, local, parcel.cost_bytes, message),
        }
        Ok(())
    }

    async fn ask(&self, pair: &Pair, bytes: usize) -> Result<Answer> {
        let node = &self.traffic.node;
        let watch_by_turns = async {
            sleep(STALL).await;
            loop {
                let _turn = node.watches.acquire().await;
                let _watch = node.transport.link(pair.to).watch();
                sleep(WATCH_TURN).await;
            }
        };
        tokio::select! {
            answer = self.traffic.ask(pair.to, pair.stream, bytes) => answer.map_err(Error::internal),
            never = watch_by_turns, if pair.to != self.traffic.me => never,
        }
    }
}

impl Meter {
    fn try_hold(self: &Arc<Self>, bytes: usize) -> Option<Held> {
        let mut reservation = self.reservation.lock();
        let total_bytes = reservation.bytes() + bytes;
        if reservation.bytes() == 0 || total_bytes <= HELD_BYTES.0 {
            reservation.resize(total_bytes);
        } else if total_bytes > self.limit_bytes || !reservation.try_grow(bytes) {
            return None;
        }
        Some(Held(self.clone(), bytes))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut reservation = self.0.reservation.lock();
        let bytes = reservation.bytes() - self.1;
        reservation.resize(bytes);
        self.0.freed.notify_waiters();
    }
}
