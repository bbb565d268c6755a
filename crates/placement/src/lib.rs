//! Where shards and catalog votes should be: pure functions from the old layout to the new.
//!
//! It must never know SQL, and does no I/O. Every node that asks the same question gets the same answer.

mod groups;
mod layout;
mod machines;
mod ring;
#[cfg(test)]
mod tests;
mod voters;

pub use groups::replica_groups;
use layout::Layout;
use model::{NodeId, Replica, Shard, ShardId, ShardMap};
pub use ring::spread_groups;
pub use voters::{MAX_VOTERS, choose_standbys, choose_voters};

/// Two replicas may be lost, and a write needs only two to go on.
pub const REPLICAS: usize = 3;

/// Fewer would leave a failed node's reads to too few others. More would cut loads into smaller files.
pub const SHARDS_PER_NODE: usize = 4;

/// From so many nodes on, each row has a copy on a node without a vote. A single such node would hold twice its share.
pub const LEAST_NODES_TO_OUTLIVE_VOTERS: usize = MAX_VOTERS + 2;

/// A node shares shards with about so many neighbours. Fewer domains are zones and not machines: a group that follows
/// their borders keeps its traffic inside them, and each shard needs its replicas in different ones.
const LEAST_MACHINES: usize = REPLICAS * SHARDS_PER_NODE;

/// A segment is cut into all its pieces at once, and they share one buffer. Further growth splits the pieces again.
const MOST_PIECES: usize = 32;

/// A node that may be given replicas.
#[derive(Clone, Copy, Debug)]
pub struct EligibleNode<'a> {
    pub id: NodeId,
    pub domain: &'a str,
}

/// A shard whose replicas should change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub shard: ShardId,
    /// Where its replicas should be, the one that queries read first.
    pub to: Vec<NodeId>,
}

/// The map for a cluster with no data: equal shards, numbered from `first_id`, and as many first replicas on every
/// node.
pub fn lay_out(nodes: &[EligibleNode], first_id: ShardId, generation: u64) -> ShardMap {
    lay_out_around(nodes, &[], first_id, generation)
}

/// As `lay_out`, with a replica of each shard beyond the `voters`, as `rebalance_around` would leave it.
pub fn lay_out_around(nodes: &[EligibleNode], voters: &[NodeId], first_id: ShardId, generation: u64) -> ShardMap {
    let count = nodes.len() * SHARDS_PER_NODE;
    let mut layout = Layout::new(nodes, &[]);
    for position in 0..count {
        layout.push(2, vec![position % nodes.len()]);
    }
    layout.fill();
    layout.balance_replicas();
    layout.balance_first_replicas();
    layout.set_voters(voters);
    layout.keep_one_beyond_voters();
    layout.balance_first_replicas();
    let shard = |(position, holders): (usize, Vec<NodeId>)| Shard {
        id: ShardId(first_id.0 + position as u32),
        start: ((position as u128) << 64).div_ceil(count as u128) as u64,
        replicas: holders.into_iter().map(|node| Replica { node, generation }).collect(),
    };
    ShardMap { shards: layout.holders().enumerate().map(shard).collect() }
}

/// Whether these nodes share machines, and those can be even without a split.
///
/// A machine's nodes share its cores, so one with a shard more or less does no harm. And a split rewrites all data.
pub fn machines_need_no_split(map: &ShardMap, nodes: &[EligibleNode]) -> bool {
    let mut sizes = Vec::from_iter(ring::by_domain(nodes).into_values().map(|own| own.len()));
    sizes.sort_unstable();
    let shards = map.shards.len();
    // With fewer shards than this, a node that has its `SHARDS_PER_NODE` is over a fifth above the average.
    let is_enough = shards * 6 >= nodes.len() * SHARDS_PER_NODE * 5;
    let are_equal = cuts(map, 0).is_empty();
    // The median machine counts, since one that is being added or drained has any number of nodes.
    sizes.len() >= LEAST_MACHINES && is_enough && are_equal && is_even(shards * sizes[sizes.len() / 2], nodes.len())
}

