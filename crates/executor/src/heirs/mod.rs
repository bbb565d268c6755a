//! Which replicas take the shards of nodes that are avoided, and of machines that are full. Nothing here does I/O.
//!
//! A node that gets a shard in place of its usual owner is that shard's *heir*.

mod of_avoided;
mod of_full;
#[cfg(test)]
mod tests;

use hashbrown::HashMap;
use model::{Assignment, NodeId};
pub(crate) use of_avoided::spread;
pub(crate) use of_full::{Grain, relieve};

/// An assignment that is being changed.
struct Draft {
    owners: Vec<NodeId>,
    /// The positions of each node's shards.
    owned: HashMap<NodeId, Vec<usize>>,
}

impl Draft {
    fn of(assignment: &Assignment) -> Self {
        let owners = Vec::from_iter(assignment.shards().iter().map(|it| it.1));
        let mut owned = HashMap::<_, Vec<_>>::with_capacity(assignment.owners().len());
        owners.iter().enumerate().for_each(|(shard, &owner)| owned.entry(owner).or_default().push(shard));
        Self { owners, owned }
    }

    fn shards_of(&self, node: NodeId) -> &[usize] {
        self.owned.get(&node).map_or(&[], Vec::as_slice)
    }

    fn count(&self, node: NodeId) -> usize {
        self.shards_of(node).len()
    }

    fn take_away(&mut self, shard: usize) {
        self.owned.entry(self.owners[shard]).or_default().retain(|&other| other != shard);
    }

    fn give(&mut self, shard: usize, heir: NodeId) {
        self.take_away(shard);
        self.owners[shard] = heir;
        self.owned.entry(heir).or_default().push(shard);
    }
}
