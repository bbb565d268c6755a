//! The rows and deletions of a small commit, which travel inside its record instead of in files.
//!
//! The catalog never looks at a row's values. It goes by the key hash alone, and not by shards, so a split or a move
//! changes nothing here.

use std::ops::{Add, Sub};

use bytes::Bytes;
use model::{RowId, TableId, Version, hash::remix};
use serde::{Deserialize, Serialize};

/// What a row and a deletion count for beside their values. It is about what a scan keeps for each.
const ROW_BYTES: u64 = 16;
const DELETION_BYTES: u64 = 48;

/// What the values of a run take on the heap beside themselves.
const ALLOCATION_BYTES: usize = 32;

/// Rows that shrink to less than one part in so many count as if they did not.
const MOST_COMPRESSION: usize = 3;

/// What one write does to one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inlined {
    pub table: TableId,
    /// The intent, which is the first half of each new row's id.
    pub write: u64,
    pub rows: Vec<KeyRows>,
    /// These may be rows of segments, inlined rows of earlier writes, or among `rows`.
    pub deleted: Vec<Deleted>,
    /// The writer has added its rows to the table's statistics, so the flush must not.
    pub is_in_statistics: bool,
}

/// Consecutive rows that have one key hash.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyRows {
    pub hash: KeyHash,
    /// The second half of the first row's id.
    pub first: u64,
    pub count: u32,
    /// How many columns the table had. Those that were added since are NULL. `COMPRESSED` may be set beside that.
    pub columns: u32,
    pub values: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deleted {
    pub hash: KeyHash,
    pub id: RowId,
}

/// A hash fills its 64 bits, so as a number of variable length it would take more.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyHash([u8; 8]);

/// A table's inlined commits that are in no segment yet. A table that has none has no such object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unflushed {
    /// They are those after this version.
    pub after: Version,
    /// The last of them.
    pub written: Version,
    pub tally: Tally,
    /// The last version at which a client committed deletion vectors. Only those after `after` can name inlined rows.
    pub vectors: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub rows: u64,
    pub deleted: u64,
    /// All limits on inlining go by this.
    pub bytes: u64,
}

/// Some of one table's commits in their order, or what they did within a range of key hashes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page<T> {
    pub commits: Vec<(Version, T)>,
    /// The next page begins after this version.
    pub through: Version,
}

/// Stands for the key hash of all of a replicated table's rows.
pub fn home_hash(table: TableId) -> u64 {
    remix(table.0.into(), 0)
}

impl Inlined {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.deleted.is_empty()
    }

    pub fn tally(&self) -> Tally {
        let (rows, deleted) = (self.rows.iter().map(|run| u64::from(run.count)).sum(), self.deleted.len() as u64);
        let values: usize = self.rows.iter().map(KeyRows::plain_bytes).sum();
        Tally { rows, deleted, bytes: values as u64 + rows * ROW_BYTES + deleted * DELETION_BYTES }
    }

    pub fn memory_bytes(&self) -> usize {
        let values: usize = self.rows.iter().map(|run| run.values.len()).sum();
        size_of::<Self>() + size_of_val(&self.rows[..]) + size_of_val(&self.deleted[..]) + values
    }

    /// What the limit of a long commit goes by. It is the memory that it takes while its runs are compressed, since no
    /// node decodes more than its own share.
    pub fn weight_bytes(&self) -> usize {
        (self.memory_bytes() + ALLOCATION_BYTES * self.rows.len()).max(self.tally().bytes as usize / MOST_COMPRESSION)
    }

    /// The part with these key hashes, unless that is empty.
    pub fn part(&self, is_wanted: impl Fn(KeyHash) -> bool) -> Option<Self> {
        let rows = self.rows.iter().filter(|run| is_wanted(run.hash)).cloned().collect();
        let deleted = self.deleted.iter().filter(|row| is_wanted(row.hash)).copied().collect();
        Some(Self { rows, deleted, ..*self }).filter(|part| !part.is_empty())
    }

    /// As a clone of its table has it.
    pub fn copied_to(mut self, clone: TableId, is_replicated: bool) -> Self {
        if is_replicated {
            let hashes = self.rows.iter_mut().map(|run| &mut run.hash);
            let home = KeyHash::new(home_hash(clone));
            hashes.chain(self.deleted.iter_mut().map(|row| &mut row.hash)).for_each(|hash| *hash = home);
        }
        Self { table: clone, ..self }
    }

    /// Pieces of about this many bytes when encoded, which `append` joins again.
    pub fn divided(self, piece_bytes: usize) -> Vec<Self> {
        let empty = Self { rows: Vec::new(), deleted: Vec::new(), ..self };
        let (mut pieces, mut bytes) = (vec![empty.clone()], 0);
        let mut place_for = |pieces: &mut Vec<Self>, item_bytes: usize| {
            if bytes > 0 && bytes + item_bytes > piece_bytes {
                pieces.push(empty.clone());
                bytes = 0;
            }
            bytes += item_bytes;
            pieces.len() - 1
        };
        for row in self.deleted {
            let place = place_for(&mut pieces, model::encoded_len(&row));
            pieces[place].deleted.push(row);
        }
        for run in self.rows {
            let place = place_for(&mut pieces, model::encoded_len(&run));
            pieces[place].rows.push(run);
        }
        pieces
    }

    /// `later` must be of the same table and write.
    pub fn append(&mut self, later: Self) {
        self.rows.extend(later.rows);
        self.deleted.extend(later.deleted);
    }
}

impl KeyRows {
    /// Says that `values` has their plain length, in four bytes with the lowest first, and then a block of LZ4.
    pub const COMPRESSED: u32 = 1 << 20;

    /// Limits go by this, since they bound what the rows take once they are decoded.
    pub fn plain_bytes(&self) -> usize {
        let length = self.values.first_chunk().filter(|_| self.columns & Self::COMPRESSED != 0);
        length.map_or(self.values.len(), |&length| u32::from_le_bytes(length) as usize)
    }
}

impl KeyHash {
    pub fn new(hash: u64) -> Self {
        Self(hash.to_le_bytes())
    }

    pub fn get(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    /// Both ends are included.
    pub fn is_within(self, (low, high): (u64, u64)) -> bool {
        (low..=high).contains(&self.get())
    }
}

impl Tally {
    /// The share of `bytes` that is for deletions.
    pub fn deleted_bytes(self) -> u64 {
        self.deleted * DELETION_BYTES
    }
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, deleted: self.deleted + other.deleted, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Tally {
    /// None if `other` has more of anything.
    type Output = Option<Self>;

    fn sub(self, other: Self) -> Option<Self> {
        Some(Self {
            rows: self.rows.checked_sub(other.rows)?,
            deleted: self.deleted.checked_sub(other.deleted)?,
            bytes: self.bytes.checked_sub(other.bytes)?,
        })
    }
}
