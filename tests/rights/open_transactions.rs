//! What an open transaction may do after others have changed rights.

use super::with_roles;
use crate::{
    harness::{Client, Cluster},
    users::log_in,
};

const BEGIN: &str = "BEGIN; SELECT 1; SAVEPOINT s";
const NARROWER: &str = "CREATE OR REPLACE VIEW v AS SELECT 1 FROM t LIMIT 0; GRANT SELECT ON v TO ann";

/// The transaction goes on afterwards.
async fn refused(client: &Client, sql: &str) -> String {
    let state = client.state(sql).await;
    client.run("ROLLBACK TO s").await;
    state
}

#[tokio::test]
async fn a_revoke_of_a_schema_holds_for_names_and_the_search_path() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    ann.run(&format!("SET search_path = hr; {BEGIN}; TABLE total")).await;
    admin.run("REVOKE USAGE ON SCHEMA hr FROM analysts").await;
    assert_eq!([refused(&ann, "TABLE hr.total").await, refused(&ann, "TABLE total").await], ["42501", "42P01"]);
    admin.run("DROP SCHEMA hr CASCADE").await;
    admin.run("CREATE SCHEMA hr AUTHORIZATION ann").await;
    assert_eq!(refused(&ann, "TABLE hr.total").await, "42501");
}

#[tokio::test]
async fn a_revoke_outlasts_a_rename_and_a_drop() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    for (read, steps) in [
        ("t", &["REVOKE ALL ON t FROM ann", "DROP TABLE t CASCADE"][..]),
        ("t", &["ALTER TABLE t ALTER a TYPE bigint USING a", "REVOKE ALL ON t FROM ann", "DROP TABLE t CASCADE"]),
        (
            "t",
            &[
                "DROP VIEW v; CREATE TABLE p (a int) PARTITION BY LIST (a)",
                "ALTER TABLE p ATTACH PARTITION t DEFAULT",
                "REVOKE ALL ON t FROM ann",
            ],
        ),
        ("t", &["DROP VIEW v; ALTER TABLE p ATTACH PARTITION t DEFAULT", "REVOKE ALL ON t FROM ann", "DROP TABLE t"]),
        (
            "t",
            &[
                "DROP VIEW v; ALTER TABLE p ATTACH PARTITION t DEFAULT",
                "ALTER TABLE p DETACH PARTITION t",
                "REVOKE ALL ON t FROM ann; DROP TABLE t",
            ],
        ),
        ("t", &["REVOKE ALL ON t FROM ann; DROP TABLE t CASCADE"]),
        ("v", &["REVOKE ALL ON v FROM ann; DROP TABLE t CASCADE"]),
        ("v", &["REVOKE ALL ON v FROM ann", "DROP VIEW v"]),
        ("v", &["REVOKE ALL ON v FROM ann; ALTER VIEW v RENAME TO w"]),
        ("v", &["ALTER VIEW v RENAME TO w", "ALTER VIEW w RENAME TO x", "REVOKE ALL ON x FROM ann"]),
        ("v", &["REVOKE ALL ON v FROM ann", "ALTER VIEW v RENAME TO w", NARROWER]),
        ("v", &[&format!("ALTER VIEW v RENAME TO w; {NARROWER}"), "REVOKE ALL ON w FROM ann"]),
        ("v", &[&format!("REVOKE ALL ON v FROM ann; DROP VIEW v; {NARROWER}")]),
        ("v", &["REVOKE ALL ON v FROM ann", NARROWER]),
        ("v", &["ALTER VIEW v OWNER TO bob"]),
        ("v", &["ALTER VIEW v OWNER TO bob; DROP VIEW v"]),
        ("v", &["ALTER VIEW v RENAME TO w; REVOKE ALL ON w FROM ann; DROP VIEW w"]),
        (
            "v",
            &[
                "ALTER VIEW v RENAME TO w; ALTER VIEW w SET SCHEMA hr; REVOKE ALL ON hr.w FROM ann; DROP TABLE t CASCADE",
            ],
        ),
        ("v", &["ALTER VIEW v RENAME TO w; CREATE OR REPLACE VIEW w AS SELECT 2 FROM t; REVOKE ALL ON w FROM ann"]),
    ] {
        admin
            .run("CREATE TABLE t AS SELECT 1 AS a; CREATE VIEW v AS SELECT 1 FROM t; GRANT SELECT ON t, v TO ann")
            .await;
        ann.run(BEGIN).await;
        for step in steps {
            admin.run(step).await;
        }
        assert_eq!(refused(&ann, &format!("TABLE {read}")).await, "42501", "{steps:?}");
        ann.run("ROLLBACK").await;
        admin.run("DROP TABLE IF EXISTS t CASCADE").await;
    }
    ann.run(BEGIN).await;
    admin.run("CREATE OR REPLACE VIEW hr.total AS SELECT 0::bigint AS sum").await;
    admin.run("ALTER VIEW hr.total RENAME TO old; CREATE VIEW hr.total AS SELECT 1").await;
    admin.run("DROP SCHEMA hr CASCADE").await;
    assert_eq!(ann.row("TABLE hr.total").await, "30");
}

