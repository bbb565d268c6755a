//! `shardline backup` and `restore`.

use std::{cell::Cell, fs, os::unix::fs::symlink};

use crate::{
    files::{EVERY_TYPE, tool},
    harness::Cluster,
    known_bug,
    restores::as_older,
};

/// Views whose texts no longer say what they mean, and whose names sort against the order that they need.
const OBJECTS: &str = r#"
    CREATE SCHEMA "Odd ""one"; CREATE SCHEMA sales; CREATE SCHEMA unused;
    CREATE TABLE "Odd ""one"."a/b.c" ("select" text NOT NULL) DISTRIBUTED REPLICATED;
    INSERT INTO "Odd ""one"."a/b.c" VALUES ('x');
    CREATE TABLE nothing (a integer, b text) DISTRIBUTED BY (b, a);
    SET search_path = sales;
    CREATE TABLE orders (id integer, net integer, gross integer);
    INSERT INTO orders VALUES (1, 10, 12), (2, 20, 24), (3, 30, 36);
    DELETE FROM orders WHERE id = 3;
    CREATE VIEW z AS SELECT * FROM orders -- every one
    ;
    CREATE VIEW public.y (total) AS SELECT sum(sales.orders.net) FROM sales.orders JOIN z USING (id);
    CREATE VIEW public.x AS SELECT * FROM public.y;
    RESET search_path;
    CREATE OR REPLACE VIEW y AS SELECT sum(o.net) AS total, 1 AS more FROM sales.orders o JOIN sales.z USING (id);
    CREATE VIEW w AS SELECT count(*) > 0 AS has_nodes FROM shardline.nodes;
    ALTER TABLE sales.orders RENAME net TO swap;
    ALTER TABLE sales.orders RENAME gross TO net;
    ALTER TABLE sales.orders ADD note text;
    ALTER TABLE sales.orders RENAME TO old_orders;
    ALTER TABLE sales.old_orders SET SCHEMA public;
    CREATE TABLE sales.orders (id integer, net integer, gross integer)"#;

#[tokio::test]
async fn all_comes_back_in_a_cluster_of_another_size() {
    let (old, new) = tokio::join!(Cluster::start(3), Cluster::start(5));
    let (before, after) = (old.connect(2).await, new.connect(4).await);
    before.run(EVERY_TYPE).await;
    before.run(OBJECTS).await;
    let folder = old.dir().join("saved");
    let restore = async || tool(&new, &["restore", folder.to_str().unwrap()]).await;
    tool(&old, &["backup", "saved"]).await.unwrap();

    let definitions = "SELECT kind, schema, name, statement FROM shardline.definitions ORDER BY 1, 2, 3";
    let refused = async |file: &str, change: fn(Vec<u8>) -> Option<Vec<u8>>, expected: &str| {
        let (path, empty) = (folder.join(file), after.rows(definitions).await);
        let sound = fs::read(&path).unwrap();
        change(sound.clone()).map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        let complaint = restore().await.unwrap_err();
        assert!(complaint.contains(expected), "{complaint}");
        assert_eq!(after.rows(definitions).await, empty);
        fs::write(&path, sound).unwrap();
    };
    let flip = |mut bytes: Vec<u8>| {
        bytes[30] ^= 1;
        Some(bytes)
    };
    let miscount = |bytes| Some(String::from_utf8(bytes).unwrap().replace("\"rows\": 2,", "\"rows\": 3,").into());
    refused("0001-every/part-00001.parquet", flip, "is damaged").await;
    refused("0001-every/part-00001.parquet", |_| None, "is missing").await;
    refused("manifest.json", |_| None, "did not finish").await;
    refused("manifest.json", miscount, "its checksum is wrong").await;
    let miscount_older = |bytes: Vec<u8>| {
        Some(String::from_utf8(as_older(&bytes, |_| ())).unwrap().replace("\"rows\":2,", "\"rows\":3,").into())
    };
    refused("manifest.json", miscount_older, "has 2 rows, but 3 were saved").await;

    restore().await.unwrap();
    assert_eq!(after.rows(definitions).await, before.rows(definitions).await);
    for name in ["every", r#""Odd ""one"."a/b.c""#, "nothing", "old_orders", "sales.orders", "sales.z", "y", "x", "w"] {
        let sql = format!("SELECT * FROM {name} ORDER BY 1");
        assert_eq!(after.rows(&sql).await, before.rows(&sql).await, "{name}");
    }
    assert_eq!(after.rows("SELECT * FROM x").await, ["30"]);
    assert_eq!(after.state("INSERT INTO every (b) VALUES (true)").await, "23502");
    assert!(restore().await.unwrap_err().contains("already exists"));
    assert!(tool(&old, &["backup", "saved"]).await.unwrap_err().contains("is not empty"));
}

