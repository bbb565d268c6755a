//! Makes batches of single rows from many row groups and segments.
//!
//! A scan pays microseconds for each column of each row group, however few rows it wants there. So the rows that `find`
//! gives are collected first. Then each condition runs once on all of them, and each column is read only for the rows that
//! are left, from pages that stay decoded for as long as they are in demand.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, BooleanBufferBuilder, Int64Array, RecordBatch, RecordBatchOptions, UInt32Array},
    buffer::BooleanBuffer,
    compute::{concat, interleave},
    datatypes::SchemaRef,
};
use expression::take;
use itertools::Itertools;
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, SqlState, Type, form::flatten};

use super::{Source, Work};
use crate::{
    IdFilter,
    chunk_reader::{ChunkReader, PageSource, Selection},
    group_reader::{chunk, mask_of},
    index::{Chunk, Index, Page},
    prune::Holds,
    request::{Check, Condition},
};

/// A page is kept decoded from its second use on. Decoding all of it costs about twice as much as a few of its rows.
const PAGE_COST_READS: u64 = 2;

/// With so many rows of each group on average, it pays to find out once which of its rows a filter of ids drops.
const MANY_ROWS: usize = 16;

/// Rows that wait to become a batch, in the order of the scan.
#[derive(Default)]
pub(super) struct Picked<'a> {
    groups: Vec<(&'a Source, Arc<Index>, usize)>,
    rows: Vec<Row>,
    /// How often the size of a batch has been halved, because its values were wide.
    halvings: u32,
}

#[derive(Clone, Copy)]
struct Row {
    /// Its position in `Picked::groups`.
    group: u32,
    within: u32,
}

enum Setback {
    TooWide,
    /// With the position of the segment that could not be read, if that was the cause.
    Failed(Error, Option<usize>),
}

impl<E: Into<Error>> From<E> for Setback {
    fn from(error: E) -> Self {
        Self::Failed(error.into(), None)
    }
}

impl<'a> Picked<'a> {
    /// What making a batch takes at most: pages, their picked values, and those put together.
    pub const MEMORY_BYTES: usize = 3 * BATCH_BYTES;

    /// `rows` are in order.
    pub fn add(&mut self, source: &'a Source, index: &Arc<Index>, rows: impl Iterator<Item = u32>) {
        let mut current = 0..0;
        for row in rows {
            if !current.contains(&row) {
                let at = index.group_of(row);
                let first = index.groups[at].first_row as u32;
                current = first..first + index.groups[at].rows as u32;
                self.groups.push((source, index.clone(), at));
            }
            self.rows.push(Row { group: self.groups.len() as u32 - 1, within: row - current.start });
        }
    }

    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    /// Takes some of the first rows, and gives those of them that pass the filter.
    pub async fn take(&mut self, work: &Work) -> Result<Option<RecordBatch>> {
        let mut repaired = Vec::new();
        loop {
            let count = self.rows.len().min(BATCH_ROWS >> self.halvings);
            let (rows, columns) = (self.rows[..count].to_vec(), vec![None; work.request.columns.len()]);
            let read = Reader { work, groups: &self.groups, rows, columns, open: None }.read();
            match read {
                Ok(batch) => {
                    self.rows.drain(..count);
                    if self.rows.is_empty() {
                        self.groups.clear();
                    }
                    return Ok(batch);
                }
                Err(Setback::TooWide) => self.halvings = (BATCH_ROWS / count).ilog2() + 1,
                Err(Setback::Failed(error, Some(position)))
                    if error.state == SqlState::DATA_CORRUPTED && !repaired.contains(&position) =>
                {
                    repaired.push(position);
                    (work.repair)(position).await?;
                }
                Err(Setback::Failed(error, _)) => return Err(error),
            }
        }
    }
}

/// Makes one batch.
struct Reader<'a> {
    work: &'a Work,
    groups: &'a [(&'a Source, Arc<Index>, usize)],
    /// Those that have passed the conditions so far.
    rows: Vec<Row>,
    /// Their values in each of the request's columns that has been read.
    columns: Vec<Option<ArrayRef>>,
    /// The file that was read last, with its position.
    open: Option<(usize, PageSource)>,
}

