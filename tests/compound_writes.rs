//! Statements that make several changes at once, beside other sessions and through the death of a node.

use crate::harness::{Cluster, patiently};

const TOTALS: &str = "SELECT (SELECT sum(id) FROM live), (SELECT sum(id) FROM archive)";

#[tokio::test]
async fn a_move_and_a_replacement_are_seen_whole_although_a_node_dies() {
    for (sql, totals) in [
        (
            "WITH gone AS (DELETE FROM live WHERE id > 2 RETURNING *) INSERT INTO archive SELECT * FROM gone",
            "3|200009997",
        ),
        ("CREATE OR REPLACE TABLE live AS SELECT id * 2 AS id FROM live", "400020000|NULL"),
    ] {
        let cluster = Cluster::on_files(4).await;
        let (client, reader) = (cluster.connect(1).await, cluster.connect(2).await);
        client
            .run("SELECT generate_series(1, 20000) AS id INTO live; CREATE TABLE archive (id integer PRIMARY KEY)")
            .await;
        cluster.close_gate("write");
        let interfere = async {
            cluster.held_at("write").await;
            assert_eq!(reader.row(TOTALS).await, "200010000|NULL", "{sql}");
            cluster.kill([4]).await;
            cluster.open_gate("write");
        };
        tokio::join!(client.run(sql), interfere);
        assert_eq!(reader.row(TOTALS).await, totals, "{sql}");
    }
}

#[tokio::test]
async fn a_race_loses_no_row_and_no_function() {
    let cluster = Cluster::start_with(1, "--memory 256MiB --threads 2 --history 86400").await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    first
        .run("SELECT 1 AS id INTO live; CREATE TABLE archive (id integer); CREATE FUNCTION f() RETURNS int RETURN 1")
        .await;
    let moving = "WITH gone AS (DELETE FROM live RETURNING *) INSERT INTO archive SELECT * FROM gone";
    for (loser, winner) in [
        ("CREATE OR REPLACE TABLE live AS TABLE live", "INSERT INTO live VALUES (2)"),
        ("DROP FUNCTION f", "CREATE VIEW v AS SELECT f()"),
        (moving, "DELETE FROM live WHERE id = 1"),
    ] {
        first.run(&format!("BEGIN; {loser}")).await;
        second.run(winner).await;
        assert_eq!(first.state("COMMIT").await, "40001", "{loser}");
    }
    assert_eq!(second.row(TOTALS).await, "2|NULL");

    first.run("CREATE OR REPLACE TABLE live AS SELECT 9 AS id").await;
    first.run("ALTER TABLE live RENAME TO mistake").await;
    first.run("UNDROP TABLE live").await;
    // Each part gives some of the parameters their types.
    let sql = "WITH gone AS (DELETE FROM live WHERE id = $2 RETURNING id) INSERT INTO archive SELECT id + $1 FROM gone RETURNING id";
    assert_eq!(patiently(first.query_one(sql, &[&5, &2])).await.unwrap().get::<_, i32>(0), 7);
    assert_eq!(second.row(TOTALS).await, "NULL|7");
}
