use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use model::NodeId;
use timeouts::{
    BADLY_STARVED_DELAY, BULLETIN_LASTS, CONNECTION_TICK, DISK_HANGS_AFTER, FAILURE_REMEMBERED, LONGEST_DEADLINE_TICK,
    PROBE_STALLED_AFTER, SUSPICION_LASTS, UNWELL_WAIT, VITALS_EVERY,
};

use crate::{
    Ailment, Bulletin, Evidence, Reading, Resource, Wake,
    vitals::{Probes, Wakes},
};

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
    /// By how much the ticks have come late while the probes of the disk and of the files have seen no progress.
    overslept: BTreeMap<Resource, Duration>,
    suspicions: BTreeMap<NodeId, Suspicion>,
    /// As of the last bulletin, which may name this node too.
    unwell: BTreeMap<NodeId, Ailment>,
    bulletin_ends: Duration,
    /// Until when each node is not worth a long wait, because it failed a request or a statement does without it.
    shunned: BTreeMap<NodeId, Duration>,
    /// The last failure of each of those that failed.
    failures: BTreeMap<NodeId, Mark>,
    /// Until when each node is known to have a disk that has hung for long, by its own word.
    hung: BTreeMap<NodeId, Duration>,
    /// Since when the bulletins have said of each node that its disk hangs.
    said_to_hang: BTreeMap<NodeId, Duration>,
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
        self.hung.retain(|_, ends| now < *ends);
        self.failures.retain(|node, _| self.shunned.contains_key(node));
        if now >= self.bulletin_ends {
            self.unwell.clear();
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
        [Resource::Disk, Resource::Files].into_iter().for_each(|it| *self.overslept.entry(it).or_default() += by);
    }

    /// A probe has begun, or it is still queued but the resource has been seen to finish other work.
    pub fn probe_waits(&mut self, resource: &Resource) {
        self.probes.entry(resource.clone()).or_default().begin(self.now);
        self.overslept.remove(resource);
    }

    pub fn probe_ended(&mut self, resource: &Resource, has_failed: bool) {
        self.probes.entry(resource.clone()).or_default().end(self.now, has_failed);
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
        self.suspect(peer, false);
        self.unsent.silent.insert(peer);
    }

    /// The peer has turned our work away, because its disk has hung for `DISK_HANGS_AFTER`.
    pub fn turned_away_by(&mut self, peer: NodeId) {
        self.hung.insert(peer, self.now + UNWELL_WAIT);
    }

    /// Whether the peer's disk has hung for `DISK_HANGS_AFTER`, by its own word or by the age of its verdict.
    pub fn has_hung_for_long(&self, peer: NodeId) -> bool {
        let is_old = |since: &Duration| self.now - *since + PROBE_STALLED_AFTER >= DISK_HANGS_AFTER;
        self.hung.contains_key(&peer) || self.said_to_hang.get(&peer).is_some_and(is_old)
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
        let hanging =
            bulletin.unwell.iter().filter(|(_, ailment)| matches!(ailment, Ailment::Stalled(it) if it.is_disk()));
        let since = |node| self.said_to_hang.get(node).copied().unwrap_or(self.now);
        self.said_to_hang = hanging.map(|(node, _)| (*node, since(node))).collect();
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
        let reading = |resource: Resource| Some(self.probes.get(&resource)?.reading(resource, self.now));
        let is_long = |reading: &Reading, waiting| {
            let overslept = self.overslept.get(&reading.resource).copied().unwrap_or_default();
            reading.is_stalled && waiting + overslept >= DISK_HANGS_AFTER
        };
        if reading(Resource::Files).is_some_and(|files| is_long(&files, files.waiting)) {
            return Some(Ailment::Stalled(Resource::Disk));
        }
        let hangs = |disk: &Reading| is_long(disk, disk.waiting.min(self.now - self.synced));
        reading(Resource::Disk).filter(hangs).into_iter().chain(reading(Resource::Link)).find_map(|it| it.symptom())
    }

    /// Whether this node's own probe has found it so starved that its statements will hardly end, and that is not over.
    pub fn is_badly_starved(&self) -> bool {
        let was_bad = |reading: Reading| reading.was_stalled && reading.longest >= BADLY_STARVED_DELAY;
        self.wakes.reading(self.now).is_some_and(was_bad) && !self.wakes.are_prompt_again()
    }

    /// Whether it is stopped for so much of the time that its own timers, and so its deadlines, are of no use.
    pub fn hardly_runs(&self) -> bool {
        self.wakes.are_mostly_stops() && self.is_badly_starved()
    }

    /// Why this node is unfit to work, with or without a verdict.
    pub fn own_ailment(&self, me: NodeId) -> Option<Ailment> {
        self.unwell.get(&me).cloned().or_else(|| self.certain_ailment())
    }

    /// Whether this node is unfit to work and its disk hangs, although the verdict may name the threads that wait for it.
    pub fn own_disk_hangs(&self, me: NodeId) -> bool {
        let hangs = |reading: &Reading| matches!(reading.symptom(), Some(Ailment::Stalled(it)) if it.is_disk());
        self.own_ailment(me).is_some() && self.vitals().iter().any(hangs)
    }

    pub fn unwell(&self) -> &BTreeMap<NodeId, Ailment> {
        &self.unwell
    }

    /// Whether the node is unwell, or has kept some node waiting in the last seconds.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.suspicions.contains_key(&node) || self.unwell.contains_key(&node)
    }

    /// As `is_suspected`, but not for a lossy link, over which work still gets done.
    pub fn is_silent_or_unwell(&self, node: NodeId) -> bool {
        self.suspicions.get(&node).is_some_and(|it| !it.outlasts_answers) || self.unwell.contains_key(&node)
    }

    pub fn suspected(&self) -> Vec<NodeId> {
        BTreeSet::from_iter(self.suspicions.keys().chain(self.unwell.keys()).copied()).into_iter().collect()
    }

    pub fn silent(&self) -> Vec<NodeId> {
        self.suspicions.iter().filter(|(_, suspicion)| !suspicion.outlasts_answers).map(|(node, _)| *node).collect()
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
                'y' => monitor.synced(),
                'z' => monitor.tick_is_late(CONNECTION_TICK),
                'Z' => monitor.tick_is_late(Duration::from_secs(600)),
                'p' | 'l' | 'b' | 'v' => {
                    let delay = Duration::from_millis(match event {
                        'p' => 1,
                        'v' => 2500,
                        _ => 300,
                    });
                    monitor.woke(Wake { delay, had_cpu: event == 'b' })
                }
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

    /// A wake is prompt, late, very late, or late in a process that is busy.
    #[test]
    fn a_node_is_starved_only_if_nearly_every_wake_is_late_and_it_gets_little_cpu() {
        let starved = |events| transcript(events, |monitor| if monitor.symptom().is_some() { 'x' } else { '-' });
        assert_eq!(starved("ppllllplpp"), "-----xxx--");
        assert_eq!(starved("lpplplplpllp"), "------------");
        assert_eq!(starved("bbbbbbbb"), "--------");
        assert_eq!(starved("pvppvvppvpvp"), "-----xx---x-");
    }

    #[test]
    fn a_node_that_was_starved_turns_no_client_away_once_its_wakes_are_prompt() {
        assert_eq!(transcript("vvpvpppp", |monitor| if monitor.is_badly_starved() { 'x' } else { '-' }), "-xxxxx--");
    }

    #[test]
    fn a_node_hardly_runs_only_after_several_long_stops_and_while_they_go_on() {
        let shown = |events| transcript(events, |monitor| if monitor.hardly_runs() { 'x' } else { '-' });
        assert_eq!(shown("vvvvpppp"), "---xxx--");
        assert!(!shown("llllllllllllllllllllllllllllllllllllllll").contains('x'));
    }

    #[test]
    fn a_disk_that_finishes_no_sync_for_long_needs_no_verdict() {
        let is_unfit = |events: &str| {
            transcript(events, |monitor| if monitor.own_ailment(ME).is_some() { 'x' } else { '-' }).ends_with('x')
        };
        let half = ".".repeat(timeouts::ticks(DISK_HANGS_AFTER, CONNECTION_TICK) / 2);
        assert!(is_unfit(&format!("({half}{half}")));
        assert!(!is_unfit(&format!("({half}{half})")) && !is_unfit(&format!("({half}y{half}")));
        assert!(is_unfit(&format!("({}", half.replace('.', "z."))) && !is_unfit(&format!("(Z{half}")));
    }

    #[test]
    fn a_disk_has_hung_for_long_once_its_verdict_is_old_and_unbroken() {
        let has_hung = |events: String| {
            transcript(&events, |monitor| if monitor.has_hung_for_long(PEER) { 'x' } else { '-' }).ends_with('x')
        };
        let three_seconds = "U......";
        assert!(has_hung(three_seconds.repeat(4)) && !has_hung(three_seconds.repeat(3)));
        assert!(!has_hung(three_seconds.repeat(3) + "W" + &three_seconds.repeat(3)));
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
