//! Picking rows out of an array, faster than Arrow does for the short strings that dimensions are made of.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray, UInt32Array},
    buffer::{BooleanBuffer, NullBuffer, OffsetBuffer},
};
use model::Result;

/// Copying this fixed size is a few instructions and not a call. The next string overwrites the excess.
const SHORT_STRING_BYTES: usize = 32;

/// The last strings of an array cannot be copied so. In a small one they matter, and it is padded first.
const MOST_PADDED_BYTES: usize = 4 << 10;

/// What lies under a NULL in `rows` must be a row all the same.
pub fn take(array: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    memory::check()?;
    let by_arrow = || Ok(arrow::compute::take(array, rows, None)?);
    let is_short = |text: &&StringArray| crate::values_bytes(*text) < text.len() * SHORT_STRING_BYTES;
    let Some(text) = array.as_string_opt::<i32>().filter(is_short) else { return by_arrow() };
    let (offsets, picks) = (text.value_offsets(), &rows.values()[..]);
    let length = |row: u32| (offsets[row as usize + 1] - offsets[row as usize]) as usize;
    let (mut ends, mut end) = (vec![0; picks.len() + 1], 0);
    let add = |(slot, length): (&mut i32, usize)| {
        end += length;
        *slot = end as i32;
    };
    match rows.nulls() {
        None => ends[1..].iter_mut().zip(picks.iter().map(|&row| length(row))).for_each(add),
        Some(valid) => {
            let lengths = picks.iter().zip(valid).map(|(&row, valid)| length(row) * usize::from(valid));
            ends[1..].iter_mut().zip(lengths).for_each(add);
        }
    }
    if end > i32::MAX as usize {
        return by_arrow();
    }

    let bytes = text.value_data();
    let padded = (bytes.len() <= MOST_PADDED_BYTES).then(|| [bytes, &[0; SHORT_STRING_BYTES]].concat());
    let (bytes, mut strings) = (padded.as_deref().unwrap_or(bytes), vec![0; end + SHORT_STRING_BYTES]);
    for (&row, pair) in picks.iter().zip(ends.windows(2)) {
        let (from, to, length) = (offsets[row as usize] as usize, pair[0] as usize, (pair[1] - pair[0]) as usize);
        match bytes.get(from..from + SHORT_STRING_BYTES) {
            Some(short) if length <= SHORT_STRING_BYTES => strings[to..to + SHORT_STRING_BYTES].copy_from_slice(short),
            _ => copy_exactly(&bytes[from..from + length], &mut strings[to..to + length]),
        }
    }
    strings.truncate(end);
    let picked = |valid: &NullBuffer| BooleanBuffer::collect_bool(picks.len(), |at| valid.is_valid(picks[at] as usize));
    let nulls = NullBuffer::union(rows.nulls(), text.nulls().map(|valid| picked(valid).into()).as_ref());
    Ok(Arc::new(StringArray::try_new(OffsetBuffer::new(ends.into()), strings.into(), nulls)?))
}

/// If it were inlined, the compiler would make one call of both kinds of copy.
#[inline(never)]
fn copy_exactly(from: &[u8], to: &mut [u8]) {
    to.copy_from_slice(from);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_arrow() {
        let strings = [0, 32, 33, 1].map(|length| Some("x".repeat(length))).into_iter().chain([None, Some("é".into())]);
        for repeats in [1, 1000] {
            let all: ArrayRef = Arc::new(strings.clone().cycle().take(6 * repeats + 1).collect::<StringArray>());
            let (array, last) = (all.slice(1, 6 * repeats), 6 * repeats as u32 - 1);
            let rows: UInt32Array = (0..6).flat_map(|row| [Some(last - row), None, Some(row)]).collect();
            for rows in [rows.clone(), rows.iter().flatten().collect()] {
                assert_eq!(&take(&array, &rows).unwrap(), &arrow::compute::take(&array, &rows, None).unwrap());
            }
        }
    }

    #[test]
    fn a_null_takes_no_room_whatever_row_lies_under_it() {
        let strings = ["x".repeat(1000)].into_iter().chain(vec![String::new(); 1000]);
        let taken = take(&(Arc::new(StringArray::from_iter_values(strings)) as _), &UInt32Array::new_null(100));
        assert_eq!(crate::values_bytes(&taken.unwrap()), 0);
    }
}
