use arrow::{
    array::{Array, ArrowPrimitiveType, AsArray},
    compute,
    datatypes::*,
};
use model::{Float, Value};
use serde::{Deserialize, Serialize};

/// Longer strings are rounded outward to about this length, since ranges rest in the catalog and travel in reports.
const STRING_BYTES: usize = 24;

/// Bounds that hold for every value that is not NULL. Unlike other statistics, they may decide answers.
///
/// They are in `Value`'s order, so NaN is above every number. A string bound need not be one of the values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub min: Value,
    pub max: Value,
}

impl Range {
    /// None if every value is NULL, and for intervals, whose SQL order is not `Value`'s.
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
            DataType::Utf8 => extremes(array.as_string::<i32>().iter().flatten()).map(Self::around_text),
            DataType::Binary => extremes(array.as_binary::<i32>().iter().flatten()).map(Self::around_bytes),
            DataType::FixedSizeBinary(_) => {
                extremes(array.as_fixed_size_binary().iter().flatten()).map(Self::around_bytes)
            }
            _ => None,
        }
    }

    /// Makes `range` cover `other` too.
    pub fn widen(range: &mut Option<Self>, other: Option<Self>) {
        *range = match (range.take(), other) {
            (Some(a), Some(b)) => Some(Self { min: a.min.min(b.min), max: a.max.max(b.max) }),
            (a, b) => a.or(b),
        };
    }

    fn of_numbers<T: ArrowPrimitiveType>(array: &dyn Array, value: fn(T::Native) -> Value) -> Option<Self> {
        let array = array.as_primitive::<T>();
        Self::between(compute::min(array), compute::max(array), value)
    }

    fn between<T>(min: Option<T>, max: Option<T>, value: fn(T) -> Value) -> Option<Self> {
        Some(Self { min: value(min?), max: value(max?) })
    }

    fn around_text((min, max): (&str, &str)) -> Self {
        let cut = |text: &str| text[..text.floor_char_boundary(STRING_BYTES)].to_owned();
        let mut above = cut(max);
        // The first character that was cut off, raised by one, puts the bound above the whole string.
        for dropped in max[above.len()..].chars() {
            let raised = char::from_u32(u32::from(dropped) + 1);
            above.push(raised.unwrap_or(dropped));
            if raised.is_some() {
                break;
            }
        }
        Self { min: Value::Text(cut(min)), max: Value::Text(above) }
    }

    fn around_bytes((min, max): (&[u8], &[u8])) -> Self {
        let above = match max.iter().skip(STRING_BYTES).position(|&byte| byte < u8::MAX) {
            Some(at) => [&max[..STRING_BYTES + at], &[max[STRING_BYTES + at] + 1]].concat(),
            None => max.to_vec(),
        };
        Self { min: Value::Bytes(min[..min.len().min(STRING_BYTES)].to_vec()), max: Value::Bytes(above) }
    }
}

fn extremes<T: Copy + Ord>(mut values: impl Iterator<Item = T>) -> Option<(T, T)> {
    let first = values.next()?;
    Some(values.fold((first, first), |(min, max), value| (min.min(value), max.max(value))))
}

#[cfg(test)]
mod tests {
    use arrow::array::{BinaryArray, Float64Array, StringArray};

    use super::*;

    #[test]
    fn long_strings_are_rounded_outward() {
        for tail in ["a", "é", "\u{d7ff}z", "\u{10ffff}\u{10ffff}", "\u{10ffff}ab"] {
            for length in 20..30 {
                let text = "é".repeat(length / 2) + &"x".repeat(length % 2) + tail;
                let range = Range::of(&StringArray::from(vec![text.as_str()])).unwrap();
                assert!((range.min..=range.max).contains(&Value::Text(text)));
            }
        }
        for bytes in [vec![255; 40], vec![7; 4000], [vec![255; 30], vec![1, 2]].concat()] {
            let range = Range::of(&BinaryArray::from_vec(vec![&bytes])).unwrap();
            assert!(model::encode(&range).len() < 80);
            assert!((range.min..=range.max).contains(&Value::Bytes(bytes)));
        }
    }

    #[test]
    fn a_nan_of_either_sign_is_the_greatest_value() {
        let range = Range::of(&Float64Array::from(vec![Some(1.0), None, Some(-f64::NAN)])).unwrap();
        assert_eq!(range, Range { min: Value::Float(Float(1.0)), max: Value::Float(Float(f64::NAN)) });
    }
}
