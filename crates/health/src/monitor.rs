use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use model::{NodeId, QueryId};
use timeouts::{
    BADLY_STARVED_DELAY, BULLETIN_LASTS, CONNECTION_TICK, DISK_HANGS_AFTER, FAILURE_REMEMBERED, HEALING, LEAVING_LASTS,
    LONGEST_DEADLINE_TICK, PROBE_STALLED_AFTER, SUSPICION_LASTS, UNWELL_GIVES_UP_AFTER, UNWELL_WAIT, VITALS_EVERY,
};

use crate::{
    Ailment, Bulletin, Condition, Evidence, Reading, Resource, Wake,
    vitals::{Probes, Wakes, longest_stall},
};

/// If more peers than this stay silent, a part of the cluster is cut off. It is not some links that are lost. An idle node
/// on the far side may know of no more than the five voters.
const FEW_PEERS: usize = 4;

/// What one node knows of its own progress and of its peers, without asking anybody.
///
/// Finding out that a node is silent takes seconds, and nobody should have to find it out twice. So the monitor keeps
/// *suspicions*, its own and those that the leader passes on. A suspicion ends no connection.
#[derive(Default)]
pub struct Monitor {
    now: Duration,
    probes: BTreeMap<Resource, Probes>,
    wakes: Wakes,
    /// When other work last got a sync done.
    synced: Duration,
    /// By how much the ticks have come late while the probes of the disk, the files and the syncs have seen no progress.
    overslept: BTreeMap<Resource, Duration>,
    /// Until when each node is suspected for its silence, unless it answers.
    silent: BTreeMap<NodeId, Duration>,
    /// Since when each node that was suspected for its silence has given no sign of life. This outlasts the suspicion.
    away: BTreeMap<NodeId, Duration>,
    /// Until when each node counts as on the far side of a cut.
    cut_off: BTreeMap<NodeId, Duration>,
    /// Until when all do, because this node has just come back from there itself.
    healing_ends: Duration,
    /// Until when each is suspected for its link. Such a node does answer, so an answer does not clear it.
    lossy: BTreeMap<NodeId, Duration>,
    /// As of the last bulletin, which may name this node too.
    unwell: BTreeMap<NodeId, Ailment>,
    /// Those of them that it says have made progress.
    advancing: BTreeSet<NodeId>,
    /// When each that is unwell was last said to have made progress, or else first said to be unwell.
    last_advanced: BTreeMap<NodeId, Duration>,
    bulletin_ends: Duration,
    /// The last bulletin of a leader that was well itself, with its sender and its end.
    sound_bulletin: Option<(NodeId, Bulletin, Duration)>,
    /// Until when each node is not worth a long wait, because it failed a request or a statement does without it.
    shunned: BTreeMap<NodeId, Duration>,
    /// The last failure of each of those that failed.
    failures: BTreeMap<NodeId, Mark>,
    /// Until when each node is known to have a disk that has hung for long, by its own word.
    hung: BTreeMap<NodeId, Duration>,
    /// Since when the bulletins have said of each node that its disk hangs.
    said_to_hang: BTreeMap<NodeId, Duration>,
    /// The statements for which each node that is stopping still works, and until when its word holds.
    stopping: BTreeMap<NodeId, (Vec<QueryId>, Duration)>,
    mark: Mark,
    unsent: Unsent,
    vitals_due: Duration,
}

/// A point in the order of failures.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Mark(u64);

/// Evidence for the judge. It names each node once, so it stays small while there is no leader to take it.
#[derive(Default)]
struct Unsent {
    failed: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
    lossy: BTreeSet<NodeId>,
    has_vitals: bool,
}

impl Monitor {
    /// Once in every `CONNECTION_TICK`. `lossy` are the peers to which packets are being lost at this moment.
    pub fn tick(&mut self, me: NodeId, lossy: impl IntoIterator<Item = NodeId>) {
        self.now += CONNECTION_TICK;
        let now = self.now;
        for nodes in [&mut self.silent, &mut self.lossy, &mut self.shunned, &mut self.hung, &mut self.cut_off] {
            nodes.retain(|_, ends| now < *ends);
        }
        self.silent.keys().for_each(|&node| _ = self.away.entry(node).or_insert(now));
        if self.away.values().filter(|&&since| now - since >= HEALING).count() > FEW_PEERS {
            self.cut_off.extend(self.away.keys().map(|&node| (node, now + HEALING)));
        }
        self.stopping.retain(|_, (_, ends)| now < *ends);
        self.failures.retain(|node, _| self.shunned.contains_key(node));
        if now >= self.bulletin_ends {
            self.unwell.clear();
            self.last_advanced.clear();
            self.said_to_hang.clear();
        }
        self.unsent.lossy = lossy.into_iter().collect();
        if now >= self.vitals_due && (self.symptom().is_some() || self.unwell.contains_key(&me)) {
            (self.unsent.has_vitals, self.vitals_due) = (true, now + VITALS_EVERY);
        }
    }

