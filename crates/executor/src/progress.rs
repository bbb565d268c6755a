use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shards::Groups;

/// How far this node's scans of the current stage have come. Hashing gives all nodes much the same work, so one
/// speaks for all, and nobody need send a report.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Vec<(u64, Started)>>>);

/// Empty until the scan starts, which may be only once a join has built its table.
pub(crate) type Started = Arc<OnceLock<Arc<Groups>>>;

impl Progress {
    /// From 0 to 1. None if the stage scans nothing here.
    pub fn share(&self) -> Option<f64> {
        let scans = self.0.lock();
        let all: u64 = scans.iter().map(|(rows, _)| rows).sum();
        let read = scans.iter().filter_map(|(rows, scan)| Some(*rows as f64 * scan.get()?.share_taken()));
        (all > 0).then(|| read.fold(0.0, |sum, rows| sum + rows) / all as f64)
    }

    pub(crate) fn add_scan(&self, table_rows: u64) -> Started {
        let started = Started::default();
        self.0.lock().push((table_rows, started.clone()));
        started
    }

    /// The scan that was added last.
    pub(crate) fn latest(&self) -> Option<Started> {
        self.0.lock().last().map(|(_, started)| started.clone())
    }

    pub(crate) fn clear(&self) {
        self.0.lock().clear();
    }
}
