//! What is done to an old copy of the state before a cluster goes on from it.
//!
//! The lost commits have left their versions, intents and ids in the names of files, and in other nodes' directories.
//! So none of those is given again. Nor is a value of a sequence that a client may have.

use std::io;

use model::{Counter, NodeId, Version};
use serde::{Deserialize, Serialize};

use super::{
    Command, Intents, State,
    draft::Draft,
    objects::{Kind, NEWEST, Object, Overlay},
    rows::{Rows, Space},
};
use crate::{
    IntentId, MemberState,
    records::{Key, Record},
};

/// Each is far more than a cluster uses up in the weeks for which a copy may have been left behind.
const SKIPPED_VERSIONS: u64 = 1 << 32;
const SKIPPED_INTENTS: u64 = 1 << 32;
const SKIPPED_TABLES: u32 = 1 << 20;
const SKIPPED_NODES: u32 = 1 << 12;

/// A recovery skips one value of a sequence for each so many that it has given, and at most so many.
const SKIPPED_VALUES_ONE_IN: i64 = 32;
const MOST_SKIPPED_VALUES: i64 = 4096;

/// How many values a sequence may give beyond the count that a standby has. A short sequence is never used up by that.
pub fn skipped_values(drawn: u64) -> u64 {
    (drawn as i64 / SKIPPED_VALUES_ONE_IN).clamp(0, MOST_SKIPPED_VALUES) as u64
}

/// The cluster's last recovery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// As the copy had them.
    intents: Intents,
    last_skipped: IntentId,
}

impl Recovery {
    /// Whether the write may have committed after the copy was made.
    pub fn may_have_lost(&self, intent: IntentId) -> bool {
        intent <= self.last_skipped && !self.intents.is_over(intent)
    }
}

impl State {
    /// Makes `me` the only voter, and gives the last of the versions that are skipped. `draw` must be random.
    pub fn recover(&mut self, rows: &mut Rows, me: NodeId, draw: u64) -> io::Result<Version> {
        let (intents, last_skipped) = (self.ledger.intents.clone(), Version(self.records.version.0 + SKIPPED_VERSIONS));
        self.records.version = last_skipped;
        self.abort(rows, Vec::from_iter(intents.open.iter().copied()))?;
        rows.erase_between(&Space::Outcome.key([]), &Space::Outcome.key([u64::MAX]))?;
        self.ledger.intents.last.0 += SKIPPED_INTENTS;
        self.ledger.last_table += SKIPPED_TABLES;
        self.ledger.last_node += SKIPPED_NODES;

        let mut draft = Draft::default();
        for found in Overlay::default().over(rows, NEWEST).all(Kind::Counter) {
            let (key, mut object) = found?;
            if let Object::Count(drawn) | Object::Counter(Counter { drawn, .. }) = &mut object {
                *drawn = drawn.wrapping_add(skipped_values(*drawn));
            }
            draft.objects.put(key, object);
        }
        let mut lineage = draft.lineage(&self.records).cloned().unwrap_or_default();
        lineage.add_recovery(draw);
        draft.put(Key::Lineage, Record::Lineage(lineage));
        let recovery = Recovery { intents, last_skipped: self.ledger.intents.last };
        draft.put(Key::Recovery, Record::Recovery(recovery.into()));
        draft.put(Key::Voters, Record::Voters(vec![me]));
        for voter in Draft::default().voters(&self.records).into_iter().flatten().filter(|&&voter| voter != me) {
            self.turn_member(&mut draft, *voter, MemberState::Active, MemberState::Lost);
        }
        self.publish(rows, draft)?;
        // No snapshot outlives a recovery, and the leader would cross the skipped versions only in small steps.
        self.apply(rows, Command::Collect(self.records.version))?.map_err(io::Error::other)?;
        Ok(last_skipped)
    }
}
