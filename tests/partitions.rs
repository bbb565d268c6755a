//! Declared partitions and foreign keys among several sessions, and in backups. `sql/` has what one session sees.

use crate::{
    files::{put, tool},
    harness::Cluster,
};

const TABLES: &str = "CREATE TABLE t (n integer, shop integer) PARTITION BY RANGE (n);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)";

const OTHERS: &str = "CREATE TABLE high PARTITION OF t FOR VALUES FROM (10) TO (20);
    CREATE TABLE rest PARTITION OF t DEFAULT";

#[tokio::test]
async fn no_race_leaves_a_row_without_a_partition_or_with_two() {
    let cluster = Cluster::start(2).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
    let attach = "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20)";
    let rivals = [
        ["INSERT INTO t VALUES (1)", "DROP TABLE low"],
        ["INSERT INTO low VALUES (1)", "ALTER TABLE t DETACH PARTITION low"],
        ["INSERT INTO high VALUES (11)", attach],
        ["CREATE TABLE other PARTITION OF t FOR VALUES FROM (15) TO (25)", attach],
    ];
    for [open, quick] in rivals.into_iter().flat_map(|[one, other]| [[one, other], [other, one]]) {
        first.run(&format!("{TABLES}; CREATE TABLE high (LIKE t)")).await;
        second.run(&format!("BEGIN; {open}")).await;
        first.run(quick).await;
        assert_eq!(second.state("COMMIT").await, "40001", "{open} after {quick}");
        first.run("DROP TABLE t; DROP TABLE IF EXISTS low, high").await;
    }

    first.run(TABLES).await;
    second.run("BEGIN; INSERT INTO t VALUES (1)").await;
    first.run("CREATE TABLE high PARTITION OF t FOR VALUES FROM (10) TO (20)").await;
    second.run("COMMIT").await;
    assert_eq!(first.rows("SELECT n FROM low").await, ["1"]);
}

#[tokio::test]
async fn a_backup_keeps_partitions_and_foreign_keys() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(2));
    let more = "CREATE TABLE anything PARTITION OF t DEFAULT; COMMENT ON TABLE low IS 'digits';
        CREATE VIEW digits AS SELECT count(*) FROM low; CREATE TABLE z (id integer PRIMARY KEY);
        ALTER TABLE t ADD FOREIGN KEY (shop) REFERENCES z ON DELETE CASCADE; INSERT INTO t SELECT generate_series(1, 30)";
    let (before, after) = (old.connect(1).await, new.connect(1).await);
    before.run(&format!("{TABLES}; {more}")).await;
    let folder = old.dir().join("saved");
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&new, &["restore", folder.to_str().unwrap()]).await.unwrap();
    let definitions = "SELECT statement FROM shardline.definitions ORDER BY 1";
    for sql in [definitions, "SELECT * FROM digits", "SELECT count(*) FROM anything", "SELECT count(*) FROM t"] {
        assert_eq!(after.rows(sql).await, before.rows(sql).await);
    }
    assert_eq!(after.state("DELETE FROM z").await, "0A000");

    after.run("DROP TABLE t, z CASCADE").await;
    tool(&new, &["restore", folder.to_str().unwrap(), "--without", "z", "--without", "anything"]).await.unwrap();
    assert_eq!(after.row("SELECT * FROM digits").await, "9");
}

#[tokio::test]
async fn loads_and_backups_know_a_partitions_defaults_and_its_order_of_columns() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let tables = "CREATE TABLE t (n integer, state text DEFAULT 'new', note text) PARTITION BY LIST (n);
        CREATE TABLE one (state text, note text, n integer); ALTER TABLE t ATTACH PARTITION one FOR VALUES IN (1)";
    client.run(tables).await;
    put(&cluster, "rows.csv", "n,note\n1,loaded\n");
    tool(&cluster, &["load", "one", "rows.csv"]).await.unwrap();
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    client.run("DROP TABLE t").await;
    tool(&cluster, &["restore", "saved"]).await.unwrap();
    client.copy("COPY one FROM STDIN", "old\tcopied\t1\n").await.unwrap();
    let rows = client.rows("SELECT concat_ws(' ', a, b, c) FROM one AS one (a, b, c) ORDER BY 1").await;
    assert_eq!(rows, ["new loaded 1", "old copied 1"]);
}

