//! Rows that a table's rewrite copies with their ids, so that it can later delete those that others have deleted meanwhile.

use std::sync::Arc;

use catalog::{IntentId, Snapshot};
use futures::TryStreamExt;
use memory::Account;
use model::{Batches, Result, SegmentKind, Table, form::flatten_batch};
use statistics::Collector;

use crate::{
    Shards, Written,
    load::{Load, check_rows},
    order::in_order,
};

impl Shards {
    /// As `write`. `input` has the table's columns, and then each row's id, which no other row of the table may have.
    pub async fn write_with_ids(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        input: Batches,
        account: &Account,
    ) -> Result<Written> {
        let (mut input, own_columns) = (in_order(table, input, account), Vec::from_iter(0..table.columns.len()));
        let mut load = Load::new(self, snapshot, table, intent, account);
        let _listed = self.0.running.list(table.id, load.origin);
        let mut statistics = Collector::new(table.columns.iter().map(|column| column.ty), rand::random());
        let mut reservation = account.reservation();
        while let Some(batch) = input.try_next().await? {
            let batch = flatten_batch(batch);
            let rows = batch.project(&own_columns)?;
            check_rows(table, &rows)?;
            statistics.add(&rows)?;
            reservation.resize(statistics.memory_bytes());
            load.put(SegmentKind::Compacted, &batch).await?;
            tokio::task::yield_now().await;
        }
        let rows = statistics.rows();
        Ok(Written { rows, statistics: (rows > 0).then_some(statistics), ..load.finish().await? })
    }
}
