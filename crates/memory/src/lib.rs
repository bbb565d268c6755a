//! A node's memory budget, and the disk space that work spills to when the budget runs out.
//!
//! It never knows what the memory is for.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod background;
mod backstop;
mod cache;
mod ceiling;
mod cpu;
mod crowding;
mod descriptors;
mod disk_space;
mod file_calls;
mod governor;
mod hot_cache;
mod in_place;
mod in_turns;
mod loans;
mod long_steps;
mod overstay;
mod pace;
pub mod record;
mod slice;
mod spawn;
mod spill_file;
mod spill_shares;
mod spool;
mod tenants;
mod throttle;
mod watch;

pub use background::Priority;
pub use backstop::{Allocator, Backstop};
pub use cache::Cache;
pub use ceiling::{allocating, freed, transferred};
pub use cpu::{CpuMeter, thread_cpu_time};
pub use crowding::is_from_crowding;
pub use descriptors::{FileDescriptor, HeldDescriptor};
pub use disk_space::DiskSpace;
pub use file_calls::{
    FileCalls, file_call, oldest_sync, read_at_or_stop, set_disk_hangs, sync_call, use_helper_for_files,
};
pub use governor::{Account, Governor, Reservation};
pub use hot_cache::HotCache;
pub use in_place::check_in_place;
pub use in_turns::{InTurns, let_woken_task_run};
pub use loans::{Borrower, Loan};
pub use long_steps::trace_steps_over;
pub use overstay::Allowance;
pub use pace::PaceMeter;
pub use slice::{start_time_slice, yield_if_due};
pub use spawn::{Caller, Owner, Tasks, TheNode, spawn, spawn_blocking, spawn_blocking_on, spawn_on, spawn_thread};
pub use spill_file::{Extent, SpillFile};
pub use spool::{Spool, Spooled};
pub use tenants::Tenancy;
pub use throttle::Throttle;
pub use watch::{StopOnDrop, Watch, check, check_every, check_room, check_room_for, interruptible, observe_turns};

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, downcast_primitive_array},
    buffer::Buffer,
    datatypes::DataType,
};
use model::{Type, form::Form};

/// An array's own structs, and the owners of its buffers.
const ARRAY_BYTES: usize = 256;

/// Whoever gathers small batches stops at this many arrays, which take a megabyte however few rows they have.
pub const MOST_GATHERED_ARRAYS: usize = (1 << 20) / ARRAY_BYTES;

/// What a value of this type takes in a batch at least, even a NULL.
pub fn least_value_bytes(ty: Type) -> usize {
    match ty.arrow() {
        DataType::Boolean => 1,
        DataType::FixedSizeBinary(width) => width as usize,
        DataType::LargeBinary => size_of::<i64>(),
        other => other.primitive_width().unwrap_or(size_of::<i32>()),
    }
}

/// The bytes of the rows in `batch`, once it is flat. A slice counts only its own rows, though it keeps its parent's alive.
///
/// A boolean counts as a byte, which is the least that it takes in a sort key, a hash table or an answer.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    let bytes = |array: &ArrayRef| {
        let rows = array.len();
        let fixed_bytes = match model::form::flat_type(array.data_type()) {
            _ if Form::of(array) == Form::Scaled => rows * array.data_type().primitive_width().unwrap_or(0),
            DataType::Boolean => rows,
            DataType::Utf8 | DataType::Binary => (rows + 1) * size_of::<i32>(),
            DataType::LargeBinary => (rows + 1) * size_of::<i64>(),
            DataType::FixedSizeBinary(width) => rows * width as usize,
            other => other.primitive_width().map_or_else(|| array.get_buffer_memory_size(), |width| rows * width),
        };
        fixed_bytes + model::form::varying_bytes(array) + array.nulls().map_or(0, |_| rows.div_ceil(8))
    };
    batch.columns().iter().map(bytes).sum()
}

/// The bytes that keeping `batch` keeps alive: all of every buffer that it points into, each counted once.
pub fn held_bytes(batch: &RecordBatch) -> usize {
    buffers_bytes(batch.columns()) + (batch.num_columns() + 1) * ARRAY_BYTES
}

/// As `held_bytes`, without what the arrays themselves take.
pub fn buffers_bytes(arrays: &[ArrayRef]) -> usize {
    let mut buffers = Vec::with_capacity(2 * arrays.len());
    let mut add = |buffer: &Buffer| buffers.push((buffer.data_ptr(), buffer.capacity().max(buffer.len())));
    let entries = arrays.iter().filter_map(|array| Some(array.as_any_dictionary_opt()?.values()));
    for array in arrays.iter().chain(entries).map(AsRef::as_ref) {
        array.nulls().inspect(|nulls| add(nulls.buffer()));
        // The last arm would do for all, but it allocates and counts references.
        downcast_primitive_array!(
            array => add(array.values().inner()),
            DataType::Utf8 => {
                let texts = array.as_string::<i32>();
                [texts.offsets().inner().inner(), texts.values()].into_iter().for_each(&mut add)
            }
            _ => array.to_data().buffers().iter().for_each(&mut add),
        );
    }
    buffers.sort_unstable();
    buffers.dedup_by_key(|(start, _)| *start);
    buffers.iter().map(|(_, bytes)| bytes).sum()
}