#[tokio::test]
async fn a_staged_transaction_tests_its_rows() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let binary = [&b"PGCOPY\n\xff\r\n\0"[..], &[0; 8], &[0, 1, 0, 0, 0, 4, 0, 0, 0, 77, 255, 255]].concat();
    for (table, format, rows) in [
        ("(n integer CHECK (n < 10))", "text", b"77\n".to_vec()),
        ("(n integer CHECK (n < 10 AND now() IS NOT NULL))", "csv", b"77\n".to_vec()),
        ("(n integer) PARTITION BY LIST (n)", "text", b"77\n".to_vec()),
        ("(n integer CHECK (n < 10 AND now() IS NOT NULL))", "binary", binary.clone()),
        ("(n integer) PARTITION BY LIST (n)", "binary", binary.clone()),
        ("(n integer CHECK (abs(n) < 10))", "binary", binary),
    ] {
        client.run(&format!("BEGIN STAGED; CREATE TABLE t {table}")).await;
        let copied = client.copy(&format!("COPY t FROM STDIN (FORMAT {format})"), rows).await;
        assert_eq!(crate::harness::refusal(copied).code().code(), "23514", "{table}");
        client.run(&format!("ROLLBACK; BEGIN STAGED; CREATE TABLE t {table}")).await;
        assert_eq!(client.state("INSERT INTO t VALUES (77)").await, "23514", "{table}");
        client.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_partition_that_is_left_out_takes_its_rows_with_it() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let rest = "CREATE TABLE rest PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1), (20, 2), (NULL, 4)";
    client.run(&format!("{TABLES}; {rest}")).await;
    tool(&cluster, &["backup", "whole"]).await.unwrap();
    tool(&cluster, &["backup", "part", "--without", "low"]).await.unwrap();
    for (restore, partition, sums) in
        [("part", "rest", "6 6"), ("whole --without rest", "low", "1 1"), ("whole --without-views", "low", "7 1")]
    {
        client.run("DROP TABLE t").await;
        tool(&cluster, &Vec::from_iter(format!("restore {restore}").split(' '))).await.unwrap();
        let sql = format!("SELECT (SELECT sum(shop) FROM t) || ' ' || sum(shop) FROM {partition}");
        assert_eq!(client.row(&sql).await, sums, "{restore}");
    }
}

