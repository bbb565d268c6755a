//! Random queries in the shapes that rewrites and techniques look for, asked of PostgreSQL too.
//!
//! `SHAPES="seed queries nodes"` makes another run. With `--nocapture`, it prints how many plans used each.

use std::collections::BTreeMap;

use fuzzer::{PrivatePostgres, rewrites::Step};

use crate::harness::{Client, Cluster, patiently};

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn no_rewrite_changes_an_answer() {
    let run = std::env::var("SHAPES").unwrap_or("1 1450 5".into());
    let run = Vec::from_iter(run.split(' ').map(|number| number.parse::<u64>().unwrap()));
    let [seed, queries, nodes] = run[..] else { panic!("SHAPES has three numbers") };
    compare(
        seed,
        queries,
        nodes,
        &[
            "a shared star",
            "a rollup",
            "early_aggregation",
            "point_lookups",
            "ranges",
            "a filter that keeps rows that fail",
            "keys that ask for a match",
            "a window of keys",
        ],
    )
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn no_technique_for_many_nodes_changes_an_answer() {
    compare(2, 540, 32, &["grid", "replica_groups", "broadcast_once", "passed_keys"]).await;
}

/// `reached` are those that many of the plans use, whatever the samples of the tables are.
async fn compare(seed: u64, queries: u64, nodes: u64, reached: &[&str]) {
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
        let fenced = query.replace("/* fence */", "OFFSET 0");
        let (mut expected, mut found) = tokio::join!(postgres.rows(&fenced), ours.rows(&query));
        expected.sort();
        found.sort();
        assert_eq!(found, expected, "query {number}: {settings}; {query}");
        let plan = ours.rows(&format!("EXPLAIN ANALYZE {query}")).await.join("\n");
        used_by(&query, &plan).for_each(|used| *counts.entry(used.into()).or_default() += 1);
    }
    println!("{counts:#?}");
    assert!(reached.iter().all(|&name| counts.contains_key(name)), "{counts:?}");
}

async fn write(postgres: &Client, ours: &Client, statement: &str) {
    if !statement.contains("DERIVED") {
        tokio::join!(postgres.run(statement), ours.run(statement));
    } else if let Err(error) = patiently(ours.simple_query(statement)).await {
        // A change of its base table has made it unfit. The cluster drops it for that even while upkeep is paused, and may
        // do so during a refresh.
        match error.code().map(|state| state.code()).filter(|_| statement.contains("REFRESH")) {
            Some("55000" | "42P01") => {}
            Some("40001") => assert_eq!(ours.state(statement).await, "42P01"),
            _ => panic!("{statement}: {error:?}"),
        }
    }
}

fn used_by<'p>(query: &str, plan: &'p str) -> impl Iterator<Item = &'p str> {
    let stars = query.matches("FROM f JOIN d ON d.k = dk AND").count();
    let scans = |table| plan.matches(&format!("Scan {table} ")).count();
    let has_below = |upper, lower| plan.split_once(upper).is_some_and(|(_, below)| below.contains(lower));
    let rewrites = [
        ("a shared star", stars > 1 && scans("f") == 1),
        ("a rollup", plan.contains("Derived table r") || plan.contains("Derived table j")),
        ("a copy", plan.contains("Derived table c")),
        ("a derived table's difference", plan.contains("with the rows changed since")),
        ("a partial top", plan.contains("Partial top")),
        ("a limit before a join", has_below("Left join", "Top ") && !plan.contains("late_columns")),
        ("groups from the finest", has_below("on true", " by f.m, ")),
        ("distinct aggregates apart", query.matches("(DISTINCT ").count() > 2 && scans("f") > 2),
        (
            "a semi join for repeats",
            query.matches("SELECT").count() == 1 && !query.contains("LIMIT") && plan.contains("Semi join"),
        ),
        ("a comparison below joins", plan.contains("NOT count(*) IN (0, 1) OR")),
        ("a join for each alternative", query.contains("d.k = e.k OR") && scans("e") > 1),
        ("a searched join", plan.contains(", searches ")),
        ("a filter that keeps rows that fail", plan.contains("holds_or_fails(")),
        ("extremes for EXISTS", query.contains("EXISTS") && !query.contains("max(") && plan.contains("max(")),
        ("an anti join for IS NULL", !query.contains("EXISTS") && !query.contains("NOT") && plan.contains("Anti join")),
        ("an anti join of keys", query.contains("max(w), sum(q) FROM f WHERE") && scans("f") > 2),
        ("an aggregation that is shared", query.matches(" AS s FROM f").count() > 1 && scans("f") == 1),
        ("keys that ask for a match", plan.contains("Semi join (lookup") || plan.contains("Anti join (lookup")),
        ("a window of keys", plan.contains("row's number") && plan.contains("Window ") && !query.contains(") t WHERE")),
        ("an as-of lookup", plan.contains(", nearest ")),
    ];
    let techniques = plan.lines().filter_map(|line| line.strip_prefix("Techniques: ")).flat_map(|all| all.split(", "));
    techniques.chain(rewrites.into_iter().filter_map(|(name, is_used)| is_used.then_some(name)))
}
