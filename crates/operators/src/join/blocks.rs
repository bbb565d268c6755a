//! The join of two partitions that hashing cannot make smaller: the probe side is read once for each block of build rows.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use async_stream::try_stream;
use futures::StreamExt;
use memory::Spool;
use model::{Batches, Type, schema_of};

use super::{
    Task,
    build::Resident,
    codes::KeyRanges,
    probe::{Probe, alone, most_alone},
    shape::Source,
};
use crate::{batch::new_batch, partitions::Partition};

pub fn join(Task { shape, limits, sharers, .. }: Task, build: Partition, probe: Partition) -> Batches {
    Box::pin(try_stream! {
        let (mut unread_rows, mut build) = (build.rows(), build.read());
        let flags_schema = schema_of([Type::Boolean]);
        // Which probe rows have matched in earlier blocks, batch for batch. Even these bits need not fit into memory.
        let mut matched_before = Spool::new(&limits.account).finish();
        let mut in_flight = limits.account.reservation();
        loop {
            let mut block = Resident::new(&shape, limits.budget(sharers));
            while let Some(batch) = build.next().await {
                let batch = batch?;
                unread_rows -= batch.num_rows();
                block.ranges.merge(&KeyRanges::of(&shape, &batch));
                block.push(batch)?;
                if !block.fits() {
                    break;
                }
            }
            let table = block.into_table(&shape).await?;

            let (mut input, mut selective) = (probe.clone().read(), true);
            let (mut earlier_flags, mut matched_so_far) = (matched_before.iter(), Spool::new(&limits.account));
            while let Some(batch) = input.next().await {
                let batch = batch?;
                in_flight.resize(Probe::working_bytes(&batch));
                let mut probing = Probe::new(&table, &shape, &limits, batch.clone(), &mut selective);
                while let Some(output) = probing.next()? {
                    yield output;
                }
                if !shape.probe.role.tracks_matches() {
                    continue;
                }
                let mut matched = probing.into_matched();
                if let Some(flags) = earlier_flags.next() {
                    flags?.column(0).as_boolean().values().set_indices().for_each(|row| matched[row] = true);
                }
                if unread_rows == 0 {
                    let most_rows = most_alone(&shape, Source::Probe, &limits);
                    for (piece, matched) in matched.chunks(most_rows).enumerate() {
                        yield alone(&shape, Source::Probe, &batch.slice(piece * most_rows, matched.len()), matched)?;
                    }
                } else {
                    let flags = Arc::new(BooleanArray::from(matched));
                    matched_so_far.push(new_batch(&flags_schema, vec![flags], batch.num_rows())?)?;
                }
            }
            while let Some(output) = table.next_leftovers(&shape, &limits)? {
                yield output;
            }
            if unread_rows == 0 {
                return;
            }
            matched_before = matched_so_far.finish();
        }
    })
}
