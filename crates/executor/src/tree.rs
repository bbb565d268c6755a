//! The shape of a stage's tree, in which no node talks to all the others.

use model::NodeId;

/// Reaches 16 nodes in one hop, 272 in two and 4,368 in three. Flatter trees gained little: see journal/174.
const FAN_OUT: usize = 16;

/// The children of whoever holds `nodes` (which does not list the holder), each with the nodes below it.
/// Their shares differ by at most one node.
pub fn split(nodes: &[NodeId]) -> Vec<(NodeId, &[NodeId])> {
    let children = FAN_OUT.min(nodes.len());
    let start = |child: usize| child * nodes.len() / children;
    (0..children).map(|child| (nodes[start(child)], &nodes[start(child) + 1..start(child + 1)])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn visit(nodes: &[NodeId], seen: &mut Vec<NodeId>) -> usize {
        let depth_through = |(child, below)| {
            seen.push(child);
            1 + visit(below, seen)
        };
        split(nodes).into_iter().map(depth_through).max().unwrap_or(0)
    }

    #[test]
    fn every_node_is_reached_once_in_few_hops() {
        for (count, depth) in [(0, 0), (1, 1), (16, 1), (17, 2), (272, 2), (1000, 3)] {
            let (nodes, mut seen): (Vec<_>, _) = ((0..count).map(NodeId).collect(), Vec::new());
            assert_eq!(visit(&nodes, &mut seen), depth);
            assert_eq!(seen, nodes);
        }
    }
}
