//! Where connections wait until they have proven who they are.
//!
//! A lobby never stops accepting, since the kernel's backlog serves strangers and users alike, in order. A connection for
//! which there is no place stands in line, unread, where it costs only its descriptor. Places go to the address that has
//! fewest, and are taken from the one that has most. Among equals the newest goes first, so it never waits for a crowd that
//! came before it.
//!
//! Lobbies shrink when clients hold many of the process's descriptors, so that the two together never take all.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};

use fairness::{
    ClaimId, FairSemaphore, Limits,
    Standing::{Holding, Waiting},
};
use memory::HeldDescriptor;
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};

/// Nobody is turned out sooner, so that a crowd of real clients does not turn one another out.
const GRACE: Duration = Duration::from_millis(500);

/// While some stand in line, this is how soon the end of a grace or of their patience is noticed.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The line is half as long as there are places. But even a small lobby has room for a large team that reconnects at once.
const LEAST_ROOM: usize = 768;

/// A line may take this part of the process's descriptors. The three lobbies then take less than half with their places.
const LINE_DESCRIPTORS_DIVISOR: usize = 32;

/// However much clients hold, a lobby keeps this part of its size.
const LEAST_SIZE: f64 = 0.125;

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

/// One in `divisor` of the files and sockets that this process may have open.
pub fn share_of_descriptors(divisor: usize) -> usize {
    let limit = getrlimit(Resource::RLIMIT_NOFILE).ok().and_then(|(soft, _)| usize::try_from(soft).ok());
    limit.unwrap_or(usize::MAX).div_ceil(divisor)
}

/// The part of its full size that each lobby may have, so that lobbies and clients leave a quarter of the descriptors for
/// segments and other nodes.
fn size_beside(held_by_clients: usize, limit: usize) -> f64 {
    ((0.75 - held_by_clients as f64 / limit as f64) / 0.5).clamp(LEAST_SIZE, 1.0)
}

/// What counts as one address. An IPv6 host may use any that begins with its network's 64 bits.
pub fn host_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

pub struct Lobby<S = TcpStream> {
    places: usize,
    longest_line: usize,
    /// The part of both that it may use just now.
    size: f64,
    patience: Duration,
    /// With when each came.
    line: BTreeMap<ClaimId, (Instant, S, IpAddr)>,
    inside: Arc<Inside>,
}

struct Inside {
    places: Mutex<FairSemaphore<IpAddr, Holder>>,
    left: Notify,
}

struct Holder {
    since: Instant,
    turn_out: Arc<Notify>,
}

pub struct Place {
    inside: Arc<Inside>,
    id: ClaimId,
    deadline: Instant,
    turned_out: Arc<Notify>,
}

impl Lobby {
    /// Accepts connections until one of them has a place.
    pub async fn next(&mut self, listener: &TcpListener) -> (TcpStream, IpAddr, Place) {
        let mut next_look = Instant::now();
        loop {
            if next_look <= Instant::now() {
                self.expire(Instant::now());
                self.resize(size_beside(HeldDescriptor::count(), share_of_descriptors(1)));
                next_look = Instant::now() + LOOK_EVERY;
            }
            if let Some(admitted) = self.admit(Instant::now()) {
                return admitted;
            }
            let may_shrink = self.inside.places.lock().held() > part_of(self.places, LEAST_SIZE);
            tokio::select! {
                biased;
                () = self.inside.left.notified(), if !self.line.is_empty() => {}
                (socket, from) = accept(listener) => self.arrive(socket, from, Instant::now()),
                () = sleep(LOOK_EVERY), if !self.line.is_empty() || may_shrink => {}
            }
        }
    }
}

impl<S> Lobby<S> {
    /// Nobody stands in line, or keeps a place, for longer than `patience`. The places take at most one in `divisor` of the
    /// process's descriptors.
    pub fn new(places: usize, divisor: usize, patience: Duration) -> Self {
        let descriptors = share_of_descriptors(LINE_DESCRIPTORS_DIVISOR);
        let places = places.min(share_of_descriptors(divisor));
        let longest_line = LEAST_ROOM.saturating_sub(places).max(places / 2).min(descriptors);
        let inside = Arc::new(Inside { places: FairSemaphore::new(Limits::default()).into(), left: Notify::new() });
        Self { places, longest_line, size: 1.0, patience, line: BTreeMap::new(), inside }
    }

    fn arrive(&mut self, socket: S, from: IpAddr, now: Instant) {
        let id =
            self.inside.places.lock().enqueue(host_of(from), 1, 1, Holder { since: now, turn_out: Arc::default() });
        self.line.insert(id, (now, socket, from));
        self.shorten_line();
    }

    fn shorten_line(&mut self) {
        let mut places = self.inside.places.lock();
        while self.line.len() > part_of(self.longest_line, self.size) {
            let Some(id) = places.of_greediest(Waiting).next() else { break };
            drop((places.remove(id), self.line.remove(&id)));
        }
    }