#[tokio::test]
async fn a_restore_takes_rows_that_a_check_would_refuse_by_now() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let table = "SET TimeZone = 'Asia/Tokyo'; CREATE TABLE t (at timestamptz CHECK (at = current_timestamp),
            pid integer CHECK (pid = pg_backend_pid()), noon timestamptz CHECK (extract(hour FROM noon) = 12),
            rounded timestamptz CHECK (rounded = current_timestamp(3)));
        INSERT INTO t VALUES (now(), pg_backend_pid(), '2024-01-01 12:00', current_timestamp(3))";
    client.run(table).await;
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    client.run("DROP TABLE t").await;
    tool(&cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!(client.row("SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn a_partition_has_the_conflicts_of_a_table_and_no_others() {
    const RELOAD: &str = "TRUNCATE low; INSERT INTO low VALUES (1)";
    const ADD: &str = "CREATE TABLE top PARTITION OF t FOR VALUES FROM (20) TO (30)";
    const RENAME: &str = "ALTER TABLE low RENAME TO closed";
    let rivals = [
        [RELOAD, RELOAD],
        [RELOAD, "DELETE FROM low; INSERT INTO low VALUES (2)"],
        [RELOAD, "DELETE FROM t WHERE n < 10; INSERT INTO t VALUES (2)"],
        [RELOAD, "TRUNCATE t; INSERT INTO t VALUES (2)"],
        ["INSERT INTO rest VALUES (25)", ADD],
        ["INSERT INTO low VALUES (1)", RENAME],
        ["INSERT INTO rest VALUES (25)", "DROP TABLE rest; CREATE TABLE rest PARTITION OF t DEFAULT"],
        ["ALTER TABLE t DROP shop", "CREATE VIEW shops AS SELECT shop FROM low"],
    ];
    let friends = [
        [RELOAD, "TRUNCATE high; INSERT INTO t VALUES (11)"],
        [RELOAD, "DELETE FROM t WHERE n >= 10; INSERT INTO t VALUES (11), (99)"],
        ["INSERT INTO rest VALUES (99)", ADD],
        ["INSERT INTO high VALUES (11)", RENAME],
        ["INSERT INTO low VALUES (1)", "COMMENT ON TABLE low IS 'digits'"],
        [RELOAD, "ALTER TABLE t ADD more text; INSERT INTO high VALUES (11, 1, 'wider')"],
    ];
    for cluster in <[_; 2]>::from(tokio::join!(Cluster::start(2), Cluster::on_files(2))) {
        let (first, second) = (cluster.connect(1).await, cluster.connect(2).await);
        for pair @ [one, other] in rivals.into_iter().chain(friends) {
            for [open, quick] in [[one, other], [other, one]] {
                first.run(&format!("DROP TABLE IF EXISTS t CASCADE; {TABLES}; {OTHERS}")).await;
                second.run(&format!("BEGIN; {open}")).await;
                first.run(quick).await;
                let state = second.simple_query("COMMIT").await.err().map(|it| it.code().unwrap().code().to_owned());
                assert_eq!(state.as_deref(), rivals.contains(&pair).then_some("40001"), "{open} after {quick}");
            }
        }
    }
}

#[tokio::test]
async fn a_truncation_that_is_rolled_back_conflicts_with_nothing() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    let tables = "CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE t (size size) PARTITION BY RANGE (size);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (MINVALUE) TO ('large')";
    first.run(tables).await;
    second.run("BEGIN; SAVEPOINT before; TRUNCATE low; ROLLBACK TO before; INSERT INTO low VALUES ('small')").await;
    first.run("INSERT INTO t VALUES ('small')").await;
    second.run("COMMIT; BEGIN; TRUNCATE low").await;
    first.run("INSERT INTO t VALUES ('small')").await;
    assert_eq!(second.state("COMMIT").await, "40001");
    assert_eq!(first.row("SELECT count(*) FROM low").await, "3");
}

#[tokio::test]
async fn keys_are_compared_with_rows_that_have_gained_a_column() {
    for cluster in <[_; 2]>::from(tokio::join!(Cluster::start(1), Cluster::on_files(1))) {
        let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
        first.run("CREATE TABLE t (n integer PRIMARY KEY)").await;
        second.run("BEGIN; INSERT INTO t VALUES (0)").await;
        first.run("ALTER TABLE t ADD a text; INSERT INTO t SELECT generate_series(1, 20000), 'unlisted'").await;
        second.run("COMMIT; BEGIN; INSERT INTO t VALUES (-1)").await;
        first.run("ALTER TABLE t ADD b text; INSERT INTO t VALUES (-1, 'a', 'b')").await;
        assert_eq!(second.state("COMMIT").await, "23505");
    }
}

#[tokio::test]
async fn a_parent_cannot_be_read_while_it_lacks_a_partition_of_its_dump() {
    let cluster = Cluster::start(1).await;
    let (dump, reader) = (cluster.connect(1).await, cluster.connect(1).await);
    let attach =
        |name| format!("ALTER TABLE ONLY public.t ATTACH PARTITION public.{name} FOR VALUES FROM (10) TO (20)");
    dump.run(&format!("{TABLES}; CREATE TABLE nested (LIKE t) PARTITION BY LIST (shop); INSERT INTO t VALUES (1)"))
        .await;
    // Outside a dump, the refusal changes nothing. Nor does that of a partition which is there already.
    assert_eq!(dump.state(&attach("nested")).await, "0A000");
    dump.run("SET check_function_bodies = false").await;
    assert_eq!(dump.state(&attach("low")).await, "42809");
    assert_eq!(reader.row("SELECT count(*) FROM t").await, "1");

    assert_eq!(dump.state(&attach("nested")).await, "0A000");
    assert_eq!(dump.state(&attach("hashed")).await, "42P01");
    dump.run("INSERT INTO low VALUES (2); ALTER TABLE ONLY t ADD UNIQUE (n); CREATE VIEW v AS SELECT n FROM t").await;
    assert_eq!(reader.row("SELECT count(*) FROM low").await, "2");
    reader.run("ALTER TABLE t DETACH PARTITION hashed").await;
    for sql in ["SELECT count(*) FROM t", "SELECT * FROM v", "DELETE FROM t"] {
        assert_eq!(reader.state(sql).await, "55000", "{sql}");
    }
    reader.run(&format!("DROP TABLE nested; CREATE TABLE nested (LIKE t); {}", attach("nested"))).await;
    assert_eq!(reader.row("SELECT count(*) FROM v").await, "2");
}

#[tokio::test]
async fn a_parent_cannot_be_read_while_it_lacks_a_table_of_its_dump_that_inherits_from_it() {
    let cluster = Cluster::start(1).await;
    let (dump, child) =
        (cluster.connect(1).await, "CREATE TABLE public.child () INHERITS (public.a, public.b) WITH (fillfactor=70)");
    dump.run("CREATE TABLE a (n int); CREATE TABLE b (n int)").await;
    assert_eq!([dump.state(child).await, dump.row("SELECT count(*) FROM a").await], ["0A000", "0"]);
    dump.run("SET check_function_bodies = false").await;
    assert_eq!(dump.state(child).await, "0A000");
    dump.copy("COPY a FROM STDIN", "1\n").await.unwrap();
    assert_eq!([dump.state("TABLE a").await, dump.state("TABLE b").await], ["55000"; 2]);
    assert_eq!(dump.row("ALTER TABLE a DETACH PARTITION child; TABLE a").await, "1");
}

#[tokio::test]
async fn a_reload_commits_beside_that_of_a_partition_for_a_newer_label() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (cluster.connect(1).await, cluster.connect(1).await);
    let tables = "CREATE TYPE size AS ENUM ('small'); CREATE TABLE t (size size) PARTITION BY LIST (size);
        CREATE TABLE low PARTITION OF t FOR VALUES IN ('small')";
    first.run(tables).await;
    second.run("BEGIN; TRUNCATE low; INSERT INTO low VALUES ('small')").await;
    first.run("ALTER TYPE size ADD VALUE 'large'").await;
    first.run("CREATE TABLE high PARTITION OF t FOR VALUES IN ('large')").await;
    first.run("TRUNCATE high; INSERT INTO high VALUES ('large')").await;
    second.run("COMMIT").await;
    assert_eq!(first.rows("SELECT size FROM t ORDER BY 1").await, ["small", "large"]);
}

