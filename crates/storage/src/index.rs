//! What a scan knows of a segment before it reads any rows.
//!
//! The checksums form a chain: the catalog keeps the `Summary`, which vouches for the `Index`, which vouches for
//! each page. So no byte is used unchecked, and a whole file in the wrong place is noticed too.

use std::path::Path;

use bytes::Bytes;
use model::{Result, Value, format::SEGMENT};
use serde::{Deserialize, Serialize};
use statistics::Range;

use crate::{StoredFile, damaged};

/// Later columns have their bounds only in the `Index`. A transaction keeps the summaries of all its segments in memory, and
/// a node those of its shards.
pub(crate) const SUMMARIZED_COLUMNS: usize = 32;

/// A segment's entry in the manifest.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub index: Extent,
    pub groups: usize,
    /// See `is_large_when_decoded`.
    pub is_large: bool,
    pub columns: Vec<Bounds>,
}

/// Lies between the last row group and Parquet's footer, where other readers never look.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub groups: Vec<Group>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Group {
    pub first_row: u64,
    pub rows: usize,
    pub chunks: Vec<Chunk>,
}

/// One column of one row group.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub bounds: Bounds,
    pub dictionary: Option<Page>,
    pub pages: Vec<Page>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    /// What follows the page's header: first which rows are NULL, and then the other rows' values.
    pub body: Extent,
    pub rows: u32,
    pub nulls: u32,
    pub levels_bytes: u32,
    pub encoding: Encoding,
    /// If the values are compressed, their size before that.
    pub uncompressed_bytes: Option<u32>,
    /// The size of its rows in a batch.
    pub memory_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Encoding {
    Plain,
    /// Integers, as bit-packed differences.
    Deltas,
    /// Strings, as their lengths in `Deltas` and then all of their bytes.
    Lengths,
    /// Strings, as bit-packed positions in the chunk's dictionary.
    Keys,
}

/// What is known of a column's values in some rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub has_nulls: bool,
    pub has_values: bool,
    /// None if there are no values, their type has no ranges, no short bound holds, or it is not known.
    pub range: Option<Range>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub bytes: u32,
    pub checksum: u32,
}

impl Summary {
    /// The segment's version comes first. The summary vouches for the file, so the version is that of the file too.
    pub fn encode(&self) -> Bytes {
        model::encode(&(u64::from(SEGMENT.version), self))
    }

    pub fn decode(bytes: &[u8], path: &Path) -> Result<Self> {
        SEGMENT.check(Some(model::decode(bytes)?), path.display())?;
        Ok(model::decode::<(u64, Self)>(bytes)?.1)
    }
}

/// Whether a segment's rows, once decoded, are a good part of what any segment may hold. Merging such segments gains
/// little, and merging full ones nothing, however small their files are.
pub fn is_large_when_decoded(summary: &[u8]) -> bool {
    let start = model::decode::<(u64, Extent, usize, bool)>(summary);
    start.is_ok_and(|(version, _, _, is_large)| version == u64::from(SEGMENT.version) && is_large)
}

/// The bounds of one column's values in a segment, if its summary has them.
pub fn range_of_column(summary: &[u8], position: usize) -> Option<Range> {
    Summary::decode(summary, Path::new("")).ok()?.columns.into_iter().nth(position)?.range
}

/// The summary of a loaded segment, less the bounds that make up most of it. A scan then prunes by the index alone.
pub fn without_bounds(summary: &Bytes) -> Bytes {
    match model::decode::<(u64, Extent, usize, bool)>(summary) {
        Ok((version, index, groups, is_large)) if version == u64::from(SEGMENT.version) => {
            Summary { index, groups, is_large, columns: Vec::new() }.encode()
        }
        _ => summary.clone(),
    }
}

impl Index {
    /// The position of the row group that has this row of the segment.
    pub fn group_of(&self, row: u32) -> usize {
        self.groups.partition_point(|group| group.first_row <= row.into()) - 1
    }

    pub fn memory_bytes(&self) -> usize {
        // A string range has two short strings beside it.
        let chunk = |chunk: &Chunk| size_of::<Chunk>() + 32 + chunk.pages.len() * size_of::<Page>();
        self.groups.iter().flat_map(|group| &group.chunks).map(chunk).sum()
    }
}

impl Bounds {
    pub const UNKNOWN: Self = Self { has_nulls: true, has_values: true, range: None };

    pub const ALL_NULL: Self = Self { has_nulls: true, has_values: false, range: None };

    /// The least value as a page stores it, if the values are integers that all lie less than 2^32 above it.
    pub fn base(&self) -> Option<i64> {
        self.stored_range().filter(|&(min, max)| max.abs_diff(min) <= u32::MAX.into()).map(|(min, _)| min)
    }

    /// The least and the greatest value as a page stores them, if those are integers.
    pub fn stored_range(&self) -> Option<(i64, i64)> {
        let stored = |value: &Value| match *value {
            Value::Int(number) => Some(number),
            Value::Numeric(digits) => digits.try_into().ok(),
            _ => None,
        };
        let range = self.range.as_ref()?;
        stored(&range.min).zip(stored(&range.max))
    }

    pub fn widen(&mut self, other: Self) {
        self.range = Range::union((self.has_values, self.range.take()), (other.has_values, other.range));
        self.has_nulls |= other.has_nulls;
        self.has_values |= other.has_values;
    }
}

impl Extent {
    pub fn of(bytes: &[u8], offset: u64) -> Self {
        Self { offset, bytes: bytes.len() as u32, checksum: crc32fast::hash(bytes) }
    }

    /// Reads into `buffer`, which is used again and again so that it need not be allocated and cleared.
    pub fn read<'a>(self, file: &StoredFile, path: &Path, buffer: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        let length = self.bytes as usize;
        if buffer.len() < length {
            buffer.resize(length, 0);
        }
        let bytes = &mut buffer[..length];
        memory::file_call(|| file.read_exact_at(bytes, self.offset)).map_err(|error| damaged(path, error))?;
        if crc32fast::hash(bytes) != self.checksum {
            return Err(damaged(path, format!("wrong checksum at byte {}", self.offset)));
        }
        Ok(bytes)
    }
}
