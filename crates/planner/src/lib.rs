//! Turns a bound query into stages of distributed plans: statistics and measurements in, plans out.
//!
//! It never knows of sockets, disks or clocks.
//!
//! Once for a query, `normalize` moves conditions down, and `tree` and `graph` drop unread columns and gather joins
//! into graphs. Then, once for each stage (`stages`):
//!
//! 1. `search` finds the cheapest `candidate`s of every operator, one for each `partitioning`. For joins, `joins`
//!    goes through the orders (`order`), `strategy` through the exchanges (`movement`), and `shrink` through the ways
//!    to send less (`technique` lists them). `estimate`, `selectivity` and `cost` price them all.
//! 2. If the best plan stakes much on an estimate, it has checkpoints. The stage computes only what is below them
//!    (`held`) or tries large scans on a few shards (`sample`), and the next search starts from what they showed.
//! 3. `validate` proves the stage right, without trusting any of the above.

mod aggregate;
mod candidate;
mod common;
mod conditions;
mod cost;
mod estimate;
mod explain;
mod fetch;
mod forecast;
mod graph;
mod held;
mod hindsight;
mod joins;
mod late;
mod learned;
mod limit;
mod local_copies;
mod movement;
mod normalize;
mod once;
mod order;
mod outline;
mod partitioning;
mod prune;
mod reduce;
mod sample;
mod search;
mod selectivity;
mod shrink;
mod skew;
mod source;
mod span;
mod stages;
mod strategy;
mod technique;
#[cfg(test)]
mod tests;
mod threshold;
mod tree;
mod validate;

use std::{collections::HashMap, sync::Arc};

pub use forecast::Forecast;
use model::{Assignment, NodeId, Table, TableId, TableStats};
pub use outline::Outline;
pub use stages::Planner;
pub use technique::{Technique, Techniques};

/// What becomes of the query's rows.
#[derive(Clone, Debug)]
pub enum Goal {
    Answer,
    /// The query's output is the table's columns, in order and in their types, and may go on as `Sink::Write` says.
    Write(Arc<Table>),
}

#[derive(Clone, Debug)]
pub struct Context {
    pub assignment: Arc<Assignment>,
    pub coordinator: NodeId,
    /// A table that is missing here is planned on defaults.
    pub stats: HashMap<TableId, Arc<TableStats>>,
    pub settings: Settings,
    /// What one query can expect to use on one node before it spills.
    pub memory_bytes: u64,
    /// Chooses among nodes that would serve equally well, so that small jobs do not all land on one.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    pub join_strategy: JoinStrategy,
    /// Whether a side is measured before it is broadcast.
    pub adaptive: bool,
    /// Multiplies the estimate of every filtered scan.
    pub estimate_scale: f64,
    /// Plans as if every table and held result had this many times its rows, so that small data gets the plans of large.
    pub size_scale: f64,
    /// The ways to send less that are switched off.
    pub without: Techniques,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            join_strategy: JoinStrategy::Auto,
            adaptive: true,
            estimate_scale: 1.0,
            size_scale: 1.0,
            without: Techniques::default(),
        }
    }
}

impl Settings {
    fn uses(&self, technique: Technique) -> bool {
        !self.without.has(technique)
    }

    /// Whether the planner may add stages of its own accord.
    fn is_free(&self) -> bool {
        self.adaptive && self.join_strategy == JoinStrategy::Auto
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinStrategy {
    Auto,
    Broadcast,
    Shuffle,
}
