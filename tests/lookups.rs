//! Selective queries: point plans, the indexes that scans build for their keys, and CLUSTER BY.

use std::collections::BTreeSet;

use crate::harness::{Client, Cluster};

const SHOP: &str = "
    CREATE TABLE orders AS SELECT i::bigint AS id, nullif(i % 5000, 7) AS customer, i % 300 AS store, (i % 97)::numeric(8,2) AS amount,
        'note ' || i AS note FROM generate_series(1, 200000) i DISTRIBUTED BY (id);
    CREATE TABLE lines AS SELECT i / 2 AS order_id, i % 2 AS line, 'p' || i % 900 AS product
        FROM generate_series(2, 400001) i DISTRIBUTED BY (order_id);
    CREATE TABLE customers AS SELECT i::bigint AS id, 'c' || i AS name FROM generate_series(1, 4990) i DISTRIBUTED BY (id);
    CREATE TABLE prices AS SELECT 'p' || i / 2 AS product, i % 2 AS line, i AS cents
        FROM generate_series(0, 1700) i DISTRIBUTED BY (product, line);
    CREATE TABLE stores AS SELECT i AS id, 's' || i % 7 AS kind FROM generate_series(0, 299) i DISTRIBUTED REPLICATED;
    ANALYZE orders; ANALYZE lines; ANALYZE customers; ANALYZE prices; ANALYZE stores";

/// Each has `@` for a key.
const SHAPES: [&str; 8] = [
    "SELECT o.note, c.name, l.line, p.cents FROM orders o JOIN lines l ON l.order_id = o.id LEFT JOIN customers c ON c.id = o.customer
     LEFT JOIN prices p ON p.product = l.product AND p.line = l.line WHERE o.id = @ ORDER BY 1, 2, 3, 4",
    "SELECT o.id, o.note, l.product FROM orders o LEFT JOIN lines l ON l.order_id = o.id AND l.line = 0
     WHERE o.customer = @ ORDER BY o.id DESC LIMIT 5 OFFSET 2",
    "SELECT s.kind, count(*), sum(o.amount) FROM customers c JOIN orders o ON o.customer = c.id JOIN stores s ON s.id = o.store
     WHERE c.name = 'c@' GROUP BY 1 ORDER BY 1",
    "SELECT c.name, (SELECT max(o.id) FROM orders o WHERE o.customer = c.id) FROM customers c WHERE c.id IN (@, 7, 4000) ORDER BY 1",
    "SELECT name FROM customers WHERE id IN (SELECT customer FROM orders WHERE id BETWEEN @ AND @ + 9) ORDER BY 1",
    "SELECT id FROM orders o WHERE customer = @ AND NOT EXISTS (SELECT 1 FROM lines l WHERE l.order_id = o.id AND l.product < 'p5') ORDER BY 1",
    "SELECT count(*), count(DISTINCT b.id) FROM orders a JOIN orders b ON b.customer = a.store WHERE a.customer = @",
    "SELECT id, amount FROM orders WHERE note = 'note @' OR note = 'note 77' ORDER BY 1",
];

async fn shop(nodes: usize) -> (Cluster, Client) {
    let cluster = Cluster::start(nodes).await;
    let client = cluster.connect(1).await;
    client.run(SHOP).await;
    (cluster, client)
}

/// A plan with exchanges has no run-time keys, and the disguised literals give it no others.
async fn compare(client: &Client, plain: &Client, keys: impl Iterator<Item = u32>) {
    for key in keys {
        for shape in SHAPES {
            let disguised = shape
                .replace(" = @", " + 0 = @")
                .replace("name = ", "name || '' = ")
                .replace("note = ", "note || '' = ");
            let [sql, disguised] = [shape, &disguised].map(|sql| sql.replace('@', &key.to_string()));
            assert_eq!(client.rows(&sql).await, plain.rows(&disguised).await, "{sql}");
        }
    }
}

