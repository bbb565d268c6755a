//! The exact sums of all groups, in 64 bits each for as long as none of them can overflow.
//!
//! That is known from one bound for the whole table, so adding a row needs no check, and touches a third of the memory.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, Decimal64Array, Int64Array},
    buffer::{NullBuffer, ScalarBuffer},
    datatypes::{DataType, Int64Type},
};
use model::{BATCH_ROWS, Physical, Result, Type, form};

use super::accumulators::Accumulators;
use crate::{
    accumulator::prefetch_ahead,
    cells::{map_integers, nulls_of},
    few_groups::FewGroups,
};

/// A type with more digits holds every number of 64 bits.
const MOST_DIGITS: u8 = 18;

/// The sums of so many groups stay in the processor's cache.
const MOST_CACHED_GROUPS: usize = 1 << 15;

pub struct NarrowSums {
    sums: Vec<i64>,
    /// Whether each group has had a term. None while all have.
    has_terms: Option<Vec<bool>>,
    /// No sum is further from zero. None once they have all moved to `wide`.
    bound: Option<i64>,
    wide: Box<dyn Accumulators>,
    capacity: usize,
}

impl NarrowSums {
    /// `wide` is what sums of this type need in general.
    pub fn or(wide: Box<dyn Accumulators>, ty: Type) -> Box<dyn Accumulators> {
        let suits = match ty.physical() {
            Physical::Decimal(numeric) => numeric.precision > MOST_DIGITS,
            other => other == Physical::Int64,
        };
        if suits {
            Box::new(Self { sums: Vec::new(), has_terms: None, bound: Some(0), wide, capacity: 0 })
        } else {
            wide
        }
    }

    /// Adds nothing if a sum might overflow.
    fn try_add(&mut self, count: usize, groups: &[u32], few: Option<&FewGroups>, arg: &ArrayRef) -> Option<()> {
        let bound = self.bound?;
        if let Some((few, totals)) = few.and_then(|few| Some((few, few.sums(arg)?))) {
            self.bound = Some(bound.checked_add(size_bound(&totals)?)?);
            self.add_groups(count, nulls_of(arg).is_none());
            vectors::update(&mut self.sums[few.range()], &totals, i64::wrapping_add);
            if let Some(has_terms) = &mut self.has_terms {
                has_terms[few.range()]
                    .iter_mut()
                    .zip(few.counts(arg))
                    .for_each(|(has_terms, terms)| *has_terms |= terms > 0);
            }
            return Some(());
        }
        let terms = terms_of(arg)?;
        self.bound = Some(bound.checked_add(size_bound(&terms)?.checked_mul(terms.len() as i64)?)?);
        self.add_groups(count, nulls_of(arg).is_none());
        let (sums, rows) = (&mut self.sums[..], groups.iter().zip(&terms));
        match count <= MOST_CACHED_GROUPS {
            true => rows.for_each(|(&group, term)| sums[group as usize] += term),
            false => rows.enumerate().for_each(|(row, (&group, term))| {
                prefetch_ahead(sums, groups, row);
                sums[group as usize] += term;
            }),
        }
        if let Some(has_terms) = &mut self.has_terms {
            let valid = nulls_of(arg).map(|nulls| vectors::gather(groups, &form::positions(nulls.inner())));
            valid.as_deref().unwrap_or(groups).iter().for_each(|&group| has_terms[group as usize] = true);
        }
        Some(())
    }

    fn add_groups(&mut self, count: usize, all_get_terms: bool) {
        if !all_get_terms {
            self.has_terms.get_or_insert_with(|| vec![true; self.sums.len()]);
        }
        self.has_terms.iter_mut().for_each(|has_terms| has_terms.resize(count, false));
        self.sums.resize(count, 0);
    }

    fn widen(&mut self) {
        self.wide.grow(self.capacity.max(self.sums.len()));
        for start in (0..self.sums.len()).step_by(BATCH_ROWS) {
            let end = self.sums.len().min(start + BATCH_ROWS);
            let sums = Arc::new(self.array(start..end)) as ArrayRef;
            self.wide.add(end, &Vec::from_iter(start as u32..end as u32), None, &sums);
        }
        (self.sums, self.has_terms, self.bound) = (Vec::new(), None, None);
    }

    fn array(&self, groups: Range<usize>) -> Int64Array {
        let has_terms = self.has_terms.as_ref().map(|all| &all[groups.clone()]).filter(|all| all.contains(&false));
        Int64Array::new(self.sums[groups].to_vec().into(), has_terms.map(NullBuffer::from))
    }
}

/// With zero for NULL. None if one needs more than 64 bits.
fn terms_of(arg: &ArrayRef) -> Option<ScalarBuffer<i64>> {
    let terms = match arg.data_type() {
        DataType::Decimal64(..) | DataType::Decimal128(..) => form::narrowed(arg)?.into_parts().1,
        DataType::Int64 => arg.as_primitive::<Int64Type>().values().clone(),
        _ => map_integers(arg, |term| term).into(),
    };
    let Some(nulls) = nulls_of(arg) else { return Some(terms) };
    let mut terms = Vec::from(terms);
    form::positions(&!nulls.inner()).into_iter().for_each(|row| terms[row as usize] = 0);
    Some(terms.into())
}

/// No value is further from zero.
fn size_bound(values: &[i64]) -> Option<i64> {
    vectors::fold(values, 0, |all, value| all | (value ^ (value >> 63))).checked_add(1)
}

impl Accumulators for NarrowSums {
    /// Room is kept for the wide sums, so that moving there cannot be refused.
    fn group_bytes(&self) -> usize {
        self.wide.group_bytes()
    }

    fn uses_heap(&self) -> bool {
        false
    }

    fn heap_bytes(&self, _: usize) -> usize {
        0
    }

    fn held_bytes(&self) -> usize {
        self.wide.held_bytes().max(self.sums.capacity() * self.group_bytes())
    }

    fn grow(&mut self, capacity: usize) {
        self.capacity = capacity;
        match self.bound {
            Some(_) => self.sums.reserve_exact(capacity - self.sums.len()),
            None => self.wide.grow(capacity),
        }
    }

    fn resize(&mut self, group_count: usize) {
        match self.bound {
            Some(_) => self.add_groups(group_count, false),
            None => self.wide.resize(group_count),
        }
    }

    fn add(&mut self, group_count: usize, groups: &[u32], few: Option<&FewGroups>, arg: &ArrayRef) {
        let arg = &if form::as_dictionary(arg).is_some() { form::flatten(arg) } else { arg.clone() };
        if self.try_add(group_count, groups, few, arg).is_none() {
            if self.bound.is_some() {
                self.widen();
            }
            self.wide.add(group_count, groups, few, arg);
        }
    }

    fn finish(&self, groups: Range<usize>, ty: Type) -> Result<ArrayRef> {
        if self.bound.is_none() {
            return self.wide.finish(groups, ty);
        }
        let sums = self.array(groups);
        let Physical::Decimal(numeric) = ty.physical() else { return Ok(Arc::new(sums)) };
        let narrow: Decimal64Array = sums.reinterpret_cast();
        Ok(Arc::new(narrow.with_data_type(DataType::Decimal64(numeric.precision, numeric.scale as i8))))
    }
}
