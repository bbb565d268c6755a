//! Named sequences and enum types among several nodes, and in backups. `sql/` has what one session sees.

use futures::future::join_all;
use itertools::Itertools;

use crate::{files::tool, harness::Cluster};

#[tokio::test]
async fn no_value_is_drawn_twice_through_any_node_or_after_a_rollback() {
    let cluster = Cluster::start(3).await;
    cluster.connect(1).await.run("CREATE SEQUENCE s; CREATE TABLE t (n bigint DEFAULT nextval('s'))").await;
    let draw = async |node| {
        let (client, mut drawn) = (cluster.connect(node).await, Vec::new());
        for _ in 0..10 {
            client.run("BEGIN").await;
            drawn.extend(client.rows("SELECT nextval('s') FROM generate_series(1, 3)").await);
            drawn.push(client.row("INSERT INTO t DEFAULT VALUES RETURNING n").await);
            assert_eq!(Some(&client.row("SELECT currval('s')").await), drawn.last());
            client.run("ROLLBACK").await;
        }
        drawn
    };
    assert_eq!(join_all([1, 2, 3].map(draw)).await.concat().iter().unique().count(), 120);
}

#[tokio::test]
async fn a_drop_conflicts_with_a_new_use_whichever_commits_first() {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let rivals = [
        ["CREATE TABLE t (n bigint DEFAULT nextval('s'))", "DROP SEQUENCE s"],
        ["ALTER TABLE old ALTER n SET DEFAULT nextval('s')", "DROP SEQUENCE s CASCADE"],
        ["CREATE TABLE t (n integer, moods mood[])", "DROP TYPE mood"],
        ["ALTER TABLE old ADD mood mood", "DROP TYPE mood"],
        ["CREATE VIEW v AS SELECT 'sad'::mood AS mood FROM old", "DROP TYPE mood"],
    ];
    for [open, quick] in rivals.into_iter().flat_map(|[one, other]| [[one, other], [other, one]]) {
        first.run("CREATE SEQUENCE s; CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE old (n bigint)").await;
        second.run(&format!("BEGIN; {open}")).await;
        first.run(quick).await;
        assert_eq!(second.state("COMMIT").await, "40001", "{open} after {quick}");
        first.run("DROP TABLE IF EXISTS t, old CASCADE; DROP SEQUENCE IF EXISTS s; DROP TYPE IF EXISTS mood").await;
    }
}

#[tokio::test]
async fn sequences_and_enum_types_come_back_from_a_backup() {
    let (old, new) = tokio::join!(Cluster::start(2), Cluster::start(1));
    let client = old.connect(1).await;
    let schema = "CREATE SCHEMA z; CREATE TABLE t (id serial PRIMARY KEY, n bigint);
        CREATE TYPE z.size AS ENUM ('small', 'large'); ALTER TYPE z.size ADD VALUE 'medium' BEFORE 'large';
        CREATE SEQUENCE z.s START 10 INCREMENT 5; ALTER TABLE t ALTER n SET DEFAULT nextval('z.s');
        ALTER TABLE t ADD size z.size DEFAULT 'medium', ADD sizes z.size[];
        CREATE VIEW v AS SELECT * FROM t WHERE size > 'small'";
    client.run(schema).await;
    client.execute("INSERT INTO t (size, sizes) VALUES ($1, '{small,NULL}')", &[&"large"]).await.unwrap();
    let found = client.query_one("SELECT size FROM t WHERE size > $1", &[&"medium"]).await.unwrap();
    assert_eq!(found.get::<_, &str>(0), "large");

    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    let restored = new.connect(1).await;
    restored.run("INSERT INTO t DEFAULT VALUES; INSERT INTO t (size) VALUES ('small')").await;
    let rows = restored.rows("SELECT id, n, size, coalesce(sizes, '{}') FROM v ORDER BY size").await;
    assert_eq!(rows, ["2|15|medium|{}", "1|10|large|{small,NULL}"]);
}
