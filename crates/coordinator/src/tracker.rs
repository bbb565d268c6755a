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
