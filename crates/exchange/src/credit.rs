//! The credit protocol, without any I/O.
//!
//! A sender may send a little unasked. After that it asks for the exact cost of some frames that it has ready, one ask
//! at a time, and the receiver grants whole asks out of the node's one pool. So credit is never lying unused at a
//! sender with nothing to send, and nothing ever has to be taken back.

use std::{collections::VecDeque, time::Duration};

use hashbrown::HashMap;
use model::{AttemptId, NodeId};
use tokio::time::Instant;

/// What all senders of an exchange together may send to one receiver unasked. With 400 senders that is 2.6 KB each,
/// beyond which the four packets of an ask and a grant add less than a tenth.
const EAGER_BYTES: usize = 1 << 20;

/// The same where no link can be crowded. An ask and a grant there only triple the CPU time of a pair (journal 2861).
const LOOPBACK_EAGER_BYTES: usize = 3 << 20;

/// What all exchanges of an attempt together may send to one receiver unasked. A stage starts all of its senders at once,
/// however few of them are being read.
const ATTEMPT_EAGER_BYTES: usize = 4 << 20;

/// What all nodes together may have sent to one receiver unasked, over all attempts that have not ended. Each has an
/// equal part of it.
pub const RECEIVER_EAGER_BYTES: usize = 8 << 20;

/// One ask covers this much, or one larger frame. Smaller asks would share the pool more finely and cost more packets.
const ASK_BYTES: usize = 256 << 10;

/// No more is on its way to a stream than has arrived in the last one to two of these. Whatever a link's speed, its queue
/// then holds about that long, which is what every other query's packets wait. More would only be dropped.
const FLOW_PERIOD: Duration = Duration::from_millis(50);

/// What may be on its way to a stream that has had nothing lately.
const LEAST_WINDOW_BYTES: usize = 256 << 10;

/// What one node has sent to one receiver unasked, in each attempt that has not ended.
#[derive(Debug, Default)]
pub struct Allowance {
    attempts: HashMap<AttemptId, Spent>,
    bytes: usize,
}

#[derive(Debug, Default)]
struct Spent {
    bytes: usize,
    /// Senders do not know of each other, so each counts as if all those of its exchange sent the same.
    by_all_bytes: usize,
}

impl Allowance {
    /// Whether one of an exchange's `senders` may send `bytes` more, in a cluster of this many nodes.
    pub fn try_spend(&mut self, attempt: AttemptId, bytes: usize, senders: usize, nodes: usize) -> bool {
        let spent = self.attempts.entry(attempt).or_default();
        let fits = spent.by_all_bytes + bytes * senders <= ATTEMPT_EAGER_BYTES
            && (self.bytes + bytes) * nodes <= RECEIVER_EAGER_BYTES;
        if fits {
            spent.bytes += bytes;
            spent.by_all_bytes += bytes * senders;
            self.bytes += bytes;
        }
        fits
    }

    /// The receiver has read the attempt's rows by now, or is about to drop them. Says whether other attempts are left.
    pub fn end(&mut self, attempt: AttemptId) -> bool {
        self.bytes -= self.attempts.remove(&attempt).map_or(0, |spent| spent.bytes);
        !self.attempts.is_empty()
    }
}

/// One sender's side, towards one receiver.
#[derive(Debug)]
pub struct Asker {
    senders: usize,
    eager_bytes: usize,
    asked_frames: usize,
    granted_frames: usize,
}

#[derive(Debug, PartialEq)]
pub enum Step {
    /// Send the first waiting frame.
    SendEager,
    SendGranted,
    Ask {
        bytes: usize,
    },
    /// Until there is a frame, or the ask is granted.
    Wait,
}

impl Asker {
    pub fn new(senders: usize) -> Self {
        let senders = senders.max(1);
        Self { senders, eager_bytes: (EAGER_BYTES / senders).min(ASK_BYTES), asked_frames: 0, granted_frames: 0 }
    }

    pub fn on_loopback(senders: usize) -> Self {
        let asker = Self::new(senders);
        Self { eager_bytes: (LOOPBACK_EAGER_BYTES / asker.senders).min(ASK_BYTES), ..asker }
    }

