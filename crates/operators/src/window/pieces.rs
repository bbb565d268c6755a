//! Frames with EXCLUDE, each as the pieces that are left of it, and aggregates over those.

use std::ops::Range;

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::take,
    datatypes::{Float32Type, Float64Type},
};
use model::{Aggregate, Result, Type, logical::Exclusion};

use super::{
    frame::Place,
    side_by_side,
    sliding::{self, Sliding},
    tape::{Cursor, Tape},
};
use crate::accumulator::{self, Accumulator, WithAccumulator};

/// The rows before those that are excluded, the current row if it stays among them, and the rows after. From one frame to
/// the next, no end of any piece moves back.
pub type Pieces = [Range<u64>; 3];

pub fn pieces(frame: &Range<u64>, place: &Place, exclusion: Exclusion) -> Pieces {
    let within = |row: u64| row.clamp(frame.start, frame.end);
    let hole = match exclusion {
        Exclusion::NoOthers => frame.end..frame.end,
        Exclusion::CurrentRow => place.row..place.row + 1,
        Exclusion::Group | Exclusion::Ties => place.peers.clone(),
    };
    let own = within(place.row)..within(place.row + u64::from(exclusion == Exclusion::Ties));
    [frame.start..within(hole.start), own, within(hole.end)..frame.end]
}

/// Follows each piece as a frame of its own, and merges their results.
pub struct InPieces<'a> {
    slidings: [Box<dyn Sliding + 'a>; 3],
    merge: Aggregate,
    /// For a sum of floats, which depends on the order of its terms.
    terms: Option<Cursor<'a>>,
    ty: Type,
}

impl<'a> InPieces<'a> {
    pub fn new(tape: &'a Tape, function: Aggregate, column: usize, ty: Type, start_moves: bool) -> Self {
        let slidings = [start_moves, true, true].map(|moves| sliding::aggregate(tape, function, column, ty, moves));
        let terms =
            (function == Aggregate::Sum && matches!(ty, Type::Real | Type::Double)).then(|| Cursor::new(tape, column));
        Self { slidings, merge: function.merge().unwrap_or(function), terms, ty }
    }

    /// Adds the terms of the later pieces, one by one, to the sums of the `first`. None if one may have overflowed.
    async fn go_on_from(&mut self, first: &ArrayRef, frames: &[Pieces]) -> Result<Option<ArrayRef>> {
        let Some(terms) = &mut self.terms else { return Ok(None) };
        // Peers often have the same pieces.
        let (mut distinct, mut places) = (Vec::<u32>::new(), Vec::new());
        for (at, pieces) in (0..).zip(frames) {
            let is_same = |(a, b): (&Range<u64>, &Range<u64>)| a == b || a.is_empty() && b.is_empty();
            if distinct.last().is_none_or(|&last| !frames[last as usize].iter().zip(pieces).all(is_same)) {
                distinct.push(at);
            }
            places.push(distinct.len() as u32 - 1);
        }
        let mut sums = take(first, &UInt32Array::from(distinct.clone()), None)?;
        for piece in [1, 2] {
            let ranges = Vec::from_iter(distinct.iter().map(|&at| frames[at as usize][piece].clone()));
            let added = match self.ty {
                Type::Real => side_by_side::sums::<Float32Type>(terms, &ranges, Some(&sums)).await?,
                _ => side_by_side::sums::<Float64Type>(terms, &ranges, Some(&sums)).await?,
            };
            let Some(added) = added else { return Ok(None) };
            sums = added;
        }
        Ok(Some(take(&sums, &UInt32Array::from(places), None)?))
    }

    pub async fn over(&mut self, frames: &[Pieces]) -> Result<ArrayRef> {
        struct Merger(Vec<ArrayRef>, Type);
        impl WithAccumulator for Merger {
            type Made = Result<ArrayRef>;

            fn with<A: Accumulator>(self) -> Self::Made {
                let groups = Vec::from_iter(0..self.0[0].len() as u32);
                let mut merged = vec![A::default(); groups.len()];
                self.0.iter().for_each(|results| _ = A::add(&mut merged, &groups, &A::readable(results)));
                A::finish(&merged, self.1)
            }
        }
        let mut results = Vec::new();
        for at in 0..self.slidings.len() {
            let ranges = Vec::from_iter(frames.iter().map(|pieces| pieces[at].clone()));
            results.push(self.slidings[at].over(&ranges).await?);
            if at == 0
                && let Some(sums) = self.go_on_from(&results[0], frames).await?
            {
                return Ok(sums);
            }
        }
        accumulator::choose(self.merge, self.ty, Merger(results, self.ty))
    }
}
