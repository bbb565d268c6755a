//! After a restore, later statements must do what they would have done on the original.

use crate::{
    files::tool,
    harness::{Client, Cluster},
};

/// Makes the same state on two clusters, the second from a checked backup of the first.
async fn twins(setup: &str) -> [Cluster; 2] {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let client = old.connect(1).await;
    for sql in setup.split(';') {
        client.run(sql).await;
    }
    tool(&old, &["backup", "saved"]).await.unwrap();
    tool(&old, &["restore", "saved", "--check"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    [old, new]
}

/// Its rows, or the state of its error.
async fn answer(client: &Client, sql: &str) -> String {
    let value = |message: &_| match message {
        tokio_postgres::SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("NULL").to_owned()),
        _ => None,
    };
    match client.simple_query(sql).await {
        Ok(messages) => Vec::from_iter(messages.iter().filter_map(value)).join(" "),
        Err(error) => error.code().unwrap().code().into(),
    }
}

async fn both_answer(setup: &str, expected: &[(&str, &str)]) {
    for (cluster, name) in twins(setup).await.iter().zip(["original", "restore"]) {
        let client = cluster.connect(1).await;
        for (sql, expected) in expected {
            assert_eq!(answer(&client, sql).await, *expected, "{sql}, on the {name}");
        }
    }
}

#[tokio::test]
async fn a_serial_keeps_its_step_bounds_and_start() {
    let setup = "CREATE TABLE t (id serial); ALTER SEQUENCE t_id_seq RENAME TO odd;
        ALTER SEQUENCE odd INCREMENT -2 MINVALUE 5 MAXVALUE 20 START 9 RESTART; INSERT INTO t DEFAULT VALUES";
    let draw = "INSERT INTO t DEFAULT VALUES RETURNING id";
    both_answer(setup, &[(draw, "7"), (draw, "5"), (draw, "2200H"), ("ALTER SEQUENCE odd RESTART", ""), (draw, "9")])
        .await;
}

#[tokio::test]
async fn a_distribution_stays_undeclared() {
    let setup = "CREATE TABLE free (id int PRIMARY KEY, a int); CREATE TABLE fixed (id int, a int) DISTRIBUTED BY (id)";
    both_answer(setup, &[("ALTER TABLE free ADD UNIQUE (a)", ""), ("ALTER TABLE fixed ADD UNIQUE (a)", "0A000")]).await;
}

#[tokio::test]
async fn a_foreign_key_rests_on_the_same_of_two_equal_keys() {
    let setup = "CREATE TABLE t (n int, id int CONSTRAINT older UNIQUE); ALTER TABLE t ADD CONSTRAINT next UNIQUE (id);
        ALTER TABLE t ADD CONSTRAINT last PRIMARY KEY (id); CREATE TABLE u (a int REFERENCES t (id), b int REFERENCES t)";
    let drops = ["next", "older", "last"].map(|key| format!("ALTER TABLE t DROP CONSTRAINT {key}"));
    both_answer(setup, &[(&drops[0], ""), (&drops[1], "2BP01"), (&drops[2], "2BP01")]).await;
}

#[tokio::test]
async fn values_of_enums_pass_the_check() {
    let setup = "CREATE TYPE size AS ENUM ('s', 'l'); CREATE TABLE t (one size, many size[]); INSERT INTO t VALUES ('l', '{s}')";
    both_answer(setup, &[("SELECT one > many[1] FROM t", "t")]).await;
}

#[tokio::test]
async fn a_sequence_keeps_another_owner_than_its_tables() {
    let setup = "CREATE ROLE a; CREATE TABLE t (n int); CREATE SEQUENCE s; ALTER SEQUENCE s OWNED BY t.n; ALTER SEQUENCE s OWNER TO a";
    both_answer(setup, &[("SET ROLE a; SELECT nextval('s')", "1")]).await;
}

#[tokio::test]
async fn a_null_in_a_serial_column_passes_the_check() {
    let setup = "CREATE TABLE t (id serial); ALTER TABLE t ALTER id DROP NOT NULL; INSERT INTO t VALUES (NULL)";
    both_answer(setup, &[("TABLE t", "NULL")]).await;
}

#[tokio::test]
async fn a_sequence_keeps_its_last_value() {
    let setup = "CREATE SEQUENCE used; CREATE SEQUENCE unused START 4; CREATE TABLE t (id serial, n int DEFAULT nextval('used'));
        SELECT nextval('used'); INSERT INTO t DEFAULT VALUES";
    let last = "SELECT last_value FROM pg_sequences ORDER BY sequencename";
    both_answer(setup, &[(last, "1 NULL 2"), ("INSERT INTO t DEFAULT VALUES", ""), (last, "2 NULL 3")]).await;
}

/// Today only a staged transaction can make what earlier releases let anybody make, here and below.
#[tokio::test]
async fn a_default_keeps_to_its_own_of_two_sequences_with_one_name() {
    let setup = "BEGIN STAGED; CREATE TABLE a (id serial SEQUENCE NAME ids);
        CREATE TABLE b (id serial SEQUENCE (START 50) SEQUENCE NAME ids); COMMIT; CREATE TABLE c (LIKE b INCLUDING DEFAULTS)";
    both_answer(setup, &[("INSERT INTO c DEFAULT VALUES RETURNING id", "50")]).await;
}

#[tokio::test]
async fn a_table_whose_default_and_check_name_a_missing_type_keeps_its_rows() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (a text DEFAULT 'x'::name CHECK (a::name <> '')); INSERT INTO t DEFAULT VALUES").await;
    for folder in ["sound", "broken"] {
        tool(&cluster, &["backup", folder]).await.unwrap();
        crate::restores::make_older(&cluster.dir().join(folder), |manifest| {
            let statement = &mut manifest["tables"][0]["statement"];
            *statement = statement.as_str().unwrap().replace("::name", "::missing").into();
        });
        client.run("DROP TABLE t").await;
        tool(&cluster, &["restore", folder]).await.unwrap();
        assert_eq!([client.row("TABLE t").await, client.state("INSERT INTO t VALUES ('y')").await], ["x", "42704"]);
    }
}

