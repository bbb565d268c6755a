//! `+ - * / %` on numbers. Integers and floats have one type on both sides; numerics each keep their own scale.

use arrow::{array::ArrayRef, datatypes::*};
use model::{Error, Function, Numeric, Result, Type};

use super::{
    kernel::{Call, Fault, map, zip},
    long,
};
use crate::{
    decimal::{self, Decimal, NARROW_DIGITS, pow10},
    typing::numeric::always_fits,
};

macro_rules! integers {
    ($function:expr, $call:expr, $arrow:ty) => {
        match $function {
            Function::Add => zip::<$arrow>($call, |a, b| a.checked_add(b).ok_or(Fault::Overflow)),
            Function::Subtract => zip::<$arrow>($call, |a, b| a.checked_sub(b).ok_or(Fault::Overflow)),
            Function::Multiply => zip::<$arrow>($call, |a, b| a.checked_mul(b).ok_or(Fault::Overflow)),
            Function::Divide => zip::<$arrow>($call, |a, b| a.checked_div(divisor(b)?).ok_or(Fault::Overflow)),
            _ => zip::<$arrow>($call, |a, b| Ok(a.wrapping_rem(divisor(b)?))),
        }
    };
}

/// A result may be infinite, or a product zero, only if an operand accounts for that.
macro_rules! floats {
    ($function:expr, $call:expr, $arrow:ty, $native:ty) => {{
        let check = |result: $native, may_be_infinite: bool, may_be_zero: bool| match result {
            _ if result.is_infinite() && !may_be_infinite => Err(Fault::Overflow),
            0.0 if !may_be_zero => Err(Fault::Underflow),
            _ => Ok(result),
        };
        let infinite = |a: $native, b: $native| a.is_infinite() || b.is_infinite();
        match $function {
            Function::Add => zip::<$arrow>($call, |a, b| check(a + b, infinite(a, b), true)),
            Function::Subtract => zip::<$arrow>($call, |a, b| check(a - b, infinite(a, b), true)),
            Function::Multiply => zip::<$arrow>($call, |a, b| check(a * b, infinite(a, b), a == 0.0 || b == 0.0)),
            _ => zip::<$arrow>($call, |a, b| match a.is_nan() {
                true => Ok(a),
                false => check(a / divisor(b)?, a.is_infinite(), a == 0.0 || b.is_infinite()),
            }),
        }
    }};
}

pub fn binary(function: Function, call: &Call) -> Result<ArrayRef> {
    match (call.ty, call.types) {
        (Type::SmallInt, _) => integers!(function, call, Int16Type),
        (Type::Integer, _) => integers!(function, call, Int32Type),
        (Type::BigInt, _) => integers!(function, call, Int64Type),
        (Type::Real, _) => floats!(function, call, Float32Type, f32),
        (Type::Double, _) => floats!(function, call, Float64Type, f64),
        (Type::Numeric(result), &[Type::Numeric(left), Type::Numeric(right)]) => {
            if always_fits(function, left, right, result) {
                unchecked_decimals(function, call, left, right, result)
            } else {
                checked_decimals(function, call, left, right, result)
            }
        }
        (Type::LongNumeric, _) => long::arithmetic(function, call),
        (ty, types) => Err(Error::internal(format!("{function:?} of {types:?} cannot give {ty}"))),
    }
}

pub fn negate(call: &Call) -> Result<ArrayRef> {
    let (array, ty) = (&call.args[0], call.ty);
    match ty {
        Type::SmallInt => map::<Int16Type, Int16Type>(array, ty, |a| a.checked_neg().ok_or(Fault::Overflow)),
        Type::Integer => map::<Int32Type, Int32Type>(array, ty, |a| a.checked_neg().ok_or(Fault::Overflow)),
        Type::BigInt => map::<Int64Type, Int64Type>(array, ty, |a| a.checked_neg().ok_or(Fault::Overflow)),
        Type::Real => map::<Float32Type, Float32Type>(array, ty, |a| Ok(-a)),
        Type::Double => map::<Float64Type, Float64Type>(array, ty, |a| Ok(-a)),
        Type::Numeric(_) => map::<Decimal128Type, Decimal128Type>(array, ty, |a| Ok(a.wrapping_neg())),
        Type::LongNumeric => long::negate(array),
        _ => Err(Error::internal(format!("{ty} cannot be negated"))),
    }
}

#[inline]
fn divisor<T: Default + PartialEq>(value: T) -> Result<T, Fault> {
    if value == T::default() { Err(Fault::DivisionByZero) } else { Ok(value) }
}

fn unchecked_decimals(function: Function, call: &Call, left: Numeric, right: Numeric, to: Numeric) -> Result<ArrayRef> {
    if function == Function::Multiply {
        return if left.precision.max(right.precision) <= NARROW_DIGITS {
            zip::<Decimal128Type>(call, |a, b| Ok(i128::from(a as i64) * i128::from(b as i64)))
        } else {
            zip::<Decimal128Type>(call, |a, b| Ok(a.wrapping_mul(b)))
        };
    }
    let sign = if function == Function::Subtract { -1 } else { 1 };
    match (pow10(to.scale - left.scale), sign * pow10(to.scale - right.scale)) {
        (1, 1) => zip::<Decimal128Type>(call, |a, b| Ok(a.wrapping_add(b))),
        (1, -1) => zip::<Decimal128Type>(call, |a, b| Ok(a.wrapping_sub(b))),
        (up_a, up_b) if to.precision <= NARROW_DIGITS => zip::<Decimal128Type>(call, move |a, b| {
            Ok((a as i64).wrapping_mul(up_a as i64).wrapping_add((b as i64).wrapping_mul(up_b as i64)).into())
        }),
        (up_a, up_b) => zip::<Decimal128Type>(call, |a, b| Ok(a.wrapping_mul(up_a).wrapping_add(b.wrapping_mul(up_b)))),
    }
}

fn checked_decimals(function: Function, call: &Call, left: Numeric, right: Numeric, to: Numeric) -> Result<ArrayRef> {
    let (l, r) = (|a: i128| Decimal::new(a, left.scale), |b: i128| Decimal::new(b, right.scale));
    let fit =
        move |digits: Option<i128>| digits.filter(|&digits| decimal::fits(digits, to.precision)).ok_or(Fault::Overflow);
    let sum = |a: i128, b: i128| fit(l(a).plus(r(b), to.scale));
    match function {
        Function::Add => zip::<Decimal128Type>(call, sum),
        Function::Subtract => zip::<Decimal128Type>(call, |a, b| sum(a, b.wrapping_neg())),
        Function::Multiply => zip::<Decimal128Type>(call, move |a, b| fit(decimal::checked_mul(a, b))),
        _ => zip::<Decimal128Type>(call, |a, b| fit(l(a).remainder(r(divisor(b)?), to.scale))),
    }
}
