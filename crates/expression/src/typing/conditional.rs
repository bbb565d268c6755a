//! AND, OR, NOT, CASE, COALESCE and NULLIF.

use model::{Error, Expr, Function, Result, SqlState, Type, Value};

use super::{
    Coercion, cast,
    coerce::operand_type,
    compare::{comparable, narrowed},
    implicit, is_exact, is_text, numeric, unify,
};
use crate::{Environment, builtins, decimal};

pub fn logical(function: Function, word: &str, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let mut flat = Vec::new();
    for arg in args {
        match condition(arg, word, environment)? {
            Expr::Call { function: inner, args, .. } if inner == function && inner != Function::Not => {
                flat.extend(args)
            }
            arg => flat.push(arg),
        }
    }
    Ok(Expr::call(function, flat, Type::Boolean))
}

fn condition(expr: Expr, word: &str, environment: &Environment) -> Result<Expr> {
    match expr.ty() {
        Type::Boolean | Type::Unknown => implicit(expr, Type::Boolean, environment),
        ty => Err(Error::new(
            SqlState::DATATYPE_MISMATCH,
            format!("argument of {word} must be type boolean, not type {ty}"),
        )),
    }
}

pub fn case(branches: Vec<(Expr, Expr)>, otherwise: Option<Expr>, environment: &Environment) -> Result<Expr> {
    let (conditions, mut results): (Vec<_>, Vec<_>) = branches.into_iter().unzip();
    // As in PostgreSQL, ELSE comes first when their type is chosen.
    results.insert(0, otherwise.unwrap_or(Expr::Literal(Value::Null, Type::Unknown)));
    let mut results = unify(results, environment)?;
    results.rotate_left(1);
    let ty = results[0].ty();
    let mut conditions = conditions.into_iter().map(|when| condition(when, "CASE/WHEN", environment));
    let mut args = Vec::new();
    for result in results {
        args.extend(conditions.next().transpose()?);
        args.push(result);
    }
    Ok(Expr::call(Function::Case, args, ty))
}

pub fn coalesce(args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let args = unify(args, environment)?;
    let ty = args.first().map_or(Type::Text, Expr::ty);
    Ok(Expr::call(Function::Coalesce, args, ty))
}

/// Not a CASE, which would evaluate a volatile first argument twice.
pub fn null_if(mut args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let own = args[0].ty();
    if matches!(own.unrounded(), Type::Date | Type::Timestamp) && args[1].ty().unrounded() == Type::TimestampTz {
        // A local time that the clocks skipped would not come back from an instant, so only the comparison converts it.
        args.push(super::text(environment.use_zone()));
        return Ok(crate::fold::fold_call(builtins::special("nullif", args, own)));
    }
    let other = args[1].ty();
    let common = operand_type(own, other);
    let args = match common {
        // The first argument is also the result, so it must keep its value and its scale.
        Some(ty) if ty.is_numeric() => {
            let (value, other) = (numeric::own(args.remove(0), environment)?, args.remove(0));
            match narrowed(&other, value.ty(), environment) {
                Some(other) => vec![value, other],
                None => unify(vec![value, other], environment)?,
            }
        }
        Some(Type::Bpchar) => {
            args.into_iter().map(|arg| implicit(arg, Type::Bpchar, environment)).collect::<Result<_>>()?
        }
        _ => comparable("=", args.remove(0), args.remove(0), environment)?.into(),
    };
    // The result has the type in which PostgreSQL's `=` takes its left side. Ours may compare in a narrower one.
    let compared = args[0].ty();
    let ty = match (own, common) {
        (_, Some(ty)) if ty.is_numeric() => decimal::shape(own).map_or(compared, Type::Numeric),
        (_, Some(Type::Double)) if is_exact(own) => Type::Double,
        (Type::Unknown, _) if other == Type::Name => other,
        (Type::Unknown | Type::Varchar(_), _) if is_text(compared) => Type::Text,
        _ if own.unrounded() == Type::Time && compared.unrounded() == Type::Interval => Type::Interval,
        (Type::Char(_) | Type::Bpchar, Some(Type::Text)) => Type::Text,
        (Type::Unknown | Type::Varchar(_), _) => compared,
        _ => own,
    };
    cast(builtins::special("nullif", args, compared), ty, Coercion::Assignment, environment)
}
