//! `bit_and`, `bit_or` and `bit_xor` of integers.

use arrow::{
    array::{ArrayRef, Int64Array},
    compute::cast,
};
use model::{Result, Type};

use crate::{accumulator::Accumulator, cells::each_integer};

/// `OPERATOR` is one of `&`, `|` and `^`.
#[derive(Clone, Default)]
pub struct Bitwise<const OPERATOR: char>(Option<i64>);

impl<const OPERATOR: char> Accumulator for Bitwise<OPERATOR> {
    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        each_integer(arg, beside, |b, bits| visit(b, Self(Some(bits))));
    }

    fn merge(&mut self, later: &Self) {
        self.0 = self.0.into_iter().chain(later.0).reduce(|a, b| match OPERATOR {
            '&' => a & b,
            '|' => a | b,
            _ => a ^ b,
        });
    }

    fn finish(accumulators: &[Self], ty: Type) -> Result<ArrayRef> {
        Ok(cast(&Int64Array::from_iter(accumulators.iter().map(|it| it.0)), &ty.arrow())?)
    }
}
