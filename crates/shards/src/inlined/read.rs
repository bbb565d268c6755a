//! The part of a scan that is in no segment.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch},
    compute::filter_record_batch,
};
use async_stream::try_stream;
use catalog::{Snapshot, Unflushed, Wanted};
use futures::{StreamExt, TryStreamExt, future::ready, stream::BoxStream};
use memory::Account;
use model::{Batches, Distribution, Error, Result, RowIds, SegmentKind, ShardId, Table, Version};
use storage::{Candidates, HeldRows, IdFilter, ScanRequest, row_ids};

use super::{
    conflicts::VECTORS_AT_ONCE,
    encoded::{Run, Runs, batch_of, decode, decode_runs, runs_of},
};
use crate::Shards;

/// Encoded rows are collected from shard after shard, and decoded together once they take this much.
const LOOSE_BYTES: usize = 64 << 10;

/// The `first` rows of some, all of which have key hashes within a range.
struct Met {
    held: Arc<HeldRows>,
    first: usize,
    hashes: (u64, u64),
}

impl Met {
    fn once(arrays: Vec<ArrayRef>) -> Self {
        let held = Arc::new(HeldRows::for_one_scan(arrays));
        Self { first: held.rows(), held, hashes: (0, u64::MAX) }
    }
}

impl Shards {
    /// Gives the request for the segments, which leaves out the rows that inlined deletions name, and the inlined rows
    /// that it asks for.
    pub(crate) async fn scan_inlined(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Arc<Table>,
        shards: &[ShardId],
        mut request: ScanRequest,
        account: &Account,
    ) -> Result<(Arc<ScanRequest>, Option<Batches>)> {
        let (unflushed, own) = (snapshot.unflushed(table.id), snapshot.own_inlined(table.id));
        if unflushed.is_none() && own.is_empty() {
            return Ok((Arc::new(request), None));
        }
        let ranges = shards.iter().map(|&shard| hashes_of(snapshot, table, shard)).collect::<Result<Vec<_>>>()?;
        let own_deleted = own.iter().flat_map(|own| &own.deleted).map(|row| (row.id, Version::default()));
        let mut own_deleted = Vec::from_iter(own_deleted);
        own_deleted.sort_unstable();
        let mut deleted = vec![Arc::new(own_deleted)];
        for &hashes in &ranges {
            if let Some(wanted) = wanted(snapshot, table, unflushed.filter(|it| it.tally.deleted > 0), hashes) {
                let decoded = self.decoded(table, wanted).await?;
                deleted.extend([decoded.settled.deleted.clone(), decoded.tail.deleted.clone()]);
            }
        }
        deleted.retain(|ids| !ids.is_empty());
        let mut reservation = account.reservation();
        if !deleted.is_empty() {
            let undeleted = IdFilter::without(deleted, snapshot.version());
            reservation.resize(undeleted.memory_bytes());
            request = request.with_ids(table.columns.len(), Arc::new(undeleted));
        }

        let has_vectors = unflushed.is_some_and(|it| it.vectors > it.after) || snapshot.has_own_vectors(table.id);
        let (this, snapshot, table, account) = (self.clone(), snapshot.clone(), table.clone(), account.clone());
        let (request, shards) = (Arc::new(request), shards.to_vec());
        let for_segments = request.clone();
        let selected = try_stream! {
            let (_reservation, mut reservation, mut candidates) = (reservation, account.reservation(), Candidates::default());
            // Each shard has vectors of its own.
            let at_once = if has_vectors { 1 } else { shards.len().max(1) };
            let read = if has_vectors { Vec::from_iter(0..table.columns.len()) } else { request.positions() };
            for (shards, ranges) in shards.chunks(at_once).zip(ranges.chunks(at_once)) {
                let mut rows = this.rows_of(&snapshot, &table, unflushed, ranges, (&request, &read), &account);
                while let Some(mut met) = rows.try_next().await? {
                    if has_vectors {
                        let batch = batch_of(&table, met.held.columns().to_vec())?.slice(0, met.first);
                        let left = Box::pin(this.unnamed_by_vectors(batch, &snapshot, &table, shards[0], &account)).await?;
                        met = Met::once(left.columns().to_vec());
                    }
                    let is_full = !candidates.have_room_for(&met.held, met.first);
                    if let Some(selected) = if is_full { candidates.take(&request)? } else { None } {
                        yield selected;
                    }
                    candidates.add(&request, &met.held, met.first, met.hashes);
                    reservation.resize(candidates.memory_bytes());
                    tokio::task::consume_budget().await;
                }
            }
            if let Some(selected) = candidates.take(&request)? {
                yield selected;
            }
        };
        Ok((for_segments, Some(Box::pin(selected))))
    }

