//! Which commits were still unseen some time after they got their times (journal 4290).
//!
//! A voter remembers that until the log has it. The leader sends it with the next commit, so it costs no sync.

use std::{collections::VecDeque, time::Duration};

use catalog_state::{
    Began,
    state::effects::{Begun, Effects},
};
use model::{TableId, Version};
use tokio::time::Instant;

use crate::raft::Vote;

/// A delay of this length gets an entry of its own if no commit follows. And a voter that applies another leader's
/// commit this late takes it for unseen until then, since that leader may never tell.
const LONG_MICROS: i64 = 100_000;

/// A leader that is still heard this long after a commit has had several turns to tell of its delay.
const TOLD_WITHIN: Duration = Duration::from_secs(2);

pub struct Delays {
    started: Instant,
    /// The oldest first.
    untold: VecDeque<Delay>,
    /// The version through which this voter has proposed them, and in which term.
    proposed: Option<(Vote, Version)>,
    /// While entries are being applied, the version before them.
    applying_after: Option<Version>,
    last_snapshot: Option<Instant>,
    /// The time of the last commit that this voter has proposed, by the catalog's clock and by the steady one.
    last_decision: Option<(i64, Instant)>,
}

struct Delay {
    begun: Begun,
    decided: i64,
    unseen_at: Instant,
    most_micros: i64,
    /// Perhaps only this voter was late.
    is_guess: bool,
}

/// Whose entry a commit was.
#[derive(Clone, Copy)]
pub enum Proposer {
    ThisVoter,
    /// With this voter's wall clock.
    Another(i64),
}

impl Delays {
    pub fn new(started: Instant) -> Self {
        let untold = VecDeque::new();
        Self { started, untold, proposed: None, applying_after: None, last_snapshot: None, last_decision: None }
    }

    /// For each message of a leader. One that saw no delay tells nothing, so its silence must end the guesses.
    pub fn note_leader(&mut self) {
        while self.untold.pop_front_if(|it| it.is_guess && it.unseen_at.elapsed() >= TOLD_WITHIN).is_some() {}
    }

    /// To be called before the snapshot's version is read.
    pub fn note_snapshot(&mut self) {
        self.last_snapshot = Some(Instant::now());
    }

    pub fn begin_applying(&mut self, after: Version) {
        self.applying_after = Some(after);
    }

    /// To be called once snapshots have the commit, whose time is `decided`.
    pub fn note_applied(&mut self, begun: Begun, decided: i64, proposer: Proposer) {
        let unseen = match proposer {
            Proposer::ThisVoter => self.last_snapshot.zip(self.last_decision).map(|(unseen_at, (micros, at))| {
                (unseen_at, micros + in_micros(unseen_at - at) - in_micros(at - unseen_at) - decided)
            }),
            // If the commit is older than this process, its lateness shows only that this voter was down.
            Proposer::Another(wall) => Some((Instant::now(), wall - decided))
                .filter(|it| (LONG_MICROS..=in_micros(self.started.elapsed())).contains(&it.1)),
        };
        if let Some((unseen_at, most_micros)) = unseen.filter(|it| it.1 > 0) {
            let is_guess = matches!(proposer, Proposer::Another(_));
            self.untold.push_back(Delay { begun, decided, unseen_at, most_micros, is_guess });
        }
    }

    /// `told` is the newest `Effects::through` of the entries.
    pub fn end_applying(&mut self, told: Option<Version>) {
        while self.untold.pop_front_if(|it| Some(it.begun.version) <= told).is_some() {}
        self.applying_after = None;
    }

    /// For an entry that goes into the log at once. `applied` must have been read before this was locked.
    pub fn propose(&mut self, vote: Vote, applied: Version, now: i64) -> Effects {
        let through = self.applying_after.map_or(applied, |after| after.min(applied));
        let mut delayed = Vec::new();
        for delay in self.unproposed(vote).filter(|it| it.begun.version <= through) {
            let (Begun { version, tables, .. }, micros) = (&delay.begun, delay.began(now));
            delayed.extend(tables.iter().map(|&table| (table, *version, micros)));
        }
        (self.proposed, self.last_decision) = (Some((vote, through)), Some((now, Instant::now())));
        Effects { through, delayed }
    }

    pub fn has_long_one(&self, vote: Vote) -> bool {
        self.unproposed(vote).any(|it| it.most_micros >= LONG_MICROS)
    }

    /// What the log may not tell yet of a table's state. Ask both before and after reading that.
    pub fn corrections(&self, table: TableId, now: i64) -> impl Fn(Began) -> Began + use<> {
        let own = self.untold.iter().filter(|it| it.begun.tables.contains(&table));
        let (own, after) = (Vec::from_iter(own.map(|it| (it.begun.version, it.began(now)))), self.applying_after);
        move |mut began| {
            let delayed = own.iter().find(|it| it.0 == began.version).map(|it| it.1);
            let unsettled = after.filter(|&after| began.version > after).map(|_| now);
            began.micros = delayed.into_iter().chain(unsettled).fold(began.micros, i64::max);
            began
        }
    }

    fn unproposed(&self, vote: Vote) -> impl Iterator<Item = &Delay> {
        let proposed = self.proposed.filter(|it| it.0 == vote).map(|it| it.1);
        self.untold.iter().filter(move |it| Some(it.begun.version) > proposed)
    }
}

impl Delay {
    /// One clock that is wrong, or has jumped since, cannot lengthen the delay.
    fn began(&self, now: i64) -> i64 {
        let waited = now - in_micros(self.unseen_at.elapsed()) - self.decided;
        self.begun.micros.saturating_add(waited.clamp(0, self.most_micros))
    }
}

fn in_micros(duration: Duration) -> i64 {
    duration.as_micros() as i64
}
