//! Machines, the time that passes for them, and what can be done to them.

mod clients;

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use model::{Error, SqlState};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng, rngs::StdRng};
use server::{Config, Policy, Start};
use session::Engine;
use tokio::sync::watch;
use transport::Transport;

pub use self::clients::{PAUSE, Reply};
use crate::{
    disk,
    network::{Arrival, Network, Pipe},
    process::Process,
    system,
};

/// Why a start may fail: another process is this node, its files are damaged, its options are refused, or the catalog was recovered.
const REASONS_TO_EXIT: [SqlState; 4] =
    [SqlState::CATALOG_RECOVERED, SqlState::OBJECT_IN_USE, SqlState::DATA_CORRUPTED, SqlState::INVALID_PARAMETER_VALUE];

/// A node to which nothing happens is still run this often, so its timers fire up to this much late.
const TICK: Duration = Duration::from_millis(10);

/// What a cluster without faults may take for anything. It is virtual, so only a bug can use it up.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Nodes are given up on early, so that replicas are often on the move.
const POLICY: Policy = Policy {
    lost_after: Duration::from_secs(20),
    bytes_per_second: 1 << 20,
    scrub_every: Duration::from_secs(60),
    inline_bytes: 0,
    wide_shards: None,
    narrow_rows: None,
    history: Duration::from_secs(86_400),
};

/// A supervisor starts a process again this long after it has ended by itself.
const RESTART_AFTER: Duration = Duration::from_secs(2);

/// The wall clocks start in 2030.
const EPOCH: Duration = Duration::from_secs(1_900_000_000);

/// The time, and the machine that is running, for the log.
pub static PRESENT: Mutex<(Duration, usize)> = Mutex::new((Duration::ZERO, 0));

/// Machines are numbered from 1, and each runs one node.
pub struct Cluster {
    pub random: StdRng,
    pub longest_disk_wait: Duration,
    /// The machine whose node was told to drain, and which the cluster may since have forgotten.
    pub leaving: Option<usize>,
    /// While this is true, clients wait before their COMMIT.
    pub holds_commits: watch::Sender<bool>,
    /// Whether a node may end because it has met another history.
    pub may_halt: bool,
    /// Whether a node's options may be refused when it starts.
    pub may_be_refused: bool,
    network: Arc<Mutex<Network>>,
    machines: Vec<Machine>,
    root: PathBuf,
    dirs: usize,
    policy: Policy,
    domains: usize,
    pub has_clones: bool,
    was_recovered: bool,
}

#[derive(Default)]
struct Machine {
    dir: PathBuf,
    node: Option<SimulatedNode>,
    /// How far its steady clock has jumped ahead.
    leap: Duration,
    /// How long both of its clocks have stood still.
    missed: Duration,
    wall_clock_start: Duration,
    /// Why its processes have ended by themselves.
    exits: Vec<Error>,
    restart_at: Option<Duration>,
}

struct SimulatedNode {
    process: Process,
    transport: Transport,
    engine: Arc<OnceLock<Arc<Engine>>>,
    exit: Arc<OnceLock<Error>>,
    is_paused: bool,
    due: Duration,
    disk_due: Option<Duration>,
    is_disk_hung: bool,
}

impl Cluster {
    /// A new cluster, with all nodes up. Every write makes files, since it takes those to meet most faults.
    pub fn found(seed: u64, root: &Path, machines: usize) -> Self {
        Self::found_inlining(seed, root, machines, 0)
    }

    /// The same, but the files of dropped and deleted rows go as soon as no snapshot sees them.
    pub fn found_without_history(seed: u64, root: &Path, machines: usize) -> Self {
        Self::found_under(seed, root, machines, Policy { history: Duration::ZERO, ..POLICY }, usize::MAX)
    }

    /// The same as `found`, but a node that is down keeps its replicas for an hour.
    pub fn found_without_repair(seed: u64, root: &Path, machines: usize) -> Self {
        Self::found_under(seed, root, machines, Policy { lost_after: Duration::from_secs(3600), ..POLICY }, usize::MAX)
    }

    /// The same as `found`, but commits of up to this many bytes write no file.
    pub fn found_inlining(seed: u64, root: &Path, machines: usize, inline_bytes: usize) -> Self {
        Self::found_with(seed, root, machines, inline_bytes, usize::MAX)
    }

