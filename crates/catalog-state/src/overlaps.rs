use model::{RowIds, TableId};

use crate::Segment;

/// Finds those of many segments that overlap another, without looking at each.
///
/// It is a binary tree of bounding boxes. Node `n` has the children `2n` and `2n + 1`, and the second half are the leaves.
pub struct Overlaps(Vec<Bounds>);

/// Of some segments. Each pair is the least and the greatest.
#[derive(Clone, Copy)]
struct Bounds {
    tables: (TableId, TableId),
    hashes: (u64, u64),
    ids: RowIds,
    least_position: usize,
}

impl Overlaps {
    pub fn new<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> Self {
        let leaf = |(least_position, it): (usize, &Segment)| {
            (it.shard, Bounds { tables: (it.table, it.table), hashes: it.key_hashes(), ids: it.ids, least_position })
        };
        let mut leaves: Vec<_> = segments.into_iter().enumerate().map(leaf).collect();
        leaves.sort_by_key(|(shard, leaf)| (leaf.tables.0, *shard, leaf.ids.first));
        let mut nodes: Vec<_> = leaves.iter().chain(&leaves).map(|(_, leaf)| *leaf).collect();
        for node in (1..leaves.len()).rev() {
            nodes[node] = nodes[2 * node].with(nodes[2 * node + 1]);
        }
        Self(nodes)
    }

    /// The positions below `end` of those for which `Segment::overlaps` holds, in no particular order.
    pub fn among_first(&self, end: usize, other: &Segment) -> impl Iterator<Item = usize> {
        let mut unvisited = Vec::from_iter((!self.0.is_empty()).then_some(1));
        std::iter::from_fn(move || {
            loop {
                let node = unvisited.pop()?;
                let bounds = &self.0[node];
                if bounds.least_position < end && bounds.meet(other) {
                    if 2 * node >= self.0.len() {
                        return Some(bounds.least_position);
                    }
                    unvisited.extend([2 * node + 1, 2 * node]);
                }
            }
        })
    }
}

impl Bounds {
    fn with(self, other: Self) -> Self {
        Self {
            tables: (self.tables.0.min(other.tables.0), self.tables.1.max(other.tables.1)),
            hashes: (self.hashes.0.min(other.hashes.0), self.hashes.1.max(other.hashes.1)),
            ids: self.ids.with(other.ids),
            least_position: self.least_position.min(other.least_position),
        }
    }

    fn meet(&self, other: &Segment) -> bool {
        let (low, high) = other.key_hashes();
        let share_hashes = self.hashes.0 <= high && low <= self.hashes.1;
        (self.tables.0..=self.tables.1).contains(&other.table) && share_hashes && self.ids.overlaps(other.ids)
    }
}
