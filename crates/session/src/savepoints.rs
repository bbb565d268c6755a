//! The points to which an explicit transaction can go back.

use std::collections::HashSet;

use coordinator::Mark;
use model::{Error, Result, SqlState};
use scheduler::{ClientMemory, Held};

use crate::settings::Settings;

/// Each lists the segments that were written before it. Programs nest a few.
const SAVEPOINT_LIMIT: usize = 256;

/// A driver may set a savepoint of one name before every statement, and release none. So that it does not use up the node's
/// quota, only this many that a later one hides are kept once they take more than these bytes.
const HIDDEN_KEPT: usize = 16;
const HIDDEN_BYTES: usize = 1 << 20;

/// Oldest first. A name that comes twice means the later one.
#[derive(Default)]
pub struct Savepoints(Vec<(String, Savepoint, Held)>);

#[derive(Clone)]
pub struct Savepoint {
    pub transaction: Mark,
    pub cursors: u64,
    pub settings: Settings,
    pub on_commit: Settings,
}

impl Savepoints {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn latest(&self) -> Option<&Savepoint> {
        self.0.last().map(|(_, savepoint, _)| savepoint)
    }

    /// It makes room by forgetting the oldest savepoints that a later one of the same name hides. So after a refusal none of
    /// this name is left, which a ROLLBACK TO could reach in its place.
    pub fn add(&mut self, name: &str, savepoint: Savepoint, memory: &ClientMemory) -> Result<()> {
        let Savepoint { transaction, settings, on_commit, .. } = &savepoint;
        let bytes = transaction.memory_bytes() + settings.memory_bytes() + on_commit.memory_bytes();
        loop {
            let room = match self.0.len() < SAVEPOINT_LIMIT {
                true => memory.hold(size_of::<Savepoint>() + name.len() + bytes, "another savepoint"),
                false => Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "there is no room for another savepoint")
                    .with_hint("RELEASE those that are no longer needed.")),
            };
            let hidden = self.hidden_once_added(name);
            let hidden_bytes: usize = hidden.iter().map(|&at| self.0[at].2.bytes()).sum();
            let is_crowded = room.is_err() || hidden.len() > HIDDEN_KEPT && hidden_bytes > HIDDEN_BYTES;
            match hidden.last() {
                Some(&oldest) if is_crowded => drop(self.0.remove(oldest)),
                _ => return room.map(|held| self.0.push((name.into(), savepoint, held))),
            }
        }
    }

    /// Their positions, latest first.
    fn hidden_once_added(&self, name: &str) -> Vec<usize> {
        let mut later = HashSet::from([name]);
        (0..self.0.len()).rev().filter(|&at| !later.insert(&self.0[at].0)).collect()
    }

    /// Forgets it and all later ones.
    pub fn release(&mut self, name: &str) -> Result<()> {
        self.0.truncate(self.position(name)?);
        Ok(())
    }

    /// Forgets all later ones.
    pub fn go_back(&mut self, name: &str) -> Result<Savepoint> {
        let at = self.position(name)?;
        self.0.truncate(at + 1);
        Ok(self.0[at].1.clone())
    }

    fn position(&self, name: &str) -> Result<usize> {
        let missing = || Error::new(SqlState::UNDEFINED_SAVEPOINT, format!("savepoint \"{name}\" does not exist"));
        self.0.iter().rposition(|(named, ..)| named == name).ok_or_else(missing)
    }
}
