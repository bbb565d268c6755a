//! Runs of inlined rows from many commits, and their way into columns.

use std::{ops::Range, sync::Arc};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use catalog::{Inlined, KeyHash};
use model::{BATCH_BYTES, BATCH_ROWS, Result, RowId, Table, Type, Version, schema_of};
use storage::RowDecoder;

/// No value takes more in an array, beside the bytes that it is stored in.
const VALUE_BYTES: usize = 16;

/// Copies of runs, one after the other. In their commits they lie all over the heap, and a scan would miss the processor's
/// cache three times for each.
#[derive(Clone, Default)]
pub(super) struct Runs {
    runs: Vec<(Run, Range<usize>)>,
    values: Vec<u8>,
}

/// As `KeyRows`, without the values.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub made: Version,
    pub hash: KeyHash,
    first: RowId,
    count: u32,
    columns: u32,
}

/// Rows in the order of their commits.
pub(super) struct Columns {
    /// The table's, and then the ids.
    pub arrays: Vec<ArrayRef>,
    pub versions: Vec<Version>,
}

impl Runs {
    pub fn extend<'a>(&mut self, runs: impl Iterator<Item = (Run, &'a [u8])>) {
        for (run, values) in runs {
            self.runs.push((run, self.values.len()..self.values.len() + values.len()));
            self.values.extend_from_slice(values);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Run, &[u8])> + Clone {
        self.runs.iter().map(|(run, range)| (*run, &self.values[range.clone()]))
    }

    pub fn memory_bytes(&self) -> usize {
        self.runs.capacity() * size_of::<(Run, Range<usize>)>() + self.values.capacity()
    }
}

pub(super) fn batch_of(table: &Table, arrays: Vec<ArrayRef>) -> Result<RecordBatch> {
    let types = table.columns.iter().map(|column| column.ty).chain([Type::BigInt; 2]);
    Ok(RecordBatch::try_new(schema_of(types), arrays)?)
}

pub(super) fn runs_of(made: Version, inlined: &Inlined) -> impl Iterator<Item = (Run, &[u8])> + Clone {
    inlined.rows.iter().map(move |it| {
        let first = RowId { write: inlined.write, number: it.first };
        (Run { made, hash: it.hash, first, count: it.count, columns: it.columns }, &it.values[..])
    })
}

/// All columns, in batches of a bounded size.
pub(super) fn decode<'a>(
    table: &'a Table,
    commits: Vec<&'a Inlined>,
) -> Box<dyn Iterator<Item = Result<Columns>> + Send + 'a> {
    let commits: Arc<[_]> = commits.into();
    decode_runs(table, |_| true, (0..commits.len()).flat_map(move |at| runs_of(Version::default(), commits[at])))
}

/// The same for the columns at some positions. The others have no values.
pub(super) fn decode_runs<'a>(
    table: &'a Table,
    is_read: impl Fn(usize) -> bool + Send + 'a,
    mut runs: impl Iterator<Item = (Run, &'a [u8])> + Clone + Send + 'a,
) -> Box<dyn Iterator<Item = Result<Columns>> + Send + 'a> {
    let mut next_batch = move || {
        let (mut ahead, mut taken, mut rows, mut bytes) = (runs.clone(), 0, 0, 0);
        while bytes < BATCH_BYTES / 2
            && rows < BATCH_ROWS / 2
            && let Some((run, values)) = ahead.next()
        {
            (taken, rows) = (taken + 1, rows + run.count as usize);
            bytes += values.len() + run.count as usize * table.columns.len() * VALUE_BYTES;
        }
        if taken == 0 {
            return Ok(None);
        }
        memory::check()?;
        let mut decoder = RowDecoder::of_some_columns(table.columns.iter().map(|it| it.ty), &is_read, rows);
        let mut versions = Vec::with_capacity(rows);
        let [mut writes, mut numbers] = [(); 2].map(|()| Vec::with_capacity(rows));
        for (Run { made, first, count, columns, .. }, values) in runs.by_ref().take(taken) {
            decoder.push(values, count as usize, columns as usize)?;
            versions.resize(versions.len() + count as usize, made);
            writes.resize(versions.len(), first.write as i64);
            numbers.extend((first.number as i64..).take(count as usize));
        }
        let mut arrays = decoder.finish()?;
        arrays.extend([writes, numbers].map(|half| Arc::new(Int64Array::from(half)) as ArrayRef));
        Ok(Some(Columns { arrays, versions }))
    };
    Box::new(std::iter::from_fn(move || next_batch().transpose()))
}
