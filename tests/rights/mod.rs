//! Roles, owners and grants.

mod backups;
mod columns;
mod functions;
mod hidden_rows;
mod open_transactions;
mod other_names;
mod policies;
mod policy_writes;
pub mod random;
mod random_transactions;
mod twins;

use random::{GRANTS, sorted};

use crate::{
    files::tool,
    harness::{Client, Cluster, refusal},
    users::log_in,
};

const SETUP: &str =
    "CREATE ROLE analysts; CREATE USER ann PASSWORD 'pw' IN ROLE analysts; CREATE ROLE bob LOGIN PASSWORD 'pw';
    CREATE SCHEMA hr AUTHORIZATION bob; SET ROLE bob;
    CREATE TABLE hr.pay (id integer, amount integer); INSERT INTO hr.pay VALUES (1, 10), (2, 20);
    CREATE VIEW hr.total AS SELECT sum(amount) FROM hr.pay;
    GRANT USAGE ON SCHEMA hr TO analysts; GRANT SELECT ON hr.total TO analysts; RESET ROLE";

/// The admin's session, and ann's on the last node.
async fn with_roles(cluster: &Cluster) -> (Client, Client) {
    let admin = cluster.connect(1).await;
    admin.run(SETUP).await;
    (admin, log_in(cluster, cluster.nodes().len(), "ann", "pw").await.unwrap())
}

