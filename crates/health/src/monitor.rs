use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use model::NodeId;
use timeouts::{BULLETIN_LASTS, CONNECTION_TICK, FAILURE_REMEMBERED, SUSPICION_LASTS, VITALS_EVERY};

use crate::{Ailment, Bulletin, Evidence, Reading, Resource, vitals::Probes};

/// What one node knows of its own progress and of its peers, without asking anybody.
///
/// Finding out that a node is silent takes seconds, and nobody should have to find it out twice. So the monitor keeps
/// *suspicions*, its own and those that the leader passes on. A suspicion ends no connection.
#[derive(Default)]
pub struct Monitor {
    now: Duration,
    probes: BTreeMap<Resource, Probes>,
    suspicions: BTreeMap<NodeId, Suspicion>,
    /// As of the last bulletin, which may name this node too.
    unwell: BTreeMap<NodeId, Ailment>,
    bulletin_ends: Duration,
    /// Until when each node is not worth a long wait, because it failed a request or a statement does without it.
    shunned: BTreeMap<NodeId, Duration>,
    /// The last failure of each of those that failed.
    failures: BTreeMap<NodeId, Mark>,
    mark: Mark,
    unsent: Unsent,
    vitals_due: Duration,
}

/// A point in the order of failures.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Mark(u64);

