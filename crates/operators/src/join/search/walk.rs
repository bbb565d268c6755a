//! One batch of probe rows on its way through the indexes, a path at a time.

use std::collections::VecDeque;

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
};
use model::{Comparison, Result};

use super::{
    index::{PathIndex, Stretch, hashes},
    paths::{Path, Paths},
    scale::Scale,
};
use crate::{
    buckets::positions_where,
    join::{index::Pairs, table::Table},
};

/// After passing over this many entries of other keys, one is proposed all the same. That bounds the work of a round.
const MOST_STRANGERS: u32 = 64;

/// A path, its index, and the probe rows that may have a pair on it.
type Walk<'a> = (&'a Path, &'a PathIndex, BooleanBuffer);

/// Goes over its cursors in passes. If a row needs only its first matches, the first passes take few steps each.
pub struct Search<'a> {
    paths: &'a Paths,
    table: &'a Table,
    values: Vec<ArrayRef>,
    /// The probe rows whose keys are in the table.
    rows: Vec<u32>,
    waiting: Vec<Walk<'a>>,
    current: Option<(&'a Path, &'a PathIndex)>,
    cursors: Vec<Cursor>,
    /// How many cursors this pass has moved, and how far it moves each.
    moved: usize,
    steps: usize,
    /// If only the nearest matches are wanted: the cursor and the ordinal of each pair that awaits its test.
    untested: VecDeque<(u32, i64)>,
    /// The rows that have had their nearest matches, unless there are nearer ones than the table has.
    pub served: Vec<u32>,
}

struct Cursor {
    row: u32,
    tag: u32,
    stretch: Stretch,
    least_second: i64,
    /// How many more matches it needs. Once that is none, it takes only those that tie with the last.
    needed: u32,
    last_ordinal: i64,
}

impl<'a> Search<'a> {
    /// What it takes for each probe row, beside the row's values.
    pub const BYTES_PER_ROW: usize = size_of::<Cursor>() + size_of::<Stretch>() + 5 * size_of::<u64>();

    pub fn new(
        paths: &'a Paths,
        table: &'a Table,
        values: Vec<ArrayRef>,
        rows: Vec<u32>,
        walks: Vec<Walk<'a>>,
    ) -> Self {
        let (cursors, untested) = (Vec::new(), VecDeque::new());
        Self {
            paths,
            table,
            values,
            rows,
            waiting: walks,
            current: None,
            cursors,
            moved: 0,
            steps: 0,
            untested,
            served: Vec::new(),
        }
    }

    /// Up to `most` pairs that may match, and none only at the end. All must go through `test` before the next call.
    pub fn propose(&mut self, most: usize, matched: &[bool]) -> Result<Pairs> {
        let mut pairs = Pairs::default();
        while pairs.probe.is_empty() {
            if self.moved == self.cursors.len() {
                let is_served = |it: &Cursor| self.paths.one_match_will_do && matched[it.row as usize];
                self.cursors.retain(|it| !it.stretch.is_empty() && !is_served(it));
                (self.moved, self.steps) = (0, self.steps.saturating_mul(2));
            }
            match self.current {
                Some((path, index)) if !self.cursors.is_empty() => self.advance(path, index, most, &mut pairs),
                _ => match self.waiting.pop() {
                    Some(walk) => self.enter(walk, matched)?,
                    None => break,
                },
            }
        }
        Ok(pairs)
    }

    /// Which of the next proposed pairs match.
    pub fn test(&mut self, pairs: &RecordBatch) -> Result<BooleanArray> {
        let (path, index) = self.current.expect("pairs have been proposed");
        let selected = path.test.select(pairs)?;
        if let Some(nearest) = self.paths.nearest {
            for ((cursor, ordinal), matches) in self.untested.drain(..selected.len()).zip(selected.values()) {
                let cursor = &mut self.cursors[cursor as usize];
                if matches && cursor.needed > 0 {
                    (cursor.needed, cursor.last_ordinal) = (cursor.needed - 1, ordinal);
                    // Only the table's last value can have ties in later blocks.
                    if cursor.needed == 0 && (!nearest.with_ties || ordinal > index.least_ordinal) {
                        self.served.push(cursor.row);
                    }
                }
            }
        }
        Ok(selected)
    }

