//! Waiting for nodes to serve.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_postgres::{NoTls, error::SqlState};

use super::{Layout, process::Started};

/// The launcher gives up when no further node has come to serve for this long, however many there are.
const PATIENCE: Duration = Duration::from_secs(120);

/// Ample for a node that has a majority to catch up with, and short for a script that restarts nodes one by one.
const SHORT_PATIENCE: Duration = Duration::from_secs(10);

const POLL: Duration = Duration::from_millis(20);

/// The catalog has this many voters, or all nodes if there are fewer.
const VOTERS: usize = 5;

pub async fn serving(nodes: Vec<Started>) -> Result<()> {
    match &still_starting(nodes, PATIENCE).await?[..] {
        [] => Ok(()),
        [node] => bail!("{} does not serve. {}", node.name, node.log_tail()),
        [node, others @ ..] => {
            bail!("{} and {} other nodes do not serve. {}", node.name, others.len(), node.log_tail())
        }
    }
}

pub async fn serving_soon(nodes: Vec<Started>) -> Result<bool> {
    Ok(still_starting(nodes, SHORT_PATIENCE).await?.is_empty())
}

/// A node's SQL port accepts only once it serves.
async fn still_starting(mut nodes: Vec<Started>, patience: Duration) -> Result<Vec<Started>> {
    let mut last_progress = Instant::now();
    while !nodes.is_empty() && last_progress.elapsed() < patience {
        sleep(POLL).await;
        let mut starting = Vec::new();
        for mut node in nodes {
            node.check_alive()?;
            if TcpStream::connect(node.sql).await.is_ok() {
                last_progress = Instant::now();
            } else {
                starting.push(node);
            }
        }
        nodes = starting;
    }
    Ok(nodes)
}

/// Waits until the catalog has all its voters. Before that, losing the first node would stop the cluster.
pub async fn settled(layout: &Layout, asked: usize) -> Result<()> {
    let (wanted, deadline) = (layout.nodes.len().min(VOTERS), Instant::now() + PATIENCE);
    loop {
        let trouble = match timeout(SHORT_PATIENCE, voters(&layout.nodes[asked].dsn)).await {
            Ok(Ok(voters)) if voters >= wanted => return Ok(()),
            Ok(Ok(voters)) => format!("the catalog has {voters} of its {wanted} voters"),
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
        sleep(POLL).await;
    }
}

async fn voters(dsn: &str) -> Result<usize, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(dsn, NoTls).await?;
    tokio::spawn(connection);
    Ok(client.query("SELECT node FROM shardline.nodes WHERE is_voter AND state <> 'replaced'", &[]).await?.len())
}
