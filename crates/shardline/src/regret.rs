//! The command line of `shardline bench regret`.

use std::{
    env,
    num::{NonZeroU32, NonZeroUsize},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, value_parser};
use regret::{Options, Runner};
use tempfile::TempDir;

use crate::{
    bench::local::{Build, Local},
    cluster,
    node::budget,
    size::Size,
};

#[derive(Subcommand)]
pub enum Command {
    /// Run random joins as the planner likes and under forced rivals, and report how much better those were
    Regret(Arguments),
}

#[derive(Args)]
pub struct Arguments {
    /// Decides the schemas and the queries
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "100")]
    queries: NonZeroU32,
    /// Run only the query with this number, and print its tables, its plans and every rival
    #[arg(long, value_name = "NUMBER", conflicts_with = "queries")]
    only: Option<u32>,
    /// The size of the largest table
    #[arg(long, default_value_t = 10_000_000, value_parser = value_parser!(u64).range(100_000..=1_000_000_000))]
    rows: u64,
    /// Cancel any plan after this many core-seconds
    #[arg(long, value_name = "SECONDS", default_value = "30")]
    limit: NonZeroU32,
    #[arg(long, default_value = "8")]
    nodes: NonZeroUsize,
    /// Each node's budget
    #[arg(long, value_name = "SIZE", value_parser = budget, default_value = "1GiB")]
    memory: Size,
    /// Each node's threads
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// Start the cluster with this build of shardline [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { seed, queries, only, rows, limit, nodes, memory, threads, binary } = arguments;
    let options = Options {
        seed,
        rows,
        queries: only.map(u64::from).map_or(0..queries.get().into(), |only| only..only + 1),
        limit_seconds: limit.get().into(),
        is_verbose: only.is_some(),
        command: format!(
            "shardline bench regret --seed {seed} --rows {rows} --limit {limit} --nodes {nodes} --memory {memory} --threads {threads}"
        ),
    };
    let scratch = TempDir::with_prefix("shardline-regret-")?;
    let build = Build { binary: binary.map_or_else(env::current_exe, Ok)?, dir: scratch.path().into() };
    let flags = [
        format!("--nodes={nodes}"),
        format!("--memory={memory}"),
        format!("--threads={threads}"),
        // A plan that runs away must not fill the disk.
        format!("--spill={}", Size(memory.0 / 2)),
    ];
    let measure = async |local: &Local| {
        regret::measure(&Runner::connect(&local.dsns()[0], local.processes.clone()).await?, &options).await
    };
    cluster::between(build.up(flags.into_iter()), measure, build.down()).await?.context("interrupted")
}
