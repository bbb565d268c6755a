//! Reads the source's transactions, and decides after which of them to commit.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use catalog::subscription::Lsn;
use model::{Error, Result, SqlState};
use tokio::time::Instant;

use super::{Applier, round::Round};
use crate::{
    relations,
    source::{
        Event, Stream,
        pgoutput::{Message, Relation},
    },
};

/// A commit costs much the same for one change as for thousands. So commits begin at most this often, which is also about the
/// lag of a busy subscription.
const COMMIT_EVERY: Duration = Duration::from_millis(500);

/// While the source has a backlog, a round ends once it is full, or after this long.
const LONGEST_ROUND: Duration = Duration::from_secs(1);

/// The source has no backlog if it sends a transaction within this time of its commit, or then sends nothing for as long.
const PROMPT: Duration = Duration::from_millis(50);

/// Without changes the position still has to move, so that the source can let go of its log.
const IDLE_COMMIT_EVERY: Duration = Duration::from_secs(10);

/// The headers of a message, which its body does not include.
const FRAME_BYTES: usize = 30;

struct Reading {
    stream: Stream,
    round: Round,
    /// What the source has last said of each table, and whether that has been found fit.
    relations: BTreeMap<u32, (Arc<Relation>, bool)>,
    /// The snapshot of the tables that were just copied, and those tables. Nothing commits before that position.
    joining: Option<(Lsn, Vec<u32>)>,
    /// The start of the commit record of the transaction that is being read.
    within: Option<Lsn>,
    /// The position after the last whole transaction, and the source's time at that.
    reached: (Lsn, i64),
    has_backlog: bool,
    /// The round has been written early, or the source is waiting for our word.
    is_urgent: bool,
    /// When the last commit began, and when the first change since was read.
    committed: Instant,
    first_change: Option<Instant>,
}

impl Applier {
    /// It ends without an error only once the position has reached `end`.
    pub(super) async fn follow(
        &mut self,
        stream: Stream,
        joining: Option<(Lsn, Vec<u32>)>,
        end: Option<Lsn>,
    ) -> Result<()> {
        let mut reading = Reading {
            stream,
            round: Round::new(&self.account),
            relations: BTreeMap::new(),
            is_urgent: joining.is_some(),
            joining,
            within: None,
            reached: (self.position, 0),
            has_backlog: false,
            committed: Instant::now().checked_sub(COMMIT_EVERY).unwrap_or_else(Instant::now),
            first_change: None,
        };
        while end.is_none_or(|end| self.position < end) {
            let is_due = match reading.stream.take()? {
                Some(event) => {
                    self.take(&mut reading, event).await?;
                    self.may_commit(&reading) && self.must_commit(&reading, end)
                }
                None if self.may_commit(&reading) => !reading.stream.wait(Some(reading.commit_time())).await?,
                None => reading.stream.wait(None).await.map(|_| false)?,
            };
            if is_due {
                self.end_round(&mut reading).await?;
            }
        }
        Ok(())
    }

    fn may_commit(&self, Reading { within, reached, joining, .. }: &Reading) -> bool {
        within.is_none() && reached.0 > self.position && joining.as_ref().is_none_or(|(at, _)| reached.0 >= *at)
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
        let Reading { stream, round, reached: (position, time), .. } = reading;
        reading.committed = Instant::now();
        let commit = async {
            round.write_to(&mut self.target).await?;
            self.commit(*position).await
        };
        beside(stream, commit).await?;
        self.report(|it| it.current_as_of = it.current_as_of.max(Some(*time)));
        (reading.joining, reading.is_urgent, reading.first_change) = (None, false, None);
        stream.confirm(self.position).await
    }

    async fn take(&mut self, reading: &mut Reading, event: Event) -> Result<()> {
        match event {
            Event::Message(bytes, sent_micros) => return self.take_message(reading, &bytes, sent_micros).await,
            Event::Progress { through, .. } if reading.within.is_some() || through < reading.reached.0 => {}
            Event::Progress { through, sent_micros, wants_answer } => {
                reading.reached = (through, sent_micros);
                // A source that is shutting down asks until we have confirmed all of its log.
                reading.is_urgent |= wants_answer && through > self.position;
                if reading.first_change.is_none() && reading.joining.is_none() && self.narrowed.is_none() {
                    self.report(|it| it.current_as_of = Some(sent_micros));
                }
            }
        }
        Ok(())
    }

