//! What Linux says of the nodes' processes. Nothing here asks a node about itself.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::time::{Instant, sleep};

const SAMPLE_EVERY: Duration = Duration::from_millis(4);

/// Listing a process's children takes a read for each of its threads, so it is done for only one sample in so many.
const CHILDREN_ONE_IN: usize = 10;

/// A node that holds this many times its budget is killed, to spare the machine.
const KILLED_AT_BUDGETS: usize = 12;

/// A node is quiet if it uses less than a tenth of a core in each of some windows in a row.
const WINDOW: Duration = Duration::from_millis(50);
const QUIET_WINDOWS: u32 = 2;

const RESET_HIGH_WATER_MARK: &str = "5";

/// The unit of CPU time in /proc.
const TICK: Duration = Duration::from_millis(10);

pub struct Processes {
    pids: Vec<u32>,
    /// The most that any one has held, with its children.
    peak_bytes: Arc<AtomicUsize>,
}

/// A moment, and the CPU time that each process had used by then.
pub struct Mark(Instant, Vec<Duration>);

impl Processes {
    pub fn watch(pids: Vec<u32>, budget_bytes: usize) -> Self {
        let peak_bytes = Arc::new(AtomicUsize::new(0));
        let (peak, watched) = (Arc::downgrade(&peak_bytes), pids.clone());
        thread::spawn(move || {
            let mut families = Vec::new();
            for (sample, peak) in (0..).map_while(|sample| Some((sample, peak.upgrade()?))) {
                if sample % CHILDREN_ONE_IN == 0 {
                    families = watched.iter().map(|&pid| (pid, children(pid))).collect();
                }
                for (pid, children) in &families {
                    let bytes = children.iter().chain([pid]).map(|&pid| resident_bytes(pid)).sum();
                    peak.fetch_max(bytes, Relaxed);
                    if bytes > budget_bytes * KILLED_AT_BUDGETS {
                        kill(Pid::from_raw(*pid as i32), Signal::SIGKILL).ok();
                    }
                }
                thread::sleep(SAMPLE_EVERY);
            }
        });
        Self { pids, peak_bytes }
    }

    /// The peak since the last call. The kernel's own high-water mark catches what fell between two samples.
    pub fn take_peak_bytes(&self) -> usize {
        let marked = |&pid: &u32| {
            let bytes = status_bytes(pid, &["VmHWM:"]).saturating_sub(status_bytes(pid, &["RssFile:"]));
            fs::write(format!("/proc/{pid}/clear_refs"), RESET_HIGH_WATER_MARK).map_or(0, |()| bytes)
        };
        self.pids.iter().map(marked).fold(self.peak_bytes.swap(0, Relaxed), usize::max)
    }

    pub fn are_alive(&self) -> bool {
        self.pids.iter().all(|&pid| resident_bytes(pid) > 0)
    }

    pub fn mark(&self) -> Mark {
        Mark(Instant::now(), self.pids.iter().map(|&pid| cpu_time(pid)).collect())
    }

    /// Waits until all are quiet. Gives how long the busiest went on working after `since`.
    ///
    /// That is the time on the clock, or the CPU time if it is less: a node that waited for a core on a crowded
    /// machine was not working.
    pub async fn until_quiet(&self, since: &Mark, patience: Duration) -> Result<Duration> {
        let (mut last, mut quiet_windows) = (self.mark(), 0);
        let mut busy_until = last.0;
        while quiet_windows < QUIET_WINDOWS {
            ensure!(busy_until - since.0 < patience, "a node was still at work after {patience:?}");
            sleep(WINDOW).await;
            let now = self.mark();
            let is_quiet = now.most_cpu_since(&last) <= TICK && !self.pids.iter().any(|&pid| is_runnable(pid));
            (quiet_windows, busy_until) = if is_quiet { (quiet_windows + 1, busy_until) } else { (0, now.0) };
            last = now;
        }
        Ok((busy_until - since.0).min(last.most_cpu_since(since)))
    }
}

impl Mark {
    fn most_cpu_since(&self, earlier: &Self) -> Duration {
        self.1.iter().zip(&earlier.1).map(|(now, then)| now.saturating_sub(*then)).max().unwrap_or_default()
    }
}

/// A process that has ended has empty files.
fn read(path: String) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

fn resident_bytes(pid: u32) -> usize {
    status_bytes(pid, &["RssAnon:", "RssShmem:"])
}

fn status_bytes(pid: u32, labels: &[&str]) -> usize {
    let status = read(format!("/proc/{pid}/status"));
    let fields = status.lines().filter_map(|line| labels.iter().find_map(|label| line.strip_prefix(label)));
    fields.filter_map(|rest| rest.split_whitespace().next()?.parse::<usize>().ok()).sum::<usize>() << 10
}

/// The file of this name of each of a process's threads.
fn of_threads(pid: u32, file: &str) -> impl Iterator<Item = String> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.map(move |thread| read(format!("{}/{file}", thread.path().display())))
}

/// Between vfork and exec a child shows its parent's memory and command line, and is left out.
fn children(pid: u32) -> Vec<u32> {
    let command = |pid: u32| read(format!("/proc/{pid}/cmdline"));
    let listed = of_threads(pid, "children").collect::<Vec<_>>().join(" ");
    listed.split_whitespace().filter_map(|child| child.parse().ok()).filter(|&it| command(it) != command(pid)).collect()
}

/// The fields of a `stat` file from the third on. The second may contain anything.
fn stat_fields(stat: &str) -> impl Iterator<Item = &str> {
    stat.rsplit_once(')').map_or("", |(_, rest)| rest).split_whitespace()
}

/// With that of its children, living or ended.
fn cpu_time(pid: u32) -> Duration {
    let own = |pid: u32| -> u32 {
        stat_fields(&read(format!("/proc/{pid}/stat"))).skip(11).take(4).filter_map(|it| it.parse::<u32>().ok()).sum()
    };
    TICK * children(pid).into_iter().chain([pid]).map(own).sum()
}

fn is_runnable(pid: u32) -> bool {
    of_threads(pid, "stat").any(|stat| stat_fields(&stat).next() == Some("R"))
}