#[tokio::test]
async fn a_transactions_own_grant_is_no_shelter_from_a_revoke() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("GRANT SELECT ON hr.pay TO ann WITH GRANT OPTION").await;
    ann.run("BEGIN; GRANT SELECT ON hr.pay TO PUBLIC").await;
    admin.run("REVOKE SELECT ON hr.pay FROM ann").await;
    assert_eq!(ann.state("TABLE hr.pay").await, "42501");
}

#[tokio::test]
async fn a_new_membership_reaches_no_outdated_definition() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("CREATE ROLE staff; CREATE VIEW wide AS TABLE hr.total; CREATE VIEW above AS TABLE wide").await;
    admin.run("CREATE TABLE same AS SELECT 1; GRANT SELECT ON hr.pay, above, same TO staff").await;
    for (read, narrowing) in [
        ("above", "CREATE OR REPLACE VIEW wide AS SELECT * FROM hr.total WHERE false"),
        ("hr.pay", "ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON hr.pay TO staff USING (id = 1)"),
    ] {
        ann.run(BEGIN).await;
        admin.run(&format!("{narrowing}; GRANT staff TO ann")).await;
        assert_eq!([refused(&ann, &format!("TABLE {read}")).await, ann.row("TABLE same").await], ["42501", "1"]);
        ann.run("ROLLBACK").await;
        admin.run("REVOKE staff FROM ann").await;
    }
}

#[tokio::test]
async fn a_handover_takes_the_newest_right_to_create() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("GRANT CREATE ON SCHEMA hr TO analysts; ALTER TABLE hr.pay OWNER TO ann").await;
    ann.run(BEGIN).await;
    admin.run("REVOKE CREATE ON SCHEMA hr FROM analysts").await;
    assert_eq!(refused(&ann, "ALTER TABLE hr.pay OWNER TO analysts").await, "42501");
    admin.run("ALTER TABLE hr.pay OWNER TO bob").await;
    assert_eq!(refused(&ann, "ALTER TABLE hr.pay OWNER TO ann").await, "42501");
}

#[tokio::test]
async fn a_new_policy_holds_at_once() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("GRANT ALL ON hr.pay TO ann").await;
    ann.run(BEGIN).await;
    admin.run("ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON hr.pay USING (id = 1)").await;
    assert_eq!(ann.rows("TABLE hr.pay").await, ["1|10"]);
    assert_eq!(ann.rows("DELETE FROM hr.pay RETURNING id").await, ["1"]);
    assert_eq!(refused(&ann, "INSERT INTO hr.pay VALUES (3, 3)").await, "42501");
    admin.run("ALTER TABLE hr.pay ADD shown boolean; CREATE POLICY q ON hr.pay AS RESTRICTIVE USING (shown)").await;
    assert_eq!(refused(&ann, "TABLE hr.pay").await, "40001");
}

