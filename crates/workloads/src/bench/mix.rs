use std::{
    fs,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{OptionFuture, join, join_all};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio_postgres::Client;

use super::{
    Bench, Event, Launcher,
    events::{ADDITION_EVERY, Timeline, spared_nodes},
    judge::{Reply, Verdict, judge},
    moved::Moved,
    open_loop::{Done, Pool, arrivals},
    outside::Usage,
    percentile,
    picture::picture,
    report::{CLASSES, Outcome, report},
};
use crate::{Draw, Query};

/// For the slowest 1% of each class.
const AIMS_SECONDS: [f64; 3] = [2.0, 8.0, 16.0];

/// However long the queue for a connection, a query is sent in the end, so that the recovery from an overload shows.
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone)]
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

struct Summary {
    are_all_right: bool,
    /// The slowest 1% of each class.
    waits: [f64; 3],
    longest_load: Duration,
    /// For each query, with loads and upkeep.
    cpu_seconds: f64,
}

/// Queries arrive at random, by their weights, however slow the cluster is. Says whether all were right.
///
/// A wait counts from the moment when the query was due, and a query that fails waits for ever.
pub async fn mix(bench: &Bench, traffic: &Traffic, launcher: Option<&dyn Launcher>) -> Result<bool> {
    Ok(run(bench, traffic, launcher).await?.are_all_right)
}

/// Runs each phase by itself, until one misses the aims. Says whether all answers were right.
pub async fn climb(bench: &Bench, traffic: &Traffic) -> Result<bool> {
    let (mut lines, mut highest, mut are_all_right) = (Vec::new(), None, true);
    for (step, &phase) in (0..).zip(&traffic.phases) {
        let alone = Traffic { phases: vec![phase], seed: traffic.seed.wrapping_add(step), ..traffic.clone() };
        let summary = run(bench, &alone, None).await?;
        let Summary { waits: waits @ [short, medium, heavy], longest_load, cpu_seconds, .. } = summary;
        are_all_right = summary.are_all_right;
        let is_in_time = waits.into_iter().zip(AIMS_SECONDS).all(|(wait, aim)| wait <= aim);
        let is_kept = are_all_right && is_in_time && longest_load <= ADDITION_EVERY;
        let (rate, load, verdict) =
            (phase.per_hour, longest_load.as_secs_f64(), if is_kept { "kept" } else { "missed" });
        lines.push(format!("{rate:7} {short:12.2} {medium:6.2} {heavy:6.2} {load:6.1} {cpu_seconds:5.2}  {verdict}"));
        if !is_kept {
            break;
        }
        highest = Some(rate);
    }
    println!("an hour p99 s: short medium  heavy load s CPU s\n{}", lines.join("\n"));
    let rate = highest.map_or("none".into(), |rate| format!("{rate} an hour"));
    println!("the highest of these rates that kept the aims of {AIMS_SECONDS:?} s: {rate}");
    Ok(are_all_right)
}

