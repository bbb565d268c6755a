//! How large results are expected to be, and what it costs to move them and to work on them.

pub mod common;
pub mod corrections;
pub mod cost;
pub mod estimate;
pub mod resize;
pub mod searched;
pub mod selectivity;
pub mod span;
mod values;
