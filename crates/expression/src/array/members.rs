//! The members of sets. A set is an array, or a bytea that stands for a series of integers of any length.

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, LargeBinaryArray};
use model::{Error, Result, SqlState, Type};

use super::{Decoder, Integers, Item, Items, items};

/// The set of the integers from `start` to `stop`.
pub fn integer_series(start: i64, stop: i64, step: i64) -> Result<[[u8; 8]; 3]> {
    if step == 0 {
        return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let is_empty = if step > 0 { start > stop } else { start < stop };
    let count = if is_empty { 0 } else { (start.abs_diff(stop) / step.unsigned_abs()).saturating_add(1) };
    Ok([start, step, count as i64].map(i64::to_le_bytes))
}

/// Reads the members of a column of sets into a column of their own.
pub struct Members<'a> {
    sets: Sets<'a>,
    unread: Set<'a>,
    decoder: Decoder,
}

enum Sets<'a> {
    Arrays(&'a LargeBinaryArray),
    Integers(&'a LargeBinaryArray),
    Series(&'a BinaryArray),
}

enum Set<'a> {
    Array(Items<'a>),
    Integers(Integers<'a>),
    Series { next: i64, step: i64, count: u64 },
}

impl<'a> Members<'a> {
    /// `sets` is flat, and `ty` is the members'.
    pub fn new(sets: &'a ArrayRef, ty: Type) -> Self {
        let arrays = if ty.physical().is_integer() { Sets::Integers } else { Sets::Arrays };
        let sets = sets.as_binary_opt().map_or_else(|| Sets::Series(sets.as_binary()), arrays);
        Self { sets, unread: Set::Array(Items::default()), decoder: Decoder::new(ty) }
    }

    /// Turns to the set of this row, and counts its members. A NULL has none.
    #[inline]
    pub fn open(&mut self, row: usize) -> u64 {
        self.unread = match self.sets {
            Sets::Arrays(arrays) if arrays.is_valid(row) => Set::Array(items(arrays.value(row))),
            Sets::Integers(arrays) if arrays.is_valid(row) => Set::Integers(Integers::of(arrays, row)),
            Sets::Series(series) if series.is_valid(row) => {
                let [next, step, count] = [0, 1, 2].map(|at| i64::from_le_bytes(series.value(row).as_chunks().0[at]));
                Set::Series { next, step, count: count as u64 }
            }
            _ => Set::Array(Items::default()),
        };
        match &self.unread {
            Set::Array(items) => items.clone().count() as u64,
            Set::Integers(integers) => integers.clone().count() as u64,
            Set::Series { count, .. } => *count,
        }
    }

    /// Reads so many more members of the open set. Those beyond its end are NULL.
    #[inline]
    pub fn read(&mut self, members: usize) {
        match &mut self.unread {
            Set::Array(items) => (0..members).for_each(|_| self.decoder.push(items.next().unwrap_or(Item::NULL))),
            Set::Integers(integers) => (0..members).for_each(|_| self.decoder.push_integer(integers.next().flatten())),
            Set::Series { next, step, count } => {
                for _ in 0..members {
                    self.decoder.push_integer((*count > 0).then_some(*next));
                    (*next, *count) = (next.wrapping_add(*step), count.saturating_sub(1));
                }
            }
        }
    }

    /// The members that have been read since the last call.
    pub fn finish(&mut self) -> ArrayRef {
        self.decoder.finish()
    }
}
