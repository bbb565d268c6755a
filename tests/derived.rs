//! Derived tables on real processes: their upkeep, the adviser, and what faults may cost.

use std::fs;

use rand::{prelude::*, rngs::StdRng};

use crate::{
    harness::{Client, Cluster, eventually},
    shop::balanced,
};

const TABLES: &str = "
    CREATE TABLE orders AS SELECT n AS id, n % 7 AS store FROM generate_series(1, 20000) n DISTRIBUTED BY (id);
    CREATE TABLE lines AS SELECT n / 3 AS id, n % 100 AS amount, 0 AS spare FROM generate_series(1, 60000) n DISTRIBUTED BY (id)";
const TOTALS: &str = "SELECT store, count(*), sum(amount) FROM orders JOIN lines USING (id) GROUP BY store";
const EXTREMES: &str = "SELECT amount, max(id) FROM lines GROUP BY amount";
const LARGE: &str = "SELECT amount, id FROM lines WHERE amount > 97";

pub async fn connect(cluster: &Cluster, number: usize) -> Client {
    let client = cluster.connect(number).await;
    client.run("SET shardline.reuse = always").await;
    client
}

/// With the derived table `totals`, and no upkeep.
async fn paused(cluster: &Cluster) -> Client {
    let client = connect(cluster, 1).await;
    client.run(TABLES).await;
    client.run(&format!("PAUSE DERIVED TABLES; CREATE DERIVED TABLE totals AS {TOTALS}")).await;
    client
}

async fn sorted(client: &Client, sql: &str) -> Vec<String> {
    let mut rows = client.rows(sql).await;
    rows.sort();
    rows
}

/// Checks the answer against that of the base tables, and says whether a derived table gave it.
pub async fn is_derived(client: &Client, sql: &str) -> bool {
    let expected = sorted(client, &format!("SET shardline.reuse = off; {sql}; SET shardline.reuse = always")).await;
    assert_eq!(sorted(client, sql).await, expected, "{sql}");
    reads_derived(client, sql).await
}

async fn reads_derived(client: &Client, sql: &str) -> bool {
    client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.iter().any(|line| line.contains("Derived table"))
}

pub async fn as_ann(cluster: &Cluster) -> Client {
    let dsn = cluster.node(1).dsn.replace(&format!("shardline:{}", cluster.password()), "ann:secret");
    Client::connect(&dsn).await.unwrap()
}

async fn until_count(client: &Client, condition: &str, count: usize) {
    let sql = format!("SELECT count(*) FROM shardline.derived WHERE {condition}");
    eventually(&format!("{sql} gives {count}"), async || client.row(&sql).await == count.to_string()).await;
}

fn random_write(dice: &mut StdRng) -> String {
    let (first, count) = (dice.random_range(0..22_000), *[1, 5, 600].choose(dice).unwrap());
    let (some, series) =
        (format!("id BETWEEN {first} AND {first} + {count}"), format!("generate_series({first}, {first} + {count}) n"));
    match dice.random_range(0..5) {
        0 => format!("DELETE FROM orders WHERE {some}; DELETE FROM lines WHERE {some}"),
        1 => format!("UPDATE orders SET store = store + 3 WHERE {some}"),
        2 => format!("UPDATE lines SET amount = 99 - amount WHERE {some}"),
        3 => "DELETE FROM lines WHERE id = (SELECT max(id) FROM lines)".into(),
        _ => format!("INSERT INTO orders SELECT n, 9 FROM {series}; INSERT INTO lines SELECT n, 98 FROM {series}"),
    }
}

