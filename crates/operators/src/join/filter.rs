//! What a finished build side can tell the scan under the probe side.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use arrow::{
    array::{ArrayRef, RecordBatch},
    buffer::BooleanBuffer,
};
use model::{Column, Comparison, Expr, Function, Type, Value};

use super::{codes::KeyRanges, shape::Shape, table::Table};
use crate::batch::canonical_arrays;

/// A longer list costs the scan more than it would cost the join to refuse the rows.
const MOST_LISTED_KEYS: usize = 64;

/// Of the lists of all keys together. Each worker's scan makes several copies of them, which nobody reserves.
const MOST_LISTED_BYTES: usize = 64 << 10;

/// Conditions that every probe row of any use meets. A scan below may prune and filter by them, or ignore them.
#[derive(Clone, Default)]
pub struct ProbeFilter {
    conditions: Arc<OnceLock<Vec<Expr>>>,
    runtime_filter: Arc<OnceLock<(Vec<Column>, RuntimeFilter)>>,
}

/// From the key columns of some probe rows to a bit for each, which is set if it may have a match.
pub type RuntimeFilter = Arc<dyn Fn(&[ArrayRef]) -> BooleanBuffer + Send + Sync>;

impl ProbeFilter {
    /// Each reads one column of the probe side. There are none until the build side has been read, and none for a join
    /// that delivers probe rows without a match.
    pub fn conditions(&self) -> Vec<Expr> {
        self.conditions.get().cloned().unwrap_or_default()
    }

    /// The probe side's key columns, and a cheap test that few rows without a match pass. There is none in the cases
    /// that have no conditions, nor if the build side has spilled.
    pub fn runtime_filter(&self) -> Option<(Vec<Column>, RuntimeFilter)> {
        self.runtime_filter.get().cloned()
    }

    /// `table` has all of the build side. The runtime filter does not keep it alive.
    pub(super) fn publish_runtime_filter(&self, shape: &Shape, table: &Arc<Table>) {
        if shape.probe.role.delivers_unmatched() || shape.probe.keys.is_empty() {
            return;
        }
        let (columns, table) = (shape.probe.keys.iter().map(|&at| shape.probe.columns[at]), Arc::downgrade(table));
        let runtime_filter = move |keys: &[ArrayRef]| match table.upgrade() {
            Some(table) => table.possible_matches(&canonical_arrays(keys)),
            None => BooleanBuffer::new_set(keys[0].len()),
        };
        self.runtime_filter.get_or_init(|| (columns.collect(), Arc::new(runtime_filter)));
    }

    /// `batches` are all of the build side, if that is in memory.
    pub(super) fn publish(&self, shape: &Shape, ranges: &KeyRanges, batches: Option<&Vec<RecordBatch>>) {
        if shape.probe.role.delivers_unmatched() {
            return;
        }
        let few =
            batches.filter(|batches| batches.iter().map(RecordBatch::num_rows).sum::<usize>() <= MOST_LISTED_KEYS);
        let (mut conditions, mut left_bytes) = (Vec::new(), MOST_LISTED_BYTES);
        for key in (0..shape.nulls_match.len()).filter(|&key| !shape.nulls_match[key]) {
            let column = shape.probe.columns[shape.probe.keys[key]];
            let literal = |value| Expr::Literal(value, column.ty);
            if let Some((least, greatest)) = ranges.bounds[key].filter(|_| column.ty != Type::Boolean) {
                conditions.push(Expr::from(column).compare(Comparison::GreaterOrEqual, literal(Value::Int(least))));
                conditions.push(Expr::from(column).compare(Comparison::LessOrEqual, literal(Value::Int(greatest))));
            }
            let arrays = few.into_iter().flatten().map(|batch| batch.column(shape.build.keys[key]));
            let bytes = arrays.clone().map(|array| expression::values_bytes(array) + array.len() * size_of::<Expr>());
            let Some(left) = left_bytes.checked_sub(bytes.sum()) else { continue };
            left_bytes = left;
            let mut values: BTreeSet<_> =
                arrays.flat_map(|array| (0..array.len()).map(|row| Value::from_array(array, row))).collect();
            values.remove(&Value::Null);
            if !values.is_empty() {
                let args: Vec<_> = [column.into()].into_iter().chain(values.into_iter().map(literal)).collect();
                conditions.push(Expr::call(Function::In, args, Type::Boolean));
            }
        }
        self.conditions.get_or_init(|| conditions);
    }
}
