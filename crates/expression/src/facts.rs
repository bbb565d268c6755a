//! What the planner must know before it moves, copies or drops an expression.

use model::{Expr, Function, FunctionId, OnError, Type, Value};

use crate::{
    builtins,
    calendar::{DAY_MICROS, Unit},
    decimal,
    typing::{
        is_text,
        numeric::{always_fits, holds, literal_value, whole},
    },
};

/// Whether it may give another value each time that it is evaluated.
pub fn is_volatile(expr: &Expr) -> bool {
    matches!(expr, Expr::Call { function, args, .. } if call_is_volatile(*function) || args.iter().any(is_volatile))
}

/// Whether some row could make it raise an error.
pub fn can_fail(expr: &Expr) -> bool {
    matches!(expr, Expr::Call { function, args, ty } 
        if !matches!(function, Function::Later | Function::Tried(OnError::Keep))
            && (call_can_fail(*function, args, *ty) || args.iter().any(can_fail)))
}

/// As `can_fail`, with the errors that only a guard in the same expression keeps away.
pub fn needs_guard(expr: &Expr) -> bool {
    matches!(expr, Expr::Call { function, args, ty }
        if !matches!(function, Function::Later | Function::Tried(OnError::Keep))
            && (call_needs_guard(*function, args, *ty) || args.iter().any(needs_guard)))
}

/// Of a number that has been folded. "No" is always safe.
pub fn is_never_zero(number: &Expr) -> bool {
    let is_zero = |literal: &Expr| {
        let as_double = Expr::call(Function::Cast, [literal.clone()], Type::Double);
        crate::evaluate_constant(&as_double).ok().map(|it| matches!(it, Value::Float(float) if float.0 == 0.0))
    };
    match number {
        Expr::Literal(..) => is_zero(number) == Some(false),
        Expr::Call { function: Function::Cast, args, ty } => {
            crate::least_coercion(args[0].ty(), *ty) == Some(crate::Coercion::Implicit) && is_never_zero(&args[0])
        }
        Expr::Call { function: Function::Builtin(id), args, .. } if builtins::get(*id).name() == "nullif" => {
            matches!(args[1], Expr::Literal(..)) && is_zero(&args[1]) == Some(true)
        }
        _ => false,
    }
}

/// Whether it can make a text of any length from a short one, so that one batch might take it minutes.
pub fn can_swell(expr: &Expr) -> bool {
    let Expr::Call { function, args, .. } = expr else { return false };
    call_can_swell(*function) || args.iter().any(can_swell)
}

/// Whether this call itself can pass the node's limit on values, which `can_fail` leaves aside as it does a lack of memory.
///
/// It can if it makes a value of any length, or holds more than the two that a comparison does.
pub fn can_outgrow(call: &Expr) -> bool {
    let varies = |ty: Type| ty.physical().varies_in_length();
    match call {
        Expr::Call { function: Function::In | Function::Tried(_), .. } | Expr::Column(_) | Expr::Literal(..) => false,
        Expr::Call { function: Function::Cast, args, ty } if args[0].ty().widens_to(*ty) => false,
        Expr::Call { args, ty, .. } => varies(*ty) || args.iter().filter(|arg| varies(arg.ty())).count() > 2,
    }
}

/// Whether a NULL in any argument makes the result NULL.
pub fn is_strict(function: Function) -> bool {
    use Function::*;
    match function {
        Not | Cast | Add | Subtract | Multiply | Divide | Modulo | Negate => true,
        Compare(comparison) => comparison != model::Comparison::NotDistinct,
        And | Or | IsNull | In | Case | Coalesce | OnlyRow | Later => false,
        Tried(on_error) => on_error != OnError::Keep,
        Builtin(id) => builtins::get(id).strict,
    }
}

/// How finely a function tells times apart.
#[derive(Clone, Copy)]
pub enum TimeGrain {
    /// It has a value for each period of about this length.
    Days(f64),
    /// It has this many values, which come round again.
    OneOf(f64),
}

