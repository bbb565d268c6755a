//! Rows in bulk, in the forms that other programs have them: COPY's text, CSV and binary formats, and Arrow.
//!
//! A node's frontends and the loader share it, so a row means the same whichever way it comes. It never knows where
//! bytes come from or go to.

mod blocks;
mod cast;
pub mod columns;
mod encoder;
mod fields;
mod lines;
pub mod lists;
mod parser;
#[cfg(test)]
mod tests;
mod tuples;

pub use blocks::{blocks_of, check_types, write_block};
pub use cast::{Cast, in_column};
pub use encoder::{Encoder, write_tuple};
pub use fields::{Field, Fields};
pub use lines::{Chunk, Cutter, Lines};
pub use parser::{Parser, chunk_rows};
pub use tuples::{BINARY_HEADER, Tuples};
