//! This build opens what each release stored. `compatibility/save_release.py` made the archives, and says what is in them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
};

use futures::{StreamExt, future::join_all, stream};
use model::{ClusterVersion, format::CATALOG};

use crate::{
    files::tool,
    harness::{Client, Cluster, eventually},
    shop::balanced,
    versions::files_in,
};

const RELEASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../compatibility/releases");

/// The file of this name of each release that has one.
fn saved_files(name: &str) -> Vec<PathBuf> {
    let releases = fs::read_dir(RELEASES).unwrap();
    let files: Vec<_> =
        releases.map(|release| release.unwrap().path().join(name)).filter(|file| file.exists()).collect();
    assert!(!files.is_empty());
    files
}

fn unpack(archive: &Path, into: &Path) {
    println!("opening {}", archive.display());
    fs::create_dir_all(into).unwrap();
    testing::unpack(archive, into);
}

/// Gives a stopped cluster a loopback address of its own, since other copies of it run at the same time. Returns the old one.
fn relocate(cluster: &Cluster) -> String {
    let file = cluster.dir().join("cluster.json");
    let (text, part) = (fs::read_to_string(&file).unwrap(), || rand::random_range(1..255));
    let old = text.parse::<serde_json::Value>().unwrap()["host"].as_str().unwrap().to_owned();
    let new = Ipv4Addr::new(127, part(), part(), part());
    TcpListener::bind((new, 0)).expect("all of 127.0.0.0/8 is this machine's");
    fs::write(file, text.replace(&old, &new.to_string())).unwrap();
    old
}

fn saved_cluster(archive: &Path) -> Cluster {
    let cluster = Cluster::unstarted();
    unpack(archive, cluster.dir());
    relocate(&cluster);
    cluster
}

/// Compares every row of every table and view with what the release itself answered.
async fn check_answers(client: &Client, dir: &Path) {
    let answers: BTreeMap<String, Vec<String>> =
        serde_json::from_slice(&fs::read(dir.join("answers.json")).unwrap()).unwrap();
    assert!(answers.values().any(|rows| rows.len() > 500));
    for (query, expected) in answers {
        let mut found = client.rows(&query).await;
        found.sort();
        found.iter().zip(&expected).for_each(|(found, expected)| assert_eq!(found, expected, "{query}"));
        assert_eq!(found.len(), expected.len(), "{query}");
    }
}

async fn log_in(cluster: &Cluster, user: &str) -> Result<Client, tokio_postgres::Error> {
    Client::connect(&format!("postgresql://{user}:the%20password%20of%20{user}@{}/shardline", cluster.node(1).sql))
        .await
}

async fn check_users(cluster: &Cluster) {
    let (reader, writer) = (log_in(cluster, "reader").await.unwrap(), log_in(cluster, "writer").await.unwrap());
    assert_eq!(reader.state("INSERT INTO emptied VALUES (1)").await, "42501");
    writer.run("INSERT INTO emptied VALUES (2)").await;
    assert_eq!(reader.row("SELECT * FROM emptied").await, "2");
    writer.run("DELETE FROM emptied").await;
    assert!(log_in(cluster, "former").await.is_err());
}

/// Replaces old rows by equal new ones, so that the answers stay the same.
async fn rewrite_rows(client: &Client) {
    // A row that the key hash now sent to another shard than its twin would be a group of its own.
    let old_rows = client.row("SELECT count(*) FROM keyed").await;
    client.run("BEGIN; INSERT INTO keyed SELECT * FROM keyed").await;
    assert_eq!(client.row("SELECT count(*) FROM (SELECT DISTINCT * FROM keyed) twins").await, old_rows);
    client.run("ROLLBACK").await;
    client.run("UPDATE every_type SET added = added WHERE id % 2 = 0").await;
    client
        .run("CREATE TABLE moved AS SELECT * FROM ledger WHERE entry > 60; DELETE FROM ledger WHERE entry > 60")
        .await;
    client.run("INSERT INTO ledger SELECT * FROM moved; DROP TABLE moved").await;
    client.run("ANALYZE every_type").await;
}

