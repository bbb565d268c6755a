use std::fmt;

use bytes::Bytes;
use model::{Distribution, NodeId, Replica, RowIds, SegmentKind, ShardId, Table, TableId, Version};
use serde::{Deserialize, Serialize};

use crate::Deleted;

/// One immutable file of rows or of deletions, as a manifest lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    pub table: TableId,
    /// For a replicated table or a narrow segment, the table's home shard.
    pub shard: ShardId,
    /// The lowest and highest key hash of its rows. For a replicated table or a narrow segment, both are the hash that picks
    /// the table's home.
    #[serde(with = "fixed_width")]
    pub hashes: (u64, u64),
    /// Set if this is a *part*, and then the lowest key hash in its file. A file that is lost cannot be cut, so a split lists
    /// it in each new shard, with narrower `hashes`. Only its rows within those count. All else describes the whole file.
    ///
    /// `NARROW` is no such hash, and marks a narrow segment instead.
    pub part_of: Option<u64>,
    pub kind: SegmentKind,
    /// Of the rows that it holds, or that it deletes.
    pub ids: RowIds,
    pub rows: u64,
    pub bytes: u64,
    pub checksum: u64,
    /// The replicas that are known to have the file on disk. This is the latest knowledge, whatever the snapshot.
    pub holders: Vec<Replica>,
    /// What a scan prunes by. The catalog does not look inside.
    pub summary: Bytes,
}

/// No part's file begins with this hash, since such a file straddles a cut.
const NARROW: Option<u64> = Some(u64::MAX);

impl Segment {
    /// Whether it is of a hashed table, and yet holds or names rows of any key. The table's home shard keeps it.
    /// A clone's stay in the home shard of the table that they were written for.
    pub fn is_narrow(&self) -> bool {
        self.part_of == NARROW
    }

    /// Both of its `hashes` must be its table's home hash.
    pub fn into_narrow(self) -> Self {
        Self { part_of: NARROW, ..self }
    }

    /// As a clone of its table lists it. A replicated clone has another home hash than the file's rows, so there it is narrow.
    pub fn shared_with(self, clone: TableId, is_replicated: bool) -> Self {
        Self { table: clone, ..if is_replicated { self.into_narrow() } else { self } }
    }

    pub fn is_part(&self) -> bool {
        self.part_of.is_some() && !self.is_narrow()
    }

    /// The range of the key hashes of the rows that count. `hashes` says where it is kept, which differs if it is narrow.
    pub fn key_hashes(&self) -> (u64, u64) {
        if self.is_narrow() { (0, u64::MAX) } else { self.hashes }
    }

    /// Whether it may have rows on both sides of one of these hashes, each of which starts a range.
    pub fn straddles(&self, cuts: &[u64]) -> bool {
        cuts.iter().any(|&cut| self.hashes.0 < cut && cut <= self.hashes.1)
    }

    /// One for each range between the cuts in which it may have rows.
    pub fn parts(&self, cuts: &[u64]) -> Vec<Self> {
        let cuts: Vec<_> = cuts.iter().copied().filter(|&cut| self.straddles(&[cut])).collect();
        let part_of = self.part_of.or((!cuts.is_empty()).then_some(self.hashes.0));
        let lasts = cuts.iter().map(|cut| cut - 1).chain([self.hashes.1]);
        let ranges = [self.hashes.0].into_iter().chain(cuts.iter().copied()).zip(lasts);
        ranges.map(|hashes| Self { hashes, part_of, ..self.clone() }).collect()
    }

    /// Nobody knows how a file's rows and bytes are shared among its parts, so the first accounts for all of them.
    pub fn accounts_for_file(&self) -> bool {
        !self.is_part() || self.part_of == Some(self.hashes.0)
    }

    /// What it adds to its table's rows.
    pub fn net_rows(&self) -> i64 {
        let rows = if self.accounts_for_file() { self.rows as i64 } else { 0 };
        if self.kind == SegmentKind::Deletions { -rows } else { rows }
    }

    /// Whether it could hold or name this row of its table.
    pub fn may_have(&self, row: &Deleted) -> bool {
        row.hash.is_within(self.key_hashes()) && (self.ids.first..=self.ids.last).contains(&row.id)
    }

    /// Whether the two could hold or name a common row.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.key_hashes(), other.key_hashes());
        let share_hashes = ours.0 <= theirs.1 && theirs.0 <= ours.1;
        self.table == other.table && self.ids.overlaps(other.ids) && share_hashes
    }
}

/// A hash fills its 64 bits, so as a number of variable length it would take more.
mod fixed_width {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(&(low, high): &(u64, u64), serializer: S) -> Result<S::Ok, S::Error> {
        (low.to_le_bytes(), high.to_le_bytes()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(u64, u64), D::Error> {
        Deserialize::deserialize(deserializer).map(|(low, high)| (u64::from_le_bytes(low), u64::from_le_bytes(high)))
    }
}

/// Unique in the cluster with no coordination, and tells which write made the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub intent: IntentId,
    pub writer: NodeId,
    /// Chosen by the writer, never twice for one intent.
    pub number: u64,
}

impl SegmentId {
    /// For a row's key.
    pub fn numbers(self) -> [u64; 3] {
        [self.intent.0, self.writer.0.into(), self.number]
    }
}

/// Names one write, from before its first file until its commit or abort. Never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IntentId(pub u64);

impl fmt::Display for IntentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A segment with the versions that see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub segment: Segment,
    pub added: Version,
    pub removed: Option<Version>,
}

impl Listing {
    pub fn is_seen_at(&self, version: Version) -> bool {
        self.added <= version && self.outlives(version)
    }

    /// Whether this version or a later one sees it.
    pub fn outlives(&self, version: Version) -> bool {
        self.removed.is_none_or(|removed| removed > version)
    }
}

/// The unit in which nodes follow segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ManifestId {
    /// The segments of all replicated tables, and the narrow ones of hashed tables, which every node follows.
    Replicated,
    /// A shard's segments of all hashed tables, which the nodes with a replica of it follow.
    Shard(ShardId),
}

impl ManifestId {
    /// Those that may list segments of the shard.
    pub fn holding(shard: ShardId) -> [Self; 2] {
        [Self::Shard(shard), Self::Replicated]
    }

    /// For a row's key.
    pub fn number(self) -> u64 {
        match self {
            Self::Replicated => u64::MAX,
            Self::Shard(shard) => shard.0.into(),
        }
    }

    pub fn of_segment(table: &Table, segment: &Segment) -> Self {
        if segment.is_narrow() { Self::Replicated } else { Self::of(table, segment.shard) }
    }

    /// For the segments that are not narrow.
    pub fn of(table: &Table, shard: ShardId) -> Self {
        match table.distribution {
            Distribution::Hashed(_) => Self::Shard(shard),
            Distribution::Replicated => Self::Replicated,
        }
    }
}
