//! Values of any type as plain bytes, so that hashing, comparing and storing them is written once.

use std::{
    hash::{BuildHasher, Hasher},
    ops::Range,
    sync::Arc,
};

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, UInt32Array, make_array},
    buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer},
    datatypes::*,
};
use hashbrown::DefaultHashBuilder;
use model::{Result, Type, form, long_numeric};

/// The values of an array. What lies under a NULL means nothing.
pub enum Cells {
    Bits(BooleanBuffer),
    Fixed { bytes: Buffer, width: usize },
    Varying { bytes: Buffer, offsets: OffsetBuffer<i32> },
}

impl Cells {
    pub fn new(array: &dyn Array) -> Self {
        let varying = |bytes: &Buffer, offsets: &OffsetBuffer<i32>| Self::Varying {
            bytes: bytes.clone(),
            offsets: offsets.clone(),
        };
        match array.data_type() {
            DataType::Boolean => Self::Bits(array.as_boolean().values().clone()),
            DataType::Utf8 => varying(array.as_string::<i32>().values(), array.as_string::<i32>().offsets()),
            DataType::Binary => varying(array.as_binary::<i32>().values(), array.as_binary::<i32>().offsets()),
            DataType::LargeBinary => {
                varying(array.as_binary::<i64>().values(), &long_numeric::offsets(array.as_binary()))
            }
            other => {
                let (data, width) = (array.to_data(), width_bytes(other).expect("all other types have a width"));
                Self::Fixed {
                    bytes: data.buffers()[0].slice_with_length(data.offset() * width, data.len() * width),
                    width,
                }
            }
        }
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> &[u8] {
        match self {
            Self::Bits(bits) => [&[0], &[1]][usize::from(bits.value(row))],
            Self::Fixed { bytes, width } => &bytes[row * width..][..*width],
            Self::Varying { bytes, offsets } => &bytes[offsets[row] as usize..offsets[row + 1] as usize],
        }
    }
}

/// As `==`, but without a call for the usual lengths of keys.
#[inline(always)]
pub fn are_equal(a: &[u8], b: &[u8]) -> bool {
    fn at_both_ends<const BYTES: usize>(a: &[u8], b: &[u8]) -> bool {
        (a.first_chunk::<BYTES>() == b.first_chunk()) & (a.last_chunk::<BYTES>() == b.last_chunk())
    }
    a.len() == b.len()
        && match a.len() {
            8..16 => at_both_ends::<8>(a, b),
            16..32 => at_both_ends::<16>(a, b),
            32..=64 => at_both_ends::<32>(a, b),
            _ => a == b,
        }
}

/// Goes on from the hash of the cells `before`. For the usual lengths of keys it makes no call.
#[inline(always)]
pub fn hash_cell(hasher: &DefaultHashBuilder, before: u64, cell: &[u8]) -> u64 {
    let mut state = hasher.build_hasher();
    state.write_u64(before ^ (cell.len() as u64).rotate_right(16));
    let mut write = |word: &[u8; 16]| state.write_u128(u128::from_ne_bytes(*word));
    match cell.last_chunk() {
        Some(last) => cell[..cell.len() - 1].as_chunks().0.iter().chain([last]).for_each(&mut write),
        None => state.write(cell),
    }
    state.finish()
}

/// None if lengths vary.
pub fn width_bytes(ty: &DataType) -> Option<usize> {
    match ty {
        DataType::Boolean => Some(1),
        DataType::FixedSizeBinary(width) => Some(*width as usize),
        other => other.primitive_width(),
    }
}

/// What each value of varying length takes beside its own bytes.
pub fn offset_bytes(array: &dyn Array) -> usize {
    if *array.data_type() == DataType::LargeBinary { size_of::<i64>() } else { size_of::<i32>() }
}

/// The most that the array takes once it is flat, without the marks of its NULLs. It is not scaled.
pub fn flat_bytes(array: &ArrayRef) -> usize {
    if let Some(width) = width_bytes(&form::flat_type(array.data_type())) {
        return array.len() * width;
    }
    let Some((codes, entries)) = form::as_dictionary(array) else {
        return form::varying_bytes(array) + array.len() * offset_bytes(array);
    };
    form::coded_bytes(codes, entries) + array.len() * offset_bytes(entries)
}

/// Whether `each_integer` can read the type.
pub fn is_integer(ty: Type) -> bool {
    ty.physical().is_integer()
}

/// Runs `$body` with the array's values as an iterator of `i64`, compiled anew for each type.
macro_rules! with_integers {
    ($array:expr, |$values:ident| $body:expr) => {
        with_integers!($array, $values, $body, Int16: Int16Type, Int32: Int32Type, Date32: Date32Type, Int64: Int64Type)
    };
    ($array:expr, $values:ident, $body:expr, $($name:ident: $ty:ty),*) => {
        match $array.data_type() {
            $(DataType::$name => {
                let $values = $array.as_primitive::<$ty>().values().iter().map(|&value| i64::from(value));
                $body
            })*
            DataType::Boolean => {
                let $values = $array.as_boolean().values().iter().map(i64::from);
                $body
            }
            _ => {
                let $values = $array.as_primitive::<TimestampMicrosecondType>().values().iter().copied();
                $body
            }
        }
    };
}

/// Calls `visit` with every row and its value, NULL or not, and with that row's element of `beside`.
#[inline(always)]
pub fn each_integer<B>(array: &dyn Array, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, i64)) {
    with_integers!(array, |values| beside.zip(values).for_each(|(b, value)| visit(b, value)));
}

