//! The order of `"char"`, which is that of its byte.
//!
//! A byte beyond ASCII is held as its escape, from `\200` to `\377`, and would sort as a backslash does. So wherever order
//! matters, that backslash becomes a character beyond ASCII.

use model::{Expr, Result, Type};

use super::{Coercion, call, cast, text};
use crate::Environment;

/// A text, or an array of texts, that sorts as `letter` should. A value of any other type stays as it is.
pub fn sortable_letter(letter: Expr) -> Result<Expr> {
    match letter.ty() {
        Type::Letter => replaced(letter, [r"\", "¿"], Type::Text),
        ty if ty.scalar() == Type::Letter => replaced(letter, [r"\\", "¿"], Type::TEXTS),
        _ => Ok(letter),
    }
}

/// The inverse of `sortable_letter`, for a value that had the type `ty`.
pub fn sorted_letter(sortable: Expr, ty: Type) -> Result<Expr> {
    match ty {
        Type::Letter => replaced(sortable, ["¿", r"\"], ty),
        _ if ty.scalar() == Type::Letter => replaced(sortable, ["¿", r"\\"], ty),
        _ => Ok(sortable),
    }
}

/// Changes the start of each escape in the text of `value`.
fn replaced(value: Expr, starts: [&str; 2], to: Type) -> Result<Expr> {
    let environment = &Environment::default();
    let mut written = cast(value, Type::Text, Coercion::Explicit, environment)?;
    for digit in ['2', '3'] {
        let [old, new] = starts.map(|start| text(format!("{start}{digit}")));
        written = call("replace", vec![written, old, new], environment)?;
    }
    cast(written, to, Coercion::Explicit, environment)
}
