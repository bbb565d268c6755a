//! Runs the sqllogictest files in `sql/`, each on fresh clusters of several sizes and under every join strategy.
//!
//! `SLT=joins` runs only the files with that in their name. `SLT_POSTGRES=postgresql://...` runs the files against
//! a real PostgreSQL instead, which shows that the expected rows are PostgreSQL's; with `SLT_REWRITE=1` it writes
//! them into the files. Mark what only Shardline can run with `onlyif shardline`. NULL is written `NULL`, and the
//! empty string `(empty)`.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process,
};

use async_trait::async_trait;
use futures::future::join_all;
use sqllogictest::{
    AsyncDB, DBOutput, DefaultColumnType, Runner, default_column_validator, default_normalizer, default_validator,
};
use tokio_postgres::{Error, SimpleQueryMessage};

use crate::harness::{Client, Cluster, patiently};

const WITH_HISTORY: &str = "--memory 256MiB --threads 2 --history 86400";

const STRATEGIES: [&str; 3] = ["auto", "broadcast", "shuffle"];

#[tokio::test]
async fn on_one_node() {
    match env::var("SLT_POSTGRES") {
        Ok(dsn) => on_postgres(&dsn).await,
        Err(_) => on_cluster(1).await,
    }
}

#[tokio::test]
async fn on_three_nodes() {
    on_cluster(3).await;
}

#[tokio::test]
async fn on_five_nodes() {
    on_cluster(5).await;
}

/// Every write makes a narrow segment, until the table has more than a few rows and spreads.
#[tokio::test]
async fn on_narrow_tables() {
    if env::var_os("SLT_POSTGRES").is_some() {
        return;
    }
    let mut failures = Vec::new();
    for file in &files() {
        let cluster = Cluster::with_narrow_tables(4, "30", "0").await;
        let dsn = cluster.node(4).dsn;
        let outcome = Runner::new(|| Database::connect(&dsn, "shardline")).run_file_async(file).await;
        failures.extend(outcome.err().map(|error| error.display(false).to_string()));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Every stage is cut into the smallest steps, and each of those into waves of one shard for each node.
#[tokio::test]
async fn in_steps_and_waves() {
    if env::var_os("SLT_POSTGRES").is_some() {
        return;
    }
    let mut failures = Vec::new();
    for file in &files() {
        let cluster = Cluster::on_files_with(4, WITH_HISTORY).await;
        let options = "-c%20shardline.keep_work%3Dalways%20-c%20shardline.without%3Dreplica_groups";
        let dsn = format!("{}?options={options}", cluster.node(4).dsn);
        let outcome = Runner::new(|| Database::connect(&dsn, "shardline")).run_file_async(file).await;
        failures.extend(outcome.err().map(|error| error.display(false).to_string()));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

async fn on_cluster(nodes: usize) {
    if env::var_os("SLT_POSTGRES").is_some() {
        return;
    }
    let mut failures = Vec::new();
    for file in &files() {
        let runs = STRATEGIES.map(async |strategy| {
            // Nearly all of their tables are small enough to be inlined, and segments must give the same answers.
            let cluster = if strategy == "shuffle" {
                Cluster::on_files_with(nodes, WITH_HISTORY).await
            } else {
                Cluster::start(nodes).await
            };
            let dsn = format!("{}?options=-c%20shardline.join_strategy%3D{strategy}", cluster.node(nodes).dsn);
            let outcome = Runner::new(|| Database::connect(&dsn, "shardline")).run_file_async(file).await;
            outcome.err().map(|error| format!("{nodes} nodes, join_strategy {strategy}: {}", error.display(false)))
        });
        failures.extend(join_all(runs).await.into_iter().flatten().next());
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

async fn on_postgres(dsn: &str) {
    let (admin, schema) = (Client::connect(dsn).await.unwrap(), format!("slt_{}", process::id()));
    let dsn = &format!("{dsn}?options=-c%20search_path%3D{schema}%20-c%20TimeZone%3DUTC");
    let mut failures = Vec::new();
    for file in files() {
        admin.run(&format!("CREATE SCHEMA {schema}")).await;
        let mut runner = Runner::new(|| Database::connect(dsn, "postgres"));
        if env::var_os("SLT_REWRITE").is_some() {
            let rewrite =
                runner.update_test_file(file, " ", default_validator, default_normalizer, default_column_validator);
            rewrite.await.unwrap();
        } else if let Err(error) = runner.run_file_async(file).await {
            failures.push(error.display(false).to_string());
        }
        drop(runner);
        admin.run(&format!("DROP SCHEMA {schema} CASCADE")).await;
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn files() -> Vec<PathBuf> {
    let wanted = env::var("SLT").unwrap_or_default();
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql").canonicalize().unwrap();
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| {
        let name = file.file_name().unwrap().to_string_lossy();
        name.ends_with(".slt") && name.contains(&wanted)
    });
    files.sort();
    assert!(!files.is_empty(), "no file's name contains {wanted:?}");
    files
}

struct Database {
    client: Client,
    engine: &'static str,
}

/// The driver's own error prints as "db error", which leaves nothing for `statement error` to match.
#[derive(Debug)]
struct Failure(Error);

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.0.as_db_error() {
            Some(error) => f.write_str(error.message()),
            None => write!(f, "{:?}", self.0),
        }
    }
}

impl std::error::Error for Failure {}

impl Database {
    async fn connect(dsn: &str, engine: &'static str) -> Result<Self, Failure> {
        Ok(Self { client: Client::connect(dsn).await.map_err(Failure)?, engine })
    }
}

#[async_trait]
impl AsyncDB for Database {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let sql = if self.engine == "postgres" { without_distribution(sql) } else { sql.into() };
        let (mut types, mut rows, mut count) = (None, Vec::new(), 0);
        for message in patiently(self.client.simple_query(&sql)).await.map_err(Failure)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    types = Some(vec![DefaultColumnType::Any; columns.len()])
                }
                SimpleQueryMessage::Row(row) => {
                    let show = |value| match value {
                        None => "NULL",
                        Some("") => "(empty)",
                        Some(text) => text,
                    };
                    rows.push((0..row.len()).map(|at| show(row.get(at)).to_owned()).collect());
                }
                SimpleQueryMessage::CommandComplete(changed) => count = changed,
                _ => {}
            }
        }
        Ok(types.map_or(DBOutput::StatementComplete(count), |types| DBOutput::Rows { types, rows }))
    }

    async fn shutdown(&mut self) {}

    fn engine_name(&self) -> &str {
        self.engine
    }

    fn error_sql_state(error: &Failure) -> Option<String> {
        error.0.code().map(|state| state.code().into())
    }
}

/// The clause is always the last of its statement.
fn without_distribution(sql: &str) -> String {
    let cut = |statement: &str| {
        let upper = statement.to_ascii_uppercase();
        let at = ["BY", "REPLICATED", "RANDOMLY"].iter().find_map(|how| upper.rfind(&format!("DISTRIBUTED {how}")));
        statement[..at.unwrap_or(statement.len())].to_owned()
    };
    sql.split(';').map(cut).collect::<Vec<_>>().join(";")
}
