//! Defaults, constraints, sequences and dropped columns: beside other writers, on every way in, and through a backup.

use std::{cell::RefCell, fs};

use futures::future::join_all;

use crate::{
    files::tool,
    harness::{Client, Cluster, eventually, refusal},
};

async fn reset(client: &Client) {
    client.run("DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (k int, a int, b text, id serial)").await;
}

#[tokio::test]
async fn a_new_definition_conflicts_with_what_would_escape_it_whichever_commits_first() {
    let cluster = Cluster::start(3).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let (insert, view) = ("INSERT INTO t VALUES (1, -1)", "CREATE VIEW v AS SELECT a FROM t");
    let pairs = [
        ("ALTER TABLE t ADD CHECK (a > 0)", insert),
        ("ALTER TABLE t ADD CHECK (a > 0); COMMENT ON TABLE t IS 'checked'", insert),
        ("ALTER TABLE t ALTER b SET NOT NULL", insert),
        ("ALTER TABLE t ADD c int NOT NULL", insert),
        ("ALTER TABLE t ADD c int CHECK (c IS NOT NULL)", insert),
        ("ALTER TABLE t ADD c int DEFAULT 7 + random()::int * 0", insert),
        ("ALTER TABLE t ALTER a TYPE text", insert),
        ("TRUNCATE t RESTART IDENTITY; INSERT INTO t VALUES (2)", insert),
        ("ALTER TABLE t DROP a", view),
        ("ALTER TABLE t ALTER a TYPE text", view),
        ("ALTER TABLE t DROP a", "ALTER TABLE t ADD CHECK (a > 0)"),
        ("COMMENT ON COLUMN t.a IS 'one'", "COMMENT ON COLUMN t.b IS 'other'"),
    ];
    for (winner, loser) in pairs.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]) {
        reset(&first).await;
        second.run(&format!("BEGIN; {loser}")).await;
        first.run(winner).await;
        assert_eq!(second.state("COMMIT").await, "40001", "{loser} after {winner}");
    }

    let harmless = ["COMMENT ON TABLE t IS 'x'", "CREATE INDEX ON t (a)", "ALTER TABLE t ALTER b SET DEFAULT 'x'"];
    for (earlier, later) in harmless.into_iter().flat_map(|change| [(change, insert), (insert, change)]) {
        reset(&first).await;
        second.run(&format!("BEGIN; {later}")).await;
        first.run(earlier).await;
        second.run("COMMIT").await;
        assert_eq!(first.row("SELECT count(*), count(b) FROM t").await, "1|0");
    }
}

#[tokio::test]
async fn copy_and_load_fill_in_defaults_and_meet_constraints() {
    let cluster = Cluster::start(3).await;
    let client = cluster.connect(2).await;
    let table = "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, a int CHECK (a > 0), gone int,
        b text NOT NULL DEFAULT 'none', c text, token uuid DEFAULT gen_random_uuid()) DISTRIBUTED RANDOMLY";
    client.run(&format!("{table}; ALTER TABLE t DROP gone")).await;
    let lines: String = (1..=20_000).map(|a| format!("{a}\n")).collect();
    client.copy("COPY t (a) FROM STDIN", lines).await.unwrap();
    let counts = "SELECT count(*), count(DISTINCT token) FROM t WHERE id = a AND b = 'none' AND c IS NULL";
    assert_eq!(client.row(counts).await, "20000|20000");
    assert_eq!(refusal(client.copy("COPY t (a) FROM STDIN", "1\n0\n").await).code().code(), "23514");

    client.run("TRUNCATE t RESTART IDENTITY").await;
    client.copy("COPY t FROM STDIN (FORMAT csv)", "9,9,all,given,\n").await.unwrap();
    for (name, text) in [("1.csv", "a\n1\n"), ("2.csv", "b,a\nx,2\n"), ("3.csv", "a,c\n3,y\n"), ("4.csv", "a\n-4\n")] {
        fs::write(cluster.dir().join(name), text).unwrap();
    }
    tool(&cluster, &["load", "t", "1.csv", "2.csv", "3.csv"]).await.unwrap();
    assert!(tool(&cluster, &["load", "t", "2.csv", "4.csv"]).await.unwrap_err().contains("t_a_check"));
    let rows = client.rows("SELECT id, a, b, coalesce(c, '-') FROM t ORDER BY id").await;
    assert_eq!(rows, ["1|1|none|-", "2|2|x|-", "3|3|none|y", "9|9|all|given"]);
}

