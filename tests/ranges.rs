//! Sorts and windows that many nodes share, and the latest row of each key.

use crate::harness::{Client, Cluster};

/// Half of the rows have one `hot` value, and each other column has NULLs and ties.
const ROWS: &str = "CREATE TABLE t AS SELECT n AS id, CASE WHEN n % 2 = 0 THEN 7 ELSE nullif(n % 900, 1) END AS hot,
    (ARRAY['NaN', '-0', '0', 'Infinity', NULL, (n % 50)::text])[1 + n % 6]::float8 AS float,
    CASE WHEN n % 11 > 0 THEN repeat('é', (n % 3 * 9)::int) || chr((65 + n % 58)::int) || n % 300 END AS word,
    round(nullif(n % 40, 3) / 8.0, (n % 4)::int) AS amount, rpad('a', (n % 4)::int, ' b')::char(3) AS padded, md5(n::text) AS note
    FROM generate_series(1::bigint, 30000) n DISTRIBUTED BY (id); ANALYZE t";

async fn start() -> (Cluster, Client) {
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(2).await;
    client.run(ROWS).await;
    client.run("SET shardline.size_scale = 1000; SET shardline.reuse = off").await;
    (cluster, client)
}

/// The plan, once the answer has been found to be the same without the technique.
async fn plan_with(client: &Client, technique: &str, sql: &str) -> String {
    client.run(&format!("SET shardline.without = {technique}")).await;
    let expected = client.rows(sql).await;
    client.run("RESET shardline.without").await;
    assert!(client.rows(sql).await == expected, "{sql}");
    let plan = client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.join("\n");
    assert!(plan.lines().any(|line| line.starts_with("Techniques:") && line.contains(technique)), "{sql}\n{plan}");
    plan
}

#[tokio::test]
async fn a_sort_by_ranges_gives_the_order_that_one_node_does() {
    let (_cluster, client) = start().await;
    for key in ["hot", "float", "word", "word COLLATE \"C\"", "amount", "padded", "note"] {
        for direction in ["", "DESC", "NULLS FIRST"] {
            let sql = format!("SELECT id, {key}, id FROM t ORDER BY {key} {direction}, id");
            assert!(plan_with(&client, "ranges", &sql).await.contains("Shuffle by ranges: 4 -> 4 nodes"));
        }
    }
    plan_with(&client, "ranges", "SELECT hot FROM t ORDER BY 1").await;
    plan_with(&client, "ranges", "SELECT note FROM t ORDER BY word, id").await;
}

#[tokio::test]
async fn a_window_in_pieces_gives_what_it_does_on_one_node() {
    let (_cluster, client) = start().await;
    for partition in ["", "PARTITION BY hot", "PARTITION BY float = 0, padded IS NULL"] {
        for key in ["hot", "float DESC", "word", "amount NULLS FIRST", "padded"] {
            let sql = format!(
                "SELECT id, rank() OVER peers, cume_dist() OVER peers, sum(amount) OVER peers, min(word) OVER peers,
                        row_number() OVER rows, ntile(13) OVER rows, count(word) OVER rows
                 FROM t WINDOW peers AS ({partition} ORDER BY {key}), rows AS ({partition} ORDER BY {key}, id) ORDER BY id"
            );
            assert!(plan_with(&client, "ranges", &sql).await.contains("total of earlier pieces"), "{sql}");
        }
    }
}

#[tokio::test]
async fn no_node_gets_a_hot_keys_whole_window_and_totals_move_no_row() {
    let (_cluster, client) = start().await;
    let numbered =
        "SELECT sum(n * id) FROM (SELECT id, row_number() OVER (PARTITION BY hot ORDER BY note) AS n FROM t) q";
    let plan = plan_with(&client, "ranges", numbered).await;
    let shuffle = plan.lines().find(|line| line.contains("Shuffle by ranges")).unwrap();
    let busiest = shuffle.split_once("most on").unwrap().1.split([':', 'K']).nth(1).unwrap();
    assert!(busiest.trim().parse::<f64>().unwrap() < 12.0, "{plan}");

    let shares = "SELECT sum(total) FROM (SELECT sum(id) OVER (PARTITION BY padded) AS total FROM t) q";
    assert!(!plan_with(&client, "ranges", shares).await.contains("Shuffle"));
}

#[tokio::test]
async fn the_latest_rows_of_keys_stay_where_they_are() {
    let (_cluster, client) = start().await;
    client.run("UPDATE t SET hot = 8 WHERE id % 5 = 0; DELETE FROM t WHERE id % 7 = 0").await;
    client.run("BEGIN; INSERT INTO t (id, note) VALUES (40000, 'uncommitted'), (40001, 'too')").await;
    let sql = "SELECT count(*), sum(id), max(note), min(note || word), max(word), sum(amount), max(padded)
               FROM (SELECT DISTINCT ON (id - id / 9) * FROM t ORDER BY id - id / 9, id DESC) q";
    assert!(plan_with(&client, "late_columns", sql).await.contains("First row by"));
}

#[tokio::test]
async fn dense_ranks_and_neighbours_reach_across_pieces() {
    let (_cluster, client) = start().await;
    for partition in ["", "PARTITION BY hot", "PARTITION BY float = 0, padded IS NULL"] {
        for key in ["hot", "float DESC", "word", "amount NULLS FIRST"] {
            let sql = format!(
                "SELECT id, dense_rank() OVER peers, rank() OVER peers, lag(word) OVER rows, lead(amount) OVER rows,
                        lag(hot, 1, -id) OVER rows, lead(float, 1, 0.5) OVER rows, sum(hot) OVER rows
                 FROM t WINDOW peers AS ({partition} ORDER BY {key}), rows AS ({partition} ORDER BY {key}, id) ORDER BY id"
            );
            let plan = plan_with(&client, "ranges", &sql).await;
            assert!(plan.contains("groups of earlier pieces") && plan.contains("of the next piece"), "{plan}");
        }
    }
}

/// Each row also has two long texts that hardly compress.
async fn start_wide() -> (Cluster, Client) {
    let (cluster, client) = start().await;
    let wide = "SELECT id, nullif(id % 29000, 5)::text AS key, note || md5(note) AS a, md5(-id || note) || md5(id || note) AS b";
    client.run(&format!("CREATE TABLE w AS {wide} FROM t DISTRIBUTED BY (a); ANALYZE w")).await;
    (cluster, client)
}

#[tokio::test]
async fn a_windows_results_return_to_wide_rows() {
    let (_cluster, client) = start_wide().await;
    let sql = "SELECT sum(n * id), max(a || n), min(b || before)
               FROM (SELECT *, rank() OVER x AS n, lag(id) OVER x AS before FROM w WINDOW x AS (PARTITION BY key ORDER BY id)) q";
    assert!(plan_with(&client, "late_columns", sql).await.contains("Send to the node that asked"));
}

#[tokio::test]
async fn wide_rows_ask_for_a_match_by_their_keys_alone() {
    let (_cluster, client) = start_wide().await;
    let exists = |shift| format!("EXISTS (SELECT FROM t WHERE (t.id + {shift})::text = w.key)");
    for test in [format!("NOT {}", exists(300)), exists(300), format!("({} OR id % 9 = 0)", exists(20000))] {
        let sql = format!("SELECT count(*), count(key), max(a || b), min(b) FROM w WHERE {test}");
        assert!(plan_with(&client, "fetching", &sql).await.contains("Send to the node that asked"));
    }
}
