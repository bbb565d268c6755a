//! How much of the cluster a job may take (journal 1780).
//!
//! A load leaves many tables behind at once, and a change of the popular shapes calls for many builds. Started together, they
//! would be a burst in which every query waits. So jobs run one at a time, on the cores that queries leave. But while a job
//! waits, its table's readers cost more, and a cluster that needs the table has no cores left. So a job whose delay has
//! cost as much as it will itself runs like any user's statement.

use serde::{Deserialize, Serialize};

/// To start a job again wastes what it has done, so that takes a loss of so many times its cost.
const RESTART_TIMES: f64 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pace {
    /// On the threads that give way to short statements, and with a tenth of a user's share of those.
    Background,
    /// All of these together get the share of one user.
    Urgent,
}

impl Pace {
    /// `loss` is what a job's delay has cost readers, in multiples of its own cost. None if it is to wait.
    pub fn to_start(loss: f64, is_background_free: bool) -> Option<Self> {
        if loss >= 1.0 { Some(Self::Urgent) } else { is_background_free.then_some(Self::Background) }
    }

    /// Whether a job in the background is to start again as an urgent one.
    pub fn is_too_slow(loss: f64) -> bool {
        loss >= RESTART_TIMES
    }
}