#[tokio::test]
async fn a_sequence_gives_no_value_twice_while_nodes_die() {
    let cluster = Cluster::start(3).await;
    cluster.connect(1).await.run("CREATE TABLE t (id bigserial, batch int)").await;
    // What any transaction saw, whether or not it committed.
    let seen = &RefCell::new(Vec::new());
    let write = async |client: &Client, batch: usize| {
        let end = if batch.is_multiple_of(3) { "ROLLBACK" } else { "COMMIT" };
        let insert = format!("BEGIN; INSERT INTO t (batch) SELECT {batch} FROM generate_series(1, 50)");
        client.batch_execute(&insert).await?;
        let rows = client.query(&format!("SELECT id FROM t WHERE batch = {batch}"), &[]).await?;
        seen.borrow_mut().extend(rows.iter().map(|row| row.get::<_, i64>(0)));
        client.batch_execute(end).await
    };
    let writers = (0..6).map(async |writer| {
        let node = writer % 3 + 1;
        let client = cluster.connect(node).await;
        for batch in writer * 100..writer * 100 + 10 {
            if let Err(error) = write(&client, batch).await {
                return assert_eq!(node, 1, "{error:?}");
            }
        }
    });
    let fault = async {
        eventually("some values are drawn", async || seen.borrow().len() >= 600).await;
        cluster.kill([1]).await;
    };
    tokio::join!(join_all(writers), fault);
    cluster.kill([2, 3]).await;
    cluster.launcher("up").await;
    let client = cluster.connect(1).await;
    write(&client, 1000).await.unwrap();

    let mut seen = seen.take();
    seen.sort_unstable();
    assert!(seen.len() > 2000 && seen.windows(2).all(|pair| pair[0] < pair[1]));
    assert_eq!(client.row("SELECT count(*) - count(DISTINCT id) FROM t").await, "0");
}

const DEFINITIONS: &str = r#"
    CREATE SCHEMA s;
    SET TimeZone = 'Asia/Tokyo';
    CREATE TABLE s.t (
        id bigint GENERATED ALWAYS AS IDENTITY (START 100 INCREMENT 10), gone text, n smallserial,
        a int DEFAULT -1 NOT NULL CHECK (t.a <> 0), b text DEFAULT E'it''s;\n', at timestamptz DEFAULT '2020-01-01',
        CHECK (extract(hour FROM at) = 0)
    ) DISTRIBUTED RANDOMLY;
    CREATE VIEW v AS SELECT a, b FROM s.t -- to the end
    ;
    INSERT INTO s.t (a) VALUES (1), (2), (3);
    DELETE FROM s.t WHERE a = 3;
    ALTER TABLE s.t DROP gone, ADD later int DEFAULT 5;
    ALTER TABLE s.t RENAME a TO "true";
    CREATE VIEW w AS SELECT later FROM s.t;
    CREATE INDEX ON s.t (b DESC, later);
    CREATE TABLE spent (id int GENERATED BY DEFAULT AS IDENTITY (MAXVALUE 2));
    INSERT INTO spent VALUES (DEFAULT), (DEFAULT);
    CREATE TABLE renewed (old int); CREATE VIEW counted AS SELECT count(*) FROM renewed;
    ALTER TABLE renewed ADD new int, DROP old;
    COMMENT ON SCHEMA s IS 'of; ours'; COMMENT ON SCHEMA public IS 'everyone''s';
    COMMENT ON TABLE s.t IS 'a table'; COMMENT ON COLUMN s.t.later IS 'a \ column';
    COMMENT ON VIEW v IS 'a view'; COMMENT ON COLUMN v.b IS 'its column'"#;

#[tokio::test]
async fn a_backup_keeps_all_of_a_definition() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(3));
    let (before, after) = (old.connect(1).await, new.connect(2).await);
    before.run(DEFINITIONS).await;
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&old, &["restore", "saved", "--check"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();

    for client in [&before, &after] {
        client.run("SET TimeZone = 'Asia/Seoul'; INSERT INTO s.t DEFAULT VALUES").await;
        assert_eq!(client.state("INSERT INTO s.t (\"true\") VALUES (0)").await, "23514");
        assert_eq!(client.state("INSERT INTO spent DEFAULT VALUES").await, "2200H");
    }
    assert_eq!(after.row("SELECT * FROM s.t WHERE n > 2").await, "130|4|-1|it's;\n|2020-01-01 00:00:00+09|5");
    for (query, count) in [
        ("SELECT statement FROM shardline.definitions ORDER BY 1", 8),
        ("SELECT description FROM pg_description ORDER BY 1", 6),
        ("SELECT indexdef FROM pg_indexes", 1),
        ("SELECT * FROM s.t ORDER BY id", 3),
        ("SELECT * FROM v, w, counted ORDER BY 1", 9),
    ] {
        let rows = after.rows(query).await;
        assert_eq!((rows.len(), rows), (count, before.rows(query).await));
    }
}

#[tokio::test]
async fn a_small_node_takes_a_comment_on_each_of_many_columns_in_one_transaction() {
    let cluster = Cluster::start_with(1, "--memory 128MiB").await;
    let client = cluster.connect(1).await;
    let columns = Vec::from_iter((0..300).map(|at| format!("c{at} int")));
    client.run(&format!("BEGIN; CREATE TABLE t ({})", columns.join(", "))).await;
    for at in 0..columns.len() {
        client.run(&format!("COMMENT ON COLUMN t.c{at} IS '{}'", "words ".repeat(50))).await;
    }
    client.run("COMMIT").await;
    assert_eq!(client.row("SELECT count(*) FROM pg_description").await, "300");
}
