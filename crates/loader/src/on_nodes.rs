//! Leaves a load, an export, a backup or a restore to the nodes, if its files lie in a location that the user may use.
//!
//! The same path may lead to other files on a node than here. So the node is asked to prove that it sees what we do, and if it
//! cannot, the rows go through this client after all.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use files::{
    File, Format, LISTING, Location, PROBE, ReadOptions, WriteOptions,
    new_file::{self, NewFile},
};
use indicatif::ProgressBar;
use model::files::FileOptions;
use tokio_postgres::{SimpleQueryMessage, error::SqlState};

use crate::{
    address::Address,
    connection::{Connection, Relation, literal, refusal},
    interruptible, progress_bar,
    rows::Rows,
};

/// A restore commits a piece after each COPY, so this bounds the segments that its coordinator must describe at once.
const FILES_PER_RESTORE: usize = 256;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

/// Gives the number of rows, which are part of the open transaction. None if nothing was done.
pub async fn load(
    address: &Address,
    connection: &Connection,
    table: &Relation,
    sources: &[String],
    files: &[(File, Format)],
    options: &ReadOptions,
) -> Result<Option<u64>> {
    // Sequences number the rows in the files' order, and each file may lack other columns.
    if !table.defaulted.is_empty() {
        return Ok(None);
    }
    let whole =
        |source: &String| Ok(Location::parse(source)?.absolute() + if source.ends_with('/') { "/" } else { "" });
    let paths = sources.iter().map(whole).collect::<Result<Vec<_>>>()?;
    if location_of(connection, &paths).await?.is_none() {
        return Ok(None);
    }
    let mut options = options.for_sql();
    options.entry("time_zone".into()).or_insert("UTC".into());
    options.insert(LISTING.into(), files::digest(files));
    let (name, paths) = (sql::quote_full_name(&table.name), Vec::from_iter(paths.iter().map(|path| literal(path))));
    let copy = format!("COPY {name} FROM {} {}", paths.join(", "), listed(&options));
    attempt(address, connection, &copy, format!("loading {}", table.name)).await
}

/// Gives the number of rows. None if nothing was done.
pub async fn export(
    address: &Address,
    connection: &Connection,
    rows: &Rows,
    folder: &Location,
    options: &WriteOptions,
) -> Result<Option<u64>> {
    let path = folder.absolute();
    let Some(url) = location_of(connection, std::slice::from_ref(&path)).await? else { return Ok(None) };
    let name = format!(".shardline-probe-{:x}", rand::random::<u64>());
    let (mut made, probe) = (Vec::new(), Location::parse(&url)?.join(&name)?);
    // The nodes need the right to delete, which a bucket for backups may give to nobody.
    let put_twice = async {
        NewFile::create(probe.clone())?.finish(&mut Vec::new()).await?;
        new_file::delete(&probe).await?;
        NewFile::create(probe)?.finish(&mut made).await
    };
    // In the destination itself, it would be in the way.
    if path == url || put_twice.await.is_err() {
        return Ok(None);
    }
    let mut options = options.for_sql();
    options.insert(PROBE.into(), name);
    let copy = format!("COPY {} TO {} {}", rows.source, literal(&format!("{path}/")), listed(&options));
    let exported = interruptible(attempt(address, connection, &copy, "exporting".into())).await;
    new_file::delete_all(&made).await;
    let rows = exported.with_context(|| format!("nothing was exported, unless {folder} has a _manifest.json"))?;
    if rows.is_none() {
        folder.check_unused().await?;
    }
    Ok(rows)
}

/// Whether the nodes see this file of a backup. It must be asked outside of a transaction, since a restore's has no savepoints.
pub async fn can_restore(connection: &Connection, file: &(File, Format)) -> Result<bool> {
    let (path, digest) = (file.0.location.absolute(), files::digest(std::slice::from_ref(file)));
    connection.run("BEGIN").await?;
    let is_declared = location_of(connection, std::slice::from_ref(&path)).await?.is_some();
    connection.run("ROLLBACK").await?;
    let read = format!("SELECT 1 FROM read_parquet({}, plain_files => true, {LISTING} => '{digest}')", literal(&path));
    Ok(is_declared && connection.columns(&read).await.is_ok())
}

