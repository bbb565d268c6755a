use std::{
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
};

use bytes::Bytes;
use catalog_state::state::rows::decode;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};

use crate::{
    disk::{Disk, blocking},
    machine,
    raft::{LogEntry, LogId, Types, Vote},
};

/// One message to another voter carries about this much, so that a slow link does not hold up heartbeats for long.
const BATCH_BYTES: usize = 256 << 10;

/// Raft's log and vote. Entries and votes are written by the `Appender`, and so is a purge.
#[derive(Clone)]
pub struct Log(pub Disk);

impl Log {
    pub fn vote(&self) -> Option<Vote> {
        self.0.log_file.marks().vote
    }

    pub fn state(&self) -> io::Result<LogState<Types>> {
        loop {
            let (position, last_purged_log_id) = (self.0.log_file.position(), self.0.log_file.marks().purged);
            let last = self.0.log_file.indexes().next_back().map(|index| self.id_at(index)).transpose()?;
            // The last entry may have been truncated or purged meanwhile.
            if last.flatten().is_some() || position == self.0.log_file.position() {
                return Ok(LogState { last_purged_log_id, last_log_id: last.flatten().or(last_purged_log_id) });
            }
        }
    }

    pub fn id_at(&self, index: u64) -> io::Result<Option<LogId>> {
        Ok(self.entries((Bound::Included(index), Bound::Included(index)), 0)?.pop().map(|entry| entry.log_id))
    }

    /// Stops after the entry that passes `limit_bytes`.
    pub fn entries(&self, range: (Bound<u64>, Bound<u64>), limit_bytes: usize) -> io::Result<Vec<LogEntry>> {
        self.0.log_file.read(range, limit_bytes)?.into_iter().map(|entry| decode(&entry)).collect()
    }

    /// The log from `start` on, a batch at a time.
    pub fn batch_from(&self, start: u64) -> io::Result<Vec<LogEntry>> {
        self.entries((Bound::Included(start), Bound::Unbounded), BATCH_BYTES)
    }

    /// As `LogFile::write`.
    pub async fn write(&self, start: Option<u64>, entries: Vec<Bytes>) -> io::Result<()> {
        let disk = self.0.clone();
        blocking(move || disk.log_file.write(start, &entries)).await
    }

    pub async fn write_entries(&self, entries: Vec<LogEntry>, purge_through: Option<LogId>) -> io::Result<()> {
        for entry in &entries {
            if let EntryPayload::Membership(voters) = &entry.payload {
                self.0.set_voters(voters);
            }
        }
        if let Some(last) = purge_through {
            // Whoever asks for a purge has seen to that, so this does not wait.
            self.0.checkpoint_through(last.index).await?;
            self.0.log_tail.clear();
            self.0.log_file.note(|marks| marks.purged = Some(last));
        }
        let encoded = Vec::from_iter(entries.iter().map(model::encode));
        let sizes = Vec::from_iter(encoded.iter().map(Bytes::len));
        self.write(entries.first().map(|entry| entry.log_id.index), encoded).await?;
        let is_kept = |(entry, _): &(LogEntry, usize)| purge_through.is_none_or(|last| entry.log_id.index > last.index);
        self.0.log_tail.extend(entries.into_iter().zip(sizes).filter(is_kept).collect());
        Ok(())
    }

    /// `save_vote` does not wait for a vote for this voter itself. Whoever tells another node of the vote must.
    pub async fn until_vote_saved(&self) -> io::Result<()> {
        let latest = *self.0.latest_vote.lock();
        match latest.is_some_and(|latest| self.is_own(&latest) && !self.has_saved(&latest)) {
            true => self.0.appender.after_running_write().await,
            false => Ok(()),
        }
    }

    fn is_own(&self, vote: &Vote) -> bool {
        vote.leader_id.node_id == self.0.log_file.label.owner.node
    }

    fn has_saved(&self, vote: &Vote) -> bool {
        self.vote().is_some_and(|saved| saved.leader_id == vote.leader_id)
    }

    async fn until_synced(&self, end: Bound<u64>) -> io::Result<()> {
        let end = match end {
            Bound::Included(last) => last.saturating_add(1),
            Bound::Excluded(end) => end,
            Bound::Unbounded => u64::MAX,
        };
        self.0.appender.until_synced_below(end).await.map(drop)
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<LogEntry>> {
        self.until_synced(range.end_bound().cloned()).await?;
        if let Some(entries) = self.0.log_tail.entries(&range) {
            return Ok(entries);
        }
        let (log, range) = (self.clone(), (range.start_bound().cloned(), range.end_bound().cloned()));
        blocking(move || log.entries(range, usize::MAX)).await
    }

    /// A voter that catches up applies a long stretch of the log, which must not be in memory all at once.
    async fn entries_stream<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> impl Stream<Item = io::Result<LogEntry>> + Send {
        if let Err(error) = self.until_synced(range.end_bound().cloned()).await {
            return stream::iter([Err(error)]).boxed();
        }
        if let Some(entries) = self.0.log_tail.entries(&range) {
            return stream::iter(entries).map(Ok).boxed();
        }
        let (log, start, end) = (self.clone(), range.start_bound().cloned(), range.end_bound().cloned());
        let batches = stream::try_unfold(start, move |start| {
            let log = log.clone();
            blocking(move || {
                let batch = log.entries((start, end), BATCH_BYTES)?;
                let next = batch.last().map(|last| Bound::Excluded(last.log_id.index));
                Ok(next.map(|next| (stream::iter(batch.into_iter().map(Ok)), next)))
            })
        });
        batches.try_flatten().boxed()
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<LogEntry>> {
        let end = end.min(self.0.appender.until_synced_below(end.min(start + 1)).await?);
        if let Some(entries) = self.0.log_tail.entries(&(start..end)) {
            return Ok(entries);
        }
        let log = self.clone();
        blocking(move || log.entries((Bound::Included(start), Bound::Excluded(end)), BATCH_BYTES)).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        self.0.appender.until_idle().await?;
        let log = self.clone();
        blocking(move || log.state()).await
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// An election waits for three syncs in a row: the votes, the winner's first entry, and the followers' copies of it.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        *self.0.latest_vote.lock() = Some(*vote);
        self.0.appender.until_idle().await?;
        self.0.log_file.note(|marks| marks.vote = Some(*vote));
        // That a vote has won is no new promise, so it can go with the next write.
        if self.has_saved(vote) {
            return Ok(());
        }
        self.0.backoff.note_vote_begun();
        self.0.appender.submit(self, |batch| batch.has_vote = true)?;
        // A candidate asks the others while its own vote is synced. Before it leads it saves that it has won, and so waits above.
        match self.is_own(vote) && !vote.committed {
            true => Ok(()),
            false => self.0.appender.until_idle().await,
        }
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = LogEntry> + Send,
        I::IntoIter: Send,
    {
        self.0.appender.submit(self, |batch| {
            batch.entries.extend(entries);
            batch.callbacks.push(flushed);
        })
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.0.appender.until_idle().await?;
        let start = last.map_or(0, |last| last.index + 1);
        let disk = self.0.clone();
        if blocking(move || machine::progress(&disk.rows()?)).await?.last_log_id.is_some_and(|it| it.index >= start) {
            return Err(io::Error::other("the leader has another history: it lacks entries that were committed"));
        }
        self.0.log_tail.clear();
        self.write(Some(start), Vec::new()).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.0.appender.submit(self, |batch| batch.purge_through = Some(last))
    }
}
