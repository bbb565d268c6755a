use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use model::{FullName, NodeId, SegmentKind, Shard, ShardCopy, ShardId, Table, TableId, Version, View};
use serde::{Deserialize, Serialize};

use crate::{Member, Segment, User};

/// All that every node knows, which is everything but manifests, at every version from the horizon on.
///
/// Nothing is changed in place: a change is an entry under a later version. So the feed is just the entries after a
/// node's version, and a move costs the other nodes one entry, not a shard map.
///
/// Only statistics have no history. They are large and decide no answer, so every version sees the newest.
#[derive(Debug, Default)]
pub struct Records {
    entries: BTreeMap<(Key, Version), Option<Record>>,
    /// The entries are complete from `horizon` through `version`.
    pub version: Version,
    pub horizon: Version,
    /// No entry about nodes and shards is later. They are nearly all of the entries, and a write changes none of them.
    cluster_changed: Version,
}

impl PartialEq for Records {
    fn eq(&self, other: &Self) -> bool {
        (&self.entries, self.version, self.horizon) == (&other.entries, other.version, other.horizon)
    }
}

/// From this version on, the key has this record, or none.
pub type Entry = ((Key, Version), Option<Record>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Layout,
    Voters,
    Member(NodeId),
    Shard(ShardId),
    User(String),
    Table(TableId),
    Size(TableId),
    Statistics(TableId),
    View(FullName),
    /// All but `public`.
    Schema(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Layout(Layout),
    Voters(Vec<NodeId>),
    Member(Member),
    Shard(Placed),
    User(Arc<User>),
    Table(Arc<Table>),
    Size(Size),
    Statistics(Bytes),
    View(Arc<View>),
    Schema,
}

/// Until the first write there are no shard records: the map follows from this and the active members. Sending a new
/// map to everybody after each join would cost the cube of the cluster's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub first_shard: ShardId,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placed {
    pub shard: Shard,
    /// The highest key hash in the shard.
    pub last: u64,
    pub incoming: Vec<ShardCopy>,
    /// Where it will be split, in order.
    pub cuts: Vec<u64>,
}

impl Placed {
    pub fn all_copies(&self) -> impl Iterator<Item = &ShardCopy> {
        self.shard.copies.iter().chain(&self.incoming)
    }
}

/// Sums over a table's segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    /// Those that are deleted too, until a compaction drops them.
    pub stored_rows: u64,
    pub deleted_rows: u64,
    pub segments: u64,
    pub bytes: u64,
    /// The last version in which a client added or deleted rows. Compactions and splits do not count.
    pub written: Version,
}

impl Size {
    /// Counts a segment in, or with a `sign` of -1, out.
    pub fn count(&mut self, segment: &Segment, sign: i64) {
        let rows = if segment.kind == SegmentKind::Deletions { &mut self.deleted_rows } else { &mut self.stored_rows };
        for (sum, part) in [(rows, segment.rows), (&mut self.segments, 1), (&mut self.bytes, segment.bytes)] {
            *sum = sum.saturating_add_signed(sign * part as i64);
        }
    }
}

impl Key {
    const FIRST_NOT_OF_CLUSTER: Self = Self::User(String::new());

    /// Whether it is about nodes and shards, as opposed to tables and views.
    pub fn is_of_cluster(&self) -> bool {
        *self < Self::FIRST_NOT_OF_CLUSTER
    }

    fn has_history(&self) -> bool {
        !matches!(self, Self::Statistics(_))
    }
}

impl Records {
    pub fn extend(&mut self, entries: impl IntoIterator<Item = Entry>) {
        entries.into_iter().for_each(|entry| self.insert(entry));
    }

    fn insert(&mut self, ((key, version), record): Entry) {
        if key.is_of_cluster() {
            self.cluster_changed = self.cluster_changed.max(version);
        }
        self.entries.insert((key, version), record);
    }

