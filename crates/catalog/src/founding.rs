//! Whether the way in which a node was told to start fits its directory and its surroundings.
//!
//! A first node's disk from before others joined looks like that of a cluster of one, and its emptied disk like a new
//! one. Only its options can tell these apart, so no option serves for both (journal 2640).

use std::{net::SocketAddr, path::Path};

use catalog_copy::{
    greetings::{Knock, Welcome, YET_TO_JOIN, knock},
    identity::Identity,
};
use futures::{StreamExt, stream::FuturesUnordered};
use model::{Error, Result, SqlState};
use tokio::time::timeout;
use transport::{Service, Transport};

use crate::config::Start;

const HOW_TO_RESTART: &str =
    "Give --join the addresses of its cluster's other nodes. If it has none, start it with --alone.";

/// `identity` is what `dir` holds, and `address` is this node's own.
pub async fn check_start(
    start: &Start,
    identity: Option<&Identity>,
    dir: &Path,
    transport: &Transport,
    address: SocketAddr,
) -> Result<()> {
    let is_founded = identity.is_some_and(|identity| identity.badge.is_some() && !identity.founding);
    match start {
        Start::Init | Start::InitUnlessKnown(_) if is_founded => {
            Err(refusal(format!("--init founds a new cluster, but {} belongs to one already", dir.display()))
                .with_hint(HOW_TO_RESTART))
        }
        Start::InitUnlessKnown(peers) => check_nobody_knows(transport, address, peers).await,
        Start::Join(seeds) if seeds.iter().all(|&seed| seed == address) => {
            Err(refusal("--join names no node but this one".into()).with_hint(HOW_TO_RESTART))
        }
        Start::Alone if identity.is_none() => {
            Err(refusal(format!("{} holds no cluster to start again", dir.display()))
                .with_hint("Found a cluster with --init, or enter one with --join."))
        }
        Start::Init | Start::Join(_) | Start::Alone => Ok(()),
    }
}

/// Asks the peers, and listens for a cluster that has a member at this address.
async fn check_nobody_knows(transport: &Transport, address: SocketAddr, peers: &[SocketAddr]) -> Result<()> {
    answer_as_no_member(transport);
    let ask = async |peer| knock(transport, peer, &Knock::Who).await.map(|_| peer);
    let mut answers: FuturesUnordered<_> = peers.iter().copied().filter(|&peer| peer != address).map(ask).collect();
    let sign_of_a_cluster = async {
        loop {
            tokio::select! {
                Some(answer) = answers.next() => if let Ok(peer) = answer {
                    return format!("the node at {peer} is in one");
                },
                member = transport.sought() => return format!("a running one takes {address} for its node {member}"),
            }
        }
    };
    match timeout(timeouts::LONE_VOTER_LISTENS_FOR, sign_of_a_cluster).await {
        Ok(sign) => Err(refusal(format!("--init would found a second cluster: {sign}"))
            .with_hint("To enter that cluster, start this node with --join and without --init.")),
        Err(_) => Ok(()),
    }
}

pub fn answer_as_no_member(transport: &Transport) {
    transport.serve_calls(Service::Join, |_, _: Knock| async {
        Err::<Welcome, _>(Error::new(YET_TO_JOIN, "it has yet to join a cluster itself"))
    });
}

fn refusal(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_detail("Nothing was changed.")
}
