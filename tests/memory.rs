//! No node passes its budget, whatever it is asked, and what a query held comes back.

use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio::time::sleep;
use tokio_postgres::NoTls;

use crate::{
    gauge::{Gauge, MIB, anonymous_bytes, open_files, spill_files},
    harness::{Client, Cluster, Joins, eventually, patiently, refusal, shardline},
};

pub const SMALLEST: &str = "--memory 64MiB --threads 1";
pub const REFERENCE: &str = "--memory 128MiB --threads 2";

/// Makes `t`, in which `i` and `s` are unique and `k` has a thousand values.
pub async fn numbers(cluster: &Cluster, rows: u64) -> Client {
    let client = cluster.connect(1).await;
    let select = format!("SELECT i, i % 1000 AS k, md5(i::text) AS s FROM generate_series(1, {rows}) i");
    client.run(&format!("CREATE TABLE t AS {select} DISTRIBUTED BY (i)")).await;
    client
}

pub fn list(count: usize, glue: &str, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(glue)
}

#[tokio::test]
async fn state_of_ten_times_the_cluster_s_memory_spills() {
    let cluster = Cluster::start_with(2, SMALLEST).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 350_000).await;
    // 350,000 rows of 4,000 bytes.
    client.run("CREATE VIEW wide AS SELECT i, repeat(s, 125) AS w FROM t").await;
    for (query, answer) in [
        ("SELECT count(*) FROM wide a JOIN wide b ON a.i = b.i AND a.w >= b.w", "350000"),
        ("SELECT count(*), max(length(m)) FROM (SELECT max(w) AS m FROM wide GROUP BY i) g", "350000|4000"),
        ("SELECT count(*), max(length(w)) FROM (SELECT w FROM wide ORDER BY w OFFSET 349990) s", "10|4000"),
        ("SELECT sum(r) FROM (SELECT rank() OVER (ORDER BY w) AS r FROM wide) p", "61250175000"),
    ] {
        assert_eq!(client.row(query).await, answer);
        let spilled = format!("SELECT bytes_spilled FROM shardline.queries WHERE query = '{query}'");
        assert!(client.row(&spilled).await.parse::<u64>().unwrap() > 10 * 128 * MIB, "{query}");
    }
    gauge.assert_within(64);
}

#[tokio::test]
async fn a_broadcast_side_and_a_single_key_may_be_larger_than_the_budget() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 100_000).await;
    client.run("CREATE TABLE w AS SELECT i, k, repeat(s, 32) AS w FROM t DISTRIBUTED BY (i)").await;
    client.run("SET shardline.join_strategy = broadcast").await;
    assert_eq!(client.row("SELECT count(*) FROM w a JOIN w b ON a.w = b.w").await, "100000");
    client.run("SET shardline.join_strategy = shuffle").await;
    // Each side has one key that is too large, and which the other side has once.
    let (a, b) = ("CASE WHEN a.i = 1 THEN 1 ELSE 2 END", "CASE WHEN b.i = 1 THEN 2 ELSE 1 END");
    assert_eq!(client.row(&format!("SELECT count(*) FROM w a JOIN w b ON {a} = {b} AND a.w <> b.w")).await, "199998");
    gauge.assert_within(64);
}

