//! Queries in the shapes that the planner's rewrites and techniques look for, with writes between them.

use std::{collections::HashSet, sync::LazyLock};

use crate::{dice::Dice, grammar::Grammar};

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(|| Grammar::new(include_str!("rewrites.txt")));

/// Each is SQL, with semicolons between its statements.
pub struct Step {
    /// Often none. The first step's makes the tables.
    pub writes: String,
    /// For Shardline alone.
    pub settings: String,
    /// It has one right set of rows.
    pub query: String,
}

impl Step {
    pub fn new(seed: u64, number: u64) -> Self {
        let (dice, writes) =
            (Dice::new(seed, number, HashSet::new()), if number == 0 { "«tables»" } else { "«writes»" });
        let [writes, read] = [writes, "«settings»; «query»"].map(|rule| GRAMMAR.expand(rule, &dice));
        let (settings, query) = read.rsplit_once("; ").expect("settings come first");
        let (settings, query) = (settings.into(), query.into());
        Self { writes: if number == 0 || dice.chance(12) { writes } else { String::new() }, settings, query }
    }
}
