//! What is done once for a query, before any plan is weighed: rewriting it, and gathering its joins into graphs.

pub mod conditions;
pub mod early_limit;
pub mod graph;
pub mod late;
pub mod normalize;
pub mod stored;
pub mod tree;
