//! A filter that can fail runs before rows move, and raises only the errors that it would raise where it was written.

use crate::{
    harness::{Client, Cluster, refusal},
    users::log_in,
};

/// Order 0 has no item, and neither its store nor its quantity can be computed with.
const TABLES: &str =
    "CREATE TABLE orders AS SELECT n::bigint AS id, timestamp '2024-01-01' + n * interval '1 minute' AS placed,
        (n % 997 + 1)::int AS qty, (n % 500)::text AS store FROM generate_series(1, 100000) n DISTRIBUTED BY (id);
    CREATE TABLE items AS SELECT n AS item, 1 + n::bigint * 7919 % 100000 AS id, md5(n::text) AS sku
        FROM generate_series(1, 200000) n DISTRIBUTED BY (item);
    ANALYZE; SET shardline.reuse = off";
const DIRTY: &str = "INSERT INTO orders VALUES (0, '2024-01-01', 2000000000, 'secret')";

/// Its answer, its bytes and its attempts.
async fn run(client: &Client, query: &str) -> (String, u64, String) {
    let answer = client.row(query).await;
    let last =
        "SELECT bytes_moved, attempts FROM shardline.queries WHERE state = 'done' ORDER BY started_at DESC LIMIT 1";
    let figures = client.row(last).await;
    let (bytes, attempts) = figures.split_once('|').unwrap();
    (answer, bytes.parse().unwrap(), attempts.into())
}

#[tokio::test]
async fn it_moves_what_a_filter_that_cannot_fail_does() {
    let cluster = Cluster::start(4).await;
    let client = cluster.connect(1).await;
    client.run(TABLES).await;
    let join = "SELECT count(*), max(sku) FROM orders JOIN items USING (id) WHERE";
    let pairs = [
        ("store::int = 42", "store = '42'"),
        ("abs(qty - 7) < 2", "qty BETWEEN 6 AND 8"),
        ("to_char(placed, 'MM-DD HH24') = '01-05 03'", "date_trunc('hour', placed) = '2024-01-05 03:00'"),
    ];
    for writes in ["", DIRTY] {
        client.run(writes).await;
        for (fallible, control) in pairs {
            let (found, expected) =
                (run(&client, &format!("{join} {fallible}")).await, run(&client, &format!("{join} {control}")).await);
            assert_eq!(found.0, expected.0);
            assert!(found.1 <= 3 * expected.1 + 10_000, "{fallible}: {found:?} against {expected:?}");
        }
    }
}

#[tokio::test]
async fn a_row_fails_only_if_it_gets_to_the_filter() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin
        .run(&format!("{TABLES}; {DIRTY}; CREATE VIEW sold AS SELECT orders.* FROM orders JOIN items USING (id)"))
        .await;
    admin.run("CREATE USER ann PASSWORD 'pw'; GRANT SELECT ON sold TO ann").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    let count = |condition: &str| format!("SELECT count(*) FROM sold WHERE {condition}");
    for condition in
        ["store::int = 42", "(qty::smallint < 0 OR store = '42')", "qty * 2 > 0 AND store IN ('42', 'secret')"]
    {
        assert_eq!(ann.row(&count(condition)).await, "400", "{condition}");
    }
    assert_eq!(ann.row(&count("lpad('a', CASE WHEN store = 'secret' THEN qty END) IS NOT NULL")).await, "0");
    let computed = "SELECT count(*) FROM (SELECT qty * 2 AS twice FROM sold WHERE store = 'secret') s WHERE twice > 0";
    assert_eq!(ann.row(computed).await, "0");

    admin.run("INSERT INTO items VALUES (0, 0, '')").await;
    let error = refusal(ann.simple_query(&count("store::int = 42")).await);
    assert!(error.code().code() == "22P02" && error.message().contains("secret"), "{error:?}");
    assert_eq!(ann.state(&count("qty * 2 > 0")).await, "22003");
}

#[tokio::test]
async fn it_passes_nothing_that_is_volatile() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run(TABLES).await;
    for (query, is_early) in [
        ("SELECT random() FROM orders JOIN items USING (id) WHERE abs(qty) = 1 AND random() < 0.5", true),
        ("SELECT sku FROM orders JOIN items USING (id) WHERE random() < 0.5 AND abs(qty) = 1", false),
        (
            "SELECT sku FROM orders o JOIN (SELECT * FROM items WHERE random() < 0.5) i ON o.id = i.id WHERE abs(item) = 1",
            false,
        ),
    ] {
        let plan = client.rows(&format!("EXPLAIN {query}")).await;
        assert_eq!(plan.iter().any(|line| line.contains("Scan") && line.contains("abs(")), is_early, "{plan:#?}");
    }
}

#[tokio::test]
async fn a_tables_own_filter_comes_before_the_cast_of_its_key() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT generate_series(1, 9) AS id; CREATE TABLE stage (ref text, day text)").await;
    client.run("INSERT INTO stage VALUES ('1', '2024-03-05'), ('2', '2024-03-06'), ('n/a', '')").await;
    let query = "SELECT count(*) FROM stage JOIN t ON id = ref::int WHERE nullif(day, '')::date > '2024-03-01'";
    assert_eq!(client.row(query).await, "2");
    client.run("INSERT INTO stage VALUES ('77', 'never')").await;
    assert_eq!(client.row(query).await, "2");
}

#[tokio::test]
async fn a_value_that_grows_too_large_tells_nothing_of_a_hidden_row() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run(TABLES).await;
    client.run("CREATE VIEW sold AS SELECT orders.* FROM orders JOIN items USING (id)").await;
    client.run("CREATE VIEW plain AS SELECT * FROM orders WHERE store NOT LIKE '%e%'").await;
    client.run("CREATE VIEW computed AS SELECT * FROM orders WHERE length(store) + 1 <> 7").await;
    let long = "a".repeat(30_000);
    let secret = format!("CASE WHEN store = 'secret' THEN '{long}' END");
    let grown = format!("replace({secret}, 'a', '{long}')");
    let hidden = [
        format!("SELECT count(*) FROM sold WHERE length({grown}) > 3"),
        format!("SELECT count(*) FROM sold WHERE store = 'secret' AND replace('{long}', 'a', '{long}') > store"),
        format!("SELECT count(*) FROM (SELECT {grown} AS grown FROM sold) s WHERE grown LIKE 'a%'"),
        format!("SELECT count(*) FROM sold JOIN items i ON i.sku = {grown}"),
        format!("SELECT count(*) FROM sold WHERE {grown} IN (SELECT sku FROM items)"),
        format!("SELECT count({grown}) FROM sold"),
        format!("SELECT count(*) FROM sold WHERE length(replace({secret}, 'a', '{}'){}) > 3", &long[..20], {
            format!(" || replace({secret}, 'a', '{}')", &long[..20]).repeat(7)
        }),
        format!("SELECT count(*) FROM sold WHERE store::int IS NULL OR length({grown}) > 3"),
        format!("SELECT id - 1 FROM plain WHERE length({grown}) > 3 OR id = 1"),
        "SELECT id - 1 FROM computed WHERE qty * 2 > 0 AND id < 2".into(),
    ];
    client.run(DIRTY).await;
    for (number, query) in hidden.iter().enumerate() {
        let outcome = client.query_one(query.as_str(), &[]).await.map(|row| row.get::<_, i64>(0));
        assert_eq!(outcome.map_err(|error| error.code().cloned()), Ok(0), "query {number}");
    }

    client.run("INSERT INTO items VALUES (0, 0, '')").await;
    for query in &hidden[..7] {
        assert_eq!(client.state(query).await, "54000");
    }
}
