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
    // After a login, her node has heard of all earlier changes.
    log_in(&cluster, 2, "ann", "pw").await.unwrap();
    assert_eq!(ann.state("SELECT \"the id\" FROM hr.pay").await, "42501");
}