#[tokio::test]
async fn computed_numerics_and_the_times_in_views_come_back_as_they_were() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client
        .run(
            "CREATE TABLE base (small numeric(6,2), large numeric(16,2));
             INSERT INTO base VALUES (1.50, 7), (2, 500000000000);
             CREATE TABLE computed AS SELECT min(small) / 7 AS ratio, min(small)::numeric(30,25) / 7 AS finer,
                 variance(large) AS spread, sum(small) AS total FROM base;
             SET TIME ZONE 'Asia/Tokyo';
             CREATE VIEW moments AS SELECT timestamptz '2024-01-01' AS new_year, 'now'::timestamptz AS made;
             SET TIME ZONE 'UTC'",
        )
        .await;
    let (all, folder) = ("SELECT * FROM computed, moments", cluster.dir().join("saved"));
    let before = client.row(all).await;
    assert!(before.contains("|3.50|2023-12-31 15:00:00+00|"), "{before}");
    tool(&cluster, &["backup", folder.to_str().unwrap()]).await.unwrap();
    client.run("DROP TABLE base, computed; DROP VIEW moments").await;
    tool(&cluster, &["restore", folder.to_str().unwrap()]).await.unwrap();
    assert_eq!(client.row(all).await, before);
    client.run("UPDATE computed SET total = 1.005").await;
    client.copy("COPY computed (total) FROM STDIN", "1.0050\n").await.unwrap();
    client.run("CREATE TABLE totals AS SELECT total FROM computed WHERE false").await;
    tool(&cluster, &["export", "SELECT total FROM computed", "totals.parquet"]).await.unwrap();
    tool(&cluster, &["load", "totals", "totals.parquet"]).await.unwrap();
    assert_eq!(client.row("SELECT min(total::text), max(total::text) FROM totals").await, "1.005|1.0050");
}

#[tokio::test]
async fn a_column_that_a_backup_calls_not_rounded_comes_back_as_a_plain_numeric() {
    let cluster = Cluster::start(1).await;
    let (client, folder) = (cluster.connect(1).await, cluster.dir().join("saved"));
    client.run("CREATE TABLE totals AS SELECT 10.5::numeric(38,2) AS total").await;
    tool(&cluster, &["backup", folder.to_str().unwrap()]).await.unwrap();
    client.run("DROP TABLE totals").await;
    let path = folder.join("manifest.json");
    let manifest = fs::read_to_string(&path).unwrap().replace("numeric(38,2)", "numeric(38,2) NOT ROUNDED");
    fs::write(&path, as_older(manifest.as_bytes(), |_| ())).unwrap();
    tool(&cluster, &["restore", folder.to_str().unwrap()]).await.unwrap();
    client.run("UPDATE totals SET total = total * 1.005").await;
    assert_eq!(client.row("SELECT total FROM totals").await, "10.55250");
}

#[tokio::test]
async fn an_older_backup_keeps_computed_numerics_unrounded_and_the_zones_of_views() {
    let cluster = Cluster::start(1).await;
    let (client, folder) = (cluster.connect(1).await, cluster.dir().join("saved"));
    let view = "CREATE VIEW moments AS SELECT timestamptz '2024-01-01' AS new_year";
    client.run(&format!("CREATE TABLE totals AS SELECT 1.25 AS total; SET TIME ZONE 'Asia/Tokyo'; {view}")).await;
    tool(&cluster, &["backup", folder.to_str().unwrap()]).await.unwrap();
    client.run("SET TIME ZONE 'UTC'; DROP TABLE totals; DROP VIEW moments").await;

    // The first format gives such a column a scale, and has no WRITTEN AT.
    let path = folder.join("manifest.json");
    let mut manifest = fs::read_to_string(&path).unwrap().replace(" numeric", " numeric(3,2)");
    let (from, last_word) = (manifest.find(" WRITTEN AT ").unwrap(), "'Asia/Tokyo'");
    manifest.replace_range(from..from + manifest[from..].find(last_word).unwrap() + last_word.len(), "");
    fs::write(&path, as_older(manifest.as_bytes(), |_| ())).unwrap();
    tool(&cluster, &["restore", folder.to_str().unwrap()]).await.unwrap();

    let new_year = client.row("SELECT * FROM moments").await;
    known_bug::shows("a view from an older backup keeps its zone", new_year == "2023-12-31 15:00:00+00");
    let is_refused = client.simple_query("UPDATE totals SET total = 1.005").await.is_err();
    let is_kept = client.row("SELECT total = 1.005 FROM totals").await == "t";
    known_bug::shows("a computed column from an older backup does not round", is_refused || is_kept);
}

