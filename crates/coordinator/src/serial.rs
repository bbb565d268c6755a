//! SERIALIZABLE and FOR UPDATE, by validation at the commit (journal 3360).
//!
//! A writer commits only if no table that it has read has changed since its snapshot. It could then have run whole at its
//! commit. A transaction that writes nothing could have run whole at its snapshot, and needs no check.

use std::collections::BTreeSet;

use catalog::{Change, DERIVED_SCHEMA, Premise, Snapshot};
use model::{TableId, temporary::is_temporary};

#[derive(Default)]
pub struct Serial {
    /// Unknown until the transaction starts.
    pub is_asked_for: Option<bool>,
    /// It has read with FOR UPDATE or FOR SHARE. Its client may act on those rows elsewhere, so it is checked even if it
    /// writes nothing.
    pub has_locked: bool,
    /// The tables that its statements name, also through views, whether or not their plans then read them.
    pub named: BTreeSet<TableId>,
}

impl Serial {
    /// `snapshot` is without the transaction's own changes.
    pub(crate) fn premises(&self, snapshot: &Snapshot, scanned: &BTreeSet<TableId>, has_written: bool) -> Vec<Change> {
        if !(self.has_locked || has_written && self.is_asked_for == Some(true)) {
            return Vec::new();
        }
        let tables = self.named.union(scanned).filter_map(|&id| snapshot.table_by_id(id));
        let shared = tables.filter(|table| table.schema != DERIVED_SCHEMA && !is_temporary(&table.schema));
        // A table that is dropped or rewritten passes the first of these.
        let unwritten = |id| Change::Require { premise: Premise::NotWritten(id), since: snapshot.version() };
        shared.flat_map(|table| [unwritten(table.id), Change::ExpectToDrop(table)]).collect()
    }
}
