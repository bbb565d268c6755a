//! Aggregates over frames whose ends only move forward.

use std::{collections::VecDeque, ops::Range};

use arrow::{
    array::{ArrayRef, BinaryBuilder},
    compute::interleave,
    datatypes::{Float32Type, Float64Type},
};
use futures::{FutureExt, future::BoxFuture};
use memory::Reservation;
use model::{Aggregate, Error, Result, SqlState, Type};

use super::{
    pieces::Pieces,
    side_by_side,
    tape::{Cursor, Tape},
};
use crate::{
    accumulator::{self, Accumulator, WithAccumulator},
    cells::Cells,
    workers::yield_if_due,
};

const ROWS_PER_CHECK: u64 = 1 << 16;

/// A frame's text may always be this long, and may never be longer than PostgreSQL's values.
const TEXT_BYTES: Range<usize> = 4 << 20..1 << 30;

pub trait Sliding: Send + Sync {
    /// One result for each frame. Neither end of a frame may lie before that of the frame before it.
    fn over<'s>(&'s mut self, frames: &'s [Range<u64>]) -> BoxFuture<'s, Result<ArrayRef>>;
}

pub fn aggregate(
    tape: &Tape,
    function: Aggregate,
    column: usize,
    ty: Type,
    start_moves: bool,
) -> Box<dyn Sliding + '_> {
    struct Maker<'a>(&'a Tape, usize, Type, bool, bool);
    impl<'a> WithAccumulator for Maker<'a> {
        type Made = Box<dyn Sliding + 'a>;

        fn with<A: Accumulator>(self) -> Self::Made {
            let Self(tape, column, ty, adds_floats, start_moves) = self;
            if adds_floats {
                let in_order = InOrder::<A> { ty, singles: Singles::new(tape, column), last: Default::default() };
                return if start_moves {
                    Box::new(FloatSums { in_order, terms: Cursor::new(tape, column) })
                } else {
                    Box::new(in_order)
                };
            }
            Box::new(TwoStacks::<A> {
                ty,
                front: Singles::new(tape, column),
                back: Singles::new(tape, column),
                near: Vec::new(),
                near_end: 0,
                far: Vec::new(),
                middle: 0,
                tail: A::default(),
                end: 0,
            })
        }
    }
    let adds_floats = function == Aggregate::Sum && matches!(ty, Type::Real | Type::Double);
    accumulator::choose(function, ty, Maker(tape, column, ty, adds_floats, start_moves))
}

/// Frames that share a start go on from one another. All others are added side by side.
struct FloatSums<'a, A> {
    in_order: InOrder<'a, A>,
    terms: Cursor<'a>,
}

impl<A: Accumulator> Sliding for FloatSums<'_, A> {
    fn over<'s>(&'s mut self, frames: &'s [Range<u64>]) -> BoxFuture<'s, Result<ArrayRef>> {
        let work = async move {
            let (mut parts, mut places) = ([Vec::new(), Vec::new()], Vec::with_capacity(frames.len()));
            for run in frames.chunk_by(|a, b| a.start == b.start) {
                let part = usize::from(run.len() == 1 && run[0].start != self.in_order.last.0.start);
                places.extend((parts[part].len()..).take(run.len()).map(|at| (part, at)));
                parts[part].extend_from_slice(run);
            }
            let apart = match self.in_order.ty {
                Type::Real => side_by_side::sums::<Float32Type>(&mut self.terms, &parts[1], None).await?,
                _ => side_by_side::sums::<Float64Type>(&mut self.terms, &parts[1], None).await?,
            };
            let Some(apart) = apart else { return self.in_order.over(frames).await };
            Ok(interleave(&[&self.in_order.over(&parts[0]).await?, &apart], &places)?)
        };
        work.boxed()
    }
}

/// A sum of floats depends on the order of its terms. So, as in PostgreSQL, a frame is added from its first row on,
/// unless it starts where the frame before it did.
struct InOrder<'a, A> {
    ty: Type,
    singles: Singles<'a, A>,
    last: (Range<u64>, A),
}

