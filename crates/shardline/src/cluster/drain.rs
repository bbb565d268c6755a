//! `shardline cluster drain`.

use std::{fs, io::ErrorKind, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use memory::TheNode;
use tokio::time::{Instant, sleep};
use tokio_postgres::NoTls;

use super::{Layout, layout::Directory, process};

const POLL: Duration = Duration::from_millis(500);

const LIST_HOLDERS_EVERY: Duration = Duration::from_secs(30);

/// The oldest transactions that the drain of a node waits for.
const HOLDERS: &str = "SELECT 'a transaction of ' || username || ' in session ' || session::text || ' on ' || node
        || ', open for ' || seconds::bigint::text || ' s'
    FROM shardline.transactions WHERE strpos(',' || holds_drain_of || ',', ',' || $1 || ',') > 0
    ORDER BY seconds DESC LIMIT 5";

/// If it is interrupted, the drain goes on, and running it again waits for the rest.
pub async fn drain(dir: &Path, name: &str) -> Result<()> {
    let (directory, layout) = Directory::open(dir)?;
    layout.position(name)?;
    let other = layout.nodes.iter().find(|node| node.name != name && process::runs(&directory, node));
    let other = other.with_context(|| format!("no node but {name} is running"))?;
    // Nodes may have to be added or restarted for the drain to end.
    drop(directory);
    let (client, connection) = tokio_postgres::connect(&other.dsn, NoTls).await?;
    memory::spawn(TheNode, connection);

    let status = "SELECT state, replicas FROM shardline.nodes WHERE node = $1 ORDER BY id DESC LIMIT 1";
    let (mut reported, mut holders_listed) = (None, None);
    while let Some(row) = client.query_opt(status, &[&name]).await?.filter(|row| row.get::<_, &str>(0) != "drained") {
        if reported.is_none() {
            let refusal = |error: tokio_postgres::Error| match error.as_db_error() {
                Some(refusal) => anyhow!("{}", refusal.message()),
                None => error.into(),
            };
            client.batch_execute(&format!("DRAIN NODE '{name}'")).await.map_err(refusal)?;
        }
        match row.get::<_, i32>(1) {
            replicas if reported.replace(replicas) == Some(replicas) => {}
            0 => println!("{name} has no replicas left, and waits for the snapshots that may still read them."),
            replicas => println!("{name} has {replicas} replicas left."),
        }
        if reported == Some(0) && holders_listed.is_none_or(|at: Instant| at.elapsed() >= LIST_HOLDERS_EVERY) {
            holders_listed = Some(Instant::now());
            for holder in client.query(HOLDERS, &[&name]).await? {
                println!("It waits for {}.", holder.get::<_, &str>(0));
            }
        }
        sleep(POLL).await;
    }

    let (directory, mut layout) = Directory::open(dir)?;
    forget(&directory, &mut layout, name).await
}

/// Stops a node that is drained, deletes its directory, and takes it out of `cluster.json`.
pub async fn forget(directory: &Directory, layout: &mut Layout, name: &str) -> Result<()> {
    let node = layout.nodes.remove(layout.position(name)?);
    process::stop(directory, [&node]).await?;
    if let Err(error) = fs::remove_dir_all(&node.data)
        && error.kind() != ErrorKind::NotFound
    {
        return Err(error).with_context(|| format!("cannot delete {}", node.data.display()));
    }
    directory.write(layout)?;
    println!("{name} has left the cluster.");
    Ok(())
}
