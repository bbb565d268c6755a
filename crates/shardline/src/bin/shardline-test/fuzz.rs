//! The fuzzer's command line.

use std::{fs, num::NonZeroUsize, path::PathBuf, time::Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use futures::future::{join_all, try_join_all};
use fuzzer::{Campaign, PrivatePostgres, QUERIES_PER_SEED};
use shardline::{
    Size, budget,
    cluster::{self, Layout, Up},
};

use crate::hostile;

/// Refusing is honest, but a fuzzer that is mostly refused proves little.
const MAX_REFUSED_SHARE: f64 = 0.02;

/// Probes go beyond Shardline's ranges and its list of functions on purpose.
const MAX_UNANSWERED_PROBE_SHARE: f64 = 0.1;

/// Ask random queries of random tables, under every strategy, and check the answers against PostgreSQL
#[derive(Parser)]
#[command(bin_name = "shardline-test fuzz", args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    mode: Option<Mode>,

    #[arg(long, default_value_t = 10_000)]
    queries: u64,
    /// The first seed. Each seed has its own tables and some hundred queries [default: a fresh one]
    #[arg(long)]
    seed: Option<u32>,
    /// How many seeds are worked on at once
    #[arg(long, default_value = "16")]
    jobs: NonZeroUsize,
    /// Stop after this many failures
    #[arg(long, default_value_t = 5)]
    max_failures: u64,
    /// Receives a shrunk .slt file for each failure, and the nodes' logs
    #[arg(long, default_value = "target/fuzz")]
    out: PathBuf,
    /// A PostgreSQL 15 database in the locale C.UTF-8 [default: start a private server]
    #[arg(long, value_name = "DSN")]
    postgres: Option<String>,

    /// The size of each cluster
    #[arg(long, value_delimiter = ',', default_value = "2,3,6", help_heading = "The clusters")]
    nodes: Vec<NonZeroUsize>,
    #[arg(long, value_name = "SIZE", value_parser = budget, default_value = "512MiB", help_heading = "The clusters")]
    memory: Size,
    #[arg(long, default_value = "3", help_heading = "The clusters")]
    threads: NonZeroUsize,
    /// Start no cluster, and use these nodes of a running one
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["nodes", "memory", "threads"], help_heading = "The clusters")]
    dsn: Vec<String>,
    /// A setting for every connection
    #[arg(long, value_name = "NAME=VALUE", help_heading = "The clusters")]
    set: Vec<String>,
}

#[derive(Subcommand)]
enum Mode {
    /// Send functions, statements and messages of extreme sizes, and check that nodes keep their budget and stop when told
    Hostile(hostile::Arguments),
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    if let Some(Mode::Hostile(arguments)) = arguments.mode {
        return hostile::run(arguments).await;
    }
    let private = arguments.postgres.is_none().then(PrivatePostgres::start).transpose()?;
    let campaign = Campaign {
        postgres: private.as_ref().map(PrivatePostgres::dsn).or(arguments.postgres.clone()).unwrap_or_default(),
        clusters: vec![],
        first_seed: arguments.seed.unwrap_or_else(rand::random).into(),
        queries: arguments.queries,
        jobs: arguments.jobs.get().min(arguments.queries.div_ceil(QUERIES_PER_SEED).max(1) as usize),
        settings: arguments.set.clone(),
        max_failures: arguments.max_failures,
        out: arguments.out.clone(),
    };
    match arguments.dsn.is_empty() {
        true => on_clusters(&arguments, campaign).await,
        false => fuzz(Campaign { clusters: vec![arguments.dsn], ..campaign }).await,
    }
}

/// The first cluster's lifetime, which a signal ends, encloses those of the others.
async fn on_clusters(arguments: &Arguments, campaign: Campaign) -> Result<()> {
    let scratch = tempfile::TempDir::with_prefix("shardline-fuzz-")?;
    let up = |at: usize| Up {
        dir: scratch.path().join(at.to_string()),
        nodes: Some(arguments.nodes[at]),
        memory: Some(arguments.memory),
        threads: Some(arguments.threads),
        port: Some(0),
        ..Up::default()
    };
    let others = 1..arguments.nodes.len();
    let work = async |first: &Layout| {
        let rest = try_join_all(others.clone().map(|at| cluster::up(up(at)))).await?;
        let layouts: Vec<_> = [first].into_iter().chain(&rest).collect();
        let outcome = fuzz(Campaign { clusters: layouts.iter().map(|it| it.dsns()).collect(), ..campaign }).await;
        for Layout { nodes, .. } in layouts.iter().filter(|_| outcome.is_err()) {
            fs::create_dir_all(&arguments.out)?;
            for node in nodes {
                fs::copy(&node.log, arguments.out.join(format!("{}-of-{}.log", node.name, nodes.len())))?;
            }
        }
        outcome
    };
    let outcome = cluster::while_up(up(0), work).await;
    // One that was never started has nothing to stop.
    join_all(others.map(async |at| cluster::down(&up(at).dir).await)).await;
    outcome?.context("interrupted")
}

async fn fuzz(campaign: Campaign) -> Result<()> {
    println!("Starting from seed {}.", campaign.first_seed);
    let start = Instant::now();
    let tally = campaign.run().await?;
    println!("{tally}, in {:.0} s", start.elapsed().as_secs_f64());
    ensure!(tally.failures == 0, "not every answer was right: see {}", campaign.out.display());
    ensure!(tally.refused_share() < MAX_REFUSED_SHARE, "too many queries were refused");
    ensure!(tally.unanswered_probe_share() < MAX_UNANSWERED_PROBE_SHARE, "too many probes got an error");
    Ok(())
}
