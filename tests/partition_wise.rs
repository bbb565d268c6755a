//! Tables with large shards are joined by their distribution keys one shard at a time, and by other keys never.

use crate::harness::Cluster;

/// On one node every join is done in place, so only the executor can tell which of them stay within a shard.
#[tokio::test(flavor = "multi_thread")]
async fn a_join_in_turns_gives_the_rows_of_one_that_is_not() {
    let cluster = Cluster::start_with(1, "--memory 512MiB --threads 2").await;
    let client = cluster.connect(1).await;
    client
        .run(
            "SET shardline.reuse = off;
             CREATE TABLE a AS SELECT nullif(i / 2, 7)::int AS k, i % 3 AS j, i AS v
                 FROM generate_series(1, 200000) i DISTRIBUTED BY (k, j);
             CREATE TABLE b AS SELECT nullif(i / 4, 60009)::bigint AS k, i % 2 AS j, i AS v
                 FROM generate_series(240001, 480000) i DISTRIBUTED BY (k, j);
             CREATE TABLE c AS SELECT * FROM b DISTRIBUTED BY (j, k)",
        )
        .await;
    client.run("DELETE FROM b WHERE v % 1000 = 0; INSERT INTO a VALUES (110000, 1, 0)").await;
    let joins = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"].map(|kind| {
        format!("SELECT count(*), sum(a.v), sum(x.v) FROM a {kind} OTHER x ON KEYS AND a.v % 5 <> x.v % 7")
    });
    let tests = ["EXISTS", "NOT EXISTS"]
        .map(|test| format!("SELECT count(*), sum(v) FROM a WHERE {test} (SELECT FROM OTHER x WHERE KEYS)"));
    for query in joins.iter().chain(&tests) {
        for (other, keys) in [("b", "a.k = x.k AND a.j = x.j"), ("b", "a.k = x.k"), ("c", "a.k = x.k AND a.j = x.j")] {
            let query = query.replace("OTHER", other).replace("KEYS", keys);
            let by_computed_key = query.replace("a.k", "abs(a.k)");
            assert_eq!(client.row(&query).await, client.row(&by_computed_key).await, "{query}");
        }
    }
}
