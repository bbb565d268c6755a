//! A fuzzer of resources. It does not care what a node answers, only what answering costs.
//!
//! A seed decides one `attack`: a function, a statement or a protocol message at an extreme size, sent from many
//! connections at once and then canceled, timed out or abandoned. `process` watches the nodes through the kernel.
//! An attack is a *breach* if a node passes its memory budget, goes on computing after the clients have stopped, panics,
//! or does not serve afterwards.

mod attack;
mod client;
mod flight;
mod known;
mod messages;
mod process;
mod round;
mod statements;
mod values;

use std::{collections::BTreeMap, fmt, net::SocketAddr, path::PathBuf, time::Duration};

pub use attack::Family;
pub use known::KNOWN_ATTACKS;
pub use round::{Outcome, Siege};

/// A running cluster on this machine.
pub struct Target {
    pub nodes: Vec<TargetNode>,
    pub admin: String,
    pub password: String,
    pub budget_bytes: usize,
}

pub struct TargetNode {
    pub pid: u32,
    pub sql: SocketAddr,
    pub flight: SocketAddr,
    pub http: SocketAddr,
    pub log: PathBuf,
}

/// The engine's own lists of what SQL can call, so that a new function is attacked without anybody adding it here.
#[derive(Clone)]
pub struct Registry {
    /// Functions and operators, with the SQL names of their parameters' types. One that takes any types lists none.
    pub scalars: Vec<(String, Vec<String>)>,
    pub aggregates: Vec<String>,
    pub windows: Vec<String>,
}

/// What many attacks came to.
#[derive(Default)]
pub struct Summary {
    pub attacks: u64,
    pub breaches: u64,
    /// Attacks that were still at work when their clients stopped. Only those test how soon the work ends.
    pub interrupted: u64,
    pub peak_bytes: usize,
    pub slowest_stop: Duration,
    /// How many attacks met each SQLSTATE.
    pub errors: BTreeMap<String, u64>,
}

impl Summary {
    pub fn add(&mut self, outcome: &Outcome) {
        self.attacks += 1;
        self.breaches += u64::from(!outcome.breaches.is_empty());
        self.interrupted += u64::from(outcome.stopped_after.is_some());
        self.peak_bytes = self.peak_bytes.max(outcome.peak_bytes);
        self.slowest_stop = self.slowest_stop.max(outcome.stopped_after.unwrap_or_default());
        outcome.errors.keys().for_each(|state| *self.errors.entry(state.clone()).or_default() += 1);
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { attacks, breaches, interrupted, peak_bytes, slowest_stop, errors } = self;
        writeln!(f, "{attacks} attacks, {breaches} breaches. The highest peak was {} MiB.", peak_bytes >> 20)?;
        writeln!(f, "{interrupted} were interrupted, and the slowest of them stopped after {slowest_stop:.2?}.")?;
        write!(f, "Errors: {errors:?}")
    }
}
