//! How far a sequence has come. The catalog keeps this apart from the definition, and outside all transactions.

use serde::{Deserialize, Serialize};

use crate::Sequence;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    /// The steps from the sequence's first value to its next one.
    pub drawn: u64,
    /// What `setval` has added to all values, if it named one between two steps.
    pub offset: i64,
    /// As in PostgreSQL: whether the sequence shows its last value, and not its next.
    pub is_called: bool,
}

impl Counter {
    /// One that only draws have moved. No other can be stored before cluster version 5.
    pub fn plain(drawn: u64) -> Self {
        Self { drawn, offset: 0, is_called: drawn != 0 }
    }

    pub fn is_plain(self) -> bool {
        self == Self::plain(self.drawn)
    }

    /// Takes so many values, and gives the counter as it was.
    pub fn draw(&mut self, count: u64) -> Self {
        let (drawn, is_called) = (self.drawn.wrapping_add(count), self.is_called || count > 0);
        std::mem::replace(self, Self { drawn, is_called, ..*self })
    }

    /// The sequence, with the offset in its first value.
    pub fn applied_to(self, sequence: &Sequence) -> Sequence {
        Sequence { first: sequence.first.saturating_add(self.offset.into()), ..sequence.clone() }
    }
}