#[tokio::test]
async fn the_right_to_manage_a_role_must_last_until_the_commit() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("ALTER ROLE ann CREATEROLE; CREATE ROLE team ROLE bob; CREATE ROLE boss SUPERUSER").await;
    let take = "ALTER ROLE bob PASSWORD 'taken'";
    for (change, undo) in [
        ("ALTER ROLE bob SUPERUSER", "ALTER ROLE bob NOSUPERUSER"),
        ("GRANT boss TO team", "REVOKE boss FROM team"),
        ("ALTER ROLE ann NOCREATEROLE", "ALTER ROLE ann CREATEROLE"),
    ] {
        for (before, after, expected) in [("SELECT 1", take, "42501"), (take, "COMMIT", "40001")] {
            ann.run(&format!("BEGIN; {before}")).await;
            admin.run(change).await;
            assert_eq!(ann.state(after).await, expected, "{change}");
            ann.run("ROLLBACK").await;
            admin.run(undo).await;
        }
    }
    ann.run(take).await;
    admin.run("GRANT boss TO ann").await;
    ann.run("BEGIN; SET ROLE boss; ALTER ROLE bob SUPERUSER").await;
    admin.run("REVOKE boss FROM ann").await;
    assert_eq!(ann.state("COMMIT").await, "40001");
}

