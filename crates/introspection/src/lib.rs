//! `pg_catalog` and `information_schema`, for tools that browse tables. It never knows a user's rows.
//!
//! Such tools write SQL that our own engine refuses: arrays, OIDs, functions of the catalog. DataFusion answers it
//! instead, from an `Inventory` of the statement's snapshot. DataFusion can neither bound its memory nor be stopped
//! while it plans, so it runs in a child process, the *clerk*, which the kernel bounds and the node can kill.
//!
//! - `route` decides whether a statement is one for the clerk.
//! - `clerk` is the node's side: it starts the process on demand, and ends it when nobody asks.
//! - `engine` is the process's side.

mod clerk;
#[cfg(feature = "engine")]
mod engine;
mod inventory;
mod message;
#[cfg(feature = "engine")]
mod route;

pub use clerk::{Answer, Clerk};
#[cfg(feature = "engine")]
pub use engine::serve;
pub use inventory::{Inventory, Kind, Relation, Role};
#[cfg(feature = "engine")]
pub use route::is_for_clerk;

/// The subcommand by which the node's own binary must call `serve`.
pub const SUBCOMMAND: &str = "clerk";

/// A build without the engine has no clerk, so a query on the catalog gets the error of our own binder.
#[cfg(not(feature = "engine"))]
pub fn is_for_clerk(_: &sql::Parsed, _: impl Fn(&[String]) -> bool) -> model::Result<bool> {
    Ok(false)
}
