//! Runs one statement at a time on an otherwise idle cluster, and cancels it when it has used its allowance of CPU.

use std::{pin::pin, time::Duration};

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, error::SqlState};
use workloads::{Rows, bench::Processes};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The cluster is idle when it uses less than this many cores. A canceled statement, or upkeep after a load, uses more.
const IDLE_CORES: f64 = 0.15;

/// A large cluster may never be that idle.
const MOST_LOOKS_FOR_IDLENESS: usize = 100;

/// The history, without the statements that read it or set things up.
const MEASURED: &str = "shardline.queries WHERE query ~ '^(SELECT|EXPLAIN)' AND query NOT LIKE '%shardline.queries%'";

pub struct Runner {
    client: Client,
    canceler: Client,
    nodes: Processes,
}

#[derive(Clone, Debug)]
pub struct Outcome {
    /// Of all nodes' processes.
    pub cpu_seconds: f64,
    /// Rows, plans and reports, in the stages that ended.
    pub bytes: f64,
    pub end: End,
}

#[derive(Clone, Debug, PartialEq)]
pub enum End {
    Answered(Rows),
    /// It used up its allowance of CPU, or a node's memory or spill space. The figures are lower bounds.
    RanAway,
    Failed(String),
}

impl Outcome {
    pub fn rows(&self) -> Option<&Rows> {
        if let End::Answered(rows) = &self.end { Some(rows) } else { None }
    }

    /// The answer to an EXPLAIN.
    pub fn lines(&self) -> impl Iterator<Item = &String> {
        self.rows().into_iter().flatten().flatten().flatten()
    }
}

impl Runner {
    pub async fn connect(dsn: &str, nodes: Processes) -> Result<Self> {
        Ok(Self { client: workloads::connect(dsn).await?, canceler: workloads::connect(dsn).await?, nodes })
    }

    pub(crate) async fn execute(&self, sql: &str) -> Result<Rows> {
        workloads::rows(&self.client, sql).await.with_context(|| sql.to_owned())
    }

    /// `setting` is a name without its `shardline.`, and a value.
    pub(crate) async fn run(
        &self,
        setting: Option<&(&str, String)>,
        sql: &str,
        allowed_seconds: f64,
    ) -> Result<Outcome> {
        self.execute("RESET ALL").await?;
        if let Some((name, value)) = setting {
            self.execute(&format!("SET shardline.{name} = '{value}'")).await?;
        }
        self.until_idle().await;
        let before = self.nodes.cpu_seconds();
        let (mut asked, mut is_canceled) = (pin!(workloads::rows(&self.client, sql)), false);
        let answer = loop {
            if let Ok(answer) = timeout(LOOK_EVERY, &mut asked).await {
                break answer;
            }
            if !is_canceled && self.nodes.cpu_seconds() - before > allowed_seconds {
                is_canceled = self.cancel().await?;
            }
        };
        let cpu_seconds = self.nodes.cpu_seconds() - before;
        let end = match answer {
            Ok(rows) => End::Answered(rows),
            Err(error) => match state_of(&error) {
                Some(state) if *state == SqlState::QUERY_CANCELED || state.code().starts_with("53") => End::RanAway,
                Some(_) => End::Failed(format!("{error:#}")),
                None => return Err(error),
            },
        };
        let moved =
            self.execute(&format!("SELECT bytes_moved FROM {MEASURED} ORDER BY started_at DESC LIMIT 1")).await?;
        let bytes = moved.iter().flatten().flatten().next().context("the history lacks the statement")?.parse()?;
        Ok(Outcome { cpu_seconds, bytes, end })
    }

    /// It names the statement, since the protocol's cancel request could come late and hit the next one.
    async fn cancel(&self) -> Result<bool> {
        let running =
            workloads::rows(&self.canceler, &format!("SELECT id FROM {MEASURED} AND state = 'running'")).await?;
        for id in running.iter().flatten().flatten() {
            match workloads::rows(&self.canceler, &format!("CANCEL QUERY {id}")).await {
                // It may have ended by now.
                Err(error) if state_of(&error) != Some(&SqlState::UNDEFINED_OBJECT) => return Err(error),
                _ => {}
            }
        }
        Ok(!running.is_empty())
    }

    async fn until_idle(&self) {
        for _ in 0..MOST_LOOKS_FOR_IDLENESS {
            let before = self.nodes.cpu_seconds();
            sleep(LOOK_EVERY).await;
            if self.nodes.cpu_seconds() - before < IDLE_CORES * LOOK_EVERY.as_secs_f64() {
                return;
            }
        }
    }
}

fn state_of(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<tokio_postgres::Error>()?.code()
}
