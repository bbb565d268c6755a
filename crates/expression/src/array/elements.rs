//! From a column of elements to the items of arrays, and back.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::*,
    buffer::{Buffer, OffsetBuffer, ScalarBuffer},
    datatypes::{ArrowNativeType, IntervalMonthDayNano},
};
use model::{
    Physical, Type,
    hash::{canonical_float, interval_nanos},
    long_numeric::{self, Parts},
};

use super::{Draft, EIGHT, Item, SIXTEEN, items};
use crate::{decimal, spelling};

const SIGN: u64 = 1 << 63;

/// Makes items of a column's values.
pub struct Encoder {
    values: Values,
    nulls: Option<arrow::buffer::NullBuffer>,
    scratch: Vec<u8>,
}

enum Values {
    Boolean(BooleanArray),
    Int16(ScalarBuffer<i16>),
    Int32(ScalarBuffer<i32>),
    Int64(ScalarBuffer<i64>),
    Decimal(ScalarBuffer<i128>, u8),
    Real(ScalarBuffer<f32>),
    Double(ScalarBuffer<f64>),
    Interval(ScalarBuffer<IntervalMonthDayNano>),
    Text(StringArray),
    Char(StringArray, u32),
    Bytes(BinaryArray),
    Uuid(FixedSizeBinaryArray),
    Keyed(LargeBinaryArray, Type),
}

impl Encoder {
    pub fn new(column: &ArrayRef, ty: Type) -> Self {
        fn fixed<T: ArrowNativeType>(column: &ArrayRef) -> ScalarBuffer<T> {
            let data = column.to_data();
            ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
        }
        let column = &model::form::flatten(column);
        let values = match ty.physical() {
            Physical::Boolean => Values::Boolean(column.as_boolean().clone()),
            Physical::Int16 => Values::Int16(fixed(column)),
            Physical::Int32 | Physical::Days => Values::Int32(fixed(column)),
            Physical::Int64 | Physical::Timestamp { .. } => Values::Int64(fixed(column)),
            Physical::Decimal(numeric) => Values::Decimal(fixed(column), numeric.scale),
            Physical::Float32 => Values::Real(fixed(column)),
            Physical::Float64 => Values::Double(fixed(column)),
            Physical::Interval => Values::Interval(fixed(column)),
            Physical::Utf8 if let Type::Char(length) = ty => Values::Char(column.as_string().clone(), length),
            Physical::Utf8 => Values::Text(column.as_string().clone()),
            Physical::Bytes => Values::Bytes(column.as_binary().clone()),
            Physical::Bytes16 => Values::Uuid(column.as_fixed_size_binary().clone()),
            Physical::KeyedBytes => Values::Keyed(column.as_binary().clone(), ty),
        };
        Self { values, nulls: column.nulls().cloned(), scratch: Vec::new() }
    }

    /// An array of one element for each row, if the column is of a kind that allows a short cut.
    pub fn arrays_of_one(&self) -> Option<ArrayRef> {
        Some(Arc::new(match &self.values {
            _ if self.nulls.as_ref().is_some_and(|nulls| nulls.null_count() > 0) => return None,
            Values::Int32(column) => super::arrays_of_one(column),
            Values::Int64(column) => super::arrays_of_one(column),
            _ => return None,
        }))
    }

    #[inline]
    pub fn push(&mut self, row: usize, out: &mut Draft) {
        if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return out.push(Item::NULL);
        }
        let scratch = &mut self.scratch;
        scratch.clear();
        match &self.values {
            Values::Boolean(column) => out.push_integer(column.value(row).into()),
            Values::Int16(column) => out.push_integer(column[row].into()),
            Values::Int32(column) => out.push_integer(column[row].into()),
            Values::Int64(column) => out.push_integer(column[row]),
            Values::Decimal(column, scale) => {
                long_numeric::write_fixed(column[row], usize::from(*scale), scratch);
                out.push_number(scratch);
            }
            Values::Real(column) => push_float(column[row].into(), out),
            Values::Double(column) => push_float(column[row], out),
            Values::Interval(column) => {
                let interval = column[row];
                for part in [interval.months, interval.days] {
                    spelling::write_number(((part << 1) ^ (part >> 31)) as u32, scratch);
                }
                out.push_tagged(SIXTEEN, &(interval_nanos(interval) ^ i128::MIN).to_be_bytes(), scratch);
            }
            Values::Text(column) => out.push_text(Some(column.value(row))),
            Values::Char(column, length) => {
                scratch.resize((*length as usize).saturating_sub(column.value(row).chars().count()), 1);
                out.push_string(column.value(row).as_bytes(), scratch);
            }
            Values::Bytes(column) => out.push_escaped(column.value(row), &[]),
            Values::Uuid(column) => out.push_tagged(SIXTEEN, column.value(row), &[]),
            Values::Keyed(column, Type::LongNumeric) => out.push_number(column.value(row)),
            Values::Keyed(column, Type::Bpchar) => {
                out.push_string(model::padded_text::read(column.value(row)).0, spelling::split(column.value(row)).1);
            }
            Values::Keyed(column, _) => out.push_nested(column.value(row)),
        }
    }
}

