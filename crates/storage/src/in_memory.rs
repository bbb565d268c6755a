//! A scan's request, applied to rows that are in no file.

use arrow::{
    array::{BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array},
    compute::take,
    datatypes::SchemaRef,
};
use model::Result;

use crate::{ScanRequest, request::Check};

impl ScanRequest {
    /// What it wants of these rows, if anything. They have all of the table's columns, and then their ids.
    pub fn select(&self, rows: &RecordBatch) -> Result<Option<RecordBatch>> {
        let gather = |columns: &[usize], schema: &SchemaRef, picked: &Option<UInt32Array>| {
            let arrays = columns.iter().map(|&column| rows.column(self.columns[column].0));
            let arrays = arrays.map(|array| picked.as_ref().map_or(Ok(array.clone()), |it| take(array, it, None)));
            let count = picked.as_ref().map_or(rows.num_rows(), UInt32Array::len);
            let options = RecordBatchOptions::new().with_row_count(Some(count));
            RecordBatch::try_new_with_options(schema.clone(), arrays.collect::<Result<_, _>>()?, &options)
        };
        let mut picked = None;
        for condition in &self.conditions {
            let inputs = gather(&condition.inputs, &condition.schema, &picked)?;
            let positions = |passed: BooleanArray| Vec::from_iter(passed.values().set_indices_u32());
            let passed = match &condition.check {
                Check::Expr(compiled) => positions(compiled.select(&inputs)?),
                Check::Ids(filter) => positions(filter.passes(&inputs).into()),
                Check::RuntimeFilter(filter, _) => filter(inputs.columns()),
            };
            if passed.is_empty() {
                return Ok(None);
            }
            if passed.len() < inputs.num_rows() {
                let row = |at: u32| picked.as_ref().map_or(at, |picked: &UInt32Array| picked.value(at as usize));
                picked = Some(UInt32Array::from_iter_values(passed.into_iter().map(row)));
            }
        }
        Ok(Some(gather(&self.delivered, &self.schema, &picked)?).filter(|batch| batch.num_rows() > 0))
    }
}
