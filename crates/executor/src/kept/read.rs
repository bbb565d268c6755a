//! Scans of kept results, and `Operator::ShardStamp`.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use futures::{StreamExt, stream};
use model::{
    Batches, Column, Error, Result, SplitId, form,
    kept::Kept,
    plan::{Operator, Plan},
    schema_of,
};
use operators::ProbeFilter;
use parking_lot::Mutex;

use super::{
    index::{Label, Stored},
    store,
};
use crate::{
    participant::Participant,
    pipeline::{Pipelines, with_column},
};

/// Operators pay by the batch, so frames with fewer rows than this are put together first.
const LEAST_FRAME_ROWS: u64 = 1024;

/// The rows of these shards, in a stream for each worker. `read` has the position of each column that is `delivered`.
pub fn read(
    participant: &Participant,
    kept: &Kept,
    splits: &[SplitId],
    (read, delivered): (&[(usize, Column)], &[Column]),
) -> Result<Vec<Batches>> {
    let shards = Vec::from_iter(positions(participant, splits));
    let layers = store::layers(participant, &kept.layers)?;
    if layers.iter().any(|layer| shards.iter().any(|&shard| layer.owner_of(shard) != participant.me())) {
        return Err(Error::internal("a kept shard is read away from its owner"));
    }
    let owned = || layers.iter().map(|layer| layer.owned());
    let are_small =
        owned().map(|it| it.rows).sum::<u64>() < owned().map(|it| it.frames).sum::<u64>() * LEAST_FRAME_ROWS;
    let is_read = move |label: Label| shards.binary_search(&label.shard).is_ok_and(|at| at == 0 || !label.is_copied);
    let frames = layers.into_iter().flat_map(|layer| layer.frames());
    let frames = frames.filter(move |stored| stored.as_ref().map_or(true, |it| is_read(it.label)));
    let position = |column: &Column| read.iter().find(|it| it.1 == *column).map(|it| it.0);
    let picked = delivered.iter().map(position).collect::<Option<Vec<_>>>();
    let picked = picked.ok_or_else(|| Error::internal("a kept result lacks a column"))?;
    let (unread, schema) = (Arc::new(Mutex::new(frames)), schema_of(kept.types.iter().copied()));
    let workers = participant.node.workers_per_operator;
    let worker = |_| {
        let (unread, schema, picked) = (unread.clone(), schema.clone(), picked.clone());
        let decode = move |stored: Result<Stored>| {
            Ok(exchange::decode_in_any_form(&stored?.read()?, &schema)?.project(&picked)?)
        };
        let yielding = async |batch: Result<RecordBatch>| {
            memory::yield_if_due().await;
            batch
        };
        let rows = stream::iter(std::iter::from_fn(move || unread.lock().next())).map(decode).then(yielding).boxed();
        let context = operators::Context { account: participant.account.clone(), workers };
        if are_small { operators::even_out(form::flatten_stream(rows), &context) } else { rows }
    };
    Ok((0..workers).map(worker).collect())
}

/// Of these shards in `Assignment::shards`, in order.
fn positions(participant: &Participant, splits: &[SplitId]) -> impl Iterator<Item = u32> {
    let shards = (0..).zip(participant.assignment.shards());
    shards.filter(|(_, (shard, _))| splits.contains(&(*shard).into())).map(|(position, _)| position)
}

impl Pipelines<'_> {
    /// Reads the scan below `plan` one shard at a time.
    pub fn stamp_shards(&mut self, plan: &Plan, stamp: Column, filters: &[ProbeFilter]) -> Result<Vec<Batches>> {
        let (input, participant) = (&plan.inputs[0], self.participant);
        let Operator::Scan(scan) = &input.operator else { return Err(Error::internal("a stamp is not on a scan")) };
        let own = scan.splits_of(&[participant.me()], &participant.assignment);
        self.coverage.add_scan(&own);
        let position = |column| input.columns.iter().chain([&stamp]).position(|it| it == column);
        let picked = plan.columns.iter().map(position).collect::<Option<Vec<_>>>();
        let picked = picked.ok_or_else(|| Error::internal("a stamp lacks a column"))?;
        let mut workers = Vec::from_iter((0..participant.node.workers_per_operator).map(|_| Vec::new()));
        for shard in positions(participant, &own) {
            let split = participant.assignment.shards()[shard as usize].0.into();
            let streams = self.reading_only(vec![split], |pipelines| pipelines.streams(input, filters))?;
            for (at, stream) in streams.into_iter().enumerate() {
                let (picked, worker) = (picked.clone(), at % workers.len());
                let stamped = move |batch: Result<RecordBatch>| {
                    let batch = batch?;
                    let stamps = Int64Array::from_value(shard.into(), batch.num_rows());
                    Ok(with_column(&batch, Arc::new(stamps))?.project(&picked)?)
                };
                workers[worker].push(stream.map(stamped));
            }
        }
        Ok(workers.into_iter().map(|shards| stream::iter(shards).flatten().boxed()).collect())
    }
}
