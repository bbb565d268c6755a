//! What derived tables mean: how they are computed, when one can stand for a part of a query, and which would help.
//!
//! `algebra` computes one and its difference, for readers and for the `queries` of upkeep.
//! `block` takes a query's aggregations apart, and
//! `rollup` and `copy` put a derived table in the place of base tables, which `check` then verifies. `choose` keeps the
//! rewrites that make the plan cheaper. `demand`, `moved` and `propose` go the other way, from queries to definitions.

mod algebra;
pub(crate) mod block;
mod check;
pub(crate) mod choose;
pub(crate) mod copy;
mod demand;
mod moved;
mod propose;
mod queries;
mod rewrite;
mod rollup;

pub use demand::{covers, define, demands};
pub use propose::{Proposal, propose};
pub use queries::{build, consolidate, describe, upkeep};