#[inline(always)]
pub fn map_integers<T>(array: &dyn Array, map: impl Fn(i64) -> T + Copy) -> Vec<T> {
    let narrow = |values: &[i32]| vectors::map(values, move |value| map(value.into()));
    let wide = |values: &[i64]| vectors::map(values, map);
    match array.data_type() {
        DataType::Int32 => narrow(array.as_primitive::<Int32Type>().values()),
        DataType::Date32 => narrow(array.as_primitive::<Date32Type>().values()),
        DataType::Int64 => wide(array.as_primitive::<Int64Type>().values()),
        _ => wide(&with_integers!(array, |values| values.collect::<Vec<_>>())),
    }
}

/// The least and the greatest value, if it is a flat array of integers that are not all NULL.
pub fn bounds_of(array: &ArrayRef) -> Option<(i64, i64)> {
    fn of<T: ArrowPrimitiveType<Native: Ord + Into<i64> + vectors::Pod>>(array: &ArrayRef) -> Option<(i64, i64)> {
        let mut values = array.as_primitive::<T>().values().clone();
        if let Some(nulls) = nulls_of(array) {
            values = vectors::gather(&values, &form::positions(nulls.inner())).into();
        }
        let first = *values.first()?;
        let (least, greatest) = vectors::fold(&values, (first, first), |(low, high), it| (low.min(it), high.max(it)));
        Some((least.into(), greatest.into()))
    }
    match array.data_type() {
        DataType::Boolean => Some((0, 1)),
        DataType::Int16 => of::<Int16Type>(array),
        DataType::Int32 => of::<Int32Type>(array),
        DataType::Int64 => of::<Int64Type>(array),
        DataType::Date32 => of::<Date32Type>(array),
        DataType::Timestamp(..) => of::<TimestampMicrosecondType>(array),
        _ => None,
    }
}

/// The array's NULLs, unless it has none.
pub fn nulls_of(array: &dyn Array) -> Option<&NullBuffer> {
    array.nulls().filter(|nulls| nulls.null_count() > 0)
}

/// A growing column of cells, from which arrays are cut.
pub struct CellStore {
    ty: DataType,
    width: Option<usize>,
    bytes: Vec<u8>,
    /// Where each cell ends, if their lengths vary.
    ends: Vec<usize>,
    valid: Vec<bool>,
}

