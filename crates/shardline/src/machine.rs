//! What this machine has to offer.

use std::{fs, thread};

use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::size::Size;

/// Assumed where the system does not say.
const USUAL_MEMORY: Size = Size(8 << 30);

/// Far more than a node's connections and segments need. Some systems refuse to grant "unlimited".
const OPEN_FILES: u64 = 1 << 20;

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// The machine's memory, or the container's if that is less.
pub fn memory() -> Size {
    let number = |path, line: &str| {
        let text = fs::read_to_string(path).ok()?;
        text.lines().find_map(|found| found.strip_prefix(line))?.split_whitespace().next()?.parse::<usize>().ok()
    };
    let machine = number("/proc/meminfo", "MemTotal:").map(|kib| kib << 10);
    let container = number("/sys/fs/cgroup/memory.max", "");
    machine.into_iter().chain(container).min().map_or(USUAL_MEMORY, Size)
}

pub fn host_name() -> String {
    nix::unistd::gethostname().map_or_else(|_| "localhost".into(), |name| name.to_string_lossy().into())
}

/// The usual soft limit, 1,024, is less than one connection for each peer. A refusal leaves the limit as it was.
pub fn raise_open_files_limit() {
    if let Ok((soft, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        setrlimit(Resource::RLIMIT_NOFILE, hard.min(OPEN_FILES).max(soft), hard).ok();
    }
}