impl Reader<'_> {
    fn read(mut self) -> Result<Option<RecordBatch>, Setback> {
        let request = &*self.work.request;
        for condition in &request.conditions {
            let kept = match &condition.check {
                Check::Ids(filter) if self.rows.len() >= MANY_ROWS * self.groups.len() => {
                    self.pass_by_groups(filter, condition)?
                }
                _ => self.pass(condition)?,
            };
            let kept_rows = kept.count_set_bits();
            if kept_rows == 0 {
                return Ok(None);
            }
            if kept_rows < self.rows.len() {
                let kept = model::form::positions(&kept);
                self.rows = kept.iter().map(|&at| self.rows[at as usize]).collect();
                let kept = UInt32Array::from(kept);
                for values in self.columns.iter_mut().flatten() {
                    *values = take(values, &kept)?;
                }
            }
        }
        self.batch(&request.delivered, &request.schema).map(Some)
    }

    fn pass(&mut self, condition: &Condition) -> Result<BooleanBuffer, Setback> {
        let batch = self.batch(&condition.inputs, &condition.schema)?;
        Ok(match &condition.check {
            Check::Expr(compiled) => compiled.select(&batch)?.values().clone(),
            Check::Ids(filter) => filter.passes(&batch),
            Check::RuntimeFilter(runtime_filter, _) => runtime_filter(batch.columns()),
        })
    }

    /// As `pass`, but it reads stored ids only of the groups whose dropped rows are not known.
    fn pass_by_groups(&self, filter: &IdFilter, condition: &Condition) -> Result<BooleanBuffer, Setback> {
        let (work, groups, mut passed) = (self.work, self.groups, BooleanBufferBuilder::new(self.rows.len()));
        let pass =
            |rows| Reader { work, groups, rows, columns: vec![None; self.columns.len()], open: None }.pass(condition);
        for rows in self.rows.chunk_by(|one, next| one.group == next.group) {
            let (source, index, at) = &groups[rows[0].group as usize];
            let (file, group) = (&*source.file, &index.groups[*at]);
            if matches!(filter.holds(file, group), Holds::Always) {
                passed.append_n(rows.len(), true);
            } else if let Some(question) = filter.question(file, group, 0..group.rows) {
                let dropped = match work.scanner.dropped_rows.get(question.clone()) {
                    Some(dropped) => dropped,
                    None => {
                        let all = (0..group.rows as u32).map(|within| Row { within, ..rows[0] });
                        question.note(&pass(all.collect())?, &work.scanner.dropped_rows)
                    }
                };
                rows.iter().for_each(|row| passed.append(dropped.binary_search(&row.within).is_err()));
            } else {
                passed.append_buffer(&pass(rows.to_vec())?);
            }
        }
        Ok(passed.finish())
    }

    fn batch(&mut self, columns: &[usize], schema: &SchemaRef) -> Result<RecordBatch, Setback> {
        let arrays = columns.iter().map(|&column| self.column(column)).try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows.len()));
        Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
    }

    fn column(&mut self, column: usize) -> Result<ArrayRef, Setback> {
        if let Some(values) = &self.columns[column] {
            return Ok(values.clone());
        }
        let Self { work, groups, rows, columns, open } = self;
        let (position, ty) = work.request.columns[column];
        let used_bytes = columns.iter().flatten().map(|values| values.get_buffer_memory_size()).sum();
        let left_bytes = if rows.len() == 1 { usize::MAX } else { BATCH_BYTES.saturating_sub(used_bytes) };
        let (arrays, places) = (Vec::with_capacity(groups.len().min(rows.len())), Vec::with_capacity(rows.len()));
        let mut values = Values { arrays, places, left_bytes, ..Values::default() };
        for rows in rows.chunk_by(|one, next| one.group == next.group) {
            let (source, index, group) = &groups[rows[0].group as usize];
            let (file, group) = (&source.file, &index.groups[*group]);
            let Some(chunk) = chunk(file, group, position) else {
                let number = |row: &Row| (file.ids.first.number + group.first_row + u64::from(row.within)) as i64;
                match position.checked_sub(file.table_columns) {
                    None => values.add(work.request.missing.column((position, ty), rows.len())?, 0..rows.len())?,
                    Some(0) => values.add_ids(rows.iter().map(|_| file.ids.first.write as i64)),
                    Some(_) => values.add_ids(rows.iter().map(number)),
                }
                continue;
            };
            let (mut unread, mut end) = (rows, 0);
            for page in &chunk.pages {
                let (range, within);
                (range, end) = (end..end + page.rows as usize, end + page.rows as usize);
                (within, unread) = unread.split_at(unread.partition_point(|row| (row.within as usize) < end));
                if !within.is_empty() {
                    PageOf { work, source, chunk, page, ty, range }.pick(within, open, &mut values)?;
                }
            }
        }
        Ok(columns[column].insert(values.finish()?).clone())
    }
}

