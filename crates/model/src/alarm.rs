//! How the planner watches a stage that is running: the limits that it sets, and the figures that it gets back.

use serde::{Deserialize, Serialize};

/// A node tells the coordinator when an operator has delivered more rows there than this.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    /// A position in `Stage::operators`.
    pub operator: u32,
    /// The limit is two to this power, so that it adds one byte to the plan.
    pub rows_log2: u8,
}

/// How far one operator has come, on all of its nodes together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// Delivered so far.
    pub rows: u64,
    /// The nodes that have set it up, and those on which it has delivered its last row.
    pub nodes: u32,
    pub ended_nodes: u32,
    /// For a scan: the sum of the thousandths of its rows that each node has begun to read.
    pub scanned_permille: u32,
}

impl Reading {
    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.nodes += other.nodes;
        self.ended_nodes += other.ended_nodes;
        self.scanned_permille += other.scanned_permille;
    }
}
