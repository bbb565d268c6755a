use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::{
    array::{RecordBatch, UInt32Array},
    compute::take_record_batch,
};
use catalog::{IntentId, Segment, SegmentId, Snapshot};
use futures::{FutureExt, StreamExt, TryStreamExt, stream::FuturesUnordered};
use memory::{Account, Reservation};
use model::{Batches, Distribution, Error, Result, SqlState, Table, hash::key_hashes};
use serde::{Deserialize, Serialize};
use statistics::Collector;
use storage::{FinishedSegment, NewFile, SegmentWriter};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout_at},
};

use crate::{Shards, place::FileId};

/// A write takes this much even when it is refused, since row groups of a few rows would slow every later scan.
const LEAST_MEMORY_BYTES: usize = 4 << 20;

/// Files that one write keeps open. It is far above the shards that a node should own.
const OPEN_FILES: usize = 64;

/// Finished segments on their way to their copies. With more, the write waits.
const SEGMENTS_IN_FLIGHT: usize = 8;

/// How long a segment that a majority has waits for a copy that answers pings but does not finish, as on a hung disk.
const STRAGGLER_WAIT: Duration = Duration::from_secs(30);

/// How long it waits for copies that could not be reached a moment ago. One that is back has time to show it.
const SUSPECT_WAIT: Duration = Duration::from_millis(100);

/// What a write has made durable. It travels up the query's tree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    pub rows: u64,
    pub segments: Vec<Segment>,
    pub statistics: Option<Collector>,
}

impl Written {
    pub fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.segments.extend(other.segments);
        match (&mut self.statistics, other.statistics) {
            (Some(ours), Some(theirs)) => ours.merge(theirs),
            (ours, theirs) => *ours = ours.take().or(theirs),
        }
    }
}

/// One node's part of one write.
struct Load<'a> {
    shards: &'a Shards,
    snapshot: &'a Arc<Snapshot>,
    table: Arc<Table>,
    intent: IntentId,
    /// Where the ranges of hashes start that no segment may straddle: the shards, and the pieces of those being split.
    starts: Vec<u64>,
    /// By the position of their range.
    writers: BTreeMap<usize, SegmentWriter>,
    hashes: BTreeMap<usize, (u64, u64)>,
    copying: JoinSet<Result<Segment>>,
    segments: Vec<Segment>,
    statistics: Collector,
    reservation: Reservation,
}

impl Shards {
    /// Turns rows into segments that are durable on every reachable copy of their shard, and on at least a majority.
    /// They count for nothing until `commit`. Rows of one shard keep their order.
    pub async fn write(
        &self,
        snapshot: &Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        mut input: Batches,
        account: &Account,
    ) -> Result<Written> {
        let mut load = Load {
            shards: self,
            snapshot,
            table: Arc::new(table.clone()),
            intent,
            starts: starts(snapshot),
            writers: BTreeMap::new(),
            hashes: BTreeMap::new(),
            copying: JoinSet::new(),
            segments: Vec::new(),
            statistics: Collector::new(table.columns.iter().map(|column| column.ty), rand::random()),
            reservation: account.reservation(),
        };
        while let Some(batch) = input.try_next().await? {
            load.push(&batch).await?;
            tokio::task::yield_now().await;
        }
        load.finish().await
    }

    /// Returns the segment with the copies that now hold it.
    async fn replicate(self, snapshot: Arc<Snapshot>, mut segment: Segment, file: NewFile) -> Result<Segment> {
        let unknown = || Error::internal(format!("version {} has no shard {}", snapshot.version(), segment.shard));
        let copies = &snapshot.shard(segment.shard).ok_or_else(unknown)?.copies;
        let majority = copies.len().min(placement::COPIES) / 2 + 1;
        let mut waiting = [copies, snapshot.incoming(segment.shard)].concat();
        let (source, ours) = (file.reader()?, waiting.iter().find(|copy| copy.node == self.0.me).copied());

        let mut stores = FuturesUnordered::new();
        match ours {
            Some(copy) => {
                stores.push(self.name(file, FileId::in_copy(&segment, copy)).map(move |done| (copy, done)).boxed())
            }
            None => self.name(file, FileId::on(self.0.me, &segment, &snapshot)).await?,
        }
        for &copy in waiting.iter().filter(|&&copy| Some(copy) != ours) {
            stores.push(self.store(&segment, &source, copy).map(move |done| (copy, done)).boxed());
        }

        let (mut holders, mut failure, mut majority_at) = (Vec::new(), None, None);
        loop {
            let only_suspects = waiting.iter().all(|copy| self.0.is_suspect(copy.node));
            let patience = if only_suspects { SUSPECT_WAIT } else { STRAGGLER_WAIT };
            let next = match majority_at {
                Some(at) => timeout_at(at + patience, stores.next()).await.unwrap_or(None),
                None => stores.next().await,
            };
            let Some((copy, outcome)) = next else { break };
            waiting.retain(|&other| other != copy);
            match outcome {
                Ok(()) => holders.push(copy),
                Err(error) => failure = Some(error),
            }
            if holders.iter().filter(|holder| copies.contains(holder)).count() >= majority {
                majority_at.get_or_insert_with(Instant::now);
            }
        }
        drop(stores);
        match (majority_at, failure) {
            (None, Some(error)) => Err(error.with_detail(format!(
                "A write needs {majority} of the {} copies of shard {}.",
                copies.len(),
                segment.shard
            ))),
            (None, None) => Err(unknown()),
            (Some(_), _) => {
                holders.sort_by_key(|holder| holder.node);
                segment.holders = holders;
                Ok(segment)
            }
        }
    }
}

