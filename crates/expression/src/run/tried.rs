//! Expressions that the planner tries on rows that the query might have dropped first: see `model::OnError`.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use arrow::{
    array::{Array, ArrayRef, BooleanArray, BooleanBufferBuilder, new_null_array},
    buffer::{BooleanBuffer, NullBuffer},
};
use model::{Column, Error, Expr, OnError, Result, SqlState};

use super::{CompiledNode, Rows, conditional};
use crate::is_beyond_limit;

#[derive(Clone, Copy, PartialEq)]
enum Leniency {
    Off,
    On,
    Used,
}

thread_local! {
    /// It is read only when a row fails, so no loop pays for it, and no kernel has to hand it down.
    static LENIENCY: Cell<Leniency> = const { Cell::new(Leniency::Off) };
}

pub fn evaluate(node: &CompiledNode, on_error: OnError, rows: &Rows) -> Result<ArrayRef> {
    match on_error {
        OnError::Raise => node.compute(rows),
        // A caller tries fewer rows when these are beyond the limit together.
        OnError::Restart => node.compute(rows).map_err(|error| match is_of_a_row(&error) {
            true if rows.count == 1 || !is_beyond_limit(&error) => {
                Error::new(SqlState::FAILED_EARLY, "a condition has failed before its turn")
            }
            _ => error,
        }),
        OnError::Keep => Ok(Arc::new(BooleanArray::new(holds_or_fails(node, rows)?, None))),
    }
}

/// The common kernels go on after a row that fails. Around the failures of any other, the rows are taken in runs that
/// shrink to one and grow again, so the work stays linear in the rows.
fn holds_or_fails(condition: &CompiledNode, rows: &Rows) -> Result<BooleanBuffer> {
    let position = |row: usize| rows.picks.as_ref().map_or(row as u32, |picks| picks.value(row));
    let (failed, held_bytes) = (RefCell::default(), rows.held_bytes.get());
    let (mut kept, mut run) = (BooleanBufferBuilder::new(rows.count), rows.count);
    while kept.len() < rows.count {
        let (first, count) = (kept.len(), run.min(rows.count - kept.len()));
        let picks =
            if count == rows.count { rows.picks.clone() } else { Some((first..first + count).map(position).collect()) };
        match conditional::select(condition, &Rows { picks, count, failed: Some(&failed), ..*rows }) {
            Ok(holds) => {
                kept.append_buffer(&holds);
                run = 2 * count;
            }
            Err(error) if !is_of_a_row(&error) => return Err(error),
            Err(_) if count == 1 => kept.append(true),
            Err(_) => run = count.div_ceil(4),
        }
        rows.held_bytes.set(held_bytes);
    }
    let failed: Vec<u32> = failed.into_inner();
    let mut has_failed = vec![false; failed.iter().max().map_or(0, |&last| last as usize + 1)];
    failed.into_iter().for_each(|at| has_failed[at as usize] = true);
    let holds = kept.finish();
    Ok(match has_failed.is_empty() {
        true => holds,
        false => {
            &holds
                | &BooleanBuffer::collect_bool(rows.count, |row| has_failed.get(position(row) as usize) == Some(&true))
        }
    })
}

