//! `shardline export`, and the writing of rows to files, which a backup shares.

use std::{pin::pin, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use clap::Args;
use expression::{ColumnWriter, TimeZone};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use interchange::{Chunk, Cutter, Encoder, Parser, Tuples};
use model::{FullName, TableColumn, Type};
use serde::{Deserialize, Serialize};
use sql::{CopyFormat, CopyOptions};
use tokio::task::{block_in_place, spawn_blocking};

use crate::{
    connection::{Address, Connection, literal, refusal},
    csv::Dialect,
    explained, interruptible,
    parquet::ParquetWriter,
    row_bar,
    store::{Format, Location, NewFile},
};

/// A file in a folder ends after about this much, and a table is asked for in parts that are stored in about as much.
pub const FILE_BYTES: u64 = 128 << 20;

/// Chunks that are being parsed while the one before is written.
const CHUNKS_AHEAD: usize = 4;

#[derive(Args)]
pub struct Export {
    /// A table or a view, as it is written in SQL, or a query
    source: String,
    /// A file that ends in .parquet, .csv or .tsv, or else a folder for as many as it takes; here or as s3://bucket/key
    destination: String,
    /// [default: by the file's name, or parquet]
    #[arg(long)]
    format: Option<Format>,
    #[arg(long, hide = true, default_value_t = FILE_BYTES)]
    file_bytes: u64,
    #[command(flatten)]
    dialect: Dialect,
    #[command(flatten)]
    address: Address,
}

impl Export {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let (location, named) = (Location::parse(&self.destination)?, Format::of(&self.destination));
        let is_compressed = [".gz", ".zst"].iter().any(|end| self.destination.ends_with(end));
        ensure!(!is_compressed, "compressed CSV is not supported. Parquet is compressed");
        let is_other = [".json", ".jsonl", ".xlsx", ".txt", ".arrow"].iter().any(|end| self.destination.ends_with(end));
        ensure!(!is_other, "a file's name must end in .parquet, .csv or .tsv. Any other name would be a folder's");
        location.check_unused().await?;
        let connection = self.address.connect().await?;
        connection.run("BEGIN READ ONLY").await?;
        let rows = self.rows(&connection).await?;

        let csv = (self.format.or(named) == Some(Format::Csv)).then(|| self.dialect.clone());
        let mut output = Output::new(location, csv, named.is_none().then_some(self.file_bytes));
        let progress = row_bar("exporting".into(), rows.expected);
        if let Err(error) = interruptible(output.write(&connection, &rows, &progress)).await {
            output.remove().await;
            return Err(error.context("nothing was exported"));
        }
        let (rows, bytes) = (HumanCount(progress.position()), HumanBytes(output.saved.iter().map(|it| it.bytes).sum()));
        drop(progress);
        println!("Exported {rows} rows to {}: {bytes}", self.destination);
        Ok(())
    }

    async fn rows(&self, connection: &Connection) -> Result<Rows> {
        let source = self.source.trim().trim_end_matches(';');
        // A name has spaces only within quotes.
        if source.split('"').step_by(2).any(|unquoted| unquoted.contains(|it: char| it.is_whitespace() || it == '(')) {
            return Rows::of_query(connection, source).await;
        }
        let relation = connection.relation(source).await?.with_context(|| format!("there is no table {source}"))?;
        Rows::of_relation(connection, &relation.name, self.file_bytes).await
    }
}

/// What is to be written.
pub struct Rows {
    columns: Vec<TableColumn>,
    /// The COPY statements that give them.
    statements: Vec<String>,
    /// The catalog's count, for a table.
    pub expected: Option<u64>,
}

impl Rows {
    async fn of_query(connection: &Connection, query: &str) -> Result<Self> {
        let columns = connection.columns(query).await?;
        for (at, TableColumn { name, .. }) in columns.iter().enumerate() {
            let is_first = columns[..at].iter().all(|earlier| earlier.name != *name);
            ensure!(is_first, "the query has two columns called \"{name}\". Give one another name with AS");
        }
        Ok(Self { columns, statements: vec![format!("COPY ({query}\n) TO STDOUT (FORMAT binary)")], expected: None })
    }

    /// A node keeps a whole answer on its disk before it sends any, so a large table is asked for a few shards at a time.
    pub async fn of_relation(connection: &Connection, name: &FullName, part_bytes: u64) -> Result<Self> {
        let quoted = sql::quote_full_name(name);
        let mut rows = Self::of_query(connection, &format!("SELECT * FROM {quoted}")).await?;
        let sql = format!(
            "SELECT rows, bytes, distribution, (SELECT count(DISTINCT shard) FROM shardline.shards) \
             FROM shardline.tables WHERE schema = {} AND name = {}",
            literal(&name.schema),
            literal(&name.name)
        );
        if let Some([count, bytes, distribution, shards]) = connection.rows(&sql).await?.pop() {
            rows.expected = Some(count.parse()?);
            let parts = bytes.parse::<u64>()?.div_ceil(part_bytes.max(1)).min(shards.parse()?);
            if parts > 1 && distribution != "REPLICATED" {
                let copy = |part| format!("COPY {quoted} TO STDOUT (FORMAT binary, PART '{part}/{parts}')");
                rows.statements = (1..=parts).map(copy).collect();
            }
        }
        Ok(rows)
    }

