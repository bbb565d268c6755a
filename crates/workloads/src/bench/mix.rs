use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{sync::mpsc, task::JoinSet};

use super::{Question, Target, Verdict, outside::loopback_bytes, percentile};

pub struct Traffic {
    pub per_hour: f64,
    pub duration: Duration,
    pub connections: usize,
    pub seed: u64,
}

/// Queries arrive at random, by their weights, however slow the cluster is. Says whether all were right.
///
/// A wait counts from the moment when the query was due, and a query that fails waits for ever.
pub async fn mix(target: &Target, variants: Vec<Vec<Question>>, traffic: &Traffic) -> Result<bool> {
    let questions: Vec<_> = variants.into_iter().flatten().map(Arc::new).collect();
    let (give_back, mut idle) = mpsc::channel(traffic.connections);
    for client in try_join_all((0..traffic.connections).map(|number| target.connect(number))).await? {
        give_back.try_send(client).expect("there is room for every connection");
    }

    let (mut dice, mut asked) = (StdRng::seed_from_u64(traffic.seed), JoinSet::new());
    let (started, loopback_before) = (Instant::now(), loopback_bytes());
    let mut due = started;
    loop {
        due += Duration::from_secs_f64(-(1.0 - dice.random::<f64>()).ln() * 3600.0 / traffic.per_hour);
        if due >= started + traffic.duration {
            break;
        }
        let question = questions.choose_weighted(&mut dice, |question| question.query.weight)?.clone();
        tokio::time::sleep_until(due.into()).await;
        let (client, give_back) = (idle.recv().await.expect("we hold a sender"), give_back.clone());
        asked.spawn(async move {
            let (verdict, arrived) = question.ask(&client).await;
            give_back.try_send(client).ok();
            (question, verdict, arrived - due)
        });
    }

    let outcomes = asked.join_all().await;
    let (mut waits, mut right) = (BTreeMap::<_, Vec<_>>::new(), 0);
    for (question, verdict, wait) in &outcomes {
        let seconds = if *verdict == Verdict::Right {
            right += 1;
            wait.as_secs_f64()
        } else {
            println!("{}: {verdict}", question.query.name);
            f64::INFINITY
        };
        for class in [question.query.class, "all"] {
            waits.entry(class).or_default().push(seconds);
        }
    }
    println!("{:8} {:>8} {:>9} {:>9} {:>10}", "", "queries", "median s", "p99 s", "longest s");
    for (class, waits) in waits.iter_mut().rev() {
        let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| percentile(waits, share));
        println!("{class:8} {:8} {median:9.3} {p99:9.3} {longest:10.3}", waits.len());
    }
    let megabytes = (loopback_bytes() - loopback_before) as f64 / 1e6 / outcomes.len().max(1) as f64;
    println!("{right} of {} right; {megabytes:.3} MB a query on loopback", outcomes.len());
    Ok(right == outcomes.len())
}
