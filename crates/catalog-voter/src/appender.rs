//! Writes Raft's log in a task of its own, so that heartbeats are sent and answered during a slow sync.
//!
//! Raft learns of each entry's sync through its callback. Whoever else uses the log first waits here for what it needs.
//! So no entry is sent, acknowledged or applied before it is on this disk.

use std::{io, mem, time::Duration};

use memory::TheNode;
use model::{Error, Result, SqlState};
use openraft::storage::IOFlushed;
use tokio::{sync::watch, time::Instant};

use crate::{
    log::Log,
    raft::{LogEntry, LogId, Types},
};

#[derive(Clone, Default)]
pub struct Appender(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// It is short, since proposals wait for the running write, and a leader waits for its follower's answer.
    queued: Batch,
    running: Option<Running>,
    finished: u64,
    last_took: Duration,
    /// The first entry of the write that finished last.
    last_start: Option<u64>,
    /// Nothing is written after a failure, since that would leave a gap.
    failure: Option<String>,
}

/// What shares one sync.
#[derive(Default)]
pub struct Batch {
    pub entries: Vec<LogEntry>,
    pub callbacks: Vec<IOFlushed<Types>>,
    pub purge_through: Option<LogId>,
    /// Whether a vote has been noted for it.
    pub has_vote: bool,
}

struct Running {
    began: Instant,
    first_index: Option<u64>,
}

impl State {
    fn start_next(&mut self) -> Option<Batch> {
        let has_work = |it: &Batch| !it.callbacks.is_empty() || it.purge_through.is_some() || it.has_vote;
        let batch = Some(mem::take(&mut self.queued)).filter(has_work);
        self.running = batch.as_ref().map(|batch| Running { began: Instant::now(), first_index: batch.first_index() });
        batch
    }

    fn first_unsynced(&self) -> u64 {
        self.running.as_ref().and_then(|it| it.first_index).or(self.queued.first_index()).unwrap_or(u64::MAX)
    }

    fn check(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |failure| Err(io::Error::other(failure)))
    }
}

impl Batch {
    fn first_index(&self) -> Option<u64> {
        self.entries.first().map(|entry| entry.log_id.index)
    }
}

impl Appender {
    pub fn submit(&self, log: &Log, add: impl FnOnce(&mut Batch)) -> io::Result<()> {
        let mut first = Ok(None);
        self.0.send_if_modified(|state| {
            first = state.check().map(|()| {
                add(&mut state.queued);
                if state.running.is_none() { state.start_next() } else { None }
            });
            false
        });
        if let Some(batch) = first? {
            memory::spawn(TheNode, self.clone().write(log.clone(), batch));
        }
        Ok(())
    }

    async fn write(self, log: Log, first: Batch) {
        let mut next = Some((log, first));
        while let Some((log, Batch { entries, callbacks, purge_through, has_vote })) = next.take() {
            let began = Instant::now();
            let failure = log.write_entries(entries, purge_through).await.err().map(|error| error.to_string());
            match has_vote {
                true => log.0.backoff.note_vote_written(began.elapsed()),
                false => log.0.backoff.note_entries_written(began.elapsed()),
            }
            self.0.send_modify(|state| {
                (state.finished, state.last_took, state.failure) = (state.finished + 1, began.elapsed(), failure);
                state.last_start = state.running.as_ref().and_then(|it| it.first_index);
                callbacks.into_iter().for_each(|callback| callback.io_completed(state.check()));
                if state.failure.is_some() {
                    state.queued = Batch::default();
                }
                // This lets go of the file before anybody hears that the work is done.
                next = state.start_next().map(|batch| (log, batch));
            });
        }
    }

    async fn until<T>(&self, holds: impl Fn(&State) -> bool, read: impl FnOnce(&State) -> T) -> io::Result<T> {
        let mut state = self.0.subscribe();
        let state = state.wait_for(|it| it.failure.is_some() || holds(it)).await.map_err(io::Error::other)?;
        state.check().map(|()| read(&state))
    }

    /// Waits for all entries below `end`, and gives the index of the first that is not on the disk yet.
    pub async fn until_synced_below(&self, end: u64) -> io::Result<u64> {
        self.until(|it| it.first_unsynced() >= end, State::first_unsynced).await
    }

    pub async fn until_idle(&self) -> io::Result<()> {
        self.until(|it| it.running.is_none(), |_| ()).await
    }

    pub async fn after_running_write(&self) -> io::Result<()> {
        let finished = self.0.borrow().finished;
        self.until(|it| it.running.is_none() || it.finished > finished, |_| ()).await
    }

    /// Gives the index of that write's first entry.
    pub async fn after_write_of(&self, at_least: Duration) -> io::Result<Option<u64>> {
        let finished = self.0.borrow().finished;
        self.until(|it| it.finished > finished && it.last_took >= at_least, |it| it.last_start).await
    }

    pub fn writing_for(&self) -> Duration {
        self.0.borrow().running.as_ref().map_or(Duration::ZERO, |it| it.began.elapsed())
    }

    pub fn check_written(&self) -> io::Result<()> {
        self.0.borrow().check()
    }

    /// A voter whose disk hangs counts as down, so it neither sends nor answers heartbeats.
    pub fn check_not_hanging(&self) -> Result<()> {
        match self.writing_for() < timeouts::LOG_HANGS_AFTER {
            true => Ok(()),
            false => Err(Error::new(SqlState::NODE_UNAVAILABLE, "this voter's disk hangs")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::{FutureExt, TryStreamExt, stream};
    use openraft::{
        EntryPayload, RaftLogReader,
        storage::{RaftLogStorage, RaftStateMachine},
    };
    use parking_lot::Mutex;

    use super::*;
    use crate::{disk::Disk, machine::Machine, raft::Vote};

    #[tokio::test]
    async fn raft_goes_on_during_a_write_but_nobody_gets_its_entries() {
        let dir = tempfile::tempdir().unwrap();
        let gate = Arc::new(Mutex::new(()));
        let before_sync = {
            let gate = gate.clone();
            move |_: &_| {
                drop(gate.lock());
                Ok(())
            }
        };
        let mut log = Log(Disk::open_with(dir.path(), None, Arc::new(before_sync)).unwrap());
        let id = |index| LogId::new(Vote::new(1, model::NodeId(1)).leader_id, index);
        let entry = |index| LogEntry { log_id: id(index), payload: EntryPayload::Blank };
        log.append([entry(0), entry(1)], IOFlushed::noop()).await.unwrap();
        log.0.appender.until_idle().await.unwrap();
        let mut machine = Machine::open(log.0.clone(), catalog_state::Limits::SMALL).unwrap();
        machine.apply(stream::iter([Ok((entry(0), None))])).await.unwrap();
        {
            let _syncs_wait = gate.lock();
            for index in [2, 3] {
                log.append([entry(index)], IOFlushed::noop()).now_or_never().unwrap().unwrap();
            }
            log.purge(id(0)).now_or_never().unwrap().unwrap();
            assert_eq!(log.limited_get_log_entries(1, 4).now_or_never().unwrap().unwrap().len(), 1);
            assert!(log.0.appender.until_synced_below(3).now_or_never().is_none());
        }
        let entries: Vec<_> = log.entries_stream(..).await.map_ok(|it| it.log_id).try_collect().await.unwrap();
        assert_eq!(entries, [1, 2, 3].map(id));
        assert_eq!(log.state().unwrap().last_purged_log_id, Some(id(0)));
    }
}
