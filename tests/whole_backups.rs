//! A backup has all that the cluster accepts, and a restore gives what was asked and changes nothing else.

use crate::{
    files::tool,
    harness::{Client, Cluster},
    memory::list,
};

/// A cluster in which `setup` has run, with its backup in `saved`.
async fn saved(setup: &str) -> (Cluster, Client) {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run(setup).await;
    tool(&cluster, &["backup", "saved", "--incremental"]).await.unwrap();
    (cluster, client)
}

async fn restore(cluster: &Cluster, options: &str) -> Result<String, String> {
    tool(cluster, &Vec::from_iter(["restore", "saved"].into_iter().chain(options.split_whitespace()))).await
}

#[tokio::test]
async fn what_reads_pg_stat_activity_comes_back() {
    let (cluster, client) = saved(
        "CREATE SCHEMA s; CREATE VIEW s.sessions AS TABLE pg_stat_activity; CREATE VIEW s.above AS TABLE s.sessions;
        CREATE FUNCTION s.busy() RETURNS bool RETURN (SELECT count(*) > 0 FROM pg_catalog.pg_stat_activity)",
    )
    .await;
    client.run("DROP SCHEMA s CASCADE").await;
    restore(&cluster, "--check --without s.busy()").await.unwrap();
    restore(&cluster, "").await.unwrap();
    assert_eq!(client.row("SELECT s.busy(), count(*) > 0 FROM s.above").await, "t|t");
}

#[tokio::test]
async fn sequences_and_types_keep_their_rights_without_views() {
    let (cluster, client) = saved(
        "CREATE ROLE ann; CREATE SEQUENCE ids; CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (id int); CREATE VIEW v AS TABLE t;
        ALTER TYPE mood OWNER TO ann; GRANT SELECT, INSERT, UPDATE, DELETE ON t, ids TO ann",
    )
    .await;
    client.run("DROP TABLE t CASCADE; DROP SEQUENCE ids; DROP TYPE mood").await;
    restore(&cluster, "--without-views").await.unwrap();
    assert_eq!(client.row("SELECT typowner::regrole FROM pg_type WHERE typname = 'mood'").await, "ann");
    client.run("SET ROLE ann; SELECT nextval('ids')").await;
}

#[tokio::test]
async fn a_table_that_is_restored_beside_its_renamed_self_shares_no_name_with_it() {
    let (cluster, client) = saved(
        "CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE INDEX by_n ON t (n); CREATE SEQUENCE own;
        ALTER SEQUENCE own OWNED BY t.n;
        ALTER TABLE t ALTER n SET DEFAULT nextval('own'); INSERT INTO t DEFAULT VALUES",
    )
    .await;
    client.run("INSERT INTO t (n) SELECT generate_series(1, 100); ALTER TABLE t RENAME TO spoilt").await;
    restore(&cluster, "--only t").await.unwrap();
    assert_eq!(client.row("SELECT count(*) - count(DISTINCT relnamespace::text || relname) FROM pg_class").await, "0");
    client.run("SELECT setval(pg_get_serial_sequence('t', 'id'), 500)").await;
    assert_eq!(client.row("INSERT INTO t DEFAULT VALUES RETURNING id, n").await, "501|2");
    assert_eq!(client.row("INSERT INTO spoilt DEFAULT VALUES RETURNING id, n").await, "102|3");
}

#[tokio::test]
async fn one_table_comes_with_its_missing_schema_and_the_types_of_its_policies() {
    let (cluster, client) = saved(
        "CREATE ROLE ann; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO ann; CREATE TYPE s.secrecy AS ENUM ('open', 'secret');
        CREATE TABLE s.t AS SELECT unnest(ARRAY['open', 'secret']) AS level; GRANT SELECT ON s.t TO ann;
        ALTER TABLE s.t ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON s.t USING (level::s.secrecy < 'secret')",
    )
    .await;
    client.run("DROP SCHEMA s CASCADE").await;
    restore(&cluster, "--only s.t").await.unwrap();
    client.run("SET ROLE ann").await;
    assert_eq!(client.rows("TABLE s.t").await, ["open"]);
}

#[tokio::test]
async fn a_schema_that_is_in_use_keeps_its_owner_and_grants() {
    let (cluster, client) = saved("CREATE ROLE ann; CREATE SCHEMA s; CREATE TABLE s.t (id int)").await;
    client.run("DROP TABLE s.t; CREATE TABLE s.hers (id int); ALTER SCHEMA s OWNER TO ann").await;
    restore(&cluster, "").await.unwrap();
    assert_eq!(client.row("SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 's'").await, "ann");
}

#[tokio::test]
async fn a_table_in_the_public_of_a_new_cluster_does_not_keep_that_schema_open() {
    let setup = "CREATE ROLE ann; CREATE TABLE pay AS SELECT 1 AS k; GRANT SELECT ON pay TO PUBLIC;
        REVOKE ALL ON SCHEMA public FROM PUBLIC";
    let ((old, _), new) = (saved(setup).await, Cluster::start(1).await);
    let client = new.connect(1).await;
    client.run("CREATE TABLE trial (k int)").await;
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    client.run("SET ROLE ann").await;
    assert_eq!(client.state("TABLE public.pay").await, "42501");
}

