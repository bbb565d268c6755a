//! Tells a lost link from a lost node, and goes around the link.
//!
//! When a peer falls silent or cannot be dialed, a few other nodes are asked to probe it, as in the SWIM protocol. If one
//! of them reaches it and we still cannot, our connections to it go through that node (`relay`) until the link is back.
//! That node may have a detour of its own to the peer, so nodes that are linked only as a ring or a chain find each other.
//! So nothing above the transport has to deal with a peer that only some nodes can reach.

use std::{
    collections::HashMap,
    net::SocketAddr,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use memory::{Tasks, TheNode};
use model::{NodeId, hash::remix};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    Transport, UNIDENTIFIED,
    connection::Connection,
    node::TransportNode,
    relay::{self, Reach},
};

/// Nodes that are asked to probe a peer in one search. One may be down itself, and the next search asks others.
const RELAYS_ASKED: usize = 3;

/// A node that has lost a whole machine, or its own network, finds many peers silent at once.
const SEARCHES_AT_ONCE: usize = 4;

/// A busy machine is slow to answer any probe. So a direct one gets so many times as long as the relayed one took, on top.
const SLOWER_THAN_RELAYED: u32 = 4;

pub struct Detours {
    /// The peers whose link is in question. Each has a task that looks after it.
    links: Mutex<HashMap<NodeId, Link>>,
    searches: Arc<Semaphore>,
}

struct Link {
    relay: Option<(NodeId, SocketAddr)>,
    /// The connection that last gave reason to look. It is `Weak::new` if another node did.
    alarm: watch::Sender<Weak<Connection>>,
}

#[derive(Clone, Copy)]
enum Route {
    Direct,
    Through(NodeId, SocketAddr),
    /// It is the peer that is gone, or our own network.
    Unknown,
}

impl Detours {
    pub fn new() -> Self {
        Self { links: Mutex::default(), searches: Arc::new(Semaphore::new(SEARCHES_AT_ONCE)) }
    }

    /// The node through which new connections to `peer` go, if they cannot go directly.
    pub fn relay_to(&self, peer: NodeId) -> Option<(NodeId, SocketAddr)> {
        self.links.lock().get(&peer)?.relay
    }
}

impl Transport {
    pub fn has_detour_to(&self, peer: NodeId) -> bool {
        self.0.detours.relay_to(peer).is_some()
    }

    /// Whether small packets get to the peer and back within `patience`, while large ones do not, and have no detour.
    pub async fn loses_large_packets_to(&self, peer: NodeId, patience: Duration) -> bool {
        let is_direct = peer != self.me() && !self.has_detour_to(peer);
        let Some(address) = self.0.address_of(peer).filter(|_| is_direct) else { return false };
        let node = Arc::downgrade(&self.0);
        let small = async {
            // Nearly always the large one is answered by then, which saves a connection.
            sleep(timeouts::DETOUR_SEARCH_DELAY.min(patience / 2)).await;
            relay::echo(&node, peer, address).await
        };
        let small = async { Ok(timeout(patience, small).await == Ok(true)) };
        let large = async {
            let passes = timeout(patience, relay::probe(&node, address, peer, Reach::Direct)).await == Ok(true);
            if passes { Err(()) } else { Ok(()) }
        };
        matches!(tokio::try_join!(biased; large, small), Ok(((), true)))
    }
}

impl TransportNode {
    /// Looks for the best way to the connection's peer, in the background.
    pub fn check_link(self: &Arc<Self>, connection: &Arc<Connection>) {
        self.raise_alarm(connection.peer, Arc::downgrade(connection));
    }

    /// The peer has found our link lost. If it is lost one way only, we still hear the peer, and would need seconds more.
    pub fn adopt_relay(self: &Arc<Self>, peer: NodeId, relay: NodeId) {
        if let Some(address) = self.address_of(relay).filter(|_| self.detours.relay_to(peer).is_none()) {
            self.raise_alarm(peer, Weak::new());
            self.take_route(peer, Route::Through(relay, address));
        }
    }

    /// Another node needs the peer, and has found no relay that reaches it directly.
    pub fn look_for_way_to(self: &Arc<Self>, peer: NodeId) {
        if !self.detours.links.lock().contains_key(&peer) {
            self.raise_alarm(peer, Weak::new());
        }
    }

    fn raise_alarm(self: &Arc<Self>, peer: NodeId, witness: Weak<Connection>) {
        if peer == UNIDENTIFIED || peer == self.me() {
            return;
        }
        let mut links = self.detours.links.lock();
        let link = links.entry(peer).or_insert_with(|| {
            let (alarm, alarms) = watch::channel(Weak::new());
            memory::spawn_on(&self.io, TheNode, look_after(Arc::downgrade(self), peer, alarms));
            Link { relay: None, alarm }
        });
        link.alarm.send_replace(witness);
    }

