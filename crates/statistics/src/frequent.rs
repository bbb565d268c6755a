use arrow::array::Array;
use model::{
    Value,
    hash::{range_of, remix},
};
use serde::{Deserialize, Serialize};

/// Candidates that are watched. A value with more than one part in this many of the rows is never lost.
pub const COUNTERS: usize = 128;

/// Rows drawn from a batch. A value with 2% of them is drawn ten times, and the cost stays near a hash a row.
const DRAWN_ROWS: usize = 512;

/// Small batches too are drawn from ever more thinly, down to one row in this many.
const LONGEST_STRIDE: usize = 16;

/// A longer value is not worth its bytes in a report, and is hardly ever a join key.
const VALUE_BYTES: usize = 48;

/// The commonest values, by Misra and Gries's method over a sample of each batch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Frequent {
    counters: Vec<Counter>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Counter {
    value: Value,
    /// Rows counted while the value was watched.
    rows: u64,
    /// The rest is only for `add`, so it does not travel.
    #[serde(skip)]
    hash: Option<u64>,
    /// Grows like `rows`, but is lowered to make room. At zero the value is no longer watched.
    #[serde(skip)]
    credit: u64,
}

impl Frequent {
    /// `earlier_rows` were added before these. It watches at most `counters` values.
    pub fn add(&mut self, array: &dyn Array, hashes: &[u64], earlier_rows: u64, counters: usize) {
        let sparsest = (earlier_rows as usize / DRAWN_ROWS).clamp(1, LONGEST_STRIDE);
        let stride = hashes.len().div_ceil(DRAWN_ROWS).max(sparsest);
        // The row is random within its stride, so that a pattern in the rows cannot hide from the draw.
        let drawn = (0..hashes.len()).step_by(stride).map(|at| at + range_of(remix(at as u64, earlier_rows), stride));
        let nulls = array.logical_nulls();
        let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let mut drawn: Vec<_> =
            drawn.filter(|&row| row < hashes.len() && is_valid(row)).map(|row| (hashes[row], row)).collect();
        drawn.sort_unstable_by_key(|&(hash, _)| hash);

        self.counters.sort_unstable_by_key(|counter| counter.hash);
        let mut newcomers = Vec::new();
        for run in drawn.chunk_by(|a, b| a.0 == b.0) {
            let ((hash, row), rows) = (run[0], (run.len() * stride) as u64);
            match self.counters.binary_search_by_key(&Some(hash), |counter| counter.hash) {
                Ok(at) => {
                    self.counters[at].rows += rows;
                    self.counters[at].credit += rows;
                }
                // One draw that stands for many rows says nothing of how common the value is.
                Err(_) if run.len() == 1 && stride > 1 => {}
                Err(_) => newcomers.push((hash, row, rows)),
            }
        }

        let mut credits: Vec<_> = self.counters.iter().map(|c| c.credit).chain(newcomers.iter().map(|n| n.2)).collect();
        let toll = match credits.len().checked_sub(counters + 1) {
            Some(at) => *credits.select_nth_unstable(at).1,
            None => 0,
        };
        self.counters.retain_mut(|counter| {
            counter.credit = counter.credit.saturating_sub(toll);
            counter.credit > 0 || toll == 0
        });
        for (hash, row, rows) in newcomers.into_iter().filter(|&(.., rows)| rows > toll) {
            match Value::from_array(array, row) {
                Value::Text(text) if text.len() > VALUE_BYTES => {}
                Value::Bytes(bytes) | Value::LongNumeric(bytes) if bytes.len() > VALUE_BYTES => {}
                value => self.counters.push(Counter { value, rows, hash: Some(hash), credit: rows - toll }),
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.counters.extend_from_slice(&other.counters);
        self.counters.sort_by(|a, b| a.value.cmp(&b.value));
        self.counters.dedup_by(|later, first| {
            let same = later.value == first.value;
            if same {
                first.rows += later.rows;
                first.credit += later.credit;
            }
            same
        });
        self.keep(COUNTERS, 0);
    }

    pub fn multiply(&mut self, times: u64) {
        self.counters.iter_mut().for_each(|it| (it.rows, it.credit) = (it.rows * times, it.credit * times));
    }

    /// Keeps the `count` commonest values that have at least `least_rows`, commonest first.
    pub fn keep(&mut self, count: usize, least_rows: u64) {
        self.counters.retain(|counter| counter.rows >= least_rows);
        self.counters.sort_by(|a, b| b.rows.cmp(&a.rows).then_with(|| a.value.cmp(&b.value)));
        self.counters.truncate(count);
    }

    pub fn into_shares(self, all_rows: u64) -> Vec<(Value, f64)> {
        self.counters.into_iter().map(|c| (c.value, (c.rows as f64 / all_rows as f64).min(1.0))).collect()
    }
}