#[tokio::test]
async fn lookups_agree_with_scans_while_rows_change_and_a_node_is_lost() {
    let (cluster, client) = shop(5).await;
    let plain = cluster.connect(2).await;
    plain.run("SET shardline.join_strategy = shuffle").await;
    let plan = client.rows(&format!("EXPLAIN {}", SHAPES[1].replace('@', "12"))).await.join("\n");
    assert!(plan.contains("point_lookups"), "{plan}");
    // The table's sample is random, and with some an ordinary plan moves less for the self-join.
    client.run("SET shardline.join_strategy = lookup").await;
    for shape in SHAPES {
        let plan = client.rows(&format!("EXPLAIN ANALYZE {}", shape.replace('@', "12"))).await.join("\n");
        assert!(plan.contains("point_lookups") && !plan.contains("Stage 2"), "{plan}");
    }
    compare(&client, &plain, 1..25).await;

    let old = cluster.connect(3).await;
    let before = old.rows("BEGIN; SELECT id, note FROM orders WHERE customer = 9 ORDER BY 1").await;
    client.run("DELETE FROM orders WHERE id % 3 = 0; DELETE FROM lines WHERE order_id IN (4, 5, 5008)").await;
    client.run("UPDATE orders SET customer = 10, note = 'moved' WHERE customer = 9").await;
    compare(&client, &plain, 3..12).await;
    assert_eq!(old.rows("SELECT id, note FROM orders WHERE customer = 9 ORDER BY 1").await, before);
    old.run("COMMIT").await;

    client.run("ALTER TABLE orders ADD COLUMN tag int; BEGIN; INSERT INTO orders VALUES (0, 11, 1, 1, 'own', 5)").await;
    client.run("DELETE FROM orders WHERE customer = 11 AND id > 11").await;
    assert_eq!(client.row("SELECT count(*) + 10 * count(tag) FROM orders WHERE customer = 11").await, "12");
    client.run("COMMIT").await;

    cluster.kill([4]).await;
    compare(&client, &plain, 10..13).await;
}

#[tokio::test]
async fn a_point_plan_that_meets_many_rows_gives_way_to_an_ordinary_one() {
    let (_cluster, client) = shop(4).await;
    // The first has too much to fetch. The second fetches little, and its join explodes.
    for sql in [
        "SELECT count(*), max(o.note || c.name) FROM orders o JOIN customers c ON c.id = o.customer WHERE o.store < 200",
        "SELECT count(*), max(a.id * b.id) FROM orders a JOIN orders b ON a.store = b.store WHERE a.store = 5",
    ] {
        client.run("SET shardline.adaptive = off").await;
        let expected = client.row(sql).await;
        client.run("SET shardline.adaptive = on; SET shardline.estimate_scale = 0.0001").await;
        assert!(client.rows(&format!("EXPLAIN {sql}")).await.join("\n").contains("point_lookups"));
        let ran = client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.join("\n");
        assert!(ran.contains("a point plan met too many rows") && !ran.contains("Fetch"), "{ran}");
        assert_eq!(client.row(sql).await, expected);
    }
}

#[tokio::test]
async fn loads_and_compaction_store_a_clustered_table_in_order() {
    let cluster = Cluster::on_files_with(1, "--threads 1").await;
    let client = cluster.connect(1).await;
    // One worker reads a replicated table in the order in which it is stored.
    let runs = async || {
        let keys: Vec<u32> = client.rows("SELECT k FROM t").await.iter().map(|key| key.parse().unwrap()).collect();
        (keys.len(), keys.chunk_by(|one, next| one <= next).count())
    };
    let insert = |rows| format!("INSERT INTO t SELECT i, i * 7919 % 1000 FROM generate_series(1, {rows}) i");
    client.run(&format!("CREATE TABLE t (id int, k int) DISTRIBUTED REPLICATED; {}", insert(20_000))).await;
    assert!(runs().await.1 > 1000);
    client.run("ALTER TABLE t CLUSTER BY (k)").await;
    assert_eq!(runs().await, (20_000, 1));
    client.run("TRUNCATE t").await;
    for _ in 0..4 {
        client.run(&insert(3000)).await;
    }
    crate::harness::eventually("the segments are merged in order", async || runs().await == (12_000, 1)).await;
}

#[tokio::test]
async fn keys_of_every_type_are_looked_up_and_a_damaged_file_is_repaired() {
    const KEYS: [&str; 14] = [
        "@::smallint",
        "@::bigint << 40",
        "(@ / 4.0)::numeric(9,2)",
        "(@ / 4.0)::numeric(30,3)",
        "round(@ / 4.0, 2 + @ % 3)",
        "(@ - 3)::real * -1",
        "(@ - 3)::float8 * -1",
        "repeat('é', 40) || @",
        "(@::text)::char(9)",
        "(@::text)::bytea",
        "DATE '2020-01-01' + @",
        "TIMESTAMP '2020-01-01' + @ * INTERVAL '1 hour'",
        "md5(@::text)::uuid",
        "@ * INTERVAL '36 hours'",
    ];
    let cluster = Cluster::on_files(3).await;
    let client = cluster.connect(1).await;
    let columns =
        KEYS.iter().enumerate().map(|(at, key)| format!("{} AS c{at}", key.replace('@', "nullif(i % 9000, 1)")));
    let columns = columns.collect::<Vec<_>>().join(", ");
    client
        .run(&format!("CREATE TABLE t AS SELECT i, {columns} FROM generate_series(1, 27000) i DISTRIBUTED REPLICATED"))
        .await;
    let check = async |at: usize, number: u32| {
        let found = client
            .rows(&format!("SELECT * FROM t WHERE c{at} = {} ORDER BY i", KEYS[at].replace('@', &number.to_string())))
            .await;
        assert_eq!(
            found,
            client.rows(&format!("SELECT * FROM t WHERE i % 9000 = {number} ORDER BY i")).await,
            "{}",
            KEYS[at]
        );
        assert_eq!(found.len(), 3);
    };
    for at in 0..KEYS.len() {
        for number in (2..18).rev() {
            check(at, number).await;
        }
    }

    // Rows that are in demand need their file no longer, and the first that does gets a sound one.
    let sound = cluster.segments(1);
    sound.iter().for_each(|(path, bytes)| std::fs::write(path, vec![0; bytes.len()]).unwrap());
    assert_eq!(client.rows("SELECT i FROM t WHERE c0 = 5 ORDER BY i").await, ["5", "9005", "18005"]);
    assert_ne!(cluster.segments(1), sound);
    check(0, 5000).await;
    assert_eq!(cluster.segments(1), sound);
}

