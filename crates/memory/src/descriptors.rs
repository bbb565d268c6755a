//! How many of the process's file descriptors clients hold, with their connections and the files that their statements keep open.
//!
//! Quotas bound connections and unread answers. Those who have yet to log in, and statements with many files, get only what is left.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use model::{Error, Result, SqlState};
use nix::sys::resource::{Resource, getrlimit};

/// An account may have this many files open however many descriptors the others hold.
const FILES_FOR_ANY_ACCOUNT: usize = 8;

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

/// Counts as one descriptor, and as one of its account's files.
#[derive(Debug)]
pub struct FileDescriptor {
    _held: HeldDescriptor,
    _files: Arc<()>,
}

impl FileDescriptor {
    /// Fails for an account with many files, if what is left must be kept for logins, writes and other statements.
    pub(crate) fn among(files: &Arc<()>) -> Result<Self> {
        let are_scarce = |(limit, _)| HeldDescriptor::count() as u64 >= limit / 8 * 5;
        if Arc::strong_count(files) > FILES_FOR_ANY_ACCOUNT && getrlimit(Resource::RLIMIT_NOFILE).is_ok_and(are_scarce)
        {
            return Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, "the statement needs too many files at once")
                .with_hint("Simplify it, or raise the limit on open files."));
        }
        Ok(Self { _held: HeldDescriptor::default(), _files: files.clone() })
    }
}
