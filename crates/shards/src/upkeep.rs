//! What a node does for its segments unasked.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use futures::TryStreamExt;
use memory::TheNode;
use model::{Distribution, Error, Result, TableId, Version};
use storage::PathDigest;
use tokio::{runtime::Handle, sync::watch, time::sleep};

use crate::{
    Shards, damage,
    node::StorageNode,
    place::{FileId, Place},
    throttle::Pace,
};

/// A sweep costs a call to the catalog's leader, which 1,000 nodes then make 33 times a second.
pub(crate) const SWEEP_EVERY: Duration = Duration::from_secs(30);

/// The caches are told of so many deleted files together.
const FORGOTTEN_AT_ONCE: usize = 8192;

/// At least. Decoding a page again after so long costs next to nothing.
const UNUSED_PAGES_STAY: Duration = Duration::from_secs(120);

/// How long the filling of caches rests after it has failed. Meanwhile scans fetch what they need.
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// The filling of caches must pass over all narrow tables, and should not do so after every commit if they are thousands.
const REST_PER_NARROW_TABLE: Duration = Duration::from_millis(1);

/// Looking for missing files once would not do: a write may commit after a node has come back without its files.
const NAMES_EVERY: Duration = Duration::from_secs(20);

/// How a node looks after replicas.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// A node that is down for this long has its replicas made again elsewhere. The catalog's leader's value counts.
    pub lost_after: Duration,
    /// What the node may send and fetch, together, to repair and move replicas. It also bounds what it reads to cut,
    /// compact and scrub.
    pub bytes_per_second: u64,
    /// The rest between two readings of all its files.
    pub scrub_every: Duration,
    /// A commit of up to this much writes no file.
    pub inline_bytes: usize,
    /// A cluster of so many shards is wide, and inlines more than that for its large tables.
    pub wide_shards: Option<usize>,
    /// A table of up to this many rows is narrow. Without it, the limit follows from the cluster's size.
    pub narrow_rows: Option<u64>,
    /// How long the past states of tables stay. The leader's value counts, but a node that has zero makes none.
    pub history: Duration,
}

