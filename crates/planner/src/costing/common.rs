//! The commonest values of columns: from statistics, and better, from this query's own samples and held results.

use std::collections::HashMap;

use model::{Column, ColumnId, ColumnStats, Type, Value, hash::key_hashes};

use crate::costing::estimate::ColumnEstimate;

/// The sum of `1 / r²` over all ranks.
const ZIPF_SQUARES: f64 = 1.645;

#[derive(Clone)]
pub struct CommonValues {
    columns: HashMap<ColumnId, Common>,
    /// As `Settings::size_scale`.
    size_scale: f64,
}

#[derive(Clone)]
pub struct Common {
    pub ty: Type,
    /// Each with its share of the rows, commonest first.
    pub values: Vec<(Value, f64)>,
    /// The same shares by key hash, which is equal for equal values of different types.
    shares: HashMap<u64, f64>,
}

impl CommonValues {
    pub fn new(size_scale: f64) -> Self {
        Self { columns: HashMap::new(), size_scale }
    }

    pub fn note(&mut self, column: Column, stats: &ColumnStats) {
        let (ty, values) = (column.ty, stats.frequent.clone());
        let hashes = key_hashes(&[Value::to_array(ty, values.iter().map(|it| &it.0))], values.len());
        let shares = hashes.into_iter().zip(values.iter().map(|it| it.1)).collect();
        self.columns.insert(column.id, Common { ty, values, shares });
    }

    pub fn of(&self, column: &ColumnEstimate) -> Option<&Common> {
        self.columns.get(&column.values_of)
    }

    /// The share of all pairs of rows in which both columns have the same common value.
    pub fn meeting_share(&self, a: &ColumnEstimate, b: &ColumnEstimate) -> f64 {
        let alike = (a.hot_share * b.hot_share).max(a.zipf * b.zipf * ZIPF_SQUARES);
        let listed = |it| self.of(it).filter(|common| !common.values.is_empty());
        // Where the values are not known, those that are common on one side are most often common on the other too.
        let share = listed(a).zip(listed(b)).map_or(alike, |(ours, theirs)| {
            let meeting = |(hash, share): (&u64, &f64)| Some(share * theirs.shares.get(hash)?);
            let most = ours.shares.iter().filter_map(meeting).fold(0.0, f64::max);
            alike * most / (ours.values[0].1 * theirs.values[0].1)
        });
        // A join of tables that only count as larger must count as that much larger, and not by a power of it.
        share / self.size_scale
    }
}
