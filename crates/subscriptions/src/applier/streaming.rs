//! Reads the source's transactions, and decides after which of them to commit.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use catalog::subscription::{Lsn, Truncation, Witness};
use model::Result;
use tokio::time::{Instant, sleep};

use super::{
    Applier,
    round::Round,
    tables::{Described, Taken, out_of_order},
    watch::{Stop, Watch},
};
use crate::source::{Event, Stream, another_history, is_before, pgoutput::Message};

/// A commit costs much the same for one change as for thousands. So commits begin at most this often, which is also about the
/// lag of a busy subscription.
const COMMIT_EVERY: Duration = Duration::from_millis(500);

/// While the source has a backlog, a round ends once it is full, or after this long.
const LONGEST_ROUND: Duration = Duration::from_secs(1);

/// The source has no backlog if it sends a transaction within this time of its commit, or then sends nothing for as long.
const PROMPT: Duration = Duration::from_millis(50);

/// Without changes the position still has to move, so that the source can let go of its log.
const IDLE_COMMIT_EVERY: Duration = Duration::from_secs(10);

/// A transaction becomes visible on the source a moment after it was sent, or once a synchronous standby has it. That may be us, so
/// it is looked for only so many times, with such pauses.
const LOOKS_FOR_ROUND: (usize, Duration) = (20, Duration::from_millis(25));

/// The headers of a message, which its body does not include.
const FRAME_BYTES: usize = 30;

pub struct Start {
    pub stream: Stream,
    /// Where the stream begins, which may be before the position.
    pub from: Lsn,
    pub watch: Watch,
    pub stop: Option<Stop>,
    /// The snapshot of the tables that were just copied, and those tables. Nothing commits before that position.
    pub joining: Option<(Lsn, Vec<u32>)>,
}

struct Reading {
    stream: Stream,
    watch: Watch,
    stop: Option<Stop>,
    joining: Option<(Lsn, Vec<u32>)>,
    round: Round,
    described: Described,
    /// Until the stream has passed the position: the transaction that it must still send again, if there is one.
    replay: Option<Option<Witness>>,
    /// The start of the commit record of the transaction that is being read.
    within: Option<Lsn>,
    xid: u32,
    /// The position after the last whole transaction, and the source's time at that.
    reached: (Lsn, Option<i64>),
    has_backlog: bool,
    /// The xids of the round's transactions that the last look has not seen.
    unseen: Vec<u32>,
    /// The partitions that those have written to, each after its root, and with the place and the xid of the transaction.
    unseen_partitions: Vec<((u32, u32), Lsn, u32)>,
    /// The round has been written early, or the source is waiting for our word.
    is_urgent: bool,
    /// All transactions before the `stop` have been read.
    is_at_stop: bool,
    /// When the last commit began, and when the first change since was read.
    committed: Instant,
    first_change: Option<Instant>,
}

