//! Rare queries whose answers are known to differ from PostgreSQL's.

use tokio_postgres::SimpleQueryMessage;

use crate::{
    harness::{Cluster, patiently},
    known_bug,
};

/// Each statement, with the first value that PostgreSQL 15 gives, or its error.
const ODDITIES: &[(&str, &str)] = &[
    ("SELECT variance(1 / n::float8) FROM generate_series(1, 3) n", "0.12037037037037035"),
    ("SELECT grouping('x'::text), 'x' FROM generate_series(1, 2) GROUP BY ROLLUP (2) ORDER BY 1", "0"),
    ("SELECT coalesce(generate_series(1, 2), 0)", "0A000"),
    ("SELECT generate_series(1, 2) > 1 AND true", "42804"),
    ("SELECT regexp_replace('aaa', '((a){1,1}?)a*', 'x')", "x"),
    ("SELECT current_role = current_user FROM (SELECT 'boss' AS \"current_role\") q", "t"),
];

#[tokio::test]
async fn rare_queries_give_postgresql_s_answers() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for (sql, expected) in ODDITIES {
        let answer = match patiently(client.simple_query(sql)).await {
            Ok(messages) => messages.iter().find_map(|message| match message {
                SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
                _ => None,
            }),
            Err(error) => Some(error.code().unwrap().code().into()),
        };
        known_bug::shows(&format!("{sql} gives {expected}"), answer.as_deref() == Some(expected));
    }
}
