//! Statements that make several changes at once, beside other sessions and through the death of a node.

use crate::harness::{Client, Cluster, patiently};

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

/// Runs a statement that returns the rows of `live`, while another user takes all spill space.
async fn losing_spill_space(sql: &str) -> (Cluster, Client) {
    let cluster = Cluster::on_files_with(1, "--memory 128MiB --threads 2 --spill 40MiB").await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE live AS SELECT id, md5(id::text) AS s FROM generate_series(1::bigint, 600000) id").await;
    client.run("CREATE TABLE archive (LIKE live); CREATE USER ann PASSWORD 'secret' RIGHTS read").await;
    client.run("CREATE RESOURCE GROUP favored WITH (CPU_WEIGHT = 500); ALTER ROLE ann RESOURCE GROUP favored").await;
    let ann = crate::derived::as_ann(&cluster).await;
    ann.run("SET shardline.query_memory = '4MB'").await;
    cluster.close_gate("write");
    let take_all_space = async {
        cluster.held_at("write").await;
        assert_eq!(ann.state("SELECT md5(n::text) FROM generate_series(1, 100000000) n ORDER BY 1").await, "53100");
        cluster.open_gate("write");
    };
    tokio::join!(client.run(sql), take_all_space);
    cluster.until_logged(1, "taken back").await;
    (cluster, client)
}

#[tokio::test]
async fn a_move_starts_again_if_its_spill_space_is_taken_back() {
    let sql = "WITH gone AS (DELETE FROM live RETURNING *) INSERT INTO archive SELECT * FROM gone";
    let (_cluster, client) = losing_spill_space(sql).await;
    assert_eq!(client.row(TOTALS).await, "NULL|180000300000");
}

#[tokio::test]
async fn a_write_that_returns_its_rows_starts_again_if_its_spill_space_is_taken_back() {
    let (_cluster, client) = losing_spill_space("DELETE FROM live WHERE id > 2 RETURNING *").await;
    assert_eq!(client.row(TOTALS).await, "3|NULL");
}

#[tokio::test]
async fn a_write_whose_input_has_found_no_room_keeps_no_work_and_succeeds() {
    let cluster = Cluster::start_with(3, "--memory 256MiB --threads 1 --spill 56MiB").await;
    let client = cluster.connect(1).await;
    let noise = Vec::from_iter((0..6).map(|salt| format!("decode(md5(id || '{salt}'), 'hex')"))).join(" || ");
    client.run("CREATE TABLE live (id bigint, k bigint, s bytea); CREATE TABLE archive (LIKE live)").await;
    client.run("CREATE TABLE kinds AS SELECT n % 1000 AS k, n FROM generate_series(0, 7999) n").await;
    client.run("SET shardline.keep_work = always").await;
    let made = format!(
        "INSERT INTO live SELECT id, id % 1000, {noise} FROM generate_series(1::bigint, 480000) id RETURNING *"
    );
    client
        .run(&format!("WITH made AS ({made}) INSERT INTO archive SELECT n, k, s FROM made JOIN kinds USING (k)"))
        .await;
    assert_eq!(client.row("SELECT count(*) FROM archive").await, "3840000");
}
