//! Where connections wait until they have proven who they are.
//!
//! A lobby never stops accepting, since the kernel's backlog serves strangers and users alike, in order. A connection for
//! which there is no place stands in line, unread, where it costs only its descriptor. Places go to the address that has
//! fewest, and are taken from the one that has most. Among equals the newest goes first, so it never waits for a crowd that
//! came before it.
//!
//! Lobbies shrink when clients hold many of the process's descriptors, so that the two together never take all.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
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
    arrivals: u64,
    /// With when each came.
    line: Crowds<(Instant, S, IpAddr)>,
    inside: Arc<Inside>,
}

#[derive(Default)]
struct Inside {
    /// With when each got its place, and the means to turn it out.
    holders: Mutex<Crowds<(Instant, Arc<Notify>)>>,
    left: Notify,
}

/// By host, and then by the order of arrival.
struct Crowds<T> {
    from: HashMap<IpAddr, BTreeMap<u64, T>>,
    len: usize,
}

pub struct Place {
    inside: Arc<Inside>,
    host: IpAddr,
    arrival: u64,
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
            let may_shrink = self.inside.holders.lock().len > part_of(self.places, LEAST_SIZE);
            tokio::select! {
                biased;
                () = self.inside.left.notified(), if self.line.len > 0 => {}
                (socket, from) = accept(listener) => self.arrive(socket, from, Instant::now()),
                () = sleep(LOOK_EVERY), if self.line.len > 0 || may_shrink => {}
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
        Self { places, longest_line, size: 1.0, patience, arrivals: 0, line: Crowds::default(), inside: Arc::default() }
    }

    fn arrive(&mut self, socket: S, from: IpAddr, now: Instant) {
        self.arrivals += 1;
        self.line.insert(host_of(from), self.arrivals, (now, socket, from));
        self.shorten_line();
    }

    fn shorten_line(&mut self) {
        while self.line.len > part_of(self.longest_line, self.size)
            && let Some((host, arrival, _)) = self.line.first_of_largest()
        {
            self.line.remove(host, arrival);
        }
    }

    /// Those for whom there is no room any more get no grace.
    fn resize(&mut self, size: f64) {
        self.size = size;
        self.shorten_line();
        let mut holders = self.inside.holders.lock();
        while holders.len > part_of(self.places, size)
            && let Some((host, arrival, (_, turn_out))) = holders.first_of_largest()
        {
            turn_out.notify_one();
            holders.remove(host, arrival);
        }
    }

    fn expire(&mut self, now: Instant) {
        let Crowds { from, len } = &mut self.line;
        from.retain(|_, crowd| {
            while let Some(oldest) = crowd.first_entry().filter(|oldest| oldest.get().0 + self.patience <= now) {
                oldest.remove();
                *len -= 1;
            }
            !crowd.is_empty()
        });
    }

    /// The next in line, if a place is free. If none is, it may tell a holder to leave.
    fn admit(&mut self, now: Instant) -> Option<(S, IpAddr, Place)> {
        let mut holders = self.inside.holders.lock();
        let newest = self.line.from.iter().filter_map(|(host, crowd)| Some((*host, *crowd.last_key_value()?.0)));
        let (host, arrival) = newest.min_by_key(|&(host, arrival)| (holders.count(host), Reverse(arrival)))?;
        if holders.len >= part_of(self.places, self.size) {
            let (busiest, first, (since, turn_out)) = holders.first_of_largest()?;
            if *since + GRACE <= now && (first < arrival || holders.count(busiest) > holders.count(host) + 1) {
                turn_out.notify_one();
            }
            return None;
        }
        let ((_, socket, from), turned_out) = (self.line.remove(host, arrival)?, Arc::new(Notify::new()));
        holders.insert(host, arrival, (now, turned_out.clone()));
        let deadline = now + self.patience;
        Some((socket, from, Place { inside: self.inside.clone(), host, arrival, deadline, turned_out }))
    }
}

fn part_of(count: usize, size: f64) -> usize {
    (count as f64 * size).ceil() as usize
}

impl<T> Default for Crowds<T> {
    fn default() -> Self {
        Self { from: HashMap::new(), len: 0 }
    }
}

impl<T> Crowds<T> {
    fn insert(&mut self, host: IpAddr, arrival: u64, entry: T) {
        self.from.entry(host).or_default().insert(arrival, entry);
        self.len += 1;
    }

    fn remove(&mut self, host: IpAddr, arrival: u64) -> Option<T> {
        let crowd = self.from.get_mut(&host)?;
        let entry = crowd.remove(&arrival)?;
        if crowd.is_empty() {
            self.from.remove(&host);
        }
        self.len -= 1;
        Some(entry)
    }

    fn count(&self, host: IpAddr) -> usize {
        self.from.get(&host).map_or(0, BTreeMap::len)
    }

    fn first_of_largest(&self) -> Option<(IpAddr, u64, &T)> {
        let firsts = self.from.iter().filter_map(|(host, crowd)| Some((crowd.len(), host, crowd.first_key_value()?)));
        let (_, host, (arrival, entry)) = firsts.max_by_key(|&(count, _, (arrival, _))| (count, Reverse(arrival)))?;
        Some((*host, *arrival, entry))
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
        self.inside.holders.lock().remove(self.host, self.arrival);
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
        (holders.into_keys().collect(), lobby.line.len)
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
            assert_eq!((lobby.inside.holders.lock().len, lobby.line.len), (places, line));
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
