use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use catalog::{Catalog, Segment, Snapshot};
use futures::{FutureExt, StreamExt};
use health::{Condition, Monitor};
use memory::{Account, Governor};
use model::{Batches, Distribution, Error, NodeId, Replica, Result, SegmentKind, ShardId, SqlState, Table, TableId};
use storage::{Disk, Groups, Repair, ScanRequest, Scanner, SegmentFile};
use timeouts::{SUSPECT_WAIT, UNWELL_WAIT};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, sleep_until},
};
use transport::{Service, Transport};

use crate::{
    compact::Waste,
    inlined::{Inlining, hashes_of},
    listings::Listings,
    pacing::Backlog,
    piece::{NO_HASHES, deletions_within, narrowed, request_for, stored_columns, widen},
    place::{FileId, fingerprint},
    room::Room,
    running::Running,
    stand_in::{CutShort, Stalls},
    stats::Statistics,
    throttle::{Pace, Throttle},
    transfer::FETCHES,
    upkeep,
};

/// The share of the pool that keeps segments' indexes, and the share that keeps which of their rows are deleted. At
/// 250 bytes for a column of 8,192 rows, little goes a long way.
const INDEX_CACHE_ONE_IN: usize = 16;

/// The share that keeps the latest listings. They are out of date within a minute, so a large node needs no more than this.
const LISTINGS_ONE_IN: usize = 24;
const MOST_LISTINGS_BYTES: usize = 32 << 20;

/// Long enough for a verdict, unless the peers' queues are long too.
const MOVING_QUEUE_WAIT: Duration = timeouts::PROBE_STALLED_AFTER.saturating_mul(2);

/// Well under the tick in which probes are timed.
const SYNC_QUEUE_POLL: Duration = Duration::from_millis(100);

/// The segments on this node's disk, and the way to those on others.
#[derive(Clone)]
pub struct Shards(pub(crate) Arc<StorageNode>);

pub(crate) struct StorageNode {
    pub me: NodeId,
    pub catalog: Catalog,
    pub transport: Transport,
    pub disk: Disk,
    pub statistics: Statistics,
    pub inlining: Inlining,
    pub narrow_rows: crate::narrow::NarrowRows,
    /// A fetch holds the lock that its segment falls on, so that the scans that miss one file fetch it once.
    pub fetching: [tokio::sync::Mutex<()>; FETCHES],
    /// The files that a scan could neither read nor fetch, until the catalog has heard of those that are bad.
    pub in_doubt: parking_lot::Mutex<Vec<FileId>>,
    pub throttle: Throttle,
    /// Held while a segment is being cut, so that only one at a time has buffers.
    pub cutting: tokio::sync::Mutex<()>,
    /// Held while a shard's files are read for `release`, so that the first to be asked for is the first to be done.
    pub verifying: tokio::sync::Mutex<()>,
    pub ready: crate::readiness::Ready,
    pub room: Room,
    pub waste: Waste,
    pub stalls: Stalls,
    pub cut_short: CutShort,
    pub running: Running,
    pub backlog: Backlog,
    /// Whether this process has told the catalog which files its disk has lost.
    pub has_reported_losses: AtomicBool,
    pub account: Account,
    pub scanner: Scanner,
    pub listings: Listings,
    pub log_pages: crate::log_pages::LogPages,
    /// For the files that a commit must read or fetch.
    pub workers: Handle,
}