async fn run(bench: &Bench, traffic: &Traffic, launcher: Option<&dyn Launcher>) -> Result<Summary> {
    let pool = Pool::open(bench, traffic.connections, spared_nodes(bench, &traffic.events)?, PATIENCE).await?;
    let additions = bench.additions().await?;
    // A later run on the same cluster has other literals and other ad hoc shapes.
    let draw = bench.workload.draw(!traffic.seed ^ (additions << 32));
    let (has_ad_hoc, schedule) = (draw.is_some(), schedule(&bench.queries()?, draw, traffic));
    let queries = schedule.iter().map(|(_, query)| &**query);
    let mut moved = if has_ad_hoc { Some(Moved::from_now(bench.connect(0).await?, queries).await?) } else { None };

    let duration = traffic.phases.iter().map(|phase| phase.duration).sum();
    let (timeline, before) = (Arc::new(Timeline::new(duration, additions)), Usage::so_far(&bench.processes));
    let shared = timeline.clone();
    let asked = tokio::spawn(pool.serve(timeline.started, schedule, move |client, query| ask(shared, client, query)));
    let events = join_all(traffic.events.iter().map(|&(at, event)| timeline.cause(at, event, bench, launcher)));
    let (asked, events) = tokio::select! {
        ended = join(asked, events) => ended,
        Some(never) = OptionFuture::from(moved.as_mut().map(Moved::follow)) => match never {},
    };
    let (asked, used) = (asked?, Usage::so_far(&bench.processes) - before);
    let moved = OptionFuture::from(moved.map(|moved| moved.report(asked.len()))).await;

    let outcomes = judged(bench, asked).await?;
    let marks = std::mem::take(&mut *timeline.marks.lock());
    report(&traffic.phases, &outcomes, &marks);
    let right = outcomes.iter().filter(|outcome| outcome.verdict == Verdict::Right).count();
    let [cpu, megabytes] = [used.cpu_seconds, used.loopback_bytes / 1e6].map(|all| all / outcomes.len().max(1) as f64);
    println!("{right} of {} right; for each, {cpu:.2} s of CPU and {megabytes:.1} MB on loopback", outcomes.len());
    moved.inspect(|line| println!("{line}"));
    let svg = picture(&traffic.phases, &outcomes, &marks)?;
    fs::write(&traffic.picture, svg).with_context(|| format!("cannot write {}", traffic.picture.display()))?;
    println!("the waits are drawn in {}", traffic.picture.display());
    events.into_iter().collect::<Result<()>>()?;

    let waits = CLASSES.map(|class| {
        let mut waits: Vec<_> = outcomes.iter().filter(|one| one.query.class == class).map(Outcome::seconds).collect();
        if waits.is_empty() { 0.0 } else { percentile(&mut waits, 0.99) }
    });
    let loads = marks.iter().filter(|mark| mark.event == Event::Loads);
    let longest_load = loads.map(|mark| mark.to - mark.from).max().unwrap_or_default();
    Ok(Summary { are_all_right: right == outcomes.len(), waits, longest_load, cpu_seconds: cpu })
}

fn schedule(queries: &[Arc<Query>], mut draw: Option<Draw>, traffic: &Traffic) -> Vec<(Duration, Arc<Query>)> {
    let (mut random, mut schedule, mut from) = (StdRng::seed_from_u64(traffic.seed), Vec::new(), Duration::ZERO);
    let halfway = traffic.phases.iter().map(|phase| phase.duration).sum::<Duration>() / 2;
    for phase in &traffic.phases {
        let due = arrivals(phase.per_hour / 3600.0, phase.duration, &mut random, |due, random| match &mut draw {
            Some(draw) => Arc::new(draw(from + due < halfway)),
            None => queries.choose_weighted(random, |query| query.weight).expect("the queries have weights").clone(),
        });
        schedule.extend(due.into_iter().map(|(due, query)| (from + due, query)));
        from += phase.duration;
    }
    schedule
}

async fn ask(timeline: Arc<Timeline>, client: Arc<Client>, query: Arc<Query>) -> Result<Reply> {
    let acknowledged = timeline.acknowledged.load(SeqCst);
    let messages = Ok(client.simple_query(&query.sql).await?);
    Ok(Reply { query, additions: acknowledged..=timeline.begun.load(SeqCst), messages })
}

async fn judged(bench: &Bench, asked: Vec<Done<Arc<Query>, Reply>>) -> Result<Vec<Outcome>> {
    let split = |Done { request: query, due, wait, result, .. }: Done<Arc<Query>, Reply>| {
        let failed = |error| Reply { query: query.clone(), additions: 0..=0, messages: Err(error) };
        (result.unwrap_or_else(failed), (query, due, wait))
    };
    let (replies, times): (Vec<_>, Vec<_>) = asked.into_iter().map(split).unzip();
    let verdicts = bench.with_oracle(move |oracle, workload| judge(oracle, workload, &replies)).await?;
    Ok(times
        .into_iter()
        .zip(verdicts)
        .map(|((query, due, wait), verdict)| Outcome { query, verdict, due, wait })
        .collect())
}