    /// Ends the connections that go another way, so that their users dial again. Says whether the link is to be watched.
    fn take_route(&self, peer: NodeId, route: Route) -> bool {
        let (relayed, direct): (Vec<_>, Vec<_>) = self
            .connections(|connection| connection.peer == peer)
            .into_iter()
            .partition(|connection| connection.state.lock().is_relayed);
        let relay = match route {
            Route::Unknown if !relayed.is_empty() => return true,
            Route::Unknown | Route::Direct => None,
            Route::Through(relay, address) => Some((relay, address)),
        };
        let before =
            self.detours.links.lock().get_mut(&peer).and_then(|link| std::mem::replace(&mut link.relay, relay));
        match (relay, route) {
            (Some((relay, _)), _) if before.is_none_or(|(old, _)| old != relay) => {
                tracing::warn!(%peer, %relay, "the link to a node is lost, and its traffic goes through another node");
                direct.iter().for_each(|connection| connection.fail("the link to it is lost"));
                if before.is_some() {
                    relayed.iter().for_each(|connection| connection.fail("the node that relays for it is lost"));
                }
            }
            (_, Route::Direct) if before.is_some() || !relayed.is_empty() => {
                tracing::info!(%peer, "the link to a node is back");
                relayed.iter().for_each(|connection| connection.fail("its traffic returns to the direct link"));
            }
            _ => {}
        }
        relay.is_some()
    }

    fn answering_directly(&self, peer: NodeId) -> Vec<Weak<Connection>> {
        let all = self.connections(|connection| connection.peer == peer);
        all.iter().filter(|it| it.has_heard() && it.is_answering_directly()).map(Arc::downgrade).collect()
    }

    /// The present relay if there is one, and others that differ from one `round` to the next. Those that we cannot
    /// reach directly come last.
    fn possible_relays(&self, peer: NodeId, round: u64) -> Vec<(NodeId, SocketAddr)> {
        let (me, present) = (self.me(), self.detours.relay_to(peer));
        let mut others = self.addresses();
        others.retain(|&(other, _)| other != me && other != peer);
        others.sort_by_cached_key(|&other| {
            let chance = [me.0, peer.0, other.0.0].into_iter().map(u64::from).fold(round, remix);
            (
                Some(other) != present,
                self.detours.relay_to(other.0).is_some(),
                self.health.is_suspected(other.0),
                chance,
            )
        });
        others.truncate(RELAYS_ASKED);
        others
    }
}

/// Lasts while the peer has a relay, or keeps giving reason to look for one.
async fn look_after(
    node: Weak<TransportNode>,
    peer: NodeId,
    mut alarms: watch::Receiver<Weak<Connection>>,
) -> Option<()> {
    let (mut rest, mut was_away) = (timeouts::DETOUR_SEARCH_REST_FIRST, false);
    for round in 0.. {
        sleep(timeouts::DETOUR_SEARCH_DELAY).await;
        let searches = node.upgrade()?.detours.searches.clone();
        let turn = searches.acquire().await.ok()?;
        let witness = alarms.borrow_and_update().clone();
        let answering = node.upgrade()?.answering_directly(peer);
        let route = search(&node, peer, &witness, round).await?;
        drop(turn);
        if let (Route::Through(_, relay), None) = (route, node.upgrade()?.detours.relay_to(peer)) {
            memory::spawn(TheNode, relay::announce(node.clone(), relay, peer));
        }
        if node.upgrade()?.take_route(peer, route) {
            let _ = timeout(timeouts::DETOUR_RECHECK_EVERY, alarms.changed()).await;
            continue;
        }
        // A long rest is for a peer that stays away. Once it is back, its link can be lost like any other.
        let is_away = matches!(route, Route::Unknown);
        if std::mem::replace(&mut was_away, is_away) && !is_away {
            rest = timeouts::DETOUR_SEARCH_REST_FIRST;
        }
        for _ in 0..timeouts::ticks(rest, timeouts::DETOUR_SEARCH_REST_FIRST) {
            tokio::select! {
                biased;
                () = sleep(timeouts::DETOUR_SEARCH_REST_FIRST) => {}
                // A link that was only crowded at the last search may be lost by now.
                Some(()) = nearly_lost(alarms.clone()), if !is_away => break,
            }
            // An idle connection seems to answer even if the peer is gone, so only a change counts.
            let is_news = |now: &Weak<Connection>| !answering.iter().any(|before| before.ptr_eq(now));
            if is_away && node.upgrade()?.answering_directly(peer).iter().any(is_news) {
                rest = timeouts::DETOUR_SEARCH_REST_FIRST;
                break;
            }
        }
        rest = timeouts::DETOUR_SEARCH_REST_LONGEST.min(rest * 2);
        let node = node.upgrade()?;
        let mut links = node.detours.links.lock();
        if !alarms.has_changed().ok()? {
            links.remove(&peer);
            break;
        }
    }
    Some(())
}

/// Ends at an alarm from a connection whose probes go unanswered. On a crowded link most of them get through.
async fn nearly_lost(mut alarms: watch::Receiver<Weak<Connection>>) -> Option<()> {
    loop {
        alarms.changed().await.ok()?;
        let witness = alarms.borrow().upgrade();
        if witness.is_some_and(|it| it.state.lock().liveness.is_nearly_lost()) {
            return Some(());
        }
    }
}