#[tokio::test]
async fn a_backup_is_one_snapshot_while_writes_go_on() {
    let (old, new) = tokio::join!(Cluster::start(3), Cluster::start(1));
    let writer = old.connect(2).await;
    writer.run("CREATE TABLE a AS SELECT n FROM generate_series(1, 20000) AS n; CREATE TABLE b (n integer)").await;
    let (moved, is_saved) = (Cell::new(0), Cell::new(false));
    let write = async {
        while !is_saved.get() {
            let n = moved.get() + 1;
            writer.run(&format!("BEGIN; DELETE FROM a WHERE n = {n}; INSERT INTO b VALUES ({n}); COMMIT")).await;
            moved.set(n);
        }
    };
    // Each backup is checked. They are taken until the writer has been seen to get well past one's snapshot meanwhile.
    let save = async {
        let reader = new.connect(1).await;
        for round in 0.. {
            let (folder, acknowledged) = (old.dir().join(format!("saved{round}")), moved.get());
            tool(&old, &["backup", folder.to_str().unwrap(), "--file-bytes", "1"]).await.unwrap();
            let at_end = moved.get();
            tool(&new, &["restore", folder.to_str().unwrap()]).await.unwrap();
            let all = "SELECT count(*), count(DISTINCT n) FROM (SELECT n FROM a UNION ALL SELECT n FROM b) AS rows";
            assert_eq!(reader.row(all).await, "20000|20000");
            let saved: u32 = reader.row("SELECT count(*) FROM b").await.parse().unwrap();
            assert!(saved >= acknowledged);
            if saved > 0 && at_end > saved + 1 {
                break;
            }
            assert!(round < 50, "the writer never overtook a backup");
            reader.run("DROP TABLE a, b").await;
        }
        is_saved.set(true);
    };
    tokio::join!(write, save);
}

#[tokio::test]
async fn a_load_of_a_backups_folder_checks_its_files() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT n, md5(n::text) AS noise FROM generate_series(1, 100000) n").await;
    tool(&cluster, &["backup", "saved", "--file-bytes", "100000"]).await.unwrap();
    let load = async |source| tool(&cluster, &["load", "t", source, "--truncate"]).await;
    let file = cluster.dir().join("saved/0001-t/part-00002.parquet");
    let sound = fs::read(&file).unwrap();
    let mut damaged = sound.clone();
    damaged[sound.len() / 2] ^= 1;
    fs::write(&file, damaged).unwrap();
    for source in ["saved/0001-t", "saved/0001-t/part-00002.parquet"] {
        assert!(load(source).await.unwrap_err().contains("part-00002.parquet is damaged"));
    }
    fs::remove_file(&file).unwrap();
    assert!(load("saved/0001-t").await.unwrap_err().contains("part-00002.parquet is missing"));
    load("saved/0001-t/part-00001.parquet").await.unwrap();

    let at = |path| cluster.dir().join(path);
    fs::create_dir(at("picked")).unwrap();
    symlink(at("saved/0001-t/part-00001.parquet"), at("picked/part-00001.parquet")).unwrap();
    load("picked").await.unwrap();
    fs::rename(at("saved/0001-t"), at("elsewhere")).unwrap();
    symlink(at("elsewhere"), at("saved/0001-t")).unwrap();
    assert!(load("saved/0001-t").await.unwrap_err().contains("part-00002.parquet is missing"));
    let manifest = fs::read(at("saved/manifest.json")).unwrap();
    fs::write(at("saved/manifest.json"), &manifest[..manifest.len() / 2]).unwrap();
    assert!(load("saved/0001-t").await.unwrap_err().contains("cannot read"));
    fs::write(at("saved/manifest.json"), manifest).unwrap();

    fs::write(&file, sound).unwrap();
    load("saved/0001-t").await.unwrap();
    assert_eq!(client.row("SELECT count(*) FROM t").await, "100000");
    fs::write(cluster.dir().join("saved/manifest.json"), r#"[{"taken_at": "noon", "views": 3}]"#).unwrap();
    load("saved/0001-t").await.unwrap();
}
