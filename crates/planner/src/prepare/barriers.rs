//! A row that a view or a row policy hides raises no error in its reader's expressions, whatever those declare.
//!
//! The binder puts a barrier above the rows that are shown. Mostly nothing fails, so the first attempt removes all barriers,
//! and gets the plan of a query without views. The coordinator keeps any error of that attempt from the client, and starts
//! again without `Technique::EarlyFilters`. Then the barriers stand: no expression crosses one, except as a copy of a
//! condition that keeps every row for which it fails. Journal 3600 has the other options.

use expression::{can_fail, can_swell, is_volatile};
use model::{
    Expr, Function, OnError,
    logical::{Logical, Query},
};

pub fn remove(query: &mut Query) {
    fn visit(node: &mut Logical) {
        node.inputs_mut().into_iter().for_each(visit);
        if node.is_barrier() {
            *node = std::mem::replace(node.inputs_mut()[0], Logical::Input { columns: Vec::new() });
        }
    }
    query.shared.iter_mut().chain([&mut query.root]).for_each(visit);
}

/// What may be tested below a barrier, of the `conditions` above it. Those that are such copies already are taken out.
pub fn copies_to_pass(conditions: &mut Vec<Expr>) -> Vec<Expr> {
    let is_copy = |it: &mut Expr| matches!(it, Expr::Call { function: Function::Tried(OnError::Keep), .. });
    let mut copies = Vec::from_iter(conditions.extract_if(.., is_copy));
    // One that is marked to raise its error has had a copy made.
    let lacks_copy = |it: &&Expr| {
        !is_volatile(it)
            && !matches!(it, Expr::Call { function: Function::Later | Function::Tried(OnError::Raise), .. })
    };
    let copy = |it: &Expr| Expr::call(Function::Tried(OnError::Keep), [it.clone()], it.ty());
    copies.extend(conditions.iter().filter(lacks_copy).map(copy));
    // A lack of memory is no error of one row, so a copy would raise it.
    copies.retain(|it| !can_swell(it));
    copies
}

/// For a condition that has reached its scan. If it only compares stored values, it needs no mark, and can prune.
pub fn unmarked_if_plain(condition: Expr) -> Expr {
    match condition {
        Expr::Call { function: Function::Tried(OnError::Keep), mut args, .. } if only_compares(&args[0]) => {
            args.remove(0)
        }
        other => other,
    }
}

fn only_compares(expr: &Expr) -> bool {
    use Function::{And, Cast, Compare, In, IsNull, Not, Or};
    match expr {
        Expr::Column(_) | Expr::Literal(..) => true,
        Expr::Call { function: And | Or | Not | Compare(_) | In | IsNull, args, .. } => args.iter().all(only_compares),
        Expr::Call { function: Cast, .. } => expr.hashes_as().is_some() && !can_fail(expr),
        Expr::Call { .. } => false,
    }
}
