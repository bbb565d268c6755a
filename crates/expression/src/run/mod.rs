//! Evaluation over Arrow batches.
//!
//! An array of one value stands for that value in every row, so a constant is never spread out until the end.

mod arithmetic;
mod cast;
mod common;
mod compare;
mod conditional;
mod forms;
mod kernel;
mod long;
mod narrow;
mod pieces;
mod quotients;
mod scaled;
mod seconds;
mod tried;

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array, new_empty_array, new_null_array},
    compute,
    datatypes::Int64Type,
};
pub use cast::{cast, from_text, to_text, with_padding};
pub use common::CompiledList;
use compare::ValueSet;
pub use compare::{canonical, compare};
pub use kernel::{Call, Fault};
pub use long::{UNFIT_DECIMAL, as_numeric};
use model::{
    Column, Comparison, Error, Expr, Function, OnError, Result, SqlState, Type, Value,
    form::{Form, flatten},
};
pub use scaled::of as as_scaled;
pub use seconds::round_seconds;
pub use tried::{null_where_it_fails, unless_lenient};

use crate::{builtins, facts, is_beyond_limit, values_bytes, within_limit};

/// An expression that is ready to run.
#[derive(Clone)]
pub struct Compiled(Arc<CompiledNode>);

struct CompiledNode {
    step: Step,
    args: Vec<CompiledNode>,
    ty: Type,
    can_fail: bool,
    /// The one column that it reads, if it may also be computed for values which no row has.
    only_column: Option<usize>,
}

enum Step {
    Column(usize),
    Literal(ArrayRef),
    In(ValueSet),
    Call(Function, Vec<Type>, builtins::Regexes),
}

/// Some or all of a batch's rows. A column is narrowed to them only when it is read.
struct Rows<'a> {
    columns: &'a [ArrayRef],
    picks: Option<UInt32Array>,
    count: usize,
    /// The results that wait for the call above them.
    held_bytes: &'a Cell<usize>,
    /// Within `OnError::Keep`: the positions in `columns` of the rows that have failed.
    failed: Option<&'a RefCell<Vec<u32>>>,
}

impl Compiled {
    pub fn new(expr: &Expr, input: &[Column]) -> Result<Self> {
        CompiledNode::new(expr, input).map(|node| Self(Arc::new(node)))
    }

    pub fn evaluate(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let held_bytes = Cell::new(0);
        let rows = Rows::of(batch, &held_bytes);
        spread(self.0.evaluate(&rows)?, rows.count)
    }

    /// As `evaluate`, but the result need not be flat.
    pub fn evaluate_in_any_form(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        spread(self.0.in_any_form(&Rows::of(batch, &Cell::new(0)))?, batch.num_rows())
    }

    /// The rows for which the condition is true. The result has no nulls.
    pub fn select(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        let (rows, half) = (batch.num_rows(), batch.num_rows() / 2);
        match self.select_at_once(batch) {
            Err(error) if rows > 1 && is_beyond_limit(&error) => {
                let (first, second) =
                    (self.select(&batch.slice(0, half))?, self.select(&batch.slice(half, rows - half))?);
                Ok(compute::concat(&[&first, &second])?.as_boolean().clone())
            }
            selected => selected,
        }
    }

    /// As `select`, for a caller that tries fewer rows itself when these are beyond the limit.
    pub fn select_at_once(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        Ok(BooleanArray::new(conditional::select(&self.0, &Rows::of(batch, &Cell::new(0)))?, None))
    }
}

/// The value of an expression that reads no column.
pub fn evaluate_constant(expr: &Expr) -> Result<Value> {
    let array = CompiledNode::new(expr, &[])?.evaluate(&Rows {
        columns: &[],
        picks: None,
        count: 1,
        held_bytes: &Cell::new(0),
        failed: None,
    })?;
    Ok(Value::from_array(&array, 0))
}

