//! A column of a join's table in one or two bytes a row, so that picking rows from all over it misses the cache less
//! (journal 2723).

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Date32Array, Int32Array, UInt32Array},
    buffer::ScalarBuffer,
    datatypes::{Date32Type, Int32Type},
};
use model::form;
use vectors::{Clamped, Pod};

/// A shorter column stays in the cache as it is. A longer one could not be packed without a pause.
const ROWS: Range<usize> = 1 << 15..1 << 23;

/// Rows that are this close are picked from the same few lines of the cache.
const NEAR_ROWS: u32 = 256;

/// So many pairs of neighbours tell whether picked rows are near each other.
const SAMPLES: usize = 8;

/// The distance of each value from the least.
pub struct Packed {
    least: i32,
    /// A vector loads only whole words.
    words: Vec<u32>,
    /// Each value has two to this power bytes.
    log_bytes: u32,
}

impl Packed {
    /// The most that `column` takes once it is packed, or zero if it will not be.
    pub fn most_bytes(column: &ArrayRef) -> usize {
        if ROWS.contains(&column.len()) && values_of(column).is_some() { column.len() * size_of::<u16>() } else { 0 }
    }

    /// None if the values are too far apart.
    pub fn new(column: &ArrayRef) -> Option<Self> {
        #[inline(always)]
        fn words_of<T: Pod>(values: &[i32], narrow: impl Fn(i32) -> T) -> Vec<u32> {
            let mut words = vec![0; (values.len() * size_of::<T>()).div_ceil(size_of::<u32>())];
            let places = &mut bytemuck::cast_slice_mut(&mut words)[..values.len()];
            vectors::update(places, values, move |_, value| narrow(value));
            words
        }
        const { assert!(cfg!(target_endian = "little")) };
        let values = values_of(column)?;
        let (least, greatest) =
            vectors::fold(&values, (i32::MAX, i32::MIN), |(low, high), it| (low.min(it), high.max(it)));
        let (words, log_bytes) = match greatest.abs_diff(least) {
            ..0x100 => (words_of(&values, move |value| value.wrapping_sub(least) as u8), 0),
            0x100..0x1_0000 => (words_of(&values, move |value| value.wrapping_sub(least) as u16), 1),
            _ => return None,
        };
        Some(Self { least, words, log_bytes })
    }

    /// As `take` from the `column` that it was made of.
    pub fn pick(&self, column: &ArrayRef, rows: &UInt32Array) -> ArrayRef {
        let (&Self { least, log_bytes, .. }, words) = (self, Clamped::new(&self.words));
        let mask = (1_u32 << (8 << log_bytes)) - 1;
        let value = move |row: u32| {
            let byte = row << log_bytes;
            least.wrapping_add((words.at(byte / 4) >> (byte % 4 * 8) & mask) as i32)
        };
        let (values, nulls) = (ScalarBuffer::from(vectors::map(rows.values(), value)), rows.nulls().cloned());
        match form::as_dictionary(column) {
            Some((_, entries)) => {
                form::dictionary(UInt32Array::new(values.into_inner().into(), nulls), entries.clone())
            }
            None if column.as_primitive_opt::<Date32Type>().is_some() => Arc::new(Date32Array::new(values, nulls)),
            None => Arc::new(Int32Array::new(values, nulls)),
        }
    }
}

/// Whether `rows` jump about. Rows that come in order are picked faster from the column itself.
pub fn are_scattered(rows: &[u32]) -> bool {
    let jumps = |sample: &usize| {
        let at = sample * rows.len() / SAMPLES;
        rows[at].abs_diff(rows[at + 1]) > NEAR_ROWS
    };
    rows.len() >= 2 * SAMPLES && (0..SAMPLES).filter(jumps).count() > SAMPLES / 2
}

/// A column's values or codes, if they have 32 bits and none is NULL.
fn values_of(column: &ArrayRef) -> Option<ScalarBuffer<i32>> {
    let codes = || Some(form::as_dictionary(column)?.0.values().inner().clone().into());
    let integers = || Some(column.as_primitive_opt::<Int32Type>()?.values().clone());
    let dates = || Some(column.as_primitive_opt::<Date32Type>()?.values().clone());
    codes().or_else(integers).or_else(dates).filter(|_| column.null_count() == 0)
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;

    use super::*;

    #[test]
    fn it_picks_what_take_does() {
        let rows = UInt32Array::from_iter((0..3000).map(|at| (at % 11 > 0).then_some(at * 500 % 1001)));
        assert!(are_scattered(rows.values()) && !are_scattered(&Vec::from_iter(0..3000)));
        let entries: ArrayRef = Arc::new(StringArray::from_iter((0..300).map(|at| (at > 9).then(|| at.to_string()))));
        for (least, range) in [(i32::MIN, 255), (-7, 256), (i32::MAX - 65_535, 65_535), (0, 65_536)] {
            let values = || (0..=1000).map(|at| least + at * range / 1000);
            let codes = UInt32Array::from_iter_values((0..=1000).map(|at| 3 + at % range.min(297) as u32));
            let columns: [ArrayRef; 3] = [
                Arc::new(Int32Array::from_iter_values(values())),
                Arc::new(Date32Array::from_iter_values(values())),
                form::dictionary(codes, entries.clone()),
            ];
            for (column, is_packed) in columns.iter().zip([range < 65_536, range < 65_536, true]) {
                let picked = Packed::new(column).map(|packed| form::flatten(&packed.pick(column, &rows)));
                assert_eq!(picked, is_packed.then(|| form::flatten(&model::take(column, &rows).unwrap())));
            }
        }
        assert!(Packed::new(&(Arc::new(Int32Array::from(vec![Some(1), None])) as ArrayRef)).is_none());
    }
}
