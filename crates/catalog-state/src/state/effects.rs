//! A commit has its time from when it went into the log, and takes effect once a majority has stored it. If a snapshot
//! was given out in between, the leader says so afterwards, and the commit's states begin that much later (journal 4290).

use std::io;

use model::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::{State, history, rows::Rows};

/// What the leader has to tell of the commits that it has applied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effects {
    /// With this, all is told of the commits through this version. Later ones had not taken effect.
    pub through: Version,
    /// Each state, by its table and its first version, with the time at which it really began.
    pub delayed: Vec<(TableId, Version, i64)>,
}

/// The states that one commit has begun.
#[derive(Clone, Debug)]
pub struct Begun {
    pub version: Version,
    pub micros: i64,
    pub tables: Vec<TableId>,
}

/// Those of the last command. It is no part of the state.
#[derive(Debug, Default)]
pub(super) struct LastBegun(pub Option<Begun>);

impl PartialEq for LastBegun {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Effects {
    pub(super) fn record(&self, rows: &mut Rows) -> io::Result<()> {
        self.delayed.iter().try_for_each(|&(table, version, micros)| history::delay(rows, table, version, micros))
    }
}

impl State {
    /// For the command that has just been applied.
    pub fn take_begun(&mut self) -> Option<Begun> {
        self.last_begun.0.take()
    }
}
