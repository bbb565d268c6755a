//! The rows and deletions that a transaction keeps in memory until its commit.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    datatypes::Int64Type,
};
use catalog::{Deleted, Inlined, IntentId, KeyHash, Tally};
use futures::{StreamExt, TryStreamExt, stream};
use model::{Batches, Result, Table, Version, form::flatten_batch};
use serde::{Deserialize, Serialize};
use storage::{RowDecoder, RowEncoder, row_ids};

use super::encoded::{new_run, runs_of};
use crate::{
    Written,
    load::{check_rows, dropped_rows, split_changes},
    piece::row_hashes,
};

/// A run of rows ends with this many values, so that whoever decodes runs can bound their memory.
const RUN_VALUES: usize = 4096;

/// Rows that take this many times an allowance in memory are not encoded just to find that they exceed it.
const LARGER_IN_MEMORY: usize = 4;

/// The batches that are gathered may keep this much alive, as slices of larger ones do.
const GATHERED_BYTES: usize = 4 << 20;

/// How much one node may keep of one write.
#[derive(Clone, Copy)]
pub struct Allowance {
    pub bytes: usize,
    /// Whether that is as `Inlined::weight_bytes` counts, and not as `Tally::bytes`.
    pub(super) is_by_weight: bool,
}

/// Of one table. Statements and savepoints share its pieces.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Kept {
    pieces: Vec<Arc<Inlined>>,
    tally: Tally,
}

impl Kept {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn pieces(&self) -> &[Arc<Inlined>] {
        &self.pieces
    }

    pub fn tally(&self) -> Tally {
        self.tally
    }

    pub fn weight_bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.weight_bytes()).sum()
    }

    /// The most that its rows take within one of 256 equal ranges of key hashes.
    pub fn bytes_of_fullest_range(&self) -> usize {
        let mut bytes = [0; 256];
        for run in self.pieces.iter().flat_map(|piece| &piece.rows) {
            bytes[(run.hash.get() >> 56) as usize] += run.plain_bytes();
        }
        for row in self.pieces.iter().flat_map(|piece| &piece.deleted) {
            bytes[(row.hash.get() >> 56) as usize] += size_of_val(row);
        }
        bytes.into_iter().max().unwrap_or(0)
    }

    /// Each of the table's columns, for all rows that were added, deleted since or not. Only those of its keys have values.
    pub fn key_columns(&self, table: &Table) -> Result<Vec<ArrayRef>> {
        let is_key = |at| table.properties.enforced_keys().any(|(_, key)| key.columns.contains(&at));
        let mut decoder = RowDecoder::of_table(table, is_key, 0);
        for (run, values) in self.pieces.iter().flat_map(|piece| runs_of(Version::default(), piece)) {
            run.push_to(&mut decoder, values)?;
        }
        decoder.finish()
    }

    /// Joins the pieces that nobody else holds, so that a transaction's thousandth statement costs no more than its first.
    pub fn coalesce(&mut self) {
        self.pieces.dedup_by(|later, earlier| {
            let both = Arc::get_mut(earlier).zip(Arc::get_mut(later));
            both.map(|(earlier, later)| earlier.append(std::mem::take(later))).is_some()
        });
    }

    pub(crate) fn merge(&mut self, later: Self) {
        self.pieces.extend(later.pieces);
        self.tally = self.tally + later.tally;
    }

    pub(crate) fn number_rows(&mut self, earlier: &mut u64) {
        for run in self.pieces.iter_mut().flat_map(|piece| &mut Arc::make_mut(piece).rows) {
            run.first = *earlier;
            *earlier += u64::from(run.count);
        }
    }

    pub(crate) fn into_whole(self) -> Option<Inlined> {
        let mut pieces = self.pieces.into_iter().map(Arc::unwrap_or_clone);
        let mut whole = pieces.next()?;
        pieces.for_each(|later| whole.append(later));
        Some(whole)
    }
}

/// All of `input`, if it ends before it is plainly too much for the allowance. Otherwise the same stream, from its start.
pub async fn gather(mut input: Batches, allowed_bytes: usize) -> Result<Result<Vec<RecordBatch>, Batches>> {
    let (mut batches, mut bytes, mut held_bytes) = (Vec::new(), 0, 0);
    while bytes < LARGER_IN_MEMORY * allowed_bytes && held_bytes < GATHERED_BYTES {
        let Some(batch) = input.try_next().await? else { return Ok(Ok(batches)) };
        bytes += memory::batch_bytes(&batch);
        held_bytes += memory::held_bytes(&batch);
        batches.push(batch);
    }
    Ok(Err(stream::iter(batches).map(Ok).chain(input).boxed()))
}

/// As `Shards::write`, but with no file. None if the rows and deletions exceed the allowance.
pub fn keep(table: &Table, intent: IntentId, batches: &[RecordBatch], allowance: Allowance) -> Result<Option<Written>> {
    let mut inlined = Inlined { table: table.id, write: intent.0, ..Inlined::default() };
    for batch in batches {
        let (rows, vector) = split_changes(table, &flatten_batch(batch.clone()))?;
        if let Some(vector) = vector {
            let hashes = vector.column(2).as_primitive::<Int64Type>().values();
            let deleted = |(id, &hash)| Deleted { hash: KeyHash::new(hash as u64), id };
            inlined.deleted.extend(row_ids(&vector, 0).zip(hashes).map(deleted));
        }
        check_rows(table, &rows)?;
        let (encoder, hashes, columns) =
            (RowEncoder::new(rows.columns()), row_hashes(table, &rows), rows.num_columns());
        let runs = hashes.chunk_by(u64::eq).flat_map(|run| run.chunks(RUN_VALUES.div_ceil(columns.max(1))));
        let (mut unencoded, mut values) = (0.., Vec::new());
        for run in runs {
            values.clear();
            unencoded.by_ref().take(run.len()).for_each(|row| encoder.encode(row, &mut values));
            inlined.rows.push(new_run(KeyHash::new(run[0]), run.len(), columns, &values));
        }
        let bytes = if allowance.is_by_weight { inlined.weight_bytes() } else { inlined.tally().bytes as usize };
        if bytes > allowance.bytes {
            return Ok(None);
        }
    }
    let tally = inlined.tally();
    let pieces = Vec::from_iter((!inlined.is_empty()).then(|| Arc::new(inlined)));
    let dropped_rows = batches.iter().map(|batch| dropped_rows(table, batch)).sum();
    Ok(Some(Written { rows: tally.rows, dropped_rows, kept: Kept { pieces, tally }, ..Written::default() }))
}