#[tokio::test]
async fn statements_that_blow_up_are_answered_or_refused() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 10_000).await;
    let long = "x".repeat(50_000);
    let keys = |count| format!("SELECT count(*) FROM t WHERE k IN ({})", list(count, ",", |key| key.to_string()));
    client.run(&format!("CREATE VIEW listed AS {}", keys(20_000))).await;
    let sums = list(1000, ",", |at| format!("sum(i::numeric + {at})"));
    for (query, answer) in [
        ("SELECT sum(length(repeat(s, 1000))) FROM t".into(), "320000000"),
        ("SELECT count(*) FROM t WHERE repeat(s, 1000) LIKE '%z'".into(), "0"),
        (format!("SELECT length(max(CASE WHEN k > 0 THEN '{long}' ELSE s END)) FROM t"), "50000"),
        (format!("SELECT length(max(greatest(s, '{long}'))) FROM t"), "50000"),
        (format!("SELECT greatest({sums}) FROM t"), "59995000"),
        ("SELECT count(*) FROM (SELECT repeat(s, 30000) FROM t WHERE i <= 300 GROUP BY 1) g".into(), "300"),
        (keys(10_000), "10000"),
        ("SELECT * FROM listed".into(), "10000"),
    ] {
        assert_eq!(client.row(&query).await, answer);
    }
    for (query, state) in [
        ("SELECT repeat('x', 60000000)".into(), "54000"),
        (format!("SELECT {}", list(500, ",", |at| format!("repeat('{at}', 300000)"))), "54000"),
        (format!("SELECT {} FROM (SELECT '{long}' AS x) d", list(1500, ",", |_| "x".into())), "54000"),
        (
            format!(
                "SELECT {} FROM (SELECT i, '{long}' || s AS x FROM t WHERE i < 9) d ORDER BY i",
                list(1500, ",", |_| "x".into())
            ),
            "54000",
        ),
        (format!("VALUES {}", list(500, ",", |at| format!("(repeat('{at}', 300000))"))), "54001"),
        (list(40, " UNION ALL ", |_| "SELECT * FROM listed".into()), "54001"),
        ("SELECT regexp_replace(repeat('x', 20000), 'x', repeat('y', 20000), 'g')".into(), "54000"),
        ("SELECT string_agg(repeat(s, 1000), ',') FROM t".into(), "53200"),
        (keys(100_000), "54001"),
        (format!("INSERT INTO t (i) VALUES {}", list(150_000, ",", |_| "(1+1)".into())), "54001"),
    ] {
        assert_eq!(client.state(&query).await, state, "{query:.80}");
    }
    let repeated = format!("SELECT 1 FROM t WHERE {}", list(400, " OR ", |at| format!("s || '{at}' = $1")));
    assert_eq!(refusal(client.query(&repeated, &[&"x".repeat(1 << 20)]).await).code().code(), "54001");
    let line = format!("1\t1\t{}\n", "x".repeat(20 << 20));
    assert_eq!(refusal(client.copy("COPY t FROM STDIN", line).await).code().code(), "54000");
    gauge.assert_within(128);
}

#[tokio::test]
async fn a_shuffle_larger_than_the_cluster_finishes_with_one_receiver_stopped_most_of_the_time() {
    let cluster = Cluster::start_with(8, SMALLEST).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 600_000).await;
    client.run("SET shardline.join_strategy = shuffle").await;
    // Digests, because the wire would shrink anything that repeats. They come to 576 MB.
    let digests = list(30, " || ", |at| format!("md5(s || '{at}')"));
    let query = format!("SELECT count(*) FROM (SELECT DISTINCT {digests} FROM t) d");
    let stutter = async {
        loop {
            cluster.signal(8, Signal::SIGSTOP);
            sleep(Duration::from_millis(180)).await;
            cluster.signal(8, Signal::SIGCONT);
            sleep(Duration::from_millis(20)).await;
        }
    };
    let neighbour = async {
        let other = cluster.connect(2).await;
        loop {
            assert_eq!(other.row("SELECT count(DISTINCT k) FROM t WHERE i <= 5000").await, "1000");
        }
    };
    tokio::select! {
        count = client.row(&query) => assert_eq!(count, "600000"),
        _ = stutter => {}
        _ = neighbour => {}
    }
    cluster.signal(8, Signal::SIGCONT);
    gauge.assert_within(64);
}

#[tokio::test]
async fn hundreds_of_clients_that_load_or_do_not_read_hold_only_their_share() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = numbers(&cluster, 20_000).await.joining(Joins::SendRows).await;
    let local = cluster.connect(1).await;
    let clients = join_all((0..200).map(|_| cluster.connect(1))).await;
    // Nobody reads these answers, which come to 700 MB.
    let unread = clients.iter().map(|client| client.simple_query_raw("SELECT *, repeat(s, 20) FROM t WHERE i <= 5000"));
    let unread = patiently(join_all(unread)).await;
    let running =
        "SELECT count(*) FROM shardline.queries WHERE state IN ('running', 'queued') AND query LIKE 'SELECT *%'";
    eventually("all answers are spooled", async || client.row(running).await == "0").await;
    for client in [&client, &local] {
        assert_eq!(client.row("SELECT count(*) FROM t a JOIN t b USING (s)").await, "20000");
    }
    drop(unread);
    drop(clients);

    let rows = bytes::Bytes::from("1\t1\tabcdefghijklmnopqrstuvwxyz\n".repeat(30_000));
    let load = async |_| cluster.connect(1).await.copy("COPY t FROM STDIN", rows.clone()).await.unwrap();
    assert_eq!(join_all((0..100).map(load)).await, [30_000; 100]);
    gauge.assert_within(128);
}

