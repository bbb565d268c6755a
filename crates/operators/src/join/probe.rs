//! One batch of probe rows against a table, delivered a bounded piece at a time.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array, new_null_array},
    buffer::{BooleanBuffer, NullBuffer},
    compute::FilterBuilder,
    datatypes::DataType,
};
use expression::take;
use memory::Reservation;
use model::{Error, Result, form};

use super::{
    index::Pairs,
    search::Search,
    shape::{Layout, Role, Shape, Source},
    table::Table,
};
use crate::{
    batch::{Widths, canonical_arrays, canonical_columns, fitting_rows, new_batch},
    buckets::{NONE, has_none},
    cells::nulls_of,
    limits::Limits,
};

/// Codes, cursors, pairs and the lookup's own lists.
const SCRATCH_BYTES_PER_ROW: usize = 40;

/// So many chains are walked side by side, which needs no branch at their ends. Fewer are walked one after another.
const LEAST_CURSORS_IN_STEP: usize = 16;

/// A dictionary with more entries is flattened before its keys are looked up.
const LEAST_ROWS_PER_ENTRY: usize = 2;

/// So few texts are copied, since codes would keep all the others alive.
const COPIED_BELOW_ONE_IN: usize = 4;

/// Works in rounds. Each round moves every probe row a few steps along its chain of build rows, so the loads of one
/// round do not depend on one another, and a row that needs only one match leaves as soon as it has it.
pub struct Probe<'a> {
    table: &'a Table,
    shape: &'a Shape,
    limits: &'a Limits,
    batch: RecordBatch,
    widths: Widths,
    /// The probe rows whose chains have not ended, each with the next build row to try.
    cursors: Pairs,
    /// Takes the place of the cursors where chains are long.
    search: Option<(Search<'a>, Reservation)>,
    /// This round's pairs with equal keys, of which the first `done` have been dealt with.
    pairs: Pairs,
    done: usize,
    rounds: u32,
    /// For each probe row. Empty if that does not matter.
    matched: Vec<bool>,
    /// The probe rows that are still to be delivered by themselves, if they are to be at all.
    owed_alone: Range<usize>,
    /// Whether a pair may have `NONE` for its build row.
    pads: bool,
}

impl<'a> Probe<'a> {
    /// The batch, the output made from it, and what lies between them.
    pub fn working_bytes(batch: &RecordBatch) -> usize {
        2 * memory::batch_bytes(batch) + batch.num_rows() * SCRATCH_BYTES_PER_ROW
    }

    pub fn new(
        table: &'a Table,
        shape: &'a Shape,
        limits: &'a Limits,
        batch: RecordBatch,
        selective: &mut bool,
    ) -> Self {
        let found = find(table, shape, &batch, selective);
        let keys_decide = shape.residual.is_none();
        let mut matched = vec![false; if shape.probe.role.tracks_matches() { batch.num_rows() } else { 0 }];
        if keys_decide && shape.probe.role.tracks_matches() {
            found.probe.iter().for_each(|&row| matched[row as usize] = true);
        }
        if keys_decide && shape.build.role.tracks_matches() {
            // All rows of a chain match together, so no chain is walked twice.
            for &first in found.build.iter().filter(|&&first| !table.is_matched(first)) {
                let mut row = first;
                while row != NONE {
                    table.set_matched(row);
                    row = table.after(row);
                }
            }
        }
        let cursors = if keys_decide && !shape.delivers_pairs() { Pairs::default() } else { found };
        let widths = Widths::new(shape.gathered().filter_map(|source| match source {
            Source::Probe(at) => Some(batch.column(at)),
            _ => None,
        }));
        let pairs = Pairs::default();
        Self {
            table,
            shape,
            limits,
            batch,
            widths,
            cursors,
            search: None,
            pairs,
            done: 0,
            rounds: 0,
            matched,
            owed_alone: 0..0,
            pads: false,
        }
    }