impl Applier {
    /// It ends without an error once the position has reached `end`, or if it has found a drift that it may have read past.
    pub(super) async fn follow(
        &mut self,
        Start { stream, from, watch, stop, joining }: Start,
        end: Option<Lsn>,
    ) -> Result<()> {
        let reading = &mut Reading {
            stream,
            watch,
            stop,
            is_urgent: joining.is_some() || self.has_changed_tables && self.subscription.skipped.is_some(),
            joining,
            round: Round::new(&self.account),
            described: Described::default(),
            replay: Some(Some(self.witness).filter(|it| it.at == from && it.commit_micros.is_some())),
            within: None,
            xid: 0,
            reached: (self.position, None),
            has_backlog: false,
            unseen: Vec::new(),
            unseen_partitions: Vec::new(),
            is_at_stop: false,
            committed: Instant::now().checked_sub(COMMIT_EVERY).unwrap_or_else(Instant::now),
            first_change: None,
        };
        self.end_replay(reading, from).await?;
        while end.is_none_or(|end| self.position < end) {
            if reading.within.is_none() && reading.stop.is_none() && !reading.watch.awaited.is_empty() {
                let Reading { stream, watch, round, reached, .. } = &mut *reading;
                beside(stream, self.check_awaited(watch, round, reached.0)).await?;
            }
            let is_due = match reading.stream.take()? {
                Some(event) => {
                    self.take(reading, event).await?;
                    self.may_commit(reading) && self.must_commit(reading, end)
                }
                None => {
                    let commit_time = self.may_commit(reading).then(|| reading.commit_time());
                    let until = commit_time.into_iter().chain(reading.look_time()).min();
                    !reading.stream.wait(until).await? && until == commit_time
                }
            };
            if reading.is_at_stop
                && let Some(Stop { drift, .. }) = reading.stop.clone()
            {
                if self.may_commit(reading) {
                    self.end_round(reading).await?;
                } else if reading.joining.is_some() {
                    return Err(drift.error);
                }
                return Err(self.halt(drift).await);
            }
            let is_well = match reading.look_time() {
                Some(time) if time <= Instant::now() => self.look_again(reading).await?,
                _ => !is_due || self.look_at_round(reading).await?,
            };
            if !is_well {
                return Ok(());
            }
            if is_due && !reading.may_have_missed_truncate() {
                self.end_round(reading).await?;
                self.report_streaming();
            }
        }
        Ok(())
    }

    /// Looks until it has seen what the round's transactions did to the catalog. Says whether all is well.
    async fn look_at_round(&mut self, reading: &mut Reading) -> Result<bool> {
        let mut unseen = std::mem::take(&mut reading.unseen);
        for looks in 0..LOOKS_FOR_ROUND.0 {
            if unseen.is_empty() {
                break;
            } else if looks > 0 {
                sleep(LOOKS_FOR_ROUND.1).await;
            }
            if !self.look_again(reading).await? {
                return Ok(false);
            }
            unseen.retain(|&xid| !reading.watch.look.has_seen(xid));
        }
        Ok(true)
    }

    /// Says whether all is well.
    async fn look_again(&mut self, reading: &mut Reading) -> Result<bool> {
        let keys = |watch: &Watch| {
            (Vec::from_iter(watch.look.tables.values().map(|it| it.keys.clone())), watch.look.leaves_out_updates)
        };
        let old_keys = keys(&reading.watch);
        if beside(&mut reading.stream, self.look(&mut reading.watch)).await?.is_some() {
            self.catch_up_to = self.joins_at.unwrap_or(self.catch_up_to);
            return Ok(false);
        }
        let Reading { unseen_partitions, watch: Watch { look, .. }, .. } = reading;
        for (partition, commit, _) in unseen_partitions.extract_if(.., |(.., xid)| look.has_seen(*xid)) {
            self.check_partition(partition, commit, look)?;
        }
        if old_keys != keys(&reading.watch) {
            reading.described.forget_identities();
            // The round may have been folded by the wrong identity.
            if reading.watch.look.leaves_out_updates && !old_keys.1 {
                return Ok(false);
            }
        }
        self.report_time(reading);
        Ok(true)
    }

    /// The time at which a keepalive was sent says nothing, since the source also sends those while it is far behind in its log.
    fn report_time(&self, reading: &mut Reading) {
        if reading.first_change.is_none() && reading.joining.is_none() && reading.replay.is_none() {
            let time = reading.reached.1.max(reading.watch.time_at(reading.reached.0));
            self.report(|it| it.current_as_of = it.current_as_of.max(time));
        }
    }

    /// Before a stop the position moves only with transactions, so that it stays the same for a SKIP.
    fn may_commit(&self, reading @ Reading { within, reached, joining, stop, first_change, .. }: &Reading) -> bool {
        let is_worth_it = joining.as_ref().map_or(stop.is_none() || first_change.is_some(), |(at, _)| reached.0 >= *at);
        within.is_none() && reached.0 > self.position && is_worth_it && !reading.may_have_missed_truncate()
    }