impl CompiledNode {
    fn new(expr: &Expr, input: &[Column]) -> Result<Self> {
        memory::check()?;
        let leaf = |step| {
            let only_column = if let Step::Column(at) = step { Some(at) } else { None };
            Ok(Self { step, args: Vec::new(), ty: expr.ty(), can_fail: false, only_column })
        };
        let (function, args, ty) = match expr {
            Expr::Column(column) => {
                let at = input.iter().position(|known| known.id == column.id);
                return leaf(Step::Column(at.ok_or_else(|| Error::internal(format!("{column:?} is not an input")))?));
            }
            Expr::Literal(value, ty) => return leaf(Step::Literal(Value::to_array(*ty, [value]))),
            Expr::Call { function: Function::Later, .. } => return Self::new(&Expr::TRUE, input),
            Expr::Call { function, args, ty } => (*function, args, *ty),
        };
        let (step, operands) = match function {
            Function::In => (Step::In(ValueSet::new(args[0].ty(), &args[1..])?), &args[..1]),
            _ => (Step::Call(function, args.iter().map(Expr::ty).collect(), Default::default()), &args[..]),
        };
        let mut nodes = operands.iter().map(|arg| Self::new(arg, input)).collect::<Result<Vec<_>>>()?;
        if matches!(function, Function::And | Function::Or) {
            // A guard then protects what can fail, in whichever order the planner left the two.
            nodes.sort_by_key(|node| node.can_fail);
        }
        let can_fail = facts::call_needs_guard(function, args, ty)
            || function != Function::Tried(OnError::Keep) && nodes.iter().any(|node| node.can_fail);
        let mut read = nodes.iter().filter(|node| !matches!(node.step, Step::Literal(_))).map(|node| node.only_column);
        let is_harmless = !can_fail && !facts::call_is_volatile(function) && !facts::call_can_swell(function);
        let only_column = read.next().flatten().filter(|&first| is_harmless && read.all(|other| other == Some(first)));
        Ok(Self { step, args: nodes, ty, can_fail, only_column })
    }

    /// A value for each row, or one for all. It is flat.
    fn evaluate(&self, rows: &Rows) -> Result<ArrayRef> {
        let is_copy = matches!(self.step, Step::Column(at) if Form::of(&rows.columns[at]) != Form::Flat);
        self.counted(rows, is_copy, |array| flatten(&array))
    }

    fn in_any_form(&self, rows: &Rows) -> Result<ArrayRef> {
        self.counted(rows, false, |array| array)
    }

    fn counted(&self, rows: &Rows, is_copy: bool, finish: fn(ArrayRef) -> ArrayRef) -> Result<ArrayRef> {
        memory::check()?;
        let before_bytes = rows.held_bytes.get();
        let array = finish(self.compute(rows)?);
        if is_copy || !self.args.is_empty() || rows.picks.is_some() {
            // Nested calls do all of their work as the recursion returns.
            memory::check()?;
            rows.held_bytes.set(before_bytes + values_bytes(&array));
            // Two values of the greatest size can be compared.
            within_limit(rows.held_bytes.get() / 2)?;
        }
        Ok(array)
    }

