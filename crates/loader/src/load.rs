//! `shardline load`.

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use files::{File, Format, Inference, Location, ReadOptions};
use indicatif::{HumanBytes, HumanCount};

use crate::{
    address::Address, byte_bar, connection::Connection, default_jobs, manifest, on_nodes, send::Sender, skew, warn,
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
    // Keeps the order of the files' rows, and names the first bad one. Off because one node then bounds the load (journal
    // 1420). Turn it on for a table that is to be pruned by the order in which it was loaded.
    /// Read the files here, even if the nodes could read them themselves
    #[arg(long)]
    through_client: bool,
    /// Threads that convert rows
    #[arg(long, default_value_t = default_jobs(), value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
    #[command(flatten)]
    options: ReadOptions,
    #[command(flatten)]
    address: Address,
}

impl Load {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let (started, files) =
            (Instant::now(), files::list(&self.sources, Location::parse, &self.options, Some(Arc::new(warn))).await?);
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
            warn(&warning);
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
        let name = &self.table;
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
            let truncate = format!("TRUNCATE {}", sql::quote_full_name(&table.name));
            // A node of an earlier release neither knows the clause nor needs it.
            if connection.rows::<0>(&format!("SAVEPOINT plain; {truncate}; RELEASE plain")).await.is_err() {
                connection.rows::<0>(&format!("ROLLBACK TO plain; RELEASE plain; {truncate} NOT ENFORCED")).await?;
            }
        }
        if !self.through_client
            && let Some(rows) =
                on_nodes::load(&self.address, connection, &table, &self.sources, &files, &self.options).await?
        {
            return Ok(rows);
        }
        let progress = byte_bar(format!("loading {name}"), bytes);
        let sender = Sender {
            table,
            options: self.options.clone(),
            jobs: self.jobs.into(),
            progress,
            skipped: Default::default(),
        };
        sender.send(connection, files).await
    }

    async fn definition(&self, files: &[(File, Format)]) -> Result<String> {
        let progress = byte_bar("finding the types".into(), files.iter().map(|(file, _)| file.bytes).sum());
        let inference = Inference {
            options: self.options.clone(),
            jobs: self.jobs.into(),
            most_blocks: usize::MAX,
            progress,
            warn: Arc::new(warn),
        };
        let columns = inference.columns(files).await?;
        let distribution = match &self.distributed_by {
            _ if self.replicated => "REPLICATED".into(),
            Some(key) => format!("BY ({key})"),
            None => format!("BY ({})", sql::quote(&columns.first().context("the files have no columns")?.name)),
        };
        Ok(sql::create_table(&self.table, &columns, &distribution))
    }
}
