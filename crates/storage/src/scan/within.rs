//! Files of which only the rows with certain key hashes count.

use std::sync::Arc;

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer};
use futures::TryStreamExt;
use memory::Account;
use model::{Column, ColumnId, Error, Expr, Result, hash::key_hashes};

use super::{CACHE_ENTRY_BYTES, SegmentFile, Source, Work};
use crate::{Fingerprint, ScanRequest};

/// A file, and the positions of its table's key.
pub(super) type Keyed = (Fingerprint, Vec<usize>);

const ALL_HASHES: (u64, u64) = (0, u64::MAX);

impl SegmentFile {
    /// Whether some of its rows never count.
    pub(super) fn is_part(&self) -> bool {
        !self.part_key.is_empty() && self.hashes != ALL_HASHES
    }
}

impl Work {
    /// A bit for each row, set if its key hash is within the file's range or else the request's. None means all of them.
    pub(super) async fn within_hashes(&self, source: &Source, account: &Account) -> Result<Option<BooleanBuffer>> {
        let file = &*source.file;
        if file.is_part() {
            let (mut within, range) = (BooleanBufferBuilder::new(file.rows as usize), file.hashes.0..=file.hashes.1);
            self.each_key_hash(source, account, |hash| within.append(range.contains(&hash))).await?;
            return Ok(Some(within.finish()));
        }
        let Some(ranges) = self.request.key_ranges.as_ref().filter(|_| !file.part_key.is_empty()) else {
            return Ok(None);
        };
        let name = (file.fingerprint, Vec::from_iter(file.part_key.iter().map(|&(position, _)| position)));
        let hashes = match self.scanner.key_hashes.get(name.clone()) {
            Some(hashes) => hashes,
            None => {
                let mut hashes = Vec::with_capacity(file.rows as usize);
                self.each_key_hash(source, account, |hash| hashes.push(hash)).await?;
                let bytes = size_of_val(&hashes[..]) + CACHE_ENTRY_BYTES;
                self.scanner.key_hashes.get_or_make(name, || Ok::<_, Error>((hashes.into(), bytes)))?
            }
        };
        let is_within = |hash| ranges.get(ranges.partition_point(|it| it.1 < hash)).is_some_and(|it| it.0 <= hash);
        Ok(Some(BooleanBuffer::collect_bool(hashes.len(), |row| is_within(hashes[row]))))
    }

    async fn each_key_hash(&self, source: &Source, account: &Account, mut visit: impl FnMut(u64)) -> Result<()> {
        let mut file = SegmentFile::clone(&source.file);
        let column = |((position, ty), id)| (position, Column { id: ColumnId(id), ty });
        let columns: Vec<_> = std::mem::take(&mut file.part_key).into_iter().zip(0..).map(column).collect();
        let key: Vec<_> = columns.iter().map(|&(_, column)| column).collect();
        let (request, repair, position) =
            (ScanRequest::new(&columns, &Expr::TRUE, &key, Vec::new())?, self.repair.clone(), source.position);
        let mut keys =
            self.scanner.scan(vec![file], request, 1, account, Arc::new(move |_| repair(position)))?.0.remove(0);
        while let Some(batch) = keys.try_next().await? {
            key_hashes(batch.columns(), batch.num_rows()).into_iter().for_each(&mut visit);
        }
        Ok(())
    }
}
