//! How each physical type is laid out in Parquet, and the way from an array to a page's values and back.
//!
//! A page holds only the values that are not NULL.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::*,
    buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer},
    datatypes::*,
};
use model::{Physical, Result, Type, form::positions, long_numeric};
use parquet::{
    basic::{LogicalType, Repetition, TimeUnit::MICROS, Type as Stored},
    schema::types::Type as ParquetType,
};

use crate::{
    index::Encoding,
    packing::{pack_deltas, unpack_deltas, unpack_offsets},
};

/// A decimal of at most this many digits is stored as a 64-bit integer.
pub(crate) const INT64_DIGITS: u8 = 18;

pub(crate) fn parquet_type(name: &str, ty: Type) -> parquet::errors::Result<ParquetType> {
    let (stored, logical) = match ty.physical() {
        Physical::Boolean => (Stored::BOOLEAN, None),
        Physical::Int16 => (Stored::INT32, Some(LogicalType::integer(16, true))),
        Physical::Int32 => (Stored::INT32, None),
        Physical::Days => (Stored::INT32, Some(LogicalType::Date)),
        Physical::Int64 => (Stored::INT64, None),
        Physical::Timestamp { is_utc: false } => (Stored::INT64, Some(LogicalType::timestamp(false, MICROS))),
        Physical::Timestamp { is_utc: true } => (Stored::INT64, Some(LogicalType::timestamp(true, MICROS))),
        Physical::Decimal(numeric) => (
            if numeric.precision <= INT64_DIGITS { Stored::INT64 } else { Stored::FIXED_LEN_BYTE_ARRAY },
            Some(LogicalType::decimal(numeric.scale.into(), numeric.precision.into())),
        ),
        Physical::Float32 => (Stored::FLOAT, None),
        Physical::Float64 => (Stored::DOUBLE, None),
        Physical::Utf8 => (Stored::BYTE_ARRAY, Some(LogicalType::String)),
        Physical::Bytes | Physical::KeyedBytes => (Stored::BYTE_ARRAY, None),
        Physical::Bytes16 => (Stored::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::Uuid)),
        // Parquet's own interval is unsigned and counts milliseconds, so ours are plain bytes.
        Physical::Interval => (Stored::FIXED_LEN_BYTE_ARRAY, None),
    };
    let mut builder = ParquetType::primitive_type_builder(name, stored)
        .with_repetition(Repetition::OPTIONAL)
        .with_logical_type(logical);
    if stored == Stored::FIXED_LEN_BYTE_ARRAY {
        builder = builder.with_length(16);
    }
    if let Physical::Decimal(numeric) = ty.physical() {
        builder = builder.with_precision(numeric.precision.into()).with_scale(numeric.scale.into());
    }
    builder.build()
}

/// The offsets and bytes of an array whose values vary in length.
pub(crate) fn strings_of(array: &dyn Array) -> Option<(OffsetBuffer<i32>, &[u8])> {
    let text = array.as_string_opt::<i32>().map(|text| (text.offsets().clone(), text.value_data()));
    text.or_else(|| array.as_binary_opt::<i32>().map(|bytes| (bytes.offsets().clone(), bytes.value_data())))
        .or_else(|| array.as_binary_opt::<i64>().map(|long| (long_numeric::offsets(long), long.value_data())))
}

/// What these rows take in a batch, NULL or not.
pub(crate) fn decoded_bytes(array: &dyn Array, rows: Range<usize>) -> usize {
    if let Some((codes, entries)) = model::form::as_dictionary(array) {
        return model::form::coded_bytes(&codes.slice(rows.start, rows.len()), entries) + rows.len() * size_of::<i32>();
    }
    if let Some(offsets) = array.as_binary_opt::<i64>().map(|long| long.value_offsets()) {
        return (offsets[rows.end] - offsets[rows.start]) as usize + rows.len() * size_of::<i64>();
    }
    match (strings_of(array), array.data_type()) {
        (Some((offsets, _)), _) => (offsets[rows.end] - offsets[rows.start]) as usize + rows.len() * size_of::<i32>(),
        (None, DataType::Boolean) => rows.len(),
        (None, ty) => rows.len() * ty.primitive_width().unwrap_or(16),
    }
}

