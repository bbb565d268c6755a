//! The part of a scan that is in no segment.

use std::sync::Arc;

use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::filter_record_batch,
};
use async_stream::try_stream;
use catalog::{Inlined, Snapshot, Unflushed, Wanted};
use futures::{TryStreamExt, future::ready};
use memory::Account;
use model::{Batches, Distribution, Error, Result, RowIds, SegmentKind, ShardId, Table, Version};
use storage::{IdFilter, ScanRequest, row_ids};

use super::{conflicts::VECTORS_AT_ONCE, decoded::decode};
use crate::Shards;

/// One shard of a scan.
struct Part {
    shard: ShardId,
    committed: Option<Wanted>,
    /// What the scan's own transaction has written.
    own: Vec<Inlined>,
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
        let (seen_at, mut parts, mut deleted) = (snapshot.version(), Vec::new(), Vec::new());
        for &shard in shards {
            let hashes = hashes_of(snapshot, table, shard)?;
            let wanted =
                |it: Unflushed| Wanted { seen_at, table: table.id, hashes, after: it.after, through: it.written };
            let own = Vec::from_iter(own.iter().filter_map(|own| own.part(|hash| hash.is_within(hashes))));
            deleted.extend(own.iter().flat_map(|own| &own.deleted).map(|row| row.id));
            let committed = unflushed.map(wanted);
            if let Some(wanted) = committed.filter(|_| unflushed.is_some_and(|it| it.tally.deleted > 0)) {
                let decoded = self.decoded(table, wanted).await?;
                deleted.extend(decoded.deleted.iter().filter(|(_, version)| *version <= seen_at).map(|&(id, _)| id));
            }
            parts.push(Part { shard, committed, own });
        }
        let mut reservation = account.reservation();
        if !deleted.is_empty() {
            let undeleted = IdFilter::without(deleted);
            reservation.resize(undeleted.memory_bytes());
            request = request.with_ids(table.columns.len(), Arc::new(undeleted));
        }

        let has_vectors = unflushed.is_some_and(|it| it.vectors > it.after) || snapshot.has_own_vectors(table.id);
        let (this, snapshot, table, account) = (self.clone(), snapshot.clone(), table.clone(), account.clone());
        let request = Arc::new(request);
        let for_segments = request.clone();
        let selected = try_stream! {
            let _reservation = reservation;
            for part in parts {
                let (shard, mut rows) = (part.shard, this.clone().rows_of(table.clone(), part, &account));
                while let Some(mut batch) = rows.try_next().await? {
                    if has_vectors {
                        batch = this.unnamed_by_vectors(batch, &snapshot, &table, shard, &account).await?;
                    }
                    if let Some(selected) = select(&request, &batch)? {
                        yield selected;
                    }
                    tokio::task::consume_budget().await;
                }
            }
        };
        Ok((for_segments, Some(Box::pin(selected))))
    }

    /// Deleted or not.
    fn rows_of(self, table: Arc<Table>, Part { committed, own, .. }: Part, account: &Account) -> Batches {
        let mut reservation = account.reservation();
        Box::pin(try_stream! {
            if let Some(mut wanted) = committed {
                let decoded = self.decoded(&table, wanted).await?;
                // The cache may let go of them meanwhile.
                reservation.resize(decoded.rows_bytes());
                for rows in &decoded.rows {
                    yield rows.committed_by(wanted.through);
                }
                wanted.after = decoded.rows_through;
                while wanted.after < wanted.through {
                    let page = self.0.catalog.inlined(wanted).await?;
                    let commits = Vec::from_iter(page.commits.iter().map(|(version, inlined)| (*version, inlined)));
                    for rows in decode(&table, commits) {
                        yield rows?.batch;
                    }
                    wanted.after = page.through;
                }
            }
            for rows in decode(&table, std::iter::repeat(Version::default()).zip(&own)) {
                yield rows?.batch;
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
        let listed = self.0.catalog.listed(snapshot, table, shard);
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

/// `rows` have all of the table's columns, and then their ids.
fn select(request: &ScanRequest, rows: &RecordBatch) -> Result<Option<RecordBatch>> {
    request.select(rows.num_rows(), |position, only| {
        let column = rows.column(position);
        Ok(only.map_or_else(|| Ok(column.clone()), |only| only.filter(column))?)
    })
}

/// The lowest and the highest key hash that the table's rows in the shard can have.
pub(crate) fn hashes_of(snapshot: &Snapshot, table: &Table, shard: ShardId) -> Result<(u64, u64)> {
    if table.distribution == Distribution::Replicated {
        return Ok([Snapshot::home_hash(table.id); 2].into());
    }
    let unknown = || Error::internal(format!("version {} has no shard {shard}", snapshot.version()));
    Ok(snapshot.hashes_of(snapshot.shard(shard).ok_or_else(unknown)?))
}
