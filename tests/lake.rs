//! Files that the nodes read and write themselves, in a folder. S3 and other programs' files are in clients/test_lake.py.

use std::{fmt::Write, fs, os::unix::fs::symlink};

use nix::sys::signal::Signal;

use crate::{
    files::{EVERY_TYPE, put, tool},
    harness::{Client, Cluster, eventually, patiently, refusal},
};

/// A cluster whose folder `lake` is a location, an admin's connection, and the path of that folder.
async fn with_lake(nodes: usize) -> (Cluster, Client, String) {
    let cluster = Cluster::start(nodes).await;
    let (admin, lake) = (cluster.connect(1).await, format!("{}/lake", cluster.dir().display()));
    fs::create_dir(&lake).unwrap();
    admin.run(&format!("CREATE LOCATION lake URL '{lake}'")).await;
    (cluster, admin, lake)
}

/// The SQLSTATE and the message.
async fn failure(client: &Client, sql: &str) -> String {
    let error = refusal(patiently(client.simple_query(sql)).await);
    format!("{} {} {}", error.code().code(), error.message(), error.hint().unwrap_or_default())
}

#[track_caller]
fn assert_has(text: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| text.contains(part)), "{text}");
}

fn names_in(folder: &str) -> Vec<String> {
    let entries = fs::read_dir(folder).into_iter().flatten();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[tokio::test]
async fn every_type_goes_to_files_and_comes_back_as_it_was() {
    let (_cluster, admin, lake) = with_lake(3).await;
    admin.run(EVERY_TYPE).await;
    let expected = admin.rows("SELECT * FROM every ORDER BY id").await;
    admin.run("CREATE TABLE back (LIKE every)").await;
    for (name, options) in
        [("a.parquet", ""), ("a.csv", ""), ("many", ""), ("lines", "(FORMAT csv, HEADER false, NULL 'NA')")]
    {
        assert_eq!(admin.execute(&format!("COPY every TO '{lake}/{name}' {options}"), &[]).await.unwrap(), 3);
        assert_eq!(admin.state(&format!("COPY every TO '{lake}/{name}' {options}")).await, "58P02");
        admin.run("TRUNCATE back").await;
        assert_eq!(admin.execute(&format!("COPY back FROM '{lake}/{name}' {options}"), &[]).await.unwrap(), 3);
        assert_eq!(admin.rows("SELECT * FROM back ORDER BY id").await, expected, "{name}");
    }
    assert_eq!(admin.rows(&format!("SELECT * FROM read_parquet('{lake}/many') ORDER BY id")).await, expected);
    admin.run(&format!("COPY (SELECT id FROM every WHERE id < 0) TO '{lake}/none'")).await;
    assert_eq!(admin.row(&format!("SELECT count(id) FROM read_parquet('{lake}/none/')")).await, "0");
}

#[tokio::test]
async fn infinite_times_go_to_files_and_backups_and_come_back() {
    let (cluster, admin, lake) = with_lake(1).await;
    admin.run("CREATE TABLE t AS SELECT 1 AS id, date 'infinity' AS d, timestamptz '-infinity' AS z").await;
    admin.run("CREATE TABLE back (LIKE t)").await;
    for name in ["a.parquet", "a.csv"] {
        admin.run(&format!("COPY t TO '{lake}/{name}'")).await;
        admin.run(&format!("COPY back FROM '{lake}/{name}'")).await;
    }
    let found = format!("SELECT * FROM read_parquet('{lake}/a.parquet') WHERE d = 'infinity' AND z >= '-infinity'");
    assert_eq!(admin.rows(&found).await, ["1|infinity|-infinity"]);
    assert_eq!(admin.state(&format!("COPY t TO '{lake}/table' (FORMAT iceberg)")).await, "0A000");
    admin.run("DROP LOCATION lake").await;
    let restored = Cluster::start(1).await;
    crate::files::tool(&cluster, &["backup", "saved"]).await.unwrap();
    crate::files::tool(&restored, &["restore", cluster.dir().join("saved").to_str().unwrap()]).await.unwrap();
    assert_eq!(restored.connect(1).await.rows("SELECT * FROM back").await, ["1|infinity|-infinity"; 2]);
}

#[tokio::test]
async fn very_large_and_very_small_quotients_are_exported_with_all_their_digits() {
    let (_cluster, admin, lake) = with_lake(3).await;
    admin.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 99) n").await;
    let quotients = "SELECT n / 7e12 AS tiny, n * 1e15 / 7 AS huge, n / 7.0 AS usual FROM t";
    for name in ["one.parquet", "many"] {
        admin.run(&format!("COPY ({quotients}) TO '{lake}/{name}'")).await;
        let same = format!("SELECT count(*) FROM read_parquet('{lake}/{name}') f NATURAL JOIN ({quotients}) q");
        assert_eq!(admin.row(&same).await, "99");
    }
    assert_eq!(
        admin.state(&format!("COPY (SELECT n / 7e12 FROM t UNION SELECT n * 1e15 / 7 FROM t) TO '{lake}/both'")).await,
        "22003"
    );
}

