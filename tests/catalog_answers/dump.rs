//! A `pg_dump` of `warehouse.sql`, loaded through psql.

use tokio::process::Command;

use super::{Pair, answer};

const TABLES: &str =
    "countries customers products sales.orders sales.lines sales.refunds staging events_2023 events_2024
    events_other events sales.targets sales.targets_north sales.revenue sales.regulars";

/// Returns what it wrote to stderr.
async fn run(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(program).args(arguments).output().await.unwrap();
    let complaints = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{complaints}");
    complaints
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_dump_loads_with_its_rows_keys_and_sequences() {
    let (pair, file) = (Pair::empty(3).await, tempfile::NamedTempFile::new().unwrap());
    let (theirs, ours) = (pair.servers.0.dsn(), pair.servers.1.nodes().remove(0).dsn);
    let file = file.path().to_str().unwrap();
    pair.postgres.run(include_str!("warehouse.sql")).await;
    pair.ours.run("CREATE ROLE postgres").await;
    run("pg_dump", &["-f", file, &theirs]).await;
    let complaints = run("psql", &["-v", "ON_ERROR_STOP=1", "-Xqf", file, &ours]).await;
    assert_eq!(complaints.matches("WARNING:  foreign keys are not enforced").count(), 5, "{complaints}");

    let changes = [
        "INSERT INTO customers (email) VALUES ('new@example.com') RETURNING *",
        "INSERT INTO customers (email) VALUES ('c1@example.com')",
        "INSERT INTO products (sku) VALUES ('sku-1'), ('new') ON CONFLICT (sku) DO UPDATE SET price = 9 RETURNING *",
        "INSERT INTO sales.orders (customer, placed) VALUES (1, NULL) RETURNING *",
        "INSERT INTO sales.refunds (order_id) VALUES (502) RETURNING *",
        "INSERT INTO events (day) VALUES ('2023-03-03'), ('2030-01-01') RETURNING *",
        "INSERT INTO events_2024 (day) VALUES ('2024-03-03') RETURNING *",
        "UPDATE events SET day = day + 40 WHERE id % 7 = 0 RETURNING id",
        "INSERT INTO sales.lines VALUES (500, 1)",
        "INSERT INTO countries VALUES ('Norge', 'NO')",
        "SELECT nextval('unused'), nextval('events_id_seq')",
        "SELECT status, rank() OVER (ORDER BY status), count(*) FROM sales.orders GROUP BY 1",
    ];
    let reads = TABLES.split_whitespace().map(|table| format!("SELECT * FROM {table}"));
    for sql in changes.map(String::from).into_iter().chain(reads) {
        let (expected, found) = tokio::join!(answer(&pair.postgres, &sql, false), answer(&pair.ours, &sql, false));
        assert!(expected.as_ref().err().is_none_or(|(state, _)| state == "23505"), "{expected:?}");
        assert_eq!(expected.map_err(|(state, _)| state), found.map_err(|(state, _)| state), "{sql}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn our_partitions_are_described_and_dumped_as_tables() {
    let (pair, file) = (Pair::empty(1).await, tempfile::NamedTempFile::new().unwrap());
    let (theirs, ours) = (pair.servers.0.dsn(), pair.servers.1.nodes().remove(0).dsn);
    let file = file.path().to_str().unwrap();
    let tables = r#"CREATE TABLE log (id serial, gone int, year int CHECK (year > 0), body text COLLATE "C" DEFAULT 'kept',
            PRIMARY KEY (id, year)) PARTITION BY RANGE (year);
        CREATE TABLE log_1 PARTITION OF log FOR VALUES FROM (MINVALUE) TO (2000); CREATE TABLE a_log PARTITION OF log DEFAULT;
        CREATE UNIQUE INDEX ON log (year, body); ALTER TABLE log DROP gone; COMMENT ON COLUMN log_1.body IS 'old';
        INSERT INTO log (year) VALUES (1998), (1999), (2020); CREATE VIEW early AS TABLE log_1"#;
    tokio::join!(pair.postgres.run(tables), pair.ours.run(tables));
    let compare = async || {
        for sql in [
            "SELECT relname, relkind, relispartition, relchecks, pg_get_partkeydef(oid) FROM pg_class WHERE relnamespace = 2200",
            "SELECT inhrelid::regclass, inhparent::regclass FROM pg_inherits",
            "SELECT partrelid::regclass, partstrat, partdefid::regclass, partattrs FROM pg_partitioned_table",
            "SELECT tablename, indexdef FROM pg_tables NATURAL JOIN (SELECT schemaname, tablename, indexdef FROM pg_indexes) i
                WHERE schemaname = 'public'",
            "SELECT table_name, table_type, column_name, is_nullable, column_default IS NULL
                FROM information_schema.tables NATURAL JOIN information_schema.columns WHERE table_schema = 'public'",
            "SELECT *, (SELECT count(*) FROM early), (SELECT count(*) FROM a_log) FROM log",
        ] {
            let (expected, found) = tokio::join!(answer(&pair.postgres, sql, false), answer(&pair.ours, sql, false));
            assert_eq!(expected.unwrap(), found.unwrap(), "{sql}");
        }
    };
    compare().await;
    for (option, rows) in [("--table=log_1", 2), ("--exclude-table-data=log_1", 1), ("--inserts", 3)] {
        run("pg_dump", &["--data-only", option, "-f", file, &ours]).await;
        assert_eq!(std::fs::read_to_string(file).unwrap().matches("kept").count(), rows, "{option}");
    }
    run("pg_dump", &["--no-owner", "--no-acl", "-f", file, &ours]).await;
    for (client, dsn) in [(&pair.postgres, &theirs), (&pair.ours, &ours)] {
        client.run("DROP TABLE log CASCADE").await;
        run("psql", &["-v", "ON_ERROR_STOP=1", "-1Xqf", file, dsn]).await;
    }
    compare().await;
}
