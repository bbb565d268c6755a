//! A `CASE` or `coalesce` also guards the expression behind a column of a subquery or a view.
//!
//! PostgreSQL writes such an expression out where its column is read. So `CASE WHEN is_number THEN n END` raises no
//! error for other rows, although `n` is `s::int` further down. That is dropped there if nothing else reads it.

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Column, Expr, Function, OnError,
    logical::{JoinKind, Logical},
};

use crate::prepare::conditions::{is_movable, is_worth_substituting, substitute};

/// `expr`, in whose branches each column of `input` that could fail is written out.
pub fn guard_columns(expr: Expr, input: &Logical) -> Expr {
    let has_branches = |part: &Expr| matches!(part, Expr::Call { function: Function::Case | Function::Coalesce, .. });
    let mut has_any = false;
    expr.walk(&mut |part| has_any |= has_branches(part));
    if !has_any {
        return expr;
    }
    expr.replace(&mut |part| {
        let (Expr::Call { function, args, ty }, true) = (part, has_branches(part)) else { return None };
        let columns = args[1..].iter().flat_map(Expr::columns).unique();
        let written_out = columns.map(|column| (column, written_out(column.into(), input)));
        let failing: Vec<(Column, Expr)> = written_out.filter(|it| !is_movable(&it.1)).collect();
        let is_small = is_worth_substituting(part, &failing);
        let branch = |branch: &Expr| if is_small { substitute(branch, &failing) } else { branch.clone() };
        let first = guard_columns(args[0].clone(), input);
        Some(Expr::call(*function, [first].into_iter().chain(args[1..].iter().map(branch)).collect::<Vec<_>>(), *ty))
    })
}

/// Takes the computations off the top of a join's `side` that raise the errors of guards and arguments which were tried
/// further down. They are to follow the join, so that a row which it drops raises none. The outermost comes first.
pub fn take_postponed(side: &mut Logical, on: &Expr) -> Vec<Vec<(Column, Expr)>> {
    let (mut depth, mut wanted, mut node) = (0, 0, &*side);
    while let Logical::Map { input, exprs } = node
        && !exprs.iter().any(|(column, expr)| is_volatile(expr) || on.columns().contains(column))
    {
        (depth, node) = (depth + 1, input);
        if !exprs.iter().all(|it| is_movable(&it.1)) {
            wanted = depth;
        }
    }
    let mut taken = Vec::new();
    if wanted > 0 && tries_ahead(node) {
        while taken.len() < wanted
            && let Logical::Map { input, exprs } = side
        {
            taken.push(std::mem::take(exprs));
            *side = std::mem::replace(input, Logical::Input { columns: vec![] });
        }
    }
    taken
}

fn tries_ahead(plan: &Logical) -> bool {
    let mut tries = false;
    if let Logical::Map { exprs, .. } = plan {
        for (_, expr) in exprs {
            expr.walk(&mut |part| tries |= matches!(part, Expr::Call { function: Function::Tried(OnError::Keep), .. }));
        }
    }
    tries || plan.inputs().into_iter().any(tries_ahead)
}

/// The same value in terms of the columns that it is computed from, as far as `plan` still delivers those.
fn written_out(value: Expr, plan: &Logical) -> Expr {
    match plan {
        Logical::Map { input, exprs } if is_worth_substituting(&value, exprs) => match substitute(&value, exprs) {
            lower if is_volatile(&lower) => value,
            lower => written_out(lower, input),
        },
        // An expression need not be NULL where a join pads the columns that it reads.
        Logical::Join { kind: JoinKind::Full, .. } => value,
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => written_out(written_out(value, left), right),
        Logical::Join { left: input, .. }
        | Logical::Filter { input, .. }
        | Logical::Window { input, .. }
        | Logical::Unnest { input, .. } => written_out(value, input),
        _ => value,
    }
}
