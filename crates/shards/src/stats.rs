//! Keeping statistics fresh without sending them to every node after every write.
//!
//! Each table has a keeper: the first reachable replica of its home shard. Commits report their rows to it, and it adds
//! them to the published statistics once they matter. What a keeper has gathered is lost if it crashes, and that is
//! less than a tenth of the table: statistics decide costs and never answers.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use catalog::{Change, Snapshot};
use memory::{Account, Cache, TheNode};
use model::{ColumnStats, Error, Result, TableId, TableStats, Type, Value, Version, interrupt};
use statistics::Collector;
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, timeout},
};

use crate::{Shards, transfer::Request};

/// New rows are published at once when they are one in this many of the table's.
const MATERIAL_ONE_IN: u64 = 10;

/// Fewer are published after `SETTLE_TIME`, down to this share, since new rows have the dates that queries ask for.
const NOTICEABLE_ONE_IN: u64 = 200;
const SETTLE_TIME: Duration = Duration::from_secs(20);

/// Tables for which one keeper gathers rows. Those of any more are published as they come.
const GATHERED_TABLES: usize = 16;

/// How long a commit that changed a table materially waits, so that the next query is planned with its rows.
const PUBLISH_WAIT: Duration = Duration::from_secs(2);

/// How long a query waits for statistics that its node lacks. It is long, since a plan without them may cost far more.
const FETCH_WAIT: Duration = Duration::from_secs(10);

/// Reports on their way to keepers. Any more are dropped.
const REPORTS: usize = 64;

/// The share of the pool that keeps decoded statistics. A wide table's take about half a megabyte.
const CACHE_ONE_IN: usize = 16;

pub(crate) struct Statistics {
    decoded: Cache<(TableId, Version, Vec<Type>), Arc<TableStats>>,
    gathered: Mutex<HashMap<TableId, Gathered>>,
    reports: Arc<Semaphore>,
    account: Account,
}

/// Rows that the published statistics do not have yet.
struct Gathered {
    /// If other statistics than these are published, ANALYZE has counted the rows or TRUNCATE has removed them.
    published: Option<Version>,
    rows: Collector,
    since: Instant,
    reservation: memory::Reservation,
}

impl Statistics {
    pub fn new(pool_bytes: usize, account: &Account) -> Self {
        let (decoded, reports) = (Cache::new(pool_bytes / CACHE_ONE_IN, account), Arc::new(Semaphore::new(REPORTS)));
        Self { decoded, gathered: Mutex::default(), reports, account: account.clone() }
    }
}

impl Shards {
    /// Gets those of the tables' statistics that this node lacks, for `table_stats`. If that fails, plans use guesses.
    pub async fn fetch_statistics(&self, snapshot: &Snapshot, tables: Vec<TableId>) {
        let fetch = async {
            for table in tables {
                self.0.catalog.fetch_statistics(snapshot, table).await?;
            }
            Result::<_>::Ok(())
        };
        if !matches!(timeout(FETCH_WAIT, Box::pin(fetch)).await, Ok(Ok(()))) {
            tracing::warn!("a query is planned without some statistics, which could not be fetched");
        }
    }

    /// The row count is exact at the snapshot's version. The rest is as last published, and takes no network.
    pub fn table_stats(&self, snapshot: &Snapshot, table: TableId) -> Arc<TableStats> {
        let rows = snapshot.rows(table);
        match self.published(snapshot, table) {
            Some(stats) if stats.rows == rows => stats,
            Some(stats) if stats.rows > 0 => Arc::new(scaled(&stats, rows)),
            _ => Arc::new(TableStats { rows, ..TableStats::default() }),
        }
    }

    /// Whether so many new rows are a material share, both of the table and of the rows that its statistics have seen.
    pub(crate) fn changes_statistics(&self, latest: &Snapshot, table: TableId, rows: u64) -> bool {
        let is_material_in = |all: u64| rows > 0 && rows * MATERIAL_ONE_IN >= all + rows;
        let seen = || self.published(latest, table).map_or(0, |stats| stats.rows);
        unless_late(|| is_material_in(latest.rows(table)) && is_material_in(seen())).unwrap_or(false)
    }

    fn published(&self, snapshot: &Snapshot, table: TableId) -> Option<Arc<TableStats>> {
        snapshot.stats_version(table).and_then(|version| {
            let types = column_types(snapshot, table);
            let finish = |mut rows: Collector| {
                rows.fit_with(&types, &missing_values(snapshot, table));
                rows.finish()
            };
            let decode = || {
                let bytes = snapshot.stats(table).ok_or(())?;
                // An empty stand-in is cached in their place, so that this is said once for each version.
                let stats = model::decode::<Collector>(&bytes).map(finish).unwrap_or_else(|error| {
                    tracing::error!(%error, %table, "statistics cannot be read: plans use guesses until the next ANALYZE");
                    TableStats::default()
                });
                let bytes = memory_bytes(&stats);
                Ok::<_, ()>((Arc::new(stats), bytes))
            };
            self.0.statistics.decoded.get_or_make((table, version, types.clone()), decode).ok()
        })
    }

    /// Replaces the table's statistics, as ANALYZE does with those of all its rows.
    pub async fn publish_statistics(&self, table: TableId, statistics: Collector) -> Result<()> {
        let intent = self.0.catalog.begin_write().await?;
        let statistics = model::encode(&statistics);
        tracing::debug!(%table, bytes = statistics.len(), "statistics are published");
        self.0.catalog.commit(&intent, vec![Change::SetStatistics { table, statistics }]).await.map(drop)
    }

