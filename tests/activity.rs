//! What `shardline.queries` and `shardline.tables` show, and CANCEL QUERY.

use futures::future::join_all;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::{
    admission::ENDLESS,
    harness::{Client, Cluster, eventually, patiently, refusal},
    memory::numbers,
};

/// Of the one endless query, once it runs.
pub async fn running_id(client: &Client) -> String {
    let id = format!("SELECT id FROM shardline.queries WHERE query = '{ENDLESS}' AND state = 'running'");
    // It is also running before it queues, so a second look may not find it.
    let mut found = Vec::new();
    let is_found = async || {
        found = client.rows(&id).await;
        found.len() == 1
    };
    eventually("it runs", is_found).await;
    found.remove(0)
}

/// The operators of all stages, parents first.
fn operators(profile: &Value) -> Vec<&Value> {
    let jobs = profile["stages"].as_array().unwrap().iter().flat_map(|stage| stage["jobs"].as_array().unwrap());
    let (mut all, mut visited) = (Vec::from_iter(jobs.map(|job| &job["root"])), 0);
    while let Some(operator) = all.get(visited) {
        all.extend(operator["inputs"].as_array().unwrap());
        visited += 1;
    }
    all
}

#[tokio::test]
async fn queued_and_running_queries_are_seen_and_canceled_from_another_node() {
    const QUERIES: usize = 12;
    let cluster = Cluster::start(3).await;
    let watcher = cluster.connect(1).await;
    let clients = join_all((0..QUERIES).map(|at| cluster.connect(2 + at % 2))).await;
    let endless = format!("FROM shardline.queries WHERE query = '{ENDLESS}'");
    let cancel = async {
        let kinds =
            format!("SELECT DISTINCT state, waiting_for, stage, queued_seconds > 0 OR stage = 1 {endless} ORDER BY 1");
        let expected = ["queued|an admission ticket for heavy statements|0|t", "running|NULL|1|t"];
        let all_begun = async || watcher.rows(&format!("SELECT id {endless}")).await.len() == QUERIES;
        eventually("some run and the rest wait", async || all_begun().await && watcher.rows(&kinds).await == expected)
            .await;
        for (done, id) in watcher.rows(&format!("SELECT id {endless} ORDER BY state")).await.iter().enumerate() {
            watcher.execute("CANCEL QUERY $1", &[&id.parse::<i64>().unwrap()]).await.unwrap();
            let canceled = format!("SELECT count(*) {endless} AND state = 'canceled'");
            eventually("it alone has ended", async || watcher.row(&canceled).await == (done + 1).to_string()).await;
            assert_eq!(watcher.state(&format!("CANCEL QUERY {id}")).await, "42704");
        }
    };
    let (states, ()) = tokio::join!(join_all(clients.iter().map(|client| client.state(ENDLESS))), cancel);
    assert_eq!(states, ["57014"; QUERIES]);
    assert_eq!(clients[0].row("SELECT 1").await, "1");
    assert_eq!(watcher.state("CANCEL QUERY 7").await, "42704");
}

#[tokio::test]
async fn a_paused_or_dead_node_is_left_out() {
    let cluster = Cluster::start(5).await;
    for node in 1..=5 {
        cluster.connect(node).await.run(&format!("CREATE TABLE t{node} AS SELECT 'mark'::text AS s")).await;
    }
    let (client, marks) = (cluster.connect(1).await, "FROM shardline.queries WHERE query LIKE 'CREATE%'");
    let paused = client.row(&format!("SELECT id {marks} AND node = 'n4'")).await;
    cluster.signal(4, Signal::SIGSTOP);
    cluster.kill([5]).await;
    assert_eq!(client.rows(&format!("SELECT node {marks} ORDER BY 1")).await, ["n1", "n2", "n3"]);
    let error = refusal(patiently(client.simple_query(&format!("CANCEL QUERY {paused}"))).await);
    assert_eq!(error.code().code(), "58000");
    let listed = client.row("SELECT error FROM shardline.queries WHERE query LIKE 'CANCEL%'").await;
    assert!([error.message(), &listed].iter().all(|text| text.starts_with("node n4 ")), "{error:?}, {listed}");
    assert_eq!(client.rows("SELECT * FROM shardline.tables").await.len(), 5);
    assert_eq!(client.row("SELECT count(*) FROM shardline.advice").await, "0");
}

