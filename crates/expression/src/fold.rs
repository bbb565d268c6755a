//! Simplifications that keep an expression's value and its type.

use model::{Comparison, Expr, Function, Type, Value};

use crate::{evaluate_constant, facts, marks, text_bytes};

/// A plan is copied many times and sent to every node, so a call that makes a long text from short ones stays a call.
const MOST_GROWTH_BYTES: usize = 256;

/// Computes the constant parts and applies simple identities. A part that would raise an error is left alone.
pub fn fold(expr: Expr) -> Expr {
    folded(expr, false)
}

/// As `fold`, but what `marks` tell apart stays apart.
pub fn fold_around_marks(expr: Expr) -> Expr {
    folded(expr, true)
}

fn folded(expr: Expr, keeps_marks: bool) -> Expr {
    let Expr::Call { function, args, ty } = expr else { return expr };
    let mut args: Vec<_> = args.into_iter().map(|arg| folded(arg, keeps_marks)).collect();
    match function {
        _ if !keeps_marks && marks::is_mark(function) => args.swap_remove(0),
        _ if marks::bodies_entered(function, &args) != 0 => Expr::Call { function, args, ty },
        Function::And | Function::Or => connective(function, args),
        Function::Not => not(args),
        Function::Case => case(args, ty),
        Function::Coalesce => coalesce(args, ty),
        _ if facts::is_strict(function) && args.iter().any(is_null) => Expr::Literal(Value::Null, ty),
        _ => fold_call(Expr::Call { function, args, ty }),
    }
}

/// Computes a call whose arguments are all literals.
pub(crate) fn fold_call(expr: Expr) -> Expr {
    let is_constant = matches!(&expr, Expr::Call { function, args, .. }
        if !facts::call_is_volatile(*function) && args.iter().all(|arg| matches!(arg, Expr::Literal(..))));
    match is_constant.then(|| evaluate_constant(&expr)) {
        Some(Ok(value)) if text_bytes(&value) <= MOST_GROWTH_BYTES + argument_bytes(&expr) => {
            Expr::Literal(value, expr.ty())
        }
        _ => expr,
    }
}

fn argument_bytes(expr: &Expr) -> usize {
    match expr {
        Expr::Call { args, .. } => args.iter().map(argument_bytes).sum(),
        Expr::Literal(value, _) => text_bytes(value),
        Expr::Column(_) => 0,
    }
}

fn is_null(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(Value::Null, _))
}

fn connective(function: Function, args: Vec<Expr>) -> Expr {
    let (deciding, neutral) =
        if function == Function::Or { (Expr::TRUE, Expr::FALSE) } else { (Expr::FALSE, Expr::TRUE) };
    let mut kept = Vec::new();
    for arg in args {
        match arg {
            _ if arg == deciding => return deciding,
            _ if arg == neutral => {}
            Expr::Call { function: inner, args, .. } if inner == function => kept.extend(args),
            _ => kept.push(arg),
        }
    }
    match kept.len() {
        0 => neutral,
        1 => kept.remove(0),
        _ => fold_call(Expr::call(function, kept, Type::Boolean)),
    }
}

/// Every type is totally ordered, NaN included, so a comparison has an exact opposite.
fn not(mut args: Vec<Expr>) -> Expr {
    let opposite = |comparison| match comparison {
        Comparison::Equal => Some(Comparison::NotEqual),
        Comparison::NotEqual => Some(Comparison::Equal),
        Comparison::Less => Some(Comparison::GreaterOrEqual),
        Comparison::LessOrEqual => Some(Comparison::Greater),
        Comparison::Greater => Some(Comparison::LessOrEqual),
        Comparison::GreaterOrEqual => Some(Comparison::Less),
        Comparison::NotDistinct => None,
    };
    match args.remove(0) {
        Expr::Call { function: Function::Not, mut args, .. } => args.remove(0),
        Expr::Call { function: Function::Compare(comparison), args, ty } if let Some(other) = opposite(comparison) => {
            Expr::call(Function::Compare(other), args, ty)
        }
        arg => fold_call(Expr::call(Function::Not, [arg], Type::Boolean)),
    }
}

fn case(args: Vec<Expr>, ty: Type) -> Expr {
    let mut kept = Vec::new();
    let mut args = args.into_iter();
    while let Some(first) = args.next() {
        match (first, args.next()) {
            (otherwise, None) | (Expr::Literal(Value::Boolean(true), _), Some(otherwise)) => {
                kept.push(otherwise);
                break;
            }
            (Expr::Literal(..), Some(_)) => {}
            (condition, Some(result)) => kept.extend([condition, result]),
        }
    }
    only_or_call(Function::Case, kept, ty)
}

fn coalesce(mut args: Vec<Expr>, ty: Type) -> Expr {
    args.retain(|arg| !is_null(arg));
    if let Some(at) = args.iter().position(|arg| matches!(arg, Expr::Literal(..))) {
        args.truncate(at + 1);
    }
    only_or_call(Function::Coalesce, args, ty)
}

fn only_or_call(function: Function, mut args: Vec<Expr>, ty: Type) -> Expr {
    match &args[..] {
        [] => Expr::Literal(Value::Null, ty),
        [only] if only.ty() == ty => args.remove(0),
        _ => Expr::call(function, args, ty),
    }
}
