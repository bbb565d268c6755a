//! Runs a test once for each seed, each time in a fresh process, so that no global of any library carries over.

use std::{
    env, fmt, fs, mem,
    ops::Range,
    path::{Path, PathBuf},
    process::{self, Command, Stdio},
    sync::LazyLock,
    thread,
};

use nix::libc;
use parking_lot::{Condvar, Mutex};
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

use crate::{cluster::PRESENT, system};

/// Real seconds after which a seed is taken to hang. One takes a few.
const HANG_AFTER_SECONDS: u32 = 900;

/// Planning is recursive, and all nodes share one stack.
const STACK_BYTES: usize = 16 << 20;

/// The cores on which no seed of this process runs. Seeds start and end threads all the time, which takes a lock of the whole
/// kernel. On a virtual machine whose cores are often descheduled, they would mostly spin for it if they used every core.
static FREE_CORES: LazyLock<Mutex<Vec<usize>>> = LazyLock::new(|| Mutex::new(cores_for_seeds()));
static CORE_FREED: Condvar = Condvar::new();

/// A core for one seed. Only one of a seed's threads runs at a time.
struct Turn(usize);

impl Turn {
    /// Binds the calling thread to the core, and so the process that it starts.
    #[expect(unsafe_code, reason = "the features of nix that we use have no wrapper for it")]
    fn wait() -> Self {
        let mut free = FREE_CORES.lock();
        CORE_FREED.wait_while(&mut free, |free| free.is_empty());
        let core = free.pop().unwrap();
        // SAFETY: the set is plain data, and its size is given.
        unsafe {
            let mut set = mem::zeroed();
            libc::CPU_SET(core, &mut set);
            libc::sched_setaffinity(0, size_of_val(&set), &set);
        }
        Self(core)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        FREE_CORES.lock().push(self.0);
        CORE_FREED.notify_one();
    }
}

/// Every second one of those that the process may use.
#[expect(unsafe_code, reason = "the features of nix that we use have no wrapper for it")]
fn cores_for_seeds() -> Vec<usize> {
    // SAFETY: the set is plain data, and its size is given.
    unsafe {
        let mut set = mem::zeroed();
        assert_eq!(libc::sched_getaffinity(process::id() as libc::pid_t, size_of_val(&set), &mut set), 0);
        (0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &set)).step_by(2).collect()
    }
}

pub struct Runner {
    seeds: Range<u64>,
}

#[derive(Debug, PartialEq)]
pub struct Run {
    pub seed: u64,
    pub passed: bool,
    pub output: String,
}

impl Runner {
    /// `SEEDS=from..to` overrides the seeds.
    pub fn new(seeds: Range<u64>) -> Self {
        let parse = |text: String| {
            let (from, to) = text.split_once("..").expect("SEEDS is from..to");
            from.parse().unwrap()..to.parse().unwrap()
        };
        Self { seeds: env::var("SEEDS").map_or(seeds, parse) }
    }

    pub fn expect_no_failure(&self, test: fn(u64, &Path)) {
        let failures: Vec<_> = self.run(test).into_iter().filter(|run| !run.passed).collect();
        assert!(failures.is_empty(), "{} seeds failed. The first:\n{}", failures.len(), failures[0].output);
    }

    /// In a process that was given a `SEED`, it runs that one and never returns.
    pub fn run(&self, test: fn(u64, &Path)) -> Vec<Run> {
        if let Ok(seed) = env::var("SEED") {
            simulate(seed.parse().unwrap(), test);
        }
        let name = thread::current().name().expect("a test's thread has its name").to_owned();
        let (seeds, runs) = (Mutex::new(self.seeds.clone()), Mutex::new(Vec::new()));
        let work = || {
            while let Some(seed) = { seeds.lock().next() } {
                let _turn = Turn::wait();
                let mut command = Command::new(env::current_exe().unwrap());
                command.args([&name, "--exact", "--nocapture", "--test-threads=1"]).env("SEED", seed.to_string());
                let child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
                let root = root_of(child.id());
                let ended = child.wait_with_output().unwrap();
                let _ = fs::remove_dir_all(root);
                let mut output: String = String::from_utf8_lossy(&ended.stderr).into();
                // The alarm leaves no other trace.
                if ended.status.code().is_none() {
                    output += &format!("The seed was ended by {}\n", ended.status);
                }
                eprintln!("SEED={seed}: {}", output.lines().last().unwrap_or_default().trim());
                runs.lock().push(Run { seed, passed: ended.status.success(), output });
            }
        };
        thread::scope(|scope| cores_for_seeds().iter().for_each(|_| drop(scope.spawn(work))));
        let mut runs = runs.into_inner();
        runs.sort_by_key(|run| run.seed);
        runs
    }
}

fn simulate(seed: u64, test: fn(u64, &Path)) -> ! {
    let root = root_of(process::id());
    let _ = fs::remove_dir_all(&root);
    fs::create_dir(&root).unwrap();
    nix::unistd::alarm::set(HANG_AFTER_SECONDS);
    if let Ok(filter) = EnvFilter::try_from_env("SHARDLINE_LOG") {
        let present: fn(&mut Writer) -> fmt::Result = |writer| {
            let (now, machine) = *PRESENT.lock();
            write!(writer, "{:10.4} n{machine}", now.as_secs_f64())
        };
        let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(present);
        log.with_ansi(false).with_writer(std::io::stderr).init();
    }
    // A panic in a node's task fails the seed too.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{}", panic.to_string().replace('\n', " "));
        end(1)
    }));
    system::take_over(seed);
    // A new thread has drawn none of its random numbers yet.
    let simulation = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || test(seed, &root));
    simulation.unwrap().join().unwrap();
    end(0)
}

fn end(code: i32) -> ! {
    let _ = fs::remove_dir_all(root_of(process::id()));
    process::exit(code)
}

/// Paths get into error messages, and so into the trace: all have one length.
fn root_of(process: u32) -> PathBuf {
    format!("/dev/shm/shardline-simulation-{process:010}").into()
}