    fn compute(&self, rows: &Rows) -> Result<ArrayRef> {
        if rows.count == 0 {
            return Ok(new_empty_array(&self.ty.arrow()));
        }
        match (&self.step, &rows.picks) {
            (Step::Column(at), None) => Ok(rows.columns[*at].clone()),
            (Step::Column(at), Some(picks)) => take(&rows.columns[*at], picks),
            (Step::Literal(value), _) => Ok(value.clone()),
            _ if let Some(array) = forms::on_entries(self, rows) => Ok(array),
            (Step::In(set), _) => Ok(Arc::new(set.find(&self.args[0].evaluate(rows)?))),
            (Step::Call(Function::And, ..), _) => conditional::connective(&self.args, false, rows),
            (Step::Call(Function::Or, ..), _) => conditional::connective(&self.args, true, rows),
            (Step::Call(Function::Case, ..), _) => conditional::case(&self.args, rows),
            (Step::Call(Function::Coalesce, ..), _) => conditional::coalesce(&self.args, rows),
            (Step::Call(Function::Tried(on_error), ..), _) => tried::evaluate(&self.args[0], *on_error, rows),
            (Step::Call(function, types, regexes), _) => {
                let has_shortcut = forms::has_shortcut(*function, types);
                let evaluate = if has_shortcut { Self::in_any_form } else { Self::evaluate };
                let args = self.args.iter().map(|arg| evaluate(arg, rows)).collect::<Result<Vec<_>>>()?;
                let constant = args.iter().all(|arg| arg.len() == 1) && !facts::call_is_volatile(*function);
                let call =
                    Call { args: &args, types, ty: self.ty, rows: if constant { 1 } else { rows.count }, regexes };
                let flat = |call: &Call| match facts::is_strict(*function) {
                    true => tried::noting_failures(rows, call.args, || apply(*function, call)),
                    false => apply(*function, call),
                };
                if facts::is_strict(*function) && args.iter().any(|arg| arg.logical_null_count() == arg.len()) {
                    Ok(new_null_array(&call.ty.arrow(), 1))
                } else if !has_shortcut {
                    flat(&call)
                } else if let Some(array) = forms::apply(*function, &call) {
                    Ok(array)
                } else {
                    flat(&Call { args: &args.iter().map(flatten).collect::<Vec<_>>(), ..call })
                }
            }
        }
    }
}

/// Runs a function that needs all of its arguments, which are flat.
fn apply(function: Function, call: &Call) -> Result<ArrayRef> {
    let args = call.args;
    match function {
        Function::Not => Ok(Arc::new(compute::not(args[0].as_boolean())?)),
        Function::IsNull => Ok(Arc::new(compute::is_null(&args[0])?)),
        Function::Compare(comparison) => Ok(Arc::new(compare::compare(comparison, &args[0], &args[1])?)),
        Function::Cast => cast::cast(&args[0], call.types[0], call.ty),
        Function::Add | Function::Subtract | Function::Multiply | Function::Divide | Function::Modulo => {
            arithmetic::binary(function, call)
        }
        Function::Negate => arithmetic::negate(call),
        Function::OnlyRow if args[1].as_primitive::<Int64Type>().iter().flatten().any(|count| count > 1) => {
            let message = "more than one row returned by a subquery used as an expression";
            Err(Error::new(SqlState::CARDINALITY_VIOLATION, message))
        }
        Function::OnlyRow | Function::Later => Ok(args[0].clone()),
        Function::Builtin(id) => (builtins::get(id).kernel)(call),
        Function::And | Function::Or | Function::In | Function::Case | Function::Coalesce | Function::Tried(_) => {
            Err(Error::internal(format!("{function:?} chooses which arguments to evaluate")))
        }
    }
}

impl<'a> Rows<'a> {
    fn of(batch: &'a RecordBatch, held_bytes: &'a Cell<usize>) -> Self {
        Self { columns: batch.columns(), picks: None, count: batch.num_rows(), held_bytes, failed: None }
    }
}

/// Compares two arrays of type `ty` and of any form. Either may be a constant that is not NULL.
pub fn compare_in_any_form(comparison: Comparison, args: [ArrayRef; 2], ty: Type) -> Result<BooleanArray> {
    let rows = args[0].len().max(args[1].len());
    let call = Call { args: &args, types: &[ty; 2], ty: Type::Boolean, rows, regexes: &Default::default() };
    let is_small = ty.is_numeric() && args.iter().all(|arg| !arg.is_empty());
    match is_small.then(|| forms::apply(Function::Compare(comparison), &call)).flatten() {
        Some(answers) => Ok(answers.as_boolean().clone()),
        None => compare(comparison, &flatten(&args[0]), &flatten(&args[1])),
    }
}

/// `model::take`, unless the statement has been stopped.
pub fn take(array: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    memory::check()?;
    model::take(array, rows)
}

/// Repeats a constant for each row.
pub fn spread(array: ArrayRef, rows: usize) -> Result<ArrayRef> {
    if array.len() == rows {
        return Ok(array);
    }
    within_limit(values_bytes(&array) * rows)?;
    take(&array, &UInt32Array::from(vec![0; rows]))
}
