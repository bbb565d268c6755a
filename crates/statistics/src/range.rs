use arrow::{
    array::{Array, ArrowPrimitiveType, AsArray, StringArray},
    compute,
    datatypes::*,
};
use model::{Float, Value, long_numeric};
use serde::{Deserialize, Serialize};

use crate::Prefix;

/// Longer strings are rounded outward to about this length, since ranges rest in the catalog and travel in reports.
const STRING_BYTES: usize = 24;

/// About 58 digits. Longer numerics have no range.
const LONG_NUMERIC_BYTES: usize = 32;

/// Bounds that hold for every value that is not NULL. Unlike other statistics, they may decide answers.
///
/// They are in `Value`'s order, so NaN is above every number. A string bound need not be one of the values.
/// The bounds of long numerics are keys, and hold for the keys of the values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub min: Value,
    pub max: Value,
}

impl Range {
    /// None if every value is NULL, for intervals, whose SQL order is not `Value`'s, and if no short string is above them all.
    pub fn of(array: &dyn Array) -> Option<Self> {
        match array.data_type() {
            DataType::Boolean => {
                let array = array.as_boolean();
                Self::between(compute::min_boolean(array), compute::max_boolean(array), Value::Boolean)
            }
            DataType::Int16 => Self::of_numbers::<Int16Type>(array, |v| Value::Int(v.into())),
            DataType::Int32 => Self::of_numbers::<Int32Type>(array, |v| Value::Int(v.into())),
            DataType::Date32 => Self::of_numbers::<Date32Type>(array, |v| Value::Int(v.into())),
            DataType::Int64 => Self::of_numbers::<Int64Type>(array, Value::Int),
            DataType::Timestamp(..) => Self::of_numbers::<TimestampMicrosecondType>(array, Value::Int),
            DataType::Decimal128(..) => Self::of_numbers::<Decimal128Type>(array, Value::Numeric),
            // Arrow's own order puts a NaN with its sign bit set below everything.
            DataType::Float32 => {
                let values = array.as_primitive::<Float32Type>().iter().flatten().map(|v| Float(v.into()));
                extremes(values).map(|(min, max)| Self { min: Value::Float(min), max: Value::Float(max) })
            }
            DataType::Float64 => extremes(array.as_primitive::<Float64Type>().iter().flatten().map(Float))
                .map(|(min, max)| Self { min: Value::Float(min), max: Value::Float(max) }),
            DataType::Utf8 => extreme_texts(array.as_string()).and_then(Self::around_text),
            DataType::Binary => extremes(array.as_binary::<i32>().iter().flatten()).and_then(Self::around_bytes),
            DataType::LargeBinary => {
                let (min, max) = extremes(array.as_binary::<i64>().iter().flatten().map(long_numeric::key))?;
                let bound = |key: &[u8]| (key.len() <= LONG_NUMERIC_BYTES).then(|| Value::LongNumeric(key.into()));
                Some(Self { min: bound(min)?, max: bound(max)? })
            }
            DataType::FixedSizeBinary(_) => {
                extremes(array.as_fixed_size_binary().iter().flatten()).and_then(Self::around_bytes)
            }
            _ => None,
        }
    }

    /// What covers two sets of values, each given as whether it has any, and its range. Values without a range may be anything.
    pub fn union(one: (bool, Option<Self>), other: (bool, Option<Self>)) -> Option<Self> {
        match (one, other) {
            ((false, _), (_, range)) | ((_, range), (false, _)) => range,
            ((_, a), (_, b)) => a.zip(b).map(|(a, b)| Self { min: a.min.min(b.min), max: a.max.max(b.max) }),
        }
    }

    fn of_numbers<T: ArrowPrimitiveType<Native: Ord>>(
        array: &dyn Array,
        value: fn(T::Native) -> Value,
    ) -> Option<Self> {
        let array = array.as_primitive::<T>();
        if array.null_count() > 0 {
            return Self::between(compute::min(array), compute::max(array), value);
        }
        let first = *array.values().first()?;
        let (min, max) = vectors::fold(array.values(), (first, first), |(min, max), it| (min.min(it), max.max(it)));
        Self::between(Some(min), Some(max), value)
    }

    fn between<T>(min: Option<T>, max: Option<T>, value: fn(T) -> Value) -> Option<Self> {
        Some(Self { min: value(min?), max: value(max?) })
    }

    /// A long string is below its own beginning with one character raised. That is the last one that can be raised.
    fn around_text((min, max): (&str, &str)) -> Option<Self> {
        let raise = |(at, last): (usize, char)| Some(format!("{}{}", &max[..at], char::from_u32(u32::from(last) + 1)?));
        let kept = &max[..max.ceil_char_boundary(STRING_BYTES + 1)];
        let above = if max.len() <= STRING_BYTES { max.into() } else { kept.char_indices().rev().find_map(raise)? };
        Some(Self { min: Value::Text(min[..min.floor_char_boundary(STRING_BYTES)].into()), max: Value::Text(above) })
    }

