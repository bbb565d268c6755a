//! Random queries in the shapes that rewrites and techniques look for, asked of PostgreSQL too.
//!
//! `SHAPES="seed queries nodes"` makes another run. With `--nocapture`, it prints how many plans used each.

use std::collections::BTreeMap;

use fuzzer::{PrivatePostgres, rewrites::Step};

use crate::harness::{Client, Cluster, patiently};

/// Those that nearly every plan of their shape uses, whatever the samples of the tables are.
const ALWAYS_REACHED: [&str; 4] = ["a shared star", "a derived table", "early_aggregation", "point_lookups"];

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn no_rewrite_changes_an_answer() {
    let run = std::env::var("SHAPES").unwrap_or("1 400 5".into());
    let run = Vec::from_iter(run.split(' ').map(|number| number.parse::<u64>().unwrap()));
    let [seed, queries, nodes] = run[..] else { panic!("SHAPES has three numbers") };
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(nodes as usize).await);
    let postgres = Client::connect(&server.dsn()).await.unwrap();
    postgres.run("SET jit = off").await;
    let clients = futures::future::join_all((1..=nodes as usize).map(|number| cluster.connect(number))).await;
    let mut counts = BTreeMap::<String, u64>::new();
    for (number, ours) in (0..queries).zip(clients.iter().cycle()) {
        let Step { writes, settings, query } = Step::new(seed, number);
        ours.run("RESET ALL").await;
        for statement in writes.split_terminator(';') {
            write(&postgres, ours, statement).await;
        }
        ours.run(&settings).await;
        let (mut expected, mut found) = tokio::join!(postgres.rows(&query), ours.rows(&query));
        expected.sort();
        found.sort();
        assert_eq!(found, expected, "query {number}: {settings}; {query}");
        let plan = ours.rows(&format!("EXPLAIN ANALYZE {query}")).await.join("\n");
        used_by(&query, &plan).for_each(|used| *counts.entry(used.into()).or_default() += 1);
    }
    println!("{counts:#?}");
    assert!(ALWAYS_REACHED.iter().all(|&name| counts.contains_key(name)), "{counts:?}");
}

async fn write(postgres: &Client, ours: &Client, statement: &str) {
    if !statement.contains("DERIVED") {
        tokio::join!(postgres.run(statement), ours.run(statement));
    } else if let Err(error) = patiently(ours.simple_query(statement)).await {
        // A change of its base table has made it unfit, or it has been dropped for that.
        let is_unfit = error.code().is_some_and(|state| ["55000", "42P01"].contains(&state.code()));
        assert!(is_unfit && statement.contains("REFRESH"), "{statement}: {error:?}");
    }
}

fn used_by<'p>(query: &str, plan: &'p str) -> impl Iterator<Item = &'p str> {
    let stars = query.matches("FROM f JOIN d ON d.k = dk AND").count();
    let rewrites = [
        ("a shared star", stars > 1 && plan.matches("Scan f").count() == 1),
        ("a derived table", plan.contains("Derived table")),
        ("a partial top", plan.contains("Partial top")),
    ];
    let techniques = plan.lines().filter_map(|line| line.strip_prefix("Techniques: ")).flat_map(|all| all.split(", "));
    techniques.chain(rewrites.into_iter().filter_map(|(name, is_used)| is_used.then_some(name)))
}
