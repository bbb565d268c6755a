//! Values of any type as integers in the same order, so that one kind of index serves them all.

use std::cmp::Ordering;

use arrow::{
    array::{Array, ArrayRef, make_comparator},
    compute::SortOptions,
};
use model::{Physical, Result};

use super::paths::Axis;
use crate::cells::{map_integers, nulls_of};

/// So many are sorted in some tens of milliseconds, between two checks for a cancel.
const SORTED_PER_CHECK: usize = 1 << 19;

/// The *ordinals* of one axis. That of a build row compares with any other as their values do.
pub struct Scale {
    /// The build rows' values, and the rows that have one in its order. Integers need neither, as they are their own
    /// ordinals.
    ranked: Option<(ArrayRef, Vec<u32>)>,
    is_reversed: bool,
    pub of_null: i64,
}

impl Scale {
    pub fn new(axis: &Axis, values: &ArrayRef, rows: impl Iterator<Item = usize>) -> Result<Self> {
        let mut ranked = None;
        if !Physical::of(values.data_type()).is_integer() {
            let mut rows: Vec<_> = rows.filter(|&row| values.is_valid(row)).map(|row| row as u32).collect();
            rows.shrink_to_fit();
            let compare = make_comparator(values, values, SortOptions::default())?;
            sort_in_steps(&mut rows, &|&a, &b| compare(a as usize, b as usize))?;
            ranked = Some((values.clone(), rows));
        }
        let of_null = if axis.nulls_are_greatest { i64::MAX } else { i64::MIN };
        Ok(Self { ranked, is_reversed: axis.is_reversed, of_null })
    }

    pub fn ordinals(&self, array: &ArrayRef) -> Result<Vec<i64>> {
        let flip = -i64::from(self.is_reversed);
        let mut ordinals = match &self.ranked {
            None => map_integers(array, |value| value ^ flip),
            Some((values, sorted)) => {
                let compare = make_comparator(values, array, SortOptions::default())?;
                // Odd for a value that some build row has, and even for one between two of those.
                let ordinal = |row| {
                    let below = sorted.partition_point(|&it| compare(it as usize, row).is_lt());
                    let is_there = sorted.get(below).is_some_and(|&it| compare(it as usize, row).is_eq());
                    (2 * below as i64 + i64::from(is_there)) ^ flip
                };
                (0..array.len()).map(ordinal).collect()
            }
        };
        if let Some(nulls) = nulls_of(array) {
            (!nulls.inner()).set_indices().for_each(|row| ordinals[row] = self.of_null);
        }
        Ok(ordinals)
    }
}

/// An unstable sort that a cancel can stop.
pub fn sort_in_steps<T>(items: &mut [T], compare: &impl Fn(&T, &T) -> Ordering) -> Result<()> {
    if items.len() <= SORTED_PER_CHECK {
        items.sort_unstable_by(compare);
        return Ok(());
    }
    let (lesser, _, greater) = items.select_nth_unstable_by(items.len() / 2, compare);
    [lesser, greater].into_iter().try_for_each(|half| memory::check().and_then(|()| sort_in_steps(half, compare)))
}
