//! Ranks the nodes for one statement. Each attempt does without all that are not well, but for the best replica of a shard
//! that has no other.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use health::Condition;
use model::{Assignment, Error, NodeId, ShardMap, SqlState};

use super::News;

/// When one more node than this is out of disk space or of file descriptors, it is the statement that is too large, and
/// fewer nodes would not help it.
const EXHAUSTED_NODES_SPARED: usize = 2;

/// Two nodes that keep coming and going could take turns at failing a statement that needs neither. So a node that has
/// cost it this many attempts is used again only where it is needed.
const DOUBTED_AFTER: usize = 2;

/// A statement that has lost this many attempts to the same node, without a milestone between them, no longer takes it
/// back. That is the last resort where `crashes` finds no verdict, as when two statements both end nodes.
pub const GIVEN_UP_AFTER: usize = 32;

/// What speaks against a node, from the least to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    #[default]
    Well,
    /// It is quarantined, starting or behind, or has cost this statement several attempts.
    Doubted,
    /// Another node of its failure domain is in trouble.
    Neighbour,
    /// It has no room for a write's segments.
    Full,
    Lossy,
    Stopping,
    Unwell(Condition),
    /// It had no room for this statement.
    Exhausted,
    /// It is down, silent or gone, or has made no progress for too long.
    Out,
    /// It has failed this statement, and has not come back.
    Failed,
}

/// Of the nodes that are not well.
pub type Ranks = BTreeMap<NodeId, Rank>;

/// Why a statement does without a node until further notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// Others have said that it is down or silent.
    Reported,
    Stopping,
    Unreachable,
    /// It was reached, and failed at its work. No probe shows whether it would do so again, so it must have restarted.
    FailedAtWork,
    /// Its files are missing or damaged, or its disk gives errors.
    BadFiles,
    Exhausted,
}

impl Reason {
    pub fn of(error: &Error) -> Self {
        match error.state {
            // A disk that has no room for a segment that it lacks would fail any statement, however small.
            _ if error.is_bad_replica => Self::BadFiles,
            SqlState::DISK_FULL | SqlState::INSUFFICIENT_RESOURCES => Self::Exhausted,
            SqlState::NODE_UNAVAILABLE if error.is_unreachable() => Self::Unreachable,
            SqlState::NODE_UNAVAILABLE => Self::FailedAtWork,
            _ => Self::BadFiles,
        }
    }

    fn rank(self) -> Rank {
        match self {
            Self::Reported => Rank::Out,
            Self::Stopping => Rank::Stopping,
            Self::Exhausted => Rank::Exhausted,
            Self::Unreachable | Self::FailedAtWork | Self::BadFiles => Rank::Failed,
        }
    }
}

/// What a call to an absent node has shown.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub is_fit: bool,
    /// Since about the time of its absence.
    pub has_restarted: bool,
}

struct Absence {
    node: NodeId,
    reason: Reason,
    neighbours: Vec<NodeId>,
    /// A node that fails attempts, and yet passes every probe, has not been away, and so cannot come back.
    was_seen_away: bool,
}

pub struct Roster<'a> {
    map: Cow<'a, ShardMap>,
    advice: Ranks,
    /// The latest is last.
    absences: Vec<Absence>,
    /// How many attempts each node has cost since the last milestone.
    strikes: BTreeMap<NodeId, usize>,
    /// What `avoided` was chosen by.
    ranks: Ranks,
    avoided: Vec<NodeId>,
}

impl<'a> Roster<'a> {
    pub fn new(map: &'a ShardMap, advice: Ranks, down: &[NodeId]) -> Self {
        let (absences, strikes, ranks, avoided) = Default::default();
        let mut roster = Self { map: Cow::Borrowed(map), advice: Ranks::new(), absences, strikes, ranks, avoided };
        roster.reconsider(advice, down);
        roster
    }

    pub fn reconsider(&mut self, advice: Ranks, down: &[NodeId]) {
        (self.advice, self.absences) = (advice, Vec::new());
        down.iter().for_each(|&node| self.note(node, Reason::Reported, Vec::new()));
    }

