//! Which derived tables should exist, and their upkeep. It never knows how a query is matched with one.
//!
//! Every node sends what its statements have cost to the catalog's leader (`node`). There the `keeper` does the I/O for three
//! pure state machines: `writes` says how busy base tables are, `shapes` says when a recurring query has paid for a table, and `ledger` when each table is refreshed
//! or dropped. The `jobs` that follow are transactions, and are spread over the nodes, at a `pace`. An admin's `commands` run the same jobs.
//!
//! No answer depends on any of this. A new leader starts from what the catalog shows, and two may be at work at once.

mod commands;
mod jobs;
mod keeper;
mod ledger;
mod node;
mod pace;
mod review;
mod shapes;
mod writes;

pub use commands::perform;
pub use node::start;
