//! On a *wide* cluster, a write of a few thousand rows would leave a tiny file in most shards. So a large table takes longer
//! inlined commits there, and gathers more of them for each flush. Many nodes then share the making of its files (journal 4130).

use std::{sync::Arc, time::Duration};

use catalog::{Inlined, IntentId, Snapshot, Unflushed, Wanted};
use futures::{StreamExt, TryStreamExt, stream};
use memory::Account;
use model::{ClusterVersion, Distribution, Result, Table};
use transport::Service;

use crate::{
    Allowance, Shards, Written,
    errand::{Done, Errand, other_answer},
    transfer::Request,
};

/// Voters write about twice this much for the listing of one file, and as much again when it is merged.
const COMMIT_BYTES_PER_SHARD: usize = 8 << 10;

/// A commit passes through the memory of its coordinator, and twice through that of each voter.
const MOST_COMMIT_BYTES: usize = 6 << 20;
const COMMIT_POOL_ONE_IN: usize = 10;

/// Rows of a single number weigh so many times what they count for in a small commit.
const MOST_WEIGHT_PER_BYTE: usize = 4;

/// A node keeps this for each of its replicas. The most leaves room for the commits that come during the flush.
const FLUSH_BYTES_PER_SHARD: u64 = 24 << 10;
const MOST_FLUSH_BYTES: u64 = 40 << 20;
const MOST_DELETED_BYTES: u64 = 12 << 20;

/// A flush waits this much longer for each shard that it may leave files in.
const WAIT_PER_SHARD: Duration = Duration::from_millis(150);
const LONGEST_WAIT: Duration = Duration::from_secs(280);

/// It does not if one of the table's rows in this many is inlined, since the statistics may lack those.
const PRESSING_ONE_IN: u64 = 4;

/// The ranges of hashes whose files are being made at once.
const RANGES_AT_ONCE: usize = 16;

/// How much longer than usual a table's inlined commits may wait for their flush.
#[derive(Default)]
pub(super) struct Patience {
    pub bytes: u64,
    pub time: Duration,
}

impl Shards {
    pub fn is_wide(&self, snapshot: &Snapshot) -> bool {
        self.wide_shards().is_some_and(|least| snapshot.shard_map().shards.len() >= least)
            && snapshot.cluster_version() >= ClusterVersion::V10
    }

    fn wide_shards(&self) -> Option<usize> {
        self.0.inlining.wide_shards.get().copied()
    }

    /// Whether new files of the table may go to very many shards.
    pub(super) fn spreads_widely(&self, snapshot: &Snapshot, table: &Table) -> bool {
        self.is_wide(snapshot) && table.distribution != Distribution::Replicated
    }

    /// How much a commit that writes to this table may inline in all, as `Inlined::weight_bytes`, unless it has to be small.
    pub fn long_commit_bytes(&self, snapshot: &Snapshot, table: &Table) -> Option<usize> {
        // The check of a key or a partition reads the new rows, and would send all of them to every node.
        let is_checked = table.properties.enforced_keys().next().is_some() || table.properties.partitioned.is_some();
        if !self.spreads_widely(snapshot, table) || is_checked || self.is_small(snapshot, table) {
            return None;
        }
        let bytes = MOST_COMMIT_BYTES.min(COMMIT_BYTES_PER_SHARD * snapshot.shard_map().shards.len());
        let bytes = bytes.min(self.0.account.governor().pool_bytes() / COMMIT_POOL_ONE_IN);
        self.is_long(bytes).then_some(bytes)
    }

    /// Whether an allowance of this weight takes all that a small commit would.
    pub fn is_long(&self, bytes: usize) -> bool {
        (1..=bytes / MOST_WEIGHT_PER_BYTE).contains(&self.inline_limit_bytes())
    }

    /// The allowance of each of so many nodes, if a write may keep `bytes` in all.
    pub fn allowance(&self, snapshot: &Snapshot, table: &Table, bytes: usize, nodes: usize) -> Allowance {
        let is_by_weight = self.is_long(bytes) && self.long_commit_bytes(snapshot, table).is_some();
        Allowance { bytes: bytes / nodes, is_by_weight }
    }

