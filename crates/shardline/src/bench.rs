//! The benchmark's command line.

use std::{
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use tempfile::TempDir;
use workloads::{
    Larkspur, Part, Tpch, Workload,
    bench::{self, PeakMemory, Target, Traffic},
};

use crate::{
    cluster::{self, Layout, Up},
    node::budget,
    size::Size,
};

#[derive(Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value = "larkspur")]
    workload: Name,
    /// Larkspur's gigabytes, or TPC-H's scale factor
    #[arg(long, visible_alias = "gb", default_value_t = 0.1)]
    scale: f64,
    /// Decides Larkspur's data and literals, and the arrivals of the mix
    #[arg(long, default_value_t = 1)]
    seed: u64,

    #[arg(long, default_value = "4", help_heading = "The cluster")]
    nodes: NonZeroUsize,
    #[arg(long, value_name = "SIZE", value_parser = budget, help_heading = "The cluster")]
    memory: Option<Size>,
    #[arg(long, help_heading = "The cluster")]
    threads: Option<NonZeroUsize>,
    /// Keep the cluster's data here, and load only if the tables are not there yet
    #[arg(long, help_heading = "The cluster")]
    dir: Option<PathBuf>,
    /// Start no cluster, and use these nodes of a running one
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["nodes", "memory", "threads", "dir"], help_heading = "The cluster")]
    dsn: Vec<String>,
    /// Only load this part of the data, so that several machines can share a load
    #[arg(long, value_name = "I/N", help_heading = "The cluster")]
    load_part: Option<Part>,

    /// Only the queries whose names contain this
    #[arg(long, default_value = "", hide_default_value = true, help_heading = "The queries")]
    only: String,
    /// A setting for every connection, such as shardline.adaptive=off
    #[arg(long, value_name = "NAME=VALUE", help_heading = "The queries")]
    set: Vec<String>,
    /// How many sets of literals to use. Asked alone, a query runs once with each
    #[arg(long, default_value = "3", help_heading = "The queries")]
    variants: NonZeroUsize,
    /// Ask the weighted mix at this rate, instead of each query alone
    #[arg(long, help_heading = "The queries")]
    per_hour: Option<f64>,
    #[arg(long, default_value_t = 60, requires = "per_hour", help_heading = "The queries")]
    seconds: u64,
    #[arg(long, default_value = "300", requires = "per_hour", help_heading = "The queries")]
    connections: NonZeroUsize,
}

#[derive(Clone, Copy, ValueEnum)]
enum Name {
    Larkspur,
    Tpch,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    if !arguments.dsn.is_empty() {
        return measure(&arguments, arguments.dsn.clone()).await;
    }
    let scratch = TempDir::with_prefix("shardline-bench-")?;
    let up = Up {
        dir: arguments.dir.clone().unwrap_or(scratch.path().into()),
        nodes: Some(arguments.nodes),
        memory: arguments.memory,
        threads: arguments.threads,
        port: Some(0),
    };
    let watched = async |layout: &Layout| {
        let peak = PeakMemory::watch(layout.nodes.iter().map(|node| node.pid).collect());
        let outcome = measure(&arguments, layout.dsns()).await;
        println!("peak memory of a node: {:.1} MiB of {}", peak.bytes() as f64 / f64::from(1 << 20), layout.memory);
        outcome
    };
    cluster::while_up(up, watched).await?.context("interrupted")
}

async fn measure(arguments: &Arguments, dsns: Vec<String>) -> Result<()> {
    let workload: Arc<dyn Workload> = match arguments.workload {
        Name::Larkspur => Arc::new(Larkspur::new(arguments.scale, arguments.seed)),
        Name::Tpch => Arc::new(Tpch { scale: arguments.scale }),
    };
    if workloads::create_tables(&*workload, &dsns[0]).await? || arguments.load_part.is_some() {
        let started = Instant::now();
        let bytes = workloads::load(&workload, arguments.load_part.unwrap_or(Part::WHOLE), &dsns).await?;
        println!("loaded {:.2} GB in {:.1} s", bytes as f64 / 1e9, started.elapsed().as_secs_f64());
    }
    if arguments.load_part.is_some() {
        return Ok(());
    }

    let (variants, only) = (arguments.variants.get() as u64, arguments.only.clone());
    let questions = tokio::task::spawn_blocking(move || bench::questions(&*workload, variants, &only)).await??;
    ensure!(!questions[0].is_empty(), "no query's name contains {}", arguments.only);
    let target = Target { dsns, settings: arguments.set.clone() };
    let all_right = match arguments.per_hour {
        None => bench::alone(&target, &questions).await?,
        Some(per_hour) => {
            let (duration, connections) = (Duration::from_secs(arguments.seconds), arguments.connections.get());
            bench::mix(&target, questions, &Traffic { per_hour, duration, connections, seed: arguments.seed }).await?
        }
    };
    ensure!(all_right, "not every answer was right");
    Ok(())
}