impl<A: Accumulator> Sliding for InOrder<'_, A> {
    fn over<'s>(&'s mut self, frames: &'s [Range<u64>]) -> BoxFuture<'s, Result<ArrayRef>> {
        let work = async move {
            // Each different frame with its sum, and the first row that it adds to nothing or to the sum before it.
            let mut sums = vec![(self.last.0.clone(), self.last.1.clone(), self.last.0.end)];
            let mut places = Vec::with_capacity(frames.len());
            for frame in frames {
                let before = &sums[sums.len() - 1].0;
                if frame != before {
                    let first = if frame.start == before.start { before.end } else { frame.start };
                    sums.push((frame.clone(), A::default(), first));
                }
                places.push(sums.len() - 1);
            }
            // Block by block, so that each is loaded once.
            let end = sums[sums.len() - 1].0.end;
            let mut row = sums[1..].iter().map(|(.., first)| *first).min().unwrap_or(end);
            while row < end {
                self.singles.load(row).await?;
                let (block, mut unchecked_rows) = (self.singles.cursor.rows.clone(), 0);
                for at in 1..sums.len() {
                    let (frame, first) = (sums[at].0.clone(), sums[at].2);
                    let rows = first.max(block.start)..frame.end.min(block.end);
                    if rows.is_empty() {
                        continue;
                    }
                    let goes_on = rows.start == first && first > frame.start;
                    let mut sum = sums[at - usize::from(goes_on)].1.clone();
                    unchecked_rows += rows.end - rows.start;
                    self.singles.of(rows).iter().for_each(|single| sum.merge(single));
                    sums[at].1 = sum;
                    if unchecked_rows > ROWS_PER_CHECK {
                        unchecked_rows = 0;
                        memory::check()?;
                        yield_if_due().await;
                    }
                }
                row = block.end;
            }
            let results: Vec<_> = places.into_iter().map(|at| sums[at].1.clone()).collect();
            self.last = sums.pop().map(|(frame, sum, _)| (frame, sum)).unwrap_or_default();
            A::finish(&results, self.ty)
        };
        work.boxed()
    }
}

/// Nothing is ever subtracted, so this serves minimums as well as counts.
///
/// A frame is split at `middle`. The rows after it are merged as they enter. Those before it were merged backwards, so
/// that the aggregate from any row to the middle is at hand. When the start passes the middle, the middle jumps to the
/// end. To bound memory, only the block that has the start keeps an accumulator for each row; later ones keep one each.
struct TwoStacks<'a, A> {
    ty: Type,
    front: Singles<'a, A>,
    back: Singles<'a, A>,
    /// From each of the rows before `near_end` to the middle, the last row first.
    near: Vec<A>,
    near_end: u64,
    /// From the end of each block to the middle, with that end, the last block first.
    far: Vec<(u64, A)>,
    middle: u64,
    /// From the middle to `end`.
    tail: A,
    end: u64,
}

impl<A: Accumulator> TwoStacks<'_, A> {
    async fn move_middle(&mut self, start: u64) -> Result<()> {
        (self.middle, self.near_end, self.tail) = (self.end, start, A::default());
        self.far.clear();
        let (mut block_end, mut rest) = (self.middle, A::default());
        loop {
            self.far.push((block_end, rest.clone()));
            if self.front.cursor.rows.contains(&start) && block_end <= self.front.cursor.rows.end {
                return Ok(());
            }
            self.front.load(block_end - 1).await?;
            let block_start = self.front.cursor.rows.start;
            if block_start <= start {
                return Ok(());
            }
            let mut block = A::default();
            self.front.of(block_start..block_end).iter().for_each(|single| block.merge(single));
            block.merge(&rest);
            (block_end, rest) = (block_start, block);
        }
    }

    async fn enter_block(&mut self, start: u64) -> Result<()> {
        let mut rest = A::default();
        while self.near_end <= start {
            (self.near_end, rest) = self.far.pop().expect("the blocks reach to the middle");
        }
        self.front.load(start).await?;
        self.near.clear();
        for single in self.front.of(start..self.near_end).iter().rev() {
            check::<A>()?;
            let mut accumulator = single.clone();
            accumulator.merge(&rest);
            rest = accumulator.clone();
            self.near.push(accumulator);
        }
        Ok(())
    }
}

impl<A: Accumulator> Sliding for TwoStacks<'_, A> {
    fn over<'s>(&'s mut self, frames: &'s [Range<u64>]) -> BoxFuture<'s, Result<ArrayRef>> {
        let work = async move {
            let mut results = Vec::with_capacity(frames.len());
            for &Range { start, end } in frames {
                check::<A>()?;
                if start >= self.end {
                    (self.middle, self.end, self.tail) = (start, start, A::default());
                } else if start > self.middle {
                    self.move_middle(start).await?;
                }
                while self.end < end {
                    if !self.back.cursor.rows.contains(&self.end) {
                        self.back.load(self.end).await?;
                    }
                    let entering = self.end..end.min(self.back.cursor.rows.end);
                    self.end = entering.end;
                    self.back.of(entering).iter().for_each(|single| self.tail.merge(single));
                }
                if start == self.middle {
                    results.push(self.tail.clone());
                    continue;
                }
                if start >= self.near_end {
                    self.enter_block(start).await?;
                }
                let mut result = self.near[(self.near_end - 1 - start) as usize].clone();
                result.merge(&self.tail);
                results.push(result);
            }
            A::finish(&results, self.ty)
        };
        work.boxed()
    }
}

