//! Picking a frame's rows out of the batches in a sender's buffer, without flattening what the codec takes as it is.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    compute::interleave,
};
use model::{Result, dictionary, form};

/// The texts of a whole buffer share one dictionary if that is no larger than this.
const MOST_ENTRIES: usize = 2048;
const MOST_ENTRIES_BYTES: usize = 48 << 10;

/// Gives each column one form in all batches. If that is a dictionary, they share its entries.
pub fn make_alike(batches: &mut [RecordBatch]) {
    let width = batches.first().map_or(0, RecordBatch::num_columns);
    let pieces = |at: usize| batches.iter().map(move |batch| batch.column(at).clone());
    let unite = |at| {
        let all = pieces(at).map(|piece| form::as_dictionary(&piece).is_some().then_some(piece));
        dictionary::unite(&all.collect::<Option<Vec<_>>>()?, MOST_ENTRIES, MOST_ENTRIES_BYTES)
    };
    let is_narrow = |at| pieces(at).all(|piece| form::Form::of(&piece) == form::Form::Narrow);
    let (columns, mut start): (Vec<_>, _) = ((0..width).map(|at| (unite(at), is_narrow(at))).collect(), 0);
    for batch in batches {
        let (mut columns, rows) = (columns.iter(), batch.num_rows());
        *batch = form::map_columns(batch, |piece| match columns.next() {
            Some((Some(united), _)) => united.slice(start, rows),
            Some((_, true)) => piece.clone(),
            _ => form::flatten(piece),
        });
        start += rows;
    }
}

/// Each of `rows` is one of the batches, which are alike, and a row in it.
pub fn pick(batches: &[RecordBatch], rows: &[(u32, u32)]) -> Result<RecordBatch> {
    let rows: Vec<_> = rows.iter().map(|&(batch, row)| (batch as usize, row as usize)).collect();
    let column = |at: usize| -> Result<ArrayRef> {
        let pieces = batches.iter().map(|batch| &**batch.column(at));
        let pieces: Vec<_> = pieces.map(|piece| form::as_dictionary(piece).map_or(piece, |(codes, _)| codes)).collect();
        let picked = interleave(&pieces, &rows)?;
        Ok(match form::as_dictionary(batches[0].column(at)) {
            Some((_, entries)) => form::dictionary(picked.as_primitive().clone(), Arc::clone(entries)),
            None => picked,
        })
    };
    form::batch(batches[0].schema_ref(), (0..batches[0].num_columns()).map(column).collect::<Result<_>>()?, rows.len())
}
