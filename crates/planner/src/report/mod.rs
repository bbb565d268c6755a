//! What the planner tells of its plans. Nothing here decides one.

pub mod explain;
pub mod forecast;
pub mod hindsight;
pub mod outline;
