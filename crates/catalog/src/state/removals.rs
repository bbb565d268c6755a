//! The deletion vectors of each version above the GC watermark, so that two transactions cannot both change one.
//!
//! It is apart from the manifests because it must outlast compaction, and knows nothing of moves and splits.

use std::io;

use itertools::Itertools;
use model::{Result, Version};
use serde::{Deserialize, Serialize};

use super::{
    State,
    feed::{PIECE_BYTES, too_old},
    rows::{ReadRows, Rows, Space},
};
use crate::Segment;

#[cfg(test)]
thread_local!(pub static VECTORS_READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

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
            if bytes >= PIECE_BYTES {
                return Ok(Ok(Deletions { vectors, through }));
            }
        }
        Ok(Ok(Deletions { vectors, through: self.records.version }))
    }
}
