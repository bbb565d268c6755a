//! Files outside the cluster, in a folder or in S3: listing them, reading Parquet and CSV, and writing both.
//!
//! Nodes and the command line share it, so a file means the same whoever reads it. `sources` lists files, `reader` turns
//! one into columns, and `writer` does the reverse. A node reaches them through a `fence`, fixes a statement's files in
//! `find`, reads its splits in `scan`, and writes its share in `export`. `table` adds what Iceberg and Delta Lake need.
//!
//! It never knows who is asking, or where rows go.

mod blocking;
mod csv;
mod errors;
mod exact;
mod export;
mod fence;
mod find;
mod folders;
mod local;
mod matching;
mod names;
pub mod new_file;
mod new_table;
mod odd_keys;
mod options;
mod own_mark;
mod parquet;
mod reader;
mod room;
mod s3_client;
mod scan;
mod sealed;
mod sources;
mod spelling;
mod store;
mod table;
mod table_formats;
mod untyped;
mod values;
mod writer;

pub use blocking::blocking;
pub use csv::Dialect;
pub use errors::{explained, with_flags};
pub use export::{Destination, MANIFEST, PROBE, Share, Unnamed};
pub use find::find;
pub use new_table::Inference;
pub use options::{LISTING, ReadOptions, WriteOptions};
pub use reader::{OpenFile, Piece, Rows, Span};
pub use room::prepare_node;
pub use scan::scan;
pub use sealed::{open_password, seal, seal_password};
pub use sources::{Warn, digest, list};
pub use store::{File, Format, Location, Place};
pub use table::Append;
pub use table_formats::is_forbidden;
pub use writer::{Encoded, Encoding, FILE_BYTES, FileWriter, mark_unfinished, withdraw};
