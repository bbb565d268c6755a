//! How many of the process's file descriptors clients hold, with their connections and the spill files of their statements.
//!
//! Quotas bound them. The count is for the connections that have yet to log in, which get only what clients leave.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The limit is the process's, and so is the count.
static HELD: AtomicUsize = AtomicUsize::new(0);

/// Counts as one descriptor until it is dropped.
#[derive(Debug)]
pub struct HeldDescriptor(());

impl HeldDescriptor {
    pub fn count() -> usize {
        HELD.load(Relaxed)
    }
}

impl Default for HeldDescriptor {
    fn default() -> Self {
        HELD.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for HeldDescriptor {
    fn drop(&mut self) {
        HELD.fetch_sub(1, Relaxed);
    }
}
