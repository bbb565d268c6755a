//! Whatever a write accepts, the same nodes can read, whatever the shares of NULLs, repeats and long values.

use rand::{prelude::*, rngs::StdRng};

use crate::{
    files::tool,
    gauge::Gauge,
    harness::{Client, Cluster},
    memory::REFERENCE,
};

/// Each makes a value of its type from a text.
const TYPES: [&str; 6] = [
    "{}",
    "({})::varchar",
    "({})::bytea",
    "to_jsonb({})",
    "ARRAY[{}]",
    "('1' || translate(left({}, 900), 'abcdef', '123456'))::numeric",
];

/// Of all long values of one column together.
const MOST_LONG_BYTES: u64 = 6 << 20;

/// The value of row `n`.
fn column(rows: u64, dice: &mut StdRng) -> String {
    let length = *[40, 300, 10_000, 30_000, 64_000, 500_000].choose(dice).unwrap();
    let one_in = (rows * length / MOST_LONG_BYTES).max(*[1, 7, 997, 4999].choose(dice).unwrap());
    let kinds = [1, 3, rows].choose(dice).copied().unwrap();
    let usual = ["NULL", "''", "'a'", "(n % 2)::text", "CASE WHEN n % 3 = 0 THEN 'b' END"].choose(dice).unwrap();
    let text = format!(
        "CASE WHEN n % {one_in} = 0 THEN repeat(md5((n % {kinds})::text), {}) ELSE {usual}::text END",
        length / 32
    );
    TYPES[if dice.random() { 0 } else { dice.random_range(..TYPES.len()) }].replace("{}", &text)
}

async fn is_read_in_every_way(cluster: &Cluster, client: &Client, rows: u64, columns: &[String]) {
    let values = Vec::from_iter(columns.iter().enumerate().map(|(at, it)| format!("{it} AS c{at}"))).join(", ");
    let made = format!("SELECT n, 0 AS k, {values} FROM generate_series(1, {rows}) n");
    println!("{made}");
    let measures = Vec::from_iter((0..columns.len()).map(|at| format!("count(c{at}), sum(length(c{at}::text))")));
    let measured = |source: &str| format!("SELECT count(*), {} FROM {source}", measures.join(", "));
    let expected = client.row(&measured(&format!("({made}) m"))).await;
    client.run(&format!("DROP TABLE IF EXISTS t, u PURGE; CREATE TABLE t AS {made}")).await;
    client.run("CREATE TABLE u AS SELECT * FROM t DISTRIBUTED RANDOMLY; UPDATE u SET k = 1").await;
    for source in [
        "t".into(),
        "u".into(),
        "t JOIN (SELECT n FROM u) o USING (n)".into(),
        format!("generate_series(1, {rows}) g LEFT JOIN t ON g = n"),
        "(SELECT * FROM t ORDER BY -n OFFSET 0) s".into(),
        "(SELECT DISTINCT * FROM u) d".into(),
        "(SELECT *, row_number() OVER (PARTITION BY n % 5 ORDER BY n) AS r FROM t) w WHERE r > 0".into(),
    ] {
        assert_eq!(client.row(&measured(&source)).await, expected, "{source}");
    }
    std::fs::remove_dir_all(cluster.dir().join("saved")).ok();
    tool(cluster, &["backup", "saved"]).await.unwrap();
}

#[tokio::test]
async fn a_column_of_nulls_with_a_few_long_texts_is_read() {
    let cluster = Cluster::start_with(4, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    let notes =
        ["NULL", "''"].map(|usual| format!("CASE WHEN n % 5000 = 0 THEN repeat(md5(n::text), 320) ELSE {usual} END"));
    is_read_in_every_way(&cluster, &client, 200_000, &notes).await;
    gauge.assert_within(128);
}

#[tokio::test]
async fn columns_of_any_shape_are_read() {
    let cluster = Cluster::start_with(2, REFERENCE).await;
    let (gauge, client) = (Gauge::start(&cluster), cluster.connect(1).await);
    let seeds = std::env::var("SHAPES").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut dice = StdRng::seed_from_u64(seed);
        let rows = *[3000, 40_000, 100_000].choose(&mut dice).unwrap();
        let columns = Vec::from_iter((0..dice.random_range(1..=3)).map(|_| column(rows, &mut dice)));
        is_read_in_every_way(&cluster, &client, rows, &columns).await;
    }
    gauge.assert_within(128);
}
