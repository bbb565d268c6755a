//! The leader keeps asking the voters for their clocks and their free space, and gives each commit a `Decision` from those.

use std::{collections::BTreeMap, convert::Infallible, path::Path, time::Duration};

use catalog_copy::{node::CatalogNode, now_micros, protocol::Request};
use catalog_state::{
    Began, Change, Decision, VoterRoom,
    state::{Command, history, moments},
};
use futures::future::join_all;
use memory::DiskSpace;
use model::{ClusterVersion, Error, NodeId, Result, SqlState, TableId};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{clock::Clock, disk::blocking, raft::Vote, verdicts::call, voter::Voter};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A later answer says too little about the voter's clock. A new leader's first commits wait this long for the answers.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);

/// What a disk had free says nothing after this long.
const ROOM_KNOWN_FOR: Duration = Duration::from_secs(10);

/// While a majority has room, past states may take so much of a voter that is short, or else go by all that it has free.
const SMALL_STATES_BYTES: u64 = 4 << 20;

/// The answer to `Request::Gauges`.
#[derive(Serialize, Deserialize)]
pub struct Gauges {
    wall_micros: i64,
    disk: Option<Free>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Free {
    bytes: u64,
    /// Half of the disk's reserve is only for commits that make room.
    growth_bytes: u64,
}

/// What the leader has heard.
#[derive(Default)]
pub struct Survey {
    /// The start of the steady clock, and of the first survey.
    began: Option<Instant>,
    clock: Clock,
    disks: BTreeMap<NodeId, (Free, Instant)>,
}

impl Survey {
    fn steady_micros(&mut self, at: Instant) -> i64 {
        (at - *self.began.get_or_insert(at)).as_micros() as i64
    }

    /// The steady clock and the wall clock. A thread that is put aside between the two would see a jump.
    fn read_clocks(&mut self) -> (i64, i64) {
        let read = |_| {
            let (before, wall) = (Instant::now(), now_micros());
            (before.elapsed(), before, wall)
        };
        let (_, steady, wall) = [0, 1].map(read).into_iter().min().expect("there are two");
        (self.steady_micros(steady), wall)
    }

    fn room(&self, own: Option<Free>) -> VoterRoom {
        let known = self.disks.values().filter(|(_, at)| at.elapsed() < ROOM_KNOWN_FOR).map(|(free, _)| *free);
        let mut disks = Vec::from_iter(known.chain(own));
        disks.sort_by_key(|free| (free.growth_bytes, free.bytes));
        let Some(fullest) = disks.first() else { return VoterRoom::UNLIMITED };
        let usual = disks[(disks.len() - 1) / 2];
        let history_bytes = fullest.growth_bytes.max(usual.growth_bytes.min(SMALL_STATES_BYTES.max(2 * fullest.bytes)));
        VoterRoom { free_bytes: usual.bytes, growth_bytes: usual.growth_bytes, history_bytes }
    }
}

impl Voter {
    /// No answer waits for the disk, which may hang.
    pub(super) async fn watch_free_space(&self, dir: &Path) -> Infallible {
        loop {
            let dir = dir.to_owned();
            let space = blocking(move || DiskSpace::of(&dir)).await.ok();
            let free = |space: DiskSpace| Free { bytes: space.free_bytes, growth_bytes: space.catalog_growth_bytes() };
            *self.free_space.lock() = space.map(free);
            sleep(LOOK_EVERY).await;
        }
    }

    pub(super) fn gauges(&self) -> Gauges {
        Gauges { wall_micros: now_micros(), disk: *self.free_space.lock() }
    }