    /// Adds the key's newest entry, and returns those that it makes needless.
    pub fn add(&mut self, ((key, version), record): Entry) -> Vec<(Key, Version)> {
        let mut replaced = Vec::new();
        if !key.has_history() {
            let earlier = (key.clone(), Version(0))..(key.clone(), version);
            replaced.extend(self.entries.extract_if(earlier, |_, _| true).map(|(entry, _)| entry));
        }
        self.insert(((key, version), record));
        replaced
    }

    pub fn latest(&self, key: &Key) -> Option<&Record> {
        let mut history = self.entries.range((key.clone(), Version(0))..=(key.clone(), Version(u64::MAX)));
        history.next_back()?.1.as_ref()
    }

    /// The key's last record, even if it has been removed since the horizon.
    pub fn last_known(&self, key: &Key) -> Option<&Record> {
        let history = self.entries.range((key.clone(), Version(0))..=(key.clone(), Version(u64::MAX)));
        history.rev().find_map(|(_, record)| record.as_ref())
    }

    /// The records that a version sees, each with the version that made it.
    pub fn at(&self, version: Version) -> impl Iterator<Item = (&Key, Version, &Record)> {
        let seen = self.entries.iter().filter(move |((key, made), _)| *made <= version || !key.has_history());
        let mut entries = seen.peekable();
        std::iter::from_fn(move || {
            loop {
                let ((key, made), record) = entries.next()?;
                let replaced = entries.peek().is_some_and(|((next, _), _)| next == key);
                if let (Some(record), false) = (record, replaced) {
                    return Some((key, *made, record));
                }
            }
        })
    }

    pub fn after(&self, version: Version) -> impl Iterator<Item = Entry> {
        let first = if self.cluster_is_as_at(version) { Key::FIRST_NOT_OF_CLUSTER } else { Key::Layout };
        let later = self.entries.range((first, Version(0))..).filter(move |((_, made), _)| *made > version);
        later.map(|(key, record)| (key.clone(), record.clone()))
    }

    /// Whether the members, voters and shards have not changed since `version`.
    pub fn cluster_is_as_at(&self, version: Version) -> bool {
        self.cluster_changed <= version
    }

    /// Whether two versions have the same members, voters and shards.
    pub fn same_cluster(&self, one: Version, other: Version) -> bool {
        let mut cluster = self.entries.keys().filter(|(key, _)| key.is_of_cluster());
        self.cluster_is_as_at(one.min(other))
            || cluster.all(|(_, made)| *made <= one.min(other) || *made > one.max(other))
    }

    /// The node's copies in any version from the horizon on. Some come more than once.
    pub fn copies_on(&self, node: NodeId) -> impl Iterator<Item = (ShardId, u64)> {
        self.entries.values().filter_map(move |record| match record {
            Some(Record::Shard(placed)) => {
                placed.all_copies().find(|copy| copy.node == node).map(|copy| (placed.shard.id, copy.generation))
            }
            _ => None,
        })
    }

    /// Whether `copies_on` would name the shard.
    pub fn has_copy(&self, node: NodeId, shard: ShardId) -> bool {
        let mut history = self.entries.range((Key::Shard(shard), Version(0))..=(Key::Shard(shard), Version(u64::MAX)));
        history.any(|(_, record)| {
            matches!(record, Some(Record::Shard(placed)) if placed.all_copies().any(|copy| copy.node == node))
        })
    }

    /// Raises the horizon, and returns the entries that only earlier versions needed.
    pub fn forget_below(&mut self, horizon: Version) -> Vec<(Key, Version)> {
        let mut forgotten = Vec::new();
        if horizon <= self.horizon {
            return forgotten;
        }
        self.horizon = horizon;
        let mut entries = self.entries.iter().filter(|((_, made), _)| *made <= horizon).peekable();
        while let Some((entry, record)) = entries.next() {
            if record.is_none() || entries.peek().is_some_and(|((next, _), _)| *next == entry.0) {
                forgotten.push(entry.clone());
            }
        }
        for entry in &forgotten {
            self.entries.remove(entry);
        }
        forgotten
    }
}
