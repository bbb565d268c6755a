//! A row group as batches of about the usual size.
//!
//! The library decodes a fixed number of rows at a time, and a footer tells only their average size. Where long values
//! lie together, so many rows can take hundreds of megabytes. Then the row group is begun again with fewer at a time.

use std::sync::Arc;

use anyhow::Result;
use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    datatypes::DataType,
};
use formats::columns;
use model::BATCH_BYTES;

use super::{Decoder, ParquetFile, nested, pages::BatchTooLarge};

/// A batch keeps all of its pages in memory.
const MOST_PAGES_BYTES: usize = 8 * BATCH_BYTES;

/// Each new beginning passes over the rows that were given, so there should be few.
const FEWER_ROWS_DIVISOR: usize = 16;

pub struct GroupReader {
    /// Takes the most rows of a batch.
    begin: Box<dyn Fn(usize) -> Result<Decoder> + Send>,
    /// None while it is replaced.
    decoder: Option<Decoder>,
    most_rows: usize,
    given_rows: usize,
    /// Those that the decoder has yet to give for the second time.
    repeated_rows: usize,
    /// The positions of the columns whose strings the library does not check for being UTF-8.
    unchecked: Vec<usize>,
    slices: std::vec::IntoIter<RecordBatch>,
}

impl GroupReader {
    /// The columns at `own`, which are in order. The file is fetched about `buffer_bytes` at a time.
    pub fn new(file: Arc<ParquetFile>, group: usize, own: Vec<usize>, most_rows: usize, buffer_bytes: usize) -> Self {
        Self {
            unchecked: (0..own.len()).filter(|&at| file.has_json(own[at])).collect(),
            begin: Box::new(move |rows| file.decoder(&file.metadata, group, &own, rows, buffer_bytes)),
            decoder: None,
            most_rows,
            given_rows: 0,
            repeated_rows: 0,
            slices: Vec::new().into_iter(),
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.decoder.as_ref().map_or(0, |decoder| decoder.pages.held_bytes())
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while self.slices.len() == 0 {
            crate::blocking::check()?;
            let Decoder { batches, pages, batch_rows } = match &mut self.decoder {
                Some(decoder) => decoder,
                none => none.insert((self.begin)(self.most_rows)?),
            };
            pages.begin_batch(if *batch_rows > 1 { MOST_PAGES_BYTES } else { usize::MAX });
            match batches.next().transpose().map_err(|error| pages.cause_of(error)) {
                Ok(None) => break,
                Ok(Some(batch)) if batch.num_rows() <= self.repeated_rows => self.repeated_rows -= batch.num_rows(),
                Ok(Some(batch)) => {
                    self.unchecked.iter().try_for_each(|&at| batch.column(at).to_data().validate_full())?;
                    let new_rows = batch.num_rows() - self.repeated_rows;
                    self.slices = slices(batch.slice(std::mem::take(&mut self.repeated_rows), new_rows)).into_iter();
                    self.given_rows += new_rows;
                }
                Err(error) if error.is::<BatchTooLarge>() => {
                    (self.most_rows, self.repeated_rows) = (batch_rows.div_ceil(FEWER_ROWS_DIVISOR), self.given_rows);
                    self.decoder = None;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(self.slices.next())
    }
}

/// Cuts a batch that is far larger than its footer suggested into some of the usual size.
fn slices(batch: RecordBatch) -> Vec<RecordBatch> {
    let long_bytes = |array: &ArrayRef| match array.data_type() {
        DataType::Utf8View => array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => array.as_binary_view().total_buffer_bytes_used(),
        DataType::Dictionary(..) => {
            let entries = array.as_any_dictionary().values().as_string::<i32>();
            array.len() * entries.offsets().lengths().max().unwrap_or(0)
        }
        other if other.is_nested() => nested::bytes(array, 0..array.len()),
        _ => 0,
    };
    if batch.columns().iter().map(long_bytes).sum::<usize>() <= 2 * BATCH_BYTES {
        return vec![batch];
    }
    let (mut row_bytes, mut slices, mut start, mut bytes) = (vec![0; batch.num_rows()], Vec::new(), 0, 0);
    for array in batch.columns() {
        match array.data_type().is_nested() {
            true => row_bytes.iter_mut().zip(0..).for_each(|(bytes, row)| *bytes += nested::bytes(array, row..row + 1)),
            false => columns::add_sizes(array, &mut row_bytes),
        }
    }
    for (row, own) in row_bytes.into_iter().enumerate() {
        bytes += own;
        if bytes >= BATCH_BYTES || row + 1 == batch.num_rows() {
            slices.push(batch.slice(start, row + 1 - start));
            (start, bytes) = (row + 1, 0);
        }
    }
    slices
}
