use std::{
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
};

use catalog_state::state::rows::decode;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use redb::{Durability, ReadableTable};
use tokio::time::Instant;

use crate::{
    disk::{Disk, LOG, MARKS, VOTE, blocking},
    machine,
    raft::{LogEntry, LogId, Types, Vote},
};

const PURGED: &str = "purged";

/// One message to another voter carries about this much, so that a slow link does not hold up heartbeats for long.
const BATCH_BYTES: usize = 256 << 10;

/// Raft's log and vote. Entries are added and purged by the `Appender`. Any other write is synced before it returns.
#[derive(Clone)]
pub struct Log(pub Disk);

impl Log {
    pub fn vote(&self) -> io::Result<Option<Vote>> {
        self.0.mark(VOTE)
    }

    pub fn state(&self) -> io::Result<LogState<Types>> {
        let last: Option<LogEntry> = self.0.read(|transaction| {
            Ok(transaction.open_table(LOG)?.last()?.map(|(_, entry)| decode(entry.value())).transpose()?)
        })?;
        let last_purged_log_id = self.0.mark(PURGED)?;
        Ok(LogState { last_purged_log_id, last_log_id: last.map(|entry| entry.log_id).or(last_purged_log_id) })
    }

    /// Stops after the entry that passes `limit_bytes`.
    pub fn entries(&self, range: (Bound<u64>, Bound<u64>), limit_bytes: usize) -> io::Result<Vec<LogEntry>> {
        self.0.read(|transaction| {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            for row in transaction.open_table(LOG)?.range(range)? {
                let entry = row?.1;
                entries.push(decode(entry.value())?);
                bytes += entry.value().len();
                if bytes > limit_bytes {
                    break;
                }
            }
            Ok(entries)
        })
    }

    /// The log from `start` on, a batch at a time.
    pub fn batch_from(&self, start: u64) -> io::Result<Vec<LogEntry>> {
        self.entries((Bound::Included(start), Bound::Unbounded), BATCH_BYTES)
    }

    async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce(&redb::WriteTransaction) -> Result<T, redb::Error> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.0.clone();
        blocking(move || disk.write(Durability::Immediate, work)).await
    }

    pub async fn write_entries(&self, entries: Vec<LogEntry>, purge_through: Option<LogId>) -> io::Result<()> {
        for entry in &entries {
            if let EntryPayload::Membership(voters) = &entry.payload {
                self.0.set_voters(voters);
            }
        }
        if purge_through.is_some() {
            self.0.log_tail.clear();
        }
        let written = self.write(move |transaction| {
            let (mut log, mut written) = (transaction.open_table(LOG)?, Vec::new());
            for entry in entries {
                let bytes = model::encode(&entry);
                log.insert(entry.log_id.index, &bytes[..])?;
                written.push((entry, bytes.len()));
            }
            if let Some(last) = purge_through {
                transaction.open_table(MARKS)?.insert(PURGED, &model::encode(&last)[..])?;
                log.retain_in(..=last.index, |_, _| false)?;
                written.retain(|(entry, _)| entry.log_id.index > last.index);
            }
            Ok(written)
        });
        let began = Instant::now();
        self.0.log_tail.extend(written.await?);
        self.0.backoff.note_entries_written(began.elapsed());
        Ok(())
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
        let log = self.clone();
        blocking(move || log.vote()).await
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

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        *self.0.latest_vote.lock() = Some(*vote);
        self.0.appender.until_idle().await?;
        let (vote, began) = (model::encode(vote), Instant::now());
        self.write(move |transaction| Ok(transaction.open_table(MARKS)?.insert(VOTE, &vote[..]).map(drop)?)).await?;
        self.0.backoff.note_vote_written(began.elapsed());
        Ok(())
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
        self.write(move |transaction| Ok(transaction.open_table(LOG)?.retain_in(start.., |_, _| false)?)).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.0.appender.submit(self, |batch| batch.purge_through = Some(last))
    }
}