    /// The coming tick is this late. A disk that hangs must be known in time on a slow machine too, so that counts toward
    /// `DISK_HANGS_AFTER`. A pause of the process counts little.
    pub fn tick_is_late(&mut self, by: Duration) {
        let by = by.min(LONGEST_DEADLINE_TICK - CONNECTION_TICK);
        for resource in [Resource::Disk, Resource::Files, Resource::Syncs] {
            *self.overslept.entry(resource).or_default() += by;
        }
    }

    /// A probe has begun, or it is still queued but the resource has been seen to finish other work.
    pub fn probe_waits(&mut self, resource: &Resource) {
        self.probes.entry(resource.clone()).or_default().begin(self.now);
        self.overslept.remove(resource);
    }

    pub fn probe_ended(&mut self, resource: &Resource, has_failed: bool) {
        self.probes.entry(resource.clone()).or_default().end(self.now, has_failed);
    }

    /// The disk has synced a new file, which was made after the sync that the probe waits for had begun.
    pub fn sync_was_overtaken(&mut self) {
        self.probes.entry(Resource::Syncs).or_default().overtake();
    }

    pub fn woke(&mut self, wake: Wake) {
        self.wakes.add(wake, self.now);
        // The process may be stopped again before its next tick.
        self.unsent.has_vitals |= wake.delay >= BADLY_STARVED_DELAY && self.symptom().is_some();
    }

    /// Some work has got a sync done, so the disk is at worst slow.
    pub fn synced(&mut self) {
        self.synced = self.now;
        self.overslept.remove(&Resource::Disk);
    }

    /// A connection to the peer was given up, after a wait.
    pub fn found_silent(&mut self, peer: NodeId) {
        self.silent.insert(peer, self.now + SUSPICION_LASTS);
        self.unsent.silent.insert(peer);
    }

    /// The peer has turned our work away, because its disk has hung for `DISK_HANGS_AFTER`.
    pub fn turned_away_by(&mut self, peer: NodeId) {
        self.hung.insert(peer, self.now + UNWELL_WAIT);
    }

    /// The peer is stopping, and still works for these statements.
    pub fn peer_is_stopping(&mut self, peer: NodeId, queries: Vec<QueryId>) {
        self.stopping.insert(peer, (queries, self.now + LEAVING_LASTS));
    }

    pub fn stopping(&self) -> impl Iterator<Item = (NodeId, &[QueryId])> {
        self.stopping.iter().map(|(&node, (queries, _))| (node, &queries[..]))
    }

    pub fn condition(&self, node: NodeId) -> Condition {
        match self.last_advanced.get(&node) {
            _ if self.hung.contains_key(&node) => Condition::Stopped,
            None => Condition::Well,
            // A stall is that old before it is reported.
            Some(&at) if self.now - at + PROBE_STALLED_AFTER >= DISK_HANGS_AFTER => Condition::Stopped,
            Some(_) if self.advancing.contains(&node) => Condition::Slow,
            Some(_) => Condition::Stalled,
        }
    }

    /// Of all nodes that are unwell.
    pub fn conditions(&self) -> BTreeMap<NodeId, Condition> {
        self.unwell.keys().map(|&node| (node, self.condition(node))).collect()
    }

    /// Whether work may have waited for the peer for `DISK_HANGS_AFTER`. One that gives errors keeps nobody waiting.
    pub fn has_hung_for_long(&self, peer: NodeId) -> bool {
        self.condition(peer) == Condition::Stopped && !matches!(self.unwell.get(&peer), Some(Ailment::Failing(_)))
    }

    /// Whether some peer has just turned our work away.
    pub fn was_turned_away(&self) -> bool {
        !self.hung.is_empty()
    }

    /// Whether work that is this old may have waited for some node's disk, which was found to hang meanwhile.
    pub fn has_met_a_hang(&self, age: Duration) -> bool {
        self.was_turned_away() || self.said_to_hang.values().any(|&since| self.now - since <= age)
    }

    /// The peer has answered something, so it can both hear and speak.
    pub fn heard_from(&mut self, peer: NodeId) {
        if self.silent.remove(&peer).is_some() {
            self.unsent.silent.remove(&peer);
        }
        self.away.remove(&peer);
    }

