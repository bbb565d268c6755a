//! What the Linux kernel says of a cluster on this machine. Elsewhere the figures are zero.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

const SAMPLE_EVERY: Duration = Duration::from_millis(10);

/// The most anonymous resident memory that any of some processes has had since the start.
pub struct PeakMemory(Arc<AtomicU64>);

impl PeakMemory {
    pub fn watch(pids: Vec<u32>) -> Self {
        let peak = Arc::new(AtomicU64::new(0));
        let watched = Arc::downgrade(&peak);
        thread::spawn(move || {
            while let Some(peak) = watched.upgrade() {
                for pid in &pids {
                    peak.fetch_max(number_after("RssAnon:", &format!("/proc/{pid}/status")) << 10, Relaxed);
                }
                thread::sleep(SAMPLE_EVERY);
            }
        });
        Self(peak)
    }

    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub fn loopback_bytes() -> u64 {
    number_after("lo:", "/proc/net/dev")
}

fn number_after(label: &str, path: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap_or_default();
    let rest = text.lines().find_map(|line| line.trim_start().strip_prefix(label));
    rest.and_then(|rest| rest.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
