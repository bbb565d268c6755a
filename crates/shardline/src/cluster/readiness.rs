//! Waiting for nodes to serve.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use memory::TheNode;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_postgres::{NoTls, Row, error::SqlState};

use super::{Layout, process::Started};

/// The launcher gives up when no further node has come to serve for this long, however many there are.
const PATIENCE: Duration = Duration::from_secs(120);

/// Ample for a node that has a majority to catch up with, and short for a script that restarts nodes one by one.
const SHORT_PATIENCE: Duration = Duration::from_secs(10);

const POLL: Duration = Duration::from_millis(20);

/// The catalog has this many voters, or all nodes if there are fewer.
const VOTERS: usize = 5;

/// Gives the names of those that have ended instead, because they were removed from the cluster.
pub async fn serving_or_removed(nodes: Vec<Started>) -> Result<Vec<String>> {
    let (starting, removed) = still_starting(nodes, PATIENCE).await?;
    match &starting[..] {
        [] => Ok(removed),
        [node] => bail!("{} does not serve. {}", node.name, node.log_tail()),
        [node, others @ ..] => {
            bail!("{} and {} other nodes do not serve. {}", node.name, others.len(), node.log_tail())
        }
    }
}

pub async fn serving(nodes: Vec<Started>) -> Result<()> {
    none_of(&serving_or_removed(nodes).await?)
}

pub async fn serving_soon(nodes: Vec<Started>) -> Result<bool> {
    let (starting, removed) = still_starting(nodes, SHORT_PATIENCE).await?;
    none_of(&removed).map(|()| starting.is_empty())
}

fn none_of(removed: &[String]) -> Result<()> {
    let Some(name) = removed.first() else { return Ok(()) };
    bail!("{name} was removed from the cluster. `cluster up` takes it out of cluster.json")
}

/// With the names of those that were removed. A node's SQL port answers only once it serves.
async fn still_starting(mut nodes: Vec<Started>, patience: Duration) -> Result<(Vec<Started>, Vec<String>)> {
    let mut removed = Vec::new();
    let mut last_progress = Instant::now();
    while !nodes.is_empty() && last_progress.elapsed() < patience {
        sleep(POLL).await;
        let mut starting = Vec::new();
        for mut node in nodes {
            if node.was_removed()? {
                removed.push(node.name);
            } else if answers(node.sql).await {
                last_progress = Instant::now();
            } else {
                starting.push(node);
            }
        }
        nodes = starting;
    }
    Ok((nodes, removed))
}

/// A connection alone proves nothing: a transparent proxy accepts one for a node that does not listen yet.
async fn answers(sql: SocketAddr) -> bool {
    const SSL_REQUEST: u64 = 8 << 32 | 80_877_103;
    let ask = async {
        let mut stream = TcpStream::connect(sql).await?;
        stream.write_u64(SSL_REQUEST).await?;
        stream.read_u8().await
    };
    matches!(timeout(SHORT_PATIENCE, ask).await, Ok(Ok(b'S' | b'N')))
}

/// Waits until the catalog has all its voters. Before that, losing the first node would stop the cluster.
pub async fn settled(layout: &Layout, mut asked: usize) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let trouble = match timeout(SHORT_PATIENCE, voters(layout, asked)).await {
            Ok(Ok((voters, wanted))) if voters >= wanted => return Ok(()),
            Ok(Ok((voters, wanted))) => format!("the catalog has {voters} of its {wanted} voters"),
            Ok(Err(error)) if error.code() == Some(&SqlState::INVALID_PASSWORD) => {
                eprintln!("The admin's password has been changed, so the one in cluster.json no longer works.");
                return Ok(());
            }
            Ok(Err(error)) => format!("{:#}", anyhow!(error)),
            Err(_) => format!("{} does not answer", layout.nodes[asked].name),
        };
        if Instant::now() > deadline {
            bail!("the cluster has not settled: {trouble}");
        }
        // The one that was asked may be a drained node, which the cluster can forget at any time.
        asked = (asked + 1) % layout.nodes.len();
        sleep(POLL).await;
    }
}

/// How many the catalog has, and how many it will have. A node that is drained, or on its way there, is to be none.
async fn voters(layout: &Layout, asked: usize) -> Result<(usize, usize), tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(&layout.nodes[asked].dsn, NoTls).await?;
    memory::spawn(TheNode, connection);
    let members =
        client.query("SELECT node, is_voter, state FROM shardline.nodes WHERE state <> 'replaced'", &[]).await?;
    let stays =
        |member: &&Row| !["draining", "drained"].contains(&member.get(2)) && layout.position(member.get(0)).is_ok();
    let voters = members.iter().filter(|member| member.get(1)).count();
    Ok((voters, members.iter().filter(stays).count().min(VOTERS)))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_port_that_accepts_and_hangs_up_is_no_node_that_serves() {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (serves, ()) = tokio::join!(answers(proxy.local_addr().unwrap()), async { drop(proxy.accept().await) });
        assert!(!serves);
    }
}