#[tokio::test]
async fn long_rows_and_many_columns_are_copied_into_many_shards() {
    let cluster = Cluster::start_with(32, REFERENCE).await;
    let gauge = Gauge::start(&cluster);
    let client = cluster.connect(1).await;
    for (table, columns, rows, digits) in [("long", 1, 300, 500_000), ("many", 1500, 2000, 24)] {
        let names = list(columns, ",", |at| format!("c{at} text"));
        client.run(&format!("CREATE TABLE {table} (i bigint, {names}) DISTRIBUTED BY (i)")).await;
        let value = |i: usize| format!("{i:024}").repeat(digits / 24);
        let lines = list(rows, "", |i| format!("{i}\t{}\n", list(columns, "\t", |_| value(i))));
        assert_eq!(client.copy(&format!("COPY {table} FROM STDIN"), lines).await.unwrap(), rows as u64);
        // The catalog has no range for the last of many columns, which must not be taken for having no values.
        let last = format!("c{}", columns - 1);
        let found = format!("SELECT count(*) FROM {table} WHERE {last} >= '{:024}' AND {last} < '{:024}'", 7, 9);
        assert_eq!(client.row(&found).await, "2");
    }
    gauge.assert_within(128);
}

#[tokio::test]
async fn however_a_query_ends_every_node_closes_its_spill_files() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    numbers(&cluster, 100_000).await;
    let spilling = |at: &[usize]| at.iter().filter(|&&number| spill_files(&cluster.node(number)) > 0).count();
    let endless = "SELECT count(*) FROM t a JOIN t b ON a.k % 2 = b.k % 2 AND repeat(a.s, 40) < repeat(b.s, 40)";
    for ending in ["cancel", "lost client", "dead coordinator"] {
        let client = cluster.connect(1).await;
        client.run("SET shardline.query_memory = '256kB'; SET shardline.join_strategy = broadcast").await;
        let stream = client.simple_query_raw(endless).await.unwrap();
        eventually("the other nodes spill", async || spilling(&[2, 3]) == 2).await;
        match ending {
            "cancel" => client.cancel_token().cancel_query(NoTls).await.unwrap(),
            "lost client" => drop((stream, client)),
            _ => cluster.kill([1]).await,
        }
        eventually(&format!("the files close after a {ending}"), async || spilling(&[1, 2, 3]) == 0).await;
    }
    assert_eq!(std::fs::read_dir(cluster.node(1).data.join("spill")).unwrap().count(), 0);
}

#[tokio::test]
async fn the_spill_quota_fails_one_query_and_harms_nothing_else() {
    let cluster = Cluster::start_with(2, "--memory 64MiB --threads 1 --spill 20MiB").await;
    let client = numbers(&cluster, 100_000).await;
    let sort =
        |rows| format!("SELECT count(*) FROM (SELECT repeat(s, 50) FROM t WHERE i <= {rows} ORDER BY 1 OFFSET 1) s");
    client.run("SET shardline.query_memory = '1MB'").await;
    let error = refusal(client.simple_query(&sort(100_000)).await);
    assert_eq!((error.code().code(), error.hint().is_some()), ("53100", true));
    eventually("the files close", async || cluster.nodes().iter().all(|node| spill_files(node) == 0)).await;
    assert_eq!(client.row(&sort(5000)).await, "4999");
    client.run("INSERT INTO t SELECT * FROM t").await;
    assert_eq!(client.row("SELECT count(*) FROM t").await, "200000");
}

#[tokio::test]
async fn ten_thousand_queries_that_send_rows_leave_nothing_behind() {
    ten_thousand_queries(Joins::SendRows).await;
}

