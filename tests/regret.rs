//! `shardline bench regret`, and the setting by which it forces join orders.

use crate::harness::{Cluster, shardline};

async fn printed_by(arguments: &str) -> String {
    let output = shardline().args(arguments.split_whitespace()).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn all_rivals_give_the_same_rows_and_the_worst_query_can_be_repeated() {
    let report = printed_by("bench regret --queries 2 --rows 100000 --nodes 4 --memory 256MiB --limit 2").await;
    assert!(report.contains("\n2 queries, of which") && report.contains(". 0 queries had other rows"), "{report}");
    let mut worst = report.lines().skip_while(|line| *line != "The worst regret:").skip(1).map(str::trim);
    let (line, command) = (worst.next().unwrap(), worst.next().unwrap());
    let (number, traits) = (line.split_once(':').unwrap().0, line.split_once('[').unwrap().1);

    let alone = printed_by(command.strip_prefix("shardline").unwrap()).await;
    assert!(alone.lines().any(|line| line.starts_with(number) && line.ends_with(traits)), "{report}\n{alone}");
    assert!(["CREATE TABLE f0", "Scan f", "order 1: ", "without=all: "].iter().all(|it| alone.contains(it)), "{alone}");
}

#[tokio::test]
async fn joins_keep_the_order_and_the_brackets_of_the_query_if_asked_to() {
    let cluster = Cluster::start(2).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t AS SELECT n AS id, n % 3 AS g FROM generate_series(1, 51) n").await;
    let conditions = "a.g = b.g AND a.id = c.id AND b.id = d.id AND c.g + c.id = 2 AND d.g + d.id = 2";
    // Only by joining `a` and `b` first does one get their 867 pairs.
    for (from, is_kept, makes_all_pairs) in [
        ("t a, t b, t c, t d", false, false),
        ("t a, t b, t c, t d", true, true),
        ("t c CROSS JOIN (t a CROSS JOIN t b) CROSS JOIN t d", true, true),
        ("(t a CROSS JOIN t c) CROSS JOIN (t b CROSS JOIN t d)", true, false),
    ] {
        client.run(&format!("SET shardline.keep_join_order = {is_kept}; SET shardline.without = 'all'")).await;
        let sql = format!("SELECT count(*) FROM {from} WHERE {conditions}");
        assert_eq!(client.row(&sql).await, "1");
        let plan = client.rows(&format!("EXPLAIN {sql}")).await.join("\n");
        assert_eq!(plan.contains("(867 rows"), makes_all_pairs, "{plan}");
    }
}
