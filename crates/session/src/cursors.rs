//! DECLARE, FETCH, MOVE and CLOSE. A cursor's answer is computed in full when it is declared, and read from its spool.

use std::{
    collections::HashMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use arrow::array::RecordBatch;
use coordinator::Outcome;
use expression::{Environment, TimeZone};
use futures::{StreamExt, TryStreamExt, stream};
use memory::{Account, Spool, held_bytes};
use model::{Batches, Error, Result, SqlState, Type};
use scheduler::{ClientMemory, Held};
use sql::{Declaration, Motion};

/// Each holds a spool, and one batch of it. Programs use a handful.
const CURSOR_LIMIT: usize = 128;

/// A session's, by name.
#[derive(Default)]
pub struct Cursors {
    open: HashMap<String, Cursor>,
    /// How many there have ever been, counting a frontend's portals.
    declared: u64,
}

struct Cursor {
    /// How many were declared before it.
    number: u64,
    columns: Vec<(String, Type)>,
    batches: Batches,
    /// The rest of the batch in which the last fetch stopped, and its memory.
    rest: Option<RecordBatch>,
    memory: Held,
    /// For the rows of each fetch.
    account: Account,
    _columns_memory: Held,
    /// The number of the last row that was passed, counting from one.
    position: u64,
    with_hold: bool,
    is_committed: bool,
    /// The time zone by which its rows were computed, if they depend on one. See `check_zone`.
    zone: Option<TimeZone>,
    /// How many fetches have not been read to their end. Each holds a clone for as long as it may yet be.
    unread: Arc<AtomicUsize>,
}

impl Cursors {
    /// Before its query is run.
    pub fn check_room(&self, name: &str) -> Result<()> {
        if self.open.contains_key(name) {
            return Err(Error::new(SqlState::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        if self.open.len() >= CURSOR_LIMIT {
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too many open cursors"));
        }
        Ok(())
    }

    pub fn declare(
        &mut self,
        declared: &Declaration,
        answer: Outcome,
        environment: &Environment,
        memory: &ClientMemory,
    ) -> Result<()> {
        let Outcome::Rows { columns, batches } = answer else { return Err(Error::internal("a query without rows")) };
        let columns_bytes = columns.iter().map(|column| size_of_val(column) + column.0.len()).sum();
        let cursor = Cursor {
            _columns_memory: memory.hold(columns_bytes, "another cursor")?,
            number: self.next_number(),
            columns,
            batches,
            rest: None,
            memory: memory.nothing(),
            account: memory.account().clone(),
            position: 0,
            with_hold: declared.with_hold,
            is_committed: false,
            zone: environment.zone_was_used.load(Relaxed).then_some(environment.time_zone),
            unread: Arc::default(),
        };
        self.open.insert(declared.name.clone(), cursor);
        Ok(())
    }

    pub fn columns(&self, name: &str) -> Option<&[(String, Type)]> {
        self.open.get(name).map(|cursor| &cursor.columns[..])
    }

    /// Each with whether it outlives its transaction.
    pub fn list(&self) -> Vec<(String, bool)> {
        self.open.iter().map(|(name, cursor)| (name.clone(), cursor.with_hold)).collect()
    }

    /// PostgreSQL computes a cursor's rows when they are fetched, or at the commit that it outlives, by the zone of that
    /// moment. Ours are computed already. A commit in the right zone clears `zone`, since it matters no more.
    pub fn check_zone(&self, name: &str, current: TimeZone) -> Result<()> {
        match self.open.get(name) {
            Some(&Cursor { zone: Some(zone), is_committed, .. }) if is_committed || zone != current => {
                Err(Error::unsupported("changing the time zone under a cursor whose rows depend on it")
                    .with_hint("Set the time zone before DECLARE."))
            }
            _ => Ok(()),
        }
    }

    /// A cursor that fails, or whose fetch is dropped halfway, is gone: going on could only skip rows.
    pub async fn fetch(&mut self, name: &str, motion: Motion, gives_rows: bool) -> Result<Outcome> {
        let mut cursor = self.open.remove(name).ok_or_else(|| no_cursor(name))?;
        let (skipped, wanted) = match motion {
            Motion::Forward(rows) if rows > 0 => (0, rows),
            Motion::All => (0, u64::MAX),
            Motion::Relative(rows) if rows > 0 => (rows - 1, 1),
            Motion::Absolute(row) if row > cursor.position => (row - cursor.position - 1, 1),
            Motion::Absolute(0) | Motion::Forward(0) | Motion::Relative(0) if cursor.position == 0 => (0, 0),
            _ => {
                self.open.insert(name.into(), cursor);
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward"));
            }
        };
        cursor.advance(skipped, |_| Ok(())).await?;
        let outcome = if gives_rows {
            let batches = cursor.take(wanted).await?;
            Outcome::Rows { batches: cursor.track(batches), columns: cursor.columns.clone() }
        } else {
            Outcome::Done { tag: "MOVE", rows: Some(cursor.advance(wanted, |_| Ok(())).await?) }
        };
        self.open.insert(name.into(), cursor);
        Ok(outcome)
    }

    /// No name means all.
    pub fn close(&mut self, name: Option<&str>) -> Result<()> {
        match name {
            Some(name) => drop(self.open.remove(name).ok_or_else(|| no_cursor(name))?),
            None => self.open.clear(),
        }
        Ok(())
    }

    pub fn close_interrupted(&mut self) {
        self.open.retain(|_, cursor| Arc::strong_count(&cursor.unread) > cursor.unread.load(Relaxed));
    }

    pub fn next_number(&mut self) -> u64 {
        self.declared += 1;
        self.declared - 1
    }

    pub fn mark(&self) -> u64 {
        self.declared
    }

    pub fn close_since(&mut self, mark: u64) {
        self.open.retain(|_, cursor| cursor.number < mark);
    }

    pub fn end_transaction(&mut self, committed: bool, zone: TimeZone) {
        self.open.retain(|_, cursor| {
            if committed && cursor.with_hold && !cursor.is_committed {
                cursor.is_committed = true;
                cursor.zone.take_if(|used| *used == zone);
            }
            cursor.is_committed
        });
    }
}

impl Cursor {
    /// Counts the fetch in `unread` until its last row has been passed on.
    fn track(&self, batches: Batches) -> Batches {
        self.unread.fetch_add(1, Relaxed);
        let mut unread = Some(self.unread.clone());
        let end = stream::poll_fn(move |_| {
            unread.take().map(|unread| unread.fetch_sub(1, Relaxed));
            Poll::Ready(None)
        });
        batches.chain(end).boxed()
    }

    /// The rows leave the cursor at once, however slowly the client then takes them.
    async fn take(&mut self, rows: u64) -> Result<Batches> {
        if rows == u64::MAX {
            self.position = u64::MAX;
            self.memory.resize(0, "a cursor")?;
            let batches = mem::replace(&mut self.batches, stream::empty().boxed());
            return Ok(stream::iter(self.rest.take().map(Ok)).chain(batches).boxed());
        }
        let mut spool = Spool::new(&self.account);
        self.advance(rows, |batch| spool.push(batch)).await?;
        Ok(spool.finish().read())
    }

    async fn advance(&mut self, rows: u64, mut passed: impl FnMut(RecordBatch) -> Result<()>) -> Result<u64> {
        let mut left = rows;
        while left > 0 {
            let batch = match self.rest.take() {
                Some(batch) => Some(batch),
                None => self.batches.try_next().await?,
            };
            let Some(batch) = batch else {
                (self.batches, self.position) = (stream::empty().boxed(), u64::MAX);
                break;
            };
            let taken = left.min(batch.num_rows() as u64) as usize;
            self.rest = (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
            passed(batch.slice(0, taken))?;
            left -= taken as u64;
            self.position += taken as u64;
            // Reading a spool never waits, and a long MOVE must let a cancel in.
            tokio::task::consume_budget().await;
        }
        self.memory.resize(self.rest.as_ref().map_or(0, held_bytes), "a cursor's next rows")?;
        Ok(rows - left)
    }
}

fn no_cursor(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_CURSOR, format!("cursor \"{name}\" does not exist"))
}
