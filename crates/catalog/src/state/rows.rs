use std::io;

use redb::{ReadableTable, TableDefinition};
use serde::{Serialize, de::DeserializeOwned};

type Raw = &'static [u8];

/// The whole state is one ordered table of bytes, so that sending it to another voter needs no knowledge of it.
pub const ROWS: TableDefinition<Raw, Raw> = TableDefinition::new("state");

pub struct Rows<'transaction>(pub redb::Table<'transaction, Raw, Raw>);

pub struct FrozenRows(pub redb::ReadOnlyTable<Raw, Raw>);

/// The first byte of a key. The numbers that follow it are given with each.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Space {
    /// How far Raft's log has been applied.
    Applied = 0,
    Ledger = 1,
    Record = 2,
    /// Manifest, table, segment.
    Listing = 3,
    /// Manifest, version, table, segment: this version changed this listing. Kept above the horizon, for the feed.
    Touch = 4,
    /// Intent.
    Outcome = 5,
    /// The two halves of a join's token.
    Token = 6,
    /// Version.
    Removal = 7,
    /// Intent, draw, index.
    Part = 8,
}

impl Space {
    pub fn key(self, numbers: impl IntoIterator<Item = u64>) -> Vec<u8> {
        [self as u8].into_iter().chain(numbers.into_iter().flat_map(u64::to_be_bytes)).collect()
    }
}

pub trait ReadRows {
    fn table(&self) -> &impl ReadableTable<Raw, Raw>;

    fn read<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.table().get(key).map_err(io::Error::other)?.map(|value| decode(value.value())).transpose()
    }

    fn read_all<T: DeserializeOwned>(&self, prefix: &[u8]) -> io::Result<Vec<T>> {
        self.read_from(prefix, prefix, usize::MAX)
    }

    /// The values of at most `limit` keys with this prefix, from `start` on.
    fn read_from<T: DeserializeOwned>(&self, prefix: &[u8], start: &[u8], limit: usize) -> io::Result<Vec<T>> {
        let mut values = Vec::new();
        for row in self.table().range(start..).map_err(io::Error::other)?.take(limit) {
            let (key, value) = row.map_err(io::Error::other)?;
            if !key.value().starts_with(prefix) {
                break;
            }
            values.push(decode(value.value())?);
        }
        Ok(values)
    }
}

impl ReadRows for Rows<'_> {
    fn table(&self) -> &impl ReadableTable<Raw, Raw> {
        &self.0
    }
}

impl ReadRows for FrozenRows {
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
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    model::decode(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
