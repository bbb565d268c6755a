//! Data and queries to try a cluster with, and the driver that loads them, asks them and checks the answers.
//!
//! It is a PostgreSQL client like any other, and never knows how the cluster works.

pub mod bench;
mod client;
mod larkspur;
mod load;
mod oracle;
mod tpch;

pub use client::{Rows, connect, rows};
pub use larkspur::Larkspur;
pub use load::{Part, check_loaded, create_tables, load};
pub use oracle::{Answer, Oracle};
pub use tpch::Tpch;

/// A schema, its data and its queries. The same arguments always give the same data.
pub trait Workload: Send + Sync {
    /// CREATE TABLE statements, each with its DISTRIBUTED clause.
    fn schema(&self) -> &'static str;

    /// Each table, and how many chunks its rows come in. A chunk is at most a few megabytes.
    fn tables(&self) -> Vec<(&'static str, u64)>;

    /// The rows of one chunk, as CSV.
    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8>;

    /// The rows that arrive in minute `number` after the data was made, for each table that grows, as CSV.
    fn addition(&self, _number: u64) -> Vec<(&'static str, Vec<u8>)> {
        Vec::new()
    }

    /// A query for the number of additions that a database has.
    fn count_additions(&self) -> String {
        "SELECT 0".into()
    }

    /// Variant 0 is the queries as published. Others have other literals.
    fn queries(&self, variant: u64) -> Vec<Query>;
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
