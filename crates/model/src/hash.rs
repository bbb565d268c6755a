//! The one key hash that storage, shuffles, spills and filters share.
//!
//! Rows rest on disk by it, so it may never change. Values that compare equal hash equally wherever
//! `Type::widens_to` holds between their types, and in every `Form`.

use arrow::{array::*, datatypes::*};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Physical,
    form::{as_dictionary, flatten},
    long_numeric::{self, Parts},
};

const NULL_HASH: u64 = 0x9e37_79b9_7f4a_7c15;
const MICROS_PER_DAY: i64 = 86_400_000_000;

/// The hash of each row's key. The order of the columns matters.
pub fn key_hashes(keys: &[ArrayRef], rows: usize) -> Vec<u64> {
    let mut hashes = vec![0; rows];
    for key in keys {
        add_column(key, &mut hashes);
    }
    hashes
}

/// Another hash of the same key, independent of the first. All rows of one node share the high bits of their
/// key hash, so hash tables, spill levels and filters each take their bits from a remix with their own seed.
#[inline]
pub fn remix(hash: u64, seed: u64) -> u64 {
    mix(hash ^ seed.wrapping_add(1).wrapping_mul(NULL_HASH))
}

/// Which of `count` equal ranges of the hash space holds `hash`.
#[inline]
pub fn range_of(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}

/// One bit pattern for each set of floats that compare equal.
#[inline]
pub fn canonical_float(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value + 0.0 }
}

/// What intervals compare by: a month counts as 30 days, and a day as 24 hours.
pub fn interval_nanos(interval: IntervalMonthDayNano) -> i128 {
    let days = i128::from(interval.months) * 30 + i128::from(interval.days);
    days * i128::from(MICROS_PER_DAY) * 1000 + i128::from(interval.nanoseconds)
}

fn add_column(key: &ArrayRef, hashes: &mut [u64]) {
    if let Some((codes, entries)) = as_dictionary(key)
        && let Some(texts) = entries.as_string_opt::<i32>().filter(|texts| (1..codes.len()).contains(&texts.len()))
    {
        let words: Vec<_> = texts.iter().map(|text| text.map_or(NULL_HASH, |text| xxh3_64(text.as_bytes()))).collect();
        let words = vectors::Clamped::new(&words);
        return add_numbers(codes, hashes, move |code| words.at(code));
    }
    let key = &flatten(key);
    match Physical::of(key.data_type()) {
        Physical::Boolean => add(key.as_boolean(), hashes, u64::from),
        Physical::Int16 => add(key.as_primitive::<Int16Type>(), hashes, |v| v as u64),
        Physical::Int32 => add_numbers(key.as_primitive::<Int32Type>(), hashes, |v| v as u64),
        Physical::Int64 => add_numbers(key.as_primitive::<Int64Type>(), hashes, |v| v as u64),
        Physical::Decimal(numeric) => {
            add(key.as_primitive::<Decimal128Type>(), hashes, |v| decimal(v, numeric.scale as i8))
        }
        Physical::KeyedBytes => add(key.as_binary::<i64>(), hashes, keyed),
        Physical::Float32 => add(key.as_primitive::<Float32Type>(), hashes, |v| canonical_float(v.into()).to_bits()),
        Physical::Float64 => add(key.as_primitive::<Float64Type>(), hashes, |v| canonical_float(v).to_bits()),
        Physical::Days => {
            add_numbers(key.as_primitive::<Date32Type>(), hashes, |v| i64::from(v).wrapping_mul(MICROS_PER_DAY) as u64)
        }
        Physical::Timestamp { .. } => add(key.as_primitive::<TimestampMicrosecondType>(), hashes, |v| v as u64),
        Physical::Interval => {
            add(key.as_primitive::<IntervalMonthDayNanoType>(), hashes, |v| decimal(interval_nanos(v), 0))
        }
        Physical::Utf8 => add(key.as_string::<i32>(), hashes, |v| xxh3_64(v.as_bytes())),
        Physical::Bytes => add(key.as_binary::<i32>(), hashes, xxh3_64),
        Physical::Bytes16 => add(key.as_fixed_size_binary(), hashes, xxh3_64),
    }
}

#[inline]
fn add<A: ArrayAccessor>(key: A, hashes: &mut [u64], word: impl Fn(A::Item) -> u64) {
    let nulls = key.nulls().filter(|nulls| nulls.null_count() > 0);
    for (row, hash) in hashes.iter_mut().enumerate() {
        let word = if nulls.is_some_and(|nulls| nulls.is_null(row)) { NULL_HASH } else { word(key.value(row)) };
        *hash = with_word(*hash, word);
    }
}

/// As `add`, a vector at a time.
#[inline]
fn add_numbers<T: ArrowPrimitiveType>(key: &PrimitiveArray<T>, hashes: &mut [u64], word: impl Fn(T::Native) -> u64) {
    let mut words = vectors::map(key.values(), word);
    for row in key.nulls().map(|nulls| crate::form::positions(&!nulls.inner())).unwrap_or_default() {
        words[row as usize] = NULL_HASH;
    }
    vectors::update(hashes, &words, with_word);
}

