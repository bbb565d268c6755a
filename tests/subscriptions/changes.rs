//! Every kind of change arrives as the source has made it.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::Pair;
use crate::{gauge::Gauge, harness::Cluster};

/// A value that the source stores apart from its row.
const LARGE: &str = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100))";

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn random_changes_leave_the_rows_that_the_source_has() {
    let tables = ["keyed", "by_index", "full_keyed", "keyless", "copied", "parted"];
    let columns = "a int NOT NULL, b text NOT NULL, n numeric, j json, large text";
    let pair = Pair::start(3, "CREATE TABLE unused (a int)").await;
    for table in &tables[..5] {
        let layout = match *table {
            "keyed" => ", PRIMARY KEY (a))",
            "full_keyed" => ", PRIMARY KEY (b, a))",
            "copied" => ") DISTRIBUTED REPLICATED",
            _ => ") DISTRIBUTED BY (b)",
        };
        pair.ours.run(&format!("CREATE TABLE {table} ({columns}{layout}")).await;
        pair.theirs.run(&format!("CREATE TABLE {table} ({columns})")).await;
    }
    pair.on_both(&format!(
        "CREATE TABLE parted ({columns}, PRIMARY KEY (a)) PARTITION BY RANGE (a);
         CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (20);
         CREATE TABLE high PARTITION OF parted DEFAULT"
    ))
    .await;
    pair.theirs
        .run(
            "ALTER TABLE keyed ADD PRIMARY KEY (a); ALTER TABLE copied ADD PRIMARY KEY (a);
             CREATE UNIQUE INDEX identity ON by_index (b, a); ALTER TABLE by_index REPLICA IDENTITY USING INDEX identity;
             ALTER TABLE full_keyed ADD PRIMARY KEY (a) DEFERRABLE, REPLICA IDENTITY FULL;
             ALTER TABLE keyless REPLICA IDENTITY FULL",
        )
        .await;
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let dice = &mut StdRng::seed_from_u64(seed);
    for round in 0..7 {
        for _ in 0..[40, 3, 300][round % 3] {
            let statements = Vec::from_iter((0..dice.random_range(1..4)).map(|_| {
                let table = *tables.choose(dice).unwrap();
                random_change(dice, table)
            }));
            if let Err(error) = pair.theirs.simple_query(&statements.join("; ")).await {
                assert_eq!(error.code().unwrap().code(), "23505");
            }
        }
        if round == 0 {
            pair.subscribe("p").await;
        }
        for table in tables {
            pair.agree_on(&format!("SELECT * FROM {table}")).await;
        }
    }
    assert_eq!(pair.shown("state, tables, copied_tables, error").await, "streaming|8|8|NULL");
}

