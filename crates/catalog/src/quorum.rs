//! How many copies a segment needs. The state machine enforces these rules, and nodes use them to foresee its answer.

use itertools::Itertools;
use model::{NodeId, Replica};
use placement::REPLICAS;

use crate::{Member, MemberState, Segment};

/// Whether a new segment may be committed with these holders. That takes a majority of the complete replicas, or else
/// three copies with the stand-ins', in as many failure domains as the replicas have.
pub fn is_met<'a>(
    replicas: &[Replica],
    stand_ins: &[Replica],
    holders: &[Replica],
    domain: impl Fn(NodeId) -> Option<&'a str>,
) -> bool {
    let domains = |some: &[Replica]| some.iter().filter_map(|replica| domain(replica.node)).unique().count();
    let holding = |some: &[Replica]| some.iter().copied().filter(|replica| holders.contains(replica)).collect_vec();
    let complete = holding(replicas);
    // During a move there are more replicas, and two holders could be the old and the new one on the same machine.
    let is_exposed = replicas.len() > REPLICAS && domains(&complete) == 1 && domains(replicas) >= REPLICAS;
    if complete.len() > replicas.len().min(REPLICAS) / 2 && !is_exposed {
        return true;
    }
    let all = [complete, holding(stand_ins)].concat();
    all.len() >= REPLICAS && domains(&all) >= domains(replicas).min(REPLICAS)
}

/// How many copies must stay when one is given up. A lost node may return, so it is no reason to make do with fewer.
pub fn wanted_copies<'a>(members: impl IntoIterator<Item = &'a Member>) -> usize {
    let counts = |member: &&Member| matches!(member.state, MemberState::Active | MemberState::Lost);
    members.into_iter().filter(counts).take(REPLICAS).count()
}

impl Segment {
    /// Whether `leaving`, a stand-in or an incoming replica, must be kept for this segment's sake.
    ///
    /// If no node is known to have a sound file, any may have what is left of one, or get it back. Only a drain gives that up.
    pub fn needs(&self, leaving: Replica, is_draining: bool, staying: &[Replica], wanted: usize) -> bool {
        if self.holders.is_empty() {
            return !is_draining;
        }
        self.holders.contains(&leaving) && staying.iter().filter(|other| self.holders.contains(other)).count() < wanted
    }
}
