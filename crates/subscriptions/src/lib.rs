//! Follows PostgreSQL's publications: every change once, and in whole transactions.
//!
//! `source` is a client of PostgreSQL's replication protocol. On the catalog's leader, the `keeper` runs an `applier` for each
//! subscription. That `fold`s the changes of many of the source's transactions, has `target` write them in one of ours, and
//! moves the position by compare-and-swap in the same commit. `identity` tells how a change names its row, and
//! `drift` finds what the source has changed without sending it. An admin's `commands` define subscriptions.
//!
//! Nothing rests on there being only one applier. It never knows how a write is planned, or who its client is.

mod applier;
mod commands;
mod drift;
mod fold;
mod identity;
mod keeper;
mod listing;
mod relations;
mod source;
mod target;

pub use commands::perform;
pub use keeper::start;
