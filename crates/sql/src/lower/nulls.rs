//! Which values cannot be NULL. "It may be" is always a safe answer: it costs only a slower form of NOT IN.

use model::{
    Aggregate, Comparison, Expr, Function, Value,
    logical::{JoinKind, Logical},
};

use super::{Builder, Columns};

impl Builder {
    /// The columns of `plan` that are never NULL.
    pub fn never_null(&self, plan: &Logical) -> Columns {
        match plan {
            Logical::Scan { source, columns, .. } => {
                columns.iter().filter(|(at, _)| source.is_never_null(*at)).map(|&(_, column)| column).collect()
            }
            Logical::Shared { index, columns } => {
                let known = &self.shared[*index].never_null;
                columns.iter().filter(|(source, _)| known.contains(source)).map(|&(_, column)| column).collect()
            }
            Logical::Values { columns, rows } => (0..columns.len())
                .filter(|&at| rows.iter().all(|row| row[at] != Value::Null))
                .map(|at| columns[at])
                .collect(),
            Logical::Unnest { input, .. } => self.never_null(input),
            Logical::Series(series) => Columns::from([series.column]),
            Logical::Input { .. } | Logical::Join { kind: JoinKind::Full, .. } => Columns::new(),
            Logical::Filter { input, condition } => {
                let mut known = self.never_null(input);
                add_required(condition, &mut known);
                known
            }
            Logical::Map { input, exprs } => {
                let mut known = self.never_null(input);
                for (column, expr) in exprs {
                    if is_never_null(expr, &known) {
                        known.insert(*column);
                    }
                }
                known
            }
            Logical::Join { kind: JoinKind::Inner, left, right, on } => {
                let mut known = self.never_null(left);
                known.extend(self.never_null(right));
                add_required(on, &mut known);
                known
            }
            Logical::Join { left: input, .. } | Logical::Window { input, .. } | Logical::Limit { input, .. } => {
                self.never_null(input)
            }
            Logical::Aggregate { input, keys, calls } => {
                let mut known = self.never_null(input);
                // What the input's conditions said of outer columns is lost: with no keys there is a row regardless.
                known.retain(|column| keys.contains(column));
                known.extend(calls.iter().filter(|call| is_count(call.function)).map(|call| call.output));
                known
            }
            Logical::Union { inputs, columns } => {
                let known: Vec<_> = inputs.iter().map(|(input, from)| (self.never_null(input), from)).collect();
                (0..columns.len())
                    .filter(|&at| known.iter().all(|(known, from)| known.contains(&from[at])))
                    .map(|at| columns[at])
                    .collect()
            }
        }
    }
}

/// Counts are the only aggregates that are not NULL for no rows.
pub fn is_count(function: Aggregate) -> bool {
    matches!(function, Aggregate::Count | Aggregate::SumCounts)
}

pub fn is_never_null(expr: &Expr, known: &Columns) -> bool {
    use Function::*;
    match expr {
        Expr::Column(column) => known.contains(column),
        Expr::Literal(value, _) => *value != Value::Null,
        Expr::Call { function, args, ty } => match function {
            // An infinite timestamp has no time of day.
            Cast if ty.unrounded() == model::Type::Time => false,
            IsNull | Compare(Comparison::NotDistinct) => true,
            Coalesce => args.iter().any(|arg| is_never_null(arg, known)),
            And | Or | Not | Compare(_) | In | Cast | Add | Subtract | Multiply | Divide | Modulo | Negate => {
                args.iter().all(|arg| is_never_null(arg, known))
            }
            _ => false,
        },
    }
}

/// Adds the columns that are not NULL wherever `condition` is true.
pub fn add_required(condition: &Expr, known: &mut Columns) {
    match condition {
        Expr::Call { function: Function::And, args, .. } => args.iter().for_each(|arg| add_required(arg, known)),
        Expr::Call { function: Function::Not, args, .. } => match &args[0] {
            Expr::Call { function: Function::IsNull, args, .. } => add_inputs(&args[0], known),
            negated => add_inputs(negated, known),
        },
        _ => add_inputs(condition, known),
    }
}

/// Adds the columns whose NULL would make `value` NULL.
fn add_inputs(value: &Expr, known: &mut Columns) {
    match value {
        Expr::Column(column) => drop(known.insert(*column)),
        Expr::Call { function, args, .. } if expression::is_strict(*function) => {
            args.iter().for_each(|arg| add_inputs(arg, known));
        }
        _ => {}
    }
}
