//! On a wide cluster a transaction may keep some megabytes for its large tables (`shards/src/inlined/wide.rs`).
//!
//! They must not be sent to all nodes, as the few rows of a small write are. So a statement that reads such a table first
//! has files made of them.

use std::sync::Arc;

use catalog::Change;
use memory::Governor;
use model::{Table, TableId};
use sql::Statement;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Run, tables_read};

/// What such rows take for each byte of their weight, with the copies that the commit makes.
pub(crate) const COPIES: usize = 3;

/// With them, the node's open transactions hold at most this share of its pool.
const POOL_ONE_IN: usize = 3;

/// A statement's rows are counted only once it has them all. So a node runs one such statement for each so much of its pool.
const POOL_BYTES_PER_WRITE: usize = 128 << 20;

pub(crate) fn places(governor: &Governor) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(governor.pool_bytes().div_ceil(POOL_BYTES_PER_WRITE)))
}

/// What the write that is running may keep.
pub(crate) struct LongWrite {
    pub bytes: usize,
    _place: OwnedSemaphorePermit,
}

impl Run {
    pub(crate) fn allow_long_write(&self, table: &Table) -> Option<LongWrite> {
        let (node, snapshot) = (&self.scope.node, &self.view.snapshot);
        let limit_bytes = node.shards.long_commit_bytes(snapshot, table).filter(|_| self.may_inline())?;
        // A transaction's own tables may be dropped again, or read at once.
        self.view.pin.snapshot().table_by_id(table.id)?;
        let bytes_of = |it: &Change| if let Change::Inline { inlined, .. } = it { inlined.weight_bytes() } else { 0 };
        let kept_bytes = self.view.uncommitted.iter().map(bytes_of).sum::<usize>();
        let memory_bytes = (node.governor.pool_bytes() / POOL_ONE_IN).saturating_sub(node.uncommitted.used_bytes());
        let bytes = limit_bytes.saturating_sub(kept_bytes).min(memory_bytes / COPIES);
        let bytes = bytes.min(node.catalog.room_to_inline(snapshot, table.id) as usize);
        node.shards.is_long(bytes).then_some(())?;
        Some(LongWrite { bytes, _place: node.long_writes.clone().try_acquire_owned().ok()? })
    }
}

/// It may leave out those of a rare statement, which then costs only time.
pub(crate) fn tables_read_by(statement: &Statement) -> Vec<TableId> {
    match statement {
        Statement::Query { query, .. } | Statement::CreateTable { query: Some(query), .. } => tables_read(query),
        Statement::Drawing { step, .. } => tables_read(&step.query),
        Statement::Write(write) => {
            write.steps.iter().map(|step| &step.query).chain([&write.query]).flat_map(tables_read).collect()
        }
        Statement::Chain(parts) => parts.iter().flat_map(|(part, _)| tables_read_by(part)).collect(),
        Statement::Steps { steps, .. } => steps.iter().flat_map(tables_read_by).collect(),
        Statement::Explain { statement, .. } | Statement::Load(statement) => tables_read_by(statement),
        Statement::AlterTable(Some(alteration)) => vec![alteration.old.id],
        _ => Vec::new(),
    }
}