/// Appends the encoding of an array that has no NULLs.
pub(crate) fn encode(array: &dyn Array, out: &mut Vec<u8>) -> Encoding {
    match Physical::of(array.data_type()) {
        Physical::Int16 => return encode_integers::<Int16Type, 4>(array, i64::from, out),
        Physical::Int32 => return encode_integers::<Int32Type, 4>(array, i64::from, out),
        Physical::Days => return encode_integers::<Date32Type, 4>(array, i64::from, out),
        Physical::Int64 => return encode_integers::<Int64Type, 8>(array, |v| v, out),
        Physical::Timestamp { .. } => return encode_integers::<TimestampMicrosecondType, 8>(array, |v| v, out),
        Physical::Decimal(numeric) if numeric.precision <= INT64_DIGITS => {
            return encode_integers::<Decimal128Type, 8>(array, |v| v as i64, out);
        }
        Physical::Utf8 | Physical::Bytes | Physical::KeyedBytes => {
            let (offsets, bytes) = strings_of(array).expect("its values vary in length");
            let (starts, ends) = (&offsets[..array.len()], &offsets[1..]);
            let (lengths, _) = vectors::zip_noting(starts, ends, |start, end| (i64::from(end - start), 0));
            pack_deltas(&lengths, out).expect("two lengths differ by less than 2^31");
            let bytes = &bytes[offsets[0] as usize..offsets[array.len()] as usize];
            out.reserve_exact(bytes.len());
            out.extend_from_slice(bytes);
            return Encoding::Lengths;
        }
        Physical::Decimal(_) => encode_plain::<Decimal128Type, 16>(array, i128::to_be_bytes, out),
        Physical::Float32 => encode_plain::<Float32Type, 4>(array, f32::to_le_bytes, out),
        Physical::Float64 => encode_plain::<Float64Type, 8>(array, f64::to_le_bytes, out),
        Physical::Interval => {
            let word = |v: IntervalMonthDayNano| {
                i128::from(v.months) << 96 | i128::from(v.days as u32) << 64 | i128::from(v.nanoseconds as u64)
            };
            encode_plain::<IntervalMonthDayNanoType, 16>(array, |v| word(v).to_be_bytes(), out)
        }
        Physical::Boolean => out.extend(bitmap(array.as_boolean().values())),
        Physical::Bytes16 => array.as_fixed_size_binary().iter().flatten().for_each(|it| out.extend_from_slice(it)),
    }
    Encoding::Plain
}

pub(crate) fn bitmap(bits: &BooleanBuffer) -> Vec<u8> {
    bits.sliced()[..bits.len().div_ceil(8)].to_vec()
}

fn encode_integers<T: ArrowPrimitiveType, const BYTES: usize>(
    array: &dyn Array,
    widen: impl Fn(T::Native) -> i64 + Copy,
    out: &mut Vec<u8>,
) -> Encoding {
    let (values, start) = (vectors::map(array.as_primitive::<T>().values(), widen), out.len());
    // Plain values decode faster, so differences must save something to be worth it.
    if pack_deltas(&values, out).is_some() && out.len() - start <= values.len() * BYTES * 3 / 4 {
        return Encoding::Deltas;
    }
    out.truncate(start);
    encode_plain::<T, BYTES>(array, |value| *widen(value).to_le_bytes().first_chunk().expect("it has eight"), out);
    Encoding::Plain
}

fn encode_plain<T: ArrowPrimitiveType, const BYTES: usize>(
    array: &dyn Array,
    bytes: impl Fn(T::Native) -> [u8; BYTES],
    out: &mut Vec<u8>,
) {
    out.extend_from_slice(vectors::map(array.as_primitive::<T>().values(), bytes).as_flattened());
}

/// A page's values, checked and uncompressed, and the rows that they belong in.
pub(crate) struct Encoded<'a> {
    pub ty: Type,
    pub encoding: Encoding,
    pub bytes: &'a [u8],
    pub rows: usize,
    pub nulls: Option<NullBuffer>,
}

