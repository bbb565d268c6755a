use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    buffer::BooleanBuffer,
    datatypes::SchemaRef,
};
use model::{BATCH_BYTES, Error, Result, Type, form};

use crate::{
    ScanRequest, SegmentFile,
    chunk_reader::{ChunkReader, PageSource, Selection},
    column_cache::Place,
    id_filter::DroppedRows,
    index::{Chunk, Group},
    prune::Holds,
    request::{Check, Condition},
};

/// With fewer than one row in this many left, a condition runs on those alone. Picking them out costs more than a
/// comparison on every row does.
const SPARSE_ONE_IN: usize = 8;

/// The same for a comparison that needs only the offsets of the values, which are narrower and need no batch.
const SPARSE_FOR_OFFSETS_ONE_IN: usize = 64;

/// A condition on text runs on all rows if at most one in this many has been dropped. Copying the others would cost more.
const DENSE_LACKS_ONE_IN: usize = 8;

/// Reads one row group: the filter's conditions one by one, and then the delivered columns of the rows that are left.
pub(crate) struct GroupReader<'a> {
    request: &'a ScanRequest,
    group: &'a Group,
    file: &'a SegmentFile,
    dropped_rows: &'a DroppedRows,
    /// One for each of the request's columns, but for ids that are not stored and columns that were added since.
    chunks: Vec<Option<ChunkReader<'a>>>,
    /// The conditions that the group's bounds leave open, with their answer for each entry of a dictionary once known.
    open: Vec<(&'a Condition, Option<BooleanBuffer>)>,
}

impl<'a> GroupReader<'a> {
    /// None if the group's bounds rule out all of its rows.
    pub fn new(
        request: &'a ScanRequest,
        group: &'a Group,
        file: &'a SegmentFile,
        place: Option<Place<'a>>,
        dropped_rows: &'a DroppedRows,
    ) -> Result<Option<Self>> {
        // Whoever rewrote such a segment would lose a column.
        if file.own_columns(group.chunks.len()) > file.table_columns {
            return Err(Error::internal("a segment has more columns than its table"));
        }
        let mut open = Vec::new();
        for condition in &request.conditions {
            let bounds = |position| {
                chunk(file, group, position).map_or_else(|| request.missing.bounds(position), |it| &it.bounds)
            };
            let holds = match &condition.check {
                Check::Ids(filter) => filter.holds(file, group),
                _ => condition.test.holds(&bounds),
            };
            match holds {
                Holds::Never => return Ok(None),
                Holds::Perhaps if !condition.selectivity.skips_group() => open.push((condition, None)),
                _ => {}
            }
        }
        // Of the cheap conditions, those that drop the most go first.
        let cheap = open.iter().take_while(|(condition, _)| !condition.guarded && !condition.reads_strings).count();
        open[..cheap].sort_by_cached_key(|(condition, _)| condition.selectivity.kept_permille());
        let reader = |(column, &(position, ty)): (usize, &(usize, Type))| {
            let is_tested = open.iter().any(|(condition, _)| condition.inputs.contains(&column));
            let at = stored_at(file, group, position)?;
            Some(ChunkReader::new(ty, &group.chunks[at], is_tested, place.map(|place| place.of_chunk(at))))
        };
        Ok(Some(Self {
            request,
            group,
            file,
            dropped_rows,
            chunks: request.columns.iter().enumerate().map(reader).collect(),
            open,
        }))
    }

    /// The rows to read at once, so that even the widest of them make a batch of at most `BATCH_BYTES`.
    pub fn step_rows(&self) -> usize {
        let widest =
            |chunk: &Chunk| chunk.pages.iter().map(|page| page.memory_bytes.div_ceil(page.rows) as usize).max();
        let unstored = self.chunks.iter().filter(|chunk| chunk.is_none()).count();
        let row_bytes = self.stored().filter_map(widest).sum::<usize>()
            + unstored * size_of::<i64>()
            + if unstored > 0 { self.request.missing.row_bytes() } else { 0 };
        let most_rows = (BATCH_BYTES / row_bytes.max(1)).max(1);
        let steps = self.group.rows.div_ceil(most_rows);
        self.group.rows.div_ceil(steps)
    }

    /// What it holds while it works: a page and a dictionary of each column, and a batch made from them.
    pub fn memory_bytes(&self) -> usize {
        let held = |chunk: &Chunk| {
            let page = chunk.pages.iter().map(|page| page.memory_bytes).max().unwrap_or(0);
            page as usize + chunk.dictionary.map_or(0, |dictionary| dictionary.memory_bytes as usize)
        };
        2 * self.stored().map(held).sum::<usize>()
    }

    /// The rows in `range` that pass the filter, if any do. `wanted` has a bit for each row of the segment.
    pub fn read(
        &mut self,
        range: Range<usize>,
        wanted: Option<&BooleanBuffer>,
        source: &mut PageSource,
    ) -> Result<Option<RecordBatch>> {
        let mask = wanted.map(|wanted| wanted.slice(self.group.first_row as usize + range.start, range.len()));
        let mut selection = Selection::new(range.clone(), mask.filter(|mask| mask.count_set_bits() < mask.len()));
        if selection.rows == 0 {
            return Ok(None);
        }
        for at in 0..self.open.len() {
            if matches!(&self.open[at].0.check, Check::RuntimeFilter(_, backoff) if backoff.lasts(selection.rows)) {
                continue;
            }
            let seen_rows = selection.rows;
            selection = Selection::new(range.clone(), Some(self.narrow(at, &selection, source)?));
            self.open[at].0.selectivity.note(seen_rows, selection.rows);
            if selection.rows == 0 {
                return Ok(None);
            }
        }
        let batch = self.batch(&self.request.delivered, &self.request.schema, &selection, source)?;
        Ok(Some(if self.request.takes_any_form { batch } else { form::flatten_batch(batch) }))
    }

