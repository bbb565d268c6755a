//! Tests on real node processes, through a PostgreSQL client. They are one binary because each binary costs a link.

mod compaction;
mod copy;
mod durability;
mod faults;
mod harness;
mod launcher;
mod moves;
mod oracles;
mod protocol;
mod raw_client;
mod repair;
mod routing;
mod shop;
mod sql_files;
mod transactions;
mod types;
