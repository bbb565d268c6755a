//! The leader renews a lease for each bookmark, as a node does for its snapshots. That keeps the files of its version, and
//! the logs from there on.
//!
//! No answer rests on it. Once the GC watermark has passed a bookmark, reading the changes since then is an error.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use catalog_copy::node::CatalogNode;
use model::Version;
use tokio::time::sleep;

use crate::voter::Voter;

/// A bookmark keeps every table's files of its version, and the catalog's history since. So it is let go after this long, or this many versions.
/// Those of small commits then take about half of the room that the catalog has for inlined rows.
const HELD_FOR: Duration = Duration::from_secs(3600);
const HELD_VERSIONS: u64 = 100_000;

/// For how long this leader has known each bookmarked version.
#[derive(Default)]
struct Ages(BTreeMap<Version, Duration>);

impl Ages {
    /// Gives those that are still to be held, one renewal later.
    fn tick(&mut self, bookmarks: &[Version], latest: Version, gc_watermark: Version) -> Vec<Version> {
        let age = |version| self.0.get(version).map_or(Duration::ZERO, |&age| age + timeouts::RENEW_LEASE_EVERY);
        self.0 = bookmarks.iter().map(|version| (*version, age(version))).collect();
        let oldest = gc_watermark.max(Version(latest.0.saturating_sub(HELD_VERSIONS)));
        self.0.range(oldest..).filter(|(_, age)| **age < HELD_FOR).map(|(&version, _)| version).collect()
    }
}

impl Voter {
    pub(super) async fn hold_bookmarks(&self, node: &CatalogNode) -> Infallible {
        let (mut ages, mut bookmarks, mut read_at) = (Ages::default(), Vec::new(), None);
        loop {
            sleep(timeouts::RENEW_LEASE_EVERY).await;
            let applied = self.machine.applied().borrow().clone();
            if read_at != Some(applied.version)
                && let Ok(read) = self.machine.read(|state, rows| state.bookmarks(rows)).await
            {
                (bookmarks, read_at) = (read, Some(applied.version));
            }
            let held = ages.tick(&bookmarks, applied.version, applied.gc_watermark);
            if !held.is_empty() && node.follower.latest().members().iter().all(|member| !member.is_full) {
                self.office.lock().leases.keep_files_of(&held);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bookmark_is_let_go_once_it_is_collected_too_old_or_too_far_behind() {
        let (mut ages, [old, new]) = (Ages::default(), [10, 20].map(Version));
        assert_eq!(ages.tick(&[old], new, Version(11)), []);
        assert_eq!(ages.tick(&[old, new], Version(HELD_VERSIONS + 11), old), [new]);
        let held = Vec::from_iter(std::iter::from_fn(|| ages.tick(&[old, new], new, old).first().copied()));
        assert_eq!((held.len(), &held[717..]), (719, &[old, new][..]));
    }
}
