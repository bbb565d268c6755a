//! An order of rows, as byte strings that compare in that order.

use std::collections::HashSet;

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::{SortOptions, filter_record_batch},
    row::{OwnedRow, RowConverter, Rows, SortField},
};
use model::{Column, Comparison, Result, SortKey, Type};

use crate::batch::{canonical_columns, position, take_rows};

pub struct Order {
    positions: Vec<usize>,
    first_options: SortOptions,
    first_type: Type,
    converter: RowConverter,
}

impl Order {
    /// There must be at least one key.
    pub fn new(keys: &[SortKey], columns: &[Column]) -> Result<Self> {
        // A column that has come before decides nothing, and would make every row's key longer.
        let mut seen = HashSet::new();
        let keys = Vec::from_iter(keys.iter().filter(|key| seen.insert(key.column.id)));
        let field = |key: &&SortKey| SortField::new_with_options(key.column.ty.arrow(), Self::options(key));
        Ok(Self {
            positions: keys.iter().map(|key| position(columns, key.column)).collect::<Result<_>>()?,
            first_options: Self::options(keys[0]),
            first_type: keys[0].column.ty,
            converter: RowConverter::new(keys.iter().map(field).collect())?,
        })
    }

    pub fn options(key: &SortKey) -> SortOptions {
        SortOptions { descending: key.descending, nulls_first: key.nulls_first }
    }

    pub fn keys(&self, batch: &RecordBatch) -> Result<Rows> {
        memory::check_room_for(batch)?;
        Ok(self.converter.convert_columns(&canonical_columns(batch, &self.positions))?)
    }
}

/// The last of the best rows so far. Only rows before it can still be among the best.
pub struct Threshold {
    key: OwnedRow,
    first_column: ArrayRef,
}

impl Threshold {
    pub fn new(order: &Order, batch: &RecordBatch, row: usize) -> Result<Self> {
        let batch = take_rows(batch, vec![row as u32])?;
        let first_column = expression::canonical(batch.column(order.positions[0]));
        Ok(Self { key: order.keys(&batch)?.row(0).owned(), first_column })
    }

    /// `batch` may have any form, and the result is flat.
    pub fn rows_before(&self, order: &Order, batch: &RecordBatch) -> Result<RecordBatch> {
        // The first column alone rules out nearly all rows, and needs no keys.
        let mut batch = batch.clone();
        if self.first_column.is_valid(0) {
            let sides = [batch.column(order.positions[0]).clone(), self.first_column.clone()];
            let comparison =
                if order.first_options.descending { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
            let (mut possible, nulls) =
                expression::compare_in_any_form(comparison, sides, order.first_type)?.into_parts();
            if let Some(valid) = nulls.as_ref().map(|nulls| nulls.inner()) {
                possible = if order.first_options.nulls_first { &possible | &!valid } else { &possible & valid };
            }
            batch = filter_record_batch(&batch, &BooleanArray::new(possible, None))?;
        }
        let batch = model::form::flatten_batch(batch);
        let keys = order.keys(&batch)?;
        let before = BooleanBuffer::collect_bool(batch.num_rows(), |row| keys.row(row) < self.key.row());
        Ok(filter_record_batch(&batch, &BooleanArray::new(before, None))?)
    }
}
