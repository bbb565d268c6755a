//! The digest of each version's history.
//!
//! A history can fork only where its author changes, since one run of a leader writes one log. So all versions that one
//! author makes in a row, an *epoch*, share a digest, which covers the epochs before it and where they ended. That is one
//! row for each election, and so it is kept for good: a node can be checked however long it was away.

use std::io;

use catalog_copy::HistoryMark;
use catalog_state::state::rows::{ReadRows, Rows, Space};
use model::{Version, hash::remix};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::raft::LogEntry;

/// The author of the versions that a recovery has skipped. Whoever has seen one of those has since started again, and taken on
/// the new lineage, or it could not ask.
const LOST: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Epoch {
    pub first: Version,
    pub digest: u64,
    author: u64,
}

impl Epoch {
    /// Whether a node that has seen this version of the epoch may go on.
    pub fn admits(&self, mark: HistoryMark) -> bool {
        self.digest == mark.digest || self.author == LOST
    }

    pub fn of(rows: &impl ReadRows, version: Version) -> io::Result<Self> {
        let found = rows.scan(Space::Epoch.key([]), &Space::Epoch.key([!version.0]))?.next().transpose()?;
        Ok(found.map(|(_, epoch)| epoch).unwrap_or_default())
    }
}

pub fn mark_of(rows: &impl ReadRows, version: Version) -> io::Result<HistoryMark> {
    Ok(HistoryMark { version, digest: Epoch::of(rows, version)?.digest })
}

/// Raft makes the entries that change the voters, so they have no draw. They stand for themselves.
pub fn author_of(entry: &LogEntry) -> u64 {
    let draw = match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.draw,
        EntryPayload::Membership(voters) => fold(voters.voter_ids().map(|voter| voter.0.into())),
        EntryPayload::Blank => 0,
    };
    fold([entry.log_id.leader_id.term, entry.log_id.leader_id.node_id.0.into(), draw])
}

/// Notes that `author` has made the versions after `before`.
pub fn extend(rows: &mut Rows, before: Version, author: u64) -> io::Result<()> {
    let (last, first) = (Epoch::of(rows, before)?, Version(before.0 + 1));
    if last.author == author {
        return Ok(());
    }
    rows.write(&Space::Epoch.key([!first.0]), &Epoch { first, digest: fold([last.digest, first.0, author]), author })
}

/// Notes a recovery, which has kept one version and skipped those up to another.
pub fn skip(rows: &mut Rows, kept: Version, last_skipped: Version) -> io::Result<()> {
    extend(rows, kept, LOST)?;
    extend(rows, last_skipped, rand::random())
}

fn fold(numbers: impl IntoIterator<Item = u64>) -> u64 {
    numbers.into_iter().fold(0, remix)
}
