//! The accumulators of numerics that each have their own scale.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryBuilder, LargeBinaryBuilder};
use expression::{Long, LongPowerSums};
use model::{Result, Type, long_numeric::key};

use crate::accumulator::{ALLOCATION_BYTES, Accumulator, add_cells};

/// It has the greatest scale of its terms.
#[derive(Clone, Default)]
pub struct LongSum(Option<Long>);

impl LongSum {
    /// A short term can make a sum kilobytes longer. None is added once the statement has been stopped, and `finish` then fails.
    fn add_term(&mut self, term: &Long) {
        if memory::check().is_ok() {
            self.0.get_or_insert_default().add(term);
        }
    }
}

impl Accumulator for LongSum {
    const USES_HEAP: bool = true;

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        beside.zip(arg.as_binary::<i64>()).for_each(|(b, value)| visit(b, Self(value.map(Long::read))));
    }

    fn merge(&mut self, later: &Self) {
        later.0.iter().for_each(|term| self.add_term(term));
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        let (mut sums, mut bytes) = (LargeBinaryBuilder::with_capacity(accumulators.len(), 0), Vec::new());
        for Self(sum) in accumulators {
            memory::check()?;
            bytes.clear();
            sums.append_option(sum.as_ref().map(|sum| sum.write(&mut bytes)).transpose()?.map(|()| &bytes));
        }
        Ok(Arc::new(sums.finish()))
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |sum| sum.heap_bytes() + ALLOCATION_BYTES)
    }

    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        add_cells(accumulators, groups, arg, |sum, value| sum.add_term(&Long::read(value)))
    }
}

/// The least or the greatest value. Of equal ones it keeps the last, as PostgreSQL does.
#[derive(Clone, Default)]
pub struct LongExtreme<const GREATEST: bool>(Option<Arc<[u8]>>);

impl<const GREATEST: bool> LongExtreme<GREATEST> {
    fn gives_way_to(&self, value: &[u8]) -> bool {
        let is_no_better = |best| if GREATEST { key(best) <= key(value) } else { key(best) >= key(value) };
        self.0.as_deref().is_none_or(|best| best != value && is_no_better(best))
    }
}

impl<const GREATEST: bool> Accumulator for LongExtreme<GREATEST> {
    const USES_HEAP: bool = true;

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        beside.zip(arg.as_binary::<i64>()).for_each(|(b, value)| visit(b, Self(value.map(Arc::from))));
    }

    fn merge(&mut self, later: &Self) {
        if later.0.as_deref().is_some_and(|value| self.gives_way_to(value)) {
            self.clone_from(later);
        }
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        let mut values = LargeBinaryBuilder::with_capacity(accumulators.len(), 0);
        for Self(value) in accumulators {
            memory::check()?;
            values.append_option(value.as_deref());
        }
        Ok(Arc::new(values.finish()))
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |value| value.len() + ALLOCATION_BYTES)
    }

    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        add_cells(accumulators, groups, arg, |extreme, value| {
            if extreme.gives_way_to(value) {
                extreme.0 = Some(value.into());
            }
        })
    }
}

/// Its argument is either the numerics or its own partial results.
impl Accumulator for LongPowerSums {
    const USES_HEAP: bool = true;

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        let visit = |(b, sums): (B, Option<Self>)| visit(b, sums.unwrap_or_default());
        match arg.as_binary_opt::<i32>() {
            Some(states) => beside.zip(states.iter().map(|it| it.map(Self::from_bytes))).for_each(visit),
            None => beside.zip(arg.as_binary::<i64>().iter().map(|it| it.map(Self::of))).for_each(visit),
        }
    }

    /// It stops as `LongSum` does.
    fn merge(&mut self, later: &Self) {
        if memory::check().is_ok() {
            self.add(later);
        }
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        let mut states = BinaryBuilder::with_capacity(accumulators.len(), 0);
        for sums in accumulators {
            memory::check()?;
            states.append_option(sums.to_bytes());
        }
        Ok(Arc::new(states.finish()))
    }

    fn heap_bytes(&self) -> usize {
        self.digits_bytes() + 2 * ALLOCATION_BYTES * usize::from(!self.is_empty())
    }

    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        let read = if arg.as_binary_opt::<i32>().is_some() { Self::from_bytes } else { Self::of };
        add_cells(accumulators, groups, arg, |sums, bytes| sums.merge(&read(bytes)))
    }
}