    /// Says that the rows will meet no other table, so that those without a match here have none at all.
    pub fn with_last_table(mut self) -> Self {
        // Padding in place keeps the probe rows in one piece, so that their columns need not be copied.
        self.pads = self.shape.probe.role == Role::Padded && self.shape.residual.is_none();
        if self.pads {
            let (rows, Pairs { probe, build }) = (self.batch.num_rows(), &self.cursors);
            let mut firsts = vec![NONE; rows];
            probe.iter().zip(build).for_each(|(&row, &first)| firsts[row as usize] = first);
            self.cursors = Pairs { probe: (0..rows as u32).collect(), build: firsts };
        }
        self.owed_alone = 0..if self.pads { 0 } else { self.matched.len() };
        self
    }

    /// Leaves out the rows that need no further match.
    pub fn except(mut self, served: &[bool]) -> Self {
        self.cursors.retain(|_, probe, _| !served[probe as usize]);
        self
    }

    /// Sets the flags of the rows that have had a match, and of those that need none from a later block. `is_in_order`
    /// says that the blocks come in the order of the nearest matches.
    pub fn add_flags(self, matched: &mut [bool], served: &mut [bool], is_in_order: bool) {
        matched.iter_mut().zip(self.matched).for_each(|(before, now)| *before |= now);
        if self.shape.build.role == Role::Silent {
            served.copy_from_slice(matched);
        } else if let Some((search, _)) = self.search.filter(|_| is_in_order) {
            search.served.iter().for_each(|&row| served[row as usize] = true);
        }
    }

    /// Each call does a bounded amount of work, and so may return a batch with no rows.
    pub fn next(&mut self) -> Result<Option<RecordBatch>> {
        if self.done == self.pairs.probe.len() {
            self.choose_search()?;
            match &mut self.search {
                Some((search, _)) => {
                    (self.pairs, self.done) = (search.propose(self.limits.batch_rows, &self.matched)?, 0)
                }
                None => self.start_round(),
            }
        }
        if self.done < self.pairs.probe.len() {
            return self.next_pairs().map(Some);
        }
        let start = self.owed_alone.start;
        let rows = self.owed_alone.len().min(most_alone(self.shape, Source::Probe, self.limits));
        self.owed_alone.start += rows;
        let owed = || alone(self.shape, Source::Probe, &self.batch.slice(start, rows), &self.matched[start..][..rows]);
        (rows > 0).then(owed).transpose()
    }

    fn choose_search(&mut self) -> Result<()> {
        if let (Some(indexes), 0, None) = (&self.table.indexes, self.rounds, &self.search)
            && let Some(search) = indexes.search(self.table, &self.batch, &self.cursors)?
        {
            let mut memory = self.limits.account.reservation();
            memory.resize(self.batch.num_rows() * Search::BYTES_PER_ROW);
            self.search = Some((search, memory));
        }
        Ok(())
    }

    fn start_round(&mut self) {
        let (table, matched, cursors, pairs) = (self.table, &self.matched, &mut self.cursors, &mut self.pairs);
        let mut steps = usize::MAX;
        if self.shape.build.role == Role::Silent && self.shape.residual.is_some() {
            // One match is enough, so the first rounds are short.
            cursors.retain(|_, probe, _| !matched[probe as usize]);
            steps = 1 << self.rounds.min(30);
        }
        (self.done, self.rounds) = (0, self.rounds.saturating_add(1));
        if table.next.is_empty() {
            *pairs = std::mem::take(cursors);
            return;
        }
        *pairs = Pairs::default();
        while steps > 0 && cursors.probe.len() >= LEAST_CURSORS_IN_STEP {
            if !pairs.probe.is_empty() && pairs.probe.len() + cursors.probe.len() > self.limits.batch_rows {
                return;
            }
            pairs.probe.extend(&cursors.probe);
            pairs.build.extend(&cursors.build);
            let next = vectors::Clamped::new(&table.next);
            cursors.build = vectors::map(&cursors.build, move |row| if row == NONE { NONE } else { next.at(row) });
            cursors.drop_unmatched();
            steps -= 1;
        }
        let room = self.limits.batch_rows.saturating_sub(pairs.probe.len());
        let steps = steps.min(room.div_ceil(cursors.probe.len().max(1)));
        for (&probe, build) in cursors.probe.iter().zip(&mut cursors.build) {
            for _ in 0..steps {
                pairs.probe.push(probe);
                pairs.build.push(*build);
                *build = table.after(*build);
                if *build == NONE {
                    break;
                }
            }
        }
        cursors.drop_unmatched();
    }

