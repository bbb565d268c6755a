//! The benchmark's command line.

pub mod local;

use std::{
    env,
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use local::{Build, Local};
use tempfile::TempDir;
use workloads::{
    Harder, Helpdesk, Larkspur, Night, Part, Tpcds, Tpch, Workload,
    bench::{self, Bench, Event, Launcher, LiveTraffic, Phase, Processes, Traffic, Trouble},
};

use crate::{cluster, node::budget, size::Size};

#[derive(Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value = "larkspur")]
    workload: Name,
    /// The gigabytes of Larkspur or Night, or the scale factor of TPC-H and TPC-DS
    #[arg(long, visible_alias = "gb", default_value_t = 0.1)]
    scale: f64,
    /// Decides the data and literals of Larkspur and Night, and the arrivals of the mix
    #[arg(long, default_value_t = 1)]
    seed: u64,

    #[arg(long, default_value = "4", help_heading = "The cluster")]
    nodes: NonZeroUsize,
    #[arg(long, value_name = "SIZE", value_parser = budget, help_heading = "The cluster")]
    memory: Option<Size>,
    #[arg(long, help_heading = "The cluster")]
    threads: Option<NonZeroUsize>,
    /// Spread the nodes over this many failure domains
    #[arg(long, help_heading = "The cluster")]
    domains: Option<NonZeroUsize>,
    /// Start the cluster with this build of shardline [default: this one]
    #[arg(long, value_name = "FILE", help_heading = "The cluster")]
    binary: Option<PathBuf>,
    /// Keep the cluster's data here, and load only if the tables are not there yet
    #[arg(long, help_heading = "The cluster")]
    dir: Option<PathBuf>,
    /// Start no cluster, and use these nodes of a running one
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["nodes", "memory", "threads", "domains", "binary", "dir"], help_heading = "The cluster")]
    dsn: Vec<String>,
    /// Only load this part of the data, so that several machines can share a load
    #[arg(long, value_name = "I/N", help_heading = "The cluster")]
    load_part: Option<Part>,
    /// Keep DuckDB's copy of the data in this file, for other runs with the same scale and seed [default: in --dir]
    #[arg(long, value_name = "FILE", help_heading = "The cluster")]
    oracle: Option<PathBuf>,
    /// Statements to run on the new, empty tables, such as ALTER TABLE for another layout
    #[arg(long, value_name = "SQL", help_heading = "The cluster")]
    before_load: Option<String>,

    /// Only the queries whose names contain this
    #[arg(long, default_value = "", hide_default_value = true, help_heading = "The queries")]
    only: String,
    /// A setting for every connection, such as shardline.adaptive=off
    #[arg(long, value_name = "NAME=VALUE", help_heading = "The queries")]
    set: Vec<String>,
    /// Run once with each of these values of shardline.reuse, such as off,on [default: on, but off for queries alone]
    #[arg(long, value_delimiter = ',', value_parser = ["off", "on"], help_heading = "The queries")]
    reuse: Vec<String>,
    /// How many sets of literals to use. Asked alone, a query runs once with each
    #[arg(long, default_value = "3", help_heading = "The queries")]
    variants: NonZeroUsize,
    // Measures idle nodes, and gains nothing else. Off because it lengthens the run. Turn it on after a change to
    // background work (journal 700).
    /// First ask nothing for this many seconds, and report what idle nodes cost
    #[arg(long, value_name = "SECONDS", conflicts_with = "dsn", help_heading = "The queries")]
    idle: Option<u64>,

    /// Measure the waits beside trouble: hog (another user's twelve heavy queries), burst (67 at once), straggler (a
    /// node that runs a tenth of the time) or night (two clients that run the workload's writing statements)
    #[arg(long, value_name = "TROUBLE,...", value_delimiter = ',', conflicts_with_all = ["dsn", "per_hour", "at", "connections"], help_heading = "The queries")]
    beside: Vec<Trouble>,

    /// Ask the weighted mix at this rate, instead of each query alone. Several rates make phases [live: 2000]
    #[arg(long, value_name = "RATE,...", value_delimiter = ',', value_parser = rate, help_heading = "The mix")]
    per_hour: Vec<f64>,
    /// How long each phase lasts [default: 60]
    #[arg(long, value_delimiter = ',', help_heading = "The mix")]
    seconds: Vec<u64>,
    /// Run each rate by itself, with loads, until one misses the aims of 2, 8 and 16 s
    #[arg(long, conflicts_with = "at", requires = "per_hour", help_heading = "The mix")]
    climb: bool,
    /// [default: 300; live: 500, for the dashboards]
    #[arg(long, help_heading = "The mix")]
    connections: Option<NonZeroUsize>,
    /// What happens at which second: loads, rebalance, kill or pause [default: loads from the start, and a rebalance
    /// after a tenth of the run; harder: only loads; live: nothing]
    #[arg(long, value_name = "SECOND:EVENT,...", value_delimiter = ',', value_parser = timed_event, help_heading = "The mix")]
    at: Vec<(Duration, Event)>,
    // Makes two builds easier to compare; by how much was not measured. Off because a warehouse also loads and
    // rebalances. Turn it on to measure what a change costs queries (journal 341, 700).
    /// Let nothing happen but queries
    #[arg(long, conflicts_with = "at", requires = "per_hour", help_heading = "The mix")]
    calm: bool,
    /// Where to draw the waits
    #[arg(long, value_name = "FILE", default_value = "waits.svg", help_heading = "The mix")]
    picture: PathBuf,

    /// Dashboards' joins a second [default: 1000]
    #[arg(long, value_name = "RATE", value_parser = rate, help_heading = "The live workload")]
    joins: Option<f64>,
    /// Transactions a second [default: 200]
    #[arg(long, value_name = "RATE", value_parser = rate, help_heading = "The live workload")]
    commits: Option<f64>,
    /// Connections for the transactions [default: 100]
    #[arg(long, help_heading = "The live workload")]
    writers: Option<NonZeroUsize>,
    /// How many joins a second are checked, each with two more queries in its snapshot [default: 2]
    #[arg(long, value_name = "RATE", value_parser = rate, help_heading = "The live workload")]
    checks: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Name {
    /// A retailer's warehouse, and 22 joins of its analysts
    Larkspur,
    /// Larkspur with fresh literals, shapes that change or never recur, and loads that update and delete
    Harder,
    /// Larkspur with dashboards' joins and small transactions beside the analysts
    Live,
    /// A help desk with dashboards and small transactions, where one tenant has 15% of the rows. It takes the options of live
    Tenants,
    /// A parcel carrier's warehouse with text keys and wide rows, the queries of tools, and a night of rebuilds and merges
    Night,
    Tpch,
    Tpcds,
}

