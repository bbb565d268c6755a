//! Deletion vectors. One is a segment like any other, so it is written, checked, pruned and repaired like any other.
//!
//! On disk each of its rows is a deleted row's id, and that row's key hash, by which a split divides the vector. They are
//! in no order, so a vector of any size is written as a stream. A scan turns them into a bit for each row of a segment.

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanBufferBuilder, RecordBatch},
    buffer::BooleanBuffer,
    datatypes::Int64Type,
};
use futures::{StreamExt, TryStreamExt};
use hashbrown::HashMap;
use memory::{Account, Reservation};
use model::{Batches, Column, ColumnId, Comparison, Expr, Function, Result, RowId, RowIds, SegmentKind, Type, Value};

use crate::{Repair, ScanRequest, Scanner, SegmentFile};

const WORD_BITS: u64 = 64;

/// A set with fewer words than one for so many rows of a segment is quicker to go through than those rows.
const SPARSE_ONE_IN: u64 = 32;

/// A set of ids is full at this many words, which take 3 MiB. They hold six million ids in a row, or as many as these far apart.
const FULL_WORDS: usize = 100_000;

/// A commit compares about this many words of its ids at once. It is little, since any number of commits may do so together.
const COMPARED_WORDS: usize = 8192;

/// The ids in the two columns from `position` on.
pub fn row_ids(batch: &RecordBatch, position: usize) -> impl Iterator<Item = RowId> {
    let ids = integers(batch, position).zip(integers(batch, position + 1));
    ids.map(|(write, number)| RowId { write, number })
}

impl Scanner {
    /// Whether one of the first `count` deletion vectors names a row that one of the rest names too.
    pub async fn share_a_row(
        &self,
        vectors: Vec<SegmentFile>,
        count: usize,
        account: &Account,
        repair: Repair,
    ) -> Result<bool> {
        let mut some: Vec<_> = vectors.into_iter().enumerate().collect();
        let others = some.split_off(count);
        let Some(of_others) = others.iter().map(|(_, file)| file.ids).reduce(RowIds::with) else { return Ok(false) };
        let mut unread = self.ids_within(some, of_others, account, repair.clone())?.fuse();
        loop {
            let (mut named, mut range) = (RowSet::new(account), None);
            while named.words.len() < COMPARED_WORDS
                && let Some(batch) = unread.try_next().await?
            {
                named.add(&batch);
                range = range.into_iter().chain(RowIds::of(row_ids(&batch, 0))).reduce(RowIds::with);
            }
            let Some(range) = range else { return Ok(false) };
            let mut batches = self.ids_within(others.clone(), range, account, repair.clone())?;
            while let Some(batch) = batches.try_next().await? {
                if row_ids(&batch, 0).any(|id| named.contains(id)) {
                    return Ok(true);
                }
            }
        }
    }

    /// For each segment a bit for each row, set unless `named` has its id. Each file comes with its position.
    pub async fn live_rows(
        &self,
        segments: &[(usize, SegmentFile)],
        named: Batches,
        account: &Account,
        repair: Repair,
    ) -> Result<Vec<BooleanBuffer>> {
        let mut live = Vec::from_iter(segments.iter().map(|(_, file)| BooleanBuffer::new_set(file.rows as usize)));
        let mut unread = named.fuse();
        loop {
            let mut named = RowSet::new(account);
            while !named.is_full()
                && let Some(batch) = unread.try_next().await?
            {
                named.add(&batch);
            }
            if named.words.is_empty() {
                return Ok(live);
            }
            for (segment, live) in segments.iter().zip(&mut live) {
                *live = &*live & &self.unnamed_rows(segment, &named, account, repair.clone()).await?;
            }
        }
    }

    async fn unnamed_rows(
        &self,
        segment @ (_, file): &(usize, SegmentFile),
        named: &RowSet,
        account: &Account,
        repair: Repair,
    ) -> Result<BooleanBuffer> {
        let mut live = BooleanBufferBuilder::new(file.rows as usize);
        let RowIds { first, last } = file.ids;
        if file.kind == SegmentKind::Loaded && named.words.len() as u64 * SPARSE_ONE_IN > file.rows {
            named.mark((first.number..=last.number).map(|number| RowId { number, ..first }), &mut live);
        } else if file.kind == SegmentKind::Loaded {
            // This takes time for the deleted rows alone, and every new vector has it done again.
            live.append_n(file.rows as usize, true);
            let own = named.ids().filter(|id| (first..=last).contains(id));
            own.for_each(|id| live.set_bit((id.number - first.number) as usize, false));
        } else {
            let positions = file.table_columns..file.table_columns + 2;
            let mut ids = self.integers(vec![segment.clone()], positions, Expr::TRUE, account, repair)?;
            while let Some(batch) = ids.try_next().await? {
                named.mark(row_ids(&batch, 0), &mut live);
            }
        }
        Ok(live.finish())
    }

