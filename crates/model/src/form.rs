//! The forms that a column can have in memory. They differ in size and speed, and never in their values.
//!
//! Arrays are flat unless their consumer has asked for any form. Then any batch may have any form in any column, whatever
//! the batch before it had. Code that has no loop for a form calls `flatten` first, which is always right. So a batch is
//! bounded by what it takes once it is flat.

use std::{cell::RefCell, collections::VecDeque, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Decimal64Array, DictionaryArray, RecordBatch, RecordBatchOptions, UInt32Array},
    buffer::BooleanBuffer,
    compute,
    datatypes::{
        ArrowNativeType, DataType, Decimal64Type, Decimal128Type, Field, Fields, Schema, SchemaRef, UInt32Type,
    },
};
use futures::{StreamExt, TryStreamExt};
use vectors::Clamped;

use crate::{Batches, Physical, Result, scaled, take};

/// Entries are *even* if the longest has at most twice their mean length, and this much more.
const EVEN_SLACK_BYTES: usize = 16;

/// If a dictionary's mean entry is longer than this, its size is counted from its codes. Rows can be far shorter than the
/// mean entry, as when nearly all of them are NULL or empty.
const GUESSED_ENTRY_BYTES: usize = 24;

/// Hashing an entry costs about as much as copying the texts of this many rows.
const ROWS_WORTH_AN_ENTRY: usize = 4;

/// A thread remembers so many schemas of up to so many columns, since an operator's batches mostly have the same forms.
const REMEMBERED_SCHEMAS: usize = 16;
const MOST_REMEMBERED_COLUMNS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// A value for each row, in the array that `Physical::arrow` names.
    Flat,
    /// A 32-bit code for each row, and the entries that they point to. An entry may be NULL, repeated or unused, so
    /// unequal codes say nothing. Nor do the codes of two dictionaries.
    Dictionary,
    /// A decimal in 64 bits. The array has the precision of its type, which may be more digits than these values have.
    Narrow,
    /// Numerics of no declared scale, each as an integer and its scale. See `scaled`.
    Scaled,
}

impl Form {
    pub const ALL: [Self; 4] = [Self::Flat, Self::Dictionary, Self::Narrow, Self::Scaled];

    #[inline]
    pub fn of(array: &dyn Array) -> Self {
        match array.data_type() {
            DataType::Dictionary(..) => Self::Dictionary,
            DataType::Decimal64(..) => Self::Narrow,
            DataType::Decimal256(..) => Self::Scaled,
            _ => Self::Flat,
        }
    }

    /// The same values in this form, or flat if they have no such form. It is for tests of consumers, so a dictionary
    /// is as awkward as it may be: its entries are reversed, some are shared and some repeated, and NULLs are among both codes and entries.
    pub fn example(self, array: &ArrayRef) -> ArrayRef {
        let flat = flatten(array);
        match (self, flat.data_type()) {
            (Self::Dictionary, _) => {
                let (mut rows, is_same) =
                    (Vec::new(), |a: usize, b: u32| *flat.slice(a, 1) == *flat.slice(b as usize, 1));
                let mut code = |row: usize| {
                    let known = rows.iter().take(12).position(|&known| is_same(row, known)).filter(|_| row % 16 != 1);
                    rows.extend(known.is_none().then_some(row as u32));
                    (flat.is_valid(row) || row.is_multiple_of(2)).then_some(known.unwrap_or(rows.len() - 1) as u32)
                };
                let codes: Vec<_> = (0..flat.len()).rev().map(&mut code).collect();
                dictionary(codes.into_iter().rev().collect(), take(&flat, &rows.into()).expect("they are its rows"))
            }
            (Self::Narrow, _) => narrowed(&flat).map_or(flat, |narrow| Arc::new(narrow)),
            (Self::Scaled, DataType::LargeBinary) => {
                // Other types than numerics have such bytes too.
                let scaled = scaled::from_flat(flat.as_binary()).map(|scaled| Arc::new(scaled) as ArrayRef);
                scaled.filter(|scaled| *flatten(scaled) == *flat).unwrap_or(flat)
            }
            _ => flat,
        }
    }
}

/// The same values, flat. An array that is flat already is not copied.
#[inline]
pub fn flatten(array: &ArrayRef) -> ArrayRef {
    match Form::of(array) {
        Form::Flat => array.clone(),
        Form::Dictionary => {
            let dictionary = array.as_dictionary::<UInt32Type>();
            flatten(&take(dictionary.values(), dictionary.keys()).expect("a flat array holds less than 2 GiB"))
        }
        Form::Narrow => {
            let narrow = array.as_primitive::<Decimal64Type>();
            let wide = DataType::Decimal128(narrow.precision(), narrow.scale());
            Arc::new(narrow.unary::<_, Decimal128Type>(i128::from).with_data_type(wide))
        }
        Form::Scaled => scaled::to_flat(array.as_primitive()),
    }
}

