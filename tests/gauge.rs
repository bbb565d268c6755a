//! What the kernel says of a cluster's processes. Nothing here asks a node about itself.

use std::{
    fs,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use crate::harness::{Cluster, NodeEntry};

pub const MIB: u64 = 1 << 20;

/// Watches every node's anonymous resident memory.
pub struct Gauge {
    stop: mpsc::SyncSender<()>,
    sampler: JoinHandle<u64>,
}

impl Gauge {
    pub fn start(cluster: &Cluster) -> Self {
        let (nodes, (stop, stopped)) = (cluster.nodes(), mpsc::sync_channel(0));
        let sampler = thread::spawn(move || {
            let mut peak_bytes = 0;
            while stopped.recv_timeout(Duration::from_millis(2)) == Err(RecvTimeoutError::Timeout) {
                peak_bytes = nodes.iter().map(anonymous_bytes).fold(peak_bytes, u64::max);
            }
            // The kernel's own high-water mark catches what fell between two samples. It includes the program's code.
            let marked = |node| status_bytes(node, "VmHWM:").saturating_sub(status_bytes(node, "RssFile:"));
            nodes.iter().map(marked).fold(peak_bytes, u64::max)
        });
        Self { stop, sampler }
    }

    #[track_caller]
    pub fn assert_within(self, budget_mib: u64) {
        drop(self.stop);
        let peak_bytes = self.sampler.join().unwrap();
        println!("The peak was {} of {budget_mib} MiB.", peak_bytes / MIB);
        assert!((MIB..=budget_mib * MIB).contains(&peak_bytes), "a node held {peak_bytes} bytes");
    }
}

pub fn anonymous_bytes(node: &NodeEntry) -> u64 {
    status_bytes(node, "RssAnon:")
}

/// The CPU time of all its threads, in the kernel's ticks of 10 ms.
pub fn cpu_ticks(node: &NodeEntry) -> u64 {
    let stat = fs::read_to_string(format!("/proc/{}/stat", node.pid)).unwrap();
    let fields = stat.rsplit_once(')').unwrap().1.split_whitespace();
    fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
}

/// Spill files have no names, but the kernel remembers the directory in which they were made.
pub fn spill_files(node: &NodeEntry) -> usize {
    let spill = node.data.join("spill");
    open_files(node).iter().filter(|file| file.starts_with(spill.to_str().unwrap())).count()
}

pub fn open_files(node: &NodeEntry) -> Vec<String> {
    let files = fs::read_dir(format!("/proc/{}/fd", node.pid)).into_iter().flatten().flatten();
    files.filter_map(|file| Some(fs::read_link(file.path()).ok()?.display().to_string())).collect()
}

fn status_bytes(node: &NodeEntry, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap_or_default();
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next()?.parse::<u64>().ok());
    kib.unwrap_or(0) << 10
}