    /// The machines are dealt out to so many failure domains.
    pub fn found_with(seed: u64, root: &Path, machines: usize, inline_bytes: usize, domains: usize) -> Self {
        Self::found_under(seed, root, machines, Policy { inline_bytes, ..POLICY }, domains)
    }

    /// Tables of up to so many rows are narrow.
    pub fn found_narrow(seed: u64, root: &Path, machines: usize, inline_bytes: usize, rows: u64) -> Self {
        Self::found_under(seed, root, machines, Policy { inline_bytes, narrow_rows: Some(rows), ..POLICY }, usize::MAX)
    }

    /// Commits of more than `inline_bytes` are inlined too, as on hundreds of nodes, and each node flushes a few shards.
    pub fn found_wide(seed: u64, root: &Path, machines: usize, inline_bytes: usize) -> Self {
        Self::found_under(seed, root, machines, Policy { inline_bytes, wide_shards: Some(8), ..POLICY }, usize::MAX)
    }

    fn found_under(seed: u64, root: &Path, machines: usize, policy: Policy, domains: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let network = Arc::new(Mutex::new(Network::new(StdRng::from_rng(&mut random))));
        let longest_disk_wait = Duration::from_millis(2);
        let mut cluster = Self {
            random,
            longest_disk_wait,
            leaving: None,
            holds_commits: watch::Sender::new(false),
            may_halt: false,
            may_be_refused: false,
            network,
            machines: Vec::new(),
            root: root.into(),
            dirs: 0,
            policy,
            domains,
            has_clones: false,
            was_recovered: false,
        };
        for _ in 0..machines {
            let machine = cluster.add_machine();
            cluster.start_as(machine, if machine == 1 { Start::Init } else { Start::Join(vec![address(1)]) });
        }
        cluster.await_all_up();
        cluster
    }

    pub fn machines(&self) -> Vec<usize> {
        (1..=self.machines.len()).collect()
    }

    pub fn now(&self) -> Duration {
        self.network().now
    }

