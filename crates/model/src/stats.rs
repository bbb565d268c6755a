use arrow::array::RecordBatch;
use serde::{Deserialize, Serialize};

use crate::Value;

/// What the planner knows of a table. It may be out of date, so it decides costs and never answers.
#[derive(Clone, Debug, Default)]
pub struct TableStats {
    pub rows: u64,
    /// One for each column, or none at all when only the row count is known.
    pub columns: Vec<ColumnStats>,
    /// Rows drawn uniformly, with every column. Long strings are cut short.
    pub sample: Option<RecordBatch>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnStats {
    /// The share of rows that are NULL.
    pub null_share: f64,
    /// The mean size of a row's value in memory.
    pub width_bytes: f64,
    /// The least and the greatest value.
    pub range: Option<(Value, Value)>,
    /// Different values, not counting NULL.
    pub distinct: f64,
    /// The commonest values with their share of all rows, commonest first.
    pub frequent: Vec<(Value, f64)>,
}