fn random_change(dice: &mut StdRng, table: &str) -> String {
    let (a, other) = (dice.random_range(0..40), dice.random_range(0..40));
    let b = ["''", "'x'", "E'tab\\t\\\\N\\n'", "'ü'"].choose(dice).unwrap();
    let n = ["NULL", "1", "1.0", "1.00", "-7.25"].choose(dice).unwrap();
    let (j, large) =
        (["NULL", "'{}'", "'{ }'"].choose(dice).unwrap(), ["NULL", "'small'", LARGE].choose(dice).unwrap());
    let one = format!("(tableoid, ctid) = (SELECT tableoid, ctid FROM {table} WHERE a >= {a} ORDER BY a LIMIT 1)");
    let twice = if table == "keyless" { ", generate_series(1, 3)" } else { "" };
    match dice.random_range(0..100) {
        0..35 => {
            format!("INSERT INTO {table} SELECT {a}, {b}, {n}::numeric, {j}::json, {large} FROM (SELECT) one{twice}")
        }
        35..50 => format!("UPDATE {table} SET n = {n}, j = {j} WHERE a BETWEEN {a} AND {a} + 5"),
        50..60 => format!("UPDATE {table} SET large = {large} WHERE {one}"),
        60..75 => format!("UPDATE {table} SET a = {other} WHERE {one}"),
        75..82 => format!("UPDATE {table} SET b = {b} WHERE {one}"),
        82..86 if table == "full_keyed" => format!("UPDATE {table} SET a = 39 - a"),
        82..86 => format!("UPDATE {table} SET a = a + 1000; UPDATE {table} SET a = 1039 - a"),
        86..96 => format!("DELETE FROM {table} WHERE {one}"),
        96..99 => format!("DELETE FROM {table} WHERE a % 5 = {a}"),
        _ => format!("TRUNCATE {table}"),
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn values_keep_their_meaning_and_publications_choose_rows_columns_and_changes() {
    let pair = Pair::start(
        2,
        r#"CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE SCHEMA "My shop";
           CREATE TABLE "My shop"."it's" ("Key" mood PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY, f float8, r real,
               d date, t timestamptz, i interval, y bytea, u uuid, c char(3), m mood[], j jsonb, o bool, x numeric(8,2));
           CREATE TABLE child (id int PRIMARY KEY, parent mood REFERENCES "My shop"."it's" ON DELETE CASCADE);
           CREATE TABLE log (id int PRIMARY KEY, v int)"#,
    )
    .await;
    pair.ours.run("CREATE TABLE part (id int PRIMARY KEY, v int, own serial, note text DEFAULT 'new')").await;
    pair.theirs
        .run(
            r#"ALTER ROLE reader SET DateStyle = 'SQL, DMY'; ALTER ROLE reader SET extra_float_digits = -5;
               ALTER ROLE reader SET IntervalStyle = sql_standard;
               CREATE TABLE part (id int PRIMARY KEY, v int, secret text); INSERT INTO part VALUES (1, 1), (20, 2), (-1, 0);
               CREATE PUBLICATION whole FOR TABLE "My shop"."it's", child, part (id, v) WHERE (id > 10);
               CREATE PUBLICATION "Low" FOR TABLE part (id, v) WHERE (id < 0);
               CREATE PUBLICATION no_inserts FOR TABLE log WITH (publish = 'update, delete');
               INSERT INTO log VALUES (1, 1), (2, 2)"#,
        )
        .await;
    let insert = |key| {
        format!(
            r#"INSERT INTO "My shop"."it's" VALUES ('{key}', DEFAULT, 0.1::float8 + 0.2, 'NaN', '2020-03-04',
               '2020-03-04 05:06:07.123456+09', '-1 day +2 hours', '\x00ff', gen_random_uuid(), 'a', '{{sad,NULL}}',
               '{{"a": [1.0]}}', true, 1.5)"#
        )
    };
    pair.theirs.run(&format!("{}; INSERT INTO child VALUES (1, 'sad')", insert("sad"))).await;
    pair.subscribe(r#"whole, "Low", no_inserts"#).await;
    let every = r#"SELECT * FROM "My shop"."it's""#;
    pair.agree_on(every).await;
    pair.ours.run("UPDATE part SET note = 'ours'").await;

    pair.theirs
        .run(&format!(
            r#"{}; UPDATE "My shop"."it's" SET id = DEFAULT; DELETE FROM "My shop"."it's" WHERE "Key" = 'sad';
               UPDATE part SET v = 7; UPDATE part SET id = 30 WHERE id = 1; UPDATE part SET id = 2 WHERE id = -1;
               DELETE FROM log WHERE id = 1; INSERT INTO log VALUES (1, 5), (3, 3); DELETE FROM log WHERE id = 1;
               UPDATE log SET v = 9"#,
            insert("glad")
        ))
        .await;
    pair.agree_on(every).await;
    assert_eq!(pair.ours.row("SELECT count(*) FROM child").await, "0");
    assert_eq!(pair.ours.rows("SELECT id, v, own > 2, note FROM part ORDER BY 1").await, ["20|7|f|ours", "30|7|t|new"]);
    assert_eq!(pair.ours.rows("SELECT * FROM log").await, ["2|9"]);
    assert_eq!(pair.ours.row("SELECT count(*) FROM log").await, "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_transaction_that_is_larger_than_a_node_arrives_at_once() {
    let cluster = Cluster::start_with(3, "--memory 128MiB --threads 2").await;
    let pair = Pair::with(cluster, "CREATE TABLE t (id int PRIMARY KEY, v int, pad text)").await;
    pair.theirs.run("INSERT INTO t SELECT i, 0, '' FROM generate_series(1, 1000) i").await;
    pair.subscribe("p").await;
    let query = "SELECT count(*), sum(v), sum(length(pad)) FROM t";
    pair.agree_on(query).await;
    let gauge = Gauge::start(&pair.cluster);
    pair.theirs
        .run(
            "INSERT INTO t SELECT i, 1, repeat(md5(i::text), 32) FROM generate_series(1001, 161000) i;
             UPDATE t SET v = v + 1, id = -id WHERE id % 10 = 0; DELETE FROM t WHERE id % 10 = 1",
        )
        .await;
    let expected = pair.theirs.row(query).await;
    crate::harness::eventually("it has arrived", async || {
        let seen = pair.ours.row(query).await;
        assert!(seen == "1000|0|0" || seen == expected, "{seen}");
        seen == expected
    })
    .await;
    gauge.assert_within(128);
}
