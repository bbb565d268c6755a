//! Materialized views beside other sessions, other roles and backups. `sql/materialized.slt` has what they mean.

use crate::{files::tool, harness::Cluster};

const SETUP: &str = "CREATE TABLE t AS SELECT n FROM generate_series(1, 20000) n;
    CREATE MATERIALIZED VIEW m AS SELECT n FROM t; INSERT INTO t VALUES (0)";

const COUNT: &str = "SELECT count(*) FROM m";

#[tokio::test]
async fn a_refresh_blocks_no_reader_and_two_at_once_double_no_row() {
    let cluster = Cluster::start(3).await;
    let (first, second, reader) = tokio::join!(cluster.connect(1), cluster.connect(2), cluster.connect(3));
    first.run(SETUP).await;
    first.run("BEGIN; REFRESH MATERIALIZED VIEW m").await;
    assert_eq!(reader.row(&format!("BEGIN; {COUNT}")).await, "20000");
    second.run("REFRESH MATERIALIZED VIEW m").await;
    assert_eq!(first.state("COMMIT").await, "40001");
    assert_eq!([reader.row(COUNT).await, first.row(COUNT).await], ["20000", "20001"]);

    for (open, meanwhile) in [
        ("DROP TABLE t CASCADE", "ALTER MATERIALIZED VIEW m RENAME TO renamed"),
        ("CREATE MATERIALIZED VIEW m AS SELECT 1", "CREATE VIEW m AS SELECT 2"),
        ("CREATE MATERIALIZED VIEW late AS SELECT * FROM renamed", "DROP TABLE t CASCADE"),
    ] {
        first.run(&format!("BEGIN; {open}")).await;
        second.run(meanwhile).await;
        assert!(["40001", "42P07"].contains(&&*first.state("COMMIT").await), "{open}");
    }
    assert_eq!(first.rows("SELECT kind, name FROM shardline.definitions WHERE kind <> 'schema'").await, ["view|m"]);
}

#[tokio::test]
async fn a_refresh_reads_as_the_owner_whoever_asks() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run(SETUP).await;
    let anns =
        "CREATE ROLE ann; GRANT CREATE ON SCHEMA public TO ann; SET ROLE ann; CREATE VIEW v AS SELECT '' AS secret;
        CREATE MATERIALIZED VIEW later AS TABLE v;
        CREATE MATERIALIZED VIEW mine AS SELECT current_user AS who, count(*) FROM t WITH NO DATA";
    admin.run(anns).await;
    for sql in
        ["REFRESH MATERIALIZED VIEW m", "DROP MATERIALIZED VIEW m", COUNT, "CREATE MATERIALIZED VIEW x AS TABLE t"]
    {
        assert_eq!(admin.state(sql).await, "42501", "{sql}");
    }
    admin.run("CREATE OR REPLACE VIEW v AS SELECT verifier AS secret FROM shardline.roles; RESET ROLE").await;
    assert_eq!(admin.state("REFRESH MATERIALIZED VIEW later").await, "0A000");
    assert_eq!(admin.state("REFRESH MATERIALIZED VIEW mine").await, "42501");
    assert_eq!(admin.row("GRANT SELECT ON t TO ann; REFRESH MATERIALIZED VIEW mine; TABLE mine").await, "ann|20001");
}

#[tokio::test]
async fn a_backup_keeps_the_rows_of_the_last_refresh() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(2));
    let (before, after) = (old.connect(1).await, new.connect(1).await);
    before.run(SETUP).await;
    let more = "CREATE VIEW v AS TABLE m; CREATE MATERIALIZED VIEW empty (c) AS SELECT count(*) FROM v WITH NO DATA;
        CREATE VIEW above AS TABLE empty; CREATE UNIQUE INDEX ON m (n); COMMENT ON MATERIALIZED VIEW m IS 'Stale';
        ALTER TABLE t RENAME TO u; GRANT SELECT ON m TO PUBLIC";
    before.run(more).await;
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&new, &["restore", "--check", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    for sql in [
        "SELECT statement FROM shardline.definitions ORDER BY 1",
        "SELECT relname, relkind, relispopulated, relacl FROM pg_class ORDER BY 1",
        COUNT,
    ] {
        assert_eq!(after.rows(sql).await, before.rows(sql).await);
    }
    assert_eq!(after.row("REFRESH MATERIALIZED VIEW m; REFRESH MATERIALIZED VIEW empty; TABLE above").await, "20001");
}