    fn next_pairs(&mut self) -> Result<RecordBatch> {
        let (table, shape) = (self.table, self.shape);
        let mut pairs = self.take_fitting_pairs();
        if let Some((residual, layout)) = &shape.residual {
            if shape.probe.role == Role::Silent {
                pairs.retain(|_, _, build| !table.is_matched(build));
            }
            let layout = shape.paths().filter(|_| self.search.is_some()).map_or(layout, |paths| &paths.tested);
            let tested = self.gather(layout, pairs.clone())?;
            let selected = match &mut self.search {
                Some((search, _)) => search.test(&tested)?,
                None => residual.select(&tested)?,
            };
            pairs.keep(&form::positions(selected.values()));
            if shape.probe.role.tracks_matches() {
                pairs.probe.iter().for_each(|&row| self.matched[row as usize] = true);
            }
            if shape.build.role.tracks_matches() {
                pairs.build.iter().for_each(|&row| table.set_matched(row));
            }
        }
        match shape.delivers_pairs() {
            true => self.gather(&shape.output, pairs),
            false => Ok(RecordBatch::new_empty(shape.output.schema.clone())),
        }
    }

    fn take_fitting_pairs(&mut self) -> Pairs {
        let (Pairs { probe, build }, build_widths) = (&self.pairs, &self.table.widths);
        let bytes_of = |at: usize| {
            let build_bytes =
                if build[at] == NONE { build_widths.fixed_bytes } else { build_widths.of(build[at] as usize) };
            self.widths.of(probe[at] as usize) + build_bytes
        };
        let most_bytes = self.widths.most_bytes + build_widths.most_bytes;
        let count = fitting_rows(self.done..probe.len(), most_bytes, bytes_of, self.limits);
        if count == probe.len() {
            return std::mem::take(&mut self.pairs);
        }
        let range = self.done..self.done + count;
        self.done = range.end;
        Pairs { probe: probe[range.clone()].to_vec(), build: build[range].to_vec() }
    }

    /// Whether so many rows of a probe column leave as codes that point into it, instead of as a copy.
    fn is_selected(&self, at: usize, rows: usize) -> bool {
        let column = self.batch.column(at);
        *column.data_type() == DataType::Utf8 && rows * COPIED_BELOW_ONE_IN >= column.len() && form::are_even(column)
    }

    fn gather(&self, layout: &Layout, Pairs { probe, build }: Pairs) -> Result<RecordBatch> {
        let rows = probe.len();
        // When each of a run of probe rows has one match, their columns are passed on as they are.
        let first = probe.first().copied().unwrap_or(0);
        let in_one_piece = probe.last().is_none_or(|&last| last.wrapping_sub(first) as usize + 1 == rows)
            && (self.table.next.is_empty() || probe.is_sorted_by(|a, b| a < b));
        let probe_rows = UInt32Array::from(probe);
        let build_rows = match self.pads && has_none(&build) {
            true => {
                let valid =
                    BooleanBuffer::new(vectors::bits_where(&build, &build, |row, _| row != NONE).into(), 0, rows);
                let rows = vectors::map(&build, |row| if row == NONE { 0 } else { row });
                UInt32Array::new(rows.into(), Some(NullBuffer::new(valid)))
            }
            false => UInt32Array::from(build),
        };
        let array = |source: &Source| -> Result<ArrayRef> {
            Ok(match *source {
                Source::Probe(at) if in_one_piece && rows == self.batch.num_rows() => self.batch.column(at).clone(),
                Source::Probe(at) if in_one_piece => self.batch.column(at).slice(first as usize, rows),
                Source::Probe(at) if self.is_selected(at, rows) => {
                    form::dictionary(probe_rows.clone(), self.batch.column(at).clone())
                }
                Source::Probe(at) => take(self.batch.column(at), &probe_rows)?,
                Source::Build(at) if self.table.rows() == 0 => {
                    new_null_array(self.table.batch.column(at).data_type(), rows)
                }
                Source::Build(at) => self.table.pick(at, &build_rows)?,
                Source::Mark => unreachable!("a join with a mark delivers no pairs"),
            })
        };
        new_batch(&layout.schema, layout.sources.iter().map(array).collect::<Result<_>>()?, rows)
    }
}

