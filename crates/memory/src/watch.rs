//! The backstop for work that cannot reserve what it makes and cannot spill it: binding and planning.

use std::sync::Arc;

use model::{Error, Result, SqlState};

use crate::Governor;

/// Binding, and the planning of each stage, may each keep this part of the budget.
const MOST_PERCENT: usize = 25;

/// The kernel is asked whenever the work has grown by this much. Everyday statements never grow so far.
const LOOK_EVERY_BYTES: usize = 512 << 10;

/// What the work has made may be copied whole between two looks, and is copied again to be sent and run.
const COPIES_TO_COME: usize = 2;

/// Follows what one thread allocates, for as long as it does nothing but this work.
pub struct Watch {
    pub(crate) governor: Arc<Governor>,
    pub(crate) budget_bytes: usize,
    pub(crate) thread_bytes: fn() -> i64,
    pub(crate) start_bytes: i64,
    pub(crate) looked_at_bytes: usize,
}

impl Watch {
    /// Fails if the work must stop. It takes a few nanoseconds, unless the work has grown.
    pub fn look(&mut self) -> Result<()> {
        let held_bytes = ((self.thread_bytes)() - self.start_bytes).max(0) as usize;
        if held_bytes < self.looked_at_bytes + LOOK_EVERY_BYTES {
            return Ok(());
        }
        self.looked_at_bytes = held_bytes;
        let most_bytes = self.budget_bytes / 100 * MOST_PERCENT;
        if held_bytes > most_bytes {
            return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
                .with_detail(format!("With this node's memory, a plan may take {most_bytes} bytes."))
                .with_hint(
                    "Put long values, lists or intermediate results into tables, or give the nodes more memory.",
                ));
        }
        if !self.governor.has_headroom(COPIES_TO_COME * held_bytes) {
            return Err(Error::new(SqlState::OUT_OF_MEMORY, "this node has no memory for so large a plan just now")
                .with_hint("Simplify the statement, try again later, or connect to another node."));
        }
        Ok(())
    }
}
