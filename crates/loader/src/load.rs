//! `shardline load`.

use std::{collections::HashMap, sync::Arc, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use model::TableColumn;

use crate::{
    address::Address,
    byte_bar,
    connection::Connection,
    csv::Reading,
    default_jobs,
    exact::Conversion,
    manifest,
    new_table::{csv_columns, parquet_columns},
    send::Sender,
    skew,
    store::{File, Format, Location, Place},
    table_formats::Ancestors,
};

#[derive(Args)]
pub struct Load {
    /// The table, as it is written in SQL
    table: String,
    /// Files and folders, here or as s3://bucket/key. CSV may be compressed with gzip or Zstandard
    #[arg(required = true)]
    sources: Vec<String>,
    // Spares writing the table's definition. Off because it guesses the key (journal 336), and reading 1.97 GB of CSV
    // for the types took 5.6 s (journal 225). Turn it on for a first look at new files.
    /// Create the table, with the columns and types that the files have. CSV is read twice for it
    #[arg(long)]
    create: bool,
    /// The new table's distribution key [default: its first column]
    #[arg(long, value_name = "COLUMNS", requires = "create")]
    distributed_by: Option<String>,
    // Joins with the table then move none of its rows. That gain was not measured for this option, and no journal entry
    // covers it. Off because every node stores every row. Turn it on for small tables that many queries join.
    /// Keep the new table on every node
    #[arg(long, requires = "create", conflicts_with = "distributed_by")]
    replicated: bool,
    // Lets the guessed key and types be corrected first (journal 336 has a bad guess); there is no gain to measure. Off
    // because it loads nothing. Turn it on before creating a table that is to last.
    /// Only print the CREATE TABLE statement. This needs no cluster
    #[arg(long, requires = "create")]
    dry_run: bool,
    // Readers see the old rows or the new ones, and never an empty table; there is no gain to measure. Off because it
    // deletes, and fails with 40001 beside other writers (journal 430). Turn it on for a full reload.
    /// Remove the rows that the table has, in the same transaction
    #[arg(long, conflicts_with = "create")]
    truncate: bool,
    /// [default: by each file's name]
    #[arg(long)]
    format: Option<Format>,
    // Overrides signs that can be wrong; there is no gain to measure. Off because the files of such a table, read
    // without its log, give deleted and repeated rows. Turn it on only for files that belong to no table (journal 519).
    /// Load Parquet that is written as the files of Iceberg, Hudi or Delta Lake are, if it is in no table that can be seen
    #[arg(long)]
    plain_files: bool,
    /// The time zone of timestamps that name none
    #[arg(long, value_name = "ZONE", default_value = "UTC")]
    time_zone: String,
    // Loads values that their columns cannot keep; it also spares the checks (journal 1060). Off because a type that
    // --create chose from earlier files would change them without a word. Turn it on when the types are as you want them.
    /// Fit values to their columns as an INSERT does, by rounding them or dropping a time of day, an offset or leading zeros
    #[arg(long)]
    coerce: bool,
    /// Threads that convert rows
    #[arg(long, default_value_t = default_jobs(), value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    address: Address,
}

impl Load {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let (started, files) = (Instant::now(), self.files().await?);
        if self.dry_run {
            println!("{};", self.definition(&files).await?);
            return Ok(());
        }
        let unchecked = "nothing was loaded. To load a backup's files unchecked, copy them out of it";
        manifest::check_if_saved(&files).await.context(unchecked)?;
        let (count, bytes) = (files.len(), files.iter().map(|(file, _)| file.bytes).sum());
        let connection = self.address.connect().await?;
        let rows = self.write(&connection, files, bytes).await.context("nothing was loaded")?;
        connection.commit().await?;
        let (loaded, bytes, seconds) = (HumanCount(rows), HumanBytes(bytes), started.elapsed().as_secs_f64());
        let files = if count == 1 { "file" } else { "files" };
        crate::report(
            std::io::stdout(),
            format_args!("Loaded {loaded} rows into {} from {count} {files} of {bytes}, in {seconds:.1} s", self.table),
        );
        // The rows are saved, so a failure to look at them is no failure of the load.
        if let Ok(Some(warning)) = crate::interruptible(self.skew_warning(&connection, rows)).await {
            crate::report(std::io::stderr(), format_args!("warning: {warning}"));
        }
        Ok(())
    }

    async fn skew_warning(&self, connection: &Connection, rows: u64) -> Result<Option<String>> {
        if !self.create || self.replicated {
            return Ok(None);
        }
        let table = connection.relation(&self.table).await?.context("the table is gone")?;
        let key = self.distributed_by.clone().unwrap_or_else(|| sql::quote(&table.columns[0].name));
        skew::warning(connection, &table.name, &key, rows).await
    }

    async fn write(&self, connection: &Connection, files: Vec<(File, Format)>, bytes: u64) -> Result<u64> {
        let (name, conversion) = (&self.table, self.conversion()?);
        let mut definition = None;
        if self.create {
            ensure!(
                connection.relation(name).await?.is_none(),
                "{name} exists already. Leave out --create to add to it"
            );
            definition = Some(self.definition(&files).await?);
        }
        connection.run("BEGIN").await?;
        if let Some(definition) = definition {
            println!("{definition};");
            connection.run(&definition).await?;
        }
        let table = connection.relation(name).await?;
        let table = Arc::new(table.with_context(|| format!("there is no table {name}. Say --create to have it made"))?);
        if self.truncate {
            connection.run(&format!("TRUNCATE {}", sql::quote_full_name(&table.name))).await?;
        }
        let progress = byte_bar(format!("loading {name}"), bytes);
        let sender = Sender {
            reading: self.reading.for_columns(table.columns.len()),
            table,
            conversion,
            jobs: self.jobs.into(),
            are_plain: self.plain_files,
            progress,
        };
        sender.send(connection, files).await
    }

    fn conversion(&self) -> Result<Conversion> {
        Ok(Conversion { time_zone: expression::TimeZone::parse(&self.time_zone)?, coerces: self.coerce })
    }

    async fn files(&self) -> Result<Vec<(File, Format)>> {
        let (mut all, mut ancestors) = (Vec::new(), Ancestors::default());
        for source in &self.sources {
            let location = Location::parse(source)?;
            ancestors.check(&location).await?;
            let files = location.files().await?;
            ensure!(!files.is_empty(), "there are no files at {source}");
            for file in files {
                // A link in the folder may lead into a table.
                if let Place::Local(_) = file.location.place {
                    ancestors.check(&file.location).await?;
                }
                let Some(format) = self.format.or_else(|| Format::of(&file.location.to_string())) else {
                    bail!("cannot tell by its name whether {} is CSV or Parquet. Say --format", file.location);
                };
                if format == Format::Parquet && !self.plain_files {
                    ancestors.check_unlisted(&file.location)?;
                }
                all.push((file, format));
            }
        }
        check_once(&all).map(|()| all)
    }

    async fn definition(&self, files: &[(File, Format)]) -> Result<String> {
        let of = |wanted| files.iter().filter(move |(_, format)| *format == wanted).map(|(file, _)| file.clone());
        let (csv, parquet): (Vec<_>, Vec<_>) = (of(Format::Csv).collect(), of(Format::Parquet).collect());
        ensure!(csv.is_empty() || parquet.is_empty(), "--create needs files of one format");
        let columns = match csv.is_empty() {
            true => parquet_columns(parquet).await?,
            false => csv_columns(csv, &self.reading, self.conversion()?, self.jobs.into()).await?,
        };
        let columns: Vec<_> = columns.into_iter().map(|(name, ty)| TableColumn { name, ty, not_null: false }).collect();
        let distribution = match &self.distributed_by {
            _ if self.replicated => "REPLICATED".into(),
            Some(key) => format!("BY ({key})"),
            None => format!("BY ({})", sql::quote(&columns.first().context("the files have no columns")?.name)),
        };
        Ok(sql::create_table(&self.table, &columns, &distribution))
    }
}

/// Refuses a file that is reached twice, as through a link `latest`, unless it was named twice in the same way.
fn check_once(files: &[(File, Format)]) -> Result<()> {
    let mut seen = HashMap::new();
    for (file, _) in files {
        let Some(earlier) = seen.insert(file.location.identity(), file) else { continue };
        let (first, second) = (earlier.location.to_string(), file.location.to_string());
        ensure!(
            first == second && earlier.below.is_empty() && file.below.is_empty(),
            "the rows of {first} would be loaded twice, since it is reached again as {second}. Name sources that do not overlap"
        );
    }
    Ok(())
}
