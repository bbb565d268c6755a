//! The benchmark's command line.

use std::{
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use futures::future::BoxFuture;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tempfile::TempDir;
use workloads::{
    Larkspur, Part, Tpch, Workload,
    bench::{self, Bench, Event, Launcher, Phase, Processes, Traffic},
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
    /// Keep DuckDB's copy of the data in this file, for other runs with the same scale and seed [default: in --dir]
    #[arg(long, value_name = "FILE", help_heading = "The cluster")]
    oracle: Option<PathBuf>,

    /// Only the queries whose names contain this
    #[arg(long, default_value = "", hide_default_value = true, help_heading = "The queries")]
    only: String,
    /// A setting for every connection, such as shardline.adaptive=off
    #[arg(long, value_name = "NAME=VALUE", help_heading = "The queries")]
    set: Vec<String>,
    /// How many sets of literals to use. Asked alone, a query runs once with each
    #[arg(long, default_value = "3", help_heading = "The queries")]
    variants: NonZeroUsize,
    // Measures idle nodes, and gains nothing else. Off because it lengthens the run. Turn it on after a change to
    // background work (journal 700).
    /// First ask nothing for this many seconds, and report what idle nodes cost
    #[arg(long, value_name = "SECONDS", conflicts_with = "dsn", help_heading = "The queries")]
    idle: Option<u64>,

    /// Ask the weighted mix at this rate, instead of each query alone. Several rates make phases
    #[arg(long, value_name = "RATE,...", value_delimiter = ',', help_heading = "The mix")]
    per_hour: Vec<f64>,
    /// How long each phase lasts
    #[arg(long, value_delimiter = ',', default_value = "60", requires = "per_hour", help_heading = "The mix")]
    seconds: Vec<u64>,
    #[arg(long, default_value = "300", requires = "per_hour", help_heading = "The mix")]
    connections: NonZeroUsize,
    /// What happens at which second: loads, rebalance, kill or pause [default: loads from the start, and a rebalance
    /// after a tenth of the run]
    #[arg(long, value_name = "SECOND:EVENT,...", value_delimiter = ',', value_parser = timed_event, requires = "per_hour", help_heading = "The mix")]
    at: Vec<(Duration, Event)>,
    // Makes two builds easier to compare; by how much was not measured. Off because a warehouse also loads and
    // rebalances. Turn it on to measure what a change costs queries (journal 341, 700).
    /// Let nothing happen but queries
    #[arg(long, conflicts_with = "at", requires = "per_hour", help_heading = "The mix")]
    calm: bool,
    /// Where to draw the waits
    #[arg(long, value_name = "FILE", default_value = "waits.svg", help_heading = "The mix")]
    picture: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum Name {
    Larkspur,
    Tpch,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let traffic = traffic(&arguments)?;
    if !arguments.dsn.is_empty() {
        return measure(&arguments, traffic, arguments.dsn.clone(), None).await;
    }
    let scratch = TempDir::with_prefix("shardline-bench-")?;
    let dir = arguments.dir.clone().unwrap_or(scratch.path().into());
    let (memory, threads, started) = (arguments.memory, arguments.threads, Instant::now());
    let up = Up { dir: dir.clone(), nodes: Some(arguments.nodes), memory, threads, port: Some(0), ..Up::default() };
    let watched = async |layout: &Layout| {
        println!("started {} nodes in {:.1} s", layout.nodes.len(), started.elapsed().as_secs_f64());
        let pids: Vec<_> = layout.nodes.iter().map(|node| node.pid).collect();
        let local = Local { dir, processes: Processes::watch(pids.clone()), pids };
        let outcome = measure(&arguments, traffic, layout.dsns(), Some(&local)).await;
        let peak = local.processes.peak_bytes();
        println!("peak memory of a node: {:.1} MiB of {}", peak as f64 / f64::from(1 << 20), layout.memory);
        outcome?;
        ensure!(peak <= layout.memory.0 as u64, "a node passed its budget");
        Ok(())
    };
    cluster::while_up(up, watched).await?.context("interrupted")
}

async fn measure(
    arguments: &Arguments,
    traffic: Option<Traffic>,
    dsns: Vec<String>,
    local: Option<&Local>,
) -> Result<()> {
    let workload: Arc<dyn Workload> = match arguments.workload {
        Name::Larkspur => Arc::new(Larkspur::new(arguments.scale, arguments.seed)),
        Name::Tpch => Arc::new(Tpch { scale: arguments.scale }),
    };
    if workloads::create_tables(&*workload, &dsns[0]).await? || arguments.load_part.is_some() {
        let started = Instant::now();
        let bytes = workloads::load(&workload, arguments.load_part.unwrap_or(Part::WHOLE), &dsns).await?;
        println!("loaded {:.2} GB in {:.1} s", bytes as f64 / 1e9, started.elapsed().as_secs_f64());
    } else {
        workloads::check_loaded(&*workload, &dsns[0]).await?;
    }
    if arguments.load_part.is_some() {
        return Ok(());
    }

    let bench = Bench {
        workload,
        dsns,
        settings: arguments.set.clone(),
        processes: local.map_or_else(|| Processes::watch([]), |local| local.processes.clone()),
        variants: arguments.variants.get() as u64,
        only: arguments.only.clone(),
        oracle_file: arguments.oracle.clone().or(arguments.dir.as_ref().map(|dir| dir.join("oracle.duckdb"))),
    };
    if let Some(seconds) = arguments.idle {
        bench::idle(&bench, Duration::from_secs(seconds)).await;
    }
    let all_right = match traffic {
        None => bench::alone(&bench).await?,
        Some(traffic) => bench::mix(&bench, &traffic, local.map(|local| local as &dyn Launcher)).await?,
    };
    ensure!(all_right, "not every answer was right");
    Ok(())
}

fn traffic(arguments: &Arguments) -> Result<Option<Traffic>> {
    let Arguments { per_hour, seconds, connections, seed, picture, .. } = arguments;
    if per_hour.is_empty() {
        return Ok(None);
    }
    ensure!(per_hour.iter().all(|&rate| rate > 0.0), "a rate must be above zero");
    ensure!([1, per_hour.len()].contains(&seconds.len()), "give --seconds one value, or one for each rate");
    let phase = |(&per_hour, &seconds)| Phase { per_hour, duration: Duration::from_secs(seconds) };
    let phases: Vec<_> = per_hour.iter().zip(seconds.iter().cycle()).map(phase).collect();
    let duration: Duration = phases.iter().map(|phase| phase.duration).sum();

    let (mut events, is_local) = (arguments.at.clone(), arguments.dsn.is_empty());
    if events.is_empty() && !arguments.calm {
        events.push((Duration::ZERO, Event::Loads));
        events.extend(is_local.then_some((duration / 10, Event::Rebalance)));
    }
    ensure!(is_local || events.iter().all(|&(_, event)| event == Event::Loads), "with --dsn the only event is loads");
    ensure!(events.iter().filter(|&&(_, event)| event == Event::Loads).count() <= 1, "loads can start only once");
    Ok(Some(Traffic { phases, events, connections: connections.get(), seed: *seed, picture: picture.clone() }))
}

fn timed_event(text: &str) -> Result<(Duration, Event)> {
    let (second, event) = text.split_once(':').context("expected something like 60:kill")?;
    Ok((Duration::from_secs(second.parse()?), event.parse()?))
}

/// The cluster that this command has started.
struct Local {
    dir: PathBuf,
    pids: Vec<u32>,
    processes: Processes,
}

impl Local {
    fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.pids[node] as i32), signal)?)
    }
}

impl Launcher for Local {
    fn add(&self, nodes: usize) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let layout = cluster::add(&self.dir, nodes).await?;
            self.processes.add(layout.nodes.iter().rev().take(nodes).map(|node| node.pid));
            Ok(())
        })
    }

    fn kill(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::SIGKILL)
    }

    fn set_paused(&self, node: usize, paused: bool) -> Result<()> {
        self.signal(node, if paused { Signal::SIGSTOP } else { Signal::SIGCONT })
    }
}
