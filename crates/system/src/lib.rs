//! How the cluster describes itself: the views in the schema `shardline`, and what `pg_catalog` is told.
//!
//! Each node records its own statements (`history`, `archive`, `fingerprints`, `tally`) and open transactions. `bind` resolves a
//! statement's names, and if some are of `views`, first asks the other nodes (`peers`) for what those show.
//!
//! It never knows a wire protocol, and changes no table.

mod advice;
mod archive;
mod audit;
mod bind;
mod caller;
mod ended;
mod entry;
mod fingerprints;
mod history;
mod listing;
mod naming;
mod node;
mod open_transactions;
mod peers;
mod replication;
mod sessions;
mod skew;
mod tally;
mod user_tables;
mod views;
mod vitals;

pub use audit::RIGHTS as AUDITED_RIGHTS;
pub use bind::{Authority, bind};
pub use caller::{Caller, Viewer};
pub use files::{Append, Warn};
pub use history::{History, Record};
pub use naming::with_node_names;
pub use node::System;
pub use open_transactions::{Listing, OpenTransactions};
pub use sessions::{Activity, SessionState, Sessions};
pub use tally::{BUCKET_SECONDS, Counts, Tally};
pub use user_tables::UserTables;
pub use views::{Following, FollowingState, Savings};
pub use vitals::Vitals;
