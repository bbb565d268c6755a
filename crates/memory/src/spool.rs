use std::{fs::File, io::Write, os::unix::fs::FileExt, sync::Arc};

use arrow::{
    array::RecordBatch,
    ipc::{reader::StreamReader, writer::StreamWriter},
};
use futures::{StreamExt, stream};
use model::{Batches, Error, Result};

use crate::{Account, Reservation};

/// Batches kept in order: in memory while the governor allows it, and from then on in a spill file.
pub struct Spool(Spooled);

/// A finished spool, which can be read any number of times.
pub struct Spooled {
    reservation: Reservation,
    in_memory: Vec<RecordBatch>,
    /// If there is a file, all batches are in it, each behind its length.
    file: Option<File>,
    file_bytes: u64,
    rows: u64,
    bytes: u64,
}

impl Spool {
    pub fn new(account: &Account) -> Self {
        let reservation = account.reservation();
        Self(Spooled { reservation, in_memory: Vec::new(), file: None, file_bytes: 0, rows: 0, bytes: 0 })
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        self.0.rows += batch.num_rows() as u64;
        self.0.bytes += crate::batch_bytes(&batch) as u64;
        let fits = self.0.file.is_none() && self.0.reservation.try_grow(batch.get_array_memory_size());
        self.0.in_memory.push(batch);
        if fits { Ok(()) } else { self.spill() }
    }

    /// Moves what it holds to disk, where all later batches go too.
    pub fn spill(&mut self) -> Result<()> {
        let spool = &mut self.0;
        let account = spool.reservation.account();
        let file = match &mut spool.file {
            Some(file) => file,
            none => none.insert(account.spill_file()?),
        };
        for batch in std::mem::take(&mut spool.in_memory) {
            let mut writer = StreamWriter::try_new(vec![0; 8], batch.schema_ref())?;
            writer.write(&batch)?;
            let mut record = writer.into_inner()?;
            let length = record.len() as u64 - 8;
            record[..8].copy_from_slice(&length.to_le_bytes());
            account.spilling(record.len())?;
            file.write_all(&record)?;
            spool.file_bytes += record.len() as u64;
        }
        spool.reservation.resize(0);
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

    pub fn iter(self: &Arc<Self>) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        let (spool, mut next, mut offset) = (self.clone(), 0, 0);
        std::iter::from_fn(move || match &spool.file {
            Some(file) => (offset < spool.file_bytes).then(|| read_record(file, &mut offset)),
            None => {
                next += 1;
                spool.in_memory.get(next - 1).cloned().map(Ok)
            }
        })
    }

    pub fn read(self: &Arc<Self>) -> Batches {
        stream::iter(self.iter()).boxed()
    }
}

fn read_record(file: &File, offset: &mut u64) -> Result<RecordBatch> {
    let mut length = [0; 8];
    file.read_exact_at(&mut length, *offset)?;
    let mut record = vec![0; u64::from_le_bytes(length) as usize];
    file.read_exact_at(&mut record, *offset + 8)?;
    *offset += 8 + record.len() as u64;
    let batch = StreamReader::try_new(record.as_slice(), None)?.next();
    Ok(batch.ok_or_else(|| Error::internal("a spill file has a record with no rows"))??)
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
        assert_eq!(governor.used_bytes(), 0);
    }
}
