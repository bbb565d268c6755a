//! What a statement does differently for small tables, whose segments hold rows of any key (`shards/src/narrow.rs`).
//!
//! A write to one keeps more of its rows than a commit's record could take, and then makes a single file of them. A write
//! that turns out larger goes to the shards like any other.

use std::sync::Arc;

use model::{Result, Table, TableId};
use shards::Written;

use crate::Run;

/// A COPY's rounds do not see each other's rows, so none could tell that the table has grown.
const MOST_WRITES: usize = 4;

#[derive(Default)]
pub(crate) struct Narrow {
    /// Those of the query that is being planned which any node can read whole.
    tables: Vec<TableId>,
    /// How much the write that is running may keep.
    pub write_bytes: usize,
    writes: usize,
}

impl Run {
    pub(crate) async fn find_narrow_tables(&mut self, read: &[TableId]) {
        let (shards, snapshot) = (&self.scope.node.shards, &self.view.snapshot);
        self.narrow.tables.clear();
        for &table in read {
            // A scan by shards is always right, and reports whatever is wrong with the listing.
            if shards.is_readable_anywhere(snapshot, table).await.unwrap_or(false) {
                self.narrow.tables.push(table);
            }
        }
    }

    /// A part is read by its shards, and so is everything after a node has failed to fetch a file.
    pub(crate) fn tables_to_read_whole(&self) -> Vec<TableId> {
        if self.part.is_some() || self.approach.lacks_files { Vec::new() } else { self.narrow.tables.clone() }
    }

    pub(crate) async fn allow_narrow_write(&mut self, table: &Table) -> Result<()> {
        let shards = &self.scope.node.shards;
        let is_allowed =
            self.scope.may_inline && self.narrow.writes < MOST_WRITES && shards.disks_have_room_to_inline();
        self.narrow.write_bytes =
            if is_allowed { shards.narrow_write_bytes(&self.view.snapshot, table).await? } else { 0 };
        Ok(())
    }

    pub(crate) async fn end_narrow_write(&mut self, table: Arc<Table>, written: Written) -> Result<Written> {
        let is_for_files =
            std::mem::take(&mut self.narrow.write_bytes) > 0 && written.kept.tally().bytes > self.inline_bytes() as u64;
        let Some(intent) = self.view.intent.filter(|_| is_for_files) else { return Ok(written) };
        self.narrow.writes += 1;
        let shards = &self.scope.node.shards;
        shards.suspect(self.view.down());
        Box::pin(shards.write_narrow(self.view.snapshot.clone(), table, intent, written)).await
    }
}
