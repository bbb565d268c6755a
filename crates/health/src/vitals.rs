//! A node's own progress. A heartbeat shows only that its sockets are served, so the node also probes its disk with a
//! write and a sync, and each pool of threads with an empty task.

use std::{collections::VecDeque, fmt, time::Duration};

use serde::{Deserialize, Serialize};
use timeouts::{PROBE_STALLED_AFTER, VITALS_WINDOW};

use crate::Ailment;

/// Something without which a node's work does not end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    Disk,
    /// The pool of this name.
    Threads(String),
}

/// How the probes of one resource have fared.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub resource: Resource,
    /// For how long the probe that is under way has seen no progress.
    pub waiting: Duration,
    /// The longest such wait within `VITALS_WINDOW`, the present one included.
    pub longest: Duration,
    /// Whether the last probe that ended gave an error.
    pub is_failing: bool,
}

impl Reading {
    /// What is wrong at this moment, by a fixed limit. It takes a comparison with peers to make that a verdict.
    pub fn symptom(&self) -> Option<Ailment> {
        match self.is_failing {
            true => Some(Ailment::Failing(self.resource.clone())),
            false => (self.waiting >= PROBE_STALLED_AFTER).then(|| Ailment::Stalled(self.resource.clone())),
        }
    }

    /// A resource that stalls again and again has not recovered in between.
    pub fn has_recovered(&self) -> bool {
        !self.is_failing && self.longest < PROBE_STALLED_AFTER
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Disk => "disk",
            Self::Threads(pool) => pool,
        })
    }
}

/// The probes of one resource, of which one at a time is under way.
#[derive(Default)]
pub(crate) struct Probes {
    waiting_since: Option<Duration>,
    /// When each recent wait ended, and how long it was.
    waits: VecDeque<(Duration, Duration)>,
    is_failing: bool,
}

impl Probes {
    /// The wait of an earlier probe that is still under way ends here, and begins again.
    pub fn begin(&mut self, now: Duration) {
        self.end_wait(now);
        self.waiting_since = Some(now);
    }

    pub fn end(&mut self, now: Duration, has_failed: bool) {
        self.end_wait(now);
        self.is_failing = has_failed;
    }

    fn end_wait(&mut self, now: Duration) {
        self.waits.retain(|(ended, _)| now - *ended < VITALS_WINDOW);
        self.waits.extend(self.waiting_since.take().map(|since| (now, now - since)));
    }

    pub fn reading(&self, resource: Resource, now: Duration) -> Reading {
        let waiting = self.waiting_since.map_or(Duration::ZERO, |since| now - since);
        let recent = self.waits.iter().filter(|(ended, _)| now - *ended < VITALS_WINDOW);
        let longest = recent.map(|(_, wait)| *wait).fold(waiting, Duration::max);
        Reading { resource, waiting, longest, is_failing: self.is_failing }
    }
}
