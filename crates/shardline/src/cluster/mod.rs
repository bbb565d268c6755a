//! The launcher: a cluster of node processes on this machine, all kept in one directory.

mod drain;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod huge_pages;
mod layout;
mod ports;
mod process;
mod readiness;

use std::{
    num::NonZeroUsize,
    panic::{AssertUnwindSafe, resume_unwind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use futures::{FutureExt, future::join_all};
use layout::Directory;
pub use layout::{FORMAT, Layout};
use process::Started;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    node::budget,
    security::{Admin, Encryption, FIRST_ADMIN},
    size::Size,
    upkeep::Upkeep,
};

const USUAL_PORT: u16 = 5433;

#[derive(Subcommand)]
pub enum Command {
    /// Start a cluster, or reopen the one in DIR, and return once it serves. Nodes that run with other options are
    /// restarted, one at a time
    Up(Up),
    /// Start more nodes
    Add {
        #[arg(long)]
        dir: PathBuf,
        /// How many to add
        #[arg(long, value_name = "K")]
        nodes: NonZeroUsize,
    },
    /// Move a node's replicas to the others, and then stop it and delete its directory
    Drain {
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, value_name = "NAME")]
        node: String,
    },
    /// Stop one node if it is running, and start it again
    Restart {
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, value_name = "NAME")]
        node: String,
    },
    /// Stop all nodes. Their data stays
    Down {
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(Args, Default)]
pub struct Up {
    /// Holds every node's data and log, and cluster.json
    #[arg(long)]
    pub dir: PathBuf,
    /// Needed for a new cluster. An existing one grows to this size, and never shrinks
    #[arg(long, value_name = "N")]
    pub nodes: Option<NonZeroUsize>,
    /// Each node's budget [default: an equal share of half the machine's memory, from 128MiB to 8GiB]
    #[arg(long, value_name = "SIZE", value_parser = budget)]
    pub memory: Option<Size>,
    /// Each node's threads [default: an equal share of the machine's cores]
    #[arg(long, value_name = "T")]
    pub threads: Option<NonZeroUsize>,
    /// The first node's SQL port, from which the others count up. 0 picks free ones [default: 5433]
    #[arg(long)]
    pub port: Option<u16>,
    /// Pretend that the nodes are on this many machines, d1, d2 and so on, taking turns
    #[arg(long, value_name = "D")]
    pub domains: Option<NonZeroUsize>,
    #[command(flatten)]
    pub upkeep: Upkeep,
    #[command(flatten)]
    pub encryption: Encryption,
}

pub fn run(command: Command) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        match command {
            Command::Up(arguments) => print_summary(&up(arguments).await?),
            Command::Add { dir, nodes } => print_summary(&add(&dir, nodes.get()).await?),
            Command::Drain { dir, node } => drain::drain(&dir, &node).await?,
            Command::Restart { dir, node } => restart(&dir, &node).await?,
            Command::Down { dir } => println!("Stopped {} nodes.", down(&dir).await?),
        }
        Ok(())
    })
}

fn print_summary(layout: &Layout) {
    let nodes = if layout.nodes.len() == 1 { "1 node is".into() } else { format!("{} nodes are", layout.nodes.len()) };
    println!("{nodes} serving (--memory {} --threads {}). To connect:", layout.memory, layout.threads);
    println!("  {}", layout.psql());
    println!("The console is at http://{}/. Its password is in cluster.json.", layout.nodes[0].http);
}

/// Runs `work` on a cluster that is stopped afterwards, whatever happens. Gives nothing if the user interrupts it.
pub async fn while_up<T>(arguments: Up, work: impl AsyncFnOnce(&Layout) -> Result<T>) -> Result<Option<T>> {
    let dir = arguments.dir.clone();
    between(up(arguments), work, down(&dir)).await
}

