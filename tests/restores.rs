//! Every backup that succeeds can be restored, all or nothing, whatever its size.

use std::{fs, path::Path};

use nix::sys::signal::Signal;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    files::tool,
    gauge::Gauge,
    harness::{Client, Cluster, eventually},
    memory::{REFERENCE, SMALLEST, list},
};

const NAMES: &str = "SELECT kind, schema, name FROM shardline.definitions ORDER BY 1, 2, 3";

/// Changes a backup's manifest, and gives it the first format, which has no checksum.
pub fn as_older(json: &[u8], change: impl FnOnce(&mut serde_json::Value)) -> Vec<u8> {
    let mut manifest: serde_json::Value = serde_json::from_slice(json).unwrap();
    manifest.as_object_mut().unwrap().remove("checksum");
    manifest["format"] = 1.into();
    change(&mut manifest);
    serde_json::to_vec(&manifest).unwrap()
}

pub fn make_older(folder: &Path, change: impl FnOnce(&mut serde_json::Value)) {
    let path = folder.join("manifest.json");
    fs::write(&path, as_older(&fs::read(&path).unwrap(), change)).unwrap();
}

#[tokio::test]
async fn a_view_that_no_longer_binds_is_restored() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    old.connect(1).await.run("CREATE TABLE t (a int); CREATE VIEW v AS TABLE t").await;
    tool(&old, &["backup", "saved", "--without", "t"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    let views = new.connect(1).await.rows("SELECT viewname FROM pg_views WHERE schemaname = 'public'").await;
    crate::known_bug::shows("a restore brings back every view", views == ["v"]);
}

/// Each table has a segment in every shard.
async fn many_tables_come_back(options: &str, budget_mib: u64, nodes: usize, tables: usize, columns: usize) {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start_with(nodes, options));
    let (before, rows) = (old.connect(1).await, nodes * 40);
    let values = list(columns, ", ", |at| format!("md5((n + {at})::text) AS c{at}"));
    before.run(&format!("CREATE TABLE t0 AS SELECT n, {values} FROM generate_series(1, {rows}) AS n")).await;
    tool(&old, &["backup", "saved"]).await.unwrap();
    // Making the others would only take time. They share the first one's files.
    make_older(&old.dir().join("saved"), |manifest| {
        let first = manifest["tables"][0].to_string();
        let named = |at| first.replace("\"t0\"", &format!("\"t{at}\"")).replace("\"t0\\", &format!("\"t{at}\\"));
        manifest["tables"] = (0..tables).map(|at| named(at).parse::<serde_json::Value>().unwrap()).collect();
    });
    let gauge = Gauge::start(&new);
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    let (after, last) = (new.connect(nodes).await, format!("SELECT * FROM t{} ORDER BY n", tables - 1));
    assert_eq!(
        after.row("SELECT count(*), sum(rows) FROM shardline.tables").await,
        format!("{tables}|{}", tables * rows)
    );
    assert_eq!(after.rows(&last).await, before.rows("SELECT * FROM t0 ORDER BY n").await);
    gauge.assert_within(budget_mib);
}

#[tokio::test]
async fn more_files_than_a_node_could_describe_are_restored() {
    many_tables_come_back(SMALLEST, 64, 5, 420, 32).await;
}

#[tokio::test]
#[ignore = "takes many minutes"]
async fn ten_thousand_tables_are_restored() {
    many_tables_come_back(REFERENCE, 128, 3, 10_000, 2).await;
}

#[tokio::test]
#[ignore = "starts 400 nodes"]
async fn a_hundred_tables_are_restored_into_four_hundred_nodes() {
    many_tables_come_back("--memory 128MiB --threads 1", 128, 400, 100, 2).await;
}