/// Reads and writes while the cluster grows to five nodes, and again after all have been killed.
async fn use_and_grow(cluster: &Cluster) {
    cluster.launcher("up").await;
    cluster.until_logged(1, &format!("the cluster is at version {}", ClusterVersion::NEWEST)).await;
    let client = cluster.connect(1).await;
    check_answers(&client, cluster.dir()).await;
    check_users(cluster).await;
    // A drain would wait for it.
    client.run("DROP BOOKMARK IF EXISTS sampled").await;
    rewrite_rows(&client).await;
    let staying = client.rows("SELECT node FROM shardline.nodes WHERE state NOT LIKE 'drain%'").await.len();
    cluster.launcher(&format!("add --nodes {}", 5 - staying)).await;
    // A node that was started alone admits no other, so the launcher has restarted it.
    let client = cluster.connect(1).await;
    balanced(&client, 5).await;
    let draining = "SELECT node FROM shardline.nodes WHERE state = 'draining'";
    eventually("no drain is under way", async || client.rows(draining).await.is_empty()).await;
    check_answers(&client, cluster.dir()).await;
    cluster.kill(1..=cluster.nodes().len()).await;
    cluster.launcher("up").await;
    check_answers(&cluster.connect(cluster.nodes().len()).await, cluster.dir()).await;
}

/// Each takes half a minute, most of it waiting for moves.
async fn use_and_grow_each(name: &str) {
    const CORES_EACH: usize = 4;
    let at_once = (std::thread::available_parallelism().unwrap().get() / CORES_EACH).max(1);
    let one = async |archive: PathBuf| use_and_grow(&saved_cluster(&archive)).await;
    stream::iter(saved_files(name)).for_each_concurrent(at_once, one).await;
}

#[tokio::test]
async fn a_cluster_that_was_killed_during_a_move_and_a_drain_has_every_row_and_finishes_both() {
    use_and_grow_each("killed.tar.xz").await;
}

#[tokio::test]
async fn a_node_whose_log_was_trimmed_has_every_row_and_sends_its_state_to_new_voters() {
    use_and_grow_each("stopped.tar.xz").await;
}

/// All nodes of the release's cluster but n3 run this build, so its version has not risen.
async fn upgraded_but_for_one_node(release: &str) -> Cluster {
    let archive = Path::new(RELEASES).join(release).join("killed.tar.xz");
    let cluster = Cluster::unstarted();
    unpack(&archive, cluster.dir());
    let old_host = relocate(&cluster);
    let restart = async |node| cluster.launcher(&format!("restart --node n{node}")).await;
    join_all([1, 2, 4, 5].map(restart)).await;
    // Voters that have all restarted wait for the last, upgrade or not.
    let (missing, waiting) = (cluster.node(3).listen, cluster.node(1).listen);
    for node in [1, 2, 5] {
        cluster.until_logged(node, "this voter waits for the nodes at").await;
    }
    let port = missing.split_once(':').unwrap().1;
    for address in [&missing, &format!("{old_host}:{port}")] {
        tool(&cluster, &["gone", address, "--node", &waiting, "--secret-file", "secret"]).await.unwrap();
    }
    eventually("n1 serves", async || Client::connect(&cluster.node(1).dsn).await.is_ok()).await;
    cluster
}

#[tokio::test]
async fn a_word_order_that_the_last_release_refuses_is_not_stored_before_the_upgrade_is_complete() {
    let cluster = upgraded_but_for_one_node("87b717ac").await;
    let client = cluster.connect(1).await;
    assert_eq!(client.row("SELECT DISTINCT cluster_version FROM shardline.nodes").await, "9");
    let stored = client.simple_query("CREATE VIEW filled AS SELECT last_value(abs(1) IGNORE NULLS) OVER ()").await;
    crate::known_bug::shows("no view is stored that a node of the last release cannot read", stored.is_err());
}

