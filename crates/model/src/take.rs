//! Picking rows out of an array, faster than Arrow does for numbers and for the short strings that dimensions are made of.

use std::{mem::MaybeUninit, sync::Arc};

use arrow::{
    array::*,
    buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer},
    datatypes::*,
};
use vectors::Pod;

use crate::{Result, form};

/// Copying this fixed size is a few instructions and not a call. The next string overwrites the excess.
const SHORT_STRING_BYTES: usize = 64;

/// The last strings of an array cannot be copied so. In a small one they matter, and it is padded first.
const MOST_PADDED_BYTES: usize = 4 << 10;

/// The result has the form of `array`. What lies under a NULL in `rows` must be a row all the same, if there are any.
pub fn take(array: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    fn numbers<T: ArrowPrimitiveType<Native: Pod>>(array: &ArrayRef, rows: &UInt32Array) -> ArrayRef {
        Arc::new(take_primitive(array.as_primitive::<T>(), rows))
    }
    let is_short = |text: &StringArray| form::varying_bytes(text) < text.len() * SHORT_STRING_BYTES;
    Ok(match array.data_type() {
        _ if array.is_empty() => arrow::compute::take(array, rows, None)?,
        DataType::Int16 => numbers::<Int16Type>(array, rows),
        DataType::Int32 => numbers::<Int32Type>(array, rows),
        DataType::Date32 => numbers::<Date32Type>(array, rows),
        DataType::Int64 => numbers::<Int64Type>(array, rows),
        DataType::Float64 => numbers::<Float64Type>(array, rows),
        DataType::Timestamp(TimeUnit::Microsecond, _) => numbers::<TimestampMicrosecondType>(array, rows),
        DataType::Decimal64(..) => numbers::<Decimal64Type>(array, rows),
        DataType::Decimal128(..) => numbers::<Decimal128Type>(array, rows),
        DataType::Boolean => {
            Arc::new(BooleanArray::new(take_bits(array.as_boolean().values(), rows.values()), take_nulls(array, rows)))
        }
        DataType::FixedSizeBinary(16) => {
            let cells = array.as_fixed_size_binary().value_data().as_chunks::<16>().0;
            let picked = vectors::gather(&cells[..array.len()], rows.values()).into_flattened();
            Arc::new(FixedSizeBinaryArray::try_new(16, picked.into(), take_nulls(array, rows))?)
        }
        DataType::Utf8 if is_short(array.as_string()) => take_short_strings(array.as_string(), rows)?,
        _ if let Some((codes, entries)) = form::as_dictionary(array) => {
            form::dictionary(take_primitive(codes, rows), entries.clone())
        }
        _ => arrow::compute::take(array, rows, None)?,
    })
}

/// `array` may be empty only if `rows` is.
pub fn take_primitive<T: ArrowPrimitiveType<Native: Pod>>(
    array: &PrimitiveArray<T>,
    rows: &UInt32Array,
) -> PrimitiveArray<T> {
    let values = vectors::gather(array.values(), rows.values());
    PrimitiveArray::new(values.into(), take_nulls(array, rows)).with_data_type(array.data_type().clone())
}

fn take_nulls(array: &dyn Array, rows: &UInt32Array) -> Option<NullBuffer> {
    let own = array.nulls().filter(|nulls| nulls.null_count() > 0);
    let own = own.map(|nulls| NullBuffer::new(take_bits(nulls.inner(), rows.values())));
    NullBuffer::union(rows.nulls(), own.as_ref()).filter(|nulls| nulls.null_count() > 0)
}

pub fn take_bits(bits: &BooleanBuffer, rows: &[u32]) -> BooleanBuffer {
    // Vectors load words and not bytes, so few bits are copied into words first.
    let words = if bits.len() / 32 <= rows.len() {
        vectors::gather_bits(&Vec::from_iter(bits.bit_chunks().iter_padded()), rows)
    } else {
        vectors::bits_where(rows, rows, |row, _| bits.value(row as usize))
    };
    BooleanBuffer::new(words.into(), 0, rows.len())
}

fn take_short_strings(text: &StringArray, rows: &UInt32Array) -> Result<ArrayRef> {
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
        return Ok(arrow::compute::take(text, rows, None)?);
    }

    let bytes = text.value_data();
    let padded = (bytes.len() <= MOST_PADDED_BYTES).then(|| [bytes, &[0; SHORT_STRING_BYTES]].concat());
    let bytes = padded.as_deref().unwrap_or(bytes);
    // SAFETY: each source and its length are those of a whole string of `text`, or that length is zero.
    #[expect(unsafe_code, reason = "checking the strings again would take as long as copying them")]
    Ok(Arc::new(unsafe {
        copy_strings(ends, |at| (bytes, offsets[picks[at] as usize] as usize), take_nulls(text, rows))
    }))
}

