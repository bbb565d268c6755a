use std::collections::BTreeSet;

use model::NodeId;

use crate::EligibleNode;

/// With five, a voter can restart while another is down, although a restarted voter needs three others to vouch for it.
pub const MAX_VOTERS: usize = 5;

/// One may be down or behind when the voters are lost. Each is sent all of Raft's log.
const STANDBYS: usize = 2;

/// The voters among `nodes`: as evenly over domains as can be, and otherwise those that vote already.
pub fn choose_voters(nodes: &[EligibleNode], current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    spread_over_domains(nodes, current, MAX_VOTERS)
}

/// Those of the nodes without a vote that keep a copy of the catalog.
pub fn choose_standbys(nodes: &[EligibleNode]) -> BTreeSet<NodeId> {
    spread_over_domains(nodes, &BTreeSet::new(), STANDBYS)
}

fn spread_over_domains(nodes: &[EligibleNode], current: &BTreeSet<NodeId>, count: usize) -> BTreeSet<NodeId> {
    let mut chosen: Vec<&EligibleNode> = Vec::new();
    while chosen.len() < count {
        let crowding = |node: &EligibleNode| chosen.iter().filter(|voter| voter.domain == node.domain).count();
        let others = nodes.iter().filter(|node| chosen.iter().all(|voter| voter.id != node.id));
        match others.min_by_key(|node| (crowding(node), !current.contains(&node.id), node.id)) {
            Some(node) => chosen.push(node),
            None => break,
        }
    }
    chosen.iter().map(|node| node.id).collect()
}
