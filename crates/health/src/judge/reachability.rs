//! Nodes that do not answer. One node's word is never enough, since it may be the one that is cut off. A node is down
//! when the leader cannot reach it either, and it is called again until it answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use model::NodeId;
use timeouts::{CHECK_EVERY, HEALING, HEARING, NOTICE_LASTS};

use super::Member;

/// Checks that are under way at once. As many again may be of nodes that await their hearing.
const CONCURRENT_CHECKS: usize = 128;

#[derive(Default)]
pub struct Reachability {
    suspects: BTreeMap<NodeId, Suspect>,
    /// The checks that are under way, and whether each still counts. One that began before the node started does not.
    checks: BTreeMap<NodeId, bool>,
    /// Nodes that were down or said to be silent, and whose return is still news.
    returned: BTreeSet<NodeId>,
    /// Until when each node that was down for long is still finding its way back.
    healing: BTreeMap<NodeId, Duration>,
}

#[derive(Default)]
struct Suspect {
    next_check: Duration,
    down_since: Option<Duration>,
    silence: Silence,
}

/// A check of a silent node takes seconds to fail, during which every node would run into the same silence. So they
/// are told sooner. But a node with a bad link finds healthy ones silent, so the accused first gets a short hearing.
#[derive(Clone, Copy, Default, PartialEq)]
enum Silence {
    #[default]
    NotAccused,
    Accused,
    HearingEnds(Duration),
    Confirmed,
    Published,
}

impl Reachability {
    pub fn suspect(&mut self, node: NodeId) {
        self.suspects.entry(node).or_default();
    }

    pub fn accuse_of_silence(&mut self, node: NodeId) {
        let suspect = self.suspects.entry(node).or_default();
        if suspect.silence == Silence::NotAccused {
            (suspect.silence, suspect.next_check) = (Silence::Accused, Duration::ZERO);
        }
    }

    pub fn clear(&mut self, node: NodeId) {
        self.suspects.remove(&node);
        self.checks.entry(node).and_modify(|counts| *counts = false);
    }

    pub fn checked(&mut self, node: NodeId, has_answered: bool, now: Duration) {
        let counts = self.checks.remove(&node) == Some(true);
        if has_answered {
            if self.down_for(node, now) >= Some(NOTICE_LASTS) {
                self.healing.insert(node, now + HEALING);
            }
            let was_away = |it: Suspect| it.down_since.is_some() || it.silence == Silence::Published;
            self.returned.extend(self.suspects.remove(&node).is_some_and(was_away).then_some(node));
        } else if let Some(suspect) = self.suspects.get_mut(&node).filter(|_| counts) {
            suspect.down_since.get_or_insert(now);
            suspect.next_check = now + CHECK_EVERY;
        }
    }

    /// Gives the nodes to check.
    pub fn tick(&mut self, members: &[Member], now: Duration) -> Vec<NodeId> {
        self.suspects.retain(|node, _| members.binary_search_by_key(node, |member| member.id).is_ok());
        self.healing.retain(|_, ends| now < *ends);
        let is_due =
            |(node, suspect): &(&NodeId, &Suspect)| suspect.next_check <= now && !self.checks.contains_key(node);
        let mut due: Vec<_> = self.suspects.iter().filter(is_due).collect();
        due.sort_by_key(|(_, suspect)| suspect.next_check);
        let mut begun = Vec::new();
        for (&node, suspect) in due {
            if self.checks.len() < CONCURRENT_CHECKS * if suspect.silence == Silence::Accused { 2 } else { 1 } {
                self.checks.insert(node, true);
                begun.push(node);
            }
        }
        for (node, suspect) in &mut self.suspects {
            suspect.silence = match suspect.silence {
                Silence::Accused if self.checks.get(node) == Some(&true) => Silence::HearingEnds(now + HEARING),
                Silence::HearingEnds(end) if end <= now => Silence::Confirmed,
                unchanged => unchanged,
            };
        }
        begun
    }

    /// Those whose silence is confirmed, and is still news.
    pub fn take_silent(&mut self) -> Vec<NodeId> {
        let confirmed = self.suspects.iter_mut().filter(|(_, suspect)| suspect.silence == Silence::Confirmed);
        let publish = |(node, suspect): (&NodeId, &mut Suspect)| {
            suspect.silence = Silence::Published;
            *node
        };
        confirmed.map(publish).collect()
    }

    pub fn take_returned(&mut self) -> Vec<NodeId> {
        Vec::from_iter(std::mem::take(&mut self.returned))
    }

    pub fn has_just_returned(&self, node: NodeId) -> bool {
        self.healing.contains_key(&node)
    }

    pub fn down(&self) -> impl Iterator<Item = NodeId> {
        self.suspects.iter().filter(|(_, suspect)| suspect.down_since.is_some()).map(|(node, _)| *node)
    }

    pub fn down_for(&self, node: NodeId, now: Duration) -> Option<Duration> {
        Some(now - self.suspects.get(&node)?.down_since?)
    }
}