impl Shards {
    /// `dir` is for segments alone. Serving and upkeep run on the caller's runtime, until the last clone is dropped.
    pub async fn open(
        dir: PathBuf,
        catalog: Catalog,
        transport: Transport,
        governor: &Arc<Governor>,
        workers: Handle,
    ) -> Result<Self> {
        let (account, disk) = (governor.account(), Disk::open(dir)?);
        let scanner = Scanner::new(governor.pool_bytes() / INDEX_CACHE_ONE_IN, &account).on(&disk);
        let node = Arc::new(StorageNode {
            me: catalog.me(),
            inlining: Inlining::new(&catalog, &account),
            narrow_rows: Default::default(),
            catalog,
            transport,
            disk,
            statistics: Statistics::new(governor.pool_bytes(), &account),
            fetching: Default::default(),
            in_doubt: Default::default(),
            scanner,
            listings: Listings::new((governor.pool_bytes() / LISTINGS_ONE_IN).min(MOST_LISTINGS_BYTES), &account),
            log_pages: crate::log_pages::LogPages::new(&account),
            throttle: Throttle::default(),
            cutting: Default::default(),
            verifying: Default::default(),
            ready: Default::default(),
            room: Room::default(),
            waste: Waste::default(),
            stalls: Stalls::default(),
            cut_short: CutShort::default(),
            running: Running::default(),
            backlog: Backlog::default(),
            has_reported_losses: AtomicBool::new(false),
            account,
            workers,
        });
        let weak = Arc::downgrade(&node);
        node.transport.serve(Service::Shards, move |_, channel| {
            let shards = weak.upgrade().map(Self);
            async move {
                if let Some(shards) = shards {
                    shards.serve(channel).await;
                }
            }
        });
        upkeep::start(&node);
        Ok(Self(node))
    }

    /// The rows of exactly these shards at the snapshot's version, in at most `workers` streams, or else an error.
    /// A replicated table is read whole, whatever `shards` is.
    pub async fn scan(
        &self,
        snapshot: &Arc<Snapshot>,
        table: TableId,
        request: ScanRequest,
        mut shards: Vec<ShardId>,
        workers: usize,
        account: &Account,
    ) -> Result<(Vec<Batches>, Arc<Groups>)> {
        let unknown = || Error::internal(format!("version {} has no table {table}", snapshot.version()));
        let table = snapshot.table_by_id(table).ok_or_else(unknown)?;
        let mut request =
            request.with_missing_values(&table).testing_each_id(table.columns.len()).looking_up(table.key());
        match table.distribution {
            Distribution::Replicated => shards = vec![snapshot.home_shard(table.id).id],
            Distribution::Hashed(_) if shards.len() == snapshot.shard_map().shards.len() => {}
            Distribution::Hashed(_) => {
                let ranges = shards.iter().map(|&shard| hashes_of(snapshot, &table, shard));
                request = request.within(ranges.collect::<Result<_>>()?);
            }
        }
        if let Some(hashes) = request.distribution_hashes() {
            let mut homes: Vec<_> = hashes.iter().map(|&hash| snapshot.shard_at(hash).id).collect();
            homes.dedup();
            shards.retain(|shard| homes.contains(shard));
        }

        let (request, inlined) = self.scan_inlined(snapshot, &table, &shards, request, account).await?;
        let (mut streams, groups) =
            self.scan_in_windows(snapshot.clone(), table, shards, request, workers, account).await?;
        if let Some(inlined) = inlined {
            let last = futures::stream::iter(streams.pop()).flatten();
            streams.push(last.chain(inlined).boxed());
        }
        Ok((streams, groups))
    }

    /// A statement does without these nodes, so its writes should not wait long for them either.
    pub fn suspect(&self, nodes: &[NodeId]) {
        self.0.transport.health().update_quietly(|monitor| monitor.shun(nodes));
    }

    /// Blocks until a write has reached the disk. A full disk passes: giving up its replicas would only fill the
    /// others.
    pub fn disk_works(&self) -> bool {
        let failure = self.0.disk.probe().err().map(|error| error.state);
        self.0.room.probed(&self.0.disk, failure == Some(SqlState::DISK_FULL));
        failure != Some(SqlState::IO_ERROR)
    }

    /// Waits as long as a new segment would for its turn to be synced, so that a slow disk shows in the node's vitals.
    /// But a queue that moves is waited for only a while, or it would be taken for one that has stopped.
    pub async fn probe_sync_queue(&self) {
        let disk = &self.0.disk;
        let (began, last, finished) = (Instant::now(), disk.queued_syncs().end, disk.finished_syncs());
        while disk.queued_syncs().start < last
            && (began.elapsed() < MOVING_QUEUE_WAIT || disk.finished_syncs() == finished)
        {
            sleep(SYNC_QUEUE_POLL).await;
        }
    }

