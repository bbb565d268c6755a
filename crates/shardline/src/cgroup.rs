//! The limit that Linux's control groups put on this process's memory.

use std::path::{Path, PathBuf};

/// Each is a file, and what stands before the number on its line. Beyond `memory.high` a process all but stops.
const LIMITS_V2: [(&str, &str); 2] = [("memory.max", ""), ("memory.high", "")];

/// The second covers the ancestors that a container cannot see.
const LIMITS_V1: [(&str, &str); 2] = [("memory.limit_in_bytes", ""), ("memory.stat", "hierarchical_memory_limit ")];

/// Where the limits of the process's cgroup and of its ancestors may stand. Most of these files will not exist.
///
/// The arguments are the texts of `/proc/self/cgroup` and `/proc/self/mountinfo`.
pub fn memory_limits(memberships: &str, mounts: &str) -> Vec<(PathBuf, &'static str)> {
    let mut found = Vec::new();
    for (controllers, cgroup) in memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(':')) {
        let (file_system, usual, limits) = match controllers {
            "" => ("cgroup2", "/sys/fs/cgroup", LIMITS_V2),
            _ if controllers.split(',').any(|name| name == "memory") => ("cgroup", "/sys/fs/cgroup/memory", LIMITS_V1),
            _ => continue,
        };
        for (root, mount_point) in mounts.lines().filter_map(|line| mount(line, file_system)).chain([("/", usual)]) {
            for ancestor in Path::new(cgroup).strip_prefix(root).into_iter().flat_map(Path::ancestors) {
                found.extend(limits.map(|(file, label)| (Path::new(mount_point).join(ancestor).join(file), label)));
            }
        }
    }
    found
}

/// The cgroup that a line of `mountinfo` mounts, and where. A container has its own mounted, and not the root.
fn mount<'a>(line: &'a str, file_system: &str) -> Option<(&'a str, &'a str)> {
    let (place, source) = line.split_once(" - ")?;
    let mut fields = place.split(' ').skip(3);
    fields.next().zip(fields.next()).filter(|_| source.split(' ').next() == Some(file_system))
}