#[tokio::test]
async fn a_partition_may_have_another_owner_than_its_parent() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run(&format!("{TABLES}; {OTHERS}; INSERT INTO t VALUES (1), (11); CREATE ROLE keeper")).await;
    client.run("ALTER TABLE low OWNER TO keeper").await;
    client.run("SET ROLE keeper").await;
    assert_eq!(client.rows("SELECT n FROM low").await, ["1"]);
    for other in ["t", "high"] {
        assert_eq!(client.state(&format!("SELECT n FROM {other}")).await, "42501");
    }
}

#[tokio::test]
async fn a_partition_has_the_collations_of_its_parent() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE whole (a text, b text COLLATE \"C\") PARTITION BY LIST (a)").await;
    let shown =
        "SELECT column_name FROM information_schema.columns WHERE table_name = 'whole' AND collation_name = 'C'";
    assert_eq!(client.rows(shown).await, ["b"]);
    let attach = |columns| format!("CREATE TABLE t ({columns}); ALTER TABLE whole ATTACH PARTITION t DEFAULT");
    assert_eq!(client.state(&attach("a text, b text")).await, "42P21");
    assert_eq!(client.state(&attach("a text COLLATE \"C\", b text COLLATE \"C\"")).await, "42P21");
    client.run(&attach("b text COLLATE \"C\", a text")).await;
}

#[tokio::test]
async fn a_rename_answers_with_the_words_of_its_statement() {
    let cluster = Cluster::start(1).await;
    let setup = "CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE p PARTITION OF whole DEFAULT;
        CREATE VIEW v AS SELECT 1; CREATE MATERIALIZED VIEW m AS SELECT 1";
    cluster.connect(1).await.run(setup).await;
    let mut client = crate::raw_client::RawClient::connect(&cluster).await;
    for (kind, name) in [("TABLE", "p"), ("VIEW", "v"), ("VIEW", "absent"), ("MATERIALIZED VIEW", "m")] {
        let reply = client.ask(&[format!("QALTER {kind} IF EXISTS {name} RENAME TO {name}2\0").as_bytes()]).await;
        assert!(reply.contains(&format!("ALTER {kind}")), "{reply}");
    }
}

