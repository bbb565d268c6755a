//! What a crowd of heavy queries, or one slow node, does to the waits.

mod night;

use std::{
    cell::{Cell, RefCell},
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::{
    Bench, Launcher,
    judge::{Reply, Verdict, judge},
    percentile,
};
use crate::Query;

const HOGS: usize = 12;
const AT_ONCE: usize = 67;
const OTHER_USER: &str = "bench_other";

/// The slow node is stopped and runs for these times, in turn.
const STOPPED: Duration = Duration::from_millis(90);
const RUNNING: Duration = Duration::from_millis(9);
const RUNS_BESIDE_SLOW_NODE: usize = 3;

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    /// One user's queries, alone and then beside another who keeps twelve heavy ones going.
    Hog,
    /// Heavy queries one at a time, and then 67 at once.
    Burst,
    /// The longest heavy query, and then the same while the last node runs a tenth of the time.
    Straggler,
    /// One user's queries, alone and then beside that user's own rebuilds.
    Night,
}

impl std::str::FromStr for Trouble {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let all = [("hog", Self::Hog), ("burst", Self::Burst), ("straggler", Self::Straggler), ("night", Self::Night)];
        all.into_iter().find(|it| it.0 == name).map(|it| it.1).context("expected hog, burst, straggler or night")
    }
}

/// Measures each trouble in turn, and says whether all answers were right.
pub async fn crowds(bench: &Bench, troubles: &[Trouble], phase: Duration, launcher: &dyn Launcher) -> Result<bool> {
    // A query that the cluster has learned to answer from a derived table is not heavy any more.
    let settings = [&["shardline.reuse=off".into()], &bench.settings[..]].concat();
    let bench = Bench { settings, ..bench.clone() };
    let (heavy, others): (Vec<_>, _) = bench.queries()?.into_iter().partition(|query| query.class == "heavy");
    ensure!(!heavy.is_empty(), "none of these queries is heavy");
    let trial = Trial { additions: bench.additions().await?, bench, heavy, others, replies: RefCell::default() };
    for trouble in troubles {
        match trouble {
            Trouble::Hog => trial.hog(phase).await?,
            Trouble::Burst => trial.burst().await?,
            Trouble::Straggler => trial.straggler(launcher).await?,
            Trouble::Night => trial.night(phase).await?,
        }
    }
    let replies = trial.replies.take();
    let verdicts = trial.bench.with_oracle(move |oracle, workload| judge(oracle, workload, &replies)).await?;
    let counts = verdicts.iter().map(Verdict::to_string).counts();
    counts.iter().sorted().for_each(|(verdict, count)| println!("{count} answers: {verdict}"));
    Ok(verdicts.iter().all(|verdict| *verdict == Verdict::Right))
}

struct Trial {
    bench: Bench,
    additions: u64,
    heavy: Vec<Arc<Query>>,
    others: Vec<Arc<Query>>,
    replies: RefCell<Vec<Reply>>,
}

impl Trial {
    /// Gives the wait in seconds.
    async fn ask(&self, client: &Client, query: &Arc<Query>) -> f64 {
        let started = Instant::now();
        let messages = client.simple_query(&query.sql).await.map_err(Into::into);
        let (query, additions) = (query.clone(), self.additions..=self.additions);
        self.replies.borrow_mut().push(Reply { query, additions, messages });
        started.elapsed().as_secs_f64()
    }

    async fn ask_each(&self, client: &Client, queries: impl Iterator<Item = &Arc<Query>>) -> Vec<f64> {
        let mut waits = Vec::new();
        for query in queries {
            waits.push(self.ask(client, query).await);
        }
        waits
    }

    async fn clients(&self, count: usize) -> Result<Vec<Client>> {
        try_join_all((0..count).map(|number| self.bench.connect(number))).await
    }

