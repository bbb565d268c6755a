//! The casts that do not depend on the time zone.

use std::sync::Arc;

use arrow::{array::*, compute, datatypes::*};
use model::{Error, Numeric, Result, Type};

use super::{
    kernel::{Fault, map},
    long,
};
use crate::{
    ColumnBuilder, ColumnWriter, TimeZone,
    calendar::{self, DAY_MICROS},
    decimal::{self, Decimal},
    formats::Written,
    infinity::is_infinite,
    typing::numeric::holds,
    within_limit,
};

pub fn cast(array: &ArrayRef, from: Type, to: Type) -> Result<ArrayRef> {
    use Type::*;
    match (from, to) {
        _ if from == to => Ok(array.clone()),
        (Rounded(..), _) => cast(array, from.unrounded(), to),
        (_, Rounded(..)) => Ok(super::round_seconds(cast(array, from, to.unrounded())?, to)),
        (Text | Varchar(_) | Char(_) | Unknown, Text | Varchar(None)) => Ok(array.clone()),
        // A char of any length holds just the text.
        (Bpchar, Text) => from_text(&with_padding(array, from)?, Char(u32::MAX), TimeZone::default()),
        (Char(_), Bpchar) => from_text(&with_padding(array, from)?, to, TimeZone::default()),
        (Text | Varchar(_) | Unknown, _) => from_text(array, to, TimeZone::default()),
        (_, Varchar(Some(_))) => cast(&cast(array, from, Text)?, Text, to),
        (Boolean, Text | Varchar(None) | Integer) | (Integer, Boolean) | (Real, Double) => {
            Ok(compute::cast(array, &to.arrow())?)
        }
        (_, Text | Varchar(None)) => Ok(to_text(array, from, TimeZone::default())),
        (SmallInt | Integer | BigInt, LongNumeric) => {
            long::from_fixed(&cast(array, from, Type::numeric(decimal::MAX_DIGITS, 0))?)
        }
        (LongNumeric, _) => from_long(array, to),
        (SmallInt, _) => from_integer::<Int16Type>(array, from, to),
        (Integer, _) => from_integer::<Int32Type>(array, from, to),
        (BigInt, _) => from_integer::<Int64Type>(array, from, to),
        (Numeric(from), _) => from_numeric(array, from, to),
        (Real, _) => from_float::<Float32Type>(array, f32::DIGITS, to),
        (Double, _) => from_float::<Float64Type>(array, f64::DIGITS, to),
        (Date, Timestamp) => map::<Date32Type, TimestampMicrosecondType>(array, to, |day| Ok(calendar::midnight(day))),
        (Timestamp, Date) => map::<TimestampMicrosecondType, Date32Type>(array, to, |time| Ok(calendar::day_of(time))),
        (Timestamp, Time) => {
            let of_day = |time: i64| (!is_infinite(time)).then(|| time.rem_euclid(DAY_MICROS));
            Ok(Arc::new(array.as_primitive::<TimestampMicrosecondType>().unary_opt::<_, Int64Type>(of_day)))
        }
        (Interval, Time) => map::<IntervalMonthDayNanoType, Int64Type>(array, to, |span| {
            Ok((span.nanoseconds / 1000).rem_euclid(DAY_MICROS))
        }),
        (Time, Interval) => map::<Int64Type, IntervalMonthDayNanoType>(array, to, |time| {
            Ok(IntervalMonthDayNano::new(0, 0, time.wrapping_mul(1000)))
        }),
        _ => Err(no_cast(to)),
    }
}

pub fn from_text(array: &ArrayRef, to: Type, zone: TimeZone) -> Result<ArrayRef> {
    let (mut builder, text_bytes) = (ColumnBuilder::new(to, zone), crate::values_bytes(array));
    for text in array.as_string::<i32>() {
        match text.map(|text| builder.append_text(text.as_bytes())) {
            Some(Ok(())) => {}
            // An array's reader may have stopped half way through its value.
            Some(Err(error)) if matches!(to, Type::Array(_)) => return Err(error),
            Some(Err(error)) => super::unless_lenient(error).map(|()| builder.append_null())?,
            None => builder.append_null(),
        }
        within_limit(builder.swollen_bytes().saturating_sub(text_bytes))?;
    }
    Ok(builder.finish())
}

/// Values of a `char` as texts that keep their trailing spaces.
pub fn with_padding(array: &ArrayRef, from: Type) -> Result<ArrayRef> {
    if let Type::Char(length) = from {
        within_limit(array.len() * length as usize)?;
    }
    Ok(to_text(array, from, TimeZone::default()))
}

pub fn to_text(array: &ArrayRef, from: Type, zone: TimeZone) -> ArrayRef {
    let array = &model::form::flatten(array);
    let writer = ColumnWriter::new(array, from, zone);
    let mut bytes = Vec::new();
    let lengths = (0..array.len()).map(|row| {
        let start = bytes.len();
        if !writer.is_null(row) {
            writer.write_text(row, &mut bytes);
        }
        bytes.len() - start
    });
    let offsets = arrow::buffer::OffsetBuffer::from_lengths(lengths);
    Arc::new(StringArray::new(offsets, bytes.into(), array.nulls().cloned()))
}

