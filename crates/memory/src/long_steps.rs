//! Finds the code that allocates much between two checks.
//!
//! Such a step breaks the budget only when it happens to begin at the ceiling, so waiting for that finds few of them.
//! This is for developers: a backtrace is made inside the allocator, which takes time, locks and memory of its own.

use std::{
    backtrace::Backtrace,
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
};

/// Frames that say nothing about who allocates.
const PLUMBING: [&str; 7] = ["std::", "core::", "alloc::", "memory::", "futures", "tokio::", "__rust"];

const SHOWN_FRAMES: usize = 6;

static LEAST_BYTES: AtomicIsize = AtomicIsize::new(isize::MAX);

/// From now on, a statement's step that grows by more than this is reported on standard error.
pub fn trace_steps_over(bytes: usize) {
    LEAST_BYTES.store(bytes as isize, Relaxed);
}

pub(crate) fn is_traced(grown_bytes: isize) -> bool {
    grown_bytes > LEAST_BYTES.load(Relaxed)
}

pub(crate) fn trace(grown_bytes: isize) {
    let backtrace = Backtrace::force_capture().to_string();
    let frames = backtrace.lines().filter_map(|line| Some(line.split_once(": ")?.1));
    let frames = frames.filter(|name| !PLUMBING.iter().any(|it| name.trim_start_matches('<').starts_with(it)));
    let frames: Vec<_> = frames.take(SHOWN_FRAMES).collect();
    eprintln!("a long step, of {} MiB so far: {}", grown_bytes >> 20, frames.join(", in "));
}
