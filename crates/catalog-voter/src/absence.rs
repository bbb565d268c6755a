//! A voter that is restored together with its memory, as from a live snapshot of a virtual machine, does not start, and so
//! would ask for no `vote_fence`. Only clocks can show that it was away. When they do, it stops Raft and starts again.
//!
//! The running voters keep a *common clock*: each advances it by its own steady clock, sends it with every message, and
//! takes on any later reading that it hears. Delays only make a reading earlier. So one that is far ahead shows time that
//! has passed without this voter, whatever the wall clocks say.
//!
//! A false alarm costs what a restart does. Nothing here lets a voter do what it otherwise could not.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use model::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use timeouts::{LONGEST_VOTER_PAUSE, MISSED_TIME_SHOWS, RAFT_ANSWER};
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Steady clocks gain or lose less than one part in so many. That adds up only while a voter hears no other.
const DRIFT_IS_ONE_IN: u32 = 1000;

#[derive(Clone, Default)]
pub struct AbsenceDetector {
    /// None while this node has no part in Raft.
    clocks: Arc<Mutex<Option<Clocks>>>,
    /// It is kept until Raft starts again.
    alarm: Arc<Mutex<Option<Alarm>>>,
}

/// The answer that showed an absence.
struct Alarm {
    from: NodeId,
    common: Duration,
    heard_at: Instant,
}

/// What a running voter sends with its messages and answers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    common: Duration,
    is_wall_clock_stepped: bool,
}

/// As they were at the last look.
struct Clocks {
    steady: Instant,
    wall: SystemTime,
    /// None until this voter hears it, or starts it.
    common: Option<Duration>,
    /// Since the last reading was heard.
    silence: Duration,
    /// When it was set forward, as after a restore. The next voter that speaks shows whether time was missed.
    wall_clock_stepped_at: Option<Duration>,
    is_running: bool,
    /// What showed that this voter was away.
    absence: Option<&'static str>,
}

impl AbsenceDetector {
    /// Before the voter hears the witnesses, which makes up for any earlier absence.
    pub fn begin(&self) {
        let (steady, wall) = (Instant::now(), SystemTime::now());
        let (common, silence, wall_clock_stepped_at, is_running, absence) = Default::default();
        *self.clocks.lock() =
            Some(Clocks { steady, wall, common, silence, wall_clock_stepped_at, is_running, absence });
    }

    /// Once the witnesses have been heard. A learner is none of them, and may have its clock from before all voters restarted.
    /// If that is why this voter has started again, it takes the clock on, or the learner's next answer would stop it too.
    pub fn catch_up_with_learner(&self, is_voter: impl FnOnce(NodeId) -> bool) {
        let Some(alarm) = self.alarm.lock().take().filter(|alarm| !is_voter(alarm.from)) else { return };
        self.look(|clocks| clocks.common = clocks.common.max(Some(alarm.common + alarm.heard_at.elapsed())));
    }

    /// When Raft starts.
    pub fn run(&self) {
        self.look(|clocks| (clocks.common, clocks.is_running) = (clocks.common.or(Some(Duration::ZERO)), true));
    }

    pub fn end(&self) {
        *self.clocks.lock() = None;
    }

