//! An order of rows, as byte strings that compare in that order.

use std::collections::HashSet;

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
    compute::{SortOptions, filter_record_batch},
    row::{OwnedRow, RowConverter, Rows, SortField},
};
use model::{Column, Comparison, Result, SortKey, Type, form};

use crate::{
    batch::{canonical_arrays, canonical_columns, position, take_rows},
    cells::width_bytes,
};

pub struct Order {
    positions: Vec<usize>,
    options: Vec<SortOptions>,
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
            options: keys.iter().map(|key| Self::options(key)).collect(),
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

    pub fn keys_of_rows(&self, batch: &RecordBatch, rows: &[u32]) -> Result<Rows> {
        let rows = UInt32Array::from(rows.to_vec());
        let arrays = self.positions.iter().map(|&at| expression::take(batch.column(at), &rows));
        Ok(self.converter.convert_columns(&canonical_arrays(&arrays.collect::<Result<Vec<_>>>()?))?)
    }

    /// The most that the `keys` of a flat batch take. Arrow pads a string to blocks of 8 bytes, and after four of those of 32.
    pub fn most_key_bytes(&self, batch: &RecordBatch) -> usize {
        let of_column = |array: &ArrayRef| match width_bytes(array.data_type()) {
            Some(width) => (width + 1) * array.len(),
            None => {
                form::varying_bytes(array) * 9 / 8 + array.len() * if form::longest_bytes(array) > 32 { 38 } else { 10 }
            }
        };
        let values_bytes: usize = self.positions.iter().map(|&at| of_column(batch.column(at))).sum();
        values_bytes + (batch.num_rows() + 1) * size_of::<usize>() + size_of::<Rows>()
    }

    /// The position of each key among the columns, and its direction.
    pub fn columns(&self) -> impl Iterator<Item = (usize, SortOptions)> {
        self.positions.iter().copied().zip(self.options.iter().copied())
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
                if order.options[0].descending { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
            let (mut possible, nulls) =
                expression::compare_in_any_form(comparison, sides, order.first_type)?.into_parts();
            if let Some(valid) = nulls.as_ref().map(|nulls| nulls.inner()) {
                possible = if order.options[0].nulls_first { &possible | &!valid } else { &possible & valid };
            }
            batch = filter_record_batch(&batch, &BooleanArray::new(possible, None))?;
        }
        let batch = form::flatten_batch(batch);
        let keys = order.keys(&batch)?;
        let before = BooleanBuffer::collect_bool(batch.num_rows(), |row| keys.row(row) < self.key.row());
        Ok(filter_record_batch(&batch, &BooleanArray::new(before, None))?)
    }
}
