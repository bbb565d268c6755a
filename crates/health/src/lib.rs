//! Which nodes are fit to work. This is the cluster's failure detector, as two state machines.
//!
//! It never knows sockets, clocks or SQL: evidence and ticks go in, and verdicts come out. Time is counted in ticks, so
//! a process that was paused has missed its own, and blames nobody.
//!
//! - Every node has a [`Monitor`]. It times the probes of the node's own resources, notes which peers kept it
//!   waiting, and queues [`Evidence`] for the catalog's leader. A node that is well and idle has none to send.
//! - The leader has the [`Judge`]. It weighs the evidence of all nodes, asks for checks of its own, and gives each node
//!   that is not well a [`Verdict`]. Statements get the verdicts with their snapshots. What statements that are already
//!   running must know goes to every monitor in a [`Bulletin`].
//!
//! Beside the judge, the leader has the [`Balancer`], which finds the machines that are well but too busy.
//!
//! A node is always compared with its peers, since it is no use to avoid one when the others are as slow. And a verdict
//! is only advice on whom to ask and how long to wait: no answer depends on it, nor how many replicas a write needs.
//! Work that cannot go around a node uses it until its [`Condition`] says that its progress has stopped.

mod balancer;
mod evidence;
mod judge;
#[cfg(test)]
#[allow(dead_code)]
#[path = "../../../tests/known_bug.rs"]
mod known_bug;
mod lateness;
mod monitor;
mod verdict;
mod vitals;

pub use balancer::{Balancer, CoreTimes, MachineLoad};
pub use evidence::Evidence;
pub use judge::{Action, Judge, LinkTest, LinkTimes, Member};
pub use lateness::Arrivals;
pub use monitor::{Mark, Monitor};
pub use verdict::{Ailment, Bulletin, Condition, Verdict};
pub use vitals::{Reading, Resource, Wake};
