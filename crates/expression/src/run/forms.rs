//! The shortcuts that an expression takes on arrays that are not flat. None of them ever raises an error: where one gives
//! up, the flat loops run instead.

use std::{cell::Cell, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, UInt32Array, new_null_array},
    compute,
};
use model::{
    Function, Type,
    form::{self, Form, flatten},
};

use super::{Call, CompiledNode, Rows, compare::compare, narrow, scaled, take};
use crate::{builtins, decimal};

/// An expression runs on a dictionary's entries if there are at least this many rows for each.
const LEAST_ROWS_PER_ENTRY: usize = 2;

/// Whether `apply` may have a loop for it. Such a call has at most two arguments.
pub fn has_shortcut(function: Function, types: &[Type]) -> bool {
    use Function::*;
    match function {
        IsNull => true,
        Add | Subtract | Multiply | Divide | Modulo | Negate | Compare(_) => types[0].is_numeric(),
        Cast => types[0] == Type::LongNumeric || decimal::shape(types[0]).is_some(),
        Builtin(id) => {
            types.first() == Some(&Type::LongNumeric) && matches!(builtins::get(id).name(), "round" | "trunc")
        }
        _ => false,
    }
}

/// The arguments may have any form, and so may the result. No argument of a strict function is all NULL.
pub fn apply(function: Function, call: &Call) -> Option<ArrayRef> {
    use Function::*;
    let (first, from) = (&call.args[0], call.types[0]);
    match (function, from, call.ty) {
        (IsNull, ..) => Some(Arc::new(compute::is_null(first).ok()?)),
        (Add | Subtract | Multiply | Divide | Modulo, _, Type::LongNumeric) => scaled::arithmetic(function, call),
        (Add | Subtract | Multiply, ..) => narrow::arithmetic(function, call),
        (Negate, Type::LongNumeric, _) => scaled::negate(first),
        // Flat values compare as their bytes do, which is faster than reading them.
        (Compare(_), ..) if call.args.iter().all(|arg| Form::of(arg) == Form::Flat) => None,
        (Compare(comparison), Type::LongNumeric, _) => scaled::compare(comparison, call),
        (Compare(comparison), ..) => {
            let [left, right] = narrow::operands(call)?.map(|side| Arc::new(side) as ArrayRef);
            Some(Arc::new(compare(comparison, &left, &right).ok()?))
        }
        (Cast, Type::LongNumeric, Type::Numeric(to)) => scaled::to_fixed(first, to),
        (Cast, _, Type::Numeric(to)) => narrow::cast(first, from, to),
        (Cast, Type::Numeric(_), Type::LongNumeric) => Some(Arc::new(scaled::of(first)?)),
        (Cast, _, Type::LongNumeric) => Some(Arc::new(scaled::of(&narrow::cast(first, from, decimal::shape(from)?)?)?)),
        (Builtin(id), ..) => scaled::cut(call, builtins::get(id).name() == "round"),
        _ => None,
    }
}

/// Computes an expression of one column once for each entry of that column's dictionary, if that saves work.
///
/// An entry may be one that no row has. So this is only for what cannot fail, and even a limit that it hits is no error.
pub fn on_entries(node: &CompiledNode, rows: &Rows) -> Option<ArrayRef> {
    let at = node.only_column?;
    let (codes, entries) = form::as_dictionary(&rows.columns[at])?;
    if (entries.len() + 1) * LEAST_ROWS_PER_ENTRY > rows.count {
        return None;
    }
    let (mut codes, mut entries) = (codes.clone(), flatten(entries));
    if let Some(picks) = &rows.picks {
        codes = model::take_primitive(&codes, picks);
    }
    if let Some(nulls) = codes.nulls().filter(|nulls| nulls.null_count() > 0) {
        let mut all = codes.values().to_vec();
        form::positions(&!nulls.inner()).into_iter().for_each(|row| all[row as usize] = entries.len() as u32);
        entries = compute::concat(&[&entries, &new_null_array(entries.data_type(), 1)]).ok()?;
        codes = UInt32Array::from(all);
    }
    let (count, held_bytes) = (entries.len(), &Cell::new(rows.held_bytes.get()));
    let results =
        node.evaluate(&Rows { columns: &vec![entries; at + 1], picks: None, count, held_bytes, failed: None }).ok()?;
    match results.len() {
        1 => Some(results),
        _ if node.ty.physical().varies_in_length() => {
            form::are_even(&results).then(|| form::dictionary(codes, results))
        }
        _ => take(&results, &codes).ok(),
    }
}

/// The same arrays in one form, which is no dictionary. All are of type `ty`.
pub fn alike(arrays: Vec<ArrayRef>, ty: Type) -> Vec<ArrayRef> {
    let all = |change: fn(&ArrayRef) -> Option<ArrayRef>| arrays.iter().map(change).collect::<Option<Vec<_>>>();
    let has = |form| arrays.iter().any(|array| Form::of(array) == form);
    let small = match ty {
        Type::LongNumeric if has(Form::Scaled) => all(|array| Some(Arc::new(scaled::of(array)?))),
        Type::Numeric(_) if has(Form::Narrow) => all(|array| Some(Arc::new(form::narrowed(array)?))),
        _ => None,
    };
    small.unwrap_or_else(|| arrays.iter().map(flatten).collect())
}
