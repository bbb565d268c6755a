//! Turns a bound query into stages of distributed plans: statistics and measurements in, plans out.
//!
//! It never knows of sockets, disks or clocks.

use std::{collections::HashMap, sync::Arc};

use model::{
    Assignment, NodeId, Result, Table, TableId, TableStats,
    logical::Query,
    plan::{Measurement, Profile, Stage},
};

/// Plans one attempt at a query, a stage at a time.
pub struct Planner {}

/// What becomes of the query's rows.
#[derive(Clone, Debug)]
pub enum Goal {
    Answer,
    /// The query's output is the table's columns, in order and in their types.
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
}

impl Default for Settings {
    fn default() -> Self {
        Self { join_strategy: JoinStrategy::Auto, adaptive: true, estimate_scale: 1.0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinStrategy {
    Auto,
    Broadcast,
    Shuffle,
}

impl Planner {
    pub fn new(_query: Query, _goal: Goal, _context: Context) -> Result<Self> {
        todo!()
    }

    /// The next stage to run, validated, or `None` once the stage with the answer or the write has been given out.
    pub fn next_stage(&mut self) -> Result<Option<Stage>> {
        todo!()
    }

    /// Reports on the stage last given out, with one measurement for each of its held results.
    pub fn ran(&mut self, _measurements: Vec<Measurement>, _profile: Profile) {
        todo!()
    }

    /// Before any stage has run, the plan on estimates. After the last, what happened.
    pub fn explain(&self) -> Result<Vec<String>> {
        todo!()
    }
}
