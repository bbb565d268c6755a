//! The row groups of one segment, encoded on several cores.
//!
//! A range's task only notes which rows of which batches make the next group. Another task copies, checks, counts and encodes
//! them. The range's task then appends the groups in their order, so the segment is as one writer would have made it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, stream::FuturesOrdered};
use memory::{Account, Caller, Reservation};
use model::{Error, Result, Table};
use parking_lot::Mutex;
use statistics::Collector;
use storage::{EncodedGroup, GROUP_BYTES, GROUP_ROWS, GroupWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Origin, Written,
    load::{Load, check_rows},
    piece::{NO_HASHES, Part, widen},
};

/// The bytes of gathered rows are only estimated. With this slack, they seldom make a full group and a tiny one.
const GATHERED_BYTES: usize = GROUP_BYTES / 8 * 7;

/// The rows of one group may keep this many bytes of batches alive. A range whose rows are rarer has little to encode.
const KEPT_ALIVE_BYTES: usize = 5 * GROUP_BYTES;

/// A batch whose rows have been dealt out to tasks. It is paid for until the last of them are copied.
pub(crate) struct Dealt {
    batch: RecordBatch,
    row_bytes: usize,
    memory: Reservation,
    was_refused: bool,
}

impl Dealt {
    pub fn new(batch: RecordBatch, account: &Account) -> Self {
        let (mut memory, bytes) = (account.reservation(), memory::batch_bytes(&batch));
        let was_refused = !memory.try_resize(memory::held_bytes(&batch));
        if was_refused {
            // It is copied as soon as it leaves the queues.
            memory.resize(bytes);
        }
        Self { row_bytes: bytes.div_ceil(batch.num_rows().max(1)), batch, memory, was_refused }
    }
}

/// What the tasks of one write share on a node.
pub(crate) struct Encoders {
    pub table: Table,
    pub origin: Origin,
    pub account: Account,
    /// A group holds one from the start of its encoding until it is in its file.
    turns: Arc<Semaphore>,
    /// Those that no task is adding to. There are no more than turns.
    collectors: Mutex<Vec<(Collector, Reservation)>>,
}

type Rows = Vec<(Arc<Dealt>, Part<Vec<u32>>)>;

pub(crate) struct Encoded {
    range: usize,
    /// Each with the bounds of its hashes. There are several only if the rows were longer than estimated.
    groups: Vec<(EncodedGroup, (u64, u64))>,
    _memory: Reservation,
    _turn: OwnedSemaphorePermit,
}

impl Encoders {
    pub fn new(table: &Table, origin: Origin, account: &Account, turns: usize) -> Self {
        let turns = Arc::new(Semaphore::new(turns));
        Self { table: table.clone(), origin, account: account.clone(), turns, collectors: Mutex::default() }
    }

    /// The count and the statistics of the rows that were encoded here. Call it once all tasks have succeeded.
    pub fn finish(&self) -> Written {
        let mut written = Written::default();
        for (collector, _) in self.collectors.lock().drain(..) {
            written.merge(Written { rows: collector.rows(), statistics: Some(collector), ..Written::default() });
        }
        written
    }

    fn encode(&self, range: usize, rows: Rows, turn: OwnedSemaphorePermit) -> Result<Encoded> {
        let idle = self.collectors.lock().pop();
        let types = self.table.columns.iter().map(|column| column.ty);
        let (mut collector, mut collector_memory) =
            idle.unwrap_or_else(|| (Collector::new(types, rand::random()), self.account.reservation()));
        let mut memory = self.account.reservation();
        memory.resize(rows.iter().map(|(dealt, part)| dealt.row_bytes * part.rows.len()).sum());
        let (mut groups, mut writer, mut hashes) = (Vec::new(), GroupWriter::default(), NO_HASHES);
        let mut rows = rows.into_iter();
        while let Some((dealt, part)) = rows.next() {
            let part = part.copy(&dealt.batch)?;
            let batch = storage::storable(&part.rows);
            check_rows(&self.table, &batch)?;
            collector.add_to_sketches(&batch)?;
            writer.push(&self.table, &batch)?;
            hashes = widen(hashes, part.hashes);
            if writer.is_full() || rows.len() == 0 {
                groups.push((std::mem::take(&mut writer).finish()?, std::mem::replace(&mut hashes, NO_HASHES)));
            }
        }
        collector_memory.resize(collector.memory_bytes());
        self.collectors.lock().push((collector, collector_memory));
        memory.resize(groups.iter().map(|(group, _)| group.memory_bytes()).sum());
        Ok(Encoded { range, groups, _memory: memory, _turn: turn })
    }
}

