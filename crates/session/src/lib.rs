//! The state of clients' connections: settings, transactions, savepoints and cursors.
//!
//! A frontend gets a `Login` from the node's `Engine`, and opens a `Session` with it. For each statement the session
//! asks `access` for the right, `system` for the names and `coordinator` for the work. Frontends need no other crate of
//! these, since this one passes on the types that they meet.
//!
//! It never knows how a plan runs, or the client's wire protocol.

mod arrival;
mod cursors;
mod engine;
mod lines;
mod open;
mod panics;
mod savepoints;
mod session;
mod settings;
mod statement;
mod threads;
mod transaction;
mod turns;

pub use access::{Authenticator, Challenge, Login, new_verifier};
pub use coordinator::{Canceller, CopyIn, Outcome};
pub use engine::Engine;
pub use model::Right;
pub use open::check_database;
pub use scheduler::{
    ClientMemory, Grant, Held, MessageGrant, Quota, QuotaLimits, StatementMemory, first_of_largest_user,
};
pub use session::{Retries, Session, TransactionStatus};
pub use sql::Signal;
pub use statement::Description;
pub use system::BUCKET_SECONDS;
pub use threads::SessionThreads;
pub use turns::{
    LONG_SESSION_TURNS_PER_THREAD, SPARE_SESSION_THREADS, between_statements, give_up_session_thread, in_turn,
};

/// A cluster is one database. This is its name at the frontends whose clients give none.
pub const DATABASE: &str = sql::rights::DATABASE;

/// The user of a client that names none, in a cluster that has no passwords.
pub const ANYBODY: &str = "shardline";
