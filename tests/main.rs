//! Tests on real node processes, through a PostgreSQL client. They are one binary because each binary costs a link.

mod admission;
mod bytes;
mod compaction;
mod copy;
mod deadlocks;
mod durability;
mod faults;
mod gauge;
mod harness;
mod launcher;
mod memory;
mod moves;
mod oracles;
mod planning;
mod protocol;
mod raw_client;
mod repair;
mod routing;
mod scarcity;
mod shop;
mod spilling_cost;
mod sql_files;
mod stopping;
mod transactions;
mod types;
mod users;