    /// Whether it commits although more has arrived.
    fn must_commit(&self, reading: &Reading, end: Option<Lsn>) -> bool {
        reading.is_urgent
            || end.is_some_and(|end| reading.reached.0 >= end)
            || self.narrowed.is_some_and(|(most, _)| self.taken.0 >= most)
            || reading.first_change.is_some_and(|first| first.elapsed() >= LONGEST_ROUND)
            || reading.committed.elapsed() >= IDLE_COMMIT_EVERY && reading.first_change.is_none()
    }

    async fn end_round(&mut self, reading: &mut Reading) -> Result<()> {
        let Reading { stream, round, reached: (position, _), .. } = reading;
        reading.committed = Instant::now();
        let commit = async {
            round.write_to(&mut self.target).await?;
            self.commit(*position).await
        };
        beside(stream, commit).await?;
        (reading.joining, reading.is_urgent, reading.first_change) = (None, false, None);
        self.report_time(reading);
        reading.stream.confirm(self.position).await
    }

    /// The source has sent all transactions before `through`. It hears of the position only once it has shown the same history.
    async fn end_replay(&mut self, reading: &mut Reading, through: Lsn) -> Result<()> {
        match reading.replay.take_if(|_| through >= self.position) {
            None => return Ok(()),
            Some(Some(_)) => return Err(another_history()),
            Some(None) if reading.stop.is_none() && reading.joining.is_none() => self.report_streaming(),
            Some(None) => {}
        }
        reading.stream.confirm(self.position).await
    }

    async fn take(&mut self, reading: &mut Reading, event: Event) -> Result<()> {
        match (event, reading.within) {
            (Event::Message(bytes, sent_micros), _) => self.take_message(reading, &bytes, sent_micros).await?,
            (Event::Oversized(oid, error), Some(commit)) => {
                reading.described.note_change(Some(oid));
                self.taken_table(reading, oid, commit)?.map_or(Ok(()), |_| Err(error))?
            }
            (Event::Oversized(..), None) => return Err(out_of_order()),
            (Event::Progress { through, wants_answer }, None) if through >= reading.reached.0 => {
                self.end_replay(reading, through).await?;
                reading.reached.0 = through;
                // A source that is shutting down asks until we have confirmed all of its log.
                reading.is_urgent |= wants_answer && through > self.position;
                self.report_time(reading);
            }
            (Event::Progress { .. }, _) => {}
        }
        reading.is_at_stop |=
            reading.within.is_none() && reading.stop.as_ref().is_some_and(|it| reading.reached.0 >= it.end);
        Ok(())
    }

    async fn begin(&mut self, reading: &mut Reading, at: Lsn, commit_micros: i64, xid: u32) -> Result<()> {
        self.end_replay(reading, at).await?;
        let witness = Witness { at, commit_micros: Some(commit_micros) };
        if let Some(expected) = &mut reading.replay {
            reading.within = Some(at);
            return if expected.take() == Some(witness) { Ok(()) } else { Err(another_history()) };
        } else if at < reading.reached.0 {
            return Err(out_of_order());
        } else if reading.stop.as_ref().is_some_and(|stop| stop.comes_before(at, xid)) {
            (reading.reached.0, reading.is_at_stop) = (at, true);
            return Ok(());
        } else if self.subscription.skipped == Some(at) {
            // The later changes do not begin where the earlier ones have ended, so they cannot be folded with them.
            self.write_early(reading).await?;
        }
        (reading.within, self.taken, self.witness) = (Some(at), (self.taken.0 + 1, at), witness);
        reading.xid = xid;
        reading.first_change.get_or_insert_with(Instant::now);
        reading.unseen.extend((reading.stop.is_none() && !reading.watch.look.has_seen(xid)).then_some(xid));
        Ok(())
    }

