//! What is done once for a query, before any plan is weighed: rewriting it, and gathering its joins into graphs.

pub mod alternatives;
pub mod barriers;
mod branches;
pub mod conditions;
pub mod early_limit;
mod equal_parts;
pub mod failing;
pub mod graph;
pub mod late;
mod missing;
pub mod nearest;
pub mod normalize;
mod partners;
pub mod pieces;
pub mod repeats;
pub mod stars;
pub mod stored;
pub mod tree;
mod unread;
pub mod windows;
