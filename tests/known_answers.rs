//! Answers that once differed from PostgreSQL's.

use tokio_postgres::SimpleQueryMessage;

use crate::harness::{Cluster, patiently};

/// Each statement, with the first value that PostgreSQL 15 gives, or its error.
const MENDED: &[(&str, &str)] = &[
    ("SELECT round(price / days * used, 2) FROM rents WHERE id = 1", "23.48"),
    ("SELECT (2::numeric(5,0) / 3)::text", "0.66666666666666666667"),
    ("SELECT (1::numeric(5,0) / 3 * 3)::text", "0.99999999999999999999"),
    (
        "SELECT abs(sum(d) / count(*)) < 1
         FROM (SELECT n * 1.37 / 7 - avg(n * 1.37 / 7) OVER () AS d FROM generate_series(1, 200) n) q",
        "t",
    ),
    ("SELECT variance(days) = variance(days::bigint) FROM rents", "t"),
    ("UPDATE totals SET total = total * 1.1; SELECT total FROM totals", "26.125"),
    ("UPDATE totals SET share = 0.37; SELECT share FROM totals", "0.37"),
    ("SELECT round(1 / 3e10 * 1e12, 12)", "33.333333333333"),
    ("SELECT count(*) FROM rents WHERE rate * rate = 0.0000123456789 * 0.0000123456789", "1"),
    ("SELECT 1.23456789012345e-7::float8::numeric = 0.000000123456789012345", "t"),
    ("SELECT power(1.05, 10) = 1.6288946267774414", "t"),
    ("SELECT (1 / 3.0 * 3 - 1) / 7 < 0", "t"),
    ("SELECT rate::text FROM rents WHERE id = 1", "1.50"),
    ("SELECT coalesce(price, 0)::text FROM rents WHERE id = 3", "0"),
    ("SELECT count(*) FROM rents WHERE price / 7e14 > 0", "2"),
    ("INSERT INTO rents (id, rate) SELECT 5, 1.0000000000000000001 / 3; SELECT count(*) FROM rents", "5"),
    (
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'totals'::regclass AND attnum = 1",
        "numeric",
    ),
    (
        "CREATE VIEW sums AS SELECT sum(price) FROM rents;
         SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'sums'::regclass",
        "numeric",
    ),
    ("SELECT k FROM (SELECT 1.5::numeric(2,1) AS k) a JOIN (SELECT rate AS k FROM rents) b USING (k)", "1.50"),
    ("SELECT k FROM (SELECT coalesce(price, price) AS k FROM rents) a JOIN (SELECT 8.1 AS k) b USING (k)", "8.1"),
    ("CREATE OR REPLACE VIEW sums AS SELECT sum(price * 1.5) FROM rents; SELECT * FROM sums", "35.625"),
];

/// Each output, with the precision and the scale that PostgreSQL 15 describes it with.
const DESCRIBED: &[(&str, Option<(i32, i32)>)] = &[
    ("price", Some((10, 2))),
    ("+price", None),
    ("price + 1", None),
    ("1.5", None),
    ("1.5::numeric(2,1)", Some((2, 1))),
    ("sum(price) OVER ()", None),
    ("round(price, 1)", None),
    ("coalesce(price, price)", Some((10, 2))),
    ("coalesce(price, 0.00)", None),
    ("nullif(price, 0)", Some((10, 2))),
    ("(SELECT price)", Some((10, 2))),
    ("(SELECT max(price) FROM rents)", None),
];

#[tokio::test]
async fn documented_differences_give_postgresql_s_answers() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for setup in [
        "CREATE TABLE rents (id int, price numeric(10, 2), days int, used int, rate numeric)",
        "INSERT INTO rents VALUES (1, 15.65, 14, 21, 1.50), (2, 8.10, 7, 18, 0.0000123456789),
            (3, NULL, 30, 14, 2), (4, 0, 1, 1, 0)",
        "CREATE TABLE totals AS SELECT sum(price) AS total, 0.0 AS share FROM rents",
    ] {
        client.run(setup).await;
    }
    for (sql, expected) in MENDED {
        let answer = match patiently(client.simple_query(sql)).await {
            Ok(messages) => messages.iter().find_map(|message| match message {
                SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
                _ => None,
            }),
            Err(error) => Some(error.code().unwrap().code().into()),
        };
        assert_eq!(answer.as_deref(), Some(*expected), "{sql}");
    }
    let outputs: Vec<_> = DESCRIBED.iter().map(|(output, _)| *output).collect();
    let statement = patiently(client.prepare(&format!("SELECT {} FROM rents", outputs.join(", ")))).await.unwrap();
    for (column, (output, expected)) in statement.columns().iter().zip(DESCRIBED) {
        let expected = expected.map_or(-1, |(precision, scale)| (precision << 16 | scale) + 4);
        assert_eq!(column.type_modifier(), expected, "{output}");
    }
}