    /// The mask of the selected rows that also pass the open condition at `at`.
    fn narrow(&mut self, at: usize, selection: &Selection, source: &mut PageSource) -> Result<BooleanBuffer> {
        let condition = self.open[at].0;
        let all = Selection::new(selection.range.clone(), None);
        let on_all_rows = |passed: BooleanBuffer| selection.mask.as_ref().map(|mask| mask & &passed).unwrap_or(passed);

        if let (Check::Ids(filter), model::SegmentKind::Loaded) = (&condition.check, self.file.kind) {
            let position = self.group.first_row + selection.range.start as u64;
            return Ok(on_all_rows(filter.passes_run(self.file, position, all.rows)));
        }
        let question = match &condition.check {
            Check::Ids(filter) => filter.question(self.file, self.group, all.range.clone()),
            _ => None,
        };
        if let Some(dropped) = question.clone().and_then(|question| self.dropped_rows.get(question)) {
            return Ok(on_all_rows(!&mask_of(all.rows, dropped.iter().copied())));
        }
        if let (Check::Expr(compiled), &[input], false) = (&condition.check, &condition.inputs[..], condition.guarded)
            && let Some(chunk) = &mut self.chunks[input]
            && let Some(dictionary) = chunk.dictionary_of_all_rows(source)?
        {
            let answers = match &mut self.open[at].1 {
                Some(answers) => answers,
                none => {
                    let entries = RecordBatch::try_new(condition.schema.clone(), vec![dictionary])?;
                    none.insert(compiled.select(&entries)?.values().clone())
                }
            };
            return Ok(on_all_rows(model::take_bits(answers, chunk.keys(&all, source)?.values())));
        }

        let copies_few = condition.reads_strings && (all.rows - selection.rows) * DENSE_LACKS_ONE_IN > all.rows;
        let only_selected = condition.guarded || copies_few || selection.rows * SPARSE_ONE_IN < all.rows;
        if let (Some(wanted), &[input], false) = (&condition.stored_range, &condition.inputs[..], condition.guarded)
            && selection.rows * SPARSE_FOR_OFFSETS_ONE_IN >= all.rows
            && let Some(chunk) = &mut self.chunks[input]
            && let Some(passed) = chunk.are_within(all.range.clone(), wanted, source)?
        {
            return Ok(on_all_rows(passed));
        }
        let rows = if only_selected { selection } else { &all };
        let batch = self.batch(&condition.inputs, &condition.schema, rows, source)?;
        let passed = match &condition.check {
            Check::Expr(compiled) => compiled.select(&batch)?.values().clone(),
            Check::Ids(filter) => filter.passes(&batch),
            Check::RuntimeFilter(runtime_filter, backoff) => {
                let passed = runtime_filter(batch.columns());
                backoff.judge(rows.rows, passed.count_set_bits());
                passed
            }
        };
        if let Some(question) = question.filter(|_| rows.picked().is_none()) {
            question.note(&passed, self.dropped_rows);
        }
        Ok(match rows.picked() {
            None => on_all_rows(passed),
            Some(picked) => mask_of(all.rows, vectors::gather(picked, &form::positions(&passed)).into_iter()),
        })
    }

    fn batch(
        &mut self,
        columns: &[usize],
        schema: &SchemaRef,
        selection: &Selection,
        source: &mut PageSource,
    ) -> Result<RecordBatch> {
        let first = (self.file.ids.first.number + self.group.first_row) as i64 + selection.range.start as i64;
        let read = |&column: &usize| match (&mut self.chunks[column], &selection.mask) {
            (Some(chunk), _) => chunk.read(selection, source),
            (None, _) if self.request.columns[column].0 < self.file.table_columns => {
                self.request.missing.column(self.request.columns[column], selection.rows)
            }
            (None, _) if self.request.columns[column].0 == self.file.table_columns => {
                Ok(Arc::new(Int64Array::from_value(self.file.ids.first.write as i64, selection.rows)) as ArrayRef)
            }
            (None, None) => {
                Ok(Arc::new(Int64Array::from_iter_values(first..first + selection.rows as i64)) as ArrayRef)
            }
            (None, Some(mask)) => {
                Ok(Arc::new(Int64Array::from_iter_values(mask.set_indices().map(|row| first + row as i64))) as ArrayRef)
            }
        };
        let arrays = columns.iter().map(read).map(|array| memory::check().and(array)).collect::<Result<_>>()?;
        form::batch(schema, arrays, selection.rows)
    }

    fn stored(&self) -> impl Iterator<Item = &Chunk> {
        self.request.columns.iter().filter_map(|&(position, _)| chunk(self.file, self.group, position))
    }
}

pub(crate) fn mask_of(rows: usize, set: impl Iterator<Item = u32>) -> BooleanBuffer {
    let mut words = vec![0_u64; rows.div_ceil(64)];
    set.for_each(|row| words[row as usize / 64] |= 1 << (row % 64));
    BooleanBuffer::new(words.into(), 0, rows)
}

/// Where the group stores the column at this position in the table, or the part of the id that comes after them.
pub(crate) fn chunk<'a>(file: &SegmentFile, group: &'a Group, position: usize) -> Option<&'a Chunk> {
    stored_at(file, group, position).map(|at| &group.chunks[at])
}

fn stored_at(file: &SegmentFile, group: &Group, position: usize) -> Option<usize> {
    let own = file.own_columns(group.chunks.len());
    match position.checked_sub(file.table_columns) {
        None => Some(position).filter(|&at| at < own),
        Some(part) => Some(own + part).filter(|&at| at < group.chunks.len()),
    }
}
