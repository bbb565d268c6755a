//! Where the keys are integers that fill their range, the workers' groups are merged by ranges of one key.
//!
//! A hash would leave each partition a thin sample of the whole range. A part of the range is as dense as the whole, so
//! its merge finds groups in a small array, and nothing is hashed (journal 1723).

use arrow::array::RecordBatch;
use model::form::positions;

use crate::cells::{map_integers, nulls_of};

/// A partition then has at most a quarter as many keys as all workers have groups, however uneven they are.
const MOST_SLOTS_PER_GROUP: u64 = 8;

/// The least and the greatest value of each key column. None if it has only NULLs.
pub type Bounds = Vec<Option<(i64, i64)>>;

pub fn widen(bounds: &mut Bounds, others: impl IntoIterator<Item = Option<(i64, i64)>>) {
    for (own, other) in bounds.iter_mut().zip(others) {
        *own = own.iter().copied().chain(other).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }
}

pub struct KeyRanges {
    bounds: Vec<(i64, i64)>,
    /// The key that is divided, and how many of its values each partition has.
    column: usize,
    width: u64,
}

impl KeyRanges {
    /// None unless so many `groups` are dense within the `bounds`.
    pub fn new(bounds: &Bounds, groups: usize, partitions: usize) -> Option<Self> {
        let bounds: Vec<_> = bounds.iter().copied().collect::<Option<_>>()?;
        let values = bounds.iter().map(|&(least, greatest)| greatest.abs_diff(least).saturating_add(1));
        let slots = values.clone().fold(1, u64::saturating_mul);
        let (column, most) = values.enumerate().max_by_key(|&(_, values)| values)?;
        let suits = slots <= groups as u64 * MOST_SLOTS_PER_GROUP && (partitions as u64..1 << 31).contains(&most);
        suits.then(|| Self { bounds, column, width: most.div_ceil(partitions as u64) })
    }

    /// Each row's partition. The keys are the first columns.
    pub fn assign(&self, states: &RecordBatch) -> Vec<u8> {
        let (key, least) = (states.column(self.column), self.bounds[self.column].0);
        // Vectors divide no integers, and a quotient of doubles is exact enough for 31 bits.
        let width = self.width as f64;
        let mut assigned = map_integers(key, move |value| (f64::from(value.wrapping_sub(least) as i32) / width) as u8);
        for row in nulls_of(key).map(|nulls| positions(&!nulls.inner())).unwrap_or_default() {
            assigned[row as usize] = 0;
        }
        assigned
    }

    /// Of the keys in one partition.
    pub fn bounds_of(&self, partition: usize) -> Vec<(i64, i64)> {
        let mut bounds = self.bounds.clone();
        let least = bounds[self.column].0.saturating_add_unsigned(partition as u64 * self.width);
        bounds[self.column] = (least, least.saturating_add_unsigned(self.width - 1));
        bounds
    }
}