#[tokio::test]
async fn what_has_been_moved_takes_usage_on_its_new_schema() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("CREATE TABLE whole (a int) PARTITION BY LIST (a); GRANT ALL ON whole TO ann").await;
    for (kind, definition, sql) in [
        ("TABLE", "(a int)", "TABLE x"),
        ("TABLE", "(a int)", "INSERT INTO x VALUES (1)"),
        ("TABLE", "PARTITION OF whole DEFAULT", "DELETE FROM x"),
        ("TABLE", "PARTITION OF whole DEFAULT", "TRUNCATE x"),
        ("VIEW", "AS SELECT 1", "TABLE x"),
        ("MATERIALIZED VIEW", "AS SELECT 1", "TABLE x"),
        ("SEQUENCE", "", "SELECT nextval('x')"),
    ] {
        admin.run(&format!("CREATE {kind} x {definition}; GRANT ALL ON x TO ann")).await;
        ann.run(BEGIN).await;
        admin.run(&format!("CREATE SCHEMA vault; ALTER {kind} x SET SCHEMA vault")).await;
        assert_eq!(refused(&ann, sql).await, "42501", "{kind}");
        admin.run("GRANT USAGE ON SCHEMA vault TO ann").await;
        ann.run(sql).await;
        admin.run("REVOKE USAGE ON SCHEMA vault FROM ann").await;
        admin.run("DROP SCHEMA vault CASCADE").await;
        assert_eq!(refused(&ann, sql).await, "42501", "{kind}");
        ann.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_session_does_not_become_the_namesake_of_its_dropped_role() {
    let cluster = Cluster::start(1).await;
    let (admin, other) = (cluster.connect(1).await, cluster.connect(1).await);
    admin.run("CREATE ROLE r").await;
    for set in ["SET ROLE r", "SET SESSION AUTHORIZATION r", "BEGIN; SELECT set_config('role', 'r', false); COMMIT"] {
        other.run(set).await;
        admin.run("DROP ROLE r; CREATE ROLE r").await;
        assert_eq!(other.state("SELECT current_user").await, "42704", "{set}");
        other.run(set).await;
        assert_eq!(other.row("SELECT current_user").await, "r");
        other.run("RESET SESSION AUTHORIZATION").await;
    }
}

#[tokio::test]
async fn a_lone_statement_gets_the_rows_of_one_policy_while_that_is_replaced() {
    let cluster = Cluster::start(2).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("GRANT SELECT ON hr.pay TO ann; ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY").await;
    admin.run("CREATE POLICY p ON hr.pay USING (id = 1)").await;
    let is_done = std::cell::Cell::new(false);
    let replace = async {
        for id in [2, 1].repeat(150) {
            admin.run(&format!("DROP POLICY p ON hr.pay; CREATE POLICY p ON hr.pay USING (id = {id})")).await;
        }
        is_done.set(true);
    };
    let read = async {
        while !is_done.get() {
            assert_eq!(ann.row("SELECT count(*) FROM hr.pay").await, "1");
        }
    };
    tokio::join!(replace, read);
}

#[tokio::test]
async fn a_revoke_holds_on_every_node_once_it_is_acknowledged() {
    let cluster = Cluster::start(6).await;
    let (admin, _) = with_roles(&cluster).await;
    admin.run("CREATE TABLE t AS SELECT 1 AS a DISTRIBUTED REPLICATED").await;
    let far = admin.row("SELECT max(node) FROM shardline.nodes WHERE NOT is_voter").await;
    let ann = log_in(&cluster, far[1..].parse().unwrap(), "ann", "pw").await.unwrap();
    for round in 0..100 {
        admin.run("GRANT SELECT, INSERT ON t TO ann").await;
        let (first, then) = [("TABLE t", "TABLE t"), ("INSERT INTO t VALUES (2)", "COMMIT")][round % 2];
        ann.run(&format!("BEGIN; {first}")).await;
        admin.run("REVOKE ALL ON t FROM ann").await;
        assert_eq!(ann.state(then).await, "42501");
        ann.run("ROLLBACK").await;
    }
    for _ in 0..30 {
        admin.run("ALTER USER ann RIGHTS write").await;
        ann.run("BEGIN; INSERT INTO t VALUES (3)").await;
        admin.run("ALTER USER ann RIGHTS none").await;
        assert_eq!(ann.state("COMMIT").await, "42501");
    }
    assert_eq!(admin.rows("TABLE t").await, ["1"]);
}

#[tokio::test]
async fn the_privileges_of_a_write_must_last_until_its_commit() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    let insert = "INSERT INTO hr.pay VALUES (3, 3)";
    for (grant, sql, revoke) in [
        ("INSERT (id) ON hr.pay TO ann", "INSERT INTO hr.pay VALUES (3)", "INSERT (id) ON hr.pay FROM ann"),
        ("DELETE ON hr.pay TO analysts", "DELETE FROM hr.pay", "DELETE ON hr.pay FROM analysts"),
        ("CREATE ON SCHEMA hr TO ann", "CREATE TABLE hr.t (a int)", "CREATE ON SCHEMA hr FROM ann"),
        ("bob TO ann", insert, "bob FROM ann"),
        ("bob TO ann", &format!("SET LOCAL ROLE bob; {insert}"), "bob FROM ann"),
    ] {
        admin.run(&format!("GRANT {grant}")).await;
        ann.run(&format!("BEGIN; {sql}")).await;
        admin.run(&format!("REVOKE {revoke}")).await;
        assert_eq!(ann.state("COMMIT").await, "42501", "{sql}");
    }
    for sql in ["GRANT SELECT ON hr.pay TO ann", "ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT SELECT ON TABLES TO ann"]
    {
        admin.run("GRANT bob TO ann").await;
        ann.run(&format!("BEGIN; {sql}")).await;
        admin.run("REVOKE bob FROM ann").await;
        assert_eq!(ann.state("COMMIT").await, "40001", "{sql}");
    }
    admin.run("GRANT DELETE ON hr.pay TO ann").await;
    ann.run(&format!("{BEGIN}; DELETE FROM hr.pay; ROLLBACK TO s; CREATE TEMP TABLE own (a int)")).await;
    admin.run("REVOKE DELETE ON hr.pay FROM ann").await;
    ann.run("COMMIT").await;
    // Neither another's REVOKE of something else counts, nor one of its own.
    admin.run("GRANT INSERT, DELETE ON hr.pay TO ann; GRANT bob TO ann WITH ADMIN OPTION").await;
    ann.run(&format!("BEGIN; {insert}; CREATE TABLE hr.t (a int); REVOKE bob FROM ann")).await;
    admin.run("REVOKE DELETE ON hr.pay FROM ann").await;
    ann.run("COMMIT").await;
    assert_eq!(admin.row("SELECT count(*) FROM hr.pay").await, "3");
}

#[tokio::test]
async fn nothing_temporary_keeps_a_role_from_being_dropped() {
    let cluster = Cluster::start(2).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("CREATE ROLE other").await;
    ann.run("CREATE TEMP VIEW v AS SELECT 1; CREATE TEMP TABLE t (a int); GRANT SELECT ON v, t TO other").await;
    admin.run("DROP ROLE other").await;
    ann.run("COMMENT ON VIEW v IS 'still of use'; TABLE v").await;
    admin.run("DROP USER ann").await;
    assert!(ann.simple_query("TABLE hr.total").await.is_err());
}