/// What is asked of the loaded cluster.
enum Plan {
    Alone,
    Beside(Duration),
    Mix(Traffic),
    Climb(Traffic),
    Live(LiveTraffic),
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let plan = plan(&arguments)?;
    if !arguments.dsn.is_empty() {
        return measure(&arguments, plan, arguments.dsn.clone(), None).await;
    }
    let scratch = TempDir::with_prefix("shardline-bench-")?;
    let build = Build {
        binary: arguments.binary.clone().map_or_else(env::current_exe, Ok)?,
        dir: arguments.dir.clone().unwrap_or(scratch.path().into()),
    };
    let options = [
        Some(format!("--nodes={}", arguments.nodes)),
        arguments.memory.map(|memory| format!("--memory={memory}")),
        arguments.threads.map(|threads| format!("--threads={threads}")),
        arguments.domains.map(|domains| format!("--domains={domains}")),
    ];
    let started = Instant::now();
    let watched = async |local: &Local| {
        println!("started {} nodes in {:.1} s", local.dsns().len(), started.elapsed().as_secs_f64());
        let outcome = measure(&arguments, plan, local.dsns(), Some(local)).await;
        let peak = local.processes.peak_bytes();
        println!("peak memory of a node: {:.1} MiB of {}", peak as f64 / f64::from(1 << 20), local.budget);
        outcome?;
        ensure!(peak <= local.budget.0 as u64, "a node passed its budget");
        Ok(())
    };
    cluster::between(build.up(options.into_iter().flatten()), watched, build.down()).await?.context("interrupted")
}

