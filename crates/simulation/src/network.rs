//! TCP between machines, as a node meets it: bytes arrive in order, late or never, and a connection that the far
//! machine does not acknowledge is ended by the kernel.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use model::hash::remix;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use transport::Delivery;

/// How long TCP takes to send a lost packet again.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);

const CROWDED_LOSS_SHARE: f64 = 0.75;

const NARROW_LINK_BYTES: usize = 1000;

pub struct Network {
    pub now: Duration,
    /// Packets from the first machine to the second are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Machines without power, which do not even refuse a connection.
    pub dark: BTreeSet<usize>,
    pub loss_share: f64,
    /// A machine whose link loses most of its packets, both ways.
    pub crowded: Option<usize>,
    /// Machines behind one link that loses all large packets, both ways.
    pub narrow: Vec<usize>,
    /// A machine whose packets leave so much later.
    pub late: Option<(usize, Duration)>,
    pub longest_delay: Duration,
    /// Sums up every delivery: its time, its connection and its size.
    pub trace: u64,
    random: StdRng,
    /// The two ends of a connection are neighbours, and the one that dialed is even.
    ends: Vec<End>,
    /// When the first packet of an end next arrives, or tries to.
    due: BTreeSet<(Duration, usize)>,
}

struct End {
    machine: usize,
    is_open: bool,
    /// With the time since which each has waited.
    unsent: VecDeque<(Duration, Packet)>,
    unread: VecDeque<Vec<u8>>,
    failure: Option<io::ErrorKind>,
    reader: Option<Waker>,
}

enum Packet {
    Connect,
    Bytes(Vec<u8>),
    /// Stands for bytes that have arrived, while their acknowledgment cannot come back.
    Unacknowledged,
    Close,
}

pub struct Pipe(pub Arc<Mutex<Network>>, pub usize);

/// What a delivery asks of a machine.
pub enum Arrival {
    Connection { machine: usize, end: usize },
    Bytes { machine: usize },
}

impl Network {
    pub fn new(random: StdRng) -> Self {
        Self {
            now: Duration::ZERO,
            cuts: BTreeSet::new(),
            dark: BTreeSet::new(),
            loss_share: 0.0,
            crowded: None,
            narrow: Vec::new(),
            late: None,
            longest_delay: Duration::from_millis(1),
            trace: 0,
            random,
            ends: Vec::new(),
            due: BTreeSet::new(),
        }
    }

    pub fn connect(&mut self, from: usize, to: usize) -> usize {
        let end = self.ends.len();
        self.ends.extend([from, to].map(|machine| End {
            machine,
            is_open: true,
            unsent: VecDeque::new(),
            unread: VecDeque::new(),
            failure: None,
            reader: None,
        }));
        self.send(end, Packet::Connect);
        end
    }

    /// The kernel closes the sockets of a process that has ended. Without power, nobody is told.
    pub fn close_all(&mut self, machine: usize) {
        for end in 0..self.ends.len() {
            // An end that has yet to be connected belongs to whichever process listens by then.
            let is_awaited = matches!(self.ends[end ^ 1].unsent.front(), Some((_, Packet::Connect)));
            if self.ends[end].machine != machine || is_awaited {
                continue;
            }
            if self.dark.contains(&machine) {
                self.ends[end].unsent.clear();
                self.ends[end].is_open = false;
            }
            self.close(end);
        }
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.due.first().map(|(due, _)| *due)
    }

    /// Delivers the next packet that is due.
    pub fn deliver(&mut self) -> Option<Arrival> {
        while self.next_due()? <= self.now {
            let (_, end) = self.due.pop_first()?;
            let arrival = self.try_to_deliver(end);
            if arrival.is_some() {
                return arrival;
            }
        }
        None
    }

