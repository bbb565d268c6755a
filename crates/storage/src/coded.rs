//! Texts that come to a writer as dictionaries, as those of scans, joins and exchanges often do.
//!
//! They stay so until they are pages. Each entry is then hashed, compared and copied once, and not for each of its rows.

use arrow::{
    array::{Array, ArrayRef, RecordBatch},
    datatypes::DataType,
};
use model::form;

/// With fewer rows than this for each entry, a dictionary saves nothing.
const LEAST_ROWS_PER_ENTRY: usize = 4;

/// The batch in the forms that a writer takes: flat, or dictionaries of a few short texts.
pub fn storable(batch: &RecordBatch) -> RecordBatch {
    let is_storable = |array: &ArrayRef| match form::as_dictionary(array) {
        Some((codes, entries)) => {
            *entries.data_type() == DataType::Utf8
                && (1..=codes.len() / LEAST_ROWS_PER_ENTRY).contains(&entries.len())
                && form::are_even(entries)
        }
        None => form::Form::of(array) == form::Form::Flat,
    };
    if batch.columns().iter().all(is_storable) {
        return batch.clone();
    }
    form::map_columns(batch, |array| if is_storable(array) { array.clone() } else { form::flatten(array) })
}
