//! What the live workload's clients send.

use std::{collections::HashSet, sync::Arc};

use anyhow::Result;
use parking_lot::{Mutex, RwLock};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::Instant;
use tokio_postgres::{Client, SimpleQueryMessage, error::SqlState};
use xxhash_rust::xxh3::xxh3_64;

use super::ledger::{Ledger, Question, Snapshot};
use crate::{Live, Query, Rows, Transaction, Write, rows};

/// What all clients share.
pub struct Clients {
    pub workload: Arc<dyn Live>,
    pub ledger: RwLock<Ledger>,
    /// The transactions that earlier runs have left in the cluster.
    pub earlier: Vec<Transaction>,
    /// The hashes of the dashboards' texts so far.
    texts: Mutex<HashSet<u64>>,
}

/// What came of one request.
#[derive(Default)]
pub struct Served {
    pub sample: Option<Box<Sample>>,
    /// What is wrong with it, where that is plain without the oracle.
    pub fault: Option<String>,
    pub is_repeat: bool,
    pub retries: u64,
    pub rows_written: u64,
    pub text_bytes: u64,
}

/// An answer, and what else was read in its snapshot.
pub struct Sample {
    pub answer: Option<(String, Rows)>,
    pub snapshot: Snapshot,
    pub audit: (String, Rows),
}

impl Clients {
    pub async fn new(workload: Arc<dyn Live>, client: &Client) -> Result<Self> {
        let mut earlier = workload.read_receipts(&rows(client, &workload.receipts(0, &[])).await?)?;
        earlier.sort_by_key(|transaction| transaction.number);
        let ledger = RwLock::new(Ledger::new(earlier.last().map_or(0, |last| last.number + 1)));
        Ok(Self { workload, ledger, earlier, texts: Mutex::default() })
    }

    pub async fn dashboard(&self, client: &Client, shape: &Query, seed: u64, is_sampled: bool) -> Result<Served> {
        let random = &mut StdRng::seed_from_u64(seed);
        let sql = self.workload.dashboard(&shape.sql, &self.ledger.read().acknowledged, random);
        let is_repeat = !self.texts.lock().insert(xxh3_64(sql.as_bytes()));
        if is_sampled {
            return Ok(Served { is_repeat, ..self.sample(client, Some(sql)).await? });
        }
        let messages = client.simple_query(&sql).await?;
        let count = messages.iter().filter(|message| matches!(message, SimpleQueryMessage::Row(_))).count();
        let fault = match count {
            _ if shape.name != self.workload.one_row_dashboard() => None,
            0 => Some("stale: an acknowledged row is missing".into()),
            1 => None,
            _ => Some(format!("doubled: a row is there {count} times")),
        };
        Ok(Served { fault, is_repeat, ..Served::default() })
    }

    /// Asks the query, if there is one, and then finds out what its snapshot held.
    pub async fn sample(&self, client: &Client, sql: Option<String>) -> Result<Served> {
        let question = self.ledger.read().ask_about_recent();
        let audit = self.workload.audit(Some(question.from));
        self.in_one_snapshot(client, sql, question, audit).await
    }

    /// Looks for every transaction of the run, and adds up the whole tables.
    pub async fn audit_all(&self, client: &Client) -> Result<Served> {
        let question = self.ledger.read().ask_about_all();
        self.in_one_snapshot(client, None, question, self.workload.audit(None)).await
    }

    /// Sends a transaction statement by statement, and again after each conflict.
    pub async fn transact(&self, client: &Client) -> Result<Served> {
        let transaction = self.ledger.write().begin();
        let statements = self.workload.writes(&[transaction]).iter().map(Write::to_sql).collect::<Result<Vec<_>>>()?;
        let mut retries = 0;
        let outcome = loop {
            match self.try_once(client, transaction.number, &statements).await {
                Err(error) if is_conflict(&error) => self.ledger.write().set_committing(transaction.number, false),
                outcome => break outcome,
            }
            retries += 1;
        };
        self.ledger.write().end(transaction.number, outcome.is_ok());
        let text_bytes = statements.iter().map(|sql| sql.len() as u64).sum();
        Ok(Served { rows_written: outcome?, retries, text_bytes, ..Served::default() })
    }

    async fn try_once(
        &self,
        client: &Client,
        number: u64,
        statements: &[String],
    ) -> Result<u64, tokio_postgres::Error> {
        let send = async {
            client.batch_execute("START TRANSACTION").await?;
            let mut rows_written = 0;
            for sql in statements {
                if let Some(SimpleQueryMessage::CommandComplete(count)) = client.simple_query(sql).await?.pop() {
                    rows_written += count;
                }
            }
            Ok(rows_written)
        };
        let sent = send.await;
        if sent.is_ok() {
            self.ledger.write().set_committing(number, true);
            client.batch_execute("COMMIT").await?;
        } else {
            client.batch_execute("ROLLBACK").await.ok();
        }
        sent
    }

    async fn in_one_snapshot(
        &self,
        client: &Client,
        sql: Option<String>,
        question: Question,
        audit: String,
    ) -> Result<Served> {
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let read = async {
            let answer = match sql {
                Some(sql) => Some(rows(client, &sql).await.map(|rows| (sql, rows))?),
                None => None,
            };
            let answered = answer.is_some().then(Instant::now);
            let receipts = rows(client, &self.workload.receipts(question.from, &question.also)).await?;
            let (by, holds) = (answered.unwrap_or_else(Instant::now), self.workload.read_receipts(&receipts)?);
            let totals = rows(client, &audit).await?;
            anyhow::Ok(Sample { answer, snapshot: Snapshot { question, by, holds }, audit: (audit, totals) })
        };
        let (sample, ended) = (read.await, client.batch_execute("END TRANSACTION").await);
        let sample = Some(Box::new(sample?));
        ended?;
        Ok(Served { sample, ..Served::default() })
    }
}

fn is_conflict(error: &tokio_postgres::Error) -> bool {
    matches!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE | &SqlState::T_R_DEADLOCK_DETECTED))
}
