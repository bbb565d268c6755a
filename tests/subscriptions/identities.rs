//! One change of the source changes at most one row here, by whatever it names that row.

use super::Pair;

const ALL: &str = "SELECT * FROM t";

const SEVERAL: &str = "fits several rows here";

/// The source's table has two partitions, and is published by its root.
async fn partitioned(ours: &str, keys: &str) -> Pair {
    let pair = Pair::start(2, "CREATE TABLE other (id int)").await;
    pair.ours.run(&format!("CREATE TABLE t (id int, month int, v int{ours})")).await;
    pair.theirs
        .run(&format!(
            "CREATE TABLE t (id int NOT NULL, month int NOT NULL, v int) PARTITION BY LIST (month);
             CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2); {keys};
             INSERT INTO t SELECT i, 1 + i % 2, i FROM generate_series(1, 100) i;
             CREATE PUBLICATION root FOR TABLE t WITH (publish_via_partition_root)"
        ))
        .await;
    pair.subscribe("root").await;
    pair.agree_on(ALL).await;
    pair
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_change_is_read_by_the_identity_of_its_partition() {
    let leaves = "ALTER TABLE t1 ADD PRIMARY KEY (id); ALTER TABLE t2 ADD PRIMARY KEY (id)";
    let whole = "ALTER TABLE t ADD PRIMARY KEY (id, month), REPLICA IDENTITY FULL";
    let mixed = "ALTER TABLE t1 ADD PRIMARY KEY (id); ALTER TABLE t2 REPLICA IDENTITY FULL";
    for (ours, keys) in [(", PRIMARY KEY (id)", leaves), ("", whole), ("", mixed)] {
        let pair = partitioned(ours, keys).await;
        pair.theirs
            .run(
                "DELETE FROM t WHERE id IN (3, 4); UPDATE t SET v = 0 WHERE id <= 50; UPDATE t SET id = -id WHERE id > 90;
                 INSERT INTO t VALUES (101, 1, 1), (102, 2, 2), (103, 2, 3); DELETE FROM t WHERE id IN (101, 102);
                 UPDATE t SET month = 3 - month WHERE id IN (7, 8, 103)",
            )
            .await;
        pair.agree_on(ALL).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_key_that_two_partitions_have_stops_it_even_if_one_of_the_rows_is_new() {
    let pair = partitioned("", "ALTER TABLE t1 ADD PRIMARY KEY (id); ALTER TABLE t2 ADD PRIMARY KEY (id)").await;
    let before = pair.theirs.rows("SELECT * FROM t ORDER BY id").await;
    pair.theirs.run("INSERT INTO t VALUES (2, 2, 0); DELETE FROM t WHERE id = 2 AND month = 1").await;
    pair.stops_with(SEVERAL).await;
    assert_eq!(pair.ours.rows("SELECT * FROM t ORDER BY id").await, before);
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_change_that_fits_two_rows_or_names_none_stops_it() {
    let generated = "k text, v int, g int GENERATED ALWAYS AS (v * 2) STORED, PRIMARY KEY";
    for (theirs, ours, keys, complaint) in [
        (format!("{generated} (k, g)"), "text", ["a", "a"], SEVERAL),
        (format!("{generated} (g)"), "text", ["a", "b"], "does not name its row"),
        ("k text PRIMARY KEY, v int".into(), "bigint", ["007", "7"], SEVERAL),
        ("k instant PRIMARY KEY, v int".into(), "time(0)", ["10:00:00.1", "10:00:00.2"], SEVERAL),
    ] {
        let pair = Pair::start(1, "CREATE TABLE other (id int)").await;
        let rows = format!("INSERT INTO t VALUES ('{}', 1), ('{}', 2)", keys[0], keys[1]);
        pair.theirs.run(&format!("CREATE DOMAIN instant AS time; CREATE TABLE t ({theirs}); {rows}")).await;
        pair.ours.run(&format!("CREATE TABLE t (v int, k {ours})")).await;
        pair.subscribe("p").await;
        pair.agree_on("SELECT v FROM t").await;
        for change in ["UPDATE t SET v = v + 10 WHERE v = 1", "DELETE FROM t WHERE v = 2", "DELETE FROM t"] {
            pair.theirs.run(change).await;
            let error = pair.stops_with(complaint).await;
            assert_eq!(pair.ours.rows("SELECT v FROM t ORDER BY 1").await, ["1", "2"], "{theirs}: {change}");
            pair.skip(&error).await;
            pair.theirs.run("INSERT INTO other VALUES (1)").await;
            pair.agree_on("SELECT * FROM other").await;
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn a_key_that_is_made_coarser_here_stops_it() {
    let pair = Pair::start(1, "CREATE TABLE other (id int)").await;
    pair.theirs.run("CREATE TABLE t (k time PRIMARY KEY, v int)").await;
    pair.ours.run("CREATE TABLE t (v int, k time)").await;
    pair.subscribe("p").await;
    pair.agree_on("SELECT count(*) FROM t").await;
    for change in ["INSERT INTO t VALUES ('10:00:00.1', 1), ('10:00:00.2', 2)", "UPDATE t SET v = v + 1"] {
        pair.theirs.run(change).await;
        pair.agree_on("SELECT v FROM t").await;
    }
    pair.ours.run("ALTER TABLE t ALTER k TYPE time(0)").await;
    pair.theirs.run("DELETE FROM t WHERE v = 2").await;
    pair.stops_with("may not tell the source's keys apart").await;
    assert_eq!(pair.ours.row("SELECT count(*) FROM t").await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn with_a_full_identity_the_row_with_the_very_same_values_goes() {
    let pair = Pair::start(1, "CREATE TABLE t (id int, code bpchar)").await;
    let rows =
        "INSERT INTO t SELECT i, code FROM generate_series(0, 3) i, unnest(ARRAY['', ' ', '  ', NULL]::bpchar[]) code";
    pair.theirs.run(&format!("ALTER TABLE t REPLICA IDENTITY FULL; {rows}")).await;
    pair.subscribe("p").await;
    pair.agree_on(ALL).await;
    pair.theirs.run("DELETE FROM t WHERE coalesce(octet_length(code), 3) = id").await;
    pair.agree_on(ALL).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn with_a_full_identity_our_key_finds_a_row_that_differs_and_all_of_it_is_written() {
    let partitioned = "PARTITION BY RANGE (id); CREATE TABLE t PARTITION OF parent DEFAULT";
    for (name, layout) in [("t", ""), ("parent", partitioned)] {
        let pair = Pair::start(1, &format!("CREATE TABLE {name} (id int PRIMARY KEY, a int, b int) {layout}")).await;
        pair.theirs
            .run(
                "ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1, 1);
                 CREATE PUBLICATION one FOR TABLE t",
            )
            .await;
        pair.subscribe("one").await;
        pair.agree_on(ALL).await;
        pair.ours.run("UPDATE t SET a = 9").await;
        pair.theirs.run("UPDATE t SET b = 2").await;
        pair.agree_on(ALL).await;

        pair.theirs.run("ALTER PUBLICATION one SET (publish = 'insert, delete')").await;
        pair.theirs.run("INSERT INTO t VALUES (2, 1, 1); UPDATE t SET a = 2; DELETE FROM t").await;
        pair.agree_on(ALL).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn rows_pass_through_each_others_keys_although_deletes_are_not_published() {
    let pair = Pair::start(1, "CREATE TABLE other (id int)").await;
    pair.ours.run("CREATE TABLE t (id int PRIMARY KEY, v int)").await;
    pair.theirs
        .run(
            "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, v int); ALTER TABLE t REPLICA IDENTITY FULL;
             INSERT INTO t SELECT i, i FROM generate_series(1, 3) i; CREATE PUBLICATION inserts FOR TABLE other WITH (publish = 'insert');
             CREATE PUBLICATION one FOR TABLE t WITH (publish = 'insert, update')",
        )
        .await;
    pair.subscribe("one, inserts").await;
    pair.agree_on(ALL).await;
    pair.theirs.run("UPDATE t SET id = id + 1").await;
    pair.agree_on(ALL).await;
}
