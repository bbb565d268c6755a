//! Frames with EXCLUDE, each as the pieces that are left of it, and aggregates over those.

use std::ops::Range;

use arrow::array::ArrayRef;
use model::{Aggregate, Result, Type, logical::Exclusion};

use super::{
    frame::Place,
    sliding::{self, Sliding},
    tape::Tape,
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
    ty: Type,
}

impl<'a> InPieces<'a> {
    pub fn new(tape: &'a Tape, function: Aggregate, column: usize, ty: Type, start_moves: bool) -> Self {
        let slidings = [start_moves, true, true].map(|moves| sliding::aggregate(tape, function, column, ty, moves));
        Self { slidings, merge: function.merge().unwrap_or(function), ty }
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
        for (at, sliding) in self.slidings.iter_mut().enumerate() {
            results.push(sliding.over(&Vec::from_iter(frames.iter().map(|pieces| pieces[at].clone()))).await?);
        }
        accumulator::choose(self.merge, self.ty, Merger(results, self.ty))
    }
}
