//! Nodes that answer but make no progress, as when their disk hangs, their threads are stuck or they get no CPU.
//!
//! A node reports that of itself. When the whole cluster is overloaded every node does, and avoiding any would only load
//! the others more. So the judge first asks a sample of peers how the same resource has fared there.

use std::{collections::BTreeMap, mem::take, time::Duration};

use model::NodeId;
use timeouts::{BULLETIN_EVERY, BULLETIN_LASTS, DISK_HANGS_AFTER, STARVED_LOSS, VITALS_EVERY};

use super::Member;
use crate::{Ailment, Reading, Resource, vitals::longest_stall};

/// Enough for a median, and the same for a cluster of any size.
const SURVEYED_NODES: usize = 9;

/// A probe must have waited this many times as long as the longest recent one of the median peer.
const TIMES_THE_MEDIAN: u32 = 4;

#[derive(Default)]
pub struct Progress {
    /// The latest vitals of nodes that have a symptom and no verdict.
    pending: BTreeMap<NodeId, Vec<Reading>>,
    unwell: BTreeMap<NodeId, Unwell>,
    /// The nodes of the survey that is under way.
    asked: Option<Vec<NodeId>>,
    next_survey: Duration,
    is_urgent: bool,
}

struct Unwell {
    ailment: Ailment,
    since: Duration,
    last_heard: Duration,
    /// The `longest_stall` of its last report.
    stalled_for: Duration,
    /// Whether that report showed progress, and whether any has since the last bulletin.
    is_advancing: bool,
    has_advanced: bool,
}

impl Unwell {
    fn new(ailment: Ailment, stalled_for: Duration, now: Duration) -> Self {
        Self { ailment, since: now, last_heard: now, stalled_for, is_advancing: false, has_advanced: false }
    }

    /// A report shows only that the node lives. It has made progress if the call or task that it was stuck in has ended.
    fn hear(&mut self, readings: &[Reading], now: Duration) {
        let stalled_for = longest_stall(readings);
        let has_ended = stalled_for.is_zero() || stalled_for < self.stalled_for;
        self.is_advancing = has_ended && readings.iter().all(|reading| !reading.is_failing);
        self.has_advanced |= self.is_advancing;
        (self.stalled_for, self.last_heard) = (stalled_for, now);
        if let Some(symptom) = readings.iter().find_map(Reading::symptom) {
            self.ailment = symptom;
        }
    }
}

impl Progress {
    pub fn inheriting(unwell: &BTreeMap<NodeId, Ailment>) -> Self {
        let unwell =
            unwell.iter().map(|(node, ailment)| (*node, Unwell::new(ailment.clone(), Duration::ZERO, Duration::ZERO)));
        Self { unwell: unwell.collect(), ..Self::default() }
    }

    pub fn hear(&mut self, node: NodeId, readings: Vec<Reading>, now: Duration) {
        let symptom = readings.iter().find_map(Reading::symptom);
        match self.unwell.get_mut(&node) {
            Some(_) if readings.iter().all(Reading::has_recovered) => {
                tracing::info!(%node, "a node is well again");
                self.unwell.remove(&node);
            }
            Some(unwell) => {
                let was_long = unwell.stalled_for + 2 * BULLETIN_EVERY >= DISK_HANGS_AFTER;
                unwell.hear(&readings, now);
                self.is_urgent |= was_long && unwell.is_advancing;
            }
            None if symptom.is_some() => drop(self.pending.insert(node, readings)),
            None => drop(self.pending.remove(&node)),
        }
    }

    pub fn clear(&mut self, node: NodeId) {
        self.pending.remove(&node);
        self.unwell.remove(&node);
    }

