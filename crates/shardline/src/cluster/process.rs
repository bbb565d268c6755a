//! Starting and stopping node processes.
//!
//! A pid in `cluster.json` may by now belong to anybody. So each node is handed a locked file as its standard
//! input: the lock lasts exactly as long as the process, and a pid is signalled only while its lock is held.
//! The pid is read from that file too, since a launcher may have been interrupted before it wrote `cluster.json`.

use std::{
    env,
    ffi::OsString,
    fs::{self, File, TryLockError},
    io::Write,
    net::{SocketAddr, TcpListener},
    os::unix::{ffi::OsStrExt, process::CommandExt},
    path::PathBuf,
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::layout::{Directory, Layout, Member};

/// A node is told of this many others: one more than the catalog has voters.
const SEEDS: usize = 6;

const ALONE: &str = "--alone";

/// How long nodes get to end after each signal.
pub const STOP_WAIT: Duration = Duration::from_secs(20);

const STOP_POLL: Duration = Duration::from_millis(10);

/// Seldom enough for a thousand nodes that are all starting.
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Enough of a log to show why a node ended.
const LOG_TAIL_LINES: usize = 20;

/// A node that this launcher has just started.
pub struct Started {
    pub name: String,
    pub sql: SocketAddr,
    log: PathBuf,
    /// What earlier processes have written.
    log_bytes_before: usize,
    child: Child,
}

impl Started {
    /// Whether it has ended because it was drained, and the cluster has forgotten it. Any other end is an error.
    pub fn was_removed(&mut self) -> Result<bool> {
        match self.child.try_wait()? {
            Some(_) if self.last_words().contains("was removed from the cluster") => Ok(true),
            Some(status) => bail!("{} ended while starting ({status}). {}", self.name, self.log_tail()),
            None => Ok(false),
        }
    }

    fn last_words(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(log.get(self.log_bytes_before..).unwrap_or_default());
        log.lines().skip_while(|line| !line.to_lowercase().starts_with("error:")).collect()
    }

    pub fn log_tail(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  ");
        format!("{} ends with:\n  {tail}", self.log.display())
    }
}

/// Starts the node at position `at`, which must not be running, and notes its pid in `layout`.
pub fn start(directory: &Directory, layout: &mut Layout, at: usize) -> Result<Started> {
    layout.renew_side_ports(at)?;
    let node = &layout.nodes[at];
    // Whoever else listened there would be taken for the node.
    TcpListener::bind(node.sql).with_context(|| format!("{} cannot have its SQL port, {}", node.name, node.sql))?;
    let mut lock = File::create(lock_path(directory, node))?;
    lock.lock()?;
    let log = File::options().create(true).append(true).open(&node.log)?;
    let log_bytes_before = log.metadata()?.len() as usize;

    let mut command = Command::new(env::current_exe()?);
    command.args(["node", "--name", &node.name]).arg("--data").arg(&node.data);
    command.args(["--listen", &node.listen.to_string(), "--sql", &node.sql.to_string()]);
    command.args(["--http", &node.http.to_string(), "--flight", &node.flight.to_string()]);
    command.args(options(directory, layout, node));
    let others = layout.nodes.iter().filter(|other| other.name != node.name);
    let seeds: Vec<_> = others.take(SEEDS).map(|other| other.listen.to_string()).collect();
    if !layout.founded && !node.has_identity() {
        command.args(["--init", "--at-once"]);
    } else if !layout.founded || seeds.is_empty() {
        command.arg(ALONE);
    } else {
        command.args(["--join", &seeds.join(",")]);
    }
    command.stdin(lock.try_clone()?).stdout(log.try_clone()?).stderr(log);
    // The terminal's signals do not reach another process group. A session for each node would do that too, but Linux
    // shares the cores equally among sessions, whatever the priorities of their threads.
    command.process_group(0);
    let child = command.spawn().with_context(|| format!("cannot start {}", node.name))?;
    write!(lock, "{}", child.id())?;

    let started = Started { name: node.name.clone(), sql: node.sql, log: node.log.clone(), log_bytes_before, child };
    layout.nodes[at].pid = started.child.id();
    Ok(started)
}

/// The part of a node's command line that `cluster up` can change.
fn options(directory: &Directory, layout: &Layout, node: &Member) -> Vec<OsString> {
    let sizes = ["--memory".into(), layout.memory.to_string(), "--threads".into(), layout.threads.to_string()];
    let domain = layout.domains.map(|domains| format!("--domain=d{}", node.ordinal() % domains + 1));
    let mut options = Vec::from_iter(sizes.into_iter().chain(layout.upkeep.arguments()).map(OsString::from));
    options.extend(["--secret-file".into(), directory.secret_file().into()]);
    options.extend(layout.encryption.arguments().chain(domain).map(OsString::from));
    options
}

/// Whether the node's process is known to have the options of `layout`. `cluster.json` cannot tell, since a launcher may
/// have been interrupted after it wrote that.
pub fn has_options(directory: &Directory, layout: &Layout, node: &Member) -> bool {
    was_given(directory, node, &options(directory, layout, node))
}

/// Whether the node runs as a cluster of one, which admits no other.
pub fn runs_alone(directory: &Directory, node: &Member) -> bool {
    runs(directory, node) && was_given(directory, node, &[ALONE.into()])
}

fn was_given(directory: &Directory, node: &Member, wanted: &[OsString]) -> bool {
    let line = pid_of(directory, node).and_then(|pid| fs::read(format!("/proc/{pid}/cmdline")).ok());
    let line = line.unwrap_or_default();
    let given = Vec::from_iter(line.split(|&byte| byte == 0).map(std::ffi::OsStr::from_bytes));
    given.windows(wanted.len()).any(|part| part == wanted)
}

pub fn runs(directory: &Directory, node: &Member) -> bool {
    File::open(lock_path(directory, node)).is_ok_and(|lock| matches!(lock.try_lock(), Err(TryLockError::WouldBlock)))
}

/// Whether the node runs and is not on its way out. One that was just killed or told to stop keeps its lock and its
/// ports for a while, so only its own word counts. One that neither answers nor ends, such as a paused one, stays.
pub async fn stays(directory: &Directory, node: &Member, patience: Duration) -> bool {
    let deadline = Instant::now() + patience;
    while runs(directory, node) {
        let Some(left) = deadline.checked_duration_since(Instant::now()) else { return true };
        if matches!(timeout(left, is_alive(node)).await, Ok(Ok(true))) {
            return true;
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
    false
}

async fn is_alive(node: &Member) -> std::io::Result<bool> {
    let (mut stream, mut answer) = (TcpStream::connect(node.http).await?, String::new());
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
    stream.read_to_string(&mut answer).await?;
    Ok(!answer.is_empty() && !answer.ends_with("stopping\n"))
}

/// Stops them without waiting for their work. Returns, once all have ended, how many were running.
pub async fn stop(directory: &Directory, nodes: impl IntoIterator<Item = &Member>) -> Result<usize> {
    // A node that has only just started may have inherited that SIGINT is ignored.
    end(directory, nodes, &[Signal::SIGINT, Signal::SIGTERM, Signal::SIGCONT], STOP_WAIT).await
}

/// Stops a node of a cluster that goes on serving.
pub async fn stop_gently(directory: &Directory, node: &Member, grace: Duration) -> Result<()> {
    end(directory, [node], &[Signal::SIGTERM, Signal::SIGCONT], grace + STOP_WAIT).await.map(drop)
}

/// `request` includes SIGCONT, since a paused node must be woken to hear it.
async fn end(
    directory: &Directory,
    nodes: impl IntoIterator<Item = &Member>,
    request: &[Signal],
    patience: Duration,
) -> Result<usize> {
    let mut running: Vec<_> = nodes.into_iter().filter(|node| runs(directory, node)).collect();
    let count = running.len();
    for (signals, patience) in [(request, patience), (&[Signal::SIGKILL], STOP_WAIT)] {
        for pid in running.iter().filter_map(|node| pid_of(directory, node)) {
            for &signal in signals {
                // It fails if the node has just ended, and the lock will say so.
                kill(pid, signal).ok();
            }
        }
        let deadline = Instant::now() + patience;
        while !running.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(STOP_POLL).await;
            running.retain(|node| runs(directory, node));
        }
    }
    match running.first() {
        Some(node) => bail!("cannot stop {} (pid {})", node.name, node.pid),
        None => Ok(count),
    }
}

fn pid_of(directory: &Directory, node: &Member) -> Option<Pid> {
    let pid = fs::read_to_string(lock_path(directory, node)).ok()?.parse().ok()?;
    // Anything else would signal a whole process group.
    (pid > 0).then(|| Pid::from_raw(pid))
}

fn lock_path(directory: &Directory, node: &Member) -> PathBuf {
    directory.path.join("locks").join(&node.name)
}