#[tokio::test]
async fn many_ranges_with_gaps_take_the_same_rows_as_few() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let keys = [
        ("int", "@ * 10 - 200"),
        ("date", "'2020-01-01'::date + @"),
        ("timestamptz", "'2020-01-01'::timestamptz + interval '1 hour' * @"),
        ("text", r#"'a\''" ' || lpad(@::text, 3, '0')"#),
        ("numeric(8,2)", "@ / 4.0 - 5"),
        ("numeric", "@ / 4.0 - 5"),
    ];
    for ((ty, value), first) in itertools::iproduct!(keys, [None, Some("MINVALUE")]) {
        let key = |at: &dyn std::fmt::Display| value.replace('@', &format!("({at})"));
        client.run(&format!("DROP TABLE IF EXISTS p; CREATE TABLE p (k {ty}, n int) PARTITION BY RANGE (k)")).await;
        let create = |name, from, to| format!("CREATE TABLE {name} PARTITION OF p FOR VALUES FROM ({from}) TO ({to})");
        // Each takes the numbers from 3 * at + 1 to 3 * at + 2. They come in no order, and in one transaction.
        let all = (0..30).map(|at| at * 7 % 30).map(|at| {
            let from = first.filter(|_| at == 0).map_or(key(&(3 * at + 1)), String::from);
            create(format!("p{at}"), from, key(&(3 * at + 3)))
        });
        client.run(&Vec::from_iter(all).join("; ")).await;
        assert_eq!(client.state(&create("more".into(), key(&30), key(&32))).await, "42P17", "{ty}");
        let insert = |test| format!("INSERT INTO p SELECT {}, n FROM generate_series(0, 91) n WHERE {test}", key(&"n"));
        client.run(&insert("n % 3 > 0 AND n < 90")).await;
        for outside in ["n = 3", "n = 87", "n = 90", "n = 91"] {
            assert_eq!(client.state(&insert(outside)).await, "23514", "{ty}: {outside}");
        }
        client.run("CREATE TABLE rest PARTITION OF p DEFAULT; INSERT INTO p VALUES (NULL, NULL)").await;
        client.run(&insert("n % 3 = 0")).await;
        let in_default = if first.is_some() { "31|1395" } else { "32|1395" };
        assert_eq!(client.row("SELECT count(*), sum(n) FROM rest").await, in_default, "{ty}");
    }
}

#[tokio::test]
async fn a_savepoint_keeps_the_partitions_that_came_before_it() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let create = |at: usize| format!("CREATE TABLE p{at} PARTITION OF p FOR VALUES IN ({at})");
    client.run("CREATE TABLE p (k int) PARTITION BY LIST (k)").await;
    client.run(&format!("BEGIN; {}; {}; SAVEPOINT s; {}; {}", create(1), create(2), create(3), create(4))).await;
    client.run(&format!("ROLLBACK TO s; {}; INSERT INTO p VALUES (1), (2), (4); COMMIT", create(4))).await;
    assert_eq!(client.state("INSERT INTO p VALUES (3)").await, "23514");
    assert_eq!(client.row("SELECT count(*), (TABLE p2) FROM pg_inherits").await, "3|2");
}

#[tokio::test]
async fn a_relation_keeps_its_oid_and_its_readers() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE p (k int, n int) PARTITION BY LIST (k); CREATE TABLE t (gone int, n int, k int)").await;
    client
        .run("ALTER TABLE t DROP gone; INSERT INTO t VALUES (7, 1); CREATE VIEW v AS TABLE t; CREATE VIEW w AS TABLE v")
        .await;
    let oids = client.row("SELECT 't'::regclass::oid, 'v'::regclass::oid").await;
    client.run("ALTER VIEW v RENAME TO x; CREATE VIEW v AS SELECT 0; ALTER TABLE p ATTACH PARTITION t DEFAULT").await;
    client.run("ALTER TABLE t RENAME TO u; CREATE OR REPLACE VIEW x AS SELECT n + 1 AS n, k FROM u").await;
    for step in ["SELECT", "ALTER TABLE p DETACH PARTITION u", "ALTER TABLE p ATTACH PARTITION u FOR VALUES IN (1)"] {
        client.run(step).await;
        assert_eq!(client.row("SELECT 'u'::regclass::oid, 'x'::regclass::oid").await, oids, "{step}");
        assert_eq!(client.row("TABLE w").await, "8|1", "{step}");
        assert_eq!(client.state("DROP TABLE u").await, "2BP01", "{step}");
    }
    client.run("ALTER TABLE p ENABLE ROW LEVEL SECURITY").await;
    assert_eq!(client.state("ALTER TABLE p DETACH PARTITION u").await, "0A000");
    client.run("DROP TABLE p CASCADE").await;
    assert_eq!(client.rows("SELECT viewname FROM pg_views WHERE schemaname = 'public'").await, ["v"]);
}

#[tokio::test]
async fn an_attach_conflicts_with_a_new_reader_of_the_table() {
    let cluster = Cluster::start(1).await;
    let (first, second) = tokio::join!(cluster.connect(1), cluster.connect(1));
    let (attach, view) = ("ALTER TABLE p ATTACH PARTITION t DEFAULT", "CREATE VIEW v AS SELECT n FROM t");
    for (slow, quick) in [(attach, view), (view, attach)] {
        first.run("DROP TABLE IF EXISTS p, t CASCADE; CREATE TABLE p (n int, k int) PARTITION BY LIST (k)").await;
        first.run("CREATE TABLE t (gone int, n int, k int); ALTER TABLE t DROP gone").await;
        first.run(&format!("BEGIN; {slow}")).await;
        second.run(quick).await;
        assert_eq!(first.state("COMMIT").await, "40001", "{slow}");
    }
}
