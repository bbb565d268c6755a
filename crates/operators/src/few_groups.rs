//! The counts and sums of one batch whose rows fall into few groups.
//!
//! Adding row by row, each addition would wait for the one before it in its group, and would need 128 bits. Here each group
//! has several 64-bit totals, which rows take in turn.
//!
//! The table may have many more. Groups are numbered as they come, so rows in the order of their keys have neighbouring ones.

use std::{borrow::Cow, cell::OnceCell, ops::Range};

use arrow::{
    array::{ArrayRef, AsArray},
    datatypes::{DataType, Decimal64Type, Int32Type, Int64Type},
};
use model::form::positions;

use crate::cells::nulls_of;

const TOTALS_PER_GROUP: usize = 4;

/// With fewer, clearing and merging the totals would cost more than they save.
const LEAST_ROWS_PER_GROUP: usize = 16;

/// Runs of one group that are this long on average are added up a vector at a time.
const LEAST_ROWS_PER_RUN: usize = 64;

pub struct FewGroups<'a> {
    /// Each row's group, counted from `first`.
    groups: Cow<'a, [u32]>,
    first: usize,
    count: usize,
    /// The last row of each run of one group, if they are long.
    run_ends: Option<Vec<u32>>,
    /// The rows of each group, which all aggregates share.
    sizes: OnceCell<Vec<i64>>,
}

impl<'a> FewGroups<'a> {
    /// None unless the rows have few of the `count` groups.
    pub fn new(groups: &'a [u32], count: usize) -> Option<Self> {
        let (most, last) = (groups.len() / LEAST_ROWS_PER_GROUP, groups.len().checked_sub(1)?);
        let (first, greatest) = match count <= most {
            true => (0, count as u32 - 1),
            false if groups[0].abs_diff(groups[last]) as usize >= most => return None,
            false => vectors::fold(groups, (u32::MAX, 0), |(low, high), it| (low.min(it), high.max(it))),
        };
        let count = Some((greatest - first) as usize + 1).filter(|&count| count <= most)?;
        let changes =
            if count == 1 { Vec::new() } else { vectors::bits_where(&groups[1..], &groups[..last], |a, b| a != b) };
        let has_long_runs = vectors::count_ones(&changes) * LEAST_ROWS_PER_RUN <= last;
        let run_ends = has_long_runs.then(|| [vectors::positions(&changes), vec![last as u32]].concat());
        let groups = if first == 0 { groups.into() } else { vectors::map(groups, move |group| group - first).into() };
        Some(Self { groups, first: first as usize, count, run_ends, sizes: OnceCell::new() })
    }

    /// The groups for which it has counts and sums.
    pub fn range(&self) -> Range<usize> {
        self.first..self.first + self.count
    }

    /// For each group, the rows in which `arg` is not NULL.
    pub fn counts(&self, arg: &ArrayRef) -> Vec<i64> {
        self.without_nulls(self.sizes.get_or_init(|| self.totals(&self.groups, |_| 1)).clone(), arg, |_| 1)
    }

    /// None unless these are integers or narrow decimals, whose sums surely fit.
    pub fn sums(&self, arg: &ArrayRef) -> Option<Vec<i64>> {
        let values = match arg.data_type() {
            DataType::Int64 => arg.as_primitive::<Int64Type>().values(),
            DataType::Decimal64(..) => arg.as_primitive::<Decimal64Type>().values(),
            _ => {
                let values = arg.as_primitive_opt::<Int32Type>()?.values();
                return Some(self.without_nulls(self.totals(values, i64::from), arg, |row| values[row].into()));
            }
        };
        let size = vectors::fold(values, 0, |all, value| all | (value ^ (value >> 63)));
        size.checked_add(1)?.checked_mul(values.len() as i64)?;
        Some(self.without_nulls(self.totals(values, |value| value), arg, |row| values[row]))
    }

    /// Takes back the terms of the rows that are NULL.
    fn without_nulls(&self, mut totals: Vec<i64>, arg: &ArrayRef, term: impl Fn(usize) -> i64) -> Vec<i64> {
        for row in nulls_of(arg).map(|nulls| positions(&!nulls.inner())).unwrap_or_default() {
            totals[self.groups[row as usize] as usize] -= term(row as usize);
        }
        totals
    }

    fn totals<T: Copy>(&self, values: &[T], term: impl Fn(T) -> i64) -> Vec<i64> {
        if let Some(run_ends) = &self.run_ends {
            let (mut totals, mut start) = (vec![0; self.count], 0);
            for last in run_ends.iter().map(|&last| last as usize) {
                totals[self.groups[last] as usize] +=
                    vectors::fold(&values[start..=last], 0, |sum, value| sum + term(value));
                start = last + 1;
            }
            return totals;
        }
        let mut totals = vec![[0; TOTALS_PER_GROUP]; self.count];
        let mut add = |groups: &[u32], values: &[T]| {
            for (turn, (&group, &value)) in groups.iter().zip(values).enumerate() {
                totals[group as usize][turn] += term(value);
            }
        };
        let (groups, values) = (self.groups.as_chunks::<TOTALS_PER_GROUP>(), values.as_chunks::<TOTALS_PER_GROUP>());
        groups.0.iter().zip(values.0).for_each(|(groups, values)| add(groups, values));
        add(groups.1, values.1);
        totals.iter().map(|totals| totals.iter().sum()).collect()
    }
}
