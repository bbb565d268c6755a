//! Making, reading and renaming operators and expressions whose types are already right.

use std::collections::HashMap;

use itertools::Itertools;
use model::{
    AggregateCall, Column, Comparison, Expr, Function, Type, Value,
    logical::{Bound, JoinKind, Logical},
};

use super::Columns;

pub type Renaming = HashMap<Column, Column>;

/// One row with no columns: what a SELECT without FROM reads.
pub fn unit() -> Logical {
    Logical::Values { columns: Vec::new(), rows: vec![Vec::new()] }
}

pub fn is_unit(plan: &Logical) -> bool {
    matches!(plan, Logical::Values { columns, rows } if columns.is_empty() && rows.len() == 1)
}

pub fn take(plan: &mut Logical) -> Logical {
    std::mem::replace(plan, Logical::Input { columns: Vec::new() })
}

pub fn filter(input: Logical, conditions: impl IntoIterator<Item = Expr>) -> Logical {
    let condition = Expr::all(conditions);
    if condition == Expr::TRUE { input } else { Logical::Filter { input: Box::new(input), condition } }
}

pub fn map(input: Logical, exprs: Vec<(Column, Expr)>) -> Logical {
    if exprs.is_empty() { input } else { Logical::Map { input: Box::new(input), exprs } }
}

pub fn join(kind: JoinKind, left: Logical, right: Logical, on: impl IntoIterator<Item = Expr>) -> Logical {
    match kind {
        JoinKind::Inner if is_unit(&left) => filter(right, on),
        JoinKind::Inner if is_unit(&right) => filter(left, on),
        _ => Logical::Join { kind, left: Box::new(left), right: Box::new(right), on: Expr::all(on) },
    }
}

pub fn aggregate(input: Logical, keys: Vec<Column>, calls: Vec<AggregateCall>) -> Logical {
    Logical::Aggregate { input: Box::new(input), keys: unique(keys), calls }
}

pub fn distinct(input: Logical, columns: Vec<Column>) -> Logical {
    // An aggregation with no keys would make a row out of none.
    if columns.is_empty() { first_row(input) } else { aggregate(input, columns, Vec::new()) }
}

pub fn first_row(input: Logical) -> Logical {
    Logical::Limit { input: Box::new(input), order: Vec::new(), offset: 0, count: Some(1) }
}

/// Puts a barrier above the last operator of `plan` that can leave out rows of a table.
pub fn add_barrier(mut plan: &mut Logical) {
    while let Logical::Map { input, .. } = plan {
        plan = input;
    }
    let mut reads_table = false;
    walk(plan, &mut |it| reads_table |= matches!(it, Logical::Scan { .. } | Logical::Shared { .. }));
    // Nothing crosses a limit, or an aggregation of all rows.
    let needs_none = matches!(plan, Logical::Scan { .. } | Logical::Limit { .. })
        || matches!(plan, Logical::Aggregate { keys, .. } if keys.is_empty());
    if reads_table && !needs_none {
        *plan = take(plan).behind_barrier();
    }
}

pub fn unique(columns: Vec<Column>) -> Vec<Column> {
    columns.into_iter().unique().collect()
}

pub fn null(ty: Type) -> Expr {
    Expr::Literal(Value::Null, ty)
}

pub fn not(condition: Expr) -> Expr {
    match condition {
        Expr::Call { function: Function::Not, mut args, .. } => args.remove(0),
        other => Expr::call(Function::Not, [other], Type::Boolean),
    }
}

pub fn any(conditions: impl IntoIterator<Item = Expr>) -> Expr {
    let mut args: Vec<_> = conditions.into_iter().filter(|condition| *condition != Expr::FALSE).collect();
    match args.len() {
        0 => Expr::FALSE,
        1 => args.remove(0),
        _ => Expr::call(Function::Or, args, Type::Boolean),
    }
}

pub fn is_null(value: Expr) -> Expr {
    Expr::call(Function::IsNull, [value], Type::Boolean)
}

pub fn or_else(value: Expr, otherwise: Expr) -> Expr {
    let ty = value.ty();
    Expr::call(Function::Coalesce, [value, otherwise], ty)
}

pub fn choose(condition: Expr, value: Expr, otherwise: Expr) -> Expr {
    let ty = value.ty();
    if condition == Expr::TRUE { value } else { Expr::call(Function::Case, [condition, value, otherwise], ty) }
}