/// Only a negative zero has a spelling.
fn push_float(float: f64, out: &mut Draft) {
    let bits = canonical_float(float).to_bits();
    let ordered = if bits & SIGN == 0 { bits | SIGN } else { !bits };
    out.push_tagged(EIGHT, &ordered.to_be_bytes(), if float.to_bits() == SIGN { &[1] } else { &[] });
}

fn float(item: Item) -> f64 {
    let ordered = u64::from_be_bytes(payload(item));
    let float = f64::from_bits(if ordered & SIGN == 0 { !ordered } else { ordered ^ SIGN });
    if item.spelling.is_empty() { float } else { -float }
}

fn interval(mut item: Item) -> IntervalMonthDayNano {
    let [months, days] = [(); 2].map(|()| spelling::read_number(&mut item.spelling));
    let [months, days] = [months, days].map(|zigzag| (zigzag >> 1) as i32 ^ -((zigzag & 1) as i32));
    let total = i128::from_be_bytes(payload(item)) ^ i128::MIN;
    let nanos = total.wrapping_sub(interval_nanos(IntervalMonthDayNano::new(months, days, 0)));
    IntervalMonthDayNano::new(months, days, nanos as i64)
}

/// Zeros for a NULL.
fn payload<const BYTES: usize>(item: Item) -> [u8; BYTES] {
    item.key[1..].try_into().unwrap_or([0; BYTES])
}

/// Makes a column of items.
pub struct Decoder {
    ty: Type,
    physical: Physical,
    integers: Vec<i64>,
    /// Values of any other type, as Arrow lays them out.
    bytes: Vec<u8>,
    ends: Vec<i32>,
    is_integer: bool,
    rows: usize,
    null_rows: Vec<u32>,
}

impl Decoder {
    pub fn new(ty: Type) -> Self {
        let (physical, integers, bytes, null_rows) = (ty.physical(), Vec::new(), Vec::new(), Vec::new());
        Self { ty, physical, integers, bytes, ends: vec![0], is_integer: physical.is_integer(), rows: 0, null_rows }
    }

    #[inline(always)]
    fn count(&mut self, is_null: bool) {
        if is_null {
            self.null_rows.push(self.rows as u32);
        }
        self.rows += 1;
    }

    #[inline(always)]
    pub fn push_integer(&mut self, integer: Option<i64>) {
        self.count(integer.is_none());
        self.integers.push(integer.unwrap_or(0));
    }

    #[inline(always)]
    pub fn push(&mut self, item: Item) {
        if self.is_integer {
            return self.push_integer(item.integer());
        }
        self.count(item.is_null());
        if let Physical::Utf8 = self.physical {
            self.bytes.extend_from_slice(item.string())
        } else {
            self.write(item)
        }
        if let Physical::Utf8 | Physical::Bytes | Physical::KeyedBytes = self.physical {
            self.ends.push(self.bytes.len() as i32);
        }
    }

