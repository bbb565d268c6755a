//! Joins that would never end if every pair were tried, and the rewrites that spare a query work.

use crate::{gauge::Gauge, harness::Cluster, memory::SMALLEST};

#[tokio::test]
async fn searched_joins_spill_within_the_budget_and_show_in_explain() {
    let cluster = Cluster::start_with(2, SMALLEST).await;
    let gauge = Gauge::start(&cluster);
    let client = cluster.connect(1).await;
    let columns = "i, i % 2 AS k, i + 3 AS later, nullif(i, 7) AS n, i * 7919::bigint % 1000000 AS mixed";
    client.run(&format!("CREATE TABLE t AS SELECT {columns} FROM generate_series(0, 999999) i; ANALYZE t")).await;
    let before = "FROM t b WHERE b.mixed < a.i";
    for (query, shown, answer) in [
        ("SELECT count(*) FROM t a JOIN t b ON a.mixed >= b.i AND a.mixed < b.later", "searches", "2999997"),
        (
            "SELECT count(a.i), count(b.i), count(*) FROM t a FULL JOIN t b ON a.k = b.k AND a.i > b.i AND a.i < b.later",
            "searches",
            "1000000|1000000|1000002",
        ),
        // With only one inequality, the least value would stand for all rows.
        (&format!("SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT {before} AND b.later > a.k)"), "searches", "1"),
        (&format!("SELECT sum(a.i - (SELECT max(mixed) {before})) FROM t a"), "nearest 1 by", "999999"),
        (
            &format!(
                "SELECT sum(a.i - mixed_too) FROM t a, LATERAL (SELECT mixed AS mixed_too {before} ORDER BY mixed DESC, b.k LIMIT 2) l"
            ),
            "nearest 2 with ties",
            "2999995",
        ),
        (
            "SELECT count(*) FROM t a JOIN t b ON b.mixed < a.i WHERE NOT EXISTS (SELECT FROM t x WHERE x.mixed < a.i AND x.mixed > b.mixed)",
            "nearest 1 with ties",
            "999999",
        ),
        ("SELECT count(*) FROM t a LEFT JOIN t b ON a.i = b.n OR a.i = b.i OR a.later = b.i", "Union all", "1999997"),
        ("SELECT count(*) FROM t WHERE (later, k) NOT IN (SELECT n, k FROM t)", "searches", "500000"),
        ("SELECT count(*) FROM t a WHERE later NOT IN (SELECT n FROM t b WHERE b.k = a.k)", "searches", "500000"),
    ] {
        // The arms of an OR are shuffled, and then each node's part would fit.
        if shown == "Union all" {
            client.run("SET shardline.query_memory = '2MB'").await;
        }
        let plan = client.rows(&format!("EXPLAIN {query}")).await.join("\n");
        assert!(plan.contains(shown), "{query}\n{plan}");
        assert_eq!(client.row(query).await, answer, "{query}");
        let spilled = format!("SELECT bytes_spilled > 0 FROM shardline.queries WHERE query = '{query}'");
        assert_eq!(client.row(&spilled).await, "t", "{query}");
        client.run("RESET shardline.query_memory").await;
    }
    assert_eq!(client.row(&format!("SELECT count(*) FROM t a WHERE NOT EXISTS (SELECT {before})")).await, "1");
    gauge.assert_within(64);
}

#[tokio::test]
async fn rewrites_show_in_explain_and_keep_the_answers() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    let columns = "i, i / 5 AS basket, i % 100 AS day, i % 3 AS shop";
    client.run(&format!("CREATE TABLE sales AS SELECT {columns} FROM generate_series(0, 299999) i")).await;
    client.run("CREATE TABLE days AS SELECT i AS id, i / 2 AS week FROM generate_series(0, 99) i; ANALYZE").await;
    let week = |more| format!("(SELECT count(*) FROM sales, days WHERE {more})");
    let first = week("day = id AND week = 1");
    let of_two_shops =
        "(SELECT sum(id) FROM days, generate_series(1, 2) n, sales WHERE shop = n AND week = 1 AND id = day)";
    for (query, scans, answer) in [
        (format!("SELECT {first}, {of_two_shops}"), 1, "6000|10000"),
        (format!("SELECT {first}, {}", week("day = id AND week = 2")), 2, "6000|6000"),
        (format!("SELECT {first}, {}", week("basket = id AND week = 1")), 2, "6000|10"),
        (format!("SELECT {0}, {0}", week("day = id AND week = 1 AND random() < 2 + i")), 1, "6000|6000"),
    ] {
        let plan = client.rows(&format!("EXPLAIN ANALYZE {query}")).await.join("\n");
        assert_eq!(plan.matches("Scan sales").count(), scans, "{query}\n{plan}");
        assert_eq!(plan.matches("random()").count(), query.matches("random()").count(), "{plan}");
        assert_eq!(client.row(&query).await, answer, "{query}");
    }
    for (query, shown, answer) in [
        (
            "SELECT sum(i) FROM (SELECT i, rank() OVER (PARTITION BY shop ORDER BY i) r FROM sales) q WHERE r <= 2",
            "Partial top 2",
            "15",
        ),
        ("SELECT max(x.i) FROM sales x JOIN sales y ON x.basket = y.basket AND x.day < y.day", "Semi join", "299998"),
        (
            "SELECT count(*) FROM sales, days WHERE day = id AND week = (SELECT week FROM days WHERE id = 4)",
            "IN (0, 1)",
            "6000",
        ),
    ] {
        let plan = client.rows(&format!("EXPLAIN {query}")).await.join("\n");
        assert!(plan.contains(shown), "{query}\n{plan}");
        assert_eq!(client.row(query).await, answer, "{query}");
    }
}
