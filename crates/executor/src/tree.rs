//! The shape of a stage's tree.
//!
//! A query crosses it twice for each stage and twice more for each exchange, so every level is waited for many times.

use model::{
    NodeId,
    plan::{Sink, Stage},
};

/// Where messages are large, no node handles more of them than this. It reaches 272 nodes in two hops, and 4,368 in three.
const NARROW_FAN_OUT: usize = 16;

/// Where they are small, this many nodes are reached in one hop, and up to its square in two.
static WIDE_FAN_OUT: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("FLAT").map_or(64, |it| it.parse().unwrap()));

/// With the wide fan-out, such orders take a link of 25 Mbit/s for 40 ms at most.
const LIGHT_ORDERS_BYTES: usize = 2 << 10;

/// Whether the stage's orders and reports are small. Those of a write or an ANALYZE carry statistics.
pub fn is_light(stage: &Stage, orders_bytes: usize) -> bool {
    *WIDE_FAN_OUT > 0
        && orders_bytes <= LIGHT_ORDERS_BYTES
        && stage.jobs.iter().all(|job| matches!(job.sink, Sink::Answer | Sink::Hold(_)))
}

/// The children of whoever holds `nodes` (which does not list the holder), each with the nodes below it. Their shares
/// differ by at most one node.
pub fn split(nodes: &[NodeId], is_light: bool) -> Vec<(NodeId, &[NodeId])> {
    let children = match nodes.len() {
        count if !is_light => count.min(NARROW_FAN_OUT),
        count if count <= *WIDE_FAN_OUT => count,
        count => count.isqrt().min(*WIDE_FAN_OUT),
    };
    let start = |child: usize| child * nodes.len() / children;
    (0..children).map(|child| (nodes[start(child)], &nodes[start(child) + 1..start(child + 1)])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn visit(nodes: &[NodeId], is_light: bool, seen: &mut Vec<NodeId>) -> usize {
        let depth_through = |(child, below)| {
            seen.push(child);
            1 + visit(below, is_light, seen)
        };
        split(nodes, is_light).into_iter().map(depth_through).max().unwrap_or(0)
    }

    #[test]
    fn every_node_is_reached_once_in_few_hops() {
        for (count, depths) in [(0, [0, 0]), (16, [1, 1]), (17, [2, 1]), (65, [2, 2]), (273, [3, 2]), (4000, [3, 2])] {
            for (is_light, depth) in [false, true].into_iter().zip(depths) {
                let (nodes, mut seen): (Vec<_>, _) = ((0..count).map(NodeId).collect(), Vec::new());
                assert_eq!(visit(&nodes, is_light, &mut seen), depth);
                assert_eq!(seen, nodes);
            }
        }
    }
}
