use std::sync::{Arc, OnceLock};

use arrow::{
    array::{AsArray, BinaryArray, Int64Array, RecordBatch},
    buffer::MutableBuffer,
    datatypes::{Int64Type, SchemaRef},
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use memory::{Account, Reservation, Spool, record};
use model::{Batches, Error, Result, SqlState, Type, schema_of};
use tokio::sync::{Mutex, Notify};

/// Beyond this the rows go to disk. Memory serves the load better as larger row groups.
const MEMORY_BYTES: u64 = 1 << 20;

/// A disk that fills fails the attempt too, so the rows are needed just then. They may take this part of the memory for work.
const UNSPILLED_DIVISOR: usize = 4;

/// The rows are seldom read again, so packing them must cost little.
const ZSTD_LEVEL: i32 = -1;

/// One task packs about half as fast as a connection brings rows. A small node cannot spare the batches for more.
const MOST_PACKERS: usize = 4;
const SHARE_BYTES_PER_PACKER: usize = 48 << 20;

/// The rows of a COPY, which the client sends only once, kept so that another attempt can read them from the start.
#[derive(Clone)]
pub struct Replay {
    state: Arc<Mutex<State>>,
    loss: Arc<OnceLock<Error>>,
    disk_failure: Arc<(OnceLock<Error>, Notify)>,
    account: Account,
}

struct State {
    /// Each batch, with its packed form unless there was no room to make that.
    client: BoxStream<'static, Result<(RecordBatch, Result<RecordBatch>)>>,
    schema: SchemaRef,
    received: usize,
    /// What came in the place of a batch. Every later attempt gets it too, or that one would go on without those rows.
    failure: Option<Error>,
    /// Has one row for each batch. None once there was no room. The COPY goes on, but would not survive a failure.
    spool: Option<Spool>,
    /// Why there is no spool, if that was for want of memory.
    shortage: Option<Error>,
    /// For the batches of the spool that the disk had no room for.
    unspilled: Reservation,
}

impl Replay {
    pub fn new(client: Batches, account: &Account) -> Self {
        let (packers, payer) =
            ((account.share_bytes() / SHARE_BYTES_PER_PACKER).clamp(1, MOST_PACKERS), account.clone());
        // Not under the attempt's watch, which is stopped just when the rows are needed again.
        let with_packed = move |batch: Result<RecordBatch>| {
            let watch = payer.watch();
            async move {
                let (rows, batch) = (batch.clone()?, batch?);
                if packers == 1 {
                    return Ok((batch, watch.run(|| pack(&rows))));
                }
                Ok((batch, memory::spawn(watch, async move { pack(&rows) }).await.map_err(Error::internal).flatten()))
            }
        };
        let state = State {
            client: client.map(with_packed).buffered(packers).fuse().boxed(),
            schema: schema_of([]),
            received: 0,
            failure: None,
            spool: Some(Spool::new(account)),
            shortage: None,
            unspilled: account.reservation(),
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            loss: Arc::default(),
            disk_failure: Arc::default(),
            account: account.clone(),
        }
    }

    /// Whether `read` can still start from the first row.
    pub fn is_whole(&self) -> bool {
        self.loss().is_none()
    }

    /// Why it cannot.
    pub fn loss(&self) -> Option<&Error> {
        self.loss.get()
    }

    fn note_loss(&self, cause: &Error) {
        self.loss.get_or_init(|| cause.clone());
    }

    /// Ends, for one caller only, when this node's disk has failed in a way that will fail its segments too. The rows then
    /// fit into memory only for a while, so an attempt that needs the disk should not wait to find that out.
    pub async fn disk_failure(&self) -> Option<Error> {
        self.disk_failure.1.notified().await;
        self.disk_failure.0.get().cloned().filter(|_| self.is_whole())
    }

    fn note_failed_spill(&self, error: Error) {
        let fails_segments = error.state != SqlState::DISK_FULL || self.account.governor().is_disk_filling();
        if fails_segments && self.disk_failure.0.set(error).is_ok() {
            self.disk_failure.1.notify_one();
        }
    }

    pub fn read(&self) -> Batches {
        let next = |(replay, index): (Self, usize)| async move {
            Ok(replay.batch(index).await?.map(|batch| (batch, (replay, index + 1))))
        };
        stream::try_unfold((self.clone(), 0), next).boxed()
    }

    /// A batch is kept in the same step that takes it from the client, so an attempt that is dropped cannot lose one.
    async fn batch(&self, index: usize) -> Result<Option<RecordBatch>> {
        let state = &mut *self.state.lock().await;
        if index < state.received {
            let kept = state.spool.as_ref().and_then(|spool| spool.batch(index));
            // An attempt that has failed may take one more batch, and run out of room, just after the next has begun.
            let no_room = || {
                Error::new(
                    SqlState::NODE_UNAVAILABLE,
                    "a node has failed, and there was no room to keep the COPY's rows",
                )
            };
            return kept
                .ok_or_else(|| state.shortage.clone().unwrap_or_else(no_room))?
                .inspect_err(|error| _ = (error.state == SqlState::DISK_FULL).then(|| self.note_loss(error)))
                .and_then(|kept| unpack(&kept, &state.schema))
                .map(Some);
        }
        state.failure.clone().map_or(Ok(()), Err)?;
        let next = state.client.try_next().await.inspect_err(|error| {
            state.failure = Some(error.clone());
            self.note_loss(error);
        });
        let Some((batch, packed)) = next? else { return Ok(None) };
        (state.received, state.schema) = (state.received + 1, batch.schema());
        let most_bytes = self.account.governor().pool_bytes() / UNSPILLED_DIVISOR;
        let keep = |spool: &mut Spool| {
            let (packed, unspilled) = (packed?, &mut state.unspilled);
            let bytes = unspilled.bytes() + packed.get_array_memory_size();
            match spool.push(packed).and_then(|()| if spool.bytes() > MEMORY_BYTES { spool.spill() } else { Ok(()) }) {
                Err(error) if error.is_local_to_files() && bytes <= most_bytes && unspilled.try_resize(bytes) => {
                    self.note_failed_spill(error);
                    Ok(())
                }
                kept => {
                    unspilled.resize(0);
                    kept
                }
            }
        };
        if let Some(Err(error)) = state.spool.as_mut().map(|spool| self.account.watch().run(|| keep(spool))) {
            self.note_loss(&error);
            (state.spool, state.shortage) = (None, Some(error).filter(|it| it.state == SqlState::OUT_OF_MEMORY));
        }
        Ok(Some(batch))
    }
}

/// Unpacked, the rows of a load would be more to write than all three replicas of their segments.
fn pack(batch: &RecordBatch) -> Result<RecordBatch> {
    let mut bytes = Vec::with_capacity(record::most_bytes(batch));
    record::write(batch, &mut bytes)?;
    let packed = zstd::bulk::compress(&bytes, ZSTD_LEVEL)?;
    let (packed, length) = (BinaryArray::from_iter_values([packed]), Int64Array::from(vec![bytes.len() as i64]));
    Ok(RecordBatch::try_new(schema_of([Type::Bytea, Type::BigInt]), vec![Arc::new(packed), Arc::new(length)])?)
}

fn unpack(kept: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let mut bytes = MutableBuffer::from_len_zeroed(kept.column(1).as_primitive::<Int64Type>().value(0) as usize);
    zstd::bulk::decompress_to_buffer(kept.column(0).as_binary::<i32>().value(0), bytes.as_slice_mut())?;
    record::read(&bytes.into(), schema)
}

#[cfg(test)]
mod tests {
    use arrow::array::ArrayRef;
    use memory::Governor;

    use super::*;

    #[tokio::test]
    async fn a_batch_that_arrives_as_its_attempt_is_stopped_is_kept() {
        let account = Governor::new(64 << 20, std::env::temp_dir()).unwrap().account();
        let batch = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![1, 2])) as ArrayRef)]).unwrap();
        let (attempt, stopping) = (account.watch(), Error::internal("a node has failed"));
        let watch = attempt.clone();
        let client = stream::iter([Ok(batch.clone())]).inspect(move |_| watch.stop(stopping.clone()));
        let replay = Replay::new(client.boxed(), &account);
        assert!(attempt.over(replay.read().try_collect::<Vec<_>>()).await.is_err());
        assert_eq!(replay.read().try_collect::<Vec<_>>().await.unwrap(), [batch]);
    }

    #[tokio::test]
    async fn rows_are_read_again_from_disk_and_pass_through_when_it_is_full() {
        let noise = || Int64Array::from_iter_values((0..8192).map(|_| rand::random()));
        let batch = |_| RecordBatch::try_from_iter([("n", Arc::new(noise()) as ArrayRef)]);
        let batches: Vec<_> = (0..100).map(|n| batch(n).unwrap()).collect();
        for (pool_bytes, quota_bytes, has_room) in [(64 << 20, 16 << 20, true), (8 << 20, 2 << 20, false)] {
            let dir = tempfile::tempdir().unwrap();
            let governor = Governor::new(pool_bytes, dir.path().into()).unwrap();
            governor.set_spill_quota(quota_bytes);
            let replay = Replay::new(stream::iter(batches.clone()).map(Ok).boxed(), &governor.account());
            assert_eq!(replay.read().take(5).count().await, 5);
            assert_eq!(replay.read().try_collect::<Vec<_>>().await.unwrap(), batches);
            assert_eq!((replay.is_whole(), governor.spill_bytes() > 0), (has_room, has_room));
            assert!(governor.used_bytes() < 10_000);
            assert_eq!(replay.read().try_collect::<Vec<_>>().await.ok(), has_room.then(|| batches.clone()));
        }
    }

    #[tokio::test]
    async fn rows_that_the_disk_has_no_room_for_are_kept_in_memory() {
        let noise = || Int64Array::from_iter_values((0..8192).map(|_| rand::random()));
        let batch = |_| RecordBatch::try_from_iter([("n", Arc::new(noise()) as ArrayRef)]).unwrap();
        let (batches, dir) = (Vec::from_iter((0..100).map(batch)), tempfile::tempdir().unwrap());
        let governor = Governor::new(64 << 20, dir.path().into()).unwrap();
        governor.set_spill_quota(2 << 20);
        let replay = Replay::new(stream::iter(batches.clone()).map(Ok).boxed(), &governor.account());
        for _ in 0..2 {
            assert!(replay.read().try_collect::<Vec<_>>().await.unwrap() == batches);
        }
        assert!(governor.used_bytes() > 4 << 20);
    }

    #[tokio::test]
    async fn rows_are_kept_and_the_failure_is_told_if_no_spill_file_can_be_opened() {
        let noise = Arc::new(Int64Array::from_iter_values((0..1 << 18).map(|_| rand::random()))) as ArrayRef;
        let (batches, dir) = ([RecordBatch::try_from_iter([("n", noise)]).unwrap()], tempfile::tempdir().unwrap());
        let account = Governor::new(64 << 20, dir.path().into()).unwrap().account();
        drop(dir);
        let replay = Replay::new(stream::iter(batches.clone()).map(Ok).boxed(), &account);
        for _ in 0..2 {
            assert!(replay.read().try_collect::<Vec<_>>().await.unwrap() == batches);
        }
        assert_eq!(replay.disk_failure().await.unwrap().state, SqlState::IO_ERROR);
    }

    #[tokio::test]
    async fn rows_that_were_lost_for_want_of_memory_blame_no_node() {
        let account = Governor::new(1 << 24, std::env::temp_dir()).unwrap().account();
        let replay = Replay::new(stream::empty().boxed(), &account);
        let unpacked =
            (RecordBatch::new_empty(schema_of([])), Err(Error::new(SqlState::OUT_OF_MEMORY, "out of memory")));
        replay.state.lock().await.client = stream::iter([Ok(unpacked)]).boxed();
        assert!(replay.read().try_next().await.is_ok() && !replay.is_whole());
        assert_eq!(replay.read().try_next().await.unwrap_err().state, SqlState::OUT_OF_MEMORY);
    }

    #[tokio::test]
    async fn no_attempt_reads_past_a_batch_that_failed() {
        let dir = tempfile::tempdir().unwrap();
        let account = Governor::new(1 << 24, dir.path().into()).unwrap().account();
        let input =
            [Err(Error::new(SqlState::NODE_UNAVAILABLE, "no leader")), Ok(RecordBatch::new_empty(schema_of([])))];
        let replay = Replay::new(stream::iter(input).boxed(), &account);
        for _ in 0..2 {
            assert_eq!(replay.read().try_next().await.unwrap_err().state, SqlState::NODE_UNAVAILABLE);
        }
    }
}