    fn enter(&mut self, (path, index, passing): Walk<'a>, matched: &[bool]) -> Result<()> {
        if index.entries.is_empty() {
            return Ok(());
        }
        let hashes = hashes(&path.probe.keys, &self.values, 0..passing.len());
        let is_asking =
            |&row: &u32| passing.value(row as usize) && !(self.paths.one_match_will_do && matched[row as usize]);
        let rows: Vec<_> = self.rows.iter().copied().filter(is_asking).collect();
        let ordinals = |scale: &Scale, at: usize| -> Result<Vec<i64>> {
            scale.ordinals(&expression::take(&self.values[at], &UInt32Array::from(rows.clone()))?)
        };
        let mut stretches: Vec<_> = rows.iter().map(|&row| index.bucket(hashes[row as usize])).collect();
        if let (Some(axis), Some(scale)) = (&path.sorted, &index.scales[0]) {
            for &(comparison, at) in &axis.limits {
                index.narrow(&mut stretches, comparison, &ordinals(scale, at)?);
            }
        }
        // With no second value, the tree has zero for each row that is still wanted.
        let mut least = vec![if path.second.is_some() { i64::MIN } else { 0 }; rows.len()];
        if let (Some(axis), Some(scale)) = (&path.second, &index.scales[1]) {
            for &(comparison, at) in &axis.limits {
                let gap = match comparison {
                    Comparison::Greater => 1,
                    Comparison::GreaterOrEqual => 0,
                    _ => continue,
                };
                least
                    .iter_mut()
                    .zip(ordinals(scale, at)?)
                    .for_each(|(it, limit)| *it = limit.saturating_add(gap).max(*it));
            }
        }
        let needed = self.paths.nearest.map_or(u32::MAX, |it| it.count.try_into().unwrap_or(u32::MAX));
        let tag = |row: u32| hashes[row as usize] as u32;
        let hopeful = positions_where(stretches.iter().zip(&rows), |(stretch, &row)| index.may_hold(stretch, tag(row)));
        let cursor = |at: u32| {
            let (row, stretch, least_second) = (rows[at as usize], stretches[at as usize], least[at as usize]);
            Cursor { row, tag: tag(row), stretch, least_second, needed, last_ordinal: 0 }
        };
        self.cursors = hopeful.into_iter().map(cursor).collect();
        self.current = Some((path, index));
        self.steps = if self.paths.one_match_will_do { 1 } else { needed.max(1) as usize };
        Ok(())
    }

    fn advance(&mut self, path: &Path, index: &PathIndex, most: usize, pairs: &mut Pairs) {
        let (table, nearest) = (self.table, self.paths.nearest);
        let is_spent = path.drops_matched.then_some(|row| table.is_matched(row));
        let takes_ties = nearest.is_some_and(|it| it.with_ties) || index.has_false_ties;
        while pairs.probe.len() < most
            && let Some(cursor) = self.cursors.get_mut(self.moved)
        {
            let (mut steps, mut strangers) = (self.steps.min(most - pairs.probe.len()), 0);
            while steps > 0
                && let Some(entry) = index.pop(&mut cursor.stretch, cursor.least_second, is_spent)
            {
                if cursor.needed == 0 && !(takes_ties && entry.ordinal == cursor.last_ordinal) {
                    cursor.stretch.clear();
                } else if entry.tag != cursor.tag && strangers < MOST_STRANGERS {
                    strangers += 1;
                } else {
                    pairs.probe.push(cursor.row);
                    pairs.build.push(entry.row);
                    self.untested.extend(nearest.map(|_| (self.moved as u32, entry.ordinal)));
                    (steps, strangers) = (steps - 1, 0);
                }
            }
            self.moved += 1;
        }
    }
}
