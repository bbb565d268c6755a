//! Segments on one disk: immutable, checksummed Parquet files, and the scan that reads them.
//!
//! A segment is ordinary Parquet that any tool can read. It uses only a few of the format's encodings, and carries an
//! `Index` of its own with each page's place and checksum, so that a scan goes straight to the pages it needs.
//!
//! It must never know the network, or which segments count.

mod chunk_reader;
mod chunk_writer;
mod coded;
mod column_cache;
mod decoded;
mod deletions;
mod dictionary;
mod disk;
mod foreign;
mod group_reader;
mod id_filter;
mod in_memory;
mod index;
mod key_index;
mod keys;
mod missing;
mod new_file;
mod packing;
mod packs;
mod page;
mod prune;
mod request;
mod row_codec;
mod scan;
mod segment_writer;
mod stored_file;
mod sync_queue;
#[cfg(test)]
mod tests;

pub use coded::storable;
pub use deletions::{RowSet, row_ids};
pub use disk::{Disk, Fingerprint, damaged};
pub use foreign::Extremes;
pub use id_filter::{DeletedIds, IdFilter};
pub use in_memory::{Candidates, HeldRows};
pub use index::{is_large_when_decoded, range_of_column, without_bounds};
pub use new_file::NewFile;
pub use request::{RuntimeFilter, ScanRequest};
pub use row_codec::{RowDecoder, RowEncoder};
pub use scan::{Groups, Listing, PathDigest, Repair, Scanner, SegmentFile};
pub use segment_writer::{
    EncodedGroup, FinishedSegment, GROUP_BYTES, GROUP_ROWS, GroupWriter, LEAST_GROUP_ROWS, SegmentWriter, slices,
};
pub use stored_file::{StoredFile, open_file};
