//! Turns a bound query into stages of distributed plans: statistics and measurements in, plans out.
//!
//! It never knows of sockets, disks or clocks.
//!
//! Each folder is a pass. `prepare` runs once for a query: it moves conditions down, drops unread columns and gathers
//! joins into graphs. Then `stages` loops, once for each stage:
//!
//! 1. `search` finds the cheapest candidates of every operator, one for each partitioning. For joins it goes through
//!    the orders, the exchanges, and the ways to send less, which are in `technique`. `costing` prices them all.
//! 2. If the best plan stakes much on an estimate, it has checkpoints. The stage computes only what is below them
//!    (`stages::held`) or tries large scans on a few shards (`stages::sample`), and the next search starts from what
//!    they showed.
//! 3. `validate` proves the stage right, without trusting any of the above.
//! 4. While it runs, `stages::stops` hears of operators that are far over their estimates, and may have it stopped.
//!
//! `steps` cuts the stages of a long statement, so that a failure loses little.
//!
//! Before all that, `derived` may rewrite the query to read derived tables. `report` turns plans into EXPLAIN's text, profiles and forecasts.

mod costing;
pub mod derived;
mod prepare;
mod report;
mod search;
mod stages;
pub mod steps;
mod technique;
#[cfg(test)]
mod tests;
mod validate;
mod validate_ranges;

use std::{collections::HashMap, sync::Arc};

use model::{Assignment, ClusterVersion, NodeId, Table, TableId, TableStats, derived::Available, plan::Source};
pub use report::{forecast::Forecast, outline::Outline};
pub use stages::Planner;
pub use technique::{Technique, Techniques};

/// What becomes of the query's rows.
#[derive(Clone, Debug)]
pub enum Goal {
    Answer,
    /// The query's output is the table's columns, in order and in their types, and may go on as `Sink::Write` says.
    Write(Arc<Table>),
    Export(Arc<model::files::Export>),
}

#[derive(Clone, Debug)]
pub struct Context {
    pub assignment: Arc<Assignment>,
    pub coordinator: NodeId,
    /// A plan has only what every node of this version can run.
    pub cluster_version: ClusterVersion,
    /// The node that reads and writes replicated tables for all others, because the coordinator's disk cannot take them.
    pub replicated_from: Option<NodeId>,
    /// Whether the coordinator may keep a write's rows for its commit's record, if they are few.
    pub may_inline: bool,
    /// A table that is missing here is planned on defaults.
    pub stats: HashMap<TableId, Arc<TableStats>>,
    /// The hashed tables that any node can read whole, at little cost.
    pub narrow: Vec<TableId>,
    /// The derived tables that may be read. `stats` must know their sizes.
    pub derived: Vec<Available>,
    pub settings: Settings,
    /// What one query can expect to use on one node before it spills.
    pub memory_bytes: u64,
    /// Chooses among nodes that would serve equally well, so that small jobs do not all land on one.
    pub seed: u64,
}

impl Context {
    /// The rows in all of a source's splits, if that is known.
    fn rows_in(&self, source: &Source) -> Option<f64> {
        match source {
            Source::Changes(_, changes) if let Some(rows) = changes.most_rows => Some(rows as f64),
            Source::Table(table) | Source::Changes(table, _) | Source::Whole(table) => {
                self.stats.get(table).map(|stats| stats.rows as f64)
            }
            Source::Files(files) => Some(files.estimated_rows as f64),
            Source::Kept(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    pub join_strategy: JoinStrategy,
    /// Joins in the order and nesting of the FROM clause. It gains nothing in general, so it is off. Turn it on to try another
    /// order than the planner's, as the measurement of regret does (journal 1124).
    pub keeps_join_order: bool,
    /// Whether a side is measured before it is broadcast, and a stage is stopped if it is far over its estimates.
    pub adaptive: bool,
    /// Stops stages after a few rows, for no reason. It only costs time, so it is off. Turn it on to test that stops change
    /// no answer, as the fuzzer does (journal 1300).
    pub stops_at_random: bool,
    /// Multiplies the estimate of every filtered scan.
    pub estimate_scale: f64,
    /// Plans as if every table and held result had this many times its rows, so that small data gets the plans of large.
    pub size_scale: f64,
    /// The ways to send less that are switched off.
    pub without: Techniques,
    /// Whether derived tables are read, and the adviser hears of the statement.
    pub reuse: bool,
    /// Reads a derived table that matches, whatever that costs. It only loses time, so it is off. Turn it on to test that they
    /// change no answer on small data (journal 1500).
    pub prefers_derived: bool,
    pub keeping: steps::Keeping,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            join_strategy: JoinStrategy::Auto,
            keeps_join_order: false,
            adaptive: true,
            stops_at_random: false,
            estimate_scale: 1.0,
            size_scale: 1.0,
            without: Techniques::default(),
            reuse: true,
            prefers_derived: false,
            keeping: steps::Keeping::Auto,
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
    /// Tries a point plan whatever the estimates say, and is otherwise as `Auto`.
    Lookup,
}
