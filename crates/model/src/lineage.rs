use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The oldest joins give way to later ones, in a small cluster whose nodes are replaced again and again.
const KEPT_JOINS: usize = 32;

/// Some of the ids that a cluster has given, each with a random number that tells who got it. It tells apart two
/// clusters that have grown from copies of one directory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(Vec<(NodeId, u64)>);

impl Lineage {
    pub fn add(&mut self, node: NodeId, draw: u64) {
        self.0.push((node, draw));
        self.0.drain(..self.0.len().saturating_sub(KEPT_JOINS));
    }

    /// Whether it names a later join than any that `other` has.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        self.last() > other.last()
    }

    /// The first id that the two have given to different nodes.
    pub fn parts_from(&self, other: &Self) -> Option<NodeId> {
        let differs = |(node, draw): &&(NodeId, u64)| other.0.iter().any(|it| it.0 == *node && it.1 != *draw);
        self.0.iter().find(differs).map(|(node, _)| *node)
    }

    pub fn last(&self) -> Option<NodeId> {
        self.0.last().map(|(node, _)| *node)
    }
}
