//! This node's fragments of a stage, each running as a task into its exchange or its sink.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream::BoxStream};
use memory::{Caller, Tasks, Watch};
use model::{
    Batches, Column, Error, Result,
    plan::{Nodes, Sink},
};
use statistics::Collector;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::{
    answer::{Answer, Arriving},
    hold::hold,
    local_replicas,
    message::{Orders, Up},
    participant::Participant,
    pipeline::Pipelines,
    report::Report,
};

/// Gives `Sent` for each exchange that this node sends to, and then `Done`. Dropping it stops the fragments.
///
/// Making the pipelines compiles the user's expressions, so that is done on the workers' threads too.
pub fn run(participant: Arc<Participant>, orders: Arc<Orders>, watch: Watch) -> BoxStream<'static, Result<Up>> {
    let workers = participant.node.workers.of(participant.terms.class).clone();
    let start = async move { memory::interruptible(|| start(&participant, &orders))? };
    let started = AbortOnDropHandle::new(memory::spawn_on(&workers, watch, start.in_current_span()));
    started.map(|started| started.map_err(Error::internal)?).try_flatten_stream().boxed()
}

fn start(participant: &Arc<Participant>, orders: &Orders) -> Result<BoxStream<'static, Result<Up>>> {
    for (id, _) in orders.held.iter().filter(|(_, nodes)| *nodes == Nodes::Listed(Vec::new())) {
        participant.held.lock().remove(id);
    }
    let spilled_before = participant.account.spilled_bytes();
    let mut pipelines = Pipelines::new(participant, orders);
    let mut tasks = Tasks::default();
    for job in orders.stage.jobs.iter().filter(|job| participant.is_among(&job.nodes)) {
        if let Sink::Answer = job.sink {
            let keep = keep_answer(participant.clone(), pipelines.answer(&job.plan)?);
            tasks.spawn(Caller, keep.in_current_span());
        } else {
            let rows = operators::merge(pipelines.fragment(&job.plan)?);
            let finish = finish_job(participant.clone(), job.sink.clone(), job.plan.columns.clone(), rows);
            tasks.spawn(Caller, finish.in_current_span());
        }
    }
    for (exchange, input) in orders.stage.exchanges() {
        if participant.is_among(&exchange.senders) {
            let ((exchange, columns), streams) = match exchange.exceptions.holders_read {
                true => {
                    (local_replicas::addressed(exchange, input), pipelines.for_those_without_replicas(exchange, input)?)
                }
                false => ((exchange.clone(), input.columns.clone()), pipelines.fragment(input)?),
            };
            let participant = participant.clone();
            let send = async move {
                Ok(Up::Sent(exchange.id, participant.exchanges.send(&exchange, &columns, streams).await?))
            };
            tasks.spawn(Caller, send.in_current_span());
        }
    }

    let (coverage, meters) = pipelines.finish();
    let exchanges: Vec<_> = orders.stage.exchanges().iter().map(|(exchange, _)| exchange.id).collect();
    let participant = participant.clone();
    Ok(Box::pin(async_stream::try_stream! {
        let mut report = Report { coverage, ..Report::default() };
        while let Some(ended) = tasks.join_next().await {
            match ended.map_err(Error::internal)?? {
                Up::Done(part) => report.merge(*part),
                sent => yield sent,
            }
        }
        report.operators = meters.iter().map(|meter| meter.profile(participant.me())).collect();
        let received = exchanges.into_iter().map(|id| (id, participant.exchanges.received_bytes(id)));
        report.exchange_bytes = received.filter(|&(_, bytes)| bytes > 0).collect();
        report.spilled_bytes = participant.account.spilled_bytes() - spilled_before;
        yield Up::Done(Box::new(report));
    }))
}

async fn keep_answer(participant: Arc<Participant>, arriving: Arriving) -> Result<Up> {
    let answer = Answer::keep(arriving, &participant.account, &participant.node.whole_frames).await?;
    *participant.answer.lock() = Some(answer);
    Ok(Up::Done(Box::default()))
}

async fn finish_job(participant: Arc<Participant>, sink: Sink, columns: Vec<Column>, mut rows: Batches) -> Result<Up> {
    let account = &participant.account;
    let mut report = Report::default();
    match sink {
        Sink::Hold(spec) => {
            let (held, part) = hold(&spec, &columns, rows, account).await?;
            // An incomplete result is never read, nor is a sample.
            if part.is_complete() && !spec.is_sample {
                participant.held.lock().insert(spec.id, held);
            }
            report.holds.insert(spec.id, part);
        }
        Sink::Answer => return Err(Error::internal("an answer was taken for another job")),
        Sink::Write => {
            let (table, intent) =
                participant.terms.write.as_ref().ok_or_else(|| Error::internal("a write has no intent"))?;
            // A load over hundreds of nodes brings each a few rows at a time, and a write pays by the batch.
            let rows = operators::even_out(rows, &operators::Context { account: account.clone(), workers: 1 });
            report.written =
                participant.node.shards.write(&participant.snapshot, table, *intent, rows, account).await?;
        }
        Sink::Analyze => {
            let mut collector = Collector::new(columns.iter().map(|column| column.ty), participant.me().0.into());
            let mut reservation = account.reservation();
            while let Some(batch) = rows.try_next().await? {
                collector.add(&batch)?;
                reservation.resize(collector.memory_bytes());
            }
            report.statistics = Some(collector);
        }
    }
    Ok(Up::Done(Box::new(report)))
}
