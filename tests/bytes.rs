//! What queries move. Bytes are the cluster's own count of rows, plans and reports.

use std::{collections::BTreeMap, fmt::Write, sync::Arc};

use workloads::{Larkspur, Part, Workload};

use crate::harness::{Client, Cluster};

const NODES: usize = 8;
const SAMPLES: usize = 7;

/// A query's answer in order, and the bytes that it moved.
async fn ask(client: &Client, settings: &[&str], sql: &str) -> (Vec<String>, f64) {
    client.run("SET shardline.without = none; SET shardline.adaptive = on; SET shardline.estimate_scale = 1").await;
    for setting in settings {
        client.run(&format!("SET shardline.{setting}")).await;
    }
    let mut rows = client.rows(sql).await;
    rows.sort();
    let last = "SELECT bytes_moved FROM shardline.queries WHERE state <> 'running' ORDER BY started_at DESC LIMIT 1";
    (rows, client.row(last).await.parse().unwrap())
}

async fn explain(client: &Client, sql: &str) -> String {
    client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.join("\n")
}

async fn freight() -> (Cluster, Client) {
    freight_on(NODES).await
}

async fn freight_on(nodes: usize) -> (Cluster, Client) {
    let cluster = Cluster::start_with(nodes, "--memory 128MiB --threads 1").await;
    let client = cluster.connect(1).await;
    for statement in include_str!("freight.sql").split_terminator(";\n") {
        client.run(statement).await;
    }
    (cluster, client)
}

/// After a change that is meant to move other bytes, run this with `UPDATE_BYTES=1` and review the file's diff.
#[tokio::test(flavor = "multi_thread")]
async fn no_larkspur_query_moves_a_fifth_more_than_it_did() {
    let cluster = Cluster::start_with(NODES, "--memory 128MiB --threads 1").await;
    let (client, dsns) = (cluster.connect(1).await, [cluster.node(1).dsn]);
    let larkspur: Arc<dyn Workload> = Arc::new(Larkspur::new(0.1, 1));
    workloads::create_tables(&*larkspur, &dsns[0]).await.unwrap();

    // The row sample is random, and may tip a close choice of plan. So one sample, and no more, may be worse.
    // Each is drawn by a load, not by ANALYZE: those are the statistics that a user who does nothing has.
    let mut moved = BTreeMap::<_, Vec<f64>>::new();
    for _ in 0..SAMPLES {
        workloads::load(&larkspur, Part::WHOLE, &dsns).await.unwrap();
        for query in larkspur.queries(0) {
            moved.entry(query.name).or_default().push(ask(&client, &[], &query.sql).await.1);
        }
        for (table, _) in larkspur.tables() {
            client.run(&format!("TRUNCATE {table}")).await;
        }
    }

    let lines = include_str!("bytes.txt").lines().filter_map(|line| line.split_once(' '));
    let recorded: BTreeMap<_, f64> = lines.map(|(name, bytes)| (name, bytes.parse().unwrap())).collect();
    let (mut now, mut grown) = (String::new(), vec![]);
    for (name, mut runs) in moved {
        runs.sort_by(f64::total_cmp);
        println!("{name}: {runs:?}");
        let (bytes, before) = (runs[SAMPLES - 2], recorded.get(name.as_str()).copied().unwrap_or(0.0));
        writeln!(now, "{name} {}", runs[SAMPLES / 2]).unwrap();
        grown.extend((bytes > 1.2 * before).then(|| format!("{name}: {before} -> {bytes}")));
    }
    match std::env::var_os("UPDATE_BYTES") {
        Some(_) => std::fs::write(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/bytes.txt"), now).unwrap(),
        None => assert!(grown.is_empty(), "{grown:#?}"),
    }
}

/// Each query with the technique that it is there for.
const QUERIES: [(&str, &str); 7] = [
    (
        "broadcast_once",
        "SELECT count(*) FROM shipments s JOIN ports a ON a.port_id = s.origin JOIN ports b ON b.port_id = s.destination
         WHERE a.country < b.country",
    ),
    (
        "passed_keys",
        "SELECT count(*) FROM shipments s WHERE s.day = 100
         AND s.kilos > (SELECT avg(e.minutes) FROM events e WHERE e.shipment_id = s.shipment_id)",
    ),
    (
        "early_aggregation",
        "SELECT n, count(*) FROM (SELECT p.port_id, count(s.kilos) AS n FROM ports p
         LEFT JOIN shipments s ON s.origin = p.port_id GROUP BY p.port_id) t GROUP BY n",
    ),
    (
        "shared_filters",
        "WITH daily AS (SELECT origin, day, sum(kilos) AS kilos FROM shipments GROUP BY origin, day)
         SELECT count(*) FROM daily a JOIN daily b ON b.origin = a.origin WHERE a.day < 7 AND b.day > 357",
    ),
    (
        "fetching",
        "SELECT count(*) FROM shipments s JOIN shippers b ON b.shipper_id = s.broker_id
         WHERE s.day < 20 AND b.name < s.manifest",
    ),
    (
        "late_columns",
        "SELECT s.shipment_id, s.manifest, c.name FROM shipments s JOIN shippers c ON c.shipper_id = s.shipper_id
         ORDER BY s.kilos DESC, s.shipment_id LIMIT 10",
    ),
    (
        "reduction",
        "SELECT count(*) FROM shipments s JOIN events e ON e.shipment_id = s.shipment_id
         WHERE s.day < 30 AND e.minutes::text < s.manifest",
    ),
];

