//! The privileges that functions take, and as whom they run.

use super::with_roles;
use crate::harness::Cluster;

#[tokio::test]
async fn no_grant_on_a_table_lets_a_role_set_its_sequence() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("CREATE TABLE t (id serial); GRANT ALL ON t TO ann; CREATE SEQUENCE s; GRANT UPDATE ON s TO ann").await;
    let set = "SELECT setval('t_id_seq', 7)";
    assert_eq!(ann.state(set).await, "42501");
    assert_eq!(ann.row("INSERT INTO t DEFAULT VALUES; SELECT lastval()").await, "1");
    assert_eq!(ann.state("SELECT nextval('s'); SELECT lastval()").await, "42501");
    for undo in ["REVOKE UPDATE ON ALL SEQUENCES IN SCHEMA public FROM analysts", "DROP OWNED BY analysts"] {
        admin.run("GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO analysts").await;
        assert_eq!(ann.row(set).await, "7");
        assert!(!admin.row("SELECT relacl FROM pg_class WHERE relname = 't'").await.contains("analysts"));
        admin.run(undo).await;
        assert_eq!(ann.state(set).await, "42501");
    }
    admin.run("ALTER TABLE t OWNER TO ann").await;
    assert_eq!(ann.row(set).await, "7");
}

#[tokio::test]
async fn a_refresh_reads_the_information_schema_as_the_owner() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("GRANT CREATE ON SCHEMA public TO ann; CREATE SEQUENCE s; SELECT nextval('s')").await;
    ann.run(
        "CREATE MATERIALIZED VIEW m AS SELECT table_name::text FROM information_schema.tables WHERE table_schema = 'hr'
        UNION ALL SELECT last_value::text FROM pg_sequences WHERE last_value > 0",
    )
    .await;
    admin.run("REFRESH MATERIALIZED VIEW m").await;
    assert_eq!(ann.rows("TABLE m").await, ["total"]);
}

#[tokio::test]
async fn the_right_to_set_a_serial_comes_by_default_and_outlasts_a_new_default() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = super::with_roles(&cluster).await;
    admin.run("ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO ann; CREATE TABLE a (id serial); CREATE TABLE b (n int)").await;
    admin.run("ALTER TABLE b ADD id serial; GRANT SELECT, UPDATE ON a, b TO bob").await;
    for (table, change) in [("a", "SET NOT NULL"), ("b", "SET NOT NULL"), ("a", "DROP DEFAULT")] {
        admin.run(&format!("ALTER TABLE {table} ALTER id {change}")).await;
        let set = format!("SELECT setval('{table}_id_seq', 5)");
        assert_eq!([ann.row(&set).await, admin.state(&format!("SET ROLE bob; {set}")).await], ["5", "42501"]);
    }
}

#[tokio::test]
async fn a_function_in_sql_and_a_write_in_a_with_have_only_the_callers_rights() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin
        .run(
            "GRANT CREATE ON SCHEMA public TO ann; SET ROLE bob;
            CREATE FUNCTION hr.paid() RETURNS bigint STABLE RETURN (SELECT sum(amount) FROM hr.pay);
            CREATE VIEW hr.shown AS SELECT hr.paid(); GRANT SELECT ON hr.shown TO ann; RESET ROLE",
        )
        .await;
    ann.run("CREATE TEMP VIEW own AS TABLE hr.pay; CREATE MATERIALIZED VIEW kept AS SELECT hr.paid() WITH NO DATA")
        .await;
    assert_eq!(admin.state("REFRESH MATERIALIZED VIEW kept").await, "42501");
    let calls = ["SELECT hr.paid()", "TABLE hr.shown"];
    for sql in calls.into_iter().chain([
        "TABLE own",
        "SELECT * INTO mine FROM hr.pay",
        "WITH gone AS (DELETE FROM hr.pay) SELECT 1",
        "DROP FUNCTION hr.paid CASCADE",
        "ALTER FUNCTION hr.paid OWNER TO ann",
        "GRANT EXECUTE ON FUNCTION hr.paid() TO ann",
    ]) {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
    admin.run("GRANT CREATE ON SCHEMA hr TO ann; GRANT SELECT, DELETE ON hr.pay TO ann").await;
    for sql in
        ["CREATE OR REPLACE FUNCTION hr.paid() RETURNS bigint RETURN 0", "CREATE OR REPLACE TABLE hr.shop AS SELECT 1"]
    {
        admin.run("CREATE OR REPLACE TABLE hr.shop (n integer)").await;
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }

    admin.run("ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON hr.pay USING (id = 1)").await;
    for sql in calls.into_iter().chain([
        "SELECT p.amount FROM (SELECT 9 AS id) t ASOF JOIN hr.pay p ON t.id >= p.id",
        "SELECT coalesce(b, a) FROM hr.pay PIVOT (sum(amount) FOR id IN (1 a, 2 b))",
    ]) {
        assert_eq!(ann.row(sql).await, "10", "{sql}");
    }
    admin.run("CREATE FUNCTION outside() RETURNS bigint RETURN (SELECT sum(amount) FROM hr.pay)").await;
    assert_eq!(ann.row("SELECT outside()").await, "10");
    admin.run("REVOKE USAGE ON SCHEMA hr FROM analysts").await;
    assert_eq!(ann.state("SELECT outside()").await, "42501");
    admin.run("GRANT USAGE ON SCHEMA hr TO analysts; REFRESH MATERIALIZED VIEW kept").await;
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT hr.paid()").await;
    admin.run("REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA hr FROM PUBLIC").await;
    assert_eq!(ann.state("SELECT hr.paid()").await, "42501");
    ann.run("ROLLBACK").await;
    assert_eq!(ann.row("TABLE kept").await, "10");
    for sql in calls {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
    admin.run("GRANT EXECUTE ON FUNCTION hr.paid TO analysts").await;
    assert_eq!(
        ann.row("WITH gone AS (DELETE FROM hr.pay RETURNING amount) SELECT sum(amount) + hr.paid() FROM gone").await,
        "20"
    );
    assert_eq!(admin.row("SELECT hr.paid()").await, "20");
}