#[tokio::test]
async fn answers_are_exact_however_far_upkeep_lags_through_a_split_and_a_restart() {
    let cluster = Cluster::start_with(2, "--memory 256MiB --threads 2 --inline-limit 4KiB").await;
    let (mut client, mut dice) = (paused(&cluster).await, StdRng::seed_from_u64(1));
    client.run(&format!("CREATE DERIVED TABLE extremes AS {EXTREMES} DISTRIBUTED REPLICATED")).await;
    client.run(&format!("CREATE DERIVED TABLE large AS {LARGE} DISTRIBUTED BY (amount) CLUSTER BY (id)")).await;
    for step in 0..20 {
        client.run(&random_write(&mut dice)).await;
        if step == 8 {
            cluster.launcher("add --nodes 3").await;
            balanced(&client, 5).await;
        } else if step == 14 {
            cluster.kill(1..=5).await;
            cluster.launcher("up").await;
            client = connect(&cluster, 4).await;
        }
        for (name, sql) in [("totals", TOTALS), ("extremes", EXTREMES), ("large", LARGE)] {
            let is_refreshed = dice.random_ratio(1, 3);
            if is_refreshed {
                client.run(&format!("REFRESH DERIVED TABLE {name}")).await;
            }
            // A deleted maximum cannot be subtracted.
            assert!(is_derived(&client, sql).await || sql == EXTREMES && !is_refreshed, "{name} at step {step}");
        }
    }
    client.run("RESUME DERIVED TABLES").await;
    until_count(&client, "lag_rows = 0", 3).await;
    for sql in [TOTALS, EXTREMES, LARGE] {
        assert!(is_derived(&client, sql).await);
    }
}

#[tokio::test]
async fn a_transaction_reads_no_derived_table_that_is_newer_than_its_snapshot_or_lacks_its_writes() {
    let cluster = Cluster::start(1).await;
    let (writer, old) = (paused(&cluster).await, connect(&cluster, 1).await);
    let before = sorted(&old, &format!("BEGIN; {TOTALS}")).await;
    writer.run("DELETE FROM lines WHERE amount = 99").await;
    writer.run(&format!("REFRESH DERIVED TABLE totals; CREATE DERIVED TABLE large AS {LARGE}")).await;
    assert!(is_derived(&old, TOTALS).await && !is_derived(&old, LARGE).await);
    assert_eq!(sorted(&old, TOTALS).await, before);

    writer.run("INSERT INTO lines VALUES (2, 2)").await;
    for own in ["INSERT INTO lines VALUES (1, 1)", "UPDATE lines SET amount = 1", "REFRESH DERIVED TABLE totals"] {
        writer.run(&format!("BEGIN; SAVEPOINT s; {own}")).await;
        assert!(!is_derived(&writer, TOTALS).await, "{own}");
        assert_eq!(writer.state("REFRESH DERIVED TABLE totals").await, "55000");
        writer.run("ROLLBACK TO s").await;
        assert!(is_derived(&writer, TOTALS).await, "{own}");
        writer.run("COMMIT").await;
    }
    writer.run("REFRESH DERIVED TABLE totals; INSERT INTO lines VALUES (3, 3)").await;
    assert!(is_derived(&writer, TOTALS).await);
    writer.run("SET shardline.reuse = off").await;
    assert!(!reads_derived(&writer, TOTALS).await);
}

#[tokio::test]
async fn a_queued_query_reads_what_was_built_meanwhile_only_if_its_tables_have_not_changed() {
    let cluster = Cluster::start(1).await;
    let admin = paused(&cluster).await;
    admin.run("CREATE USER ann PASSWORD 'secret' RIGHTS write; CREATE RESOURCE GROUP one WITH (CONCURRENCY = 1)").await;
    admin.run("ALTER ROLE ann RESOURCE GROUP one").await;
    for (write, is_read) in [("CREATE TABLE other AS SELECT 1 AS k", true), ("INSERT INTO lines VALUES (1, 1)", false)]
    {
        admin.run("DROP DERIVED TABLE totals").await;
        let (blocker, reader) = (as_ann(&cluster).await, as_ann(&cluster).await);
        let until = async |condition: &str| {
            let sql = format!("SELECT count(*) FROM shardline.queries WHERE username = 'ann' AND {condition}");
            eventually(condition, async || admin.row(&sql).await == "1").await
        };
        reader.run("SET shardline.reuse = always; SET shardline.size_scale = 1000").await;
        drop(blocker.simple_query_raw(crate::admission::ENDLESS).await.unwrap());
        until("state = 'running' AND stage = 1").await;
        let meanwhile = async {
            // A statement that waits for only 20 ms keeps its plan.
            until("state = 'queued' AND queued_seconds > 0.1").await;
            admin.run(write).await;
            admin.run(&format!("CREATE DERIVED TABLE totals AS {TOTALS}")).await;
            drop(blocker);
        };
        assert_eq!(tokio::join!(reads_derived(&reader, TOTALS), meanwhile).0, is_read, "{write}");
    }
}