    /// Those for whom there is no room any more get no grace.
    fn resize(&mut self, size: f64) {
        self.size = size;
        self.shorten_line();
        let mut places = self.inside.places.lock();
        while places.held() > part_of(self.places, size) {
            let Some(id) = places.of_greediest(Holding).next() else { break };
            places.remove(id).inspect(|holder| holder.turn_out.notify_one());
        }
    }

    fn expire(&mut self, now: Instant) {
        while let Some(oldest) = self.line.first_entry().filter(|oldest| oldest.get().0 + self.patience <= now) {
            self.inside.places.lock().remove(oldest.remove_entry().0);
        }
    }

    /// The next in line, if a place is free. If none is, it may tell a holder to leave.
    fn admit(&mut self, now: Instant) -> Option<(S, IpAddr, Place)> {
        let mut places = self.inside.places.lock();
        let id = places.newest_in_turn()?;
        if places.held() >= part_of(self.places, self.size) {
            let first = &places[places.of_greediest(Holding).next()?];
            let has_more = places.held_by(&first.key) > places.held_by(&places[id].key) + 1;
            if first.value.since + GRACE <= now && (first.id < id || has_more) {
                first.value.turn_out.notify_one();
            }
            return None;
        }
        let (_, socket, from) = self.line.remove(&id)?;
        places.grant(id);
        places[id].value.since = now;
        let (deadline, turned_out) = (now + self.patience, places[id].value.turn_out.clone());
        Some((socket, from, Place { inside: self.inside.clone(), id, deadline, turned_out }))
    }
}

fn part_of(count: usize, size: f64) -> usize {
    (count as f64 * size).ceil() as usize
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
        self.inside.places.lock().remove(self.id);
        self.inside.left.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each group of hosts arrives at once, a grace after the one before. Gives the positions of those who have the three
    /// places a grace after the last, and how many then stand in line.
    fn outcome(groups: &[&[u8]]) -> (Vec<usize>, usize) {
        let (mut lobby, mut now) = (Lobby::new(3, 1, Duration::from_secs(3600)), Instant::now());
        let (mut holders, mut positions) = (BTreeMap::<usize, Place>::new(), 0..);
        lobby.longest_line = 8;
        for group in groups.iter().chain([&&[][..]]) {
            for host in group.iter().map(Some).chain([None; 8]) {
                host.inspect(|&&host| lobby.arrive(positions.next().unwrap(), [10, 0, 0, host].into(), now));
                for _ in 0..2 {
                    holders.extend(lobby.admit(now).map(|(position, _, place)| (position, place)));
                    holders.retain(|_, place| !std::pin::pin!(place.turned_out.notified()).enable());
                }
            }
            now += GRACE;
        }
        (holders.into_keys().collect(), lobby.line.len())
    }

    #[test]
    fn the_most_crowded_address_loses_its_oldest_place() {
        assert_eq!(outcome(&[&[1, 2, 2], &[2], &[3]]), (vec![0, 3, 4], 0));
    }

    #[test]
    fn a_lobby_shrinks_at_once_when_clients_hold_many_descriptors() {
        let (mut lobby, now) = (Lobby::new(16, 1, Duration::from_secs(3600)), Instant::now());
        lobby.longest_line = 8;
        let arrive = |host| {
            lobby.arrive((), [10, 0, 0, host].into(), now);
            lobby.admit(now)
        };
        let holders: Vec<_> = [1].into_iter().chain([9; 30]).filter_map(arrive).collect();
        for (held, places, line) in [(25, 16, 8), (50, 8, 4), (100, 2, 1)] {
            lobby.resize(size_beside(held, 100));
            assert_eq!((lobby.inside.places.lock().held(), lobby.line.len()), (places, line));
        }
        let stays = |(.., place): &(_, _, Place)| !std::pin::pin!(place.turned_out.notified()).enable();
        assert_eq!(
            Vec::from_iter(holders.into_iter().filter(stays).map(|it| it.1)),
            [[10, 0, 0, 1], [10, 0, 0, 9]].map(IpAddr::from)
        );
    }

    #[test]
    fn a_newcomer_waits_for_one_grace_whatever_crowd_came_before_it_and_the_line_is_bounded() {
        let (one_host, many_hosts) = ([9; 100], Vec::from_iter(100..200));
        for (crowd, newcomer) in [(&one_host[..], 1), (&one_host, 9), (&many_hosts, 1)] {
            let (holders, line) = outcome(&[&[crowd, &[newcomer]].concat()]);
            assert!(holders.contains(&100) && line <= 8, "{holders:?} {line}");
        }
        assert!(outcome(&[&[&[9; 3], &[1][..], &one_host].concat()]).0.contains(&3));
    }
}