#[tokio::test]
async fn more_views_than_a_node_could_list_are_saved_and_restored() {
    let cluster = Cluster::start_with(1, SMALLEST).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    client.run("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT generate_series(1, 10) AS n").await;
    for at in 0..200 {
        client
            .run(&format!("CREATE VIEW s.v{at} AS SELECT n FROM s.t WHERE n::text <> '{}'", "v".repeat(100_000)))
            .await;
    }
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    client.run("DROP SCHEMA s CASCADE").await;
    tool(&cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!(client.row("SELECT count(*) FROM s.v0 JOIN s.v199 USING (n)").await, "10");
    gauge.assert_within(64);
}

/// Enough for several pieces.
async fn stage_many(client: &Client) {
    client.run("BEGIN STAGED; CREATE SCHEMA s").await;
    for at in 0..40 {
        client.run(&format!("CREATE TABLE s.t{at} AS SELECT generate_series(1, 3) AS n")).await;
        client.run(&format!("CREATE VIEW v{at} AS SELECT * FROM s.t{at}")).await;
    }
    client.run("INSERT INTO s.t0 VALUES (4)").await;
    assert_eq!(client.row("SELECT count(*) FROM v0").await, "4");
}

#[tokio::test]
async fn nobody_sees_a_staged_transaction_before_it_commits_and_one_that_fails_leaves_nothing() {
    let cluster = Cluster::start(3).await;
    let other = cluster.connect(1).await;
    other.run("CREATE TABLE old (n integer)").await;
    let names = other.rows(NAMES).await;
    for end in ["an error", "a write to an older table", "the client leaves", "COMMIT"] {
        let stager = cluster.connect(3).await;
        stage_many(&stager).await;
        assert_eq!(other.rows(NAMES).await, names);
        assert_eq!(other.state("SELECT * FROM v0").await, "42P01");
        assert_eq!(other.state("CREATE TABLE v0 (n integer)").await, "55006");
        assert_eq!(other.state("CREATE SCHEMA IF NOT EXISTS s").await, "55006");
        match end {
            "an error" => assert_eq!(stager.state("SAVEPOINT a").await, "0A000"),
            "a write to an older table" => {
                assert_eq!(stager.state("INSERT INTO old VALUES (1); COMMIT").await, "0A000")
            }
            "the client leaves" => drop(stager),
            _ => {
                stager.run(end).await;
                break;
            }
        }
        let is_free = async || other.batch_execute("BEGIN; CREATE SCHEMA s; CREATE TABLE v0 (n integer)").await.is_ok();
        eventually("the names are free", async || (is_free().await, other.run("ROLLBACK").await).0).await;
        assert_eq!(other.rows(NAMES).await, names);
    }
    assert_eq!(other.row("SELECT count(*), sum(rows) FROM shardline.tables").await, "41|121");
    assert_eq!(other.row("SELECT count(*) FROM v0 JOIN v39 USING (n)").await, "3");
    other.run("DROP SCHEMA s CASCADE; CREATE TABLE v0 (n integer)").await;
}

#[tokio::test]
async fn a_row_is_refused_when_it_is_written_or_else_is_restored() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id integer, a text, b bytea); INSERT INTO t VALUES (1, repeat('x', 1500000))").await;
    assert_eq!(client.state("UPDATE t SET b = repeat('y', 600000)::bytea").await, "54000");
    assert_eq!(client.state("CREATE TABLE u AS SELECT x.a, y.a AS b FROM t x JOIN t y USING (id)").await, "54000");
    client.run("UPDATE t SET b = repeat('y', 2097152 - 1500000)::bytea").await;
    client.run("ALTER TABLE t ADD c numeric(38,3); UPDATE t SET c = -99999999999999999999999999999999999.999").await;
    let all = "SELECT id, md5(a), md5(b), c FROM t";
    let rows = client.rows(all).await;
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    client.run("DROP TABLE t").await;
    tool(&cluster, &["restore", "saved", "--check"]).await.unwrap();
    tool(&cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!(client.rows(all).await, rows);
}

#[tokio::test]
async fn what_an_older_backup_cannot_give_back_is_named_and_can_be_left_out() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start_with(1, REFERENCE));
    let client = old.connect(1).await;
    client
        .run("CREATE TABLE good AS SELECT 1 AS n; CREATE TABLE \"Too.long\" AS SELECT repeat('x', 3000000) AS a")
        .await;
    client.run("CREATE VIEW sound AS SELECT * FROM good").await;
    tool(&old, &["backup", "saved"]).await.unwrap();
    let (folder, bad) = (old.dir().join("saved"), "CREATE VIEW \"public\".\"bad\" AS SELECT missing FROM good");
    make_older(&folder, |manifest| manifest["views"].as_array_mut().unwrap().push(bad.into()));
    let mut arguments = vec!["restore", folder.to_str().unwrap()];
    for name in ["\"public\".\"bad\"", "\"public\".\"Too.long\""] {
        for check in [&["--check"][..], &[]] {
            let complaint = tool(&new, &[&arguments, check].concat()).await.unwrap_err();
            let advice = format!("only if it fails there every time, go on without it: --without '{name}'");
            assert!(complaint.contains(&advice), "{complaint}");
        }
        arguments.extend(["--without", name]);
    }
    tool(&new, &[&arguments[..], &["--check"]].concat()).await.unwrap();
    tool(&new, &arguments).await.unwrap();
    assert_eq!(new.connect(1).await.row("SELECT * FROM sound").await, "1");
}

