//! The verdicts. Each kind of evidence has a module that weighs it, and [`Judge`] puts them together.

mod links;
mod progress;
mod reachability;
mod stragglers;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem::take, time::Duration};

pub use links::{LinkTest, LinkTimes};
use model::{NodeId, hash::remix};
use timeouts::{BEHIND_LASTS, BULLETIN_EVERY, JUDGE_TICK, NOTICE_LASTS};

use self::{links::Links, progress::Progress, reachability::Reachability, stragglers::Stragglers};
use crate::{Ailment, Bulletin, Evidence, Reading, Verdict};

/// At most one in this many nodes, or failure domains, is quarantined. If more are slow, it is not their fault.
const QUARANTINED_ONE_IN: usize = 10;

/// Runs on the catalog's leader. It keeps nothing on disk: a new leader finds everything out again.
#[derive(Default)]
pub struct Judge {
    now: Duration,
    member_count: usize,
    reachability: Reachability,
    progress: Progress,
    stragglers: Stragglers,
    links: Links,
    /// Nodes that have said that they are starting or stopping, and until when that holds.
    notices: BTreeMap<NodeId, (Verdict, Duration)>,
    /// Nodes that have said that they lack files, or have just come back and may, and until when that holds.
    behind: BTreeMap<NodeId, Duration>,
    /// The last bulletin's list, and its time.
    published: (Vec<(NodeId, Ailment)>, Duration),
    /// Nodes on lossy links, and slow former leaders, that no bulletin has named yet.
    unpublished: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug)]
pub struct Member<'a> {
    pub id: NodeId,
    pub domain: &'a str,
}

/// What the judge wants found out. Each must be answered, however late.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Call this node, and tell `Judge::checked`. Its vitals, if it gives them, are evidence.
    Check(NodeId),
    /// Ask these nodes for their vitals, and tell `Judge::surveyed`.
    Survey(Vec<NodeId>),
    /// Time a transfer over these links, and tell `Judge::timed`.
    TimeLink(LinkTest),
}

impl Judge {
    /// A new leader starts from the last bulletin, so that nodes which are unwell are not tried again meanwhile.
    pub fn succeeding(unwell: &BTreeMap<NodeId, Ailment>) -> Self {
        Self { progress: Progress::inheriting(unwell), ..Self::default() }
    }

    pub fn hear(&mut self, from: NodeId, evidence: Evidence) {
        let now = self.now;
        match evidence {
            Evidence::Failed(nodes) => nodes.into_iter().for_each(|node| self.reachability.suspect(node)),
            // It has found everybody silent, and its complaints arrive when the leader is too busy for a fair hearing.
            Evidence::Silent(nodes) if self.was_away(from) => self.hear(from, Evidence::Failed(nodes)),
            Evidence::Silent(nodes) => nodes.into_iter().for_each(|node| self.reachability.accuse_of_silence(node)),
            Evidence::PacketLoss(mut nodes) => {
                // What was sent to a node while it was away still waits for TCP's next try.
                nodes.retain(|&node| !self.reachability.has_just_returned(node));
                self.links.complain(from, &nodes, now)
            }
            Evidence::Late { nodes, took } => self.stragglers.complain(&nodes, took, self.member_count, now),
            Evidence::Outrun(node) => self.stragglers.accuse(node, self.member_count, now),
            Evidence::Vitals(readings) => self.progress.hear(from, readings, now),
            Evidence::Starting => {
                self.reachability.clear(from);
                self.progress.clear(from);
                self.behind.remove(&from);
                self.notices.insert(from, (Verdict::Starting, now + NOTICE_LASTS));
            }
            Evidence::Serving => self.notices.retain(|node, notice| (*node, &notice.0) != (from, &Verdict::Starting)),
            Evidence::Stopping => drop(self.notices.insert(from, (Verdict::Stopping, now + NOTICE_LASTS))),
            Evidence::Slow => {
                // Statements that already wait for it start again, as they do for a lossy link.
                if self.notices.insert(from, (Verdict::Straggler, now + timeouts::STRAGGLER_QUARANTINE)).is_none() {
                    self.unpublished.extend([from]);
                }
            }
            Evidence::Behind => drop(self.behind.insert(from, now + BEHIND_LASTS)),
        }
    }

    fn was_away(&self, node: NodeId) -> bool {
        self.reachability.down_for(node, self.now).is_some() || self.reachability.has_just_returned(node)
    }