#[tokio::test]
async fn a_large_file_is_divided_among_the_nodes_and_joins_as_its_table_would() {
    let (cluster, admin, lake) = with_lake(4).await;
    admin
        .run(&format!(
            "CREATE TABLE sales AS SELECT g AS id, g % 1000 AS store, (g % 977 * 0.25)::numeric(12,2) AS amount,
                date '2024-01-01' + g / 2000 AS day, CASE WHEN g % 7 > 0 THEN E'a \"line\"\\n' || md5(g::text) END AS note
                FROM generate_series(1, 600000) g;
            CREATE TABLE stores AS SELECT g AS store, g % 10 AS region FROM generate_series(0, 999) g;
            COPY (SELECT * FROM sales ORDER BY id) TO '{lake}/sales.parquet';
            COPY (SELECT * FROM sales ORDER BY id) TO '{lake}/sales.csv'"
        ))
        .await;
    let queries = [
        "SELECT count(*), count(DISTINCT id), sum(amount), min(note), count(note) FROM $ s",
        "SELECT count(*) FROM $ s",
        "SELECT count(*), sum(id) FROM $ s WHERE day BETWEEN '2024-03-05' AND '2024-03-08' AND amount > 100",
        "SELECT * FROM $ s WHERE id IN (1, 131072, 131073, 600000) OR id < 0 ORDER BY id",
        "SELECT count(*) FROM $ s WHERE note IS NULL AND store > 0 AND 100 / store > 3",
        "SELECT region, sum(amount) FROM $ s JOIN stores USING (store) WHERE region < 2 GROUP BY 1 ORDER BY 1",
        "SELECT count(*), count(b.id) FROM $ a LEFT JOIN $ b ON a.id = b.id + 599000",
    ];
    for query in queries {
        let expected = admin.rows(&query.replace('$', "sales")).await;
        for format in ["parquet", "csv"] {
            let query = query.replace('$', &format!("read_{format}('{lake}/sales.{format}')"));
            assert_eq!(admin.rows(&query).await, expected, "{query}");
        }
    }
    let counts = "SELECT min(nodes) FROM shardline.queries WHERE query LIKE 'SELECT count(*) FROM read_% s'";
    assert_eq!(admin.row(counts).await, "4");

    admin.run("CREATE TABLE back (LIKE sales)").await;
    tool(&cluster, &["load", "back", "lake/sales.csv"]).await.unwrap();
    tool(&cluster, &["export", "back", "lake/out"]).await.unwrap();
    tool(&cluster, &["load", "again", "lake/out", "--create"]).await.unwrap();
    let difference =
        "SELECT count(*) FROM ((TABLE sales EXCEPT ALL TABLE again) UNION ALL (TABLE again EXCEPT ALL TABLE sales)) d";
    assert_eq!(admin.row(&difference.replace("TABLE", "SELECT * FROM")).await, "0");
    assert_eq!(admin.row("SELECT count(*) FROM shardline.queries WHERE query LIKE 'COPY% STD%'").await, "0");
    assert_eq!(names_in(&format!("{lake}/out")).len(), 1 + 4);
    assert_eq!(names_in(&lake), ["out", "sales.csv", "sales.parquet"]);
}

