//! What this machine has to offer.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use server::CoreTimes;

use crate::{cgroup, size::Size};

/// Assumed where the system does not say.
const USUAL_MEMORY: Size = Size(8 << 30);

/// Far more than a node's connections and segments need. Some systems refuse to grant "unlimited".
const OPEN_FILES: u64 = 1 << 20;

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Of the cores that this process may run on, whoever has used them. Only Linux tells.
pub fn core_times() -> Option<CoreTimes> {
    core_times_in(&fs::read_to_string("/proc/stat").ok()?, &fs::read_to_string("/proc/self/status").ok()?)
}

fn core_times_in(stat: &str, status: &str) -> Option<CoreTimes> {
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse::<usize>().ok()?..=last.parse().ok()?)
    };
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    let allowed: Vec<_> = allowed.trim().split(',').map(range).collect::<Option<_>>()?;
    let mut times = CoreTimes::default();
    for (core, ticks) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
        if core.parse().is_ok_and(|core| allowed.iter().any(|range| range.contains(&core))) {
            let ticks: Vec<u64> = ticks.split(' ').map(|it| it.parse().ok()).collect::<Option<_>>()?;
            let [user, nice, system, idle, disk_wait, interrupts, soft_interrupts, stolen] = *ticks.first_chunk()?;
            times.busy += user + nice + system + interrupts + soft_interrupts + stolen;
            times.idle += idle + disk_wait;
        }
    }
    Some(times)
}

/// The machine's memory, or what the process's cgroups allow if that is less.
pub fn memory() -> Size {
    memory_by(|path| fs::read_to_string(path).unwrap_or_default())
}

fn memory_by(read: impl Fn(&Path) -> String) -> Size {
    let number = |(path, label): (PathBuf, &str)| {
        read(&path).lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse::<usize>().ok()
    };
    let machine = number(("/proc/meminfo".into(), "MemTotal:")).map(|kib| kib << 10);
    let limits = cgroup::memory_limits(&read("/proc/self/cgroup".as_ref()), &read("/proc/self/mountinfo".as_ref()));
    limits.into_iter().filter_map(number).chain(machine).min().map_or(USUAL_MEMORY, Size)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// On a machine of 1,024 bytes. The files are in `/sys/fs/cgroup`.
    fn memory_in(cgroup: &str, mounts: &str, files: &[(&str, &str)]) -> usize {
        let own =
            [("/proc/meminfo", "MemTotal: 1 kB"), ("/proc/self/cgroup", cgroup), ("/proc/self/mountinfo", mounts)];
        let find = |path: &Path| own.iter().chain(files).find(|file| Path::new("/sys/fs/cgroup").join(file.0) == path);
        memory_by(|path| find(path).map_or("", |file| file.1).into()).0
    }

    #[test]
    fn only_the_cores_that_the_process_may_use_count_and_stolen_time_is_busy() {
        let core = |name: &str| format!("cpu{name} 1 2 4 100 200 8 16 32 1 1\n");
        let stat = [" ", "0", "1", "2", "3", "10"].map(core).concat() + "intr 5 0\n";
        let times = core_times_in(&stat, "Cpus_allowed:\t406\nCpus_allowed_list:\t1-2,10\n");
        assert_eq!((times, core_times_in(&stat, "")), (Some(CoreTimes { busy: 189, idle: 900 }), None));
    }

    #[test]
    fn the_least_limit_of_a_cgroup_and_its_ancestors_counts() {
        let files = [("a/memory.max", "500\n"), ("a/b/memory.max", "max\n"), ("a/c/memory.high", "400\n")];
        assert_eq!(["0::/", "0::/a/b", "0::/a/c"].map(|cgroup| memory_in(cgroup, "", &files)), [1024, 500, 400]);
        assert_eq!(memory_in("0::/", "", &[("memory.max", "300")]), 300);
    }

    #[test]
    fn so_does_that_of_the_first_version() {
        let files =
            [("memory/memory.limit_in_bytes", "9223372036854771712"), ("memory/a/memory.limit_in_bytes", "500")];
        assert_eq!(memory_in("5:cpu:/x\n4:blkio,memory:/a/b\n0::/", "", &files), 500);
        assert_eq!(memory_in("5:cpu:/a\n4:memory:/x", "", &files), 1024);
        let container = "30 25 0:26 /pods/7 /sys/fs/cgroup/memory rw shared:9 - cgroup cgroup rw,memory";
        assert_eq!(memory_in("4:memory:/pods/7/a", container, &files), 500);
        let hidden = [("memory/memory.stat", "cache 1\nhierarchical_memory_limit 200")];
        assert_eq!(memory_in("4:memory:/pods/7", container, &hidden), 200);
    }
}
