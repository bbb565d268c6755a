//! The rows that a table has gained or lost between two versions.
//!
//! The table's log says which ids those can have. The added rows are then a scan of the later version for these ids, and the
//! deleted ones a scan of the earlier. So a row that came and went in between is in neither, and upkeep makes no difference.

use std::sync::Arc;

use async_stream::try_stream;
use catalog::{Change, KeyHash, Pin, Snapshot};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use memory::Account;
use model::{
    Batches, Distribution, Error, Result, RowId, RowIds, SegmentKind, ShardId, SqlState, Table, TableId,
    hash::key_hashes,
    plan::{ChangedRows, Changes},
};
use storage::{IdFilter, ScanRequest, row_ids};

use crate::{
    Shards,
    inlined::hashes_of,
    piece::{deletions_within, request_for, stored_columns},
};

/// One pass over the table looks for about this many ranges of ids, which take 3 MiB.
const RANGES_PER_PASS: usize = 1 << 16;

/// Ranges of ids, of which no two overlap.
type Ids = BoxStream<'static, Result<Vec<RowIds>>>;

/// One node's part of a scan of changes.
struct Reader {
    node: Shards,
    table: Arc<Table>,
    /// The version whose rows are read, with the table's columns as the statement knows them.
    snapshot: Arc<Snapshot>,
    /// The key hashes that this node answers for, and the shards of that version which have any of them.
    hashes: Vec<(u64, u64)>,
    shards: Vec<ShardId>,
    account: Account,
}

impl Shards {
    /// Fails unless the changes are known. They then stay so for as long as the pin is held.
    /// A client that reads by a bookmark knows the table only by its name.
    pub async fn pin_changes(&self, table: &Table, changes: Changes, is_by_bookmark: bool) -> Result<Pin> {
        let unknown = |state, reason: &str| {
            let error = Error::new(state, format!("the changes of table \"{}\" are not known", table.full_name()));
            error.with_detail(reason).with_hint("Read the whole table instead, and set the mark again.")
        };
        let before = self.0.catalog.pin_earlier(changes.after).await.map_err(|error| match error.state {
            SqlState::SNAPSHOT_TOO_OLD => unknown(error.state, "The mark is too old."),
            _ => error,
        })?;
        let reason = if before.snapshot().table_by_id(table.id).is_none() {
            "It was created or rewritten after the mark."
        } else if is_by_bookmark && !before.snapshot().is_start_for(table) {
            "It was published, or took the name of another table, after the mark."
        } else if self.0.catalog.at(changes.through).await?.size(table.id).truncated > changes.after {
            "It was truncated after the mark."
        } else {
            return Ok(before);
        };
        Err(unknown(SqlState::NOT_IN_PREREQUISITE_STATE, reason))
    }

    /// As `scan`. Each row is read with the shard of `snapshot` that has its key hash. The changes must be pinned.
    pub async fn scan_changes(
        &self,
        snapshot: &Snapshot,
        (table, changes): (TableId, Changes),
        request: impl Fn() -> Result<ScanRequest> + Send + 'static,
        mut shards: Vec<ShardId>,
        workers: usize,
        account: &Account,
    ) -> Result<Vec<Batches>> {
        let version = if changes.rows == ChangedRows::Added { changes.through } else { changes.after };
        let read = self.0.catalog.at(version).await?;
        let (table, then) = (snapshot.table_by_id(table).zip(read.table_by_id(table)))
            .ok_or_else(|| Error::internal(format!("version {} has no table {table}", read.version())))?;
        let mut widened = Table { columns: table.columns.clone(), ..Table::clone(&then) };
        widened.properties.missing_values.clone_from(&table.properties.missing_values);
        let read = read.with_uncommitted(&[Change::AlterTable(Arc::new(widened))])?;

        if table.distribution == Distribution::Replicated {
            shards = vec![snapshot.home_shard(table.id).id];
        }
        let hashes = shards.iter().map(|&shard| hashes_of(snapshot, &table, shard)).collect::<Result<Vec<_>>>()?;
        let is_ours = |(first, last)| hashes.iter().any(|&(low, high)| first <= high && low <= last);
        let ours = read.shard_map().shards.iter().filter(|shard| is_ours(read.hashes_of(shard)));
        let ours = Vec::from_iter(ours.map(|shard| shard.id));
        let was_split = table.distribution != Distribution::Replicated && ours.iter().any(|it| !shards.contains(it));

        if changes.rows == ChangedRows::Earlier && !was_split {
            return Ok(self.scan(&read, table.id, request()?, ours, workers, account).await?.0);
        }
        let (node, account) = (self.clone(), account.clone());
        let reader = Arc::new(Reader { node, table, snapshot: read, hashes, shards: ours, account });
        let mut ids = reader.clone().logged(changes);
        if was_split && changes.rows != ChangedRows::Deleted {
            ids = reader.clone().with_our_hashes(ids);
        }
        Ok(vec![reader.rows(ids, request)])
    }
}

