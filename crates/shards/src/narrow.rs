//! Small tables are *narrow*: their segments hold rows of any key, so a table has a few files and not one in every shard.
//!
//! Being narrow is a property of segments. The table keeps its distribution key, and a scan of some shards delivers just
//! the rows whose keys hash to them, from whichever files. So no writer and no plan can be wrong about a table's layout.
//!
//! A narrow segment is kept as a replicated table's is: the table's home shard has it, every node can list it, and a node
//! that reads it caches it. A write that is too large goes to the shards as ever. Then, or once the table has grown,
//! compaction *spreads* the narrow segments over the shards. Their rows keep their ids (journal 2641).

use std::sync::{Arc, OnceLock};

use catalog::{Segment, Snapshot};
use futures::TryStreamExt;
use model::{ClusterVersion, Distribution, Result, Table, TableId};

use crate::{Shards, Written};

/// A file of fewer rows costs more to sync, list and open than to read.
const ROWS_PER_SHARD: u64 = 256;

/// Every node that takes part in a join may read all of them.
const MOST_ROWS: u64 = 32_768;

/// A write of this much for each row that a narrow table may have passes through its coordinator.
const WRITE_BYTES_PER_ROW: u64 = 128;
const WRITE_POOL_ONE_IN: usize = 32;

/// What any node may have to fetch for a table.
const MOST_BYTES: u64 = 4 << 20;

/// Writers that outrun compaction by so many segments write to the shards.
const MOST_SEGMENTS: u64 = 64;

/// A smaller cluster has so few shards that their files count only once it has many tables. Ids are given out in order.
const LEAST_NODES: usize = 16;
const MANY_TABLES: u32 = 256;

/// As `Policy::narrow_rows`, once the node has started.
pub(crate) type NarrowRows = OnceLock<Option<u64>>;

impl Shards {
    /// How many rows the table may have while it is narrow.
    fn most_narrow_rows(&self, snapshot: &Snapshot, table: &Table) -> u64 {
        let pays = || snapshot.members().len() >= LEAST_NODES || table.id.0 >= MANY_TABLES;
        match (&table.distribution, self.0.narrow_rows.get()) {
            (Distribution::Replicated, _) | (_, None) => 0,
            _ if snapshot.cluster_version() < ClusterVersion::V6 => 0,
            (Distribution::Hashed(_), Some(Some(rows))) => *rows,
            (Distribution::Hashed(_), Some(None)) if self.inline_limit_bytes() > 0 && pays() => {
                MOST_ROWS.min(ROWS_PER_SHARD * snapshot.shard_map().shards.len() as u64)
            }
            (Distribution::Hashed(_), Some(None)) => 0,
        }
    }

    /// Whether its size allows the table to be narrow.
    pub(crate) fn is_small(&self, snapshot: &Snapshot, table: &Table) -> bool {
        let most_rows = self.most_narrow_rows(snapshot, table);
        most_rows > 0 && snapshot.rows(table.id) <= most_rows && snapshot.bytes(table.id) <= MOST_BYTES
    }

    pub(crate) async fn narrow_segments(&self, snapshot: &Arc<Snapshot>, table: &Table) -> Result<Vec<Segment>> {
        let mut segments: Vec<_> = self.0.catalog.listed_narrow(snapshot, table).try_collect().await?;
        segments.sort_by_key(|segment| segment.ids.first);
        Ok(segments)
    }

    /// Whether the table is small, and no shard has a segment of its own.
    async fn is_narrow(&self, snapshot: &Arc<Snapshot>, table: &Table) -> Result<bool> {
        if !self.is_small(snapshot, table) {
            return Ok(false);
        }
        let all = snapshot.size(table.id).segments;
        Ok(all == 0 || all <= MOST_SEGMENTS && self.narrow_segments(snapshot, table).await?.len() as u64 == all)
    }

    /// How large a write to the table may be to become narrow segments, as `Tally::bytes` counts it.
    pub async fn narrow_write_bytes(&self, snapshot: &Arc<Snapshot>, table: &Table) -> Result<usize> {
        if !self.is_narrow(snapshot, table).await? {
            return Ok(0);
        }
        let bytes = MOST_BYTES.min(self.most_narrow_rows(snapshot, table).saturating_mul(WRITE_BYTES_PER_ROW));
        Ok((bytes as usize).min(self.0.account.governor().pool_bytes() / WRITE_POOL_ONE_IN))
    }

    /// Whether any node can read all of the table's rows from its cache, without asking another for a listing or for
    /// inlined rows.
    pub async fn is_readable_anywhere(&self, snapshot: &Arc<Snapshot>, table: TableId) -> Result<bool> {
        if !(1..=MOST_SEGMENTS).contains(&snapshot.size(table).segments) {
            return Ok(false);
        }
        let Some(table) = &snapshot.table_by_id(table) else { return Ok(false) };
        let is_in_files = || snapshot.unflushed(table.id).is_none() && snapshot.own_inlined(table.id).is_empty();
        Ok(self.is_narrow(snapshot, table).await? && is_in_files())
    }
}

/// The table as a `Load` must see it to put all rows in the home shard. `marked` completes what that writes.
pub(crate) fn at_home(table: &Table) -> Table {
    Table { distribution: Distribution::Replicated, ..table.clone() }
}

pub(crate) fn marked(written: Written) -> Written {
    Written { segments: written.segments.into_iter().map(Segment::into_narrow).collect(), ..written }
}
