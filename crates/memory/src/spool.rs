use std::sync::{Arc, atomic::Ordering::Relaxed};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::{StreamExt, stream};
use model::{Batches, Result};
use parking_lot::RwLock;

use crate::{Account, Extent, Reservation, SpillFile, batch_bytes, file_calls::await_lock, held_bytes, record};

/// A finished spool that is smaller than this is not worth a file.
const LEAST_EVICTED_BYTES: usize = 16 << 10;

/// Batches kept in order: in memory while the governor allows it, and from then on in a spill file.
pub struct Spool {
    so_far: Spooled,
    has_spilled: bool,
}

/// A finished spool, which can be read any number of times. It moves to disk when others need its memory.
pub struct Spooled {
    store: RwLock<Store>,
    rows: u64,
    bytes: u64,
}

struct Store {
    reservation: Reservation,
    /// What it holds by the governor's leave, outside its account.
    resting_bytes: usize,
    in_memory: Vec<RecordBatch>,
    /// These batches come before those in memory.
    on_disk: Option<OnDisk>,
}

struct OnDisk {
    file: SpillFile,
    schema: SchemaRef,
    records: Vec<Extent>,
}

impl Spool {
    pub fn new(account: &Account) -> Self {
        let store =
            Store { reservation: account.reservation(), resting_bytes: 0, in_memory: Vec::new(), on_disk: None };
        Self { so_far: Spooled { store: RwLock::new(store), rows: 0, bytes: 0 }, has_spilled: false }
    }

    /// A batch with no rows is left out.
    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        crate::check()?;
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let batch = model::form::flatten_batch(batch);
        self.so_far.rows += batch.num_rows() as u64;
        self.so_far.bytes += batch_bytes(&batch) as u64;
        let store = self.so_far.store.get_mut();
        let fits = !self.has_spilled && {
            let (account, bytes) = (store.reservation.account(), held_bytes(&batch));
            // A spool is read once or twice, so memory saves it little. It leaves as much as it takes to the joins
            // and aggregations beside it.
            store.reservation.bytes() + 2 * bytes <= account.spare_bytes() && store.reservation.try_grow(bytes)
        };
        store.in_memory.push(batch);
        if fits { Ok(()) } else { self.spill() }
    }

    /// Moves what it holds to disk, where all later batches go too.
    pub fn spill(&mut self) -> Result<()> {
        self.has_spilled = true;
        self.so_far.store.get_mut().spill()
    }

    pub fn finish(mut self) -> Arc<Spooled> {
        let store = self.so_far.store.get_mut();
        let (bytes, governor) = (store.reservation.bytes(), store.reservation.account().governor().clone());
        if self.has_spilled || bytes < LEAST_EVICTED_BYTES {
            return Arc::new(self.so_far);
        }
        store.resting_bytes = bytes;
        store.reservation.resize(0);
        let spooled = Arc::new(self.so_far);
        governor.add_resting(Arc::downgrade(&spooled), bytes);
        spooled
    }
}

impl std::ops::Deref for Spool {
    type Target = Spooled;

    fn deref(&self) -> &Spooled {
        &self.so_far
    }
}

impl Spooled {
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The size of all rows, were they in memory.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The batch that was pushed after `index` others, if there is one.
    pub fn batch(&self, index: usize) -> Option<Result<RecordBatch>> {
        let store = match await_lock(|patience| self.store.try_read_for(patience)) {
            Ok(store) => store,
            Err(reason) => return Some(Err(reason)),
        };
        match &store.on_disk {
            Some(OnDisk { file, schema, records }) if index < records.len() => {
                Some(file.read(records[index]).and_then(|bytes| record::read(&bytes, schema)))
            }
            on_disk => {
                let before = on_disk.as_ref().map_or(0, |on_disk| on_disk.records.len());
                store.in_memory.get(index - before).cloned().map(Ok)
            }
        }
    }

    pub fn iter(self: &Arc<Self>) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        let spool = self.clone();
        (0..).map_while(move |index| spool.batch(index))
    }

    pub fn read(self: &Arc<Self>) -> Batches {
        stream::iter(self.iter()).boxed()
    }

    /// What the disk has no room for stays in memory, and counts against its account again.
    pub(crate) fn evict(&self) {
        let mut store = self.store.write();
        if store.spill().is_err() {
            let bytes = store.in_memory.iter().map(held_bytes).sum();
            store.reservation.resize(bytes);
        }
        store.stop_resting();
    }
}

