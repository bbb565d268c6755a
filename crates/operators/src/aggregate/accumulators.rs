//! One call's accumulator for every group, whatever its type.

use std::ops::Range;

use arrow::array::ArrayRef;
use model::{Aggregate, Result, Type};

use super::{Call, narrow_sums::NarrowSums, packed_extremes::PackedExtremes};
use crate::{
    accumulator::{self, Accumulator, WithAccumulator},
    few_groups::FewGroups,
};

pub trait Accumulators: Send + Sync {
    fn group_bytes(&self) -> usize;
    fn uses_heap(&self) -> bool;
    fn heap_bytes(&self, group: usize) -> usize;
    fn held_bytes(&self) -> usize;
    fn grow(&mut self, capacity: usize);
    fn resize(&mut self, group_count: usize);
    /// Each of the groups that are new has a row.
    fn add(&mut self, group_count: usize, groups: &[u32], few: Option<&FewGroups>, arg: &ArrayRef);
    /// In any form.
    fn finish(&self, groups: Range<usize>, ty: Type) -> Result<ArrayRef>;
}

pub fn new_accumulators(call: &Call) -> Box<dyn Accumulators> {
    struct Maker;
    impl WithAccumulator for Maker {
        type Made = Box<dyn Accumulators>;

        fn with<A: Accumulator>(self) -> Self::Made {
            Box::new(AccumulatorList::<A> { accumulators: Vec::new(), heap_bytes: 0 })
        }
    }
    if let Some(packed) = PackedExtremes::of(call.function, call.ty) {
        return Box::new(packed);
    }
    let general = accumulator::choose(call.function, call.ty, Maker);
    if call.function == Aggregate::Sum { NarrowSums::or(general, call.ty) } else { general }
}

struct AccumulatorList<A> {
    accumulators: Vec<A>,
    heap_bytes: usize,
}

impl<A: Accumulator> Accumulators for AccumulatorList<A> {
    fn group_bytes(&self) -> usize {
        size_of::<A>()
    }

    fn uses_heap(&self) -> bool {
        A::USES_HEAP
    }

    fn heap_bytes(&self, group: usize) -> usize {
        self.accumulators[group].heap_bytes()
    }

    fn held_bytes(&self) -> usize {
        self.accumulators.capacity() * size_of::<A>() + self.heap_bytes
    }

    fn grow(&mut self, capacity: usize) {
        self.accumulators.reserve_exact(capacity - self.accumulators.len());
    }

    fn resize(&mut self, group_count: usize) {
        self.accumulators.resize_with(group_count, A::default);
    }

    fn add(&mut self, group_count: usize, groups: &[u32], few: Option<&FewGroups>, arg: &ArrayRef) {
        self.resize(group_count);
        let arg = &A::readable(arg);
        if few.is_some_and(|few| A::add_to_few(&mut self.accumulators[few.range()], few, arg)) {
            return;
        }
        self.heap_bytes = self.heap_bytes.saturating_add_signed(A::add(&mut self.accumulators, groups, arg));
    }

    fn finish(&self, groups: Range<usize>, ty: Type) -> Result<ArrayRef> {
        A::finish(&self.accumulators[groups], ty)
    }
}
