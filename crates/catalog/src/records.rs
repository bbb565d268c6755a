use std::{collections::BTreeMap, sync::Arc};

use model::{NodeId, Replica, SegmentKind, Shard, ShardId, Version};
use serde::{Deserialize, Serialize};

use crate::{Member, Segment, User, member::Started};

/// What every node keeps in memory of the catalog: the nodes, shards and users, at every version from the GC watermark
/// on.
///
/// Nothing is changed in place: a change is an entry under a later version. So the feed is just the entries after a
/// node's version, and a move costs the other nodes one entry, not a shard map.
#[derive(Debug, Default)]
pub struct Records {
    entries: BTreeMap<(Key, Version), Option<Record>>,
    /// The entries are complete from `gc_watermark` through `version`.
    pub version: Version,
    pub gc_watermark: Version,
    /// No entry about nodes and shards is later. They are nearly all of the entries, and a write changes none of them.
    cluster_changed: Version,
}

impl PartialEq for Records {
    fn eq(&self, other: &Self) -> bool {
        (&self.entries, self.version, self.gc_watermark) == (&other.entries, other.version, other.gc_watermark)
    }
}

/// From this version on, the key has this record, or none.
pub type Entry = ((Key, Version), Option<Record>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Layout,
    Voters,
    Member(NodeId),
    Started(NodeId),
    Shard(ShardId),
    User(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Layout(Layout),
    Voters(Vec<NodeId>),
    Member(Member),
    Started(Started),
    Shard(Placed),
    User(Arc<User>),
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
    pub incoming: Vec<Replica>,
    /// As `Snapshot::stand_ins`.
    pub stand_ins: Vec<Replica>,
    /// Where it will be split, in order.
    pub cuts: Vec<u64>,
}

impl Placed {
    pub fn all_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.shard.replicas.iter().chain(&self.incoming).chain(&self.stand_ins)
    }
}

/// Sums over a table's segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    /// Those that are deleted too, until a compaction drops them.
    pub stored_rows: u64,
    /// Keeps the count of rows exact while some parts of a file have been rewritten, and others not yet.
    pub correction_rows: i64,
    pub deleted_rows: u64,
    pub segments: u64,
    pub bytes: u64,
    /// The last version in which a client added or deleted rows. Compactions and splits do not count.
    pub written: Version,
    /// The last version in which a client removed all rows at once.
    pub truncated: Version,
}

impl Size {
    /// Counts a segment in, or with a `sign` of -1, out.
    pub fn count(&mut self, segment: &Segment, sign: i64) {
        let rows = if segment.kind == SegmentKind::Deletions { &mut self.deleted_rows } else { &mut self.stored_rows };
        let (file_rows, bytes) = if segment.accounts_for_file() { (segment.rows, segment.bytes) } else { (0, 0) };
        for (sum, part) in [(rows, file_rows), (&mut self.segments, 1), (&mut self.bytes, bytes)] {
            *sum = sum.saturating_add_signed(sign * part as i64);
        }
    }
}

impl Key {
    const FIRST_NOT_OF_CLUSTER: Self = Self::User(String::new());

    /// Whether it is about nodes and shards, as opposed to users.
    pub fn is_of_cluster(&self) -> bool {
        *self < Self::FIRST_NOT_OF_CLUSTER
    }
}

