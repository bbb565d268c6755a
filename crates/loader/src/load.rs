//! `shardline load`.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use model::{TableColumn, Type};
use tokio::task::spawn_blocking;

use crate::{
    byte_bar,
    connection::{Address, Connection},
    csv::{CsvFile, Dialect},
    default_jobs,
    infer::{Guess, guesses},
    manifest,
    parquet::ParquetFile,
    send::{FOOTERS_AHEAD, Sender, check_folders},
    skew,
    store::{File, Format, Location, Place},
    table_formats::Ancestors,
};

/// Each holds some megabytes, and has its chunks judged on all threads.
const FILES_INFERRED_AT_ONCE: usize = 4;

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
    /// Threads that convert rows
    #[arg(long, default_value_t = default_jobs(), value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
    #[command(flatten)]
    dialect: Dialect,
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
        let (name, time_zone) = (&self.table, expression::TimeZone::parse(&self.time_zone)?);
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
            table,
            dialect: self.dialect.clone(),
            time_zone,
            jobs: self.jobs.into(),
            are_plain: self.plain_files,
            progress,
        };
        sender.send(connection, files).await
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
        let columns = if csv.is_empty() { parquet_columns(parquet).await? } else { self.csv_columns(csv).await? };
        let columns: Vec<_> = columns.into_iter().map(|(name, ty)| TableColumn { name, ty, not_null: false }).collect();
        let distribution = match &self.distributed_by {
            _ if self.replicated => "REPLICATED".into(),
            Some(key) => format!("BY ({key})"),
            None => format!("BY ({})", sql::quote(&columns.first().context("the files have no columns")?.name)),
        };
        Ok(sql::create_table(&self.table, &columns, &distribution))
    }

    /// Names are put in lower case, as SQL does with those that are not in quotes.
    async fn csv_columns(&self, files: Vec<File>) -> Result<Vec<(String, Type)>> {
        let progress = byte_bar("finding the types".into(), files.iter().map(|file| file.bytes).sum());
        let infer = |file| {
            let (dialect, progress, jobs) = (self.dialect.clone(), progress.clone(), self.jobs.into());
            async move { spawn_blocking(move || infer_file(&file, &dialect, progress, jobs)).await? }
        };
        let (mut files, mut columns) = (stream::iter(files).map(infer).buffered(FILES_INFERRED_AT_ONCE), Vec::new());
        while let Some(found) = files.try_next().await? {
            for (name, guess) in found {
                let known = column(&mut columns, name.to_lowercase(), guess);
                *known = known.and(guess);
            }
        }
        Ok(columns.into_iter().map(|(name, guess)| (name, guess.ty())).collect())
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

fn infer_file(file: &File, dialect: &Dialect, progress: ProgressBar, jobs: usize) -> Result<Vec<(String, Guess)>> {
    let Some(CsvFile { layout, chunks }) = CsvFile::open(file, dialect, progress)? else { return Ok(Vec::new()) };
    check_folders(file, &layout.names, &[])?;
    let (layout, runtime) = (Arc::new(layout), tokio::runtime::Handle::current());
    let (mut all, mut judging) = (vec![Guess::default(); layout.names.len()], std::collections::VecDeque::new());
    let mut add = |found: Vec<Guess>| all.iter_mut().zip(found).for_each(|(known, guess)| *known = known.and(guess));
    for chunk in chunks {
        let (chunk, layout) = (chunk?, layout.clone());
        judging.push_back(spawn_blocking(move || guesses(&chunk, &layout.options, layout.names.len())));
        if judging.len() >= jobs {
            add(runtime.block_on(judging.pop_front().expect("one was just added"))?);
        }
    }
    for judged in judging {
        add(runtime.block_on(judged)?);
    }
    Ok(layout.names.iter().cloned().zip(all).collect())
}

/// Names that differ only in case are one column, named in lower case, unless some file has both.
async fn parquet_columns(files: Vec<File>) -> Result<Vec<(String, Type)>> {
    let (mut files, mut spellings) = (stream::iter(files).map(ParquetFile::open).buffered(FOOTERS_AHEAD), Vec::new());
    let mut told_apart_by_case = HashSet::new();
    while let Some(ParquetFile { file, columns: found, .. }) = files.try_next().await? {
        check_folders(&file, &found.iter().map(|column| column.name.clone()).collect::<Vec<_>>(), &[])?;
        let mut in_this_file = HashSet::new();
        for TableColumn { name, ty, .. } in found {
            told_apart_by_case.extend(in_this_file.replace(name.to_lowercase()));
            let known = column(&mut spellings, name.clone(), ty);
            let [a, b] = [*known, ty].map(sql::declaration);
            let differs =
                || format!("column {name} is {b} in {}, but {a} before. Create the table first", file.location);
            *known = wider(*known, ty).with_context(differs)?;
        }
    }
    let mut seen = HashSet::new();
    let respelled: HashSet<_> = spellings.iter().filter_map(|(name, _)| seen.replace(name.to_lowercase())).collect();
    let (merged, mut columns) = (&respelled - &told_apart_by_case, Vec::new());
    for (name, ty) in spellings {
        let known = column(&mut columns, merged.get(&name.to_lowercase()).unwrap_or(&name).clone(), ty);
        let [a, b] = [*known, ty].map(sql::declaration);
        let differs =
            || format!("column {name} is {b}, but {a} where its name has another case. Create the table first");
        *known = wider(*known, ty).with_context(differs)?;
    }
    Ok(columns)
}

/// The one that holds every value of the other.
fn wider(a: Type, b: Type) -> Option<Type> {
    let holds = |wide: Type, narrow: Type| match (wide, narrow) {
        (Type::Numeric(wide), Type::Numeric(narrow)) => {
            wide.scale >= narrow.scale && wide.precision - wide.scale >= narrow.precision - narrow.scale
        }
        _ => narrow == Type::Unknown || narrow.widens_to(wide),
    };
    holds(a, b).then_some(a).or(holds(b, a).then_some(b))
}

/// What is known of the column of this name. A new one is added at the end.
fn column<T>(columns: &mut Vec<(String, T)>, name: String, first: T) -> &mut T {
    let at = columns.iter().position(|(known, _)| *known == name).unwrap_or(columns.len());
    if at == columns.len() {
        columns.push((name, first));
    }
    &mut columns[at].1
}
