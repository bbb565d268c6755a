//! Where each row stands in its partition, and where its frame starts and ends.

use std::ops::Range;

use arrow::{
    array::{DynComparator, RecordBatch, make_comparator},
    compute::SortOptions,
};
use model::{
    Column, Error, Result,
    logical::{Bound, Window},
};

use super::tape::{Cursor, Seeker, Tape, numbers};
use crate::{batch::position, sort::Order};

/// All rows are numbered along the whole tape.
#[derive(Clone, Default)]
pub struct Place {
    pub row: u64,
    pub partition: Range<u64>,
    pub peers: Range<u64>,
    /// The groups of peers in its partition, up to its own.
    pub groups: u64,
}

pub struct Places<'a> {
    /// Of the rows of the last `move_to`.
    pub current: Vec<Place>,
    tape: &'a Tape,
    partition_ends: Seeker<'a>,
    peers_ends: Seeker<'a>,
}

impl<'a> Places<'a> {
    pub fn new(tape: &'a Tape) -> Self {
        let [partition_ends, peers_ends] =
            [tape.partition_column(), tape.group_column()].map(|at| Seeker::new(tape, at));
        Self { current: Vec::new(), tape, partition_ends, peers_ends }
    }

    /// `rows` must follow those of the last call.
    pub async fn move_to(&mut self, first_row: u64, rows: &RecordBatch) -> Result<()> {
        let partition_ends =
            self.partition_ends.first_rows(&numbers(rows.column(self.tape.partition_column())), 1).await?;
        let peers_ends = self.peers_ends.first_rows(&numbers(rows.column(self.tape.group_column())), 1).await?;
        let mut place = self.current.pop().unwrap_or_default();
        self.current.clear();
        for ((row, partition_end), peers_end) in (first_row..).zip(partition_ends).zip(peers_ends) {
            place.row = row;
            if row == place.partition.end {
                (place.partition, place.groups) = (row..partition_end, 0);
            }
            if row == place.peers.end {
                (place.peers, place.groups) = (row..peers_end, place.groups + 1);
            }
            self.current.push(place.clone());
        }
        Ok(())
    }
}

/// Follows one end of a frame: its first row, or the row after its last.
pub struct Edge<'a> {
    is_end: bool,
    kind: Kind<'a>,
}

enum Kind<'a> {
    Unbounded,
    Rows(i64),
    Peers,
    Groups { distance: i64, group_column: usize, seeker: Seeker<'a> },
    Range { keys: Cursor<'a>, limit: usize, options: SortOptions, row: u64 },
}

impl<'a> Edge<'a> {
    pub fn new(bound: Bound, is_end: bool, window: &Window, columns: &[Column], tape: &'a Tape) -> Result<Self> {
        let kind = match bound {
            Bound::Unbounded => Kind::Unbounded,
            Bound::Rows(distance) => Kind::Rows(distance.saturating_add(is_end.into())),
            Bound::Groups(0) => Kind::Peers,
            Bound::Groups(distance) => Kind::Groups {
                distance: distance.saturating_add(is_end.into()),
                group_column: tape.group_column(),
                seeker: Seeker::new(tape, tape.group_column()),
            },
            Bound::Range { key, limit } => Kind::Range {
                keys: Cursor::new(tape, position(columns, key)?),
                limit: position(columns, limit)?,
                options: Order::options(window.order.first().ok_or_else(|| Error::internal("RANGE has no order"))?),
                row: 0,
            },
        };
        Ok(Self { is_end, kind })
    }

    /// The edge for each of `rows`. It is always within the row's partition, and never moves back.
    pub async fn find(&mut self, rows: &RecordBatch, places: &[Place]) -> Result<Vec<u64>> {
        let is_end = self.is_end;
        let side = |range: &Range<u64>| if is_end { range.end } else { range.start };
        let mut edges = match &mut self.kind {
            Kind::Unbounded => places.iter().map(|place| side(&place.partition)).collect(),
            Kind::Peers => places.iter().map(|place| side(&place.peers)).collect(),
            Kind::Rows(distance) => places.iter().map(|place| place.row.saturating_add_signed(*distance)).collect(),
            Kind::Groups { distance, group_column, seeker } => {
                seeker.first_rows(&numbers(rows.column(*group_column)), *distance).await?
            }
            Kind::Range { keys, limit, options, row } => {
                let limits = expression::canonical(rows.column(*limit));
                let (mut edges, mut compare) = (Vec::new(), None::<DynComparator>);
                for (at, place) in places.iter().enumerate() {
                    *row = place.partition.start.max(*row);
                    while *row < place.partition.end {
                        let compare = match &mut compare {
                            Some(compare) if keys.rows.contains(row) => compare,
                            stale => {
                                keys.load(*row).await?;
                                stale.insert(make_comparator(&expression::canonical(&keys.array), &limits, *options)?)
                            }
                        };
                        let ordering = compare(keys.index(*row), at);
                        if ordering.is_gt() || ordering.is_eq() && !is_end {
                            break;
                        }
                        *row += 1;
                    }
                    edges.push(*row);
                }
                edges
            }
        };
        for (edge, place) in edges.iter_mut().zip(places) {
            *edge = (*edge).clamp(place.partition.start, place.partition.end);
        }
        Ok(edges)
    }
}
