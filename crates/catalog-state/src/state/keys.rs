//! Keeps two concurrent transactions from adding one key.
//!
//! The catalog sees no values. It refuses a commit that was overtaken by one which *may* share a key, and the writer then
//! compares the rows. A bulk load may share a key with every commit, so on a busy table it would be overtaken for ever. It
//! therefore takes a *turn*, during which other commits wait while it compares the last few rows. So does a large
//! deletion among small ones, and a statement that runs again because it keeps losing races.
//!
//! A turn serves only progress. Any writer that has waited long enough ends it, and no key is lost by that.

use std::io;

use model::{ClusterVersion, Error, SqlState, TableId};
use serde::{Deserialize, Serialize};

use super::{
    Fault,
    commit::Commit,
    log, partitions,
    rows::{ReadRows, Rows, Space},
};
use crate::{IntentId, KeyClaim};

/// The whole catalog waits while a claim is compared. Beyond this many digests, the writer is told to compare the rows.
const MOST_COMPARED: usize = 1 << 17;

/// Reading an entry of the log costs about as much as comparing this many digests.
const ENTRY_DIGESTS: usize = 16;

#[derive(Serialize, Deserialize)]
struct Turn {
    table: TableId,
    holder: IntentId,
    millis: u32,
}

/// For a commit that has passed all other checks.
pub(super) fn check(
    rows: &mut Rows,
    writer: IntentId,
    Commit { claims, watched, turns: wanted, .. }: &Commit,
    version: ClusterVersion,
    is_open: impl Fn(IntentId) -> bool,
) -> Result<(), Fault> {
    if claims.is_empty() {
        return Ok(());
    }
    let all = Space::KeyTurn.key([]);
    let taken = rows.scan(all.clone(), &all)?.collect::<Result<Vec<_>, _>>()?;
    for (key, Turn { table, holder, millis }) in taken {
        let held_up = claims.iter().find(|claim| claim.table == table && holder != writer);
        if !is_open(holder) || held_up.is_some_and(|claim| claim.waited_millis >= millis) {
            rows.erase(&key)?;
        } else if held_up.is_some() {
            return Err(Error::new(SqlState::NOT_ITS_TURN, format!("write {holder} has a turn of {millis} ms")).into());
        }
    }
    for claim in claims {
        if partitions::is_overtaken(rows, claim.table, claim.checked, watched.contains(&claim.table))?
            || (version < ClusterVersion::V4 || !claim.keys.is_empty()) && is_overtaken(rows, claim)?
        {
            for &(table, millis) in wanted {
                rows.write(&Space::KeyTurn.key([table.0.into()]), &Turn { table, holder: writer, millis })?;
            }
            return Err(Error::new(SqlState::UNCHECKED_KEYS, "others may have added the same keys").into());
        }
    }
    Ok(())
}

/// For a commit that was refused for now.
pub(super) fn take_free_turns(
    rows: &mut Rows,
    holder: IntentId,
    wanted: &[(TableId, u32)],
    is_open: impl Fn(IntentId) -> bool,
) -> io::Result<()> {
    let key = |table: TableId| Space::KeyTurn.key([table.0.into()]);
    // It takes all or none, or two writers could each wait for the other.
    for &(table, _) in wanted {
        if rows.read::<Turn>(&key(table))?.is_some_and(|turn| turn.holder != holder && is_open(turn.holder)) {
            return Ok(());
        }
    }
    wanted.iter().try_for_each(|&(table, millis)| rows.write(&key(table), &Turn { table, holder, millis }))
}

fn is_overtaken(rows: &Rows, claim: &KeyClaim) -> Result<bool, Fault> {
    let mut compared = 0;
    for entry in log::since(rows, claim.table, claim.checked)? {
        let theirs = entry?.1;
        compared += ENTRY_DIGESTS + theirs.deleted.len() + theirs.keys.listed().len();
        if compared > MOST_COMPARED || claim.keys.may_share_one_with(&theirs.keys) {
            return Ok(true);
        }
    }
    Ok(false)
}