#[tokio::test]
async fn a_copy_loses_deleted_rows_when_its_own_ids_are_handed_to_their_scan() {
    let cluster = Cluster::start(3).await;
    let client = connect(&cluster, 1).await;
    client
        .run("CREATE TABLE t AS SELECT n AS id, n % 100 AS k FROM generate_series(1, 20000) n DISTRIBUTED BY (id)")
        .await;
    client
        .run("PAUSE DERIVED TABLES; CREATE DERIVED TABLE d AS SELECT id, k FROM t WHERE k < 10 DISTRIBUTED BY (id)")
        .await;
    for change in ["DELETE FROM t WHERE id <= 5000", "REFRESH DERIVED TABLE d"] {
        client.run(change).await;
        for condition in ["k = 7", "k = 7 AND id BETWEEN 4800 AND 5200"] {
            assert!(is_derived(&client, &format!("SELECT count(id) FROM t WHERE k < 10 AND {condition}")).await);
        }
    }
}

#[tokio::test]
async fn two_refreshes_cannot_both_commit_and_neither_holds_up_a_writer() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (paused(&cluster).await, connect(&cluster, 1).await);
    first.run("INSERT INTO lines VALUES (1, 1000)").await;
    first.run("BEGIN; REFRESH DERIVED TABLE totals").await;
    second.run("REFRESH DERIVED TABLE totals").await;
    assert_eq!(first.state("COMMIT").await, "40001");
    assert!(is_derived(&first, TOTALS).await);

    first.run(&format!("BEGIN; REFRESH DERIVED TABLE totals; CREATE DERIVED TABLE large AS {LARGE}")).await;
    second.run("TRUNCATE lines; INSERT INTO lines VALUES (1, 99)").await;
    first.simple_query("COMMIT").await.ok();
    assert!(!is_derived(&second, TOTALS).await && !is_derived(&second, LARGE).await);
}

#[tokio::test]
async fn a_drop_that_comes_second_succeeds_and_a_rebuild_does_not() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (paused(&cluster).await, connect(&cluster, 1).await);
    first.run("BEGIN; DROP DERIVED TABLE IF EXISTS totals").await;
    second.run("TRUNCATE lines").await;
    let create = format!("CREATE DERIVED TABLE totals AS {TOTALS}");
    eventually("the cluster drops it", async || second.simple_query(&create).await.is_ok()).await;
    second.run("DROP DERIVED TABLE totals").await;
    first.run("COMMIT").await;

    second.run(&create).await;
    first.run("BEGIN; REBUILD DERIVED TABLE totals").await;
    second.run("DROP DERIVED TABLE totals").await;
    assert!(first.simple_query("COMMIT").await.is_err());
    assert_eq!(second.row("SELECT count(*) FROM shardline.derived").await, "0");
}

#[tokio::test]
async fn a_layout_names_outputs_wherever_they_stand_and_however_many_are_one_key() {
    let cluster = Cluster::start(2).await;
    let client = connect(&cluster, 1).await;
    client.run(TABLES).await;
    let groups =
        "SELECT count(*) AS n, o.id, l.id AS same, store FROM orders o JOIN lines l ON l.id = o.id GROUP BY 2, 3, 4";
    assert_eq!(client.state(&format!("CREATE DERIVED TABLE d AS {groups} DISTRIBUTED BY (n)")).await, "42P16");
    for (key, column) in [("same", "id"), ("store", "store")] {
        client.run(&format!("CREATE DERIVED TABLE d AS {groups} DISTRIBUTED BY ({key}) CLUSTER BY (store)")).await;
        let one = format!("SELECT count(*) FROM orders JOIN lines USING (id) WHERE {column} = 3");
        let plan = client.rows(&format!("EXPLAIN {one}")).await.join("\n");
        assert!(is_derived(&client, &one).await && plan.contains(" 1 of "), "{plan}");
        client.run("DROP DERIVED TABLE d").await;
    }
}

