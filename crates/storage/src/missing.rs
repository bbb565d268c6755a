//! What a row has in a column that was added after the row was stored (journal 2903).

use arrow::array::{ArrayRef, UInt32Array, new_null_array};
use model::{Result, Table, Type, Value};
use statistics::Range;

use crate::index::Bounds;

/// The columns in which that is not NULL.
#[derive(Default)]
pub(crate) struct MissingValues(Vec<Missing>);

struct Missing {
    position: usize,
    /// It has one row.
    value: ArrayRef,
    bounds: Bounds,
}

impl MissingValues {
    pub fn of(table: &Table) -> Self {
        let missing = |(&position, value): (&usize, &Value)| {
            let value = Value::to_array(table.columns[position].ty, [value]);
            Missing { position, bounds: Bounds { has_nulls: false, has_values: true, range: Range::of(&value) }, value }
        };
        Self(table.properties.missing_values.iter().map(missing).collect())
    }

    pub fn value(&self, position: usize) -> Option<&ArrayRef> {
        self.find(position).map(|missing| &missing.value)
    }

    pub fn bounds(&self, position: usize) -> &Bounds {
        self.find(position).map_or(&Bounds::ALL_NULL, |missing| &missing.bounds)
    }

    pub fn column(&self, (position, ty): (usize, Type), rows: usize) -> Result<ArrayRef> {
        match self.value(position) {
            Some(value) => model::take(value, &UInt32Array::from_value(0, rows)),
            None => Ok(new_null_array(&ty.arrow(), rows)),
        }
    }

    /// What all of them add to a row of a batch.
    pub fn row_bytes(&self) -> usize {
        self.0.iter().map(|missing| crate::page::decoded_bytes(&missing.value, 0..1)).sum()
    }

    fn find(&self, position: usize) -> Option<&Missing> {
        self.0.binary_search_by_key(&position, |missing| missing.position).ok().map(|at| &self.0[at])
    }
}
