use catalog::{Class, Slot};
use model::Result;

use crate::{statement::Scope, tracker::Wait};

/// A statement is short if no thread is expected to handle more rows than this, which takes some tens of milliseconds.
const SHORT_ROWS_PER_LANE: f64 = 1_000_000.0;

/// One statement's turn to run. It waits before its first stage, and so while it holds nothing on any other node.
pub struct Turn {
    slot: Option<Slot>,
    /// Whatever its plan says, it has shown that it is not short.
    overstayed: bool,
}

impl Turn {
    pub fn new(lent: Option<Slot>) -> Self {
        Self { slot: lent, overstayed: false }
    }

    /// A short statement gives way when it is asked to, and a heavy one only if it `can_pause`.
    pub async fn wait(&mut self, scope: &Scope, rows_per_node: f64, can_pause: bool) -> Result<&Slot> {
        let node = &scope.node;
        let is_short = !self.overstayed && rows_per_node <= SHORT_ROWS_PER_LANE * node.lanes as f64;
        let (class, wait) = if is_short { (Class::Short, Wait::ShortTurn) } else { (Class::Heavy, Wait::HeavyTurn) };
        tracing::debug!(rows_per_node, ?class, "a statement wants its turn");
        let slot = match self.slot.take().filter(|slot| slot.class() == class) {
            Some(slot) => slot,
            None => scope.tracker.waiting(wait, node.catalog.slot(class, is_short || can_pause)).await?,
        };
        Ok(self.slot.insert(slot))
    }

    pub fn is_short(&self) -> bool {
        self.slot.as_ref().is_some_and(|slot| slot.class() == Class::Short)
    }

    /// Its next turn will be among the heavy statements.
    pub fn give_way(&mut self) {
        *self = Self { slot: None, overstayed: true };
    }
}
