//! Comparisons and IN lists.

use std::{
    hash::{BuildHasher, Hash},
    sync::Arc,
};

use arrow::{
    array::*,
    buffer::{BooleanBuffer, NullBuffer},
    compute::kernels::cmp,
    datatypes::*,
};
use hashbrown::HashSet;
use model::{
    Comparison, Error, Expr, Physical, Result, Type, Value,
    hash::{canonical_float, interval_nanos, range_of},
};

use crate::calendar::DAY_MICROS;

/// Up to this many values, comparing with each is cheaper than hashing.
const SHORT_LIST_VALUES: usize = 4;

/// A longer list has a Bloom filter in front, which rejects most absent values with one load.
const FILTER_PLACES_PER_VALUE: usize = 32;
const MOST_FILTER_PLACES: usize = 32 << 10;

const MOST_BITMAP_BITS: u64 = 8 * MOST_FILTER_PLACES as u64;

/// One representation for equal values, flat, which Arrow orders as PostgreSQL does.
pub fn canonical(array: &ArrayRef) -> ArrayRef {
    let array = &model::form::flatten(array);
    match array.data_type() {
        DataType::Float32 => {
            let canonical = |value: f32| if value.is_nan() { f32::NAN } else { value + 0.0 };
            Arc::new(array.as_primitive::<Float32Type>().unary::<_, Float32Type>(canonical))
        }
        DataType::Float64 => Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(canonical_float)),
        DataType::Interval(_) => {
            let intervals = array.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.unary::<_, IntervalMonthDayNanoType>(canonical_interval))
        }
        DataType::LargeBinary => model::long_numeric::keys(array),
        _ => array.clone(),
    }
}

/// Whole days and a time within the day. Months take only the days that do not fit, so that no length changes.
fn canonical_interval(interval: IntervalMonthDayNano) -> IntervalMonthDayNano {
    let (total, day) = (interval_nanos(interval), i128::from(DAY_MICROS) * 1000);
    let days = total.div_euclid(day);
    let months = (days - days.clamp(i32::MIN.into(), i32::MAX.into()) + days.signum() * 29) / 30;
    IntervalMonthDayNano::new(months as i32, (days - months * 30) as i32, total.rem_euclid(day) as i64)
}

pub fn compare(comparison: Comparison, left: &ArrayRef, right: &ArrayRef) -> Result<BooleanArray> {
    let by_our_loops = match left.data_type() {
        _ if comparison == Comparison::NotDistinct || left.data_type() != right.data_type() => None,
        DataType::Int32 => integers::<Int32Type>(comparison, left, right),
        DataType::Date32 => integers::<Date32Type>(comparison, left, right),
        DataType::Int64 => integers::<Int64Type>(comparison, left, right),
        DataType::Timestamp(..) => integers::<TimestampMicrosecondType>(comparison, left, right),
        DataType::Decimal64(..) => integers::<Decimal64Type>(comparison, left, right),
        DataType::Decimal128(..) => integers::<Decimal128Type>(comparison, left, right),
        _ => None,
    };
    if let Some(result) = by_our_loops {
        return Ok(result);
    }
    let operand = |array: &ArrayRef| -> Box<dyn Datum> {
        if array.len() == 1 { Box::new(Scalar::new(canonical(array))) } else { Box::new(canonical(array)) }
    };
    let kernel = match comparison {
        Comparison::Equal => cmp::eq,
        Comparison::NotEqual => cmp::neq,
        Comparison::Less => cmp::lt,
        Comparison::LessOrEqual => cmp::lt_eq,
        Comparison::Greater => cmp::gt,
        Comparison::GreaterOrEqual => cmp::gt_eq,
        Comparison::NotDistinct => cmp::not_distinct,
    };
    Ok(kernel(&*operand(left), &*operand(right))?)
}

/// None unless `left` has a value for each row, and `right` has too or is a constant that is not NULL.
fn integers<T: ArrowPrimitiveType>(comparison: Comparison, left: &ArrayRef, right: &ArrayRef) -> Option<BooleanArray> {
    #[inline(always)]
    fn each<N: Copy>(left: &[N], right: &[N], test: impl Fn(N, N) -> bool) -> BooleanBuffer {
        match *right {
            [b] => bits_where(left, left, move |a, _| test(a, b)),
            _ => bits_where(left, right, test),
        }
    }
    let nulls = match right.len() {
        1 if right.null_count() == 0 => left.nulls().cloned(),
        rows if rows == left.len() => NullBuffer::union(left.nulls(), right.nulls()),
        _ => return None,
    };
    let (left, right) = (left.as_primitive::<T>().values(), right.as_primitive::<T>().values());
    let bits = match comparison {
        Comparison::Less | Comparison::GreaterOrEqual => each(left, right, |a, b| a < b),
        Comparison::Greater | Comparison::LessOrEqual => each(left, right, |a, b| a > b),
        _ => each(left, right, |a, b| a == b),
    };
    let is_opposite = matches!(comparison, Comparison::GreaterOrEqual | Comparison::LessOrEqual | Comparison::NotEqual);
    Some(BooleanArray::new(if is_opposite { !&bits } else { bits }, nulls))
}

#[inline(always)]
fn bits_where<N: Copy>(left: &[N], right: &[N], test: impl Fn(N, N) -> bool) -> BooleanBuffer {
    BooleanBuffer::new(vectors::bits_where(left, right, test).into(), 0, left.len())
}

/// The literals of an IN list.
pub struct ValueSet {
    contains: Contains,
    has_null: bool,
}

