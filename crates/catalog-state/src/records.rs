use std::{
    collections::BTreeMap,
    ops::{Range, RangeBounds},
    sync::Arc,
};

use itertools::Itertools;
use model::{ClusterVersion, Lineage, NodeId, Replica, SegmentKind, Shard, ShardId, ShardMap, Version};
use serde::{Deserialize, Serialize};

use crate::{Member, Segment, User, member::Started, segment::ManifestId};

/// What every node keeps in memory of the catalog: the latest records of the nodes, shards and users. Those that only earlier
/// versions see are on disk (`state/ended.rs`).
///
/// Each says when it was made. So the feed is just those after a node's version, and a move costs the other nodes one
/// record, not a shard map.
#[derive(Clone, Debug, Default)]
pub struct Records {
    /// Shared, so that a snapshot of an earlier version can be made without a lock.
    entries: Arc<BTreeMap<Key, Entry>>,
    /// With the ended ones, the records are complete from `gc_watermark` through `version`.
    pub version: Version,
    pub gc_watermark: Version,
    /// No record of nodes and shards was made or ended later. They are nearly all of the records, and a write changes none.
    cluster_changed: Version,
    /// No record at all has ended later.
    last_ended: Version,
}

impl PartialEq for Records {
    fn eq(&self, other: &Self) -> bool {
        (&self.entries, self.version, self.gc_watermark) == (&other.entries, other.version, other.gc_watermark)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The first version that sees it.
    pub made: Version,
    /// The last version since then that gave a user a new password. Only voters know it.
    pub amended: Option<Version>,
    pub record: Record,
}

/// The versions from `entry.made` to before `until` see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    pub key: Key,
    pub entry: Entry,
    pub until: Version,
}

impl Entry {
    fn changed(&self) -> Version {
        self.amended.unwrap_or(self.made)
    }

    pub fn replicas(&self) -> impl Iterator<Item = (ShardId, &Replica)> {
        let placed = if let Record::Shard(placed) = &self.record { Some(placed) } else { None };
        placed.into_iter().flat_map(|placed| placed.all_replicas().map(|replica| (placed.shard.id, replica)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Layout,
    Voters,
    Lineage,
    Member(NodeId),
    Started(NodeId),
    Shard(ShardId),
    User(String),
    ClusterVersion,
    Build(NodeId),
    Location(String),
    ResourceGroups,
    Recovery,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Layout(Layout),
    Voters(Vec<NodeId>),
    Lineage(Lineage),
    Member(Member),
    Started(Started),
    Shard(Placed),
    User(Arc<User>),
    ClusterVersion(ClusterVersion),
    /// The newest cluster version of the build that a member last started with.
    Build(ClusterVersion),
    Location(Arc<model::files::DeclaredLocation>),
    ResourceGroups(Arc<crate::ResourceGroups>),
    Recovery(Arc<crate::state::recovery::Recovery>),
}

/// Until the first write there are no shard records: the map follows from this and the active members. Sending a new
/// map to everybody after each join would cost the cube of the cluster's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub first_shard: ShardId,
    pub generation: u64,
}

impl Layout {
    /// `members` must be in the order of their ids.
    pub fn shard_map<'a>(
        self,
        members: impl IntoIterator<Item = &'a Member>,
        voters: &[NodeId],
        version: ClusterVersion,
    ) -> ShardMap {
        let mut nodes: Vec<_> = members.into_iter().filter_map(Member::placeable).collect();
        if version >= ClusterVersion::V9 {
            placement::spread_groups(&mut nodes);
        }
        // The first write may come before the last node has got its vote.
        let due = placement::choose_voters(&nodes, &voters.iter().copied().collect());
        let voters = Vec::from_iter(due.into_iter().filter(|_| version >= ClusterVersion::V10));
        placement::lay_out_around(&nodes, &voters, self.first_shard, self.generation)
    }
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
    /// The last version in which a client added or deleted rows, but see `Unflushed`. Compactions and splits do not count.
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
    /// The keys of all users. Kinds of keys that were added later follow them.
    pub const USERS: Range<Self> = Self::User(String::new())..Self::ClusterVersion;

    /// Whether it is about nodes, shards and locations, as opposed to users.
    pub fn is_of_cluster(&self) -> bool {
        !matches!(self, Self::User(_))
    }
}

impl Records {
    /// For records that are read back or sent whole, of which it is not known when the last one ended.
    pub fn new(entries: BTreeMap<Key, Entry>, version: Version, gc_watermark: Version) -> Self {
        Self { entries: Arc::new(entries), version, gc_watermark, cluster_changed: version, last_ended: version }
    }

    /// Gives the key this record, or none, from `version` on. Returns the one that ends with that.
    ///
    /// A new password ends none. Logins go by the latest, so no snapshot can tell, and anybody may change theirs at any rate.
    pub fn replace(&mut self, key: &Key, record: Option<Record>, version: Version) -> Option<Ended> {
        let old = self.remove(key);
        let is_new_password = |old: &&Entry| match (&old.record, &record) {
            (Record::User(old), Some(Record::User(new))) => old.role == new.role,
            _ => false,
        };
        let kept = old.as_ref().filter(is_new_password).map(|old| old.made);
        if let Some(record) = record {
            self.insert(key.clone(), Entry { made: kept.unwrap_or(version), amended: kept.map(|_| version), record });
        }
        let ended = old.filter(|_| kept.is_none()).map(|entry| Ended { key: key.clone(), entry, until: version });
        ended.inspect(|ended| self.note_end(ended))
    }

