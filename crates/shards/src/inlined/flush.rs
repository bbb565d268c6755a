//! Puts inlined rows and deletions in segments. Rows keep their ids, so a DELETE that commits meanwhile need not know.
//!
//! One node flushes a table for all of its shards, so what is flushed is a single version for each table. Two nodes may
//! try at once: the catalog takes the first. On a `wide` cluster it has other nodes make the files.

use std::{
    collections::{BTreeMap, HashMap},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use arrow::{
    array::{ArrayRef, BooleanArray, Int64Array, RecordBatch},
    compute::filter_record_batch,
};
use catalog::{Change, Inlined, IntentId, KeyHash, Snapshot, Tally, Unflushed, Wanted};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use memory::{Account, Reservation, TheNode};
use model::{BATCH_ROWS, Error, Result, RowId, SegmentKind, Table, TableId, Type, Version, schema_of};
use statistics::Collector;
use storage::row_ids;
use tokio::time::{Instant, sleep, timeout};

use super::{
    encoded::{batch_of, decode},
    wide::Patience,
};
use crate::{
    Shards, Written,
    duty::Absent,
    errand::{Done, Errand, other_answer},
    gate,
    load::Load,
    narrow,
    order::in_order,
    transfer::Request,
};

/// A flush leaves up to two files in every shard, so it waits until a table has this much or this share of the pool. More
/// would slow every scan of the table.
const FLUSH_BYTES: usize = 6 << 20;
const FLUSH_POOL_ONE_IN: usize = 128;

/// Or until its oldest inlined commit is this old. Nodes keep what the feed brings for longer than that.
const FLUSH_AFTER: Duration = Duration::from_secs(20);

/// Tables that are written together would be due together, and their hundreds of syncs would hold up those of the commits.
const STAGGER: Duration = Duration::from_millis(500);
const STAGGERED_TABLES: u32 = 7;

/// The replicas of a table's home shard flush it. Each waits this long for each one before it that is not known to be down.
const NEXT_REPLICA_AFTER: Duration = Duration::from_secs(10);

/// The rest between two looks at the unflushed tables, and what each of those tables adds to it.
const REST: Duration = Duration::from_millis(250);
const REST_PER_TABLE: Duration = Duration::from_millis(1);

/// A node that makes files holds this many times `flush_bytes` at once. Every further turn leaves more files in each shard of its range.
const FLUSHES_AT_ONCE: u64 = 3;
const FLUSHES_IN_RANGE: u64 = 6;

/// Fewer rows and deletions make few enough files for one node.
const DIVIDED_ROWS: u64 = 64;

const RETRY_AFTER: Duration = Duration::from_secs(5);

/// The tables of which some node has more than it should keep, each with the version after which it has that.
pub(crate) type Crowded = parking_lot::Mutex<HashMap<TableId, Version>>;

/// What this node has seen of a table's unflushed commits after one version.
#[derive(Clone, Copy)]
struct Waiting {
    since: Instant,
    due_since: Option<Instant>,
    failed_at: Option<Instant>,
}

impl Shards {
    pub(crate) async fn flush_tables(self) -> Infallible {
        let (mut changes, mut known, mut told) = (self.0.catalog.changes(), HashMap::new(), HashMap::new());
        loop {
            changes.mark_unchanged();
            let (latest, earlier, mut tables) = (self.0.catalog.latest(), std::mem::take(&mut known), 0);
            told.retain(|_, at: &mut Instant| at.elapsed() < RETRY_AFTER);
            for (table, unflushed) in latest.all_unflushed() {
                if !told.contains_key(&table) && self.tell_if_crowded(&latest, table, unflushed) {
                    told.insert(table, Instant::now());
                }
                if latest.home_shard(table).replicas.iter().any(|replica| replica.node == self.0.me) {
                    let new = Waiting { since: Instant::now(), due_since: None, failed_at: None };
                    let key = (table, unflushed.after);
                    let waiting = known.entry(key).or_insert(earlier.get(&key).copied().unwrap_or(new));
                    if let Err(error) = self.flush_if_due(&latest, table, unflushed, waiting).await {
                        tracing::debug!(%error, %table, "a flush is put off");
                        waiting.failed_at = Some(Instant::now());
                    }
                }
                tables += 1;
                tokio::task::consume_budget().await;
            }
            drop(latest);
            self.0.inlining.crowded.lock().retain(|&table, after| known.contains_key(&(table, *after)));
            sleep(REST + REST_PER_TABLE * tables).await;
            if known.is_empty() {
                let _ = changes.changed().await;
            }
        }
    }

    /// The patience of a wide cluster counts on an even spread. A busy key, or many busy tables, must end it.
    fn tell_if_crowded(&self, latest: &Snapshot, table: TableId, Unflushed { after, tally, .. }: Unflushed) -> bool {
        let own_bytes = || self.0.catalog.own_inlined_bytes(table, after);
        let is_crowded = self.is_wide(latest)
            && tally.bytes >= self.flush_bytes()
            && own_bytes().is_none_or(|bytes| bytes >= self.flush_bytes());
        for node in latest.home_shard(table).replicas.iter().map(|replica| replica.node).filter(|_| is_crowded) {
            let this = self.clone();
            let tell = async move { this.ask(node, &Request::Crowded(table, after)).await };
            memory::spawn(TheNode, async move { timeout(RETRY_AFTER, tell).await });
        }
        is_crowded
    }

    async fn flush_if_due(
        &self,
        latest: &Snapshot,
        table: TableId,
        unflushed: Unflushed,
        waiting: &mut Waiting,
    ) -> Result<()> {
        let is_due_after = |Patience { bytes, time }| {
            unflushed.tally.bytes >= bytes.max(self.flush_bytes())
                || waiting.since.elapsed() >= FLUSH_AFTER + time - STAGGER * (table.0 % STAGGERED_TABLES)
        };
        let patience = || {
            let is_crowded = self.0.inlining.crowded.lock().get(&table) == Some(&unflushed.after);
            let table = (!is_crowded && self.is_wide(latest)).then(|| latest.table_by_id(table)).flatten();
            table.map(|table| self.patience(latest, &table, unflushed)).unwrap_or_default()
        };
        let is_due =
            is_due_after(Patience::default()) && is_due_after(patience()) || unflushed.vectors > unflushed.after;
        if !is_due || waiting.failed_at.is_some_and(|at| at.elapsed() < RETRY_AFTER) {
            return Ok(());
        }
        let waited = waiting.due_since.get_or_insert_with(Instant::now).elapsed();
        let nodes = latest.home_shard(table).replicas.iter().map(|replica| replica.node);
        let mut before = Vec::from_iter(nodes.take_while(|&node| node != self.0.me));
        if waited < NEXT_REPLICA_AFTER * before.len() as u32 && waited >= 4 * REST {
            let absent = Absent::of(&self.0.catalog.pin().await?);
            before.retain(|&node| absent.takes_files(node));
        }
        match waited < NEXT_REPLICA_AFTER * before.len() as u32 {
            true => Ok(()),
            false => self.charged(async |account| Box::pin(self.flush(table, &account)).await).await,
        }
    }

    fn flush_bytes(&self) -> u64 {
        FLUSH_BYTES.min(self.0.account.governor().pool_bytes() / FLUSH_POOL_ONE_IN) as u64
    }

    /// Flushes the table's inlined commits, or the oldest of them if they are many.
    pub(crate) async fn flush(&self, table: TableId, account: &Account) -> Result<()> {
        gate::pass("flush").await;
        let catalog = &self.0.catalog;
        let pin = catalog.pin().await?;
        let (snapshot, seen_at) = (pin.snapshot(), pin.snapshot().version());
        let Some((definition, unflushed)) = snapshot.table_by_id(table).zip(snapshot.unflushed(table)) else {
            return Ok(());
        };
        let Unflushed { after, mut written, mut tally, .. } = unflushed;
        let wanted = Wanted { seen_at, table, hashes: (0, u64::MAX), after, through: written };
        let (intent, files) = if self.is_worth_dividing(snapshot, &definition, tally).await? {
            let intent = catalog.begin_write().await?;
            let files = Box::pin(self.flush_widely(snapshot, &definition, intent.id(), wanted, account)).await?;
            (intent, checked(&definition, files, tally)?)
        } else {
            let mut reservation = account.reservation();
            let (commits, through) = self.oldest_commits(wanted, FLUSHES_AT_ONCE, &mut reservation).await?;
            (written, tally) = (through, tally_of(&commits));
            let intent = catalog.begin_write().await?;
            let files = self.write_out(snapshot, &definition, intent.id(), &commits, account).await?;
            (intent, files)
        };
        gate::pass("flushed").await;
        let flush = Change::Flush { table, after, through: written, tally };
        self.commit(&intent, seen_at, vec![(definition, files)], vec![flush]).await.map(drop)
    }

    /// Whether the files for so much would be too many for one node to make.
    async fn is_worth_dividing(&self, snapshot: &Arc<Snapshot>, table: &Table, tally: Tally) -> Result<bool> {
        let is_much = tally.rows + tally.deleted >= DIVIDED_ROWS || tally.bytes >= self.flush_bytes();
        Ok(is_much
            && self.spreads_widely(snapshot, table)
            && tally.bytes > self.narrow_write_bytes(snapshot, table).await? as u64)
    }

    /// As many of them as make so many `flushes` due, and the version through which those are.
    async fn oldest_commits(
        &self,
        wanted: Wanted,
        flushes: u64,
        memory: &mut Reservation,
    ) -> Result<(Vec<Arc<Inlined>>, Version)> {
        let (mut commits, mut through, mut bytes) = (Vec::new(), wanted.after, 0);
        while through < wanted.through && bytes < flushes * self.flush_bytes() {
            let page = self.0.catalog.inlined(Wanted { after: through, ..wanted }).await?;
            for (_, inlined) in page.commits {
                memory.resize(memory.bytes() + 2 * inlined.memory_bytes());
                bytes += inlined.tally().bytes;
                commits.push(Arc::new(inlined));
            }
            through = page.through;
        }
        Ok((commits, through))
    }

    /// For `Errand::Flush`.
    pub(crate) async fn flush_range(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        mut wanted: Wanted,
        account: &Account,
    ) -> Result<Written> {
        let mut written = Written::default();
        while wanted.after < wanted.through {
            let mut reservation = account.reservation();
            let (commits, through) = self.oldest_commits(wanted, FLUSHES_IN_RANGE, &mut reservation).await?;
            written.merge(self.write_out(snapshot, table, intent, &commits, account).await?);
            wanted.after = through;
        }
        Ok(written)
    }

    /// Writes files for what a transaction has kept, once that is too much for its commit's record.
    pub async fn spill(
        &self,
        snapshot: Arc<Snapshot>,
        table: Arc<Table>,
        intent: IntentId,
        kept: Vec<Arc<Inlined>>,
    ) -> Result<Written> {
        let tally = tally_of(&kept);
        if !self.is_worth_dividing(&snapshot, &table, tally).await? {
            return self.have_written(Errand::Spill { table, intent, kept }, snapshot).await;
        }
        let (this, account) = (self.clone(), self.0.account.governor().account());
        let write =
            async move { checked(&table, this.spill_widely(&snapshot, &table, intent, &kept, &account).await?, tally) };
        self.unless_disk_hangs(timeouts::UNWELL_GIVES_UP_AFTER, write.boxed()).await
    }

    /// Turns what one statement has kept into narrow segments, before its rows are numbered.
    pub async fn write_narrow(
        &self,
        snapshot: Arc<Snapshot>,
        table: Arc<Table>,
        intent: IntentId,
        mut written: Written,
    ) -> Result<Written> {
        let kept = std::mem::take(&mut written.kept).pieces().to_vec();
        let files = self.have_written(Errand::WriteNarrow { table, intent, kept }, snapshot).await?;
        written.merge(Written { rows: 0, ..files });
        Ok(written)
    }

    pub(crate) async fn write_narrow_here(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        kept: &[Arc<Inlined>],
        account: &Account,
    ) -> Result<Written> {
        let decoded = decode(table, kept.iter().map(Arc::as_ref).collect());
        let batches = Vec::from_iter(decoded.map(|rows| without_ids(&batch_of(table, rows?.arrays)?)));
        let mut reservation = account.reservation();
        reservation.resize(batches.iter().flatten().map(memory::batch_bytes).sum());
        let mut rows = in_order(table, stream::iter(batches).boxed(), account);
        let mut load = Load::new(self, snapshot, &narrow::at_home(table), intent, account);
        while let Some(batch) = rows.try_next().await? {
            load.push(&batch).await?;
        }
        put_deletions(&mut load, deletions_in(kept)).await?;
        load.finish().await.map(narrow::marked)
    }

    async fn have_written(&self, errand: Errand, snapshot: Arc<Snapshot>) -> Result<Written> {
        let (this, account) = (self.clone(), self.0.account.governor().account());
        let write = async move { this.here_or_elsewhere(errand, &snapshot, &account).await };
        match self.unless_disk_hangs(timeouts::UNWELL_GIVES_UP_AFTER, write.boxed()).await? {
            Done::Spilled(written) => Ok(*written),
            _ => Err(other_answer()),
        }
    }

    /// A row that is both added and deleted among these is left out, and so is its deletion.
    pub(crate) async fn write_out(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        commits: &[Arc<Inlined>],
        account: &Account,
    ) -> Result<Written> {
        let tally = tally_of(commits);
        let is_narrow = (1..=self.narrow_write_bytes(snapshot, table).await? as u64).contains(&tally.bytes);
        let (mut deleted, at_home) = (deletions_in(commits), is_narrow.then(|| narrow::at_home(table)));
        let mut load = Load::new(self, snapshot, at_home.as_ref().unwrap_or(table), intent, account);
        let mut statistics = Collector::new(table.columns.iter().map(|column| column.ty), rand::random());
        let alike: Vec<_> = commits.chunk_by(|one, next| one.is_in_statistics == next.is_in_statistics).collect();
        for commits in alike {
            for rows in decode(table, commits.iter().map(Arc::as_ref).collect()) {
                let rows = batch_of(table, rows?.arrays)?;
                let is_live = row_ids(&rows, table.columns.len()).map(|id| Some(deleted.remove(&id).is_none()));
                let live = filter_record_batch(&rows, &BooleanArray::from_iter(is_live))?;
                if !commits[0].is_in_statistics {
                    statistics.add(&without_ids(&live)?)?;
                }
                load.put(SegmentKind::Compacted, &live).await?;
                tokio::task::yield_now().await;
            }
        }
        put_deletions(&mut load, deleted).await?;
        let written = load.finish().await?;
        let written = checked(table, if is_narrow { narrow::marked(written) } else { written }, tally)?;
        Ok(Written { statistics: (statistics.rows() > 0).then_some(statistics), ..written })
    }

    /// The rows of a commit wait for the flush to be added to the statistics, unless they are much of their table.
    pub(crate) fn statistics_if_material(
        &self,
        latest: &Snapshot,
        table: &Table,
        inlined: &Inlined,
    ) -> Option<Collector> {
        if !self.changes_statistics(latest, table.id, inlined.tally().rows) {
            return None;
        }
        let mut statistics = Collector::new(table.columns.iter().map(|column| column.ty), rand::random());
        let mut batches = decode(table, vec![inlined]);
        batches
            .try_for_each(|rows| statistics.add(&without_ids(&batch_of(table, rows?.arrays)?)?))
            .ok()
            .map(|()| statistics)
    }
}

fn tally_of(commits: &[Arc<Inlined>]) -> Tally {
    commits.iter().fold(Tally::default(), |sum, inlined| sum + inlined.tally())
}

fn checked(table: &Table, written: Written, tally: Tally) -> Result<Written> {
    if written.segments.iter().map(|it| it.net_rows()).sum::<i64>() != tally.rows as i64 - tally.deleted as i64 {
        tracing::error!(table = table.name, "a flush would change the number of rows");
        return Err(Error::internal("a flush does not add up"));
    }
    Ok(written)
}

fn deletions_in(commits: &[Arc<Inlined>]) -> BTreeMap<RowId, KeyHash> {
    commits.iter().flat_map(|it| &it.deleted).map(|row| (row.id, row.hash)).collect()
}

async fn put_deletions(load: &mut Load<'_>, deleted: BTreeMap<RowId, KeyHash>) -> Result<()> {
    let deleted = Vec::from_iter(deleted.into_iter().map(|(id, hash)| [id.write, id.number, hash.get()]));
    for rows in deleted.chunks(BATCH_ROWS) {
        let column =
            |at: usize| Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row[at] as i64))) as ArrayRef;
        let vector = RecordBatch::try_new(schema_of([Type::BigInt; 3]), [0, 1, 2].map(column).into())?;
        load.put(SegmentKind::Deletions, &vector).await?;
    }
    Ok(())
}

fn without_ids(rows: &RecordBatch) -> Result<RecordBatch> {
    Ok(rows.project(&Vec::from_iter(0..rows.num_columns() - 2))?)
}
