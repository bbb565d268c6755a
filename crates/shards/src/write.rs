use std::sync::Arc;

use catalog::{IntentId, Segment, Snapshot};
use futures::TryStreamExt;
use memory::Account;
use model::{Batches, Result, RowId, RowIds, SegmentKind, Table};
use serde::{Deserialize, Serialize};
use statistics::Collector;

use crate::{Kept, Shards, gate, load::Load, order::in_order};

/// What a write has made durable, and what it has kept for its commit's record. It travels up the query's tree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    pub rows: u64,
    /// The deleted rows that no new row replaces.
    pub dropped_rows: u64,
    pub segments: Vec<Segment>,
    pub statistics: Option<Collector>,
    pub kept: Kept,
}

impl Written {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.kept.is_empty()
    }

    pub fn deleted_rows(&self) -> u64 {
        let vectors = self.segments.iter().filter(|segment| segment.kind == SegmentKind::Deletions);
        vectors.map(|vector| vector.rows).sum::<u64>() + self.kept.tally().deleted
    }

    /// Gives the new rows their ids, which follow those of the intent's `earlier` rows.
    pub fn number_rows(&mut self, earlier: &mut u64) {
        for segment in self.segments.iter_mut().filter(|segment| segment.kind == SegmentKind::Loaded) {
            let id = |number| RowId { write: segment.id.intent.0, number };
            segment.ids = RowIds { first: id(*earlier), last: id(*earlier + segment.rows - 1) };
            *earlier += segment.rows;
        }
        self.kept.number_rows(earlier);
    }

    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.dropped_rows += other.dropped_rows;
        self.segments.extend(other.segments);
        self.kept.merge(other.kept);
        match (&mut self.statistics, other.statistics) {
            (Some(ours), Some(theirs)) => ours.merge(theirs),
            (ours, theirs) => *ours = ours.take().or(theirs),
        }
    }
}

impl Shards {
    /// Turns rows into segments that are durable on every reachable replica of their shard, and on stand-ins for the others.
    /// They count for nothing until `commit`. Rows of one shard keep their order, unless the table is clustered.
    /// `input` is as `Sink::Write` says.
    pub async fn write(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        input: Batches,
        account: &Account,
    ) -> Result<Written> {
        self.fill_alone(Load::new(self, snapshot, table, intent, account), in_order(table, input, account)).await
    }

    /// Whether several clients' loads have lately written to this node at once.
    pub fn has_parallel_load(&self) -> bool {
        self.0.running.has_parallel_load()
    }

    pub(crate) async fn fill_alone(&self, mut load: Load<'_>, mut input: Batches) -> Result<Written> {
        let _listed = self.0.running.list(load.table.id, load.origin).of_intent(load.intent);
        while let Some(batch) = input.try_next().await? {
            load.push(&batch).await?;
            tokio::task::yield_now().await;
        }
        gate::pass("write").await;
        load.finish().await
    }
}
