//! Picking a frame's rows out of the batches in a sender's buffer, without flattening what the codec takes as it is.

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt32Array},
    compute::{concat, interleave},
    datatypes::SchemaRef,
};
use model::{Result, dictionary, form};

/// The texts of a whole buffer share one dictionary if that is no larger than this.
const MOST_ENTRIES: usize = 2048;
const MOST_ENTRIES_BYTES: usize = 48 << 10;

/// For a moment, a buffer holds a column of such values twice.
pub const JOINED_VALUE_BYTES: usize = 8;

/// A buffer's rows, numbered from the first of its first batch.
pub struct Picker {
    schema: SchemaRef,
    /// Each is in one piece, or in one for each batch.
    columns: Vec<Vec<ArrayRef>>,
    /// The number after each batch's last row.
    ends: Vec<usize>,
}

impl Picker {
    /// There is at least one batch. Narrow columns are joined, one at a time, since vectors can pick from one array.
    pub fn new(mut batches: Vec<RecordBatch>) -> Result<Self> {
        make_alike(&mut batches);
        let (schema, mut end) = (batches[0].schema(), 0);
        let mut columns = vec![Vec::new(); schema.fields().len()];
        let mut ends = Vec::new();
        for batch in batches {
            end += batch.num_rows();
            ends.push(end);
            columns.iter_mut().zip(batch.into_parts().1).for_each(|(pieces, piece)| pieces.push(piece));
        }
        for pieces in &mut columns {
            let values = pieces.iter().map(|piece| form::as_dictionary(piece).map_or(&**piece, |(codes, _)| codes));
            let values: Vec<_> = values.collect();
            if values[0].data_type().primitive_width().is_some_and(|bytes| bytes <= JOINED_VALUE_BYTES) {
                let whole = concat(&values)?;
                *pieces = vec![match form::as_dictionary(&pieces[0]) {
                    Some((_, entries)) => form::dictionary(whole.as_primitive().clone(), entries.clone()),
                    None => whole,
                }];
            }
        }
        Ok(Self { schema, columns, ends })
    }

    /// `rows` are in order.
    pub fn pick(&self, rows: &UInt32Array) -> Result<RecordBatch> {
        let places = std::cell::LazyCell::new(|| {
            let (mut batch, mut start) = (0, 0);
            let place = |&row: &u32| {
                while row as usize >= self.ends[batch] {
                    (start, batch) = (self.ends[batch], batch + 1);
                }
                (batch, row as usize - start)
            };
            Vec::from_iter(rows.values().iter().map(place))
        });
        let column = |pieces: &Vec<ArrayRef>| match &pieces[..] {
            [whole] => model::take(whole, rows),
            _ => Ok(interleave(&Vec::from_iter(pieces.iter().map(AsRef::as_ref)), &places)?),
        };
        form::batch(&self.schema, self.columns.iter().map(column).collect::<Result<_>>()?, rows.len())
    }
}

/// Gives each column one form in all batches. If that is a dictionary, they share its entries.
fn make_alike(batches: &mut [RecordBatch]) {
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