#[tokio::test]
async fn without_views_an_unfilled_materialized_one_is_no_empty_table() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let setup =
        "CREATE MATERIALIZED VIEW filled AS SELECT 1; CREATE MATERIALIZED VIEW unfilled AS SELECT 1 WITH NO DATA";
    old.connect(1).await.run(setup).await;
    // The folder's name looks like a column's value, but is none.
    let folder = old.dir().join("100%ff=1/saved");
    tool(&old, &["backup", folder.to_str().unwrap()]).await.unwrap();
    tool(&new, &["restore", folder.to_str().unwrap(), "--without-views"]).await.unwrap();
    let client = new.connect(1).await;
    assert_eq!([client.row("TABLE filled").await, client.state("TABLE unfilled").await], ["1", "42P01"]);
}

#[tokio::test]
async fn without_its_source_an_unfilled_materialized_view_is_no_empty_table() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let setup = "CREATE TABLE t (a int); CREATE MATERIALIZED VIEW m AS TABLE t WITH NO DATA; COMMENT ON MATERIALIZED VIEW m IS 'x'";
    old.connect(1).await.run(setup).await;
    tool(&old, &["backup", "saved", "--without", "t"]).await.unwrap();
    tool(&new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    assert_eq!(new.connect(1).await.state("TABLE m").await, "42P01");
}

#[tokio::test]
async fn a_table_may_still_draw_from_an_older_one_that_was_rewritten() {
    let setup = "CREATE TABLE older (id serial, n int); CREATE TABLE newer (id int); ALTER TABLE older ALTER n TYPE bigint USING n";
    both_answer(setup, &[("ALTER TABLE newer ALTER id SET DEFAULT nextval('older_id_seq')", "")]).await;
}

