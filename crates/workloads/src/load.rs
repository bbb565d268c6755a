use std::{ops::Range, pin::pin, str::FromStr, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tokio_postgres::{Client, error::SqlState};

use crate::{Workload, connect};

/// Every COPY makes a segment in every shard, so a table is not cut into more of them than speed calls for.
const MIN_CHUNKS_PER_COPY: u64 = 128;

/// Work is counted in bytes of CSV. A row takes as long as this many more.
const ROW_WORK: u64 = 100;

/// On a large cluster, a table with less work than this takes longer to commit than to send.
const SMALL_WORK: u64 = 96 << 20;

/// Part `index` of `count`, from one. The parts of a workload can be loaded at once, from different machines.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    index: u64,
    count: u64,
}

impl Part {
    pub const WHOLE: Self = Self { index: 1, count: 1 };

    fn of(self, chunks: Range<u64>) -> Range<u64> {
        let edge = |index: u64| chunks.start + (chunks.end - chunks.start) * index / self.count;
        edge(self.index - 1)..edge(self.index)
    }

    /// The large tables stand in a row, and each part takes an equal stretch of their work. The small ones go round, whole.
    /// So all parts together have about one COPY for each part and one for each table. A slice of every table in every part
    /// would make their product.
    fn of_tables(self, tables: &[Table]) -> Vec<(&'static str, Range<u64>)> {
        // A load in one part keeps the order of its tables.
        let (small, large): (Vec<_>, Vec<_>) = tables.iter().partition(|it| self.count > 1 && it.work() < SMALL_WORK);
        let (own, mut end) = (self.of(0..large.iter().map(|table| table.work()).sum()), 0);
        let slice = |table: &Table| {
            let start = end;
            let chunks_before = |edge: u64| edge.saturating_sub(start).div_ceil(table.chunk_work).min(table.chunks);
            end += table.work();
            (table.name, chunks_before(own.start)..chunks_before(own.end))
        };
        // These go first, while the catalog has no other commits.
        let small = small.into_iter().skip((self.count - self.index) as usize).step_by(self.count as usize);
        let copies = small.map(|table| (table.name, 0..table.chunks)).chain(large.into_iter().map(slice));
        copies.filter(|(_, chunks)| !chunks.is_empty()).collect()
    }
}

struct Table {
    name: &'static str,
    chunks: u64,
    chunk_work: u64,
}