#[tokio::test]
async fn a_derived_table_ends_with_what_it_reads_and_outlasts_other_changes() {
    let cluster = Cluster::start(1).await;
    let client = paused(&cluster).await;
    for harmless in ["DROP spare", "ADD note text", "RENAME note TO remark"] {
        client
            .run(&format!("ALTER TABLE lines {harmless}; DELETE FROM lines WHERE id % 1000 = {}", harmless.len()))
            .await;
        assert!(is_derived(&client, TOTALS).await, "{harmless}");
    }
    for ending in [
        "ALTER TABLE lines ALTER amount TYPE bigint",
        "ALTER TABLE lines SET DISTRIBUTED REPLICATED",
        "ALTER TABLE lines DROP amount; ALTER TABLE lines ADD amount bigint",
        "TRUNCATE orders",
        &format!("DROP TABLE orders, lines; {TABLES}"),
    ] {
        client.run(&format!("BEGIN; {ending}")).await;
        assert!(!is_derived(&client, TOTALS).await, "{ending}");
        client.run("COMMIT").await;
        assert!(!is_derived(&client, TOTALS).await, "{ending}");
        let create = format!("CREATE DERIVED TABLE totals AS {TOTALS}");
        eventually("its name is free", async || client.simple_query(&create).await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_table_is_rebuilt_from_its_statement_whatever_has_been_renamed_since() {
    let cluster = Cluster::start(1).await;
    let client = connect(&cluster, 1).await;
    client.run(&format!("CREATE SCHEMA shop; SET search_path = shop; {TABLES}")).await;
    client.run(&format!("CREATE DERIVED TABLE totals AS {TOTALS} DISTRIBUTED BY (store); RESET search_path")).await;
    client.run("ALTER TABLE shop.orders RENAME store TO branch; ALTER TABLE shop.orders RENAME TO sales").await;
    client.run(&format!("{TABLES}; PAUSE DERIVED TABLES; DELETE FROM shop.lines WHERE amount = 5")).await;
    for _ in 0..2 {
        client.run("REBUILD DERIVED TABLE totals").await;
        assert_eq!(client.row("SELECT name, lag_rows FROM shardline.derived").await, "totals|0");
        assert!(
            is_derived(&client, "SELECT branch, sum(amount) FROM shop.sales JOIN shop.lines USING (id) GROUP BY 1")
                .await
        );
    }
}

#[tokio::test]
async fn users_cannot_name_list_or_manage_a_derived_table() {
    let cluster = Cluster::start(1).await;
    let client = paused(&cluster).await;
    for sql in ["SELECT * FROM", "DELETE FROM", "TRUNCATE", "DROP TABLE", "ANALYZE"] {
        let state = client.state(&format!("{sql} shardline.totals")).await;
        assert!(["42P01", "42501"].contains(&&*state), "{sql}: {state}");
    }
    for list in ["name FROM shardline.tables", "* FROM shardline.definitions", "relname FROM pg_class"] {
        assert!(!client.rows(&format!("SELECT {list}")).await.concat().contains("totals"), "{list}");
    }
    client.run("CREATE USER ann PASSWORD 'secret' RIGHTS write; CREATE TEMP TABLE own (k int)").await;
    assert_eq!(client.state("CREATE DERIVED TABLE d AS SELECT k FROM own").await, "0A000");
    let ann = as_ann(&cluster).await;
    assert_eq!(ann.row("SELECT name, definition, reason FROM shardline.derived").await, "totals|NULL|NULL");
    for sql in ["DROP DERIVED TABLE totals", "RESUME DERIVED TABLES", &format!("CREATE DERIVED TABLE d AS {LARGE}")] {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
}

#[tokio::test]
async fn an_error_in_upkeep_reaches_neither_a_writer_nor_a_reader() {
    let cluster = Cluster::start(1).await;
    let client = connect(&cluster, 1).await;
    client.run(TABLES).await;
    client.run("CREATE DERIVED TABLE shares AS SELECT store, sum(1000 / id) FROM orders GROUP BY store").await;
    let others = "SELECT store, sum(1000 / id) FROM orders WHERE store < 5 GROUP BY store";
    client.run("INSERT INTO orders VALUES (0, 6)").await;
    cluster.until_logged(1, "a job on a derived table failed").await;
    is_derived(&client, others).await;
    client.run("DELETE FROM orders WHERE id = 0").await;
    until_count(&client, "lag_rows = 0", 1).await;
    assert!(is_derived(&client, others).await);
}

#[tokio::test]
async fn appended_differences_are_consolidated_and_emptied_groups_vanish() {
    let cluster = Cluster::start(1).await;
    let (client, by_id) = (connect(&cluster, 1).await, "SELECT id % 1000, sum(amount) FROM lines GROUP BY 1");
    client.run(TABLES).await;
    client.run(&format!("CREATE DERIVED TABLE by_id AS {by_id}")).await;
    client.run("DELETE FROM lines WHERE id % 1000 = 0").await;
    let mut sizes = Vec::new();
    while sizes.last().is_none_or(|rows| rows != "999") {
        assert!(sizes.len() < 8, "{sizes:?}");
        client.run("UPDATE lines SET amount = amount + 1 WHERE id < 1000").await;
        until_count(&client, "lag_rows = 0", 1).await;
        sizes.push(client.row("SELECT rows FROM shardline.derived").await);
    }
    assert!(sizes.len() > 1 && is_derived(&client, by_id).await);
}

#[tokio::test]
async fn a_rollup_that_is_far_larger_than_its_estimate_is_built_again_with_all_of_its_rows() {
    let cluster = Cluster::start(1).await;
    let client = connect(&cluster, 1).await;
    client.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1450) n").await;
    let pairs = "FROM t a JOIN t b ON a.n + b.n > 0 AND a.n * b.n > 0 AND a.n - b.n < 9999 AND a.n / b.n < 9999";
    client.run(&format!("CREATE DERIVED TABLE pairs AS SELECT a.n, b.n, count(*) {pairs} GROUP BY 1, 2")).await;
    // Computing and storing are an attempt each while it is believed to be small.
    assert_eq!(client.row("SELECT attempts FROM shardline.queries WHERE query LIKE 'CREATE DERIVED%'").await, "3");
    assert!(is_derived(&client, &format!("SELECT a.n, count(*) {pairs} GROUP BY 1")).await);
}

/// Returns once the files of `totals`, and no others, are gone from all nodes.
async fn with_lost_files(cluster: &Cluster, nodes: usize) -> Client {
    let client = connect(cluster, 1).await;
    client.run(TABLES).await;
    client.run(&format!("CREATE DERIVED TABLE totals AS {TOTALS} DISTRIBUTED BY (store)")).await;
    let is_derived = |(_, bytes): &(_, Vec<u8>)| bytes.windows(9).any(|name| name == b"measure_1");
    let lost = (1..=nodes).flat_map(|number| cluster.segments(number)).filter(is_derived);
    assert!(lost.map(|(path, _)| fs::remove_file(path)).filter(Result::is_ok).count() >= 3);
    client
}

#[tokio::test]
async fn losing_every_derived_file_costs_only_time() {
    let cluster = Cluster::on_files(3).await;
    let client = with_lost_files(&cluster, 3).await;
    assert!(!is_derived(&client, TOTALS).await);
    assert_eq!(client.row("SELECT count(*) FROM shardline.shards WHERE state = 'damaged'").await, "0");
    until_count(&client, "true", 0).await;
}

#[tokio::test]
async fn a_query_does_without_a_rollup_whose_shard_is_out_of_reach() {
    const NODES: usize = 7;
    const SUMS: &str = "SELECT n % 2, sum(n) FROM t GROUP BY 1";
    let cluster = Cluster::on_files(NODES).await;
    let client = connect(&cluster, 1).await;
    let voters = async || client.rows("SELECT node FROM shardline.nodes WHERE is_voter").await;
    eventually("five nodes vote", async || voters().await.len() == 5).await;
    let voters = voters().await;
    client
        .run("PAUSE DERIVED TABLES; CREATE TABLE t AS SELECT n FROM generate_series(1, 4) n DISTRIBUTED REPLICATED")
        .await;
    let files = || (1..=NODES).flat_map(|node| cluster.segments(node).into_keys().map(move |path| (node, path)));
    let (of_base, mut holders) = (Vec::from_iter(files()), Vec::new());
    eventually("a rollup has a place whose loss spares the base table and the catalog", async || {
        let before = Vec::from_iter(files());
        client.run(&format!("DROP DERIVED TABLE IF EXISTS sums; CREATE DERIVED TABLE sums AS {SUMS}")).await;
        holders = files().filter(|file| !before.contains(file)).map(|file| file.0).collect();
        of_base.iter().any(|file| !holders.contains(&file.0))
            && holders.iter().filter(|node| voters.contains(&format!("n{node}"))).count() < 3
    })
    .await;
    let client = connect(&cluster, (1..).find(|node| !holders.contains(node)).unwrap()).await;
    assert!(reads_derived(&client, SUMS).await);
    cluster.kill(holders).await;
    assert_eq!(sorted(&client, SUMS).await, ["0|6", "1|4"]);
}

#[tokio::test]
async fn another_table_s_lost_file_ends_no_derived_table() {
    let cluster = Cluster::on_files(1).await;
    let client = connect(&cluster, 1).await;
    client.run("CREATE TABLE stores AS SELECT 1 AS store").await;
    cluster.segments(1).into_keys().for_each(|path| fs::remove_file(path).unwrap());
    with_lost_files(&cluster, 1).await;
    client.run(&format!("CREATE DERIVED TABLE extremes AS {EXTREMES}")).await;
    assert_eq!(client.state(&format!("SELECT * FROM ({EXTREMES}) q JOIN stores ON store = amount")).await, "XX001");
    // The leader hears of this one later.
    assert!(!is_derived(&client, TOTALS).await);
    until_count(&client, "name = 'totals'", 0).await;
    assert!(is_derived(&client, EXTREMES).await);
}

#[tokio::test]
async fn a_lost_derived_file_that_nobody_reads_holds_up_no_drain() {
    let cluster = Cluster::on_files(4).await;
    let client = with_lost_files(&cluster, 4).await;
    cluster.launcher("drain --node n4").await;
    until_count(&client, "true", 0).await;
    assert!(!is_derived(&client, TOTALS).await);
}

#[tokio::test]
async fn the_name_of_a_derived_table_is_free_as_soon_as_its_base_is_dropped() {
    let cluster = Cluster::start(1).await;
    let client = paused(&cluster).await;
    let create = format!("CREATE DERIVED TABLE totals AS {TOTALS}");
    assert_eq!(client.state(&create).await, "42P07");
    client.run(&format!("BEGIN; DROP TABLE orders, lines CASCADE; {TABLES}; COMMIT; {create}")).await;
    assert!(is_derived(&client, TOTALS).await);
}

#[tokio::test]
async fn paused_tables_catch_up_for_a_drain() {
    let cluster = Cluster::on_files(4).await;
    let client = paused(&cluster).await;
    client.run(&format!("CREATE DERIVED TABLE extremes AS {EXTREMES}")).await;
    client.run("DELETE FROM lines WHERE id = 1").await;
    let lags = async || client.row("SELECT max(lag_rows) FROM shardline.derived").await != "0";
    assert!(lags().await);
    client.run("DRAIN NODE 'n4'").await;
    eventually("no table keeps versions from before the drain", async || !lags().await).await;
}

#[tokio::test]
async fn killing_each_node_during_upkeep_costs_only_time() {
    let (cluster, mut dice) = (Cluster::on_files(3).await, StdRng::seed_from_u64(2));
    let client = paused(&cluster).await;
    client.run(&format!("CREATE DERIVED TABLE large AS {LARGE}; CREATE DERIVED TABLE extremes AS {EXTREMES}")).await;
    // Each node refreshes one of the three, and the first is the leader.
    for victim in 1..=3 {
        let client = connect(&cluster, victim % 3 + 1).await;
        client.run(&format!("{}; DELETE FROM lines WHERE id = {victim}", random_write(&mut dice))).await;
        client.run("RESUME DERIVED TABLES").await;
        let refreshes = "SELECT count(*) FROM shardline.queries WHERE query LIKE 'REFRESH%' AND started_at >= '";
        let refreshes = format!("{refreshes}{}'", client.row("SELECT now() - interval '0.1 seconds'").await);
        let has_begun = async || {
            client.row(&refreshes).await != "0"
                || client.row("SELECT max(lag_rows) FROM shardline.derived").await == "0"
        };
        eventually("upkeep begins", has_begun).await;
        cluster.kill([victim]).await;
        assert!(is_derived(&client, TOTALS).await && is_derived(&client, LARGE).await);
        cluster.launcher("up").await;
        until_count(&client, "lag_rows = 0", 3).await;
        client.run("PAUSE DERIVED TABLES").await;
        for sql in [TOTALS, EXTREMES, LARGE] {
            assert!(is_derived(&client, sql).await);
        }
    }
}

#[tokio::test]
async fn a_table_whose_bases_do_not_change_moves_on_and_so_holds_back_no_collection() {
    let cluster = Cluster::start(1).await;
    let client = paused(&cluster).await;
    client.run("RESUME DERIVED TABLES; CREATE TABLE other AS SELECT 1 AS k; CREATE BOOKMARK b").await;
    until_count(&client, "version > (SELECT version FROM shardline.bookmarks)", 1).await;
    assert!(is_derived(&client, TOTALS).await);
}

#[tokio::test]
async fn the_adviser_builds_one_rollup_for_a_costly_shape_that_recurs_on_several_nodes() {
    let cluster = Cluster::start(2).await;
    let clients = [cluster.connect(1).await, cluster.connect(2).await];
    let facts = "SELECT n AS id, n % 50 AS day, n % 7 AS store, md5(n::text) AS note FROM generate_series(1, 400000) n";
    clients[0].run(&format!("CREATE TABLE facts AS {facts} DISTRIBUTED BY (id)")).await;
    let query =
        |day: usize| format!("SELECT store, sum(ascii(md5(note))) FROM facts WHERE day >= {day} GROUP BY store");
    let (mut asked, mut gave_way) = (0, false);
    let is_built = async || {
        asked += 1;
        clients[asked % 2].run(&query(asked % 10)).await;
        gave_way |=
            clients[0].row("SELECT count(*) FROM shardline.queries WHERE username = '(background)'").await != "0";
        clients[0].row("SELECT count(*) FROM shardline.derived WHERE saved_seconds > 0").await == "1" && gave_way
    };
    eventually("a table is built in the background, and saves time", is_built).await;
    assert_eq!(clients[1].row("SELECT rows, reason LIKE '% statements %' FROM shardline.derived").await, "350|t");
    assert!(reads_derived(&clients[1], &query(33)).await && is_derived(&clients[1], &query(33)).await);

    clients[0].run("UPDATE facts SET store = 9 WHERE id % 1000 = 33").await;
    let is_refreshed = async || {
        assert!(is_derived(&clients[1], &query(33)).await);
        clients[1].row("SELECT lag_rows FROM shardline.derived").await == "0"
    };
    eventually("it is refreshed", is_refreshed).await;
}

#[tokio::test]
async fn a_rollup_takes_in_no_null_that_it_does_not_count() {
    let cluster = Cluster::start(1).await;
    let client = connect(&cluster, 1).await;
    client.run(TABLES).await;
    client.run("ALTER TABLE lines ALTER amount SET NOT NULL, ALTER id SET NOT NULL").await;
    let keys = "SELECT spare, sum(lines.id) FROM orders JOIN lines USING (id) GROUP BY spare";
    client.run(&format!("PAUSE DERIVED TABLES; CREATE DERIVED TABLE totals AS {TOTALS}")).await;
    client.run(&format!("CREATE DERIVED TABLE keys AS {keys}")).await;
    assert!(is_derived(&client, keys).await && is_derived(&client, TOTALS).await);
    client.run("ALTER TABLE lines ALTER amount DROP NOT NULL; INSERT INTO orders VALUES (-1, 9)").await;
    for write in ["INSERT INTO lines VALUES (-1, NULL, 0)", "UPDATE lines SET amount = 0 WHERE id = -1"] {
        client.run(write).await;
        // It is unfit, or has been dropped for that.
        let state = client.state("REFRESH DERIVED TABLE totals").await;
        assert!(["55000", "42P01"].contains(&state.as_str()), "{state}");
    }
    client.run("ALTER TABLE lines ALTER amount SET NOT NULL").await;
    assert_eq!(client.row(&format!("SELECT sum FROM ({TOTALS}) q WHERE store = 9")).await, "0");
}