    /// A process that wakes up may take its tasks in any order, so each of them asks before it acts as a voter.
    pub fn absence(&self) -> Option<&'static str> {
        self.look(|clocks| clocks.absence)?
    }

    pub async fn until_absent(&self) -> &'static str {
        loop {
            match self.absence() {
                Some(absence) => return absence,
                None => sleep(LOOK_EVERY / 4).await,
            }
        }
    }

    /// Tells a long wait from a long pause.
    pub async fn keep_looking(&self) -> Infallible {
        loop {
            sleep(LOOK_EVERY).await;
            self.absence();
        }
    }

    pub fn reading(&self) -> Option<Reading> {
        let read = |clocks: &mut Clocks| {
            let common = clocks.common.filter(|_| clocks.is_running && clocks.absence.is_none())?;
            let common = common.saturating_sub(clocks.drift());
            Some(Reading { common, is_wall_clock_stepped: clocks.wall_clock_stepped_at.is_some() })
        };
        self.look(read)?
    }

    /// Fails if the reading is older than any answer is waited for. Its sender may be a restored leader, which would
    /// number new entries as it did those that it has forgotten.
    pub fn hear(&self, reading: Option<Reading>) -> Result<()> {
        match reading.and_then(|reading| self.look(|clocks| clocks.hear(reading))) {
            Some(false) => Err(Error::new(SqlState::NODE_UNAVAILABLE, "a voter's message is from too long ago")),
            _ => Ok(()),
        }
    }

    pub fn hear_answer(&self, from: NodeId, reading: Option<Reading>) -> Result<()> {
        let (was_present, heard) = (self.absence().is_none(), self.hear(reading));
        if let Some(Reading { common, .. }) = reading.filter(|_| was_present && self.absence().is_some()) {
            *self.alarm.lock() = Some(Alarm { from, common, heard_at: Instant::now() });
        }
        heard
    }

    fn look<T>(&self, then: impl FnOnce(&mut Clocks) -> T) -> Option<T> {
        let mut clocks = self.clocks.lock();
        let clocks = clocks.as_mut()?;
        let (steady, wall) = (Instant::now(), SystemTime::now());
        let passed = steady - std::mem::replace(&mut clocks.steady, steady);
        let passed_on_wall = wall.duration_since(std::mem::replace(&mut clocks.wall, wall)).unwrap_or_default();
        clocks.common = clocks.common.map(|common| common + passed);
        clocks.silence += passed;
        if passed_on_wall > passed + MISSED_TIME_SHOWS {
            clocks.wall_clock_stepped_at = Some(clocks.common.unwrap_or_default());
        }
        if passed > LONGEST_VOTER_PAUSE {
            clocks.absence = Some("it has not run for long");
        }
        Some(then(clocks))
    }
}

impl Clocks {
    /// How far `common` may be off, either way. That of a short silence is left to `MISSED_TIME_SHOWS`.
    fn drift(&self) -> Duration {
        self.silence.saturating_sub(MISSED_TIME_SHOWS) / DRIFT_IS_ONE_IN
    }

    /// Whether the reading is recent.
    fn hear(&mut self, theirs: Reading) -> bool {
        let drift = self.drift();
        let own = self.common.map_or(theirs.common, |common| common.saturating_sub(drift));
        (self.common, self.silence) = (Some(own.max(theirs.common)), Duration::ZERO);
        if theirs.common > own + 2 * drift + MISSED_TIME_SHOWS {
            self.absence = Some("more time has passed for another voter");
        } else if self.wall_clock_stepped_at.is_some() && theirs.is_wall_clock_stepped {
            self.absence = Some("its wall clock and another voter's have both been set forward");
        } else if own <= theirs.common + MISSED_TIME_SHOWS {
            // A message that was in the snapshot shows nothing.
            self.wall_clock_stepped_at.take_if(|stepped| theirs.common > *stepped + LOOK_EVERY);
        }
        own <= theirs.common + RAFT_ANSWER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_leader_is_refused_and_learns_why_from_the_answer() {
        let [leader, follower] = [0, 600].map(|seconds| {
            let voter = AbsenceDetector::default();
            voter.begin();
            voter.hear(Some(Reading { common: Duration::from_secs(seconds), is_wall_clock_stepped: false })).unwrap();
            voter.run();
            voter
        });
        assert!(follower.hear(leader.reading()).is_err() && follower.absence().is_none());
        leader.hear(follower.reading()).unwrap();
        assert!(leader.absence().is_some() && leader.reading().is_none());
    }

    #[test]
    fn clocks_that_drifted_apart_while_a_voter_was_cut_off_show_no_absence() {
        let week = Duration::from_secs(7 * 86_400);
        let running = |common, silence| {
            let voter = AbsenceDetector::default();
            voter.begin();
            voter.run();
            voter.look(|clocks| (clocks.common, clocks.silence) = (Some(common), silence));
            voter
        };
        for (counted, was_away) in [(week + week / 10_000, false), (week - week / 10_000, false), (week / 2, true)] {
            for speaks_first in [false, true] {
                let (cut_off, other) = (running(counted, counted), running(week, Duration::ZERO));
                let [first, second] = if speaks_first { [&cut_off, &other] } else { [&other, &cut_off] };
                for (speaker, hearer) in [(first, second), (second, first), (first, second)] {
                    let _ = hearer.hear(speaker.reading());
                }
                assert_eq!((cut_off.absence().is_some(), other.absence()), (was_away, None), "{counted:?}");
            }
        }
    }
}