#[tokio::test]
async fn no_flipped_bit_in_a_manifest_goes_unnoticed() {
    let cluster = Cluster::start(1).await;
    cluster.connect(1).await.run("CREATE TABLE t (amount numeric(12,2)); INSERT INTO t VALUES (0.49)").await;
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    let path = cluster.dir().join("saved/manifest.json");
    let sound = fs::read_to_string(&path).unwrap();
    for before in ["numeric(12,", "\"taken_at\": \"", "\n  \"check", "\"format\": "] {
        let mut bytes = sound.clone().into_bytes();
        bytes[sound.find(before).unwrap() + before.len()] ^= 2;
        fs::write(&path, bytes).unwrap();
        assert!(tool(&cluster, &["restore", "saved", "--check"]).await.is_err(), "after {before}");
    }
}

#[tokio::test]
async fn of_two_that_write_to_one_place_the_later_neither_replaces_nor_deletes_the_other_s_files() {
    let (first, second) = tokio::join!(Cluster::start(1), Cluster::start(1));
    for (cluster, value) in [(&first, 1), (&second, 2)] {
        cluster.connect(1).await.run(&format!("CREATE TABLE t AS SELECT {value} AS n")).await;
    }
    let [backup, file] = ["saved", "t.csv"].map(|name| first.dir().join(name).to_str().unwrap().to_owned());
    for arguments in [&["backup", &backup][..], &["export", "t", &file]] {
        // It connects once it has found the place free, and is held there.
        let gate = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dsn = first.node(1).dsn.replace(&first.node(1).sql, &gate.local_addr().unwrap().to_string());
        let overtake = async {
            let mut held = gate.accept().await.unwrap().0;
            tool(&second, arguments).await.unwrap();
            let mut node = tokio::net::TcpStream::connect(first.node(1).sql).await.unwrap();
            tokio::io::copy_bidirectional(&mut held, &mut node).await.ok();
        };
        let arguments = [arguments, &["--dsn", &dsn]].concat();
        assert!(tokio::join!(tool(&first, &arguments), overtake).0.is_err());
    }
    assert_eq!(fs::read_to_string(file).unwrap(), "n\n2\n");
    let client = first.connect(1).await;
    client.run("DROP TABLE t").await;
    tool(&first, &["restore", &backup]).await.unwrap();
    assert_eq!(client.row("SELECT n FROM t").await, "2");
}

#[tokio::test]
async fn a_cluster_comes_up_without_the_node_that_it_has_forgotten() {
    let cluster = Cluster::start_with(4, "--memory 128MiB --threads 1").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n; DRAIN NODE 'n4'").await;
    let state = "SELECT state FROM shardline.nodes WHERE node = 'n4'";
    eventually("n4 is drained", async || client.rows(state).await == ["drained"]).await;
    cluster.launcher("up").await;
    cluster.signal(4, Signal::SIGTERM);
    eventually("n4 is forgotten", async || client.rows(state).await.is_empty()).await;
    cluster.launcher("down").await;
    cluster.launcher("up").await;
    assert_eq!(cluster.nodes().len(), 3);
    assert_eq!(cluster.connect(3).await.row("SELECT count(*) FROM t").await, "1000");
}

/// Each type, with values at its limits.
const TYPES: [(&str, &[&str]); 17] = [
    ("boolean", &["true", "false"]),
    ("smallint", &["-32768", "32767"]),
    ("integer", &["-2147483648", "2147483647"]),
    ("bigint", &["-9223372036854775808", "9223372036854775807"]),
    ("numeric(38,0)", &["-99999999999999999999999999999999999999", "99999999999999999999999999999999999999"]),
    ("numeric(38,37)", &["-9.9999999999999999999999999999999999999", "1e-37"]),
    ("numeric(1,0)", &["-9", "0"]),
    ("numeric", &["99999999999999999999.999999999999999999", "-1e-18", "1.50", "1.5", "-0.000", "1e4095", "1e-4096"]),
    ("real", &["NaN", "-Infinity", "-0", "3.4028235e38", "1e-45"]),
    ("double precision", &["NaN", "Infinity", "-0", "1.7976931348623157e308", "5e-324"]),
    ("text", &["", "\\.", "\r\n\t\"\\N", "\u{10ffff}\u{1}", " "]),
    ("varchar(2)", &["", "\u{1f600}\u{1f600}", "a "]),
    ("bytea", &["", "\\x00", "\\xff0a0d5c"]),
    ("date", &["4713-01-01 BC", "200000-12-31", "0001-12-31 BC"]),
    ("timestamptz", &["4713-01-01 00:00:00+00 BC", "200000-12-31 23:59:59.999999+00", "1969-12-31 23:59:59.999999-11"]),
    (
        "interval",
        &["-178000000 years", "2147483647 days", "-2147483648 days", "2562047 hours", "1 mon -1 day 00:00:00.000001"],
    ),
    ("uuid", &["00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"]),
];

