//! Asks a workload's queries, checks every answer, and reports waits, bytes and memory.

mod alone;
mod mix;
mod outside;

use std::time::Instant;

pub use alone::alone;
use anyhow::Result;
pub use mix::{Traffic, mix};
pub use outside::PeakMemory;
use tokio_postgres::Client;

use crate::{Answer, Oracle, Query, Workload, connect, rows};

/// A cluster as its clients see it.
pub struct Target {
    pub dsns: Vec<String>,
    /// Each is `name=value`, and is set on every connection.
    pub settings: Vec<String>,
}

impl Target {
    /// Connections are spread over the nodes by their number.
    async fn connect(&self, number: usize) -> Result<Client> {
        let client = connect(&self.dsns[number % self.dsns.len()]).await?;
        for setting in &self.settings {
            client.batch_execute(&format!("SET {setting}")).await?;
        }
        Ok(client)
    }
}

/// A query with the oracle's answer to it.
pub struct Question {
    query: Query,
    answer: Answer,
}

/// For each variant, the queries whose names contain `only`.
pub fn questions(workload: &dyn Workload, variants: u64, only: &str) -> Result<Vec<Vec<Question>>> {
    let mut oracle = Oracle::start(workload)?;
    let mut variant = |variant| {
        let queries = workload.queries(variant).into_iter().filter(|query| query.name.contains(only));
        queries.map(|query| Ok(Question { answer: oracle.ask(&query.sql)?, query })).collect()
    };
    (0..variants).map(&mut variant).collect()
}

#[derive(Clone, Debug, PartialEq)]
enum Verdict {
    Right,
    Wrong(String),
    Failed(String),
}

impl Question {
    /// Also gives the moment when the last row arrived.
    async fn ask(&self, client: &Client) -> (Verdict, Instant) {
        let got = rows(client, &self.query.sql).await;
        let arrived = Instant::now();
        let verdict = match got.map(|got| self.answer.check(&got)) {
            Ok(Ok(())) => Verdict::Right,
            Ok(Err(difference)) => Verdict::Wrong(difference.to_string()),
            Err(error) => Verdict::Failed(format!("{error:#}")),
        };
        (verdict, arrived)
    }
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Right => f.write_str("right"),
            Self::Wrong(difference) => write!(f, "WRONG: {difference}"),
            Self::Failed(error) => write!(f, "failed: {error}"),
        }
    }
}

/// The nearest rank: the 99th percentile of fewer than a hundred values is the largest.
fn percentile(values: &mut [f64], share: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values[((share * values.len() as f64).ceil() as usize).saturating_sub(1)]
}
