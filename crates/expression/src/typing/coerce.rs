//! Which casts exist, and which type several values meet in.

use model::{Column, ColumnId, Error, Expr, Function, Result, SqlState, Type, Value};

use super::{call, is_number, is_text, is_zoned, numeric, text};
use crate::{Environment, builtins, parse_text};

/// How much the user has asked for a cast. Each allows more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// A quoted literal is `Literal(Text, Unknown)` and is parsed here. Any other expression of type `Unknown`, such as a
/// stand-in for a parameter, is wrapped in a `Function::Cast` to the type that its context wants.
pub fn cast(expr: Expr, to: Type, coercion: Coercion, environment: &Environment) -> Result<Expr> {
    let from = expr.ty();
    if from == to {
        return Ok(expr);
    }
    if least_coercion(from, to).is_none_or(|least| coercion < least) {
        return Err(match coercion {
            Coercion::Explicit => Error::new(SqlState::CANNOT_COERCE, format!("cannot cast type {from} to {to}")),
            _ => {
                Error::new(SqlState::DATATYPE_MISMATCH, format!("expected type {to} but expression is of type {from}"))
                    .with_hint("You will need to rewrite or cast the expression.")
            }
        });
    }
    let is_quoted = matches!(expr, Expr::Literal(Value::Text(_), _));
    let explicit = coercion == Coercion::Explicit;
    let converted = match (expr, to) {
        (Expr::Literal(Value::Null, _), _) => return Ok(Expr::Literal(Value::Null, to)),
        (expr, _)
            if let Type::Enum(id) = to.scalar()
                && (is_quoted || from != Type::Unknown) =>
        {
            let labels = cast(expr, if to.is_array() { Type::TEXTS } else { Type::Text }, coercion, environment)?;
            return builtins::enums::of_labels(labels, id, to, environment);
        }
        (expr, _) if from.is_padded() || to.is_padded() => {
            return super::padded::padded_cast(expr, to, coercion, environment);
        }
        (expr, Type::Array(_)) if from.is_array() => super::arrays::cast(expr, to, coercion, environment),
        (expr, Type::Array(_)) if to != to.unmodified() => {
            return cast(cast(expr, to.unmodified(), coercion, environment)?, to, coercion, environment);
        }
        (expr, _) if matches!(from, Type::Json | Type::Jsonb) && !to.is_string() => {
            return super::json::cast(expr, to, environment);
        }
        (expr, _) if super::catalog::has_own_cast(from, to) => {
            return super::catalog::cast(expr, to, coercion, environment);
        }
        (expr, Type::Rounded(..)) => {
            Expr::call(Function::Cast, [cast(expr, to.unrounded(), coercion, environment)?], to)
        }
        (expr, _) if from != from.unrounded() => {
            let unrounded = crate::fold::fold_call(Expr::call(Function::Cast, [expr], from.unrounded()));
            return cast(unrounded, to, coercion, environment);
        }
        (expr, Type::Varchar(Some(limit))) if explicit && (is_quoted || from != Type::Unknown) => {
            let limit = Expr::Literal(Value::Int(limit.into()), Type::Integer);
            let cut = call("left", vec![cast(expr, Type::Text, coercion, environment)?, limit], environment)?;
            Expr::call(Function::Cast, [cut], to)
        }
        (Expr::Literal(Value::Text(text), Type::Unknown), _) => {
            return parse_text(text.as_bytes(), to, environment).map(|value| Expr::Literal(value, to));
        }
        (expr, Type::Varchar(_)) if is_zoned(from) => {
            Expr::call(Function::Cast, [cast(expr, Type::Text, coercion, environment)?], to)
        }
        (expr, _) if from != Type::Unknown && (is_zoned(from) || is_zoned(to)) => {
            builtins::special(builtins::CAST_IN_ZONE, vec![expr, text(environment.use_zone())], to)
        }
        (expr, _) => Expr::call(Function::Cast, [expr], to),
    };
    Ok(crate::fold::fold_call(converted))
}

/// An explicit cast that gives NULL where it would fail. It must need no catalog.
pub fn try_cast(expr: Expr, to: Type, environment: &Environment) -> Result<Expr> {
    let from = expr.ty();
    let of_any_value = cast(Column { id: ColumnId(0), ty: from }.into(), to, Coercion::Explicit, environment)?;
    if !crate::can_fail(&of_any_value) {
        return cast(expr, to, Coercion::Explicit, environment);
    }
    Ok(builtins::special("try_cast", vec![expr, super::zone_for([from, to], environment)], to))
}

pub fn implicit(expr: Expr, to: Type, environment: &Environment) -> Result<Expr> {
    cast(expr, to, Coercion::Implicit, environment)
}

/// Types of one family convert among themselves, upwards without being asked.
fn rank(ty: Type) -> Option<(&'static str, u8)> {
    Some(match ty {
        Type::SmallInt => ("number", 0),
        Type::Integer => ("number", 1),
        Type::BigInt => ("number", 2),
        Type::Numeric(_) | Type::LongNumeric => ("number", 3),
        Type::Real => ("number", 4),
        Type::Double => ("number", 5),
        Type::Date => ("time", 0),
        Type::Timestamp => ("time", 1),
        Type::TimestampTz => ("time", 2),
        _ if ty.is_string() => ("text", 0),
        _ => return None,
    })
}

