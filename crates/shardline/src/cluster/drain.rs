//! `shardline cluster drain`.

use std::{fs, io::ErrorKind, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use tokio::time::sleep;
use tokio_postgres::NoTls;

use super::{layout::Directory, process};

const POLL: Duration = Duration::from_millis(500);

/// If it is interrupted, the drain goes on, and running it again waits for the rest.
pub async fn drain(dir: &Path, name: &str) -> Result<()> {
    let (directory, layout) = Directory::open(dir)?;
    layout.position(name)?;
    let other = layout.nodes.iter().find(|node| node.name != name && process::runs(&directory, node));
    let other = other.with_context(|| format!("no node but {name} is running"))?;
    // Nodes may have to be added or restarted for the drain to end.
    drop(directory);
    let (client, connection) = tokio_postgres::connect(&other.dsn, NoTls).await?;
    tokio::spawn(connection);

    let status = "SELECT state, copies FROM shardline.nodes WHERE node = $1 ORDER BY id DESC LIMIT 1";
    let mut reported = None;
    while let Some(row) = client.query_opt(status, &[&name]).await?.filter(|row| row.get::<_, &str>(0) != "drained") {
        if reported.is_none() {
            let refusal = |error: tokio_postgres::Error| match error.as_db_error() {
                Some(refusal) => anyhow!("{}", refusal.message()),
                None => error.into(),
            };
            client.batch_execute(&format!("DRAIN NODE '{name}'")).await.map_err(refusal)?;
        }
        match row.get::<_, i32>(1) {
            copies if reported.replace(copies) == Some(copies) => {}
            0 => println!("{name} has no copies left, and waits for the snapshots that may still read them."),
            copies => println!("{name} has {copies} copies left."),
        }
        sleep(POLL).await;
    }

    let (directory, mut layout) = Directory::open(dir)?;
    let node = layout.nodes.remove(layout.position(name)?);
    process::stop(&directory, [&node]).await?;
    if let Err(error) = fs::remove_dir_all(&node.data)
        && error.kind() != ErrorKind::NotFound
    {
        return Err(error).with_context(|| format!("cannot delete {}", node.data.display()));
    }
    directory.write(&layout)?;
    println!("{name} has left the cluster.");
    Ok(())
}
