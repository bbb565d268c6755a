//! The points to which an explicit transaction can go back.

use coordinator::Mark;
use model::{Error, Result, SqlState};
use scheduler::{ClientMemory, Held};

use crate::settings::Settings;

/// Each lists the segments that were written before it. Programs nest a few.
const SAVEPOINT_LIMIT: usize = 256;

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

    pub fn add(&mut self, name: &str, savepoint: Savepoint, memory: &ClientMemory) -> Result<()> {
        if self.0.len() >= SAVEPOINT_LIMIT {
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "there is no room for another savepoint")
                .with_hint("RELEASE those that are no longer needed."));
        }
        let Savepoint { transaction, settings, on_commit, .. } = &savepoint;
        let bytes = transaction.memory_bytes() + settings.memory_bytes() + on_commit.memory_bytes();
        let held = memory.hold(size_of::<Savepoint>() + name.len() + bytes, "another savepoint")?;
        self.0.push((name.into(), savepoint, held));
        Ok(())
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
