//! The writes that are running on this node, which upkeep and the disk adapt to.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use model::TableId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// So many loads at once are a *parallel load*. Each leaves a segment in every shard, so the segments are many and small.
const PARALLEL_LOADS: usize = 4;

/// Small nodes admit only two loads at a time. So it is enough that the loads have each begun beside another, within this time.
const PARALLEL_WITHIN: Duration = Duration::from_secs(60);

/// Where the rows of a write come from.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Query,
    /// One node deals a client's rows out to all. It draws their sample for the statistics, so the writers do not.
    Client,
}

#[derive(Clone, Default)]
pub(crate) struct Running(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    writes: Vec<(TableId, Origin)>,
    /// When the last few loads began that found another running.
    overlaps: VecDeque<Instant>,
}

/// Its write is listed until it is dropped.
pub(crate) struct Listed(Running, (TableId, Origin));

impl Running {
    pub fn list(&self, table: TableId, origin: Origin) -> Listed {
        let mut state = self.0.lock();
        if origin == Origin::Client && state.loads() > 0 {
            state.overlaps.push_front(Instant::now());
            state.overlaps.truncate(PARALLEL_LOADS - 1);
        }
        state.writes.push((table, origin));
        Listed(self.clone(), (table, origin))
    }

    pub fn has_any(&self) -> bool {
        !self.0.lock().writes.is_empty()
    }

    pub fn has_parallel_load(&self) -> bool {
        let state = self.0.lock();
        state.loads() >= PARALLEL_LOADS
            || state.overlaps.get(PARALLEL_LOADS - 2).is_some_and(|at| at.elapsed() < PARALLEL_WITHIN)
    }

    pub fn has_parallel_load_into(&self, table: TableId) -> bool {
        self.has_parallel_load() && self.0.lock().writes.contains(&(table, Origin::Client))
    }
}

impl State {
    fn loads(&self) -> usize {
        self.writes.iter().filter(|(_, origin)| *origin == Origin::Client).count()
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        if let Some(at) = state.writes.iter().position(|write| *write == self.1) {
            state.writes.swap_remove(at);
        }
    }
}
