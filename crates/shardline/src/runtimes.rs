//! A node's threads, in three groups, between which the kernel chooses.
//!
//! A query passes dozens of messages up and down its trees, and each step is as slow as the slowest of all nodes. So
//! the threads that handle messages do not also work on rows, and heavy work gives way to everything else (journal/146).

use std::{io, time::Duration};

use server::Workers;
use tokio::runtime::{Builder, Runtime};

/// Added to the process's own niceness, this leaves heavy work a tenth of a core that a short statement wants too.
/// More gained nothing, and other programs on the machine take precedence by the same measure.
const HEAVY_NICENESS: i32 = 10;

/// Threads that wait for the disk, beyond one for each working thread. Each costs a stack and an allocator cache.
const SPARE_BLOCKING_THREADS: usize = 3;

/// An idle thread for disk work ends after this long, and its memory goes back.
const BLOCKING_THREAD_IDLE: Duration = Duration::from_secs(5);

/// Binding and planning recurse through a query. Only the part of a stack that is used takes memory.
const STACK_BYTES: usize = 16 << 20;

pub struct Runtimes {
    /// Clients, planning, the catalog and the stages' trees.
    control: Runtime,
    short: Runtime,
    /// Also loads, moves and compaction.
    heavy: Runtime,
}

impl Runtimes {
    pub fn start(threads: usize) -> io::Result<Self> {
        let builder = |name| {
            let mut builder = Builder::new_multi_thread();
            builder
                .worker_threads(threads)
                .max_blocking_threads(threads + SPARE_BLOCKING_THREADS)
                .thread_keep_alive(BLOCKING_THREAD_IDLE)
                .thread_stack_size(STACK_BYTES)
                .thread_name(name)
                .enable_time();
            builder
        };
        Ok(Self {
            control: builder("control").enable_io().build()?,
            short: builder("short").build()?,
            heavy: builder("heavy").on_thread_start(nicer_by(HEAVY_NICENESS)).build()?,
        })
    }

    pub fn workers(&self) -> Workers {
        Workers { short: self.short.handle().clone(), heavy: self.heavy.handle().clone() }
    }

    pub fn run<T>(self, node: impl Future<Output = T>) -> T {
        let outcome = self.control.block_on(node);
        // Whatever was acknowledged is on disk already, so there is nothing to wait for.
        [self.control, self.short, self.heavy].into_iter().for_each(Runtime::shutdown_background);
        outcome
    }
}

/// Gives a function that makes the thread that calls it so much nicer than this one. Only on Linux has each thread a
/// niceness of its own. If the kernel refuses, all threads take equal turns, which costs time and nothing else.
#[expect(unsafe_code, reason = "nix has no wrapper for these two")]
fn nicer_by(steps: i32) -> impl Fn() {
    // SAFETY: neither call touches our memory.
    let ours = unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    move || {
        if cfg!(target_os = "linux") {
            unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, ours + steps) };
        }
    }
}