impl CellStore {
    pub fn new(ty: Type) -> Self {
        let ty = ty.arrow();
        Self { width: width_bytes(&ty), ty, bytes: Vec::new(), ends: Vec::new(), valid: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, cell: Option<&[u8]>) {
        self.valid.push(cell.is_some());
        match cell {
            Some(cell) => self.bytes.extend_from_slice(cell),
            None => self.bytes.resize(self.bytes.len() + self.width.unwrap_or(0), 0),
        }
        if self.width.is_none() {
            self.ends.push(self.bytes.len());
        }
    }

    /// Pushes these rows of an array. They are in order.
    pub fn extend(&mut self, array: &ArrayRef, rows: &UInt32Array) {
        let array = match rows.len() == array.len() {
            true => array.clone(),
            false => model::take(array, rows).expect("they are no larger than the array"),
        };
        let array = form::flatten(&array);
        match Cells::new(&array) {
            Cells::Bits(bits) => self.bytes.extend(bits.iter().map(u8::from)),
            Cells::Fixed { bytes, .. } => self.bytes.extend_from_slice(&bytes),
            Cells::Varying { bytes, offsets } => {
                let (first, start) = (offsets[0] as usize, self.bytes.len());
                let bytes = &bytes[first..offsets[array.len()] as usize];
                self.reserve_varying(bytes.len());
                self.bytes.extend_from_slice(bytes);
                self.ends.extend(offsets[1..].iter().map(|&end| start + (end as usize - first)));
            }
        }
        match nulls_of(&array) {
            Some(nulls) => self.valid.extend(nulls),
            None => self.valid.resize(self.valid.len() + array.len(), true),
        }
    }

    /// Of cells whose lengths vary. The loop has no branch that depends on a load, so the loads overlap.
    pub fn get_all(&self, rows: &[u32]) -> Vec<&[u8]> {
        let (ends, bytes) = (&self.ends[..], &self.bytes[..]);
        let cell = |row: usize| &bytes[ends[row.saturating_sub(1)] * usize::from(row > 0)..ends[row]];
        rows.iter().map(|&row| cell(row as usize)).collect()
    }

    #[inline]
    pub fn start(&self, row: usize) -> usize {
        self.width.map_or_else(|| row.checked_sub(1).map_or(0, |before| self.ends[before]), |width| row * width)
    }

    /// What each cell takes, not counting bytes of varying length.
    pub fn cell_bytes(&self) -> usize {
        self.width.unwrap_or(size_of::<usize>()) + size_of::<bool>()
    }

    pub fn reserve_cells(&mut self, capacity: usize) {
        let more = capacity - self.valid.len();
        self.valid.reserve_exact(more);
        match self.width {
            Some(width) => self.bytes.reserve_exact(more * width),
            None => self.ends.reserve_exact(more),
        }
    }

    /// The size of the allocation that `more` bytes of varying length would need, or zero if they fit.
    pub fn next_allocation_bytes(&self, more: usize) -> usize {
        let needed = self.bytes.len() + more;
        if needed > self.bytes.capacity() { needed.max(self.bytes.capacity() / 2 * 3) } else { 0 }
    }

    fn reserve_varying(&mut self, more: usize) {
        self.bytes.reserve_exact(self.next_allocation_bytes(more).saturating_sub(self.bytes.len()));
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.capacity() + self.ends.capacity() * size_of::<usize>() + self.valid.capacity()
    }

    pub fn array(&self, rows: Range<usize>) -> Result<ArrayRef> {
        let first = self.start(rows.start);
        let bytes = &self.bytes[first..self.start(rows.end)];
        let buffers = match (&self.ty, self.width) {
            (DataType::Boolean, _) => vec![bytes.iter().map(|&byte| byte != 0).collect()],
            (_, Some(_)) => vec![Buffer::from(bytes)],
            (_, None) => {
                let offsets = [0].into_iter().chain(self.ends[rows.clone()].iter().map(|end| end - first));
                let offsets = match self.ty {
                    DataType::LargeBinary => Buffer::from_vec(offsets.map(|offset| offset as i64).collect()),
                    _ => Buffer::from_vec(offsets.map(|offset| offset as i32).collect()),
                };
                vec![offsets, Buffer::from(bytes)]
            }
        };
        let valid = &self.valid[rows];
        let nulls = (!vectors::fold(valid, true, |all, it| all & it)).then(|| NullBuffer::from(valid));
        if let (DataType::Utf8, [offsets, bytes]) = (&self.ty, &buffers[..]) {
            return Ok(Arc::new(model::checked_texts(
                OffsetBuffer::new(offsets.clone().into()),
                bytes.clone(),
                nulls,
            )?));
        }
        Ok(make_array(ArrayData::builder(self.ty.clone()).len(valid.len()).nulls(nulls).buffers(buffers).build()?))
    }
}