#[tokio::test]
async fn the_cluster_serves_without_a_node_that_is_down_and_its_version_waits_for_that_node() {
    let cluster = upgraded_but_for_one_node("b0da9c4").await;
    let client = cluster.connect(1).await;
    rewrite_rows(&client).await;
    check_answers(&client, cluster.dir()).await;
    let versions = "SELECT DISTINCT node = 'n3', build_version, cluster_version FROM shardline.nodes ORDER BY 1";
    let newest = ClusterVersion::NEWEST;
    let all_but_one = [format!("f|{newest}|1"), "t|1|1".into()];
    eventually("the others have started", async || client.rows(versions).await == all_but_one).await;
    let newer = [
        "SELECT approx_count_distinct(1)",
        "SELECT max_by(1, 2)",
        "SELECT lag(1) IGNORE NULLS OVER ()",
        "SELECT count(DISTINCT 1) OVER ()",
        "SELECT sum(1) OVER (ROWS 1 PRECEDING EXCLUDE TIES)",
        "SELECT TRY_CAST('1' AS int)",
        "SELECT hashtext('')",
        "SELECT width_bucket(n, ARRAY[1, 2]) FROM generate_series(1, 2) n",
        "SELECT n FROM generate_series(1, 2) n QUALIFY row_number() OVER () = 1",
        "SELECT n, count(*) FROM generate_series(1, 2) n GROUP BY ALL",
        "SELECT * EXCLUDE (a) FROM (SELECT 1 AS a, 2 AS b) t",
        "SELECT 1 AS a, a + 1",
        "SELECT * FROM (SELECT 1 AS a, 2 AS b) t PIVOT (sum(b) FOR a IN (1 AS one)) p",
        "SELECT * FROM (SELECT 1 AS a) l ASOF JOIN (SELECT 1 AS b) r ON a >= b",
        "SELECT num_nonnulls(1, 2)",
        "SELECT 'ab' ~ 'a(?=b)'",
        "ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'serializable'",
        "SELECT (date '2024-01-01', date '2024-01-02') OVERLAPS (date '2024-01-01', date '2024-01-02')",
        "SELECT date 'infinity'",
        "SELECT word::timestamp FROM unnest(ARRAY['epoch', '-infinity']) word",
    ];
    for query in newer {
        assert_eq!(client.state(query).await, "55000", "{query}");
    }
    let of_arrays = "SELECT array_upper(a, 1), 0 || a, (SELECT sum(i) FROM generate_subscripts(a, 1) i), 'a(=' ~ 'a\\(?=' \
        FROM (SELECT ARRAY[n, 5, 6] AS a FROM generate_series(4, 4) n) t";
    assert_eq!(client.row(of_arrays).await, "3|{0,4,5,6}|6|t");
    cluster.launcher("restart --node n3").await;
    assert_eq!(client.rows(versions).await, ["f", "t"].map(|is_late| format!("{is_late}|{newest}|{newest}")));
    for query in newer {
        eventually(query, async || client.simple_query(query).await.is_ok()).await;
    }
}

#[tokio::test]
async fn the_views_of_a_release_get_ids_and_read_each_other_by_them() {
    let cluster = saved_cluster(&Path::new(RELEASES).join("5e4a89fa/stopped.tar.xz"));
    cluster.launcher("up").await;
    cluster.until_logged(1, &format!("the cluster is at version {}", ClusterVersion::NEWEST)).await;
    let client = cluster.connect(1).await;
    let read = r#"SELECT (SELECT count(*) FROM "Old Books"."Tall ""ones"""), (SELECT count(*) FROM late_2023)"#;
    let (rows, oid) = (client.row(read).await, client.row("SELECT 'heights'::regclass::oid").await);
    client.run("ALTER VIEW heights RENAME TO moved; CREATE VIEW heights AS SELECT 1").await;
    client.run("ALTER TABLE events_2023 RENAME TO last_year; ALTER TABLE events ADD more int").await;
    assert_eq!([client.row(read).await, client.row("SELECT 'moved'::regclass::oid").await], [rows, oid]);
    for drop in ["DROP VIEW moved", "DROP TABLE last_year"] {
        assert_eq!(client.state(drop).await, "2BP01");
    }
}