/// The same, for a cluster that `up` starts and `down` stops.
pub async fn between<C, T, D>(
    up: impl Future<Output = Result<C>>,
    work: impl AsyncFnOnce(&C) -> Result<T>,
    down: impl Future<Output = Result<D>>,
) -> Result<Option<T>> {
    let [interrupt, terminate, hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    let cluster = up.await?;
    let outcome = tokio::select! {
        outcome = AssertUnwindSafe(work(&cluster)).catch_unwind() => Some(outcome),
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
        _ = hangup.recv() => None,
    };
    down.await?;
    outcome.map(|outcome| outcome.unwrap_or_else(|panic| resume_unwind(panic))).transpose()
}

pub async fn up(arguments: Up) -> Result<Layout> {
    let directory = Directory::create(&arguments.dir)?;
    directory.check_described()?;
    // A cluster that was never founded has nothing to keep, least of all the ports on which it failed.
    let mut layout = match directory.read()?.filter(|layout| layout.founded) {
        Some(layout) => layout,
        None => {
            let nodes = arguments.nodes.context("a new cluster needs --nodes")?;
            Layout::new(nodes.get(), arguments.port.unwrap_or(USUAL_PORT))
        }
    };
    layout.memory = arguments.memory.unwrap_or(layout.memory);
    layout.threads = arguments.threads.map_or(layout.threads, usize::from);
    layout.domains = arguments.domains.or(layout.domains);
    layout.upkeep = arguments.upkeep.or(layout.upkeep);
    layout.encryption = arguments.encryption.or(layout.encryption)?;
    // Before any node is stopped for a certificate that it could not use.
    layout.encryption.certificate()?;
    if let Some(port) = arguments.port.filter(|&port| port != 0 && port != layout.port) {
        process::stop(&directory, &layout.nodes).await?;
        layout.move_sql_ports(port)?;
    }
    layout.grow_to(arguments.nodes.map_or(0, usize::from), &directory)?;

    let patience = layout.upkeep.grace() + process::STOP_WAIT;
    let stay = join_all(layout.nodes.iter().map(|node| process::stays(&directory, node, patience))).await;
    let stopped: Vec<_> = (0..layout.nodes.len()).filter(|&at| !stay[at]).collect();
    let kept: Vec<_> = (0..layout.nodes.len()).filter(|&at| stay[at]).map(|at| layout.nodes[at].name.clone()).collect();
    launch(&directory, &mut layout, stopped).await?;
    for at in 0..layout.nodes.len() {
        let node = &layout.nodes[at];
        if kept.contains(&node.name) && !process::has_options(&directory, &layout, node) {
            eprintln!("Restarting {} with its new options.", node.name);
            process::stop_gently(&directory, node, layout.upkeep.grace()).await?;
            readiness::serving(start(&directory, &mut layout, &[at])?).await?;
        }
    }
    // Nodes that were removed from the cluster have only now left the list.
    let missing = layout.nodes.len()..arguments.nodes.map_or(0, usize::from);
    if !missing.is_empty() {
        layout.grow_to(missing.end, &directory)?;
        launch(&directory, &mut layout, missing.collect()).await?;
    }
    Ok(layout)
}

pub async fn add(dir: &Path, nodes: usize) -> Result<Layout> {
    let (directory, mut layout) = Directory::open(dir)?;
    let added = layout.nodes.len()..layout.nodes.len() + nodes;
    layout.grow_to(added.end, &directory)?;
    launch(&directory, &mut layout, added.collect()).await?;
    Ok(layout)
}

/// Starts the nodes at these positions and waits for them. If that fails, none of them is left running.
async fn launch(directory: &Directory, layout: &mut Layout, positions: Vec<usize>) -> Result<()> {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    huge_pages::prepare_for(positions.len());
    let names: Vec<_> = positions.iter().map(|&at| layout.nodes[at].name.clone()).collect();
    let outcome = async {
        let mut rest = &positions[..];
        if !layout.founded {
            process::stop(directory, &layout.nodes).await?;
            directory.write_credentials(layout)?;
            readiness::serving(start(directory, layout, &rest[..1])?).await?;
            let (node, secret_file) = (layout.nodes[rest[0]].listen, Some(directory.secret_file()));
            Admin { node, secret_file, user: FIRST_ADMIN.into() }.appoint(&layout.password).await?;
            layout.founded = true;
            rest = &rest[1..];
        }
        let mut rest = rest.to_vec();
        if layout.nodes.len() > 1 && process::runs_alone(directory, &layout.nodes[0]) {
            eprintln!("Restarting {}, so that it admits other nodes.", layout.nodes[0].name);
            directory.write(layout)?;
            process::stop_gently(directory, &layout.nodes[0], layout.upkeep.grace()).await?;
            rest.insert(0, 0);
        }
        for name in readiness::serving_or_removed(start(directory, layout, &rest)?).await? {
            drain::forget(directory, layout, &name).await?;
        }
        let last_started = layout.nodes.iter().rposition(|node| names.contains(&node.name));
        readiness::settled(layout, last_started.unwrap_or(0)).await
    }
    .await;
    if outcome.is_err() {
        process::stop(directory, layout.nodes.iter().filter(|node| names.contains(&node.name))).await?;
    }
    outcome
}

/// The pids are recorded even if a later node cannot be started.
fn start(directory: &Directory, layout: &mut Layout, positions: &[usize]) -> Result<Vec<Started>> {
    let started = positions.iter().map(|&at| process::start(directory, layout, at)).collect();
    directory.write(layout)?;
    started
}

async fn restart(dir: &Path, name: &str) -> Result<()> {
    let (directory, mut layout) = Directory::open(dir)?;
    let at = layout.position(name)?;
    process::stop_gently(&directory, &layout.nodes[at], layout.upkeep.grace()).await?;
    let started = start(&directory, &mut layout, &[at])?;
    let others_are_down = !layout.nodes.iter().all(|node| process::runs(&directory, node));
    // This node may need the others back before it can serve, and their restarts need the directory.
    drop(directory);
    if !others_are_down {
        readiness::serving(started).await?;
    } else if !readiness::serving_soon(started).await? {
        println!("{name} is running, and waits for nodes that are down.");
        return Ok(());
    }
    println!("{name} is serving.");
    Ok(())
}

/// Returns how many nodes were running.
pub async fn down(dir: &Path) -> Result<usize> {
    let (directory, layout) = Directory::open(dir)?;
    process::stop(&directory, &layout.nodes).await
}
