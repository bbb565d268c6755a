//! This node's copies of shards: reading a shard at a version, and writing to all of its copies.
//!
//! It never knows what a query does with the rows, or how a segment is laid out.
#![allow(unused_variables)]

use std::{path::PathBuf, sync::Arc};

use catalog::{Catalog, Change, Intent, IntentId, Segment, Snapshot};
use memory::{Account, Governor};
use model::{Batches, Column, Result, ShardId, Table, TableId, TableStats, Version, plan::Scan};
use serde::{Deserialize, Serialize};
use statistics::Collector;

#[derive(Clone)]
pub struct Shards;

/// What a write has made durable. It travels up the query's tree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    pub rows: u64,
    pub segments: Vec<Segment>,
    pub statistics: Option<Collector>,
}

impl Written {
    pub fn merge(&mut self, other: Self) {
        todo!()
    }
}

impl Shards {
    pub async fn open(dir: PathBuf, catalog: Catalog, transport: impl Sized, governor: &Arc<Governor>) -> Result<Self> {
        todo!()
    }

    pub async fn scan(
        &self,
        snapshot: &Arc<Snapshot>,
        scan: &Scan,
        delivered: &[Column],
        shards: Vec<ShardId>,
        lanes: usize,
        account: &Account,
    ) -> Result<Vec<Batches>> {
        todo!()
    }

    pub async fn write(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        input: Batches,
        account: &Account,
    ) -> Result<Written> {
        todo!()
    }

    /// `other` applies first, so it may create or truncate the tables that are written.
    pub async fn commit(
        &self,
        intent: &Intent,
        writes: Vec<(Arc<Table>, Written)>,
        other: Vec<Change>,
    ) -> Result<Version> {
        todo!()
    }

    pub fn table_stats(&self, snapshot: &Snapshot, table: TableId) -> Arc<TableStats> {
        todo!()
    }

    /// One node's part of ANALYZE. A replicated table is read whole, so ask only one node.
    pub async fn analyze(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        shards: Vec<ShardId>,
        lanes: usize,
        account: &Account,
    ) -> Result<Collector> {
        todo!()
    }

    /// Publishes the merged parts of an ANALYZE.
    pub async fn publish_statistics(&self, table: TableId, statistics: Collector) -> Result<()> {
        todo!()
    }
}