impl Table {
    /// Goes by the first chunk, so every machine comes to the same figures.
    fn weigh(workload: &dyn Workload, (name, chunks): (&'static str, u64)) -> Self {
        let csv = if chunks > 0 { workload.chunk(name, 0) } else { Vec::new() };
        let rows = csv.iter().filter(|&&byte| byte == b'\n').count() as u64;
        Self { name, chunks, chunk_work: csv.len() as u64 + rows.max(1) * ROW_WORK }
    }

    fn work(&self) -> u64 {
        self.chunks * self.chunk_work
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected something like 2/8")?;
        let part = Self { index: index.parse()?, count: count.parse()? };
        ensure!((1..=part.count).contains(&part.index), "parts are counted from 1 to {count}");
        Ok(part)
    }
}

/// Makes all of the tables in one transaction. Says no if they were there already.
pub async fn create_tables(workload: &dyn Workload, dsn: &str) -> Result<bool> {
    match connect(dsn).await?.batch_execute(workload.schema()).await {
        Err(error) if error.code() == Some(&SqlState::DUPLICATE_TABLE) => Ok(false),
        created => created.map(|()| true).context("cannot create the tables"),
    }
}

/// The small tables are loaded last, so a load that failed leaves some of them empty.
pub async fn check_loaded(workload: &dyn Workload, dsn: &str) -> Result<()> {
    let client = connect(dsn).await?;
    for (table, _) in workload.tables() {
        let rows = crate::rows(&client, &format!("SELECT 1 FROM {table} LIMIT 1")).await?;
        ensure!(!rows.is_empty(), "{table} is empty, so an earlier load did not finish");
    }
    Ok(())
}

/// Each workload can retrace only its own changes. So the first to change the tables leaves its name, and others are refused.
pub async fn claim(dsn: &str, name: &'static str, will_write: bool) -> Result<()> {
    let client = connect(dsn).await?;
    match client.query_one("SELECT workload FROM bench_changed_by", &[]).await {
        Ok(row) => {
            let owner: &str = row.try_get(0)?;
            ensure!(owner == name, "the workload {owner} has changed these tables, so {name} needs another cluster");
        }
        Err(error) if error.code() != Some(&SqlState::UNDEFINED_TABLE) => return Err(error.into()),
        Err(_) if will_write => {
            client.batch_execute(&format!("CREATE VIEW bench_changed_by AS SELECT '{name}'::text AS workload")).await?;
        }
        Err(_) => {}
    }
    Ok(())
}

/// Loads through several of the nodes at once, with a progress bar on a terminal. Gives the bytes of CSV sent.
pub async fn load(workload: &Arc<dyn Workload>, part: Part, dsns: &[String]) -> Result<u64> {
    let streams = dsns.len().min(std::thread::available_parallelism()?.get().div_ceil(2));
    let mut copies = Vec::new();
    let tables = Vec::from_iter(workload.tables().into_iter().map(|table| Table::weigh(&**workload, table)));
    for (table, chunks) in part.of_tables(&tables) {
        let count = (chunks.end - chunks.start).div_ceil(MIN_CHUNKS_PER_COPY).min(streams as u64);
        copies.extend((1..=count).map(|index| (table, Part { index, count }.of(chunks.clone()))));
    }
    let progress = progress_bar("loading", copies.iter().map(|(_, chunks)| chunks.end - chunks.start).sum());
    let copies = copies.into_iter().zip(dsns.iter().cycle()).map(|((table, chunks), dsn)| {
        let (chunks, dsn, progress) = (generate(workload.clone(), table, chunks), dsn.clone(), progress.clone());
        let chunks = chunks.inspect(move |_| progress.inc(1));
        let send = async move { copy(&connect(&dsn).await?, table, chunks).await };
        async move { tokio::spawn(send).await?.with_context(|| format!("cannot load {table}")) }
    });
    let sent: Vec<u64> = stream::iter(copies).buffer_unordered(streams).try_collect().await?;
    progress.finish_and_clear();
    Ok(sent.iter().sum())
}

/// Gives the bytes sent.
pub async fn copy(client: &Client, table: &str, chunks: impl Stream<Item = Result<Bytes>>) -> Result<u64> {
    /// A node holds a whole message in memory.
    const MESSAGE_BYTES: usize = 64 << 10;

    let mut sink = pin!(client.copy_in(&format!("COPY {table} FROM STDIN (FORMAT csv)")).await?);
    let (mut chunks, mut sent_bytes) = (pin!(chunks), 0);
    while let Some(mut chunk) = chunks.try_next().await? {
        sent_bytes += chunk.len() as u64;
        while !chunk.is_empty() {
            sink.send(chunk.split_to(chunk.len().min(MESSAGE_BYTES))).await?;
        }
    }
    sink.finish().await?;
    Ok(sent_bytes)
}

/// The chunks in order, each made while the one before it is being sent.
fn generate(workload: Arc<dyn Workload>, table: &'static str, chunks: Range<u64>) -> impl Stream<Item = Result<Bytes>> {
    let make = move |chunk| {
        let workload = workload.clone();
        tokio::task::spawn_blocking(move || Bytes::from(workload.chunk(table, chunk)))
    };
    stream::iter(chunks).map(make).buffered(2).err_into()
}

pub fn progress_bar(what: &'static str, steps: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {bar:40} {percent}% {elapsed}").expect("the template is valid");
    ProgressBar::new(steps).with_style(style).with_message(what)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_every_chunk_once() {
        for (chunks, count) in [(1, 4), (7, 3), (100, 7)] {
            let covered: Vec<_> = (1..=count).flat_map(|index| Part { index, count }.of(0..chunks)).collect();
            assert_eq!(covered, (0..chunks).collect::<Vec<_>>());
        }
    }

    #[test]
    fn parts_share_out_whole_stretches_of_tables_and_cover_every_chunk_once() {
        for (gb, count) in [(0.001, 1), (0.001, 500), (1.0, 7), (69.0, 50)] {
            let larkspur = crate::Larkspur::new(gb, 1);
            let tables = Vec::from_iter(larkspur.tables().into_iter().map(|table| Table::weigh(&larkspur, table)));
            let parts = Vec::from_iter((1..=count).map(|index| Part { index, count }.of_tables(&tables)));
            assert!(count < 50 || parts.iter().all(|copies| copies.len() <= 3));
            let mut copies = parts.concat();
            assert!(copies.len() < tables.len() + count as usize, "{} COPYs", copies.len());
            copies.sort_by_key(|(name, _)| tables.iter().position(|table| table.name == *name));
            let covered = copies.into_iter().flat_map(|(name, chunks)| chunks.map(move |chunk| (name, chunk)));
            assert!(covered.eq(tables.iter().flat_map(|table| (0..table.chunks).map(|chunk| (table.name, chunk)))));
        }
    }
}
