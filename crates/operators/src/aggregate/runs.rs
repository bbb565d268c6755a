//! Neighbouring rows with equal integer keys, such as the lines of one order. Each run is summed up without any hashing.
//!
//! A hash table whose keys hardly recur after their first run gains nothing over that (journal 2844).

use arrow::array::{Array, ArrayRef, UInt32Array};
use model::form::flatten;

use crate::cells::{map_integers, nulls_of};

pub struct Runs {
    /// The first row of each run.
    pub starts: UInt32Array,
    /// Each row's run.
    pub groups: Vec<u32>,
}

impl Runs {
    /// None if every row is a run. The keys are integers in any form. A run of NULLs may be cut into several.
    pub fn of(keys: &[ArrayRef]) -> Option<Self> {
        let rows = keys.first()?.len();
        let mut ends = vec![0; rows.div_ceil(64)];
        let mut add = |values: &[i64]| ends.iter_mut().zip(changes(values)).for_each(|(ends, own)| *ends |= own);
        for key in keys.iter().map(flatten) {
            add(&map_integers(&key, |value| value));
            nulls_of(&key).inspect(|valid| add(&Vec::from_iter(valid.iter().map(i64::from))));
        }
        (vectors::count_ones(&ends) + 1 < rows).then(|| {
            let later_starts = vectors::positions(&ends).into_iter().map(|end| end + 1);
            let mut groups = vectors::ranks(&ends);
            groups.truncate(rows);
            Self { starts: UInt32Array::from_iter_values([0].into_iter().chain(later_starts)), groups }
        })
    }

    /// Of rows that have these groups.
    pub fn count(groups: &[u32]) -> usize {
        vectors::count_ones(&changes(groups)) + usize::from(!groups.is_empty())
    }
}

/// A bit for each value but the last, set if the next one differs.
fn changes<T: Copy + PartialEq>(values: &[T]) -> Vec<u64> {
    let later = values.get(1..).unwrap_or_default();
    vectors::bits_where(&values[..later.len()], later, |value, next| value != next)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, Int64Array};

    use super::*;

    #[test]
    fn a_run_ends_where_any_key_changes_and_null_is_no_number() {
        let first = Int32Array::from_iter((0..129).map(|row| (row != 4 && row != 5).then_some(row / 64)));
        let second = Int64Array::from_iter_values((0..129).map(|row| row / 100));
        let Runs { starts, groups } = Runs::of(&[Arc::new(first), Arc::new(second)]).unwrap();
        assert_eq!(starts.values(), &[0, 4, 6, 64, 100, 128]);
        assert!(
            (0..129).all(|row| starts.values().partition_point(|&it| it <= row) == groups[row as usize] as usize + 1)
        );
        assert_eq!(Runs::count(&groups), 6);
        assert!(Runs::of(&[Arc::new(Int32Array::from(vec![1, 2, 1]))]).is_none());
    }
}