impl Load<'_> {
    async fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        check_not_null(&self.table, batch)?;
        self.statistics.add(batch);
        for Part { range, hashes, rows } in divide(&self.table, batch, &self.starts)? {
            self.hashes.entry(range).and_modify(|seen| *seen = widen(*seen, hashes)).or_insert(hashes);
            let new = || SegmentWriter::new(self.shards.0.disk.clone(), self.table.clone());
            let writer = self.writers.entry(range).or_insert_with(new);
            let had_file = writer.has_file();
            writer.push(&rows)?;
            if writer.is_full() || writer.has_file() != had_file && self.has_too_many_files() {
                self.end_segment(range).await?;
            }
        }
        self.fit_in_memory().await
    }

    /// Writes out the largest buffers until the account allows the rest.
    async fn fit_in_memory(&mut self) -> Result<()> {
        let mut bytes: usize = self.writers.values().map(SegmentWriter::memory_bytes).sum();
        let fixed_bytes = self.statistics.memory_bytes();
        let mut largest_last = None;
        while bytes > LEAST_MEMORY_BYTES && !self.reservation.try_resize(fixed_bytes + bytes) {
            let by_size = || {
                let mut sizes: Vec<_> = self.writers.iter().map(|(&range, w)| (w.memory_bytes(), range)).collect();
                sizes.sort_unstable();
                sizes
            };
            let Some((held_bytes, range)) = largest_last.get_or_insert_with(by_size).pop() else { break };
            let writer = self.writers.get_mut(&range).expect("it was just listed");
            let is_mostly_rows = writer.buffered_bytes() > held_bytes / 2;
            writer.flush()?;
            bytes -= held_bytes;
            let left_bytes = writer.memory_bytes();
            if is_mostly_rows && !self.has_too_many_files() {
                bytes += left_bytes;
            } else {
                self.end_segment(range).await?;
            }
        }
        self.reservation.resize(fixed_bytes + bytes);
        Ok(())
    }

    fn has_too_many_files(&self) -> bool {
        self.writers.values().filter(|writer| writer.has_file()).count() > OPEN_FILES
    }

    async fn end_segment(&mut self, range: usize) -> Result<()> {
        let Some((writer, hashes)) = self.writers.remove(&range).zip(self.hashes.remove(&range)) else { return Ok(()) };
        let shard = self.snapshot.shard_at(hashes.0).id;
        let FinishedSegment { file, rows, summary } = writer.finish()?;
        self.wait_for_copies(SEGMENTS_IN_FLIGHT - 1).await?;
        // A counter would start again after a restart, which an intent can outlive.
        let id = SegmentId { intent: self.intent, writer: self.shards.0.me, number: rand::random() };
        let storage::Fingerprint { bytes, checksum } = file.fingerprint();
        let segment =
            Segment { id, table: self.table.id, shard, hashes, rows, bytes, checksum, holders: Vec::new(), summary };
        self.copying.spawn(self.shards.clone().replicate(self.snapshot.clone(), segment, file));
        Ok(())
    }

    async fn wait_for_copies(&mut self, left_in_flight: usize) -> Result<()> {
        while self.copying.len() > left_in_flight
            && let Some(copied) = self.copying.join_next().await
        {
            self.segments.push(copied.map_err(Error::internal)??);
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<Written> {
        while let Some((&range, _)) = self.writers.first_key_value() {
            self.end_segment(range).await?;
        }
        self.wait_for_copies(0).await?;
        let rows = self.statistics.rows();
        Ok(Written { rows, segments: self.segments, statistics: (rows > 0).then_some(self.statistics) })
    }
}

/// The rows of a batch that fall in one range of hashes.
pub(crate) struct Part {
    pub range: usize,
    /// The lowest and the highest.
    pub hashes: (u64, u64),
    pub rows: RecordBatch,
}

/// `starts` begins with zero.
pub(crate) fn divide(table: &Table, batch: &RecordBatch, starts: &[u64]) -> Result<Vec<Part>> {
    let hashes = match &table.distribution {
        Distribution::Hashed(key) => {
            key_hashes(&Vec::from_iter(key.iter().map(|&position| batch.column(position).clone())), batch.num_rows())
        }
        Distribution::Replicated => vec![Snapshot::home_hash(table.id); batch.num_rows()],
    };
    let mut ranges = vec![(Vec::new(), (u64::MAX, 0)); starts.len()];
    for (row, hash) in (0u32..).zip(hashes) {
        let (rows, seen) = &mut ranges[starts.partition_point(|&start| start <= hash) - 1];
        rows.push(row);
        *seen = widen(*seen, (hash, hash));
    }
    // Taking copies even when all rows are in one range, so that a slice does not keep its parent alive.
    let part =
        |(range, (rows, hashes))| Ok(Part { range, hashes, rows: take_record_batch(batch, &UInt32Array::from(rows))? });
    ranges.into_iter().enumerate().filter(|(_, (rows, _))| !rows.is_empty()).map(part).collect()
}

pub(crate) fn widen(one: (u64, u64), other: (u64, u64)) -> (u64, u64) {
    (one.0.min(other.0), one.1.max(other.1))
}

/// The start of every shard, and every cut, in order.
pub(crate) fn starts(snapshot: &Snapshot) -> Vec<u64> {
    let shards = snapshot.shard_map().shards.iter();
    shards.flat_map(|shard| [&shard.start].into_iter().chain(snapshot.cuts(shard.id))).copied().collect()
}

fn check_not_null(table: &Table, batch: &RecordBatch) -> Result<()> {
    let mut columns = table.columns.iter().zip(batch.columns());
    let Some((column, _)) = columns.find(|(column, values)| column.not_null && values.null_count() > 0) else {
        return Ok(());
    };
    let (column, table) = (&column.name, &table.name);
    let message = format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint");
    Err(Error::new(SqlState::NOT_NULL_VIOLATION, message))
}
