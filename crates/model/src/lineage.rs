use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The oldest joins give way to later ones, in a small cluster whose nodes are replaced again and again.
const KEPT_JOINS: usize = 32;

/// No node has this id. It marks the recoveries, which come before all joins and are never forgotten.
const RECOVERY: NodeId = NodeId(0);

/// Some of the ids that a cluster has given, each with a random number that tells who got it. It tells apart two
/// clusters that have grown from copies of one directory, and a recovered catalog from the one that was lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(Vec<(NodeId, u64)>);

impl Lineage {
    pub fn add(&mut self, node: NodeId, draw: u64) {
        self.0.push((node, draw));
        let first = self.recoveries().len();
        self.0.drain(first..self.0.len().saturating_sub(KEPT_JOINS).max(first));
    }

    pub fn add_recovery(&mut self, draw: u64) {
        self.0.insert(self.recoveries().len(), (RECOVERY, draw));
    }

    /// Whether its catalog was recovered from a copy of the other's, once or more often.
    pub fn is_recovery_of(&self, other: &Self) -> bool {
        self.recoveries().strip_prefix(other.recoveries()).is_some_and(|later| !later.is_empty())
    }

    fn recoveries(&self) -> &[(NodeId, u64)] {
        &self.0[..self.0.iter().take_while(|(node, _)| *node == RECOVERY).count()]
    }

    /// Whether it names a later join than any that `other` has.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        self.last() > other.last()
    }

    /// The first id that the two have given to different nodes. If a recovery has parted them, that is before all ids.
    pub fn parts_from(&self, other: &Self) -> Option<NodeId> {
        if self.recoveries() != other.recoveries() {
            return Some(RECOVERY);
        }
        let differs = |(node, draw): &&(NodeId, u64)| other.0.iter().any(|it| it.0 == *node && it.1 != *draw);
        self.0[self.recoveries().len()..].iter().find(differs).map(|(node, _)| *node)
    }

    pub fn last(&self) -> Option<NodeId> {
        self.0.last().map(|(node, _)| *node)
    }
}