pub(crate) fn start(node: &Arc<StorageNode>) {
    memory::spawn(TheNode, fill_caches(Arc::downgrade(node), node.catalog.changes()));
    memory::spawn(TheNode, forget_unused_pages(Arc::downgrade(node)));
    let node = Arc::downgrade(node);
    memory::spawn(TheNode, async move {
        loop {
            // Nodes that started together must not all ask together.
            sleep(SWEEP_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
            let Some(shards) = node.upgrade().map(Shards) else { return };
            if let Err(error) = shards.sweep().await.and(shards.settle_statistics().await) {
                tracing::debug!(%error, "upkeep is put off");
            }
        }
    });
}

async fn forget_unused_pages(node: Weak<StorageNode>) {
    loop {
        sleep(UNUSED_PAGES_STAY).await;
        let Some(scanner) = node.upgrade().map(|node| node.scanner.clone()) else { return };
        let _ = memory::spawn_blocking(TheNode, move || scanner.forget_unused_pages()).await;
    }
}

/// Fetches replicated tables' segments as their commits arrive, so that a query finds them there.
async fn fill_caches(node: Weak<StorageNode>, mut changes: watch::Receiver<Version>) {
    let mut filled = HashMap::new();
    loop {
        changes.mark_unchanged();
        let Some(shards) = node.upgrade().map(Shards) else { return };
        let (outcome, narrow_tables) = shards.fill_cache(&mut filled).await;
        drop(shards);
        if narrow_tables > 0 {
            sleep(REST_PER_NARROW_TABLE * narrow_tables).await;
        }
        if let Err(error) = outcome {
            tracing::debug!(%error, "a replicated table is not cached yet");
            sleep(RETRY_AFTER).await;
        } else if changes.changed().await.is_err() {
            return;
        }
    }
}

impl Shards {
    /// Starts to move, split, repair, compact and scrub replicas, for as long as the runtime lasts. It returns once the
    /// catalog knows which files this disk has lost, so that nobody counts on a node that came back with an old one.
    ///
    /// What reads or writes whole files runs on `background`.
    pub async fn start_keeping(&self, policy: Policy, background: &Handle) {
        if !policy.history.is_zero() {
            self.0.catalog.keep_history();
        }
        self.check_names().await;
        self.0.has_reported_losses.store(true, Ordering::SeqCst);
        self.report_lag().await;
        self.0.inlining.limit_bytes.store(policy.inline_bytes, Ordering::Relaxed);
        if let Some(shards) = policy.wide_shards {
            self.0.inlining.wide_shards.get_or_init(|| shards);
        }
        self.0.narrow_rows.get_or_init(|| policy.narrow_rows);
        // Commits wait for a flush that falls behind, so it does not give way to queries as other upkeep does.
        memory::spawn_on(&self.0.workers, TheNode, self.clone().flush_tables());
        memory::spawn(TheNode, self.clone().watch_replicas(policy));
        memory::spawn_on(background, TheNode, self.clone().work_on_replicas(policy));
    }

    async fn watch_replicas(self, policy: Policy) -> Infallible {
        tokio::select! {
            never = self.move_when_leading(policy) => never,
            never = self.keep_checking_names(NAMES_EVERY) => never,
            never = self.report_room() => never,
            never = self.keep_room() => never,
            never = self.keep_reporting_lag() => never,
        }
    }

    async fn work_on_replicas(self, policy: Policy) -> Infallible {
        let pace = Pace::BytesPerSecond(policy.bytes_per_second);
        tokio::select! {
            never = self.repair_replicas(pace) => never,
            never = self.split_shards(pace) => never,
            never = self.compact_shards(pace) => never,
            never = self.trim_history(policy.history) => never,
            never = self.scrub(policy.scrub_every, pace) => never,
            never = self.keep_mending_replaced(NAMES_EVERY, pace) => never,
        }
    }

    /// Deletes the files of aborted writes, and those that no snapshot can see.
    pub async fn sweep(&self) -> Result<()> {
        let disk = self.0.disk.clone();
        let is_empty = move || Result::<_>::Ok(disk.files()?.next().is_none() && damage::noted(&disk).is_empty());
        if memory::spawn_blocking(TheNode, is_empty).await.map_err(Error::internal)?? {
            return Ok(());
        }
        // A file that is written after this has an intent or a generation that the answer does not know, and so stays.
        let (needed, disk) = (self.0.catalog.needed().await?, self.0.disk.clone());
        let scanner = self.0.scanner.clone();
        let delete = move || {
            let is_needless = |file: &FileId| !file.is_among(&needed);
            let (files, mut deleted) = (disk.files()?, Vec::new());
            damage::noted(&disk).into_iter().filter(&is_needless).for_each(|file| damage::forget(&disk, file));
            let mut delete_one = |(folder, name): (String, String)| {
                let needless = FileId::parse(&folder, &name).filter(&is_needless);
                deleted.extend(needless.map(|file| PathDigest::of(&file.path(&disk))));
                if deleted.len() == FORGOTTEN_AT_ONCE {
                    scanner.forget(deleted.drain(..));
                }
                if needless.is_some_and(|file| file.place != Place::Cache && needed.may_be_of_lost_commit(file.segment))
                {
                    disk.copy_aside(&folder, &name)?;
                }
                match needless.map_or(Ok(()), |_| disk.remove(&folder, &name)) {
                    // It has gone since it was listed.
                    Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
                    outcome => outcome,
                }
            };
            // One file that will not go must not keep all the others.
            let outcome = files.map(|found| found.and_then(&mut delete_one)).fold(Ok(()), std::io::Result::and);
            scanner.forget(deleted);
            Ok(outcome?)
        };
        memory::spawn_blocking(TheNode, delete).await.map_err(Error::internal)?
    }

    /// `filled` has the version of each table's segments that is known to be here. Also counts the narrow tables, which are
    /// fetched only where they are read.
    async fn fill_cache(&self, filled: &mut HashMap<TableId, Version>) -> (Result<()>, u32) {
        let latest = self.0.catalog.latest();
        filled.retain(|&table, version| latest.segments_version(table) == *version);
        let (mut outcome, mut narrow_tables) = (Ok(()), 0);
        for table in self.0.catalog.replicated_tables() {
            if filled.contains_key(&table) || latest.rows(table) == 0 {
                continue;
            }
            let Some(table) = latest.table_by_id(table) else { continue };
            if table.distribution != Distribution::Replicated {
                narrow_tables += 1;
                tokio::task::consume_budget().await;
                continue;
            }
            let fill = async {
                let mut listed = self.0.catalog.listed(&latest, &table, latest.home_shard(table.id).id);
                while let Some(segment) = listed.try_next().await? {
                    let file = FileId::on(self.0.me, &segment, &latest);
                    if file.stored_bytes(&self.0.disk).is_none() {
                        self.repair(file, &segment, Pace::Full).await?;
                    }
                }
                Ok(())
            };
            match fill.await {
                Ok(()) => drop(filled.insert(table.id, latest.segments_version(table.id))),
                Err(error) => outcome = Err(error),
            }
        }
        (outcome, narrow_tables)
    }
}