/// The strings that lie between `ends`, which rise from zero. `source` gives the bytes that each is in, and where it starts.
///
/// # Safety
///
/// Each must be valid UTF-8, and `nulls` must have a row for each.
#[inline(always)]
#[expect(unsafe_code, reason = "checking the strings again would take as long as copying them")]
pub(crate) unsafe fn copy_strings<'a>(
    ends: Vec<i32>,
    source: impl Fn(usize) -> (&'a [u8], usize),
    nulls: Option<NullBuffer>,
) -> StringArray {
    /// Copies this fixed size of each, and only what is longer by a call.
    #[inline(always)]
    fn copy<'a, const BYTES: usize>(ends: &[i32], source: impl Fn(usize) -> (&'a [u8], usize)) -> Vec<u8> {
        let end = ends[ends.len() - 1] as usize;
        let mut strings = Vec::with_capacity(end + BYTES);
        let room = strings.spare_capacity_mut();
        for (at, pair) in ends.windows(2).enumerate() {
            let ((bytes, from), to, length) = (source(at), pair[0] as usize, (pair[1] - pair[0]) as usize);
            match bytes.get(from..from + BYTES).filter(|_| length <= BYTES) {
                Some(fixed) => room[to..to + BYTES].copy_from_slice(as_uninit(fixed)),
                None => copy_exactly(as_uninit(&bytes[from..from + length]), &mut room[to..to + length]),
            }
        }
        // SAFETY: the ends rise from zero, and all bytes between two of them have been written.
        unsafe { strings.set_len(end) };
        strings
    }
    #[inline(always)]
    fn as_uninit(bytes: &[u8]) -> &[MaybeUninit<u8>] {
        // SAFETY: both have the same layout, and nothing is written through the result.
        unsafe { std::slice::from_raw_parts(bytes.as_ptr().cast(), bytes.len()) }
    }
    let longest =
        vectors::zip_noting(&ends[1..], &ends[..ends.len() - 1], |end, start| ((), (end - start - 1).max(0) as u64)).1;
    let strings = match longest {
        ..16 => copy::<16>(&ends, source),
        16..32 => copy::<32>(&ends, source),
        _ => copy::<SHORT_STRING_BYTES>(&ends, source),
    };
    // SAFETY: the ends rise from zero to the length of `strings`, and between two of them lies a whole string.
    unsafe { StringArray::new_unchecked(OffsetBuffer::new_unchecked(ends.into()), strings.into(), nulls) }
}

/// As `StringArray::try_new`, but faster for ASCII.
pub fn checked_texts(offsets: OffsetBuffer<i32>, bytes: Buffer, nulls: Option<NullBuffer>) -> Result<StringArray> {
    if !vectors::fold(&bytes, 0_u8, |all, byte| all | byte).is_ascii() {
        return Ok(StringArray::try_new(offsets, bytes, nulls)?);
    }
    let (offsets, bytes, nulls) = BinaryArray::try_new(offsets, bytes, nulls)?.into_parts();
    // SAFETY: any part of ASCII is UTF-8.
    #[expect(unsafe_code, reason = "Arrow would also look at the first byte of every string")]
    Ok(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
}

/// If it were inlined, the compiler would make one call of both kinds of copy.
#[inline(never)]
fn copy_exactly(from: &[MaybeUninit<u8>], to: &mut [MaybeUninit<u8>]) {
    to.copy_from_slice(from);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_arrow() {
        let strings =
            [0, 32, 33, 1, 64, 65].map(|length| Some("x".repeat(length))).into_iter().chain([None, Some("é".into())]);
        for repeats in [1, 1000] {
            let all: ArrayRef = Arc::new(strings.clone().cycle().take(8 * repeats + 1).collect::<StringArray>());
            let (array, last) = (all.slice(1, 8 * repeats), 8 * repeats as u32 - 1);
            let rows: UInt32Array = (0..8).flat_map(|row| [Some(last - row), None, Some(row)]).collect();
            for rows in [rows.clone(), rows.iter().flatten().collect()] {
                assert_eq!(&take(&array, &rows).unwrap(), &arrow::compute::take(&array, &rows, None).unwrap());
            }
        }
    }

    #[test]
    fn a_null_takes_no_room_whatever_row_lies_under_it() {
        let strings = ["x".repeat(1000)].into_iter().chain(vec![String::new(); 1000]);
        let taken = take(&(Arc::new(StringArray::from_iter_values(strings)) as _), &UInt32Array::new_null(100));
        assert_eq!(form::varying_bytes(&taken.unwrap()), 0);
    }
}
