//! Which queries a derived table answers, and that not one digit of their answers changes.

use crate::{
    derived::{connect, is_derived},
    harness::{Client, Cluster, eventually},
};

/// Shop 1 occurs twice, and sales have shops that do not exist or are NULL.
const TABLES: &str = "
    CREATE TABLE sales (id int NOT NULL, shop int, day date NOT NULL, units smallint, price numeric(8,2), exact numeric, weight float8)
        DISTRIBUTED BY (id);
    INSERT INTO sales SELECT n, nullif(n % 7, 6), DATE '2026-01-30' + n % 4, nullif(n % 5, 4), nullif(n % 3, 0) * 1.25, n % 2, n
        FROM generate_series(1, 300) n;
    CREATE TABLE shops (shop int, kind text, rent numeric(6,1), staff int) DISTRIBUTED BY (shop);
    INSERT INTO shops VALUES (0, 'a', 1.5, 2), (1, 'a', NULL, 3), (1, 'b', 7, 0), (2, NULL, 2.5, NULL), (3, 'c', 4, 1);
    PAUSE DERIVED TABLES";

/// A shop comes with its sales, a shop loses its last match and another gets its first, and groups lose all rows or all prices.
const WRITES: &str = "
    INSERT INTO shops VALUES (9, 'new', 1, 1), (4, 'a', 3, 5);
    INSERT INTO sales VALUES (1000, 9, '2026-03-01', 2, 9.99, 1.000, 0), (1001, 1, '2026-02-01', NULL, NULL, NULL, 0);
    DELETE FROM shops WHERE shop = 0;
    DELETE FROM sales WHERE shop = 3 OR units = 0;
    UPDATE sales SET price = NULL WHERE shop = 2";

const BY_SHOP: &str = "SELECT shop, day, sum(units), avg(price), sum(units * price) FROM sales GROUP BY 1, 2";

/// Each query has the answer of the base tables before the writes, after them and after a refresh. Only the `served` read the table.
async fn check(client: &Client, definition: &str, served: &[&str], not_served: &[&str]) {
    client.run("DROP DERIVED TABLE IF EXISTS d; DROP TABLE IF EXISTS sales, shops").await;
    client.run(TABLES).await;
    for step in [&format!("CREATE DERIVED TABLE d AS {definition}"), WRITES, "REFRESH DERIVED TABLE d"] {
        client.run(step).await;
        for sql in served.iter().chain(not_served) {
            assert_eq!(is_derived(client, sql).await, served.contains(sql), "{sql}\nafter {step}");
        }
    }
}

#[tokio::test]
async fn a_rollup_serves_coarser_groups_and_conditions_on_its_keys() {
    let cluster = Cluster::start(2).await;
    let served = [
        BY_SHOP,
        "SELECT count(*), count(price), sum(price), avg(units) FROM sales",
        "SELECT count(*), sum(price) FROM sales WHERE shop = 3",
        "SELECT date_trunc('month', day), sum(price) FROM sales WHERE shop IS NULL OR shop > 1 GROUP BY 1 HAVING count(*) > 1",
        "SELECT DISTINCT shop FROM sales",
        "SELECT min(shop), max(day), count(DISTINCT shop), count(DISTINCT day), sum(shop), sum(units) FROM sales",
        "SELECT shop, sum(price) FILTER (WHERE day > '2026-01-31'), sum(CASE WHEN shop = 2 THEN 1 ELSE 0 END) FROM sales GROUP BY 1",
        "SELECT shop, day, sum(price) FROM sales GROUP BY GROUPING SETS (shop, day)",
        "SELECT shop, day, sum(price), count(*) FROM sales GROUP BY ROLLUP (shop, day)",
        "WITH t AS (SELECT day, sum(price) AS p FROM sales GROUP BY 1) SELECT a.day, a.p - b.p FROM t a JOIN t b ON a.day = b.day + 1",
        "SELECT kind, (SELECT sum(price) FROM sales WHERE shop = shops.shop) FROM shops",
    ];
    let not_served = [
        "SELECT sum(price) FROM sales WHERE units > 1",
        "SELECT shop, max(price) FROM sales GROUP BY 1",
        "SELECT sum(shop::float8) FROM sales",
        "SELECT count(*) FROM sales WHERE random() < 2",
    ];
    check(&connect(&cluster, 1).await, BY_SHOP, &served, &not_served).await;
}

#[tokio::test]
async fn other_tables_join_a_rollups_keys_whether_or_not_those_are_unique() {
    let cluster = Cluster::start(2).await;
    let served = [
        "SELECT kind, count(*), sum(price), sum(rent), avg(staff), count(rent), max(rent) FROM sales JOIN shops USING (shop) GROUP BY 1",
        "SELECT kind, count(*), sum(staff::bigint), sum(units) FROM sales LEFT JOIN shops USING (shop) GROUP BY 1",
        "SELECT day, sum(price) FROM sales WHERE shop IN (SELECT shop FROM shops) GROUP BY 1",
        "SELECT day, sum(price) FROM sales WHERE shop NOT IN (SELECT shop FROM shops) GROUP BY 1",
        "SELECT count(*) FROM sales s, shops t WHERE s.shop < t.shop",
    ];
    let not_served = [
        "SELECT sum(price * staff) FROM sales JOIN shops USING (shop)",
        "SELECT kind, count(*) FROM sales FULL JOIN shops USING (shop) GROUP BY 1",
    ];
    check(&connect(&cluster, 1).await, BY_SHOP, &served, &not_served).await;
}