    async fn take_message(&mut self, reading: &mut Reading, bytes: &Bytes, sent_micros: i64) -> Result<()> {
        match (Message::read(bytes)?, reading.within) {
            (Message::Begin(commit, time, xid), None) => self.begin(reading, commit, time, xid).await?,
            (Message::Commit(end, time), Some(commit)) if end > commit => {
                (reading.within, reading.reached) = (None, (end.max(self.position), Some(time)));
                reading.has_backlog = sent_micros.saturating_sub(time) > PROMPT.as_micros() as i64;
                self.end_replay(reading, end).await?;
            }
            (Message::Relation(new), _) => {
                if reading.described.describe(new) {
                    self.write_early(reading).await?;
                }
            }
            (Message::Row(oid, change), Some(commit)) => {
                let partition = reading.described.note_change(Some(oid));
                if let Some(taken) = self.taken_table(reading, oid, commit)? {
                    match partition.map(|partition| (oid, partition)) {
                        Some(partition) if reading.watch.look.has_seen(reading.xid) => {
                            self.check_partition(partition, commit, &reading.watch.look)?
                        }
                        unseen => reading.unseen_partitions.extend(unseen.map(|it| (it, commit, reading.xid))),
                    }
                    let (relation, identity) = (&taken.relation, taken.identities.of(&taken.relation, &change)?);
                    if !reading.round.can_take(relation, identity, &change) {
                        self.write_early(reading).await?;
                    }
                    reading.round.add(relation, identity, change, bytes.len())?;
                }
            }
            (Message::Truncate(oids), Some(commit)) => {
                reading.described.note_change(None);
                // The baselines stand still before a stop.
                let is_in_baselines = reading.stop.is_none() && reading.watch.look.has_seen(reading.xid);
                let sent = (!is_in_baselines).then_some(Truncation::Sent(reading.xid));
                for oid in oids {
                    if commit >= self.position {
                        self.settle_truncation(&mut reading.watch, oid, sent);
                    }
                    self.taken_table(reading, oid, commit)?.inspect(|taken| reading.round.truncate(&taken.relation));
                }
            }
            (Message::Other, _) => {}
            _ => return Err(out_of_order()),
        }
        reading.round.count_message(FRAME_BYTES + bytes.len());
        if reading.round.is_full() || bytes.len() > self.node.large_rows.least_bytes {
            reading.is_urgent = true;
            self.write_early(reading).await?;
        }
        Ok(())
    }

    /// The transaction stays open, so one of the source's is never split, however large it is.
    async fn write_early(&mut self, reading: &mut Reading) -> Result<()> {
        beside(&mut reading.stream, reading.round.write_to(&mut self.target)).await
    }

    /// None if the table's changes in this transaction are passed over.
    fn taken_table(&mut self, reading: &mut Reading, oid: u32, commit: Lsn) -> Result<Option<Arc<Taken>>> {
        let is_in_copy = |(snapshot, copied): &(Lsn, Vec<u32>)| commit < *snapshot && copied.contains(&oid);
        let is_left_out = commit < self.position || self.subscription.skipped == Some(commit);
        if is_left_out || reading.joining.as_ref().is_some_and(is_in_copy) {
            return Ok(None);
        }
        self.take_table(&mut reading.described, (oid, commit), &reading.watch.look)
    }
}

impl Reading {
    /// Whether the round reaches past a TRUNCATE that has not come so far. It is held back until that is cleared up.
    fn may_have_missed_truncate(&self) -> bool {
        let is_passed = |&(xid, _): &(u32, Lsn)| !is_before(self.xid, xid);
        self.stop.is_none() && self.first_change.is_some() && self.watch.awaited.values().any(is_passed)
    }

    /// When it commits unless more arrives.
    fn commit_time(&self) -> Instant {
        match self.first_change {
            None => self.committed + IDLE_COMMIT_EVERY,
            Some(_) if self.has_backlog => Instant::now() + PROMPT,
            Some(_) => self.committed + COMMIT_EVERY,
        }
    }

    /// When it looks at the source's catalog although it has nothing to commit.
    fn look_time(&self) -> Option<Instant> {
        (self.first_change.is_none() && self.stop.is_none() && self.joining.is_none()).then_some(self.watch.next_look)
    }
}

async fn beside<T>(stream: &mut Stream, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        done = Box::pin(work) => done,
        never = stream.keep_alive() => match never {},
    }
}
