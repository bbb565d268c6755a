//! `shardline cluster drain`.

use std::{collections::HashSet, fs, io::ErrorKind, path::Path, time::Duration};

use anyhow::{Context, Result, bail};
use memory::TheNode;
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, NoTls, error::SqlState};

use super::{Layout, layout::Directory, process};

const POLL: Duration = Duration::from_millis(500);

const LIST_CAUSES_EVERY: Duration = Duration::from_secs(30);

/// A node that has run on several disks is several members. Its directory may be that of any of them, so all must go.
const MEMBERS_LEFT: &str = "SELECT id, state, replicas FROM shardline.nodes
    WHERE node = $1 AND state <> 'drained' AND (state <> 'replaced' OR replicas > 0) ORDER BY id";

/// The oldest transactions that the drain of a node waits for.
const HOLDERS: &str = "SELECT 'a transaction of ' || username || ' in session ' || session::text || ' on ' || node
        || ', open for ' || seconds::bigint::text || ' s'
    FROM shardline.transactions WHERE strpos(',' || holds_drain_of || ',', ',' || $1 || ',') > 0
    ORDER BY seconds DESC LIMIT 5";

/// The tables with a file that no running node has. The shard of such a file gives up no replica.
const LOSSES: &str = "SELECT schema || '.' || name || ', which has files that are ' || state FROM shardline.replication
    WHERE state IN ('lost', 'unavailable') AND name IS NOT NULL ORDER BY 1 LIMIT 5";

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

    let (mut draining, mut reported, mut losses_listed, mut holders_listed) = (HashSet::new(), None, None, None);
    while let members = client.query(MEMBERS_LEFT, &[&name]).await?
        && !members.is_empty()
    {
        for member in &members {
            let id: i32 = member.get("id");
            if member.get::<_, &str>("state") == "replaced" {
                // It leaves by itself, but is active again if it returns.
                draining.remove(&id);
            } else if draining.insert(id) {
                begin(&client, name, id).await?;
            }
        }
        match members.iter().map(|member| member.get::<_, i32>("replicas")).sum::<i32>() {
            replicas if reported.replace(replicas) == Some(replicas) => {}
            0 => println!("{name} has no replicas left, and waits for the snapshots that may still read them."),
            replicas => println!("{name} has {replicas} replicas left."),
        }
        if reported != Some(0) && is_due(&mut losses_listed) {
            for loss in client.query(LOSSES, &[]).await? {
                println!("It may wait for {}. Bring them back, or drop the table.", loss.get::<_, &str>(0));
            }
        }
        if reported == Some(0) && is_due(&mut holders_listed) {
            for holder in client.query(HOLDERS, &[&name]).await? {
                println!("It waits for {}.", holder.get::<_, &str>(0));
            }
        }
        sleep(POLL).await;
    }

    let (directory, mut layout) = Directory::open(dir)?;
    forget(&directory, &mut layout, name).await
}

fn is_due(listed: &mut Option<Instant>) -> bool {
    let is_due = listed.is_none_or(|at| at.elapsed() >= LIST_CAUSES_EVERY);
    if is_due {
        *listed = Some(Instant::now());
    }
    is_due
}

async fn begin(client: &Client, name: &str, id: i32) -> Result<()> {
    let Err(error) = client.batch_execute(&format!("DRAIN NODE '{name}' ID {id}")).await else { return Ok(()) };
    match error.as_db_error() {
        // It has left since it was listed.
        Some(refusal) if *refusal.code() == SqlState::UNDEFINED_OBJECT => Ok(()),
        Some(refusal) => bail!("{}", refusal.message()),
        None => Err(error.into()),
    }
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
