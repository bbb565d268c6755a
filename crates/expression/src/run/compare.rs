//! Comparisons and IN lists.

use std::{hash::Hash, sync::Arc};

use arrow::{
    array::*,
    buffer::{BooleanBuffer, NullBuffer},
    compute::kernels::cmp,
    datatypes::*,
};
use hashbrown::HashSet;
use model::{
    Comparison, Error, Expr, Result, Type, Value,
    hash::{canonical_float, interval_nanos},
};

use crate::calendar::DAY_MICROS;

/// Up to this many values, comparing with each is cheaper than hashing.
const SHORT_LIST_VALUES: usize = 4;

/// One representation for equal values, in the same Arrow type, which Arrow orders as PostgreSQL does.
pub fn canonical(array: &ArrayRef) -> ArrayRef {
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
        let contains = match ty {
            Type::SmallInt => fixed::<Int16Type, _>(&values, |value| value),
            Type::Integer => fixed::<Int32Type, _>(&values, |value| value),
            Type::BigInt => fixed::<Int64Type, _>(&values, |value| value),
            Type::Numeric(_) => fixed::<Decimal128Type, _>(&values, |value| value),
            Type::Real => fixed::<Float32Type, _>(&values, f32::to_bits),
            Type::Double => fixed::<Float64Type, _>(&values, f64::to_bits),
            Type::Date => fixed::<Date32Type, _>(&values, |value| value),
            Type::Timestamp | Type::TimestampTz => fixed::<TimestampMicrosecondType, _>(&values, |value| value),
            Type::Interval => fixed::<IntervalMonthDayNanoType, _>(&values, |value| value),
            Type::Boolean => bytes(&values, |array: &BooleanArray, row| if array.value(row) { b"t" } else { b"f" }),
            Type::Bytea => bytes(&values, BinaryArray::value),
            Type::Uuid => bytes(&values, FixedSizeBinaryArray::value),
            Type::Text | Type::Varchar(_) | Type::Unknown => {
                bytes(&values, |array: &StringArray, row| array.value(row).as_bytes())
            }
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
    by_value::<T>(move |value| keys.contains(&key(value)))
}

fn by_value<T: ArrowPrimitiveType>(contains: impl Fn(T::Native) -> bool + Send + Sync + 'static) -> Contains {
    Box::new(move |array| {
        let values = array.as_primitive::<T>().values();
        BooleanBuffer::collect_bool(values.len(), |row| contains(values[row]))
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
