//! A node's own progress. A heartbeat shows only that its sockets are served, so the node also probes its disk with a
//! write and a sync, each pool of threads with an empty task, its CPU with a sleep, and its link with large packets.

use std::{collections::VecDeque, fmt, time::Duration};

use serde::{Deserialize, Serialize};
use timeouts::{
    BADLY_STARVED_DELAY, BADLY_STARVED_LOSS, DISK_HANGS_AFTER, DISK_STALLED_AGAIN_AFTER, HARDLY_RUNS_AFTER, LONG_STOP,
    PROBE_STALLED_AFTER, STARVED_DELAY, STARVED_LOSS, VITALS_WINDOW,
};

use crate::Ailment;

/// The most wakes that the CPU's reading depends on.
const WAKES: usize = 5;

/// After so many in a row, a node that was starved serves its own clients again. They take less than `UNWELL_WAIT`.
const PROMPT_WAKES: usize = 3;

/// A process that is paused once or twice, however long, will run again.
const SEVERAL_STOPS: usize = 3;

/// A sync may wait long for a disk that is busy. But then so many later ones, one after the other, do not end before it.
const OVERTAKING_SYNCS: usize = 4;

/// A node is starved if so many of its last so many wakes were this late. One pause delays only one of them. The longer
/// the delays, the fewer it takes, since statements wait meanwhile.
const STARVED_IF: [(usize, usize, Duration); 3] =
    [(4, WAKES, STARVED_DELAY), (2, 2, BADLY_STARVED_DELAY), (2, 3, LONG_STOP)];

/// Something without which a node's work does not end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    Disk,
    Cpu,
    /// The node's own link, for packets of full size. If none gets through, its peers find it silent.
    Link,
    /// The pool of this name.
    Threads(String),
    /// The reads and writes that the node's work makes. One file can hang on a disk that is otherwise sound.
    Files,
    /// The oldest of the syncs that its work waits for, and of the calls on its voter's file.
    Syncs,
}

/// How the probes of one resource have fared.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub resource: Resource,
    /// For how long the probe that is under way has seen no progress. For the CPU, how late nearly all recent wakes were.
    pub waiting: Duration,
    /// The longest such wait within `VITALS_WINDOW`, the present one included.
    pub longest: Duration,
    /// For the CPU, how late all the short naps within `VITALS_WINDOW` were, together.
    pub lost: Duration,
    /// Whether the last probe that ended gave an error.
    pub is_failing: bool,
    pub is_stalled: bool,
    /// Whether it has been stalled within `VITALS_WINDOW`.
    pub was_stalled: bool,
}

impl Reading {
    /// What is wrong at this moment, by a fixed limit. It takes a comparison with peers to make that a verdict.
    pub fn symptom(&self) -> Option<Ailment> {
        match self.is_failing {
            true => Some(Ailment::Failing(self.resource.clone())),
            false => self.is_stalled.then(|| Ailment::Stalled(self.resource.clone())),
        }
    }

    /// A resource that stalls again and again has not recovered in between.
    pub fn has_recovered(&self) -> bool {
        !self.is_failing && !self.was_stalled
    }
}

/// For how long the resource that has been stalled longest has finished nothing. A starved CPU is slow, but not stuck.
pub(crate) fn longest_stall(readings: &[Reading]) -> Duration {
    let stuck = readings.iter().filter(|reading| reading.is_stalled && reading.resource != Resource::Cpu);
    stuck.map(|reading| reading.waiting).max().unwrap_or_default()
}

impl Resource {
    pub fn is_disk(&self) -> bool {
        matches!(self, Self::Disk | Self::Files | Self::Syncs)
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Disk => "disk",
            Self::Cpu => "cpu",
            Self::Link => "link",
            Self::Files => "files",
            Self::Syncs => "syncs",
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
    /// When the last two probes ended that had waited for `DISK_STALLED_AGAIN_AFTER` to their end.
    slow_ends: [Option<Duration>; 2],
    is_failing: bool,
    /// How many later syncs have ended during the present wait.
    overtaken: usize,
}

impl Probes {
    /// The wait of an earlier probe that is still under way ends here, and begins again.
    pub fn begin(&mut self, now: Duration) {
        self.end_wait(now);
        (self.waiting_since, self.overtaken) = (Some(now), 0);
    }

    pub fn overtake(&mut self) {
        self.overtaken += 1;
    }