/// One task's part of a write. It leaves the first range that it meets to the encoders, and encodes any other itself: it
/// has more than one only if there are more ranges than tasks.
pub(crate) struct Groups<'a> {
    load: Load<'a>,
    encoders: Arc<Encoders>,
    range: Option<usize>,
    /// It encodes that range itself too, because memory was short or the rows are rare.
    is_alone: bool,
    gathered: Gathered,
    encoding: FuturesOrdered<AbortOnDropHandle<Result<Encoded>>>,
}

#[derive(Default)]
struct Gathered {
    rows: Rows,
    count: usize,
    bytes: usize,
    kept_alive_bytes: usize,
}

impl<'a> Groups<'a> {
    pub fn new(load: Load<'a>, encoders: Arc<Encoders>) -> Self {
        let (range, is_alone, gathered, encoding) = Default::default();
        Self { load, encoders, range, is_alone, gathered, encoding }
    }

    pub async fn push(&mut self, dealt: &Arc<Dealt>, part: Part<Vec<u32>>) -> Result<()> {
        let range = *self.range.get_or_insert(part.range);
        if self.is_alone || part.range != range {
            return self.load.add_part(part.copy(&dealt.batch)?).await;
        }
        let mut rest = Some(part);
        while let Some(mut part) = rest {
            let gathered = &mut self.gathered;
            rest = part.split_off(GROUP_ROWS - gathered.count);
            gathered.count += part.rows.len();
            gathered.bytes += part.rows.len() * dealt.row_bytes;
            gathered.kept_alive_bytes += dealt.memory.bytes();
            gathered.rows.push((dealt.clone(), part));
            if gathered.bytes >= GATHERED_BYTES || gathered.count == GROUP_ROWS {
                self.hand_over(range).await?;
            }
        }
        if dealt.was_refused || self.gathered.kept_alive_bytes > KEPT_ALIVE_BYTES {
            self.go_on_alone().await?;
        }
        Ok(())
    }

    /// None if no group is being encoded. It may be dropped.
    pub async fn next_encoded(&mut self) -> Option<Result<Encoded>> {
        Some(self.encoding.next().await?.map_err(Error::internal).flatten())
    }

    pub async fn append(&mut self, encoded: Encoded) -> Result<()> {
        for (group, hashes) in encoded.groups {
            self.load.add_group(encoded.range, hashes, group).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Written> {
        self.go_on_alone().await?;
        self.load.finish().await
    }

    async fn hand_over(&mut self, range: usize) -> Result<()> {
        let mut turn = std::pin::pin!(self.encoders.turns.clone().acquire_owned());
        // The turns may all be held by its own groups.
        let turn = loop {
            tokio::select! {
                biased;
                turn = &mut turn => break turn.map_err(Error::internal)?,
                Some(encoded) = self.next_encoded() => self.append(encoded?).await?,
            }
        };
        let (encoders, rows) = (self.encoders.clone(), std::mem::take(&mut self.gathered).rows);
        let task = memory::spawn(Caller, async move { encoders.encode(range, rows, turn) });
        self.encoding.push_back(AbortOnDropHandle::new(task));
        Ok(())
    }

    async fn go_on_alone(&mut self) -> Result<()> {
        self.is_alone = true;
        while let Some(encoded) = self.next_encoded().await {
            self.append(encoded?).await?;
        }
        for (dealt, part) in std::mem::take(&mut self.gathered).rows {
            self.load.add_part(part.copy(&dealt.batch)?).await?;
        }
        Ok(())
    }
}
