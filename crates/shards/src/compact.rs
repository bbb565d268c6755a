//! Merges small segments and drops deleted rows. Rows keep their ids, and their order unless `order` has a better one.
//!
//! Deletion vectors name rows by id, so a DELETE that commits meanwhile applies to the new segments as it did to the old,
//! and neither has to know of the other. A TRUNCATE, a cut or another compaction makes this one's commit fail.

use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

use arrow::{array::BooleanArray, compute::filter_record_batch};
use catalog::{Change, IntentId, Segment, Snapshot};
use futures::{StreamExt, TryStreamExt, future::ready};
use memory::Account;
use model::{
    Batches, Distribution, Error, Result, RowId, SegmentKind, Shard, ShardId, SqlState, Table, TableId, Version,
    hash::remix,
};
use storage::{RowSet, row_ids};
use tokio::time::Instant;

use crate::{
    Shards, Written,
    duty::{Absent, copies},
    gate,
    load::Load,
    narrow,
    order::{by_key, in_order},
    piece::{request_for, stored_columns},
    place::FileId,
    repair::is_lost,
    runs::{JOB_SEGMENTS, first_run, mergeable, mergeable_after_load},
    throttle::Pace,
};

/// Each round is a commit, and finds more to merge the longer it has waited.
const REST: Duration = Duration::from_secs(2);

/// One load leaves every node with the same merge to do. A large cluster rests longer, so that they do not all take
/// the cores and the catalog's leader in the same second.
const REST_PER_NODE: Duration = Duration::from_millis(50);

/// A segment is rewritten once one row in this many is deleted. That costs at most four rows written for each one dropped.
const DECAYED_ONE_IN: u64 = 5;

/// Ids stay together in runs of this many when they are divided into parts, since neighbours take little room in a set.
const NEIGHBOURING_IDS: u64 = 1024;

/// What dropping deleted rows may add, by storing rows from before and after an `ADD COLUMN` together.
const ADDED_NULLS: u64 = 1 << 20;

/// A load keeps every core busy and a client waiting. Meanwhile a merge of this many bytes is put off, unless it has this
/// many segments, so that loads without end do not put it off for ever.
const PATIENT_BYTES: u64 = 512 << 10;
const PRESSING_SEGMENTS: usize = 48;

/// The files of a rewrite that fails stay until they are swept. So that they never fill a disk, a node that has written
/// this many bytes in vain starts no job of `PATIENT_BYTES` until a sweep has passed.
const WASTED_BYTES: u64 = 4 << 20;
const WASTE_IS_SWEPT_WITHIN: Duration = crate::upkeep::SWEEP_EVERY.saturating_mul(2);

/// The bytes of a node's recent rewrites that were not committed, and when the last of those ended.
#[derive(Default)]
pub(crate) struct Waste(parking_lot::Mutex<Option<(u64, Instant)>>);

impl Waste {
    fn bytes(&self) -> u64 {
        self.0.lock().filter(|(_, at)| at.elapsed() < WASTE_IS_SWEPT_WITHIN).map_or(0, |(bytes, _)| bytes)
    }

    fn add(&self, bytes: u64) {
        if bytes >= PATIENT_BYTES {
            let sum = self.bytes() + bytes;
            *self.0.lock() = Some((sum, Instant::now()));
        }
    }
}

/// What one compaction replaces, all in one shard.
struct Job {
    shard: ShardId,
    /// Neighbours, in the order of their ids.
    segments: Vec<Segment>,
    /// They include all that bear on `segments`.
    vectors: Vec<Segment>,
    /// They are narrow, and so is what replaces them. Otherwise that goes to the shards of its keys.
    stays_narrow: bool,
}

impl Job {
    fn listings(&self) -> usize {
        self.segments.len() + self.vectors.len()
    }

    fn bytes(&self) -> u64 {
        self.segments.iter().chain(&self.vectors).map(|segment| segment.bytes).sum()
    }

    fn check_sum(&self, table: &Table, written: Written) -> Result<Written> {
        let replaced = || self.segments.iter().chain(&self.vectors);
        let rows: i64 = written.segments.iter().map(Segment::net_rows).sum();
        // How many rows a part has is not known before it has been read.
        if replaced().all(|it| !it.is_part()) && rows != replaced().map(Segment::net_rows).sum::<i64>() {
            tracing::error!(table = table.name, shard = %self.shard, "a compaction would change the number of rows");
            return Err(Error::internal("a compaction does not add up"));
        }
        Ok(written)
    }

