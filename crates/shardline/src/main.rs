//! The command line: one node, or a whole cluster of them on this machine.
//!
//! It never knows how anything works.

mod allocator;
mod bench;
mod cluster;
mod demo;
mod fuzz;
mod machine;
mod node;
mod security;
mod size;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A distributed SQL engine that joins sharded tables while moving as few bytes as it can.
#[derive(Parser)]
#[command(name = "shardline", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster, load a retailer's warehouse, and run and explain some joins
    Demo(demo::Arguments),
    /// Run one node in the foreground
    Node(node::Arguments),
    /// Start, grow and stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Load a workload, ask its queries, check the answers against DuckDB, and report waits, bytes and memory
    Bench(bench::Arguments),
    /// Ask random queries of random tables, under every strategy, and check the answers against PostgreSQL
    Fuzz(fuzz::Arguments),
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    machine::raise_open_files_limit();
    let outcome = match command {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Bench(arguments) => bench::run(arguments),
        Command::Fuzz(arguments) => fuzz::run(arguments),
        Command::Node(arguments) => node::run(arguments),
        Command::Cluster(command) => cluster::run(command),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
