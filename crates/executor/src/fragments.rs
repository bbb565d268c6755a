//! This node's fragments of a stage, each running as a task into its exchange or its sink.

use std::sync::Arc;

use exchange::CountingTree;
use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use memory::{Caller, Tasks, Watch};
use model::{
    Batches, Column, Error, Result,
    plan::{Exchange, Job, Operator, Plan, Sink},
};
use shards::Origin;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::{
    answer::{Answer, Arriving},
    client_rows,
    hold::Holder,
    kept::Keep,
    local_replicas,
    local_run::LocalRun,
    message::{Orders, Up},
    pipeline::Pipelines,
    report::Report,
    sink::{Analyze, Write, export, fill},
    workers::in_own_slices,
};

/// Gives `Sent` for each exchange that this node sends to, and then `Done`. Dropping it stops the fragments.
///
/// Making the pipelines compiles the user's expressions, so that is done on the workers' threads too.
pub fn run(run: Arc<LocalRun>, orders: Arc<Orders>, watch: Watch) -> BoxStream<'static, Result<Up>> {
    let workers = run.participant.node.workers.of(run.participant.terms.class).clone();
    // Each exchange says once that it is sent.
    let (sent, mut news) = mpsc::channel(orders.stage.exchanges().len().max(1));
    let work = supervise(run.clone(), orders, sent).in_current_span();
    let done = AbortOnDropHandle::new(memory::spawn_on(&workers, watch, work)).map(move |report| {
        let report = report.map_err(Error::internal)??;
        // Here and not in the task, so that it cannot follow a `discard`.
        run.publish();
        Ok(Up::Done(Box::new(Report { usage: run.usage(), keeps_much: run.keeps_much(), ..report })))
    });
    stream::poll_fn(move |context| news.poll_recv(context)).map(Ok).chain(done.into_stream()).boxed()
}

async fn supervise(run: Arc<LocalRun>, orders: Arc<Orders>, sent: mpsc::Sender<Up>) -> Result<Report> {
    let (mut tasks, mut report) = memory::interruptible(move || start(run, &orders))??;
    while let Some(first) = tasks.join_next().await {
        let first = first.map_err(Error::internal)??;
        if !tasks.is_empty() {
            // Fragments that end within one turn of each other are reported in one packet.
            tokio::task::yield_now().await;
        }
        for ended in [Ok(Ok(first))].into_iter().chain(std::iter::from_fn(|| tasks.try_join_next())) {
            match ended.map_err(Error::internal)?? {
                Up::Done(part) => report.merge(*part),
                other => sent.try_send(other).map_err(Error::internal)?,
            }
        }
    }
    Ok(report)
}

fn start(run: Arc<LocalRun>, orders: &Orders) -> Result<(Tasks<Result<Up>>, Report)> {
    run.free_superseded();
    let (mut pipelines, mut tasks) = (Pipelines::new(&run, orders), Tasks::default());
    for job in orders.stage.jobs.iter().filter(|job| run.participant.is_among(&job.nodes)) {
        let work = into_sink(&run, job, orders.terms.inline_bytes, &mut pipelines)?
            .map_ok(|report| Up::Done(Box::new(report)));
        tasks.spawn(Caller, in_own_slices(run.sink_cpu.over(work)).in_current_span());
    }
    for plan in orders.stage.operators() {
        if let Operator::Exchange(exchange) = &plan.operator
            && run.participant.is_among(&exchange.senders)
        {
            let mut streams = match exchange.exceptions.holders_read {
                true => pipelines.for_those_without_replicas(exchange, &plan.inputs[0])?,
                false => pipelines.fragment_in_any_form(&plan.inputs[0])?,
            };
            let job = orders.stage.jobs.iter().find(|job| std::ptr::eq::<Plan>(&job.plan, plan));
            let dealt = job.and_then(|job| Some((job, client_rows::table_columns(job, &run.participant)?)));
            let keeps_order = dealt.is_some();
            if let Some((job, positions)) = dealt {
                let sample;
                (streams, sample) = client_rows::sampled(job, positions, streams, &run.participant);
                tasks.spawn(Caller, sample);
            }
            let work = into_exchange(exchange, &plan.inputs[0], streams, keeps_order, orders.tree, &pipelines);
            tasks.spawn(Caller, pipelines.meter(plan)?.cpu.over(work).in_current_span());
        }
    }
    Ok((tasks, Report { coverage: pipelines.coverage, ..Report::default() }))
}

fn into_sink(
    run: &Arc<LocalRun>,
    job: &Job,
    inline_bytes: usize,
    pipelines: &mut Pipelines,
) -> Result<BoxFuture<'static, Result<Report>>> {
    let (participant, run, plan) = (run.participant.clone(), run.clone(), &job.plan);
    Ok(match &job.sink {
        Sink::Answer => keep_answer(run, pipelines.answer(plan)?).boxed(),
        Sink::Hold(hold) => fill(Holder::new(run, hold, &plan.columns)?, pipelines.fragment(plan)?).boxed(),
        Sink::Write => {
            let nodes = job.nodes.resolve(&participant.assignment).len();
            let origin = client_rows::table_columns(job, &participant).map_or(Origin::Query, |_| Origin::Client);
            fill(
                Write {
                    participant,
                    inline_bytes,
                    nodes,
                    must_inline: plan.has_fetch(),
                    origin,
                    columns: plan.columns.len(),
                },
                pipelines.fragment_in_any_form(plan)?,
            )
            .boxed()
        }
        Sink::Files(to) => export(participant, to.clone(), plan.columns.clone(), pipelines.fragment(plan)?).boxed(),
        &Sink::Keep(layer) => fill(Keep::new(&participant, layer)?, pipelines.fragment(plan)?).boxed(),
        Sink::Analyze => {
            let types = plan.columns.iter().map(|column| column.ty).collect();
            fill(Analyze { participant, types }, pipelines.fragment(plan)?).boxed()
        }
    })
}

fn into_exchange(
    exchange: &Exchange,
    input: &Plan,
    streams: Vec<Batches>,
    keeps_order: bool,
    tree: CountingTree,
    pipelines: &Pipelines,
) -> impl Future<Output = Result<Up>> + use<> {
    let (exchange, columns) = as_sent(exchange, input);
    let participant = pipelines.participant.clone();
    async move {
        let sent = participant.exchanges.send_as(&exchange, &columns, streams, Some(tree), keeps_order).await?;
        Ok(Up::Sent(exchange.id, sent))
    }
}

/// The exchange that is really run, and its columns.
pub fn as_sent(exchange: &Exchange, input: &Plan) -> (Exchange, Vec<Column>) {
    match exchange.exceptions.holders_read {
        true => local_replicas::addressed(exchange, input),
        false => (exchange.clone(), input.columns.clone()),
    }
}

/// An answer is one stream, since it may have an order, and takes frames that are not yet decoded.
async fn keep_answer(run: Arc<LocalRun>, arriving: Arriving) -> Result<Report> {
    let answer = Answer::keep(arriving, &run.participant.account, &run.participant.node.whole_frames).await?;
    *run.answer.lock() = Some(answer);
    Ok(Report::default())
}
