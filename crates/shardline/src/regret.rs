//! The command line of `shardline bench regret`.

use std::num::{NonZeroU32, NonZeroUsize};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, value_parser};
use regret::{Options, Runner};
use tempfile::TempDir;
use workloads::bench::Processes;

use crate::{
    cluster::{self, Layout, Up},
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
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { seed, queries, only, rows, limit, nodes, memory, threads } = arguments;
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
    let mut up = Up { dir: scratch.path().into(), port: Some(0), ..Up::default() };
    (up.nodes, up.memory, up.threads) = (Some(nodes), Some(memory), Some(threads));
    // A plan that runs away must not fill the disk.
    up.upkeep.spill = Some(Size(memory.0 / 2));
    let measure = async |layout: &Layout| {
        let nodes = Processes::watch(layout.nodes.iter().map(|node| node.pid));
        regret::measure(&Runner::connect(&layout.dsns()[0], nodes).await?, &options).await
    };
    cluster::while_up(up, measure).await?.context("interrupted")
}
