//! A benchmark: what a join pays for a build side of four times the budget. It prints times, and asserts only answers.

use std::time::Instant;

use crate::{gauge::MIB, harness::Cluster};

/// A name, columns and rows. Each table comes to over 512 MiB in memory.
const SHAPES: [(&str, &str, u64); 4] = [
    ("wide", "i, repeat(md5(i::text), 4) AS v", 4_000_000),
    ("narrow", "i, i * 7 AS v", 34_000_000),
    // Multiplying modulo a prime that is larger than every i keeps the keys distinct.
    ("narrow, shuffled", "i * 21013169 % 34000009 AS i, i * 7 AS v", 34_000_000),
    ("narrow, sparse", "i * 67915502237 % 1000000000039 AS i, i * 7 AS v", 34_000_000),
];

#[tokio::test]
#[ignore = "a benchmark: see benchmarks/README.md"]
async fn a_join_of_four_times_the_budget() {
    for (shape, columns, rows) in SHAPES {
        let query = "SELECT count(*) FROM t a JOIN t b ON a.i = b.i AND a.v >= b.v";
        let mut medians = Vec::new();
        for memory in ["128MiB", "8GiB"] {
            let cluster = Cluster::start_with(1, &format!("--memory {memory} --threads 2")).await;
            let client = cluster.connect(1).await;
            client.run(&format!("CREATE TABLE t AS SELECT {columns} FROM generate_series(1, {rows}::bigint) i")).await;
            let mut seconds = Vec::new();
            for _ in 0..3 {
                let start = Instant::now();
                assert_eq!(client.row(query).await, rows.to_string());
                seconds.push(start.elapsed().as_secs_f64());
            }
            seconds.sort_by(f64::total_cmp);
            let spilled = format!("SELECT max(bytes_spilled) FROM shardline.queries WHERE query = '{query}'");
            let spilled_mib = client.row(&spilled).await.parse::<u64>().unwrap() / MIB;
            println!("{shape} rows, {memory}: {seconds:.2?} s, {spilled_mib} MiB spilled");
            medians.push(seconds[1]);
        }
        println!("{shape} rows: {:.2} times as long", medians[0] / medians[1]);
    }
}
