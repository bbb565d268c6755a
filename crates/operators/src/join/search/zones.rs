//! Sorting the sides of a searched join that is done block by block, so that each block meets few batches of probe rows.
//!
//! A *zone map* has the least and greatest of each compared value in some rows. It is computed from the rows themselves,
//! so the order decides only how much is skipped.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, make_comparator, new_null_array},
    compute::SortOptions,
};
use futures::StreamExt;
use memory::{Spool, Spooled};
use model::{Batches, Column, ColumnId, Comparison, Result, SortKey, Value};

use super::paths::{Path, PathSide, Paths, Values};
use crate::{
    batch::{Projection, even_out, new_batch, schema_for},
    limits::Limits,
    sort,
};

/// Of a longer value, the zone maps of all batches would take too much.
const MOST_VALUE_BYTES: usize = 256;

/// For each path, the extremes of its compared values, or None if no row passes its filters.
type Extremes = Vec<Option<Vec<[Value; 2]>>>;

/// Knows nothing if the values could not be computed.
pub struct ZoneMap(Option<Extremes>);

impl Paths {
    /// Both sides on disk, each in the order of its side of one comparison. If only the nearest matches are wanted, the
    /// build rows are in that order.
    pub async fn sort(&self, [build, probe]: [Batches; 2], limits: &Limits) -> Result<[Arc<Spooled>; 2]> {
        let (of_build, of_probe) = self.sorted_by().expect("the caller has asked");
        let (of_build, order) = match (self.nearest, &self.each[0].sorted) {
            (Some(it), Some(axis)) => (axis.value, SortOptions::new(it.order.descending, it.order.nulls_first)),
            _ => (of_build, SortOptions::default()),
        };
        let build = self.build.sort(build, of_build, order, limits).await?;
        Ok([build, self.probe.sort(probe, of_probe, order, limits).await?])
    }

    /// A build value and a probe value that every path compares, if it compares anything.
    pub fn sorted_by(&self) -> Option<(usize, usize)> {
        let pairs = |path: &Path| Vec::from_iter(path.build.compared.iter().copied().zip(path.probe.compared.clone()));
        let all = Vec::from_iter(self.each.iter().map(pairs).filter(|pairs| !pairs.is_empty()));
        all.first()?.iter().copied().find(|pair| all.iter().all(|pairs| pairs.contains(pair)))
    }

    pub fn build_zone(&self, batch: &RecordBatch) -> ZoneMap {
        ZoneMap(self.build.extremes(batch, self.each.iter().map(|path| &path.build)))
    }

    pub fn probe_zone(&self, batch: &RecordBatch) -> ZoneMap {
        ZoneMap(self.probe.extremes(batch, self.each.iter().map(|path| &path.probe)))
    }

    pub fn may_meet(&self, build: &ZoneMap, probe: &ZoneMap) -> bool {
        let (Some(build), Some(probe)) = (&build.0, &probe.0) else { return true };
        self.each.iter().zip(build.iter().zip(probe)).any(|(path, sides)| {
            let (Some(build), Some(probe)) = sides else { return false };
            path.comparisons.iter().zip(build.iter().zip(probe)).all(|(comparison, (build, probe))| match comparison {
                Comparison::Less | Comparison::LessOrEqual => build[0] <= probe[1],
                Comparison::Greater | Comparison::GreaterOrEqual => build[1] >= probe[0],
                _ => build[0] <= probe[1] && build[1] >= probe[0],
            })
        })
    }
}

impl ZoneMap {
    pub fn held_bytes(&self) -> usize {
        let paths = self.0.as_deref().unwrap_or_default();
        let values = paths.iter().flatten().flatten().flatten();
        size_of::<Self>()
            + size_of_val(paths)
            + values.map(|it| 2 * size_of::<Value>() + expression::text_bytes(it)).sum::<usize>()
    }
}

impl Values {
    fn extremes<'a>(&self, batch: &RecordBatch, sides: impl Iterator<Item = &'a PathSide>) -> Option<Extremes> {
        let (values, mut all) = (self.evaluate(batch).ok()?, Extremes::new());
        for side in sides {
            let passing = side.passing(&values, batch.num_rows());
            let of_value = |&at: &usize| {
                let compare = make_comparator(&values[at], &values[at], SortOptions::default()).ok()?;
                let least = passing.set_indices().min_by(|&a, &b| compare(a, b))?;
                let greatest = passing.set_indices().max_by(|&a, &b| compare(a, b))?;
                let extremes = [least, greatest].map(|row| Value::from_array(&values[at], row));
                extremes.iter().all(|it| expression::text_bytes(it) <= MOST_VALUE_BYTES).then_some(extremes)
            };
            all.push(match passing.count_set_bits() {
                0 => None,
                _ => Some(side.compared.iter().map(of_value).collect::<Option<_>>()?),
            });
        }
        Some(all)
    }

    async fn sort(&self, input: Batches, by: usize, order: SortOptions, limits: &Limits) -> Result<Arc<Spooled>> {
        let (expr, compiled) = self.exprs[by].clone();
        let column = Column { id: ColumnId(u32::MAX / 2), ty: expr.ty() };
        let columns = [&self.columns[..], &[column]].concat();
        let schema = schema_for(&columns);
        let with_value = input.map(move |batch| {
            let batch = batch?;
            // The condition may never ask for a value that fails.
            let value =
                compiled.evaluate(&batch).unwrap_or_else(|_| new_null_array(&column.ty.arrow(), batch.num_rows()));
            new_batch(&schema, [batch.columns(), &[value]].concat(), batch.num_rows())
        });
        let key = SortKey { column, descending: order.descending, nulls_first: order.nulls_first };
        let sorted = sort::sorted(&columns, &[key], None, vec![with_value.boxed()], limits)?;
        let mut sorted = even_out(Projection::new(&columns, &self.columns)?.stream(sorted), limits);
        // Memory is better spent on larger blocks.
        let mut spool = Spool::new(&limits.account);
        while let Some(batch) = sorted.next().await {
            spool.push(batch?)?;
            spool.spill()?;
        }
        Ok(spool.finish())
    }
}