#[tokio::test]
async fn a_bad_row_names_its_file_its_line_and_its_column_and_nothing_is_written() {
    let (cluster, admin, lake) = with_lake(3).await;
    let line = |mut text: String, id| {
        writeln!(text, "{id},{},\"two\nlines\"", if id == 900_000 { "1.255" } else { "1.25" }).map(|()| text).unwrap()
    };
    put(&cluster, "lake/in/a.csv", (1..=1_000_000).fold("id,price,note\n".to_owned(), line));
    admin.run("CREATE TABLE t (id bigint NOT NULL, price numeric(18,2), note text)").await;
    let said = failure(&admin, &format!("COPY t FROM '{lake}/in'")).await;
    assert_has(&said, &["22023", "lake/in/a.csv, line 1800000, column price", "1.255", "say COERCE"]);

    admin
        .run(&format!("COPY (SELECT nullif(g, 200000) AS id FROM generate_series(1, 300000) g) TO '{lake}/b.parquet'"))
        .await;
    assert_has(
        &failure(&admin, &format!("COPY t FROM '{lake}/b.parquet'")).await,
        &["23502", "b.parquet, row 200000, column \"id\""],
    );
    assert_has(&tool(&cluster, &["load", "t", "lake/in"]).await.unwrap_err(), &["line 1800000", "say --coerce"]);
    put(&cluster, "lake/other.csv", "id,cost\n1,2\n");
    assert_has(
        &failure(&admin, &format!("COPY t FROM '{lake}/other.csv'")).await,
        &["\"cost\", and the table t has not"],
    );
    assert_eq!(admin.state(&format!("COPY t FROM '{lake}/nowhere'")).await, "58P01");
    assert_eq!(admin.state(&format!("COPY t FROM '{lake}/in' (QUOTE '|')")).await, "42601");
    assert_eq!(admin.row("SELECT count(*) FROM t").await, "0");

    admin.run(&format!("BEGIN; COPY t FROM '{lake}/in' (COERCE); COPY t (id) FROM '{lake}/other.csv'")).await;
    assert_eq!(admin.row("SELECT count(*), sum(price) FROM t").await, "1000001|1250000.01");
    admin.run("ROLLBACK").await;
    assert_eq!(admin.row("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn columns_that_files_lack_get_their_defaults() {
    let (cluster, admin, lake) = with_lake(2).await;
    put(&cluster, "lake/in/a.csv", "name\nann\nbob\n");
    admin
        .run(&format!("CREATE TABLE t (id serial, name text, n int DEFAULT 7 CHECK (n > 0)); COPY t FROM '{lake}/in'"))
        .await;
    assert_eq!(admin.rows("SELECT * FROM t ORDER BY id").await, ["1|ann|7", "2|bob|7"]);
    put(&cluster, "lake/in/b.csv", "name,n\ncy,0\n");
    assert_has(&failure(&admin, &format!("COPY t (name, n) FROM '{lake}/in/b.csv'")).await, &["23514"]);
    assert_has(&failure(&admin, &format!("COPY t FROM '{lake}/in'")).await, &["only some of the files"]);
}

#[tokio::test]
async fn folders_give_columns_and_rule_files_out_unopened() {
    let (cluster, admin, lake) = with_lake(3).await;
    for (at, folder) in ["y=2023/c=a%2Fb", "y=2024/c=__HIVE_DEFAULT_PARTITION__", "y=2024/c=x"].iter().enumerate() {
        (0..4)
            .for_each(|file| put(&cluster, &format!("lake/t/{folder}/{file}.csv"), format!("id\n{}\n", at * 4 + file)));
    }
    let groups = "SELECT y + 1, c, sum(id) FROM $ GROUP BY 1, 2 ORDER BY 3";
    let expected = ["2024|a/b|6", "2025|NULL|22", "2025|x|38"];
    assert_eq!(admin.rows(&groups.replace('$', &format!("read_csv('{lake}/t/**')"))).await, expected);
    for (table, way) in [("on_nodes", "--plain-files"), ("here", "--through-client")] {
        tool(&cluster, &["load", table, "lake/t", "--create", way]).await.unwrap();
        assert_eq!(admin.rows(&groups.replace('$', table)).await, expected);
    }
    assert_eq!(
        admin.row(&format!("SELECT sum(id) FROM read_csv('{lake}/t/*/c=?/1.csv', '{lake}/t/y=2023')")).await,
        "15"
    );
    assert_eq!(admin.row(&format!("SELECT sum(id) FROM read_csv('{lake}/t/**/3.c?v')")).await, "21");

    put(&cluster, "lake/t/y=2023/c=a%2Fb/1.csv", "id\n\"damaged");
    admin.run(&format!("CREATE VIEW v AS SELECT * FROM read_csv('{lake}/t') AS t (id int, y smallint)")).await;
    admin.run("CREATE TABLE years AS SELECT 2024::smallint AS y DISTRIBUTED REPLICATED").await;
    assert_eq!(admin.row("SELECT sum(id) FROM v WHERE y % 2 = 0").await, "60");
    assert_eq!(admin.row("SELECT sum(id) FROM v JOIN years USING (y)").await, "60");
    assert_has(&failure(&admin, "SELECT sum(id) FROM v").await, &["1.csv, line 2"]);
    assert_eq!(admin.state(&format!("SELECT * FROM read_csv('{lake}/t') AS t (id int, typo int)")).await, "42703");
    assert_eq!(admin.state(&format!("CREATE VIEW w AS SELECT * FROM read_csv('{lake}/t')")).await, "0A000");
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    tool(&cluster, &["restore", "saved", "--check"]).await.unwrap();
}

#[tokio::test]
async fn a_node_reaches_only_what_is_declared_and_granted() {
    let (cluster, admin, lake) = with_lake(2).await;
    put(&cluster, "lake/a.csv", "id\n1\n");
    put(&cluster, "lakeside/private.csv", "id\n2\n");
    symlink(format!("{lake}side"), format!("{lake}/door")).unwrap();
    symlink(format!("{lake}side/private.csv"), format!("{lake}/link.csv")).unwrap();
    let read = |path: &str| format!("SELECT id FROM read_csv('{lake}{path}')");
    for path in ["side/private.csv", "/../lakeside/private.csv", "/*/../../lakeside/*"] {
        assert_eq!(admin.state(&read(path)).await, "42501");
        assert_eq!(admin.state(&format!("COPY (SELECT 1) TO '{lake}{path}2.csv'")).await, "42501");
    }
    for path in ["/link.csv", "/door/private.csv", "/door", "/door/*", "/d*/*", ""] {
        assert_has(&failure(&admin, &read(path)).await, &["nodes follow none"]);
    }
    assert_has(&failure(&admin, &format!("COPY (SELECT 1) TO '{lake}/door/new/out'")).await, &["nodes follow none"]);
    assert_eq!(names_in(&format!("{lake}side")), ["private.csv"]);
    for own in [cluster.dir().to_owned(), cluster.node(1).data.join("catalog")] {
        let sql = format!("CREATE LOCATION own URL '{0}'; SELECT * FROM read_csv('{0}/identity')", own.display());
        assert_has(&failure(&admin, &sql).await, &["42501", "a node's own files"]);
    }

    admin.run("CREATE USER ann PASSWORD 'a long secret' RIGHTS write; CREATE TABLE t (id int)").await;
    admin.run(&format!("CREATE VIEW v AS {} AS a (id int)", read("/a.csv"))).await;
    let dsn = format!("postgresql://ann:a%20long%20secret@{}/shardline", cluster.node(2).sql);
    let (ann, export) = (Client::connect(&dsn).await.unwrap(), format!("COPY t TO '{lake}/out'"));
    for sql in
        [&read("/a.csv"), "SELECT * FROM v", &format!("COPY t FROM '{lake}/a.csv'"), &export, "DROP LOCATION lake"]
    {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
    }
    assert_eq!(ann.state("GRANT READ ON LOCATION lake TO ann").await, "42501");
    assert_eq!(ann.row("SELECT count(*) FROM shardline.locations").await, "0");
    admin.run("GRANT READ ON LOCATION lake TO ann").await;
    assert_eq!(ann.row("SELECT name, readers, writers FROM shardline.locations").await, "lake|ann|");
    assert_eq!((ann.row("SELECT * FROM v").await, ann.state(&export).await), ("1".into(), "42501".into()));
    admin.run("REVOKE READ ON LOCATION lake FROM ann; GRANT WRITE ON LOCATION lake TO PUBLIC").await;
    assert_eq!(ann.state("SELECT * FROM v").await, "42501");
    ann.run(&export).await;

    cluster.launcher("down").await;
    cluster.launcher("up --nodes 2").await;
    let admin = cluster.connect(2).await;
    assert_eq!(admin.row(&read("/a.csv")).await, "1");
    admin.run("DROP LOCATION lake; DROP LOCATION IF EXISTS lake").await;
    assert_eq!(admin.state(&read("/a.csv")).await, "42501");
}

#[tokio::test]
async fn a_second_attempt_reads_the_same_files_or_fails() {
    for changes in [false, true] {
        let (cluster, admin, lake) = with_lake(4).await;
        let ids =
            |file: u32| (0..50_000).fold("id\n".to_owned(), |text, id| text + &format!("{}\n", file * 50_000 + id));
        (2..10).for_each(|file| put(&cluster, &format!("lake/in/{file}.csv"), ids(file)));
        admin.run("CREATE TABLE t (id bigint)").await;
        cluster.close_gate("write");
        let interfere = async {
            cluster.held_at("write").await;
            put(&cluster, if changes { "lake/in/5.csv" } else { "lake/in/later.csv" }, ids(11));
            cluster.kill([3]).await;
            cluster.open_gate("write");
        };
        let copy = format!("COPY t FROM '{lake}/in'");
        let (loaded, ()) = tokio::join!(patiently(admin.execute(&copy, &[])), interfere);
        match changes {
            true => assert_has(refusal(loaded).message(), &["5.csv", "has changed"]),
            false => assert_eq!(loaded.unwrap(), 400_000),
        }
        let expected = if changes { "0|0|NULL" } else { "400000|400000|499999" };
        assert_eq!(admin.row("SELECT count(*), count(DISTINCT id), max(id) FROM t").await, expected);
    }
}

#[tokio::test]
async fn a_node_that_wakes_after_an_export_adds_no_file_to_it() {
    let (cluster, admin, lake) = with_lake(4).await;
    admin.run("CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 2000000) g").await;
    let (out, query) = (format!("{lake}/out"), "SELECT id, md5(md5(md5(id::text))) FROM t");
    let pause = async {
        eventually("a node has begun its file", async || !names_in(&out).is_empty()).await;
        cluster.signal(3, Signal::SIGSTOP);
    };
    let copy = format!("COPY ({query}) TO '{out}'");
    tokio::join!(admin.run(&copy), pause);
    cluster.signal(3, Signal::SIGCONT);
    let woken = cluster.connect(3).await;
    let count = format!("SELECT count(*), count(DISTINCT id) FROM read_parquet('{out}')");
    assert_eq!(woken.row(&count).await, "2000000|2000000");

    let manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(format!("{out}/_manifest.json")).unwrap()).unwrap();
    let listed = manifest["files"].as_array().unwrap().iter().map(|file| file["name"].as_str().unwrap());
    let listed: Vec<_> = ["_manifest.json"].into_iter().chain(listed).collect();
    assert!(!listed[1].starts_with("part-1-"), "the first attempt wrote {listed:?}");
    eventually("only the listed files are left", async || names_in(&out) == listed).await;
}

#[tokio::test]
async fn the_nodes_write_a_backup_and_restore_it() {
    let (cluster, admin, lake) = with_lake(3).await;
    admin.run(EVERY_TYPE).await;
    admin
        .run(
            "CREATE TABLE large (n2 bigserial, LIKE every, CHECK (n2 > 0)) DISTRIBUTED BY (n2);
            INSERT INTO large SELECT g * 3 + id, every.* FROM every, generate_series(0, 99999) g",
        )
        .await;
    let summary = "SELECT count(*), sum(n2), id, b, s, i, n, a, r, d, t, v, y, day, at, \"At Zone\", span, u FROM large
        GROUP BY 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18 ORDER BY id";
    let expected = admin.rows(summary).await;
    tool(&cluster, &["backup", "lake/saved"]).await.unwrap();
    assert_eq!(names_in(&format!("{lake}/saved/0002-large")).len(), 1 + 3);
    for (way, copies) in [("--without-views", "0"), ("--through-client", "2")] {
        admin.run("DROP TABLE large, every").await;
        tool(&cluster, &["restore", "lake/saved", way]).await.unwrap();
        assert_eq!(admin.rows(summary).await, expected);
        assert_eq!(admin.row("SELECT count(*) FROM shardline.queries WHERE query LIKE 'COPY% STDIN%'").await, copies);
    }
}

#[tokio::test]
async fn json_lines_keep_every_digit_and_lose_no_key() {
    let (cluster, admin, lake) = with_lake(2).await;
    let lines = r#"{"ID": 9007199254740993, "price": 0.10, "zip": "01234", "day": "2024-02-29", "tags": ["a \"b\"", null]}

        {"id": 2, "price": null, "zip": "é\n", "tags": []}"#;
    put(&cluster, "lake/j/n=1/a.jsonl", lines);
    let expected = ["2|NULL|é\n|NULL|[]|1", r#"9007199254740993|0.10|01234|2024-02-29|["a \"b\"", null]|1"#];
    assert_eq!(admin.rows(&format!("SELECT * FROM read_json('{lake}/j') ORDER BY id")).await, expected);
    tool(&cluster, &["load", "j", "lake/j", "--create", "--through-client"]).await.unwrap();
    assert_eq!(admin.rows("SELECT * FROM j ORDER BY id").await, expected);
    let tags = format!("SELECT tags[1], cardinality(tags) FROM read_json('{lake}/j') AS j (tags text[]) ORDER BY 2");
    assert_eq!(admin.rows(&tags).await, ["NULL|0", "a \"b\"|2"]);

    let cases = [
        (r#"{"price": 0.125}"#, "line 10001, column price"),
        (r#"{"late": 1}"#, "\"late\""),
        (r#"{"id": 1, "id": 2}"#, "twice"),
        ("[1]", "line 10001: it is not one JSON object"),
    ];
    for (line, said) in cases {
        put(&cluster, "lake/bad.jsonl", "{\"id\": 1}\n".repeat(10_000) + line);
        assert_has(&failure(&admin, &format!("COPY j FROM '{lake}/bad.jsonl'")).await, &[said]);
    }
    assert_eq!(admin.row("SELECT count(*) FROM j").await, "2");
}