#[tokio::test]
async fn what_has_no_rows_of_its_own_is_kept_too() {
    let cluster = check_what_has_no_rows("7cc14ac4").await;
    assert_eq!(log_in(&cluster, "plain").await.unwrap().row("SELECT count(*) FROM pets").await, "2");
    let cluster = check_what_has_no_rows("2c573293").await;
    let client = cluster.connect(1).await;
    assert_eq!(log_in(&cluster, "plain").await.unwrap().state("SELECT count(*) FROM pets").await, "42501");
    assert_eq!(client.state("SELECT * FROM incomplete").await, "55000");
    client.run("SET ROLE first").await;
    assert_eq!(client.state("SELECT count(*) FROM events_2023").await, "0A000", "it has row security of its own");
    assert_eq!(client.row("SELECT nextval('tickets') > 9").await, "t");
    let cluster = check_what_has_no_rows("2668466f").await;
    let draws =
        "SELECT nextval('tens') % 10, nextval('fives') % 5, nextval('uncalled'), nextval('counted_id_seq') > 90";
    assert_eq!(cluster.connect(1).await.row(draws).await, "5|3|40|t");
}

async fn check_what_has_no_rows(release: &str) -> Cluster {
    let cluster = saved_cluster(&Path::new(RELEASES).join(release).join("stopped.tar.xz"));
    cluster.launcher("up").await;
    let client = cluster.connect(1).await;
    assert_eq!(client.row("SELECT name FROM shardline.bookmarks").await, "sampled");
    assert_eq!(client.rows("SELECT name FROM shardline.locations ORDER BY 1").await, ["bucket", "lake"]);
    assert_eq!(client.rows("SELECT 1 FROM shardline.resource_groups WHERE name = 'dashboards'").await, ["1"]);
    assert_eq!(client.row("SELECT nextval('turns') > (SELECT max(turn) FROM visits)").await, "t");
    for drop in [
        "DROP TABLE owners",
        "DROP SEQUENCE tickets",
        "DROP TYPE size",
        "ALTER TABLE owners DROP CONSTRAINT owners_pkey",
    ] {
        assert_eq!(client.state(drop).await, "2BP01", "{drop}");
    }
    assert_eq!(client.state("CREATE TABLE turns (n integer)").await, "42P07");
    assert_eq!(client.state("INSERT INTO events VALUES (1, '2023-12-21')").await, "23505");
    assert_eq!(client.state("INSERT INTO shops VALUES (3, 'it')").await, "23514");
    assert_eq!(log_in(&cluster, "first").await.unwrap().row("SELECT name FROM owners").await, "first");
    cluster
}

#[tokio::test]
async fn a_backup_of_each_release_is_restored_with_every_row() {
    for archive in saved_files("backup.tar.xz") {
        let cluster = Cluster::start(2).await;
        let (client, folder) = (cluster.connect(2).await, cluster.dir().join("saved"));
        unpack(&archive, &folder);
        tool(&cluster, &["restore", "saved"]).await.unwrap();
        check_answers(&client, &folder).await;
        rewrite_rows(&client).await;
        check_answers(&client, &folder).await;
    }
}

/// A stored view finds them by position, so it would give one column under the name of another.
#[tokio::test]
async fn system_views_have_gained_columns_only_at_their_ends() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for file in saved_files("system_columns") {
        let released = fs::read_to_string(file).unwrap();
        assert!(released.contains("nodes: node id"));
        for (view, columns) in released.lines().map(|line| line.split_once(": ").unwrap()) {
            let statement = client.prepare(&format!("SELECT * FROM shardline.{view}")).await.unwrap();
            let present: Vec<_> = statement.columns().iter().map(|column| column.name()).collect();
            assert!(
                present.starts_with(&Vec::from_iter(columns.split(' '))),
                "{view} had {columns}, and has {present:?}"
            );
        }
    }
}