#[tokio::test]
async fn random_tables_with_values_at_their_limits_come_back_as_they_were() {
    let (old, new) = tokio::join!(Cluster::start_with(1, REFERENCE), Cluster::start_with(3, REFERENCE));
    let (before, random) = (old.connect(1).await, &mut StdRng::seed_from_u64(1));
    let long = "n".repeat(55);
    let name = |at: usize| format!("\"{}{at}\"", ["a", "A b", "\"\"", "é.'\\", "a=/#%", "\n", &long][at % 7]);
    for table in 0..20 {
        let types: Vec<_> = (0..random.random_range(1..60)).map(|_| TYPES.choose(random).unwrap()).collect();
        let columns = list(types.len(), ", ", |at| format!("{} {}", name(at), types[at].0));
        let key = if table % 5 == 0 { "REPLICATED".into() } else { format!("BY ({})", name(table % types.len())) };
        before.run(&format!("CREATE TABLE {} ({columns}) DISTRIBUTED {key}", name(table))).await;
        for _ in 0..table % 7 {
            let value = |(_, values): &&(_, &[&str])| {
                values.get(random.random_range(0..=values.len())).map_or("NULL".into(), |value| format!("'{value}'"))
            };
            let values: Vec<String> = types.iter().map(value).collect();
            before.run(&format!("INSERT INTO {} VALUES ({})", name(table), values.join(", "))).await;
        }
    }
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&old, &["restore", "saved", "--check"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    let after = new.connect(2).await;
    for source in (0..20).map(name).chain(["shardline.definitions".into()]) {
        let sql = format!("SELECT * FROM {source}");
        let (mut saved, mut restored) = (before.rows(&sql).await, after.rows(&sql).await);
        [&mut saved, &mut restored].into_iter().for_each(|rows| rows.sort());
        assert_eq!(restored, saved, "{source}");
    }
}

#[tokio::test]
async fn the_longest_view_that_is_accepted_is_restored() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    for bytes in (0..8).map(|at| (256 << 10) - 64 + 6 * at) {
        let sql = format!("CREATE VIEW v{bytes} AS SELECT '{}' AS a", "x".repeat(bytes));
        client.batch_execute(&sql).await.ok();
    }
    let names = client.rows(NAMES).await;
    assert!(names.len() > 1);
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    let new = Cluster::start_with(1, REFERENCE).await;
    tool(&new, &["restore", cluster.dir().join("saved").to_str().unwrap()]).await.unwrap();
    assert_eq!(new.connect(1).await.rows(NAMES).await, names);
}

#[tokio::test]
async fn the_longest_query_of_a_view_is_restored_although_a_backup_puts_a_blank_before_it() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let query = format!("(SELECT '{}' AS a)", "x".repeat((256 << 10) - "(SELECT '' AS a)".len()));
    cluster.connect(1).await.run(&format!("CREATE VIEW v AS{query}")).await;
    comes_back(&cluster, REFERENCE, "SELECT length(a) FROM v").await;
}

#[tokio::test]
async fn a_view_that_has_outgrown_its_statement_is_restored() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (client, column) = (cluster.connect(1).await, "c".repeat(60));
    client.run(&format!("CREATE TABLE t AS SELECT 1 AS {column}")).await;
    client.run(&format!("CREATE VIEW v AS SELECT '{}' AS a FROM t", "x".repeat((256 << 10) - 64))).await;
    // The view's statement must now list the columns that the table had.
    client.run(&format!("ALTER TABLE t ADD added integer; ALTER VIEW v RENAME TO {column}")).await;
    comes_back(&cluster, REFERENCE, &format!("SELECT length(a) FROM {column}")).await;
}