    /// The leader reaches these nodes again. If this one is among them, the silence of its peers was of its own making.
    pub fn hear_of_return(&mut self, me: NodeId, nodes: &[NodeId]) {
        if nodes.contains(&me) && !self.cut_off.is_empty() {
            self.healing_ends = self.now + HEALING;
        }
        let all = nodes.contains(&me).then(|| Vec::from_iter(self.away.keys().chain(self.silent.keys()).copied()));
        all.as_deref().unwrap_or(nodes).iter().for_each(|&node| self.heard_from(node));
    }

    /// Whether the peer is one of many that stay silent, or was until a moment ago. A way around is then unlikely to exist.
    pub fn is_cut_off(&self, peer: NodeId) -> bool {
        self.cut_off.contains_key(&peer) || self.now < self.healing_ends
    }

    pub fn request_failed(&mut self, peer: NodeId) {
        if !self.is_shunned(peer) {
            self.unsent.failed.insert(peer);
        }
        self.mark.0 += 1;
        self.failures.insert(peer, self.mark);
        self.shun(&[peer]);
    }

    pub fn request_succeeded(&mut self, peer: NodeId) {
        self.shunned.remove(&peer);
        self.failures.remove(&peer);
    }

    /// A statement does without these nodes, so its writes should not wait long for them either.
    pub fn shun(&mut self, nodes: &[NodeId]) {
        self.shunned.extend(nodes.iter().map(|&node| (node, self.now + FAILURE_REMEMBERED)));
    }

    /// A leader that names itself as unwell may have a successor of which it knows nothing, and bulletins carry no term. So
    /// its verdicts are added to those of another leader, for as long as these last, and do not replace them.
    pub fn hear_from(&mut self, me: NodeId, leader: NodeId, mut bulletin: Bulletin) {
        let named = BTreeSet::from_iter(bulletin.unwell.iter().map(|(node, _)| *node));
        if !named.contains(&leader) {
            self.sound_bulletin = Some((leader, bulletin.clone(), self.now + BULLETIN_LASTS));
        } else if let Some((sender, sound, ends)) = &self.sound_bulletin
            && *sender != leader
            && self.now < *ends
        {
            bulletin.unwell.extend(sound.unwell.iter().filter(|(node, _)| !named.contains(node)).cloned());
            bulletin.advancing.extend(sound.advancing.iter().filter(|node| !named.contains(node)));
        }
        self.hear(me, bulletin);
    }

    pub fn hear(&mut self, me: NodeId, bulletin: Bulletin) {
        let ends = self.now + SUSPICION_LASTS;
        self.silent.extend(bulletin.silent.into_iter().filter(|&node| node != me).map(|node| (node, ends)));
        self.lossy.extend(bulletin.lossy.into_iter().map(|node| (node, ends)));
        let hanging =
            bulletin.unwell.iter().filter(|(_, ailment)| matches!(ailment, Ailment::Stalled(it) if it.is_disk()));
        let since = |node| self.said_to_hang.get(node).copied().unwrap_or(self.now);
        self.said_to_hang = hanging.map(|(node, _)| (*node, since(node))).collect();
        self.advancing = bulletin.advancing.into_iter().collect();
        let earlier = |node| self.last_advanced.get(node).copied().filter(|_| !self.advancing.contains(node));
        self.last_advanced =
            bulletin.unwell.iter().map(|(node, _)| (*node, earlier(node).unwrap_or(self.now))).collect();
        (self.unwell, self.bulletin_ends) = (bulletin.unwell.into_iter().collect(), self.now + BULLETIN_LASTS);
    }

    pub fn has_evidence(&self) -> bool {
        let Unsent { failed, silent, lossy, has_vitals } = &self.unsent;
        *has_vitals || [failed, silent, lossy].iter().any(|nodes| !nodes.is_empty())
    }

    /// What the judge has not been sent yet.
    pub fn take_evidence(&mut self) -> Vec<Evidence> {
        let Unsent { failed, silent, lossy, has_vitals } = take(&mut self.unsent);
        let of = |nodes: BTreeSet<_>| (!nodes.is_empty()).then(|| Vec::from_iter(nodes));
        let evidence = [
            of(failed).map(Evidence::Failed),
            of(silent).map(Evidence::Silent),
            of(lossy).map(Evidence::PacketLoss),
            has_vitals.then(|| Evidence::Vitals(self.vitals())),
        ];
        evidence.into_iter().flatten().collect()
    }

    pub fn vitals(&self) -> Vec<Reading> {
        let probed = self.probes.iter().map(|(resource, probes)| probes.reading(resource.clone(), self.now));
        let mut vitals: Vec<_> = probed.chain(self.wakes.reading(self.now)).collect();
        // Causes come before their effects: threads are stuck when their disk hangs, or they get no CPU.
        vitals.sort_by(|a, b| a.resource.cmp(&b.resource));
        vitals
    }

