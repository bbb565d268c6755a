//! The accumulator of `corr` and its family.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray};
use expression::CoMoments;
use model::{Result, Type};

use crate::accumulator::{Accumulator, out_of_range};

impl Accumulator for CoMoments {
    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        beside.zip(arg.as_binary::<i32>()).for_each(|(b, it)| visit(b, Self::from_bytes(it.unwrap_or_default())));
    }

    #[inline(always)]
    fn merge(&mut self, later: &Self) {
        self.add(later);
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        if accumulators.iter().any(Self::has_overflowed) {
            return Err(out_of_range("value out of range: overflow"));
        }
        Ok(Arc::new(accumulators.iter().map(|it| it.to_bytes()).collect::<BinaryArray>()))
    }
}
