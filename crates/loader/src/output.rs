//! Writes rows to files, for an export or a backup.

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use expression::{ColumnWriter, TimeZone};
use formats::Encoder;
use indicatif::ProgressBar;
use model::TableColumn;
use serde::{Deserialize, Serialize};
use sql::CopyOptions;
use tokio::task::block_in_place;

use crate::{
    connection::Connection,
    csv::Dialect,
    new_file::{self, NewFile},
    parquet::ParquetWriter,
    rows::Rows,
    store::Location,
};

/// A file in a folder ends after about this much, and a table is asked for in parts that are stored in about as much.
pub const FILE_BYTES: u64 = 128 << 20;

/// One file, or a folder of them.
pub struct Output {
    location: Location,
    csv: Option<Dialect>,
    /// Only for a folder.
    file_bytes: Option<u64>,
    open: Option<(NewFile, Option<ParquetWriter>)>,
    made: Vec<Location>,
    pub saved: Vec<SavedFile>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedFile {
    pub name: String,
    pub bytes: u64,
    /// XXH3, of 64 bits.
    pub checksum: String,
}

impl Output {
    pub fn new(location: Location, csv: Option<Dialect>, file_bytes: Option<u64>) -> Self {
        Self { location, csv, file_bytes, open: None, made: Vec::new(), saved: Vec::new() }
    }

    /// Even no rows make a file, which has the columns.
    pub async fn write(&mut self, connection: &Connection, rows: &Rows, progress: &ProgressBar) -> Result<()> {
        let mut count = 0;
        self.begin_file(&rows.columns).await?;
        let take = async |batch: RecordBatch| {
            self.add(&rows.columns, &batch).await?;
            count += batch.num_rows() as u64;
            progress.inc(batch.num_rows() as u64);
            Ok(())
        };
        rows.read(connection, take).await?;
        let expected = rows.expected.unwrap_or(count);
        ensure!(count == expected, "{count} rows came, but the catalog counts {expected}");
        self.end_file().await
    }

    /// Removes what it has written, as far as that is possible.
    pub async fn remove(mut self) {
        if let Some((file, _)) = self.open.take() {
            file.abandon().await;
        }
        new_file::delete(self.made).await;
    }

    async fn add(&mut self, columns: &[TableColumn], batch: &RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        } else if self.open.is_none() {
            self.begin_file(columns).await?;
        }
        let options = self.csv_options();
        let (file, parquet) = self.open.as_mut().expect("it was just opened");
        let bytes = block_in_place(|| match parquet {
            Some(parquet) => parquet.write(batch),
            None => csv_lines(&options, columns, Some(batch)),
        })?;
        file.write(bytes).await?;
        let bytes = file.bytes + parquet.as_ref().map_or(0, ParquetWriter::held_bytes);
        if self.file_bytes.is_some_and(|limit| bytes >= limit) { self.end_file().await } else { Ok(()) }
    }

    async fn begin_file(&mut self, columns: &[TableColumn]) -> Result<()> {
        let location =
            if self.file_bytes.is_some() { self.location.join(&self.next_name())? } else { self.location.clone() };
        let (mut file, parquet) = (NewFile::create(location)?, self.csv.is_none().then(|| ParquetWriter::new(columns)));
        if self.csv.as_ref().is_some_and(|dialect| !dialect.no_header) {
            file.write(csv_lines(&self.csv_options(), columns, None)?).await?;
        }
        self.open = Some((file, parquet.transpose()?));
        Ok(())
    }

    async fn end_file(&mut self) -> Result<()> {
        let Some((mut file, parquet)) = self.open.take() else { return Ok(()) };
        if let Some(parquet) = parquet {
            file.write(block_in_place(|| parquet.finish())?).await?;
        }
        let saved =
            SavedFile { name: self.next_name(), bytes: file.bytes, checksum: file.finish(&mut self.made).await? };
        self.saved.push(saved);
        Ok(())
    }

    fn next_name(&self) -> String {
        format!("part-{:05}.{}", self.saved.len() + 1, if self.csv.is_some() { "csv" } else { "parquet" })
    }

    fn csv_options(&self) -> CopyOptions {
        self.csv.clone().unwrap_or_default().options(&self.location.to_string())
    }
}

/// A batch's rows, or else the header.
fn csv_lines(options: &CopyOptions, columns: &[TableColumn], batch: Option<&RecordBatch>) -> Result<Vec<u8>> {
    let named: Vec<_> = columns.iter().map(|column| (column.name.clone(), column.ty)).collect();
    let (encoder, mut out) = (Encoder::new(options, &named)?, Vec::new());
    let Some(batch) = batch else {
        encoder.names(&named, &mut out);
        return Ok(out);
    };
    let writer = |(array, column): (_, &TableColumn)| ColumnWriter::new(array, column.ty, TimeZone::default());
    let writers: Vec<_> = batch.columns().iter().zip(columns).map(writer).collect();
    (0..batch.num_rows()).for_each(|row| encoder.line(&writers, row, &mut out));
    Ok(out)
}
