//! The shape of a stage's tree, in which no node talks to all the others, and the channels along its edges.

use std::ops::Range;

use bytes::Bytes;
use catalog::Class;
use model::{Error, NodeId, Result};
use serde::de::DeserializeOwned;
use transport::{Receiver, Sender, Service};

use crate::{ExecutorState, message::Down, roaming::move_to};

/// The root has this many children, or more if that reaches all nodes in two hops. Flatter trees gained little: see journal/174.
const ROOT_FAN_OUT: usize = 16;

/// Reaches 1,056 nodes in two hops. Each further hop would carry the piggybacked rows once more.
const MOST_FAN_OUT: usize = 32;

/// A larger message could take milliseconds to decode and merge, which the I/O thread cannot spare.
const QUICK_MESSAGE_BYTES: usize = 64 << 10;

/// The nodes below one node, which have been told to start.
pub struct Subtree {
    /// This node, then each child followed by the nodes below it.
    pub nodes: Vec<NodeId>,
    /// Each child's channel, and its part of `nodes`.
    pub children: Vec<(Sender, Receiver, Range<usize>)>,
    pub sent_bytes: u64,
    pub is_root: bool,
}

impl Subtree {
    pub async fn start(
        node: &ExecutorState,
        packed: &Bytes,
        class: Class,
        below: &[NodeId],
        is_root: bool,
    ) -> Result<Self> {
        let (mut children, mut sent_bytes, mut first) = (Vec::new(), 0, 1);
        for (child, below) in split(below, is_root) {
            let (mut sender, receiver) = node.transport.open(child, Service::Query).split();
            let start = model::encode(&Down::Start { orders: packed.clone(), class, below: below.to_vec() });
            sent_bytes += start.len() as u64;
            sender.send(start).await.map_err(|error| blame(child, error))?;
            children.push((sender, receiver, first..first + 1 + below.len()));
            first += 1 + below.len();
        }
        Ok(Self { nodes: [&[node.catalog.me()], below].concat(), children, sent_bytes, is_root })
    }
}

/// For a node that is not the root, and so may be on the I/O thread.
pub async fn decode<T: DeserializeOwned>(node: &ExecutorState, message: &[u8]) -> Result<T> {
    if message.len() > QUICK_MESSAGE_BYTES {
        move_to(&node.control).await;
    }
    model::decode(message)
}

pub fn blame(child: NodeId, error: Error) -> Error {
    if error.culprit.is_some() { error } else { error.blaming(child) }
}

/// The hops from the root to the farthest of these nodes.
pub fn depth(mut below: &[NodeId]) -> u8 {
    let mut hops = 0;
    // The last share is a largest one.
    while let Some((_, further)) = split(below, hops == 0).pop() {
        (hops, below) = (hops + 1, further);
    }
    hops
}

/// The children of whoever holds `nodes` (which does not list the holder), each with the nodes below it.
/// Their shares differ by at most one node.
fn split(nodes: &[NodeId], is_root: bool) -> Vec<(NodeId, &[NodeId])> {
    let fan_out = if is_root { (nodes.len().isqrt() + 1).clamp(ROOT_FAN_OUT, MOST_FAN_OUT) } else { MOST_FAN_OUT };
    let children = fan_out.min(nodes.len());
    let start = |child: usize| child * nodes.len() / children;
    (0..children).map(|child| (nodes[start(child)], &nodes[start(child) + 1..start(child + 1)])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn visit(nodes: &[NodeId], seen: &mut Vec<NodeId>) -> u8 {
        let children = split(nodes, seen.is_empty());
        let depth_through = |(child, below)| {
            seen.push(child);
            1 + visit(below, seen)
        };
        children.into_iter().map(depth_through).max().unwrap_or(0)
    }

    #[test]
    fn every_node_is_reached_once_in_few_hops() {
        for (count, hops) in [(0, 0), (1, 1), (16, 1), (17, 2), (399, 2), (1056, 2), (1057, 3)] {
            let (nodes, mut seen): (Vec<_>, _) = ((0..count).map(NodeId).collect(), Vec::new());
            assert_eq!((visit(&nodes, &mut seen), depth(&nodes)), (hops, hops));
            assert_eq!(seen, nodes);
        }
    }
}