#[tokio::test]
async fn a_view_whose_sources_have_swapped_names_is_restored() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    client.run("CREATE SCHEMA s; CREATE VIEW y AS SELECT 1 AS n; CREATE VIEW z AS SELECT 2 AS n").await;
    client.run("CREATE VIEW reader AS SELECT y.n * 10 + public.z.n AS n FROM y, public.z").await;
    client.run("ALTER VIEW y SET SCHEMA s; ALTER VIEW z RENAME TO y; ALTER VIEW s.y RENAME TO z").await;
    assert_eq!(client.row("TABLE reader").await, "12");
    comes_back(&cluster, REFERENCE, "TABLE reader").await;
}

#[tokio::test]
async fn temporary_tables_are_in_no_backup() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT 1 AS n; CREATE TEMP TABLE t AS SELECT 2 AS n").await;
    assert_eq!(client.rows(NAMES).await.len(), 2);
    comes_back(&cluster, REFERENCE, "TABLE t").await;
}

/// Restores a backup into a new node, which must give the same rows.
async fn comes_back(cluster: &Cluster, options: &str, query: &str) {
    tool(cluster, &["backup", "saved"]).await.unwrap();
    let new = Cluster::start_with(1, options).await;
    let gauge = Gauge::start(&new);
    tool(&new, &["restore", cluster.dir().join("saved").to_str().unwrap()]).await.unwrap();
    for query in [NAMES, query] {
        assert_eq!(new.connect(1).await.rows(query).await, cluster.connect(1).await.rows(query).await);
    }
    gauge.assert_within(if options == SMALLEST { 64 } else { 128 });
}

#[tokio::test]
async fn a_view_of_hundreds_of_tables_is_restored() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (client, columns) = (cluster.connect(1).await, list(40, ", ", |at| format!("a_column_of_sales_{at} integer")));
    client.run("CREATE SCHEMA days; SET search_path = days").await;
    for month in 0..12 {
        client.run(&list(30, "; ", |day| format!("CREATE TABLE d{} ({columns})", 30 * month + day))).await;
    }
    let days = list(360, " UNION ALL ", |day| format!("SELECT a_column_of_sales_0 FROM d{day}"));
    client.run(&format!("CREATE VIEW year AS {days}; INSERT INTO d7 VALUES (7)")).await;
    comes_back(&cluster, REFERENCE, "SELECT * FROM days.year").await;
}

#[tokio::test]
async fn the_largest_view_that_a_node_accepts_is_restored_after_its_table_has_changed() {
    let cluster = Cluster::start_with(1, SMALLEST).await;
    let (client, columns) = (cluster.connect(1).await, list(1500, ", ", |at| format!("column_number_{at} integer")));
    client.run(&format!("CREATE TABLE t ({columns})")).await;
    let (mut fits, mut too_many) = (1, 100_000);
    while too_many - fits > 1 {
        let count = (fits + too_many) / 2;
        let sql = format!("CREATE OR REPLACE VIEW v AS SELECT 1 IN ({}) AS a FROM t", list(count, ",", |_| "1".into()));
        *(if client.batch_execute(&sql).await.is_ok() { &mut fits } else { &mut too_many }) = count;
    }
    assert!(fits > 5000, "{fits}");
    client.run("ALTER TABLE t RENAME TO a_much_longer_name").await;
    comes_back(&cluster, SMALLEST, "SELECT count(*) FROM a_much_longer_name").await;
}

#[tokio::test]
async fn a_table_whose_statement_would_be_too_long_is_refused() {
    let cluster = Cluster::start(1).await;
    let (client, quotes) = (cluster.connect(1).await, "\"\"".repeat(59));
    let columns = list(1600, ",", |at| format!("\"{quotes}{at}\" timestamp NOT NULL"));
    let refusal = client.batch_execute(&format!("CREATE TABLE t ({columns})")).await.unwrap_err();
    assert_eq!(refusal.as_db_error().unwrap().message(), "the definition is too long for a backup to restore");
}

#[tokio::test]
async fn a_view_that_could_not_be_made_today_is_restored() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    // Such a series may have 100,000 rows, and this one gets there in 2011.
    let hours = "SELECT * FROM generate_series(timestamp '2000-01-01', localtimestamp, interval '1 hour')";
    client.run(&format!("CREATE VIEW hours WRITTEN AT '2000-01-02' IN 'UTC' AS {hours}")).await;
    client.run("CREATE VIEW outer_view WRITTEN AT '2000-01-03' IN 'UTC' AS SELECT * FROM hours").await;
    client.run("CREATE VIEW today AS SELECT current_date").await;
    let dated = "SELECT count(*) FROM shardline.definitions WHERE statement LIKE '%WRITTEN AT%'";
    assert_eq!(client.row(dated).await, "3");
    comes_back(&cluster, REFERENCE, dated).await;
}

