//! Requests that arrive on a schedule, however slow the cluster is.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};
use tokio_postgres::Client;

use super::Bench;

/// A request that has taken this long has failed, so that a run always ends.
pub const GIVE_UP: Duration = Duration::from_secs(600);

/// Nodes limit how many clients may be logging in.
const LOGINS_AT_ONCE: usize = 32;

/// Connections that requests queue for. Each takes the one that has been idle longest.
pub struct Pool {
    bench: Bench,
    /// Each with the position of its node.
    idle: Mutex<VecDeque<(usize, Arc<Client>)>>,
    turns: Semaphore,
    /// A request that has had no connection for this long has failed.
    patience: Duration,
}

pub struct Done<T, R> {
    pub request: T,
    /// Since the start.
    pub due: Duration,
    /// How much of the wait passed before the driver got round to the request.
    pub late: Duration,
    /// From when it was due.
    pub wait: Duration,
    pub result: Result<R>,
}

/// The times of a Poisson process, each with what `make` makes of it.
pub fn arrivals<T>(
    per_second: f64,
    duration: Duration,
    random: &mut StdRng,
    mut make: impl FnMut(Duration, &mut StdRng) -> T,
) -> Vec<(Duration, T)> {
    let (mut arrivals, mut seconds) = (Vec::new(), 0.0);
    loop {
        seconds -= (1.0 - random.random::<f64>()).ln() / per_second;
        match Duration::try_from_secs_f64(seconds) {
            Ok(due) if due < duration => arrivals.push((due, make(due, random))),
            _ => return arrivals,
        }
    }
}

impl Pool {
    /// Spreads the connections evenly over the first `nodes`.
    pub async fn open(bench: &Bench, connections: usize, nodes: usize, patience: Duration) -> Result<Arc<Self>> {
        let step = (nodes as f64 / connections as f64).max(1.0);
        let positions = (0..connections).map(|number| (number as f64 * step) as usize % nodes);
        let open = async |node| anyhow::Ok((node, Arc::new(bench.connect(node).await?)));
        let idle = Mutex::new(stream::iter(positions).map(open).buffered(LOGINS_AT_ONCE).try_collect().await?);
        Ok(Arc::new(Self { bench: bench.clone(), idle, turns: Semaphore::new(connections), patience }))
    }

    /// Starts each request when it is due. Gives them all in that order, once the last has ended.
    pub async fn serve<T, R, F>(
        self: Arc<Self>,
        started: Instant,
        arrivals: Vec<(Duration, T)>,
        work: impl FnOnce(Arc<Client>, T) -> F + Clone + Send + 'static,
    ) -> Vec<Done<T, R>>
    where
        T: Clone + Send + 'static,
        R: Send + 'static,
        F: Future<Output = Result<R>> + Send,
    {
        let (mut running, mut done) = (JoinSet::new(), Vec::with_capacity(arrivals.len()));
        for (due, request) in arrivals {
            sleep_until(started + due).await;
            let (pool, work, copy) = (self.clone(), work.clone(), request.clone());
            running.spawn(async move {
                let late = started.elapsed() - due;
                let result = pool.lend(move |client| work(client, copy)).await;
                Done { request, due, late, wait: started.elapsed() - due, result }
            });
            done.extend(std::iter::from_fn(|| running.try_join_next()).map(|one| one.expect("a request panicked")));
        }
        done.extend(running.join_all().await);
        done.sort_by_key(|one| one.due);
        done
    }

    async fn lend<R, F: Future<Output = Result<R>>>(&self, work: impl FnOnce(Arc<Client>) -> F) -> Result<R> {
        let turn = timeout(self.patience, self.turns.acquire()).await;
        let _turn = turn.map_err(|_| anyhow!("never sent, since no connection was free for {:?}", self.patience))??;
        let (node, mut client) = self.idle.lock().pop_front().expect("there is a connection for every turn");
        let result = timeout(GIVE_UP, work(client.clone())).await;
        if (result.is_err() || client.is_closed())
            && let Ok(Ok(another)) = timeout(self.patience, self.bench.connect(node)).await
        {
            client = Arc::new(another);
        }
        self.idle.lock().push_back((node, client));
        result.map_err(|_| anyhow!("no answer in {GIVE_UP:?}"))?
    }
}
