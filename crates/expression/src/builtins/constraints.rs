//! The functions by which a plan refuses a row. No SQL can call them.

use arrow::array::{ArrayRef, AsArray};
use model::{Error, Expr, Function, Result, SqlState, Type, Value};

use super::Builtin;
use crate::run::{self, Call};

// They count as volatile, so that no rewrite drops them or evaluates them for other rows.
pub const CHECKED: Builtin = guard("checked", |call| pass(call, SqlState::CHECK_VIOLATION));
pub const CHECKED_NOT_NULL: Builtin = guard("checked_not_null", |call| pass(call, SqlState::NOT_NULL_VIOLATION));
pub const CHECKED_ONCE: Builtin = guard("checked_once", |call| pass(call, SqlState::CARDINALITY_VIOLATION));
pub const CHECKED_SUPPORTED: Builtin = guard("checked_supported", |call| pass(call, SqlState::FEATURE_NOT_SUPPORTED));
pub const CHECKED_POLICY: Builtin = guard("checked_policy", |call| pass(call, SqlState::INSUFFICIENT_PRIVILEGE));

#[derive(Clone, Copy)]
pub enum Constraint {
    Check,
    NotNull,
    /// No statement changes a row twice.
    Once,
    /// The plan gives the right rows only while the condition holds.
    Supported,
    Policy,
}

/// `value`, unless one of the conditions is false for some row. That is an error with the condition's message.
pub fn checked(value: Expr, kind: Constraint, conditions: Vec<(Expr, String)>) -> Expr {
    if conditions.is_empty() {
        return value;
    }
    let id = match kind {
        Constraint::Check => CHECKED.id(),
        Constraint::NotNull => CHECKED_NOT_NULL.id(),
        Constraint::Once => CHECKED_ONCE.id(),
        Constraint::Supported => CHECKED_SUPPORTED.id(),
        Constraint::Policy => CHECKED_POLICY.id(),
    };
    let pairs = conditions.into_iter().flat_map(|(holds, text)| [holds, Expr::Literal(Value::Text(text), Type::Text)]);
    let ty = value.ty();
    Expr::call(Function::Builtin(id), Vec::from_iter([value].into_iter().chain(pairs)), ty)
}

const fn guard(name: &'static str, kernel: fn(&Call) -> Result<ArrayRef>) -> Builtin {
    Builtin::new(name, &[], kernel).seeing_nulls().failing(|_| true).volatile()
}

fn pass(call: &Call, state: SqlState) -> Result<ArrayRef> {
    match call.args[1..].chunks(2).find(|pair| call.rows > 0 && pair[0].as_boolean().false_count() > 0) {
        Some(pair) => Err(Error::new(state, pair[1].as_string::<i32>().value(0))),
        None => run::spread(call.args[0].clone(), call.rows),
    }
}
