//! Brings the two sides of a comparison to one Arrow form, without changing its answer.

use model::{Comparison, Error, Expr, Function, Result, SqlState, Type, Value};

use super::{
    coerce::{implicit, operand_type},
    is_exact, is_text,
    numeric::{self, literal_value, sized, whole},
    sortable_letter, undefined,
};
use crate::{
    Environment, builtins,
    calendar::{self, DAY_MICROS},
    decimal, evaluate_constant, facts, fold,
};

/// Where it can, it converts a constant and leaves the column bare, because scans prune by bare columns.
pub fn comparable(operator: &str, left: Expr, right: Expr, environment: &Environment) -> Result<[Expr; 2]> {
    let types = [left.ty(), right.ty()];
    let ty = match operand_type(types[0], types[1]).filter(|&ty| require_order(ty).is_ok()) {
        Some(ty) if ty == Type::Unknown || is_text(ty) => Type::Text,
        Some(Type::Bpchar) => {
            let trimmed = |side| super::padded::without_padding(side, environment);
            let constant = |side: Expr| if side.columns().is_empty() { fold(side) } else { side };
            return Ok([trimmed(left)?, trimmed(right)?].map(constant));
        }
        Some(ty) => ty,
        None => return Err(undefined(if builtins::is_operator(operator) { operator } else { "=" }, &types)),
    };
    let prepare = |side: Expr| match (side.ty(), ty) {
        (Type::Unknown, _) if ty.is_numeric() => numeric::own(side, environment),
        (Type::Unknown, _) if types.contains(&Type::Name) => implicit(side, Type::Name, environment),
        (Type::VECTOR, _) if types[0] != types[1] && !types.contains(&Type::Unknown) => implicit(side, ty, environment),
        (Type::Unknown | Type::Bpchar | Type::Reg(_), _) => implicit(side, ty, environment),
        _ if side.columns().is_empty() => Ok(fold(side)),
        _ => Ok(side),
    };
    let (left, right) = (prepare(left)?, prepare(right)?);
    if ty.scalar() == Type::Letter && matches!(operator, "<" | "<=" | ">" | ">=") {
        Ok([sortable_letter(left)?, sortable_letter(right)?])
    } else if ty == Type::Text || ty.is_array() || left.ty().unrounded() == right.ty().unrounded() {
        Ok([left, right])
    } else if let Some(right) = narrowed(&right, left.ty(), environment) {
        Ok([left, right])
    } else if let Some(left) = narrowed(&left, right.ty(), environment) {
        Ok([left, right])
    } else if ty.is_numeric() {
        let own = |side| numeric::own(numeric::shortened(side), environment);
        at_one_scale([own(left)?, own(right)?], environment)
    } else {
        Ok([implicit(left, ty, environment)?, implicit(right, ty, environment)?])
    }
}

/// Fails unless values of this type can be sorted and grouped.
pub fn require_order(ty: Type) -> Result<()> {
    if ty.scalar() != Type::Json {
        return Ok(());
    }
    Err(Error::new(SqlState::UNDEFINED_FUNCTION, format!("could not identify an equality operator for type {ty}"))
        .with_hint("Cast it to jsonb."))
}

/// The literal as a value of type `to`, if there is one that equals it.
pub fn narrowed(literal: &Expr, to: Type, environment: &Environment) -> Option<Expr> {
    let to = to.unrounded();
    let integer = || literal_value(literal)?.exactly_as(decimal::shape(Type::BigInt)?);
    let value = match (literal, to) {
        (Expr::Literal(Value::Null, _), _) => Value::Null,
        (_, Type::SmallInt) => Value::Int(i16::try_from(integer()?).ok()?.into()),
        (_, Type::Integer) => Value::Int(i32::try_from(integer()?).ok()?.into()),
        (_, Type::BigInt) => Value::Int(integer()?.try_into().ok()?),
        (_, Type::Numeric(numeric)) => Value::Numeric(literal_value(literal)?.exactly_as(numeric)?),
        (&Expr::Literal(Value::Int(time), ty), Type::Date | Type::Timestamp) => {
            // With summer time, local times and instants do not keep the same order.
            let is_local =
                ty == Type::Timestamp || ty == Type::TimestampTz && environment.use_zone() == Default::default();
            match to {
                Type::Timestamp if is_local => Value::Int(time),
                _ if is_local && time % DAY_MICROS == 0 => Value::Int(calendar::day_of(time).into()),
                _ => return None,
            }
        }
        _ => return None,
    };
    Some(Expr::Literal(value, to))
}

/// If the two need more than 38 digits between them, the side with the smaller scale may not fit. It is then held
/// at a value beyond all of the other side's, which compares as the true one would.
fn at_one_scale(sides: [Expr; 2], environment: &Environment) -> Result<[Expr; 2]> {
    let [Some(a), Some(b)] = sides.each_ref().map(|side| decimal::shape(side.ty())) else {
        let [left, right] = sides.map(|side| implicit(side, Type::LongNumeric, environment));
        return Ok([left?, right?]);
    };
    let common = sized(whole(a).max(whole(b)), a.scale.max(b.scale));
    let [left, right] = sides.map(|side| match decimal::shape(side.ty()) {
        Some(own) if numeric::holds(common, own) => implicit(side, Type::Numeric(common), environment),
        _ => Ok(builtins::special(builtins::SATURATE, vec![side], Type::Numeric(common))),
    });
    Ok([left?, right?])
}

/// The list may hold any expressions. Literals that meet the value in the same type make one `Function::In`.
pub fn in_list(value: Expr, list: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let literals = list.iter().filter(|item| matches!(item, Expr::Literal(..))).count();
    let mut sets: Vec<Vec<Expr>> = Vec::new();
    let mut others = Vec::new();
    for mut item in list {
        // Unlike `=`, a list of constants takes the type of a real.
        if value.ty() == Type::Real && literals > 1 && matches!(item, Expr::Literal(_, ty) if is_exact(ty)) {
            item = implicit(item, Type::Real, environment)?;
        }
        match comparable("=", value.clone(), item, environment)? {
            [left, right @ Expr::Literal(..)] => match sets.iter_mut().find(|set| set[0] == left) {
                Some(set) => set.push(right),
                None => sets.push(vec![left, right]),
            },
            // PostgreSQL computes the constants of a list first, so a match with another item hides no error.
            [left, right] if always_fails(&right) => return Ok(left.compare(Comparison::Equal, right)),
            [left, right] => others.push(left.compare(Comparison::Equal, right)),
        }
    }
    let test = |set: Vec<Expr>| {
        Expr::call(if set.len() == 2 { Function::Compare(Comparison::Equal) } else { Function::In }, set, Type::Boolean)
    };
    let mut tests: Vec<_> = sets.into_iter().map(test).chain(others).collect();
    Ok(if tests.len() == 1 { tests.remove(0) } else { Expr::call(Function::Or, tests, Type::Boolean) })
}

/// Whether it is a constant that has no value, such as `1 / 0`.
fn always_fails(expr: &Expr) -> bool {
    expr.columns().is_empty()
        && !facts::is_volatile(expr)
        && evaluate_constant(expr).is_err_and(|error| error.state.as_str().starts_with("22"))
}
