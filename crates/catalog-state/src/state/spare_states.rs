//! The newest large change of a small table can be undone, also when the table has used up its allowance of states.
//!
//! The state that it ends is kept as the table's *spare*, and takes the place of the spare before.

use std::io;

use model::TableId;
use serde::{Deserialize, Serialize};

use super::{
    Fault, State,
    commit::Commit,
    objects::{NEWEST, Overlay},
    rows::{ReadRows, Rows, Space},
};
use crate::{Churn, IntentId};

/// Every write to a table of a few rows is large, and keeping a state costs several times what such a write does. So
/// changes of fewer rows than this get so many spares at once, and then one for each pause.
const FEW_ROWS: u64 = 16;
const AT_ONCE: i64 = 256;
const PAUSE_MICROS: i64 = 1_000_000;

/// A spare stays for good if the next is for a change that is so many times smaller, as when an emptied table is refilled.
const OUTWEIGHS_BY: u64 = 2;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Spare {
    state: Option<TableId>,
    changed_rows: u64,
    is_deletion: bool,
    /// When the allowances for changes of few rows are whole again. A stream of updates leaves that for deletions alone.
    rested_at: i64,
    deletions_rested_at: i64,
}

impl Spare {
    /// The spare for this change, if it gets one. Until it is kept, it names the state that it replaces.
    pub fn for_change(
        rows: &Rows,
        table: TableId,
        Churn { added, deleted }: Churn,
        now: i64,
    ) -> io::Result<Option<Self>> {
        let (mut spare, changed_rows) = (rows.read::<Self>(&key(table))?.unwrap_or_default(), added.max(deleted));
        if changed_rows < FEW_ROWS {
            let rested_at = if deleted > added { &mut spare.deletions_rested_at } else { &mut spare.rested_at };
            if rested_at.saturating_sub(now) >= AT_ONCE * PAUSE_MICROS {
                return Ok(None);
            }
            *rested_at = now.max(*rested_at) + PAUSE_MICROS;
        }
        let state = spare.state.filter(|_| spare.changed_rows <= OUTWEIGHS_BY * changed_rows);
        Ok(Some(Self { state, changed_rows, is_deletion: deleted > added, ..spare }))
    }

    pub fn replaced(&self) -> Option<TableId> {
        self.state
    }

    /// Whether it may be one of an endless stream.
    pub fn is_routine(&self) -> bool {
        self.state.is_some() && !self.is_deletion
    }

    /// Makes `state`, which has just been kept, the table's spare.
    pub fn record(self, rows: &mut Rows, table: TableId, state: TableId) -> io::Result<()> {
        rows.write(&key(table), &Self { state: Some(state), ..self })
    }
}

pub(super) fn forget(rows: &mut Rows, table: TableId) -> io::Result<()> {
    rows.erase(&key(table))
}

fn key(table: TableId) -> Vec<u8> {
    Space::Spare.key([table.0.into()])
}

impl State {
    pub(super) fn drop_spare(&mut self, rows: &mut Rows, replaced: TableId) -> io::Result<()> {
        if !Overlay::default().over(rows, NEWEST).is_past(replaced)? {
            return Ok(());
        }
        let mut commit = Commit::new(&self.records, self.limits, IntentId::default());
        Fault::sort(commit.drop_table(rows, replaced))?.map_err(io::Error::other)?;
        self.publish_drops(rows, commit.draft)
    }
}
