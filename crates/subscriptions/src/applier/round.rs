//! The changes that have been read and not yet written, within a bounded amount of memory.

use std::{collections::BTreeMap, sync::Arc};

use memory::{Account, Reservation};
use model::{FullName, Result};

use crate::{
    fold::Fold,
    identity::Identity,
    source::pgoutput::{Relation, RowChange},
    target::Target,
};

/// A round may take this part of the node's pool, and no more than the second. Larger ones gain little.
const POOL_DIVISOR: usize = 4;
const MOST_BYTES: usize = 256 << 20;

/// Memory is reserved in such steps. The first is never refused.
const STEP_BYTES: usize = 1 << 20;

/// A change's places in the lists of its `Fold`, which grow by doubling.
const CHANGE_BYTES: usize = 256;

/// What each of a change's values takes in the batches that are made of it, beside its text.
const VALUE_BYTES: usize = 16;

pub struct Round {
    /// These come before all of the `folds`.
    truncated: Vec<FullName>,
    folds: BTreeMap<u32, Fold>,
    bytes: usize,
    memory: Reservation,
}

impl Round {
    pub fn new(account: &Account) -> Self {
        let mut memory = account.reservation();
        memory.resize(STEP_BYTES);
        Self { truncated: Vec::new(), folds: BTreeMap::new(), bytes: 0, memory }
    }

    /// A change keeps the buffer into which it was read, with the messages around it. So all of those count.
    pub fn count_message(&mut self, bytes: usize) {
        if !self.is_empty() {
            self.bytes += bytes;
        }
    }

    /// If not, it must be written first.
    pub fn can_take(&self, relation: &Relation, identity: &Identity, change: &RowChange) -> bool {
        self.folds.get(&relation.oid).is_none_or(|fold| fold.can_take(change, identity))
    }

    pub fn add(
        &mut self,
        relation: &Arc<Relation>,
        identity: &Arc<Identity>,
        change: RowChange,
        message_bytes: usize,
    ) -> Result<()> {
        let fold = self.folds.entry(relation.oid).or_insert_with(|| Fold::new(relation.clone(), identity.clone()));
        self.bytes += fold.add(change)? + CHANGE_BYTES + message_bytes + relation.columns.len() * VALUE_BYTES;
        Ok(())
    }

    pub fn truncate(&mut self, relation: &Relation) {
        self.folds.remove(&relation.oid);
        if !self.truncated.contains(&relation.name) {
            self.truncated.push(relation.name.clone());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.folds.is_empty() && self.truncated.is_empty()
    }

    /// Reserves what it has come to hold, and says whether it must be written before it takes more.
    pub fn is_full(&mut self) -> bool {
        if self.bytes <= self.memory.bytes() {
            return false;
        }
        let most_bytes = MOST_BYTES.min(self.memory.account().governor().pool_bytes() / POOL_DIVISOR);
        self.bytes > most_bytes || !self.memory.try_resize(self.bytes + STEP_BYTES)
    }

    /// Nobody sees the changes before `target` commits.
    pub async fn write_to(&mut self, target: &mut Target) -> Result<()> {
        if !self.truncated.is_empty() {
            target.truncate(&std::mem::take(&mut self.truncated)).await?;
        }
        while let Some((_, fold)) = self.folds.pop_first() {
            target.apply(fold).await?;
        }
        self.bytes = 0;
        self.memory.resize(STEP_BYTES);
        Ok(())
    }
}
