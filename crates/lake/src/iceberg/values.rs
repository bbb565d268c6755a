//! Single values as Iceberg writes them: in bounds, in partitions and in JSON.

use anyhow::{Context, Result, bail};
use apache_avro::types::Value as Datum;
use model::{Float, Type, Value};

use crate::parse_value;

pub const MICROS_PER_DAY: i64 = 86_400_000_000;

/// None for a type whose bounds prove nothing. Those of floats leave out NaN, and writers disagree on the order of UUIDs.
/// A bound keeps the length of the type that the column had when it was written.
pub fn from_bound(bytes: &[u8], ty: Type) -> Option<Value> {
    let (narrow, wide) = (bytes.try_into().map(i32::from_le_bytes).ok(), bytes.try_into().map(i64::from_le_bytes).ok());
    Some(match ty {
        Type::Boolean => Value::Boolean(*bytes.first()? != 0),
        Type::Integer | Type::Date => Value::Int(narrow?.into()),
        Type::BigInt => Value::Int(wide.or(narrow.map(i64::from))?),
        Type::Timestamp => Value::Int(wide.or_else(|| i64::from(narrow?).checked_mul(MICROS_PER_DAY))?),
        Type::TimestampTz | Type::Time => Value::Int(wide?),
        Type::Numeric(_) => Value::Numeric(digits(bytes)?),
        Type::Text => Value::Text(str::from_utf8(bytes).ok()?.into()),
        _ => return None,
    })
}

pub fn to_bound(value: &Value, ty: Type) -> Option<Vec<u8>> {
    Some(match value {
        Value::Boolean(is_true) => vec![(*is_true).into()],
        Value::Int(number) if matches!(ty, Type::Integer | Type::Date) => (*number as i32).to_le_bytes().into(),
        Value::Int(number) => number.to_le_bytes().into(),
        Value::Float(number) if ty == Type::Real => (number.0 as f32).to_le_bytes().into(),
        Value::Float(number) => number.0.to_le_bytes().into(),
        Value::Numeric(digits) => decimal_bytes(*digits),
        Value::Text(text) => text.as_bytes().into(),
        Value::Bytes(bytes) if ty != Type::Uuid => bytes.clone(),
        _ => return None,
    })
}

/// Of a decimal in two's complement, with the highest byte first.
fn digits(bytes: &[u8]) -> Option<i128> {
    let sign = i128::from(*bytes.first().filter(|_| bytes.len() <= 16)? as i8 >> 7);
    Some(bytes.iter().fold(sign, |number, &byte| number << 8 | i128::from(byte)))
}

/// The reverse of `digits`, in as few bytes as it takes.
pub fn decimal_bytes(digits: i128) -> Vec<u8> {
    let sign_bits = if digits < 0 { digits.leading_ones() } else { digits.leading_zeros() };
    digits.to_be_bytes()[(sign_bits as usize - 1) / 8..].to_vec()
}

/// A value of a partition, which stays the same when its column is promoted to a wider type.
pub fn from_datum(datum: &Datum) -> Result<Value> {
    use Datum::*;
    Ok(match datum {
        Null => Value::Null,
        Boolean(is_true) => Value::Boolean(*is_true),
        Int(number) | Date(number) => Value::Int((*number).into()),
        Long(number) | TimeMicros(number) | TimestampMicros(number) | LocalTimestampMicros(number) => {
            Value::Int(*number)
        }
        TimestampNanos(number) | LocalTimestampNanos(number) => Value::Int(*number),
        Float(number) => Value::Float(model::Float((*number).into())),
        Double(number) => Value::Float(model::Float(*number)),
        String(text) => Value::Text(text.clone()),
        Bytes(bytes) | Fixed(_, bytes) => Value::Bytes(bytes.clone()),
        Uuid(uuid) => Value::Bytes(uuid.as_bytes().into()),
        Decimal(decimal) => Value::Numeric(digits(&Vec::try_from(decimal)?).context("a decimal is too long")?),
        _ => bail!("a partition's value is of no type that Iceberg has"),
    })
}

