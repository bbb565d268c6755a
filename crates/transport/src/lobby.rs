//! Where connections wait until they have proven who they are.
//!
//! If a full lobby stopped accepting, silent strangers could keep everybody out. So a newcomer takes the place of the
//! longest waiter from the address that has the most.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout_at},
};

/// Nobody is turned out sooner, so that a crowd of real clients does not turn one another out.
const GRACE: Duration = Duration::from_millis(500);

/// Accepting fails when the node is out of file descriptors, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The next connection, however long the node must wait to be able to take one.
pub async fn accept(listener: &TcpListener) -> (TcpStream, IpAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => return (socket, from.ip()),
            Err(error) => tracing::warn!(%error, at = ?listener.local_addr().ok(), "cannot accept a connection"),
        }
        sleep(ACCEPT_PAUSE).await;
    }
}

pub struct Lobby {
    places: Arc<Semaphore>,
    patience: Duration,
    waiting: Arc<Mutex<Waiting>>,
}

/// By address, and then by the order of arrival.
#[derive(Default)]
struct Waiting {
    arrivals: u64,
    from: HashMap<IpAddr, BTreeMap<u64, (Instant, Arc<Notify>)>>,
}

pub struct Place {
    waiting: Arc<Mutex<Waiting>>,
    address: IpAddr,
    arrival: u64,
    deadline: Instant,
    turned_out: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

impl Lobby {
    /// Nobody stays for longer than `patience`, however empty it is.
    pub fn new(places: usize, patience: Duration) -> Self {
        Self { places: Arc::new(Semaphore::new(places)), patience, waiting: Arc::default() }
    }

    /// Waits for no longer than `GRACE`.
    pub async fn enter(&self, address: IpAddr) -> Place {
        let mut free = std::pin::pin!(self.places.clone().acquire_owned());
        let permit = match self.next_to_go() {
            Some((since, turn_out)) => match timeout_at(since + GRACE, &mut free).await {
                Ok(permit) => permit,
                Err(_) => {
                    turn_out.notify_one();
                    free.await
                }
            },
            None => free.await,
        };
        let (now, turned_out, mut waiting) = (Instant::now(), Arc::new(Notify::new()), self.waiting.lock());
        waiting.arrivals += 1;
        let (arrival, deadline) = (waiting.arrivals, now + self.patience);
        waiting.from.entry(address).or_default().insert(arrival, (now, turned_out.clone()));
        let _permit = permit.expect("it is never closed");
        Place { waiting: self.waiting.clone(), address, arrival, deadline, turned_out, _permit }
    }

    fn next_to_go(&self) -> Option<(Instant, Arc<Notify>)> {
        if self.places.available_permits() > 0 {
            return None;
        }
        let waiting = self.waiting.lock();
        let firsts = waiting.from.values().filter_map(|crowd| Some((crowd.len(), crowd.first_key_value()?)));
        firsts.max_by_key(|(count, (arrival, _))| (*count, u64::MAX - **arrival)).map(|(_, (_, first))| first.clone())
    }
}

impl Place {
    /// Runs `greeting`, unless the place is lost first.
    pub async fn hold_for<T>(self, greeting: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = timeout_at(self.deadline, greeting) => outcome.ok(),
            () = self.turned_out.notified() => None,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut waiting = self.waiting.lock();
        let crowd = waiting.from.entry(self.address).or_default();
        crowd.remove(&self.arrival);
        if crowd.is_empty() {
            waiting.from.remove(&self.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_most_crowded_address_loses_its_oldest_place() {
        let (lobby, mut waiters) = (Lobby::new(3, Duration::from_secs(3600)), Vec::new());
        for host in [1, 2, 2, 2, 3] {
            let place = lobby.enter([10, 0, 0, host].into()).await;
            waiters.push(tokio::spawn(place.hold_for(std::future::pending::<()>())));
        }
        let gone: Vec<_> = waiters.iter().map(|waiter| waiter.is_finished()).collect();
        assert_eq!(gone, [false, true, true, false, false]);
    }
}