#[tokio::test]
async fn each_technique_saves_bytes_and_changes_no_answer() {
    let (_cluster, client) = freight().await;
    let mut idle = vec![];
    for (technique, sql) in QUERIES {
        // A threshold would leave `late_columns` little to do, and a point plan `passed_keys`. Each has its own test.
        let (answer, bytes) = ask(&client, &["without = 'thresholds, point_lookups'"], sql).await;
        let plan = explain(&client, sql).await;
        let without = ask(&client, &[&format!("without = 'thresholds, point_lookups, {technique}'")], sql).await;
        let plain = ask(&client, &["without = 'all'"], sql).await;
        println!("{technique}: {bytes} bytes, {} without it, {} without any\n{plan}", without.1, plain.1);
        assert_eq!((&without.0, &plain.0), (&answer, &answer), "{sql}");
        idle.extend((without.1 < 1.1 * bytes).then_some(technique));
    }
    assert!(idle.is_empty(), "these save less than a tenth: {idle:?}");
}

#[tokio::test]
async fn a_threshold_saves_bytes_and_is_given_up_if_the_joins_drop_its_rows() {
    let (_cluster, client) = freight().await;
    // Every day has thousands of rows, so no threshold that the random sample may give is too strict.
    for (condition, finds_enough) in [("true", true), ("s.day - c.rating < 320", false)] {
        let sql = format!(
            "SELECT s.shipment_id, c.name FROM shipments s JOIN shippers c ON c.shipper_id = s.broker_id
             WHERE {condition} ORDER BY s.day DESC, s.shipment_id LIMIT 10"
        );
        let ((answer, bytes), plan) = (ask(&client, &[], &sql).await, explain(&client, &sql).await);
        let without = ask(&client, &["without = thresholds"], &sql).await;
        assert_eq!((answer.len(), &answer), (10, &without.0));
        assert!(plan.contains("thresholds") && plan.contains("gave up") != finds_enough, "{plan}");
        assert!(!finds_enough || bytes < without.1, "{bytes}, {}\n{plan}", without.1);
    }
}

#[tokio::test]
async fn a_node_is_not_sent_the_rows_that_it_has_a_replica_of() {
    let sql = "SELECT count(*), sum(length(c.name)) FROM shipments s JOIN shippers c ON c.shipper_id = s.shipper_id
               WHERE c.rating > 1 AND c.name < s.manifest";
    for (nodes, most_share) in [(3, 0.05), (4, 0.5)] {
        let (_cluster, client) = freight_on(nodes).await;
        let ((answer, bytes), plan) = (ask(&client, &[], sql).await, explain(&client, sql).await);
        let without = ask(&client, &["without = local_copies"], sql).await;
        assert_eq!(answer, without.0);
        assert!(bytes < most_share * without.1 && plan.contains("read it themselves"), "{bytes}, {without:?}\n{plan}");
    }
}

#[tokio::test]
async fn a_build_side_that_is_far_larger_than_expected_is_not_broadcast() {
    let (_cluster, client) = freight().await;
    let sql = "SELECT count(*) FROM events e JOIN shipments s ON s.shipment_id = e.shipment_id
               WHERE s.day < 300 AND e.minutes::text < s.manifest";
    let (answer, informed) = ask(&client, &[], sql).await;
    let trusting = ask(&client, &["estimate_scale = 0.0001", "adaptive = off"], sql).await;
    let measuring = ask(&client, &["estimate_scale = 0.0001"], sql).await;
    assert_eq!((&trusting.0, &measuring.0), (&answer, &answer));
    assert!(measuring.1 < 1.25 * informed && trusting.1 > 10.0 * informed, "{informed}, {measuring:?}, {trusting:?}");
    client.run("SET shardline.without = reduction").await;
    let story = explain(&client, sql).await;
    assert!(story.contains("not broadcast shipments s") && story.contains("This saves"), "{story}");
}

