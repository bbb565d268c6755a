//! Clusters that clean up after themselves, and clients that speak in rows of text.

use std::{
    collections::BTreeMap,
    fs,
    ops::Deref,
    path::{Path, PathBuf},
    process::Output,
    sync::Mutex,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use futures::SinkExt;
use nix::{
    sys::{
        resource::{Resource, getrlimit, setrlimit},
        signal::{Signal, kill},
    },
    unistd::Pid,
};
use serde::Deserialize;
use tempfile::TempDir;
use testing::{Claim, Demand};
use tokio::process::Command;
use tokio_postgres::{NoTls, SimpleQueryMessage, error::DbError};

/// This only keeps a test that hangs from hanging for ever.
const PATIENCE: Duration = Duration::from_secs(120);

pub const USUAL_OPTIONS: &str = "--memory 256MiB --threads 2";

/// Of one node. A test that gives it hundreds leaves them idle, and need not have the machine to itself.
const MOST_BUSY_THREADS: u64 = 4;

const NO_INLINING: (&str, &str) = ("SHARDLINE_INLINE_LIMIT", "0");

/// A local cluster that is stopped and deleted when dropped. Nodes are numbered from 1, as in their names.
pub struct Cluster {
    dir: TempDir,
    /// A library that nodes load when they are started. It has a folder of its own, since containers forbid code in `/dev/shm`.
    preload: Option<TempDir>,
    /// The nodes' share of the machine.
    claims: Mutex<Vec<Claim<'static>>>,
    made_at: SystemTime,
    /// More of their environment.
    pub variables: Vec<(&'static str, &'static str)>,
}

/// A node's entry in `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub pid: i32,
    pub dsn: String,
    pub data: PathBuf,
    pub listen: String,
    pub sql: String,
    pub http: String,
    pub flight: String,
    pub log: PathBuf,
}

impl Cluster {
    pub async fn start(nodes: usize) -> Self {
        Self::start_with(nodes, USUAL_OPTIONS).await
    }

    pub async fn start_with(nodes: usize, options: &str) -> Self {
        Self::unstarted().up(nodes, options).await
    }

    /// A cluster in which even the smallest write makes files, for a test whose faults and races are those of files.
    pub async fn on_files(nodes: usize) -> Self {
        Self::on_files_with(nodes, USUAL_OPTIONS).await
    }

    pub async fn on_files_with(nodes: usize, options: &str) -> Self {
        Self::unstarted_on_files().up(nodes, options).await
    }

    /// A cluster in which tables of up to so many rows are narrow, however few its nodes are.
    pub async fn with_narrow_tables(nodes: usize, rows: &'static str, inline_limit: &str) -> Self {
        let mut cluster = Self::unstarted();
        cluster.variables.push(("SHARDLINE_NARROW_ROWS", rows));
        cluster.up(nodes, &format!("{USUAL_OPTIONS} --inline-limit {inline_limit}")).await
    }

    /// A cluster that inlines as one of hundreds of nodes does, beyond a limit of 2 KiB for small commits.
    pub async fn as_if_wide(nodes: usize, options: &str) -> Self {
        let mut cluster = Self::unstarted();
        cluster.variables.push(("SHARDLINE_WIDE_SHARDS", "8"));
        cluster.up(nodes, &format!("{options} --inline-limit 2KiB")).await
    }

    pub fn unstarted_on_files() -> Self {
        let mut cluster = Self::unstarted();
        cluster.variables.push(NO_INLINING);
        cluster
    }

    async fn up(self, nodes: usize, options: &str) -> Self {
        self.launcher(&format!("up --port 0 --nodes {nodes} {options}")).await;
        self
    }

    pub fn unstarted() -> Self {
        Self::unstarted_in(testing::scratch_dir())
    }

    /// For a test that depends on how a real file system syncs, caches or names files. Such tests take turns.
    /// All other clusters are in memory, where the machine has room for that.
    pub async fn on_disk(nodes: usize, options: &str) -> Self {
        let mut cluster =
            Self::unstarted_in(TempDir::with_prefix_in("shardline-", env!("CARGO_TARGET_TMPDIR")).unwrap());
        cluster.variables.push(NO_INLINING);
        cluster.up(nodes, options).await
    }

    fn unstarted_in(dir: TempDir) -> Self {
        Self { dir, preload: None, claims: Mutex::default(), made_at: SystemTime::now(), variables: Vec::new() }
    }

