//! `shardline node`.

use std::{
    env,
    io::Write,
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs},
    num::NonZeroUsize,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{ArgGroup, Args};
use model::SqlState;
use nix::sys::stat::{Mode, umask};
use server::{ClientThreads, Config, Server, Start};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    allocator,
    logging::{Flush, Logging},
    machine,
    recover::SecretNote,
    runtimes::Runtimes,
    security::Security,
    size::Size,
    upkeep::Upkeep,
};

/// Each of `--threads` is four threads, whose stacks, caches and batches in progress nobody reserves.
const BYTES_PER_THREAD: usize = 8 << 20;

/// Below this, an idle node and its fixed buffers leave nothing for a query.
pub const LEAST_MEMORY: Size = Size(64 << 20);

const OTHER_SOURCES: &str = "\
Every option is also a variable and a key of the --config file: --lost-after 60, SHARDLINE_LOST_AFTER=60 or
lost_after = 60, which count in this order.

SIGTERM stops the node so that clients of other nodes notice nothing. SIGINT stops it at once.";

#[derive(Args)]
#[command(group(ArgGroup::new("start").required(true).multiple(true)), after_help = OTHER_SOURCES)]
pub struct Arguments {
    /// A TOML file of options
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The node's own directory
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where other nodes reach this one: HOST:PORT, or a port on loopback
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7433", value_parser = address)]
    listen: SocketAddr,
    /// Where PostgreSQL clients connect: HOST:PORT, or a port on loopback
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:5433", value_parser = address)]
    sql: SocketAddr,
    // Gains the console, metrics and health checks. Off because it is one more open port. Turn it on wherever a node is
    // monitored. An open console on 400 nodes costs about 70 KB a second, and took its node from 12 to 23 MiB (journal
    // 216).
    /// Where browsers and monitors connect, for the console, metrics and health checks [default: nowhere]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    http: Option<SocketAddr>,
    // Reads answers faster: 2.43 million rows a second, against 1.08 for binary COPY and 0.27 for text. Loads gain
    // little. Off because it is one more open port. Turn it on for clients that want Arrow (journal 210).
    /// Where Arrow Flight SQL clients connect [default: nowhere]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    flight: Option<SocketAddr>,
    // Makes the first catalog, so there is no gain to measure. Off because a node that founded one unasked could start
    // a second cluster. Give it only to the first node of a new cluster (journal 081, 400).
    /// Found a new cluster in an empty directory, unless a node of --join is in one. Give this to one node, once
    #[arg(long, group = "start")]
    init: bool,
    // Saves the 1.5 seconds in which a founder listens for a cluster that knows it. Off because only a caller that has
    // just chosen the addresses, as the launcher has, can be sure that there is none (journal 2640).
    #[arg(long, hide = true, requires = "init")]
    at_once: bool,
    // There is no gain to measure. Off because a first node that went on alone unasked could serve an old disk. Give it
    // whenever a cluster of one restarts (journal 2640).
    /// Start a cluster of one again. It then admits no node
    #[arg(long, group = "start", conflicts_with_all = ["init", "join"])]
    alone: bool,
    /// The --listen addresses of some other nodes of the cluster
    #[arg(long, group = "start", value_name = "ADDR,...", value_delimiter = ',', value_parser = address)]
    join: Vec<SocketAddr>,
    /// The most memory that the process may use [default: three quarters of the machine's, or the container's]
    #[arg(long, value_name = "SIZE", value_parser = budget)]
    memory: Option<Size>,
    /// Threads that run queries [default: the machine's cores]. At most one is run for each 8 MiB of --memory
    #[arg(long, value_name = "T")]
    threads: Option<NonZeroUsize>,
    /// Nodes that can fail together share a domain, and replicas are spread over domains [default: the host's name]
    #[arg(long, value_name = "NAME")]
    domain: Option<String>,
    /// What the node is called in plans and system tables [default: its --listen address]
    #[arg(long)]
    name: Option<String>,
    /// A table of up to this many rows has a few files, and not one in every shard [default: by the cluster's size]
    #[arg(long, value_name = "ROWS")]
    narrow_rows: Option<u64>,
    /// For checks on few nodes: a cluster of so many shards inlines as a large one does
    #[arg(long, value_name = "SHARDS", hide = true)]
    wide_shards: Option<std::num::NonZeroUsize>,
    #[command(flatten)]
    upkeep: Upkeep,
    #[command(flatten)]
    security: Security,
    #[command(flatten)]
    logging: Logging,
    /// Statements that take this long are logged
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 10_000)]
    slow_after: u64,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let flush = arguments.logging.start()?;
    // A client's damaged data can make a library panic, and the first backtrace keeps some 25 MB of symbols for good.
    // `RUST_BACKTRACE=1` is often set unawares, so only `full` asks for that. Set it to hunt a bug (journal 1663).
    if !std::env::var("RUST_BACKTRACE").is_ok_and(|style| style == "full") {
        std::panic::set_hook(Box::new(|panic| drop(writeln!(std::io::stderr(), "a thread {panic}"))));
    }
    // Whatever the node writes is for its owner alone.
    umask(Mode::S_IRWXG | Mode::S_IRWXO);

    let memory_bytes = arguments.memory.map_or_else(|| machine::memory().0 / 4 * 3, |size| size.0);
    ensure!(memory_bytes >= LEAST_MEMORY.0, "a node needs at least {LEAST_MEMORY}");
    let for_clients: Vec<_> = [Some(arguments.sql), arguments.http, arguments.flight].into_iter().flatten().collect();
    let threads = arguments.threads.map_or_else(machine::cores, usize::from).min(memory_bytes / BYTES_PER_THREAD);
    if arguments.threads.is_some_and(|asked| asked.get() > threads) {
        tracing::warn!("this node's memory allows only {threads} threads, so it runs no more");
    }
    let runtimes = Runtimes::start(threads, memory_bytes)?;
    let note = SecretNote::new(&arguments.data, arguments.security.secret_file.as_deref())?;
    let config = Config {
        name: arguments.name.unwrap_or_else(|| arguments.listen.to_string()),
        data_dir: arguments.data,
        address: arguments.listen,
        sql_address: arguments.sql,
        http_address: arguments.http,
        flight_address: arguments.flight,
        start: match (arguments.init, arguments.alone) {
            (true, _) if arguments.at_once => Start::Init,
            (true, _) => Start::InitUnlessKnown(arguments.join),
            (_, true) => Start::Alone,
            _ => Start::Join(arguments.join),
        },
        domain: arguments.domain.unwrap_or_else(machine::host_name),
        memory_bytes,
        backstop: allocator::backstop(memory_bytes),
        spill_bytes: arguments.upkeep.spill.map(|size| size.0 as u64),
        workers: runtimes.workers(),
        probed: runtimes.probed(),
        threads,
        policy: server::Policy {
            narrow_rows: arguments.narrow_rows,
            wide_shards: arguments.wide_shards.map(usize::from).or(arguments.upkeep.policy().wide_shards),
            ..arguments.upkeep.policy()
        },
        tls: arguments.security.tls(&for_clients)?,
        secret: arguments.security.secret(arguments.listen, &for_clients)?,
    };
    let slow_after = Duration::from_millis(arguments.slow_after);
    let client_threads = runtimes.for_clients();
    runtimes.run(serve_until_stopped(config, note, client_threads, slow_after, arguments.upkeep.grace(), &flush))
}

