//! Failure domains whose link is so much worse than the others that queries are better off without them.
//!
//! A node on such a link finds nearly everybody stalled, and everybody finds it stalled. So it is not the number of
//! complaints that tells, but from how many other domains they come.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use model::NodeId;
use rand::seq::IteratorRandom;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::Voter;
use crate::{
    Member,
    node::Node,
    protocol::{Answer, Request},
};

/// A few of the nodes' ticks, each of which looks at only some connections.
const COMPLAINT_LASTS: Duration = Duration::from_secs(2);
const MAX_COMPLAINTS: usize = 8192;
const JUDGE_EVERY: Duration = Duration::from_millis(100);

/// Half of the other domains must complain, within these bounds. One alone may itself be the cause.
const ACCUSERS: (usize, usize) = (2, 20);

/// And this many times as many as of the median domain. When all links are crowded, none is to blame.
const TIMES_THE_MEDIAN: usize = 4;

/// The share of the domains that may rest at once.
const RESTING_ONE_IN: usize = 10;

/// How often a resting link is timed. One that passes and then stalls again is left twice as long, up to 16 minutes.
const REST: Duration = Duration::from_secs(15);
const MOST_DOUBLINGS: u32 = 6;
const FORGET_AFTER: Duration = Duration::from_secs(600);

/// A link passes if it takes at most this many times as long as another, and a little more for noise.
const PASS_FACTOR: u32 = 3;
const PASS_MARGIN: Duration = Duration::from_millis(10);
const TIMING_TIMEOUT: Duration = Duration::from_secs(3);

const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Links {
    complaints: VecDeque<Complaint>,
    complained: Arc<Notify>,
    rests: BTreeMap<String, Rest>,
}

struct Complaint {
    at: Instant,
    by: NodeId,
    of: NodeId,
}

struct Rest {
    /// Empty once the link has passed.
    nodes: Vec<NodeId>,
    doublings: u32,
    until: Instant,
    /// The best time of the links that it was compared with.
    usual: Option<Duration>,
}

impl Links {
    pub fn complain(&mut self, by: NodeId, stalled: &[NodeId]) {
        self.complaints.extend(stalled.iter().map(|&of| Complaint { at: Instant::now(), by, of }));
        self.complaints.drain(..self.complaints.len().saturating_sub(MAX_COMPLAINTS));
        self.complained.notify_one();
    }

    pub fn resting(&self) -> Vec<NodeId> {
        self.rests.values().flat_map(|rest| &rest.nodes).copied().collect()
    }

    /// Returns the nodes that rest from now on.
    fn judge(&mut self, members: &[Member]) -> Option<Vec<NodeId>> {
        self.complaints.retain(|complaint| complaint.at.elapsed() < COMPLAINT_LASTS);
        self.rests.retain(|_, rest| !rest.nodes.is_empty() || rest.until.elapsed() < FORGET_AFTER);
        let is_resting = |domain: &str| self.rests.get(domain).is_some_and(|rest| !rest.nodes.is_empty());
        let domains: BTreeMap<_, _> =
            members.iter().map(|member| (member.id, &*member.domain)).filter(|(_, it)| !is_resting(it)).collect();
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
        let resting = self.rests.keys().filter(|domain| is_resting(domain)).count();
        if count < enough || resting >= (counts.len() + resting).div_ceil(RESTING_ONE_IN) {
            return None;
        }
        tracing::warn!(
            domain = worst,
            accusers = count,
            "queries will avoid a failure domain whose link drops packets"
        );
        let nodes: Vec<_> = domains.iter().filter(|(_, domain)| **domain == worst).map(|(&node, _)| node).collect();
        let doublings = self.rests.get(worst).map_or(0, |earlier| MOST_DOUBLINGS.min(earlier.doublings + 1));
        let until = Instant::now() + REST * (1 << doublings);
        self.rests.insert(worst.to_owned(), Rest { nodes: nodes.clone(), doublings, until, usual: None });
        Some(nodes)
    }
}

impl Voter {
    /// Later statements hear of a verdict with their pins, and those that have just begun as a doubt.
    pub(super) async fn judge_links(&self, node: &Node) -> Infallible {
        let complained = self.office.lock().links.complained.clone();
        loop {
            complained.notified().await;
            sleep(JUDGE_EVERY).await;
            let verdict = self.office.lock().links.judge(node.follower.latest().members());
            if let Some(mut nodes) = verdict {
                self.office.lock().suspect(nodes.clone());
                // Everybody needs the leader, so it is replaced and not doubted. Its heir will come to the same verdict.
                let is_ours = nodes.extract_if(.., |other| *other == node.id).count() > 0;
                node.spread_doubt(nodes, true).await;
                if is_ours {
                    let _ = timeout(HAND_OVER_TIMEOUT, self.hand_over(node)).await;
                }
            }
        }
    }