    /// Blocks until a new file has been synced, and says whether that worked.
    pub fn journal_works(&self) -> bool {
        self.0.disk.probe_journal().is_ok()
    }

    /// The live rows of these files and their ids, in order, as a `Compacted` segment of the table that it returns stores them.
    /// That table lacks the last columns if they are all NULL.
    pub(crate) async fn read_rows(
        &self,
        listed: Vec<(FileId, Segment)>,
        table: &Table,
        account: &Account,
    ) -> Result<(Table, Batches)> {
        let (files, repair) = self.files_of_rows(listed, table);
        let stored = narrowed(table, self.0.scanner.used_columns(files.clone(), repair.clone()).await?);
        let mut columns = stored_columns(table, SegmentKind::Compacted);
        columns.drain(stored.columns.len()..table.columns.len());
        let request = request_for(&columns)?.with_missing_values(table);
        Ok((stored, self.0.scanner.scan(files, request, 1, account, repair)?.0.remove(0)))
    }

    /// All that these deletion vectors hold, in order.
    pub(crate) fn read_vectors(
        &self,
        listed: Vec<(FileId, Segment)>,
        table: &Table,
        account: &Account,
    ) -> Result<Batches> {
        // The file of a part also names rows of other shards.
        let hashes = listed.iter().map(|(_, vector)| vector.key_hashes()).fold(NO_HASHES, widen);
        // Those of a replicated clone may have the home hash of its source.
        let hashes = if table.distribution == Distribution::Replicated { (0, u64::MAX) } else { hashes };
        let ((files, repair), columns) = (self.files(listed, 0), stored_columns(table, SegmentKind::Deletions));
        let files = files.into_iter().map(SegmentFile::as_stored).collect();
        let request = request_for(&columns)?;
        let named = self.0.scanner.scan(files, request, 1, account, repair)?.0.remove(0);
        Ok(named.map(move |batch| deletions_within(&batch?, hashes)).boxed())
    }

    /// Runs a job of upkeep as a statement is run: it has an account and a watch of its own, and fails if the node has no
    /// room for it. Whoever asked for it tries again later.
    pub(crate) async fn charged<T, F: Future<Output = Result<T>>>(&self, job: impl FnOnce(Account) -> F) -> Result<T> {
        let account = self.0.account.governor().account();
        let watch = account.watch();
        tokio::select! {
            biased;
            outcome = watch.over(job(account)) => outcome,
            reason = watch.stopped() => Err(reason),
        }
    }

    /// As `files`, for a scan that must deliver just the rows that belong to each segment, even if it is a part.
    /// Of a narrow segment, it delivers those within the ranges of its request.
    pub(crate) fn files_of_rows(&self, listed: Vec<(FileId, Segment)>, table: &Table) -> (Vec<SegmentFile>, Repair) {
        let is_part = |(_, it): &(_, Segment)| (it.is_part() || it.is_narrow()) && it.kind != SegmentKind::Deletions;
        let parts: Vec<_> = (0..listed.len()).filter(|&at| is_part(&listed[at])).collect();
        let (mut files, repair) = self.files(listed, table.columns.len());
        if let Distribution::Hashed(key) = &table.distribution {
            for at in parts {
                files[at].part_key = key.iter().map(|&position| (position, table.columns[position].ty)).collect();
            }
        }
        (files, repair)
    }

