use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{AsArray, Int64Array, RecordBatch},
    compute::{filter_record_batch, is_not_null},
};
use catalog::{IntentId, Segment, SegmentId, Snapshot};
use memory::{Account, Caller, Reservation, Tasks};
use model::{Distribution, Error, Result, SegmentKind, SqlState, Table, Type, schema_of};
use statistics::Collector;
use storage::{EncodedGroup, slices};

use crate::{
    Origin, Shards, Written,
    pacing::Pacer,
    piece::{NO_HASHES, Part, Piece, divide, range_with, row_hashes, starts, widen},
};

/// A write takes this much even when it is refused, since row groups of a few rows would slow every later scan.
const LEAST_MEMORY_BYTES: usize = 4 << 20;

/// But a large cluster runs dozens of loads at once, which share this part of the pool for that. Their segments are merged afterwards.
const LOADS_POOL_PERCENT: usize = 75;

/// What one batch may add to the segments that are being filled, before their memory is looked at.
const ARRAYS_BETWEEN_CHECKS: usize = 4096;

/// Files that one write keeps open. It is far above the shards that a node should own.
const OPEN_FILES: usize = 64;

/// Finished segments on their way to their replicas. With more, the write waits.
const SEGMENTS_IN_FLIGHT: usize = 8;

/// One node's part of one write: the segments that it is filling, and those on their way to their replicas.
pub(crate) struct Load<'a> {
    shards: &'a Shards,
    snapshot: &'a Arc<Snapshot>,
    pub table: Arc<Table>,
    pub origin: Origin,
    pub intent: IntentId,
    /// Where the ranges of hashes start that no segment may straddle: the shards, and the pieces of those being split.
    starts: Vec<u64>,
    pieces: BTreeMap<Slot, Piece>,
    copying: Tasks<Result<Segment>>,
    pacer: Pacer,
    segments: Vec<Segment>,
    dropped_rows: u64,
    statistics: Collector,
    /// If not, whoever deals the rows out has sampled them.
    draws_sample: bool,
    reservation: Reservation,
    /// It takes this much even when it is refused.
    least_bytes: usize,
}

/// A load fills one segment of each kind for each range of hashes.
type Slot = (usize, SegmentKind);

impl<'a> Load<'a> {
    pub fn new(
        shards: &'a Shards,
        snapshot: &'a Arc<Snapshot>,
        table: &Table,
        intent: IntentId,
        account: &Account,
    ) -> Self {
        Self {
            shards,
            snapshot,
            table: Arc::new(table.clone()),
            origin: Origin::Query,
            intent,
            starts: starts(snapshot),
            pieces: BTreeMap::new(),
            copying: Tasks::default(),
            pacer: Pacer::default(),
            segments: Vec::new(),
            dropped_rows: 0,
            statistics: Collector::new(table.columns.iter().map(|column| column.ty), rand::random()),
            draws_sample: true,
            reservation: account.reservation(),
            least_bytes: LEAST_MEMORY_BYTES,
        }
    }

    /// For a merge, which would leave as many segments as it found if it ended them whenever memory is short. It fills
    /// only one range of hashes, so the writer's own limits bound its memory.
    pub fn with_full_segments(self) -> Self {
        Self { least_bytes: usize::MAX, ..self }
    }

    pub fn with_origin(self, origin: Origin) -> Self {
        Self { origin, draws_sample: origin == Origin::Query, ..self }
    }

    pub fn without_sample(self) -> Self {
        Self { draws_sample: false, ..self }
    }

