//! Which replicas a statement's next attempt uses, when an attempt is dropped, and when the statement gives up.
//!
//! There is one rule. What is known of the nodes only *ranks* the replicas of each shard, and the statement fails only when
//! it has made no progress for `STALL_LIMIT`, and has no replica left to try.
//!
//! This is a state machine without clocks or I/O: news and failures go in, and decisions come out. `retry` drives it.

mod crashes;
mod moves;
mod roster;

use std::time::Duration;

use health::Ailment;
use model::{Error, NodeId, Result, ShardMap, SqlState};
use timeouts::{
    DISK_HANGS_AFTER, ERROR_DUE, FAILURE_NOTICED_WITHIN, LAST_TRY, LEFT_AFTER_A_HANG, PROMISED_AVOIDANCE,
    PROMISED_DELAY, PROMISED_ERROR, RETRY_PAUSE, STALL_LIMIT, UNWELL_WAIT,
};

pub use self::{
    crashes::{Crashes, Finding},
    roster::{Probe, Rank, Ranks, worst_of},
};
use self::{
    moves::Moves,
    roster::{Reason, Roster},
};
use crate::approach::Flaw;

pub struct Failover<'a> {
    roster: Roster<'a>,
    moves: Moves,
    /// The worst that the statement has met since its last milestone.
    trouble: Trouble,
    outage: Option<Outage>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Trouble {
    None,
    /// A write has succeeded without some replica, for which it may have waited.
    LackedReplica,
    LostAttempt,
    /// It has waited for a disk until that was given up.
    Hang,
}

/// Some shard had no replica left when the latest attempt failed.
struct Outage {
    error: Error,
    time_left: Duration,
}

/// What this node's failure detector says now.
#[derive(Clone, Default, PartialEq)]
pub struct News {
    pub ranks: Ranks,
    pub silent: Vec<NodeId>,
    /// Nodes that answer, but on which work may be held up, and whether that has lasted for `DISK_HANGS_AFTER`.
    pub stalled: Vec<(NodeId, Ailment, bool)>,
    /// Nodes that work for this statement, and have said that they are stopping.
    pub leaving: Vec<NodeId>,
}

/// How a running attempt stands.
#[derive(Clone, Copy, Default)]
pub struct Running {
    /// Since it began.
    pub age: Duration,
    /// Since it began or passed a milestone. That is the work which would be lost with it.
    pub at_stake: Duration,
    /// The part of its current stage's input that it has read.
    pub share_read: Option<f64>,
    /// What the statement's deadline had left when it began.
    pub time_left: Duration,
    pub can_start_again: bool,
}

/// Why an attempt has not finished.
#[derive(Debug, PartialEq)]
pub enum Setback {
    Failed(Error),
    /// It has failed, and the fault may be its plan's.
    Flawed(Error, Flaw),
    /// It has ended between two waves, so that the next can use them. Or their return has shown that it may have ended them.
    NodesAreBack,
    /// It was dropped to go around a node that is unwell or stopping.
    Moved(NodeId),
    /// The statement was asked to give up its ticket.
    GaveWay,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// How an attempt ended, and what was known by then.
pub struct Failure {
    pub error: Error,
    /// Since the attempt began or passed a milestone, without the time in the queue.
    pub ran_for: Duration,
    /// Since the failure before it, with that time.
    pub since_last: Duration,
    /// The rest of the culprit's failure domain.
    pub neighbours: Vec<NodeId>,
    /// The culprit has made no progress for `DISK_HANGS_AFTER`.
    pub has_hung_for_long: bool,
    /// What the statement's deadline had left when the attempt began.
    pub time_left: Duration,
}

/// The decision to make another attempt.
#[derive(Debug, PartialEq)]
pub struct Retry {
    pub pause: Duration,
    /// From the end of the pause.
    pub time_left: Duration,
    /// Whether the culprit may be unwell, so that others should hear of it.
    pub is_news: bool,
}

impl<'a> Failover<'a> {
    /// `advice` holds for the whole statement. The nodes that are `down` count as such until they are taken back.
    pub fn new(map: &'a ShardMap, advice: Ranks, down: &[NodeId]) -> Self {
        Self { roster: Roster::new(map, advice, down), moves: Moves::default(), trouble: Trouble::None, outage: None }
    }

    /// Chooses the replicas for the next attempt, and gives the nodes that it does without.
    pub fn begin(&mut self, news: &News) -> &[NodeId] {
        self.moves.begin();
        self.roster.choose(news);
        self.avoided()
    }

    pub fn avoided(&self) -> &[NodeId] {
        self.roster.avoided()
    }

    /// Replaces what `new` was given, before any attempt has run.
    pub fn reconsider(&mut self, advice: Ranks, down: &[NodeId]) {
        self.roster.reconsider(advice, down);
    }

