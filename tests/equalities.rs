//! Random pairs of texts that must give the same: with a function and without, with a write in WITH and one by one.
//!
//! `EQUALITIES="seed pairs"` makes another run.

use fuzzer::equalities::{CONTENTS, Equality, Side};
use itertools::Itertools;
use tokio_postgres::SimpleQueryMessage;

use crate::harness::{Client, Cluster, patiently};

#[tokio::test]
async fn a_function_or_a_write_in_with_changes_no_answer() {
    let run = std::env::var("EQUALITIES").unwrap_or("1 500".into());
    let (seed, pairs) = run.split(' ').map(|number| number.parse::<u64>().unwrap()).collect_tuple().unwrap();
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(1).await;
    client.run(&Equality::tables(seed)).await;
    for number in 0..pairs {
        let Equality { setup, sides: [one, other] } = Equality::new(seed, number);
        let outcomes = [outcome(&client, &setup, &one).await, outcome(&client, &setup, &other).await];
        assert_eq!(outcomes[0], outcomes[1], "pair {number}: {setup}\n{}\n{}", one.rest, other.rest);
    }
}

/// The rows that it gives, and those that it leaves in the tables.
async fn outcome(client: &Client, setup: &str, Side { kept, rest }: &Side) -> [Vec<String>; 2] {
    client.run(&format!("BEGIN; {setup}")).await;
    if let Some(kept) = kept {
        for row in rows(client, setup, kept).await {
            client.run(&format!("INSERT INTO r VALUES ({row})")).await;
        }
    }
    let given = rows(client, setup, rest).await;
    let left = rows(client, setup, &format!("RESET ROLE; {CONTENTS}")).await;
    client.run("ROLLBACK").await;
    [given, left]
}

/// Those of the last statement, sorted. Each is a list of literals.
async fn rows(client: &Client, setup: &str, sql: &str) -> Vec<String> {
    let mut rows = Vec::new();
    for message in patiently(client.simple_query(sql)).await.unwrap_or_else(|error| panic!("{setup}\n{sql}: {error:?}"))
    {
        match message {
            SimpleQueryMessage::RowDescription(_) => rows.clear(),
            SimpleQueryMessage::Row(row) => {
                rows.push((0..row.len()).map(|at| row.get(at).map_or("NULL".into(), |it| format!("'{it}'"))).join(", "))
            }
            _ => {}
        }
    }
    rows.into_iter().sorted().collect()
}
