//! What one seed does to a cluster.

use std::{collections::HashSet, time::Duration};

use bytes::Bytes;

use super::{Registry, flight, messages, statements, values::Values};
use crate::dice::Dice;

/// All clients of an attack together send at most this much, or the fuzzer would spend its time on copying.
const MOST_SENT_BYTES: usize = 1 << 30;

/// A few attacks last long enough for slow growth to show, and for the cluster to suspect a node.
const LONG: Duration = Duration::from_secs(12);

pub struct Attack {
    /// Says what is sent, with its repetitions left folded.
    pub title: String,
    /// Committed first, by one client.
    pub setup: Vec<String>,
    pub script: Script,
    pub clients: usize,
    /// Whether all clients go to one node, or take turns.
    pub on_one_node: bool,
    pub lasts: Duration,
    pub ending: Ending,
    /// Whether its sizes are lowered until the node no longer refuses it as too large. The worst that a node accepts
    /// lies just below its limits, wherever those are.
    pub seeks_limit: bool,
}

/// What each client sends.
#[derive(Clone)]
pub enum Script {
    /// PostgreSQL messages that run one statement, and are answered by one ReadyForQuery.
    Statement(Bytes),
    /// Any PostgreSQL messages, after a login.
    Messages(Bytes),
    /// Bytes to the PostgreSQL port, with no login.
    Stranger(Bytes),
    Http(Bytes),
    Flight(flight::Script),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Cancel,
    Timeout,
    /// The clients close their connections.
    Leave,
    /// The clients read nothing, and then close their connections.
    Stall,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Family {
    Functions,
    Statements,
    Messages,
    Flight,
    Http,
}

impl Family {
    pub const WEIGHTS: [(u64, Self); 5] =
        [(38, Self::Functions), (40, Self::Statements), (12, Self::Messages), (8, Self::Flight), (2, Self::Http)];

    pub fn of(seed: u64) -> Self {
        Dice::new(seed, 0, HashSet::new()).weighted(&Self::WEIGHTS)
    }
}

impl Attack {
    /// `scale`, at most 1, multiplies the attack's repetitions and changes nothing else.
    pub fn new(seed: u64, scale: f64, registry: &Registry, budget_bytes: usize) -> Self {
        let dice = Dice::new(seed, 1, HashSet::new());
        let values = Values { dice: &dice, registry, scale, budget_bytes };
        let family = Family::of(seed);
        let (title, setup, script) = match family {
            Family::Functions | Family::Statements => {
                let statement = match family {
                    Family::Functions => statements::call(&values),
                    _ => statements::shape(&values),
                };
                let script = Script::Statement(messages::statement(&dice, &statement.sql));
                (statement.title, statement.setup, script)
            }
            Family::Messages => with_no_setup(messages::conversation(&values)),
            Family::Flight => with_no_setup(flight::script(&values)),
            Family::Http => with_no_setup(messages::http(&values)),
        };
        let is_statement = matches!(script, Script::Statement(_));
        let ending = match is_statement {
            true => dice.weighted(&[(3, Ending::Cancel), (3, Ending::Timeout), (3, Ending::Leave), (1, Ending::Stall)]),
            false => dice.pick(&[Ending::Leave, Ending::Stall]),
        };
        // A timeout is for each statement of a script, so it does not end the script.
        let ending = if ending == Ending::Timeout && title.contains(';') { Ending::Cancel } else { ending };
        let clients = match is_statement {
            true => dice.weighted(&[(8, 1), (6, 4), (5, 16), (2, 64), (1, 300)]),
            false => dice.weighted(&[(2, 1), (3, 16), (3, 64), (2, 450)]),
        };
        let millis = if is_statement && ending != Ending::Stall { [100, 500, 1500] } else { [500, 1500, 4000] };
        Self {
            clients: clients.min(MOST_SENT_BYTES / script.bytes().max(1)).max(1),
            on_one_node: dice.chance(75),
            lasts: if dice.chance(3) { LONG } else { Duration::from_millis(dice.pick(&millis)) },
            seeks_limit: is_statement && dice.chance(95),
            title,
            setup,
            script,
            ending,
        }
    }

    /// One client, which cancels after this long.
    pub fn alone(script: Script, lasts: Duration) -> Self {
        let (title, setup, ending) = (String::new(), Vec::new(), Ending::Cancel);
        Self { title, setup, script, clients: 1, on_one_node: true, lasts, ending, seeks_limit: false }
    }

    /// A template's statements, with each repetition made once.
    pub fn smallest(template: &str, seed: u64, registry: &Registry, budget_bytes: usize) -> Vec<String> {
        let values = Values { dice: &Dice::new(seed, 1, HashSet::new()), registry, scale: 0.0, budget_bytes };
        let statements::Statement { setup, sql, .. } = statements::write(&values, template);
        [setup, vec![sql]].concat()
    }
}

fn with_no_setup((title, script): (String, Script)) -> (String, Vec<String>, Script) {
    (title, Vec::new(), script)
}

impl Script {
    fn bytes(&self) -> usize {
        match self {
            Self::Statement(bytes) | Self::Messages(bytes) | Self::Stranger(bytes) | Self::Http(bytes) => bytes.len(),
            Self::Flight(script) => script.bytes(),
        }
    }
}