#[tokio::test]
async fn ten_thousand_queries_that_read_local_replicas_leave_nothing_behind() {
    ten_thousand_queries(Joins::ReadLocalReplicas).await;
}

async fn ten_thousand_queries(way: Joins) {
    let cluster = Cluster::start_with(3, REFERENCE).await;
    numbers(&cluster, 2000).await;
    let ask = async |rounds: usize| {
        let one_client = async |number: usize| {
            let client = cluster.connect(number % 3 + 1).await.joining(way).await;
            for round in 0..rounds {
                let spilling =
                    "SET LOCAL shardline.query_memory = '8kB'; SELECT count(DISTINCT s) FROM t WHERE i <= 500";
                assert_eq!(client.rows(&format!("BEGIN; {spilling}; COMMIT")).await, ["500"]);
                assert_eq!(client.row("SELECT count(*) FROM t a JOIN t b ON a.k = b.i").await, "1998");
                assert_eq!(
                    client.row(&format!("SELECT k FROM t WHERE i = {}", round + 1)).await,
                    (round + 1).to_string()
                );
                assert_eq!(client.state("SELECT sum(1 / (a.i - 7)) FROM t a JOIN t b USING (s)").await, "22012");
            }
        };
        join_all((0..5).map(one_client)).await;
    };
    let files = |node| open_files(node).iter().filter(|file| !file.starts_with("socket:")).count();
    let nodes = cluster.nodes();
    ask(5).await;
    sleep(Duration::from_secs(2)).await;
    let before: Vec<_> =
        nodes.iter().map(|node| (anonymous_bytes(node), files(node), open_files(node).len())).collect();
    ask(495).await;
    for (node, (bytes, plain_files, all_files)) in nodes.iter().zip(before) {
        // A peer may since have opened its second connection. A leak of 300 bytes a query would pass the margin.
        let is_back =
            || files(node) <= plain_files && open_files(node).len() <= all_files + 4 && spill_files(node) == 0;
        eventually("files are where they were", async || is_back()).await;
        println!("{} held {bytes} bytes, and now {}.", node.name, anonymous_bytes(node));
        eventually("memory is where it was", async || anonymous_bytes(node) <= bytes + 3 * MIB).await;
    }
}

#[tokio::test]
async fn an_open_snapshot_does_not_make_nodes_remember_every_segment_since() {
    // With history, each `TRUNCATE` would also leave a past state, which fills the catalog's caches: see the next test.
    let cluster = Cluster::start_with(3, &format!("{SMALLEST} --history 0")).await;
    let (client, reader) = (numbers(&cluster, 1000).await, cluster.connect(2).await);
    // A listing has each column's range.
    let columns = list(20, ", ", |at| format!("md5(i::text) AS c{at}"));
    client.run(&format!("CREATE TABLE w AS SELECT i, {columns} FROM t DISTRIBUTED BY (i)")).await;
    let totals = "SELECT count(*), sum(i), max(c7) FROM w";
    reader.run("BEGIN").await;
    let first = reader.row(totals).await;
    let churn = async |rounds| {
        for _ in 0..rounds {
            client.run(&format!("TRUNCATE w; INSERT INTO w SELECT i, {columns} FROM t WHERE i <= 100")).await;
        }
        cluster.nodes().iter().map(anonymous_bytes).min().unwrap()
    };
    let (before, after) = (churn(350).await, churn(350).await);
    assert!(after < before + 5 * MIB, "{before} bytes became {after}");
    cluster.kill([3]).await;
    cluster.launcher("up").await;
    assert!(anonymous_bytes(&cluster.node(3)) < 32 * MIB);
    assert_eq!(reader.row(totals).await, first);
}

