//! This node's fragments of a stage, each running as a task into its exchange or its sink.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryFutureExt, stream::BoxStream};
use memory::{Caller, Tasks, Watch};
use model::{
    Error, Result,
    plan::{Nodes, Sink},
};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::{
    answer::{Answer, Arriving},
    hold::Holder,
    local_replicas,
    message::{Orders, Up},
    participant::Participant,
    pipeline::Pipelines,
    report::Report,
    sink::{Analyze, Write, fill},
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
        let (participant, plan) = (participant.clone(), &job.plan);
        let work = match &job.sink {
            Sink::Answer => keep_answer(participant, pipelines.answer(plan)?).boxed(),
            Sink::Hold(hold) => fill(Holder::new(participant, hold, &plan.columns)?, pipelines.fragment(plan)?).boxed(),
            Sink::Write => fill(Write(participant), pipelines.fragment(plan)?).boxed(),
            Sink::Analyze => {
                let types = plan.columns.iter().map(|column| column.ty).collect();
                fill(Analyze { participant, types }, pipelines.fragment(plan)?).boxed()
            }
        };
        tasks.spawn(Caller, work.map_ok(|report| Up::Done(Box::new(report))).in_current_span());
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

/// An answer is one stream, since it may have an order, and takes frames that are not yet decoded.
async fn keep_answer(participant: Arc<Participant>, arriving: Arriving) -> Result<Report> {
    let answer = Answer::keep(arriving, &participant.account, &participant.node.whole_frames).await?;
    *participant.answer.lock() = Some(answer);
    Ok(Report::default())
}
