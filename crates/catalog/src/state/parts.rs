//! A large commit goes through Raft in parts. The leader holds an entry twice for each voter that lacks it, and an entry
//! that is slow to arrive costs it its office, so none may grow with the number of shards.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Command, Fault, State,
    rows::{ReadRows, Rows, Space},
};
use crate::{Change, IntentId};

/// Crosses a slow link to four voters within a heartbeat's time.
const PART_BYTES: usize = if cfg!(test) { 1 << 10 } else { 256 << 10 };

/// Names the parts of one try to commit. A writer that is told to top up tries again with other changes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Parts {
    intent: IntentId,
    draw: u64,
    count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub of: Parts,
    pub index: u64,
    bytes: Bytes,
}

/// The commands that commit these changes. Each must be applied before the next is sent, and any may be repeated.
pub fn commands(intent: IntentId, changes: Vec<Change>) -> Vec<Command> {
    let bytes = model::encode(&changes);
    if bytes.len() <= PART_BYTES {
        return vec![Command::Commit { intent, changes }];
    }
    let of = Parts { intent, draw: rand::random(), count: bytes.len().div_ceil(PART_BYTES) as u64 };
    let parts =
        (0..).zip(bytes.chunks(PART_BYTES)).map(|(index, part)| Part { of, index, bytes: bytes.slice_ref(part) });
    parts.map(Command::KeepPart).chain([Command::CommitParts(of)]).collect()
}

impl State {
    pub(super) fn keep_part(&self, rows: &mut Rows, Part { of, index, bytes }: Part) -> io::Result<()> {
        match self.intents().open.contains(&of.intent) {
            true => rows.write(&of.key(index), &bytes),
            false => Ok(()),
        }
    }

    pub(super) fn commit_parts(&mut self, rows: &mut Rows, parts: Parts) -> Result<u64, Fault> {
        // The parts of an intent that has ended are gone, and its outcome does not depend on them.
        let changes = if self.intents().open.contains(&parts.intent) { parts.read(rows)? } else { Vec::new() };
        self.commit(rows, parts.intent, changes)
    }
}

pub fn forget(rows: &mut Rows, intent: IntentId) -> io::Result<()> {
    rows.erase_between(&Space::Part.key([intent.0]), &Space::Part.key([intent.0 + 1]))
}

impl Parts {
    fn key(self, index: u64) -> Vec<u8> {
        Space::Part.key([self.intent.0, self.draw, index])
    }

    fn read(self, rows: &Rows) -> Result<Vec<Change>, Fault> {
        let mut bytes = Vec::with_capacity(self.count as usize * PART_BYTES);
        for index in 0..self.count {
            let part: Option<Bytes> = rows.read(&self.key(index))?;
            bytes.extend_from_slice(&part.ok_or_else(|| model::Error::internal("a part of a commit is missing"))?);
        }
        Ok(model::decode(&bytes)?)
    }
}
