//! Picking rows out of an array, faster than Arrow does for the short strings that dimensions are made of.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, UInt32Array};
use model::Result;

/// One vector register.
const SHORT_STRING_BYTES: usize = 16;

pub fn take(array: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    let plain = array.as_string_opt::<i32>().filter(|text| text.null_count() == 0 && !text.is_empty());
    let Some(text) = plain.filter(|text| is_short(text)) else {
        return Ok(arrow::compute::take(array, rows, None)?);
    };
    // What lies under a NULL is some row all the same. Its string is copied, and never seen.
    let (offsets, bytes) = (text.value_offsets(), text.value_data());
    let (mut starts, mut ends, mut end) = (vec![0; rows.len()], vec![0; rows.len() + 1], 0_usize);
    for ((&row, start), slot) in rows.values().iter().zip(&mut starts).zip(&mut ends[1..]) {
        let pair = &offsets[row as usize..row as usize + 2];
        end += (pair[1] - pair[0]) as usize;
        (*start, *slot) = (pair[0], end as i32);
    }
    if end > i32::MAX as usize {
        return Ok(arrow::compute::take(array, rows, None)?);
    }
    let mut strings = vec![0; end + SHORT_STRING_BYTES];
    for (&start, pair) in starts.iter().zip(ends.windows(2)) {
        let (from, to, length) = (start as usize, pair[0] as usize, (pair[1] - pair[0]) as usize);
        match bytes.get(from..from + SHORT_STRING_BYTES) {
            // Copying a fixed size is one instruction and not a call. The next string overwrites the excess.
            Some(padded) if length <= SHORT_STRING_BYTES => {
                strings[to..to + SHORT_STRING_BYTES].copy_from_slice(padded)
            }
            _ => strings[to..to + length].copy_from_slice(&bytes[from..from + length]),
        }
    }
    strings.truncate(end);
    let offsets = arrow::buffer::OffsetBuffer::new(ends.into());
    Ok(Arc::new(StringArray::try_new(offsets, strings.into(), rows.nulls().cloned())?))
}

/// On average.
fn is_short(text: &StringArray) -> bool {
    let offsets = text.value_offsets();
    (offsets[text.len()] - offsets[0]) as usize <= text.len() * SHORT_STRING_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_arrow() {
        let strings = ["cut off", "", "é", "exactly sixteen!", "longer than one register", "a", "last"];
        let array = (Arc::new(StringArray::from(strings.to_vec())) as ArrayRef).slice(1, 6);
        let rows = UInt32Array::from(vec![Some(5), Some(3), None, Some(0), Some(1), Some(2), Some(1), Some(4)]);
        assert_eq!(&take(&array, &rows).unwrap(), &arrow::compute::take(&array, &rows, None).unwrap());
    }
}