#[tokio::test]
async fn no_statement_reaches_a_table_that_was_not_granted() {
    let cluster = Cluster::start(2).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("CREATE BOOKMARK b; GRANT CREATE ON SCHEMA public TO ann").await;
    ann.run("CREATE VIEW mine AS SELECT * FROM hr.pay; CREATE TABLE own (id integer)").await;
    assert_eq!(ann.row("SELECT * FROM hr.total").await, "30");
    let unread = "WITH a AS MATERIALIZED (SELECT 1 / (id - 1) FROM hr.pay), b AS (TABLE mine), c AS (SELECT FROM a, b)";
    assert_eq!(ann.row(&format!("{unread} SELECT 1")).await, "1");
    for reader in [
        "SELECT FROM a",
        "SELECT FROM b",
        "SELECT FROM c",
        ", d AS (SELECT EXISTS (TABLE c)) SELECT FROM d",
        "DELETE FROM own USING c",
    ] {
        assert_eq!(ann.state(&format!("{unread} {reader}")).await, "42501", "{reader}");
    }
    for sql in [
        "SELECT count(*) FROM hr.pay",
        "SELECT * FROM mine",
        "EXPLAIN SELECT * FROM hr.pay",
        "WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT id FROM r JOIN hr.pay ON id = n + 1) SELECT * FROM r",
        "COPY hr.pay TO STDOUT",
        "COPY (SELECT * FROM hr.pay) TO STDOUT",
        "COPY hr.pay FROM STDIN",
        "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM hr.pay",
        "SELECT * FROM shardline.added_rows('hr.pay', 'b')",
        "SELECT * FROM shardline.deleted_rows('hr.pay', 'b')",
        "INSERT INTO own VALUES ((SELECT max(amount) FROM hr.pay))",
        "DELETE FROM own USING hr.pay",
        "ANALYZE hr.pay",
        "ALTER TABLE hr.pay ADD CHECK (amount < 15)",
        "ALTER VIEW mine OWNER TO bob",
        "CREATE OR REPLACE VIEW hr.total AS SELECT max(amount)::bigint AS sum FROM hr.pay",
        "GRANT SELECT ON hr.total TO PUBLIC",
        "GRANT bob TO ann",
        "SET ROLE bob",
        "SELECT set_config('role', 'bob', false)",
        "SET SESSION AUTHORIZATION bob",
        "ALTER ROLE ann CREATEROLE",
        "DROP OWNED BY bob",
        "EXPLAIN ANALYZE CREATE OR REPLACE BOOKMARK b",
        "DROP BOOKMARK b",
        "BEGIN STAGED",
    ] {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
    assert_eq!(ann.rows("SELECT name FROM shardline.tables").await, ["own"]);
    assert_eq!(ann.row("SELECT count(verifier) FROM shardline.roles").await, "0");
    admin.run("ALTER TABLE hr.pay ADD UNIQUE (id, amount); INSERT INTO hr.pay VALUES (3, 20); GRANT UPDATE ON hr.pay TO ann").await;
    let named_first = "UPDATE hr.pay SET id = (WITH x AS (SELECT amount) SELECT 1) WHERE false RETURNING amount";
    assert_eq!(ann.state(named_first).await, "42501");
    let doubled = refusal(ann.simple_query("UPDATE hr.pay SET id = 0").await);
    assert_eq!((doubled.code().code(), doubled.detail()), ("23505", None));
    let dsn = format!("postgresql://ann:pw@{}/shardline?options=-c%20role%3Dbob", cluster.node(1).sql);
    assert_eq!(Client::connect(&dsn).await.unwrap().state("SELECT * FROM hr.pay").await, "42501");
}

#[tokio::test]
async fn a_new_user_has_only_what_is_granted() {
    let cluster = Cluster::start(1).await;
    let admin = with_roles(&cluster).await.0;
    admin.run("CREATE USER plain PASSWORD 'pw'; CREATE USER reader PASSWORD 'pw' RIGHTS read").await;
    assert_eq!(log_in(&cluster, 1, "plain", "pw").await.unwrap().state("TABLE hr.total").await, "42501");
    assert_eq!(log_in(&cluster, 1, "reader", "pw").await.unwrap().row("TABLE hr.total").await, "30");
}

#[tokio::test]
async fn a_revoke_reaches_prepared_statements_and_open_transactions() {
    let cluster = Cluster::start(2).await;
    let (admin, ann) = with_roles(&cluster).await;
    let prepared = ann.prepare("SELECT * FROM hr.total").await.unwrap();
    for (what, whom) in [("SELECT ON hr.total", "analysts"), ("analysts", "ann"), ("SELECT ON hr.pay", "bob")] {
        ann.run("BEGIN").await;
        ann.query_one(&prepared, &[]).await.unwrap();
        admin.run(&format!("REVOKE {what} FROM {whom}")).await;
        // A login makes the node hear of it.
        log_in(&cluster, 2, "ann", "pw").await.unwrap();
        assert_eq!(refusal(ann.query(&prepared, &[]).await).code().code(), "42501", "{what}");
        ann.run("ROLLBACK").await;
        admin.run(&format!("GRANT {what} TO {whom}")).await;
    }
    admin.run("GRANT bob TO ann").await;
    ann.run("SET ROLE bob").await;
    admin.run("REVOKE bob FROM ann").await;
    assert_eq!(ann.state("SELECT * FROM hr.pay").await, "42501");
    assert_eq!(ann.row("RESET ROLE; SELECT current_user").await, "ann");
}

#[tokio::test]
async fn races_leave_no_object_without_its_role_and_no_circle() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (with_roles(&cluster).await.0, cluster.connect(1).await);
    for (open, meanwhile) in [
        ("GRANT SELECT ON hr.pay TO x", "DROP ROLE x"),
        ("DROP ROLE x", "ALTER SCHEMA hr OWNER TO x"),
        ("GRANT x TO y", "GRANT y TO x"),
        ("GRANT USAGE ON SCHEMA hr TO x", "REVOKE USAGE ON SCHEMA hr FROM analysts"),
        ("CREATE OR REPLACE VIEW hr.total AS SELECT sum(id) FROM hr.pay", "REVOKE ALL ON hr.total FROM analysts"),
        ("ALTER TABLE hr.pay SET DISTRIBUTED BY (amount)", "GRANT INSERT ON hr.pay TO y"),
    ] {
        first.run("CREATE ROLE x; CREATE ROLE y").await;
        first.run(&format!("BEGIN; {open}")).await;
        second.run(meanwhile).await;
        assert_eq!(first.state("COMMIT").await, "40001", "{open}");
        first.run("ALTER SCHEMA hr OWNER TO bob; DROP OWNED BY y; DROP ROLE IF EXISTS x, y").await;
    }
    first.run("BEGIN; INSERT INTO hr.pay VALUES (3, 30)").await;
    second.run("GRANT SELECT ON hr.pay TO ann").await;
    first.run("COMMIT").await;
}