/// The type of an array of this type, once it is flat.
pub fn flat_type(ty: &DataType) -> DataType {
    match ty {
        DataType::Dictionary(_, entries) => flat_type(entries),
        &DataType::Decimal64(precision, scale) => DataType::Decimal128(precision, scale),
        DataType::Decimal256(..) => Physical::KeyedBytes.arrow(),
        flat => flat.clone(),
    }
}

/// A decimal in 64 bits, if it is one and all of its values fit.
pub fn narrowed(array: &ArrayRef) -> Option<Decimal64Array> {
    let &DataType::Decimal128(precision, scale) = array.data_type() else { return array.as_primitive_opt().cloned() };
    let wide = array.as_primitive::<Decimal128Type>().values();
    let (values, lost) =
        vectors::zip_noting(wide, wide, |it, _| (it as i64, ((it >> 64) as i64 ^ (it as i64 >> 63)) as u64));
    let narrow = Decimal64Array::new(values.into(), array.nulls().cloned());
    (lost == 0).then(|| narrow.with_data_type(DataType::Decimal64(precision, scale)))
}

/// The rows of `entries` that `codes` name, without a copy. The entries are no dictionary, and should be even.
pub fn dictionary(codes: UInt32Array, entries: ArrayRef) -> ArrayRef {
    if vectors::fold(codes.values(), 0, u32::max) as usize >= entries.len() {
        return Arc::new(DictionaryArray::new(codes, entries));
    }
    // SAFETY: every code has an entry.
    #[expect(unsafe_code, reason = "Arrow makes the same check, but a code at a time")]
    Arc::new(unsafe { DictionaryArray::new_unchecked(codes, entries) })
}

/// The codes and the entries.
#[inline]
pub fn as_dictionary(array: &dyn Array) -> Option<(&UInt32Array, &ArrayRef)> {
    array.as_dictionary_opt::<UInt32Type>().map(|dictionary| (dictionary.keys(), dictionary.values()))
}

/// Whether no value of a flat array is much longer than their mean. Only such values are made a dictionary's entries,
/// so that the size of short ones can be judged without reading the codes.
pub fn are_even(entries: &dyn Array) -> bool {
    longest_bytes(entries) <= longest_even_bytes(entries)
}

/// Of the values of a flat array, if their lengths vary.
pub fn longest_bytes(array: &dyn Array) -> usize {
    fn longest<O: Copy + Ord + Default + std::ops::Sub<Output = O>>(offsets: &[O]) -> O {
        vectors::widest(
            #[inline(always)]
            || {
                let mut most = O::default();
                for (&start, &end) in offsets.iter().zip(&offsets[1..]) {
                    most = most.max(end - start);
                }
                most
            },
        )
    }
    match array.data_type() {
        DataType::Utf8 => longest(array.as_string::<i32>().offsets()) as usize,
        DataType::Binary => longest(array.as_binary::<i32>().offsets()) as usize,
        DataType::LargeBinary => longest(array.as_binary::<i64>().offsets()) as usize,
        _ => 0,
    }
}

/// None of these entries is longer, if they are even.
pub fn longest_even_bytes(entries: &dyn Array) -> usize {
    2 * varying_bytes(entries) / entries.len().max(1) + EVEN_SLACK_BYTES
}

/// The bytes of all values whose lengths vary. If a dictionary's entries are short, each row counts as the mean one.
pub fn varying_bytes(array: &dyn Array) -> usize {
    let between = |offsets: &[i32]| (offsets[array.len()] - offsets[0]) as usize;
    match array.data_type() {
        DataType::Utf8 => between(array.as_string().offsets()),
        DataType::Binary => between(array.as_binary().offsets()),
        DataType::LargeBinary => {
            let offsets = array.as_binary::<i64>().offsets();
            (offsets[array.len()] - offsets[0]) as usize
        }
        _ => as_dictionary(array).map_or(0, |(codes, entries)| match varying_bytes(entries) {
            bytes if bytes <= GUESSED_ENTRY_BYTES * entries.len() => bytes * codes.len() / entries.len().max(1),
            _ => coded_bytes(codes, entries),
        }),
    }
}

/// Exactly the bytes of the values of varying length that `codes` name.
pub fn coded_bytes(codes: &UInt32Array, entries: &dyn Array) -> usize {
    vectors::fold(&coded_lengths(codes, entries), 0, |sum, length| sum + length as usize)
}