/// None if this node is stopping.
async fn search(node: &Weak<TransportNode>, peer: NodeId, witness: &Weak<Connection>, round: u64) -> Option<Route> {
    // A link that is merely crowded may lose our probe, and let another through.
    let is_back = || witness.upgrade().is_some_and(|connection| connection.is_answering_directly());
    if is_back() {
        return Some(Route::Direct);
    }
    // Every node finds a killed peer refusing it once. Only those that keep needing the peer look for another way.
    let present = node.upgrade()?.detours.relay_to(peer);
    let is_own_need = !witness.ptr_eq(&Weak::new());
    let has_failed = witness.upgrade().is_none_or(|it| it.state.lock().failure.is_some());
    if round == 0 && present.is_none() && is_own_need && has_failed {
        return Some(Route::Unknown);
    }
    let Some(address) = node.upgrade()?.address_of(peer) else { return Some(Route::Unknown) };
    // A link that is back must not wait for the relays. They may be out of reach by now, or themselves go through this node.
    let through_relays = search_relays(node, (peer, address), &is_back, is_own_need, round);
    let direct = answers_directly(node, peer, address, timeouts::DIRECT_PROBE);
    let (mut through_relays, mut direct) = (pin!(through_relays), pin!(direct));
    // When a cut heals, every node has a line of searches waiting. One probe settles each, where the relays would take seven.
    if present.is_none() && node.upgrade()?.health.read(|monitor| monitor.is_cut_off(peer)) {
        return if direct.await { Some(Route::Direct) } else { through_relays.await };
    }
    tokio::select! {
        biased;
        is_direct = &mut direct, if present.is_some() => if is_direct { Some(Route::Direct) } else { through_relays.await },
        route = &mut through_relays => match route? {
            Route::Unknown if present.is_some() && direct.await => Some(Route::Direct),
            route => Some(route),
        },
    }
}

async fn answers_directly(node: &Weak<TransportNode>, peer: NodeId, address: SocketAddr, patience: Duration) -> bool {
    timeout(patience, relay::probe(node, address, peer, Reach::Direct)).await == Ok(true)
}

/// Another node has failed to reach `peer` through this one. If that is for a detour which is no longer needed, it ends.
pub async fn recheck(node: &Weak<TransportNode>, peer: NodeId) -> Option<()> {
    let address = node.upgrade()?.detours.relay_to(peer).and(node.upgrade()?.address_of(peer))?;
    answers_directly(node, peer, address, timeouts::DIRECT_PROBE).await.then_some(())?;
    node.upgrade().map(|node| node.raise_alarm(peer, Weak::new()))
}

async fn search_relays(
    node: &Weak<TransportNode>,
    (peer, address): (NodeId, SocketAddr),
    is_back: impl Fn() -> bool,
    is_own_need: bool,
    round: u64,
) -> Option<Route> {
    let present = node.upgrade()?.detours.relay_to(peer);
    let relays = node.upgrade()?.possible_relays(peer, round);
    // A search for another's sake starts no further one, or nodes would keep each other looking for a dead peer.
    let is_cut_off = present.is_none() && node.upgrade()?.health.read(|monitor| monitor.is_cut_off(peer));
    let (me, insists) = (node.upgrade()?.me(), is_own_need && round > 0 && present.is_none() && !is_cut_off);
    let ask = |(relay, address)| {
        let (node, reach) = (node.clone(), Reach::Onward { path: vec![me], insists });
        async move {
            let reaches = timeout(timeouts::RELAYED_PROBE, relay::probe(&node, address, peer, reach)).await;
            (reaches == Ok(true)).then_some((relay, address))
        }
    };
    let (began, mut answers) = (Instant::now(), Tasks::default());
    relays.into_iter().for_each(|relay| answers.spawn(TheNode, ask(relay)));
    let Some(first) = next_to_reach(&mut answers).await else { return Some(Route::Unknown) };
    // A change of relays ends connections, so the present one stays if it answers too.
    let preferred = async {
        let mut relay = first;
        while present.is_some_and(|present| present != relay) {
            relay = next_to_reach(&mut answers).await?;
        }
        Some(relay)
    };
    let patience = match present {
        Some(_) => timeouts::DIRECT_PROBE,
        None if is_cut_off => timeouts::HEALING,
        None => timeouts::HEALING.min(timeouts::DIRECT_PROBE + SLOWER_THAN_RELAYED * began.elapsed()),
    };
    // This comes last, so that a peer which has just restarted or resumed is not taken for a lost link.
    let (is_direct, preferred) =
        tokio::join!(answers_directly(node, peer, address, patience), timeout(timeouts::DIRECT_PROBE, preferred));
    let adopted = node.upgrade()?.detours.relay_to(peer).filter(|_| present.is_none());
    let (relay, address) = adopted.or(preferred.ok().flatten()).unwrap_or(first);
    Some(if is_direct || is_back() { Route::Direct } else { Route::Through(relay, address) })
}

async fn next_to_reach(answers: &mut Tasks<Option<(NodeId, SocketAddr)>>) -> Option<(NodeId, SocketAddr)> {
    loop {
        if let Ok(Some(relay)) = answers.join_next().await? {
            return Some(relay);
        }
    }
}