/// The tools of earlier releases parse it.
#[tokio::test]
async fn the_plain_definition_needs_no_words_that_only_backups_have() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client
        .run("CREATE TABLE t (id serial); ALTER SEQUENCE t_id_seq INCREMENT 5 RESTART; INSERT INTO t DEFAULT VALUES")
        .await;
    let definition = client.row("SELECT * FROM shardline.definition_of('t')").await;
    assert!(["IMPLIED", "SEQUENCE (", "nextval"].iter().all(|words| !definition.contains(words)), "{definition}");
    client.run(&format!("DROP TABLE t; {definition}")).await;
    assert_eq!(client.row("INSERT INTO t VALUES (DEFAULT), (DEFAULT); SELECT min(id), max(id) FROM t").await, "6|11");
}

#[tokio::test]
async fn a_partition_keeps_the_policies_that_it_was_attached_with() {
    let setup = "CREATE ROLE a; CREATE TABLE t AS SELECT generate_series(1, 2) AS n; ALTER TABLE t OWNER TO a;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE t FORCE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (n = 1);
        CREATE TABLE whole (n int) PARTITION BY LIST (n); ALTER TABLE whole ATTACH PARTITION t DEFAULT";
    let (read, rename) = ("SET LOCAL ROLE a; TABLE t", "ALTER TABLE whole RENAME n TO m");
    both_answer(
        setup,
        &[(read, "0A000"), (rename, "0A000"), ("ALTER TABLE whole DETACH PARTITION t", ""), (read, "1")],
    )
    .await;
}

#[tokio::test]
async fn a_sequence_stays_where_it_was_set() {
    let setup = "CREATE SEQUENCE a INCREMENT 10; CREATE SEQUENCE b; SELECT setval('a', 55), setval('b', 24, false)";
    both_answer(setup, &[("SELECT nextval('a')", "65"), ("SELECT last_value FROM b WHERE NOT is_called", "24")]).await;
}

#[tokio::test]
async fn a_collation_after_a_default_is_the_columns() {
    let setup = r#"CREATE TABLE t (a text DEFAULT 'É'::text COLLATE pg_catalog."C", b text DEFAULT 'É' NOT NULL COLLATE "C",
        c varchar(3) DEFAULT '' || 'É' COLLATE "C" NOT NULL, d text DEFAULT ('É' COLLATE "C"), e text);
        ALTER TABLE t ALTER e SET DEFAULT 'É' COLLATE "C"; INSERT INTO t DEFAULT VALUES"#;
    let lowered = "SELECT concat(lower(a), lower(b), lower(c), lower(d), lower(e)) FROM t";
    both_answer(setup, &[(lowered, "ÉÉÉéé"), ("UPDATE t SET b = NULL", "23502"), ("UPDATE t SET c = NULL", "23502")])
        .await;
}

#[tokio::test]
async fn a_views_constant_keeps_its_relation() {
    let setup = "CREATE SCHEMA s; CREATE TABLE s.t (mine int); CREATE VIEW s.v AS TABLE s.t; CREATE TABLE t (other int);
        CREATE VIEW v AS TABLE t; COMMENT ON TABLE s.t IS 'ours'; SET search_path = s, public;
        CREATE VIEW a AS SELECT attname::text FROM pg_attribute WHERE attrelid IN ('t'::regclass, 'v'::regclass) AND attnum > 0;
        CREATE VIEW b (said) AS SELECT obj_description('t'::regclass) || pg_relation_size('t')";
    both_answer(setup, &[("TABLE s.a", "mine mine"), ("TABLE s.b", "ours0")]).await;
}

