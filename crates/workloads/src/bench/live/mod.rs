//! Dashboards' joins, small transactions and the analysts' mix, all at once.

mod check;
mod clients;
mod ledger;
mod report;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clients::{Clients, Served};
use futures::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use report::{Kind, Outcome, Reading};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_postgres::Client;

use super::{
    Bench, Event, Launcher,
    events::{Timeline, spared_nodes},
    judge::Verdict,
    open_loop::{Done, GIVE_UP, Pool, arrivals},
    outside::{Files, Usage},
};
use crate::{Live, Query, larkspur::Fresh};

/// A request that has queued this long for a connection is never sent. An overloaded run would otherwise last for hours.
const PATIENCE: Duration = Duration::from_secs(30);

const ANALYSTS_CONNECTIONS: usize = 32;

const READING_EVERY: Duration = Duration::from_secs(60);

/// The rates are for a second, and any may be zero.
pub struct LiveTraffic {
    pub joins: f64,
    pub commits: f64,
    pub analysts: f64,
    /// How many of the joins are checked. With no joins, snapshots are audited at this rate.
    pub checks: f64,
    pub connections: usize,
    pub writers: usize,
    pub duration: Duration,
    pub events: Vec<(Duration, Event)>,
    pub seed: u64,
}

#[derive(Clone)]
enum Request {
    /// Its literals are drawn when it is sent, since they may name an order that has just been acknowledged.
    Join {
        shape: Arc<Query>,
        seed: u64,
        is_sampled: bool,
    },
    Transaction,
    Analyst(Arc<Query>),
    Audit,
}

/// Says whether every request succeeded, and all that was checked was right.
pub async fn live(
    bench: &Bench,
    workload: Arc<dyn Live>,
    traffic: &LiveTraffic,
    launcher: Option<&dyn Launcher>,
) -> Result<bool> {
    let (client, nodes) = (bench.connect(0).await?, spared_nodes(bench, &traffic.events)?);
    let clients = Arc::new(Clients::new(workload, &client).await?);
    let mut streams = Vec::new();
    for (connections, arrivals) in schedule(&clients, traffic).into_iter().filter(|(_, due)| !due.is_empty()) {
        streams.push((Pool::open(bench, connections, nodes, PATIENCE).await?, arrivals));
    }

    let read = async |at| {
        let (usage, memory_bytes) = (Usage::so_far(&bench.processes), bench.processes.all_bytes());
        let directories = launcher.map(Launcher::directories).transpose()?.unwrap_or_default();
        let files = tokio::task::spawn_blocking(move || Files::under(&directories)).await?;
        anyhow::Ok(Reading { at, usage, memory_bytes, files })
    };
    let before = read(Duration::ZERO).await?;
    let mut readings = vec![Reading { usage: Usage::so_far(&bench.processes), ..before }];
    let timeline = Timeline::new(traffic.duration, 0);
    let started = timeline.started;
    let served = try_join_all(streams.into_iter().map(|(pool, arrivals)| {
        let clients = clients.clone();
        tokio::spawn(pool.serve(started, arrivals, move |client, request| send(clients, client, request)))
    }));
    let ends = (1..).map(|count| READING_EVERY * count).take_while(|&at| at < traffic.duration);
    let later_readings = try_join_all(ends.chain([traffic.duration]).map(async |at| {
        sleep_until(started + at).await;
        read(at).await
    }));
    let events = join_all(traffic.events.iter().map(|&(at, event)| timeline.cause(at, event, bench, launcher)));
    let (served, later_readings, events) = tokio::join!(served, later_readings, events);
    readings.extend(later_readings?);

    let due = started.elapsed();
    let result = timeout(GIVE_UP, clients.audit_all(&client)).await.context("the last audit had no answer").flatten();
    let last = Done { request: Request::Audit, due, late: Duration::ZERO, wait: started.elapsed() - due, result };
    let mut outcomes: Vec<_> = served?.into_iter().flatten().chain([last]).map(|done| outcome(done, started)).collect();
    let (sampled, samples): (Vec<_>, Vec<_>) =
        outcomes.iter_mut().filter_map(|one| one.served.sample.take().map(|sample| (one, *sample))).unzip();
    let verdicts = bench.with_oracle(move |oracle, _| check::check(oracle, &clients, &samples)).await?;
    sampled.into_iter().zip(verdicts).for_each(|(outcome, verdict)| outcome.verdict = verdict);

    report::print(&outcomes, &readings, &timeline.marks.lock());
    events.into_iter().collect::<Result<()>>()?;
    Ok(outcomes.iter().all(|outcome| outcome.verdict == Verdict::Right))
}

/// Each stream of requests, with the number of its connections.
fn schedule(clients: &Clients, traffic: &LiveTraffic) -> [(usize, Vec<(Duration, Request)>); 4] {
    let &LiveTraffic { joins, commits, analysts, checks, duration, .. } = traffic;
    // A second run on the same cluster has other literals.
    let random = &mut StdRng::seed_from_u64(traffic.seed ^ ((clients.earlier.len() as u64) << 32));
    let shapes: Vec<_> = clients.workload.dashboards().into_iter().map(Arc::new).collect();
    let join = |_, random: &mut StdRng| Request::Join {
        shape: shapes.choose_weighted(random, |shape| shape.weight).expect("the shapes have weights").clone(),
        seed: random.random(),
        is_sampled: random.random::<f64>() * joins < checks,
    };
    let (published, mut fresh) = (clients.workload.analysts(), Fresh::new(random.random()));
    let analyst = |_, _: &mut StdRng| Request::Analyst(Arc::new(fresh.one_of(&published, |shape| shape.weight)));
    [
        (traffic.connections, arrivals(joins, duration, random, join)),
        (traffic.writers, arrivals(commits, duration, random, |_, _| Request::Transaction)),
        (ANALYSTS_CONNECTIONS, arrivals(analysts, duration, random, analyst)),
        (
            ANALYSTS_CONNECTIONS,
            arrivals(if joins > 0.0 { 0.0 } else { checks }, duration, random, |_, _| Request::Audit),
        ),
    ]
}

async fn send(clients: Arc<Clients>, client: Arc<Client>, request: Request) -> Result<Served> {
    match request {
        Request::Join { shape, seed, is_sampled } => clients.dashboard(&client, &shape, seed, is_sampled).await,
        Request::Transaction => clients.transact(&client).await,
        Request::Analyst(query) => clients.sample(&client, Some(query.sql.clone())).await,
        Request::Audit => clients.sample(&client, None).await,
    }
}

/// All that is known before the oracle is asked.
fn outcome(Done { request, due, late, wait, result }: Done<Request, Served>, started: Instant) -> Outcome {
    let (kind, query) = match request {
        Request::Join { shape, .. } => (Kind::Joins, Some(shape)),
        Request::Transaction => (Kind::Transactions, None),
        Request::Analyst(query) => (Kind::Analysts, Some(query)),
        Request::Audit => (Kind::Audits, None),
    };
    let (verdict, served) = match result {
        Ok(mut served) => (served.fault.take().map_or(Verdict::Right, Verdict::Wrong), served),
        Err(error) => (Verdict::of_error(&error), Served::default()),
    };
    // A sampled query's wait ends with its answer, before the statements that check it.
    let wait = served.sample.as_ref().map_or(wait, |sample| sample.snapshot.by - (started + due));
    Outcome { kind, query, due, late, wait, verdict, is_sampled: served.sample.is_some(), served }
}
