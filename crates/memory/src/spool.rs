use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::{StreamExt, stream};
use model::{Batches, Result};

use crate::{Account, Extent, Reservation, SpillFile, batch_bytes, held_bytes, record};

/// Batches kept in order: in memory while the governor allows it, and from then on in a spill file.
pub struct Spool(Spooled);

/// A finished spool, which can be read any number of times.
pub struct Spooled {
    reservation: Reservation,
    in_memory: Vec<RecordBatch>,
    /// If there is one, all batches are in it.
    on_disk: Option<OnDisk>,
    rows: u64,
    bytes: u64,
}

struct OnDisk {
    file: SpillFile,
    schema: Option<SchemaRef>,
    records: Vec<Extent>,
}

impl Spool {
    pub fn new(account: &Account) -> Self {
        Self(Spooled { reservation: account.reservation(), in_memory: Vec::new(), on_disk: None, rows: 0, bytes: 0 })
    }

    /// A batch with no rows is left out.
    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let spool = &mut self.0;
        spool.rows += batch.num_rows() as u64;
        spool.bytes += batch_bytes(&batch) as u64;
        let fits = spool.on_disk.is_none() && {
            let (account, bytes) = (spool.reservation.account(), held_bytes(&batch));
            // A spool is read once or twice, so memory saves it little. It leaves as much as it takes to the joins
            // and aggregations beside it.
            spool.reservation.bytes() + 2 * bytes <= account.spare_bytes() && spool.reservation.try_grow(bytes)
        };
        spool.in_memory.push(batch);
        if fits { Ok(()) } else { self.spill() }
    }

    /// Moves what it holds to disk, where all later batches go too.
    pub fn spill(&mut self) -> Result<()> {
        let spool = &mut self.0;
        let on_disk = match &mut spool.on_disk {
            Some(on_disk) => on_disk,
            none => {
                let file = spool.reservation.account().spill_file()?;
                none.insert(OnDisk { file, schema: None, records: Vec::new() })
            }
        };
        for batch in std::mem::take(&mut spool.in_memory) {
            let mut out = Vec::with_capacity(record::most_bytes(&batch));
            record::write(&batch, &mut out)?;
            on_disk.schema.get_or_insert_with(|| batch.schema());
            on_disk.records.push(on_disk.file.append(&out)?);
        }
        spool.reservation.resize(on_disk.records.capacity() * size_of::<Extent>());
        Ok(())
    }

    pub fn finish(self) -> Arc<Spooled> {
        Arc::new(self.0)
    }
}

impl std::ops::Deref for Spool {
    type Target = Spooled;

    fn deref(&self) -> &Spooled {
        &self.0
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
        let Some(OnDisk { file, schema, records }) = &self.on_disk else {
            return self.in_memory.get(index).cloned().map(Ok);
        };
        let (extent, schema) = (*records.get(index)?, schema.as_ref()?);
        Some(file.read(extent).and_then(|bytes| record::read(&bytes, schema)))
    }

    pub fn iter(self: &Arc<Self>) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        let spool = self.clone();
        (0..).map_while(move |index| spool.batch(index))
    }

    pub fn read(self: &Arc<Self>) -> Batches {
        stream::iter(self.iter()).boxed()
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
}