    pub fn end(&mut self, now: Duration, has_failed: bool) {
        if self.waiting_since.is_some_and(|since| now - since >= DISK_STALLED_AGAIN_AFTER) {
            self.slow_ends = [self.slow_ends[1], Some(now)];
        }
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
        let slow = self.slow_ends.iter().flatten().filter(|&&ended| now - ended < VITALS_WINDOW).count();
        let recurs = resource == Resource::Disk && slow + usize::from(waiting >= DISK_STALLED_AGAIN_AFTER) >= 2;
        let limit = if recurs { DISK_STALLED_AGAIN_AFTER } else { PROBE_STALLED_AFTER };
        let may_be_busy = resource == Resource::Syncs && self.overtaken < OVERTAKING_SYNCS;
        let is_stalled = waiting >= if may_be_busy { DISK_HANGS_AFTER } else { limit };
        let was_stalled = longest >= limit;
        Reading {
            resource,
            waiting,
            longest,
            lost: Duration::ZERO,
            is_failing: self.is_failing,
            is_stalled,
            was_stalled,
        }
    }
}

/// One wake of the CPU's probe.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wake {
    pub delay: Duration,
    /// The process had a good share of a core meanwhile. So it is busy up to its quota, and not starved.
    pub had_cpu: bool,
    /// How late the short naps since the last wake were, together.
    pub lost: Duration,
    /// The part of that in delays of `STARVED_DELAY` or more.
    pub stopped: Duration,
}

/// The recent wakes of the CPU's probe, each with its time.
#[derive(Default)]
pub(crate) struct Wakes {
    recent: VecDeque<(Duration, Wake)>,
    last_starved: Option<Duration>,
}

impl Wakes {
    pub fn add(&mut self, wake: Wake, now: Duration) {
        self.recent.push_back((now, wake));
        while self.recent.len() > WAKES && now - self.recent[0].0 >= VITALS_WINDOW {
            self.recent.pop_front();
        }
        if self.are_starved() {
            self.last_starved = Some(now);
        }
    }

    fn are_starved(&self) -> bool {
        self.usual_delay() >= STARVED_DELAY || self.stopped() >= STARVED_LOSS && !self.are_prompt_again()
    }

    fn stopped(&self) -> Duration {
        self.recent.iter().filter(|(_, wake)| !wake.had_cpu).map(|(_, wake)| wake.stopped).sum()
    }

    /// Whether one stop was long, or short ones have left the node hardly any time.
    pub fn were_bad(&self) -> bool {
        self.recent.iter().any(|(_, wake)| wake.delay >= BADLY_STARVED_DELAY) || self.stopped() >= BADLY_STARVED_LOSS
    }

    fn usual_delay(&self) -> Duration {
        let delay_by = |(late, of, least): (usize, usize, Duration)| {
            let mut delays = [Duration::ZERO; WAKES];
            let latest = self.recent.iter().rev().take(of);
            delays.iter_mut().zip(latest).filter(|(_, it)| !it.1.had_cpu).for_each(|(slot, it)| *slot = it.1.delay);
            delays.sort_unstable();
            Some(delays[WAKES - late]).filter(|&delay| of == WAKES || delay >= least)
        };
        STARVED_IF.into_iter().filter_map(delay_by).max().unwrap_or_default()
    }

    pub fn are_mostly_stops(&self) -> bool {
        let is_stop = |wake: &Wake| !wake.had_cpu && wake.delay >= BADLY_STARVED_DELAY;
        let stops = self.recent.iter().map(|(_, wake)| *wake).filter(is_stop).map(|wake| wake.delay);
        stops.clone().count() >= SEVERAL_STOPS && stops.sum::<Duration>() >= HARDLY_RUNS_AFTER
    }

    pub fn are_prompt_again(&self) -> bool {
        let is_prompt = |wake: &Wake| wake.had_cpu || wake.delay.max(wake.stopped) < STARVED_DELAY;
        self.recent.iter().rev().take(PROMPT_WAKES).all(|(_, wake)| is_prompt(wake))
    }

    /// None before the first wake.
    pub fn reading(&self, now: Duration) -> Option<Reading> {
        Some(Reading {
            resource: Resource::Cpu,
            waiting: self.usual_delay(),
            longest: self.recent.iter().map(|(_, wake)| wake.delay).max()?,
            lost: self.recent.iter().map(|(_, wake)| wake.lost).sum(),
            is_failing: false,
            is_stalled: self.are_starved(),
            was_stalled: self.last_starved.is_some_and(|at| now - at < VITALS_WINDOW),
        })
    }
}
