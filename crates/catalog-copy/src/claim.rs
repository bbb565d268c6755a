//! What a node and the leader say to each other about an admission ticket.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    pub user: String,
    pub class: Class,
    pub gives_way: bool,
    /// The statement is running already, on a loan or by leave of an earlier leader.
    pub held: bool,
}

/// What the leader says to a claim.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Word {
    Wait,
    Granted,
    GiveWay,
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Short,
    Heavy,
}

/// How many statements may run at once in the whole cluster.
#[derive(Clone, Copy, Debug)]
pub struct TicketLimits {
    pub short: usize,
    pub heavy: usize,
}
