//! Where the trailing spaces of a `char` count, and where they do not.

use model::{Expr, Function, Result, Type, Value};

use super::{Coercion, call, cast, implicit};
use crate::{Environment, builtins, fold::fold_call};

/// A `char` as a text with its trailing spaces. Patterns see those, but a cast to text drops them.
pub fn with_padding(expr: Expr) -> Expr {
    if expr.ty().is_padded() { fold_call(builtins::special(builtins::PADDED, vec![expr], Type::Text)) } else { expr }
}

/// A side of a comparison of `char`s, as bytes without trailing spaces. A `char(n)` is held so, and stays bare for scans.
pub fn without_padding(expr: Expr, environment: &Environment) -> Result<Expr> {
    match expr.ty() {
        Type::Char(_) => Ok(expr),
        Type::Varchar(_) => call("rtrim", vec![expr], environment),
        _ => implicit(implicit(expr, Type::Bpchar, environment)?, Type::Text, environment),
    }
}

/// A cast from or to a `char`, which goes by way of a text.
pub fn padded_cast(expr: Expr, to: Type, coercion: Coercion, environment: &Environment) -> Result<Expr> {
    let step = |expr, to| fold_call(Expr::call(Function::Cast, [expr], to));
    match (expr.ty(), to) {
        (Type::Char(_) | Type::Unknown, Type::Bpchar) => Ok(step(expr, to)),
        // A parameter takes the type of the first cast around it.
        (Type::Unknown, _) => cast(step(expr, Type::Bpchar), to, coercion, environment),
        (from, _) if from.is_padded() => {
            cast(if to.is_string() { step(expr, Type::Text) } else { with_padding(expr) }, to, coercion, environment)
        }
        (_, Type::Char(length)) if coercion == Coercion::Explicit => {
            let length = Expr::Literal(Value::Int(length.into()), Type::Integer);
            let cut = call("left", vec![cast(expr, Type::Text, coercion, environment)?, length], environment)?;
            Ok(step(fold_call(cut), to))
        }
        _ => Ok(step(cast(expr, Type::Text, coercion, environment)?, to)),
    }
}
