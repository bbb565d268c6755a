//! The format of the log's file: a page with its `Label`, and then frames, each of which is one write.
//!
//! A frame starts at a page and fills whole pages, so writing one never touches a sector of another. It has the log's id,
//! a `Head` with a checksum, and the entries, whose checksums are in the head. The id is random and secret enough that
//! no entry's contents can pass for a frame.

use bytes::Bytes;
use catalog_copy::{identity::Badge, page_sums::PAGE_BYTES};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    raft::{LogId, Vote},
    register::Incarnations,
};

pub const ID_BYTES: usize = size_of::<u128>();

/// A record starts with its length and its checksum.
pub const RECORD_PREFIX_BYTES: usize = 2 * size_of::<u32>();

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Label {
    /// The version of the catalog format when the file was made.
    pub format: u64,
    /// The state's file has it too.
    pub id: u128,
    pub owner: Badge,
}

/// All that the log keeps beside its entries. Every frame has the whole of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Marks {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// It is committed, so a voter that starts replays its log up to here.
    pub applied: Option<LogId>,
    pub incarnations: Incarnations,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Head {
    /// Frames are numbered in the order of their writes, wherever they lie.
    pub number: u64,
    /// The log is made of the frames from this one on. The room of the others is used again.
    pub oldest: u64,
    /// A shorter file has been cut.
    pub least_file_bytes: u64,
    pub marks: Marks,
    /// The index of the frame's first entry. Entries of earlier frames from here on are void.
    pub start: u64,
    pub entries: Vec<Checksum>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checksum {
    pub bytes: u32,
    pub crc: u32,
}

impl Checksum {
    pub fn of(bytes: &[u8]) -> Self {
        Self { bytes: bytes.len() as u32, crc: crc32fast::hash(bytes) }
    }

    /// The one at the start of a record.
    pub fn from_prefix(prefix: &[u8; RECORD_PREFIX_BYTES]) -> Self {
        let both = u64::from_le_bytes(*prefix);
        Self { bytes: both as u32, crc: (both >> u32::BITS) as u32 }
    }
}

impl Head {
    /// Where the entries start within the frame.
    pub fn bytes(&self) -> u64 {
        (ID_BYTES + RECORD_PREFIX_BYTES + model::encoded_len(self)) as u64
    }

    pub fn frame_bytes(&self) -> u64 {
        let entries: u64 = self.entries.iter().map(|entry| u64::from(entry.bytes)).sum();
        (self.bytes() + entries).next_multiple_of(PAGE_BYTES as u64)
    }

    /// The frame, with zeros up to `padded_bytes`.
    pub fn frame(&self, id: u128, entries: &[Bytes], padded_bytes: u64) -> Vec<u8> {
        let mut frame = Vec::with_capacity(padded_bytes as usize);
        frame.extend(id.to_le_bytes());
        frame.extend(record(self));
        entries.iter().for_each(|entry| frame.extend_from_slice(entry));
        frame.resize(padded_bytes as usize, 0);
        frame
    }
}

pub fn record(value: &impl Serialize) -> Vec<u8> {
    let body = model::encode(value);
    let Checksum { bytes, crc } = Checksum::of(&body);
    [&bytes.to_le_bytes()[..], &crc.to_le_bytes(), &body].concat()
}

/// None unless these bytes start with a whole record.
pub fn from_record<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (prefix, rest) = bytes.split_first_chunk()?;
    let checksum = Checksum::from_prefix(prefix);
    model::decode(rest.get(..checksum.bytes as usize).filter(|body| Checksum::of(body) == checksum)?).ok()
}
