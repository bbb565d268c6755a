//! `shardline restore`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use files::{File, Format, Location, ReadOptions};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use model::{FullName, TableColumn, Type};
use tokio_postgres::error::SqlState;

use crate::{
    address::Address,
    byte_bar,
    connection::{Connection, Relation, refusal},
    default_jobs,
    definitions::{self, Without, cannot_restore},
    increments::Increments,
    manifest::{Manifest, SavedTable},
    on_nodes, only,
    output::SavedFile,
    partitions::LeftOutRows,
    rows::Objects,
    send::Sender,
};

const FILES_CHECKED_AT_ONCE: usize = 4;

/// That of a node of 128 MiB.
const USUAL_VALUE_LIMIT_BYTES: usize = 2 << 20;

/// What a failed restore has made is dropped within a lease of its node's death, and its names are taken until then.
const NAME_PATIENCE: Duration = Duration::from_secs(120);
const NAME_POLL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Restore {
    /// The backup's folder, here or as s3://bucket/key
    source: String,
    // Finds a bad backup before it is needed; its time was not measured. Off because it restores nothing. Turn it on
    // after each backup, and before an upgrade (journal 502, 503).
    /// Only check that every statement and every row could be restored. This needs no cluster. If one is named, its
    /// nodes' memory decides how long a row may be
    #[arg(long)]
    check: bool,
    // Turn it on if a file's pages are too large for the nodes. Off because one node then bounds the restore (journal 1424).
    /// Read the files here, even if the nodes could do so themselves
    #[arg(long)]
    through_client: bool,
    /// Restore the snapshot that was taken at exactly this time, and not the last one
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// Restore only this table, named as in SQL, and no view or role. It may be given many times
    #[arg(long, value_name = "TABLE")]
    only: Vec<String>,
    #[command(flatten)]
    without: Without,
    #[command(flatten)]
    address: Address,
}

impl Restore {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let root = Location::parse(&self.source)?;
        let mut manifest = Increments::list(&root).await?.chosen(self.at.as_deref()).await?;
        let forgotten_roles = if self.only.is_empty() { Vec::new() } else { only::keep(&mut manifest, &self.only)? };
        let left_out = self.without.apply(&mut manifest)?;
        for statement in &manifest.broken_views {
            let warning = "this view was broken when the backup was made, and is left out";
            crate::report(std::io::stderr(), format_args!("warning: {warning}: {statement}"));
        }
        if self.check {
            self.check(&root, &manifest).await?;
            println!("Checked {}", manifest.summary());
            return Ok(());
        }
        let connection = self.address.connect().await?;
        let present = Objects::list(&connection).await?.names;
        if !self.only.is_empty() {
            only::leave_out_present(&mut manifest, &present);
        }
        let mut notes = only::leave_out_schemas_in_use(&mut manifest, &present, &connection).await?;
        let first = manifest.tables.first().and_then(|table| Some(table.all_files().next()?.name));
        let on_nodes = match first.filter(|_| !self.through_client) {
            Some(path) if let Ok(Some(file)) = root.join(&path)?.file().await => {
                on_nodes::can_restore(&connection, &(file, Format::Parquet)).await.context("nothing was restored")?
            }
            _ => false,
        };
        write(&connection, &root, &manifest, &left_out, on_nodes).await.context("nothing was restored")?;
        if let Some(rights) = &manifest.rights {
            notes.extend(rights.restore(&connection, &forgotten_roles).await.context("nothing was restored")?);
        }
        connection.commit().await?;
        notes.iter().for_each(|note| crate::report(std::io::stderr(), format_args!("note: {note}")));
        crate::report(std::io::stdout(), format_args!("Restored {}", manifest.summary()));
        Ok(())
    }

    async fn check(&self, root: &Location, manifest: &Manifest) -> Result<()> {
        let unchecked =
            "nothing was checked. To check without a cluster, give no --dsn, SHARDLINE_DSN, PGHOST or PGPORT";
        let named = if self.address.is_given() { Some(self.address.connect().await.context(unchecked)?) } else { None };
        match named {
            Some(connection) => expression::set_value_limit(connection.value_limits_bytes().await?[0]),
            // A backup with a checksum fits nodes like those that made it. Older builds stored rows that did not.
            None if manifest.checksum.is_none() => {
                eprintln!(
                    "note: this older backup is checked for nodes of 128 MiB. Say --dsn to check it for a cluster's."
                );
                expression::set_value_limit(USUAL_VALUE_LIMIT_BYTES);
            }
            None => {}
        }
        let (tables, files) = (definitions::check(manifest)?, checked_files(root, manifest).await?);
        let progress = byte_bar("reading".into(), manifest.bytes());
        for ((saved, table), (files, skipped)) in manifest.tables.iter().zip(tables).zip(files) {
            let mut columns = table.visible_columns();
            // A restore sends labels as text too.
            for TableColumn { ty, .. } in columns.iter_mut().filter(|it| it.enum_origin().is_some()) {
                *ty = Type::Text.array().filter(|_| ty.is_array()).unwrap_or(Type::Text);
            }
            // Rows that are gone may be from before a NOT NULL. The others had it enforced when they were saved.
            columns.iter_mut().for_each(|column| column.not_null &= skipped.is_empty());
            let rows = Sender { skipped, ..sender(table.full_name(), columns, &progress) }.count(files).await;
            rows.and_then(|rows| check_count(saved, rows)).with_context(|| cannot_restore(&saved.statement))?;
        }
        Ok(())
    }
}

