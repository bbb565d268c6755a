//! Arrays that a client has made. Arrow allows values that SQL does not, and our arithmetic relies on their absence.

use std::sync::Arc;

use arrow::{array::*, datatypes::*};
use model::{Result, Type};

use super::read_utf8;
use crate::{TimeZone, calendar, decimal, infinity, run::from_text};

/// Checks an array that is in the Arrow form of `ty`, or is the text of long numerics. What lay under its NULLs is replaced by zeros.
pub fn admit(array: &ArrayRef, ty: Type) -> Result<ArrayRef> {
    match ty {
        Type::Numeric(numeric) => {
            let limit = decimal::pow10(numeric.precision).unsigned_abs();
            each::<Decimal128Type>(array, |digits| match digits.unsigned_abs() < limit {
                true => Ok(digits),
                false => Err(decimal::overflow()),
            })
        }
        Type::LongNumeric => from_text(array, ty, TimeZone::default()),
        Type::Time => each::<Int64Type>(array, calendar::checked_time),
        Type::Date => each::<Date32Type>(array, infinity::admitted_date),
        Type::Timestamp | Type::TimestampTz => each::<TimestampMicrosecondType>(array, infinity::admitted_timestamp),
        Type::Text if array.as_string::<i32>().value_data().contains(&0) => {
            array.as_string::<i32>().iter().flatten().try_for_each(|text| read_utf8(text.as_bytes()).map(drop))?;
            Ok(array.clone())
        }
        _ => Ok(array.clone()),
    }
}

fn each<T: ArrowPrimitiveType>(array: &ArrayRef, check: impl Fn(T::Native) -> Result<T::Native>) -> Result<ArrayRef> {
    Ok(Arc::new(array.as_primitive::<T>().try_unary::<_, T, _>(check)?.with_data_type(array.data_type().clone())))
}
