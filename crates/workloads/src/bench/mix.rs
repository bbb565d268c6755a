use std::{
    fs,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{sleep_until, timeout},
};
use tokio_postgres::Client;

use super::{
    Bench, Event, Launcher,
    events::Timeline,
    judge::{Reply, Verdict, judge},
    outside::loopback_bytes,
    picture::picture,
    report::{Outcome, report},
};
use crate::Query;

/// A query that has taken this long has failed, so that a run always ends.
const GIVE_UP: Duration = Duration::from_secs(600);

pub struct Traffic {
    pub phases: Vec<Phase>,
    /// Each with its time since the start.
    pub events: Vec<(Duration, Event)>,
    pub connections: usize,
    pub seed: u64,
    pub picture: PathBuf,
}

#[derive(Clone, Copy)]
pub struct Phase {
    pub per_hour: f64,
    pub duration: Duration,
}

/// Queries arrive at random, by their weights, however slow the cluster is. Says whether all were right.
///
/// A wait counts from the moment when the query was due, and a query that fails waits for ever.
pub async fn mix(bench: &Bench, traffic: &Traffic, launcher: Option<&dyn Launcher>) -> Result<bool> {
    // A client whose own node is lost must connect again, and that is not what is measured.
    let has_faults = traffic.events.iter().any(|(_, event)| matches!(event, Event::Kill | Event::Pause));
    ensure!(!has_faults || bench.dsns.len() >= 5, "faults need five nodes");
    let healthy = bench.dsns.len() - if has_faults { 2 } else { 0 };
    let step = (healthy as f64 / traffic.connections as f64).max(1.0);
    let clients = (0..traffic.connections).map(|number| bench.connect((number as f64 * step) as usize % healthy));
    let (clients, arrivals) = (try_join_all(clients).await?, arrivals(&bench.queries()?, traffic)?);

    let duration = traffic.phases.iter().map(|phase| phase.duration).sum();
    let timeline = Arc::new(Timeline::new(duration, bench.additions().await?));
    let (cpu_before, loopback_before) = (bench.processes.cpu_seconds(), loopback_bytes());
    let asked = tokio::spawn(ask(clients, arrivals, timeline.clone()));
    let events = join_all(traffic.events.iter().map(|&(at, event)| timeline.cause(at, event, bench, launcher))).await;
    let (times, replies): (Vec<_>, Vec<_>) = asked.await?.into_iter().unzip();
    let (cpu, megabytes) =
        (bench.processes.cpu_seconds() - cpu_before, (loopback_bytes() - loopback_before) as f64 / 1e6);

    let queries: Vec<_> = replies.iter().map(|reply| reply.query.clone()).collect();
    let verdicts = bench.with_oracle(move |oracle, workload| judge(oracle, workload, &replies)).await?;
    let outcome = |((query, verdict), (due, wait))| Outcome { query, verdict, due, wait };
    let outcomes: Vec<_> = queries.into_iter().zip(verdicts).zip(times).map(outcome).collect();
    let marks = std::mem::take(&mut *timeline.marks.lock());
    report(&traffic.phases, &outcomes, &marks);
    let right = outcomes.iter().filter(|outcome| outcome.verdict == Verdict::Right).count();
    let (cpu, megabytes) = (cpu / outcomes.len().max(1) as f64, megabytes / outcomes.len().max(1) as f64);
    println!("{right} of {} right; for each, {cpu:.2} s of CPU and {megabytes:.1} MB on loopback", outcomes.len());
    let svg = picture(&traffic.phases, &outcomes, &marks)?;
    fs::write(&traffic.picture, svg).with_context(|| format!("cannot write {}", traffic.picture.display()))?;
    println!("the waits are drawn in {}", traffic.picture.display());
    events.into_iter().collect::<Result<()>>()?;
    Ok(right == outcomes.len())
}

/// A Poisson process in each phase.
fn arrivals(queries: &[Arc<Query>], traffic: &Traffic) -> Result<Vec<(Duration, Arc<Query>)>> {
    let (mut dice, mut arrivals, mut end) = (StdRng::seed_from_u64(traffic.seed), Vec::new(), Duration::ZERO);
    for phase in &traffic.phases {
        let mut due = end;
        end += phase.duration;
        loop {
            due += Duration::try_from_secs_f64(-(1.0 - dice.random::<f64>()).ln() * 3600.0 / phase.per_hour)?;
            if due >= end {
                break;
            }
            arrivals.push((due, queries.choose_weighted(&mut dice, |query| query.weight)?.clone()));
        }
    }
    Ok(arrivals)
}

/// Each query takes the connection that has been idle longest. Gives when each was due, its wait, and its reply.
async fn ask(
    clients: Vec<Client>,
    arrivals: Vec<(Duration, Arc<Query>)>,
    timeline: Arc<Timeline>,
) -> Vec<((Duration, Duration), Reply)> {
    let (give_back, mut idle) = mpsc::channel(clients.len());
    clients.into_iter().for_each(|client| give_back.try_send(client).expect("there is room for every connection"));
    let mut asked = JoinSet::new();
    for (due, query) in arrivals {
        sleep_until(timeline.started + due).await;
        let (client, give_back) = (idle.recv().await.expect("we hold a sender"), give_back.clone());
        let timeline = timeline.clone();
        asked.spawn(async move {
            let acknowledged = timeline.acknowledged.load(SeqCst);
            let messages = match timeout(GIVE_UP, client.simple_query(&query.sql)).await {
                Ok(messages) => messages.map_err(Into::into),
                Err(_) => Err(anyhow!("no answer in {GIVE_UP:?}")),
            };
            let wait = timeline.started.elapsed() - due;
            give_back.try_send(client).ok();
            ((due, wait), Reply { query, additions: acknowledged..=timeline.begun.load(SeqCst), messages })
        });
    }
    asked.join_all().await
}