struct PageOf<'a> {
    work: &'a Work,
    source: &'a Source,
    chunk: &'a Chunk,
    page: &'a Page,
    ty: Type,
    /// Its rows, within the row group.
    range: Range<usize>,
}

impl PageOf<'_> {
    fn pick(self, rows: &[Row], open: &mut Option<(usize, PageSource)>, values: &mut Values) -> Result<(), Setback> {
        let Self { work, source, chunk, page, ty, range } = self;
        let (cache, name) = (&work.scanner.pages, (source.file.fingerprint, page.body.offset, ty));
        let (start, bytes) = (range.start, page.memory_bytes as usize);
        let places = || rows.iter().map(move |row| row.within as usize - start);
        if let Some(all) = cache.get(name) {
            return values.add_page(all, bytes, places());
        }
        memory::check()?;
        let keeps = cache.is_due(name, 1, PAGE_COST_READS, bytes);
        let mask = (!keeps).then(|| mask_of(range.len(), places().map(|place| place as u32)));
        let read = || {
            let file = open.take().filter(|(position, _)| *position == source.position);
            let file = file.map_or_else(|| work.open(source).map(|(file, _)| (source.position, file)), Ok)?;
            ChunkReader::new(ty, chunk, false, None).read(&Selection::new(range, mask), &mut open.insert(file).1)
        };
        let read = flatten(&read().map_err(|error| Setback::Failed(error, Some(source.position)))?);
        if !keeps {
            return values.add(read, 0..rows.len());
        }
        cache.put(name, read.clone(), read.get_array_memory_size());
        values.add_page(read, bytes, places())
    }
}

/// Some values of many arrays. They are copied out before the arrays that they keep alive come to much.
#[derive(Default)]
struct Values {
    arrays: Vec<ArrayRef>,
    arrays_bytes: usize,
    places: Vec<(usize, usize)>,
    /// Halves of ids that no file stores. They become one array, which `places` calls `IDS` until then.
    ids: Vec<i64>,
    copied: Vec<ArrayRef>,
    left_bytes: usize,
}

impl Values {
    const IDS: usize = usize::MAX;

    fn add_ids(&mut self, ids: impl ExactSizeIterator<Item = i64>) {
        self.places.extend((self.ids.len()..).take(ids.len()).map(|place| (Self::IDS, place)));
        self.ids.extend(ids);
    }

    fn add(&mut self, array: ArrayRef, places: impl Iterator<Item = usize>) -> Result<(), Setback> {
        let bytes = array.get_buffer_memory_size();
        self.add_page(array, bytes, places)
    }

    fn add_page(&mut self, array: ArrayRef, bytes: usize, places: impl Iterator<Item = usize>) -> Result<(), Setback> {
        if self.arrays_bytes >= BATCH_BYTES {
            self.copy()?;
        }
        self.places.extend(places.map(|place| (self.arrays.len(), place)));
        self.arrays.push(array);
        self.arrays_bytes += bytes;
        Ok(())
    }

    fn copy(&mut self) -> Result<(), Setback> {
        if !self.ids.is_empty() {
            self.places.iter_mut().filter(|place| place.0 == Self::IDS).for_each(|place| place.0 = self.arrays.len());
            self.arrays.push(Arc::new(Int64Array::from(std::mem::take(&mut self.ids))));
        }
        let copied = match &self.arrays[..] {
            // The places in one array rise, so these are all of its values.
            [only] if only.len() == self.places.len() => only.clone(),
            arrays => interleave(&arrays.iter().map(AsRef::as_ref).collect_vec(), &self.places)?,
        };
        self.left_bytes = self.left_bytes.checked_sub(copied.get_buffer_memory_size()).ok_or(Setback::TooWide)?;
        self.copied.push(copied);
        self.arrays.clear();
        self.places.clear();
        self.arrays_bytes = 0;
        Ok(())
    }

    fn finish(mut self) -> Result<ArrayRef, Setback> {
        self.copy()?;
        if let [only] = &self.copied[..] {
            return Ok(only.clone());
        }
        Ok(concat(&self.copied.iter().map(AsRef::as_ref).collect_vec())?)
    }
}
