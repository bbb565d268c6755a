//! A node's memory budget, and the disk space that work spills to when the budget runs out.
//!
//! It never knows what the memory is for.

mod backstop;
mod cache;
mod governor;
mod loan;
pub mod record;
mod spill_file;
mod spool;
mod watch;

pub use backstop::Backstop;
pub use cache::Cache;
pub use governor::{Account, Governor, Reservation};
pub use loan::Loan;
pub use spill_file::{Extent, SpillFile};
pub use spool::{Spool, Spooled};
pub use watch::Watch;

use arrow::array::{Array, RecordBatch};

/// The bytes of the rows in `batch`. A slice counts only its own rows, though it keeps its parent's alive.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    let bytes = |array: &dyn Array| array.to_data().get_slice_memory_size().unwrap_or(array.get_buffer_memory_size());
    batch.columns().iter().map(|array| bytes(array)).sum()
}

/// The bytes that keeping `batch` keeps alive: all of every buffer that it points into, each counted once.
pub fn held_bytes(batch: &RecordBatch) -> usize {
    /// An array's own structs, and the owners of its buffers.
    const ARRAY_BYTES: usize = 256;
    let mut buffers = Vec::new();
    for data in batch.columns().iter().map(Array::to_data) {
        let all = data.buffers().iter().chain(data.nulls().map(|nulls| nulls.buffer()));
        buffers.extend(all.map(|buffer| (buffer.data_ptr(), buffer.capacity().max(buffer.len()))));
    }
    buffers.sort_unstable();
    buffers.dedup_by_key(|(start, _)| *start);
    buffers.iter().map(|(_, bytes)| bytes).sum::<usize>() + (batch.num_columns() + 1) * ARRAY_BYTES
}
