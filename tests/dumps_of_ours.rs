//! The real `pg_dump` of a cluster, loaded into a real PostgreSQL.

use fuzzer::PrivatePostgres;
use tokio::process::Command;

use crate::{
    files::EVERY_TYPE,
    harness::{Client, Cluster},
};

/// The views' names sort against the order that they need.
const OBJECTS: &str = r#"CREATE ROLE analysts; CREATE SCHEMA sales; GRANT USAGE ON SCHEMA sales TO analysts;
    ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO analysts;
    CREATE TABLE sales.orders (id integer NOT NULL, gone text, "Total" numeric(8,2) DEFAULT 1 CHECK ("Total" > 0),
        tags text[], body jsonb) DISTRIBUTED RANDOMLY;
    INSERT INTO sales.orders VALUES (1, '', 5, '{a,"b c",NULL}', '{"n": [1, 2.50]}'), (2, '', DEFAULT, NULL, NULL);
    ALTER TABLE sales.orders DROP gone; COMMENT ON COLUMN sales.orders.tags IS 'it''s a list';
    CREATE TABLE regions AS SELECT E'tab\there' AS name DISTRIBUTED REPLICATED;
    CREATE SEQUENCE tickets START 7; CREATE TYPE mood AS ENUM ('sad', 'glad'); ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad';
    CREATE TABLE visits (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n serial UNIQUE,
        ticket bigint DEFAULT nextval('tickets'), mood mood DEFAULT 'glad');
    INSERT INTO visits (mood) VALUES ('sad'), (DEFAULT);
    CREATE VIEW a AS SELECT n, count(*) FROM visits GROUP BY id; CREATE MATERIALIZED VIEW b AS SELECT n FROM visits GROUP BY id;
    ALTER TABLE visits ADD later integer;
    CREATE TABLE sales.notes (visit bigint REFERENCES visits ON DELETE CASCADE); INSERT INTO sales.notes VALUES (99);
    CREATE VIEW z AS SELECT name, "Total" FROM regions, sales.orders -- all of them
    ;
    CREATE MATERIALIZED VIEW y AS SELECT name, sum("Total") FROM z GROUP BY 1;
    CREATE VIEW x AS SELECT * FROM y;
    CREATE MATERIALIZED VIEW w (most) AS SELECT max(sum) FROM x;
    CREATE FUNCTION sales.f(least_total numeric, mood) RETURNS TABLE (name text) STRICT LANGUAGE sql
        AS $$ SELECT name FROM regions, sales.orders WHERE "Total" > least_total AND $2 = 'sad' $$;
    CREATE FUNCTION e() RETURNS bigint STABLE RETURN (SELECT count(*) FROM sales.f(2, 'sad')); CREATE VIEW d AS SELECT e();
    CREATE FUNCTION all_regions() RETURNS SETOF regions STABLE LANGUAGE sql AS 'SELECT * FROM regions';
    REVOKE EXECUTE ON FUNCTION e FROM PUBLIC; ALTER FUNCTION sales.f OWNER TO analysts;
    ALTER TABLE regions RENAME name TO title; ALTER TABLE regions OWNER TO analysts;
    ALTER TABLE regions ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON regions TO analysts USING (title = current_user)"#;

