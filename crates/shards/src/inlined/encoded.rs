//! Runs of inlined rows from many commits, and their way into columns.

use std::{borrow::Cow, ops::Range, sync::Arc};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use catalog::{Inlined, KeyHash, KeyRows};
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, RowId, SqlState, Table, Type, Version, schema_of};
use storage::RowDecoder;

/// No value takes more in an array, beside the bytes that it is stored in.
const VALUE_BYTES: usize = 16;

/// A run crosses the network about nine times, and is twice on each voter's disk. Shorter ones than this hardly shrink.
const LEAST_COMPRESSED_BYTES: usize = 192;

/// Plain copies of runs, one after the other. In their commits they lie all over the heap, and a scan would miss the processor's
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
    plain_bytes: usize,
}

/// Rows in the order of their commits.
pub(super) struct Columns {
    /// The table's, and then the ids.
    pub arrays: Vec<ArrayRef>,
    pub versions: Vec<Version>,
}

impl Run {
    /// The same run with its values decompressed, if they are not plain already.
    fn plain(self, values: &[u8]) -> Result<(Self, Cow<'_, [u8]>)> {
        if self.columns & KeyRows::COMPRESSED == 0 {
            return Ok((self, values.into()));
        }
        let plain = lz4_flex::decompress_size_prepended(values)
            .map_err(|error| Error::new(SqlState::DATA_CORRUPTED, format!("inlined rows are damaged: {error}")))?;
        Ok((Self { columns: self.columns & !KeyRows::COMPRESSED, ..self }, plain.into()))
    }

    pub fn push_to(self, decoder: &mut RowDecoder, values: &[u8]) -> Result<()> {
        let (Self { count, columns, .. }, values) = self.plain(values)?;
        decoder.push(&values, count as usize, columns as usize)
    }

    /// Gives the rows that follow the first `count`.
    fn push_first_to(self, decoder: &mut RowDecoder, values: &[u8], count: usize) -> Result<(Self, Vec<u8>)> {
        let (run, values) = self.plain(values)?;
        let rest = decoder.push_first(&values, count, run.columns as usize)?;
        let first = RowId { number: run.first.number + count as u64, ..run.first };
        Ok((Self { first, count: run.count - count as u32, plain_bytes: rest.len(), ..run }, rest.to_vec()))
    }
}

impl Runs {
    pub fn extend<'a>(&mut self, runs: impl Iterator<Item = (Run, &'a [u8])>) -> Result<()> {
        for (run, values) in runs {
            let (run, values) = run.plain(values)?;
            self.runs.push((run, self.values.len()..self.values.len() + values.len()));
            self.values.extend_from_slice(&values);
        }
        Ok(())
    }

    pub fn iter(&self) -> impl Iterator<Item = (Run, &[u8])> + Clone {
        self.runs.iter().map(|(run, range)| (*run, &self.values[range.clone()]))
    }

    pub fn memory_bytes(&self) -> usize {
        self.runs.capacity() * size_of::<(Run, Range<usize>)>() + self.values.capacity()
    }
}

/// Its rows have yet to be numbered.
pub(super) fn new_run(hash: KeyHash, count: usize, columns: usize, plain: &[u8]) -> KeyRows {
    let compressed = (plain.len() >= LEAST_COMPRESSED_BYTES).then(|| lz4_flex::compress_prepend_size(plain));
    let (mark, values) = match compressed.as_deref().filter(|it| it.len() < plain.len() / 8 * 7) {
        Some(compressed) => (KeyRows::COMPRESSED, compressed),
        None => (0, plain),
    };
    KeyRows { hash, first: 0, count: count as u32, columns: columns as u32 | mark, values: values.to_vec().into() }
}

pub(super) fn batch_of(table: &Table, arrays: Vec<ArrayRef>) -> Result<RecordBatch> {
    let types = table.columns.iter().map(|column| column.ty).chain([Type::BigInt; 2]);
    Ok(RecordBatch::try_new(schema_of(types), arrays)?)
}

pub(super) fn runs_of(made: Version, inlined: &Inlined) -> impl Iterator<Item = (Run, &[u8])> + Clone {
    inlined.rows.iter().map(move |it| {
        let first = RowId { write: inlined.write, number: it.first };
        (
            Run { made, hash: it.hash, first, count: it.count, columns: it.columns, plain_bytes: it.plain_bytes() },
            &it.values[..],
        )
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
    let row_bytes = table.columns.len().max(1) * VALUE_BYTES;
    // A run was bounded by the columns that its table had then. So a batch may have to end within one.
    let most_rows = (BATCH_BYTES / row_bytes).max(1);
    let mut rest: Option<(Run, Vec<u8>)> = None;
    let mut next_batch = move || {
        let begun = rest.take();
        let mut ahead = begun.iter().map(|(run, _)| *run).chain(runs.clone().map(|(run, _)| run));
        let (mut rows, mut bytes) = (0, 0);
        while bytes < BATCH_BYTES / 2
            && rows < BATCH_ROWS / 2
            && let Some(run) = ahead.next()
        {
            rows = most_rows.min(rows + run.count as usize);
            bytes += run.plain_bytes + run.count as usize * row_bytes;
        }
        if rows == 0 {
            return Ok(None);
        }
        memory::check()?;
        let mut decoder = RowDecoder::of_table(table, &is_read, rows);
        let mut versions = Vec::with_capacity(rows);
        let [mut writes, mut numbers] = [(); 2].map(|()| Vec::with_capacity(rows));
        let mut begun = begun.as_ref().map(|(run, values)| (*run, &values[..]));
        while versions.len() < rows
            && let Some((run, values)) = begun.take().or_else(|| runs.next())
        {
            let count = (run.count as usize).min(rows - versions.len());
            if count == run.count as usize {
                run.push_to(&mut decoder, values)?;
            } else {
                rest = Some(run.push_first_to(&mut decoder, values, count)?);
            }
            versions.resize(versions.len() + count, run.made);
            writes.resize(versions.len(), run.first.write as i64);
            numbers.extend((run.first.number as i64..).take(count));
        }
        let mut arrays = decoder.finish()?;
        arrays.extend([writes, numbers].map(|half| Arc::new(Int64Array::from(half)) as ArrayRef));
        Ok(Some(Columns { arrays, versions }))
    };
    Box::new(std::iter::from_fn(move || next_batch().transpose()))
}