    /// Gives the nodes to survey. `draw` gives those that are up, in random order.
    pub fn tick<'a>(&mut self, draw: impl FnOnce() -> Vec<Member<'a>>, now: Duration) -> Option<Vec<NodeId>> {
        // A node that has stopped reporting has restarted unnoticed, or is down.
        self.unwell.retain(|_, unwell| now - unwell.last_heard < BULLETIN_LASTS);
        if self.pending.is_empty() || self.asked.is_some() || now < self.next_survey {
            return None;
        }
        self.asked = Some(draw().iter().take(SURVEYED_NODES).map(|member| member.id).collect());
        self.asked.clone()
    }

    pub fn surveyed(&mut self, answers: &[(NodeId, Vec<Reading>)], now: Duration) {
        self.next_survey = now + VITALS_EVERY / 2;
        let mut unheard = self.asked.take().unwrap_or_default();
        unheard.retain(|node| answers.iter().all(|(peer, _)| peer != node));
        // Under overload the peers that answer in time are the luckiest, and the others are as starved as any.
        let [waiting, longest, lost] = [Duration::MAX; 3];
        let (resource, is_failing, is_stalled, was_stalled) = (Resource::Cpu, false, true, true);
        let starved = vec![Reading { resource, waiting, longest, lost, is_failing, is_stalled, was_stalled }];
        let answers = [answers, &Vec::from_iter(unheard.into_iter().map(|node| (node, starved.clone())))].concat();
        for (node, readings) in take(&mut self.pending) {
            let peers = || answers.iter().filter(|(peer, _)| *peer != node).flat_map(|(_, readings)| readings);
            // On a disk that stands still every sync waits. Peers that have none under way may be no better off.
            let disk_stalls = readings.iter().any(|reading| reading.resource == Resource::Disk && reading.is_stalled);
            let compared = readings.iter().filter(|reading| !disk_stalls || reading.resource != Resource::Syncs);
            let mut symptoms = compared.filter_map(|reading| Some((reading, reading.symptom()?)));
            if let Some((_, ailment)) = symptoms.find(|(reading, _)| stands_out(reading, peers())) {
                tracing::warn!(%node, "statements will avoid a node that is unwell: {ailment}");
                self.unwell.insert(node, Unwell::new(ailment, longest_stall(&readings), now));
            }
        }
    }

    pub fn unwell(&self) -> impl Iterator<Item = (NodeId, &Ailment)> {
        self.unwell.iter().map(|(node, unwell)| (*node, &unwell.ailment))
    }

    /// Those that are unwell, and have made progress since the last call.
    pub fn take_advancing(&mut self) -> Vec<NodeId> {
        self.is_urgent = false;
        let advances = |unwell: &mut Unwell| take(&mut unwell.has_advanced) || unwell.is_advancing;
        self.unwell.iter_mut().filter_map(|(node, unwell)| advances(unwell).then_some(*node)).collect()
    }

    /// Whether one of those had stalled for so long that statements are about to give up on it.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Those that are unwell, and whose reports have stopped. A node may be too slow to send them.
    pub fn unheard(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        self.unwell.iter().filter(move |(_, unwell)| now - unwell.last_heard >= BULLETIN_EVERY).map(|(node, _)| *node)
    }

    pub fn unwell_for(&self, node: NodeId, now: Duration) -> Option<Duration> {
        Some(now - self.unwell.get(&node)?.since)
    }
}

/// Of two middle peers the worse counts, so those that stand out are never the majority. With no peer, none does.
fn stands_out<'a>(reading: &Reading, peers: impl Iterator<Item = &'a Reading>) -> bool {
    let peers: Vec<_> = peers.filter(|peer| peer.resource == reading.resource).collect();
    let exceeds = |own: Duration, measure: fn(&Reading) -> Duration| {
        let mut peers: Vec<_> = peers.iter().map(|peer| (peer.is_failing, measure(peer))).collect();
        peers.sort_unstable();
        peers.get(peers.len() / 2).is_some_and(|&(is_failing, usual)| {
            !is_failing && (reading.is_failing || own >= usual.saturating_mul(TIMES_THE_MEDIAN))
        })
    };
    // On a busy machine any node has a wake now and then that is as late as one short stop. It has few of them in a row.
    exceeds(reading.waiting, |peer| peer.longest)
        || reading.lost >= STARVED_LOSS && exceeds(reading.lost, |peer| peer.lost)
}
