//! The forms that a column can have in memory. They differ in size and speed, and never in their values.
//!
//! Any batch may have any form in any column, whatever the batch before it had. Code that has no loop for a form calls
//! `flatten` first, which is always right. So a batch is bounded by what it takes once it is flat.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, DictionaryArray, RecordBatch, UInt32Array},
    compute::take,
    datatypes::{DataType, Decimal64Type, Decimal128Type, Field, Schema, UInt32Type},
};
use futures::{StreamExt, TryStreamExt};

use crate::Batches;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// A value for each row, in the array that `Physical::arrow` names.
    Flat,
    /// A 32-bit code for each row, and the entries that they point to. An entry may be NULL, repeated or unused, so
    /// unequal codes say nothing. Nor do the codes of two dictionaries.
    Dictionary,
    /// A decimal in 64 bits. The array has the precision of its type, which may be more digits than these values have.
    Narrow,
}

impl Form {
    pub const ALL: [Self; 3] = [Self::Flat, Self::Dictionary, Self::Narrow];

    #[inline]
    pub fn of(array: &dyn Array) -> Self {
        match array.data_type() {
            DataType::Dictionary(..) => Self::Dictionary,
            DataType::Decimal64(..) => Self::Narrow,
            _ => Self::Flat,
        }
    }

    /// The same values in this form, or flat if they have no such form. It is for tests of consumers, so a dictionary
    /// is as awkward as it may be: its entries are reversed and repeated, and NULLs are among both codes and entries.
    pub fn example(self, array: &ArrayRef) -> ArrayRef {
        let flat = flatten(array);
        match (self, flat.data_type()) {
            (Self::Dictionary, _) => {
                let reversed = || (0..flat.len() as u32).rev();
                let entries = take(&flat, &UInt32Array::from_iter_values(reversed()), None).expect("they are its rows");
                let codes =
                    reversed().enumerate().map(|(row, code)| (flat.is_valid(row) || row % 2 == 0).then_some(code));
                Arc::new(DictionaryArray::<UInt32Type>::new(codes.collect(), entries))
            }
            (Self::Narrow, &DataType::Decimal128(precision, scale)) => {
                let narrow = flat.as_primitive::<Decimal128Type>().try_unary::<_, Decimal64Type, _>(i64::try_from);
                narrow.map_or(flat, |narrow| Arc::new(narrow.with_data_type(DataType::Decimal64(precision, scale))))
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
            flatten(&take(dictionary.values(), dictionary.keys(), None).expect("a flat array holds less than 2 GiB"))
        }
        Form::Narrow => {
            let narrow = array.as_primitive::<Decimal64Type>();
            let wide = DataType::Decimal128(narrow.precision(), narrow.scale());
            Arc::new(narrow.unary::<_, Decimal128Type>(i128::from).with_data_type(wide))
        }
    }
}

pub fn flatten_batch(batch: RecordBatch) -> RecordBatch {
    if batch.columns().iter().all(|array| Form::of(array) == Form::Flat) { batch } else { map_columns(&batch, flatten) }
}

pub fn flatten_stream(batches: Batches) -> Batches {
    batches.map_ok(flatten_batch).boxed()
}

/// The batch with each column in the form that `change` gives it.
pub fn map_columns(batch: &RecordBatch, change: impl FnMut(&ArrayRef) -> ArrayRef) -> RecordBatch {
    let arrays: Vec<_> = batch.columns().iter().map(change).collect();
    let field = |(old, array): (&Arc<Field>, &ArrayRef)| Field::clone(old).with_data_type(array.data_type().clone());
    let schema = Schema::new(batch.schema_ref().fields().iter().zip(&arrays).map(field).collect::<Vec<_>>());
    let options = arrow::array::RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.into(), arrays, &options).expect("each column keeps its rows")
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
    fn a_dictionary_without_entries_is_all_null() {
        for &ty in TYPES {
            let empty = DictionaryArray::<UInt32Type>::new(UInt32Array::new_null(2), Value::to_array(ty, []));
            assert_eq!(&flatten(&(Arc::new(empty) as _)), &Value::to_array(ty, &[Value::Null, Value::Null]));
        }
    }
}