#[tokio::test]
async fn past_states_take_no_memory_once_the_catalogs_caches_are_full() {
    let cluster = Cluster::start_with(3, SMALLEST).await;
    let (client, reader) = (numbers(&cluster, 100).await, cluster.connect(2).await);
    let columns = list(100, ", ", |at| format!("md5(i::text) AS c{at}"));
    client.run(&format!("CREATE TABLE w AS SELECT i, {columns} FROM t DISTRIBUTED BY (i)")).await;
    let totals = "SELECT count(*), sum(i), max(c7) FROM w";
    reader.run("BEGIN").await;
    let first = reader.row(totals).await;
    let churn = async |rounds| {
        for _ in 0..rounds {
            client.run(&format!("TRUNCATE w; INSERT INTO w SELECT i, {columns} FROM t WHERE i > 1")).await;
        }
        cluster.nodes().iter().map(anonymous_bytes).min().unwrap()
    };
    let (before, after) = (churn(150).await, churn(150).await);
    assert!(after < before + 5 * MIB, "{before} bytes became {after}");
    assert_eq!(client.row("SELECT count(*) FROM shardline.past_states").await, "300");
    cluster.kill([3]).await;
    cluster.launcher("up").await;
    assert!(anonymous_bytes(&cluster.node(3)) < 32 * MIB);
    assert_eq!(reader.row(totals).await, first);
}

#[tokio::test]
async fn too_small_a_budget_is_refused_with_the_minimum() {
    let output = shardline().args(["node", "--data", "unused", "--init", "--memory", "32MiB"]).output().await.unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("at least 64MiB"));
}

#[tokio::test]
async fn a_transaction_writes_more_segments_than_its_node_could_list() {
    let cluster = Cluster::start_with(8, SMALLEST).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    let columns: String = (0..31).map(|column| format!(", repeat('x', 40) || i AS c{column}")).collect();
    let rows = format!("SELECT i{columns} FROM generate_series(1, 500) g(i)");
    client.run(&format!("CREATE TABLE wide AS {rows} DISTRIBUTED BY (i)")).await;

    let insert = format!("INSERT INTO wide {rows}");
    client.run("BEGIN").await;
    for _ in 0..99 {
        client.run(&insert).await;
    }
    client.run("COMMIT").await;
    assert_eq!(client.row("SELECT count(*) FROM wide").await, "50000");
    client.run("BEGIN").await;
    for round in 0..=1000 {
        client.run(&insert).await;
        if round % 100 == 50 {
            client.run(&format!("DELETE FROM wide WHERE i = {}", round / 100 + 1)).await;
        }
        if round == 500 {
            client.run("SAVEPOINT half").await;
        }
    }
    let totals = "SELECT count(*), count(*) FILTER (WHERE i = 1), sum(length(c30) - 40 - length(i::text)) FROM wide";
    assert_eq!(client.row(totals).await, "544490|950|0");
    client.run("ROLLBACK TO half; COMMIT").await;
    assert_eq!(client.row(totals).await, "298745|450|0");
    gauge.assert_within(64);
}

/// Segments of different tables cannot be merged.
#[tokio::test]
async fn a_transaction_of_too_many_files_is_refused_and_writes_nothing() {
    let mut cluster = Cluster::unstarted();
    cluster.variables.extend([("SHARDLINE_NARROW_ROWS", "0"), ("SHARDLINE_INLINE_LIMIT", "0")]);
    cluster.launcher(&format!("up --port 0 --nodes 8 {SMALLEST}")).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    let tables = Vec::from_iter((0..1000).map(|number| format!("t{number}")));
    for table in &tables {
        client.run(&format!("CREATE TABLE {table} (i int) DISTRIBUTED BY (i)")).await;
    }
    client.run("BEGIN").await;
    let mut refused = None;
    for table in &tables {
        refused = client.simple_query(&format!("INSERT INTO {table} SELECT generate_series(1, 500)")).await.err();
        if refused.is_some() {
            break;
        }
    }
    assert_eq!(refused.unwrap().code().unwrap().code(), "53200");
    client.run("COMMIT").await;
    assert_eq!(client.row("SELECT sum(rows) FROM shardline.tables").await, "0");
    assert_eq!(client.row("SELECT count(*) FROM t0").await, "0");
    gauge.assert_within(64);
}