    pub fn set_map(&mut self, map: ShardMap) {
        self.map = Cow::Owned(map);
    }

    pub fn avoided(&self) -> &[NodeId] {
        &self.avoided
    }

    /// Among replicas that have all failed, the one that did so longest ago gets another chance.
    pub fn choose(&mut self, news: &News) {
        // A suspicion lapses by itself, although the node may still be silent.
        for &node in &news.silent {
            match self.absences.iter_mut().find(|it| it.node == node) {
                Some(absence) => absence.was_seen_away = true,
                None => self.note(node, Reason::Reported, Vec::new()),
            }
        }
        self.ranks = self.ranks_with(news);
        self.avoided = self.avoided_by(self.ranks.clone());
    }

    pub fn nodes_to_regain(&self, news: &News) -> Vec<NodeId> {
        if self.avoided.is_empty() {
            return Vec::new();
        }
        let next = self.avoided_by(self.ranks_with(news));
        let loses_none = next.iter().all(|node| self.avoided.contains(node));
        self.avoided.iter().copied().filter(|node| loses_none && !next.contains(node)).collect()
    }

    fn avoided_by(&self, mut avoided: Ranks) -> Vec<NodeId> {
        let has_any = !avoided.is_empty();
        let turn = |node| self.absences.iter().position(|it| it.node == node);
        for shard in self.map.shards.iter().take_while(|_| has_any) {
            let replicas = shard.replicas.iter().map(|it| it.node);
            if replicas.clone().all(|node| avoided.contains_key(&node))
                && let Some(best) = replicas.min_by_key(|&node| (avoided[&node], turn(node), node))
            {
                avoided.remove(&best);
            }
        }
        avoided.into_keys().collect()
    }

    fn ranks_with(&self, news: &News) -> Ranks {
        let doubted = self.strikes.iter().filter(|(_, strikes)| **strikes >= DOUBTED_AFTER);
        let doubted = doubted.map(|(&node, _)| (node, Rank::Doubted));
        let absent = self.absences.iter().map(|it| (it.node, it.reason.rank()));
        let neighbours = self.absences.iter().flat_map(|it| &it.neighbours).map(|&node| (node, Rank::Neighbour));
        let told = self.advice.iter().chain(&news.ranks).map(|(&node, &rank)| (node, rank));
        worst_of(told.chain(doubted).chain(absent).chain(neighbours))
    }

    /// Names a shard whose replicas are all out or have failed.
    pub fn outage(&self) -> Option<Error> {
        let out = self.ranks.iter().filter(|(_, rank)| **rank >= Rank::Out).map(|(&node, _)| node);
        Assignment::new(&self.map, &Vec::from_iter(out)).err()
    }

    /// The replicas of all such shards.
    pub fn missed(&self) -> Vec<NodeId> {
        let is_out = |node: &NodeId| self.ranks.get(node) >= Some(&Rank::Out);
        let replicas = self.map.shards.iter().map(|shard| shard.replicas.iter().map(|it| it.node));
        let missed = BTreeSet::from_iter(replicas.filter(|nodes| nodes.clone().all(|it| is_out(&it))).flatten());
        missed.into_iter().collect()
    }

    pub fn note(&mut self, node: NodeId, reason: Reason, neighbours: Vec<NodeId>) {
        if reason.rank() == Rank::Failed {
            self.note_move(node);
        }
        self.absences.retain(|it| it.node != node);
        self.absences.push(Absence { node, reason, neighbours, was_seen_away: reason == Reason::Reported });
    }

    pub fn note_move(&mut self, node: NodeId) {
        *self.strikes.entry(node).or_default() += 1;
    }

    pub fn doubt(&mut self, node: NodeId) {
        self.advice.entry(node).or_insert(Rank::Doubted);
    }

    pub fn forgive(&mut self) {
        self.strikes.clear();
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        self.absences.iter().any(|it| it.node == node && it.reason.rank() == Rank::Failed)
    }

    fn strikes_of(&self, node: NodeId) -> usize {
        self.strikes.get(&node).copied().unwrap_or_default()
    }