#[tokio::test]
async fn logins_heed_a_roles_attributes() {
    let cluster = Cluster::start(1).await;
    let admin = with_roles(&cluster).await.0;
    let state = async |user| refusal(log_in(&cluster, 1, user, "pw").await).code().code().to_owned();
    admin.run("ALTER ROLE bob NOLOGIN; REVOKE CONNECT ON DATABASE shardline FROM PUBLIC").await;
    assert_eq!([state("bob").await, state("analysts").await, state("ann").await], ["28P01", "28P01", "42501"]);
    admin.run("GRANT CONNECT ON DATABASE shardline TO analysts; ALTER ROLE ann SET search_path = hr, public").await;
    admin.run("ALTER ROLE ann CREATEROLE; CREATE USER wes PASSWORD 'pw' RIGHTS write").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    assert_eq!(ann.row("CREATE ROLE interns; SELECT * FROM total").await, "30");
    for sql in [
        "CREATE USER x PASSWORD 'x' RIGHTS read",
        "ALTER USER wes PASSWORD 'x'",
        "GRANT cluster TO ann",
        "GRANT shardline TO ann",
    ] {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
    assert_eq!(admin.state("ALTER ROLE shardline NOLOGIN").await, "55000");

    log_in(&cluster, 1, "wes", "pw").await.unwrap().run("CREATE TABLE left_behind (a integer)").await;
    assert_eq!([admin.state("DROP ROLE wes").await, admin.state("DROP USER bob").await], ["2BP01"; 2]);
    admin.run("DROP USER wes").await;
    assert_eq!(admin.row("SELECT tableowner FROM pg_tables WHERE tablename = 'left_behind'").await, "cluster");
}

#[tokio::test]
async fn a_backup_holds_roles_owners_and_grants() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let ((before, ann), after) = (with_roles(&old).await, new.connect(1).await);
    let more = r#"CREATE ROLE "odd ""one" NOINHERIT; GRANT analysts TO "odd ""one" WITH ADMIN OPTION;
        GRANT UPDATE ON hr.pay TO ann WITH GRANT OPTION; REVOKE DELETE ON hr.pay FROM bob;
        GRANT CREATE ON SCHEMA public TO ann; GRANT CREATE ON DATABASE shardline TO bob;
        ALTER DEFAULT PRIVILEGES FOR ROLE bob IN SCHEMA hr GRANT SELECT ON TABLES TO analysts;
        ALTER DEFAULT PRIVILEGES FOR ROLE ann REVOKE TRUNCATE ON TABLES FROM ann; ALTER ROLE ann SET search_path = "$user", hr"#;
    before.run(more).await;
    // Enough for the restore to commit in several pieces.
    before.run(&crate::memory::list(70, ";", |at| format!("CREATE SCHEMA s{at} AUTHORIZATION ann"))).await;
    ann.run(r#"GRANT UPDATE ON hr.pay TO "odd ""one", PUBLIC"#).await;
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    for sql in [&GRANTS.replace('#', ""), "SELECT * FROM pg_roles", "SELECT datacl FROM pg_database"] {
        assert_eq!(sorted(&after, sql).await, sorted(&before, sql).await);
    }
    let ann = log_in(&new, 1, "ann", "pw").await.unwrap();
    assert_eq!([ann.row("SELECT * FROM total").await, ann.state("SELECT * FROM pay").await], ["30", "42501"]);
    new.connect(1).await;
}

#[tokio::test]
async fn drop_owned_revokes_the_grants_on_locations() {
    let (cluster, dir) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let (admin, ann) = with_roles(&cluster).await;
    let path = dir.path().display();
    admin.run(&format!("CREATE LOCATION lake URL '{path}'; GRANT ALL ON LOCATION lake TO ann")).await;
    ann.run(&format!("COPY (SELECT 1 AS a) TO '{path}/before'")).await;
    admin.run("DROP OWNED BY ann").await;
    assert_eq!(ann.state(&format!("COPY (SELECT 1 AS a) TO '{path}/after'")).await, "42501");
}
