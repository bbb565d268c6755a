//! What the planner tells of its plans. Nothing here decides one.

pub mod explain;
mod finish;
pub mod forecast;
pub mod hindsight;
pub mod outline;
