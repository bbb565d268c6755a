//! Tables of Iceberg and Delta Lake. The crate `lake` understands their logs, and this reaches their files.
//!
//! `find` fixes a snapshot when a statement is bound, and the planner has `prune` drop the files that its filter rules out.
//! On a node, `columns` says where a file has each column, and `deletes` which of its rows are gone.
//! `append` commits the files that nodes have written by a `layout`, and `rest` talks to a catalog.

mod append;
pub mod columns;
pub mod deletes;
mod find;
pub mod layout;
mod prune;
pub mod reshape;
mod rest;
mod store;

pub use append::Append;
pub use find::{LISTING_DIVISOR, find, format_of};
pub use prune::may_match;

/// An older build would not understand the plan.
pub fn check_version(version: model::ClusterVersion) -> model::Result<()> {
    if version >= model::ClusterVersion::V8 {
        return Ok(());
    }
    let message = "Iceberg and Delta Lake tables cannot be used while some node's build does not know them";
    Err(model::Error::new(model::SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint("Finish the upgrade first."))
}
