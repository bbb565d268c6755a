//! A fetch brings a few rows to the coordinator, by one call to each node that it needs.
//!
//! Unlike an exchange, it starts only when its rows are asked for. By then the join above it knows its keys, which choose
//! the shards, and which the scans there look up. No other node hears of the query.

pub mod guards;
mod late;
mod route;
mod serve;

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, UInt32Array},
    compute::take_record_batch,
};
use bytes::Bytes;
use catalog::Change;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
pub use late::LateNodes;
use memory::Reservation;
use model::{
    AttemptId, BATCH_BYTES, BATCH_ROWS, Batches, Column, Error, NodeId, Result, RunId, SplitId, Type, Value,
    plan::{Fetch, Job, Nodes, Plan, Sink, Stage},
    schema_of,
};
use operators::{Keys, ProbeFilter};
use serde::{Deserialize, Serialize};
pub use serve::serve;
use transport::Service;

use crate::{Terms, local_run::LocalRun, message::Orders, meter::Usage, participant::Participant, pipeline::Pipelines};

/// A node may answer with this many times its even share of the bytes, since keys are uneven.
const UNEVENNESS: usize = 4;

#[derive(Serialize, Deserialize)]
struct Call {
    /// Encoded once for all nodes. Their one job has the plan to run.
    orders: Bytes,
    /// In place of those of the orders: what the transaction has done, as far as it bears on the splits.
    uncommitted: Vec<Change>,
    limits: Limits,
    splits: Vec<SplitId>,
    /// Only rows with one of these values in each of these columns are of use.
    keys: Vec<(Column, Type, Bytes)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Limits {
    most_bytes: usize,
    is_light: bool,
}

/// All rows of the call's splits. It is sent only once the plan has run to its end.
#[derive(Serialize, Deserialize)]
struct Reply {
    frames: Vec<Bytes>,
    usage: Usage,
}

/// What one node is to read.
struct Part {
    node: NodeId,
    splits: Vec<SplitId>,
    keys: Vec<Keys>,
}

/// The rows that one node has read, and what that took.
type Fetched = (NodeId, (Vec<RecordBatch>, Reservation), Usage);

struct Fetching {
    run: Arc<LocalRun>,
    fetch: Fetch,
    orders: Orders,
    /// The number of its input's top operator within the stage.
    first_operator: usize,
}

/// The rows of `input` on the shards that the fetch and the `filters` leave, which need be ready only at the first poll.
pub fn open(
    run: Arc<LocalRun>,
    fetch: &Fetch,
    input: &Plan,
    first_operator: usize,
    filters: &[ProbeFilter],
) -> Batches {
    let terms = &run.participant.terms;
    // A node forgets a call at once, and must not take that for the end of the attempt.
    let id = AttemptId { number: !terms.id.number, ..terms.id };
    // A call names its splits, so it needs no owners.
    let owners = crate::Owners::FirstReplicas;
    let terms = Terms { id, uncommitted: Vec::new(), owners, write: None, inline_bytes: 0, ..terms.clone() };
    let stage = Stage { jobs: vec![Job { plan: input.clone(), nodes: Nodes::Owners, sink: Sink::Answer }] };
    let tree = exchange::CountingTree { root: run.participant.me(), depth: 0 };
    let orders = Orders { terms, run: RunId::default(), tree, stage, alarms: Vec::new(), held: Vec::new() };
    let (fetching, filters) = (Fetching { run, fetch: fetch.clone(), orders, first_operator }, filters.to_vec());
    let rows = async move {
        let (batches, reservations): (Vec<_>, Vec<_>) = fetching.all(&filters).await?.into_iter().unzip();
        let batches = joined_if_small(batches.into_iter().flatten().collect())?;
        Ok(stream::iter(batches).map(move |batch| {
            let _held = &reservations;
            Ok(batch)
        }))
    };
    rows.try_flatten_stream().boxed()
}

impl Fetching {
    async fn all(&self, filters: &[ProbeFilter]) -> Result<Vec<(Vec<RecordBatch>, Reservation)>> {
        let participant = &self.run.participant;
        let parts = route::parts(participant, &self.fetch, filters.iter().map(ProbeFilter::keys).collect())?;
        let all_splits: usize = parts.iter().map(|part| part.splits.len()).sum();
        let is_remote = |part: &Part| part.node != participant.me();
        let orders = &if parts.iter().any(is_remote) { model::encode(&self.orders) } else { Bytes::new() };
        let read = |part: Part| async move {
            let (most_bytes, splits) = (self.fetch.most_bytes as usize, UNEVENNESS * part.splits.len());
            let limits =
                Limits { most_bytes: most_bytes * splits.min(all_splits) / all_splits, is_light: self.fetch.is_light };
            let (node, splits, may_hedge) = (part.node, part.splits.clone(), limits.is_light && is_remote(&part));
            let elsewhere = async {
                tokio::time::sleep(late::LATE_AFTER).await;
                Box::pin(self.read_without(node, splits, filters, orders, limits)).await
            };
            tokio::select! {
                biased;
                fetched = self.read(part, orders, limits) => fetched.map(|fetched| vec![fetched]),
                Some(fetched) = elsewhere, if may_hedge => Ok(fetched),
            }
        };
        let count = |(node, rows, usage): Fetched| {
            self.run.add_fetched(node, usage.after(self.first_operator));
            rows
        };
        Ok(try_join_all(parts.into_iter().map(read)).await?.into_iter().flatten().map(count).collect())
    }

