//! A stream of commits replaces small segments all the time. What the caches have of them must go with their files, or
//! a node's memory would grow until every cache is full.

use std::{os::unix::ffi::OsStrExt, path::Path};

use hashbrown::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::Scanner;

/// Stands for a file's path. If two have the same, one of them is at worst read again.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PathDigest(u64);

impl PathDigest {
    pub fn of(path: &Path) -> Self {
        Self(xxh3_64(path.as_os_str().as_bytes()))
    }
}

impl Scanner {
    /// Drops those that no lookup or scan has read since the last call. Given time, rare keys would bring in every page of a table.
    pub fn forget_unused_pages(&self) {
        self.pages.age();
        self.columns.age();
    }

    /// It goes through all that is cached, so call it for many files at once.
    pub fn forget(&self, deleted: impl IntoIterator<Item = PathDigest>) {
        let (deleted, mut files) = (HashSet::<_>::from_iter(deleted), HashSet::new());
        if !deleted.is_empty() {
            self.indexes.forget(|&file, (_, path)| deleted.contains(path).then(|| files.insert(file)).is_some());
        }
        if !files.is_empty() {
            self.live.forget(|all, _| all.iter().any(|(file, _)| files.contains(file)));
            self.key_indexes.forget(|(file, _)| files.contains(file));
            self.pages.forget(|(file, ..)| files.contains(file));
            self.columns.forget(&files);
        }
    }
}
