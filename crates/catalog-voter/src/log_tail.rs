//! The end of Raft's log, in memory as well as on disk.
//!
//! Each new entry is read back at once: for every follower, and to be applied. From the disk, each of those reads would
//! wake a thread, and might wait for a sync.

use std::{
    collections::VecDeque,
    ops::{Bound, RangeBounds},
    sync::Arc,
};

use parking_lot::Mutex;

use crate::raft::LogEntry;

/// As they are stored. It is no more than one message may carry.
const KEPT_BYTES: usize = 128 << 10;
const KEPT_ENTRIES: usize = 256;

/// Consecutive entries that are on the disk, each with its size.
#[derive(Clone, Default)]
pub struct LogTail(Arc<Mutex<VecDeque<(LogEntry, usize)>>>);

impl LogTail {
    pub fn extend(&self, entries: Vec<(LogEntry, usize)>) {
        let mut kept = self.0.lock();
        for (entry, bytes) in entries {
            if kept.back().is_some_and(|(last, _)| last.log_id.index + 1 != entry.log_id.index) {
                kept.clear();
            }
            kept.push_back((entry, bytes));
        }
        let mut bytes: usize = kept.iter().map(|(_, bytes)| bytes).sum();
        while bytes > KEPT_BYTES || kept.len() > KEPT_ENTRIES {
            bytes -= kept.pop_front().map_or(0, |(_, bytes)| bytes);
        }
    }

    /// Before any entry is removed from the disk.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// None unless it has all of the range.
    pub fn entries(&self, range: &impl RangeBounds<u64>) -> Option<Vec<LogEntry>> {
        let (Bound::Included(&start), Bound::Excluded(&end)) = (range.start_bound(), range.end_bound()) else {
            return None;
        };
        let kept = self.0.lock();
        let first = kept.front()?.0.log_id.index;
        let places = start.checked_sub(first)? as usize..end.checked_sub(first)? as usize;
        (!places.is_empty() && places.end <= kept.len()).then(|| kept.range(places).map(|it| it.0.clone()).collect())
    }
}
