//! A statement's life on the node that the client reached: snapshot, plan, run, plan again, retry, commit.
//!
//! It never knows the client's wire protocol.

mod activity;
mod admission;
mod advice;
mod browsing;
mod canceller;
mod client_memory;
mod copy;
mod cursors;
mod definitions;
mod failover;
mod habits;
mod history;
mod inquiry;
mod login;
mod naming;
mod open_transactions;
mod part;
mod password;
mod query;
mod quota;
mod replay;
mod replication;
mod retry;
mod room;
mod savepoints;
mod session;
mod settings;
mod skew;
mod statement;
mod system;
mod tally;
mod throttle;
mod tracker;
mod transaction;
mod users;
mod vitals;

use std::sync::Arc;

pub use canceller::{Canceller, SessionThreads};
use catalog::Catalog;
use client_memory::ClientQuotas;
pub use client_memory::{ClientMemory, Held, MessageRoom};
pub use copy::CopyIn;
use executor::Executor;
use history::History;
use introspection::Clerk;
use login::Turnstile;
pub use login::{Challenge, Login};
use memory::Governor;
pub use model::Right;
use model::{Batches, Type};
use open_transactions::OpenTransactions;
pub use password::new_verifier;
pub use quota::{Grant, Quota, QuotaLimits, first_of_largest_user};
pub use room::Room;
pub use session::{Session, TransactionStatus};
use shards::Shards;
pub use tally::{BUCKET_SECONDS, Counts, Tally};
use transport::Transport;
pub use vitals::Vitals;

/// A cluster is one database. This is its name at the doors whose clients give none.
pub const DATABASE: &str = "shardline";

/// The user of a client that names none, in a cluster that has no passwords.
pub const ANYBODY: &str = "shardline";

/// One for the node. Every client connection has a `Session` of it.
pub struct Coordinator {
    transport: Transport,
    catalog: Catalog,
    shards: Shards,
    executor: Executor,
    governor: Arc<Governor>,
    /// For what transactions keep until they commit.
    uncommitted: memory::Account,
    uncommitted_statistics: memory::Account,
    /// The threads that run queries.
    lanes: usize,
    history: Arc<History>,
    transactions: Arc<OpenTransactions>,
    replication: replication::LatestReport,
    room: Room,
    client_quotas: ClientQuotas,
    clerk: Clerk,
    turnstile: Turnstile,
}

impl Coordinator {
    pub fn new(
        transport: Transport,
        catalog: Catalog,
        shards: Shards,
        executor: Executor,
        governor: Arc<Governor>,
        lanes: usize,
    ) -> Arc<Self> {
        let turnstile = Turnstile::new(transport.has_secret());
        let history = History::new(catalog.me());
        let transactions = Arc::<OpenTransactions>::default();
        inquiry::serve(&transport, history.clone(), transactions.clone(), catalog.clone(), governor.clone());
        Arc::new(Self {
            uncommitted: governor.account(),
            uncommitted_statistics: governor.account(),
            transport,
            catalog,
            shards,
            executor,
            room: Room::new(&governor),
            client_quotas: ClientQuotas::new(&governor),
            clerk: Clerk::new(governor.clone()),
            governor,
            lanes,
            history,
            transactions,
            replication: Default::default(),
            turnstile,
        })
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn tally(&self) -> &Tally {
        &self.history.tally
    }

    pub fn vitals(&self) -> Vitals {
        Vitals::of(&self.governor)
    }

    /// The statements that this node coordinates just now.
    pub fn statements(&self) -> usize {
        self.history.running()
    }

    /// For how long the oldest of this node's transactions has had its snapshot.
    pub fn oldest_transaction(&self) -> std::time::Duration {
        self.transactions.oldest_age()
    }

    /// Whether any statement, of any node, has work here.
    pub fn is_busy(&self) -> bool {
        self.statements() > 0 || self.executor.attempts() > 0
    }

    /// All front doors share it.
    pub fn room(&self) -> &Room {
        &self.room
    }

    /// Takes the client's word for who it is. The session can do nothing on a cluster that needs passwords.
    pub fn session(self: &Arc<Self>, user: &str, database: &str) -> Session {
        self.session_of(Login::on_trust(user), database)
    }

    pub fn session_of(self: &Arc<Self>, login: Login, database: &str) -> Session {
        Session::new(self.clone(), login, database)
    }
}

/// What a statement gives its client.
pub enum Outcome {
    /// The whole answer has been computed. `batches` reads it from the spool.
    Rows { columns: Vec<(String, Type)>, batches: Batches },
    /// `tag` is PostgreSQL's name for the command, such as `INSERT` or `CREATE TABLE`.
    Done { tag: &'static str, rows: Option<u64> },
    /// The client is to send rows now. `Session::finish_copy` ends the statement.
    CopyIn(CopyIn),
}

impl Outcome {
    fn done(tag: &'static str) -> Self {
        Self::Done { tag, rows: None }
    }
}

/// What a statement takes and gives.
#[derive(Clone, Debug, PartialEq)]
pub struct Description {
    pub parameters: Vec<Type>,
    pub columns: Option<Vec<(String, Type)>>,
}
