//! Picking rows out of several arrays. Together those are far larger than the processor's cache, so values are asked for ahead.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, make_array},
    buffer::{BooleanBuffer, Buffer, NullBuffer},
    datatypes::{ArrowNativeType, DataType},
};

use crate::{Result, take::copy_strings};

const AHEAD_ROWS: usize = 24;

/// One of several arrays or batches, and a row in it.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
pub struct Place {
    pub batch: u32,
    pub row: u32,
}

/// The values at `places`. There is at least one array, and all have the same type and form.
pub fn interleave(arrays: &[&dyn Array], places: &[Place]) -> Result<ArrayRef> {
    let ty = arrays[0].data_type();
    // Looking at each array must not take longer than picking the rows.
    let width = Some(ty).filter(|_| arrays.len() <= places.len()).and_then(|ty| match ty {
        DataType::FixedSizeBinary(width) => Some(*width as usize),
        other => other.primitive_width(),
    });
    let values = match width {
        Some(4) => cells::<4, u32>(arrays, places, u32::from_ne_bytes),
        Some(8) => cells::<8, u64>(arrays, places, u64::from_ne_bytes),
        Some(16) => cells::<16, i128>(arrays, places, i128::from_ne_bytes),
        _ if *ty == DataType::Utf8
            && let Some(texts) = texts(arrays, places) =>
        {
            return Ok(texts);
        }
        _ => {
            let places = Vec::from_iter(places.iter().map(|it| (it.batch as usize, it.row as usize)));
            return Ok(arrow::compute::interleave(arrays, &places)?);
        }
    };
    let data = ArrayData::builder(ty.clone()).len(places.len()).add_buffer(values).nulls(nulls(arrays, places));
    Ok(make_array(data.build()?))
}

fn cells<const WIDTH: usize, T: ArrowNativeType>(
    arrays: &[&dyn Array],
    places: &[Place],
    read: impl Fn([u8; WIDTH]) -> T,
) -> Buffer {
    let all = Vec::from_iter(arrays.iter().map(|array| array.to_data()));
    let cells = Vec::from_iter(all.iter().map(|data| &data.buffers()[0].as_chunks::<WIDTH>().0[data.offset()..]));
    Buffer::from_vec(Vec::from_iter(ahead(&cells, places).map(|(cells, row)| read(cells[row]))))
}

/// Each place's slice and row, some time after that value was asked for.
#[inline(always)]
fn ahead<'a, T>(slices: &'a [&'a [T]], places: &'a [Place]) -> impl Iterator<Item = (&'a [T], usize)> {
    places.iter().enumerate().map(move |(at, place)| {
        let later = places[(at + AHEAD_ROWS).min(places.len() - 1)];
        vectors::prefetch(slices[later.batch as usize], later.row as usize);
        (slices[place.batch as usize], place.row as usize)
    })
}

/// None if they are too long for one array.
fn texts(arrays: &[&dyn Array], places: &[Place]) -> Option<ArrayRef> {
    let (offsets, bytes): (Vec<_>, Vec<_>) = arrays
        .iter()
        .map(|array| (array.as_string::<i32>().value_offsets(), array.as_string::<i32>().value_data()))
        .unzip();
    let (mut ends, mut end) = (vec![0; places.len() + 1], 0);
    let start = |((offsets, row), slot): ((&[i32], usize), &mut i32)| {
        end += (offsets[row + 1] - offsets[row]) as usize;
        *slot = end as i32;
        offsets[row] as u32
    };
    let starts = Vec::from_iter(ahead(&offsets, places).zip(&mut ends[1..]).map(start));
    let source = |at: usize| {
        let later = (at + AHEAD_ROWS).min(places.len() - 1);
        // What is copied may reach into the next line of the cache.
        for offset in [0, 31] {
            vectors::prefetch(bytes[places[later].batch as usize], starts[later] as usize + offset);
        }
        (bytes[places[at].batch as usize], starts[at] as usize)
    };
    // SAFETY: each source and its length are those of a whole text.
    #[expect(unsafe_code, reason = "checking the texts again would take as long as copying them")]
    (end <= i32::MAX as usize).then(|| Arc::new(unsafe { copy_strings(ends, source, nulls(arrays, places)) }) as _)
}

fn nulls(arrays: &[&dyn Array], places: &[Place]) -> Option<NullBuffer> {
    arrays.iter().any(|array| array.null_count() > 0).then_some(())?;
    let all = Vec::from_iter(arrays.iter().map(|array| array.nulls()));
    let is_valid = |at: usize| all[places[at].batch as usize].is_none_or(|it| it.is_valid(places[at].row as usize));
    Some(NullBuffer::new(BooleanBuffer::collect_bool(places.len(), is_valid))).filter(|it| it.null_count() > 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Type, Value, hash::remix};

    #[test]
    fn it_agrees_with_arrow() {
        for ty in [Type::SmallInt, Type::Date, Type::TimestampTz, Type::numeric(30, 2), Type::Uuid, Type::Text] {
            let value = |number: u64| match ty {
                _ if number.is_multiple_of(5) => Value::Null,
                Type::Numeric(_) => Value::Numeric(number.into()),
                Type::Uuid => Value::Bytes(number.to_le_bytes().repeat(2)),
                Type::Text => Value::Text("é".repeat(number as usize % 40)),
                _ => Value::Int(number as i64 % 1000),
            };
            let array = |seed| Value::to_array(ty, &Vec::from_iter((0..53).map(|row| value(remix(row, seed)))));
            let arrays = [array(1).slice(3, 50), array(2), array(3).slice(1, 50)];
            let arrays = Vec::from_iter(arrays.iter().map(AsRef::as_ref));
            for count in [0, 2, 500] {
                let pairs = Vec::from_iter((0..count).map(|at| (at * 7 % 3, at * 11 % 50)));
                let places = Vec::from_iter(pairs.iter().map(|it| Place { batch: it.0 as u32, row: it.1 as u32 }));
                let expected = arrow::compute::interleave(&arrays, &pairs).unwrap();
                assert_eq!(&interleave(&arrays, &places).unwrap(), &expected);
            }
        }
    }
}
