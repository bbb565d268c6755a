//! Arithmetic and casts of declared numerics in 64 bits.
//!
//! Each function gives `None` if some row might not fit. The caller then computes the batch in 128 bits.

use std::sync::Arc;

use arrow::{array::*, buffer::NullBuffer, datatypes::*};
use model::{
    Function, Numeric, Type,
    form::{Form, narrowed},
};

use super::kernel::Call;
use crate::{
    decimal::{self, NARROW_DIGITS, pow10},
    typing::numeric::{always_fits, holds},
};

/// Both arguments in 64 bits, if one of them is so already and the other fits.
pub fn operands(call: &Call) -> Option<[Decimal64Array; 2]> {
    let [left, right] = call.args else { return None };
    if Form::of(left) != Form::Narrow && Form::of(right) != Form::Narrow {
        return None;
    }
    Some([narrowed(left)?, narrowed(right)?])
}

/// A constant is not NULL.
pub fn arithmetic(function: Function, call: &Call) -> Option<ArrayRef> {
    let (Type::Numeric(to), &[Type::Numeric(left), Type::Numeric(right)]) = (call.ty, call.types) else { return None };
    if to.precision <= NARROW_DIGITS && !always_fits(function, left, right, to) {
        return None;
    }
    let [a, b] = operands(call)?;
    let values = match function {
        Function::Multiply => product(a.values(), b.values())?,
        Function::Add | Function::Subtract => {
            let (a, b) =
                (raised(&a, to.scale.checked_sub(left.scale)?)?, raised(&b, to.scale.checked_sub(right.scale)?)?);
            let (sums, sizes) = match function {
                Function::Add => each(a.values(), b.values(), |a, b| (a.wrapping_add(b), size(a) | size(b))),
                _ => each(a.values(), b.values(), |a, b| (a.wrapping_sub(b), size(a) | size(b))),
            };
            (bits(sizes) <= MOST_BITS).then_some(sums)?
        }
        _ => return None,
    };
    let [left, right] = [&a, &b].map(|side| side.nulls().filter(|_| side.len() == call.rows));
    Some(typed(Decimal64Array::new(values.into(), NullBuffer::union(left, right)), to))
}

/// From an integer or a narrow numeric, to a type that holds all of its values.
pub fn cast(array: &ArrayRef, from: Type, to: Numeric) -> Option<ArrayRef> {
    let from = decimal::shape(from).filter(|&from| holds(to, from))?;
    let digits = match array.data_type() {
        DataType::Int16 => vectors::map(array.as_primitive::<Int16Type>().values(), i64::from).into(),
        DataType::Int32 => vectors::map(array.as_primitive::<Int32Type>().values(), i64::from).into(),
        DataType::Int64 => array.as_primitive::<Int64Type>().values().clone(),
        _ => array.as_primitive_opt::<Decimal64Type>()?.values().clone(),
    };
    Some(typed(raised(&Decimal64Array::new(digits, array.nulls().cloned()), to.scale - from.scale)?, to))
}

/// Numbers whose `size` has so many bits can be added or subtracted, and so many between them can be multiplied.
const MOST_BITS: u32 = 62;

/// About the absolute value. A number whose size has `n` bits lies between `-2^n` and `2^n - 1`.
#[inline(always)]
fn size(value: i64) -> u64 {
    (value ^ (value >> 63)) as u64
}

fn bits(size: u64) -> u32 {
    u64::BITS - size.leading_zeros()
}

fn product(left: &[i64], right: &[i64]) -> Option<Vec<i64>> {
    // Most factors have 32 bits, whose product takes one vector instruction.
    let (products, sizes) = each(left, right, |a, b| (i64::from(a as i32) * i64::from(b as i32), size(a) | size(b)));
    if bits(sizes) < i32::BITS {
        return Some(products);
    }
    let [left_bits, right_bits] = [left, right].map(|side| bits(vectors::fold(side, 0, |all, it| all | size(it))));
    (left_bits + right_bits <= MOST_BITS).then(|| each(left, right, |a, b| (a.wrapping_mul(b), 0)).0)
}

/// With so many more places. Its type is left to the caller.
fn raised(array: &Decimal64Array, places: u8) -> Option<Decimal64Array> {
    if places == 0 {
        return Some(array.clone());
    }
    let digits = product(array.values(), &[pow10(places).try_into().ok()?])?;
    Some(Decimal64Array::new(digits.into(), array.nulls().cloned()))
}

/// Either side may be a constant.
#[inline(always)]
fn each(left: &[i64], right: &[i64], operation: impl Fn(i64, i64) -> (i64, u64)) -> (Vec<i64>, u64) {
    match (left, right) {
        (_, &[b]) => vectors::zip_noting(left, left, move |a, _| operation(a, b)),
        (&[a], _) => vectors::zip_noting(right, right, move |b, _| operation(a, b)),
        _ => vectors::zip_noting(left, right, operation),
    }
}

fn typed(array: Decimal64Array, ty: Numeric) -> ArrayRef {
    Arc::new(array.with_data_type(DataType::Decimal64(ty.precision, ty.scale as i8)))
}
