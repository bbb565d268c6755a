//! A node's memory budget, and the disk space that work spills to when the budget runs out.
//!
//! It never knows what the memory is for.

mod governor;
mod spool;

pub use governor::{Account, Governor, Reservation};
pub use spool::{Spool, Spooled};

use arrow::array::{Array, RecordBatch};

/// The bytes of the rows in `batch`. A slice counts only its own rows, though it keeps its parent's alive.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    let bytes = |array: &dyn Array| array.to_data().get_slice_memory_size().unwrap_or(array.get_buffer_memory_size());
    batch.columns().iter().map(|array| bytes(array)).sum()
}