/// A cast of `column`, for each of `values`. The rows are taken in runs as in `holds_or_fails`.
pub fn null_where_it_fails(cast: &Expr, column: Column, values: &ArrayRef) -> Result<ArrayRef> {
    let (node, failed, held_bytes) = (CompiledNode::new(cast, &[column])?, RefCell::default(), Cell::new(0));
    // The leniency of a caller, or its own, would blank single elements of an array.
    let (outer, failed) = (LENIENCY.replace(Leniency::Off), (!cast.ty().is_array()).then_some(&failed));
    let (mut parts, mut done, mut run) = (Vec::new(), 0, values.len());
    while done < values.len() {
        let count = run.min(values.len() - done);
        held_bytes.set(0);
        let rows = Rows { columns: &[values.slice(done, count)], picks: None, count, held_bytes: &held_bytes, failed };
        parts.push(match node.evaluate(&rows) {
            Ok(part) => super::spread(part, count)?,
            Err(error) if !is_of_a_row(&error) || is_beyond_limit(&error) => return Err(error),
            Err(_) if count == 1 => new_null_array(&cast.ty().arrow(), 1),
            Err(_) => {
                run = count.div_ceil(4);
                continue;
            }
        });
        (done, run) = (done + count, 2 * count);
    }
    LENIENCY.set(outer);
    Ok(arrow::compute::concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
}

/// Runs the kernel of a strict function. Within `OnError::Keep` it may give NULL for a row that fails, which is then noted.
pub fn noting_failures(rows: &Rows, args: &[ArrayRef], kernel: impl FnOnce() -> Result<ArrayRef>) -> Result<ArrayRef> {
    struct Restore;
    impl Drop for Restore {
        fn drop(&mut self) {
            LENIENCY.set(Leniency::Off);
        }
    }
    let Some(failed) = rows.failed else { return kernel() };
    let _restore = Restore;
    LENIENCY.set(Leniency::On);
    let result = kernel()?;
    if LENIENCY.get() == Leniency::Used {
        let (results, args) = (result.logical_nulls(), Vec::from_iter(args.iter().map(|arg| arg.logical_nulls())));
        let is_null = |nulls: &Option<NullBuffer>, row| {
            nulls.as_ref().is_some_and(|it| it.is_null(if it.len() == 1 { 0 } else { row }))
        };
        let failures =
            (0..rows.count).filter(|&row| is_null(&results, row) && !args.iter().any(|arg| is_null(arg, row)));
        failed
            .borrow_mut()
            .extend(failures.map(|row| rows.picks.as_ref().map_or(row as u32, |picks| picks.value(row))));
    }
    Ok(result)
}

/// For a kernel in which a row has failed. If this gives no error, the kernel gives NULL for that row, and goes on.
#[cold]
pub fn unless_lenient(error: Error) -> Result<()> {
    if LENIENCY.get() == Leniency::Off || !is_of_a_row(&error) || is_beyond_limit(&error) {
        return Err(error);
    }
    LENIENCY.set(Leniency::Used);
    Ok(())
}

/// Whether some row's values are at fault, and neither the node nor a stop of the statement.
fn is_of_a_row(error: &Error) -> bool {
    !matches!(&error.state.as_str()[..2], "08" | "53" | "57" | "58" | "XX")
}

#[cfg(test)]
mod tests {
    use arrow::array::{RecordBatch, StringArray};
    use model::{ColumnId, Comparison, Function, Type, Value};

    use super::*;
    use crate::Compiled;

    /// Some of these fail in kernels that go on, and some in kernels that stop.
    #[test]
    fn a_row_is_kept_exactly_if_it_passes_or_fails_alone() {
        let column = Column { id: ColumnId(0), ty: Type::Text };
        let texts = (0..500)
            .map(|n| [Some("0"), Some("x"), None, Some("7"), Some("-3"), Some("99999"), Some("2")][n * n / 9 % 7]);
        let batch =
            RecordBatch::try_from_iter([("text", Arc::new(StringArray::from_iter(texts)) as ArrayRef)]).unwrap();
        let cast = |value: Expr, ty| Expr::call(Function::Cast, [value], ty);
        let int = |value| Expr::Literal(Value::Int(value), Type::Integer);
        let (text, environment) = (Expr::from(column), Default::default());
        let (number, long) = (cast(text.clone(), Type::Integer), cast(text.clone(), Type::LongNumeric));
        let is_x = text.compare(Comparison::Equal, Expr::Literal(Value::Text("x".into()), Type::Text));
        let values = [
            cast(cast(number.clone(), Type::SmallInt), Type::Integer),
            Expr::call(Function::Divide, [int(9), number.clone()], Type::Integer),
            Expr::call(
                Function::Case,
                [is_x, int(1), Expr::call(Function::Modulo, [int(9), number.clone()], Type::Integer)],
                Type::Integer,
            ),
            Expr::call(Function::Coalesce, [number.clone(), int(0)], Type::Integer),
            cast(crate::call("sqrt", vec![number], &environment).unwrap(), Type::Integer),
            cast(Expr::call(Function::Divide, [long.clone(), long], Type::LongNumeric), Type::Integer),
            Expr::call(Function::Divide, [int(1), int(0)], Type::Integer),
        ];
        for value in values {
            let condition = value.compare(Comparison::Greater, int(1));
            let tried = |on_error| {
                Compiled::new(&Expr::call(Function::Tried(on_error), [condition.clone()], Type::Boolean), &[column])
                    .unwrap()
            };
            let (plain, kept) = (tried(OnError::Raise), tried(OnError::Keep).select(&batch).unwrap());
            let alone =
                (0..batch.num_rows()).map(|row| plain.select(&batch.slice(row, 1)).map_or(true, |it| it.value(0)));
            assert!(alone.eq(kept.values()), "{condition:?}");
            assert_eq!(tried(OnError::Restart).select(&batch).unwrap_err().state, SqlState::FAILED_EARLY);
        }
    }
}