    fn can_wait(&self, least_bytes: u64) -> bool {
        let bytes: u64 = self.segments.iter().map(|segment| segment.bytes).sum();
        self.vectors.is_empty() && bytes >= least_bytes && self.segments.len() < PRESSING_SEGMENTS
    }
}

/// For each table, a version of its segments, and the shards that were then found to need nothing.
type Tidy = HashMap<TableId, (Version, Vec<ShardId>)>;

impl Shards {
    pub(crate) async fn compact_shards(&self, pace: Pace) -> Infallible {
        let (mut tidy, mut idle_at, mut absent) = (Tidy::new(), None, Absent::default());
        loop {
            let rest = REST.max(REST_PER_NODE * self.0.catalog.latest().members().len() as u32);
            self.0.running.rest(rest.mul_f64(rand::random_range(0.5..1.5))).await;
            let tables = self.0.catalog.latest();
            if idle_at == Some(tables.version()) && !absent.may_pass() || !tables.has_stored_map() {
                continue;
            }
            let Ok(now) = self.0.catalog.pin().await.map(|pin| Absent::of(&pin)) else { continue };
            if std::mem::replace(&mut absent, now) != absent {
                tidy.clear();
            }
            idle_at = Some(tables.version());
            let replicas = self.own_replicas(&tables).into_iter().map(|(shard, _)| shard);
            let shards: Vec<_> =
                replicas.filter(|shard| self.may_compact(&tables, shard, &absent)).map(|shard| shard.id).collect();
            let mut earlier = std::mem::take(&mut tidy);
            for table in tables.loaded_tables() {
                let version = tables.segments_version(table);
                let unchanged = earlier.remove(&table).filter(|(then, _)| *then == version);
                let (_, tidy) = tidy.entry(table).or_insert(unchanged.unwrap_or((version, Vec::new())));
                if shards.iter().all(|shard| tidy.contains(shard)) {
                    tokio::task::consume_budget().await;
                    continue;
                }
                let round = self.charged(async |account| self.compact(table, tidy, &absent, pace, &account).await);
                let had_work = round.await.unwrap_or_else(|error| {
                    tracing::debug!(%error, %table, "a compaction is put off");
                    true
                });
                idle_at.take_if(|_| had_work);
            }
        }
    }

    /// Does a job for each of this node's shards that needs one. Returns whether any does.
    pub(crate) async fn compact(
        &self,
        table: TableId,
        tidy: &mut Vec<ShardId>,
        absent: &Absent,
        pace: Pace,
        account: &Account,
    ) -> Result<bool> {
        let latest = self.0.catalog.latest();
        // The definition must be as new as the segments, which may have a column that was added a moment ago.
        let Some(table) = &latest.table_by_id(table) else { return Ok(false) };
        // A shard whose job fails, as over a lost file, does not hold up the others.
        let (mut jobs, mut has_work, mut outcome) = (Vec::new(), false, Ok(()));
        for shard in self.own_replicas(&latest).into_iter().map(|(shard, _)| shard) {
            if self.may_compact(&latest, shard, absent) && !tidy.contains(&shard.id) {
                match self.find_job(&latest, table, shard.id, |it| absent.freezes(shard, it), account).await {
                    Ok(Some(job)) => jobs.push((shard, job)),
                    Ok(None) => tidy.push(shard.id),
                    Err(error) => outcome = Err(error),
                }
            }
            has_work |= !jobs.is_empty();
            if jobs.iter().map(|(_, job)| job.listings()).sum::<usize>() >= JOB_SEGMENTS {
                outcome = self.do_jobs(&latest, table, std::mem::take(&mut jobs), pace, account).await.and(outcome);
            }
        }
        self.do_jobs(&latest, table, jobs, pace, account).await.and(outcome).map(|()| has_work)
    }

