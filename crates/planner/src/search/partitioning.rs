//! Where the rows of a result are, and which operators can run on them there.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Column, NodeId,
    logical::JoinKind,
    plan::{JoinKey, Side},
};

#[derive(Clone, Debug, PartialEq)]
pub struct Partitioning {
    pub place: Place,
    /// The columns that tell a row's node. With none, the rows are scattered.
    pub key: Vec<KeyColumn>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Place {
    /// Every node that runs it gets all of the rows.
    Anywhere,
    /// Among these owners of shards; by the shard map, if there is a key. Another node would get no rows, and so
    /// may run it too.
    Owners(Arc<[NodeId]>),
    /// On these nodes, which alone may run it; by equal ranges of the hash, if there is a key.
    Exactly(Arc<[NodeId]>),
}

impl Place {
    pub fn nodes(&self) -> &[NodeId] {
        match self {
            Self::Anywhere => &[],
            Self::Owners(nodes) | Self::Exactly(nodes) => nodes,
        }
    }
}

/// A column that hashes as one part of the key. After a join, several may stand for the same part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeyColumn {
    pub part: usize,
    pub column: Column,
    /// Its NULLs are not where they hash to: an outer join has made them, or a shuffle has let them stay.
    pub padded: bool,
}

impl Partitioning {
    pub const REPLICATED: Self = Self { place: Place::Anywhere, key: vec![] };

    pub fn single(node: NodeId) -> Self {
        Self::hashed(Place::Exactly([node].into()), &[])
    }

    pub fn hashed(place: Place, key: &[Column]) -> Self {
        let key = key.iter().enumerate().map(|(part, &column)| KeyColumn { part, column, padded: false });
        Self { place, key: key.collect() }
    }

    pub fn nodes(&self) -> &[NodeId] {
        self.place.nodes()
    }

    pub fn is_replicated(&self) -> bool {
        self.place == Place::Anywhere
    }

    /// The node that has all of the rows, if no other has any.
    pub fn only_node(&self) -> Option<NodeId> {
        self.nodes().iter().copied().exactly_one().ok()
    }

    pub fn parts(&self) -> usize {
        self.key.iter().map(|it| it.part + 1).max().unwrap_or(0)
    }

    /// The same rows, with each column of the key giving way to those that `successors` names. A key that loses a
    /// whole part tells nothing any more.
    pub fn map<I: IntoIterator<Item = Column>>(&self, successors: impl Fn(Column) -> I) -> Self {
        let follow = |&it: &KeyColumn| successors(it.column).into_iter().map(move |column| KeyColumn { column, ..it });
        let mut key = self.key.iter().flat_map(follow).collect_vec();
        if !(0..self.parts()).all(|part| key.iter().any(|it| it.part == part)) {
            key.clear();
        }
        key.sort_by_key(|it| (it.part, it.column.id, it.padded));
        key.dedup_by_key(|it| (it.part, it.column));
        Self { place: self.place.clone(), key }
    }

    /// Whether rows that agree in `columns`, NULLs included, are on one node by virtue of the key.
    pub fn groups_by(&self, columns: &[Column]) -> bool {
        let tells = |part| self.key.iter().any(|it| it.part == part && !it.padded && columns.contains(&it.column));
        !self.key.is_empty() && (0..self.parts()).all(tells)
    }

    /// Tells of a join's key whether a row on this `side` that can match by it is where that part hashes to.
    fn follows(&self, part: usize, side: Side) -> impl Fn(&JoinKey) -> bool {
        model::interrupt::poll();
        let columns = self.key.iter().filter(|it| it.part == part).collect_vec();
        move |key| columns.iter().any(|it| it.column == column_of(key, side) && !(it.padded && key.nulls_match))
    }

    /// The columns to shuffle the other side by, so that its rows meet their matches on this `side`.
    pub fn meeting_key(&self, keys: &[JoinKey], side: Side) -> Option<Vec<Column>> {
        Some(self.meeting_keys(keys, side)?.iter().map(|key| column_of(key, opposite(side))).collect())
    }

