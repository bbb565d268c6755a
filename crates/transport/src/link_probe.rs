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

use crate::{UNIDENTIFIED, node::TransportNode, relay};

/// So many that they are hardly all on bad links themselves. They are asked only after a single one has not answered.
const WITNESSES: usize = 8;

#[derive(Clone, Copy)]
enum Packets {
    Small,
    Large,
}

/// Ends with the node.
pub async fn run(node: Weak<TransportNode>, mut is_in_doubt: watch::Receiver<bool>) -> Option<()> {
    let health = node.upgrade()?.health.clone();
    let mut rounds = 0..;
    let mut draw = |count| Some(witnesses(&node.upgrade()?, rounds.next()?, count));
    loop {
        health.update_quietly(|monitor| monitor.probe_ended(&Resource::Link, false));
        sleep(PROBE_EVERY).await;
        is_in_doubt.wait_for(|is_in_doubt| *is_in_doubt).await.ok()?;
        if any_answers(&node, &draw(1)?, Packets::Large, DIRECT_PROBE).await {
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

/// A crowded link delays packets of all sizes, so the small ones must be prompt, and the large ones get much longer.
async fn loses_only_large_packets(node: &Weak<TransportNode>, witnesses: &[(NodeId, SocketAddr)]) -> bool {
    let unless = |is_refuted: bool| if is_refuted { Err(()) } else { Ok(()) };
    let small = async { unless(!any_answers(node, witnesses, Packets::Small, DIRECT_PROBE).await) };
    let large = async { unless(any_answers(node, witnesses, Packets::Large, RELAYED_PROBE).await) };
    tokio::try_join!(biased; small, large).is_ok()
}

/// It says no only at the end of `patience`, also if all have refused at once.
async fn any_answers(
    node: &Weak<TransportNode>,
    witnesses: &[(NodeId, SocketAddr)],
    packets: Packets,
    patience: Duration,
) -> bool {
    let ask = |&(witness, address): &(NodeId, SocketAddr)| {
        let node = node.clone();
        async move {
            match packets {
                Packets::Small => relay::echo(&node, witness, address).await,
                Packets::Large => relay::probe(&node, address, witness, relay::Reach::Direct).await,
            }
        }
    };
    let mut answers = Tasks::default();
    witnesses.iter().for_each(|witness| answers.spawn(TheNode, ask(witness)));
    let first_answer = async {
        while let Some(answer) = answers.join_next().await {
            if answer.unwrap_or(false) {
                return;
            }
        }
        std::future::pending().await
    };
    timeout(patience, first_answer).await.is_ok()
}

/// Others in each `round`. Suspects come last.
fn witnesses(node: &Arc<TransportNode>, round: u64, count: usize) -> Vec<(NodeId, SocketAddr)> {
    let (me, mut others) = (node.me(), node.addresses());
    others.retain(|&(other, _)| other != me);
    others.sort_by_cached_key(|&(other, _)| {
        (node.health.is_suspected(other), [me.0, other.0].into_iter().map(u64::from).fold(round, remix))
    });
    others.truncate(count);
    others
}
