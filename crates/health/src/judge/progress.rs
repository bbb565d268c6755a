//! Nodes that answer but make no progress, as when their disk hangs, their threads are stuck or they get no CPU.
//!
//! A node reports that of itself. When the whole cluster is overloaded every node does, and avoiding any would only load
//! the others more. So the judge first asks a sample of peers how the same resource has fared there.
//!
//! An overload does not reach all nodes at once, so its first victims stand out too. While they are many, each is given longer.

use std::{collections::BTreeMap, mem::take, time::Duration};

use model::NodeId;
use timeouts::{
    BULLETIN_EVERY, BULLETIN_LASTS, DISK_HANGS_AFTER, PROBE_STALLED_AFTER, SILENCE_LIMIT, STARVED_LOSS, VITALS_EVERY,
    VITALS_WINDOW,
};

use super::Member;
use crate::{Ailment, Reading, Resource};

/// Enough for a median, and the same for a cluster of any size.
const SURVEYED_NODES: usize = 9;

/// A probe must have waited this many times as long as the longest recent one of the median peer.
const TIMES_THE_MEDIAN: u32 = 4;

/// So many nodes, or one in so many if that is more, may stall together without being taken for an overload.
const FEW_NODES: usize = 4;
const FEW_ONE_IN: usize = 10;

/// In an overload, a stall must be reported for this long. By then a disk counts as hung even without a verdict.
const OVERLOAD_PATIENCE: Duration = DISK_HANGS_AFTER.saturating_sub(PROBE_STALLED_AFTER);

#[derive(Default)]
pub struct Progress {
    /// The latest vitals of nodes that have a symptom and no verdict.
    pending: BTreeMap<NodeId, Vec<Reading>>,
    unwell: BTreeMap<NodeId, Unwell>,
    /// The nodes of the survey that is under way.
    asked: Option<Vec<NodeId>>,
    next_survey: Duration,
    /// The latest stall of each node that has reported one within `VITALS_WINDOW`, while it had no verdict.
    stalls: BTreeMap<NodeId, Stall>,
    is_overloaded: bool,
    /// It is given no longer in an overload: every statement needs it, and this clock slows down when it is starved.
    pub leader: Option<NodeId>,
}

/// The times of its first and its latest report.
struct Stall {
    first: Duration,
    last: Duration,
}

impl Stall {
    fn goes_on(&self, now: Duration) -> bool {
        now - self.last <= SILENCE_LIMIT
    }

    fn is_young(&self, now: Duration) -> bool {
        self.goes_on(now) && now - self.first < OVERLOAD_PATIENCE
    }
}

struct Unwell {
    ailment: Ailment,
    since: Duration,
    last_heard: Duration,
}

impl Progress {
    pub fn inheriting(unwell: &BTreeMap<NodeId, Ailment>) -> Self {
        let (since, last_heard) = (Duration::ZERO, Duration::ZERO);
        let unwell =
            unwell.iter().map(|(node, ailment)| (*node, Unwell { ailment: ailment.clone(), since, last_heard }));
        Self { unwell: unwell.collect(), ..Self::default() }
    }

    pub fn hear(&mut self, node: NodeId, readings: Vec<Reading>, now: Duration) {
        let symptom = readings.iter().find_map(Reading::symptom);
        // No overload explains an error, or a link that passes only small packets.
        if readings.iter().any(|it| it.is_failing || it.is_stalled && it.resource == Resource::Link) {
            self.stalls.remove(&node);
        } else if symptom.is_some() && !self.unwell.contains_key(&node) && Some(node) != self.leader {
            let first = self.stalls.get(&node).filter(|stall| stall.goes_on(now)).map_or(now, |stall| stall.first);
            self.stalls.insert(node, Stall { first, last: now });
        }
        match self.unwell.get_mut(&node) {
            Some(_) if readings.iter().all(Reading::has_recovered) => {
                tracing::info!(%node, "a node is well again");
                self.unwell.remove(&node);
            }
            Some(unwell) => {
                unwell.last_heard = now;
                unwell.ailment = symptom.unwrap_or_else(|| unwell.ailment.clone());
            }
            None if symptom.is_some() => drop(self.pending.insert(node, readings)),
            None => drop(self.pending.remove(&node)),
        }
    }

    pub fn clear(&mut self, node: NodeId) {
        self.pending.remove(&node);
        self.unwell.remove(&node);
    }

    /// A failure domain may fail as a whole, so the one with the most stalls does not count, unless it is the only one.
    pub fn look_for_overload(&mut self, members: &[Member], now: Duration) {
        self.stalls.retain(|_, stall| now - stall.last < VITALS_WINDOW);
        let mut by_domain = BTreeMap::<_, usize>::new();
        for member in members.iter().filter(|member| self.stalls.contains_key(&member.id)) {
            *by_domain.entry(member.domain).or_default() += 1;
        }
        let has_domains = members.iter().any(|member| member.domain != members[0].domain);
        let worst = by_domain.values().copied().max().filter(|_| has_domains).unwrap_or(0);
        self.is_overloaded = by_domain.values().sum::<usize>() - worst > FEW_NODES.max(members.len() / FEW_ONE_IN);
        if self.is_overloaded {
            // Nodes probe at different moments, so the first to report have just been blamed.
            self.unwell.retain(|node, _| !self.stalls.get(node).is_some_and(|stall| stall.is_young(now)));
        }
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
            if self.is_overloaded && self.stalls.get(&node).is_some_and(|stall| stall.is_young(now)) {
                continue;
            }
            let peers = || answers.iter().filter(|(peer, _)| *peer != node).flat_map(|(_, readings)| readings);
            // On a disk that stands still every sync waits. Peers that have none under way may be no better off.
            let disk_stalls = readings.iter().any(|reading| reading.resource == Resource::Disk && reading.is_stalled);
            let compared = readings.iter().filter(|reading| !disk_stalls || reading.resource != Resource::Syncs);
            let mut symptoms = compared.filter_map(|reading| Some((reading, reading.symptom()?)));
            if let Some((_, ailment)) = symptoms.find(|(reading, _)| stands_out(reading, peers())) {
                tracing::warn!(%node, "statements will avoid a node that is unwell: {ailment}");
                self.unwell.insert(node, Unwell { ailment, since: now, last_heard: now });
            }
        }
    }

    pub fn unwell(&self) -> impl Iterator<Item = (NodeId, &Ailment)> {
        self.unwell.iter().map(|(node, unwell)| (*node, &unwell.ailment))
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
