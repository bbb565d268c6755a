//! Asks a workload's queries, checks every answer, and reports waits, bytes and memory.
//!
//! Answers are kept while the clock runs and judged afterwards, so the oracle takes no CPU from the cluster.

mod alone;
mod crowds;
mod events;
mod judge;
mod live;
mod mix;
mod moved;
mod open_loop;
mod outside;
mod picture;
mod report;
mod statements;

use std::{path::PathBuf, sync::Arc};

pub use alone::{alone, idle};
use anyhow::{Result, ensure};
pub use crowds::{Trouble, crowds};
pub use events::{Event, Launcher};
pub use live::{LiveTraffic, live};
pub use mix::{Phase, Traffic, climb, mix};
pub use outside::Processes;
pub use statements::statements;
use tokio_postgres::Client;

use crate::{Oracle, Query, Workload, client::number, connect};

/// A cluster as its clients see it, and what is asked of it.
#[derive(Clone)]
pub struct Bench {
    pub workload: Arc<dyn Workload>,
    pub dsns: Vec<String>,
    /// Each is `name=value`, and is set on every connection.
    pub settings: Vec<String>,
    /// The nodes, if they are on this machine.
    pub processes: Processes,
    /// How many sets of literals to use.
    pub variants: u64,
    /// Only the queries whose names contain this are asked.
    pub only: String,
    /// Where to keep the oracle's database for another run.
    pub oracle_file: Option<PathBuf>,
}

impl Bench {
    /// Whether `only` is the whole name of one of the workload's statements, which leaves out all queries.
    pub fn names_a_statement(&self) -> bool {
        self.workload.statements().iter().any(|statement| statement.name == self.only)
    }

    /// Connections are spread over the nodes by their number.
    async fn connect(&self, number: usize) -> Result<Client> {
        let client = connect(&self.dsns[number % self.dsns.len()]).await?;
        for setting in &self.settings {
            client.batch_execute(&format!("SET {setting}")).await?;
        }
        Ok(client)
    }

    /// Every query in variant 0, then in variant 1, and so on.
    fn queries(&self) -> Result<Vec<Arc<Query>>> {
        let all = (0..self.variants).flat_map(|variant| self.workload.queries(variant));
        let chosen: Vec<_> = all.filter(|query| query.name.contains(&self.only)).map(Arc::new).collect();
        ensure!(!chosen.is_empty(), "no query's name contains {}", self.only);
        Ok(chosen)
    }

    /// Those that earlier runs have left in the cluster.
    async fn additions(&self) -> Result<u64> {
        number(&self.connect(0).await?, &self.workload.count_additions()).await
    }

    async fn with_oracle<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Oracle, &dyn Workload) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (workload, file) = (self.workload.clone(), self.oracle_file.clone());
        tokio::task::spawn_blocking(move || work(&mut Oracle::start(&*workload, file.as_deref())?, &*workload)).await?
    }
}

/// The nearest rank: the 99th percentile of fewer than a hundred values is the largest.
fn percentile(values: &mut [f64], share: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values[((share * values.len() as f64).ceil() as usize).saturating_sub(1)]
}