    /// What is wrong with this node by its own probes, whatever the judge makes of it.
    pub fn symptom(&self) -> Option<Ailment> {
        self.vitals().iter().find_map(Reading::symptom)
    }

    /// A symptom that needs no comparison with peers, since work would not end even if all of them had it too.
    pub fn certain_ailment(&self) -> Option<Ailment> {
        let stalls = self.stalls();
        if stalls.iter().any(|it| it.resource.is_disk() && !it.is_failing && it.waiting >= DISK_HANGS_AFTER) {
            return Some(Ailment::Stalled(Resource::Disk));
        }
        let is_certain =
            |it: &&Reading| it.resource == Resource::Link || it.resource.is_disk() && it.waiting >= DISK_HANGS_AFTER;
        stalls.iter().filter(is_certain).find_map(Reading::symptom)
    }

    /// For how long some resource of this node has finished nothing. It is zero until that is a symptom.
    pub fn stalled_for(&self) -> Duration {
        longest_stall(&self.stalls())
    }

    /// The probes that are stalled. Their waits include late ticks, and the disk's starts again with any sync that ends.
    fn stalls(&self) -> Vec<Reading> {
        let readings = self.probes.iter().map(|(resource, probes)| probes.reading(resource.clone(), self.now));
        let correct = |mut reading: Reading| {
            if reading.resource == Resource::Disk {
                reading.waiting = reading.waiting.min(self.now - self.synced);
            }
            reading.waiting += self.overslept.get(&reading.resource).copied().unwrap_or_default();
            reading
        };
        readings.filter(|reading| reading.is_stalled).map(correct).collect()
    }

    /// Whether this node's own probe has found it so starved that its statements will hardly end, and that is not over.
    pub fn is_badly_starved(&self) -> bool {
        let was_starved = self.wakes.reading(self.now).is_some_and(|reading| reading.was_stalled);
        was_starved && self.wakes.were_bad() && !self.wakes.are_prompt_again()
    }

    /// Whether it is stopped for so much of the time that its own timers, and so its deadlines, are of no use.
    pub fn hardly_runs(&self) -> bool {
        self.wakes.are_mostly_stops() && self.is_badly_starved()
    }

    /// Why this node is unfit to work, with or without a verdict.
    pub fn own_ailment(&self, me: NodeId) -> Option<Ailment> {
        self.unwell.get(&me).cloned().or_else(|| self.certain_ailment())
    }

    /// Whether work should stop waiting for this node's disk.
    pub fn own_disk_hangs(&self, me: NodeId) -> bool {
        self.own_disk_stalls(me) && self.stalled_for() >= UNWELL_GIVES_UP_AFTER
    }

    /// Whether this node is unwell and its disk is stalled, although the verdict may name the threads that wait for it.
    pub fn own_disk_stalls(&self, me: NodeId) -> bool {
        let hangs = |reading: &Reading| matches!(reading.symptom(), Some(Ailment::Stalled(it)) if it.is_disk());
        self.own_ailment(me).is_some() && self.vitals().iter().any(hangs)
    }

    pub fn unwell(&self) -> &BTreeMap<NodeId, Ailment> {
        &self.unwell
    }

    /// Whether the node is unwell, or has kept some node waiting in the last seconds.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.is_silent_or_unwell(node) || self.lossy.contains_key(&node)
    }

    /// As `is_suspected`, but not for a lossy link, over which work still gets done.
    pub fn is_silent_or_unwell(&self, node: NodeId) -> bool {
        self.silent.contains_key(&node) || self.unwell.contains_key(&node)
    }

    pub fn suspected(&self) -> Vec<NodeId> {
        let all = self.silent.keys().chain(self.lossy.keys()).chain(self.unwell.keys());
        BTreeSet::from_iter(all.copied()).into_iter().collect()
    }

    pub fn silent(&self) -> Vec<NodeId> {
        self.silent.keys().copied().collect()
    }

    /// Whether the node should be asked last, and not be waited for long by work that can do without it.
    pub fn is_shunned(&self, node: NodeId) -> bool {
        self.is_suspected(node) || self.shunned.contains_key(&node)
    }

    /// Whether the node's disk hangs, and it has failed its last request.
    pub fn is_hopeless(&self, node: NodeId) -> bool {
        self.unwell.get(&node) == Some(&Ailment::Stalled(Resource::Disk)) && self.failures.contains_key(&node)
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    pub fn has_failed_since(&self, node: NodeId, mark: Mark) -> bool {
        self.failures.get(&node).is_some_and(|failure| *failure > mark)
    }
}

#[cfg(test)]
mod tests;
