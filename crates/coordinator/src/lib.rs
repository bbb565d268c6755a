//! One statement, on the node that the client reached: snapshot, admit, plan, run, plan again, recover, commit.
//!
//! A `Transaction` gives each of its statements a `View`. `execute` does what the statement says, and whatever has a plan
//! goes through a `Run`, which makes attempts until one succeeds.
//!
//! It never knows who is asking, or through which protocol.

mod approach;
mod attempts;
mod batch;
mod canceller;
mod clones;
mod copy;
mod dependents;
mod failover;
mod hot_shards;
mod kept;
mod keys;
mod listings;
mod long_commits;
mod materialized;
mod narrow;
mod node;
mod outcome;
mod part;
mod premises;
mod renamed_views;
mod replay;
mod replica_groups;
mod retry;
mod reuse;
mod rewrite;
mod run;
mod scope;
mod sequences;
mod serial;
mod small_writes;
mod stages;
mod statement;
mod tables;
mod temporary;
mod tracker;
mod transaction;
mod view;
mod waiting_plans;
mod writes;

pub use canceller::Canceller;
pub use copy::CopyIn;
pub use node::Coordinator;
pub use outcome::{Outcome, text_columns, text_rows};
pub use part::refusal as part_refusal;
pub use reuse::{Derivation, LEAST_COST_SECONDS, Notes, Reason, Reuse, Use};
pub use run::{Run, reads_any_source, tables_read};
pub use scope::Scope;
pub use statement::{columns_of, execute, query_of};
pub use temporary::TemporarySchema;
pub use tracker::{KeptWork, Status, Totals, Tracker, Wait};
pub use transaction::{Mark, Transaction, now_micros};
pub use view::View;
pub use writes::{execute_on, input_types};