#[tokio::test]
async fn small_writes_have_point_plans_and_do_what_ordinary_plans_do() {
    const WRITES: [&str; 8] = [
        "UPDATE orders SET amount = amount + 1 WHERE id IN (3, 4, 5, 6, -1, -2)",
        "UPDATE orders SET id = id + 1000000 WHERE id IN (5, 7, -2, -3)",
        "DELETE FROM orders WHERE id IN (4, 5, 1000007, -4)",
        "UPDATE orders SET note = 'again' WHERE customer = 5",
        "UPDATE orders o SET note = s.kind FROM stores s WHERE s.id = o.store AND o.id IN (-1, -5, 8)",
        "DELETE FROM lines WHERE order_id IN (SELECT id FROM orders WHERE customer = 5) AND line = 1",
        "INSERT INTO customers SELECT -id, note FROM orders WHERE id IN (-1, -5, 8)",
        "INSERT INTO stores SELECT -id, note FROM orders WHERE id IN (3, 8)",
    ];
    const TOTALS: &str = "SELECT (SELECT count(*) || ' ' || sum(id * amount) || ' ' || sum(id * length(note)) FROM orders),
        (SELECT sum(order_id) FROM lines), (SELECT sum(id * length(name)) FROM customers), (SELECT sum(id) FROM stores)";
    let (_cluster, client) = shop(5).await;
    let mut outcomes = Vec::new();
    for (strategy, end) in [("shuffle", "ROLLBACK"), ("lookup", "COMMIT")] {
        client.run(&format!("SET shardline.join_strategy = {strategy}")).await;
        client.run("BEGIN; INSERT INTO stores VALUES (999, 'uncommitted')").await;
        client.run("INSERT INTO orders SELECT -i, 5, 999, i, 'own' FROM generate_series(1, 30) i").await;
        let mut seen = Vec::new();
        for sql in WRITES {
            let ran = client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.join("\n");
            assert_eq!(ran.contains("Fetch"), strategy == "lookup", "{ran}");
            seen.push(client.row(TOTALS).await);
        }
        client.run(end).await;
        outcomes.push(seen);
    }
    assert_eq!(outcomes[0], outcomes[1]);
    assert_eq!(Some(&client.row(TOTALS).await), outcomes[0].last());

    // The first has too much to fetch. The second fetches one row, and makes more of it than a commit may inline.
    for (sql, note, rows) in [
        ("UPDATE orders SET note = 'many' WHERE id BETWEEN 100001 AND 130000", "many", "30000"),
        (
            "INSERT INTO orders SELECT i, 1, 1, 1, 'more' FROM orders o, generate_series(1, 15000) i WHERE o.id = 9",
            "more",
            "15000",
        ),
    ] {
        let ran = client.rows(&format!("EXPLAIN ANALYZE {sql}")).await.join("\n");
        assert!(ran.contains("a point plan met too many rows"), "{ran}");
        assert_eq!(client.row(&format!("SELECT count(*) FROM orders WHERE note = '{note}'")).await, rows);
    }
    let plan = client.rows(&format!("SET shardline.inline = off; EXPLAIN {}", WRITES[0])).await.join("\n");
    assert!(!plan.contains("Fetch"), "{plan}");
}

