//! Values of any type as plain bytes, so that hashing, comparing and storing them is written once.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, make_array},
    buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer},
    datatypes::*,
};
use model::{Result, Type};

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

    /// The bytes of all values, if their lengths vary.
    pub fn varying_bytes(&self) -> usize {
        match self {
            Self::Varying { offsets, .. } => (offsets[offsets.len() - 1] - offsets[0]) as usize,
            _ => 0,
        }
    }
}

/// None if lengths vary.
pub fn width_bytes(ty: &DataType) -> Option<usize> {
    match ty {
        DataType::Boolean => Some(1),
        DataType::FixedSizeBinary(width) => Some(*width as usize),
        other => other.primitive_width(),
    }
}

/// Whether `each_integer` can read the type.
pub fn is_integer(ty: Type) -> bool {
    use Type::*;
    matches!(ty, Boolean | SmallInt | Integer | BigInt | Date | Timestamp | TimestampTz)
}

/// Calls `visit` with every row and its value, NULL or not, and with that row's element of `beside`.
#[inline(always)]
pub fn each_integer<B>(array: &dyn Array, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, i64)) {
    macro_rules! each {
        ($ty:ty) => {
            beside.zip(array.as_primitive::<$ty>().values().iter()).for_each(|(b, &value)| visit(b, value.into()))
        };
    }
    match array.data_type() {
        DataType::Boolean => beside.zip(array.as_boolean().values()).for_each(|(b, value)| visit(b, value.into())),
        DataType::Int16 => each!(Int16Type),
        DataType::Int32 => each!(Int32Type),
        DataType::Date32 => each!(Date32Type),
        DataType::Int64 => each!(Int64Type),
        _ => each!(TimestampMicrosecondType),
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

    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        &self.bytes[self.start(row)..self.start(row + 1)]
    }

    #[inline]
    fn start(&self, row: usize) -> usize {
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

    pub fn reserve_varying(&mut self, more: usize) {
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
                let offsets = (rows.start..=rows.end).map(|row| (self.start(row) - first) as i32);
                vec![Buffer::from_vec(offsets.collect()), Buffer::from(bytes)]
            }
        };
        let valid = &self.valid[rows];
        let nulls = valid.contains(&false).then(|| NullBuffer::from(valid));
        Ok(make_array(ArrayData::builder(self.ty.clone()).len(valid.len()).nulls(nulls).buffers(buffers).build()?))
    }
}