    /// What to do next, given the costs of the waiting frames in order. `try_spend` takes a frame's bytes, and the
    /// number of senders, to the `Allowance` for this receiver.
    pub fn step(
        &mut self,
        mut waiting: impl Iterator<Item = usize>,
        try_spend: impl FnOnce(usize, usize) -> bool,
    ) -> Step {
        let Some(mut bytes) = waiting.next().filter(|_| self.asked_frames == 0) else { return Step::Wait };
        if self.granted_frames > 0 {
            self.granted_frames -= 1;
            return Step::SendGranted;
        }
        if bytes <= self.eager_bytes && try_spend(bytes, self.senders) {
            self.eager_bytes -= bytes;
            return Step::SendEager;
        }
        self.asked_frames = 1;
        while let Some(more) = waiting.next().filter(|more| bytes + more <= ASK_BYTES) {
            self.asked_frames += 1;
            bytes += more;
        }
        Step::Ask { bytes }
    }

    pub fn granted(&mut self) {
        self.granted_frames = std::mem::take(&mut self.asked_frames);
    }
}

/// One receiver's side, towards all senders of a stream.
#[derive(Debug, Default)]
pub struct Granter {
    /// At most one from each sender.
    asks: VecDeque<(NodeId, usize)>,
    /// Frames that were granted or have arrived, and are not yet consumed.
    held_bytes: usize,
    /// Those of them that have not arrived.
    awaited_bytes: usize,
    /// What arrived on credit in the period that began then, and in the one before.
    flow: Option<(Instant, [usize; 2])>,
    /// There is no link to crowd then, and a sender that is late only waits for a core.
    is_on_loopback: bool,
}

impl Granter {
    pub fn new(is_on_loopback: bool) -> Self {
        Self { is_on_loopback, ..Self::default() }
    }

    pub fn asked(&mut self, sender: NodeId, bytes: usize) {
        self.asks.push_back((sender, bytes));
    }

    pub fn arrived_eagerly(&mut self, bytes: usize) {
        self.held_bytes += bytes;
    }

    pub fn arrived_on_credit(&mut self, bytes: usize, now: Instant) {
        self.awaited_bytes = self.awaited_bytes.saturating_sub(bytes);
        let (began, flow) = self.flow.get_or_insert((now, [0, 0]));
        if now - *began >= FLOW_PERIOD {
            *flow = [0, if now - *began < 2 * FLOW_PERIOD { flow[0] } else { 0 }];
            *began = now;
        }
        flow[0] += bytes;
    }

    pub fn consumed(&mut self, bytes: usize) {
        self.held_bytes = self.held_bytes.saturating_sub(bytes);
    }

    /// The next sender that may send, if any. To be called only while the consumer is pulling.
    ///
    /// A stream takes no more than it leaves of the pool, so that the next finds some too. A stream that holds nothing
    /// gets one ask whatever the pool has left, and so no stream can ever be waiting for another.
    pub fn grant(&mut self, pool_spare_bytes: usize) -> Option<NodeId> {
        let &(sender, bytes) = self.asks.front()?;
        let window_bytes = self.flow.map_or(0, |(_, flow)| flow[0] + flow[1]).max(LEAST_WINDOW_BYTES);
        let link_has_room = self.is_on_loopback || self.awaited_bytes < window_bytes;
        let fits = self.held_bytes + 2 * bytes <= pool_spare_bytes && link_has_room;
        (self.held_bytes == 0 || fits).then(|| {
            self.awaited_bytes += bytes;
            self.asks.pop_front();
            self.held_bytes += bytes;
            sender
        })
    }

    /// Gives all credit back, and returns the senders that still wait for an answer.
    pub fn close(&mut self) -> impl Iterator<Item = NodeId> + use<> {
        std::mem::take(self).asks.into_iter().map(|(sender, _)| sender)
    }

