//! Queries on `pg_catalog` and `information_schema`, asked of a real PostgreSQL that has the same tables.
//!
//! All of them can read `c`, which has a row for each column of the schema `s`.

mod backups;
mod definitions;
mod dump;
mod random;

use fuzzer::PrivatePostgres;
use rand::{SeedableRng, rngs::StdRng};
use tokio_postgres::SimpleQueryMessage;

use crate::harness::{Client, Cluster, patiently, refusal};

/// `p` and `l` are often NULL.
const C: &str = "c AS (SELECT table_name::text AS t, column_name::text AS name, ordinal_position::int AS n,
    numeric_precision::int AS p, character_maximum_length::int AS l, is_nullable::text AS nullable
    FROM information_schema.columns WHERE table_schema = 's')";

const RANDOM_QUERIES: u64 = 1000;

/// Rows, or a SQLSTATE and its explanation.
type Answer = Result<Vec<Vec<String>>, (String, String)>;

struct Pair {
    postgres: Client,
    ours: Client,
    servers: (PrivatePostgres, Cluster),
}

impl Pair {
    async fn start() -> Self {
        let pair = Self::empty(1).await;
        for client in [&pair.postgres, &pair.ours] {
            client.run(include_str!("schema.sql")).await;
        }
        pair
    }

    async fn empty(nodes: usize) -> Self {
        let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(nodes).await);
        let (postgres, ours) = (Client::connect(&server.dsn()).await.unwrap(), cluster.connect(1).await);
        postgres.run("SET jit = off").await;
        for client in [&postgres, &ours] {
            client.run("SET TimeZone = 'Asia/Tokyo'").await;
        }
        Self { postgres, ours, servers: (server, cluster) }
    }

    /// PostgreSQL's answer and ours.
    async fn ask(&self, query: &str, is_ordered: bool) -> (Answer, Answer) {
        let sql = match query.strip_prefix("WITH ") {
            Some(rest) => format!("WITH {C}, {rest}"),
            None => format!("WITH {C} {query}"),
        };
        tokio::join!(answer(&self.postgres, &sql, is_ordered), answer(&self.ours, &sql, is_ordered))
    }
}

async fn answer(client: &Client, sql: &str, is_ordered: bool) -> Answer {
    let messages = patiently(client.simple_query(sql)).await.map_err(|error| {
        let error = refusal::<()>(Err(error));
        (error.code().code().into(), format!("{}. {}", error.message(), error.detail().unwrap_or_default()))
    })?;
    let values = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).unwrap_or("NULL").into()).collect()),
        _ => None,
    };
    let mut rows: Vec<_> = messages.iter().filter_map(values).collect();
    if !is_ordered {
        rows.sort();
    }
    Ok(rows)
}

fn difference(query: &str, expected: &Answer, found: &Answer) -> String {
    match (expected, found) {
        (Ok(expected), Ok(found)) if expected != found => {
            let at = (0..).find(|&at| expected.get(at) != found.get(at)).unwrap();
            format!("{query}\n  PostgreSQL: {:?}\n  ours:       {:?}", expected.get(at), found.get(at))
        }
        _ => format!("{query}\n  PostgreSQL: {:?}\n  ours:       {:?}", expected.as_ref().err(), found.as_ref().err()),
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn written_queries_agree_with_postgres_or_are_refused() {
    let (pair, mut failures) = (Pair::start().await, Vec::new());
    for query in include_str!("queries.sql").lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
        let (expected, found) = pair.ask(query, query.ends_with("-- in order")).await;
        let agrees = match (&expected, &found) {
            _ if query.ends_with("-- refused") => found.as_ref().is_err_and(|(state, _)| state == "0A000"),
            (Err((expected, _)), Err((found, _))) => expected == found,
            _ => expected == found,
        };
        failures.extend((!agrees).then(|| difference(query, &expected, &found)));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// `CATALOG_SEED=5000` asks other queries.
#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn random_queries_agree_with_postgres() {
    let first = std::env::var("CATALOG_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (pair, mut failures, mut unanswered) = (Pair::start().await, Vec::new(), Vec::new());
    for seed in first..first + RANDOM_QUERIES {
        let (query, is_ordered) = random::query(StdRng::seed_from_u64(seed));
        match pair.ask(&query, is_ordered).await {
            (expected @ Ok(_), found @ Ok(_)) if expected == found => {}
            (Ok(_), Err((state, why))) if state == "0A000" => unanswered.push(format!("{query}\n  {why}")),
            // Whether a row gets as far as its error depends on the plan.
            (Err((state, why)), _) | (_, Err((state, why))) if state.starts_with("22") => unanswered.push(why),
            (expected, found) => failures.push(difference(&query, &expected, &found)),
        }
    }
    println!("{} were not answered:\n{}", unanswered.len(), unanswered.join("\n"));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!((unanswered.len() as u64) < RANDOM_QUERIES / 20);
}
