//! The points to which an explicit transaction can go back.

use std::collections::HashSet;

use coordinator::Mark;
use model::{Error, Result, SqlState};
use scheduler::{ClientMemory, Held};

use crate::settings::Settings;

/// Each lists the segments that were written before it. Programs nest a few.
const SAVEPOINT_LIMIT: usize = 256;

/// pgJDBC sets a savepoint of this name before every statement, releases none, and only ever goes back to the latest.
const DRIVERS_NAME: &str = "pgjdbc_autosave";

/// So that they do not use up the node's quota, only this many of its hidden ones are kept once they take more than these bytes.
const HIDDEN_KEPT: usize = 16;
const HIDDEN_BYTES: usize = 1 << 20;

/// Oldest first. A name that comes twice means the later one. See `may_pass_quota` for those that hold no memory.
#[derive(Default)]
pub struct Savepoints(Vec<(String, Savepoint, Option<Held>)>);

#[derive(Clone)]
pub struct Savepoint {
    pub transaction: Mark,
    pub relied: usize,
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
        let bytes = size_of::<Savepoint>() + name.len() + bytes;
        loop {
            let is_at_limit = self.0.len() >= SAVEPOINT_LIMIT;
            let room = match is_at_limit {
                false => memory.hold(bytes, "another savepoint"),
                true => Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "there is no room for another savepoint")
                    .with_hint("RELEASE those that are no longer needed.")),
            };
            let mut hidden = self.hidden_once_added(name);
            hidden.retain(|&at| room.is_err() || self.0[at].0 == DRIVERS_NAME);
            let hidden_bytes: usize = hidden.iter().filter_map(|&at| self.0[at].2.as_ref()).map(Held::bytes).sum();
            let is_crowded = room.is_err() || hidden.len() > HIDDEN_KEPT && hidden_bytes > HIDDEN_BYTES;
            if let Some(&oldest) = hidden.last().filter(|_| is_crowded) {
                self.0.remove(oldest);
                continue;
            }
            let held = match room {
                Err(_) if !is_at_limit && self.may_pass_quota(name) => None,
                room => Some(room?),
            };
            self.0.push((name.into(), savepoint, held));
            return Ok(());
        }
    }

    /// One of the driver's and one of the program's may. Each is a copy of lists that the session is counted for already.
    fn may_pass_quota(&self, name: &str) -> bool {
        !self.0.iter().any(|(other, _, held)| held.is_none() && (other == DRIVERS_NAME) == (name == DRIVERS_NAME))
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