/// The most rows that a node received from the largest shuffle, as a multiple of the mean.
fn imbalance(plan: &str) -> f64 {
    let shuffles = plan.lines().filter(|line| line.trim_start().starts_with("Shuffle"));
    let counts = shuffles.filter_map(|line| number_after(line, "actual ").zip(number_after(line, ": ")));
    let (all, most) = counts.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_else(|| panic!("no shuffle in\n{plan}"));
    most * NODES as f64 / all
}

fn number_after(line: &str, label: &str) -> Option<f64> {
    let text = line.rsplit_once(label)?.1.split([' ', ',', ';']).next()?;
    Some(text.trim_end_matches('K').parse::<f64>().ok()? * if text.ends_with('K') { 1e3 } else { 1.0 })
}

#[tokio::test]
async fn neither_a_hot_key_nor_null_piles_up_on_one_node() {
    let (_cluster, client) = freight().await;
    let joins = [
        ("hot_keys", "JOIN shippers c ON c.shipper_id = s.shipper_id"),
        ("hot_keys", "LEFT JOIN shippers c ON c.shipper_id = s.shipper_id"),
        // No statistics know of this key, so only a sample can find it.
        ("hot_keys", "JOIN shippers c ON c.shipper_id = CASE WHEN s.day < 110 THEN 9 ELSE s.origin END"),
        ("hot_keys", "RIGHT JOIN shippers c ON c.shipper_id = s.shipper_id"),
        ("hot_keys", "FULL JOIN shippers c ON c.shipper_id = s.shipper_id"),
        ("null_keys", "LEFT JOIN shippers c ON c.shipper_id = s.broker_id"),
        ("null_keys", "FULL JOIN shippers c ON c.shipper_id = s.broker_id"),
    ];
    client.run("SET shardline.join_strategy = shuffle").await;
    for (technique, join) in joins {
        // The rows of a key that stayed must still make one group.
        let sql = format!(
            "SELECT c.shipper_id, count(*), sum(s.kilos * c.rating) FROM shipments s {join}
             GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"
        );
        let (answer, plan) = (ask(&client, &[], &sql).await.0, explain(&client, &sql).await);
        assert_eq!(ask(&client, &[&format!("without = {technique}")], &sql).await.0, answer);
        let piled = explain(&client, &sql).await;
        assert!(imbalance(&plan) < 1.3 && imbalance(&piled) > 2.5, "{plan}\n{piled}");
    }
}

#[tokio::test]
async fn a_scan_under_a_selective_join_delivers_little_more_than_the_rows_that_match() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE many AS SELECT g AS id FROM generate_series(1, 200000) g").await;
    client.run("CREATE TABLE few AS SELECT g * 200 AS id FROM generate_series(1, 1000) g").await;
    let join = "SELECT count(*) FROM many JOIN few USING (id)";
    assert_eq!(client.row(join).await, "1000");
    let plan = client.rows(&format!("EXPLAIN ANALYZE {join}")).await;
    let scan = plan.iter().find(|line| line.contains("Scan many")).unwrap();
    assert!(number_after(scan, "actual ").unwrap() < 30_000.0, "{plan:#?}");
}

#[tokio::test]
async fn a_join_or_a_merge_on_the_distribution_keys_moves_no_row() {
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(1).await;
    for (name, step, distribution) in [("a", 1, "BY (k)"), ("b", 2, "BY (k)"), ("copied", 3, "REPLICATED")] {
        let rows = format!("SELECT {step} * i AS k, i AS v FROM generate_series(1, 20000) i");
        client.run(&format!("CREATE TABLE {name} AS {rows} DISTRIBUTED {distribution}")).await;
    }
    for sql in [
        "MERGE INTO a USING b ON a.k = b.k WHEN MATCHED THEN UPDATE SET v = b.v WHEN NOT MATCHED THEN INSERT VALUES (b.k, b.v)",
        "INSERT INTO a SELECT a.k, c.v FROM a JOIN b ON a.k = b.k JOIN copied c ON c.v = b.v",
    ] {
        let plan = explain(&client, sql).await;
        assert!(plan.contains(": 0 B of rows"), "{plan}");
    }
}