    pub fn absent(&self) -> Vec<NodeId> {
        let may_return = |it: &&Absence| {
            !matches!(it.reason, Reason::BadFiles | Reason::Exhausted) && self.strikes_of(it.node) < GIVEN_UP_AFTER
        };
        self.absences.iter().filter(may_return).map(|it| it.node).collect()
    }

    pub fn neighbours(&self) -> Vec<NodeId> {
        self.ranks.iter().filter(|(_, rank)| **rank == Rank::Neighbour).map(|(&node, _)| node).collect()
    }

    /// Says whether the node is taken back. The running attempt goes on without it.
    pub fn probed(&mut self, node: NodeId, probe: Probe) -> bool {
        if probe.is_fit {
            // Only a process has died, and not its machine.
            self.absences.iter_mut().for_each(|it| it.neighbours.retain(|&other| other != node));
            self.advice.retain(|&other, rank| other != node || *rank != Rank::Neighbour);
        }
        let is_first = self.strikes_of(node) < DOUBTED_AFTER;
        let Some(absence) = self.absences.iter_mut().find(|it| it.node == node) else { return false };
        absence.was_seen_away |= !probe.is_fit;
        let was_away = match absence.reason {
            Reason::Reported | Reason::Unreachable => probe.has_restarted || absence.was_seen_away || is_first,
            Reason::Stopping | Reason::FailedAtWork => probe.has_restarted,
            Reason::BadFiles | Reason::Exhausted => false,
        };
        if probe.is_fit && was_away {
            self.absences.retain(|it| it.node != node);
            self.ranks.entry(node).and_modify(|rank| *rank = Rank::Doubted);
        }
        probe.is_fit && was_away
    }

    /// A node against which nothing spoke when the attempt began, and that has kept some node waiting since.
    pub fn new_suspect(&self, news: &News) -> Option<NodeId> {
        suspects(news).find(|node| !self.ranks.contains_key(node))
    }

    /// Whether the attempt needs a node that was out when it began, and still is.
    pub fn awaits_a_suspect(&self, news: &News) -> bool {
        suspects(news).any(|node| self.ranks.get(&node) >= Some(&Rank::Out) && !self.avoided.contains(&node))
    }

    /// Whether the attempt may use the node, and each of its shards has a better replica.
    pub fn has_better_than(&self, node: NodeId, news: &News) -> bool {
        if self.avoided.contains(&node) || self.strikes_of(node) >= GIVEN_UP_AFTER {
            return false;
        }
        let ranks = self.ranks_with(news);
        let mut shards = self.map.shards.iter().filter(|shard| shard.replicas.iter().any(|it| it.node == node));
        shards.all(|shard| shard.replicas.iter().any(|it| ranks.get(&it.node) < ranks.get(&node)))
    }

    fn exhausted(&self) -> usize {
        self.absences.iter().filter(|it| it.reason == Reason::Exhausted).count()
    }

    pub fn could_spare(&self, node: NodeId) -> bool {
        !self.avoided.contains(&node)
            && self.exhausted() < EXHAUSTED_NODES_SPARED
            && Assignment::new(&self.map, &[&self.avoided[..], &[node]].concat()).is_ok()
    }

    /// The node has had no room. Says whether the next attempt can do without it.
    pub fn spare(&mut self, node: NodeId, news: &News) -> bool {
        let is_new = !self.avoided.contains(&node) && self.ranks.get(&node) != Some(&Rank::Exhausted);
        self.note(node, Reason::Exhausted, Vec::new());
        self.choose(news);
        is_new && self.exhausted() <= EXHAUSTED_NODES_SPARED && self.avoided.contains(&node)
    }
}

fn suspects(news: &News) -> impl Iterator<Item = NodeId> {
    news.ranks.iter().filter(|(_, rank)| matches!(rank, Rank::Lossy | Rank::Out)).map(|(&node, _)| node)
}

/// Each node with the worst of its ranks.
pub fn worst_of(ranks: impl IntoIterator<Item = (NodeId, Rank)>) -> Ranks {
    let mut worst = Ranks::new();
    for (node, rank) in ranks {
        worst.entry(node).and_modify(|known| *known = rank.max(*known)).or_insert(rank);
    }
    worst
}
