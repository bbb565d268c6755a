//! The casts of the small types of `pg_catalog`: `oid`, `name`, `"char"`, and `regclass` with its kin.

use model::{Error, Expr, Result, Type, Type::*};

use super::{Coercion, retyped};
use crate::{Environment, builtins, fold::fold_call};

pub fn least_coercion(from: Type, to: Type) -> Option<Coercion> {
    match (from, to) {
        (SmallInt | Integer | BigInt, Oid | Reg(_)) | (Oid, Reg(_)) | (Reg(_), Oid) | (Letter, Text) => {
            Some(Coercion::Implicit)
        }
        (Oid | Reg(_), Integer | BigInt) | (Text | Varchar(_) | Char(_) | Bpchar, Letter) => Some(Coercion::Assignment),
        _ => None,
    }
}

/// The type in which two different ones meet.
pub fn common(a: Type, b: Type) -> Option<Type> {
    match (a, b) {
        (Letter, Text | Varchar(_) | Name) | (Text | Varchar(_) | Name, Letter) => Some(Text),
        (Oid | Reg(_), SmallInt | Integer | BigInt | Oid | Reg(_)) | (SmallInt | Integer | BigInt, Oid | Reg(_)) => {
            Some(Oid)
        }
        _ => None,
    }
}

pub fn has_own_cast(from: Type, to: Type) -> bool {
    match (from, to) {
        (_, Reg(_) | Array(model::Element::Reg(_))) | (Name | Letter, _) | (SmallInt | Integer | BigInt, Oid) => true,
        (Oid | Reg(_), Integer | BigInt | Oid) => true,
        (_, Name | Letter) => !matches!(from, Text | Varchar(_) | Unknown),
        _ => false,
    }
}

pub fn cast(expr: Expr, to: Type, coercion: Coercion, environment: &Environment) -> Result<Expr> {
    let by = |name, expr, ty| fold_call(builtins::special(name, vec![expr], ty));
    let halfway = match (expr.ty(), to) {
        // Only binding can look a name up, and it does so before it comes here.
        (from, Reg(_) | Array(_)) => {
            return Err(Error::unsupported(format!("a cast from {from} to {to} in this place")));
        }
        (Name | Letter, _) => retyped(expr, Text),
        (_, Name | Letter) => super::cast(expr, Text, coercion, environment)?,
        (Reg(_), _) => by("oid_of_name", expr, Oid),
        (Oid, Integer) => by("integer_of_oid", expr, to),
        (Oid, _) => retyped(expr, BigInt),
        (BigInt, _) => by("oid_of_bigint", expr, Oid),
        _ => by("oid_of_integer", super::implicit(expr, Integer, environment)?, Oid),
    };
    super::cast(halfway, to, coercion, environment)
}

/// A call of one of the helpers in `builtins/catalog.rs`, which no user's SQL can name.
pub fn catalog_call(name: &str, args: Vec<Expr>, environment: &Environment) -> Result<Expr> {
    let builtin =
        builtins::catalog_helper(name).ok_or_else(|| Error::internal(format!("there is no helper {name}")))?;
    let args =
        args.into_iter().zip(builtin.params).map(|(arg, &ty)| super::cast(arg, ty, Coercion::Assignment, environment));
    Ok(builtins::special(name, args.collect::<Result<_>>()?, (builtin.returns)(&[])))
}