    /// The files for a scan, and the way to fetch one that turns out to be missing or damaged.
    pub(crate) fn files(&self, listed: Vec<(FileId, Segment)>, table_columns: usize) -> (Vec<SegmentFile>, Repair) {
        let describe = |(file, segment): &(FileId, Segment)| {
            let (path, summary) = (file.path(&self.0.disk), segment.summary.clone());
            let (&Segment { rows, kind, ids, .. }, hashes) = (segment, segment.key_hashes());
            let (fingerprint, part_key) = (fingerprint(segment), Vec::new());
            SegmentFile { path, fingerprint, rows, kind, ids, hashes, part_key, summary, table_columns }
        };
        let (files, shards) = (listed.iter().map(describe).collect(), self.clone());
        let repair = move |position: usize| {
            let (shards, (file, segment)) = (shards.clone(), listed[position].clone());
            // Whatever keeps this node from getting the file, another may have it.
            async move {
                let mut fetch = Unfinished(Some((&shards, file, &segment)));
                let repaired = match shards.repair(file, &segment, Pace::Full).await {
                    Err(error) if error.state == model::SqlState::DISK_FULL && segment.is_narrow() => {
                        shards.fetch_into_memory(file, &segment).await.ok_or(error)
                    }
                    repaired => repaired,
                };
                fetch.0.take();
                repaired.map_err(|error| shards.unreadable(file, &segment, error).blaming_replica_on(shards.0.me))
            }
            .boxed()
        };
        (files, Arc::new(repair))
    }
}

/// A scan's fetch of a bad file. If the scan is dropped meanwhile, the file must not be forgotten.
struct Unfinished<'a>(Option<(&'a Shards, FileId, &'a Segment)>);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        if let Some((shards, file, segment)) = self.0
            && tokio::runtime::Handle::try_current().is_ok()
        {
            shards.check_soon(file, segment);
        }
    }
}

impl StorageNode {
    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.transport.health().read(|monitor| monitor.is_shunned(node)) || self.has_stalled(node)
    }

    pub fn is_unwell(&self, node: NodeId) -> bool {
        self.transport.health().read(|monitor| monitor.unwell().contains_key(&node))
    }

    /// Whether the request may have failed only for the node's verdict, so that it is worth it to `insist`.
    pub fn was_cut_short(&self, node: NodeId, error: &Error) -> bool {
        error.state == SqlState::NODE_UNAVAILABLE
            && !error.is_overdue
            && self.transport.health().read(|monitor| {
                matches!(monitor.condition(node), Condition::Slow | Condition::Stalled)
                    && !monitor.silent().contains(&node)
            })
    }

    /// Makes a request of `node`, and takes note of whether it could be reached. A node that is unwell may keep the
    /// connection alive and never answer, so it gets only a short time, and hardly any once its disk has let a request down.
    pub async fn request<T>(&self, node: NodeId, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.insist(node, std::future::ready(()), request).await
    }

    /// As `request`, for work that has no way around the node until it is `spared`. Until then a verdict does not end
    /// the wait, unless the node's progress has stopped.
    pub async fn insist<T>(
        &self,
        node: NodeId,
        spared: impl Future<Output = ()>,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let in_vain = async {
            let health = self.transport.health();
            sleep(if health.read(|monitor| monitor.is_hopeless(node)) { SUSPECT_WAIT } else { UNWELL_WAIT }).await;
            tokio::select! {
                biased;
                () = spared => {}
                () = health.until(|monitor| (monitor.condition(node) == Condition::Stopped).then_some(())) => {}
            }
            health.until_unwell(|unwell, _| *unwell == node).await
        };
        let outcome = tokio::select! {
            biased;
            outcome = request => outcome,
            error = in_vain => Err(error),
        };
        let health = self.transport.health();
        match &outcome {
            Err(error) if error.culprit == Some(node) => health.update(|monitor| monitor.request_failed(node)),
            _ => health.update_quietly(|monitor| monitor.request_succeeded(node)),
        }
        outcome
    }

    /// For work that has its majority, and still waits for `others`. It ends once they are all suspects, which they
    /// may become at any time, and have had a moment to show that they are back.
    ///
    /// Those that were `shunned` when the work began stay so. A bad link gets one request through by luck, and not the next.
    pub async fn give_up_on(&self, others: &[Replica], shunned: &[Replica], majority_at: Instant) {
        sleep_until(majority_at + SUSPECT_WAIT).await;
        let is_suspect = |monitor: &Monitor, other: &Replica| {
            shunned.contains(other) || monitor.is_shunned(other.node) || self.has_stalled(other.node)
        };
        let are_shunned = |monitor: &Monitor| others.iter().all(|other| is_suspect(monitor, other)).then_some(());
        self.transport.health().until(are_shunned).await;
    }
}