    /// The same shards have gained replicas.
    pub fn set_map(&mut self, map: ShardMap) {
        self.roster.set_map(map);
        self.outage = None;
    }

    /// A reason to drop the running attempt, without waiting for it to fail by itself.
    pub fn tick(&mut self, news: &News, running: Running) -> Option<Setback> {
        // The attempt would need seconds more to find that out itself. An older one has, if it needs the node.
        if running.can_start_again
            && running.age < FAILURE_NOTICED_WITHIN
            && let Some(node) = self.roster.new_suspect(news)
        {
            return Some(Error::unreachable(node, "it has stopped answering").into());
        }
        // An attempt can take many seconds to fail by itself, and the client is promised its error in time.
        if let Some(outage) = self.outage.as_ref().filter(|_| running.age >= running.time_left.max(RETRY_PAUSE))
            && self.roster.awaits_a_suspect(news)
        {
            return Some(outage.error.clone().into());
        }
        // Its connections stay alive, so nothing else would end the attempt.
        let mut stalled = news.stalled.iter().filter(|(node, ..)| !self.avoided().contains(node));
        if running.age >= UNWELL_WAIT
            && let Some((node, ailment, _)) = stalled.clone().find(|(.., has_hung_for_long)| *has_hung_for_long)
        {
            return Some(Error::unreachable(*node, ailment).into());
        }
        let can_leave = |node: &NodeId| running.can_start_again && self.roster.has_better_than(*node, news);
        let unwell = stalled.find_map(|(node, ..)| Some(*node).filter(can_leave));
        let stopping = news.leaving.iter().copied().find(can_leave);
        let unwell = unwell.filter(|_| self.moves.leaves_unwell_node(news, running));
        unwell.or(stopping.filter(|_| self.moves.leaves_stopping_node(running))).map(Setback::Moved)
    }

    /// An attempt was dropped to go around `node`, which never ends a statement. Gives the time that it then has left.
    pub fn after_move(&mut self, node: NodeId, news: &News, ran_for: Duration, time_left: Duration) -> Duration {
        if news.leaving.contains(&node) {
            self.roster.note(node, Reason::Stopping, Vec::new());
            return time_left;
        }
        self.roster.note_move(node);
        self.moves.note(news, ran_for);
        let time_left = self.spend(time_left, ran_for, Some(PROMISED_AVOIDANCE));
        let is_error_near = self.outage.is_some() || self.trouble == Trouble::Hang;
        time_left.max(if is_error_near { RETRY_PAUSE } else { LAST_TRY })
    }

    /// Gives the error for the client, unless another attempt may do better.
    pub fn after(&mut self, failure: Failure, news: &News) -> Result<Retry> {
        let Failure { error, ran_for, since_last, neighbours, has_hung_for_long, mut time_left } = failure;
        let earlier_outage = self.outage.take();
        let Some(culprit) = error.culprit.filter(|_| !error.is_overdue) else { return Err(error) };
        let reason = Reason::of(&error);
        if reason == Reason::Exhausted {
            // Nobody else hears of it: the node is well, and serves all that fits.
            self.outage = earlier_outage;
            let retry = Retry { pause: Duration::ZERO, time_left, is_news: false };
            return if self.roster.spare(culprit, news) { Ok(retry) } else { Err(error) };
        }

        let (was_avoided, is_new) = (self.avoided().contains(&culprit), !self.roster.has_failed(culprit));
        self.roster.note(culprit, reason, neighbours);
        self.roster.choose(news);
        let outage = self.roster.outage();
        let has_replicas_to_try = is_new && outage.is_none();

        let unnoticed = match reason {
            _ if has_hung_for_long => DISK_HANGS_AFTER,
            // An error with a detail comes from a write, which may have looked for other nodes first.
            Reason::Unreachable if error.detail.is_none() => FAILURE_NOTICED_WITHIN,
            _ => PROMISED_AVOIDANCE,
        };
        time_left = self.spend(time_left, ran_for, is_new.then_some(unnoticed));
        if let Some(earlier) = earlier_outage.filter(|_| !is_new && outage.is_some()) {
            // It is the same outage, so a wait in the queue meanwhile was no progress, whatever the leader knew then.
            time_left = time_left.min(earlier.time_left.saturating_sub(since_last));
        }
        // Disks that hang together are noticed together, so they share what is left after the first.
        let is_first_hang = has_hung_for_long && std::mem::replace(&mut self.trouble, Trouble::Hang) != Trouble::Hang;
        if has_replicas_to_try && (is_first_hang || !has_hung_for_long) {
            time_left = time_left.max(if has_hung_for_long { LEFT_AFTER_A_HANG } else { LAST_TRY });
        }

        // A replica that answers, but has no sound file, is another matter than one that cannot be reached.
        let outage = outage.filter(|_| error.state == SqlState::NODE_UNAVAILABLE);
        let outage = outage.map(|outage| outage.with_detail(&error.message));
        self.outage = outage.clone().map(|error| Outage { error, time_left });
        let has_way_around = has_replicas_to_try && !was_avoided;
        // A node says this only after every holder has told it that it lacks the file, so waiting would not help.
        let is_lost = error.state == SqlState::DATA_CORRUPTED && error.is_bad_replica;
        // Nor is such a disk waited for, or the statements in the queue would hear of it one batch after the other.
        if time_left.is_zero() || (is_lost || has_hung_for_long) && !has_way_around {
            return Err(outage.unwrap_or(error));
        }
        let pause = if has_way_around { Duration::ZERO } else { RETRY_PAUSE };
        Ok(Retry { pause, time_left: time_left.saturating_sub(pause), is_news: true })
    }