impl Encoded<'_> {
    pub fn decode(mut self) -> Result<ArrayRef> {
        let (int32, int64) = (|bytes| i64::from(i32::from_le_bytes(bytes)), i64::from_le_bytes);
        // The column may have been widened since, and only the length of a plain page tells.
        let has_width = |bytes: usize| self.encoding == Encoding::Plain && self.bytes.len() == bytes * self.values();
        Ok(match self.ty.physical() {
            Physical::Int64 if has_width(4) => self.integers::<Int64Type, 4>(int32, |v| v),
            Physical::Decimal(numeric) if numeric.precision > INT64_DIGITS && !has_width(16) => {
                self.integers::<Decimal128Type, 8>(int64, i128::from)
            }
            Physical::Int16 => self.integers::<Int16Type, 4>(int32, |v| v as i16),
            Physical::Int32 if self.encoding == Encoding::Deltas => self.summed::<Int32Type>(),
            Physical::Days if self.encoding == Encoding::Deltas => self.summed::<Date32Type>(),
            Physical::Int32 => self.integers::<Int32Type, 4>(int32, |v| v as i32),
            Physical::Days => self.integers::<Date32Type, 4>(int32, |v| v as i32),
            Physical::Int64 => self.integers::<Int64Type, 8>(int64, |v| v),
            Physical::Timestamp { .. } => self.integers::<TimestampMicrosecondType, 8>(int64, |v| v),
            Physical::Decimal(numeric) if numeric.precision <= INT64_DIGITS => {
                self.integers::<Decimal64Type, 8>(int64, |v| v)
            }
            Physical::Decimal(_) => self.plain::<Decimal128Type, 16>(i128::from_be_bytes),
            Physical::Float32 => self.plain::<Float32Type, 4>(f32::from_le_bytes),
            Physical::Float64 => self.plain::<Float64Type, 8>(f64::from_le_bytes),
            Physical::Interval => self.plain::<IntervalMonthDayNanoType, 16>(|bytes| {
                let word = i128::from_be_bytes(bytes);
                IntervalMonthDayNano::new((word >> 96) as i32, (word >> 64) as i32, word as i64)
            }),
            Physical::Boolean => {
                let values =
                    self.spread(BooleanBuffer::new(self.bytes.into(), 0, self.values()).iter().collect(), false);
                Arc::new(BooleanArray::new(values.into(), self.nulls))
            }
            Physical::Bytes16 => {
                let values = self.spread(self.bytes.as_chunks::<16>().0.to_vec(), [0; 16]).into_flattened();
                Arc::new(FixedSizeBinaryArray::try_new(16, values.into(), self.nulls)?)
            }
            Physical::Utf8 | Physical::Bytes | Physical::KeyedBytes => {
                let lengths = unpack_offsets(&mut self.bytes, 0);
                let offsets = offsets_of(&self.spread_words(lengths, 0));
                string_array(self.ty, offsets, self.bytes.into(), self.nulls)?
            }
        })
    }

    /// How many rows are not NULL.
    pub fn values(&self) -> usize {
        self.rows - self.nulls.as_ref().map_or(0, NullBuffer::null_count)
    }

    /// Gives each value its row, and each NULL the `filler`.
    fn spread<T: Copy>(&self, values: Vec<T>, filler: T) -> Vec<T> {
        let Some(nulls) = &self.nulls else { return values };
        let mut rows = vec![filler; self.rows];
        positions(nulls.inner()).into_iter().zip(values).for_each(|(row, value)| rows[row as usize] = value);
        rows
    }

    /// As `spread`.
    pub fn spread_words(&self, values: Vec<u32>, filler: u32) -> Vec<u32> {
        let Some(nulls) = &self.nulls else { return values };
        let mut rows = vectors::expand(&values, &nulls.inner().bit_chunks().iter_padded().collect::<Vec<_>>(), filler);
        rows.truncate(self.rows);
        rows
    }

    /// Such values are no wider than their offsets, so all of them are decoded at once.
    pub fn has_32_bits(&self) -> bool {
        matches!(self.ty.physical(), Physical::Int32 | Physical::Days)
    }

    fn summed<T: ArrowPrimitiveType<Native = i32>>(mut self) -> ArrayRef {
        let values = unpack_offsets(&mut self.bytes, 0);
        let values = ScalarBuffer::new(self.spread_words(values, 0).into(), 0, self.rows);
        Arc::new(PrimitiveArray::<T>::new(values, self.nulls))
    }

    fn integers<T: ArrowPrimitiveType, const BYTES: usize>(
        mut self,
        read: impl Fn([u8; BYTES]) -> i64,
        narrow: impl Fn(i64) -> T::Native,
    ) -> ArrayRef {
        if self.encoding == Encoding::Plain {
            return self.plain::<T, BYTES>(|bytes| narrow(read(bytes)));
        }
        let values = unpack_deltas(&mut self.bytes, narrow);
        self.array::<T>(values)
    }

    fn plain<T: ArrowPrimitiveType, const BYTES: usize>(self, read: impl Fn([u8; BYTES]) -> T::Native) -> ArrayRef {
        let values = vectors::map(self.bytes.as_chunks().0, read);
        self.array::<T>(values)
    }

    fn array<T: ArrowPrimitiveType>(self, values: Vec<T::Native>) -> ArrayRef {
        let values = self.spread(values, T::Native::default());
        array::<T>(self.ty, values, self.nulls)
    }
}