    async fn batches(
        &self,
        connection: &Connection,
        sql: &str,
    ) -> Result<impl Stream<Item = Result<RecordBatch>> + use<>> {
        // A quotient may have two more places than a column of `numeric`, and is rounded to those.
        let declared = |column: &TableColumn| match column.ty {
            Type::Numeric(numeric) => {
                TableColumn { ty: Type::numeric(numeric.precision, numeric.scale), ..column.clone() }
            }
            _ => column.clone(),
        };
        let parser = Arc::new(Parser {
            origin: "the answer".into(),
            table: String::new(),
            columns: self.columns.iter().map(declared).collect(),
            options: CopyOptions { format: CopyFormat::Binary, ..Dialect::default().options("") },
            time_zone: TimeZone::default(),
        });
        let messages = Box::pin(connection.client.copy_out(sql).await.map_err(refusal)?);
        let cut = |(mut messages, tuples): (std::pin::Pin<Box<tokio_postgres::CopyOutStream>>, Option<Tuples>)| async {
            let Some(mut tuples) = tuples else { return anyhow::Ok(None) };
            while let Some(message) = messages.try_next().await.map_err(refusal)? {
                tuples.push(&message);
                if let Some(chunk) = tuples.next_chunk()? {
                    return Ok(Some((chunk, (messages, Some(tuples)))));
                }
            }
            Ok(Some((tuples.finish()?, (messages, None))))
        };
        let parse = move |chunk: Chunk| {
            let parser = parser.clone();
            let parsed = spawn_blocking(move || parser.parse(&chunk));
            async { parsed.await?.map_err(explained) }
        };
        let tuples = Tuples::new("the answer", self.columns.len());
        Ok(stream::try_unfold((messages, Some(tuples)), cut).map_ok(parse).try_buffered(CHUNKS_AHEAD))
    }
}

#[derive(Serialize, Deserialize)]
pub struct SavedFile {
    pub name: String,
    pub bytes: u64,
    /// XXH3, of 64 bits.
    pub checksum: String,
}

/// One file, or a folder of them.
pub struct Output {
    location: Location,
    csv: Option<Dialect>,
    /// Only for a folder.
    file_bytes: Option<u64>,
    open: Option<(NewFile, Option<ParquetWriter>)>,
    begun: Vec<Location>,
    pub saved: Vec<SavedFile>,
}

impl Output {
    pub fn new(location: Location, csv: Option<Dialect>, file_bytes: Option<u64>) -> Self {
        Self { location, csv, file_bytes, open: None, begun: Vec::new(), saved: Vec::new() }
    }

    /// Even no rows make a file, which has the columns.
    pub async fn write(&mut self, connection: &Connection, rows: &Rows, progress: &ProgressBar) -> Result<()> {
        let mut count = 0;
        self.begin_file(&rows.columns).await?;
        for sql in &rows.statements {
            let mut batches = pin!(rows.batches(connection, sql).await?);
            while let Some(batch) = batches.next().await.transpose()? {
                self.add(&rows.columns, &batch).await?;
                count += batch.num_rows() as u64;
                progress.inc(batch.num_rows() as u64);
            }
        }
        let expected = rows.expected.unwrap_or(count);
        ensure!(count == expected, "{count} rows came, but the catalog counts {expected}");
        self.end_file().await
    }

    /// Removes what it has written, as far as that is possible.
    pub async fn remove(mut self) {
        if let Some((file, _)) = self.open.take() {
            file.abandon().await;
        }
        for location in self.begun {
            location.delete().await.ok();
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
        file.write(bytes).await?;
        let bytes = file.bytes + parquet.as_ref().map_or(0, ParquetWriter::held_bytes);
        if self.file_bytes.is_some_and(|limit| bytes >= limit) { self.end_file().await } else { Ok(()) }
    }

    async fn begin_file(&mut self, columns: &[TableColumn]) -> Result<()> {
        let location =
            if self.file_bytes.is_some() { self.location.join(&self.next_name())? } else { self.location.clone() };
        let (mut file, parquet) = (location.create(), self.csv.is_none().then(|| ParquetWriter::new(columns)));
        self.begun.push(location);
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
        let saved = SavedFile { name: self.next_name(), bytes: file.bytes, checksum: file.finish().await? };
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
