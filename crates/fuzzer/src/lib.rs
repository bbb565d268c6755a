//! A differential fuzzer: it asks Shardline and PostgreSQL the same random questions, and expects the same answers.
//!
//! It is an ordinary client, and never knows how Shardline works.
//!
//! A seed decides a `world` of tables and the queries that `generate` writes for it. Every query has exactly one right
//! answer, so `answer` compares without any tolerance. `run` asks each query under several plans, and `shrink` turns
//! a failure into a small sqllogictest file. Beside those queries, `probe` tries single functions on awkward values.
//!
//! `hostile` is a second fuzzer, which checks what statements cost a node and not what they answer.

mod answer;
mod dice;
pub mod equalities;
mod generate;
mod grammar;
pub mod hostile;
mod postgres;
mod probe;
pub mod rewrites;
mod run;
mod shrink;
mod tally;
mod values;
mod world;

pub use postgres::PrivatePostgres;
pub use run::{Campaign, QUERIES_PER_SEED};
pub use tally::Tally;