    /// Builds a library from this source, which nodes will load when they are started.
    #[cfg(target_os = "linux")]
    pub fn preload(&mut self, text: &str) {
        let dir = TempDir::with_prefix("shardline-preload-").unwrap();
        let (source, library) = (dir.path().join("preload.rs"), dir.path().join("preload.so"));
        fs::write(&source, text).unwrap();
        let mut rustc = std::process::Command::new("rustc");
        rustc.args(["--edition=2024", "--crate-type=cdylib", "-o"]).args([&library, &source]);
        assert!(rustc.status().unwrap().success());
        self.preload = Some(dir);
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Runs `shardline cluster` with these arguments, which must succeed.
    pub async fn launcher(&self, arguments: &str) {
        if let Err(error) = self.try_launcher(arguments).await {
            panic!("cluster {arguments}: {error}");
        }
    }

    pub async fn try_launcher(&self, arguments: &str) -> Result<(), String> {
        self.wait_for_room(arguments);
        let mut command = shardline();
        command.arg("cluster").args(arguments.split_whitespace()).arg("--dir").arg(self.dir());
        command.env("SHARDLINE_GATES", self.dir().join("gates"));
        command.envs(self.variables.iter().copied());
        command.envs(self.preload.iter().map(|dir| ("LD_PRELOAD", dir.path().join("preload.so"))));
        let Output { status, stderr, .. } = command.output().await.unwrap();
        if status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&stderr).into()) }
    }

    /// Before the launcher starts nodes for the first time, or more of them. Options that are not given count as the usual ones.
    pub fn wait_for_room(&self, arguments: &str) {
        let mut claims = self.claims.lock().unwrap();
        if !claims.is_empty() && !arguments.starts_with("add") {
            return;
        }
        let words = format!("{arguments} --nodes 3 {USUAL_OPTIONS}");
        let option = |name| words.split_whitespace().skip_while(|word| *word != name).nth(1).unwrap();
        let number = |text: &str| text.trim_end_matches(char::is_alphabetic).parse::<u64>().unwrap_or(1);
        let (nodes, memory) = (number(option("--nodes")), option("--memory"));
        claims.push(Claim::wait(Demand {
            threads: nodes * number(option("--threads")).min(MOST_BUSY_THREADS),
            memory_bytes: (nodes * number(memory)) << if memory.ends_with("GiB") { 30 } else { 20 },
            disks: self.dir().starts_with(env!("CARGO_TARGET_TMPDIR")).into(),
        }));
    }

    pub fn nodes(&self) -> Vec<NodeEntry> {
        let Ok(text) = fs::read(self.dir().join("cluster.json")) else { return Vec::new() };
        let mut layout: serde_json::Value = serde_json::from_slice(&text).unwrap();
        serde_json::from_value(layout["nodes"].take()).unwrap()
    }

    pub fn node(&self, number: usize) -> NodeEntry {
        self.nodes().swap_remove(number - 1)
    }

    /// Of the launcher's admin, `shardline`.
    pub fn password(&self) -> String {
        let config: tokio_postgres::Config = self.node(1).dsn.parse().unwrap();
        String::from_utf8_lossy(config.get_password().unwrap()).into()
    }

    pub async fn connect(&self, number: usize) -> Client {
        Client::connect(&self.node(number).dsn).await.unwrap()
    }

    /// Holds every node that comes to this step of background work, until the gate is opened.
    pub fn close_gate(&self, step: &str) {
        fs::create_dir_all(self.dir().join("gates")).unwrap();
        fs::write(self.dir().join("gates").join(step), "").unwrap();
    }

    pub fn open_gate(&self, step: &str) {
        fs::remove_file(self.dir().join("gates").join(step)).unwrap();
    }

    /// Waits until some node is held at the step, and gives its number.
    pub async fn held_at(&self, step: &str) -> usize {
        let mut held = None;
        eventually(&format!("a node comes to {step}"), async || {
            held = self.node_at(step);
            held.is_some()
        })
        .await;
        held.unwrap()
    }

    /// The number of a node that has come to the closed gate, if any has.
    pub fn node_at(&self, step: &str) -> Option<usize> {
        let is_held = |node: &NodeEntry| self.dir().join("gates").join(format!("{step}.{}", node.pid)).exists();
        self.nodes().iter().position(is_held).map(|at| at + 1)
    }

    /// A thread of its own writes a node's log, so a line may come after the answer to what it tells of.
    pub async fn until_logged(&self, number: usize, text: &str) {
        let log = self.node(number).log;
        eventually(&format!("n{number} logs {text:?}"), async || fs::read_to_string(&log).unwrap().contains(text))
            .await;
    }

    /// The files of a node's replicas, with their contents.
    pub fn segments(&self, number: usize) -> BTreeMap<PathBuf, Vec<u8>> {
        let list = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
        let folders = list(self.node(number).data.join("shards"));
        let files = folders.filter(|folder| !folder.ends_with("cache") && !folder.ends_with("partial")).flat_map(list);
        files.filter_map(|file| Some((file.clone(), fs::read(file).ok()?))).collect()
    }

    /// After SIGSTOP it returns once the node is paused. Until the thread that takes the signal gets a core, the others run on.
    pub fn signal(&self, number: usize, signal: Signal) {
        let (pid, start) = (self.node(number).pid, Instant::now());
        kill(Pid::from_raw(pid), signal).unwrap();
        while signal == Signal::SIGSTOP && has_unpaused_thread(pid) {
            assert!(start.elapsed() < PATIENCE, "n{number} does not pause");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Kills these nodes at once with SIGKILL, and returns when they are gone.
    pub async fn kill(&self, numbers: impl IntoIterator<Item = usize> + Clone) {
        numbers.clone().into_iter().for_each(|number| self.signal(number, Signal::SIGKILL));
        for node in numbers.into_iter().map(|number| self.node(number)) {
            let lock = fs::File::open(self.dir().join("locks").join(&node.name)).unwrap();
            eventually("the node is gone", async || lock.try_lock().is_ok()).await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            // .ci/closing.py looks up how the host did between these times.
            let [from, to] =
                [self.made_at, SystemTime::now()].map(|it| it.duration_since(UNIX_EPOCH).unwrap().as_secs());
            eprintln!("--- the cluster ran from {from} to {to}, in Unix time ---");
            for node in self.nodes() {
                eprintln!("--- the log of {} ---\n{}", node.name, fs::read_to_string(node.log).unwrap_or_default());
            }
        }
        std::process::Command::new(binary()).args(["cluster", "down", "--dir"]).arg(self.dir()).output().ok();
    }
}

/// The limit belongs to the process, so every test that raises it raises it to the same value.
pub fn allow_many_files() {
    let most_files = getrlimit(Resource::RLIMIT_NOFILE).unwrap().1;
    setrlimit(Resource::RLIMIT_NOFILE, most_files.min(1 << 16), most_files).unwrap();
}

/// Lowers the limit on open files of a node that runs.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "nix has no wrapper for it")]
pub fn limit_open_files(node: &NodeEntry, files: usize) {
    let limit = libc::rlimit { rlim_cur: files as _, rlim_max: files as _ };
    // SAFETY: the call only reads `limit`.
    let outcome = unsafe { libc::prlimit(node.pid, libc::RLIMIT_NOFILE, &limit, std::ptr::null_mut()) };
    assert_eq!(outcome, 0, "{}", std::io::Error::last_os_error());
}

/// Only Linux tells.
fn has_unpaused_thread(pid: i32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    states.any(|status| !["State:\tT", "State:\tZ"].iter().any(|state| status.contains(state)))
}

/// This build, unless `TEST_BINARY` names another: that shows whether a new test fails without its fix.
fn binary() -> PathBuf {
    std::env::var_os("TEST_BINARY").unwrap_or(env!("CARGO_BIN_EXE_shardline-test").into()).into()
}

pub fn shardline() -> Command {
    let mut command = Command::new(binary());
    command.kill_on_drop(true);
    command
}

/// In a small cluster most joins read local replicas, and no row crosses the wire. Each way holds other things.
#[derive(Clone, Copy, PartialEq)]
pub enum Joins {
    ReadLocalReplicas,
    SendRows,
}

/// Dropping it closes its socket at once, even in the middle of a statement.
pub struct Client {
    pub postgres: tokio_postgres::Client,
    _connection: tokio::task::JoinSet<Result<(), tokio_postgres::Error>>,
}

impl Client {
    pub async fn connect(dsn: &str) -> Result<Self, tokio_postgres::Error> {
        let (postgres, connection) = tokio_postgres::connect(dsn, NoTls).await?;
        let mut task = tokio::task::JoinSet::new();
        task.spawn(connection);
        Ok(Self { postgres, _connection: task })
    }

    pub async fn joining(self, way: Joins) -> Self {
        if way == Joins::SendRows {
            self.run("SET shardline.without = local_copies").await;
        }
        self
    }

    /// Runs statements that must succeed.
    pub async fn run(&self, sql: &str) {
        self.rows(sql).await;
    }

    /// Each row as its values in text, joined by `|`.
    pub async fn rows(&self, sql: &str) -> Vec<String> {
        let messages = patiently(self.simple_query(sql)).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))),
            _ => None,
        });
        rows.map(|values| values.collect::<Vec<_>>().join("|")).collect()
    }

    pub async fn row(&self, sql: &str) -> String {
        let mut rows = self.rows(sql).await;
        assert_eq!(rows.len(), 1, "{sql}: {rows:?}");
        rows.remove(0)
    }

    /// Runs a statement that must fail, and gives its SQLSTATE.
    pub async fn state(&self, sql: &str) -> String {
        refusal(patiently(self.simple_query(sql)).await).code().code().into()
    }

    pub async fn copy(&self, sql: &str, data: impl Into<Bytes>) -> Result<u64, tokio_postgres::Error> {
        patiently(async {
            let mut sink = Box::pin(self.copy_in::<_, Bytes>(sql).await?);
            sink.send(data.into()).await?;
            sink.as_mut().finish().await
        })
        .await
    }
}

impl Deref for Client {
    type Target = tokio_postgres::Client;

    fn deref(&self) -> &Self::Target {
        &self.postgres
    }
}

/// The error that the server sent.
#[track_caller]
pub fn refusal<T>(outcome: Result<T, tokio_postgres::Error>) -> DbError {
    let Err(error) = outcome else { panic!("expected an error") };
    error.as_db_error().unwrap_or_else(|| panic!("not an error from the server: {error:?}")).clone()
}

pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("no answer")
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < PATIENCE, "it never happened that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
