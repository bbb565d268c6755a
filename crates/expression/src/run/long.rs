//! Arithmetic and casts that give or take numerics with their own scales.

use std::sync::Arc;

use arrow::{
    array::*,
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::*,
};
use model::{Error, Function, Numeric, Result, SqlState, Type, long_numeric};

use super::kernel::{Call, Fault};
use crate::{
    Long,
    decimal::{self, Decimal},
    formats::Written,
    within_limit,
};

/// Each operand is a numeric of either kind. A constant is not NULL.
pub fn arithmetic(function: Function, call: &Call) -> Result<ArrayRef> {
    let [left, right] = [&call.args[0], &call.args[1]].map(|arg| arg.nulls().filter(|_| arg.len() == call.rows));
    let [a, b] = [&call.args[0], &call.args[1]].map(reader);
    build(call.rows, NullBuffer::union(left, right), |row, out| {
        memory::check()?;
        let (a, b) = (a(row), b(row));
        match function {
            Function::Add => a.plus(&b),
            Function::Subtract => a.minus(&b),
            Function::Multiply => a.product(&b),
            Function::Divide => a.over(&b)?,
            _ => a.remainder(&b)?,
        }
        .write(out)
    })
}

pub fn negate(array: &ArrayRef) -> Result<ArrayRef> {
    let value = reader(array);
    build(array.len(), array.nulls().cloned(), |row, out| value(row).negated().write(out))
}

/// From a numeric with a fixed scale.
pub fn from_fixed(array: &ArrayRef) -> Result<ArrayRef> {
    let values = array.as_primitive::<Decimal128Type>();
    let scale = values.scale() as usize;
    build(array.len(), array.nulls().cloned(), |row, out| {
        long_numeric::write_fixed(values.value(row), scale, out);
        Ok(())
    })
}

/// How the error of `as_numeric` begins.
pub const UNFIT_DECIMAL: &str = "a value does not fit in a decimal";

/// The same values in the other kind of numeric. Unlike a cast, it never rounds: what does not fit is an error.
pub fn as_numeric(array: &ArrayRef, to: Type) -> Result<ArrayRef> {
    let Type::Numeric(Numeric { precision, scale }) = to else {
        let (values, mut bytes) = (array.as_primitive::<Decimal128Type>(), Vec::new());
        let offsets = OffsetBuffer::from_lengths(values.iter().map(|value| {
            let start = bytes.len();
            value.inspect(|&digits| long_numeric::write_fixed(digits, values.scale() as usize, &mut bytes));
            bytes.len() - start
        }));
        return Ok(Arc::new(LargeBinaryArray::new(offsets, bytes.into(), array.nulls().cloned())));
    };
    let fit = |bytes: &[u8]| {
        let parts = long_numeric::Parts::of(bytes);
        let zeros = usize::from(scale).checked_sub(parts.places())?;
        parts.unscaled()?.checked_mul(decimal::pow10(zeros as u8)).filter(|&digits| decimal::fits(digits, precision))
    };
    let unfit = || {
        Error::new(SqlState::NUMERIC_OUT_OF_RANGE, format!("{UNFIT_DECIMAL}({precision},{scale})"))
            .with_hint("Cast it to numeric(p, s), float8 or text.")
    };
    let values = array.as_binary::<i64>().iter().map(|value| value.map(|it| fit(it).ok_or_else(unfit)).transpose());
    Ok(Arc::new(values.collect::<Result<Decimal128Array>>()?.with_data_type(to.arrow())))
}

/// PostgreSQL trusts only the first `significant` digits of a float, and keeps no trailing zeros of those.
pub fn from_float<T: ArrowPrimitiveType<Native: Into<f64>>>(array: &ArrayRef, significant: usize) -> Result<ArrayRef> {
    let values = array.as_primitive::<T>();
    build(array.len(), array.nulls().cloned(), |row, out| {
        let start = out.len();
        Written::parse(format!("{:.*e}", significant - 1, values.value(row).into()).as_bytes())?.write_long(out)?;
        out.truncate(start + long_numeric::key(&out[start..]).len());
        Ok(())
    })
}

/// Rounds to the scale of `to`. An overflow is reported as one of `reported`.
pub fn to_fixed(array: &ArrayRef, to: Numeric, reported: Type) -> Result<ArrayRef> {
    let round = |bytes: &[u8]| {
        memory::check()?;
        let rounded = Long::read(bytes).into_scale(to.scale.into()).to_decimal().map(|value| value.digits);
        rounded.filter(|&digits| decimal::fits(digits, to.precision)).ok_or_else(|| Fault::Overflow.error(reported))
    };
    let values = array.as_binary::<i64>().iter().map(|value| value.map(round).transpose());
    Ok(Arc::new(values.collect::<Result<Decimal128Array>>()?.with_data_type(Type::Numeric(to).arrow())))
}

fn reader(array: &ArrayRef) -> Box<dyn Fn(usize) -> Long + '_> {
    let read: Box<dyn Fn(usize) -> Long> = match array.as_primitive_opt::<Decimal128Type>() {
        Some(fixed) => Box::new(|row| Decimal::new(fixed.value(row), fixed.scale() as u8).into()),
        None => Box::new(|row| Long::read(array.as_binary::<i64>().value(row))),
    };
    match (array.len() == 1).then(|| read(0)) {
        Some(constant) => Box::new(move |_| constant.clone()),
        None => read,
    }
}

/// `write` appends the value of a row that is not NULL.
fn build(
    rows: usize,
    nulls: Option<NullBuffer>,
    write: impl Fn(usize, &mut Vec<u8>) -> Result<()>,
) -> Result<ArrayRef> {
    let (mut bytes, mut ends) = (Vec::new(), Vec::with_capacity(rows + 1));
    let mut is_sound = NullBufferBuilder::new(rows);
    ends.push(0);
    for row in 0..rows {
        let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let written = if is_valid { write(row, &mut bytes) } else { Ok(()) };
        is_sound.append(written.is_ok());
        written.or_else(super::unless_lenient)?;
        within_limit(bytes.len())?;
        ends.push(bytes.len() as i64);
    }
    let nulls = NullBuffer::union(nulls.as_ref(), is_sound.finish().as_ref());
    Ok(Arc::new(LargeBinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), nulls)))
}