#[tokio::test]
async fn one_table_comes_without_the_roles_that_only_its_schema_names() {
    let setup = "CREATE ROLE ann; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO ann; CREATE TABLE s.t AS SELECT 1 AS k";
    let (cluster, client) = saved(setup).await;
    client.run("DROP SCHEMA s CASCADE; DROP ROLE ann").await;
    restore(&cluster, "--only s.t").await.unwrap();
    assert_eq!(client.rows("TABLE s.t").await, ["1"]);
}

#[tokio::test]
async fn a_folder_that_a_later_snapshot_has_outdated_is_not_loaded() {
    let (cluster, client) = saved(
        "CREATE TABLE same AS SELECT 1 AS k; CREATE TABLE t AS SELECT nullif(k, 1) AS k FROM generate_series(1, 99) k",
    )
    .await;
    client
        .run("UPDATE t SET k = 1 WHERE k IS NULL; ALTER TABLE t ALTER k SET NOT NULL; CREATE TABLE copy (k int)")
        .await;
    tool(&cluster, &["backup", "saved", "--incremental"]).await.unwrap();
    assert!(tool(&cluster, &["load", "copy", "saved/0002-t"]).await.unwrap_err().contains("last snapshot"));
    tool(&cluster, &["load", "copy", "saved/0001-same"]).await.unwrap();
    assert_eq!(client.rows("TABLE copy").await, ["1"]);
    // The NULL is still in the first snapshot's file.
    restore(&cluster, "--check").await.unwrap();
}

#[tokio::test]
async fn a_column_that_no_backup_could_declare_is_refused() {
    let (_cluster, client) = saved("CREATE TABLE t (id int PRIMARY KEY)").await;
    assert_eq!(client.state("CREATE TABLE u AS SELECT indkey FROM pg_index").await, "0A000");
    client.run("CREATE TABLE u AS SELECT indkey::int2[] FROM pg_index").await;
}

#[tokio::test]
async fn a_table_that_draws_from_anothers_serial_is_restored_without_that() {
    let (cluster, client) = saved("CREATE TABLE t (id serial); CREATE TABLE old (LIKE t INCLUDING ALL)").await;
    client.run("DROP TABLE old, t").await;
    crate::known_bug::shows(
        "--only brings the sequences that a table needs",
        restore(&cluster, "--only old").await.is_ok(),
    );
}

#[tokio::test]
async fn a_default_that_names_a_schema_is_saved() {
    let (cluster, client) = saved("CREATE SCHEMA sales").await;
    client.run("CREATE TABLE t (origin text DEFAULT 'sales'::regnamespace::text)").await;
    crate::known_bug::shows("every table can be saved", tool(&cluster, &["backup", "again"]).await.is_ok());
}

#[tokio::test]
async fn the_rights_on_public_come_back_however_the_restore_is_cut_into_pieces() {
    let acl = "SELECT nspacl::text FROM pg_namespace WHERE nspname = 'public'";
    let (cluster, client) =
        saved("CREATE ROLE etl; REVOKE USAGE ON SCHEMA public FROM PUBLIC; GRANT ALL ON SCHEMA public TO etl").await;
    let tables = list(14, ";", |at| format!("CREATE TABLE t{at} AS SELECT 1 AS id; ALTER TABLE t{at} OWNER TO etl"));
    let roles = list(70, ";", |at| format!("CREATE ROLE r{at}; GRANT USAGE ON SCHEMA public TO r{at}"));
    let comments = list(70, ";", |at| format!("CREATE SCHEMA s{at}; COMMENT ON SCHEMA s{at} IS 'a team'"));
    for more in [tables, roles, comments] {
        client.run(&more).await;
        tool(&cluster, &["backup", "saved", "--incremental"]).await.unwrap();
        let empty = Cluster::start(1).await;
        tool(&empty, &["restore", cluster.dir().join("saved").to_str().unwrap()]).await.unwrap();
        assert_eq!(empty.connect(1).await.row(acl).await, client.row(acl).await);
    }
}

#[tokio::test]
async fn an_increment_that_fails_leaves_the_snapshot_before_it_the_last() {
    let (cluster, client) = saved("CREATE TABLE a AS SELECT 1 AS k; CREATE TABLE b AS SELECT 1 AS k").await;
    client.run("INSERT INTO a VALUES (2)").await;
    let file = cluster.dir().join("saved/0002-b/part-00001.parquet");
    let sound = std::fs::read(&file).unwrap();
    std::fs::write(&file, "").unwrap();
    tool(&cluster, &["backup", "saved", "--incremental"]).await.unwrap_err();
    std::fs::write(&file, sound).unwrap();
    restore(&cluster, "--check").await.unwrap();
}