    /// The ids in the vectors that are within this range.
    pub fn ids_within(
        &self,
        files: Vec<(usize, SegmentFile)>,
        ids: RowIds,
        account: &Account,
        repair: Repair,
    ) -> Result<Batches> {
        let compare = |position, comparison, value: u64| {
            Expr::from(bigint(position)).compare(comparison, Expr::Literal(Value::Int(value as i64), Type::BigInt))
        };
        let not_beyond = |id: RowId, strictly, loosely| {
            let RowId { write, number } = id;
            let either = [compare(0, strictly, write), compare(1, loosely, number)];
            [compare(0, loosely, write), Expr::call(Function::Or, either, Type::Boolean)]
        };
        let from = not_beyond(ids.first, Comparison::Greater, Comparison::GreaterOrEqual);
        let to = not_beyond(ids.last, Comparison::Less, Comparison::LessOrEqual);
        let files = files.into_iter().map(|(position, file)| (position, file.as_stored())).collect();
        self.integers(files, 0..2, Expr::all(from.into_iter().chain(to)), account, repair)
    }

    /// Some bigint columns of the files, in order, with no row deleted, and with all rows of a part's file.
    fn integers(
        &self,
        files: Vec<(usize, SegmentFile)>,
        positions: std::ops::Range<usize>,
        filter: Expr,
        account: &Account,
        repair: Repair,
    ) -> Result<Batches> {
        let delivered: Vec<_> = positions.clone().map(bigint).collect();
        let read: Vec<_> = positions.zip(delivered.clone()).collect();
        let whole = |(position, file)| (position, SegmentFile { part_key: Vec::new(), ..file });
        let (listed_at, files): (Vec<_>, Vec<_>) = files.into_iter().map(whole).unzip();
        let repair = Arc::new(move |position: usize| repair(listed_at[position]));
        Ok(self.scan(files, ScanRequest::new(&read, &filter, &delivered, Vec::new())?, 1, account, repair)?.0.remove(0))
    }
}

/// The write, and the row's number divided by 64.
type Word = (u64, u64);

/// Row ids as a sparse bitmap. Neighbours take a few bits each, and ids that lie far apart dozens of bytes.
pub struct RowSet {
    words: HashMap<Word, u64>,
    reservation: Reservation,
}

impl RowSet {
    pub fn new(account: &Account) -> Self {
        Self { words: HashMap::new(), reservation: account.reservation() }
    }

    /// The ids in the first two columns.
    pub fn add(&mut self, batch: &RecordBatch) {
        self.insert(row_ids(batch, 0).collect());
    }

    pub fn is_full(&self) -> bool {
        self.words.len() >= FULL_WORDS
    }

    pub fn insert(&mut self, ids: Vec<RowId>) {
        for ids in ids.chunk_by(|&one, &other| word_of(one) == word_of(other)) {
            *self.words.entry(word_of(ids[0])).or_default() |= ids.iter().fold(0, |bits, &id| bits | bit_of(id));
        }
        self.reservation.resize(self.words.capacity() * size_of::<(Word, u64)>());
    }

    pub fn contains(&self, id: RowId) -> bool {
        self.get(word_of(id)) & bit_of(id) != 0
    }

    fn ids(&self) -> impl Iterator<Item = RowId> {
        self.words.iter().flat_map(|(&(write, word), &bits)| {
            let rest = std::iter::successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)));
            let id = move |bits: u64| RowId { write, number: word * WORD_BITS + u64::from(bits.trailing_zeros()) };
            rest.take_while(|&bits| bits != 0).map(id)
        })
    }

    fn get(&self, word: Word) -> u64 {
        self.words.get(&word).copied().unwrap_or(0)
    }

    /// Appends for each id whether it is absent. Neighbouring rows nearly always share their word.
    fn mark(&self, ids: impl Iterator<Item = RowId>, live: &mut BooleanBufferBuilder) {
        let (mut word, mut bits) = (None, 0);
        for id in ids {
            if word != Some(word_of(id)) {
                (word, bits) = (Some(word_of(id)), self.get(word_of(id)));
            }
            live.append(bits & bit_of(id) == 0);
        }
    }
}

fn word_of(id: RowId) -> Word {
    (id.write, id.number / WORD_BITS)
}

fn bit_of(id: RowId) -> u64 {
    1 << (id.number % WORD_BITS)
}

fn integers(batch: &RecordBatch, position: usize) -> impl Iterator<Item = u64> {
    batch.column(position).as_primitive::<Int64Type>().values().iter().map(|&value| value as u64)
}

fn bigint(position: usize) -> Column {
    Column { id: ColumnId(position as u32), ty: Type::BigInt }
}