/// Of a call that truncates a date or a timestamp, or takes a field of it. With that time. It is only for estimates.
pub fn time_grain(expr: &Expr) -> Option<(TimeGrain, &Expr)> {
    let Expr::Call { function, args, ty } = expr else { return None };
    let name = if let Function::Builtin(id) = function { builtins::get(*id).name() } else { "" };
    let is_timestamp = |time: &Expr| matches!(time.ty(), Type::Timestamp | Type::TimestampTz);
    if (*function == Function::Cast || name == builtins::CAST_IN_ZONE) && *ty == Type::Date && is_timestamp(&args[0]) {
        return Some((TimeGrain::Days(1.0), &args[0]));
    }
    let ("date_trunc" | "extract" | "date_part", [Expr::Literal(Value::Text(unit), _), time, ..]) = (name, &args[..])
    else {
        return None;
    };
    let unit = Unit::parse(unit).filter(|_| is_timestamp(time) || time.ty() == Type::Date)?;
    let days = match unit {
        Unit::Day => Some(1.0),
        Unit::Week => Some(7.0),
        Unit::IsoYear => Some(365.25),
        _ => unit.micros().map(|micros| micros as f64 / DAY_MICROS as f64),
    };
    let days = days.or(unit.months().map(|months| f64::from(months) * 365.25 / 12.0));
    let count = match unit {
        _ if name == "date_trunc" => None,
        Unit::Minute => Some(60.0),
        Unit::Hour => Some(24.0),
        Unit::Day => Some(31.0),
        Unit::Week => Some(53.0),
        Unit::Month => Some(12.0),
        Unit::Quarter => Some(4.0),
        Unit::DayOfWeek | Unit::IsoDayOfWeek => Some(7.0),
        Unit::DayOfYear => Some(366.0),
        _ => None,
    };
    Some((count.map(TimeGrain::OneOf).or(days.map(TimeGrain::Days))?, time))
}

/// Whether different arguments mostly give different results, as with the functions that keys are made or cleaned by.
pub fn keeps_values_apart(function: FunctionId) -> bool {
    const OF_KEYS: [&str; 11] =
        ["md5", "sha256", "encode", "||", "concat", "concat_ws", "lower", "upper", "btrim", "nullif", "key_bucket"];
    let name = builtins::get(function).name();
    OF_KEYS.contains(&name) || [builtins::CAST_IN_ZONE, builtins::RETYPED, builtins::PADDED].contains(&name)
}

pub(crate) fn call_can_swell(function: Function) -> bool {
    matches!(function, Function::Builtin(id) if matches!(builtins::get(id).name(), "repeat" | "lpad" | "rpad" | "format"
        | "array_fill" | "integer_series" | "numeric_series" | "time_series"))
}

/// Whether a condition before it in the same expression must be able to keep rows from it.
pub(crate) fn call_needs_guard(function: Function, args: &[Expr], ty: Type) -> bool {
    let is_extract = matches!(function, Function::Builtin(id) if builtins::get(id).name() == "extract");
    call_can_fail(function, args, ty) || is_extract && builtins::refuses_infinity(args)
}

pub(crate) fn call_is_volatile(function: Function) -> bool {
    matches!(function, Function::Builtin(id) if builtins::get(id).volatile)
}

/// Leaves aside whether the arguments themselves can fail.
pub(crate) fn call_can_fail(function: Function, args: &[Expr], ty: Type) -> bool {
    use Function::*;
    match function {
        And | Or | Not | Compare(_) | IsNull | In | Case | Coalesce | Later => false,
        Tried(on_error) => on_error == OnError::Raise,
        OnlyRow => true,
        Builtin(id) => (builtins::get(id).can_fail)(args),
        Cast => cast_can_fail(args[0].ty(), ty),
        Negate => matches!(ty, Type::SmallInt | Type::Integer | Type::BigInt),
        Add | Subtract | Multiply => match (args[0].ty(), args[1].ty(), ty) {
            (Type::Numeric(left), Type::Numeric(right), Type::Numeric(ty)) => !always_fits(function, left, right, ty),
            _ => true,
        },
        Divide if ty.is_numeric() => true,
        Divide | Modulo => literal_value(&args[1]).is_none_or(|divisor| divisor.digits <= 0),
    }
}

fn cast_can_fail(from: Type, to: Type) -> bool {
    let (from, to) = (from.unrounded(), to.unrounded());
    match (from, to) {
        _ if from == to => false,
        (_, Type::Varchar(Some(limit))) => !matches!(from, Type::Varchar(Some(own)) if own <= limit),
        (_, Type::Text | Type::Varchar(None) | Type::Bpchar | Type::Name | Type::Letter) => false,
        _ if is_text(from) || from == Type::Unknown => true,
        (_, Type::LongNumeric) => decimal::shape(from).is_none(),
        (Type::LongNumeric, _) => true,
        (_, Type::Double | Type::Boolean | Type::Date | Type::Timestamp | Type::Time | Type::Interval)
        | (Type::Boolean, _) => false,
        (_, Type::Real) => from == Type::Double,
        (Type::Numeric(from), Type::SmallInt | Type::Integer | Type::BigInt) => {
            decimal::shape(to).is_none_or(|to| whole(from) >= to.precision)
        }
        _ => decimal::shape(from).zip(decimal::shape(to)).is_none_or(|(from, to)| !holds(to, from)),
    }
}
