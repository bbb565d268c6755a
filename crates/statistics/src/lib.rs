//! Small summaries of many rows, which can be made anywhere and merged in any order.
//!
//! It never knows where the rows came from or where a summary goes.

mod collector;
mod distinct;
mod frequent;
mod prefix;
mod range;
mod sample;
mod sketch;

pub use collector::Collector;
pub use prefix::Prefix;
pub use range::Range;
pub use sketch::{Sketch, used_entries};
