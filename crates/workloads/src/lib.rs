//! Data and queries to try a cluster with, and the driver that loads them, asks them and checks the answers.
//!
//! It is a PostgreSQL client like any other, and never knows how the cluster works.

pub mod bench;
mod client;
mod dice;
mod helpdesk;
mod larkspur;
mod live;
mod load;
mod night;
mod oracle;
mod tpcds;
mod tpch;
mod write;

pub use client::{Rows, connect, rows};
pub use helpdesk::Helpdesk;
pub use larkspur::{Harder, Larkspur};
pub use live::{Live, Transaction};
pub use load::{Part, check_loaded, claim, create_tables, load};
pub use night::Night;
pub use oracle::{Answer, Oracle};
pub use tpcds::Tpcds;
pub use tpch::Tpch;
pub use write::Write;

/// A schema, its data and its queries. The same arguments always give the same data.
pub trait Workload: Send + Sync {
    /// CREATE TABLE statements, each with its DISTRIBUTED clause.
    fn schema(&self) -> &str;

    /// Each table, and how many chunks its rows come in. A chunk is at most a few megabytes.
    fn tables(&self) -> Vec<(&'static str, u64)>;

    /// The rows of one chunk, as CSV.
    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8>;

    /// The load of minute `number` after the data was made.
    fn addition(&self, _number: u64) -> Vec<Write> {
        Vec::new()
    }

    /// A query for the number of additions that a database has.
    fn count_additions(&self) -> String {
        "SELECT 0".into()
    }

    /// Variant 0 is the queries as published. Others have other literals.
    fn queries(&self, variant: u64) -> Vec<Query>;

    /// Those that write tables of their own, in the order in which they run.
    fn statements(&self) -> Vec<Statement> {
        Vec::new()
    }

    /// Where its mix comes from, if not from a few variants of `queries`.
    fn draw(&self, _seed: u64) -> Option<Draw> {
        None
    }
}

/// Makes the next query of a mix, given whether that is due in the first half.
pub type Draw = Box<dyn FnMut(bool) -> Query>;

pub struct Statement {
    pub name: &'static str,
    /// The one that it makes or changes.
    pub table: &'static str,
    pub sql: &'static str,
}

#[derive(Clone, Debug)]
pub struct Query {
    pub name: String,
    pub sql: String,
    /// Short, medium or heavy.
    pub class: &'static str,
    /// How often it comes up in mixed traffic.
    pub weight: u32,
}
