//! `count(DISTINCT ..)` over a frame, without keeping its values.
//!
//! Each row comes with the numbers, within its partition, of the rows before and after it that have the same value. A row that
//! enters the frame adds a value if the one before is outside, and a row that leaves takes one away if the one after is.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    datatypes::Int64Type,
};
use model::Result;

use super::{
    frame::Place,
    tape::{Cursor, Tape},
};

pub struct DistinctCount<'a> {
    previous: Cursor<'a>,
    next: Cursor<'a>,
    frame: Range<u64>,
    count: i64,
}

impl<'a> DistinctCount<'a> {
    pub fn new(tape: &'a Tape, previous: usize, next: usize) -> Self {
        Self { previous: Cursor::new(tape, previous), next: Cursor::new(tape, next), frame: 0..0, count: 0 }
    }

    pub async fn over(&mut self, frames: &[Range<u64>], places: &[Place]) -> Result<ArrayRef> {
        let mut counts = Vec::with_capacity(frames.len());
        for (frame, place) in frames.iter().zip(places) {
            if frame.start >= self.frame.end {
                (self.frame, self.count) = (frame.start..frame.start, 0);
            }
            while self.frame.start < frame.start {
                self.count -= is_alone(&mut self.next, self.frame.start, &self.frame, place).await?;
                self.frame.start += 1;
            }
            while self.frame.end < frame.end {
                self.count += is_alone(&mut self.previous, self.frame.end, &self.frame, place).await?;
                self.frame.end += 1;
            }
            counts.push(self.count);
        }
        Ok(Arc::new(Int64Array::from(counts)))
    }
}

/// One if `row` has a value, and its neighbour with that value is not in `frame`.
async fn is_alone(neighbours: &mut Cursor<'_>, row: u64, frame: &Range<u64>, place: &Place) -> Result<i64> {
    neighbours.load(row).await?;
    let (numbers, at) = (neighbours.array.as_primitive::<Int64Type>(), neighbours.index(row));
    let neighbour = (numbers.value(at) as u64).checked_sub(1).map(|index| place.partition.start.wrapping_add(index));
    Ok((numbers.is_valid(at) && neighbour.is_none_or(|row| !frame.contains(&row))).into())
}