/// One long term makes the sum of every frame that it is in as long.
fn check<A: Accumulator>() -> Result<()> {
    if A::USES_HEAP { memory::check() } else { Ok(()) }
}

/// The accumulator of each single row of one block.
struct Singles<'a, A> {
    cursor: Cursor<'a>,
    accumulators: Vec<A>,
    reservation: Reservation,
}

impl<'a, A: Accumulator> Singles<'a, A> {
    fn new(tape: &'a Tape, column: usize) -> Self {
        Self { cursor: Cursor::new(tape, column), accumulators: Vec::new(), reservation: tape.account().reservation() }
    }

    async fn load(&mut self, row: u64) -> Result<()> {
        if !self.cursor.rows.contains(&row) {
            self.cursor.load(row).await?;
            let array = &self.cursor.array;
            self.accumulators.clear();
            A::each(array, 0.., |at, single| {
                self.accumulators.push(if array.is_valid(at) { single } else { A::default() })
            });
            // As many accumulators again are made from these.
            let heap_bytes: usize = self.accumulators.iter().map(A::heap_bytes).sum();
            self.reservation.resize(2 * self.accumulators.capacity() * size_of::<A>() + heap_bytes);
        }
        Ok(())
    }

    fn of(&self, rows: Range<u64>) -> &[A] {
        &self.accumulators[self.cursor.index(rows.start)..self.cursor.index(rows.end)]
    }
}

pub fn strings(tape: &Tape, text: usize, separator: usize, ty: Type) -> Strings<'_> {
    let (texts, separators) = (Cursor::new(tape, text), Cursor::new(tape, separator));
    let reservation = tape.account().reservation();
    Strings { ty, texts, separators, entries: VecDeque::new(), entries_bytes: 0, end: 0, reservation }
}

/// `string_agg` keeps its frame, which is no larger than one result.
pub struct Strings<'a> {
    ty: Type,
    texts: Cursor<'a>,
    separators: Cursor<'a>,
    /// The row, separator and text of each row in the frame whose text is not NULL.
    entries: VecDeque<(u64, Vec<u8>, Vec<u8>)>,
    entries_bytes: usize,
    end: u64,
    reservation: Reservation,
}

impl Strings<'_> {
    const ENTRY_BYTES: usize = 2 * size_of::<(u64, Vec<u8>, Vec<u8>)>();

    async fn enter(&mut self, row: u64) -> Result<()> {
        memory::check()?;
        self.texts.load(row).await?;
        self.separators.load(row).await?;
        let value = |cursor: &Cursor| {
            let at = cursor.index(row);
            cursor.array.is_valid(at).then(|| Cells::new(&cursor.array.slice(at, 1)).get(0).to_vec())
        };
        if let Some(text) = value(&self.texts) {
            let separator = value(&self.separators).unwrap_or_default();
            self.entries_bytes += Self::ENTRY_BYTES + separator.len() + text.len();
            self.entries.push_back((row, separator, text));
        }
        let needed_bytes = 2 * self.entries_bytes;
        if needed_bytes <= TEXT_BYTES.start {
            self.reservation.resize(needed_bytes);
        } else if self.entries_bytes > TEXT_BYTES.end || !self.reservation.try_resize(needed_bytes) {
            return Err(Error::new(SqlState::OUT_OF_MEMORY, "the text of one window frame does not fit into memory")
                .with_hint("Use a smaller frame, or give the nodes more memory."));
        }
        Ok(())
    }

    /// The text of each frame's pieces.
    pub async fn over(&mut self, frames: &[Pieces]) -> Result<ArrayRef> {
        let mut results = BinaryBuilder::new();
        for pieces @ [first, _, last] in frames {
            memory::check()?;
            while let Some((_, separator, text)) = self.entries.pop_front_if(|(row, ..)| *row < first.start) {
                self.entries_bytes -= Self::ENTRY_BYTES + separator.len() + text.len();
            }
            for row in self.end.max(first.start)..last.end {
                self.enter(row).await?;
            }
            self.end = last.end;
            let entries = self.entries.iter().filter(|(row, ..)| pieces.iter().any(|piece| piece.contains(row)));
            let parts = Vec::from_iter(entries.flat_map(|(_, separator, text)| [separator.as_slice(), text]));
            results.append_option(parts.get(1..).map(<[_]>::concat));
        }
        Ok(arrow::compute::cast(&results.finish(), &self.ty.arrow())?)
    }
}
