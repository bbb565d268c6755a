//! How many of the process's file descriptors clients hold, with their connections and the spill files of their statements.
//!
//! Quotas bound connections and unread answers. Those who have yet to log in, and statements with many spill files, get only what is left.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nix::sys::resource::{Resource, getrlimit};

/// The limit is the process's, and so is the count.
static HELD: AtomicUsize = AtomicUsize::new(0);

/// Counts as one descriptor until it is dropped.
#[derive(Debug)]
pub struct HeldDescriptor(());

impl HeldDescriptor {
    pub fn count() -> usize {
        HELD.load(Relaxed)
    }

    /// Whether clients hold so many that the rest must be kept for logins, segments and other statements.
    pub(crate) fn are_scarce() -> bool {
        getrlimit(Resource::RLIMIT_NOFILE).is_ok_and(|(limit, _)| Self::count() as u64 >= limit / 8 * 5)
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