/// `table` is as written in SQL. The nodes read these files only if they are still as they were when they were checked.
pub async fn restore(
    connection: &Connection,
    table: &str,
    files: &[(File, Format)],
    progress: &ProgressBar,
) -> Result<()> {
    for files in files.chunks(FILES_PER_RESTORE) {
        let paths = Vec::from_iter(files.iter().map(|(file, _)| literal(&file.location.absolute()))).join(", ");
        let options = format!("FORMAT parquet, PLAIN_FILES, {LISTING} '{}'", files::digest(files));
        connection.rows::<0>(&format!("COPY {table} FROM {paths} ({options})")).await?;
        progress.inc(files.iter().map(|(file, _)| file.bytes).sum());
    }
    Ok(())
}

fn listed(options: &FileOptions) -> String {
    format!("({})", Vec::from_iter(options.iter().map(|(name, value)| format!("{name} {}", literal(value)))).join(", "))
}

/// The URL of a location that the user may see, and that has all of these.
async fn location_of(connection: &Connection, paths: &[String]) -> Result<Option<String>> {
    // An older cluster has no locations.
    let found = unless_refused(connection, "SELECT url FROM shardline.locations", &[SqlState::UNDEFINED_TABLE]).await?;
    let url = |message| if let SimpleQueryMessage::Row(row) = message { row.get(0).map(String::from) } else { None };
    let holds = |url: &String| paths.iter().all(|path| format!("{path}/").starts_with(&format!("{url}/")));
    Ok(found.into_iter().flatten().filter_map(url).find(holds))
}

async fn attempt(address: &Address, connection: &Connection, copy: &str, what: String) -> Result<Option<u64>> {
    let mark = format!("/* {:x} */", rand::random::<u64>());
    let copy = copy.replacen(' ', &format!(" {mark} "), 1);
    let not_for_nodes = [
        SqlState::INSUFFICIENT_PRIVILEGE,
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        SqlState::STATEMENT_TOO_COMPLEX,
        // This machine may have room for a page or a footer that a node has not.
        SqlState::OUT_OF_MEMORY,
        // Some node may lack the folder, or its account the right to it.
        SqlState::from_code(model::SqlState::FILE_UNAVAILABLE.as_str()),
    ];
    let answer = tokio::select! {
        answer = unless_refused(connection, &copy, &not_for_nodes) => answer?,
        never = show_progress(address, &mark, what) => never,
    };
    let count = |message| if let SimpleQueryMessage::CommandComplete(rows) = message { Some(rows) } else { None };
    answer.map(|answer| answer.into_iter().find_map(count).context("the cluster gave no count")).transpose()
}

/// After one of `states` the transaction goes on, as if the statement had not been sent.
async fn unless_refused(
    connection: &Connection,
    sql: &str,
    states: &[SqlState],
) -> Result<Option<Vec<SimpleQueryMessage>>> {
    connection.run("SAVEPOINT on_nodes").await?;
    match connection.client.simple_query(sql).await {
        Ok(answer) => connection.run("RELEASE on_nodes").await.map(|()| Some(answer)),
        Err(error) if error.code().is_some_and(|state| states.contains(state)) => {
            connection.rows::<0>("ROLLBACK TO on_nodes; RELEASE on_nodes").await.map(|_| None)
        }
        Err(error) => Err(anyhow!(files::with_flags(&format!("{:#}", refusal(error))))),
    }
}

/// It never ends. A second connection asks how far the statement is, but only if somebody watches.
async fn show_progress<T>(address: &Address, mark: &str, what: String) -> T {
    let bar = progress_bar(format!("{what} on the nodes"), "{msg} {bar:30} {percent}%, {elapsed}", 100);
    let sql = format!("SELECT round(100 * progress) FROM shardline.queries WHERE query LIKE 'COPY {mark}%'");
    tokio::time::sleep(PROGRESS_EVERY).await;
    if !bar.is_hidden()
        && let Ok(watcher) = address.connect().await
    {
        while let Ok(rows) = watcher.rows(&sql).await {
            rows.iter().filter_map(|[percent]| percent.parse().ok()).for_each(|percent| bar.set_position(percent));
            tokio::time::sleep(PROGRESS_EVERY).await;
        }
    }
    std::future::pending().await
}
