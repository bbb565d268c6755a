//! Privileges on single columns, where PostgreSQL has nothing to compare with.

use super::{backups::restored, with_roles};
use crate::{harness::Cluster, users::log_in};

#[tokio::test]
async fn a_grant_on_one_column_opens_no_other() {
    let (cluster, new) = tokio::join!(Cluster::start(2), Cluster::start(1));
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("CREATE BOOKMARK b; GRANT CREATE ON SCHEMA public TO ann").await;
    admin.run("GRANT SELECT (id), INSERT (id), UPDATE (amount) ON hr.pay TO analysts").await;
    ann.run("CREATE VIEW whole AS TABLE hr.pay; CREATE VIEW part AS SELECT id FROM hr.pay").await;
    for sql in [
        "SELECT id FROM whole",
        "SELECT id FROM hr.pay ORDER BY amount",
        "SELECT id FROM hr.pay p WHERE to_json(p)::text LIKE '%20%'",
        "EXPLAIN SELECT id FROM hr.pay WHERE amount = 20",
        "COPY hr.pay TO STDOUT",
        "COPY hr.pay FROM STDIN",
        "CREATE TABLE c CLONE hr.pay",
        "CREATE MATERIALIZED VIEW m AS TABLE hr.pay",
        "SELECT * FROM hr.pay FOR SYSTEM_TIME AS OF now()",
        "SELECT * FROM shardline.added_rows('hr.pay', 'b')",
        "UPDATE hr.pay SET amount = amount",
        "UPDATE hr.pay SET amount = 1 RETURNING *",
    ] {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
    ann.copy("COPY hr.pay (id) FROM STDIN", "3\n").await.unwrap();
    ann.run("UPDATE hr.pay SET amount = 30 WHERE id = 3").await;
    assert_eq!(ann.row("SELECT count(*), sum(id) FROM part").await, "3|6");
    assert_eq!(
        ann.row("SELECT column_name FROM information_schema.columns WHERE table_name = 'pay' AND ordinal_position = 1")
            .await,
        "id"
    );

    // A grant follows its column through a rename and a rewrite, and goes with it.
    admin.run("DROP VIEW whole, part, hr.total").await;
    admin.run("ALTER TABLE hr.pay RENAME id TO \"the id\"; ALTER TABLE hr.pay ALTER \"the id\" TYPE text").await;
    admin.run("ALTER TABLE hr.pay DROP amount; ALTER TABLE hr.pay ADD amount int DEFAULT 7").await;
    admin.run("ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON hr.pay USING (amount = 7)").await;
    restored(&cluster, &new).await;
    for ann in [&ann, &log_in(&new, 1, "ann", "pw").await.unwrap()] {
        assert_eq!(ann.row("SELECT max(\"the id\") FROM hr.pay").await, "3");
        assert_eq!(ann.state("SELECT amount FROM hr.pay").await, "42501");
        assert_eq!(ann.state("UPDATE hr.pay SET amount = 1").await, "42501");
        assert_eq!(
            ann.row("SELECT column_name FROM information_schema.columns WHERE table_name = 'pay'").await,
            "the id"
        );
    }

    ann.run("BEGIN; SELECT \"the id\" FROM hr.pay").await;
    assert_eq!(admin.state("DROP ROLE analysts").await, "2BP01");
    admin.run("REVOKE SELECT (\"the id\") ON hr.pay FROM analysts").await;
    assert_eq!(ann.state("SELECT \"the id\" FROM hr.pay").await, "42501");
}

#[tokio::test]
async fn a_part_takes_select_on_the_distribution_key() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    let setup = "CREATE VIEW amounts AS SELECT amount FROM hr.pay; CREATE VIEW whole AS TABLE hr.pay;
        GRANT SELECT ON amounts, whole TO ann; GRANT SELECT (amount) ON hr.pay TO ann";
    admin.run(setup).await;
    let part = async |source: &str| {
        let copy = ann.copy_out(&format!("COPY {source} TO STDOUT (PART '1/2')")).await;
        copy.map(drop).map_err(|error| error.code().unwrap().code().to_owned())
    };
    let sources = ["hr.pay (amount)", "(SELECT 1 FROM hr.pay)", "(TABLE amounts)", "(SELECT amount FROM whole)"];
    for source in sources {
        assert_eq!(part(source).await, Err("42501".into()), "{source}");
    }
    part("(TABLE whole)").await.unwrap();
    admin.run("GRANT SELECT (id) ON hr.pay TO ann").await;
    for source in sources {
        part(source).await.unwrap();
    }
}

#[tokio::test]
async fn changing_the_rows_of_a_partition_takes_select_on_it_or_on_its_key() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    let setup = "CREATE TABLE t (name text, ward int) PARTITION BY LIST (ward); CREATE TABLE p PARTITION OF t FOR VALUES IN (1);
        GRANT SELECT (name), INSERT, UPDATE (name), DELETE, TRUNCATE ON t TO ann";
    admin.run(setup).await;
    ann.run("INSERT INTO p VALUES ('bob', 1); UPDATE t SET name = name").await;
    let merge = "MERGE INTO p USING (SELECT 1) s ON true WHEN MATCHED THEN DELETE";
    for sql in ["UPDATE p SET name = name RETURNING name", "DELETE FROM p", merge, "TRUNCATE p"] {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
        for privilege in ["SELECT (ward) ON t", "SELECT ON p"] {
            admin.run(&format!("GRANT {privilege} TO ann")).await;
            ann.run(sql).await;
            admin.run(&format!("REVOKE {privilege} FROM ann")).await;
        }
    }
}

#[tokio::test]
async fn a_restricted_role_can_group_by_a_primary_key() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin
        .run(
            "CREATE TABLE t (secret int, name text, id int PRIMARY KEY); INSERT INTO t VALUES (7, 'a', 1), (8, 'b', 2)",
        )
        .await;
    let query = "SELECT x.id, name, count(*) FROM t x GROUP BY x.id ORDER BY 1";
    admin.run("GRANT SELECT (id, name) ON t TO ann").await;
    assert_eq!(ann.rows(query).await, ["1|a|1", "2|b|1"]);
    assert_eq!(ann.state("SELECT secret FROM t GROUP BY id").await, "42501");
    admin.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (secret = 7)").await;
    assert_eq!(ann.rows(query).await, ["1|a|1"]);
}