    /// Those within these ranges of key hashes that the request may want, deleted or not. They have the columns
    /// that are `read`.
    fn rows_of<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        table: &'a Table,
        unflushed: Option<Unflushed>,
        ranges: &'a [(u64, u64)],
        (request, read): (&'a ScanRequest, &[usize]),
        account: &Account,
    ) -> BoxStream<'a, Result<Met>> {
        // The loose rows are those of tails, and of the scan's own transaction.
        let (mut reservation, mut loose, keys) =
            (account.reservation(), Runs::default(), request.distribution_hashes());
        let has_key = move |run: &Run| keys.is_none_or(|keys| keys.binary_search(&run.hash.get()).is_ok());
        let mut is_read = vec![false; table.columns.len() + 2];
        read.iter().for_each(|&position| is_read[position] = true);
        Box::pin(try_stream! {
            for (at, &hashes) in ranges.iter().enumerate() {
                if let Some(wanted) = wanted(snapshot, table, unflushed, hashes) {
                    let decoded = self.decoded(table, wanted).await?;
                    // The cache may let go of them meanwhile.
                    reservation.resize(decoded.memory_bytes() + loose.memory_bytes());
                    for rows in &decoded.settled.rows {
                        yield Met { held: rows.held.clone(), first: rows.committed_by(wanted.through), hashes };
                    }
                    let (mut after, through) = (decoded.settled.rows_through, decoded.settled.through.min(wanted.through));
                    while after < through {
                        let page = self.0.catalog.inlined(Wanted { after, through, ..wanted }).await?;
                        for rows in decode(table, page.commits.iter().map(|(_, inlined)| inlined).collect()) {
                            yield Met::once(rows?.arrays);
                        }
                        after = page.through;
                    }
                    loose.extend(decoded.tail.runs.iter().filter(|(run, _)| run.made <= wanted.through && has_key(run)))?;
                }
                for own in snapshot.own_inlined(table.id) {
                    let runs = runs_of(Version::default(), own);
                    loose.extend(runs.filter(|(run, _)| run.hash.is_within(hashes) && has_key(run)))?;
                }
                if loose.memory_bytes() >= LOOSE_BYTES || at + 1 == ranges.len() {
                    for rows in decode_runs(table, |position| is_read[position], std::mem::take(&mut loose).iter()) {
                        yield Met::once(rows?.arrays);
                    }
                }
            }
        })
    }

    /// A DELETE that was too large to be inlined may have taken inlined rows too. The flush soon ends that.
    async fn unnamed_by_vectors(
        &self,
        rows: RecordBatch,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        shard: ShardId,
        account: &Account,
    ) -> Result<RecordBatch> {
        let ids = || row_ids(&rows, table.columns.len());
        let Some(bounds) = RowIds::of(ids()) else { return Ok(rows) };
        let (mut sorted, mut named) = (Vec::from_iter(ids()), Vec::new());
        sorted.sort();
        let listed = self.0.catalog.listed(snapshot, table, shard).chain(self.0.catalog.listed_narrow(snapshot, table));
        let bearing = listed.try_filter(move |it| ready(it.kind == SegmentKind::Deletions && it.ids.overlaps(bounds)));
        let mut bearing = bearing.try_chunks(VECTORS_AT_ONCE);
        while let Some(vectors) = bearing.try_next().await.map_err(|failed| failed.1)? {
            named.extend(self.named_among(&sorted, &vectors, snapshot, account).await?);
        }
        named.sort();
        Ok(filter_record_batch(
            &rows,
            &BooleanArray::from_iter(ids().map(|id| Some(named.binary_search(&id).is_err()))),
        )?)
    }
}

fn wanted(snapshot: &Snapshot, table: &Table, unflushed: Option<Unflushed>, hashes: (u64, u64)) -> Option<Wanted> {
    let (seen_at, Unflushed { after, written, .. }) = (snapshot.version(), unflushed?);
    let source = snapshot.listed_under(table.id);
    let hashes =
        if table.distribution == Distribution::Replicated { [Snapshot::home_hash(source); 2].into() } else { hashes };
    Some(Wanted { seen_at, table: source, hashes, after, through: written })
}

/// The lowest and the highest key hash that the table's rows in the shard can have.
pub(crate) fn hashes_of(snapshot: &Snapshot, table: &Table, shard: ShardId) -> Result<(u64, u64)> {
    if table.distribution == Distribution::Replicated {
        return Ok([Snapshot::home_hash(table.id); 2].into());
    }
    let unknown = || Error::internal(format!("version {} has no shard {shard}", snapshot.version()));
    Ok(snapshot.hashes_of(snapshot.shard(shard).ok_or_else(unknown)?))
}