    pub(super) async fn survey_voters(&self, node: &CatalogNode) -> Infallible {
        let mut applied = self.machine.applied();
        let _ = applied.wait_for(|applied| applied.cluster_version >= ClusterVersion::V10).await;
        if let Some((micros, applied_at)) = self.machine.last_sure_time() {
            let survey = &mut self.office.lock().survey;
            let steady = survey.steady_micros(Instant::now());
            survey.clock.recall(micros + applied_at.elapsed().as_micros() as i64 - steady);
        }
        loop {
            let others = Vec::from_iter(self.raft.voter_ids().filter(|&voter| voter != node.id));
            {
                let survey = &mut self.office.lock().survey;
                survey.clock.set_voters(&others);
                survey.disks.retain(|voter, _| others.contains(voter));
            }
            let ask = async |&voter: &NodeId| {
                let asked = self.office.lock().survey.steady_micros(Instant::now());
                let Gauges { wall_micros, disk } = call(node, voter, &Request::Gauges, ANSWER_WITHIN).await?;
                let (survey, now) = (&mut self.office.lock().survey, Instant::now());
                let answered = survey.steady_micros(now);
                survey.clock.hear(voter, wall_micros, asked..=answered);
                survey.disks.insert(voter, (disk?, now))
            };
            join_all(others.iter().map(ask)).await;
            // A jump of the clocks is timed from when it is first seen.
            self.certain_time();
            sleep(LOOK_EVERY).await;
        }
    }

    /// The catalog's time, if this voter leads and may erase something for its age on the strength of it.
    pub fn certain_time(&self) -> Option<i64> {
        self.is_leader().then_some(())?;
        let survey = &mut self.office.lock().survey;
        let (steady, wall) = survey.read_clocks();
        survey.clock.certain_time(steady, wall)
    }

    /// The answer to `Request::Began`, with which every reading of a table's past begins.
    pub(super) async fn began(&self, table: TableId) -> Option<Result<Option<Began>>> {
        let read = move |_: &_, rows: &_| Ok((history::began(rows, table)?, moments::last(rows)?));
        if self.machine.applied().borrow().cluster_version < ClusterVersion::V10 {
            return Some(Ok(self.machine.read(read).await.ok()?.0));
        }
        let look = || {
            let survey = &mut self.office.lock().survey;
            let (steady, wall) = survey.read_clocks();
            let now = survey.clock.unambiguous_time(steady, wall)?;
            Some((now, self.machine.delays.lock().corrections(table, now)))
        };
        let before = look();
        let (began, last) = self.machine.read(read).await.ok()?;
        if let Some(((_, earlier), (now, later))) = before.zip(look())
            && !moments::is_set_back(last, now)
        {
            return Some(Ok(began.map(earlier).map(later)));
        }
        let error =
            Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the clocks have been set back, so times are in doubt");
        Some(Err(error.with_hint("Try again in a minute, after any write.")))
    }

    /// The next leader might not know of them.
    pub(super) async fn tell_long_delays(&self) -> Infallible {
        loop {
            sleep(LOOK_EVERY).await;
            let vote = self.own_vote();
            if self.machine.delays.lock().has_long_one(vote) {
                self.propose(Command::TookEffect(Default::default())).await;
            }
        }
    }

    fn own_vote(&self) -> Vote {
        self.raft.server_metrics().borrow_watched().vote
    }

    /// Adds the decision if the command is a commit, and the effects of earlier ones. It must then go into the log at once.
    pub(super) async fn decide(&self, command: &mut Command) {
        if !matches!(command, Command::Commit { .. } | Command::TookEffect(_))
            || self.machine.applied().borrow().cluster_version < ClusterVersion::V10
        {
            return;
        }
        let decision = loop {
            if let Some(decision) = self.decision() {
                break decision;
            }
            sleep(Duration::from_millis(2)).await;
        };
        let (vote, applied) = (self.own_vote(), self.machine.applied().borrow().version);
        let effects = self.machine.delays.lock().propose(vote, applied, decision.time.micros);
        match command {
            Command::Commit { changes, .. } => {
                changes.last_part.extend([Change::TookEffect(effects), Change::Decided(decision)])
            }
            other => *other = Command::TookEffect(effects),
        }
    }

    /// None while a new leader has yet to hear the others.
    fn decision(&self) -> Option<Decision> {
        let (survey, own) = (&mut self.office.lock().survey, *self.free_space.lock());
        let (steady, wall) = survey.read_clocks();
        let is_ready = steady >= ANSWER_WITHIN.as_micros() as i64 || survey.clock.has_heard_enough(steady, wall);
        is_ready.then(|| Decision { time: survey.clock.stamp(steady, wall), room: survey.room(own) })
    }
}
