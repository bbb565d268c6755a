//! Failure domains whose link is so much worse than the others that queries are better off without them.
//!
//! A node on such a link loses packets to nearly everybody, and everybody loses packets to it. So it is not the number
//! of complaints that tells, but from how many other domains they come.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    time::Duration,
};

use model::NodeId;
use timeouts::{LINK_PASS_MARGIN, LINK_QUARANTINE, PACKET_LOSS_WINDOW, QUARANTINE_FORGOTTEN_AFTER};

use super::{Member, QUARANTINED_ONE_IN};

/// Of the complaints within `PACKET_LOSS_WINDOW`, the latest so many count.
const MAX_COMPLAINTS: usize = 8192;

/// Half of the other domains must complain, within these bounds. One alone may itself be the cause.
const ACCUSERS: (usize, usize) = (2, 20);

/// And this many times as many as of the median domain. When all links are crowded, none is to blame.
const TIMES_THE_MEDIAN: usize = 4;

/// A link that passes and then loses packets again is left twice as long, up to 16 minutes.
const MOST_DOUBLINGS: u32 = 6;

/// A link passes if it takes at most this many times as long as another, and `LINK_PASS_MARGIN` more for noise.
const PASS_FACTOR: u32 = 3;

#[derive(Default)]
pub struct Links {
    complaints: VecDeque<Complaint>,
    has_new_complaints: bool,
    quarantines: BTreeMap<String, Quarantine>,
    is_testing: bool,
}

struct Complaint {
    at: Duration,
    by: NodeId,
    of: NodeId,
}

struct Quarantine {
    /// Empty once the link has passed.
    nodes: Vec<NodeId>,
    doublings: u32,
    next_test: Duration,
    /// The best time of the links that it was compared with.
    usual: Option<Duration>,
}

/// A quarantined link is timed, not tried with queries: each try would cost all the queries that were running then.
#[derive(Debug, PartialEq)]
pub struct LinkTest {
    domain: String,
    /// These three are in different failure domains.
    pub quarantined: NodeId,
    pub witness: NodeId,
    pub reference: NodeId,
}

/// How long the same transfer took. None if it failed.
#[derive(Clone, Copy, Debug)]
pub struct LinkTimes {
    /// From the quarantined node to the witness, and back.
    pub tested: [Option<Duration>; 2],
    /// From the reference to the witness, before and after.
    pub usual: [Option<Duration>; 2],
}

impl Links {
    pub fn complain(&mut self, by: NodeId, lossy: &[NodeId], now: Duration) {
        self.complaints.extend(lossy.iter().map(|&of| Complaint { at: now, by, of }));
        self.complaints.drain(..self.complaints.len().saturating_sub(MAX_COMPLAINTS));
        self.has_new_complaints = true;
    }

    pub fn quarantined(&self) -> impl Iterator<Item = NodeId> {
        self.quarantines.values().flat_map(|quarantine| &quarantine.nodes).copied()
    }

    fn is_quarantined(&self, domain: &str) -> bool {
        self.quarantines.get(domain).is_some_and(|quarantine| !quarantine.nodes.is_empty())
    }

    /// Gives the nodes of the domain that is quarantined from now on, if there is one.
    pub fn judge(&mut self, members: &[Member], now: Duration) -> Vec<NodeId> {
        if !take(&mut self.has_new_complaints) {
            return Vec::new();
        }
        self.complaints.retain(|complaint| now - complaint.at < PACKET_LOSS_WINDOW);
        self.quarantines.retain(|_, it| !it.nodes.is_empty() || now < it.next_test + QUARANTINE_FORGOTTEN_AFTER);
        let Some(domain) = self.worst_domain(members) else { return Vec::new() };
        tracing::warn!(domain, "queries will avoid a failure domain whose link drops packets");
        let nodes: Vec<_> = members.iter().filter(|member| member.domain == domain).map(|member| member.id).collect();
        let doublings = self.quarantines.get(domain).map_or(0, |last| MOST_DOUBLINGS.min(last.doublings + 1));
        let next_test = now + LINK_QUARANTINE * (1 << doublings);
        self.quarantines.insert(domain.into(), Quarantine { nodes: nodes.clone(), doublings, next_test, usual: None });
        // The same complaints may convict another.
        self.has_new_complaints = true;
        nodes
    }

