//! A row group as batches of about the usual size.
//!
//! The library decodes a fixed number of rows at a time, and a footer tells only their average size. Where long values
//! lie together, so many rows can take hundreds of megabytes. Then the row group is begun again with fewer at a time.

use std::sync::Arc;

use anyhow::Result;
use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions},
    datatypes::{DataType, Field, Schema},
};
use formats::columns;
use model::BATCH_BYTES;

use super::{Decoder, ParquetFile, nested, numbers::Unusual, pages::BatchTooLarge};

/// A batch keeps all of its pages in memory.
const MOST_PAGES_BYTES: usize = 8 * BATCH_BYTES;

/// Each new beginning passes over the rows that were given, so there should be few.
const FEWER_ROWS_DIVISOR: usize = 16;

pub struct GroupReader {
    /// Takes the most rows of a batch, and `takes_numbers`.
    begin: Box<dyn Fn(usize, bool) -> Result<Decoder> + Send>,
    /// None while it is replaced.
    decoder: Option<Decoder>,
    most_rows: usize,
    /// Until our own decoder meets a page that it leaves to the library.
    takes_numbers: bool,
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
            begin: Box::new(move |rows, takes_numbers| {
                file.decoder(&file.metadata, group, &own, (rows, buffer_bytes), takes_numbers)
            }),
            decoder: None,
            most_rows,
            takes_numbers: true,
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
            let decoder = match &mut self.decoder {
                Some(decoder) => decoder,
                none => none.insert((self.begin)(self.most_rows, self.takes_numbers)?),
            };
            let batch_rows = decoder.batch_rows;
            decoder.pages.begin_batch(if batch_rows > 1 { MOST_PAGES_BYTES } else { usize::MAX });
            match decoder.next_batch() {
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
                Err(error) if error.is::<Unusual>() => {
                    (self.takes_numbers, self.repeated_rows, self.decoder) = (false, self.given_rows, None);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(self.slices.next())
    }
}

impl Decoder {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let others = self.batches.next().transpose().map_err(|error| self.pages.cause_of(error))?;
        if self.numbers.is_empty() {
            return Ok(others);
        }
        let rows = others.as_ref().map_or(0, RecordBatch::num_rows);
        let mut columns = others.map(|batch| batch.into_parts().1).unwrap_or_default();
        for (at, numbers) in &mut self.numbers {
            columns.insert(columns.len().min(*at), numbers.next(rows).map_err(|error| self.pages.cause_of(error))?);
        }
        let schema = Schema::new(Vec::from_iter(columns.iter().map(|it| Field::new("", it.data_type().clone(), true))));
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(Some(RecordBatch::try_new_with_options(schema.into(), columns, &options)?).filter(|_| rows > 0))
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

#[cfg(test)]
mod tests {
    use arrow::{
        array::{Int64Array, StringArray},
        compute::cast,
    };
    use parquet::{
        arrow::ArrowWriter,
        file::properties::{WriterProperties, WriterVersion},
    };
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{File, Location};

    fn random_file(dice: &mut StdRng) -> Vec<u8> {
        use DataType::*;
        let rows = dice.random_range(1..5000);
        let mut column = |ty: DataType| {
            let (span, run) = (1 << dice.random_range(0..20), dice.random_range(1..30));
            let (null_share, mut last) = ([0.0, 0.0, 0.02, 0.5, 1.0][dice.random_range(0..5)], None);
            let mut value = |row: usize| {
                if row.is_multiple_of(run) {
                    last = Some(dice.random_range(-span..span)).filter(|_| !dice.random_bool(null_share));
                }
                last
            };
            let numbers = cast(&Int64Array::from_iter((0..rows).map(&mut value)), &ty).unwrap();
            (ty.to_string(), numbers.clone(), numbers.null_count() > 0 || dice.random())
        };
        let mut columns =
            Vec::from([Int32, Int64, Float32, Float64, Decimal128(9, 2), Decimal128(18, 2)].map(&mut column));
        columns.insert(
            2,
            ("text".into(), Arc::new(StringArray::from_iter_values((0..rows).map(|it| it.to_string()))), true),
        );
        let batch = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
        let properties = WriterProperties::builder()
            .set_writer_version(if dice.random() { WriterVersion::PARQUET_1_0 } else { WriterVersion::PARQUET_2_0 })
            .set_dictionary_page_size_limit(1 << dice.random_range(4..20))
            .set_write_batch_size(50)
            .set_data_page_row_count_limit(dice.random_range(50..3000));
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    }

    /// With whether our decoder of numbers has lasted. None if the library fails, which it may do by a panic.
    fn read(bytes: &[u8], own: &[usize], most_rows: usize, takes_numbers: bool) -> Option<(Vec<ArrayRef>, bool)> {
        let stored = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&stored, bytes).unwrap();
        let location = Location::parse(stored.path().to_str().unwrap()).unwrap();
        let file = ParquetFile::open(File { location, bytes: bytes.len() as u64, below: String::new(), tag: None });
        let reader = GroupReader::new(Arc::new(file.ok()?), 0, own.into(), most_rows, BATCH_BYTES);
        let mut reader = GroupReader { takes_numbers, ..reader };
        let all = || std::iter::from_fn(|| reader.next_batch().transpose()).collect::<Result<Vec<_>>>();
        let batches = std::panic::catch_unwind(std::panic::AssertUnwindSafe(all)).ok()?.ok()?;
        let whole = |at| arrow::compute::concat(&Vec::from_iter(batches.iter().map(|it| &**it.column(at)))).ok();
        Some(((0..own.len()).map(whole).collect::<Option<_>>()?, reader.takes_numbers))
    }

    #[test]
    fn numbers_are_decoded_as_the_library_does_and_damage_is_left_to_it() {
        for seed in 0..200 {
            let mut dice = StdRng::seed_from_u64(seed);
            let (mut bytes, most_rows) = (random_file(&mut dice), dice.random_range(20..3000));
            let own = Vec::from_iter((0..7).filter(|&at| at == seed as usize % 7 || dice.random()));
            let wanted = read(&bytes, &own, most_rows, false).unwrap().0;
            assert_eq!(read(&bytes, &own, most_rows, true), Some((wanted, true)), "seed {seed}");

            let at = dice.random_range(4..bytes.len() / 2);
            bytes[at] = dice.random();
            if let Some((found, _)) = read(&bytes, &own, most_rows, true)
                && let Some((wanted, _)) = read(&bytes, &own, most_rows, false)
                && wanted.iter().all(|it| it.len() == found[0].len())
            {
                assert_eq!(found, wanted, "seed {seed}");
            }
        }
    }
}