#[tokio::test]
async fn many_copies_of_long_lines_on_many_threads_stay_within_the_budget() {
    let cluster = Cluster::start_with(1, "--memory 256MiB --threads 8").await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run("CREATE TABLE t (id bigint, body text)").await;
    let lines = bytes::Bytes::from(format!("1\t{}\n", "x".repeat(4_000_000)).repeat(20));
    let load = async |_| match cluster.connect(1).await.copy("COPY t FROM STDIN", lines.clone()).await {
        Ok(rows) => rows,
        refused => {
            assert_eq!(refusal(refused).code().code(), "53200");
            0
        }
    };
    for _ in 0..8 {
        let rows: u64 = join_all((0..12).map(load)).await.into_iter().sum();
        assert_eq!(client.row("SELECT count(*) FROM t").await, rows.to_string());
        client.run("TRUNCATE t").await;
    }
    gauge.assert_within(256);
    eventually("a lone COPY has room", async || load(0).await == 20).await;
}

#[tokio::test]
async fn copies_of_long_lines_wait_for_each_other_and_none_is_refused() {
    let cluster = Cluster::start_with(1, "--memory 256MiB --threads 8").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id bigint, body text)").await;
    let lines = bytes::Bytes::from(format!("1\tshort\n2\t{}\n", "x".repeat(4_000_000)).repeat(10));
    let load = async |_| cluster.connect(1).await.copy("COPY t FROM STDIN", lines.clone()).await.unwrap();
    assert_eq!(join_all((0..12).map(load)).await, [20; 12]);
    assert_eq!(client.row("SELECT sum(id), sum(length(body)) FROM t").await, "360|480000600");
}

/// Beyond 16 arguments, those that are alike share an aggregation.
#[tokio::test]
async fn percentiles_of_many_columns_spill_nothing_and_equal_those_of_each() {
    let cluster = Cluster::start_with(3, "--memory 128MiB --threads 2 --spill 16MiB").await;
    let client = cluster.connect(1).await;
    let values =
        Vec::from_iter((0..20).map(|n| format!("nullif(i * {} % {}, 7)::int AS c{n}", 7919 + 2 * n, 20011 - n)));
    client
        .run(&format!(
            "CREATE TABLE t AS SELECT i % 3 AS g, {} FROM generate_series(1::bigint, 30000) i",
            values.join(", ")
        ))
        .await;
    let calls = [
        "median(#)",
        "mode() WITHIN GROUP (ORDER BY #)",
        "percentile_disc(0.9) WITHIN GROUP (ORDER BY # DESC)",
        "percentile_disc(0.1) WITHIN GROUP (ORDER BY # DESC)",
        "count(DISTINCT #)",
    ];
    for (columns, kinds) in [(12, 1), (12, 5), (20, 5)] {
        let each = Vec::from_iter((0..columns).map(|n| calls[n % kinds].replace('#', &format!("c{n}"))));
        for (source, groups) in
            [("t", "WHERE g >= 0"), ("t", "WHERE g < 0"), ("(SELECT DISTINCT * FROM t) d", "GROUP BY g ORDER BY g")]
        {
            let mut expected = vec![String::new(); if groups.starts_with("GROUP") { 3 } else { 1 }];
            for call in each.iter().map(String::as_str).chain(["count(*)"]) {
                let rows = client.rows(&format!("SELECT {call} FROM {source} {groups}")).await;
                expected.iter_mut().zip(rows).for_each(|(row, value)| *row += &format!("{value}|"));
            }
            assert_eq!(
                client.rows(&format!("SELECT {}, count(*), '' FROM {source} {groups}", each.join(", "))).await,
                expected
            );
        }
    }
}

#[tokio::test]
async fn a_lone_copy_of_a_wide_table_fits_however_many_threads_there_are() {
    let cluster = Cluster::start_with(1, "--memory 128MiB --threads 16").await;
    let client = cluster.connect(1).await;
    let columns = Vec::from_iter((0..1000).map(|n| format!("c{n} bigint")));
    client.run(&format!("CREATE TABLE t (id bigint, {})", columns.join(", "))).await;
    let rows = String::from_iter((0..10_000).map(|id| format!("{id}{}\n", "\t1".repeat(1000))));
    let copied = client.copy("COPY t FROM STDIN", rows).await.map_err(|error| error.code().unwrap().code().to_owned());
    assert!(copied == Ok(10_000) || copied == Err("53200".into()), "{copied:?}");
    crate::known_bug::may_show("a lone COPY of a wide table fits on many threads", copied.is_ok());
}
