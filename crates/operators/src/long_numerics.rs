//! The accumulators of numerics that each have their own scale.

use std::{mem::replace, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, BinaryBuilder, LargeBinaryBuilder},
    datatypes::Decimal256Type,
};
use expression::{Decimal, Long, LongPowerSums};
use model::{
    Result, Type,
    form::flatten,
    long_numeric::{self, key},
    scaled,
};

use crate::{
    accumulator::{ALLOCATION_BYTES, Accumulator, add_cells},
    cells::nulls_of,
};

/// It has the greatest scale of its terms. They are added in 128 bits, and only what does not fit there goes into `rest`.
#[derive(Clone, Default)]
pub struct LongSum {
    digits: i128,
    scale: u8,
    any: bool,
    rest: Option<Box<Long>>,
}

impl LongSum {
    /// Returns by how much its heap bytes grew.
    #[inline(always)]
    fn add_short(&mut self, (digits, scale): (i128, u8)) -> isize {
        self.any = true;
        if scale <= self.scale
            && let Some(sum) =
                Decimal::new(digits, scale).raised_to(self.scale).and_then(|it| it.checked_add(self.digits))
        {
            self.digits = sum;
            return 0;
        }
        self.make_room_and_add(digits, scale)
    }

    #[cold]
    fn make_room_and_add(&mut self, digits: i128, scale: u8) -> isize {
        let (own, before_bytes) = (Decimal::new(self.digits, self.scale), self.heap_bytes());
        let sum = (scale > own.scale).then(|| own.raised_to(scale)?.checked_add(digits)).flatten();
        if sum.is_none() {
            self.add_long(&own.into());
        }
        (self.digits, self.scale) = (sum.unwrap_or(digits), scale);
        self.heap_bytes() as isize - before_bytes as isize
    }

    /// A short term can make a sum kilobytes longer. None is added once the statement has been stopped, and `finish` then fails.
    fn add_long(&mut self, term: &Long) {
        self.any = true;
        if memory::check().is_ok() {
            self.rest.get_or_insert_default().add(term);
        }
    }

    fn add_flat(&mut self, value: &[u8]) {
        match scaled::read(value) {
            Some(short) => _ = self.add_short(short),
            None => self.add_long(&Long::read(value)),
        }
    }
}

impl Accumulator for LongSum {
    const USES_HEAP: bool = true;

    fn readable(arg: &ArrayRef) -> ArrayRef {
        expression::as_scaled(arg).map_or_else(|| flatten(arg), |scaled| Arc::new(scaled))
    }

    fn each<B>(arg: &ArrayRef, beside: impl Iterator<Item = B>, mut visit: impl FnMut(B, Self)) {
        for (b, value) in beside.zip(arg.as_binary::<i64>()) {
            let mut one = Self::default();
            value.into_iter().for_each(|value| one.add_flat(value));
            visit(b, one);
        }
    }

    fn merge(&mut self, later: &Self) {
        if later.any {
            self.add_short((later.digits, later.scale));
        }
        later.rest.iter().for_each(|term| self.add_long(term));
    }

    fn finish(accumulators: &[Self], _: Type) -> Result<ArrayRef> {
        let (mut sums, mut bytes) = (LargeBinaryBuilder::with_capacity(accumulators.len(), 0), Vec::new());
        for &Self { digits, scale, any, ref rest } in accumulators {
            memory::check()?;
            bytes.clear();
            match rest {
                Some(rest) => Long::new(digits, scale.into()).plus(rest).write(&mut bytes)?,
                None => long_numeric::write_fixed(digits, scale.into(), &mut bytes),
            }
            sums.append_option(any.then_some(&bytes));
        }
        Ok(Arc::new(sums.finish()))
    }

    fn heap_bytes(&self) -> usize {
        self.rest.as_ref().map_or(0, |rest| size_of::<Long>() + rest.heap_bytes() + ALLOCATION_BYTES)
    }

    fn add(accumulators: &mut [Self], groups: &[u32], arg: &ArrayRef) -> isize {
        let Some(terms) = arg.as_primitive_opt::<Decimal256Type>() else {
            return add_cells(accumulators, groups, arg, Self::add_flat);
        };
        let (mut grown_bytes, nulls) = (0, nulls_of(terms));
        if let ([only], None) = (&mut *accumulators, nulls) {
            // Terms of one scale are added up in registers first.
            let (mut sum, mut sum_scale) = (0_i128, terms.values().first().map_or(0, |&term| scaled::parts(term).1));
            for (digits, scale) in terms.values().iter().copied().map(scaled::parts) {
                match sum.checked_add(digits) {
                    Some(more) if (scale == sum_scale) | ((digits == 0) & (scale < sum_scale)) => sum = more,
                    _ => grown_bytes += only.add_short((replace(&mut sum, digits), replace(&mut sum_scale, scale))),
                }
            }
            return grown_bytes + if terms.is_empty() { 0 } else { only.add_short((sum, sum_scale)) };
        }
        for (row, (&group, &term)) in groups.iter().zip(terms.values()).enumerate() {
            if nulls.is_none_or(|nulls| nulls.is_valid(row)) {
                grown_bytes += accumulators[group as usize].add_short(scaled::parts(term));
            }
        }
        grown_bytes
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
