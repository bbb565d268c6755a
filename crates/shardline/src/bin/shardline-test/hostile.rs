//! The command line of the fuzzer's hostile mode.

use std::{
    cell::{Cell, RefCell},
    fs,
    num::NonZeroUsize,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::join_all;
use fuzzer::hostile::{Family, KNOWN_ATTACKS, Registry, Siege, Summary, Target, TargetNode};
use shardline::{
    FIRST_ADMIN, Size, budget,
    cluster::{self, Layout, Up},
};

/// A node may spill this many times its budget, so that no attack fills the disk.
const SPILL_BUDGETS: usize = 8;

#[derive(Args)]
pub struct Arguments {
    /// Begin no attack after this long
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    /// Stop after this many attacks
    #[arg(long)]
    attacks: Option<usize>,
    /// The first seed. Each seed is one attack [default: a fresh one]
    #[arg(long)]
    seed: Option<u32>,
    /// Only attacks of one family: functions, statements, messages, flight or http
    #[arg(long, value_parser = family)]
    only: Option<Family>,
    // Shows that old breaches stay mended; the time that it saves was not measured. Off because it finds no new ones.
    // Turn it on after a change, as CI does (journal 606).
    /// Make the attacks that once found a bug, and no random ones
    #[arg(long, conflicts_with_all = ["seed", "only", "attacks"])]
    known: bool,
    /// It is a breach if a node works on for longer than this after its clients have stopped
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 1000)]
    stop_within: u64,
    // Finds templates that attack nothing because they never parse, as three of the first did. Off because it delays
    // the attacks, by a time that was not measured. Turn it on after changing a template or the grammar (journal 340).
    /// First check that the nodes accept each template of a statement at its smallest
    #[arg(long)]
    check_templates: bool,
    // Shows what came before a breach, which is no measured gain. Off because breaches would drown in it. Turn it on to
    // study a seed. Journal 340 describes the fuzzer, but not this option.
    /// Print every attack, and not only the breaches
    #[arg(long)]
    verbose: bool,
    /// Receives the nodes' logs after a breach
    #[arg(long, default_value = "target/fuzz")]
    out: PathBuf,

    /// How many clusters are attacked at once. Each can keep several cores busy
    #[arg(long, default_value = "1", help_heading = "The clusters")]
    jobs: NonZeroUsize,
    #[arg(long, default_value = "3", help_heading = "The clusters")]
    nodes: NonZeroUsize,
    #[arg(long, value_name = "SIZE", value_parser = budget, default_value = "128MiB", help_heading = "The clusters")]
    memory: Size,
    #[arg(long, default_value = "2", help_heading = "The clusters")]
    threads: NonZeroUsize,
}

fn family(name: &str) -> Result<Family> {
    let families = Family::WEIGHTS.into_iter().map(|(_, family)| family);
    families.into_iter().find(|it| format!("{it:?}").eq_ignore_ascii_case(name)).context("there is no such family")
}

pub async fn run(arguments: Arguments) -> Result<()> {
    ensure!(cfg!(target_os = "linux"), "only Linux reports what the nodes use");
    let (first, attacks) = if arguments.known {
        (0, KNOWN_ATTACKS)
    } else {
        let first = arguments.seed.unwrap_or_else(rand::random);
        println!("Starting from seed {first}.");
        (u64::from(first), arguments.attacks.unwrap_or(usize::MAX))
    };
    let start = Instant::now();
    let seeds = (first..)
        .filter(|&seed| arguments.only.is_none_or(|only| Family::of(seed) == only))
        .take(attacks)
        .take_while(|_| start.elapsed().as_secs() < arguments.seconds);
    let (seeds, summary) = (RefCell::new(seeds.peekable()), RefCell::new(Summary::default()));
    let is_interrupted = Cell::new(false);

    // A cluster serves until its first breach, which may have left it of no use.
    let until_breach = async |layout: &Layout| -> Result<()> {
        let stop_within = Duration::from_millis(arguments.stop_within);
        let mut siege = Siege::begin(target(layout), registry(), stop_within).await?;
        if arguments.check_templates {
            let dead = siege.dead_templates().await?;
            ensure!(dead.is_empty(), "the nodes reject these templates:\n{}", dead.join("\n"));
        }
        for seed in std::iter::from_fn(|| seeds.borrow_mut().next()) {
            let outcome =
                if arguments.known { siege.known_attack(seed as usize).await } else { siege.attack(seed).await };
            summary.borrow_mut().add(&outcome);
            if arguments.verbose || !outcome.breaches.is_empty() {
                println!("{outcome}");
            }
            if !outcome.breaches.is_empty() {
                fs::create_dir_all(&arguments.out)?;
                for node in &layout.nodes {
                    fs::copy(&node.log, arguments.out.join(format!("{}-{}.log", outcome.seed, node.name)))?;
                }
                break;
            }
        }
        Ok(())
    };
    let job = async |_| -> Result<()> {
        while !is_interrupted.get() && seeds.borrow_mut().peek().is_some() {
            let scratch = tempfile::TempDir::with_prefix("shardline-hostile-")?;
            let mut up = Up {
                dir: scratch.path().into(),
                nodes: Some(arguments.nodes),
                memory: Some(arguments.memory),
                threads: Some(arguments.threads),
                port: Some(0),
                ..Up::default()
            };
            up.upkeep.spill = Some(Size(arguments.memory.0 * SPILL_BUDGETS));
            if cluster::while_up(up, until_breach).await?.is_none() {
                is_interrupted.set(true);
            }
        }
        Ok(())
    };
    let outcomes = join_all((0..arguments.jobs.get()).map(job)).await;
    let summary = summary.into_inner();
    println!("{summary}\nIt took {:.0} s.", start.elapsed().as_secs_f64());
    outcomes.into_iter().collect::<Result<()>>()?;
    ensure!(summary.breaches == 0, "a node did not hold: its log is in {}", arguments.out.display());
    Ok(())
}

fn target(layout: &Layout) -> Target {
    let nodes = layout.nodes.iter().map(|node| TargetNode {
        pid: node.pid,
        sql: node.sql,
        flight: node.flight,
        http: node.http,
        log: node.log.clone(),
    });
    Target {
        nodes: nodes.collect(),
        admin: FIRST_ADMIN.into(),
        password: layout.password.clone(),
        budget_bytes: layout.memory.0,
    }
}

fn registry() -> Registry {
    let owned = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    let scalars =
        expression::signatures().map(|(name, types)| (name.into(), types.iter().map(ToString::to_string).collect()));
    Registry { scalars: scalars.collect(), aggregates: owned(sql::AGGREGATES), windows: owned(sql::WINDOW_FUNCTIONS) }
}