impl Store {
    /// Nothing is lost if it fails.
    fn spill(&mut self) -> Result<()> {
        let Some(first) = self.in_memory.first() else { return Ok(()) };
        let on_disk = match &mut self.on_disk {
            Some(on_disk) => on_disk,
            none => {
                let file = self.reservation.account().spill_file()?;
                none.insert(OnDisk { file, schema: first.schema(), records: Vec::new() })
            }
        };
        let before = on_disk.records.len();
        let written = self.in_memory.iter().try_for_each(|batch| {
            let mut out = Vec::with_capacity(record::most_bytes(batch));
            record::write(batch, &mut out)?;
            on_disk.file.append(&out).map(|extent| on_disk.records.push(extent))
        });
        self.in_memory.drain(..on_disk.records.len() - before);
        written.map(|()| self.reservation.resize(on_disk.records.capacity() * size_of::<Extent>()))
    }

    fn stop_resting(&mut self) {
        let bytes = std::mem::take(&mut self.resting_bytes);
        self.reservation.account().governor().resting_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.stop_resting();
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};

    use super::*;
    use crate::Governor;

    #[test]
    fn batches_keep_their_order_across_a_spill_and_the_memory_comes_back() {
        let dir = tempfile::tempdir().unwrap();
        let governor = Governor::new(20_000, dir.path().into()).unwrap();
        let account = governor.account();
        let batch = |n| RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![n; 1000])) as ArrayRef)]);
        let batches: Vec<_> = (0..10).map(|n| batch(n).unwrap()).collect();

        let mut spool = Spool::new(&account);
        for batch in &batches {
            spool.push(batch.clone()).unwrap();
            assert!(governor.used_bytes() <= 20_000);
        }
        let spooled = spool.finish();
        assert!(account.spilled_bytes() >= 80_000);
        for _ in 0..2 {
            assert_eq!(spooled.iter().collect::<Result<Vec<_>>>().unwrap(), batches);
        }
        drop(spooled);
        assert_eq!((governor.used_bytes(), governor.spill_bytes()), (0, 0));
    }

    /// The locks are held as by a thread that writes the spool out to a disk that hangs.
    #[test]
    fn a_statement_can_be_stopped_while_another_thread_writes_a_spool_out() {
        let governor = Governor::new(200_000, std::env::temp_dir()).unwrap();
        let (account, mut spool) = (governor.account(), Spool::new(&governor.account()));
        let numbers = Arc::new(Int64Array::from(vec![1; 5000])) as ArrayRef;
        spool.push(RecordBatch::try_from_iter([("n", numbers)]).unwrap()).unwrap();
        let spooled = spool.finish();
        let _writing = (governor.evicting.lock(), spooled.store.write());

        let (spooled, (done, outcome)) = (spooled.clone(), std::sync::mpsc::sync_channel(1));
        std::thread::spawn(move || {
            crate::use_helper_for_files();
            let canceled = || Err(model::Error::new(model::SqlState::QUERY_CANCELED, "canceled"));
            let work = || {
                assert!(account.reservation().try_grow(190_000));
                spooled.batch(0).unwrap()
            };
            done.send(model::interrupt::watched(canceled, work))
        });
        let error = outcome.recv_timeout(std::time::Duration::from_secs(60)).unwrap().unwrap_err();
        assert_eq!(error.message, "canceled");
    }

    #[test]
    fn a_finished_spool_gives_its_memory_to_whoever_asks_and_loses_nothing_on_a_full_disk() {
        for quota_bytes in [u64::MAX, 20_000] {
            let governor = Governor::new(200_000, std::env::temp_dir()).unwrap();
            governor.set_spill_quota(quota_bytes);
            let batch = |n| RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![n; 1000])) as ArrayRef)]);
            let batches: Vec<_> = (0..10).map(|n| batch(n).unwrap()).collect();
            let mut spool = Spool::new(&governor.account());
            batches.iter().for_each(|batch| spool.push(batch.clone()).unwrap());
            let spooled = spool.finish();
            assert_eq!(governor.spill_bytes(), 0);

            let mut other = governor.account().reservation();
            assert!(other.try_grow(190_000));
            assert_eq!(governor.used_bytes() <= 200_000, quota_bytes == u64::MAX);
            assert_eq!(spooled.iter().collect::<Result<Vec<_>>>().unwrap(), batches);
            drop((spooled, other));
            assert_eq!((governor.used_bytes(), governor.spill_bytes()), (0, 0));
        }
    }
}