    /// A link is timed, not tried with queries: each try would cost all the queries that were running then.
    pub(super) async fn end_rests(&self, node: &Node) -> Infallible {
        loop {
            sleep(REST / 3).await;
            let is_due = |(_, rest): &(&String, &Rest)| !rest.nodes.is_empty() && rest.until <= Instant::now();
            let due: Vec<_> = self.office.lock().links.rests.iter().filter(is_due).map(|it| it.0.clone()).collect();
            for domain in due {
                let passes = self.link_passes(node, &domain).await;
                if let Some(rest) = self.office.lock().links.rests.get_mut(&domain) {
                    rest.until = Instant::now() + REST;
                    if passes {
                        tracing::info!(domain, "a failure domain's link is as good as the others again");
                        rest.nodes.clear();
                    }
                }
            }
        }
    }

    /// Compares both ways between one of the domain's nodes and a witness with the way from a third domain to that witness.
    async fn link_passes(&self, node: &Node, domain: &str) -> bool {
        let snapshot = node.follower.latest();
        let (down, resting) = {
            let office = self.office.lock();
            (office.down(), office.links.resting())
        };
        let pick = |fits: &dyn Fn(&Member) -> bool| {
            snapshot.members().iter().filter(|it| !down.contains(&it.id) && fits(it)).choose(&mut rand::rng())
        };
        let Some(ours) = pick(&|it| it.domain == domain) else {
            return snapshot.members().iter().all(|it| it.domain != domain);
        };
        let Some(witness) = pick(&|it| !resting.contains(&it.id)) else { return true };
        let Some(third) = pick(&|it| !resting.contains(&it.id) && it.domain != witness.domain) else { return true };
        let time = async |from: &Member, to: &Member| -> Option<Duration> {
            let request = Request::TimeLink(from.id);
            match timeout(TIMING_TIMEOUT, node.transport.call(to.id, request.service(), &request)).await {
                Ok(Ok(Answer::Done(time))) => model::decode(&time).ok(),
                _ => None,
            }
        };
        let before = time(third, witness).await;
        let times = [time(ours, witness).await, time(witness, ours).await];
        // A heavy query makes the good link look slow too, so its best time during this rest counts.
        let usual = [before, time(third, witness).await];
        let limit = self.office.lock().links.rests.get_mut(domain).and_then(|rest| {
            rest.usual = usual.into_iter().chain([rest.usual]).flatten().min();
            Some(rest.usual? * PASS_FACTOR + PASS_MARGIN)
        });
        tracing::debug!(domain, ?times, ?limit, "a resting link was timed");
        times.iter().all(|time| time.is_some() && *time <= limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemberState;

    /// Machine `m` has the nodes `2m` and `2m + 1`.
    fn members(machines: u32) -> Vec<Member> {
        let address = ([127, 0, 0, 1], 1).into();
        let member = |id| Member {
            id: NodeId(id),
            name: String::new(),
            address,
            sql_address: address,
            domain: (id / 2).to_string(),
            state: MemberState::Active,
        };
        (0..2 * machines).map(member).collect()
    }

    /// The nodes that rest, if each machine complains of those that `stalls` names.
    fn resting(machines: u32, stalls: impl Fn(u32, u32) -> bool) -> Vec<u32> {
        let mut links = Links::default();
        for by in 0..machines {
            let of: Vec<_> = (0..machines).filter(|&of| stalls(by, of)).map(|of| NodeId(2 * of)).collect();
            (0..2).for_each(|node| links.complain(NodeId(2 * by + node), &of));
        }
        while links.judge(&members(machines)).is_some() {}
        links.resting().iter().map(|node| node.0).collect()
    }

    #[test]
    fn the_machine_that_all_complain_of_rests_and_those_that_it_complains_of_do_not() {
        for machines in [3, 6, 50] {
            assert_eq!(resting(machines, |by, of| by == 1 || of == 1), [2, 3]);
            assert!(resting(machines, |by, _| by == 1).is_empty());
        }
        assert_eq!(resting(50, |by, of| by < 2 || of < 2), [0, 1, 2, 3]);
        assert!(resting(2, |_, _| true).is_empty());
    }

    #[test]
    fn when_all_links_are_crowded_none_rests() {
        assert!(resting(50, |_, _| true).is_empty());
        assert!(resting(50, |by, of| (by + of) % 5 == 0 || of == 1 && by < 25).is_empty());
    }

    #[test]
    fn at_most_a_tenth_of_the_machines_rest() {
        assert_eq!(resting(50, |_, of| of < 9).len(), 2 * 5);
    }
}