    /// One commit, with those of the jobs that can be done now.
    async fn do_jobs(
        &self,
        latest: &Arc<Snapshot>,
        table: &Arc<Table>,
        mut jobs: Vec<(&Shard, Job)>,
        pace: Pace,
        account: &Account,
    ) -> Result<()> {
        let catalog = &self.0.catalog;
        if let Some(least_bytes) = self.least_bytes_put_off(table.id, &jobs) {
            jobs.retain(|(_, job)| !job.can_wait(least_bytes));
        }
        jobs.retain(|(_, job)| job.bytes() < PATIENT_BYTES || self.0.waste.bytes() < WASTED_BYTES);
        if jobs.is_empty() || !account.governor().admits() {
            return Ok(());
        }
        // The pin keeps the files of every job that can still commit.
        let _pin = catalog.pin().await?;
        let intent = catalog.begin_write().await?;
        self.0.running.note_merge(table.id);
        gate::pass("compact").await;
        let (mut written, mut removals, mut outcome) = (Written::default(), Vec::new(), Ok(()));
        for (shard, job) in jobs {
            let replaced = || job.segments.iter().chain(&job.vectors);
            self.0.throttle.pass(job.bytes() * shard.replicas.len() as u64, pace).await;
            match self.rewrite(latest, table, &job, intent.id(), account).await {
                // A majority is enough for new rows, but old ones must not end up with fewer copies than they had.
                Ok(new) if new.segments.iter().all(|it| Some(copies(it)) >= replaced().map(copies).max()) => {
                    let ids = replaced().map(|segment| segment.id).collect();
                    removals.push(Change::RemoveSegments { table: table.id, shard: job.shard, ids });
                    written.merge(new);
                }
                in_vain => {
                    self.0.waste.add(job.bytes());
                    outcome = in_vain.and(outcome);
                }
            }
        }
        if removals.is_empty() && outcome.is_err() {
            return outcome;
        }
        gate::pass("compacted").await;
        let bytes = written.segments.iter().map(|segment| segment.bytes).sum();
        let committed = self.commit(&intent, latest.version(), vec![(table.clone(), written)], removals).await;
        committed.inspect_err(|_| self.0.waste.add(bytes)).and(outcome)
    }

    /// From what size on merges wait for the loads on this node, if any do.
    fn least_bytes_put_off(&self, table: TableId, jobs: &[(&Shard, Job)]) -> Option<u64> {
        let running = &self.0.running;
        let is_among_them = |intent| jobs.iter().flat_map(|(_, job)| &job.segments).any(|it| it.id.intent == intent);
        // The other loads are about to add their segments, and the rows would be merged again with those.
        if running.expects_more_of(table) || !running.about_to_commit(table).into_iter().all(is_among_them) {
            return Some(0);
        }
        // Until a parallel load's segments are merged, every query opens them all (journal 3020).
        (running.has_any() && !running.has_just_loaded(table)).then_some(PATIENT_BYTES)
    }

    fn may_compact(&self, snapshot: &Snapshot, shard: &Shard, absent: &Absent) -> bool {
        absent.rewriter(snapshot, shard) == Some(self.0.me)
    }

