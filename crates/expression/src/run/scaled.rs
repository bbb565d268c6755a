//! Arithmetic, casts and comparisons of numerics that have their own scales, on integers.
//!
//! Each function gives `None` as soon as one row is too long for that, or would be an error. The caller then computes the
//! batch with `long`, which is right for every value and knows the errors.

use std::{cmp::Ordering, sync::Arc};

use arrow::{
    array::*,
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::*,
};
use model::{
    Comparison, Function, Numeric, Type,
    form::{self, flatten},
    scaled,
};

use super::{kernel::Call, quotients};
use crate::decimal::{self, Decimal, MAX_DIGITS};

/// Numerics of either kind and in any form, in `Form::Scaled`. None if one is too long.
pub fn of(array: &ArrayRef) -> Option<Decimal256Array> {
    let slots = match *array.data_type() {
        DataType::Decimal256(..) => return Some(array.as_primitive().clone()),
        DataType::LargeBinary => return scaled::from_flat(array.as_binary()),
        DataType::Decimal64(_, scale) => {
            vectors::map(array.as_primitive::<Decimal64Type>().values(), |it| scaled::slot(it.into(), scale as u8))
        }
        DataType::Decimal128(_, scale) => {
            vectors::map(array.as_primitive::<Decimal128Type>().values(), |it| scaled::slot(it, scale as u8))
        }
        _ => {
            let (codes, entries) = form::as_dictionary(array)?;
            return match entries.len() < codes.len() {
                true => of(&model::take(&(Arc::new(of(entries)?) as _), codes).ok()?),
                false => of(&flatten(array)),
            };
        }
    };
    Some(scaled::array(slots, array.nulls().cloned()))
}

pub fn arithmetic(function: Function, call: &Call) -> Option<ArrayRef> {
    if function == Function::Divide {
        let [left, right] = [0, 1].map(|at| call.args[at].nulls().filter(|nulls| nulls.len() == call.rows));
        let nulls = NullBuffer::union(left, right);
        if let Some(slots) = quotients::of(call.args, call.rows, |row| nulls.as_ref().is_none_or(|it| it.is_valid(row)))
        {
            return Some(Arc::new(scaled::array(slots, nulls)));
        }
    }
    let operands = Operands::of(call)?;
    match function {
        Function::Add => operands.each(sum),
        Function::Subtract => operands.each(|a, b| sum(a, Decimal::new(-b.digits, b.scale))),
        Function::Multiply => {
            operands.each(|a, b| Some(Decimal::new(decimal::checked_mul(a.digits, b.digits)?, a.scale + b.scale)))
        }
        Function::Divide => operands.each(Decimal::over),
        _ => operands.each(|a, b| Some(Decimal::new(a.remainder(b, a.scale.max(b.scale))?, a.scale.max(b.scale)))),
    }
}

#[inline(always)]
fn sum(a: Decimal, b: Decimal) -> Option<Decimal> {
    let scale = a.scale.max(b.scale);
    Some(Decimal::new(a.raised_to(scale)?.checked_add(b.raised_to(scale)?)?, scale))
}

pub fn negate(array: &ArrayRef) -> Option<ArrayRef> {
    map(array, |value| Some(Decimal::new(-value.digits, value.scale)))
}

/// `round` or `trunc`, to no places or to a constant number of them.
pub fn cut(call: &Call, rounds: bool) -> Option<ArrayRef> {
    let places = match call.args.get(1).map(|places| &places.as_primitive::<Int32Type>().values()[..]) {
        None => 0,
        Some(&[places]) => u8::try_from(places).ok().filter(|&places| places <= MAX_DIGITS)?,
        Some(_) => return None,
    };
    map(&call.args[0], |value| Some(Decimal::new(value.cut(places.into(), rounds)?.at_scale(places)?, places)))
}

/// Rounds to the scale of `to`.
pub fn to_fixed(array: &ArrayRef, to: Numeric) -> Option<ArrayRef> {
    let rounded = of(array)?.try_unary::<_, Decimal128Type, _>(|slot| value(slot).rounded_to(to).ok_or(()));
    Some(Arc::new(rounded.ok()?.with_data_type(Type::Numeric(to).arrow())))
}

pub fn compare(comparison: Comparison, call: &Call) -> Option<ArrayRef> {
    let holds = match comparison {
        Comparison::Equal => Ordering::is_eq,
        Comparison::NotEqual => Ordering::is_ne,
        Comparison::Less => Ordering::is_lt,
        Comparison::LessOrEqual => Ordering::is_le,
        Comparison::Greater => Ordering::is_gt,
        Comparison::GreaterOrEqual => Ordering::is_ge,
        Comparison::NotDistinct => return None,
    };
    let (operands, answers) = (Operands::of(call)?, [Ordering::Less, Ordering::Equal, Ordering::Greater].map(holds));
    let bits = BooleanBuffer::collect_bool(call.rows, |row| {
        let (a, b) = operands.at(row);
        // Only one of them is scaled up. If that overflows, it is beyond the other.
        let raised = |it: Decimal| it.at_scale(a.scale.max(b.scale)).unwrap_or(it.digits.signum() * i128::MAX);
        answers[(raised(a).cmp(&raised(b)) as i8 + 1) as usize]
    });
    Some(Arc::new(BooleanArray::new(bits, operands.nulls)))
}

/// Two arguments. A constant is not NULL.
struct Operands {
    sides: [Decimal256Array; 2],
    nulls: Option<NullBuffer>,
    rows: usize,
}

impl Operands {
    fn of(call: &Call) -> Option<Self> {
        let sides = [of(&call.args[0])?, of(&call.args[1])?];
        let [left, right] = sides.each_ref().map(|side| side.nulls().filter(|_| side.len() == call.rows));
        Some(Self { nulls: NullBuffer::union(left, right), sides, rows: call.rows })
    }

    #[inline(always)]
    fn at(&self, row: usize) -> (Decimal, Decimal) {
        let at = |side: &Decimal256Array| value(side.values()[row.min(side.len() - 1)]);
        (at(&self.sides[0]), at(&self.sides[1]))
    }

    #[inline(always)]
    fn each(&self, operation: impl Fn(Decimal, Decimal) -> Option<Decimal>) -> Option<ArrayRef> {
        build(self.rows, self.nulls.clone(), |row| {
            let (a, b) = self.at(row);
            operation(a, b)
        })
    }
}

#[inline(always)]
fn value(slot: i256) -> Decimal {
    let (digits, scale) = scaled::parts(slot);
    Decimal { digits, scale }
}

fn map(array: &ArrayRef, operation: impl Fn(Decimal) -> Option<Decimal>) -> Option<ArrayRef> {
    let array = of(array)?;
    build(array.len(), array.nulls().cloned(), |row| operation(value(array.values()[row])))
}

fn build(rows: usize, nulls: Option<NullBuffer>, result: impl Fn(usize) -> Option<Decimal>) -> Option<ArrayRef> {
    let mut slots = Vec::with_capacity(rows);
    for row in 0..rows {
        slots.push(match result(row).filter(|it| it.scale <= MAX_DIGITS && decimal::fits(it.digits, MAX_DIGITS)) {
            Some(Decimal { digits, scale }) => scaled::slot(digits, scale),
            None => nulls.as_ref().filter(|nulls| nulls.is_null(row)).map(|_| i256::ZERO)?,
        });
    }
    Some(Arc::new(scaled::array(slots, nulls)))
}
