//! Which replica rewrites a shard's segments, and which of them it may rewrite, while nodes are down or full.

use catalog::{MemberState, Pin, Segment, Snapshot};
use health::Verdict;
use model::{NodeId, Replica, Shard};
use placement::REPLICAS;

/// The nodes that cannot do their part. It is a few seconds old, so two replicas may take on one shard. The second's commit
/// then fails.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Absent {
    down: Vec<NodeId>,
    full: Vec<NodeId>,
    /// They take new files, but would first have to fetch those that they rewrite.
    behind: Vec<NodeId>,
    /// How many fewer than `REPLICAS` copies a new segment can get, on replicas and stand-ins together.
    missing_copies: usize,
}

impl Absent {
    pub fn of(pin: &Pin) -> Self {
        let (members, down) = (pin.snapshot().members(), pin.down().to_vec());
        let full = members.iter().filter(|member| member.is_full).map(|member| member.id).collect();
        let is_behind = |node: &NodeId| matches!(pin.verdict(*node), Some(Verdict::Behind | Verdict::Starting));
        let takers =
            members.iter().filter(|it| it.state == MemberState::Active && !it.is_full && !down.contains(&it.id));
        let missing_copies = REPLICAS.saturating_sub(takers.count());
        Self { behind: pin.slow().iter().copied().filter(is_behind).collect(), missing_copies, down, full }
    }

    /// Whether this can change while the catalog does not.
    pub fn may_pass(&self) -> bool {
        !self.down.is_empty() || !self.behind.is_empty()
    }

    pub fn takes_files(&self, node: NodeId) -> bool {
        !self.down.contains(&node) && !self.full.contains(&node)
    }

    /// The first replica that can do it, which is the one that queries read. A shard that is being copied or cut has none,
    /// or that work would have to be done again.
    pub fn rewriter(&self, snapshot: &Snapshot, shard: &Shard) -> Option<NodeId> {
        let takes_files = |it: &Replica| self.takes_files(it.node);
        let is_still = !snapshot.incoming(shard.id).iter().any(takes_files) && snapshot.cuts(shard.id).is_empty();
        let first = shard.replicas.iter().find(|it| takes_files(it) && !self.behind.contains(&it.node));
        first.map(|replica| replica.node).filter(|_| is_still)
    }

    /// A segment stays as it is if its rewrite would have fewer copies. So does one that a replica has which is down: the
    /// rewrite would go to a stand-in, perhaps in a failure domain that has it already, and the replica would fetch it anew.
    pub fn freezes(&self, shard: &Shard, segment: &Segment) -> bool {
        copies(segment) + self.missing_copies > REPLICAS
            || shard.replicas.iter().any(|it| self.down.contains(&it.node) && segment.holders.contains(it))
    }
}

/// Without those beyond what any segment needs.
pub(crate) fn copies(segment: &Segment) -> usize {
    segment.holders.len().min(REPLICAS)
}
