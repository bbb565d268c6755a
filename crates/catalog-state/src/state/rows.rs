use std::{io, marker::PhantomData};

use redb::{ReadableTable, TableDefinition};
use serde::{Serialize, de::DeserializeOwned};

use super::newest::Newest;

type Raw = &'static [u8];

/// The whole state is one ordered table of bytes, so that sending it to another voter needs no knowledge of it.
pub const ROWS: TableDefinition<Raw, Raw> = TableDefinition::new("state");

/// The rows that `visit_mut` holds in memory at a time.
const VISITED_AT_ONCE: usize = 128;

pub struct Rows<'transaction>(pub redb::Table<'transaction, Raw, Raw>);

pub struct FrozenRows(pub redb::ReadOnlyTable<Raw, Raw>, pub Option<Newest>);

/// The first byte of a key. The numbers that follow it are given with each.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Space {
    /// How far Raft's log has been applied.
    Applied = 0,
    Ledger = 1,
    /// A record's key: the latest record.
    Record = 2,
    /// Manifest, table, segment: a listing that has not been removed.
    Listing = 3,
    /// Manifest, version, table, segment: this version changed this listing. Kept above the GC watermark, for the feed.
    Touch = 4,
    /// Intent.
    Outcome = 5,
    /// The two halves of a join's token.
    Token = 6,
    /// Version.
    Removal = 7,
    /// Intent, draw, index.
    Part = 8,
    /// As `Listing`.
    RemovedListing = 9,
    /// Manifest, table, version, segment: this version removed this listing.
    ListingRemoval = 10,
    /// An object's key, and the version with its bits inverted.
    Object = 11,
    /// Version, an object's key: this version changed this object. Kept above the GC watermark, for the feed.
    ObjectChange = 12,
    /// Table.
    Statistics = 13,
    /// Segment, manifest, table. Only followers have it.
    File = 14,
    /// Shard, table, segment: this node is not among the segment's holders. Only followers have it.
    Unheld = 15,
    /// Version, a record's key: this version replaced or removed this record.
    Ended = 16,
    /// Node, shard: an ended record gives the node a replica. Only voters have it.
    FormerReplica = 17,
    /// Node: it has been told to drain. Only voters have it.
    Drain = 24,
    /// Its first version, with the bits inverted.
    Epoch = 32,
    /// Table, version: an inlined commit. Only voters have this and the next three.
    Inlined = 40,
    /// Version, index: this version flushed or removed some inlined commits.
    Retired = 41,
    InlinedBytes = 42,
    /// Table, version.
    Log = 43,
    /// Borrower, version: a loan of inlined commits. Only voters have this and the next two.
    Borrowed = 44,
    /// Lender, version, borrower: the same.
    Lent = 45,
    /// Table: the version through which only loans keep its inlined commits.
    RetiredOnLoan = 46,
    /// Table, version, slice: a share of a long inlined commit. Only voters have it.
    InlinedSlice = 47,
    /// Table. Only voters have it.
    KeyTurn = 48,
    /// Table. Only voters have it.
    Hold = 49,
    /// Only voters have it.
    Readable = 56,
    /// Table: when its state began. Without a table, the time of the last commit. Only voters have it.
    Began = 72,
    /// The time from which the catalog's was last set back. Only voters have this and the next two.
    RepeatedUntil = 73,
    /// What the latest commits have taken of the voters' disks.
    Spent = 74,
    /// Table: its spare state.
    Spare = 75,
}

impl Space {
    pub fn key(self, numbers: impl IntoIterator<Item = u64>) -> Vec<u8> {
        [self as u8].into_iter().chain(numbers.into_iter().flat_map(u64::to_be_bytes)).collect()
    }

    /// The start and the end of the keys whose first number is this.
    pub fn range(self, number: u64) -> (Vec<u8>, Vec<u8>) {
        (self.key([number]), end_of(self.key([number])))
    }
}

/// The least key that follows this one.
pub fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// The least key that follows all keys with this prefix.
fn end_of(mut prefix: Vec<u8>) -> Vec<u8> {
    while prefix.pop_if(|last| *last == u8::MAX).is_some() {}
    *prefix.last_mut().expect("no space has the number 255") += 1;
    prefix
}

pub trait ReadRows {
    fn table(&self) -> &impl ReadableTable<Raw, Raw>;

    fn newest(&self) -> Option<&Newest> {
        None
    }

    fn read<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.table().get(key).map_err(io::Error::other)?.map(|value| decode(value.value())).transpose()
    }

    fn contains(&self, key: &[u8]) -> io::Result<bool> {
        Ok(self.table().get(key).map_err(io::Error::other)?.is_some())
    }

    /// The keys with this prefix from `start` on, and their values.
    fn scan<T: DeserializeOwned>(&self, prefix: Vec<u8>, start: &[u8]) -> io::Result<Scan<'_, T>> {
        self.scan_between(start, &end_of(prefix))
    }

    fn scan_between<T: DeserializeOwned>(&self, start: &[u8], end: &[u8]) -> io::Result<Scan<'_, T>> {
        Ok(Scan(self.table().range(start.min(end)..end).map_err(io::Error::other)?, PhantomData))
    }
}

pub struct Scan<'a, T>(redb::Range<'a, Raw, Raw>, PhantomData<T>);

impl<T: DeserializeOwned> Iterator for Scan<'_, T> {
    type Item = io::Result<(Vec<u8>, T)>;

    fn next(&mut self) -> Option<Self::Item> {
        let row = self.0.next()?.map_err(io::Error::other);
        Some(row.and_then(|(key, value)| Ok((key.value().to_vec(), decode(value.value())?))))
    }
}

impl ReadRows for Rows<'_> {
    fn table(&self) -> &impl ReadableTable<Raw, Raw> {
        &self.0
    }
}

impl ReadRows for FrozenRows {
    fn newest(&self) -> Option<&Newest> {
        self.1.as_ref()
    }

    fn table(&self) -> &impl ReadableTable<Raw, Raw> {
        &self.0
    }
}

impl Rows<'_> {
    pub fn write(&mut self, key: &[u8], value: &impl Serialize) -> io::Result<()> {
        self.0.insert(key, &model::encode(value)[..]).map(drop).map_err(io::Error::other)
    }

    pub fn erase(&mut self, key: &[u8]) -> io::Result<()> {
        self.0.remove(key).map(drop).map_err(io::Error::other)
    }

    pub fn erase_between(&mut self, start: &[u8], end: &[u8]) -> io::Result<()> {
        self.0.retain_in(start..end, |_, _| false).map_err(io::Error::other)
    }

    /// Calls `visit` with the value of each key from `start` to before `end`. It may change any rows but later ones among
    /// these.
    pub fn visit_mut<T: DeserializeOwned>(
        &mut self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&mut Self, T) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut start = start.to_vec();
        loop {
            let batch = self.scan_between(&start, end)?.take(VISITED_AT_ONCE).collect::<io::Result<Vec<_>>>()?;
            let Some((last, _)) = batch.last() else { return Ok(()) };
            start = successor(last);
            batch.into_iter().try_for_each(|(_, value)| visit(self, value))?;
        }
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    model::decode(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
