//! Drawing from the counters of sequences.

use catalog_copy::Snapshot;
use catalog_state::state::Command;
use model::{Counter, CounterId, Result, SqlState};

use crate::Catalog;

impl Catalog {
    /// Takes `count` values of a sequence for good, and gives its counter as it was.
    pub async fn draw(&self, counter: CounterId, count: u32) -> Result<Counter> {
        let offset_in = |snapshot: &Snapshot| model::interrupt::caught(|| Some(snapshot.count_of(counter)?.offset));
        let mut offset = offset_in(&self.latest())?.unwrap_or(0);
        loop {
            let command = match offset {
                0 => Command::Draw { counter, count },
                _ => Command::DrawWithOffset { counter, count, offset },
            };
            match self.propose(command).await {
                // Unless the counter is gone, a `setval` has just changed its offset.
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {
                    offset = offset_in(Box::pin(self.pin()).await?.snapshot())?.ok_or(error)?
                }
                drawn => return Ok(Counter { offset, ..Counter::plain(drawn?) }),
            }
        }
    }
}