/// A decimal is narrow if `T` is.
fn array<T: ArrowPrimitiveType>(ty: Type, values: Vec<T::Native>, nulls: Option<NullBuffer>) -> ArrayRef {
    let data_type = match (T::DATA_TYPE, ty.arrow()) {
        (DataType::Decimal64(..), DataType::Decimal128(precision, scale)) => DataType::Decimal64(precision, scale),
        (_, flat) => flat,
    };
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type))
}

/// The integers, dates, timestamps or short decimals that lie these offsets above `base`.
pub(crate) fn widen<W: Copy + Into<u32>>(ty: Type, base: i64, offsets: &[W], nulls: Option<NullBuffer>) -> ArrayRef {
    let narrow = move |offset: W| (base as u32).wrapping_add(offset.into()) as i32;
    let wide = || vectors::map(offsets, move |offset| base + i64::from(offset.into()));
    match ty.physical() {
        Physical::Int16 => array::<Int16Type>(ty, vectors::map(offsets, move |offset| narrow(offset) as i16), nulls),
        Physical::Int32 => array::<Int32Type>(ty, vectors::map(offsets, narrow), nulls),
        Physical::Days => array::<Date32Type>(ty, vectors::map(offsets, narrow), nulls),
        Physical::Int64 => array::<Int64Type>(ty, wide(), nulls),
        Physical::Decimal(numeric) if numeric.precision > INT64_DIGITS => {
            array::<Decimal128Type>(ty, vectors::map(&wide(), i128::from), nulls)
        }
        Physical::Decimal(_) => array::<Decimal64Type>(ty, wide(), nulls),
        _ => array::<TimestampMicrosecondType>(ty, wide(), nulls),
    }
}

/// Decodes a dictionary page, in which each string follows its length. If asked, a NULL is added as the last entry.
pub(crate) fn decode_dictionary(ty: Type, mut page: &[u8], with_null: bool) -> Result<ArrayRef> {
    let (mut lengths, mut bytes) = (Vec::new(), Vec::with_capacity(page.len()));
    while let Some((length, rest)) = page.split_first_chunk() {
        let string;
        (string, page) = rest.split_at(u32::from_le_bytes(*length) as usize);
        lengths.push(string.len());
        bytes.extend_from_slice(string);
    }
    let nulls = with_null.then(|| (0..=lengths.len()).map(|entry| entry < lengths.len()).collect());
    lengths.extend(with_null.then_some(0));
    string_array(ty, OffsetBuffer::from_lengths(lengths), bytes.into(), nulls)
}

fn offsets_of(lengths: &[u32]) -> OffsetBuffer<i32> {
    let (mut offsets, mut end) = (Vec::with_capacity(lengths.len() + 1), 0_u64);
    offsets.push(0);
    offsets.extend(lengths.iter().map(|&length| {
        end += u64::from(length);
        end as i32
    }));
    assert!(i32::try_from(end).is_ok(), "a page holds less than 2 GiB");
    // SAFETY: they start at zero and never fall.
    #[expect(unsafe_code, reason = "checking that would take as long as making them")]
    unsafe {
        OffsetBuffer::new_unchecked(offsets.into())
    }
}

fn string_array(ty: Type, offsets: OffsetBuffer<i32>, bytes: Buffer, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    Ok(match ty.physical() {
        Physical::Bytes => Arc::new(BinaryArray::try_new(offsets, bytes, nulls)?),
        Physical::KeyedBytes => long_numeric::from_bytes(BinaryArray::try_new(offsets, bytes, nulls)?),
        _ => Arc::new(model::checked_texts(offsets, bytes, nulls)?),
    })
}