    fn around_bytes((min, max): (&[u8], &[u8])) -> Option<Self> {
        let mut above = max[..max.len().min(STRING_BYTES + 1)].to_vec();
        if max.len() > STRING_BYTES {
            above.truncate(above.iter().rposition(|&byte| byte < u8::MAX)? + 1);
            *above.last_mut()? += 1;
        }
        Some(Self { min: Value::Bytes(min[..min.len().min(STRING_BYTES)].to_vec()), max: Value::Bytes(above) })
    }
}

fn extremes<T: Copy + Ord>(mut values: impl Iterator<Item = T>) -> Option<(T, T)> {
    let first = values.next()?;
    Some(values.fold((first, first), |(min, max), value| (min.min(value), max.max(value))))
}

/// As `extremes`. Nearly all texts are told from both by their prefixes.
fn extreme_texts(texts: &StringArray) -> Option<(&str, &str)> {
    let (offsets, bytes) = (texts.value_offsets(), texts.value_data());
    let keyed = |row: usize| (Prefix::of(bytes, offsets[row] as usize..offsets[row + 1] as usize), row);
    let is_less = |(prefix, row): (Prefix, usize), (its_prefix, other): (Prefix, usize)| {
        prefix < its_prefix || (prefix == its_prefix) & !prefix.is_whole() && texts.value(row) < texts.value(other)
    };
    let first = keyed((0..texts.len()).find(|&row| texts.is_valid(row))?);
    let (mut min, mut max) = (first, first);
    for row in first.1..texts.len() {
        let text = keyed(row);
        if (text.0 <= min.0 || max.0 <= text.0) && texts.is_valid(row) {
            (min, max) = (if is_less(text, min) { text } else { min }, if is_less(max, text) { text } else { max });
        }
    }
    Some((texts.value(min.1), texts.value(max.1)))
}

#[cfg(test)]
mod tests {
    use arrow::array::{BinaryArray, Float64Array, StringArray};

    use super::*;

    #[test]
    fn texts_have_the_extremes_that_comparing_them_gives() {
        let texts = [
            "",
            "\0",
            "a",
            "a\0",
            "b",
            "abcdefg",
            "abcdefg\0",
            "abcdefg\0\0",
            "abcdefgh",
            "abcdefghi",
            "abcdefghaa",
            "é",
        ];
        for pair in texts.into_iter().flat_map(|one| texts.map(|other| [one, other])) {
            assert_eq!(extreme_texts(&StringArray::from(pair.to_vec())), extremes(pair.into_iter()));
        }
    }

    #[test]
    fn long_strings_are_rounded_outward() {
        for tail in ["a", "é", "\u{d7ff}z", "\u{10ffff}\u{10ffff}", "\u{10ffff}ab"] {
            for length in 20..30 {
                let text = "é".repeat(length / 2) + &"x".repeat(length % 2) + tail;
                let range = Range::of(&StringArray::from(vec![text.as_str()])).unwrap();
                assert!((range.min..=range.max).contains(&Value::Text(text)));
            }
        }
        for bytes in
            [vec![255; 24], vec![7; 4000], [vec![255; 24], vec![1, 2]].concat(), [vec![1], vec![255; 4000]].concat()]
        {
            let range = Range::of(&BinaryArray::from_vec(vec![&bytes])).unwrap();
            assert!(model::encode(&range).len() < 80);
            assert!((range.min..=range.max).contains(&Value::Bytes(bytes)));
        }
    }

    #[test]
    fn no_value_makes_a_long_bound_and_one_that_is_left_open_stays_open() {
        for last in ["\u{d7ff}", "\u{10ffff}"] {
            assert_eq!(Range::of(&StringArray::from(vec![last.repeat(4000)])), None);
            let text = "a".to_owned() + &last.repeat(4000);
            assert_eq!(Range::of(&StringArray::from(vec![text])).unwrap().max, Value::Text("b".into()));
        }
        let of = |bytes: &[u8]| (true, Range::of(&BinaryArray::from_vec(vec![bytes])));
        for open in [vec![255; 40], [vec![255; 30], vec![1, 2]].concat()] {
            assert_eq!((Range::union(of(&open), of(&[1])), Range::union(of(&[1]), of(&open))), (None, None));
        }
        assert_eq!(Range::union((false, None), of(&[1])), of(&[1]).1);
    }

    #[test]
    fn a_nan_of_either_sign_is_the_greatest_value() {
        let range = Range::of(&Float64Array::from(vec![Some(1.0), None, Some(-f64::NAN)])).unwrap();
        assert_eq!(range, Range { min: Value::Float(Float(1.0)), max: Value::Float(Float(f64::NAN)) });
    }
}
