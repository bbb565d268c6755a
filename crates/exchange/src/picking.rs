//! Picking a frame's rows out of the batches in a sender's buffer, without flattening what the codec takes as it is.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, BooleanBufferBuilder, RecordBatch, make_array},
    buffer::{Buffer, NullBuffer},
    datatypes::{ArrowNativeType, SchemaRef},
};
use model::{Place, Result, dictionary, form, interleave};

use crate::runs::Runs;

/// The texts of a whole buffer share one dictionary if that is no larger than this.
const MOST_ENTRIES: usize = 2048;
const MOST_ENTRIES_BYTES: usize = 48 << 10;

/// Values of this size are put in order all at once, so for a moment a buffer holds one such column twice.
pub const ORDERED_VALUE_BYTES: usize = 8;

/// A buffer's rows in a new order.
pub enum Picker {
    Runs(Runs),
    Rows(Rows),
}

impl Picker {
    /// There is at least one batch, and `places` has the new position of each of their rows.
    pub fn new(mut batches: Vec<RecordBatch>, places: &[Vec<u32>]) -> Result<Self> {
        make_alike(&mut batches);
        Runs::new(batches, places).map(Self::Runs).or_else(|batches| Rows::new(batches, places).map(Self::Rows))
    }

    /// The batch may keep whole columns of the buffer alive.
    pub fn pick(&self, places: Range<usize>) -> Result<RecordBatch> {
        match self {
            Self::Runs(runs) => runs.pick(places),
            Self::Rows(rows) => rows.pick(places),
        }
    }
}

/// Rows that are picked one by one.
pub struct Rows {
    schema: SchemaRef,
    columns: Vec<Picked>,
    /// For each place in the order, a batch and a row in it. It is empty unless some column is in pieces.
    sources: Vec<Place>,
}

enum Picked {
    Ordered(ArrayRef),
    /// One for each batch, as they came.
    Pieces(Vec<ArrayRef>),
}

impl Rows {
    fn new(batches: Vec<RecordBatch>, places: &[Vec<u32>]) -> Result<Self> {
        let schema = batches[0].schema();
        let mut columns = vec![Vec::new(); schema.fields().len()];
        for batch in batches {
            columns.iter_mut().zip(batch.into_parts().1).for_each(|(pieces, piece)| pieces.push(piece));
        }
        let columns = columns.into_iter().map(|pieces| ordered(pieces, places)).collect::<Result<Vec<_>>>()?;
        let mut sources = Vec::new();
        if columns.iter().any(|column| matches!(column, Picked::Pieces(_))) {
            sources.resize(places.iter().map(Vec::len).sum(), Place::default());
            for (batch, places) in (0..).zip(places) {
                (0..).zip(places).for_each(|(row, &place)| sources[place as usize] = Place { batch, row });
            }
        }
        Ok(Self { schema, columns, sources })
    }

    fn pick(&self, rows: Range<usize>) -> Result<RecordBatch> {
        let sources = self.sources.get(rows.clone()).unwrap_or_default();
        let column = |column: &Picked| match column {
            Picked::Ordered(whole) => Ok(whole.slice(rows.start, rows.len())),
            Picked::Pieces(pieces) => interleave(&Vec::from_iter(pieces.iter().map(AsRef::as_ref)), sources),
        };
        form::batch(&self.schema, self.columns.iter().map(column).collect::<Result<_>>()?, rows.len())
    }
}

/// Reading a column once and writing to each receiver's part misses the cache once for each line. Picking each receiver's
/// rows from all over the column would miss it for each value.
fn ordered(pieces: Vec<ArrayRef>, places: &[Vec<u32>]) -> Result<Picked> {
    let data =
        |piece: &ArrayRef| form::as_dictionary(piece).map_or_else(|| piece.to_data(), |(codes, _)| codes.to_data());
    let (all, rows): (Vec<_>, usize) = (pieces.iter().map(data).collect(), places.iter().map(Vec::len).sum());
    let values = match all[0].data_type().primitive_width() {
        Some(4) => scatter::<u32>(&all, places, rows),
        Some(ORDERED_VALUE_BYTES) => scatter::<u64>(&all, places, rows),
        _ => return Ok(Picked::Pieces(pieces)),
    };
    let nulls = all.iter().any(|piece| piece.null_count() > 0).then(|| {
        let mut valid = BooleanBufferBuilder::new(rows);
        valid.append_n(rows, true);
        for (nulls, places) in all.iter().zip(places).filter_map(|(piece, places)| Some((piece.nulls()?, places))) {
            (!nulls.inner()).set_indices().for_each(|row| valid.set_bit(places[row] as usize, false));
        }
        NullBuffer::new(valid.finish())
    });
    let whole =
        make_array(ArrayData::builder(all[0].data_type().clone()).len(rows).add_buffer(values).nulls(nulls).build()?);
    Ok(Picked::Ordered(match form::as_dictionary(&pieces[0]) {
        Some((_, entries)) => form::dictionary(whole.as_primitive().clone(), entries.clone()),
        None => whole,
    }))
}

fn scatter<T: ArrowNativeType>(pieces: &[ArrayData], places: &[Vec<u32>], rows: usize) -> Buffer {
    let mut values = vec![T::default(); rows];
    for (piece, places) in pieces.iter().zip(places) {
        piece.buffer::<T>(0).iter().zip(places).for_each(|(&value, &place)| values[place as usize] = value);
    }
    values.into()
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
