//! The last step of a table's rewrite, for which the table's writers wait.
//!
//! A hold serves only progress: `Change::ReplaceTable` fails if a write has slipped through. So a writer that has waited
//! long enough ends it, and a holder that has died stops nobody for longer.

use std::io;

use model::{Error, SqlState, TableId};
use serde::{Deserialize, Serialize};

use super::{
    Fault,
    commit::Commit,
    rows::{ReadRows, Rows, Space},
};
use crate::IntentId;

const HELD: &str = "the table is being rewritten";

#[derive(Serialize, Deserialize)]
struct Hold {
    table: TableId,
    holder: IntentId,
    millis: u32,
}

/// Whether the commit should be tried again, with `Change::Waited`.
pub fn is_held(refusal: &Error) -> bool {
    refusal.state == SqlState::NOT_ITS_TURN && refusal.message == HELD
}

pub(super) fn take(rows: &mut Rows, holder: IntentId, (table, millis): (TableId, u32)) -> io::Result<()> {
    rows.write(&Space::Hold.key([table.0.into()]), &Hold { table, holder, millis })
}

/// For a commit that has passed all other checks.
pub(super) fn check(
    rows: &mut Rows,
    writer: IntentId,
    commit: &Commit,
    is_open: impl Fn(IntentId) -> bool,
) -> Result<(), Fault> {
    let all = Space::Hold.key([]);
    let holds = rows.scan(all.clone(), &all)?.collect::<Result<Vec<_>, _>>()?;
    for (key, Hold { table, holder, millis }) in holds {
        let applies = holder != writer && commit.draft.logged.contains_key(&table);
        if !is_open(holder) || applies && commit.waited_millis >= millis {
            rows.erase(&key)?;
        } else if applies {
            return Err(Error::new(SqlState::NOT_ITS_TURN, HELD).into());
        }
    }
    Ok(())
}
