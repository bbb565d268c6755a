//! What happens to the cluster while the queries run.

use std::{
    collections::HashSet,
    path::PathBuf,
    str::FromStr,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{future::BoxFuture, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_postgres::Client;

use super::Bench;
use crate::{Write, client::number, load::copy, rows};

pub const ADDITION_EVERY: Duration = Duration::from_secs(60);

/// A COPY fails if a node does, and its client must send the rows again.
const LOAD_TRIES: u32 = 5;

/// Longer than any failure detector should need.
const PAUSE_FOR: Duration = Duration::from_secs(30);

/// A rebalance is over when this many looks, a second apart, find no move.
const STILL_LOOKS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// From now on, a transaction a minute adds rows, and in the harder mix corrects others.
    Loads,
    /// Nodes join, enough to take a tenth of the shards.
    Rebalance,
    /// The last node is killed.
    Kill,
    /// The last node but one is stopped for a while.
    Pause,
}

/// Whoever has the nodes' processes in hand. A node is known by its position among the bench's.
pub trait Launcher: Send + Sync {
    fn add(&self, nodes: usize) -> BoxFuture<'_, Result<()>>;
    fn kill(&self, node: usize) -> Result<()>;
    fn set_paused(&self, node: usize, paused: bool) -> Result<()>;
    /// Where the nodes keep their data.
    fn directories(&self) -> Result<Vec<PathBuf>>;
}

/// Makes events happen, and keeps what the judge and the picture must know of them.
pub struct Timeline {
    pub started: Instant,
    end: Instant,
    /// Additions whose COMMIT was sent, and those of them that were acknowledged.
    pub begun: AtomicU64,
    pub acknowledged: AtomicU64,
    pub marks: Mutex<Vec<Mark>>,
}

pub struct Mark {
    pub event: Event,
    /// Since the start.
    pub from: Duration,
    pub to: Duration,
    pub note: String,
}

impl Timeline {
    pub fn new(duration: Duration, additions: u64) -> Self {
        let (started, marks) = (Instant::now(), Mutex::default());
        Self { started, end: started + duration, begun: additions.into(), acknowledged: additions.into(), marks }
    }

    pub async fn cause(
        &self,
        at: Duration,
        event: Event,
        bench: &Bench,
        launcher: Option<&dyn Launcher>,
    ) -> Result<()> {
        sleep_until(self.started + at).await;
        let (launcher, nodes) = (launcher.context("the cluster is not ours to change"), bench.dsns.len());
        let note = match event {
            Event::Loads => return self.loads(bench).await,
            Event::Rebalance => return self.rebalance(bench, launcher?).await,
            Event::Kill => launcher?.kill(nodes - 1).map(|()| format!("killed node {nodes}"))?,
            Event::Pause => {
                let launcher = launcher?;
                launcher.set_paused(nodes - 2, true)?;
                sleep(PAUSE_FOR).await;
                launcher.set_paused(nodes - 2, false).map(|()| format!("paused node {}", nodes - 1))?
            }
        };
        self.mark(event, at, note);
        Ok(())
    }

    async fn loads(&self, bench: &Bench) -> Result<()> {
        let mut due = Instant::now();
        while due < self.end {
            sleep_until(due).await;
            let (from, number) = (self.started.elapsed(), self.acknowledged.load(SeqCst));
            let mut tries = 1;
            let (client, bytes) = loop {
                match send_addition(bench, number).await {
                    Err(_) if tries < LOAD_TRIES => tries += 1,
                    sent => break sent.context("a load failed")?,
                }
                sleep(Duration::from_secs(1)).await;
            };
            self.begun.store(number + 1, SeqCst);
            client.batch_execute("COMMIT").await.context("a load may or may not have been committed")?;
            self.acknowledged.store(number + 1, SeqCst);
            self.mark(Event::Loads, from, format!("loaded {:.1} MB at try {tries}", bytes as f64 / 1e6));
            due += ADDITION_EVERY;
        }
        Ok(())
    }

    async fn rebalance(&self, bench: &Bench, launcher: &dyn Launcher) -> Result<()> {
        let (from, client) = (self.started.elapsed(), bench.connect(0).await?);
        let replicas = async || -> Result<HashSet<_>> {
            Ok(HashSet::from_iter(
                rows(&client, "SELECT shard, node FROM shardline.shards WHERE state <> 'copying'").await?,
            ))
        };
        let before = replicas().await?;
        launcher.add(bench.dsns.len().div_ceil(9)).await?;
        let (mut still, mut to) = (0, self.started.elapsed());
        while still < STILL_LOOKS && Instant::now() < self.end {
            sleep(Duration::from_secs(1)).await;
            still += 1;
            // Under overload the cluster may refuse to say.
            if !matches!(number(&client, "SELECT count(*) FROM shardline.moves").await, Ok(0)) {
                (still, to) = (0, self.started.elapsed());
            }
        }
        let percent = 100.0 * replicas().await?.difference(&before).count() as f64 / before.len() as f64;
        let note = format!("moved {percent:.1}% of the replicas{}", if still == 0 { ", and was not done" } else { "" });
        self.marks.lock().push(Mark { event: Event::Rebalance, from, to, note });
        Ok(())
    }

    fn mark(&self, event: Event, from: Duration, note: String) {
        self.marks.lock().push(Mark { event, from, to: self.started.elapsed(), note });
    }
}

/// How many of the first nodes clients may use. One whose own node is lost must connect again, which is not what is measured.
pub fn spared_nodes(bench: &Bench, events: &[(Duration, Event)]) -> Result<usize> {
    let has_faults = events.iter().any(|(_, event)| matches!(event, Event::Kill | Event::Pause));
    ensure!(!has_faults || bench.dsns.len() >= 5, "faults need five nodes");
    Ok(bench.dsns.len() - if has_faults { 2 } else { 0 })
}

/// Gives a connection whose transaction is ready to commit, and the bytes sent.
async fn send_addition(bench: &Bench, number: u64) -> Result<(Client, u64)> {
    let workload = bench.workload.clone();
    let writes = tokio::task::spawn_blocking(move || workload.addition(number)).await?;
    let (client, mut bytes) = (bench.connect(0).await?, 0);
    client.batch_execute("BEGIN").await?;
    for write in writes {
        match write {
            Write::Insert { table, csv } => bytes += copy(&client, table, stream::iter([Ok(csv.into())])).await?,
            Write::Sql(sql) => client.batch_execute(&sql).await?,
        }
    }
    Ok((client, bytes))
}

impl FromStr for Event {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name {
            "loads" => Self::Loads,
            "rebalance" => Self::Rebalance,
            "kill" => Self::Kill,
            "pause" => Self::Pause,
            _ => bail!("the events are loads, rebalance, kill and pause"),
        })
    }
}
