//! Looking keys up in a segment takes one worker, and tens of milliseconds if it builds an index. The others take the
//! next segments meanwhile.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use memory::Account;
use model::Result;
use parking_lot::Mutex;

use super::{Source, Work, find::Found};

/// The rows that were found in so many segments may wait for their turn. Each has at most a sixteenth of its rows.
const MOST_SOURCES_AHEAD: usize = 32;

#[derive(Default)]
pub(super) struct Lookup {
    is_taken: AtomicBool,
    /// None if the segment is scanned.
    outcome: tokio::sync::OnceCell<Option<Mutex<Option<Found>>>>,
}

impl Work {
    /// What `find` gives for the source, whichever worker calls it.
    pub(super) async fn found<'a>(
        &self,
        source: &'a Source,
        account: &Account,
    ) -> Result<&'a Option<Mutex<Option<Found>>>> {
        if let Some(outcome) = source.found.outcome.get() {
            return Ok(outcome);
        }
        let own = self.sources.partition_point(|other| other.position < source.position);
        for next in self.sources[own..].iter().take(MOST_SOURCES_AHEAD) {
            if source.found.outcome.initialized() {
                break;
            }
            if !next.groups.is_empty() && !next.found.is_taken.swap(true, Relaxed) {
                self.find_once(next, account).await?;
            }
        }
        self.find_once(source, account).await
    }

    async fn find_once<'a>(&self, source: &'a Source, account: &Account) -> Result<&'a Option<Mutex<Option<Found>>>> {
        let find = async || Ok(self.find(source, account).await?.map(|found| Some(found).into()));
        source.found.outcome.get_or_try_init(find).await
    }
}