    pub fn has_asks(&self) -> bool {
        !self.asks.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Everything that a sender does with frames of these many KiB, if every ask is granted.
    fn transcript(senders: usize, frames_kib: &[usize]) -> String {
        let (mut asker, mut waiting, mut lines) =
            (Asker::new(senders), VecDeque::from(frames_kib.to_vec()), Vec::new());
        loop {
            lines.push(match asker.step(waiting.iter().map(|kib| kib << 10), |_, _| true) {
                Step::SendEager => format!("eager {}", waiting.pop_front().unwrap()),
                Step::SendGranted => format!("send {}", waiting.pop_front().unwrap()),
                Step::Ask { bytes } => {
                    assert_eq!(asker.step(waiting.iter().copied(), |_, _| true), Step::Wait);
                    asker.granted();
                    format!("ask {}", bytes >> 10)
                }
                Step::Wait => return lines.join(", "),
            });
        }
    }

    #[test]
    fn a_small_pair_never_asks_and_an_empty_one_says_nothing() {
        assert_eq!(transcript(400, &[]), "");
        assert_eq!(transcript(400, &[2]), "eager 2");
        assert_eq!(transcript(4, &[100, 100]), "eager 100, eager 100");
    }

    #[test]
    fn beyond_its_allowance_a_sender_asks_for_exactly_what_it_has() {
        assert_eq!(transcript(400, &[2, 2, 1]), "eager 2, ask 3, send 2, send 1");
        assert_eq!(transcript(400, &[200, 50, 900, 9]), "ask 250, send 200, send 50, ask 900, send 900, ask 9, send 9");
    }

    #[test]
    fn on_loopback_a_wide_shuffle_asks_later_but_within_the_same_allowance() {
        let (mut allowance, attempt) = (Allowance::default(), AttemptId { query: model::QueryId(1), number: 0 });
        let mut spend = |bytes, senders| allowance.try_spend(attempt, bytes, senders, 400);
        let mut first_step = |mut asker: Asker| asker.step([12 << 10].into_iter(), &mut spend);
        let steps = [Asker::new(137), Asker::on_loopback(137), Asker::on_loopback(137)].map(&mut first_step);
        assert_eq!(steps, [Step::Ask { bytes: 12 << 10 }, Step::SendEager, Step::Ask { bytes: 12 << 10 }]);
    }

    #[test]
    fn the_exchanges_of_an_attempt_share_one_allowance() {
        let (mut allowance, attempt) = (Allowance::default(), AttemptId { query: model::QueryId(1), number: 0 });
        let mut spend = |bytes, senders| allowance.try_spend(attempt, bytes, senders, 16);
        let steps = (0..280).map(|_| Asker::new(16).step([64 << 10].into_iter(), &mut spend));
        assert_eq!(steps.filter(|step| *step == Step::SendEager).count(), 4);
    }

    #[test]
    fn asks_are_granted_in_turn_while_the_pool_lasts() {
        let mut granter = Granter::default();
        (1..=4).for_each(|sender| granter.asked(NodeId(sender), 100));
        let grant = |granter: &mut Granter| granter.grant(400 - granter.held_bytes()).map(|sender| sender.0);
        assert_eq!([(); 3].map(|()| grant(&mut granter)), [Some(1), Some(2), None]);
        granter.consumed(100);
        assert_eq!([(); 2].map(|()| grant(&mut granter)), [Some(3), None]);
        assert_eq!((granter.close().collect(), granter.held_bytes()), (vec![NodeId(4)], 0));
    }

    #[test]
    fn no_more_is_on_its_way_than_has_lately_arrived() {
        const ASK: usize = LEAST_WINDOW_BYTES / 4;
        // One ask's bytes arrive in each step, and the pool is no limit.
        let most_awaited = |step: Duration| {
            let (mut granter, mut now, mut awaited, mut most) = (Granter::default(), Instant::now(), 0, 0);
            (0..400).for_each(|sender| granter.asked(NodeId(sender), ASK));
            for _ in 0..200 {
                awaited += std::iter::from_fn(|| granter.grant(usize::MAX)).count();
                (most, awaited, now) = (most.max(awaited), awaited - 1, now + step);
                granter.arrived_on_credit(ASK, now);
                granter.consumed(ASK);
            }
            most
        };
        assert_eq!([1, 10, 50].map(|steps| most_awaited(FLOW_PERIOD / steps)), [4, 20, 100]);
    }

    #[test]
    fn a_stream_moves_even_when_others_have_the_whole_pool() {
        let mut granter = Granter::default();
        (1..=2).for_each(|sender| granter.asked(NodeId(sender), 100));
        assert_eq!([granter.grant(0), granter.grant(0)], [Some(NodeId(1)), None]);
        granter.consumed(100);
        assert_eq!(granter.grant(0), Some(NodeId(2)));
    }
}