fn to_integer<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    to: Type,
    whole: impl Fn(T::Native) -> Option<i64>,
) -> Result<ArrayRef> {
    fn narrow<N: TryFrom<i64>>(value: Option<i64>) -> Result<N, Fault> {
        value.and_then(|value| value.try_into().ok()).ok_or(Fault::Overflow)
    }
    match to {
        Type::SmallInt => map::<T, Int16Type>(array, to, |value| narrow(whole(value))),
        Type::Integer => map::<T, Int32Type>(array, to, |value| narrow(whole(value))),
        Type::BigInt => map::<T, Int64Type>(array, to, |value| narrow(whole(value))),
        _ => Err(no_cast(to)),
    }
}

fn from_integer<T: ArrowPrimitiveType<Native: Into<i64>>>(array: &ArrayRef, from: Type, to: Type) -> Result<ArrayRef> {
    match to {
        Type::Real => map::<T, Float32Type>(array, to, |value| Ok(value.into() as f32)),
        Type::Double => map::<T, Float64Type>(array, to, |value| Ok(value.into() as f64)),
        Type::Numeric(numeric)
            if numeric.scale == 0 && decimal::shape(from).is_some_and(|from| holds(numeric, from)) =>
        {
            map::<T, Decimal128Type>(array, to, |value| Ok(value.into().into()))
        }
        Type::Numeric(numeric) => map::<T, Decimal128Type>(array, to, |value| {
            Decimal::new(Into::<i64>::into(value), 0).rounded_to(numeric).ok_or(Fault::Overflow)
        }),
        _ => to_integer::<T>(array, to, |value| Some(value.into())),
    }
}

fn from_numeric(array: &ArrayRef, from: Numeric, to: Type) -> Result<ArrayRef> {
    let value = |digits: i128| Decimal::new(digits, from.scale);
    match to {
        Type::Double => map::<Decimal128Type, Float64Type>(array, to, |digits| Ok(value(digits).to_float())),
        // Going by way of a double would round twice.
        Type::Real => from_text(&to_text(array, Type::Numeric(from), TimeZone::default()), to, TimeZone::default()),
        Type::Numeric(numeric) if holds(numeric, from) => match decimal::pow10(numeric.scale - from.scale) {
            1 => Ok(Arc::new(array.as_primitive::<Decimal128Type>().clone().with_data_type(to.arrow()))),
            factor => map::<Decimal128Type, Decimal128Type>(array, to, |digits| Ok(digits.wrapping_mul(factor))),
        },
        Type::Numeric(numeric) => map::<Decimal128Type, Decimal128Type>(array, to, |digits| {
            value(digits).rounded_to(numeric).ok_or(Fault::Overflow)
        }),
        Type::LongNumeric => long::from_fixed(array),
        _ => to_integer::<Decimal128Type>(array, to, |digits| value(digits).at_scale(0)?.try_into().ok()),
    }
}

fn from_long(array: &ArrayRef, to: Type) -> Result<ArrayRef> {
    match (to, decimal::shape(to)) {
        (Type::Numeric(numeric), _) => long::to_fixed(array, numeric, to),
        (_, Some(integer)) => from_numeric(&long::to_fixed(array, integer, to)?, integer, to),
        _ => from_text(&to_text(array, Type::LongNumeric, TimeZone::default()), to, TimeZone::default()),
    }
}

fn from_float<T: ArrowPrimitiveType<Native: Into<f64>>>(array: &ArrayRef, digits: u32, to: Type) -> Result<ArrayRef> {
    match to {
        Type::Real => map::<T, Float32Type>(array, to, |value| match (value.into(), value.into() as f32) {
            (wide, narrow) if narrow.is_infinite() && wide.is_finite() => Err(Fault::Overflow),
            (wide, 0.0) if wide != 0.0 => Err(Fault::Underflow),
            (_, narrow) => Ok(narrow),
        }),
        Type::Numeric(numeric) => {
            let convert = |value: T::Native| {
                Written::parse(format!("{:.*e}", digits as usize - 1, value.into()).as_bytes())?.rounded_to(numeric)
            };
            let array: Decimal128Array = array.as_primitive::<T>().try_unary(convert)?;
            Ok(Arc::new(array.with_data_type(to.arrow())))
        }
        Type::LongNumeric => long::from_float::<T>(array, digits as usize),
        _ => to_integer::<T>(array, to, |value| {
            let whole = value.into().round_ties_even();
            (i64::MIN as f64..-(i64::MIN as f64)).contains(&whole).then_some(whole as i64)
        }),
    }
}

fn no_cast(to: Type) -> Error {
    Error::internal(format!("a cast to {to} that typing should have refused"))
}