/// `value` where `condition` holds, and NULL elsewhere.
pub fn when(condition: Expr, value: Expr) -> Expr {
    let otherwise = null(value.ty());
    choose(condition, value, otherwise)
}

/// Equality under which NULL equals NULL. Where there can be none, a plain equality gives the planner more choices.
pub fn same(left: Column, right: Column, never_null: bool) -> Expr {
    Expr::from(left).compare(if never_null { Comparison::Equal } else { Comparison::NotDistinct }, right.into())
}

pub fn size(expr: &Expr) -> usize {
    let mut size = 0;
    expr.walk(&mut |_| size += 1);
    size
}

pub fn reads(expr: &Expr, columns: &Columns) -> bool {
    let mut found = false;
    expr.walk(&mut |part| found |= matches!(part, Expr::Column(column) if columns.contains(column)));
    found
}

/// The columns read by those parts of `expr` that fail for ordinary values, as a division by zero does. Queries guard
/// against such errors and expect the guard to hold, which they do not for an overflow.
pub fn hazards(expr: &Expr) -> Vec<Column> {
    let mut columns = Vec::new();
    expr.walk(&mut |part| match part {
        Expr::Call { function: Function::Divide | Function::Modulo, args, .. } => columns.extend(args[1].columns()),
        Expr::Call { function: Function::Cast, args, .. } if !matches!(args[0].ty(), Type::Text | Type::Varchar(_)) => {
        }
        Expr::Call { function: Function::Cast | Function::Builtin(_), .. } if expression::can_fail(part) => {
            columns.extend(part.columns());
        }
        _ => {}
    });
    columns
}

pub fn delivered(plan: &Logical) -> Columns {
    plan.columns().into_iter().collect()
}

pub fn walk<'a>(plan: &'a Logical, visit: &mut impl FnMut(&'a Logical)) {
    visit(plan);
    plan.inputs().into_iter().for_each(|input| walk(input, visit));
}

pub fn walk_mut(plan: &mut Logical, visit: &mut impl FnMut(&mut Logical)) {
    match plan {
        Logical::Filter { input, .. }
        | Logical::Map { input, .. }
        | Logical::Aggregate { input, .. }
        | Logical::Window { input, .. }
        | Logical::Unnest { input, .. }
        | Logical::Limit { input, .. } => walk_mut(input, visit),
        Logical::Join { left, right, .. } => [left, right].into_iter().for_each(|input| walk_mut(input, visit)),
        Logical::Union { inputs, .. } => inputs.iter_mut().for_each(|(input, _)| walk_mut(input, visit)),
        _ => {}
    }
    visit(plan);
}

/// The expressions of this operator alone. Only these may read outer columns.
pub fn exprs(operator: &Logical) -> Vec<&Expr> {
    match operator {
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => vec![condition],
        Logical::Map { exprs, .. } => exprs.iter().map(|(_, expr)| expr).collect(),
        _ => Vec::new(),
    }
}

pub fn exprs_mut(operator: &mut Logical) -> Vec<&mut Expr> {
    match operator {
        Logical::Filter { condition, .. } | Logical::Join { on: condition, .. } => vec![condition],
        Logical::Map { exprs, .. } => exprs.iter_mut().map(|(_, expr)| expr).collect(),
        _ => Vec::new(),
    }
}

pub fn any_expr(plan: &Logical, test: &impl Fn(&Expr) -> bool) -> bool {
    exprs(plan).into_iter().any(test) || plan.inputs().into_iter().any(|input| any_expr(input, test))
}

pub fn is_volatile(plan: &Logical) -> bool {
    any_expr(plan, &expression::is_volatile)
}

/// The columns that any operator of `plan` makes.
pub fn produced(plan: &Logical) -> Vec<Column> {
    let mut columns = Vec::new();
    walk(plan, &mut |operator| match operator {
        Logical::Map { exprs, .. } => columns.extend(exprs.iter().map(|(column, _)| column)),
        Logical::Join { kind: JoinKind::Mark(mark), .. } => columns.push(*mark),
        Logical::Aggregate { calls, .. } => columns.extend(calls.iter().map(|call| call.output)),
        Logical::Window { window, .. } => columns.extend(window.calls.iter().map(|call| call.output)),
        Logical::Unnest { unnest, .. } => columns.extend(unnest.outputs()),
        Logical::Filter { .. } | Logical::Join { .. } | Logical::Limit { .. } => {}
        source => columns.extend(source.columns()),
    });
    columns
}

