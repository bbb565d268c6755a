//! Declared partitions and foreign keys among several sessions, and in backups. `sql/` has what one session sees.

use crate::{files::tool, harness::Cluster};

const TABLES: &str = "CREATE TABLE t (n integer, shop integer) PARTITION BY RANGE (n);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)";

#[tokio::test]
async fn no_race_leaves_a_row_without_a_partition_or_with_two() {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let attach = "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20)";
    let rivals = [
        ["INSERT INTO t VALUES (1)", "DROP TABLE low"],
        ["INSERT INTO low VALUES (1)", "ALTER TABLE t DETACH PARTITION low"],
        ["INSERT INTO high VALUES (11)", attach],
        ["CREATE TABLE other PARTITION OF t FOR VALUES FROM (15) TO (25)", attach],
    ];
    for [open, quick] in rivals.into_iter().flat_map(|[one, other]| [[one, other], [other, one]]) {
        first.run(&format!("{TABLES}; CREATE TABLE high (LIKE t)")).await;
        second.run(&format!("BEGIN; {open}")).await;
        first.run(quick).await;
        assert_eq!(second.state("COMMIT").await, "40001", "{open} after {quick}");
        first.run("DROP TABLE t; DROP TABLE IF EXISTS low, high").await;
    }

    first.run(TABLES).await;
    second.run("BEGIN; INSERT INTO t VALUES (1)").await;
    first.run("CREATE TABLE high PARTITION OF t FOR VALUES FROM (10) TO (20)").await;
    second.run("COMMIT").await;
    assert_eq!(first.rows("SELECT n FROM low").await, ["1"]);
}

#[tokio::test]
async fn a_backup_keeps_partitions_and_foreign_keys() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(2));
    let more = "CREATE TABLE anything PARTITION OF t DEFAULT; COMMENT ON TABLE low IS 'digits';
        CREATE VIEW digits AS SELECT count(*) FROM low; CREATE TABLE z (id integer PRIMARY KEY);
        ALTER TABLE t ADD FOREIGN KEY (shop) REFERENCES z ON DELETE CASCADE; INSERT INTO t SELECT generate_series(1, 30)";
    let (before, after) = (old.connect(1).await, new.connect(1).await);
    before.run(&format!("{TABLES}; {more}")).await;
    let folder = old.dir().join("saved");
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&new, &["restore", folder.to_str().unwrap()]).await.unwrap();
    let definitions = "SELECT statement FROM shardline.definitions ORDER BY 1";
    for sql in [definitions, "SELECT * FROM digits", "SELECT count(*) FROM anything", "SELECT count(*) FROM t"] {
        assert_eq!(after.rows(sql).await, before.rows(sql).await);
    }
    assert_eq!(after.state("DELETE FROM z").await, "0A000");

    after.run("DROP TABLE t, z CASCADE").await;
    tool(&new, &["restore", folder.to_str().unwrap(), "--without", "z", "--without", "anything"]).await.unwrap();
    assert_eq!(after.row("SELECT * FROM digits").await, "9");
}