    /// Tells the table's keeper of rows that were committed. The write is saved whatever becomes of this.
    pub(crate) async fn report_load(&self, table: TableId, version: Version, rows: Collector) {
        let Ok(permit) = self.0.statistics.reports.clone().try_acquire_owned() else { return };
        let (shards, latest) = (self.clone(), self.0.catalog.latest());
        let stored = unless_late(|| latest.rows(table));
        let is_material = stored.is_ok_and(|stored| rows.rows() * MATERIAL_ONE_IN >= stored);
        let report = memory::spawn(TheNode, async move {
            let _permit = permit;
            let mut keepers = latest.home_shard(table).replicas.clone();
            keepers.sort_by_cached_key(|replica| shards.0.is_suspect(replica.node));
            let request = Request::Loaded(table, version, Box::new(rows));
            for keeper in keepers {
                match shards.ask(keeper.node, &request).await {
                    Ok(()) => break,
                    Err(error) => tracing::debug!(%error, %table, "statistics were not brought up to date"),
                }
            }
        });
        if is_material {
            // The write may have waited for a silent node already, and the keeper would have to find that one out anew.
            let meets_a_fault = self.0.transport.health().until(|monitor| monitor.silent().pop());
            tokio::select! {
                biased;
                _ = timeout(PUBLISH_WAIT, report) => {}
                _ = meets_a_fault => {}
            }
        }
    }

    /// The keeper's side of `report_load`.
    pub(crate) async fn keep_statistics(&self, table: TableId, version: Version, rows: Collector) -> Result<()> {
        if self.0.catalog.latest().version() < version {
            self.0.catalog.at(version).await?;
        }
        self.gather(table, rows).await;
        // The lock is fair, so all reports that waited for the last publication are gathered before the next.
        let mut gathered = self.0.statistics.gathered.lock().await;
        let latest = self.0.catalog.latest();
        gathered.retain(|&table, new| new.published == latest.stats_version(table));
        let is_full = gathered.len() > GATHERED_TABLES;
        let is_material =
            |new: &Gathered| new.published.is_none() || new.rows.rows() * MATERIAL_ONE_IN >= latest.rows(table);
        match gathered.entry(table) {
            Entry::Occupied(new) if is_full || is_material(new.get()) => {
                self.add_to_published(&latest, table, new.remove().rows).await
            }
            _ => Ok(()),
        }
    }

    async fn gather(&self, table: TableId, rows: Collector) {
        let mut gathered = self.0.statistics.gathered.lock().await;
        let published = self.0.catalog.latest().stats_version(table);
        let mut new = match gathered.remove(&table).filter(|earlier| earlier.published == published) {
            Some(mut earlier) => {
                earlier.rows.merge(rows);
                earlier
            }
            None => Gathered {
                published,
                rows,
                since: Instant::now(),
                reservation: self.0.statistics.account.reservation(),
            },
        };
        new.reservation.resize(new.rows.memory_bytes());
        gathered.insert(table, new);
    }

    /// Publishes the rows that have waited long enough.
    pub(crate) async fn settle_statistics(&self) -> Result<()> {
        let mut gathered = self.0.statistics.gathered.lock().await;
        let latest = self.0.catalog.latest();
        gathered.retain(|&table, new| new.published == latest.stats_version(table));
        let is_due = |table: &TableId, new: &mut Gathered| {
            new.since.elapsed() >= SETTLE_TIME && new.rows.rows() * NOTICEABLE_ONE_IN >= latest.rows(*table)
        };
        for (table, new) in gathered.extract_if(is_due).collect::<Vec<_>>() {
            self.add_to_published(&latest, table, new.rows).await?;
        }
        Ok(())
    }

    async fn add_to_published(&self, latest: &Snapshot, table: TableId, mut rows: Collector) -> Result<()> {
        self.0.catalog.fetch_statistics(latest, table).await?;
        if let Some(published) = latest.stats(table) {
            let (mut published, types) = (model::decode::<Collector>(&published)?, column_types(latest, table));
            // An ANALYZE may have seen a column that its transaction never committed.
            published.fit_with(&types, &missing_values(latest, table));
            rows.merge(published);
        }
        self.publish_statistics(table, rows).await
    }
}

/// For a read of the catalog, which may be on a disk that hangs.
fn unless_late<T>(read: impl FnOnce() -> T) -> Result<T> {
    let ends = Instant::now() + PUBLISH_WAIT;
    let is_in_time = move || if Instant::now() < ends { Ok(()) } else { Err(Error::internal("it is too late")) };
    interrupt::watched(is_in_time, || Ok(read()))
}

fn column_types(snapshot: &Snapshot, table: TableId) -> Vec<Type> {
    snapshot.table_by_id(table).iter().flat_map(|table| &table.columns).map(|column| column.ty).collect()
}

fn missing_values(snapshot: &Snapshot, table: TableId) -> BTreeMap<usize, Value> {
    snapshot.table_by_id(table).map(|table| table.properties.missing_values.clone()).unwrap_or_default()
}

/// Supposes that the rows that came or went are like the rest: a key stays a key, and other columns gain no values.
fn scaled(stats: &TableStats, rows: u64) -> TableStats {
    let mut scaled = TableStats { rows, ..stats.clone() };
    for column in &mut scaled.columns {
        let values = |rows: u64| rows as f64 * (1.0 - column.null_share);
        let is_key = column.distinct >= 0.9 * values(stats.rows);
        column.distinct = if is_key { values(rows) } else { column.distinct.min(values(rows)) };
    }
    scaled
}

fn memory_bytes(stats: &TableStats) -> usize {
    let column = |column: &ColumnStats| size_of::<ColumnStats>() + column.frequent.len() * 2 * size_of::<Value>();
    stats.sample.as_ref().map_or(0, |sample| sample.get_array_memory_size())
        + stats.columns.iter().map(column).sum::<usize>()
}