    fn worst_domain<'a>(&self, members: &[Member<'a>]) -> Option<&'a str> {
        let judged = members.iter().filter(|member| !self.is_quarantined(member.domain));
        let domains: BTreeMap<_, _> = judged.map(|member| (member.id, member.domain)).collect();
        let mut accusers: BTreeMap<_, _> = domains.values().map(|&domain| (domain, BTreeSet::new())).collect();
        for Complaint { by, of, .. } in &self.complaints {
            if let Some((by, of)) = domains.get(by).zip(domains.get(of)).filter(|(by, of)| by != of) {
                accusers.entry(of).or_default().insert(*by);
            }
        }
        let (&worst, count) = accusers.iter().map(|(domain, by)| (domain, by.len())).max_by_key(|(_, count)| *count)?;
        let mut counts: Vec<_> = accusers.values().map(|by| by.len() - usize::from(by.contains(worst))).collect();
        counts.sort_unstable();
        let enough = (counts.len() / 2).clamp(ACCUSERS.0, ACCUSERS.1).max(TIMES_THE_MEDIAN * counts[counts.len() / 2]);
        let quarantined = self.quarantines.keys().filter(|domain| self.is_quarantined(domain)).count();
        (count >= enough && quarantined < (counts.len() + quarantined).div_ceil(QUARANTINED_ONE_IN)).then_some(worst)
    }

    /// The next test that is due. `draw` gives the nodes that are up, in random order.
    pub fn test<'a>(
        &mut self,
        members: &[Member],
        draw: impl FnOnce() -> Vec<Member<'a>>,
        now: Duration,
    ) -> Option<LinkTest> {
        let is_due = |quarantine: &Quarantine| !quarantine.nodes.is_empty() && quarantine.next_test <= now;
        let domain = self.quarantines.iter().find(|(_, it)| !self.is_testing && is_due(it))?.0.clone();
        let up = draw();
        let quarantined = up.iter().find(|member| member.domain == domain);
        let mut others = up.iter().filter(|member| !self.is_quarantined(member.domain));
        let pair = others.next().and_then(|one| Some((one.id, others.find(|other| other.domain != one.domain)?.id)));
        match (quarantined, pair) {
            (Some(quarantined), Some((witness, reference))) => {
                self.is_testing = true;
                return Some(LinkTest { domain, quarantined: quarantined.id, witness, reference });
            }
            // With nothing to compare it with, the cluster needs the domain.
            (Some(_), None) => self.conclude(&domain, true, now),
            (None, _) => self.conclude(&domain, members.iter().all(|member| member.domain != domain), now),
        }
        None
    }

    pub fn timed(&mut self, test: &LinkTest, times: LinkTimes, now: Duration) {
        self.is_testing = false;
        let Some(quarantine) = self.quarantines.get_mut(&test.domain) else { return };
        // A heavy query makes the good link look slow too, so its best time during this quarantine counts.
        quarantine.usual = times.usual.into_iter().chain([quarantine.usual]).flatten().min();
        let limit = quarantine.usual.map(|usual| usual.saturating_mul(PASS_FACTOR).saturating_add(LINK_PASS_MARGIN));
        tracing::debug!(domain = test.domain, ?times, ?limit, "a quarantined link was timed");
        self.conclude(&test.domain, times.tested.iter().all(|time| time.is_some() && *time <= limit), now);
    }

    /// The node is back after a long absence. A cut looks like a lossy link in its first seconds, and so does a loss of power.
    pub fn acquit(&mut self, node: NodeId, now: Duration) {
        if let Some((domain, _)) = self.quarantines.iter().find(|(_, it)| it.nodes.contains(&node)) {
            self.conclude(&domain.clone(), true, now);
        }
    }

    fn conclude(&mut self, domain: &str, passes: bool, now: Duration) {
        let Some(quarantine) = self.quarantines.get_mut(domain) else { return };
        quarantine.next_test = now + LINK_QUARANTINE;
        if passes {
            tracing::info!(domain, "a failure domain's link is as good as the others again");
            // Or the losses from just before it got better would convict it again, and for twice as long.
            self.complaints.retain(|complaint| !quarantine.nodes.contains(&complaint.of));
            quarantine.nodes.clear();
        }
    }
}
