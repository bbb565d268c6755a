//! The command line: one node, or a whole cluster of them on this machine.
//!
//! It never knows how anything works.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

mod allocator;
mod arenas;
mod bench;
mod cgroup;
pub mod cluster;
mod demo;
mod giving_way;
mod logging;
mod long_turns;
mod machine;
mod node;
mod options;
mod recover;
mod regret;
mod runtimes;
mod security;
mod size;
mod upkeep;

use std::{any::Any, env, ffi::OsString, panic, path::PathBuf, process::ExitCode};

use clap::{Args, Parser, Subcommand};
use model::format::{CATALOG, SEGMENT};
pub use node::budget;
pub use security::FIRST_ADMIN;
pub use size::Size;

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
    Node(Box<node::Arguments>),
    /// Start, grow and stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Load CSV or Parquet files into a table, as one transaction
    Load(loader::Load),
    /// Write a table or a query's rows to Parquet or CSV files
    Export(loader::Export),
    /// Save all schemas, tables and views as they are at one moment
    Backup(loader::Backup),
    /// Bring a backup into a cluster, as one transaction
    Restore(loader::Restore),
    /// Make a cluster's secret, in a new file that only you can read. Copy it to every machine
    Secret { file: PathBuf },
    /// Make a cluster's first admin, or replace a lost password. It takes the cluster's secret, and prints the password
    Admin(security::Admin),
    /// Tell voters that wait for a node that it is gone for good. Commits that only its disk had are lost
    Gone(security::Gone),
    /// Go on from another node's copy of the catalog, once the disks of all voters are lost
    Recover(recover::Arguments),
    /// Load a workload, ask its queries, check the answers against DuckDB, and report waits, bytes and memory
    #[command(args_conflicts_with_subcommands = true)]
    Bench {
        #[command(subcommand)]
        other: Option<regret::Command>,
        #[command(flatten)]
        arguments: Box<bench::Arguments>,
    },
    /// Print the versions of the formats that this build reads and writes, to plan an upgrade
    Formats,
}

/// What a shell reports of a command that SIGPIPE has ended.
const READER_GONE: u8 = 141;

/// Runs a command, and prints its error.
///
/// `println!` panics once nobody reads, as after `| head -1`. That ends a command quietly, and unlike SIGPIPE it lets the
/// command stop the cluster that it has started.
pub fn exit_code(command: fn() -> anyhow::Result<()>) -> ExitCode {
    machine::raise_open_files_limit();
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !is_reader_gone(panic.payload()) {
            usual(panic);
        }
    }));
    match panic::catch_unwind(command) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
        Err(panic) if is_reader_gone(&*panic) => READER_GONE.into(),
        Err(panic) => panic::resume_unwind(panic),
    }
}

fn is_reader_gone(panic: &dyn Any) -> bool {
    panic.downcast_ref::<String>().is_some_and(|text| text.starts_with("failed printing to stdout: Broken pipe"))
}

/// Does what the command line says.
pub fn run() -> anyhow::Result<()> {
    match parse()? {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Bench { other: None, arguments } => bench::run(*arguments),
        Command::Bench { other: Some(regret::Command::Regret(arguments)), .. } => regret::run(arguments),
        Command::Node(arguments) => node::run(*arguments),
        Command::Load(arguments) => arguments.run(),
        Command::Export(arguments) => arguments.run(),
        Command::Backup(arguments) => arguments.run(),
        Command::Restore(arguments) => arguments.run(),
        Command::Secret { file } => security::new_secret(&file),
        Command::Admin(arguments) => arguments.run(),
        Command::Gone(arguments) => arguments.run(),
        Command::Recover(arguments) => recover::run(arguments),
        Command::Cluster(command) => cluster::run(command),
        Command::Formats => {
            let formats = [server::WIRE, CATALOG, SEGMENT, cluster::FORMAT, loader::BACKUP_FORMAT];
            formats.iter().for_each(|format| println!("{} {}", format.name, format.version));
            println!("cluster {}", model::ClusterVersion::NEWEST);
            println!("oldest_wire {}", server::WIRE.oldest);
            Ok(())
        }
    }
}

fn parse() -> anyhow::Result<Command> {
    let given: Vec<OsString> = env::args_os().collect();
    let mut added = Vec::new();
    if given.get(1).is_some_and(|command| command == "node") {
        let node = node::Arguments::augment_args(clap::Command::new("node"));
        added = options::flags(node, &given[1..], |name| env::var(name).ok())?;
    }
    let all = given.into_iter().chain(added.iter().map(|flag| flag.text.clone().into()));
    let arguments = Arguments::try_parse_from(all).unwrap_or_else(|error| {
        let complaint = error.to_string();
        for flag in added.iter().filter(|_| error.use_stderr()) {
            let name = flag.text.split('=').next().unwrap_or_default();
            if complaint.lines().next().is_some_and(|line| line.contains(name)) {
                eprintln!("note: {name} comes from {}", flag.origin);
            }
        }
        error.exit()
    });
    Ok(arguments.command)
}
