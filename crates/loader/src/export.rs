//! `shardline export`.

use anyhow::{Context, Result};
use clap::Args;
use files::{FILE_BYTES, Format, Location, WriteOptions};
use indicatif::{HumanBytes, HumanCount};
use model::{Numeric, TableColumn, Type};
use tokio_postgres::error::SqlState;

use crate::{
    address::Address,
    connection::Connection,
    interruptible, on_nodes,
    output::Output,
    row_bar,
    rows::{Objects, Rows},
};

#[derive(Args)]
pub struct Export {
    /// A table or a view, as it is written in SQL, or a query
    source: String,
    /// A file that ends in .parquet, .csv or .tsv, or else a folder for as many as it takes; here or as s3://bucket/key
    destination: String,
    // Gives files of about 128 MiB that are numbered from one. Off because one node then bounds the export (journal 1422).
    // Turn it on if few files matter more than time.
    /// Write the files here, even if the nodes could write them themselves
    #[arg(long)]
    through_client: bool,
    /// The size at which this command ends a file in a folder, and begins the next
    #[arg(long, value_name = "BYTES", default_value_t = FILE_BYTES)]
    file_bytes: u64,
    #[command(flatten)]
    options: WriteOptions,
    #[command(flatten)]
    address: Address,
}

impl Export {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let (location, is_one_file) =
            (Location::parse(&self.destination)?, WriteOptions::is_one_file(&self.destination)?);
        location.check_unused().await?;
        let connection = self.address.connect().await?;
        connection.run("BEGIN READ ONLY").await?;
        // Only a statement fixes the snapshot. Columns that are described before it may be those of another table by then.
        connection.run("SELECT 1").await?;
        if self.options.format_of(&self.destination) == Format::Parquet {
            connection.run("SET LOCAL shardline.decimals = on").await?;
        }
        let rows = self.rows(&connection).await?;
        // One file is written by one machine, and this one's cores are not serving queries.
        if !self.through_client
            && !is_one_file
            && let Some(rows) = on_nodes::export(&self.address, &connection, &rows, &location, &self.options).await?
        {
            crate::report(
                std::io::stdout(),
                format_args!("Exported {} rows to {}", HumanCount(rows), self.destination),
            );
            return Ok(());
        }

        connection.run("SAVEPOINT export").await?;
        match self.write(&connection, &rows, location.clone(), is_one_file).await {
            Err(error) if error.root_cause().to_string().starts_with(expression::UNFIT_DECIMAL) => {
                connection.run("ROLLBACK TO export").await?;
                self.write(&connection, &with_fitting_scales(&connection, &rows).await?, location, is_one_file).await
            }
            outcome => outcome,
        }
    }

    async fn write(&self, connection: &Connection, rows: &Rows, location: Location, is_one_file: bool) -> Result<()> {
        let mut output =
            Output::new(location, &rows.columns, &self.options, (!is_one_file).then_some(self.file_bytes))?;
        let progress = row_bar("exporting".into(), rows.expected);
        let written = async {
            interruptible(output.write(connection, rows, &progress)).await?;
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
        let objects = Objects::list(connection).await?;
        let rows = Rows::of_relation(connection, &relation.name, &objects, self.file_bytes).await?;
        if rows.expected.is_some() && !sees_every_row(connection, &relation.name).await? {
            return Rows::of_query(connection, &format!("TABLE {}", sql::quote_full_name(&relation.name))).await;
        }
        Ok(rows)
    }
}

/// The same rows, in which very large or very small quotients have as many places as their values need.
async fn with_fitting_scales(connection: &Connection, rows: &Rows) -> Result<Rows> {
    let (mut outputs, source) = (Vec::new(), &rows.source);
    for TableColumn { name, ty, .. } in &rows.columns {
        let mut output = expression::quote_ident(name).to_string();
        if let Type::Numeric(Numeric { precision, scale }) = *ty {
            let places = format!("max(length(rtrim(split_part({output}::text, '.', 2), '0')))");
            let whole = format!("max(length(ltrim(trunc(abs({output}))::text, '0')))");
            let is_unfit = format!("{places} > {scale} OR {whole} > {}", precision - scale);
            let needs =
                format!("SELECT {places} FROM {source} q HAVING ({is_unfit}) AND {whole} + {places} <= {precision}");
            if let Some([places]) = connection.rows(&needs).await?.pop() {
                output = format!("{output}::numeric({precision}, {places})");
            }
        }
        outputs.push(output);
    }
    Rows::of_query(connection, &format!("SELECT {} FROM {source} q", outputs.join(", "))).await
}

/// Under row policies, the catalog's count says nothing of how many rows should come, and a table has no parts.
async fn sees_every_row(connection: &Connection, table: &model::FullName) -> Result<bool> {
    let probe = format!("SAVEPOINT probe; SET LOCAL row_security = off; EXPLAIN TABLE {}", sql::quote_full_name(table));
    let outcome = connection.client.batch_execute(&probe).await;
    connection.rows::<0>("ROLLBACK TO probe; RELEASE probe").await?;
    Ok(!outcome.is_err_and(|error| error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE)))
}
