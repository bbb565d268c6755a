//! A large commit goes through Raft in parts. The leader holds an entry twice for each voter that lacks it, and an entry
//! that is slow to arrive costs it its office, so none may grow with the number of segments.

use std::{io, mem};

use itertools::Itertools;
use model::{Error, Version};

use super::{
    Changes, Command, Fault, Part, State,
    rows::{ReadRows, Rows, Space},
};
use crate::{Change, IntentId, Limits, Premise, Segment};

/// A definition or a table's statistics take the room of one segment for each this many bytes.
const SEGMENT_BYTES: usize = 800;

/// The commands that commit these changes. Each must be applied before the next is sent, and any may be repeated.
pub fn commands(intent: IntentId, changes: Vec<Change>, limits: &Limits) -> Vec<Command> {
    let (draw, mut commands) = (rand::random(), Vec::new());
    // Below the GC watermark, the log and the objects' history are trimmed, and would look free of conflicts. A deletion
    // of no rows makes every build's state machine refuse such a commit with 72000.
    let oldest = changes.iter().filter_map(needs_history_since).min();
    let mut part = Vec::from_iter(oldest.map(|checked| Change::DeleteRows { vectors: Vec::new(), checked }));
    let mut segments = 0;
    for (change, size) in changes.into_iter().flat_map(|change| divide(change, limits)) {
        if segments > 0 && segments + size > limits.part_segments {
            let (index, changes) = (commands.len() as u64, mem::take(&mut part));
            commands.push(Command::KeepPart(Part { intent, draw, index, changes }));
            segments = 0;
        }
        part.push(change);
        segments += size;
    }
    let changes = Changes { draw, earlier_parts: commands.len() as u64, last_part: part };
    commands.push(Command::Commit { intent, changes });
    commands
}

/// The version from which on the check of this change must know every commit.
fn needs_history_since(change: &Change) -> Option<Version> {
    match change {
        // These are broken by a table's newest entries, which are never trimmed.
        Change::Require {
            premise: Premise::NotWritten(_) | Premise::NotTruncated(_) | Premise::NotRenamed(_) | Premise::UserHas(..),
            ..
        } => None,
        Change::Require { since, .. } => Some(*since),
        Change::ClaimKeys(claim) if !claim.keys.is_empty() => Some(claim.checked),
        Change::Bookmark { new, .. } => *new,
        _ => None,
    }
}

/// Changes that each fit a part and together mean the same, with the room that each takes.
fn divide(change: Change, limits: &Limits) -> Vec<(Change, usize)> {
    let in_chunks = |segments: Vec<Segment>, change: &dyn Fn(Vec<Segment>) -> Change| {
        let chunks = segments.into_iter().chunks(limits.part_segments);
        chunks
            .into_iter()
            .map(Vec::from_iter)
            .map(|chunk| (chunk.len(), chunk))
            .map(|(n, chunk)| (change(chunk), n))
            .collect()
    };
    match change {
        Change::AddSegments(segments) => in_chunks(segments, &Change::AddSegments),
        Change::DeleteRows { vectors, checked } => {
            in_chunks(vectors, &|vectors| Change::DeleteRows { vectors, checked })
        }
        other => {
            let size = model::encoded_len(&other).div_ceil(SEGMENT_BYTES);
            vec![(other, size)]
        }
    }
}

impl State {
    pub(super) fn keep_part(&self, rows: &mut Rows, part: Part) -> io::Result<()> {
        match self.intents().open.contains(&part.intent) {
            true => rows.write(&Space::Part.key([part.intent.0, part.draw, part.index]), &part.changes),
            false => Ok(()),
        }
    }
}

pub fn forget(rows: &mut Rows, intent: IntentId) -> io::Result<()> {
    rows.erase_between(&Space::Part.key([intent.0]), &Space::Part.key([intent.0 + 1]))
}

impl Changes {
    pub(super) fn part(&self, rows: &Rows, intent: IntentId, index: u64) -> Result<Vec<Change>, Fault> {
        if index == self.earlier_parts {
            return Ok(self.last_part.clone());
        }
        let part = rows.read(&Space::Part.key([intent.0, self.draw, index]))?;
        Ok(part.ok_or_else(|| Error::internal("a part of a commit is missing"))?)
    }
}