#[tokio::test]
async fn a_portal_reads_as_the_role_that_bound_it() {
    let cluster = Cluster::start(1).await;
    let (admin, _) = with_roles(&cluster).await;
    let policy = "ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON hr.pay USING (id = 1)";
    admin.run(&format!("GRANT SELECT ON hr.pay TO ann; {policy}")).await;
    let dsn = format!("postgresql://shardline:{}@{}/shardline", cluster.password(), cluster.node(1).sql);
    let (mut client, connection) = tokio_postgres::connect(&dsn, tokio_postgres::NoTls).await.unwrap();
    let work = async move {
        for (set, reset) in [
            ("SET ROLE ann", "RESET ROLE"),
            ("SET SESSION AUTHORIZATION ann", "RESET SESSION AUTHORIZATION"),
            ("SET ROLE ann", "SELECT set_config('role', 'none', true)"),
        ] {
            let transaction = client.transaction().await.unwrap();
            transaction.batch_execute(set).await.unwrap();
            let portal = transaction.bind("TABLE hr.pay", &[]).await.unwrap();
            transaction.batch_execute(reset).await.unwrap();
            assert_eq!(transaction.query_portal(&portal, 0).await.unwrap().len(), 1, "{reset}");
            transaction.rollback().await.unwrap();
        }
    };
    tokio::join!(connection, work).0.unwrap();
}

#[tokio::test]
async fn a_restore_fails_if_a_role_that_it_names_is_dropped_first() {
    let cluster = Cluster::start(1).await;
    let (admin, other) = (cluster.connect(1).await, cluster.connect(1).await);
    for naming in [
        "CREATE TABLE t (a int); GRANT SELECT ON t TO leaver",
        "CREATE VIEW v AS SELECT 1; ALTER VIEW v OWNER TO leaver",
        "CREATE TABLE u (a int); CREATE POLICY p ON u TO leaver USING (true)",
        "CREATE SCHEMA s AUTHORIZATION leaver",
    ] {
        admin.run("CREATE ROLE leaver").await;
        admin.run("BEGIN STAGED").await;
        admin.run(naming).await;
        other.run("DROP ROLE leaver").await;
        assert_eq!(admin.state("COMMIT").await, "40001", "{naming}");
    }
}

#[tokio::test]
async fn a_sync_that_is_held_back_is_checked_like_a_commit() {
    let cluster = Cluster::start(1).await;
    let (admin, _) = with_roles(&cluster).await;
    admin.run("CREATE TABLE t AS SELECT 1 AS k; GRANT ALL ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY").await;
    admin.run("CREATE POLICY every ON t USING (true)").await;
    let mut ann = crate::raw_client::RawClient::connect_with(&cluster, "role\0ann\0").await;
    ann.send_together(&[b"P\0DELETE FROM t\0\0\0", b"B\0\0\0\0\0\0\0\0", b"E\0\0\0\0\0"]).await;
    let done = "SELECT state FROM shardline.history WHERE query = 'DELETE FROM t'";
    crate::harness::eventually("it has run", async || admin.rows(done).await == ["done"]).await;
    admin.run("DROP POLICY every ON t").await;
    assert!(ann.ask(&[b"S"]).await.ends_with("E:40001 Z:I"));
    assert_eq!(admin.row("SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn a_revoke_holds_for_a_commit_by_sync() {
    let cluster = Cluster::start(1).await;
    let (admin, _) = with_roles(&cluster).await;
    admin.run("GRANT DELETE ON hr.pay TO ann").await;
    let mut ann = crate::raw_client::RawClient::connect_with(&cluster, "role\0ann\0").await;
    ann.send_together(&[b"P\0DELETE FROM hr.pay\0\0\0", b"B\0\0\0\0\0\0\0\0", b"E\0\0\0\0\0", b"H"]).await;
    for expected in *b"12C" {
        assert_eq!(ann.reply().await.unwrap().0, expected);
    }
    admin.run("REVOKE DELETE ON hr.pay FROM ann").await;
    assert_eq!(ann.ask(&[b"S"]).await, "E:42501 Z:I");
}