async fn succeeds(program: &str, arguments: &[&str]) {
    let output = Command::new(program).args(arguments).output().await.unwrap();
    let complaints = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && complaints.is_empty(), "{program}: {complaints}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn postgres_gets_the_same_rows_definitions_and_grants() {
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(2).await);
    let (postgres, ours) = (Client::connect(&server.dsn()).await.unwrap(), cluster.connect(1).await);
    ours.run(EVERY_TYPE).await;
    ours.run(OBJECTS).await;
    postgres.run("CREATE ROLE shardline SUPERUSER; CREATE ROLE analysts; SET TimeZone = UTC").await;
    let file = cluster.dir().join("dump.sql");
    succeeds("pg_dump", &["-f", file.to_str().unwrap(), &cluster.node(2).dsn]).await;
    succeeds("psql", &["-Xq", "-f", file.to_str().unwrap(), &server.dsn()]).await;
    for client in [&postgres, &ours] {
        client.run("INSERT INTO visits DEFAULT VALUES").await;
    }
    let tables = ["every", "visits", "sales.orders", "sales.notes", "regions", "a", "b", "d", "z", "y", "x", "w"]
        .map(|name| format!("SELECT * FROM {name}"));
    let descriptions = [
        "SELECT enumlabel, rank() OVER (ORDER BY enumsortorder) FROM pg_enum",
        "SELECT conname, confrelid::regclass, confkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'",
        "SELECT constraint_name, unique_constraint_name, update_rule, delete_rule, position_in_unique_constraint, u.column_name
            FROM information_schema.referential_constraints JOIN information_schema.key_column_usage USING (constraint_name)
            JOIN information_schema.constraint_column_usage u USING (constraint_name)",
        "SELECT proname, pg_get_userbyid(proowner), proacl, provolatile, proisstrict, pg_get_function_result(oid) FROM pg_proc
            WHERE pronamespace IN ('public'::regnamespace, 'sales'::regnamespace)",
        "SELECT tablename, policyname, roles, cmd FROM pg_policies",
        "SELECT relname, relkind, pg_get_userbyid(relowner), relchecks, has_table_privilege('analysts', oid, 'SELECT')
            FROM pg_class WHERE relnamespace IN ('public'::regnamespace, 'sales'::regnamespace)",
        "SELECT table_name, column_name, data_type, is_nullable, column_default IS NULL, is_identity
            FROM information_schema.columns WHERE table_schema IN ('public', 'sales')",
    ];
    for sql in tables.iter().map(String::as_str).chain(descriptions) {
        let (mut loaded, mut dumped) = tokio::join!(postgres.rows(sql), ours.rows(sql));
        loaded.sort();
        dumped.sort();
        assert_eq!(loaded, dumped, "{sql}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn psql_describes_both_ends_of_a_foreign_key() {
    let cluster = Cluster::start(1).await;
    cluster.connect(1).await.run("CREATE TABLE t (id integer PRIMARY KEY, up integer REFERENCES t)").await;
    let output = Command::new("psql").args(["-Xc", r"\d t", &cluster.node(1).dsn]).output().await.unwrap();
    let shown = String::from_utf8_lossy(&output.stdout);
    assert_eq!(shown.matches("FOREIGN KEY (up) REFERENCES t(id) NOT VALID").count(), 2, "{output:?}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn types_times_and_the_right_to_insert_mean_the_same_in_postgres() {
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(1).await);
    let (postgres, ours) = (Client::connect(&server.dsn()).await.unwrap(), cluster.connect(1).await);
    let setup = "SET TimeZone = 'Asia/Seoul'; CREATE ROLE clerk; CREATE TYPE grade AS ENUM ('open', 'sealed');
        CREATE TABLE files (id serial, grade grade DEFAULT 'open'::grade CHECK (grade = ANY ('{open,sealed}'::grade[])),
            at timestamptz DEFAULT '2020-05-01' CHECK (at >= '2020-05-01'), note text DEFAULT '2020-05-01');
        INSERT INTO files (grade, at) VALUES ('open', DEFAULT), ('sealed', DEFAULT), ('open', '2020-05-01 05:00');
        CREATE VIEW early AS SELECT id FROM files WHERE at = '2020-05-01' AND note = '2020-05-01' AND grade = CAST('open' AS grade);
        ALTER TABLE files ENABLE ROW LEVEL SECURITY; GRANT SELECT, INSERT ON files, early TO clerk; CREATE POLICY p ON files USING (true);
        CREATE POLICY r ON files AS RESTRICTIVE USING (grade <> 'sealed'::grade AND at < timestamptz '2020-05-01 01:00')";
    ours.run(setup).await;
    postgres.run("CREATE ROLE shardline SUPERUSER; CREATE ROLE clerk").await;
    let file = cluster.dir().join("dump.sql");
    succeeds("pg_dump", &["-f", file.to_str().unwrap(), &cluster.node(1).dsn]).await;
    succeeds("psql", &["-Xq", "-f", file.to_str().unwrap(), &server.dsn()]).await;
    for client in [&ours, &postgres] {
        client.run("SET ROLE clerk; INSERT INTO files DEFAULT VALUES").await;
        for name in ["files", "early"] {
            assert_eq!(client.rows(&format!("SELECT id FROM {name} ORDER BY 1")).await, ["1", "4"]);
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn what_was_altered_under_a_view_means_the_same_in_postgres() {
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(1).await);
    let (postgres, ours) = (Client::connect(&server.dsn()).await.unwrap(), cluster.connect(1).await);
    let setup = "CREATE TABLE t (price int PRIMARY KEY, net int); INSERT INTO t VALUES (121, 100);
        CREATE MATERIALIZED VIEW m AS TABLE t; ALTER MATERIALIZED VIEW m RENAME price TO old; ALTER MATERIALIZED VIEW m RENAME net TO price;
        CREATE VIEW qualified AS SELECT public.t.net FROM public.t; CREATE VIEW sampled AS SELECT net FROM t TABLESAMPLE BERNOULLI (100);
        ALTER TABLE t ADD later int; CREATE TABLE facts (price int REFERENCES t) PARTITION BY RANGE (price);
        CREATE TABLE z (a int); CREATE TABLE log (source text DEFAULT 'z'::regclass::text)";
    ours.run(setup).await;
    postgres.run("CREATE ROLE shardline SUPERUSER").await;
    let file = cluster.dir().join("dump.sql");
    succeeds("pg_dump", &["-f", file.to_str().unwrap(), &cluster.node(1).dsn]).await;
    succeeds("psql", &["-Xq", "-f", file.to_str().unwrap(), &server.dsn()]).await;
    assert_eq!(postgres.row("SELECT price, q.*, s.* FROM m, qualified q, sampled s").await, "100|100|100");
}

/// Today only a staged transaction can make such a view, which earlier releases let anybody make.
#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_view_that_is_named_like_a_serials_sequence_is_dumped() {
    let cluster = Cluster::start(1).await;
    let ours = cluster.connect(1).await;
    for sql in ["BEGIN STAGED", "CREATE TABLE t (id serial); CREATE VIEW t_id_seq AS SELECT 1", "COMMIT"] {
        ours.run(sql).await;
    }
    let output = Command::new("pg_dump").arg(cluster.node(1).dsn).output().await.unwrap();
    crate::known_bug::shows("pg_dump reads every cluster", output.status.success());
    ours.run("ALTER VIEW t_id_seq RENAME TO v").await;
    succeeds("pg_dump", &[&cluster.node(1).dsn]).await;
}