pub fn outer_columns(plan: &Logical) -> Vec<Column> {
    let mut seen: Columns = produced(plan).into_iter().collect();
    let mut outer = Vec::new();
    walk(plan, &mut |operator| {
        outer.extend(exprs(operator).into_iter().flat_map(Expr::columns).filter(|column| seen.insert(*column)));
    });
    outer
}

pub fn renamed(expr: &Expr, renaming: &Renaming) -> Expr {
    expr.replace(&mut |part| match part {
        Expr::Column(column) => renaming.get(column).map(|new| Expr::Column(*new)),
        _ => None,
    })
}

pub fn rename(plan: &mut Logical, renaming: &Renaming) {
    walk_mut(plan, &mut |operator| {
        for expr in exprs_mut(operator) {
            *expr = renamed(expr, renaming);
        }
        for column in columns_mut(operator) {
            *column = *renaming.get(column).unwrap_or(column);
        }
    });
}

pub fn call_columns_mut(call: &mut AggregateCall) -> impl Iterator<Item = &mut Column> {
    call.args.iter_mut().chain(call.order.iter_mut().map(|key| &mut key.column))
}

/// Every mention of a column by this operator, outside its expressions.
fn columns_mut(operator: &mut Logical) -> Vec<&mut Column> {
    let mut found = Vec::new();
    match operator {
        Logical::Scan { columns, .. } => found.extend(columns.iter_mut().map(|(_, column)| column)),
        Logical::Shared { columns, .. } => found.extend(columns.iter_mut().map(|(_, column)| column)),
        Logical::Values { columns, .. } | Logical::Input { columns } => found.extend(columns),
        Logical::Unnest { unnest, .. } => {
            found
                .extend(unnest.sets.iter_mut().flat_map(|(set, member)| [set, member]).chain([&mut unnest.ordinality]));
        }
        Logical::Series(series) => found.push(&mut series.column),
        Logical::Map { exprs, .. } => found.extend(exprs.iter_mut().map(|(column, _)| column)),
        Logical::Join { kind: JoinKind::Mark(mark), .. } => found.push(mark),
        Logical::Filter { .. } | Logical::Join { .. } => {}
        Logical::Aggregate { keys, calls, .. } => {
            found.extend(keys);
            for AggregateCall { args, order, output, .. } in calls {
                found.extend(args.iter_mut().chain(order.iter_mut().map(|key| &mut key.column)).chain([output]));
            }
        }
        Logical::Window { window, .. } => {
            found.extend(window.partition.iter_mut().chain(window.order.iter_mut().map(|key| &mut key.column)));
            for call in &mut window.calls {
                found.extend(call.args.iter_mut().chain([&mut call.output]));
                for bound in [&mut call.frame.start, &mut call.frame.end] {
                    if let Bound::Range { key, limit } = bound {
                        found.extend([key, limit]);
                    }
                }
            }
        }
        Logical::Limit { order, .. } => found.extend(order.iter_mut().map(|key| &mut key.column)),
        Logical::Union { inputs, columns } => {
            found.extend(columns.iter_mut().chain(inputs.iter_mut().flat_map(|(_, columns)| columns)));
        }
    }
    found
}

/// The columns that an aggregation, a window or a limit mentions. `operator` is left as it was.
pub fn mentioned(operator: &mut Logical) -> Columns {
    columns_mut(operator).into_iter().map(|column| *column).collect()
}

/// The columns that anything in the query reads or delivers. `query` is left as it was.
pub fn columns_read(query: &mut model::logical::Query) -> Columns {
    let mut read: Columns = query.output.iter().copied().chain(query.order.iter().map(|key| key.column)).collect();
    for plan in query.shared.iter_mut().chain([&mut query.root]) {
        walk_mut(plan, &mut |operator| {
            read.extend(exprs(operator).into_iter().flat_map(Expr::columns));
            match operator {
                Logical::Shared { columns, .. } => read.extend(columns.iter().map(|&(source, _)| source)),
                Logical::Scan { .. } | Logical::Values { .. } => {}
                _ => read.extend(mentioned(operator)),
            }
        });
    }
    read
}
