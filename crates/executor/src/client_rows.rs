//! A write whose rows one node takes from a client and deals out to the shards' owners.
//!
//! That node sees every row, so it draws the sample for the table's statistics. A sample from each owner would be as large
//! as the whole table's, and on a wide cluster those took a fifth of a load's CPU (journal 2665).

use std::sync::Arc;

use futures::{StreamExt, channel::oneshot};
use model::{
    Batches, ClusterVersion, Result,
    plan::{Exceptions, Job, Operator, Plan, Route, Sink},
};
use parking_lot::Mutex;
use shards::Written;
use statistics::Collector;

use crate::{message::Up, participant::Participant, report::Report};

/// If the job is such a write, the position of each of the table's columns in the rows that are sent.
///
/// Every node comes to the same answer, since it goes only by the stage and the snapshot.
pub fn table_columns(job: &Job, participant: &Participant) -> Option<Vec<usize>> {
    let (Sink::Write, Operator::Exchange(exchange)) = (&job.sink, &job.plan.operator) else { return None };
    let (input, (table, _)) = (&job.plan.inputs[0], participant.terms.write.as_ref()?);
    let is_dealt = matches!(exchange.route, Route::ToShards(_))
        && exchange.exceptions == Exceptions::default()
        && is_from_client(input)
        && job.plan.columns.len() == table.columns.len()
        && participant.snapshot.cluster_version() >= ClusterVersion::V6;
    let position = |column| input.columns.iter().position(|it| it == column);
    is_dealt.then(|| job.plan.columns.iter().map(position).collect())?
}

fn is_from_client(plan: &Plan) -> bool {
    match plan.operator {
        Operator::Input => true,
        Operator::Map(_) => is_from_client(&plan.inputs[0]),
        _ => false,
    }
}

/// The same streams, and the report of their sample, which is ready once they have all been dropped.
pub fn sampled(
    job: &Job,
    positions: Vec<usize>,
    streams: Vec<Batches>,
    participant: &Participant,
) -> (Vec<Batches>, impl Future<Output = Result<Up>> + use<>) {
    let seed = model::hash::remix(participant.terms.id.number as u64, participant.me().0.into());
    let collector = Collector::new(job.plan.columns.iter().map(|column| column.ty), seed);
    let collected = Arc::new(Mutex::new((Some(collector), participant.account.reservation())));
    let (is_read, dropped) = oneshot::channel::<()>();
    let shared = Arc::new((positions, is_read));
    let sample = |stream: Batches| {
        let (shared, collected) = (shared.clone(), collected.clone());
        let add = move |batch: Result<arrow::array::RecordBatch>| {
            let batch = batch?;
            if let (Some(collector), memory) = &mut *collected.lock() {
                collector.add_to_sample(&batch.project(&shared.0)?);
                memory.resize(collector.sample_bytes());
            }
            Ok(batch)
        };
        stream.map(add).boxed()
    };
    let streams = streams.into_iter().map(sample).collect();
    let report = async move {
        let _ = dropped.await;
        let statistics = collected.lock().0.take().filter(|collector| collector.rows() > 0);
        Ok(Up::Done(Box::new(Report { written: Written { statistics, ..Written::default() }, ..Report::default() })))
    };
    (streams, report)
}