/// Whether the whole numbers on both sides of this quotient are within a fifth of it.
fn is_even(shards: usize, nodes: usize) -> bool {
    shards.div_ceil(nodes) * nodes * 5 <= shards * 6 && shards / nodes * nodes * 5 >= shards * 4
}

/// Where to cut each shard, if there are too few to share out evenly.
///
/// All are cut into as many equal pieces, since reads can only be handed on between equal shards: the fewest pieces
/// that give each node its `SHARDS_PER_NODE`, and none more than a fifth above or below the average. A shard that was left out of
/// an earlier split is cut into as many more, even if the others need no cuts.
pub fn cuts(map: &ShardMap, nodes: usize) -> Vec<(ShardId, Vec<u64>)> {
    let narrowest = widths(map).map(|(_, width)| width).min().unwrap_or(1);
    let multiple = |width: u128| ((width + narrowest / 2) / narrowest) as usize;
    let count: usize = widths(map).map(|(_, width)| multiple(width)).sum();
    let is_enough = |shards: usize| shards >= nodes * SHARDS_PER_NODE && is_even(shards, nodes);
    // A split rewrites all data, so some nodes make do with a shard less if that is even enough.
    let pieces = match nodes == 0 || count > nodes * (SHARDS_PER_NODE - 1) && is_even(count, nodes) {
        true => 1,
        false => (2..MOST_PIECES).find(|pieces| is_enough(pieces * count)).unwrap_or(MOST_PIECES),
    };
    let cut = |(shard, width): (&Shard, u128)| {
        // What is too much for one split is divided evenly, so that the next gives equal shards.
        let all = pieces * multiple(width);
        let pieces = (2..=all.min(MOST_PIECES)).rfind(|&some| all.is_multiple_of(some)).unwrap_or(1) as u128;
        (shard.id, Vec::from_iter((1..pieces).map(|piece| shard.start + (width * piece / pieces) as u64)))
    };
    widths(map).map(cut).filter(|(_, at)| !at.is_empty()).collect()
}

fn widths(map: &ShardMap) -> impl Iterator<Item = (&Shard, u128)> {
    let ends = map.shards.iter().skip(1).map(|next| u128::from(next.start)).chain([1 << 64]);
    map.shards.iter().zip(ends).map(|(shard, end)| (shard, end - u128::from(shard.start)))
}

/// The moves that take all replicas off other nodes than `nodes`, and give every shard its replicas across domains and
/// every node its share, while copying as little as they can.
pub fn rebalance(map: &ShardMap, nodes: &[EligibleNode]) -> Vec<Move> {
    rebalance_around(map, nodes, &[], &[])
}

/// As `rebalance`. The nodes that are `full` keep their replicas, and get more only if no other node could take them.
///
/// If there are enough nodes, each shard gets a replica beyond the `voters`. So the loss of all voters, from
/// which the catalog can be recovered, loses no shard.
pub fn rebalance_around(map: &ShardMap, nodes: &[EligibleNode], full: &[NodeId], voters: &[NodeId]) -> Vec<Move> {
    if nodes.is_empty() {
        return Vec::new();
    }
    let mut layout = Layout::new(nodes, full);
    for (shard, width) in widths(map) {
        let share = (width >> 32).max(2) as u64;
        let kept = shard.replicas.iter().filter_map(|replica| nodes.iter().position(|node| node.id == replica.node));
        layout.push(share, kept.collect());
    }
    layout.set_voters(voters);
    layout.heed_machines(map);
    layout.trim();
    layout.fill();
    layout.balance_replicas();
    layout.keep_one_beyond_voters();
    layout.balance_first_replicas();
    let unchanged = |shard: &Shard, to: &[NodeId]| shard.replicas.iter().map(|replica| &replica.node).eq(to);
    let moves = map.shards.iter().zip(layout.holders()).filter(|(shard, to)| !unchanged(shard, to));
    moves.map(|(shard, to)| Move { shard: shard.id, to }).collect()
}
