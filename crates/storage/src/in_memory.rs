//! A scan of many small batches that are in memory, as a table's inlined rows are.
//!
//! Running a condition costs microseconds however few the rows are. So the rows that have the scan's keys are collected
//! from all batches first, and each condition then runs once.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, RecordBatch},
    compute::{concat, interleave},
};
use model::{BATCH_BYTES, BATCH_ROWS, Result, hash::key_hashes};
use parking_lot::Mutex;

use crate::{ScanRequest, key_index::KeyIndex};

/// The columns of one batch that may get an index.
const MOST_INDEXES: usize = 4;

/// Some rows of a table: its columns, and then their ids. Only the columns that scans read need have their values.
pub struct HeldRows {
    columns: Vec<ArrayRef>,
    bytes: usize,
    /// For the columns that scans have asked for first, by their positions. None if the rows serve only one scan.
    indexes: Option<Mutex<Vec<(usize, KeyIndex)>>>,
}

/// Rows that a scan may want, in the order in which they were added.
#[derive(Default)]
pub struct Candidates {
    parts: Vec<(Arc<HeldRows>, Chosen)>,
    rows: usize,
    /// Of the whole batches.
    bytes: usize,
}

enum Chosen {
    First(usize),
    Listed(Vec<u32>),
}

impl HeldRows {
    pub fn for_one_scan(columns: Vec<ArrayRef>) -> Self {
        Self { bytes: columns.iter().map(Array::get_array_memory_size).sum(), columns, indexes: None }
    }

    pub fn for_many_scans(columns: Vec<ArrayRef>) -> Self {
        Self { indexes: Some(Mutex::default()), ..Self::for_one_scan(columns) }
    }

    pub fn columns(&self) -> &[ArrayRef] {
        &self.columns
    }

    pub fn rows(&self) -> usize {
        self.columns[0].len()
    }

    /// With all the indexes that it may get.
    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.indexes.as_ref().map_or(0, |_| MOST_INDEXES * KeyIndex::bytes_for(self.rows()))
    }

    /// In order, all of the `first` rows whose value at `position` has one of the hashes, and by rare chance others.
    /// None if they are not worth singling out.
    fn find(&self, position: usize, wanted: &[u64], first: usize) -> Option<Vec<u32>> {
        if wanted.len() > first {
            return None;
        }
        let hashes = || key_hashes(&self.columns[position..=position], self.rows());
        let Some(indexes) = &self.indexes else {
            let found = (0..first as u32).zip(hashes()).filter(|(_, hash)| wanted.binary_search(hash).is_ok());
            return Some(found.map(|(row, _)| row).collect());
        };
        let mut indexes = indexes.lock();
        if indexes.len() < MOST_INDEXES && indexes.iter().all(|(known, _)| *known != position) {
            indexes.push((position, KeyIndex::new(&Vec::from_iter(hashes().into_iter().map(|hash| hash as u32)))));
        }
        let (_, index) = indexes.iter().find(|(known, _)| *known == position)?;
        index.rows_of_all(wanted, &(0..first as u32), first.div_ceil(2))
    }
}

impl Candidates {
    /// Adds those of the `first` rows that have the request's keys. The key hashes of all are within `hashes`.
    pub fn add(&mut self, request: &ScanRequest, held: &Arc<HeldRows>, first: usize, hashes: (u64, u64)) {
        let find = |keys| held.find(request.position_of(keys), request.hashes_in(keys, hashes), first);
        let found = request.keys.first().and_then(find);
        let rows = found.as_ref().map_or(first, Vec::len);
        if rows > 0 {
            self.parts.push((held.clone(), found.map_or(Chosen::First(first), Chosen::Listed)));
            self.rows += rows;
            self.bytes += held.bytes;
        }
    }

    /// If not, `take` them before these are added.
    pub fn have_room_for(&self, held: &HeldRows, first: usize) -> bool {
        self.rows + first <= BATCH_ROWS && self.bytes + held.bytes <= BATCH_BYTES
    }

    /// What they keep alive.
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    /// Takes them all, and gives those that pass the request's filter.
    pub fn take(&mut self, request: &ScanRequest) -> Result<Option<RecordBatch>> {
        let Self { parts, rows, .. } = std::mem::take(self);
        if rows == 0 {
            return Ok(None);
        }
        let length = |(_, chosen): &(_, Chosen)| if let Chosen::First(rows) = chosen { Some(*rows) } else { None };
        let lengths = parts.iter().map(length).collect::<Option<Vec<_>>>();
        let mut places = Vec::new();
        for (part, (_, chosen)) in parts.iter().enumerate().filter(|_| lengths.is_none()) {
            places.reserve(rows - places.len());
            match chosen {
                Chosen::First(rows) => places.extend((0..*rows).map(|row| (part, row))),
                Chosen::Listed(rows) => places.extend(rows.iter().map(|&row| (part, row as usize))),
            }
        }
        request.select(rows, |position, only| {
            let arrays = parts.iter().map(|(held, _)| &*held.columns[position]);
            let column = match &lengths {
                Some(lengths) => {
                    let slices = Vec::from_iter(arrays.zip(lengths).map(|(array, &rows)| array.slice(0, rows)));
                    concat(&Vec::from_iter(slices.iter().map(AsRef::as_ref)))?
                }
                None => interleave(&Vec::from_iter(arrays), &places)?,
            };
            Ok(only.map_or_else(|| Ok(column.clone()), |only| only.filter(&column))?)
        })
    }
}
