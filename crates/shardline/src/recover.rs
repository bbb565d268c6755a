//! `shardline recover`.

use std::{
    net::TcpStream,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Result, bail};
use chrono::{DateTime, SecondsFormat, Utc};
use clap::Args;
use server::Recovery;

use crate::node::explained;

/// A voter that takes no connection within this time counts as gone.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    /// The directory of a node that has the file catalog/standby
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    // There is no gain to measure. Off because a recovery gives up the latest commits for good. Give it once you have
    // compared what the standbys have, and stopped this node (journal 3001).
    /// Recover, and give up all later commits. Without it, the command only says what the copy has
    #[arg(long)]
    confirm: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { data, confirm }: Arguments) -> Result<()> {
    let recovery = Recovery::prepare(&data, confirm).await.map_err(explained)?;
    let (snapshot, complete_at) = (&recovery.copy.snapshot, recovery.copy.complete_at);
    let voters = Vec::from_iter(snapshot.voters().iter().filter_map(|&voter| snapshot.member(voter)));
    let time = DateTime::<Utc>::from(complete_at).to_rfc3339_opts(SecondsFormat::Millis, true);
    let age = SystemTime::now().duration_since(complete_at).unwrap_or_default().as_secs();
    println!("This copy has version {} of the catalog.", snapshot.version());
    println!("It has every commit that was acknowledged before {time}, {age} seconds ago. Later ones may be lost.");
    println!("The voters were {}.", Vec::from_iter(voters.iter().map(|voter| &voter.name[..])).join(", "));
    let shards = &snapshot.shard_map().shards;
    let on_voters =
        shards.iter().filter(|it| it.replicas.iter().all(|replica| snapshot.voters().contains(&replica.node)));
    println!("{} of {} shards have no replica on any other node.", on_voters.count(), shards.len());
    println!("{} segments have no copy on any other node, and are lost.", recovery.copy.segments_on_voters);
    if !confirm {
        println!("Nothing was changed. To go on from this copy, stop its node and add --confirm.");
        return Ok(());
    }
    if let Some(voter) = voters.iter().find(|it| TcpStream::connect_timeout(&it.address, CONNECT_TIMEOUT).is_ok()) {
        bail!(
            "{} still listens at {}, and may have later commits. Nothing was changed.\nIf a voter has its disk, use \
             `shardline gone` for the others. Otherwise stop whatever listens there.",
            voter.name,
            voter.address
        );
    }
    recovery.carry_out().await.map_err(explained)?;
    println!("The catalog is recovered. Start this node. The others follow it by themselves.");
    Ok(())
}
