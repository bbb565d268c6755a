//! What the Linux kernel says of a cluster on this machine. Elsewhere the figures are zero.

use std::{
    collections::HashMap,
    fs,
    ops::Sub,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const SAMPLE_EVERY: Duration = Duration::from_millis(10);

/// With hundreds of nodes, sampling slows down so as to take no more than this share of one core.
const SAMPLING_ONE_IN: u32 = 10;

/// The nodes' processes. Memory is what they have resident and anonymous.
#[derive(Clone)]
pub struct Processes(Arc<Watched>);

struct Watched {
    /// Each process, and its CPU time as last seen, which outlasts it.
    nanos: Mutex<HashMap<u32, u64>>,
    peak_bytes: AtomicU64,
}

impl Processes {
    pub fn watch(pids: impl IntoIterator<Item = u32>) -> Self {
        let processes = Self(Arc::new(Watched { nanos: Mutex::default(), peak_bytes: 0.into() }));
        processes.add(pids);
        let watched = Arc::downgrade(&processes.0);
        thread::spawn(move || {
            while let Some(processes) = watched.upgrade().map(Self) {
                let started = Instant::now();
                processes.0.peak_bytes.fetch_max(processes.most_bytes(), Relaxed);
                thread::sleep(SAMPLE_EVERY.max(started.elapsed() * SAMPLING_ONE_IN));
            }
        });
        processes
    }

    pub fn add(&self, pids: impl IntoIterator<Item = u32>) {
        self.0.nanos.lock().extend(pids.into_iter().map(|pid| (pid, 0)));
    }

    /// The most that any one has had since the start.
    pub fn peak_bytes(&self) -> u64 {
        self.0.peak_bytes.load(Relaxed)
    }

    /// The most that any one has now.
    pub fn most_bytes(&self) -> u64 {
        self.bytes().max().unwrap_or(0)
    }

    pub fn all_bytes(&self) -> u64 {
        self.bytes().sum()
    }

    fn bytes(&self) -> impl Iterator<Item = u64> {
        let pids: Vec<_> = self.0.nanos.lock().keys().copied().collect();
        pids.into_iter().map(|pid| number_after("RssAnon:", &format!("/proc/{pid}/status")) << 10)
    }

    /// Of all of them together, the kernel's work for them included.
    pub fn cpu_seconds(&self) -> f64 {
        let mut nanos = self.0.nanos.lock();
        nanos.iter_mut().for_each(|(&pid, nanos)| *nanos = cpu_nanos(pid).unwrap_or(*nanos));
        nanos.values().sum::<u64>() as f64 / 1e9
    }
}

/// Counters that only grow. The difference of two is what was used between them.
#[derive(Clone, Copy)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub driver_cpu_seconds: f64,
    pub loopback_bytes: f64,
}

impl Usage {
    pub fn so_far(processes: &Processes) -> Self {
        let driver_cpu_seconds = cpu_nanos(std::process::id()).unwrap_or(0) as f64 / 1e9;
        Self { cpu_seconds: processes.cpu_seconds(), driver_cpu_seconds, loopback_bytes: loopback_bytes() as f64 }
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, before: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - before.cpu_seconds,
            driver_cpu_seconds: self.driver_cpu_seconds - before.driver_cpu_seconds,
            loopback_bytes: self.loopback_bytes - before.loopback_bytes,
        }
    }
}

/// What the nodes keep on disk. The catalog's bytes are among `bytes`.
#[derive(Default)]
pub struct Files {
    pub count: u64,
    pub bytes: u64,
    pub catalog_bytes: u64,
}

impl Files {
    pub fn under(directories: &[PathBuf]) -> Self {
        let mut files = Self::default();
        directories.iter().for_each(|directory| files.add(directory, false));
        files
    }

    /// Files come and go meanwhile, and those that have gone do not count.
    fn add(&mut self, directory: &Path, is_catalog: bool) {
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            if metadata.is_dir() {
                self.add(&entry.path(), is_catalog || entry.file_name() == "catalog");
            } else {
                self.count += 1;
                self.bytes += metadata.len();
                self.catalog_bytes += if is_catalog { metadata.len() } else { 0 };
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn cpu_nanos(pid: u32) -> Option<u64> {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid as i32)).ok()?;
    Some(Duration::from(clock.now().ok()?).as_nanos() as u64)
}

#[cfg(not(target_os = "linux"))]
fn cpu_nanos(_: u32) -> Option<u64> {
    None
}

pub fn loopback_bytes() -> u64 {
    number_after("lo:", "/proc/net/dev")
}

fn number_after(label: &str, path: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap_or_default();
    let rest = text.lines().find_map(|line| line.trim_start().strip_prefix(label));
    rest.and_then(|rest| rest.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
