//! Which versions above the GC watermark still have their files (journal 2902).
//!
//! The watermark keeps the catalog's history from the oldest snapshot on, since a commit is checked against all of it.
//! The files of rows are far larger, and stay only if some snapshot can see them.

use std::{collections::BTreeSet, io};

use model::Version;
use serde::{Deserialize, Serialize};

use super::rows::{ReadRows, Rows, Space};

/// The versions whose rows can be read. One that has left never comes back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readable {
    /// This one and all later ones.
    pub from: Version,
    /// Earlier ones, which snapshots and bookmarks hold.
    pub held: BTreeSet<Version>,
}

impl Readable {
    pub fn load(rows: &impl ReadRows) -> io::Result<Self> {
        Ok(rows.read(&Space::Readable.key([]))?.unwrap_or_default())
    }

    pub fn contains(&self, version: Version) -> bool {
        version >= self.from || self.held.contains(&version)
    }

    /// Whether any of them sees a listing that was added and removed at these versions.
    pub fn sees(&self, added: Version, removed: Version) -> bool {
        removed > self.from || self.held.range(added..).next().is_some_and(|&held| held < removed)
    }

    /// The versions that are in both.
    pub fn and(&self, other: &Self) -> Self {
        let held = self.held.union(&other.held).copied().filter(|&it| self.contains(it) && other.contains(it));
        Self { from: self.from.max(other.from), held: held.collect() }
    }
}

pub(super) fn narrow(rows: &mut Rows, to: &Readable) -> io::Result<()> {
    let readable = Readable::load(rows)?.and(to);
    rows.write(&Space::Readable.key([]), &readable)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn readable(from: u64, held: &[u64]) -> Readable {
        Readable { from: Version(from), held: held.iter().copied().map(Version).collect() }
    }

    #[test]
    fn a_listing_is_seen_from_its_addition_until_before_its_removal() {
        let sees = |added, removed| readable(20, &[5, 10]).sees(Version(added), Version(removed));
        assert!(sees(5, 6) && sees(1, 11) && sees(11, 21) && sees(25, 26));
        assert!(!sees(1, 5) && !sees(6, 10) && !sees(11, 20));
    }

    #[test]
    fn a_version_that_has_left_does_not_come_back() {
        assert_eq!(readable(20, &[5, 10]).and(&readable(30, &[7, 10, 25])), readable(30, &[10, 25]));
        assert_eq!(readable(20, &[5, 10]).and(&readable(8, &[])), readable(20, &[10]));
    }
}