async fn serve_until_stopped(
    config: Config,
    note: SecretNote,
    client_threads: ClientThreads,
    slow_after: Duration,
    grace: Duration,
    log: &Flush,
) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let serve = async {
        let node = tokio::select! {
            node = Server::start(config, client_threads) => node?,
            _ = terminate.recv() => return Ok(()),
        };
        memory::spawn_blocking(memory::TheNode, move || note.save());
        node.log_statements_slower_than(slow_after);
        let stop = async {
            terminate.recv().await;
            log.note_stop(grace);
        };
        node.serve(stop, grace).await
    };
    tokio::select! {
        biased;
        _ = interrupt.recv() => {
            tracing::info!("stopping at once");
            Ok(())
        }
        served = serve => match served {
            Err(error) if error.state == SqlState::CATALOG_RECOVERED => Err(start_again(&error)),
            served => served.map_err(explained),
        },
    }
}

/// Replaces this process by a new one with the same id and options, so that no supervisor is needed. It returns only an error.
fn start_again(reason: &server::Error) -> anyhow::Error {
    eprintln!("{}", reason.message);
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    let failure = env::current_exe().map(|program| Command::new(program).arg0(name).args(arguments).exec());
    anyhow!(failure.unwrap_or_else(|error| error)).context("this node must be started again")
}

/// An error with its detail and its hint.
pub fn explained(error: server::Error) -> anyhow::Error {
    let lines = [Some(&error.message), error.detail.as_ref(), error.hint.as_ref()];
    anyhow!(lines.into_iter().flatten().cloned().collect::<Vec<_>>().join("\n"))
}

pub fn address(text: &str) -> Result<SocketAddr> {
    match text.trim_start_matches(':').parse::<u16>() {
        Ok(port) => Ok((Ipv4Addr::LOCALHOST, port).into()),
        Err(_) => text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the host has no address"),
    }
}

pub fn budget(text: &str) -> Result<Size> {
    let size = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(size >= LEAST_MEMORY, "a node needs at least {LEAST_MEMORY}");
    Ok(size)
}