    fn try_to_deliver(&mut self, end: usize) -> Option<Arrival> {
        let (from, to) = (self.ends[end].machine, self.ends[end ^ 1].machine);
        let passes = |from, to| !self.cuts.contains(&(from, to)) && !self.dark.contains(&to);
        let (there, back) = (passes(from, to), passes(to, from));
        let (since, packet) = self.ends[end].unsent.pop_front()?;
        let is_large = matches!(&packet, Packet::Bytes(bytes) if bytes.len() > NARROW_LINK_BYTES);
        let there = there && !(is_large && self.narrow.contains(&from) != self.narrow.contains(&to));
        let arrives = there && (back || matches!(packet, Packet::Bytes(_) | Packet::Close));
        if !arrives {
            if self.now - since >= timeouts::UNACKNOWLEDGED_LIMIT {
                self.ends[end].unsent.clear();
                self.ends[end].is_open = false;
                return self.fail(end, io::ErrorKind::TimedOut);
            }
            // New bytes go out even while earlier ones wait for their acknowledgment.
            let unsent = &mut self.ends[end].unsent;
            let passed = there && matches!(packet, Packet::Unacknowledged) && !unsent.is_empty();
            match unsent.front_mut() {
                Some((later, _)) if passed => *later = since,
                _ => unsent.push_front((since, packet)),
            }
            self.due.insert((self.now + RETRANSMIT_AFTER, end));
            return None;
        }

        let size = if let Packet::Bytes(bytes) = &packet { bytes.len() } else { 0 };
        self.trace = [self.now.as_micros() as u64, end as u64, size as u64].into_iter().fold(self.trace, remix);
        if !back && self.ends[end].unsent.is_empty() {
            self.ends[end].unsent.push_back((since, Packet::Unacknowledged));
        }
        if !self.ends[end].unsent.is_empty() {
            self.schedule(end);
        }
        match packet {
            Packet::Connect => Some(Arrival::Connection { machine: to, end: end ^ 1 }),
            Packet::Close => self.fail(end ^ 1, io::ErrorKind::UnexpectedEof),
            _ if !self.ends[end ^ 1].is_open => {
                let is_reset = back && self.ends[end ^ 1].unsent.is_empty();
                is_reset.then(|| self.fail(end, io::ErrorKind::ConnectionReset))?
            }
            Packet::Unacknowledged => None,
            Packet::Bytes(bytes) => {
                self.ends[end ^ 1].unread.push_back(bytes);
                self.wake(end ^ 1)
            }
        }
    }

    fn send(&mut self, end: usize, packet: Packet) {
        if !self.ends[end].is_open {
            return;
        }
        // Bytes that wait together may as well travel together.
        match (self.ends[end].unsent.back_mut(), packet) {
            (Some((_, Packet::Bytes(earlier))), Packet::Bytes(bytes)) => earlier.extend(bytes),
            (earlier, packet) => {
                let is_first = earlier.is_none();
                self.ends[end].unsent.push_back((self.now, packet));
                if is_first {
                    self.schedule(end);
                }
            }
        }
    }

    fn schedule(&mut self, end: usize) {
        let mut due = self.now + self.random.random_range(self.longest_delay / 10..=self.longest_delay);
        due += self.late.filter(|(machine, _)| *machine == self.ends[end].machine).map_or(Duration::ZERO, |it| it.1);
        let is_crowded = [end, end ^ 1].iter().any(|&end| Some(self.ends[end].machine) == self.crowded);
        while self.random.random_bool(if is_crowded { CROWDED_LOSS_SHARE } else { self.loss_share }) {
            due += RETRANSMIT_AFTER;
        }
        self.due.insert((due, end));
    }

    fn close(&mut self, end: usize) {
        self.send(end, Packet::Close);
        self.ends[end].is_open = false;
        self.ends[end].unread = VecDeque::new();
    }

    fn fail(&mut self, end: usize, why: io::ErrorKind) -> Option<Arrival> {
        self.ends[end].failure.get_or_insert(why);
        self.wake(end)
    }

    fn wake(&mut self, end: usize) -> Option<Arrival> {
        self.ends[end].reader.take()?.wake();
        Some(Arrival::Bytes { machine: self.ends[end].machine })
    }
}

impl transport::Carrier for Pipe {
    fn delivery(&self) -> Delivery {
        let network = self.0.lock();
        match network.ends[self.1].unsent.front() {
            None => Delivery::Acknowledged,
            Some((since, _)) if network.now - *since > RETRANSMIT_AFTER => Delivery::Stalled,
            Some(_) => Delivery::OnTheirWay,
        }
    }
}

impl transport::Pipe for Pipe {
    fn write(&self, bytes: Vec<u8>) {
        self.0.lock().send(self.1, Packet::Bytes(bytes));
    }

    fn poll_read(&self, context: &mut Context) -> Poll<io::Result<Vec<u8>>> {
        let end = &mut self.0.lock().ends[self.1];
        if let Some(bytes) = end.unread.pop_front() {
            return Poll::Ready(Ok(bytes));
        }
        end.reader = Some(context.waker().clone());
        end.failure.map_or(Poll::Pending, |why| Poll::Ready(Err(why.into())))
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.0.lock().close(self.1);
    }
}
