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
    csv::{BYTE_ORDER_MARK, Dialect},
    new_file::{self, NewFile},
    parquet::ParquetWriter,
    rows::Rows,
    store::{Location, UNFINISHED_MARKER},
};

/// A file in a folder ends after about this much, and a table is asked for in parts that are stored in about as much.
pub const FILE_BYTES: u64 = 128 << 20;

/// One file, or a folder of them. None has its name until all are written.
pub struct Output {
    location: Location,
    csv: Option<Dialect>,
    /// Only for a folder.
    file_bytes: Option<u64>,
    open: Option<(NewFile, Option<ParquetWriter>)>,
    unnamed: Vec<NewFile>,
    /// The file that says that only some have their names, while it exists.
    marker: Option<Location>,
    is_naming: bool,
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
        Self {
            location,
            csv,
            file_bytes,
            open: None,
            unnamed: Vec::new(),
            marker: None,
            is_naming: false,
            made: Vec::new(),
            saved: Vec::new(),
        }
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

    /// Several files cannot get their names at one instant, so a marker lies among them until `unmark`. It is named like
    /// data and is none, so that other programs stumble over it too.
    pub async fn name_files(&mut self) -> Result<()> {
        if self.unnamed.len() > 1 {
            let mut marker = NewFile::create(self.location.join(&format!("{UNFINISHED_MARKER}{}", self.extension()))?)?;
            marker.write(b"Some files of this folder are missing since their export has not finished\n".into()).await?;
            marker.finish(&mut self.made).await?;
            self.marker = self.made.pop();
        }
        self.unnamed.reverse();
        while let Some(file) = self.unnamed.pop() {
            self.is_naming = true;
            let named = file.finish(&mut self.made).await;
            self.is_naming = false;
            named?;
        }
        Ok(())
    }

    /// To be called once `name_files` has succeeded.
    pub async fn unmark(&mut self) -> Result<()> {
        if let Some(marker) = &self.marker {
            new_file::delete(marker).await?;
        }
        self.marker = None;
        Ok(())
    }

    /// Removes what it has written, as far as that is possible.
    pub async fn remove(self) {
        for file in self.unnamed.into_iter().chain(self.open.map(|(file, _)| file)) {
            file.abandon().await;
        }
        // A request that was interrupted may yet name its file, and then the marker must still be there.
        if new_file::delete_all(&self.made).await && !self.is_naming {
            new_file::delete_all(self.marker.as_slice()).await;
        }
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
        // Readers drop a mark at the start of a file, so a value that begins with one needs another before it.
        if file.bytes == 0 && bytes.starts_with(BYTE_ORDER_MARK) {
            file.write(BYTE_ORDER_MARK.to_vec()).await?;
        }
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
        let name = self.next_name();
        let Some((file, parquet)) = &mut self.open else { return Ok(()) };
        if let Some(parquet) = parquet.take() {
            file.write(block_in_place(|| parquet.finish())?).await?;
        }
        file.close().await?;
        self.saved.push(SavedFile { name, bytes: file.bytes, checksum: file.checksum() });
        self.unnamed.extend(self.open.take().map(|(file, _)| file));
        Ok(())
    }

    fn next_name(&self) -> String {
        format!("part-{:05}.{}", self.saved.len() + 1, self.extension())
    }

    fn extension(&self) -> &'static str {
        if self.csv.is_some() { "csv" } else { "parquet" }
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