impl Records {
    pub fn extend(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            let key = entry.0.0.clone();
            self.insert(entry);
            self.forget_old_password(&key);
        }
    }

    /// Removes and returns the last entry but one of a user, if all that it changed was the password. Logins go by the
    /// latest, so no snapshot can tell. Otherwise anybody could fill every node, by changing theirs behind an open one.
    pub fn forget_old_password(&mut self, key: &Key) -> Option<(Key, Version)> {
        let mut history = self.entries.range((key.clone(), Version(0))..=(key.clone(), Version(u64::MAX))).rev();
        let ((entry, Some(Record::User(old))), (_, Some(Record::User(older)))) = (history.nth(1)?, history.next()?)
        else {
            return None;
        };
        let entry = ((old.id, old.right) == (older.id, older.right)).then(|| entry.clone())?;
        self.entries.remove_entry(&entry).map(|(entry, _)| entry)
    }

    pub fn insert(&mut self, ((key, version), record): Entry) {
        if key.is_of_cluster() {
            self.cluster_changed = self.cluster_changed.max(version);
        }
        self.entries.insert((key, version), record);
    }

    pub fn latest(&self, key: &Key) -> Option<&Record> {
        let mut history = self.entries.range((key.clone(), Version(0))..=(key.clone(), Version(u64::MAX)));
        history.next_back()?.1.as_ref()
    }

    /// The records that a version sees.
    pub fn at(&self, version: Version) -> impl Iterator<Item = (&Key, &Record)> {
        self.from(Key::Layout, version)
    }

    /// Those of `at` that are not about nodes and shards.
    pub fn users_at(&self, version: Version) -> impl Iterator<Item = (&Key, &Record)> {
        self.from(Key::FIRST_NOT_OF_CLUSTER, version)
    }

    fn from(&self, first: Key, version: Version) -> impl Iterator<Item = (&Key, &Record)> {
        let seen = self.entries.range((first, Version(0))..).filter(move |((_, made), _)| *made <= version);
        let mut entries = seen.peekable();
        std::iter::from_fn(move || {
            loop {
                let ((key, _), record) = entries.next()?;
                let replaced = entries.peek().is_some_and(|((next, _), _)| next == key);
                if let (Some(record), false) = (record, replaced) {
                    return Some((key, record));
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

    /// The node's replicas in any version from the GC watermark on. Some come more than once.
    pub fn replicas_on(&self, node: NodeId) -> impl Iterator<Item = (ShardId, u64)> {
        self.entries.values().filter_map(move |record| match record {
            Some(Record::Shard(placed)) => placed
                .all_replicas()
                .find(|replica| replica.node == node)
                .map(|replica| (placed.shard.id, replica.generation)),
            _ => None,
        })
    }

    /// Ids only grow, so a shard with a higher one is of a later version.
    pub fn last_shard(&self) -> Option<ShardId> {
        match self.entries.range(..=(Key::Shard(ShardId(u32::MAX)), Version(u64::MAX))).next_back()? {
            ((Key::Shard(id), _), _) => Some(*id),
            _ => None,
        }
    }

    /// Whether `replicas_on` would name the shard.
    pub fn has_replica(&self, node: NodeId, shard: ShardId) -> bool {
        let mut history = self.entries.range((Key::Shard(shard), Version(0))..=(Key::Shard(shard), Version(u64::MAX)));
        history.any(|(_, record)| {
            matches!(record, Some(Record::Shard(placed)) if placed.all_replicas().any(|replica| replica.node == node))
        })
    }

    /// Raises the GC watermark, and returns the entries that only earlier versions needed.
    pub fn forget_below(&mut self, gc_watermark: Version) -> Vec<(Key, Version)> {
        let mut forgotten = Vec::new();
        if gc_watermark <= self.gc_watermark {
            return forgotten;
        }
        self.gc_watermark = gc_watermark;
        let mut entries = self.entries.iter().filter(|((_, made), _)| *made <= gc_watermark).peekable();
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

#[cfg(test)]
mod tests {
    use model::Right;

    use super::*;
    use crate::Verifier;

    #[test]
    fn changes_of_a_password_leave_no_history_and_those_of_rights_do() {
        let entry = |version: u64| {
            let (iterations, salt) = (1.try_into().unwrap(), version.to_be_bytes().into());
            let verifier = Verifier { iterations, salt, stored_key: [0; 32], server_key: [0; 32] };
            let right = if version < 500 { Right::Read } else { Right::Write };
            let user = User { id: 1, name: "ann".into(), right, verifier };
            ((Key::User("ann".into()), Version(version)), Some(Record::User(Arc::new(user))))
        };
        let mut records = Records::default();
        records.extend((1..=1000).map(entry));
        assert_eq!(Vec::from_iter(records.after(Version(0))), [1, 500, 1000].map(entry));
    }
}
