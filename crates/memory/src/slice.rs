//! Makes the tasks of a thread take turns.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

/// A thread works this long before other tasks get their turn. It bounds the wait for a cancel, and what a heavy query
/// adds to each step of a short one.
const TIME_SLICE: Duration = Duration::from_millis(1);

thread_local!(static SLICE_STARTED: Cell<Instant> = Cell::new(Instant::now()));
thread_local!(static HAS_YIELDED: Cell<bool> = const { Cell::new(false) });

/// Lets other tasks run if this thread has used up its time slice. Every loop over batches calls it.
pub async fn yield_if_due() {
    if SLICE_STARTED.get().elapsed() >= TIME_SLICE {
        start_time_slice();
        HAS_YIELDED.set(true);
        tokio::task::yield_now().await;
    }
}

/// Whether a task has yielded on this thread since the last call.
pub(crate) fn take_yielded() -> bool {
    HAS_YIELDED.take()
}

/// For a thread that has slept, and so has used none of its slice.
pub fn start_time_slice() {
    SLICE_STARTED.set(Instant::now());
}