#[tokio::test]
async fn an_ordinary_query_s_profile_accounts_for_its_bytes_and_tells_of_its_new_plan() {
    let cluster = Cluster::start(4).await;
    let (client, watcher) = (cluster.connect(2).await, cluster.connect(3).await);
    let rows = "SELECT g AS id, g * 7919 % 200000 AS k, md5(g::text) AS s FROM generate_series(1::bigint, 200000) g";
    client.run(&format!("CREATE TABLE a AS {rows}; CREATE TABLE b AS {rows}")).await;
    let profile_of = async |query: &str| {
        client.run(query).await;
        let id = watcher.row(&format!("SELECT id FROM shardline.queries WHERE query = '{query}'")).await;
        let row = watcher.row(&format!("SELECT bytes_moved, profile FROM shardline.queries WHERE id = {id}")).await;
        let (moved, profile) = row.split_once('|').unwrap();
        let profile: Value = serde_json::from_str(profile).unwrap();
        let control = profile["stages"].as_array().unwrap().iter().map(|stage| &stage["control_bytes"]);
        let bytes = operators(&profile).into_iter().map(|operator| &operator["bytes"]).chain(control);
        assert_eq!(bytes.filter_map(Value::as_u64).sum::<u64>().to_string(), moved, "{profile}");
        profile
    };
    let counted = |profile: &Value, kind: &str| -> Vec<_> {
        operators(profile).iter().filter(|it| it["kind"] == kind).map(|it| it["rows"].as_u64()).collect()
    };

    let join = "SELECT max(a.s) FROM a JOIN b ON a.id = b.k";
    let (plain, analyzed) = (profile_of(join).await, profile_of(&format!("EXPLAIN ANALYZE {join}")).await);
    assert!(counted(&plain, "exchange").contains(&Some(200_000)), "{plain}");
    assert_eq!(counted(&plain, "exchange"), counted(&analyzed, "exchange"));
    assert_eq!([counted(&plain, "join"), counted(&analyzed, "join")], [[Some(199_999)]; 2]);
    let is_metered = |it: &&Value| it["kind"] == "join" && it["cpu_micros"].as_u64() > Some(0);
    assert!(operators(&plain).iter().any(is_metered), "{plain}");

    // With three replicas on four nodes, the broadcast would be the best plan even at its true size.
    client.run("SET shardline.estimate_scale = 0.0001; SET shardline.without = local_copies").await;
    let misjudged = profile_of("SELECT max(a.s || b.s) FROM a JOIN b ON a.k = b.k WHERE b.id % 10 < 9").await;
    let stages = misjudged["stages"].as_array().unwrap();
    let changed = stages.iter().position(|stage| stage["replan"]["change"].is_string()).expect("a new plan");
    let is_surprise = |job: &Value| job["measured_rows"].as_u64() > job["expected_rows"].as_u64().map(|rows| 10 * rows);
    assert!(stages[changed - 1]["jobs"].as_array().unwrap().iter().any(is_surprise), "{misjudged}");
}

#[tokio::test]
async fn a_statement_s_progress_is_one_only_once_it_is_done() {
    let cluster = Cluster::on_files(1).await;
    let (client, watcher) = (numbers(&cluster, 1000).await, cluster.connect(1).await);
    let progress = "SELECT state, progress FROM shardline.queries WHERE query LIKE 'INSERT%'";
    cluster.close_gate("write");
    let look = async {
        cluster.held_at("write").await;
        assert_eq!(watcher.row(progress).await, "running|0.99");
        cluster.open_gate("write");
    };
    tokio::join!(client.run("INSERT INTO t SELECT * FROM t"), look);
    assert_eq!(watcher.row(progress).await, "done|1");
}

#[tokio::test]
async fn a_split_counts_the_bytes_that_it_has_cut() {
    let cluster = Cluster::on_files(3).await;
    let client = numbers(&cluster, 10_000).await;
    cluster.close_gate("split");
    cluster.launcher("add --nodes 3").await;
    cluster.held_at("split").await;
    let cut =
        "SELECT count(*) > 0 FROM shardline.moves WHERE kind = 'split' AND bytes_done = bytes_total AND bytes_done > 0";
    assert_eq!(client.row(cut).await, "t");
}

#[tokio::test]
async fn the_history_keeps_only_so_many_bytes() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for number in 0..500 {
        client.run(&format!("SELECT {number}, '{}'", "x".repeat(5000))).await;
    }
    let kept = "SELECT sum(length(query)) BETWEEN 100000 AND 262144, bool_or(query LIKE 'SELECT 499,%') FROM shardline.queries";
    assert_eq!(client.row(kept).await, "t|t");
}