#[tokio::test]
async fn a_views_constant_follows_a_rename() {
    let setup = r#"CREATE SCHEMA s; CREATE TABLE t (n serial PRIMARY KEY); CREATE VIEW w AS TABLE t; CREATE SEQUENCE q;
        CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole DEFAULT;
        CREATE VIEW v (said) AS SELECT concat_ws(' ', 'T'::regclass, CAST('public.w' AS regclass), regclass 'q', 't',
            't_pkey'::regclass, 't_n_seq'::regclass, 'part'::regclass, 't'::text::regclass, (SELECT count(*) FROM w));
        CREATE MATERIALIZED VIEW m AS SELECT 't'::regclass::text; CREATE VIEW names_m AS SELECT 'm'::regclass::text;
        CREATE VIEW me AS SELECT ''::text AS a; CREATE OR REPLACE VIEW me AS SELECT 'me'::regclass::text AS a;
        ALTER TABLE t RENAME TO "it's"; ALTER VIEW w RENAME TO x; ALTER SEQUENCE q RENAME TO r; ALTER VIEW me RENAME TO i;
        ALTER TABLE "it's" RENAME CONSTRAINT t_pkey TO k; ALTER SEQUENCE t_n_seq RENAME TO ns; CREATE TABLE t (n int);
        ALTER TABLE part RENAME TO piece; ALTER MATERIALIZED VIEW m RENAME TO n"#;
    let expected = [
        ("TABLE v", r#""it's" x r t k ns piece t 0"#),
        ("TABLE i", "i"),
        ("TABLE names_m", "n"),
        (r#"ALTER TABLE "it's" SET SCHEMA s; ALTER TABLE whole DETACH PARTITION piece"#, ""),
        ("TABLE v", r#"s."it's" x r t s.k s.ns piece t 0"#),
        ("REFRESH MATERIALIZED VIEW n; TABLE n", r#"s."it's""#),
        ("BEGIN; ALTER VIEW x RENAME TO y; ROLLBACK; SELECT split_part(said, ' ', 2) FROM v", "x"),
    ];
    both_answer(setup, &expected).await;
}

#[tokio::test]
async fn a_rename_or_a_drop_conflicts_with_a_new_constant_that_has_the_old_name() {
    let cluster = Cluster::start(1).await;
    let (first, second) = tokio::join!(cluster.connect(1), cluster.connect(1));
    let losses = [
        ("CREATE TABLE t (n int)", "ALTER TABLE t RENAME TO u"),
        ("CREATE TABLE t (n int)", "DROP TABLE t"),
        ("CREATE VIEW t AS SELECT 1", "ALTER TABLE t RENAME TO u"),
        ("CREATE VIEW t AS SELECT 1", "DROP VIEW t"),
        ("CREATE TABLE k (n int CONSTRAINT t UNIQUE)", "ALTER TABLE k RENAME CONSTRAINT t TO u"),
    ];
    let definitions = [
        "CREATE VIEW v AS SELECT 'T'::regclass::text",
        "CREATE TABLE v (a text DEFAULT 'T'::regclass::text)",
        "ALTER TABLE log ADD CHECK (a <> 'T'::regclass::text)",
        "CREATE POLICY p ON log USING (a = 'T'::regclass::text)",
    ];
    for ((create, loss), definition) in itertools::iproduct!(losses, definitions) {
        for (slow, quick) in [(loss, definition), (definition, loss)] {
            first.run("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s").await;
            first.run(&format!("CREATE TABLE log (a text); {create}")).await;
            first.run(&format!("BEGIN; {slow}")).await;
            second.run(&format!("SET search_path = s; {quick}")).await;
            assert_eq!(answer(&first, "COMMIT").await, "40001", "{create}; {slow}; {quick}");
        }
    }
}

#[tokio::test]
async fn a_defaults_constant_follows_a_rename() {
    let setup = "CREATE SCHEMA s; CREATE TABLE t (n int); CREATE TABLE s.t (n int); CREATE SEQUENCE q; SET search_path = s, public;
        CREATE TABLE log (name text DEFAULT 't'::regclass::text, own text DEFAULT 'log'::regclass::text, later text);
        CREATE TABLE z (n serial PRIMARY KEY); CREATE VIEW w AS TABLE z;
        ALTER TABLE log ALTER later SET DEFAULT concat_ws(',', 'w'::regclass, 'z_pkey'::regclass, nextval('q'::regclass));
        ALTER TABLE t RENAME TO u; CREATE TABLE t (n int); ALTER TABLE log RENAME TO book; ALTER VIEW w RENAME TO x";
    let insert = "INSERT INTO s.book DEFAULT VALUES RETURNING concat_ws(' ', name, own, later)";
    let expected = [
        (insert, "s.u s.book s.x,s.z_pkey,1"),
        ("ALTER TABLE s.u SET SCHEMA public; ALTER VIEW s.x SET SCHEMA public; ALTER SEQUENCE q RENAME TO r", ""),
        ("ALTER TABLE s.z RENAME CONSTRAINT z_pkey TO k", ""),
        (insert, "u s.book x,s.k,2"),
        (
            "CREATE TEMP TABLE a (n int); CREATE TEMP TABLE b (name text DEFAULT 'a'::regclass::text || 'u'::regclass)",
            "",
        ),
        ("ALTER TABLE a RENAME TO c; ALTER TABLE u RENAME TO v; INSERT INTO b DEFAULT VALUES RETURNING name", "cv"),
        ("ALTER TABLE t ADD name text DEFAULT 'c'::regclass::text", "0A000"),
    ];
    both_answer(setup, &expected).await;
}

#[tokio::test]
async fn the_constants_of_checks_and_policies_follow_a_rename() {
    let setup = "CREATE TABLE log (name text CHECK (name <> 'pg_class'::regclass::text)); CREATE TABLE t (n int);
        CREATE TABLE k (n int); INSERT INTO log VALUES ('t'), ('u'); ALTER TABLE log ADD CHECK (name <> 'k'::regclass::text);
        CREATE ROLE reader; GRANT SELECT ON log TO reader; ALTER TABLE log ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON log USING (name = regclass 't'::text); ALTER TABLE t RENAME TO u; CREATE TABLE t (n int);
        ALTER TABLE k RENAME TO l; CREATE TABLE k (n int)";
    let expected = [
        ("INSERT INTO log VALUES ('l')", "23514"),
        ("INSERT INTO log VALUES ('k')", ""),
        ("SET ROLE reader; TABLE log", "u"),
    ];
    both_answer(setup, &expected).await;
}

#[tokio::test]
async fn what_a_constant_names_is_dropped_only_with_cascade() {
    let setup = "CREATE TABLE t (n int); CREATE VIEW v AS SELECT 't'::regclass::text AS a; CREATE VIEW w AS TABLE v;
        CREATE TABLE k (n int CONSTRAINT key UNIQUE); CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part (n int);
        CREATE TABLE log (a text DEFAULT 'w'::regclass::text CHECK (a <> 'key'::regclass::text), b text DEFAULT 'part'::regclass::text)";
    let expected = [
        ("DROP TABLE t", "2BP01"),
        ("DROP VIEW w", "2BP01"),
        ("ALTER TABLE k DROP CONSTRAINT key", "2BP01"),
        ("ALTER TABLE whole ATTACH PARTITION part DEFAULT", ""),
        ("DROP TABLE whole", "2BP01"),
        ("ALTER TABLE whole DETACH PARTITION part; DROP TABLE whole", ""),
        ("DROP TABLE t, k CASCADE", ""),
        ("SELECT count(*) FROM pg_class WHERE relname IN ('v', 'w')", "0"),
        ("INSERT INTO log (a) VALUES (DEFAULT), ('key') RETURNING concat(a, b)", "part keypart"),
    ];
    both_answer(setup, &expected).await;
}

#[tokio::test]
async fn a_key_to_a_namesake_stays_deliberate() {
    let setup = "CREATE SCHEMA s; CREATE TABLE t (id int PRIMARY KEY);
        CREATE TABLE s.t (id int PRIMARY KEY, n int REFERENCES public.t); INSERT INTO s.t VALUES (1)";
    both_answer(setup, &[("TRUNCATE t CASCADE; SELECT count(*) FROM s.t", "0")]).await;
}

#[tokio::test]
async fn functions_and_newer_syntax_mean_the_same() {
    let setup = "CREATE ROLE a; CREATE SCHEMA s; CREATE TYPE s.size AS ENUM ('s', 'l'); SET search_path = s, public;
        CREATE TABLE t (k int, at int, size size); INSERT INTO t VALUES (1, 1, 's'), (1, 5, 'l'), (2, 3, 'l');
        CREATE FUNCTION t(size size, int) RETURNS TABLE (k int, word text) STRICT LANGUAGE sql
            AS $$ SELECT k, 'it''s' FROM t WHERE size = $1 QUALIFY rank() OVER (ORDER BY at) <= $2 $$;
        CREATE FUNCTION twice(n int) RETURNS int RETURN n * 2; REVOKE EXECUTE ON FUNCTION twice FROM PUBLIC;
        CREATE VIEW calls AS SELECT twice(k) || word FROM t('l', 1); GRANT SELECT ON calls TO a;
        CREATE VIEW wide AS SELECT * EXCLUDE (k) FROM t PIVOT (max(at) FOR size IN ('l'));
        CREATE VIEW near AS SELECT sum(t.at - u.at) AS d, d * 2 AS e FROM t ASOF JOIN t u ON t.at > u.at GROUP BY ALL;
        ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME at TO since; ALTER TABLE u ADD id serial; GRANT USAGE ON SCHEMA s TO a";
    let expected = [
        ("TABLE s.calls", "4it's"),
        ("SELECT count(*) FROM s.t(NULL, 1)", "0"),
        ("TABLE s.wide ORDER BY 1", "3 5"),
        ("SELECT e FROM s.near", "8"),
        ("DROP FUNCTION s.twice", "2BP01"),
        ("SET ROLE a; SELECT s.twice(1)", "42501"),
    ];
    both_answer(setup, &expected).await;
}

#[tokio::test]
async fn calls_go_to_the_same_functions_and_give_the_same_columns() {
    let setup = r#"CREATE SCHEMA s; CREATE TABLE s."T t" (gone int, k int); INSERT INTO s."T t" VALUES (0, 7); CREATE TABLE t AS SELECT 1 AS k;
        ALTER TABLE s."T t" DROP gone; CREATE VIEW z_earlier AS SELECT div(k, 2) FROM s."T t";
        CREATE FUNCTION div(a int, b int) RETURNS numeric RETURN a * 10; CREATE VIEW a_later AS SELECT div(k, 2) FROM s."T t";
        CREATE FUNCTION a_rows() RETURNS SETOF s."T t" LANGUAGE sql AS 'SELECT * FROM s."T t"'; CREATE VIEW narrow AS SELECT * FROM public.a_rows();
        CREATE FUNCTION b_rows() RETURNS SETOF t LANGUAGE sql AS 'SELECT 5'; ALTER TABLE t RENAME TO u;
        ALTER TABLE s."T t" ADD m int DEFAULT 8; CREATE VIEW wider AS SELECT * FROM a_rows(); ALTER TABLE s."T t" ADD n int DEFAULT 9"#;
    let expected = [
        ("TABLE z_earlier", "3"),
        ("TABLE a_later", "70"),
        ("SELECT to_json(r) FROM a_rows() r", r#"{"k":7,"m":8,"n":9}"#),
        ("SELECT to_json(r) FROM b_rows() r", r#"{"k":5}"#),
        (
            "SELECT array_agg(to_json(narrow)::text || to_json(wider)) = ARRAY['{\"k\":7}{\"k\":7,\"m\":8}'] FROM narrow, wider",
            "t",
        ),
    ];
    both_answer(setup, &expected).await;
}
