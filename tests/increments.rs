//! `backup --incremental`, and `restore --at` and `--only`.

use std::{fs, path::Path};

use rand::{prelude::*, rngs::StdRng};

use crate::{
    files::{EVERY_TYPE, tool},
    harness::Cluster,
};

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| bytes_in(&entry.unwrap().path())).sum(),
        Err(_) => fs::metadata(path).unwrap().len(),
    }
}

/// Gives the time of the snapshot.
async fn add_snapshot(cluster: &Cluster) -> String {
    let said = tool(cluster, &["backup", "saved", "--incremental"]).await.unwrap();
    said.split_once("snapshot of ").unwrap().1.split_once(" (").unwrap().0.into()
}

#[tokio::test]
async fn a_change_of_one_row_in_a_hundred_writes_at_most_three_hundredths() {
    let cluster = Cluster::start(2).await;
    let (client, saved) = (cluster.connect(1).await, cluster.dir().join("saved"));
    client.run(EVERY_TYPE).await;
    client.run("CREATE TABLE t AS SELECT k, md5(k::text) AS note, k % 7 AS v FROM generate_series(1, 200000) k").await;
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    let first_bytes = bytes_in(&saved);
    client.run("UPDATE t SET v = v + 1 WHERE note < '029'").await;
    assert_eq!(client.row("SELECT count(*) BETWEEN 1900 AND 2100 FROM t WHERE v <> k % 7").await, "t");
    add_snapshot(&cluster).await;
    let new_bytes = bytes_in(&saved) - first_bytes;
    assert!(new_bytes * 100 <= first_bytes * 3, "{new_bytes} of {first_bytes}");
    // No value of any type passes for changed.
    let written = fs::read_dir(saved.join("increment-0001")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(written.filter(|name| name.to_str().unwrap().contains("every")).count(), 0);

    let contents = "SELECT count(*), sum(k * v), count(DISTINCT note) FROM t";
    let (rows, every) = (client.row(contents).await, client.rows("SELECT * FROM every ORDER BY 1").await);
    client.run("DROP TABLE t, every PURGE").await;
    let complaint = tool(&cluster, &["load", "t", "saved/increment-0001/0002-t"]).await.unwrap_err();
    assert!(complaint.contains("only the rows that were new"), "{complaint}");
    tool(&cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!((client.row(contents).await, client.rows("SELECT * FROM every ORDER BY 1").await), (rows, every));
}

#[tokio::test]
async fn each_snapshot_of_a_random_history_is_restored_exactly() {
    let cluster = Cluster::start(2).await;
    let (client, mut dice) = (cluster.connect(1).await, StdRng::seed_from_u64(1));
    let fill = "INSERT INTO t (k, n) SELECT k % 500, k % 3 FROM generate_series(1, 9000) k";
    client.run(&format!("CREATE TABLE t (k int, n numeric); {fill}")).await;
    let (contents, mut snapshots) = ("SELECT *, n::text FROM t ORDER BY k, n::text", Vec::new());
    for step in 0..14 {
        snapshots.push((add_snapshot(&cluster).await, client.rows(contents).await));
        let some = format!("k % {} = 0", [1, 2, 9, 50].choose(&mut dice).unwrap());
        let change = match step % 7 {
            // Equal numbers that print differently, and equal rows of which only some go.
            0 => format!("UPDATE t SET n = n * 1.0 WHERE {some}"),
            1 => format!("INSERT INTO t SELECT DISTINCT * FROM t WHERE {some}"),
            2 => "CREATE TABLE u AS SELECT * FROM t EXCEPT ALL SELECT DISTINCT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t".into(),
            3 => format!("DELETE FROM t WHERE {some}; {fill}"),
            4 => format!("ALTER TABLE t ADD c{step} int DEFAULT {step}"),
            5 => "SELECT 1".into(),
            _ => format!("DELETE FROM t WHERE k > 100 OR {some} AND k > 50"),
        };
        client.run(&change).await;
    }
    for (time, rows) in &snapshots {
        client.run("DROP TABLE t").await;
        tool(&cluster, &["restore", "saved", "--at", time]).await.unwrap();
        assert!(client.rows(contents).await == *rows, "{time}");
    }
    let between = client.row(&format!("SELECT '{}'::timestamptz + interval '1 ms'", snapshots[3].0)).await;
    let complaint = tool(&cluster, &["restore", "saved", "--at", &between]).await.unwrap_err();
    assert!(snapshots.iter().all(|(time, _)| complaint.contains(time)), "{complaint}");
}

#[tokio::test]
async fn a_damaged_or_unfinished_increment_is_refused_before_anything_changes() {
    let cluster = Cluster::start(1).await;
    let (client, saved) = (cluster.connect(1).await, cluster.dir().join("saved"));
    client.run("CREATE TABLE t AS SELECT k FROM generate_series(1, 1000) k").await;
    let first = add_snapshot(&cluster).await;
    client.run("UPDATE t SET k = -k WHERE k > 900").await;
    add_snapshot(&cluster).await;
    client.run("DROP TABLE t").await;
    let used = ["0001-t/part-00001.parquet", "increment-0001/0001-t/part-00001.parquet", "increment-0001/0001-t.gone"];
    for path in used.into_iter().chain(["increment-0001/manifest.json"]).map(|name| saved.join(name)) {
        let sound = fs::read(&path).unwrap();
        for damaged in [Some(&sound[..sound.len() - 1]), None] {
            damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            tool(&cluster, &["restore", "saved", "--check"]).await.unwrap_err();
            tool(&cluster, &["restore", "saved"]).await.unwrap_err();
            assert_eq!(client.row("SELECT count(*) FROM shardline.tables").await, "0");
        }
        fs::write(path, sound).unwrap();
    }

    // The first snapshot does not stand in for one that was never finished, and the next goes on from it.
    fs::remove_dir_all(saved.join("increment-0001")).unwrap();
    assert!(tool(&cluster, &["restore", "saved"]).await.unwrap_err().contains(&first));
    tool(&cluster, &["restore", "saved", "--at", &first]).await.unwrap();
    client.run("DELETE FROM t WHERE k = 1000").await;
    add_snapshot(&cluster).await;
    client.run("DROP TABLE t").await;
    tool(&cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!(client.row("SELECT count(*), max(k) FROM t").await, "999|999");

    fs::write(saved.join(used[0]), "").unwrap();
    let before = bytes_in(&saved);
    assert!(tool(&cluster, &["backup", "saved", "--incremental"]).await.unwrap_err().contains("is damaged"));
    assert_eq!(bytes_in(&saved), before);
}

#[tokio::test]
async fn one_table_is_restored_beside_the_others_or_by_itself() {
    let (cluster, empty) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let client = cluster.connect(1).await;
    let setup = "CREATE SCHEMA s; CREATE TYPE s.mood AS ENUM ('sad', 'glad'); CREATE TYPE unused AS ENUM ('x');
        CREATE SEQUENCE tickets; CREATE ROLE ann; CREATE ROLE gone; CREATE TABLE other (id int PRIMARY KEY);
        CREATE TABLE s.t (id bigint DEFAULT nextval('tickets'), mood s.mood, day int, o int REFERENCES other) PARTITION BY LIST (day);
        CREATE TABLE s.t1 PARTITION OF s.t FOR VALUES IN (1); INSERT INTO s.t (mood, day) VALUES ('glad', 1);
        CREATE VIEW v AS SELECT * FROM s.t; GRANT SELECT ON s.t TO ann";
    client.run(setup).await;
    add_snapshot(&cluster).await;
    client.run("DROP TABLE s.t CASCADE PURGE; DROP ROLE gone; INSERT INTO other VALUES (1)").await;
    assert!(tool(&cluster, &["restore", "saved", "--only", "v"]).await.unwrap_err().contains("no table v"));
    tool(&cluster, &["restore", "saved", "--only", "s.t"]).await.unwrap();
    assert_eq!(client.row("SELECT id, mood, has_table_privilege('ann', 's.t', 'SELECT') FROM s.t1").await, "1|glad|t");
    assert_eq!(
        client.row("SELECT (SELECT count(*) FROM other), count(*) FROM pg_roles WHERE rolname = 'gone'").await,
        "1|0"
    );

    let folder = cluster.dir().join("saved");
    tool(&empty, &["restore", folder.to_str().unwrap(), "--only", "s.t", "--without-rights"]).await.unwrap();
    let client = empty.connect(1).await;
    assert_eq!(
        client.rows("SELECT name FROM shardline.objects(1, 99) WHERE kind <> 'schema' ORDER BY 1").await,
        ["mood", "t", "t1", "tickets"]
    );
    assert_eq!(client.row("INSERT INTO s.t (day) VALUES (1) RETURNING id").await, "2");
}
