//! The precision and scale of numeric results.
//!
//! A scale belongs to the type, not to the value. Sums, differences, products and remainders of declared numerics
//! are exact and have PostgreSQL's scale. A quotient, and whatever is computed from one, is rounded to a scale
//! of our choosing. The type says so in its `Accuracy`.

use model::{Accuracy, Error, Expr, Function, Numeric, Result, Type, Value};

use super::implicit;
use crate::{
    Environment,
    decimal::{self, Decimal, MAX_DIGITS},
    evaluate_constant,
    formats::Written,
    is_volatile, parse_text,
};

/// The scale of `numeric` and of rounded results. With one for all of them, a quotient keeps its value whatever it meets.
/// It leaves 20 digits before the point: room for any bigint.
pub const FLOATING_SCALE: u8 = 18;

/// `numeric` with no precision. An explicit cast of an integer or a numeric to it keeps the value's own scale.
pub const ANY_NUMERIC: Type =
    Type::Numeric(Numeric { precision: MAX_DIGITS, scale: FLOATING_SCALE, accuracy: Accuracy::Exact });

/// An integer, bigint or numeric. It may have a sign.
pub fn number_literal(text: &str) -> Result<Expr> {
    if let Ok(integer) = text.parse::<i64>() {
        let ty = if i32::try_from(integer).is_ok() { Type::Integer } else { Type::BigInt };
        return Ok(Expr::Literal(Value::Int(integer), ty));
    }
    Ok(literal(Written::parse(text.as_bytes())?.exact()?))
}

fn literal(value: Decimal) -> Expr {
    Expr::Literal(Value::Numeric(value.digits), value.ty())
}

/// The value of an integer or numeric literal.
pub fn literal_value(expr: &Expr) -> Option<Decimal> {
    let Expr::Literal(value, ty) = expr else { return None };
    match *value {
        Value::Int(integer) => Some(Decimal::new(integer, decimal::shape(*ty)?.scale)),
        Value::Numeric(digits) => Some(Decimal::new(digits, decimal::shape(*ty)?.scale)),
        _ => None,
    }
}

/// An integer, numeric or unknown, as the narrowest numeric that keeps its value.
pub fn own(expr: Expr, environment: &Environment) -> Result<Expr> {
    match expr {
        Expr::Literal(Value::Int(integer), _) => Ok(literal(Decimal::new(integer, 0))),
        Expr::Literal(Value::Null, Type::Unknown) => Ok(Expr::Literal(Value::Null, Type::numeric(1, 0))),
        Expr::Literal(Value::Text(text), _) => {
            parse_text(text.as_bytes(), ANY_NUMERIC, environment).map(|(value, ty)| Expr::Literal(value, ty))
        }
        _ => {
            let ty = decimal::shape(expr.ty()).map_or(ANY_NUMERIC, Type::Numeric);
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

pub fn sized(whole_digits: u8, scale: u8, accuracy: Accuracy) -> Numeric {
    Numeric { precision: (whole_digits + scale).clamp(1, MAX_DIGITS), scale, accuracy }
}

/// The scale of a rounded result. It never drops digits of an exact operand.
fn floating_scale(operands: [Numeric; 2]) -> u8 {
    operands.iter().filter(|operand| operand.is_exact()).map(|operand| operand.scale).fold(FLOATING_SCALE, u8::max)
}

/// A type for the values of both.
pub fn common(a: Numeric, b: Numeric) -> Numeric {
    let whole_digits = whole(a).max(whole(b));
    let scale = a.scale.max(b.scale);
    // The last places of the other may be true ones, which must not be taken for rounding errors.
    let has_true_last_places = |it: Numeric| it.scale >= FLOATING_SCALE && it.accuracy != Accuracy::Cancelling;
    let accuracy = a.accuracy.max(b.accuracy);
    let accuracy = if has_true_last_places(a) || has_true_last_places(b) { accuracy.settled() } else { accuracy };
    if a == b { a } else { sized(whole_digits, scale, accuracy) }
}

pub fn quotient(whole_digits: u8, operands: [Numeric; 2]) -> Numeric {
    sized(whole_digits, floating_scale(operands), Accuracy::Rounded)
}

/// Both arguments are numerics.
pub fn arithmetic(function: Function, args: Vec<Expr>) -> Result<Expr> {
    let (Type::Numeric(a), Type::Numeric(b)) = (args[0].ty(), args[1].ty()) else {
        return Err(Error::internal("numeric arithmetic on another type"));
    };
    let accuracy = a.accuracy.max(b.accuracy);
    let result = match function {
        Function::Add | Function::Subtract => sized(whole(a).max(whole(b)) + 1, common(a, b).scale, accuracy.of_sum()),
        Function::Multiply => match (whole(a) + whole(b), a.scale + b.scale) {
            (digits, scale) if accuracy >= Accuracy::Exact => match floating_scale([a, b]) {
                kept if kept < scale => sized(digits, kept, Accuracy::Rounded),
                _ => sized(digits, scale, accuracy.settled()),
            },
            (digits, scale) if scale <= MAX_DIGITS => sized(digits, scale, accuracy),
            _ => return Err(Error::unsupported("a product with more than 38 digits after the point")),
        },
        Function::Divide => {
            // Dividing by a number below one adds digits before the point, unless a constant says that it is not.
            let shrinks = literal_value(&args[1]).is_some_and(|divisor| !decimal::fits(divisor.digits, divisor.scale));
            quotient(whole(a) + if shrinks { 0 } else { b.scale }, [a, Numeric { accuracy: Accuracy::Rounded, ..b }])
        }
        _ => sized(whole(a).min(whole(b)), a.scale.max(b.scale), accuracy.of_sum()),
    };
    Ok(rescued(Expr::call(function, args, Type::Numeric(result))))
}

/// A constant is one value, so it can have the scale that PostgreSQL would give it. It gets that where it is too small
/// for its type's, as `exp(-50.0)` is.
pub fn rescued(call: Expr) -> Expr {
    /// What PostgreSQL keeps of a rounded result.
    const SIGNIFICANT_DIGITS: u8 = 16;
    let Expr::Call { function, args, ty: Type::Numeric(result) } = &call else { return call };
    if !result.is_floating()
        || !call.columns().is_empty()
        || is_volatile(&call)
        || evaluate_constant(&call).err().is_none_or(|error| error.message != decimal::underflow().message)
    {
        return call;
    }
    let scale = match (function, &args[..]) {
        // A product has no more digits than this.
        (Function::Multiply, [a, b]) => [a, b].iter().flat_map(|it| decimal::shape(it.ty())).map(|it| it.scale).sum(),
        _ => MAX_DIGITS,
    }
    .min(MAX_DIGITS);
    let finest = match evaluate_constant(&Expr::call(
        *function,
        args.clone(),
        Type::Numeric(sized(0, scale, Accuracy::Rounded)),
    )) {
        Ok(Value::Numeric(digits)) => Some(Decimal::new(digits, scale)),
        _ => None,
    };
    let rounded = finest.and_then(|value| {
        let surplus = (value.digits.unsigned_abs().checked_ilog10()? as u8 + 1).saturating_sub(SIGNIFICANT_DIGITS);
        value.cut((value.scale - surplus).into(), true)
    });
    rounded.map_or(call, |value| literal(value.trimmed()))
}