#[tokio::test]
async fn a_reading_of_the_history_is_whole_or_fails() {
    let cluster = Cluster::start_with(3, "--memory 128MiB").await;
    let client = cluster.connect(1).await;
    let count = |start: &str| format!("SELECT count(*) FROM shardline.history WHERE query LIKE 'SELECT {start}%'");
    for round in 1..=8 {
        client.run(&format!("SELECT {round}, '{}';", "x".repeat(1000)).repeat(200)).await;
        eventually("they are on disk", async || client.row(&count(&format!("{round},"))).await == "200").await;
    }
    assert_eq!(client.state(&count("_,")).await, "54000");
    // One node has them all, and they take more than its equal part of the room.
    assert_eq!(client.row(&format!("{} AND query < 'SELECT 6'", count("_,"))).await, "1000");
    let first = "SELECT left(query, 8) FROM shardline.history WHERE query LIKE 'SELECT _,%' ORDER BY started_at";
    assert_eq!(client.rows(&format!("{first} LIMIT 2 OFFSET 199")).await, ["SELECT 1", "SELECT 2"]);
    assert_eq!(client.row(&format!("{first} DESC LIMIT 1")).await, "SELECT 8");
    client.run("CREATE TABLE kept AS SELECT h.id FROM shardline.history h WHERE query LIKE 'SELECT 1,%'").await;
    assert_eq!(client.row("SELECT count(*) FROM kept").await, "200");
    let joined = "SELECT count(*) FROM shardline.history JOIN kept USING (id) WHERE query LIKE 'SELECT 1,%'";
    assert_eq!(client.state(joined).await, "54000");
}

#[tokio::test]
async fn a_key_with_one_value_shows_as_skew() {
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE even AS SELECT g FROM generate_series(1, 100000) g; CREATE TABLE empty (g integer)").await;
    client
        .run("CREATE TABLE lump AS SELECT 1 AS k FROM even; CREATE TABLE copied AS SELECT 1 DISTRIBUTED REPLICATED")
        .await;
    let shards = client.row("SELECT count(DISTINCT shard) FROM shardline.shards").await;
    let skews = "SELECT name, rows, round(shard_skew), round(node_skew) FROM shardline.tables ORDER BY 1";
    let lump = format!("lump|100000|{shards}|4");
    assert_eq!(client.rows(skews).await, ["copied|1|NULL|NULL", "empty|0|NULL|NULL", "even|100000|1|1", &lump]);
}

#[tokio::test]
async fn hundreds_of_readers_of_full_histories_stay_within_the_budget() {
    let cluster = Cluster::start_with(4, "--memory 128MiB --threads 2").await;
    let gauge = crate::gauge::Gauge::start(&cluster);
    let clients = join_all((0..300).map(|at| cluster.connect(if at < 4 { at + 1 } else { 1 }))).await;
    for client in clients[..4].iter().cycle().take(800) {
        client.run(&format!("SELECT '{}'", "x".repeat(1000))).await;
    }
    let read = "SELECT count(*), max(query), max(profile) FROM shardline.queries";
    join_all(clients.iter().map(|client| client.row(read))).await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn the_history_outlasts_a_restart_is_searched_whole_and_keeps_secrets() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(2).await;
    client.run("CREATE USER reader PASSWORD 'swordfish' RIGHTS read").await;
    assert_eq!(client.state("SELECT 'needle', 1 / (g - 5) FROM generate_series(1, 9) g").await, "22012");
    // More than one reading gathers.
    let hay = format!("SELECT '{}';", "hay ".repeat(300)).repeat(200);
    for round in 0..4 {
        client.run(&format!("{hay} SELECT {round}")).await;
        let last = format!("SELECT id FROM shardline.history WHERE trim(query) = 'SELECT {round}'");
        eventually("they are on disk", async || client.rows(&last).await.len() == 1).await;
    }
    cluster.kill([2]).await;
    cluster.launcher("up").await;

    let client = cluster.connect(2).await;
    let found = "SELECT node, state, error LIKE '%zero%' FROM shardline.history WHERE query LIKE 'SELECT ''needle%'";
    assert_eq!(client.rows(found).await, ["n2|failed|t"]);
    let first = client.row("SELECT query FROM shardline.history WHERE query LIKE 'CREATE%'").await;
    assert!(!first.contains("swordfish"), "{first}");
    let ends = "SELECT DISTINCT right(query, 1) FROM shardline.history WHERE query LIKE 'SELECT ''hay%'";
    assert_eq!(client.rows(ends).await, ["…"]);
    assert_eq!(client.state("SELECT * FROM shardline.history WHERE query::integer = 1").await, "22P02");

    let dsn = format!("postgresql://reader:swordfish@{}/shardline", cluster.node(2).sql);
    let reader = Client::connect(&dsn).await.unwrap();
    assert!(reader.rows(found).await.is_empty());
    let failed = "SELECT DISTINCT query, error, profile FROM shardline.history WHERE state = 'failed'";
    assert_eq!(reader.rows(failed).await, ["<insufficient privilege>|NULL|NULL"]);
}