    /// All rows of the splits that are `late` to come from one node, if other replicas give them. They count only in
    /// place of that node's whole answer, so no row comes twice.
    async fn read_without(
        &self,
        late: NodeId,
        mut splits: Vec<SplitId>,
        filters: &[ProbeFilter],
        orders: &Bytes,
        limits: Limits,
    ) -> Option<Vec<Fetched>> {
        let participant = &self.run.participant;
        participant.node.late.add(late);
        splits.sort_unstable();
        let fetch = Fetch { splits: Some(splits), ..self.fetch.clone() };
        let parts = route::parts(participant, &fetch, filters.iter().map(ProbeFilter::keys).collect()).ok()?;
        let late = participant.node.late.all();
        if parts.iter().any(|part| late.contains(&part.node)) {
            return None;
        }
        try_join_all(parts.into_iter().map(|part| self.read(part, orders, limits))).await.ok()
    }

    async fn read(&self, part: Part, orders: &Bytes, limits: Limits) -> Result<Fetched> {
        let (node, participant) = (part.node, &self.run.participant);
        let (rows, usage) = match node == participant.me() {
            true => read(participant, &self.orders, part.splits, part.keys, limits).await?,
            false => self.call(part, orders.clone(), limits).await?,
        };
        Ok((node, rows, usage))
    }

    async fn call(
        &self,
        part: Part,
        orders: Bytes,
        limits: Limits,
    ) -> Result<((Vec<RecordBatch>, Reservation), Usage)> {
        let (Part { node, splits, keys }, participant) = (part, &self.run.participant);
        let keys = keys.into_iter().map(|keys| Ok((keys.column, keys.ty, encode_keys(keys)?)));
        let uncommitted = route::uncommitted(participant, &self.orders.stage.jobs[0].plan, &splits);
        let call = model::encode(&Call { orders, uncommitted, limits, splits, keys: keys.collect::<Result<_>>()? });
        let (sender, mut receiver) = participant.node.transport.open(node, Service::Fetch).split();
        let sent_bytes = call.len() as u64;
        let reply = transport::writing_here(sender.send_last(call)).and_then(|()| receiver.recv()).await;
        let reply = reply.map_err(|error| crate::tree::blame(node, error))?;
        let reply = reply.ok_or_else(|| Error::unreachable(node, "it left the query"))?;
        let Reply { frames, mut usage } = model::decode::<Result<Reply>>(&reply)??;
        usage.control_bytes += sent_bytes;
        usage.exchange_bytes.insert(self.fetch.id, reply.len() as u64);

        let schema = schema_of(self.orders.stage.jobs[0].plan.columns.iter().map(|column| column.ty));
        let batches = frames.iter().map(|frame| exchange::decode(frame, &schema)).collect::<Result<Vec<_>>>()?;
        let mut reservation = participant.account.reservation();
        reservation.resize(batches.iter().map(memory::batch_bytes).sum());
        Ok(((batches, reservation), usage))
    }
}

/// Runs the job of `orders` on these splits, which this node has replicas of.
async fn read(
    participant: &Arc<Participant>,
    orders: &Orders,
    splits: Vec<SplitId>,
    keys: Vec<Keys>,
    limits: Limits,
) -> Result<((Vec<RecordBatch>, Reservation), Usage)> {
    let job = orders.stage.jobs.first().ok_or_else(|| Error::internal("a fetch has no plan"))?;
    let run = LocalRun::new(participant.clone(), orders, None);
    let filters: Vec<_> = keys.into_iter().map(ProbeFilter::of_keys).collect();
    let start = || Pipelines::new(&run, orders).of_point_plan(limits.is_light).on_shards(&job.plan, splits, &filters);
    let mut rows = model::form::flatten_stream(memory::interruptible(start)??);
    let (mut batches, mut reservation, mut bytes) = (Vec::new(), participant.account.reservation(), 0);
    while let Some(batch) = rows.try_next().await? {
        bytes += memory::batch_bytes(&batch).max(batch.num_rows());
        if bytes > limits.most_bytes || !reservation.try_grow(memory::held_bytes(&batch)) {
            return Err(guards::too_much());
        }
        batches.push(batch);
    }
    Ok(((joined_if_small(batches)?, reservation), run.usage()))
}

/// Each batch costs a frame and a pass through every operator above, which is far more than copying a few rows.
fn joined_if_small(batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
    let is_small = batches.len() > 1
        && batches.iter().map(RecordBatch::num_rows).sum::<usize>() <= BATCH_ROWS / 4
        && batches.iter().map(memory::batch_bytes).sum::<usize>() <= BATCH_BYTES / 4;
    Ok(if is_small { vec![model::form::concat(&batches)?] } else { batches })
}

/// Each value once, and in order, so that they travel as differences.
fn encode_keys(Keys { ty, values, .. }: Keys) -> Result<Bytes> {
    let mut seen = hashbrown::HashSet::new();
    let is_first = |&row: &u32| seen.insert(Value::from_array(&values, row as usize));
    let firsts = UInt32Array::from_iter_values((0..values.len() as u32).filter(is_first));
    let distinct = take_record_batch(&RecordBatch::try_new(schema_of([ty]), vec![values])?, &firsts)?;
    exchange::encode_in_any_order(&distinct)
}