/// The commits pass through tails and batches of every size, which each reader's snapshot ends in the middle of.
#[tokio::test]
async fn lookups_among_many_small_commits_see_exactly_their_snapshots() {
    let cluster = Cluster::start(2).await;
    cluster.close_gate("flush");
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id bigint, note text, is_odd boolean, k int) DISTRIBUTED BY (id)").await;
    let key_of = |id: u64| if id.is_multiple_of(3) { 0 } else { id % 50 };
    let check = async |client: &Client, ids: &BTreeSet<u64>| {
        let conditions: [(&str, &dyn Fn(u64) -> bool); 5] = [
            ("k = 0", &|id| key_of(id) == 0),
            ("k IN (7, 8)", &|id| [7, 8].contains(&key_of(id))),
            ("id IN (5, 600, 1201, 2999)", &|id| [5, 600, 1201, 2999].contains(&id)),
            ("note = 'n44' AND k = 44", &|id| id % 100 == 44 && key_of(id) == 44),
            ("k > 47", &|id| key_of(id) > 47),
        ];
        for (condition, holds) in conditions {
            let expected =
                Vec::from_iter(ids.iter().filter(|&&id| holds(id)).map(|&id| format!("{id}|{}", key_of(id))));
            assert_eq!(client.rows(&format!("SELECT id, k FROM t WHERE {condition} ORDER BY id")).await, expected);
        }
    };
    let (mut ids, mut readers) = (BTreeSet::new(), Vec::new());
    for round in 0..20 {
        let (first, last) = (150 * round, 150 * round + 149);
        let row = "i, 'n' || i % 100, nullif(i % 2 = 1, i % 5 = 0), CASE WHEN i % 3 = 0 THEN 0 ELSE i % 50 END";
        client.run(&format!("BEGIN; INSERT INTO t SELECT {row} FROM generate_series({first}, {last}) i")).await;
        client.run(&format!("DELETE FROM t WHERE id % 41 = {round}; COMMIT")).await;
        ids.extend(first..=last);
        ids.retain(|id| id % 41 != round);
        check(&client, &ids).await;
        if round % 6 == 0 {
            let reader = cluster.connect(2).await;
            reader.run("BEGIN; SELECT 1 FROM t WHERE false").await;
            readers.push((reader, ids.clone()));
        }
    }
    for (reader, ids) in &readers {
        check(reader, ids).await;
    }
}

#[tokio::test]
async fn a_key_that_hashes_as_null_does_is_looked_up_beside_one() {
    let cluster = Cluster::start(5).await;
    let client = cluster.connect(1).await;
    let key = 0x9e37_79b9_7f4a_7c15_u64 as i64;
    // No INSERT, whose row every node would have.
    let others = "SELECT i::bigint AS id, i::text AS note FROM generate_series(1, 200000) i";
    client.run(&format!("CREATE TABLE orders AS {others} UNION ALL SELECT {key}, 'found'")).await;
    let refunds = format!("SELECT i / 2 AS batch, CASE i WHEN 2 THEN NULL WHEN 3 THEN {key} ELSE i END AS id");
    client.run(&format!("CREATE TABLE refunds AS {refunds} FROM generate_series(1, 200000) i; ANALYZE")).await;
    let sql = "SELECT note FROM refunds LEFT JOIN orders USING (id) WHERE batch = 1 ORDER BY 1 LIMIT 1";
    for number in 1..=5 {
        let client = cluster.connect(number).await;
        assert_eq!(client.row(sql).await, "found");
    }
}

/// Every node has every shard. So a query has one node if its coordinator reads the tenant's shard, and otherwise two.
#[tokio::test]
async fn busy_replicas_share_a_large_tenant_s_queries_in_every_kind_of_plan() {
    let cluster = Cluster::start_with(3, "--memory 256MiB --threads 1").await;
    let client = cluster.connect(1).await;
    client
        .run(
            "CREATE TABLE events AS SELECT CASE WHEN i % 2 = 0 THEN 7 ELSE 100 + i % 1000 END AS tenant, 'e' || i AS body
                 FROM generate_series(1, 600000) i DISTRIBUTED BY (tenant);
             ANALYZE events; SET shardline.reuse = off",
        )
        .await;
    let mut _endless = Vec::new();
    for node in 1..=3 {
        _endless.extend(crate::admission::start(&cluster, node, 1, crate::admission::ENDLESS).await);
    }
    for (without, is_point_plan) in [("", true), ("point_lookups", false)] {
        client.run(&format!("SET shardline.without = '{without}'")).await;
        let sql = "SELECT count(*) FROM events WHERE tenant = 7 AND body LIKE '%2468%' AND body LIKE '%80'";
        assert_eq!(client.rows(&format!("EXPLAIN {sql}")).await.concat().contains("Fetch"), is_point_plan);
        let expected =
            (2..=600_000).step_by(2).map(|i| i.to_string()).filter(|i| i.contains("2468") && i.ends_with("80"));
        let (expected, mut nodes) = (expected.count().to_string(), BTreeSet::new());
        let latest = "SELECT nodes FROM shardline.queries WHERE query LIKE 'SELECT count(*) FROM events%' ORDER BY started_at DESC LIMIT 1";
        crate::harness::eventually("its coordinator and another node have both read the shard", async || {
            assert_eq!(client.row(sql).await, expected);
            nodes.insert(client.row(latest).await);
            nodes.len() == 2
        })
        .await;
    }
}