/// As `Table::find`. If the key is a dictionary with few entries, each of those is looked up once.
fn find(table: &Table, shape: &Shape, batch: &RecordBatch, selective: &mut bool) -> Pairs {
    let rows = batch.num_rows();
    if let &[key] = &shape.probe.keys[..]
        && let Some((codes, entries)) = form::as_dictionary(batch.column(key))
        && (1..=rows / LEAST_ROWS_PER_ENTRY).contains(&entries.len())
        && (codes.null_count() == 0 || !shape.nulls_match[0])
    {
        let (found, mut firsts) =
            (table.find(&canonical_arrays([entries]), entries.len(), selective), vec![NONE; entries.len()]);
        found.probe.iter().zip(found.build).for_each(|(&entry, first)| firsts[entry as usize] = first);
        let mut pairs = Pairs { probe: (0..rows as u32).collect(), build: vectors::gather(&firsts, codes.values()) };
        for row in nulls_of(codes).map(|nulls| form::positions(&!nulls.inner())).unwrap_or_default() {
            pairs.build[row as usize] = NONE;
        }
        pairs.drop_unmatched_of(rows);
        return pairs;
    }
    table.find(&canonical_columns(batch, &shape.probe.keys), rows, selective)
}

/// The rows of the batch that have a match, if that is all that the join delivers and their keys decide it.
pub fn semi_join(
    table: &Table,
    shape: &Shape,
    batch: &RecordBatch,
    selective: &mut bool,
) -> Result<Option<RecordBatch>> {
    if shape.probe.role != Role::Matched || shape.residual.is_some() {
        return Ok(None);
    }
    let found = find(table, shape, batch, selective);
    let rows = UInt32Array::from(found.probe);
    let array = |source: &Source| match *source {
        Source::Probe(at) if rows.len() == batch.num_rows() => Ok(batch.column(at).clone()),
        Source::Probe(at) => take(batch.column(at), &rows),
        _ => Err(Error::internal("a semi join delivers only its probe side")),
    };
    let Layout { sources, schema } = &shape.output;
    new_batch(schema, sources.iter().map(array).collect::<Result<_>>()?, rows.len()).map(Some)
}

/// How many rows of this side `alone` may be given at once. A NULL is as wide as any other value of its type.
pub fn most_alone(shape: &Shape, side: fn(usize) -> Source, limits: &Limits) -> usize {
    let is_null = |source: Source| matches!(source, Source::Build(at) | Source::Probe(at) if source != side(at));
    let nulls = shape.output.sources.iter().zip(shape.output.schema.fields()).filter(|(source, _)| is_null(**source));
    let row_bytes: usize =
        nulls.map(|(_, field)| field.data_type().primitive_width().unwrap_or(size_of::<i128>())).sum();
    (limits.batch_bytes / row_bytes.max(1)).max(1)
}

/// Those rows of one side that are delivered by themselves. `side` is `Source::Build` or `Source::Probe`.
pub fn alone(shape: &Shape, side: fn(usize) -> Source, batch: &RecordBatch, matched: &[bool]) -> Result<RecordBatch> {
    let role = if side(0) == Source::Build(0) { shape.build.role } else { shape.probe.role };
    let matched = BooleanBuffer::collect_bool(matched.len(), |row| matched[row]);
    let delivered = match role {
        Role::Marked => BooleanBuffer::new_set(matched.len()),
        Role::Matched => matched.clone(),
        _ => !&matched,
    };
    let delivered = FilterBuilder::new(&BooleanArray::new(delivered, None)).optimize().build();
    let Layout { sources, schema } = &shape.output;
    let mut arrays: Vec<ArrayRef> = Vec::new();
    for (&source, field) in sources.iter().zip(schema.fields()) {
        arrays.push(match source {
            Source::Mark => std::sync::Arc::new(BooleanArray::new(matched.clone(), None)),
            Source::Build(at) | Source::Probe(at) if source == side(at) => delivered.filter(batch.column(at))?,
            _ => new_null_array(field.data_type(), delivered.count()),
        });
    }
    new_batch(schema, arrays, delivered.count())
}