#[tokio::test]
async fn a_view_that_only_some_users_can_read_is_restored() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT generate_series(1, 20) AS n").await;
    let queries = [
        "SELECT n FROM t ORDER BY n LIMIT length(current_user) - 1",
        "SELECT n FROM v0, (VALUES (1 / length(current_database()))) AS one",
        "SELECT * FROM generate_series(1, 20, length(current_user)) AS n",
        "SELECT ntile(length(current_user)) OVER (ORDER BY n) AS n FROM v0",
        "SELECT count(*) OVER (ORDER BY n RANGE length(current_user) - 1 PRECEDING) AS n FROM t",
    ];
    client.run(&list(5, "; ", |at| format!("CREATE VIEW v{at} AS {}", queries[at]))).await;
    client.run("ALTER TABLE t RENAME TO renamed").await;
    let all = list(5, " UNION ALL ", |at| format!("SELECT {at}, n FROM v{at}"));
    comes_back(&cluster, REFERENCE, &format!("{all} ORDER BY 1, 2")).await;
    tool(&cluster, &["backup", "others", "--without", "v3"]).await.unwrap();
    tool(&cluster, &["restore", "saved", "--check", "--without", "v0"]).await.unwrap_err();
}

#[tokio::test]
async fn a_view_that_nobody_can_read_for_now_is_restored_and_works_once_it_is_mended() {
    let (old, new) = tokio::join!(Cluster::start_with(1, REFERENCE), Cluster::start_with(1, REFERENCE));
    let (before, after, small) = (old.connect(1).await, new.connect(1).await, "VIEW beneath AS SELECT 1 AS n");
    let many = list(40, " UNION ALL ", |_| "SELECT n FROM beneath".into());
    before.run(&format!("CREATE {small}; CREATE VIEW above AS {many}; CREATE VIEW top AS SELECT * FROM above")).await;
    before.run(&format!("CREATE OR REPLACE VIEW beneath AS SELECT length('{}') AS n", "x".repeat(200_000))).await;
    assert_eq!(before.state("SELECT * FROM top").await, "54001");
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    let definitions = "SELECT statement FROM shardline.definitions ORDER BY 1";
    assert_eq!(after.rows(definitions).await, before.rows(definitions).await);
    assert_eq!(after.state("CREATE VIEW another AS SELECT * FROM top").await, "54001");
    assert_eq!(after.state("DROP VIEW beneath").await, "2BP01");
    after.run(&format!("CREATE OR REPLACE {small}")).await;
    assert_eq!(after.row("SELECT sum(n) FROM top").await, "40");
}

#[tokio::test]
async fn a_full_catalog_is_saved_by_the_smallest_node() {
    let cluster = Cluster::start_with(1, SMALLEST).await;
    let client = cluster.connect(1).await;
    for batch in 0..399 {
        client.run(&list(50, "; ", |at| format!("CREATE SCHEMA {}_{batch}_{at}", "s".repeat(55)))).await;
    }
    client.run("CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT * FROM t").await;
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    let manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("saved/manifest.json")).unwrap()).unwrap();
    assert_eq!(["schemas", "tables", "views"].map(|kind| manifest[kind].as_array().unwrap().len()), [19_951, 1, 1]);
}

#[tokio::test]
async fn a_check_fails_if_the_cluster_that_it_names_does_not_answer() {
    let cluster = Cluster::start(1).await;
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    let mistyped = cluster.node(1).dsn.replace(&cluster.password(), "mistyped");
    let complaint = tool(&cluster, &["restore", "saved", "--check", "--dsn", &mistyped]).await.unwrap_err();
    assert!(complaint.contains("nothing was checked") && complaint.contains("28P01"), "{complaint}");
    tool(&cluster, &["restore", "saved", "--check", "--dsn", ""]).await.unwrap();
}

#[tokio::test]
async fn a_backup_takes_every_block_that_a_message_completes() {
    let cluster = Cluster::start_with(3, "--memory 256MiB --threads 2").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE a (tx bigint, n bigint) DISTRIBUTED BY (n)").await;
    for _ in 0..3 {
        client.run("INSERT INTO a SELECT n, n % 1500 FROM generate_series(1, 9000) n").await;
    }
    tool(&cluster, &["backup", "saved"]).await.unwrap();
}
