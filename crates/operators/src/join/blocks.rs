//! The join of two partitions that hashing cannot make smaller: the probe side is read once for each block of build rows.
//!
//! If there are many blocks and the condition compares the sides, both are sorted first. Then a block reads only those
//! batches of the probe side that it may match.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use async_stream::try_stream;
use futures::StreamExt;
use memory::{Reservation, Spool, Spooled};
use model::{Batches, Error, Result, Type, schema_of};

use super::{
    Task,
    build::Resident,
    codes::KeyRanges,
    probe::{Probe, alone, most_alone},
    search::{Paths, ZoneMap},
    shape::Source,
};
use crate::{batch::new_batch, limits::Limits, partitions::Partition, workers::yield_if_due};

/// Sorting a side costs about as much as searching for its rows in this many blocks (journal 1320).
const MOST_UNSORTED_BLOCKS: usize = 4;

/// Each block is a pass over the probe side. If that has so many rows, a block takes these few even when it is refused them.
/// Only a `query_memory` of a few kilobytes is that small.
const MANY_PROBE_ROWS: usize = 8192;
const LEAST_BLOCK_ROWS: usize = 128;
const LEAST_BLOCK_BYTES: usize = 32 << 10;

pub fn join(Task { shape, limits, sharers, .. }: Task, whole_build: Partition, probe: Partition) -> Batches {
    Box::pin(try_stream! {
        let (all_rows, mut build) = (whole_build.rows(), whole_build.clone().read());
        let least_rows = if probe.rows() >= MANY_PROBE_ROWS { LEAST_BLOCK_ROWS } else { 0 };
        let (mut unread_rows, mut whole_build, mut probe) = (all_rows, Some(whole_build), ProbeSide::Unsorted(probe));
        let flags_schema = schema_of([Type::Boolean; 2]);
        // Which probe rows have matched in earlier blocks, and which need no further match, batch for batch. Even these
        // bits need not fit into memory.
        let mut flags_before = Spool::new(&limits.account).finish();
        let mut in_flight = limits.account.reservation();
        loop {
            let mut block = Resident::new(&shape, limits.budget(sharers));
            let (mut rows, mut bytes) = (0, 0);
            while let Some(batch) = build.next().await {
                let batch = batch?;
                unread_rows -= batch.num_rows();
                (rows, bytes) = (rows + batch.num_rows(), bytes + memory::batch_bytes(&batch));
                block.ranges.merge(&KeyRanges::of(&shape, &batch));
                block.push(batch)?;
                if !block.fits() && (rows >= least_rows || bytes >= LEAST_BLOCK_BYTES) {
                    break;
                }
            }
            // The first block shows how many there will be.
            if let (Some(whole), ProbeSide::Unsorted(unsorted)) = (whole_build.take(), &probe)
                && let Some(paths) = shape.paths().filter(|paths| paths.sorted_by().is_some())
                && all_rows > (all_rows - unread_rows) * MOST_UNSORTED_BLOCKS
            {
                drop((block, build));
                let [sorted_build, sorted_probe] = paths.sort([whole.read(), unsorted.clone().read()], &limits).await?;
                (build, unread_rows) = (sorted_build.read(), all_rows);
                probe = ProbeSide::sorted(sorted_probe, paths, &limits).await?;
                continue;
            }
            let table = block.into_table(&shape, 1).await?;

            let (mut pieces, mut selective) = (probe.pieces(&table.batch), true);
            let (mut earlier_flags, mut flags_so_far) = (flags_before.iter(), Spool::new(&limits.account));
            while let Some(piece) = pieces.next().await {
                let piece = piece?;
                let [mut matched, mut served] = match earlier_flags.next().transpose()? {
                    Some(flags) => [0, 1].map(|at| Vec::from_iter(flags.column(at).as_boolean().values())),
                    None => [0, 1].map(|_| vec![false; piece.rows]),
                };
                if piece.may_match && served.contains(&false) {
                    let batch = piece.read()?;
                    in_flight.resize(Probe::working_bytes(&batch));
                    let mut probing = Probe::new(&table, &shape, &limits, batch, &mut selective).except(&served);
                    while let Some(output) = probing.next()? {
                        yield output;
                    }
                    probing.add_flags(&mut matched, &mut served, matches!(probe, ProbeSide::Sorted { .. }));
                }
                if unread_rows == 0 && shape.probe.role.tracks_matches() {
                    let (batch, most_rows) = (piece.read()?, most_alone(&shape, Source::Probe, &limits));
                    for (at, matched) in matched.chunks(most_rows).enumerate() {
                        yield alone(&shape, Source::Probe, &batch.slice(at * most_rows, matched.len()), matched)?;
                    }
                } else if unread_rows > 0 && (shape.probe.role.tracks_matches() || shape.wants_nearest()) {
                    let flags = [matched, served].map(|flags| Arc::new(BooleanArray::from(flags)) as ArrayRef);
                    flags_so_far.push(new_batch(&flags_schema, flags.into(), piece.rows)?)?;
                }
                yield_if_due().await;
            }
            while let Some(output) = table.next_leftovers(&shape, &limits)? {
                yield output;
            }
            if unread_rows == 0 {
                return;
            }
            flags_before = flags_so_far.finish();
        }
    })
}

enum ProbeSide {
    Unsorted(Partition),
    /// With the rows and the zone map of each batch.
    Sorted {
        spool: Arc<Spooled>,
        zones: Vec<(usize, ZoneMap)>,
        paths: Arc<Paths>,
        _memory: Reservation,
    },
}

/// A batch of the probe side, which may not have been read yet.
struct Piece<'a> {
    rows: usize,
    may_match: bool,
    place: Place<'a>,
}

enum Place<'a> {
    Read(RecordBatch),
    Spooled(&'a Spooled, usize),
}

impl ProbeSide {
    async fn sorted(spool: Arc<Spooled>, paths: &Arc<Paths>, limits: &Limits) -> Result<Self> {
        let (mut zones, mut memory) = (Vec::new(), limits.account.reservation());
        for batch in spool.iter() {
            let batch = batch?;
            let zone = paths.probe_zone(&batch);
            memory.resize(memory.bytes() + zone.held_bytes());
            zones.push((batch.num_rows(), zone));
            yield_if_due().await;
        }
        Ok(Self::Sorted { spool, zones, paths: paths.clone(), _memory: memory })
    }

    /// The same batches for every block.
    fn pieces(&self, block: &RecordBatch) -> futures::stream::BoxStream<'_, Result<Piece<'_>>> {
        match self {
            Self::Unsorted(partition) => {
                let piece =
                    |batch: RecordBatch| Piece { rows: batch.num_rows(), may_match: true, place: Place::Read(batch) };
                partition.clone().read().map(move |batch| batch.map(piece)).boxed()
            }
            Self::Sorted { spool, zones, paths, .. } => {
                let of_block = paths.build_zone(block);
                let pieces = zones.iter().enumerate().map(move |(at, (rows, zone))| {
                    Ok(Piece {
                        rows: *rows,
                        may_match: paths.may_meet(&of_block, zone),
                        place: Place::Spooled(spool, at),
                    })
                });
                futures::stream::iter(pieces).boxed()
            }
        }
    }
}

impl Piece<'_> {
    fn read(&self) -> Result<RecordBatch> {
        match &self.place {
            Place::Read(batch) => Ok(batch.clone()),
            Place::Spooled(spool, at) => spool.batch(*at).ok_or_else(|| Error::internal("a zone map has no batch"))?,
        }
    }
}
