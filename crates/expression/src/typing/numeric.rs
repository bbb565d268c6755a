//! The types of numeric results.
//!
//! Where PostgreSQL gives every row of an expression the same scale, that scale belongs to the type, and the values are
//! 128-bit integers: so it is for declared numerics, and their sums, differences, products and remainders. Any other
//! result is a `Type::LongNumeric`. Either way a value has PostgreSQL's digits and scale.

use model::{Expr, Function, Numeric, Result, Type, Value};

use super::implicit;
use crate::{
    Environment, Long,
    decimal::{self, Decimal, MAX_DIGITS, NARROW_DIGITS},
    formats::Written,
};

/// A result that might not fit in 128 bits stays there, and is an error if it does not, as long as its scale leaves it
/// this many digits before the point: room for any bigint.
const LEAST_WHOLE_DIGITS: u8 = 20;

/// An integer, bigint or numeric. It may have a sign.
pub fn number_literal(text: &str) -> Result<Expr> {
    if let Ok(integer) = text.parse::<i64>() {
        let ty = if i32::try_from(integer).is_ok() { Type::Integer } else { Type::BigInt };
        return Ok(Expr::Literal(Value::Int(integer), ty));
    }
    numeric_literal(text)
}

fn numeric_literal(text: &str) -> Result<Expr> {
    let mut bytes = Vec::new();
    Written::parse(text.as_bytes())?.write_long(&mut bytes)?;
    Ok(shortened(Expr::Literal(Value::LongNumeric(bytes), Type::LongNumeric)))
}

/// A literal in the narrowest numeric that keeps its value and its scale. Any other expression stays as it is.
pub fn shortened(expr: Expr) -> Expr {
    literal_value(&expr).map_or(expr, |value| Expr::Literal(Value::Numeric(value.digits), value.ty()))
}

/// The value of an integer or numeric literal, if it has at most 38 digits.
pub fn literal_value(expr: &Expr) -> Option<Decimal> {
    let Expr::Literal(value, ty) = expr else { return None };
    match *value {
        Value::Int(integer) => Some(Decimal::new(integer, decimal::shape(*ty)?.scale)),
        Value::Numeric(digits) => Some(Decimal::new(digits, decimal::shape(*ty)?.scale)),
        Value::LongNumeric(ref bytes) => Long::read(bytes).to_decimal(),
        _ => None,
    }
}

/// An integer, numeric or unknown, as a numeric that keeps its value and its scale.
pub fn own(expr: Expr, environment: &Environment) -> Result<Expr> {
    match expr {
        Expr::Literal(Value::Int(_), _) => Ok(shortened(expr)),
        Expr::Literal(Value::Null, Type::Unknown) => Ok(Expr::Literal(Value::Null, Type::numeric(1, 0))),
        Expr::Literal(Value::Text(text), _) => numeric_literal(&text),
        _ => {
            let ty = decimal::shape(expr.ty()).map_or(Type::LongNumeric, Type::Numeric);
            implicit(expr, ty, environment)
        }
    }
}

/// Digits before the point.
pub fn whole(numeric: Numeric) -> u8 {
    numeric.precision - numeric.scale
}

/// Whether `wide` holds every value of `narrow` exactly.
pub fn holds(wide: Numeric, narrow: Numeric) -> bool {
    wide.scale >= narrow.scale && whole(wide) >= whole(narrow)
}

/// Whether no operands of these types can overflow the result, or need rounding.
pub fn always_fits(function: Function, left: Numeric, right: Numeric, result: Numeric) -> bool {
    match function {
        Function::Add | Function::Subtract => {
            result.scale >= left.scale.max(right.scale) && whole(result) > whole(left).max(whole(right))
        }
        Function::Multiply => {
            result.scale == left.scale + right.scale && result.precision >= left.precision + right.precision
        }
        _ => false,
    }
}

/// With as many of these digits as 128 bits hold.
pub fn sized(whole_digits: u8, scale: u8) -> Numeric {
    Numeric { precision: (whole_digits + scale).clamp(1, MAX_DIGITS), scale }
}

/// The type of results that have this scale, and at most so many digits before the point.
pub fn result_type(whole_digits: u8, scale: u8) -> Type {
    match whole_digits.min(LEAST_WHOLE_DIGITS) + scale <= MAX_DIGITS {
        true => Type::Numeric(sized(whole_digits, scale)),
        false => Type::LongNumeric,
    }
}

/// A type in which the values of both keep their scales. Each is an integer or a numeric.
pub fn common(a: Type, b: Type) -> Type {
    match (decimal::shape(a), decimal::shape(b)) {
        (Some(a), Some(b)) if a.scale == b.scale => Type::Numeric(sized(whole(a).max(whole(b)), a.scale)),
        _ => Type::LongNumeric,
    }
}

/// Both arguments are numerics, of either kind.
pub fn arithmetic(function: Function, args: Vec<Expr>) -> Expr {
    let size = |a: Numeric, b: Numeric| match function {
        Function::Add | Function::Subtract => Some((whole(a).max(whole(b)) + 1, a.scale.max(b.scale))),
        Function::Multiply => Some((whole(a) + whole(b), a.scale + b.scale)),
        Function::Modulo => Some((whole(a).min(whole(b)), a.scale.max(b.scale))),
        _ => None,
    };
    // A declared size is mostly generous, but a constant does have its digits.
    let is_large = |arg: &Expr| literal_value(arg).is_some_and(|value| !decimal::fits(value.digits, NARROW_DIGITS));
    let is_surely_large = || args.iter().any(is_large) || args.iter().all(|arg| arg.columns().is_empty());
    let ty = match decimal::shape(args[0].ty()).zip(decimal::shape(args[1].ty())).and_then(|(a, b)| size(a, b)) {
        Some((digits, scale)) if digits + scale <= MAX_DIGITS || !is_surely_large() => result_type(digits, scale),
        _ => Type::LongNumeric,
    };
    Expr::call(function, args, ty)
}