    async fn hog(&self, phase: Duration) -> Result<()> {
        let (hogs, password) = (self.clients(HOGS).await?, RandomState::new().hash_one(0));
        let create =
            format!("DROP USER IF EXISTS {OTHER_USER}; CREATE USER {OTHER_USER} PASSWORD '{password:x}' RIGHTS read");
        hogs[0].batch_execute(&create).await?;
        let dsn = &self.bench.dsns[0];
        let dsn = format!("{dsn}{}user={OTHER_USER}&password={password:x}", if dsn.contains('?') { '&' } else { '?' });
        let other = Bench { dsns: vec![dsn], ..self.bench.clone() }.connect(0).await?;
        let until = |end: Instant| move |_: &&Arc<Query>| Instant::now() < end;
        let ask = |end| self.ask_each(&other, self.others.iter().cycle().take_while(until(end)));

        self.ask_each(&other, self.others.iter()).await;
        let alone = ask(Instant::now() + phase).await;
        let end = Instant::now() + phase;
        let hog = |(at, client)| self.ask_each(client, self.heavy.iter().cycle().skip(at).take_while(until(end)));
        let (beside, _) = tokio::join!(ask(end), join_all(hogs.iter().enumerate().map(hog)));
        for class in self.others.iter().take(alone.len().min(beside.len())).map(|query| query.class).unique() {
            let [(alone, _), (beside, count)] = [&alone, &beside].map(|waits| {
                let waits = waits.iter().zip(self.others.iter().cycle()).filter(|(_, query)| query.class == class);
                let mut waits = waits.map(|(wait, _)| *wait).collect_vec();
                (percentile(&mut waits, 0.99), waits.len())
            });
            println!(
                "slowest 1% of {count} {class} queries beside {HOGS} heavy ones: {beside:.3} s, {:.2} times the {alone:.3} s alone",
                beside / alone
            );
        }
        Ok(hogs[0].batch_execute(&format!("DROP USER {OTHER_USER}")).await?)
    }

    /// The first round only warms the caches.
    async fn heavy_alone(&self, client: &Client) -> Vec<f64> {
        self.ask_each(client, self.heavy.iter()).await;
        self.ask_each(client, self.heavy.iter()).await
    }

    async fn burst(&self) -> Result<()> {
        let clients = self.clients(AT_ONCE).await?;
        let sum: f64 = self.heavy_alone(&clients[0]).await.iter().cycle().take(AT_ONCE).sum();
        let asked = clients.iter().zip(self.heavy.iter().cycle()).map(|(client, query)| self.ask(client, query));
        let last = percentile(&mut join_all(asked).await, 1.0);
        println!("{AT_ONCE} heavy queries at once: {last:.1} s, {:.2} times the {sum:.1} s one at a time", last / sum);
        Ok(())
    }

    async fn straggler(&self, launcher: &dyn Launcher) -> Result<()> {
        let (client, node, is_over) = (self.bench.connect(0).await?, self.bench.dsns.len() - 1, Cell::new(false));
        let waits = self.heavy_alone(&client).await;
        let (query, well) = self.heavy.iter().zip(waits).max_by(|a, b| a.1.total_cmp(&b.1)).context("no query")?;
        let ask = async {
            let waits = self.ask_each(&client, std::iter::repeat_n(query, RUNS_BESIDE_SLOW_NODE)).await;
            is_over.set(true);
            Ok(waits)
        };
        let slow_down = async {
            while !is_over.get() {
                for (is_paused, time) in [(true, STOPPED), (false, RUNNING)] {
                    launcher.set_paused(node, is_paused)?;
                    sleep(time).await;
                }
            }
            anyhow::Ok(())
        };
        let (waits, ()) = tokio::try_join!(ask, slow_down)?;
        let ratios = waits.iter().map(|wait| format!("{:.2}", wait / well)).join(", then ");
        println!("{} while a node runs a tenth of the time: {ratios} times its {well:.2} s", query.name);
        Ok(())
    }
}