impl Reader {
    /// Those of the deleted rows with our hashes, or else all that the writes of added rows may have given out.
    fn logged(self: Arc<Self>, Changes { mut after, through, rows, .. }: Changes) -> Ids {
        Box::pin(try_stream! {
            if rows == ChangedRows::Earlier {
                yield Vec::from_iter(RowIds::of([RowId::default(), RowId { write: i64::MAX as u64, number: u64::MAX }]));
                return;
            }
            let (catalog, table) = (&self.node.0.catalog, self.table.id);
            let mut written = catalog.at(after).await?.size(table).written;
            let through = catalog.at(through).await?.size(table).written;
            while after < through {
                let page = self.node.log_page(table, (written, after), through).await?;
                (written, after) = (page.through, page.through);
                for (_, (logged, vectors)) in &page.commits {
                    if rows == ChangedRows::Added {
                        let ends = |write| RowIds::of([0, u64::MAX].map(|number| RowId { write, number }));
                        yield Vec::from_iter(logged.write.and_then(ends));
                        continue;
                    }
                    yield ranges_of(logged.deleted.iter().filter(|row| self.is_ours(row.hash)).map(|row| row.id));
                    for vector in vectors {
                        for &(low, high) in &self.hashes {
                            if vector.key_hashes().1 < low || high < vector.key_hashes().0 {
                                continue;
                            }
                            let file = self.node.placed(&self.snapshot, [vector]);
                            let mut named = self.node.read_vectors(file, &self.table, &self.account)?;
                            while let Some(batch) = named.try_next().await? {
                                let ours = deletions_within(&batch, (low, high))?;
                                yield ranges_of(row_ids(&ours, 0));
                            }
                        }
                    }
                }
            }
        })
    }

    /// A shard that has been split since also has rows that other nodes answer for.
    fn with_our_hashes(self: Arc<Self>, ids: Ids) -> Ids {
        let (stored, width) = (stored_columns(&self.table, SegmentKind::Compacted), self.table.columns.len());
        let read = Vec::from_iter(self.table.key().iter().chain(&[width, width + 1]).map(|&position| stored[position]));
        let rows = self.clone().rows(ids, move || request_for(&read));
        let ours = rows.map_ok(move |batch| {
            let key = &batch.columns()[..self.table.key().len()];
            let rows = row_ids(&batch, key.len()).zip(key_hashes(key, batch.num_rows()));
            ranges_of(rows.filter(|&(_, hash)| self.is_ours(KeyHash::new(hash))).map(|(id, _)| id))
        });
        ours.boxed()
    }

    fn rows(self: Arc<Self>, ids: Ids, request: impl Fn() -> Result<ScanRequest> + Send + 'static) -> Batches {
        Box::pin(try_stream! {
            let Self { node, table, snapshot, shards, account, .. } = &*self;
            let (mut unread, mut reservation) = (ids.fuse(), account.reservation());
            loop {
                let mut ranges = Vec::new();
                while ranges.len() < RANGES_PER_PASS {
                    let Some(more) = unread.try_next().await? else { break };
                    ranges.extend(more);
                }
                if ranges.is_empty() {
                    break;
                }
                let named = IdFilter::only(ranges);
                reservation.resize(named.memory_bytes());
                let request = request()?.with_ids(table.columns.len(), Arc::new(named));
                for mut rows in node.scan(snapshot, table.id, request, shards.clone(), 1, account).await?.0 {
                    while let Some(batch) = rows.try_next().await? {
                        yield batch;
                    }
                }
            }
        })
    }

    fn is_ours(&self, hash: KeyHash) -> bool {
        self.hashes.iter().any(|&range| hash.is_within(range))
    }
}

/// Narrows a request to the rows of one write, from `first` on.
pub fn only_own_rows(request: ScanRequest, snapshot: &Snapshot, table: TableId, first: RowId) -> ScanRequest {
    let own = IdFilter::only(vec![RowIds { first, last: RowId { number: u64::MAX, ..first } }]);
    // The scan fails if there is no such table.
    request.with_ids(snapshot.table_by_id(table).map_or(0, |table| table.columns.len()), Arc::new(own))
}

/// Ids that follow one another make one range.
fn ranges_of(ids: impl Iterator<Item = RowId>) -> Vec<RowIds> {
    let mut ranges = Vec::<RowIds>::new();
    for id in ids {
        match ranges.last_mut() {
            Some(range) if (range.last.write, range.last.number + 1) == (id.write, id.number) => range.last = id,
            _ => ranges.push(RowIds { first: id, last: id }),
        }
    }
    ranges
}