    /// What is left of `time_left` after an attempt that was lost to a fault. If that is a new one, which can go `unnoticed`
    /// only for so long, then an attempt that ran much longer was making progress until the fault began.
    fn spend(&mut self, time_left: Duration, ran_for: Duration, unnoticed: Option<Duration>) -> Duration {
        let unnoticed = unnoticed.filter(|&unnoticed| ran_for >= unnoticed + PROMISED_DELAY);
        if unnoticed.is_some() || self.trouble < Trouble::LostAttempt {
            self.trouble = Trouble::LostAttempt;
        }
        unnoticed.map_or(time_left.saturating_sub(ran_for), |unnoticed| STALL_LIMIT - unnoticed)
    }

    /// The statement has finished work that no later attempt will do again, so it has got over all earlier faults.
    pub fn pass_milestone(&mut self) {
        self.roster.forgive();
        self.moves.forgive();
        (self.trouble, self.outage) = (Trouble::None, None);
    }

    /// The nodes that the statement does without, or waits for, and that could be back.
    pub fn absent(&self) -> Vec<NodeId> {
        self.roster.absent()
    }

    /// The nodes that it does without only because of another in their failure domain.
    pub fn neighbours(&self) -> Vec<NodeId> {
        self.roster.neighbours()
    }

    /// Those that the next attempt would use and the running one does not. None if it would also do without others.
    pub fn nodes_to_regain(&self, news: &News) -> Vec<NodeId> {
        self.roster.nodes_to_regain(news)
    }

    /// Whether the statement has a shard without a replica, and the return of one would still save it.
    pub fn hopes_for_a_return(&self) -> bool {
        self.outage.is_some() && self.trouble != Trouble::Hang
    }

    /// The nodes of which one must answer before another attempt can do better, and the error if none does.
    pub fn awaited(&self) -> Option<(Vec<NodeId>, Error)> {
        let outage = self.outage.as_ref().filter(|_| self.hopes_for_a_return())?;
        Some((self.roster.missed(), outage.error.clone()))
    }

    /// Whether the error is the first news that a node in use cannot be reached.
    pub fn may_be_a_death(&self, error: &Error) -> bool {
        Reason::of(error) == Reason::Unreachable && error.culprit.is_some_and(|node| !self.roster.has_failed(node))
    }

    /// Takes an absent node back, if the probe shows that it can work again.
    pub fn probed(&mut self, node: NodeId, probe: Probe) {
        if self.roster.probed(node, probe) && self.roster.outage().is_none() {
            self.outage = None;
        }
    }

    /// The node is far slower than the others.
    pub fn doubt(&mut self, node: NodeId) {
        self.roster.doubt(node);
    }

    /// Whether attempts use the node, and the next could do without it for its lack of room.
    pub fn could_spare(&self, node: NodeId) -> bool {
        self.roster.could_spare(node)
    }

    /// Whether some attempt was lost to a node, be it only by a move.
    pub fn has_failed(&self) -> bool {
        self.trouble >= Trouble::LostAttempt
    }

    pub fn did_without_a_replica(&mut self) {
        if self.trouble == Trouble::None {
            self.trouble = Trouble::LackedReplica;
        }
    }

    /// How long a write may wait for the catalog, in its commit or before. `age` leaves out the time in the queue.
    ///
    /// It need not wait out an outage that is old already. Nor may its error be late because it
    /// has spent its time on failures, or `waited_for_a_disk` that hung.
    pub fn time_for_catalog(&self, age: Duration, leaderless_for: Duration, waited_for_a_disk: bool) -> Duration {
        let trouble = if waited_for_a_disk { Trouble::Hang } else { self.trouble };
        let mut left = STALL_LIMIT.saturating_sub(leaderless_for);
        if trouble != Trouble::None && age < PROMISED_ERROR {
            left = left.min(ERROR_DUE.saturating_sub(age));
        }
        left.max(if trouble == Trouble::Hang { LEFT_AFTER_A_HANG } else { LAST_TRY })
    }
}

#[cfg(test)]
mod tests;