#[inline(always)]
fn with_word(hash: u64, word: u64) -> u64 {
    mix(hash.rotate_left(23).wrapping_add(0x2545_f491_4f6c_dd1d) ^ word)
}

/// Trailing zeros go first, so that 1, 1.0 and 1.00 agree.
fn decimal(mut digits: i128, mut scale: i8) -> u64 {
    // Dividing 128 bits is a call, and takes ten times as long.
    let tenth = |digits: i128| match i64::try_from(digits) {
        Ok(narrow) => (narrow % 10 == 0).then(|| (narrow / 10).into()),
        Err(_) => (digits % 10 == 0).then_some(digits / 10),
    };
    while scale > 0
        && let Some(fewer) = tenth(digits)
    {
        (digits, scale) = (fewer, scale - 1);
    }
    match i64::try_from(digits) {
        Ok(integer) if scale == 0 => integer as u64,
        _ => mix(mix(digits as u64) ^ (digits >> 64) as u64) ^ scale as u64,
    }
}

fn keyed(value: &[u8]) -> u64 {
    if value.starts_with(&[0]) { xxh3_64(crate::padded_text::read(value).0) } else { long_decimal(value) }
}

/// As `decimal`, wherever a numeric with a declared scale can have the same value.
fn long_decimal(value: &[u8]) -> u64 {
    let parts = Parts::of(value);
    match (parts.unscaled(), i8::try_from(parts.places())) {
        (Some(digits), Ok(scale)) => decimal(digits, scale),
        _ => xxh3_64(long_numeric::key(value)),
    }
}

/// SplitMix64's finalizer: one-to-one, and every input bit moves every output bit.
#[inline]
fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Float, Type, Value};

    fn hash(ty: Type, value: Value) -> u64 {
        key_hashes(&[Value::to_array(ty, [&value])], 1)[0]
    }

    #[test]
    fn equal_numbers_hash_equally_in_every_width_and_scale() {
        for number in [0, 1, -1, 42, -32768, 1000] {
            let expected = hash(Type::BigInt, Value::Int(number));
            assert_eq!(hash(Type::SmallInt, Value::Int(number)), expected);
            assert_eq!(hash(Type::Integer, Value::Int(number)), expected);
            assert_eq!(hash(Type::numeric(38, 20), Value::Numeric(i128::from(number) * 10_i128.pow(20))), expected);
        }
        let wide = -(10_i128.pow(30) + 5);
        assert_eq!(
            hash(Type::numeric(38, 1), Value::Numeric(wide)),
            hash(Type::numeric(38, 3), Value::Numeric(wide * 100))
        );
        assert_ne!(hash(Type::numeric(9, 1), Value::Numeric(15)), hash(Type::numeric(9, 2), Value::Numeric(15)));
    }

    #[test]
    fn a_long_numeric_hashes_as_any_other_of_its_value() {
        let long = |digits, scale| {
            let mut bytes = Vec::new();
            long_numeric::write_fixed(digits, scale, &mut bytes);
            hash(Type::LongNumeric, Value::LongNumeric(bytes))
        };
        for digits in [0, 7, -15, 1200, i64::MAX.into(), 1 - 10_i128.pow(38), 10_i128.pow(37)] {
            for scale in [0, 1, 2, 19, 37, 38] {
                assert_eq!(long(digits, scale.into()), hash(Type::numeric(38, scale), Value::Numeric(digits)));
            }
        }
        assert_eq!(long(-4200, 2), hash(Type::Integer, Value::Int(-42)));
        assert_eq!(long(15, 200), long(15_000, 203));
    }

    #[test]
    fn a_padded_text_hashes_as_the_text_without_its_spaces() {
        for text in ["", "  ", "a", "a ", " é\u{1}  "] {
            let mut bytes = Vec::new();
            crate::padded_text::write(text, &mut bytes);
            assert_eq!(
                hash(Type::Bpchar, Value::LongNumeric(bytes)),
                hash(Type::Text, Value::Text(text.trim_end().into()))
            );
        }
    }

    #[test]
    fn zeros_agree_and_so_do_nans() {
        let float = |ty, value| hash(ty, Value::Float(Float(value)));
        assert_eq!(float(Type::Double, -0.0), float(Type::Real, 0.0));
        assert_eq!(float(Type::Double, -f64::NAN), float(Type::Real, f64::NAN));
    }

    #[test]
    fn a_date_hashes_as_its_midnight() {
        assert_eq!(hash(Type::Date, Value::Int(-3)), hash(Type::Timestamp, Value::Int(-3 * MICROS_PER_DAY)));
    }

    #[test]
    fn the_hash_never_changes() {
        let hashes = [Value::Int(42), Value::Null].map(|value| hash(Type::Integer, value));
        assert_eq!(
            (hashes, hash(Type::Text, Value::Text("larkspur".into()))),
            ([13205392333489335575, 12191292032402228472], 8536287483186378935)
        );
    }
}