    /// Takes new rows, or changes.
    pub async fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let (rows, vector) = split_changes(&self.table, batch)?;
        self.dropped_rows += dropped_rows(&self.table, batch);
        if let Some(vector) = vector {
            self.put(SegmentKind::Deletions, &vector).await?;
        }
        self.add(&rows).await
    }

    async fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        self.admit(batch)?;
        self.put(SegmentKind::Loaded, batch).await
    }

    /// Takes new rows of one range of hashes, from a batch of the usual size.
    pub async fn add_part(&mut self, part: Part) -> Result<()> {
        self.admit(&part.rows)?;
        self.put_part(SegmentKind::Loaded, part).await?;
        self.fit_in_memory().await
    }

    /// Takes new rows of one range of hashes, which the caller has checked, counted and encoded.
    pub async fn add_group(&mut self, range: usize, hashes: (u64, u64), group: EncodedGroup) -> Result<()> {
        self.fill((range, SegmentKind::Loaded), |piece| piece.append(group, hashes)).await?;
        self.fit_in_memory().await
    }

    /// Makes one `Compacted` segment of all rows of these, by copying their pages. Says no, and does nothing, if that would
    /// not give what `put` makes of those rows. None of them may be deleted.
    pub async fn join(&mut self, segments: &[&Segment]) -> Result<bool> {
        let (low, high) = segments.iter().map(|segment| segment.hashes).fold(NO_HASHES, widen);
        let is_plain = matches!(self.table.distribution, Distribution::Hashed(_))
            && self.table.properties.cluster_by.is_empty()
            && segments.iter().all(|segment| segment.part_of.is_none());
        if segments.is_empty() || !is_plain || range_with(low, &self.starts) != range_with(high, &self.starts) {
            return Ok(false);
        }
        let (shards, table, kind) = (self.shards, &self.table, SegmentKind::Compacted);
        let (files, repair) = shards.files(shards.placed(self.snapshot, segments.iter().copied()), table.columns.len());
        let mut piece = Piece::new(&shards.disk_for_new_files(), table, kind);
        if !shards.0.scanner.join(files, table, &mut piece.writer, self.reservation.account(), repair).await? {
            return Ok(false);
        }
        segments.iter().for_each(|segment| piece.note_rows_of(segment));
        self.send(piece).await.map(|()| true)
    }

    fn admit(&mut self, batch: &RecordBatch) -> Result<()> {
        check_rows(&self.table, batch)?;
        if self.draws_sample { self.statistics.add(batch) } else { self.statistics.add_to_sketches(batch) }
    }

    /// `batch` has the columns that a segment of this kind stores.
    pub async fn put(&mut self, kind: SegmentKind, batch: &RecordBatch) -> Result<()> {
        for slice in slices(batch) {
            self.put_slice(kind, &slice).await?;
        }
        Ok(())
    }

    async fn put_slice(&mut self, kind: SegmentKind, batch: &RecordBatch) -> Result<()> {
        let mut unchecked_arrays = 0;
        for part in divide(&self.table, kind, batch, &self.starts) {
            let part = part.copy(batch)?;
            self.put_part(kind, part).await?;
            // A part of a very wide table takes much memory however few its rows.
            unchecked_arrays += batch.num_columns();
            if unchecked_arrays >= ARRAYS_BETWEEN_CHECKS {
                unchecked_arrays = 0;
                self.fit_in_memory().await?;
            }
        }
        self.fit_in_memory().await
    }

    async fn put_part(&mut self, kind: SegmentKind, part: Part) -> Result<()> {
        self.fill((part.range, kind), |piece| piece.push(part)).await
    }

    async fn fill(&mut self, slot: Slot, add: impl FnOnce(&mut Piece) -> Result<()>) -> Result<()> {
        let (_, kind) = slot;
        let piece =
            self.pieces.entry(slot).or_insert_with(|| Piece::new(&self.shards.disk_for_new_files(), &self.table, kind));
        let had_file = piece.writer.has_file();
        add(piece)?;
        if piece.writer.is_full() || piece.writer.has_file() != had_file && self.has_too_many_files() {
            self.end_segment(slot).await?;
        }
        Ok(())
    }

    /// Writes out the largest buffers until the account allows the rest.
    async fn fit_in_memory(&mut self) -> Result<()> {
        let mut bytes: usize = self.pieces.values().map(|piece| piece.writer.memory_bytes()).sum();
        // Its sketches are empty until it has seen rows, and in a merge it never does.
        let fixed_bytes = if self.statistics.rows() > 0 { self.statistics.memory_bytes() } else { 0 };
        let (least_bytes, mut largest_last) = (self.least_bytes(), None);
        while bytes > least_bytes && !self.reservation.try_resize(fixed_bytes + bytes) {
            let by_size = || {
                let mut sizes: Vec<_> =
                    self.pieces.iter().map(|(&slot, piece)| (piece.writer.memory_bytes(), slot)).collect();
                sizes.sort_unstable();
                sizes
            };
            let Some((held_bytes, slot)) = largest_last.get_or_insert_with(by_size).pop() else { break };
            let writer = &mut self.pieces.get_mut(&slot).expect("it was just listed").writer;
            let is_mostly_rows = writer.buffered_bytes() > held_bytes / 2;
            writer.flush()?;
            bytes -= held_bytes;
            let left_bytes = writer.memory_bytes();
            if is_mostly_rows && !self.has_too_many_files() {
                bytes += left_bytes;
            } else {
                self.end_segment(slot).await?;
            }
        }
        self.reservation.resize(fixed_bytes + bytes);
        Ok(())
    }

    fn least_bytes(&self) -> usize {
        if self.origin == Origin::Query {
            return self.least_bytes;
        }
        let shared_bytes = self.reservation.account().governor().pool_bytes() / 100 * LOADS_POOL_PERCENT;
        self.least_bytes.min(shared_bytes / self.shards.0.running.loads().max(1))
    }

    fn has_too_many_files(&self) -> bool {
        self.pieces.values().filter(|piece| piece.writer.has_file()).count() > OPEN_FILES
    }

    async fn end_segment(&mut self, slot: Slot) -> Result<()> {
        let Some(piece) = self.pieces.remove(&slot) else { return Ok(()) };
        self.send(piece).await
    }

    async fn send(&mut self, piece: Piece) -> Result<()> {
        self.wait_for_replicas(SEGMENTS_IN_FLIGHT - 1).await?;
        let unconfirmed = self.pacer.admit(&self.shards.0.backlog).await;
        // A counter would start again after a restart, which an intent can outlive.
        let id = SegmentId { intent: self.intent, writer: self.shards.0.me, number: rand::random() };
        let (segment, file) = piece.finish(id, |hash| self.snapshot.shard_at(hash).id)?;
        let replicate = self.shards.clone().replicate(self.snapshot.clone(), segment, file, unconfirmed);
        self.copying.spawn(Caller, replicate);
        Ok(())
    }

    async fn wait_for_replicas(&mut self, left_in_flight: usize) -> Result<()> {
        while self.copying.len() > left_in_flight
            && let Some(copied) = self.copying.join_next().await
        {
            self.segments.push(copied.map_err(Error::internal)??);
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Written> {
        while let Some((&slot, _)) = self.pieces.first_key_value() {
            self.end_segment(slot).await?;
        }
        self.wait_for_replicas(0).await?;
        let rows = self.statistics.rows();
        let statistics = (rows > 0).then_some(self.statistics);
        Ok(Written { rows, dropped_rows: self.dropped_rows, segments: self.segments, statistics, ..Written::default() })
    }
}

/// The new rows of a batch as `Sink::Write` takes it. If it has changes, also its deletions, as a vector stores them.
pub(crate) fn split_changes(table: &Table, batch: &RecordBatch) -> Result<(RecordBatch, Option<RecordBatch>)> {
    let width = table.columns.len();
    if batch.num_columns() == width {
        return Ok((batch.clone(), None));
    }
    let hashes = Int64Array::from_iter_values(row_hashes(table, batch).into_iter().map(|hash| hash as i64));
    let vector = vec![batch.column(width).clone(), batch.column(width + 1).clone(), Arc::new(hashes)];
    let vector = RecordBatch::try_new(schema_of([Type::BigInt; 3]), vector)?;
    let rows = filter_record_batch(&batch.project(&Vec::from_iter(0..width))?, batch.column(width + 2).as_boolean())?;
    Ok((rows, Some(filter_record_batch(&vector, &is_not_null(batch.column(width))?)?)))
}

/// For `Written::dropped_rows`.
pub(crate) fn dropped_rows(table: &Table, batch: &RecordBatch) -> u64 {
    batch.columns().get(table.columns.len() + 2).map_or(0, |is_added| is_added.as_boolean().false_count() as u64)
}

pub(crate) fn check_rows(table: &Table, batch: &RecordBatch) -> Result<()> {
    check_not_null(table, batch)?;
    // A dictionary has several rows for each entry, so it counts for more than its longest one.
    if memory::batch_bytes(batch) <= expression::value_limit_bytes() {
        return Ok(());
    }
    expression::check_row_lengths(model::form::flatten_batch(batch.clone()).columns())
}

fn check_not_null(table: &Table, batch: &RecordBatch) -> Result<()> {
    let mut columns = table.columns.iter().zip(batch.columns());
    let Some((column, _)) = columns.find(|(column, values)| column.not_null && values.logical_null_count() > 0) else {
        return Ok(());
    };
    let (column, table) = (&column.name, &table.name);
    let message = format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint");
    Err(Error::new(SqlState::NOT_NULL_VIOLATION, message))
}