    fn write(&mut self, item: Item) {
        let out = &mut self.bytes;
        match self.ty.unrounded() {
            _ if item.is_null() && self.physical.varies_in_length() => {}
            Type::Numeric(numeric) => {
                let parts = Parts::of(&item.key[1..]);
                let factor = decimal::pow10(numeric.scale.saturating_sub(parts.places() as u8));
                out.extend(parts.unscaled().unwrap_or(0).wrapping_mul(factor).to_ne_bytes());
            }
            Type::Real => out.extend((float(item) as f32).to_ne_bytes()),
            Type::Double => out.extend(float(item).to_ne_bytes()),
            Type::Interval => out.extend_from_slice(arrow::datatypes::ToByteSlice::to_byte_slice(&interval(item))),
            Type::Uuid => out.extend(payload::<16>(item)),
            Type::LongNumeric => [&item.key[1..], item.spelling].iter().for_each(|part| out.extend_from_slice(part)),
            Type::Bpchar => [&[0], &item.key[1..], item.spelling].iter().for_each(|part| out.extend_from_slice(part)),
            _ => {
                let mut escaped = item.string().iter();
                while let Some(&byte) = escaped.next() {
                    out.push(if byte == 1 { u8::from(escaped.next() == Some(&2)) } else { byte });
                }
                out.extend_from_slice(item.spelling);
            }
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.integers[..]) + size_of_val(&self.ends[..])
    }

    /// Leaves it empty and ready for more.
    pub fn finish(&mut self) -> ArrayRef {
        let Self { ty, physical, integers, bytes, ends, rows, null_rows, .. } =
            std::mem::replace(self, Self::new(self.ty));
        let mut nulls = NullBufferBuilder::new_with_len(rows);
        null_rows.into_iter().for_each(|row| nulls.set_bit(row as usize, false));
        let nulls = nulls.finish();
        let values = match physical {
            Physical::Utf8 => return Arc::new(StringArray::new(OffsetBuffer::new(ends.into()), bytes.into(), nulls)),
            Physical::Bytes | Physical::KeyedBytes => {
                let column = BinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), nulls);
                return if physical == Physical::Bytes { Arc::new(column) } else { long_numeric::from_bytes(column) };
            }
            Physical::Boolean => integers.iter().map(|&integer| integer != 0).collect(),
            Physical::Int16 => Buffer::from_vec(integers.iter().map(|&integer| integer as i16).collect()),
            Physical::Int32 | Physical::Days => Buffer::from_vec(integers.iter().map(|&it| it as i32).collect()),
            Physical::Int64 | Physical::Timestamp { .. } => Buffer::from_vec(integers),
            // The copy is aligned.
            _ => Buffer::from_slice_ref(bytes),
        };
        let data = ArrayData::builder(ty.arrow()).len(rows).add_buffer(values).nulls(nulls).build();
        make_array(data.expect("each row has its bytes"))
    }
}

/// The elements of a column of arrays, one after another, and where those of each row are. `ty` is the elements'.
pub fn to_elements(arrays: &ArrayRef, ty: Type) -> (ArrayRef, OffsetBuffer<i32>) {
    let (arrays, mut decoder, mut ends) = (model::form::flatten(arrays), Decoder::new(ty), vec![0]);
    for array in arrays.as_binary::<i64>() {
        items(array.unwrap_or_default()).for_each(|item| decoder.push(item));
        ends.push(decoder.rows() as i32);
    }
    (decoder.finish(), OffsetBuffer::new(ends.into()))
}

/// A column of arrays, each of which has a range of `elements` or is NULL. `ty` is the elements'.
pub fn from_elements(elements: &ArrayRef, ty: Type, rows: impl Iterator<Item = Option<Range<usize>>>) -> ArrayRef {
    from_bounded_elements(elements, ty, rows.map(|row| Some((row?, 1))))
}

/// As `from_elements`, with each array's lower bound.
pub fn from_bounded_elements(
    elements: &ArrayRef,
    ty: Type,
    rows: impl Iterator<Item = Option<(Range<usize>, i32)>>,
) -> ArrayRef {
    let (mut encoder, mut draft) = (Encoder::new(elements, ty), Draft::default());
    let mut arrays = LargeBinaryBuilder::with_capacity(rows.size_hint().0, 0);
    for row in rows {
        let Some((row, lower_bound)) = row else {
            arrays.append_null();
            continue;
        };
        row.for_each(|at| encoder.push(at, &mut draft));
        draft.start_at(lower_bound).finish(|array| arrays.append_value(array));
    }
    Arc::new(arrays.finish())
}