    /// For each part of the key, the one of a join's `keys` that it follows.
    pub fn meeting_keys(&self, keys: &[JoinKey], side: Side) -> Option<Vec<JoinKey>> {
        let followed = |part| keys.iter().copied().find(self.follows(part, side));
        (0..self.parts()).map(followed).collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty())
    }

    /// The partitioning of a join that moves nothing, if that gives the right rows.
    pub fn joined(kind: JoinKind, keys: &[JoinKey], left: &Self, right: &Self) -> Option<Self> {
        let pads = matches!(kind, JoinKind::Left | JoinKind::Full);
        match (&left.place, &right.place) {
            (Place::Anywhere, Place::Anywhere) => return Some(Self::REPLICATED),
            // A replicated side whose unmatched rows count would deliver them once for each node.
            (_, Place::Anywhere) if may_replicate(kind, Side::Right) => return Some(left.with_partners(keys, pads)),
            (Place::Anywhere, _) if may_replicate(kind, Side::Left) => return Some(right.with_partners(keys, pads)),
            _ => {}
        }
        if let Some(place) = colocated(kind, keys, left, right) {
            let pad = |side: &Self, padded: bool| {
                side.key.iter().map(|&it| KeyColumn { padded: it.padded || padded, ..it }).collect_vec()
            };
            return Some(Self { place, key: [pad(left, kind == JoinKind::Full), pad(right, pads)].concat() });
        }
        let sides = [left, right].into_iter().filter(|side| !side.is_replicated());
        sides.map(Self::only_node).all_equal_value().ok()?.map(Self::single)
    }

    /// Adds the columns that a join makes equal to those of the key.
    fn with_partners(&self, keys: &[JoinKey], pads: bool) -> Self {
        let mut key = self.key.clone();
        for (&it, pair) in self.key.iter().cartesian_product(keys) {
            let partner = [(pair.left, pair.right), (pair.right, pair.left)].into_iter().find(|own| own.0 == it.column);
            key.extend(partner.map(|(_, column)| KeyColumn { column, padded: it.padded || pads, ..it }));
        }
        Self { place: self.place.clone(), key }
    }
}

fn colocated(kind: JoinKind, keys: &[JoinKey], left: &Partitioning, right: &Partitioning) -> Option<Place> {
    let paired = |part| {
        let (left, right) = (left.follows(part, Side::Left), right.follows(part, Side::Right));
        keys.iter().any(|key| left(key) && right(key))
    };
    if left.key.is_empty() || left.parts() != right.parts() || !(0..left.parts()).all(paired) {
        return None;
    }
    let (a, b) = match (&left.place, &right.place) {
        (a, b) if a == b => return Some(a.clone()),
        (Place::Owners(a), Place::Owners(b)) => (a, b),
        _ => return None,
    };
    Some(Place::Owners(match kind {
        JoinKind::Inner | JoinKind::Semi => {
            let both: Arc<[_]> = a.iter().copied().filter(|node| b.binary_search(node).is_ok()).collect();
            // An empty result still needs a node to say so.
            if both.is_empty() { [a[0]].into() } else { both }
        }
        JoinKind::Full => a.iter().merge(b.iter()).dedup().copied().collect(),
        JoinKind::Left | JoinKind::Anti | JoinKind::Mark(_) => a.clone(),
    }))
}

/// Whether each node may be given all of this side while the other is partitioned.
pub fn may_replicate(kind: JoinKind, side: Side) -> bool {
    kind == JoinKind::Inner || (side == Side::Right && kind != JoinKind::Full)
}

/// Whether the rows of this side that match nothing can be dropped before the join.
pub fn may_reduce(kind: JoinKind, side: Side) -> bool {
    may_replicate(kind, side) || kind == JoinKind::Semi
}

pub fn column_of(key: &JoinKey, side: Side) -> Column {
    match side {
        Side::Left => key.left,
        Side::Right => key.right,
    }
}

pub fn opposite(side: Side) -> Side {
    match side {
        Side::Left => Side::Right,
        Side::Right => Side::Left,
    }
}
