//! A long answer is encoded by several tasks, ahead of the one that writes to its socket.

use std::collections::VecDeque;

use arrow::{array::RecordBatch, compute::concat_batches};
use expression::{ColumnWriter, TimeZone};
use futures::{StreamExt, TryStreamExt, stream};
use memory::Reservation;
use model::{BATCH_BYTES, Batches, Error, Physical, Result, Type};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::task::AbortOnDropHandle;

use super::wire::Wire;

/// Whole messages, about as many in each as are sent at once.
pub type Pieces = Vec<Vec<u8>>;

pub const PIECE_BYTES: usize = 16 << 10;

/// Shorter answers are not worth a task.
pub const LEAST_ROWS: u64 = 16 << 10;

/// For all answers of the node together. Clients that stop reading may keep them all, and the others then do without.
static TASKS: Semaphore = Semaphore::const_new(2 * TASKS_PER_ANSWER);
const TASKS_PER_ANSWER: usize = 4;

/// Some batches, their copy, and their text.
const TASK_BYTES: usize = 8 * BATCH_BYTES;

/// A smaller node has better uses for that memory.
const LEAST_POOL_BYTES: usize = 256 << 20;

/// Sends the next batches for as long as there is room for that, and gives the number of their rows.
pub async fn send(
    wire: &mut Wire,
    batches: &mut Batches,
    encode: impl FnOnce(RecordBatch) -> Result<Pieces> + Clone + Send + 'static,
) -> Result<u64> {
    let (mut rows, mut encoding) = (0, VecDeque::new());
    loop {
        while let Some(room) = (encoding.len() < TASKS_PER_ANSWER).then(|| room(wire)).flatten()
            && let Some(group) = next_group(batches).await?
        {
            rows += group.iter().map(|batch| batch.num_rows() as u64).sum::<u64>();
            let encode = encode.clone();
            let task = memory::spawn(wire.memory().watch_with(|_| Ok(())), async move {
                group.iter().try_for_each(memory::check_room_for)?;
                memory::interruptible(|| encode(concat_batches(group[0].schema_ref(), &group)?))?
            });
            encoding.push_back((AbortOnDropHandle::new(task), room));
        }
        let Some((task, (_turn, mut memory))) = encoding.pop_front() else { return Ok(rows) };
        let pieces = task.await.map_err(Error::internal)??;
        memory.resize(pieces.iter().map(Vec::capacity).sum());
        send_pieces(wire, pieces).await?;
    }
}

/// The caller must have counted their memory, since this waits for the client.
pub async fn send_pieces(wire: &mut Wire, pieces: Pieces) -> Result<()> {
    for piece in pieces {
        wire.output.buffer.extend(piece);
        if wire.is_full() {
            wire.flush_part().await?;
        }
    }
    Ok(())
}

/// Whether a value's text is never far longer than the value is in memory.
pub fn suits(types: &[Type]) -> bool {
    types.iter().all(|ty| !ty.is_padded() && ty.physical() != Physical::KeyedBytes)
}

/// `encode` writes the message for one row.
pub fn by_rows(
    batch: &RecordBatch,
    types: &[Type],
    time_zone: TimeZone,
    encode: impl Fn(&[ColumnWriter], usize, &mut Vec<u8>),
) -> Result<Pieces> {
    let columns = batch.columns().iter().zip(types).map(|(array, &ty)| ColumnWriter::new(array, ty, time_zone));
    let (columns, mut pieces, mut rows) = (Vec::from_iter(columns), Vec::new(), 0..batch.num_rows());
    while !rows.is_empty() {
        memory::check()?;
        let mut piece = Vec::with_capacity(PIECE_BYTES + PIECE_BYTES / 4);
        while piece.len() < PIECE_BYTES
            && let Some(row) = rows.next()
        {
            encode(&columns, row, &mut piece);
        }
        pieces.push(piece);
    }
    Ok(pieces)
}

fn room(wire: &Wire) -> Option<(SemaphorePermit<'static>, Reservation)> {
    let account = Some(wire.memory().account()).filter(|it| it.governor().pool_bytes() >= LEAST_POOL_BYTES)?;
    let (turn, mut memory) = (TASKS.try_acquire().ok()?, account.reservation());
    memory.try_grow(TASK_BYTES).then_some((turn, memory))
}

/// An answer may come in very small batches.
async fn next_group(batches: &mut Batches) -> Result<Option<Vec<RecordBatch>>> {
    let (mut group, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES / 2 {
        let Some(batch) = batches.try_next().await? else {
            *batches = stream::empty().boxed();
            break;
        };
        let batch = model::form::flatten_batch(batch);
        bytes += memory::held_bytes(&batch);
        group.push(batch);
    }
    Ok((!group.is_empty()).then_some(group))
}