type Contains = Box<dyn Fn(&ArrayRef) -> BooleanBuffer + Send + Sync>;

impl ValueSet {
    pub fn new(ty: Type, list: &[Expr]) -> Result<Self> {
        let mut values = Vec::with_capacity(list.len());
        for item in list {
            match item {
                Expr::Literal(Value::Null, _) => {}
                Expr::Literal(value, _) => values.push(value),
                _ => return Err(Error::internal("an IN list holds something other than a literal")),
            }
        }
        let has_null = values.len() < list.len();
        let values = canonical(&Value::to_array(ty, values));
        let contains = match ty.physical() {
            Physical::Int16 => integer_set::<Int16Type>(&values),
            Physical::Int32 => integer_set::<Int32Type>(&values),
            Physical::Int64 => integer_set::<Int64Type>(&values),
            Physical::Decimal(_) => fixed::<Decimal128Type, _>(&values, |value| value),
            Physical::KeyedBytes => bytes(&values, LargeBinaryArray::value),
            Physical::Float32 => fixed::<Float32Type, _>(&values, f32::to_bits),
            Physical::Float64 => fixed::<Float64Type, _>(&values, f64::to_bits),
            Physical::Days => integer_set::<Date32Type>(&values),
            Physical::Timestamp { .. } => fixed::<TimestampMicrosecondType, _>(&values, |value| value),
            Physical::Interval => fixed::<IntervalMonthDayNanoType, _>(&values, |value| value),
            Physical::Boolean => bytes(&values, |array: &BooleanArray, row| if array.value(row) { b"t" } else { b"f" }),
            Physical::Bytes => bytes(&values, BinaryArray::value),
            Physical::Bytes16 => bytes(&values, FixedSizeBinaryArray::value),
            Physical::Utf8 => bytes(&values, |array: &StringArray, row| array.value(row).as_bytes()),
        };
        Ok(Self { contains, has_null })
    }

    /// A value that is not found might have been the list's NULL.
    pub fn find(&self, array: &ArrayRef) -> BooleanArray {
        let found = (self.contains)(&canonical(array));
        let known = self.has_null.then(|| NullBuffer::new(found.clone()));
        BooleanArray::new(found, NullBuffer::union(array.nulls(), known.as_ref()))
    }
}

/// Integers that lie close together are a bit each, which vectors can test.
fn integer_set<T: ArrowPrimitiveType<Native: Into<i64>>>(values: &ArrayRef) -> Contains {
    let keys = || values.as_primitive::<T>().values().iter().map(|&value| -> i64 { value.into() });
    let (least, greatest) = (keys().min().unwrap_or(0), keys().max().unwrap_or(0));
    if values.len() <= SHORT_LIST_VALUES || greatest.abs_diff(least) >= MOST_BITMAP_BITS {
        return fixed::<T, i64>(values, Into::into);
    }
    // The last word is empty, and answers for all values outside the range.
    let mut words = vec![0_u64; greatest.abs_diff(least) as usize / 64 + 2];
    keys().map(|key| key.abs_diff(least)).for_each(|bit| words[bit as usize / 64] |= 1 << (bit % 64));
    Box::new(move |array| {
        let (values, words) = (array.as_primitive::<T>().values(), vectors::Clamped::new(&words));
        bits_where(values, values, move |value, _| {
            let bit = value.into().wrapping_sub(least) as u64;
            words.at_wide(bit / 64) >> (bit % 64) & 1 == 1
        })
    })
}

fn fixed<T: ArrowPrimitiveType, K: Copy + Eq + Hash + Send + Sync + 'static>(
    values: &ArrayRef,
    key: impl Fn(T::Native) -> K + Send + Sync + 'static,
) -> Contains {
    let keys: Vec<_> = values.as_primitive::<T>().values().iter().map(|&value| key(value)).collect();
    if (1..=SHORT_LIST_VALUES).contains(&keys.len()) {
        let keys: [K; SHORT_LIST_VALUES] = std::array::from_fn(|at| keys[at % keys.len()]);
        return by_value::<T>(move |value| keys.iter().fold(false, |found, &known| found | (known == key(value))));
    }
    let keys: HashSet<_> = keys.into_iter().collect();
    let (hasher, places) = (keys.hasher().clone(), (keys.len() * FILTER_PLACES_PER_VALUE).clamp(1, MOST_FILTER_PLACES));
    let place = move |key: K| range_of(hasher.hash_one(key), places);
    let mut bloom_filter = vec![false; places];
    keys.iter().for_each(|&key| bloom_filter[place(key)] = true);
    by_value::<T>(move |value| bloom_filter[place(key(value))] && keys.contains(&key(value)))
}

fn by_value<T: ArrowPrimitiveType>(contains: impl Fn(T::Native) -> bool + Send + Sync + 'static) -> Contains {
    Box::new(move |array| {
        let values = array.as_primitive::<T>().values();
        bits_where(values, values, |value, _| contains(value))
    })
}

fn bytes<A: Array + Clone + 'static>(
    values: &ArrayRef,
    value: impl Fn(&A, usize) -> &[u8] + Send + Sync + 'static,
) -> Contains {
    fn typed<A: 'static>(array: &ArrayRef) -> &A {
        array.as_any().downcast_ref().expect("an IN list has the type of its operand")
    }
    let keys: HashSet<Box<[u8]>> = (0..values.len()).map(|row| value(typed(values), row).into()).collect();
    Box::new(move |array| {
        let array = typed::<A>(array);
        BooleanBuffer::collect_bool(array.len(), |row| keys.contains(value(array, row)))
    })
}