#[tokio::test]
async fn a_stored_join_serves_only_the_same_kind_of_join() {
    let cluster = Cluster::start(2).await;
    let joins = [
        "SELECT day, count(*), sum(price) FROM sales JOIN shops USING (shop) GROUP BY 1",
        "SELECT day, count(*), sum(price) FROM sales LEFT JOIN shops USING (shop) GROUP BY 1",
        "SELECT day, count(*), sum(price) FROM sales s WHERE EXISTS (SELECT FROM shops WHERE shop = s.shop) GROUP BY 1",
        "SELECT day, count(*), sum(price) FROM sales s WHERE NOT EXISTS (SELECT FROM shops WHERE shop = s.shop) GROUP BY 1",
    ];
    for join in joins {
        let others = Vec::from_iter(joins.into_iter().filter(|&other| other != join));
        check(&connect(&cluster, 1).await, join, &[join], &others).await;
    }
}

#[tokio::test]
async fn a_deleted_row_leaves_neither_its_scale_nor_an_error_behind() {
    let cluster = Cluster::start(1).await;
    let client = connect(&cluster, 1).await;
    let (sums, shares) =
        ("SELECT sum(exact) FROM sales", "SELECT 12 / units, count(*) FROM sales WHERE 6 / units > 1 GROUP BY 1");
    client.run(TABLES).await;
    client.run("INSERT INTO sales (id, day, exact) VALUES (0, '2026-01-01', 0.00001)").await;
    client.run(&format!("CREATE DERIVED TABLE sums AS {sums}")).await;
    client.run("CREATE DERIVED TABLE by_units AS SELECT units, count(*) FROM sales GROUP BY 1").await;
    assert!(is_derived(&client, sums).await);
    client.run("DELETE FROM sales WHERE id = 0 OR units = 0").await;
    assert!(!is_derived(&client, sums).await && is_derived(&client, shares).await);
    client.run("REFRESH DERIVED TABLE sums; REFRESH DERIVED TABLE by_units").await;
    assert!(is_derived(&client, sums).await && is_derived(&client, shares).await);

    for inexact in
        ["sum(weight) FROM sales", "exact, count(*) FROM sales GROUP BY 1", "count(*) FROM sales WHERE random() < 0.5"]
    {
        assert_eq!(client.state(&format!("CREATE DERIVED TABLE d AS SELECT {inexact}")).await, "0A000");
    }
}

#[tokio::test]
async fn a_rollup_serves_no_query_of_another_time_or_time_zone() {
    let cluster = Cluster::start(1).await;
    let client = connect(&cluster, 1).await;
    let (days, past) =
        ("SELECT at::date, count(*) FROM events GROUP BY 1", "SELECT sum(n) FROM events WHERE at < now()");
    client.run("CREATE TABLE events AS SELECT n, to_timestamp(n * 3000) AS at FROM generate_series(1, 200) n").await;
    client.run(&format!("CREATE DERIVED TABLE days AS {days}; CREATE DERIVED TABLE past AS {past}")).await;
    assert!(is_derived(&client, days).await && !is_derived(&client, past).await);
    client.run("SET TIME ZONE 'Asia/Tokyo'").await;
    assert!(!is_derived(&client, days).await);
}

#[tokio::test]
async fn a_sum_that_outgrows_its_narrow_column_is_still_exact() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let facts =
        "SELECT n AS id, n % 50 AS day, (n % 900 / 4.0)::numeric(30,2) AS price FROM generate_series(1, 400000) n";
    client.run(&format!("CREATE TABLE facts AS {facts} DISTRIBUTED BY (id)")).await;
    client.run("ANALYZE facts").await;
    let query = |day: usize| format!("SELECT sum(price) FROM facts WHERE day >= {day} AND md5(id::text) > '1'");
    let mut asked = 0;
    let is_built = async || {
        asked += 1;
        client.run(&query(asked % 10)).await;
        client.row("SELECT count(*) FROM shardline.derived").await != "0"
    };
    eventually("a table is built", is_built).await;
    let refresh = format!("REFRESH DERIVED TABLE {}", client.row("SELECT name FROM shardline.derived").await);
    client.run("PAUSE DERIVED TABLES; DELETE FROM facts WHERE id < 100").await;
    client.run(&refresh).await;
    assert!(is_derived(&client, &query(3)).await);
    client.run("INSERT INTO facts VALUES (1, 7, 1e25)").await;
    assert_eq!(client.state(&refresh).await, "22003");
    assert!(is_derived(&client, &query(3)).await);
}

#[tokio::test]
async fn deleted_rows_keep_their_nulls_after_the_column_has_become_not_null() {
    let cluster = Cluster::start(1).await;
    let (client, priced) = (connect(&cluster, 1).await, "SELECT count(*) FROM sales WHERE price IS NOT NULL");
    client.run(TABLES).await;
    client.run(&format!("CREATE DERIVED TABLE d AS {priced}; CREATE BOOKMARK b")).await;
    client.run("UPDATE sales SET price = 0 WHERE price IS NULL").await;
    client.run("ALTER TABLE sales ALTER price SET NOT NULL").await;
    assert!(is_derived(&client, priced).await);
    assert_eq!(
        client.row("SELECT count(*) FROM shardline.deleted_rows('sales', 'b') WHERE price IS NOT NULL").await,
        "0"
    );
    client.run("REFRESH DERIVED TABLE d").await;
    assert!(is_derived(&client, priced).await);
}
