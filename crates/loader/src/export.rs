//! `shardline export`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};

use crate::{
    address::Address,
    connection::Connection,
    csv::Dialect,
    interruptible,
    output::{FILE_BYTES, Output},
    row_bar,
    rows::{Objects, Rows},
    store::{Format, Location},
};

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
        // Only a statement fixes the snapshot. Columns that are described before it may be those of another table by then.
        connection.run("SELECT 1").await?;
        let csv = (self.format.or(named) == Some(Format::Csv)).then(|| self.dialect.clone());
        if csv.is_none() {
            connection.run("SET LOCAL shardline.decimals = on").await?;
        }
        let rows = self.rows(&connection).await?;

        let mut output = Output::new(location, csv, named.is_none().then_some(self.file_bytes));
        let progress = row_bar("exporting".into(), rows.expected);
        let written = async {
            interruptible(output.write(&connection, &rows, &progress)).await?;
            output.name_files().await?;
            output.unmark().await
        };
        if let Err(error) = written.await {
            output.remove().await;
            return Err(error.context("nothing was exported"));
        }
        let (rows, bytes) = (HumanCount(progress.position()), HumanBytes(output.saved.iter().map(|it| it.bytes).sum()));
        drop(progress);
        crate::report(std::io::stdout(), format_args!("Exported {rows} rows to {}: {bytes}", self.destination));
        Ok(())
    }

    async fn rows(&self, connection: &Connection) -> Result<Rows> {
        let source = self.source.trim().trim_end_matches(';');
        // A name has spaces only within quotes.
        if source.split('"').step_by(2).any(|unquoted| unquoted.contains(|it: char| it.is_whitespace() || it == '(')) {
            return Rows::of_query(connection, source).await;
        }
        let relation = connection.relation(source).await?.with_context(|| format!("there is no table {source}"))?;
        Rows::of_relation(connection, &relation.name, &Objects::list(connection).await?, self.file_bytes).await
    }
}