/// A table's files, and the positions of the rows in them that it does not have.
type Checked = (Vec<(File, Format)>, Arc<[u64]>);

/// Those of each table.
async fn checked_files(root: &Location, manifest: &Manifest) -> Result<Vec<Checked>> {
    let (progress, mut all) = (&byte_bar("checking".into(), manifest.bytes()), Vec::new());
    for table in &manifest.tables {
        let check = async {
            let gone = if let Some(earlier) = &table.earlier { earlier.read_gone(root).await? } else { Arc::default() };
            anyhow::Ok((checked_files_of(root, table, progress).await?, gone))
        };
        all.push(check.await.with_context(|| cannot_restore(&table.statement))?);
    }
    Ok(all)
}

pub async fn checked_files_of(
    root: &Location,
    table: &SavedTable,
    progress: &ProgressBar,
) -> Result<Vec<(File, Format)>> {
    let check = async |saved: SavedFile| {
        let location = root.join(&saved.name)?;
        let file = location.file().await?.with_context(|| format!("{location} is missing"))?;
        saved.check(&file, progress).await.map(|()| (file, Format::Parquet))
    };
    stream::iter(table.all_files()).map(check).buffered(FILES_CHECKED_AT_ONCE).try_collect().await
}

/// All is created first, so that a name that is taken shows at once.
async fn write(
    connection: &Connection,
    root: &Location,
    manifest: &Manifest,
    left_out: &LeftOutRows,
    on_nodes: bool,
) -> Result<()> {
    connection.run("SET search_path = public").await?;
    match connection.client.execute("SET shardline.restores_rows = on", &[]).await {
        // A node that lacks the setting takes every staged COPY for a restore's.
        Err(error) if error.code() != Some(&SqlState::UNDEFINED_OBJECT) => return Err(refusal(error)),
        _ => {}
    }
    let started = Instant::now();
    while let Some((statement, error)) = begin_and_create(connection, manifest).await? {
        if error.code() != Some(&SqlState::OBJECT_IN_USE) || started.elapsed() > NAME_PATIENCE {
            return Err(refusal(error).context(cannot_restore(statement)));
        }
        connection.run("ROLLBACK").await?;
        tokio::time::sleep(NAME_POLL).await;
    }
    let files = checked_files(root, manifest).await?;
    let progress = byte_bar(String::new(), manifest.bytes());
    for (saved, files) in manifest.tables.iter().zip(files) {
        progress.set_message(format!("restoring {}", saved.full_name()));
        fill(connection, saved, files, on_nodes, &progress).await.with_context(|| cannot_restore(&saved.statement))?;
    }
    for (parent, condition) in left_out {
        connection.run(&format!("DELETE FROM {} WHERE {condition}", sql::quote_full_name(parent))).await?;
    }
    // Foreign keys come last, since their actions forbid deletions. Those that reference a table that is left out go with it.
    let tables = std::collections::BTreeSet::from_iter(manifest.tables.iter().map(SavedTable::full_name));
    for (statement, part) in parts(manifest).filter(|(_, part)| referenced(part).is_some_and(|it| tables.contains(&it)))
    {
        connection.run(part).await.with_context(|| cannot_restore(statement))?;
    }
    Ok(())
}

/// Each single statement, after the definition that it is a part of.
fn parts(manifest: &Manifest) -> impl Iterator<Item = (&str, &str)> {
    manifest.statements().flat_map(|whole| sql::statements_in(whole).map(move |part| (&whole[..], part)))
}

/// The other table, if the statement adds a foreign key.
fn referenced(part: &str) -> Option<FullName> {
    part.starts_with("ALTER").then(|| sql::parse(part).ok()?.pop()?.referenced_table())?
}

/// Gives the first statement that fails.
async fn begin_and_create<'a>(
    connection: &Connection,
    manifest: &'a Manifest,
) -> Result<Option<(&'a str, tokio_postgres::Error)>> {
    connection.run("BEGIN STAGED").await?;
    for (statement, part) in parts(manifest).filter(|(_, part)| referenced(part).is_none()) {
        if let Err(error) = connection.client.execute(part, &[]).await {
            return Ok(Some((statement, error)));
        }
    }
    Ok(None)
}

async fn fill(
    connection: &Connection,
    saved: &SavedTable,
    (files, skipped): Checked,
    on_nodes: bool,
    progress: &ProgressBar,
) -> Result<()> {
    if files.is_empty() {
        return check_count(saved, 0);
    }
    let (name, quoted) = (saved.full_name(), sql::quote_full_name(&saved.full_name()));
    if on_nodes && skipped.is_empty() {
        on_nodes::restore(connection, &quoted, &files, progress).await?;
    } else {
        let columns = connection.columns(&format!("SELECT * FROM {quoted}")).await?;
        Sender { skipped, ..sender(name, columns, progress) }.send(connection, files).await?;
    }
    check_count(saved, connection.value(&format!("SELECT count(*) FROM {quoted}")).await?.parse()?)
}

pub fn sender(name: FullName, columns: Vec<TableColumn>, progress: &ProgressBar) -> Sender {
    let table = Relation { name, columns, defaulted: Vec::new() };
    let options = ReadOptions { plain_files: true, ..ReadOptions::default() };
    Sender {
        table: Arc::new(table),
        options,
        jobs: default_jobs().into(),
        progress: progress.clone(),
        skipped: Arc::default(),
    }
}

fn check_count(saved: &SavedTable, rows: u64) -> Result<()> {
    ensure!(rows == saved.rows, "{} has {rows} rows, but {} were saved", saved.full_name(), saved.rows);
    Ok(())
}
