//! Loops over fixed-width values.
//!
//! They compute every slot, NULL or not, without leaving the loop, and look for the row at fault only if there was
//! one. So an operation must not panic on the arbitrary bits beneath a NULL.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, PrimitiveArray},
    buffer::NullBuffer,
};
use model::{Error, Result, SqlState, Type};

use crate::{builtins::Regexes, decimal, values_bytes};

/// Most functions read this much in some tens of milliseconds. Slower ones have checks of their own.
const BYTES_PER_CHECK: usize = 2 << 20;

/// One use of a function on a batch.
pub struct Call<'a> {
    /// Each has `rows` values, or one for all rows.
    pub args: &'a [ArrayRef],
    pub types: &'a [Type],
    pub ty: Type,
    pub rows: usize,
    pub regexes: &'a Regexes,
}

impl Call<'_> {
    /// Whether there is so much to read that every row needs a `memory::check`. A constant is read for each row.
    pub fn has_long_values(&self) -> bool {
        let read_bytes = |arg: &ArrayRef| values_bytes(arg) * if arg.len() == 1 { self.rows } else { 1 };
        self.args.iter().map(read_bytes).sum::<usize>() > BYTES_PER_CHECK
    }
}

/// An arithmetic error, small enough to pass through an inner loop.
#[derive(Clone, Copy)]
pub enum Fault {
    Overflow,
    Underflow,
    DivisionByZero,
}

impl Fault {
    pub fn error(self, ty: Type) -> Error {
        let out_of_range = |message: &str| Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message);
        match (self, ty) {
            (Self::DivisionByZero, _) => Error::new(SqlState::DIVISION_BY_ZERO, "division by zero"),
            (Self::Underflow, _) => out_of_range("value out of range: underflow"),
            (Self::Overflow, Type::Real | Type::Double) => out_of_range("value out of range: overflow"),
            (Self::Overflow, Type::Numeric(_)) => decimal::overflow(),
            (Self::Overflow, _) => out_of_range(&format!("{ty} out of range")),
        }
    }
}

#[inline]
pub fn map<I: ArrowPrimitiveType, O: ArrowPrimitiveType>(
    array: &ArrayRef,
    ty: Type,
    operation: impl Fn(I::Native) -> Result<O::Native, Fault>,
) -> Result<ArrayRef> {
    let input = array.as_primitive::<I>().values();
    let mut failed = false;
    let values = input.iter().map(|&value| noting(operation(value), &mut failed)).collect();
    finish::<O>(values, array.nulls().cloned(), ty, failed, |row| operation(input[row]).err())
}

/// A constant argument is not NULL.
#[inline]
pub fn zip<T: ArrowPrimitiveType>(
    call: &Call,
    operation: impl Fn(T::Native, T::Native) -> Result<T::Native, Fault>,
) -> Result<ArrayRef> {
    let (left, right) = (&call.args[0], &call.args[1]);
    match (&left.as_primitive::<T>().values()[..], &right.as_primitive::<T>().values()[..]) {
        (_, &[b]) => map::<T, T>(left, call.ty, |a| operation(a, b)),
        (&[a], _) => map::<T, T>(right, call.ty, |b| operation(a, b)),
        (a, b) => {
            let mut failed = false;
            let values = a.iter().zip(b).map(|(&a, &b)| noting(operation(a, b), &mut failed)).collect();
            let nulls = NullBuffer::union(left.nulls(), right.nulls());
            finish::<T>(values, nulls, call.ty, failed, |row| operation(a[row], b[row]).err())
        }
    }
}

#[inline]
fn noting<T: Default>(result: Result<T, Fault>, failed: &mut bool) -> T {
    *failed |= result.is_err();
    result.unwrap_or_default()
}

fn finish<T: ArrowPrimitiveType>(
    values: Vec<T::Native>,
    nulls: Option<NullBuffer>,
    ty: Type,
    failed: bool,
    fault_at: impl Fn(usize) -> Option<Fault>,
) -> Result<ArrayRef> {
    let array = PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(ty.arrow());
    if failed && let Some(fault) = (0..array.len()).filter(|&row| array.is_valid(row)).find_map(&fault_at) {
        super::unless_lenient(fault.error(ty))?;
        let sound = NullBuffer::from_iter((0..array.len()).map(|row| array.is_valid(row) && fault_at(row).is_none()));
        return Ok(Arc::new(PrimitiveArray::<T>::new(array.values().clone(), Some(sound)).with_data_type(ty.arrow())));
    }
    Ok(Arc::new(array))
}