    pub fn network(&self) -> MutexGuard<'_, Network> {
        self.network.lock()
    }

    pub fn is_running(&self, machine: usize) -> bool {
        self.machines[machine - 1].node.is_some()
    }

    /// Whether it would take a client's connection.
    pub fn is_up(&self, machine: usize) -> bool {
        self.machines[machine - 1].node.as_ref().is_some_and(|node| node.engine.get().is_some())
    }

    pub fn add_machine(&mut self) -> usize {
        self.machines.push(Machine { wall_clock_start: EPOCH, ..Machine::default() });
        self.wipe(self.machines.len());
        self.machines.len()
    }

    /// Another machine, with a copy of this one's disk. It is not started.
    pub fn clone_machine(&mut self, machine: usize) -> usize {
        let (copy, twin) = (self.copy_disk(machine), self.add_machine());
        self.note(format_args!("n{twin} is a clone of n{machine}"));
        self.replace_dir(twin, copy);
        self.has_clones = true;
        twin
    }

    pub fn exits(&self, machine: usize) -> &[Error] {
        &self.machines[machine - 1].exits
    }

    /// Starts the node, unless it is running.
    pub fn start(&mut self, machine: usize) {
        self.join(machine, self.machines_but(&[machine]));
    }

    /// Through no machine at all, it starts alone.
    pub fn join(&mut self, machine: usize, through: impl IntoIterator<Item = usize>) {
        let seeds = Vec::from_iter(through.into_iter().map(address));
        self.start_as(machine, if seeds.is_empty() { Start::Alone } else { Start::Join(seeds) });
    }

    pub fn start_as(&mut self, machine: usize, start: Start) {
        if self.is_running(machine) {
            return;
        }
        self.note(format_args!("n{machine} starts"));
        self.network().dark.remove(&machine);
        self.enter(machine);
        let (process, network) = (Process::new(), self.network.clone());
        let connect = move |to: SocketAddr| Pipe(network.clone(), network.lock().connect(machine, to.port().into()));
        let transport = process.runtime.block_on(async { Transport::over_pipes(address(machine), connect) });
        let config = Config {
            name: format!("n{machine}"),
            data_dir: self.machines[machine - 1].dir.clone(),
            address: address(machine),
            sql_address: address(machine),
            http_address: None,
            flight_address: None,
            start,
            domain: format!("machine{}", machine % self.domains),
            memory_bytes: 256 << 20,
            backstop: None,
            spill_bytes: Some(1 << 30),
            workers: process.runtime.block_on(async { server::Workers::current() }),
            probed: server::ProbedThreads {
                pools: Vec::new(),
                idle: process.runtime.handle().clone(),
                cores: crate::full_machines::gauge(machine),
            },
            threads: 1,
            policy: self.policy,
            tls: None,
            secret: None,
        };
        let (engine, is_leaving) = (Arc::new(OnceLock::new()), self.leaving == Some(machine));
        let (assembled, up) = (server::assemble(config, transport.clone()), engine.clone());
        let exit = Arc::new(OnceLock::new());
        let ended = exit.clone();
        process.runtime.spawn(async move {
            match assembled.await {
                Ok((engine, _)) => drop(ended.set(up.get_or_init(|| engine).catalog().fenced().await)),
                Err(error) if REASONS_TO_EXIT.contains(&error.state) => drop(ended.set(error)),
                Err(error) => assert!(is_leaving && error.message.contains("was removed"), "n{machine}: {error}"),
            }
        });
        let node = SimulatedNode {
            process,
            transport,
            engine,
            exit,
            is_paused: false,
            due: self.now(),
            disk_due: None,
            is_disk_hung: false,
        };
        self.machines[machine - 1].node = Some(node);
    }

    /// What a node does first when it is asked to stop. It must be up.
    pub fn give_notice(&mut self, machine: usize) {
        self.note(format_args!("n{machine} gives notice"));
        let node = self.machines[machine - 1].node.as_ref().unwrap();
        let engine = node.engine.get().unwrap().clone();
        node.process.runtime.spawn(async move {
            engine.catalog().give_notice().await;
            engine.hand_work_back().await
        });
    }

    pub fn kill(&mut self, machine: usize) {
        self.note(format_args!("n{machine} is killed"));
        self.stop(machine, false);
    }

    pub fn cut_power(&mut self, machine: usize) {
        self.note(format_args!("n{machine} loses power"));
        self.network().dark.insert(machine);
        self.stop(machine, true);
    }

    fn stop(&mut self, machine: usize, loses_power: bool) {
        self.machines[machine - 1].restart_at = None;
        if let Some(SimulatedNode { transport, engine, .. }) = self.machines[machine - 1].node.take() {
            std::mem::forget((transport, engine));
        }
        self.network().close_all(machine);
        // The dead process still has its files open and locked, so its successor gets copies.
        let (old, new) = (self.machines[machine - 1].dir.clone(), self.new_dir());
        disk::copy(&old, &new, loses_power.then_some(&mut self.random));
        self.replace_dir(machine, new);
    }

    pub fn set_paused(&mut self, machine: usize, is_paused: bool) {
        if let Some(node) = self.machines[machine - 1].node.as_mut().filter(|node| node.is_paused != is_paused) {
            node.is_paused = is_paused;
            self.note(format_args!("n{machine} {}", if is_paused { "is paused" } else { "goes on" }));
        }
    }

    /// While it hangs, nothing that the node hands to its threads for the disk is done. A restart ends that too.
    pub fn set_disk_hung(&mut self, machine: usize, is_hung: bool) {
        if let Some(node) = self.machines[machine - 1].node.as_mut().filter(|node| node.is_disk_hung != is_hung) {
            (node.is_disk_hung, node.disk_due) = (is_hung, None);
            self.note(format_args!("n{machine}'s disk {}", if is_hung { "hangs" } else { "works again" }));
        }
    }

    /// From now on the node can make no new segment. Its part in the catalog is unharmed.
    pub fn refuse_new_files(&mut self, machine: usize) {
        self.note(format_args!("n{machine} can create no files"));
        let partial = self.machines[machine - 1].dir.join("shards/partial");
        fs::remove_dir_all(&partial).and_then(|()| fs::write(partial, "")).unwrap();
    }

    /// Undoes `refuse_new_files`.
    pub fn allow_new_files(&mut self, machine: usize) {
        let partial = self.machines[machine - 1].dir.join("shards/partial");
        fs::remove_file(&partial).and_then(|()| fs::create_dir(partial)).unwrap();
    }

    /// The node must be running.
    pub fn transport(&self, machine: usize) -> &Transport {
        &self.machines[machine - 1].node.as_ref().unwrap().transport
    }

    /// Loses all that any of `senders` sends to any of `receivers`.
    pub fn cut(&mut self, senders: &[usize], receivers: &[usize]) {
        self.note(format_args!("nothing gets from {senders:?} to {receivers:?}"));
        let pairs = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
        self.network().cuts.extend(pairs.filter(|(from, to)| from != to));
    }

    pub fn isolate(&mut self, side: &[usize]) {
        let others = self.machines_but(side);
        self.cut(side, &others);
        self.cut(&others, side);
    }

    pub fn machines_but(&self, side: &[usize]) -> Vec<usize> {
        self.machines().into_iter().filter(|machine| !side.contains(machine)).collect()
    }

    pub fn staying(&self) -> Vec<usize> {
        self.machines_but(self.leaving.as_slice())
    }

    pub fn heal(&mut self) {
        self.note("the network heals");
        self.network().cuts.clear();
    }

    /// A copy of the disk as a loss of power would leave it, like a snapshot of a virtual machine's.
    pub fn copy_disk(&mut self, machine: usize) -> PathBuf {
        self.note(format_args!("n{machine}'s disk is copied"));
        let copy = self.new_dir();
        disk::copy(&self.machines[machine - 1].dir, &copy, Some(&mut self.random));
        copy
    }

    /// The node must not be running.
    pub fn restore_disk(&mut self, machine: usize, copy: &Path) {
        self.note(format_args!("n{machine}'s disk is rolled back"));
        let dir = self.new_dir();
        disk::copy(copy, &dir, None);
        self.replace_dir(machine, dir);
    }

    /// The node must not be running.
    pub fn wipe(&mut self, machine: usize) {
        self.note(format_args!("n{machine} gets an empty disk"));
        let dir = self.new_dir();
        fs::create_dir(&dir).unwrap();
        self.replace_dir(machine, dir);
    }

    /// The two nodes, which must not be running, get each other's address.
    pub fn swap_disks(&mut self, one: usize, other: usize) {
        self.note(format_args!("n{one} and n{other} swap their disks"));
        let [one, other] = self.machines.get_disjoint_mut([one - 1, other - 1]).unwrap();
        std::mem::swap(&mut one.dir, &mut other.dir);
    }

    /// As when the file is found damaged. The node must not be running.
    pub fn lose_catalog(&mut self, machine: usize) {
        self.note(format_args!("n{machine} loses its catalog"));
        let _ = fs::remove_file(self.voter_file(machine));
        let _ = fs::remove_file(self.voter_log(machine));
    }

    /// Both of the voter's files come from a copy of its disk. The node must not be running.
    pub fn put_back_catalog(&self, machine: usize, copy: &Path) {
        for file in [self.voter_file(machine), self.voter_log(machine)] {
            disk::put_back(&copy.join("catalog").join(file.file_name().unwrap()), &file);
        }
    }

    pub fn dir_of(&self, machine: usize) -> &Path {
        &self.machines[machine - 1].dir
    }

    pub fn voter_log(&self, machine: usize) -> PathBuf {
        self.voter_file(machine).with_file_name("voter.wal")
    }

    pub fn voter_file(&self, machine: usize) -> PathBuf {
        self.machines[machine - 1].dir.join("catalog/voter.redb")
    }

    /// An operator tells a node, which must be running, that another is gone for good.
    pub fn write_off(&mut self, told: usize, gone: usize) {
        self.note(format_args!("n{told} is told that n{gone} is gone for good"));
        let node = self.machines[told - 1].node.as_ref().unwrap();
        let transport = node.transport.clone();
        node.process.runtime.spawn(async move { catalog::write_off(&transport, address(told), address(gone)).await });
    }

    pub fn move_wall_clock(&mut self, machine: usize, by: impl FnOnce(Duration) -> Duration) {
        self.machines[machine - 1].wall_clock_start = by(self.machines[machine - 1].wall_clock_start);
    }

    /// For a paused machine: its clocks have not counted so much of the pause.
    pub fn miss_time(&mut self, machine: usize, time: Duration) {
        self.machines[machine - 1].missed += time;
    }

    /// The wall clock goes anywhere within a year, and the steady one leaps ahead, as when a machine wakes up.
    pub fn jump_clocks(&mut self, machine: usize, leap: Duration) {
        self.note(format_args!("n{machine}'s clocks jump, the steady one by {leap:?}"));
        let half_a_year = Duration::from_secs(180 * 86_400);
        self.machines[machine - 1].wall_clock_start =
            self.random.random_range(EPOCH - half_a_year..EPOCH + half_a_year);
        self.machines[machine - 1].leap += leap;
    }

    pub fn await_all_up(&mut self) {
        let starting = |cluster: &Self| {
            Vec::from_iter(cluster.staying().into_iter().filter(|&m| cluster.is_running(m) && !cluster.is_up(m)))
        };
        let are_up = self.run_until(PATIENCE, |cluster| starting(cluster).is_empty());
        assert!(are_up, "{:?} never came up", starting(self));
    }

    pub fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Says whether it came to pass in time.
    pub fn run_until(&mut self, limit: Duration, mut holds: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now() + limit;
        while !holds(self) {
            if self.now() >= end {
                return false;
            }
            self.step(end);
        }
        true
    }

    /// Goes to the next moment at which anything is due, and lets it happen.
    fn step(&mut self, latest: Duration) {
        let awake = self.machines.iter().filter_map(|machine| machine.node.as_ref()).filter(|node| !node.is_paused);
        let due = awake.flat_map(|node| [Some(node.due), node.disk_due]).chain([self.network().next_due()]).flatten();
        let now = due.fold(latest, Duration::min).max(self.now() + Duration::from_micros(1));
        self.network().now = now;
        while let Some(arrival) = { self.network.clone().lock().deliver() } {
            let (Arrival::Connection { machine, .. } | Arrival::Bytes { machine }) = arrival;
            // With nobody listening the pipe is dropped, which refuses the connection.
            let pipe = match arrival {
                Arrival::Connection { end, .. } => Some(Pipe(self.network.clone(), end)),
                Arrival::Bytes { .. } => None,
            };
            if let Some(node) = &mut self.machines[machine - 1].node {
                node.due = now;
                pipe.into_iter().for_each(|pipe| node.transport.accept(pipe));
            }
        }
        for machine in self.machines() {
            self.run_if_due(machine, now);
            self.supervise(machine, now);
        }
    }

    fn supervise(&mut self, machine: usize, now: Duration) {
        if let Some(error) = self.machines[machine - 1].node.as_ref().and_then(|node| node.exit.get().cloned()) {
            self.note(format_args!("n{machine} ends: {error}"));
            let is_expected = match error.state {
                SqlState::OBJECT_IN_USE => self.has_clones,
                SqlState::CATALOG_RECOVERED => self.was_recovered,
                SqlState::INVALID_PARAMETER_VALUE => self.may_be_refused,
                _ => self.may_halt,
            };
            assert!(is_expected, "n{machine} had no reason to end");
            self.stop(machine, false);
            self.machines[machine - 1].exits.push(error);
            self.machines[machine - 1].restart_at = Some(now + RESTART_AFTER);
        } else if self.machines[machine - 1].restart_at.take_if(|due| *due <= now).is_some() {
            self.start(machine);
        }
    }

    fn run_if_due(&mut self, machine: usize, now: Duration) {
        let is_due = |node: &SimulatedNode| !node.is_paused && node.due.min(node.disk_due.unwrap_or(node.due)) <= now;
        if !self.machines[machine - 1].node.as_ref().is_some_and(is_due) {
            return;
        }
        self.enter(machine);
        let node = self.machines[machine - 1].node.as_mut().unwrap();
        if node.disk_due.take_if(|due| *due <= now).is_some() {
            node.process.do_disk_work();
            self.enter(machine);
        }
        let node = self.machines[machine - 1].node.as_mut().unwrap();
        node.process.run();
        node.due = now + TICK;
        if node.process.has_disk_work() && node.disk_due.is_none() && !node.is_disk_hung {
            node.disk_due = Some(now + self.random.random_range(Duration::ZERO..self.longest_disk_wait));
        }
    }

    fn enter(&self, machine: usize) {
        let (now, Machine { leap, missed, wall_clock_start, .. }) = (self.now(), &self.machines[machine - 1]);
        // Code may look a while into the past, which a machine that has just booted does not have.
        system::set_clocks(Duration::from_secs(86_400) + now + *leap - *missed, *wall_clock_start + now - *missed);
        *PRESENT.lock() = (now, machine);
    }

    fn new_dir(&mut self) -> PathBuf {
        self.dirs += 1;
        self.root.join(self.dirs.to_string())
    }

    fn replace_dir(&mut self, machine: usize, dir: PathBuf) {
        let _ = fs::remove_dir_all(std::mem::replace(&mut self.machines[machine - 1].dir, dir));
    }

    pub fn note(&self, what: impl std::fmt::Display) {
        eprintln!("{:10.4} {what}", self.now().as_secs_f64());
    }
}

fn address(machine: usize) -> SocketAddr {
    ([10, 0, crate::full_machines::own_host(machine), 1], machine as u16).into()
}