struct Suspicion {
    ends: Duration,
    /// A node on a lossy link does answer, so an answer does not clear it.
    outlasts_answers: bool,
}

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
        self.suspicions.retain(|_, suspicion| now < suspicion.ends);
        self.shunned.retain(|_, ends| now < *ends);
        self.failures.retain(|node, _| self.shunned.contains_key(node));
        if now >= self.bulletin_ends {
            self.unwell.clear();
        }
        self.unsent.lossy = lossy.into_iter().collect();
        if now >= self.vitals_due && (self.symptom().is_some() || self.unwell.contains_key(&me)) {
            (self.unsent.has_vitals, self.vitals_due) = (true, now + VITALS_EVERY);
        }
    }

    /// A probe has begun, or it is still queued but the resource has been seen to finish other work.
    pub fn probe_waits(&mut self, resource: &Resource) {
        self.probes.entry(resource.clone()).or_default().begin(self.now);
    }

    pub fn probe_ended(&mut self, resource: &Resource, has_failed: bool) {
        self.probes.entry(resource.clone()).or_default().end(self.now, has_failed);
    }

    /// A connection to the peer was given up, after a wait.
    pub fn found_silent(&mut self, peer: NodeId) {
        self.suspect(peer, false);
        self.unsent.silent.insert(peer);
    }

    /// The peer has answered something, so it can both hear and speak.
    pub fn heard_from(&mut self, peer: NodeId) {
        if self.suspicions.get(&peer).is_some_and(|suspicion| !suspicion.outlasts_answers) {
            self.suspicions.remove(&peer);
            self.unsent.silent.remove(&peer);
        }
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

    pub fn hear(&mut self, me: NodeId, bulletin: Bulletin) {
        bulletin.silent.into_iter().filter(|&node| node != me).for_each(|node| self.suspect(node, false));
        bulletin.lossy.into_iter().for_each(|node| self.suspect(node, true));
        (self.unwell, self.bulletin_ends) = (bulletin.unwell.into_iter().collect(), self.now + BULLETIN_LASTS);
    }

    fn suspect(&mut self, node: NodeId, outlasts_answers: bool) {
        self.suspicions.insert(node, Suspicion { ends: self.now + SUSPICION_LASTS, outlasts_answers });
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
        self.probes.iter().map(|(resource, probes)| probes.reading(resource.clone(), self.now)).collect()
    }

    /// What is wrong with this node by its own probes, whatever the judge makes of it.
    pub fn symptom(&self) -> Option<Ailment> {
        self.vitals().iter().find_map(Reading::symptom)
    }

    pub fn unwell(&self) -> &BTreeMap<NodeId, Ailment> {
        &self.unwell
    }

    /// Whether the node is unwell, or has kept some node waiting in the last seconds.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.suspicions.contains_key(&node) || self.unwell.contains_key(&node)
    }

    pub fn suspected(&self) -> Vec<NodeId> {
        BTreeSet::from_iter(self.suspicions.keys().chain(self.unwell.keys()).copied()).into_iter().collect()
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
mod tests {
    use super::*;

    const ME: NodeId = NodeId(1);
    const PEER: NodeId = NodeId(2);

    /// Plays one event for each character, and gives what `show` makes of the monitor after each. A `.` is a tick.
    fn transcript(events: &str, show: impl Fn(&mut Monitor) -> char) -> String {
        let mut monitor = Monitor::default();
        let hung = |node| Bulletin { unwell: vec![(node, Ailment::Stalled(Resource::Disk))], ..Bulletin::default() };
        let step = |event| {
            match event {
                '.' => monitor.tick(ME, []),
                '(' => monitor.probe_waits(&Resource::Disk),
                ')' | '!' => monitor.probe_ended(&Resource::Disk, event == '!'),
                's' => monitor.found_silent(PEER),
                'a' => monitor.heard_from(PEER),
                'f' => monitor.request_failed(PEER),
                'k' => monitor.request_succeeded(PEER),
                'S' => monitor.hear(ME, Bulletin { silent: vec![PEER], ..Bulletin::default() }),
                'L' => monitor.hear(ME, Bulletin { lossy: vec![PEER], ..Bulletin::default() }),
                'U' => monitor.hear(ME, hung(PEER)),
                'M' => monitor.hear(ME, hung(ME)),
                'W' => monitor.hear(ME, Bulletin::default()),
                _ => unreachable!(),
            }
            show(&mut monitor)
        };
        events.chars().map(step).collect()
    }

    fn sent(events: &str) -> String {
        transcript(events, |monitor| match monitor.take_evidence()[..] {
            [] => '-',
            [Evidence::Vitals(_)] => 'v',
            [Evidence::Silent(_)] => 's',
            [Evidence::Failed(_)] => 'f',
            _ => '?',
        })
    }

    fn suspected(events: &str) -> String {
        transcript(events, |monitor| if monitor.is_suspected(PEER) { 'x' } else { '-' })
    }

    #[test]
    fn a_node_sends_its_vitals_only_while_a_probe_stalls_or_fails_or_it_is_taken_for_unwell() {
        assert_eq!(sent("()....(...)...."), "---------------");
        assert_eq!(sent("(............)...."), "--------v-v-v-----");
        assert_eq!(sent("(!....()...."), "--v-v-------");
        assert_eq!(sent("M....W...."), "-v-v------");
    }

    #[test]
    fn a_probe_in_a_long_queue_that_moves_is_not_stalled() {
        assert_eq!(sent("(......(......(......)"), "----------------------");
    }

    #[test]
    fn a_stall_is_remembered_for_a_while() {
        let recovered = |monitor: &mut Monitor| if monitor.vitals()[0].has_recovered() { '+' } else { '-' };
        let shown = transcript(&format!("(........){}", ".".repeat(21)), recovered);
        assert_eq!(shown, format!("++++++++--{}++", "-".repeat(19)));
    }

    #[test]
    fn what_a_node_finds_out_itself_goes_to_the_judge_and_hearsay_does_not() {
        assert_eq!(sent("s.aSLUW"), "s------");
        assert_eq!(sent("ffkf"), "f--f");
    }

    #[test]
    fn an_answer_clears_a_silent_node_but_not_one_that_is_unwell_or_on_a_lossy_link() {
        assert_eq!(suspected("s.aS.a"), "xx-xx-");
        assert_eq!(suspected("L.a"), "xxx");
        assert_eq!(suspected("U.aW"), "xxx-");
    }

    #[test]
    fn suspicions_and_bulletins_that_are_not_renewed_end() {
        for event in ["s", "L", "U"] {
            assert_eq!(suspected(&format!("{event}{}", ".".repeat(20))), "x".repeat(20) + "-");
        }
    }
}
