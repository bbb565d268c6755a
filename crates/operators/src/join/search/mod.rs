//! Finding a probe row's matches among many build rows that have its key, or in a join that has no keys.
//!
//! Each access path of the join's condition (`expression::access_paths`) gets an index over the table's rows. The
//! indexes only propose pairs. The whole condition is tested on each, so they may propose too many, but never too few.
//! Everything else is the hash join's: its kinds, its spilling and its output.

mod index;
mod paths;
mod scale;
mod walk;
mod zones;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::array::{ArrayRef, RecordBatch};
use model::Result;

use self::index::PathIndex;
pub use self::{paths::Paths, walk::Search, zones::ZoneMap};
use super::{index::Pairs, table::Table};
use crate::buckets::NONE;

/// Trying this many rows of a chain costs no more than a search for them.
const SHORT_CHAIN_ROWS: usize = 8;

/// Putting a row into an index costs about as much as trying this many pairs.
const PAIRS_PER_INDEXED_ROW: usize = 4;

/// Only one probe row in so many has its chain measured.
const MEASURED_ONE_IN: usize = 16;

/// One table's indexes. Each is made when it is first needed.
pub struct Indexes {
    paths: Arc<Paths>,
    /// The pairs that a search would have saved so far.
    wasted_pairs: AtomicUsize,
    /// What the paths compute from the table's rows, unless that has failed.
    values: OnceLock<Option<Vec<ArrayRef>>>,
    of_paths: Vec<OnceLock<Result<PathIndex>>>,
}

impl Indexes {
    pub fn new(paths: &Arc<Paths>) -> Self {
        let of_paths = paths.each.iter().map(|_| OnceLock::new()).collect();
        Self { paths: paths.clone(), wasted_pairs: 0.into(), values: OnceLock::new(), of_paths }
    }

    /// `found` has the rows of `batch` whose keys are in the table. None means that their chains should be walked.
    ///
    /// The paths compute their values for every row, which the condition itself might not have done. So if that fails,
    /// the chains are walked, and the condition raises the error only if it meets it too.
    pub fn search<'a>(&'a self, table: &'a Table, batch: &RecordBatch, found: &Pairs) -> Result<Option<Search<'a>>> {
        if found.probe.is_empty() || (self.paths.nearest.is_none() && !self.would_pay(table, found)) {
            return Ok(None);
        }
        let values = self.values.get_or_init(|| self.paths.build.evaluate(&table.batch).ok());
        let (Some(build), Ok(probe)) = (values, self.paths.probe.evaluate(batch)) else {
            return memory::check().map(|()| None);
        };
        let mut walks = Vec::new();
        for (path, index) in self.paths.each.iter().zip(&self.of_paths) {
            let passing = path.probe.passing(&probe, batch.num_rows());
            if passing.count_set_bits() > 0 {
                let index = index.get_or_init(|| PathIndex::new(path, build, table.rows()));
                walks.push((path, index.as_ref().map_err(Clone::clone)?, passing));
            }
        }
        Ok(Some(Search::new(&self.paths, table, probe, found.probe.clone(), walks)))
    }

    /// Chains are walked until that has wasted what the indexes cost. So a join never takes much more than twice the
    /// time of the better way, whatever the planner believed about its keys.
    fn would_pay(&self, table: &Table, found: &Pairs) -> bool {
        let price = table.rows() * PAIRS_PER_INDEXED_ROW * self.paths.each.len();
        for firsts in found.build.chunks(MEASURED_ONE_IN) {
            if self.wasted_pairs.load(Relaxed) > price {
                break;
            }
            let chain = std::iter::successors(Some(firsts[0]), |&row| Some(table.after(row)).filter(|&it| it != NONE));
            let wasted_pairs = chain.skip(SHORT_CHAIN_ROWS).count() * firsts.len();
            if wasted_pairs > 0 {
                self.wasted_pairs.fetch_add(wasted_pairs, Relaxed);
            }
        }
        self.wasted_pairs.load(Relaxed) > price
    }
}