pub fn least_coercion(from: Type, to: Type) -> Option<Coercion> {
    let (from, to) = (from.unrounded(), to.unrounded());
    match (rank(from), rank(to)) {
        _ if from == to || from == Type::Unknown => Some(Coercion::Implicit),
        (Some(from), Some(to)) if from.0 == to.0 => {
            Some(if from <= to { Coercion::Implicit } else { Coercion::Assignment })
        }
        _ if (from, to) == (Type::Time, Type::Interval) => Some(Coercion::Implicit),
        _ if matches!((from, to), (Type::Timestamp | Type::TimestampTz | Type::Interval, Type::Time)) => {
            Some(Coercion::Assignment)
        }
        _ if let (Some(from), Some(to)) = (from.element(), to.element()) => least_coercion(from, to),
        _ if let Some(coercion) = super::catalog::least_coercion(from, to) => Some(coercion),
        _ if matches!((from, to), (Type::Json, Type::Jsonb) | (Type::Jsonb, Type::Json)) => Some(Coercion::Assignment),
        _ if from == Type::Jsonb && (is_number(to) || to == Type::Boolean) => Some(Coercion::Explicit),
        _ if to.is_string() => Some(Coercion::Assignment),
        _ if from.is_string() => Some(Coercion::Explicit),
        _ => matches!((from, to), (Type::Boolean, Type::Integer) | (Type::Integer, Type::Boolean))
            .then_some(Coercion::Explicit),
    }
}

fn wider(a: Type, b: Type) -> Option<Type> {
    match (a, b) {
        _ if a == b => Some(a),
        (Type::Unknown, known) | (known, Type::Unknown) => Some(known),
        (Type::Rounded(..), _) | (_, Type::Rounded(..)) => wider(a.unrounded(), b.unrounded()),
        (Type::Array(a), Type::Array(b)) => wider(a.ty(), b.ty())?.unmodified().array(),
        _ if let Some(ty) = super::catalog::common(a, b) => Some(ty),
        (Type::Varchar(_), Type::Varchar(_)) => Some(Type::Varchar(None)),
        _ if is_text(a) && is_text(b) => Some(Type::Text),
        // Each converts to the other, so the first decides.
        _ if a.is_string() && b.is_string() => Some(a.unmodified()),
        _ => match (rank(a)?, rank(b)?) {
            (first, second) if first.0 != second.0 => None,
            (first, second) => match if first < second { b } else { a } {
                ty if ty.is_numeric() => Some(numeric::common(a, b)),
                ty => Some(ty),
            },
        },
    }
}

/// The type in which an operator takes both sides. A real meets any other number as a double.
pub fn operand_type(a: Type, b: Type) -> Option<Type> {
    let has = |ty| [a.unmodified(), b.unmodified()].contains(&ty);
    if has(Type::Time) && has(Type::Interval) {
        return Some(Type::Interval);
    }
    if a.is_array() && b.is_array() {
        return (a.unmodified() == b.unmodified()).then(|| a.unmodified());
    }
    if matches!((a, b), (Type::Reg(_), _) | (_, Type::Reg(_))) {
        return wider(a, b).map(|_| Type::Oid);
    }
    if has(Type::Bpchar) {
        return wider(a, b).map(|_| if has(Type::Text) || has(Type::Name) { Type::Text } else { Type::Bpchar });
    }
    wider(a.unrounded(), b.unrounded())
        .map(|ty| if ty == Type::Real && a != b && is_number(a) && is_number(b) { Type::Double } else { ty })
}

/// The type of a UNION, CASE or VALUES column. Text if all are unknown.
pub fn common_type(types: &[Type]) -> Result<Type> {
    let common = types.iter().try_fold(Type::Unknown, |a, &b| {
        wider(a, b)
            .ok_or_else(|| Error::new(SqlState::DATATYPE_MISMATCH, format!("types {a} and {b} cannot be matched")))
    })?;
    Ok(match common {
        Type::Unknown => Type::Text,
        _ if let Some(string) = common_string(types).filter(|ty| *ty != common.scalar().unmodified()) => {
            if common.is_array() { string.array().unwrap_or(common) } else { string }
        }
        // A quoted literal may be longer or more precise than the others.
        _ if !common.is_numeric() && types.contains(&Type::Unknown) => common.unmodified(),
        ty => ty,
    })
}

/// The type in which strings meet, or the elements of arrays of them. Most convert to each other unasked, so the first
/// decides. But a `name` converts unasked only to `text`, and so wins over a `varchar` or a `char`.
fn common_string(types: &[Type]) -> Option<Type> {
    let known = || types.iter().map(|ty| ty.scalar().unmodified()).filter(|&ty| ty != Type::Unknown);
    let first = known().next().filter(|_| known().all(Type::is_string))?;
    Some(if first != Type::Text && known().any(|ty| ty == Type::Name) { Type::Name } else { first })
}

/// As `common_type`, but a quoted literal among numerics keeps its own digits and scale.
pub fn common_type_of<'e>(
    exprs: impl IntoIterator<Item = &'e Expr> + Clone,
    environment: &Environment,
) -> Result<Type> {
    let common = common_type(&exprs.clone().into_iter().map(Expr::ty).collect::<Vec<_>>())?;
    exprs.into_iter().try_fold(common, |common, expr| match (common, expr) {
        (Type::Numeric(_), Expr::Literal(Value::Text(_), _)) => {
            common_type(&[common, numeric::own(expr.clone(), environment)?.ty()])
        }
        _ => Ok(common),
    })
}

/// Casts all to their common type.
pub fn unify(exprs: Vec<Expr>, environment: &Environment) -> Result<Vec<Expr>> {
    let ty = common_type_of(&exprs, environment)?;
    exprs.into_iter().map(|expr| implicit(expr, ty, environment)).collect()
}
