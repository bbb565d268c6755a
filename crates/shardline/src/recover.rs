//! `shardline recover`.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs, io,
    net::SocketAddr,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use chrono::{DateTime, SecondsFormat, Utc};
use clap::Args;
use futures::future::join_all;
use server::Recovery;
use tokio::{net::TcpStream, time::timeout};

use crate::{node::explained, security::read_secret};

/// A voter that takes no connection within this time counts as gone.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Arguments {
    /// The directory of a node that has the file catalog/standby
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The cluster's secret, to ask the other nodes for voters [default: the file that the node last ran with]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    // There is no gain to measure. Off because a recovery gives up the latest commits for good. Give it once you have
    // compared what the standbys have, and stopped this node (journal 3001).
    /// Recover, and give up all later commits. Without it, the command only says what the copy has
    #[arg(long)]
    confirm: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { data, secret_file, confirm }: Arguments) -> Result<()> {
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
    let losses = &recovery.copy.segments_on_voters;
    println!("{} segments have no copy on any other node, and are lost.", losses.values().sum::<u64>());
    losses.iter().for_each(|(table, count)| println!("The table {table} loses {count} of them."));
    if !confirm {
        println!("Nothing was changed. To go on from this copy, stop its node and add --confirm.");
        return Ok(());
    }
    refuse_beside_voters(&recovery, secret_file.or_else(|| SecretNote::read(&data))).await?;
    recovery.carry_out().await.map_err(explained)?;
    println!("The catalog is recovered. Start this node. The others follow it by themselves.");
    Ok(())
}

/// The votes may have moved since the copy was made, so the other nodes are asked where they are.
async fn refuse_beside_voters(recovery: &Recovery, secret_file: Option<PathBuf>) -> Result<()> {
    let snapshot = &recovery.copy.snapshot;
    let secret = secret_file.as_ref().map(|file| read_secret(file, true)).transpose();
    let secret = secret.context("the other nodes cannot be asked for voters. Give --secret-file")?;
    let answers = recovery.ask_for_voters(secret).await.map_err(explained)?;
    let name = |address| snapshot.members().iter().find(|it| it.address == address).map_or("a voter", |it| &it.name);

    let listed = snapshot.voters().iter().filter_map(|&voter| Some(snapshot.member(voter)?.address));
    if let Some(address) = first_that_listens(listed.chain(answers.concat()).collect()).await {
        bail!(
            "{} still listens at {address}, and may have later commits. Nothing was changed.\nIf a voter has its disk, use \
             `shardline gone` for the others. Otherwise stop whatever listens there.",
            name(address)
        );
    }
    if answers.is_empty()
        && let Some(address) = first_that_listens(snapshot.members().iter().map(|it| it.address).collect()).await
    {
        bail!(
            "{} listens at {address}, and does not say whether voters run. Nothing was changed.\nGive the cluster's \
             --secret-file, or stop whatever listens there.",
            name(address)
        );
    }
    Ok(())
}

async fn first_that_listens(addresses: BTreeSet<SocketAddr>) -> Option<SocketAddr> {
    let dial = async |address| timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.ok()?.ok().map(|_| address);
    join_all(addresses.into_iter().map(dial)).await.into_iter().flatten().next()
}

/// A node notes in its directory where its secret is, so that a recovery needs no option but the directory.
pub struct SecretNote {
    dir: PathBuf,
    /// Empty without a secret.
    secret_file: PathBuf,
}

impl SecretNote {
    const FILE: &str = "secret-path";

    pub fn new(dir: &Path, secret_file: Option<&Path>) -> io::Result<Self> {
        Ok(Self { dir: dir.into(), secret_file: secret_file.map(std::path::absolute).transpose()?.unwrap_or_default() })
    }

    pub fn save(&self) {
        if Self::read(&self.dir).unwrap_or_default() != self.secret_file
            && let Err(error) = fs::write(self.dir.join(Self::FILE), self.secret_file.as_os_str().as_bytes())
        {
            tracing::warn!(%error, "a recovery from this directory will need --secret-file");
        }
    }

    fn read(dir: &Path) -> Option<PathBuf> {
        let path = fs::read(dir.join(Self::FILE)).ok().filter(|path| !path.is_empty())?;
        Some(OsString::from_vec(path).into())
    }
}