    pub fn insert(&mut self, key: Key, entry: Entry) {
        if key.is_of_cluster() {
            self.cluster_changed = self.cluster_changed.max(entry.changed());
        }
        Arc::make_mut(&mut self.entries).insert(key, entry);
    }

    /// Call `note_end` too.
    pub fn remove(&mut self, key: &Key) -> Option<Entry> {
        Arc::make_mut(&mut self.entries).remove(key)
    }

    pub fn note_end(&mut self, ended: &Ended) {
        self.last_ended = self.last_ended.max(ended.until);
        if ended.key.is_of_cluster() {
            self.cluster_changed = self.cluster_changed.max(ended.until);
        }
    }

    pub fn entry(&self, key: &Key) -> Option<&Entry> {
        self.entries.get(key)
    }

    pub fn latest(&self, key: &Key) -> Option<&Record> {
        self.entry(key).map(|entry| &entry.record)
    }

    pub fn all_latest(&self) -> impl Iterator<Item = (&Key, &Record)> {
        self.entries.iter().map(|(key, entry)| (key, &entry.record))
    }

    /// Whether the version sees no record but the latest ones.
    pub fn suffice_for(&self, version: Version) -> bool {
        self.last_ended.min(self.version) <= version
    }

    /// What a version sees of these keys, in their order, if `ended` are the ended records that it sees.
    pub fn at<'a>(
        &'a self,
        version: Version,
        ended: &'a BTreeMap<Key, Entry>,
        keys: impl RangeBounds<Key> + Clone,
    ) -> impl Iterator<Item = (&'a Key, &'a Entry)> {
        let latest = self.entries.range(keys.clone()).filter(move |(_, entry)| entry.made <= version);
        // In the middle of an update, a follower has some records in both.
        latest.merge_join_by(ended.range(keys), |one, other| one.0.cmp(other.0)).map(|it| it.into_left())
    }

    pub fn after(&self, version: Version) -> impl Iterator<Item = (Key, Entry)> {
        let entries =
            if self.cluster_is_as_at(version) { self.entries.range(Key::USERS) } else { self.entries.range(..) };
        let later = entries.filter(move |(_, entry)| entry.changed() > version);
        later.map(|(key, entry)| (key.clone(), entry.clone()))
    }

    /// Whether the members, voters and shards have not changed since `version`.
    pub fn cluster_is_as_at(&self, version: Version) -> bool {
        self.cluster_changed <= version
    }

    /// The node's replicas in the latest version, with their generations.
    pub fn replicas_on(&self, node: NodeId) -> impl Iterator<Item = (ShardId, u64)> {
        let own = self.entries.values().flat_map(Entry::replicas).filter(move |(_, replica)| replica.node == node);
        own.map(|(shard, replica)| (shard, replica.generation))
    }

    /// Ids only grow, so a shard with a higher one is of a later version.
    pub fn last_shard(&self) -> Option<ShardId> {
        match self.entries.range(..=Key::Shard(ShardId(u32::MAX))).next_back()? {
            (Key::Shard(id), _) => Some(*id),
            _ => None,
        }
    }

    /// The ranges of key hashes of those of these shards that the node has a replica of.
    pub fn hashes_on(&self, node: NodeId, manifests: impl IntoIterator<Item = ManifestId>) -> Vec<(u64, u64)> {
        let hashes = |manifest| {
            let ManifestId::Shard(shard) = manifest else { return None };
            let Record::Shard(placed) = self.latest(&Key::Shard(shard))? else { return None };
            placed.all_replicas().any(|replica| replica.node == node).then_some((placed.shard.start, placed.last))
        };
        manifests.into_iter().filter_map(hashes).collect()
    }

    /// Whether `replicas_on` would name the shard.
    pub fn has_replica(&self, node: NodeId, shard: ShardId) -> bool {
        self.entry(&Key::Shard(shard)).is_some_and(|entry| entry.replicas().any(|(_, replica)| replica.node == node))
    }
}

#[cfg(test)]
mod tests {
    use model::Right;

    use super::*;
    use crate::Verifier;

    #[test]
    fn changes_of_a_password_leave_no_history_and_those_of_rights_do() {
        let record = |version: u64| {
            let (iterations, salt) = (1.try_into().unwrap(), version.to_be_bytes().into());
            let verifier = Verifier { iterations, salt, stored_key: [0; 32], server_key: [0; 32] };
            let right = if version < 500 { Right::Read } else { Right::Write };
            Record::User(Arc::new(User::new(1, "ann".into(), right, verifier)))
        };
        let (mut records, key) = (Records::default(), Key::User("ann".into()));
        let ended = (1..=1000).filter_map(|version| records.replace(&key, Some(record(version)), Version(version)));
        assert_eq!(Vec::from_iter(ended.map(|ended| (ended.entry.made.0, ended.until.0))), [(1, 500)]);
        let latest = Entry { made: Version(500), amended: Some(Version(1000)), record: record(1000) };
        assert_eq!(Vec::from_iter(records.after(Version(999))), [(key, latest)]);
    }
}
