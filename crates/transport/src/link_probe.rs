//! Finds out whether this node's own link loses large packets, as it does with a wrong MTU.
//!
//! Such a node answers every ping, so nobody finds it silent, and no detour helps it. The probe runs only while some
//! connection is in trouble, so a sound cluster sends nothing for it.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use health::{Ailment, Monitor, Resource};
use memory::{Tasks, TheNode};
use model::{NodeId, hash::remix};
use timeouts::{DIRECT_PROBE, PROBE_EVERY, RELAYED_PROBE};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    UNIDENTIFIED,
    node::TransportNode,
    relay::{self, Reach},
};

/// So many that most of them are hardly on bad links themselves.
const WITNESSES: usize = 8;

/// If these answer, no others are asked. A single one would too often be behind the same link.
const FIRST_WITNESSES: usize = 2;

type Witness = (NodeId, SocketAddr);

/// Ends with the node.
pub async fn run(node: Weak<TransportNode>, mut is_in_doubt: watch::Receiver<bool>) -> Option<()> {
    let health = node.upgrade()?.health.clone();
    let mut rounds = 0..;
    let mut draw = |count| Some(witnesses(&node.upgrade()?, rounds.next()?, count));
    loop {
        health.update_quietly(|monitor| monitor.probe_ended(&Resource::Link, false));
        sleep(PROBE_EVERY).await;
        is_in_doubt.wait_for(|is_in_doubt| *is_in_doubt).await.ok()?;
        let first = draw(FIRST_WITNESSES)?;
        if reached_by_large_packets(&node, &first, first.len(), DIRECT_PROBE).await.len() == first.len() {
            continue;
        }
        health.update_quietly(|monitor| monitor.probe_waits(&Resource::Link));
        while loses_only_large_packets(&node, &draw(WITNESSES)?).await {
            // Whatever is sent behind a large packet waits with it, and so would this node's report to the leader.
            if health.read(Monitor::certain_ailment) == Some(Ailment::Stalled(Resource::Link)) {
                let (node, why) = (node.upgrade()?, "our own link loses large packets");
                let me = node.me();
                node.connections(|it| ![me, UNIDENTIFIED].contains(&it.peer)).iter().for_each(|it| it.fail(why));
            }
        }
    }
}

/// Whether large packets reach no witness, or only a few that are cut off with this node, as the nodes of one machine are.
///
/// A crowded link delays packets of all sizes, so the small ones must be prompt, and the large ones get much longer.
async fn loses_only_large_packets(node: &Weak<TransportNode>, witnesses: &[Witness]) -> bool {
    let half = (witnesses.len() / 2).max(1);
    let small = async {
        let echo = |witness @ (id, address)| {
            let node = node.clone();
            async move { relay::echo(&node, id, address).await.then_some(witness) }
        };
        let alive = answers(witnesses.iter().copied().map(echo), witnesses.len(), DIRECT_PROBE).await;
        if alive.is_empty() { Err(()) } else { Ok(alive) }
    };
    let large = async {
        let near = reached_by_large_packets(node, witnesses, half, RELAYED_PROBE).await;
        if near.len() < half { Ok(near) } else { Err(()) }
    };
    let Ok((mut far, near)) = tokio::try_join!(biased; small, large) else {
        return false;
    };
    if near.is_empty() {
        return true;
    }
    // Only the smaller side is at fault, and only if there is no detour to the other.
    far.retain(|witness| !near.contains(witness));
    let ways = near.iter().flat_map(|&(_, relay)| far.iter().map(move |&witness| (relay, witness)));
    let onward = |(relay, witness): (_, Witness)| {
        let node = node.clone();
        let reach = Reach::Onward { path: Vec::from_iter(node.upgrade().map(|it| it.me())), insists: false };
        async move { relay::probe(&node, relay, witness.0, reach).await.then_some(witness) }
    };
    far.len() > near.len() + 1 && answers(Vec::from_iter(ways.map(onward)), 1, DIRECT_PROBE).await.is_empty()
}

async fn reached_by_large_packets(
    node: &Weak<TransportNode>,
    witnesses: &[Witness],
    enough: usize,
    patience: Duration,
) -> Vec<Witness> {
    let probe = |witness @ (id, address)| {
        let node = node.clone();
        async move { relay::probe(&node, address, id, Reach::Direct).await.then_some(witness) }
    };
    answers(witnesses.iter().copied().map(probe), enough, patience).await
}

/// It gives fewer than `enough` only at the end of `patience`, also if all have refused at once.
async fn answers(
    questions: impl IntoIterator<Item: Future<Output = Option<Witness>> + Send + 'static>,
    enough: usize,
    patience: Duration,
) -> Vec<Witness> {
    let (mut open, mut answered) = (Tasks::default(), Vec::new());
    questions.into_iter().for_each(|question| open.spawn(TheNode, question));
    let collect = async {
        while answered.len() < enough {
            let Some(answer) = open.join_next().await else { return std::future::pending().await };
            answered.extend(answer.ok().flatten());
        }
    };
    let _ = timeout(patience, collect).await;
    answered
}

/// Others in each `round`. Those that are unwell come last. Suspects do not: behind a bad link they are all the sound nodes.
fn witnesses(node: &Arc<TransportNode>, round: u64, count: usize) -> Vec<Witness> {
    let (me, mut others) = (node.me(), node.addresses());
    others.retain(|&(other, _)| other != me);
    others.sort_by_cached_key(|&(other, _)| {
        let is_unwell = node.health.read(|monitor| monitor.unwell().contains_key(&other));
        (is_unwell, [me.0, other.0].into_iter().map(u64::from).fold(round, remix))
    });
    others.truncate(count);
    others
}
