//! Finds the row whose value `lag`, `nth_value` or one of their kin gives, where not every row counts.

use std::ops::Range;

use arrow::array::Array;
use model::{Result, logical::Pick};

use super::{
    frame::Place,
    pieces::Pieces,
    tape::{Cursor, Tape},
};

/// Numbers the rows that count along the whole tape, so that a long run of NULLs is passed over in one step.
pub struct Picker<'a> {
    ignores_nulls: bool,
    values: Cursor<'a>,
    /// For each block, its first row and how many rows before it count. It is filled at the first use.
    blocks: Vec<(u64, u64)>,
    /// The rows that count in the block of `values`.
    counted: Vec<u64>,
}

impl<'a> Picker<'a> {
    pub fn new(tape: &'a Tape, column: usize, ignores_nulls: bool) -> Self {
        Self { ignores_nulls, values: Cursor::new(tape, column), blocks: Vec::new(), counted: Vec::new() }
    }

    pub async fn find(&mut self, pick: Pick, frames: Vec<Pieces>, places: &[Place]) -> Result<Vec<Option<u64>>> {
        let beside = |side: fn(&Place) -> Range<u64>| places.iter().map(|place| [side(place), 0..0, 0..0]).collect();
        let (mut frames, nth, from_end): (Vec<Pieces>, _, _) = match pick {
            Pick::Nth(nth) => (frames, nth, false),
            Pick::Last => (frames, 1, true),
            Pick::Shift(0) => return Ok(places.iter().map(|place| Some(place.row)).collect()),
            Pick::Shift(rows @ 1..) => (beside(|place| place.row + 1..place.partition.end), rows as u64, false),
            Pick::Shift(rows) => (beside(|place| place.partition.start..place.row), rows.unsigned_abs(), true),
        };
        // One edge at a time, since each moves forward by itself.
        for piece in 0..if self.ignores_nulls { 3 } else { 0 } {
            for is_end in [false, true] {
                for Range { start, end } in frames.iter_mut().map(|pieces| &mut pieces[piece]) {
                    let edge = if is_end { end } else { start };
                    *edge = self.count_before(*edge).await?;
                }
            }
        }
        let mut rows = Vec::with_capacity(frames.len());
        for [before, own, after] in frames {
            let (mut all, skipped) = (before.chain(own).chain(after), nth.saturating_sub(1) as usize);
            rows.push(match if from_end { all.nth_back(skipped) } else { all.nth(skipped) } {
                Some(number) if self.ignores_nulls => Some(self.row_numbered(number).await?),
                row => row,
            });
        }
        Ok(rows)
    }

    async fn count_before(&mut self, row: u64) -> Result<u64> {
        if self.blocks.is_empty() {
            self.count_blocks().await?;
        }
        let (first_row, before) = self.blocks[self.blocks.partition_point(|block| block.0 <= row) - 1];
        if row == first_row {
            return Ok(before);
        }
        self.load(first_row).await?;
        Ok(before + self.counted.partition_point(|&counted| counted < row) as u64)
    }

    async fn row_numbered(&mut self, number: u64) -> Result<u64> {
        let (first_row, before) = self.blocks[self.blocks.partition_point(|block| block.1 <= number) - 1];
        self.load(first_row).await?;
        Ok(self.counted[(number - before) as usize])
    }

    async fn count_blocks(&mut self) -> Result<()> {
        let (mut row, mut before) = (0, 0);
        while row < self.values.tape.rows() {
            self.blocks.push((row, before));
            self.load(row).await?;
            (row, before) = (self.values.rows.end, before + self.counted.len() as u64);
        }
        self.blocks.push((row, before));
        Ok(())
    }

    async fn load(&mut self, row: u64) -> Result<()> {
        if !self.values.rows.contains(&row) {
            memory::check()?;
            self.values.load(row).await?;
            let values = &self.values;
            self.counted = values.rows.clone().filter(|&row| values.array.is_valid(values.index(row))).collect();
        }
        Ok(())
    }
}
