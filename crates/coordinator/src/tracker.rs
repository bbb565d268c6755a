//! How a running statement is getting on. It writes here, and `shardline.queries` reads.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use executor::Progress;
use parking_lot::Mutex;
use planner::Outline;
use serde::{Deserialize, Serialize};

/// A stage still joins, sorts and writes after its scans have ended. Only a statement that is done has the progress 1.
const MOST_PROGRESS: f64 = 0.99;

#[derive(Clone, Default)]
pub struct Tracker(Arc<Mutex<Tracked>>);

#[derive(Default)]
struct Tracked {
    totals: Totals,
    waiting: Option<(Wait, Instant)>,
    queued: Duration,
    progress: Option<Progress>,
    stage: u32,
    /// Of the latest attempt. Empty if its plan is too large to keep.
    outlines: Vec<Outline>,
    kept: KeptWork,
    /// Since when its work would be lost to a failure, and how long it had queued by then.
    at_stake: Option<(tokio::time::Instant, Duration)>,
    /// The time of the waves that the present query has kept.
    kept_time: Duration,
    /// Of all of a long query: the share that is kept, and that of the wave which is running.
    wave: Option<(f64, f64)>,
}

/// What a statement has saved from failures, and what it has lost to them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptWork {
    /// Those that have finished. A step that is not divided is one, and so is a round of a COPY.
    pub waves: u32,
    /// The time from the start of work that was thrown away until it was begun again, without waits in the queue.
    pub repeated_seconds: f64,
}

impl KeptWork {
    /// For EXPLAIN ANALYZE.
    pub fn line(self) -> Option<String> {
        let Self { waves, repeated_seconds } = self;
        let repeated = format!("{:.0} ms of work were lost and done again", 1000.0 * repeated_seconds);
        (waves > 0).then(|| format!("Kept work: {waves} waves; {repeated}"))
    }
}

/// Over all stages that ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub attempts: u32,
    /// The most that took part in one stage.
    pub nodes: usize,
    pub wire_bytes: u64,
    /// In core-seconds: the CPU of its operators, and an allowance for its bytes and for the nodes that it woke.
    pub cost_seconds: f64,
    pub spilled_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wait {
    Snapshot,
    ShortQueue,
    HeavyQueue,
    Client,
    Replicas,
}

/// What `Tracker` knows at one moment, but for the profile.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub waiting: Option<Wait>,
    pub queued_seconds: f64,
    pub stage: u32,
    pub progress: Option<f64>,
}

impl Tracker {
    pub async fn waiting<T>(&self, wait: Wait, until: impl Future<Output = T>) -> T {
        self.0.lock().waiting = Some((wait, Instant::now()));
        let outcome = until.await;
        let mut tracked = self.0.lock();
        (tracked.queued, tracked.waiting) = (tracked.queued_so_far(), None);
        outcome
    }

    /// How long the statement has been in the queue.
    pub fn queued(&self) -> Duration {
        self.0.lock().queued_so_far()
    }

    pub fn attempt_starts(&self, totals: Totals, progress: Progress) {
        let tracked = &mut *self.0.lock();
        (tracked.totals, tracked.progress, tracked.stage) = (totals, Some(progress), 0);
        tracked.outlines.clear();
        tracked.kept.repeated_seconds += tracked.restart_stake().as_secs_f64();
    }

    pub fn wave_starts(&self, kept_share: f64, own_share: f64) {
        self.0.lock().wave = Some((kept_share, own_share));
    }

    pub fn wave_is_kept(&self) {
        let tracked = &mut *self.0.lock();
        let took = tracked.restart_stake();
        tracked.kept_time += took;
        tracked.kept.waves += 1;
    }

    pub fn round_is_kept(&self) {
        self.0.lock().kept.waves += 1;
    }

    pub fn kept_work_is_lost(&self) {
        let tracked = &mut *self.0.lock();
        tracked.kept.repeated_seconds += std::mem::take(&mut tracked.kept_time).as_secs_f64();
        tracked.wave = None;
    }

    /// One of the statement's queries has ended.
    pub fn nothing_is_at_stake(&self) {
        let tracked = &mut *self.0.lock();
        (tracked.at_stake, tracked.kept_time, tracked.wave) = (None, Duration::ZERO, None);
    }

    pub fn kept(&self) -> KeptWork {
        self.0.lock().kept
    }

    pub fn repeated(&self) -> Duration {
        Duration::from_secs_f64(self.kept().repeated_seconds)
    }

    /// For work that has no stage.
    pub fn set_totals(&self, totals: Totals) {
        self.0.lock().totals = totals;
    }

    pub fn stage_starts(&self, outline: Option<Outline>) {
        let tracked = &mut *self.0.lock();
        match outline.filter(|_| tracked.outlines.len() == tracked.stage as usize) {
            Some(outline) => tracked.outlines.push(outline),
            None => tracked.outlines.clear(),
        }
        tracked.stage += 1;
    }

    pub fn stage_ends(&self, totals: Totals, complete: impl FnOnce(&mut Outline)) {
        let tracked = &mut *self.0.lock();
        tracked.totals = totals;
        if let Some(outline) = tracked.outlines.last_mut() {
            complete(outline);
        }
    }

    pub fn totals(&self) -> Totals {
        self.0.lock().totals
    }

    pub fn status(&self) -> Status {
        let tracked = self.0.lock();
        let share = tracked.progress.as_ref().filter(|_| tracked.waiting.is_none()).and_then(Progress::share);
        let share = tracked.wave.map(|(kept, own)| kept + own * share.unwrap_or(0.0)).or(share);
        Status {
            waiting: tracked.waiting.map(|(wait, _)| wait),
            queued_seconds: tracked.queued_so_far().as_secs_f64(),
            stage: tracked.stage,
            progress: share.map(|share| share.min(MOST_PROGRESS)),
        }
    }

    /// The outlines, encoded.
    pub fn profile(&self) -> Option<bytes::Bytes> {
        let outlines = &self.0.lock().outlines;
        // A copy has no spare capacity, so its length is what it takes.
        (!outlines.is_empty()).then(|| bytes::Bytes::copy_from_slice(&model::encode(outlines)))
    }
}

impl Tracked {
    /// Gives the time that was at stake until now.
    fn restart_stake(&mut self) -> Duration {
        let queued = self.queued_so_far();
        let earlier = self.at_stake.replace((tokio::time::Instant::now(), queued));
        earlier.map_or(Duration::ZERO, |(since, before)| since.elapsed().saturating_sub(queued.saturating_sub(before)))
    }

    fn queued_so_far(&self) -> Duration {
        self.queued + self.waiting.filter(|(wait, _)| wait.is_queue()).map_or(Duration::ZERO, |(_, at)| at.elapsed())
    }
}

impl Wait {
    pub fn is_queue(self) -> bool {
        matches!(self, Self::ShortQueue | Self::HeavyQueue)
    }

    pub fn reason(self) -> &'static str {
        match self {
            Self::Snapshot => "a snapshot from the catalog's leader",
            Self::ShortQueue => "an admission ticket for short statements",
            Self::HeavyQueue => "an admission ticket for heavy statements",
            Self::Client => "rows from the client",
            Self::Replicas => "a failed node to come back",
        }
    }
}