    pub(super) fn patience(&self, latest: &Snapshot, table: &Table, unflushed: Unflushed) -> Patience {
        let has_many_deletions = unflushed.tally.deleted_bytes() >= MOST_DELETED_BYTES;
        if !self.spreads_widely(latest, table) || self.is_small(latest, table) || has_many_deletions {
            return Patience::default();
        }
        let (shards, changed) =
            (latest.shard_map().shards.len() as u64, unflushed.tally.rows + unflushed.tally.deleted);
        let is_pressing = unflushed.tally.rows * PRESSING_ONE_IN >= latest.rows(table.id);
        let time = LONGEST_WAIT.min(WAIT_PER_SHARD * if is_pressing { 0 } else { shards.min(changed) as u32 });
        Patience { bytes: MOST_FLUSH_BYTES.min(FLUSH_BYTES_PER_SHARD * shards), time }
    }

    /// Each node reads its range of the commits from the catalog, so none holds them all.
    pub(super) async fn flush_widely(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Arc<Table>,
        intent: IntentId,
        wanted: Wanted,
        account: &Account,
    ) -> Result<Written> {
        let errand = |hashes| Some(Errand::Flush { table: table.clone(), intent, wanted: Wanted { hashes, ..wanted } });
        self.write_by_ranges(snapshot, errand, account).await
    }

    pub(super) async fn spill_widely(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Arc<Table>,
        intent: IntentId,
        kept: &[Arc<Inlined>],
        account: &Account,
    ) -> Result<Written> {
        let errand = |hashes| {
            let kept =
                Vec::from_iter(kept.iter().filter_map(|it| it.part(|hash| hash.is_within(hashes)).map(Arc::new)));
            (!kept.is_empty()).then(|| Errand::Spill { table: table.clone(), intent, kept })
        };
        self.write_by_ranges(snapshot, errand, account).await
    }

    /// Divides the shards into runs of neighbours, and gives the errand for each to one of their replicas.
    async fn write_by_ranges(
        &self,
        snapshot: &Arc<Snapshot>,
        errand: impl Fn((u64, u64)) -> Option<Errand> + Sync,
        account: &Account,
    ) -> Result<Written> {
        let runs = snapshot.shard_map().shards.chunks(self.wide_shards().map_or(1, |least| least.div_ceil(2)));
        let hashes = |run: &[model::Shard]| (run[0].start, snapshot.hashes_of(&run[run.len() - 1]).1);
        let helper = |run: &[model::Shard]| {
            let mut nodes = run.iter().flat_map(|shard| &shard.replicas).map(|replica| replica.node);
            // The voters have enough to do.
            let helper = nodes.find(|&node| !self.0.is_suspect(node) && !snapshot.voters().contains(&node));
            helper.unwrap_or(run[0].replicas.first().map_or(self.0.me, |replica| replica.node))
        };
        let (ranges, errand) = (Vec::from_iter(runs.map(|run| (hashes(run), helper(run)))), &errand);
        // This node takes the place of those that fail, but of one at a time.
        let own_turn = &tokio::sync::Mutex::new(());
        let write = move |(hashes, helper)| async move {
            let Some(errand) = errand(hashes) else { return Ok(Written::default()) };
            let mut done = None;
            if helper != self.0.me && !self.0.is_suspect(helper) {
                let request = Request::Errand(Box::new(errand.clone()), snapshot.version());
                let answer = self.0.request(helper, self.0.transport.call(helper, Service::Shards, &request)).await;
                done = answer.inspect_err(|error| tracing::debug!(%helper, %error, "a node has made no files")).ok();
            }
            let done = match done {
                Some(done) => done,
                None => {
                    let _turn = own_turn.lock().await;
                    Box::pin(self.here_or_elsewhere(errand, snapshot, account)).await?
                }
            };
            if let Done::Spilled(written) = done { Ok(*written) } else { Err(other_answer()) }
        };
        let (mut all, mut parts) =
            (Written::default(), stream::iter(ranges).map(write).buffer_unordered(RANGES_AT_ONCE));
        while let Some(written) = parts.try_next().await? {
            all.merge(written);
        }
        Ok(all)
    }
}