    async fn find_job(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        shard: ShardId,
        is_frozen: impl Fn(&Segment) -> bool,
        account: &Account,
    ) -> Result<Option<Job>> {
        let must_stay = |segment: &Segment| is_lost(snapshot, segment) || is_frozen(segment);
        let is_home = snapshot.home_shard(table.id).id == shard;
        if table.distribution == Distribution::Replicated && !is_home {
            return Ok(None);
        }
        let mut narrow = if is_home { self.narrow_segments(snapshot, table).await? } else { Vec::new() };
        let is_all_narrow = !narrow.is_empty() && narrow.len() as u64 == snapshot.size(table.id).segments;
        let stays_narrow = is_all_narrow && self.is_small(snapshot, table);
        narrow.retain(|segment| !must_stay(segment));
        if !narrow.is_empty() && !stays_narrow {
            // Any of them may go first, since a scan applies all vectors to all rows.
            narrow.truncate(JOB_SEGMENTS);
            let (vectors, segments) = narrow.into_iter().partition(|it| it.kind == SegmentKind::Deletions);
            return Ok(Some(Job { shard, segments, vectors, stays_narrow }));
        }
        let listed = |wants_vectors: bool| {
            let is_wanted = move |segment: &Segment| ready((segment.kind == SegmentKind::Deletions) == wants_vectors);
            match stays_narrow {
                true => self.0.catalog.listed_narrow(snapshot, table).try_filter(is_wanted),
                false => self.0.catalog.listed(snapshot, table, shard).try_filter(is_wanted),
            }
        };
        // Rows are rewritten with all vectors that bear on them. If there are very many, they are first merged by themselves.
        let (mut vectors, mut lost_vectors, mut unread) = (Vec::new(), Vec::new(), listed(true));
        while let Some(vector) = unread.try_next().await? {
            if must_stay(&vector) {
                lost_vectors.push(vector);
                continue;
            }
            vectors.push(vector);
            if vectors.len().is_multiple_of(JOB_SEGMENTS)
                && let small @ [_, ..] = small_vectors(&mut vectors)
            {
                return Ok(Some(Job { shard, segments: Vec::new(), vectors: small.to_vec(), stays_narrow }));
            }
        }
        // Those that are frozen or cannot be read stay as they are, and the rest are merged around them.
        let is_unreadable =
            |segment: &Segment| must_stay(segment) || lost_vectors.iter().any(|vector| vector.overlaps(segment));
        let mut has_parts = lost_vectors.iter().any(Segment::is_part);
        let (mut segments, mut unread) = (Vec::new(), listed(false).fuse());
        while segments.is_empty() {
            let mut window: Vec<_> = unread.by_ref().take(JOB_SEGMENTS).try_collect().await?;
            if window.is_empty() {
                break;
            }
            window.sort_by_key(|segment| segment.ids.first);
            has_parts |= window.iter().any(Segment::is_part);
            for readable in window.split(is_unreadable) {
                if segments.is_empty() {
                    segments = self.worth_rewriting(snapshot, table, readable, &vectors, account).await?.to_vec();
                }
            }
        }
        let small: Vec<_> = small_vectors(&mut vectors).iter().map(|vector| vector.id).collect();
        let bears = |vector: &Segment| segments.iter().any(|segment| vector.overlaps(segment));
        vectors.retain(|vector| small.contains(&vector.id) || vector.is_part() || bears(vector));
        match !segments.is_empty() || !vectors.is_empty() {
            // The shard must not pass for tidy, since a file that comes back does not change the table's version.
            false if has_parts => Err(Error::new(SqlState::DATA_CORRUPTED, format!("shard {shard} has lost a file"))),
            has_work => Ok(has_work.then_some(Job { shard, segments, vectors, stays_narrow })),
        }
    }