/// The length of each row's value, if lengths vary. That of a NULL code is 0, whichever entry lies under it.
pub fn coded_lengths(codes: &UInt32Array, entries: &dyn Array) -> Vec<u32> {
    fn pick<O: ArrowNativeType + std::ops::Sub<Output = O>>(offsets: &[O], codes: &[u32]) -> Vec<u32> {
        let (starts, ends) = (Clamped::new(&offsets[..offsets.len() - 1]), Clamped::new(&offsets[1..]));
        vectors::map(codes, move |code| (ends.at(code) - starts.at(code)).as_usize() as u32)
    }
    let mut lengths = match entries.data_type() {
        _ if entries.is_empty() => vec![0; codes.len()],
        DataType::Utf8 => pick(entries.as_string::<i32>().offsets(), codes.values()),
        DataType::Binary => pick(entries.as_binary::<i32>().offsets(), codes.values()),
        DataType::LargeBinary => pick(entries.as_binary::<i64>().offsets(), codes.values()),
        _ => vec![0; codes.len()],
    };
    if let Some(nulls) = codes.nulls().filter(|nulls| nulls.null_count() > 0) {
        positions(&!nulls.inner()).into_iter().for_each(|row| lengths[row as usize] = 0);
    }
    lengths
}

/// The positions of the set bits, in order.
pub fn positions(bits: &BooleanBuffer) -> Vec<u32> {
    vectors::positions(&bits.bit_chunks().iter_padded().collect::<Vec<_>>())
}

/// A batch of arrays in any form. Each must have the same flat type as its field in `schema`.
pub fn batch(schema: &SchemaRef, arrays: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    retyped(schema, arrays, rows, true)
}

fn retyped(schema: &SchemaRef, arrays: Vec<ArrayRef>, rows: usize, keeps_flat_types: bool) -> Result<RecordBatch> {
    thread_local!(static MADE: RefCell<VecDeque<(SchemaRef, bool, SchemaRef)>> = const { RefCell::new(VecDeque::new()) });
    let fits = |schema: &SchemaRef| schema.fields().iter().zip(&arrays).all(|it| it.0.data_type() == it.1.data_type());
    let field = |(field, array): (&Arc<Field>, &ArrayRef)| {
        let (old, new) = (field.data_type(), array.data_type());
        let changes = old != new && (!keeps_flat_types || flat_type(old) == flat_type(new));
        if changes { Arc::new(Field::new(field.name(), new.clone(), true)) } else { field.clone() }
    };
    let known_or_new = |made: &mut VecDeque<(SchemaRef, bool, SchemaRef)>| {
        if let Some(it) = made.iter().find(|it| Arc::ptr_eq(&it.0, schema) && it.1 == keeps_flat_types && fits(&it.2)) {
            return it.2.clone();
        }
        let new = Arc::new(Schema::new(Fields::from_iter(schema.fields().iter().zip(&arrays).map(field))));
        if arrays.len() <= MOST_REMEMBERED_COLUMNS {
            made.truncate(REMEMBERED_SCHEMAS - 1);
            made.push_front((schema.clone(), keeps_flat_types, new.clone()));
        }
        new
    };
    let stays = schema.fields().len() != arrays.len() || fits(schema);
    let schema = if stays { schema.clone() } else { MADE.with_borrow_mut(known_or_new) };
    Ok(RecordBatch::try_new_with_options(schema, arrays, &RecordBatchOptions::new().with_row_count(Some(rows)))?)
}

/// The rows of at least one batch, in order. A column keeps its form if it has the same one in all, and that pays.
pub fn concat(batches: &[RecordBatch]) -> Result<RecordBatch> {
    if let [only] = batches {
        return Ok(only.clone());
    }
    let column = |at: usize| concat_arrays(batches.iter().map(|batch| batch.column(at).clone()).collect());
    let arrays = (0..batches[0].num_columns()).map(column).collect::<Result<_>>()?;
    batch(batches[0].schema_ref(), arrays, batches.iter().map(RecordBatch::num_rows).sum())
}