async fn measure(arguments: &Arguments, plan: Plan, dsns: Vec<String>, local: Option<&Local>) -> Result<()> {
    let larkspur = || Larkspur::new(arguments.scale, arguments.seed);
    let helpdesk = || Helpdesk::new(arguments.scale, arguments.seed);
    let (name, workload): (_, Arc<dyn Workload>) = match arguments.workload {
        Name::Larkspur => (Some("larkspur"), Arc::new(larkspur())),
        Name::Harder => (Some("harder"), Arc::new(Harder(larkspur()))),
        Name::Live => (Some("live"), Arc::new(larkspur())),
        Name::Tenants => (Some("tenants"), Arc::new(helpdesk())),
        Name::Night => (None, Arc::new(Night::new(arguments.scale, arguments.seed))),
        Name::Tpch => (None, Arc::new(Tpch { scale: arguments.scale })),
        Name::Tpcds => (None, Arc::new(Tpcds::new(arguments.scale)?)),
    };
    let is_new = workloads::create_tables(&*workload, &dsns[0]).await?;
    if is_new && let Some(sql) = &arguments.before_load {
        workloads::connect(&dsns[0]).await?.batch_execute(sql).await.context("--before-load failed")?;
    }
    if is_new || arguments.load_part.is_some() {
        let started = Instant::now();
        let bytes = workloads::load(&workload, arguments.load_part.unwrap_or(Part::WHOLE), &dsns).await?;
        println!("loaded {:.2} GB in {:.1} s", bytes as f64 / 1e9, started.elapsed().as_secs_f64());
    } else {
        workloads::check_loaded(&*workload, &dsns[0]).await?;
    }
    if arguments.load_part.is_some() {
        return Ok(());
    }
    if let Some(name) = name {
        workloads::claim(&dsns[0], name, plan.writes()).await?;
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
    let launcher = local.map(|local| local as &dyn Launcher);
    for reuse in arguments.reuse.iter().map(Some).chain(arguments.reuse.is_empty().then_some(None)) {
        let mut bench = bench.clone();
        bench
            .settings
            .extend(reuse.map(|value| format!("shardline.reuse={value}")).inspect(|it| println!("with {it}")));
        let all_right = match &plan {
            Plan::Alone if bench.names_a_statement() => bench::statements(&bench).await?,
            Plan::Alone => bench::alone(&bench).await? & bench::statements(&bench).await?,
            Plan::Beside(phase) => {
                bench::crowds(&bench, &arguments.beside, *phase, launcher.context("no local cluster")?).await?
            }
            Plan::Mix(traffic) => bench::mix(&bench, traffic, launcher).await?,
            Plan::Climb(traffic) => bench::climb(&bench, traffic).await?,
            Plan::Live(traffic) if arguments.workload == Name::Tenants => {
                bench::live(&bench, Arc::new(helpdesk()), traffic, launcher).await?
            }
            Plan::Live(traffic) => bench::live(&bench, Arc::new(larkspur()), traffic, launcher).await?,
        };
        ensure!(all_right, "not every answer was right");
    }
    Ok(())
}

impl Plan {
    fn writes(&self) -> bool {
        match self {
            Self::Alone | Self::Beside(_) => false,
            Self::Mix(traffic) | Self::Climb(traffic) => traffic.events.iter().any(|&(_, event)| event == Event::Loads),
            Self::Live(traffic) => traffic.commits > 0.0,
        }
    }
}

fn plan(arguments: &Arguments) -> Result<Plan> {
    let &Arguments { workload, ref per_hour, connections, seed, joins, commits, writers, checks, .. } = arguments;
    let seconds = if arguments.seconds.is_empty() { &[60][..] } else { &arguments.seconds };
    let (mut events, is_local) = (arguments.at.clone(), arguments.dsn.is_empty());
    let loads = events.iter().filter(|&&(_, event)| event == Event::Loads).count();
    ensure!(is_local || loads == events.len(), "with --dsn the only event is loads");
    ensure!(loads <= 1, "loads can start only once");
    let is_live = matches!(workload, Name::Live | Name::Tenants);
    let draws_its_own = is_live || (workload == Name::Harder && !per_hour.is_empty());
    ensure!(!draws_its_own || arguments.only.is_empty(), "this mix has all of its shapes, and takes no --only");

    if !arguments.beside.is_empty() {
        return Ok(Plan::Beside(Duration::from_secs(seconds[0])));
    }
    if is_live {
        ensure!(
            workload == Name::Live || per_hour.is_empty(),
            "this workload has no analysts, and takes no --per-hour"
        );
        ensure!(per_hour.len() <= 1 && seconds.len() == 1 && !arguments.climb, "the live workload has one phase");
        ensure!(seconds[0] > 0, "--seconds must be above zero");
        ensure!(loads == 0, "the live workload has transactions instead of loads");
        return Ok(Plan::Live(LiveTraffic {
            joins: joins.unwrap_or(1000.0),
            commits: commits.unwrap_or(200.0),
            analysts: if workload == Name::Live { per_hour.first().unwrap_or(&2000.0) / 3600.0 } else { 0.0 },
            checks: checks.unwrap_or(2.0),
            connections: connections.map_or(500, usize::from),
            writers: writers.map_or(100, usize::from),
            duration: Duration::from_secs(seconds[0]),
            events,
            seed,
        }));
    }
    let has_live_options = joins.or(commits).or(checks).is_some() || writers.is_some();
    ensure!(!has_live_options, "--joins, --commits, --writers and --checks need --workload live or tenants");
    if per_hour.is_empty() {
        let has_mix_options = !arguments.seconds.is_empty() || connections.is_some() || !events.is_empty();
        ensure!(!has_mix_options, "--seconds, --connections and --at need --per-hour");
        return Ok(Plan::Alone);
    }

    ensure!(per_hour.iter().all(|&rate| rate > 0.0), "a rate must be above zero");
    ensure!(!arguments.climb || per_hour.is_sorted(), "--climb needs rising rates");
    ensure!([1, per_hour.len()].contains(&seconds.len()), "give --seconds one value, or one for each rate");
    let phase = |(&per_hour, &seconds)| Phase { per_hour, duration: Duration::from_secs(seconds) };
    let phases: Vec<_> = per_hour.iter().zip(seconds.iter().cycle()).map(phase).collect();
    if events.is_empty() && !arguments.calm {
        let duration: Duration = phases.iter().map(|phase| phase.duration).sum();
        let rebalances = is_local && workload != Name::Harder && !arguments.climb;
        events.push((Duration::ZERO, Event::Loads));
        events.extend(rebalances.then_some((duration / 10, Event::Rebalance)));
    }
    let (connections, picture) = (connections.map_or(300, usize::from), arguments.picture.clone());
    let traffic = Traffic { phases, events, connections, seed, picture };
    Ok(if arguments.climb { Plan::Climb(traffic) } else { Plan::Mix(traffic) })
}

fn rate(text: &str) -> Result<f64> {
    let rate: f64 = text.parse()?;
    ensure!(rate.is_finite() && rate.is_sign_positive(), "a rate is a number from zero up");
    Ok(rate)
}

fn timed_event(text: &str) -> Result<(Duration, Event)> {
    let (second, event) = text.split_once(':').context("expected something like 60:kill")?;
    Ok((Duration::from_secs(second.parse()?), event.parse()?))
}