    /// A statement has started. Complaints of lateness are weighed against these.
    pub fn count_statement(&mut self) {
        self.stragglers.count_statement();
    }

    pub fn checked(&mut self, node: NodeId, has_answered: bool) {
        // After a pause or a lost link, a node needs a moment to learn what it has missed.
        if has_answered && self.reachability.down_for(node, self.now) >= Some(NOTICE_LASTS) {
            self.hear(node, Evidence::Behind);
            self.links.acquit(node, self.now);
        }
        self.reachability.checked(node, has_answered, self.now);
    }

    /// With the vitals of those that answered.
    pub fn surveyed(&mut self, answers: &[(NodeId, Vec<Reading>)]) {
        self.progress.surveyed(answers, self.now);
    }

    pub fn timed(&mut self, test: &LinkTest, times: LinkTimes) {
        self.links.timed(test, times, self.now);
    }

    /// Once in every `JUDGE_TICK`. The members are in the order of their ids.
    pub fn tick(&mut self, members: &[Member]) -> Vec<Action> {
        self.now += JUDGE_TICK;
        self.member_count = members.len();
        let now = self.now;
        self.notices.retain(|_, (_, ends)| now < *ends);
        self.behind.retain(|_, ends| now < *ends);
        self.stragglers.tick(now);
        let lossy = self.links.judge(members, now);
        let stopping = self.notices.iter().filter(|(_, notice)| notice.0 == Verdict::Stopping).map(|(node, _)| node);
        stopping.chain(&lossy).for_each(|&node| self.reachability.suspect(node));
        self.unpublished.extend(lossy);
        self.progress.unheard(now).for_each(|node| self.reachability.suspect(node));

        let mut actions: Vec<_> = self.reachability.tick(members, now).into_iter().map(Action::Check).collect();
        let reachability = &self.reachability;
        let draw = || shuffled(members.iter().filter(|member| reachability.down_for(member.id, now).is_none()), now);
        actions.extend(self.progress.tick(draw, now).map(Action::Survey));
        actions.extend(self.links.test(members, draw, now).map(Action::TimeLink));
        actions
    }

    /// What all nodes should be told now, if anything. While some are unwell that is repeated, since it may get lost.
    pub fn take_bulletin(&mut self) -> Option<Bulletin> {
        let unwell: Vec<_> = self.progress.unwell().map(|(node, ailment)| (node, ailment.clone())).collect();
        let (silent, lossy) = (self.reachability.take_silent(), take(&mut self.unpublished));
        let is_due = !unwell.is_empty() && self.now >= self.published.1 + BULLETIN_EVERY || self.progress.is_urgent();
        if silent.is_empty() && lossy.is_empty() && unwell == self.published.0 && !is_due {
            return None;
        }
        self.published = (unwell.clone(), self.now);
        Some(Bulletin { silent, lossy, unwell, advancing: self.progress.take_advancing() })
    }

    /// The nodes that answer again, of which all should be told.
    pub fn take_returned(&mut self) -> Vec<NodeId> {
        self.reachability.take_returned()
    }

    /// Of all nodes that have one. A node gets the gravest that applies.
    pub fn verdicts(&self) -> BTreeMap<NodeId, Verdict> {
        let mut verdicts =
            BTreeMap::from_iter(self.stragglers.quarantined(self.now).map(|it| (it, Verdict::Straggler)));
        verdicts.extend(self.behind.keys().map(|&node| (node, Verdict::Behind)));
        verdicts.extend(self.notices.iter().map(|(node, (verdict, _))| (*node, verdict.clone())));
        verdicts.extend(self.links.quarantined().map(|node| (node, Verdict::LossyLink)));
        verdicts.extend(self.progress.unwell().map(|(node, ailment)| (node, Verdict::Unwell(ailment.clone()))));
        verdicts.extend(self.reachability.down().map(|node| (node, Verdict::Down)));
        verdicts
    }

    /// For how long the node has been down or unwell.
    pub fn out_of_service_for(&self, node: NodeId) -> Option<Duration> {
        self.reachability.down_for(node, self.now).max(self.progress.unwell_for(node, self.now))
    }
}

/// In another order at each moment, and the same on every run.
fn shuffled<'a>(members: impl Iterator<Item = &'a Member<'a>>, now: Duration) -> Vec<Member<'a>> {
    let mut members: Vec<_> = members.copied().collect();
    members.sort_by_cached_key(|member| remix(member.id.0.into(), now.as_millis() as u64));
    members
}