fn concat_arrays(mut arrays: Vec<ArrayRef>) -> Result<ArrayRef> {
    if let Some(parts) = arrays.iter().map(|array| as_dictionary(array)).collect::<Option<Vec<_>>>() {
        if parts.iter().all(|(_, entries)| Arc::ptr_eq(entries, parts[0].1)) {
            let codes = compute::concat(&parts.iter().map(|&(codes, _)| codes as _).collect::<Vec<_>>())?;
            return Ok(dictionary(codes.as_primitive().clone(), parts[0].1.clone()));
        }
        let [rows, entries] = parts.iter().fold([0, 0], |sums, part| [sums[0] + part.0.len(), sums[1] + part.1.len()]);
        if entries * ROWS_WORTH_AN_ENTRY <= rows
            && let Some(united) = crate::dictionary::unite(&arrays, entries, usize::MAX)
        {
            return Ok(united);
        }
    }
    if arrays.iter().any(|array| array.data_type() != arrays[0].data_type() || Form::of(array) == Form::Dictionary) {
        arrays = arrays.iter().map(flatten).collect();
    }
    Ok(compute::concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}

pub fn flatten_batch(batch: RecordBatch) -> RecordBatch {
    if batch.columns().iter().all(|array| Form::of(array) == Form::Flat) { batch } else { map_columns(&batch, flatten) }
}

pub fn flatten_stream(batches: Batches) -> Batches {
    batches.map_ok(flatten_batch).boxed()
}

/// The batch with each column in the form, or of the type, that `change` gives it.
pub fn map_columns(batch: &RecordBatch, change: impl FnMut(&ArrayRef) -> ArrayRef) -> RecordBatch {
    let arrays = batch.columns().iter().map(change).collect();
    retyped(batch.schema_ref(), arrays, batch.num_rows(), false).expect("each column keeps its rows")
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, option, prelude::*, sample::select};

    use super::*;
    use crate::{Float, Physical, Type, Value, hash::key_hashes, long_numeric};

    #[rustfmt::skip]
    const TYPES: &[Type] = &[
        Type::Uuid, Type::Interval, Type::TimestampTz, Type::Timestamp, Type::Date, Type::Bytea, Type::Text, Type::Double,
        Type::Real, Type::LongNumeric, Type::numeric(38, 3), Type::numeric(19, 0), Type::BigInt, Type::Integer,
        Type::SmallInt, Type::Boolean,
    ];

    fn value(ty: Type, number: i64) -> Value {
        match ty.physical() {
            Physical::Boolean => Value::Boolean(number < 0),
            Physical::Decimal(numeric) => Value::Numeric(i128::from(number) * 10_i128.pow(numeric.scale.min(1).into())),
            Physical::Float32 | Physical::Float64 => Value::Float(Float(f64::from_bits(number as u64))),
            Physical::Interval => Value::Interval { months: number as i32, days: -30, nanos: number },
            Physical::Utf8 => Value::Text(number.to_string()),
            Physical::Bytes | Physical::Bytes16 => Value::Bytes(number.to_le_bytes().repeat(2)),
            Physical::KeyedBytes => {
                let mut bytes = Vec::new();
                long_numeric::write_fixed(number.into(), 2, &mut bytes);
                Value::LongNumeric(bytes)
            }
            _ => Value::Int(number),
        }
    }

    proptest! {
        #[test]
        fn values_and_their_hashes_are_the_same_in_every_form(
            ty in select(TYPES),
            numbers in vec(option::of(prop_oneof![8 => -20..20_i64, 1 => any::<i64>()]), 1..30),
        ) {
            let values: Vec<_> = numbers.iter().map(|it| it.map_or(Value::Null, |it| value(ty, it))).collect();
            let (whole, rows) = (Value::to_array(ty, &values), values.len() - 1);
            let flat = whole.slice(1, rows);
            prop_assert_eq!(Physical::of(flat.data_type()), ty.physical());
            for form in Form::ALL {
                let array = form.example(&whole).slice(1, rows);
                prop_assert_eq!(&flatten(&array), &flat);
                prop_assert!((0..rows).all(|row| Value::from_array(&array, row) == Value::from_array(&flat, row)));
                prop_assert_eq!(key_hashes(&[array.clone(), array], rows), key_hashes(&[flat.clone(), flat.clone()], rows));
            }
        }
    }

    #[test]
    fn a_decimal_is_narrow_only_if_all_of_its_values_fit() {
        let form =
            |digits| Form::of(&Form::Narrow.example(&Value::to_array(Type::numeric(38, 2), [&Value::Numeric(digits)])));
        assert_eq!([i64::MIN.into(), i128::from(i64::MAX) + 1].map(form), [Form::Narrow, Form::Flat]);
    }

    #[test]
    fn rows_that_are_null_or_empty_do_not_count_as_a_dictionarys_long_entries() {
        let entries = Value::to_array(Type::Text, [&Value::Text("x".repeat(10_000)), &Value::Text(String::new())]);
        let codes = (0..8000).map(|row| if row % 2 == 0 { Some(u32::from(row > 0)) } else { None });
        assert_eq!(varying_bytes(&dictionary(codes.collect(), entries)), 10_000);
    }

    #[test]
    fn a_dictionary_without_entries_is_all_null() {
        for &ty in TYPES {
            let empty = DictionaryArray::<UInt32Type>::new(UInt32Array::new_null(2), Value::to_array(ty, []));
            assert_eq!(&flatten(&(Arc::new(empty) as _)), &Value::to_array(ty, &[Value::Null, Value::Null]));
        }
    }
}