#[tokio::test]
async fn an_upgrade_survives_a_kill_or_a_loss_of_power_at_every_step() {
    const AT_ONCE: usize = 4;
    let archive = Path::new(RELEASES).join("b0da9c4/stopped.tar.xz");
    let mut first = saved_cluster(&archive);
    let images = first.dir().join("images");
    fs::create_dir(&images).unwrap();
    first.preload(include_str!("preload/crash_images.rs"));
    first.launcher("up").await;
    first.launcher("down").await;

    let names = [
        "cluster.json",
        "cluster.json.new",
        "n1/catalog/identity",
        "n1/catalog/identity.new",
        "n1/catalog/voter.redb",
        "n1/catalog/voter.wal",
    ];
    let mut distinct = BTreeMap::new();
    for image in fs::read_dir(images).unwrap().map(|entry| entry.unwrap().path()) {
        distinct.insert(names.map(|name| fs::read(image.join(name)).ok()), image);
    }
    println!("{} distinct images", distinct.len());
    for (at, name) in names.iter().enumerate() {
        let states: BTreeSet<_> = distinct.keys().map(|files| &files[at]).collect();
        assert!(states.len() > 1, "no image shows a change of {name}");
    }
    let recover = async |image: PathBuf| {
        let cluster = Cluster::unstarted();
        // This gives the files their permissions.
        unpack(&archive, cluster.dir());
        for (file, bytes) in files_in(&image) {
            let copy = cluster.dir().join(file.strip_prefix(&image).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).and_then(|()| fs::write(copy, bytes)).unwrap();
        }
        relocate(&cluster);
        cluster.try_launcher("up").await.unwrap_or_else(|error| panic!("{}: {error}", image.display()));
        let client = cluster.connect(1).await;
        client.run("UPDATE ledger SET entry = entry WHERE entry = 1").await;
        check_answers(&client, cluster.dir()).await;
        assert_eq!(
            client.row("SELECT DISTINCT cluster_version FROM shardline.nodes").await,
            ClusterVersion::NEWEST.to_string()
        );
        let identity = fs::read(cluster.dir().join("n1/catalog/identity")).unwrap();
        assert!(identity.starts_with(CATALOG.header().as_bytes()));
    };
    stream::iter(distinct.into_values()).for_each_concurrent(AT_ONCE, recover).await;
}

#[tokio::test]
async fn an_upgrade_leaves_no_key_of_a_location_readable() {
    let cluster = saved_cluster(&Path::new(RELEASES).join("2c573293/stopped.tar.xz"));
    let has_keys = || {
        let holds_one = |bytes: &Vec<u8>| bytes.windows(17).any(|it| it == b"secret_access_key");
        files_in(cluster.dir()).values().any(holds_one)
    };
    assert!(has_keys());
    cluster.launcher("up").await;
    cluster.until_logged(1, &format!("the cluster is at version {}", ClusterVersion::NEWEST)).await;
    cluster.connect(1).await.run("ALTER LOCATION bucket (access_key_id 'new', secret_access_key 'new')").await;
    cluster.launcher("down").await;
    crate::known_bug::shows("keys that an old release stored leave the disk", !has_keys());
}

#[tokio::test]
async fn the_definition_of_a_view_keeps_the_columns_that_its_system_view_had() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let first = "SOURCES (shardline.bookmarks (name) AS shardline.bookmarks)";
    client.run(&format!("CREATE BOOKMARK b; CREATE VIEW marks {first} AS SELECT * FROM shardline.bookmarks")).await;
    let definition = client.row("SELECT statement FROM shardline.definitions WHERE name = 'marks'").await;
    client.run("DROP VIEW marks").await;
    client.run(&definition).await;
    assert_eq!(client.row("TABLE marks").await, "b");
}

#[tokio::test]
async fn a_column_called_system_time_takes_no_alias_away() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE readings (system_time int, n int); INSERT INTO readings VALUES (1, 10), (2, 15)").await;
    for alias in ["before", "changes", "at"] {
        let join = format!("readings {alias} JOIN readings later ON later.system_time = {alias}.system_time + 1");
        client.run(&format!("CREATE OR REPLACE VIEW steps AS SELECT later.n - {alias}.n AS step FROM {join}")).await;
        assert_eq!(client.row("TABLE steps").await, "5");
    }
}
