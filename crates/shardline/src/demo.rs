//! A first look: a local cluster, Larkspur's data, and one join of each kind.

use std::{io::IsTerminal, num::NonZeroUsize, sync::Arc, time::Instant};

use anyhow::{Context, Result};
use clap::Args;
use tempfile::TempDir;
use workloads::{Larkspur, Part, Workload};

use crate::{
    cluster::{self, Layout, Up},
    security::FIRST_ADMIN,
};

/// What each shows, and the start of its name among Larkspur's queries.
const JOINS: [(&str, &str); 3] = [
    ("A colocated join: matching rows already share a node", "01"),
    ("A broadcast join: only the small side moves, to every node", "02"),
    ("A shuffle join: only the returns move, to where their orders live", "07"),
];

#[derive(Args)]
pub struct Arguments {
    #[arg(long, default_value = "4")]
    nodes: NonZeroUsize,
    /// The size of orders and line items, as CSV
    #[arg(long, default_value_t = 0.1)]
    gb: f64,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let dir = TempDir::with_prefix("shardline-demo-")?;
    println!("Starting {} nodes in {}", arguments.nodes, dir.path().display());
    let up = Up { dir: dir.path().into(), nodes: Some(arguments.nodes), port: Some(0), ..Up::default() };
    cluster::while_up(up, async |layout| show(layout, arguments.gb).await).await.map(drop)
}

async fn show(layout: &Layout, gb: f64) -> Result<()> {
    let (larkspur, dsns): (Arc<dyn Workload>, _) = (Arc::new(Larkspur::new(gb, 1)), layout.dsns());
    let started = Instant::now();
    workloads::create_tables(&*larkspur, &dsns[0]).await?;
    let megabytes = workloads::load(&larkspur, Part::WHOLE, &dsns).await? / 1_000_000;
    println!("Loaded Larkspur's warehouse, {megabytes} MB of CSV, in {:.1} s", started.elapsed().as_secs_f64());

    let (client, queries) = (workloads::connect(&dsns[0]).await?, larkspur.queries(0));
    for (title, number) in JOINS {
        let query = queries.iter().find(|query| query.name.starts_with(number)).context("a query is missing")?;
        let (_comment, sql) = query.sql.split_once('\n').context("a query has no comment")?;
        println!("\n== {title}\n\n{sql}");
        let plan = workloads::rows(&client, &format!("EXPLAIN ANALYZE {sql}")).await?;
        plan.into_iter().flatten().flatten().for_each(|line| println!("{line}"));
    }

    println!("\nTo ask your own questions:\n  {}", layout.psql());
    // The link logs in. A browser sends what follows the # to nobody.
    let console = format!("http://{}/#user={FIRST_ADMIN}&password={}", layout.nodes[0].http, layout.password);
    println!("To see the nodes, and these joins as pictures:\n  {console}");
    if std::io::stdout().is_terminal() {
        println!("Ctrl-C stops the cluster and deletes its data.");
        std::future::pending::<()>().await;
    }
    println!("This is not a terminal, so the cluster stops now. On a terminal it stays up until Ctrl-C.");
    Ok(())
}
