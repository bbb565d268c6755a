//! How much text an expression may make at once. It is what keeps `repeat` and its kin from exhausting a node.
//!
//! An operator that hits the limit tries again with fewer rows, so only a single value or row can be too large.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::{
    array::{Array, ArrayRef, AsArray},
    datatypes::DataType,
};
use model::{Error, Result, SqlState, Value};

/// A sort merges dozens of runs, and holds a row of each.
pub const VALUES_PER_BUDGET: usize = 64;

/// However large the budget. A value must fit into a frame and a page, with room to spare.
const MOST_VALUE_BYTES: usize = 64 << 20;

/// A static, because it comes out of the budget, which is the process's too.
static VALUE_BYTES: AtomicUsize = AtomicUsize::new(MOST_VALUE_BYTES);

pub fn set_value_limit(bytes: usize) {
    VALUE_BYTES.store(bytes.min(MOST_VALUE_BYTES), Relaxed);
}

pub fn value_limit_bytes() -> usize {
    VALUE_BYTES.load(Relaxed)
}

pub fn within_limit(bytes: usize) -> Result<()> {
    if bytes <= value_limit_bytes() {
        return Ok(());
    }
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "requested length too large")
        .with_detail(format!("With this node's memory, a value or a row may take {} bytes.", value_limit_bytes()))
        .with_hint("Work on smaller values, or give the nodes more memory."))
}

/// Of rows that are to be stored. Only values of varying length count, so that a row stays within the limit when its table
/// gains columns. COPY takes every row that passes.
pub fn check_row_lengths(columns: &[ArrayRef]) -> Result<()> {
    let limit_bytes = value_limit_bytes();
    if columns.iter().map(|array| values_bytes(array)).sum::<usize>() <= limit_bytes {
        return Ok(());
    }
    let mut lengths = vec![0; columns[0].len()];
    for array in columns {
        let length: &dyn Fn(usize) -> usize = match array.data_type() {
            DataType::Utf8 => &|row| array.as_string::<i32>().value(row).len(),
            DataType::Binary => &|row| array.as_binary::<i32>().value(row).len(),
            DataType::LargeBinary => &|row| array.as_binary::<i64>().value(row).len(),
            _ => continue,
        };
        (0..array.len()).filter(|&row| array.is_valid(row)).for_each(|row| lengths[row] += length(row));
    }
    let Some(bytes) = lengths.into_iter().find(|&bytes| bytes > limit_bytes) else { return Ok(()) };
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("a row is longer than {limit_bytes} bytes"))
        .with_detail(format!("Its values of varying length take {bytes} bytes."))
        .with_hint("Store smaller values, or give the nodes more memory."))
}

/// Whether fewer rows at a time might succeed.
pub fn is_beyond_limit(error: &Error) -> bool {
    error.state == SqlState::PROGRAM_LIMIT_EXCEEDED
}

pub fn text_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) | Value::LongNumeric(bytes) => bytes.len(),
        _ => 0,
    }
}

/// The size of the values alone.
pub fn values_bytes(array: &dyn Array) -> usize {
    model::form::varying_bytes(array) + array.data_type().primitive_width().unwrap_or(0) * array.len()
}