/// Fails unless the value of a partition is one of its column's type.
pub fn typed(value: &Value, ty: Type) -> Result<Value> {
    use Type::*;
    Ok(match (value, ty) {
        (Value::Int(number), Integer | Date) if i32::try_from(*number).is_ok() => value.clone(),
        (Value::Bytes(bytes), Uuid) if bytes.len() == 16 => value.clone(),
        (Value::Text(text), Uuid) => parse_value(text, ty)?,
        (Value::Bytes(bytes), Numeric(_)) if let Some(digits) = digits(bytes) => Value::Numeric(digits),
        (Value::Null, _)
        | (Value::Boolean(_), Boolean)
        | (Value::Int(_), BigInt | Time | Timestamp | TimestampTz)
        | (Value::Float(Float(_)), Real | Double)
        | (Value::Numeric(_), Numeric(_))
        | (Value::Text(_), Text)
        | (Value::Bytes(_), Bytea) => value.clone(),
        _ => bail!("a partition's value is not of its column's type, {ty}"),
    })
}

/// A column's default.
pub fn from_json(json: &serde_json::Value, ty: Type) -> Result<Value> {
    match json.as_str() {
        _ if json.is_null() => Ok(Value::Null),
        Some(hex) if ty == Type::Bytea => parse_value(&format!("\\x{hex}"), ty),
        Some(text) => parse_value(text, ty),
        None => parse_value(&json.to_string(), ty),
    }
}

/// Which of `count` buckets has the value. None for NULL, and for a type that has no buckets.
pub fn bucket(value: &Value, count: u32) -> Option<u32> {
    let hash = match value {
        Value::Int(number) => murmur3(&number.to_le_bytes()),
        Value::Numeric(digits) => murmur3(&decimal_bytes(*digits)),
        Value::Text(text) => murmur3(text.as_bytes()),
        Value::Bytes(bytes) => murmur3(bytes),
        _ => return None,
    };
    (hash & i32::MAX as u32).checked_rem(count)
}

/// The 32-bit variant for x86, with a seed of zero.
fn murmur3(bytes: &[u8]) -> u32 {
    let scrambled = |word: u32| word.wrapping_mul(0xcc9e_2d51).rotate_left(15).wrapping_mul(0x1b87_3593);
    let (words, tail) = bytes.as_chunks();
    let mixed = |hash: u32, word: &[u8; 4]| {
        (hash ^ scrambled(u32::from_le_bytes(*word))).rotate_left(13).wrapping_mul(5).wrapping_add(0xe654_6b64)
    };
    let last = tail.iter().rev().fold(0, |word, &byte| word << 8 | u32::from(byte));
    let hash = words.iter().fold(0, mixed) ^ scrambled(last) ^ bytes.len() as u32;
    let hash = (hash ^ hash >> 16).wrapping_mul(0x85eb_ca6b);
    let hash = (hash ^ hash >> 13).wrapping_mul(0xc2b2_ae35);
    hash ^ hash >> 16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_are_those_of_the_specification() {
        let cases = [
            ("34", Type::Integer, 2_017_239_379),
            ("14.20", Type::numeric(4, 2), -500_754_589),
            ("2017-11-16", Type::Date, -653_330_422),
            ("22:31:08", Type::Time, -662_762_989),
            ("2017-11-16T14:31:08.000001-08:00", Type::TimestampTz, -1_207_196_810),
            ("iceberg", Type::Text, 1_210_000_089),
            ("f79c3e09-677c-4bbd-a479-3f349cb785e7", Type::Uuid, 1_488_055_340),
        ];
        for (text, ty, hash) in cases {
            assert_eq!(bucket(&parse_value(text, ty).unwrap(), u32::MAX), Some((hash & i32::MAX) as u32), "{text}");
        }
    }

    #[test]
    fn a_decimal_takes_the_fewest_bytes_that_keep_its_sign() {
        for (number, length) in [(0, 1), (-1, 1), (127, 1), (128, 2), (-128, 1), (-129, 2), (i128::MIN, 16)] {
            let bytes = decimal_bytes(number);
            assert_eq!((digits(&bytes), bytes.len()), (Some(number), length));
        }
    }

    #[test]
    fn a_bound_is_read_as_the_type_that_it_was_written_in() {
        assert_eq!(from_bound(&(-2_i32).to_le_bytes(), Type::BigInt), Some(Value::Int(-2)));
        assert_eq!(from_bound(&2_i32.to_le_bytes(), Type::Timestamp), Some(Value::Int(2 * MICROS_PER_DAY)));
        assert_eq!(from_bound(&[0xc3], Type::Text), None);
    }
}
