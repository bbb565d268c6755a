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
    /// While none of those that stay has the file, every replica must, even one that is not listed for it. It may have what
    /// is left of the file, and a disk that says that a file does not exist can be wrong for a while.
    pub fn needs(&self, leaving: Replica, staying: &[Replica], wanted: usize) -> bool {
        let copies = self.copies_on(staying);
        copies == 0 || self.holders.contains(&leaving) && copies < wanted
    }

    pub fn copies_on(&self, replicas: &[Replica]) -> usize {
        replicas.iter().filter(|replica| self.holders.contains(replica)).count()
    }
}
