//! One window function, evaluated for a few rows at a time.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch},
    compute::{cast, kernels::zip::zip},
};
use model::{
    Aggregate, Column, Error, Result, SqlState, Type,
    logical::{Bound, Exclusion, Frame, Window, WindowCall, WindowFunction},
};

use super::{
    distinct::DistinctCount,
    frame::{Edge, Place},
    picking::Picker,
    pieces::{InPieces, pieces},
    sliding::{self, Sliding, Strings},
    tape::{Cursor, Tape},
};
use crate::batch::positions;

/// No result of fixed size is wider.
const FIXED_RESULT_BYTES: usize = 32;

pub struct Call<'a> {
    function: WindowFunction,
    ty: Type,
    args: Vec<usize>,
    start: Edge<'a>,
    end: Edge<'a>,
    /// On the first argument.
    values: Cursor<'a>,
    state: State<'a>,
    pub most_result_bytes: usize,
}

/// What a function keeps from one frame to the next.
enum State<'a> {
    None,
    Sliding(Box<dyn Sliding + 'a>),
    Strings(Strings<'a>),
    InPieces(InPieces<'a>),
    Picker(Picker<'a>),
    DistinctCount(DistinctCount<'a>),
}

impl<'a> Call<'a> {
    pub fn new(call: &WindowCall, window: &Window, columns: &[Column], tape: &'a Tape) -> Result<Self> {
        let (args, ty) = (positions(columns, &call.args)?, call.output.ty);
        // `count(*)` counts the rows of a column that is never NULL.
        let first_arg = args.first().copied().unwrap_or(tape.group_column());
        let mut most_result_bytes = args.iter().map(|&at| tape.most_bytes[at]).sum::<usize>().max(FIXED_RESULT_BYTES);
        let start_moves = call.frame.start != Bound::Unbounded;
        let state = match call.function {
            WindowFunction::Aggregate(Aggregate::StringAgg) | WindowFunction::Excluding(Aggregate::StringAgg, _) => {
                let frame_rows = match call.frame {
                    Frame { start: Bound::Rows(start), end: Bound::Rows(end) } => start.abs_diff(end).saturating_add(1),
                    _ => u64::MAX,
                };
                most_result_bytes =
                    most_result_bytes.saturating_mul(frame_rows.min(tape.longest_partition_rows) as usize);
                State::Strings(sliding::strings(tape, args[0], args[1], ty))
            }
            WindowFunction::Aggregate(function) => {
                State::Sliding(sliding::aggregate(tape, function, first_arg, ty, start_moves))
            }
            WindowFunction::Excluding(function, _) => {
                State::InPieces(InPieces::new(tape, function, first_arg, ty, start_moves))
            }
            WindowFunction::Picking { ignores_nulls, .. } => State::Picker(Picker::new(tape, first_arg, ignores_nulls)),
            WindowFunction::CountDistinct => State::DistinctCount(DistinctCount::new(tape, args[0], args[1])),
            WindowFunction::Ntile(0) => {
                return Err(Error::new(
                    SqlState::INVALID_PARAMETER_VALUE,
                    "argument of ntile must be greater than zero",
                ));
            }
            _ => State::None,
        };
        let start = Edge::new(call.frame.start, false, window, columns, tape)?;
        let end = Edge::new(call.frame.end, true, window, columns, tape)?;
        let values = Cursor::new(tape, first_arg);
        Ok(Self { function: call.function, ty, args, start, end, values, state, most_result_bytes })
    }

    /// `rows` must follow those of the last call.
    pub async fn evaluate(&mut self, rows: &RecordBatch, places: &[Place]) -> Result<ArrayRef> {
        let ty = self.ty.arrow();
        let integers = |of: &dyn Fn(&Place) -> u64| -> Result<ArrayRef> {
            Ok(cast(&Int64Array::from_iter_values(places.iter().map(|place| of(place) as i64)), &ty)?)
        };
        let fractions = |of: fn(&Place, u64) -> (u64, u64)| -> Result<ArrayRef> {
            let parts = places.iter().map(|place| of(place, place.partition.end - place.partition.start));
            Ok(Arc::new(Float64Array::from_iter_values(parts.map(|(part, all)| part as f64 / all.max(1) as f64))))
        };
        match self.function {
            WindowFunction::RowNumber => integers(&|place| place.row - place.partition.start + 1),
            WindowFunction::Rank => integers(&|place| place.peers.start - place.partition.start + 1),
            WindowFunction::DenseRank => integers(&|place| place.groups),
            WindowFunction::Ntile(tiles) => integers(&|place| tile(place, tiles)),
            WindowFunction::PercentRank => {
                fractions(|place, rows| (place.peers.start - place.partition.start, rows - 1))
            }
            WindowFunction::CumeDist => fractions(|place, rows| (place.peers.end - place.partition.start, rows)),
            WindowFunction::Shift(distance) => {
                let shifted =
                    |place: &Place| place.row.checked_add_signed(distance).filter(|row| place.partition.contains(row));
                let sources: Vec<_> = places.iter().map(shifted).collect();
                self.values_or_fallback(&sources, rows).await
            }
            WindowFunction::NthValue(nth) => {
                let nth =
                    |frame: Range<u64>| frame.start.checked_add(nth.checked_sub(1)?).filter(|&row| row < frame.end);
                let sources: Vec<_> = self.frames(rows, places).await?.into_iter().map(nth).collect();
                self.values.gather(&sources).await
            }
            WindowFunction::LastValue => {
                let sources: Vec<_> =
                    self.frames(rows, places).await?.into_iter().map(|mut frame| frame.next_back()).collect();
                self.values.gather(&sources).await
            }
            WindowFunction::Aggregate(_) | WindowFunction::CountDistinct => {
                self.with_state(Exclusion::NoOthers, rows, places).await
            }
            WindowFunction::Excluding(_, exclusion) | WindowFunction::Picking { exclusion, .. } => {
                self.with_state(exclusion, rows, places).await
            }
        }
    }

    async fn with_state(&mut self, exclusion: Exclusion, rows: &RecordBatch, places: &[Place]) -> Result<ArrayRef> {
        let frames = self.frames(rows, places).await?;
        let pieces = || Vec::from_iter(frames.iter().zip(places).map(|(frame, place)| pieces(frame, place, exclusion)));
        match (&mut self.state, self.function) {
            (State::Sliding(sliding), _) => sliding.over(&frames).await,
            (State::Strings(strings), _) => strings.over(&pieces()).await,
            (State::InPieces(aggregate), _) => aggregate.over(&pieces()).await,
            (State::DistinctCount(count), _) => count.over(&frames, places).await,
            (State::Picker(picker), WindowFunction::Picking { pick, .. }) => {
                let sources = picker.find(pick, pieces(), places).await?;
                self.values_or_fallback(&sources, rows).await
            }
            _ => Err(Error::internal("a window function lacks its state")),
        }
    }

    async fn values_or_fallback(&mut self, sources: &[Option<u64>], rows: &RecordBatch) -> Result<ArrayRef> {
        let values = self.values.gather(sources).await?;
        let Some(&fallback) = self.args.get(1) else { return Ok(values) };
        let found = BooleanArray::from(sources.iter().map(Option::is_some).collect::<Vec<_>>());
        Ok(zip(&found, &values, rows.column(fallback))?)
    }

    async fn frames(&mut self, rows: &RecordBatch, places: &[Place]) -> Result<Vec<Range<u64>>> {
        let (starts, ends) = (self.start.find(rows, places).await?, self.end.find(rows, places).await?);
        Ok(starts.into_iter().zip(ends).map(|(start, end)| start..end.max(start)).collect())
    }
}

/// Tiles differ by at most one row, and the larger ones come first.
fn tile(place: &Place, tiles: u64) -> u64 {
    let (rows, index) = (place.partition.end - place.partition.start, place.row - place.partition.start);
    let (small_rows, large_tiles) = (rows / tiles, rows % tiles);
    match index.checked_sub(large_tiles * (small_rows + 1)) {
        None => index / (small_rows + 1) + 1,
        Some(beyond_large) => large_tiles + beyond_large / small_rows + 1,
    }
}