    /// The first neighbours in `window` that are small, or have many deleted rows. A part gets a file of its own.
    async fn worth_rewriting<'a>(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        window: &'a [Segment],
        vectors: &[Segment],
        account: &Account,
    ) -> Result<&'a [Segment]> {
        if let Some(part) = window.iter().find(|segment| segment.is_part()) {
            return Ok(std::slice::from_ref(part));
        }
        let find = if self.0.running.has_just_loaded(table.id) { mergeable_after_load } else { mergeable };
        let small = find(window, table.columns.len());
        if !small.is_empty() || vectors.is_empty() {
            return Ok(small);
        }
        let mut decayed = Vec::new();
        for segment in window {
            decayed.push(self.is_decayed(snapshot, table, segment, vectors, account).await?);
            if decayed.ends_with(&[true, false]) {
                break;
            }
        }
        self.of_like_width(snapshot, table, first_run(window, &decayed)).await
    }

    /// The first of `run`, as far as storing them together does not add many NULLs to those that lack later columns.
    async fn of_like_width<'a>(&self, snapshot: &Snapshot, table: &Table, run: &'a [Segment]) -> Result<&'a [Segment]> {
        let (mut rows, mut width, mut values) = (0, 0, 0);
        for (at, segment) in run.iter().enumerate() {
            let (files, repair) = self.files(self.placed(snapshot, [segment]), table.columns.len());
            let used = self.0.scanner.used_columns(files, repair).await? as u64;
            (rows, width, values) = (rows + segment.rows, used.max(width), values + segment.rows * used);
            if rows * width - values > ADDED_NULLS {
                return Ok(&run[..at]);
            }
        }
        Ok(run)
    }

    async fn is_decayed(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        segment: &Segment,
        vectors: &[Segment],
        account: &Account,
    ) -> Result<bool> {
        let vectors: Vec<_> = vectors.iter().filter(|vector| vector.overlaps(segment)).collect();
        if vectors.iter().map(|vector| vector.rows).sum::<u64>() * DECAYED_ONE_IN < segment.rows {
            return Ok(false);
        }
        let deleted = self.deleted_ids(snapshot, table, vectors.into_iter().chain([segment]), account)?;
        let deleted = deleted.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows() as u64)).await?;
        Ok(deleted * DECAYED_ONE_IN >= segment.rows)
    }

    /// Writes the job's live rows, and what is left of its vectors without the rows that were dropped.
    async fn rewrite(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        job: &Job,
        intent: IntentId,
        account: &Account,
    ) -> Result<Written> {
        let replaced = || job.segments.iter().chain(&job.vectors);
        let segments = by_key(table, &job.segments);
        if job.vectors.is_empty() {
            let mut load = Load::new(self, snapshot, table, intent, account);
            if load.join(&segments).await? {
                return job.check_sum(table, load.finish().await?);
            }
        }
        let read = segments.into_iter().chain(&job.vectors);
        let (stored, live) = self.read_rows(self.placed(snapshot, read), table, account).await?;
        let mut live = in_order(&stored, live, account);
        let stored = if job.stays_narrow { narrow::at_home(&stored) } else { stored };
        let mut load = Load::new(self, snapshot, &stored, intent, account);
        if job.stays_narrow || !replaced().any(Segment::is_narrow) {
            load = load.with_full_segments();
        }
        while let Some(batch) = live.try_next().await? {
            load.put(SegmentKind::Compacted, &batch).await?;
        }

        // If the dropped ids are too many for one set, they are taken in parts, each of which is halved until it fits.
        let mut parts = vec![0..=u64::MAX];
        while let Some(part) = parts.pop() {
            let is_in_part = |id: &RowId| part.contains(&remix(id.write, id.number / NEIGHBOURING_IDS));
            let (mut dropped, mut deleted) =
                (RowSet::new(account), self.deleted_ids(snapshot, table, replaced(), account)?);
            while !dropped.is_full()
                && let Some(batch) = deleted.try_next().await?
            {
                dropped.insert(row_ids(&batch, 0).filter(is_in_part).collect());
            }
            if dropped.is_full() {
                let middle = part.start().midpoint(*part.end());
                parts.extend([*part.start()..=middle, middle + 1..=*part.end()]);
                continue;
            }
            let mut named = self.read_vectors(self.placed(snapshot, &job.vectors), table, account)?;
            while let Some(batch) = named.try_next().await? {
                let stays = row_ids(&batch, 0).map(|id| Some(is_in_part(&id) && !dropped.contains(id)));
                load.put(SegmentKind::Deletions, &filter_record_batch(&batch, &BooleanArray::from_iter(stays))?)
                    .await?;
            }
        }

        let written = job.check_sum(table, load.finish().await?)?;
        Ok(if job.stays_narrow { narrow::marked(written) } else { written })
    }

    /// The ids of the rows in these segments that the vectors among them name.
    fn deleted_ids<'a>(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        listed: impl IntoIterator<Item = &'a Segment>,
        account: &Account,
    ) -> Result<Batches> {
        let ids = request_for(&stored_columns(table, SegmentKind::Compacted)[table.columns.len()..])?;
        let (files, repair) = self.files(self.placed(snapshot, listed), table.columns.len());
        self.0.scanner.scan_deleted(files, ids, account, repair)
    }

    pub(crate) fn placed<'a>(
        &self,
        snapshot: &Snapshot,
        segments: impl IntoIterator<Item = &'a Segment>,
    ) -> Vec<(FileId, Segment)> {
        segments.into_iter().map(|segment| (FileId::on(self.0.me, segment, snapshot), segment.clone())).collect()
    }
}

/// Vectors have no order to keep, so those of like size are neighbours.
fn small_vectors(vectors: &mut [Segment]) -> &[Segment] {
    vectors.sort_by_key(|vector| std::cmp::Reverse(vector.rows));
    mergeable(vectors, 1)
}