    async fn take_message(&mut self, reading: &mut Reading, bytes: &Bytes, sent_micros: i64) -> Result<()> {
        match (Message::read(bytes)?, reading.within) {
            (Message::Begin(commit), None) if commit >= reading.reached.0 => {
                (reading.within, self.taken) = (Some(commit), (self.taken.0 + 1, commit));
                reading.first_change.get_or_insert_with(Instant::now);
            }
            (Message::Commit(end, time), Some(commit)) if end > commit => {
                (reading.within, reading.reached) = (None, (end, time));
                reading.has_backlog = sent_micros.saturating_sub(time) > PROMPT.as_micros() as i64;
            }
            (Message::Relation(new), _) => match reading.relations.entry(new.oid) {
                Entry::Occupied(old) if *old.get().0 == new => {}
                Entry::Vacant(place) => _ = place.insert((Arc::new(new), false)),
                Entry::Occupied(mut old) => {
                    old.insert((Arc::new(new), false));
                    self.write_early(reading).await?;
                }
            },
            (Message::Row(oid, change), Some(commit)) => {
                if let Some(relation) = self.taken_table(reading, oid, commit)? {
                    reading.round.add(&relation, change, bytes.len())?;
                }
            }
            (Message::Truncate(oids), Some(commit)) => {
                for oid in oids {
                    self.taken_table(reading, oid, commit)?.inspect(|relation| reading.round.truncate(relation));
                }
            }
            (Message::Other, _) => {}
            _ => return Err(out_of_order()),
        }
        reading.round.count_message(FRAME_BYTES + bytes.len());
        if reading.round.is_full() { self.write_early(reading).await } else { Ok(()) }
    }

    /// The transaction stays open, so one of the source's is never split, however large it is.
    async fn write_early(&mut self, reading: &mut Reading) -> Result<()> {
        reading.is_urgent = true;
        beside(&mut reading.stream, reading.round.write_to(&mut self.target)).await
    }

    /// None if the table's changes in this transaction are passed over.
    fn taken_table(&mut self, reading: &mut Reading, oid: u32, commit: Lsn) -> Result<Option<Arc<Relation>>> {
        let is_in_copy = |(snapshot, copied): &(Lsn, Vec<u32>)| commit < *snapshot && copied.contains(&oid);
        if self.subscription.skipped == Some(commit) || reading.joining.as_ref().is_some_and(is_in_copy) {
            return Ok(None);
        }
        let (relation, is_fit) = reading.relations.get_mut(&oid).ok_or_else(out_of_order)?;
        if *is_fit {
            return Ok(Some(relation.clone()));
        }
        // What came before an admin last listed the tables is neither compared with that list, nor does it change it.
        let (is_after_refresh, tables) = (commit >= self.subscription.refreshed_at, &mut self.subscription.tables);
        let known = match tables.iter().position(|table| table.oid == oid) {
            Some(at) if tables[at].is_copied => &mut tables[at],
            None if is_after_refresh => return relations::check_not_replacing(tables, relation).map(|()| None),
            _ => return Ok(None),
        };
        let ours = relations::local_columns(&self.node.coordinator.catalog.latest(), &relation.name)?;
        relations::check_columns(&relation.name, &relation.columns, &ours)?;
        relations::check_key(relation, &ours)?;
        if is_after_refresh && (&known.name, &known.columns) != (&relation.name, &relation.columns) {
            relations::check_followed(known, relation, &ours)?;
            (known.name, known.columns) = (relation.name.clone(), relation.columns.clone());
            self.has_changed_tables = true;
        }
        *is_fit = true;
        Ok(Some(relation.clone()))
    }
}

impl Reading {
    /// When it commits unless more arrives.
    fn commit_time(&self) -> Instant {
        match self.first_change {
            None => self.committed + IDLE_COMMIT_EVERY,
            Some(_) if self.has_backlog => Instant::now() + PROMPT,
            Some(_) => self.committed + COMMIT_EVERY,
        }
    }
}

async fn beside<T>(stream: &mut Stream, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        done = Box::pin(work) => done,
        never = stream.keep_alive() => match never {},
    }
}

fn out_of_order() -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, "the source has sent a message out of order")
}
