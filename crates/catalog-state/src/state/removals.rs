//! The deletion vectors of each version above the GC watermark, so that two transactions cannot both change one.
//!
//! It is apart from the manifests because it must outlast compaction, and knows nothing of moves and splits.

use std::io;

use itertools::Itertools;
use model::{Result, Version};
use serde::{Deserialize, Serialize};

use super::{
    State,
    feed::too_old,
    rows::{ReadRows, Rows, Space},
};
use crate::Segment;

#[cfg(test)]
thread_local!(static VECTORS_READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

/// All deletion vectors of some versions.
#[derive(Serialize, Deserialize)]
pub struct Deletions {
    pub vectors: Vec<Segment>,
    /// The last of those versions.
    pub through: Version,
}

pub fn record(rows: &mut Rows, version: Version, removals: &[Segment]) -> io::Result<()> {
    if removals.is_empty() { Ok(()) } else { rows.write(&Space::Removal.key([version.0]), &(version, removals)) }
}

pub fn at(rows: &impl ReadRows, version: Version) -> io::Result<Vec<Segment>> {
    Ok(rows.read::<(Version, _)>(&Space::Removal.key([version.0]))?.unwrap_or_default().1)
}

pub fn forget_below(rows: &mut Rows, gc_watermark: Version) -> io::Result<()> {
    rows.erase_between(&Space::Removal.key([]), &Space::Removal.key([gc_watermark.0 + 1]))
}

/// `version` must not be below the GC watermark.
pub fn after(rows: &impl ReadRows, version: Version) -> io::Result<impl Iterator<Item = io::Result<Segment>>> {
    let start = Space::Removal.key([version.0 + 1]);
    let versions = rows.scan::<(Version, Vec<Segment>)>(Space::Removal.key([]), &start)?;
    #[cfg(test)]
    let versions =
        versions.inspect(|row| VECTORS_READ.set(VECTORS_READ.get() + row.as_ref().map_or(0, |it| it.1.1.len())));
    Ok(versions.map_ok(|(_, (_, removals))| removals).flatten_ok())
}

impl State {
    /// The deletion vectors that transactions have committed since `version`. If they are more than a piece of the feed,
    /// it is only those of the first few commits.
    pub fn deletions_after(&self, rows: &impl ReadRows, version: Version) -> io::Result<Result<Deletions>> {
        if version < self.records.gc_watermark {
            return Ok(Err(too_old(version)));
        }
        let (mut vectors, mut bytes) = (Vec::new(), 0);
        for row in rows.scan(Space::Removal.key([]), &Space::Removal.key([version.0 + 1]))? {
            let (through, removals): (Version, Vec<Segment>) = row?.1;
            bytes += model::encoded_len(&removals);
            vectors.extend(removals);
            if bytes >= self.limits.piece_bytes {
                return Ok(Ok(Deletions { vectors, through }));
            }
        }
        Ok(Ok(Deletions { vectors, through: self.records.version }))
    }
}

#[cfg(test)]
mod tests {
    use redb::{Database, backends::InMemoryBackend};

    use super::*;
    use crate::{
        Change, IntentId, Limits,
        samples::{ORDERS, profile, table, vector},
        state::{Command, draft::Draft, parts, rows::ROWS},
    };

    fn write(state: &mut State, rows: &mut Rows, change: impl FnOnce(IntentId) -> Change) {
        let intent = state.begin_write(rows).unwrap();
        for command in parts::commands(intent, vec![change(intent)], Limits::SMALL) {
            state.apply(rows, command).unwrap().unwrap();
        }
    }

    #[test]
    fn a_commit_of_many_parts_reads_the_deletions_of_others_once() {
        let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
        let transaction = database.begin_write().unwrap();
        let rows = &mut Rows(transaction.open_table(ROWS).unwrap());
        let state = &mut State::load(rows, Limits::SMALL).unwrap();
        state.apply(rows, Command::Join { token: 1, profile: profile(1) }).unwrap().unwrap();
        write(state, rows, |_| Change::CreateTable(table(ORDERS, "orders").into()));
        let shard = Draft::default().shards(&state.records).next().unwrap().shard.clone();
        let checked = state.records.version;
        for side in [0, 1] {
            let vectors =
                |intent| (0..500).map(|at| vector(&shard, intent, at, (2 * at + side, 2 * at + side))).collect();
            write(state, rows, |intent| Change::DeleteRows { vectors: vectors(intent), checked });
        }
        assert_eq!(VECTORS_READ.get(), 500);
    }
}
