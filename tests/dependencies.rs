//! What depends on what, among several sessions. `sql/dependencies.slt` has what one session sees.

use std::cell::RefCell;

use futures::future::join_all;

use crate::{
    files::{put, tool},
    harness::{Client, Cluster, patiently, refusal},
};

/// Each works in a schema of its own, for which `@` stands.
const WORKERS: usize = 8;

const SETUP: &str = "DROP SCHEMA IF EXISTS @ CASCADE; CREATE SCHEMA @; SET search_path = @;
    CREATE TYPE e AS ENUM ('1'); CREATE SEQUENCE q; CREATE TABLE t (id serial PRIMARY KEY, n integer);
    CREATE UNIQUE INDEX i ON t (n); CREATE TABLE u (k integer, n integer); CREATE TABLE w (k integer, n integer);
    CREATE MATERIALIZED VIEW kept AS SELECT 1 AS k, 2 AS n";

const DEFINITIONS: &str = "SELECT statement FROM shardline.definitions WHERE schema = '@'
    UNION ALL SELECT policyname FROM pg_policies WHERE schemaname = '@' ORDER BY 1";

#[tokio::test]
async fn races_for_types() {
    race_all_pairs(&[
        "DROP TYPE e",
        "DROP TYPE e CASCADE; CREATE TYPE e AS ENUM ('2')",
        "ALTER TABLE u ADD c e[]",
        "ALTER TABLE u ALTER n SET DEFAULT '1'::@.e::text::integer",
        "ALTER TABLE u ADD CHECK (n::text::@.e = '1')",
        "CREATE POLICY p ON u USING (n::text::@.e = '1')",
        "CREATE VIEW v AS SELECT '1'::@.e::text AS n",
        "CREATE MATERIALIZED VIEW m AS SELECT '1'::@.e::text AS n",
    ])
    .await;
}

#[tokio::test]
async fn races_for_primary_keys_and_serial_columns() {
    race_all_pairs(&[
        "DROP TABLE t",
        "ALTER TABLE t DROP CONSTRAINT t_pkey CASCADE",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, n)",
        "ALTER TABLE t DROP id CASCADE",
        "ALTER TABLE u ADD FOREIGN KEY (n) REFERENCES t",
        "CREATE VIEW v AS SELECT n FROM t GROUP BY id",
        "CREATE MATERIALIZED VIEW m AS SELECT n FROM t GROUP BY id",
        "ALTER TABLE u ALTER n SET DEFAULT nextval('t_id_seq')",
        "ALTER TABLE t ALTER id DROP DEFAULT",
    ])
    .await;
}

#[tokio::test]
async fn races_for_unique_indexes() {
    race_all_pairs(&["DROP INDEX i", "ALTER TABLE t DROP n", "CREATE TABLE x (n integer REFERENCES t (n))"]).await;
}

#[tokio::test]
async fn races_for_sequences() {
    race_all_pairs(&[
        "DROP SEQUENCE q",
        "ALTER SEQUENCE q OWNED BY u.n",
        "ALTER SEQUENCE q OWNED BY w.n",
        "ALTER TABLE t ALTER n SET DEFAULT nextval('q')",
    ])
    .await;
}

#[tokio::test]
async fn races_for_names() {
    race_all_pairs(&[
        "CREATE TABLE x (n serial)",
        "CREATE SEQUENCE x_n_seq",
        "CREATE VIEW x_n_seq AS SELECT 1 AS n",
        "CREATE UNIQUE INDEX x_n_seq ON u (k)",
        "CREATE INDEX x_n_seq ON w (k)",
        "ALTER SEQUENCE t_id_seq RENAME TO x_n_seq",
    ])
    .await;
}

#[tokio::test]
async fn races_for_materialized_views() {
    race_all_pairs(&[
        "DROP MATERIALIZED VIEW kept",
        "ALTER MATERIALIZED VIEW kept RENAME TO x",
        "CREATE UNIQUE INDEX x ON kept (n)",
        "REFRESH MATERIALIZED VIEW kept WITH NO DATA",
        "CREATE VIEW v AS SELECT n FROM kept",
    ])
    .await;
}

#[tokio::test]
async fn races_for_tables_and_columns() {
    race_all_pairs(&[
        "DROP TABLE u",
        "ALTER TABLE u DROP n",
        "ALTER TABLE u ALTER n TYPE bigint",
        "ALTER TABLE u RENAME n TO other",
        "ALTER TABLE u ADD CHECK (n > 0), ADD UNIQUE (n)",
        "CREATE POLICY p ON u USING (n > 0)",
        "ALTER TABLE w ADD FOREIGN KEY (n) REFERENCES u (n)",
        "ALTER SEQUENCE q OWNED BY u.n",
        "CREATE VIEW v AS SELECT n FROM u",
        "CREATE MATERIALIZED VIEW m AS SELECT n FROM u",
    ])
    .await;
}

#[tokio::test]
async fn races_for_partitions() {
    let setup =
        "CREATE TABLE p (k integer, n integer) PARTITION BY LIST (k); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)";
    let statements = [
        "DROP TABLE p",
        "DROP TABLE p1",
        "ALTER TABLE p DETACH PARTITION p1",
        "ALTER TABLE p1 RENAME TO x",
        "ALTER TABLE p DROP n",
        "ALTER TABLE p1 ENABLE ROW LEVEL SECURITY",
        "CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)",
        "CREATE VIEW v AS SELECT n FROM p1",
        "CREATE MATERIALIZED VIEW m AS SELECT n FROM p1",
    ];
    race_all_pairs_after(setup, &statements).await;
}

#[tokio::test]
async fn races_for_a_table_that_is_attached() {
    let statements = [
        "ALTER TABLE p ATTACH PARTITION u DEFAULT",
        "ALTER TABLE u ADD CHECK (n > 0)",
        "CREATE POLICY p ON u USING (n > 0)",
        "ALTER TABLE w ADD FOREIGN KEY (n) REFERENCES u (n)",
        "ALTER SEQUENCE q OWNED BY u.n",
        "CREATE VIEW v AS SELECT n FROM u",
        "CREATE MATERIALIZED VIEW m AS SELECT n FROM u",
    ];
    race_all_pairs_after("CREATE TABLE p (k integer, n integer) PARTITION BY LIST (k)", &statements).await;
}

#[tokio::test]
async fn races_for_views() {
    let statements = [
        "DROP VIEW base",
        "ALTER VIEW base RENAME TO x",
        "CREATE OR REPLACE VIEW base AS SELECT n FROM w",
        "DROP TABLE w",
        "CREATE VIEW v AS TABLE base",
        "CREATE MATERIALIZED VIEW m AS TABLE base",
    ];
    race_all_pairs_after("CREATE VIEW base AS SELECT n FROM u", &statements).await;
}

#[tokio::test]
async fn races_for_schemas() {
    let setup = "DROP SCHEMA IF EXISTS @x CASCADE; CREATE SCHEMA @x; CREATE TABLE p (k integer) PARTITION BY LIST (k)";
    let statements = [
        "DROP SCHEMA @x",
        "ALTER TABLE t SET SCHEMA @x",
        "CREATE TABLE @x.x PARTITION OF p DEFAULT",
        "CREATE SEQUENCE @x.x",
        "CREATE TYPE @x.x AS ENUM ()",
        "CREATE VIEW @x.x AS TABLE u",
        "CREATE MATERIALIZED VIEW @x.x AS TABLE u",
    ];
    race_all_pairs_after(setup, &statements).await;
}

#[tokio::test]
async fn races_for_roles() {
    let statements = [
        "DROP ROLE @r",
        "ALTER SEQUENCE q OWNER TO @r",
        "ALTER TYPE e OWNER TO @r",
        "GRANT SELECT ON kept TO @r",
        "GRANT USAGE ON SCHEMA @ TO @r",
        "CREATE POLICY p ON u TO @r USING (n > 0)",
    ];
    race_all_pairs_after("DROP ROLE IF EXISTS @r; CREATE ROLE @r", &statements).await;
}

async fn race_all_pairs(statements: &[&str]) {
    race_all_pairs_after("", statements).await;
}

/// Any two of the statements must end as one after the other would, or one must be refused.
async fn race_all_pairs_after(more_setup: &str, statements: &[&str]) {
    let setup = format!("{SETUP}; {more_setup}");
    let cluster = Cluster::start_with(1, "--memory 512MiB --threads 4").await;
    let pairs = RefCell::new(statements.iter().flat_map(|a| statements.iter().map(move |b| [*a, *b])));
    let work = async |worker: usize| {
        let (clients, mut wrong) = ([cluster.connect(1).await, cluster.connect(1).await], Vec::new());
        let next = || pairs.borrow_mut().next();
        while let Some(pair) = next() {
            if !ends_as_in_turn(&clients, &format!("s{worker}"), &setup, pair).await {
                wrong.push(pair.join(" beside "));
            }
        }
        wrong
    };
    let wrong = join_all((0..WORKERS).map(work)).await.concat();
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

async fn ends_as_in_turn([first, second]: &[Client; 2], schema: &str, setup: &str, [a, b]: [&str; 2]) -> bool {
    let placed = |sql: &str| sql.replace('@', schema);
    first.run(&placed(setup)).await;
    second.run(&placed(&format!("BEGIN; SET LOCAL search_path = @; {b}"))).await;
    first.run(&placed(a)).await;
    let commit = patiently(second.simple_query("COMMIT")).await;
    if commit.is_err() {
        let error = refusal(commit);
        let is_gone = |(drop, state)| a.starts_with(drop) && error.code().code() == state;
        return ["40001", "42P01", "42P07"].contains(&error.code().code())
            || [("DROP SCHEMA", "3F000"), ("DROP ROLE", "42704")].into_iter().any(is_gone);
    }
    let found = first.rows(&placed(DEFINITIONS)).await;
    for in_turn in [format!("{a}; {b}"), format!("{b}; {a}")] {
        first.run(&placed(setup)).await;
        if patiently(first.simple_query(&placed(&in_turn))).await.is_ok()
            && first.rows(&placed(DEFINITIONS)).await == found
        {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn another_sessions_temporary_table_keeps_its_type_and_its_sequence() {
    let cluster = Cluster::start(1).await;
    let (ours, theirs) = (cluster.connect(1).await, cluster.connect(1).await);
    ours.run("CREATE TYPE e AS ENUM ('a'); CREATE SEQUENCE q").await;
    theirs.run("CREATE TEMP TABLE t (c e, n bigint DEFAULT nextval('q'))").await;
    assert_eq!([ours.state("DROP TYPE e").await, ours.state("DROP SEQUENCE q").await], ["2BP01"; 2]);
    ours.run("DROP SEQUENCE q CASCADE").await;
    assert_eq!(theirs.row("INSERT INTO t VALUES ('a') RETURNING n IS NULL").await, "t");
    theirs.run("DROP TABLE t").await;
    ours.run("DROP TYPE e").await;
}

#[tokio::test]
async fn a_materialized_view_is_rewritten_and_given_away() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE ROLE ann; CREATE TABLE t AS SELECT 1 AS a, 2 AS b").await;
    client.run("CREATE MATERIALIZED VIEW m AS SELECT * FROM t; CREATE VIEW v AS SELECT sum(b) FROM m").await;
    client.run("INSERT INTO t VALUES (3, 4); CREATE UNIQUE INDEX ON m (b)").await;
    for change in ["CLUSTER BY (a)", "SET DISTRIBUTED REPLICATED", "OWNER TO ann"] {
        client.run(&format!("ALTER MATERIALIZED VIEW m {change}")).await;
        assert_eq!(client.row("SELECT * FROM v").await, "2");
    }
    client.run("GRANT SELECT ON t TO ann; REFRESH MATERIALIZED VIEW m").await;
    assert_eq!(client.row("SELECT matviewowner::text || sum FROM pg_matviews, v").await, "ann6");
}

#[tokio::test]
async fn a_transaction_sees_how_far_a_sequence_has_counted_and_loses_no_setval() {
    let cluster = Cluster::start(1).await;
    let (ours, theirs) = (cluster.connect(1).await, cluster.connect(1).await);
    ours.run("CREATE SEQUENCE q").await;
    let definition = "SELECT * FROM shardline.definition_of('q')";
    let saved = ours.row(definition).await;
    ours.run("BEGIN; SELECT nextval('q')").await;
    theirs.run("SELECT nextval('q')").await;
    assert_eq!(ours.row(definition).await, saved, "a backup must get the count of its snapshot");
    assert_eq!(ours.rows("SELECT last_value FROM q UNION ALL SELECT last_value FROM pg_sequences").await, ["2"; 2]);
    theirs.run("ALTER SEQUENCE q RESTART").await;
    assert_eq!(ours.state("SELECT setval('q', 70)").await, "40001");
}

#[tokio::test]
async fn a_write_fails_after_a_restart_of_its_sequence_or_a_new_action_on_its_rows() {
    let cluster = Cluster::start(1).await;
    let (writer, other) = (cluster.connect(1).await, cluster.connect(1).await);
    other
        .run("CREATE SEQUENCE q; CREATE TABLE t (id bigint DEFAULT nextval('q')); ALTER SEQUENCE q OWNED BY t.id")
        .await;
    writer.run("BEGIN; INSERT INTO t DEFAULT VALUES").await;
    other.run("TRUNCATE t RESTART IDENTITY").await;
    assert_eq!(writer.state("COMMIT").await, "40001");

    other.run("ALTER TABLE t ADD PRIMARY KEY (id); INSERT INTO t DEFAULT VALUES").await;
    writer.run("BEGIN; DELETE FROM t").await;
    other.run("CREATE TABLE u (id bigint REFERENCES t ON DELETE CASCADE); INSERT INTO u VALUES (1)").await;
    assert_eq!(writer.state("COMMIT").await, "40001");

    writer.run("BEGIN; UPDATE t SET id = 9").await;
    other.run("ALTER TABLE u DROP CONSTRAINT u_id_fkey, ADD FOREIGN KEY (id) REFERENCES t ON UPDATE CASCADE").await;
    assert_eq!(writer.state("COMMIT").await, "40001");
}

#[tokio::test]
async fn a_referenced_table_can_be_loaded_anew() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client
        .run("CREATE TABLE t (id integer PRIMARY KEY); CREATE TABLE u (id integer REFERENCES t ON DELETE CASCADE)")
        .await;
    client.run("INSERT INTO t VALUES (1), (2); INSERT INTO u VALUES (1)").await;
    assert_eq!(client.state("TRUNCATE t").await, "0A000");
    put(&cluster, "t.csv", "id\n1\n3\n");
    tool(&cluster, &["load", "t", "t.csv", "--truncate"]).await.unwrap();
    assert_eq!(client.rows("SELECT * FROM t UNION ALL SELECT * FROM u ORDER BY 1").await, ["1", "1", "3"]);
}

#[tokio::test]
async fn setval_is_shown_as_it_was_called_and_outlasts_a_rollback() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE SEQUENCE q INCREMENT 10; SELECT setval('q', 21, false)").await;
    let shown = client.row("SELECT last_value, is_called FROM q").await;
    assert_eq!(client.row("SELECT nextval('q')").await, "21");
    assert_eq!(shown, "21|f");
    client.run("BEGIN; SELECT setval('q', 55); ROLLBACK").await;
    assert_eq!(client.row("SELECT nextval('q')").await, "65");
}

#[tokio::test]
async fn a_cascade_stops_at_an_old_key_that_may_mean_its_own_table() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    let key = "ADD CONSTRAINT k FOREIGN KEY (boss) REFERENCES public.staff";
    // A restored key is of unknown age.
    client.run("BEGIN STAGED; CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE staff (id int PRIMARY KEY)").await;
    client.run("CREATE TABLE b.staff (id int PRIMARY KEY REFERENCES public.staff)").await;
    client
        .run(&format!("CREATE TABLE a.staff (id int PRIMARY KEY, boss int); ALTER TABLE a.staff {key}; COMMIT"))
        .await;
    for change in
        ["INSERT INTO a.staff VALUES (1, 1)", "ALTER TABLE a.staff ADD n int", "ALTER TABLE a.staff RENAME TO crew"]
    {
        client.run(change).await;
        assert_eq!(client.state("TRUNCATE staff CASCADE").await, "0A000", "{change}");
    }
    client.run("BEGIN; TRUNCATE staff, a.crew CASCADE; ROLLBACK").await;
    client.run(&format!("ALTER TABLE a.crew DROP CONSTRAINT k, {key}")).await;
    assert_eq!(client.row("TRUNCATE staff CASCADE; SELECT count(*) FROM a.crew").await, "0");
}

#[tokio::test]
async fn the_columns_of_a_foreign_key_keep_types_that_match() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int REFERENCES t)").await;
    client.run("CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree)").await;
    for change in ["t ALTER id TYPE text", "u ALTER id TYPE text", "u ALTER id TYPE numeric", "tree ALTER id TYPE text"]
    {
        assert_eq!(client.state(&format!("ALTER TABLE {change}")).await, "42804", "{change}");
    }
    for change in
        ["u ALTER id TYPE bigint", "t ALTER id TYPE numeric(20)", "tree ALTER id TYPE varchar(9), ALTER up TYPE text"]
    {
        client.run(&format!("ALTER TABLE {change}")).await;
    }
}

#[tokio::test]
async fn a_referenced_table_is_attached_and_keeps_its_reference() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client
        .run("CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t (id int PRIMARY KEY)")
        .await;
    client.run("CREATE TABLE u (id int REFERENCES t)").await;
    let attached = patiently(client.simple_query("ALTER TABLE whole ATTACH PARTITION t DEFAULT")).await;
    assert_eq!(client.row("SELECT confrelid::regclass FROM pg_constraint WHERE contype = 'f'").await, "t");
    crate::known_bug::shows("a table that a foreign key references can become a partition", attached.is_ok());
}

#[tokio::test]
async fn a_partitions_own_policy_keeps_its_type() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE SCHEMA s; SET search_path = s; CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (n text)").await;
    client.run("CREATE POLICY p ON t USING (n::s.e = 'a'); CREATE TABLE whole (n text) PARTITION BY LIST (n)").await;
    client.run("ALTER TABLE whole ATTACH PARTITION t DEFAULT").await;
    assert_eq!(client.state("DROP TYPE e").await, "2BP01");
    client.run("DROP SCHEMA s CASCADE").await;
}

#[tokio::test]
async fn a_column_of_a_detached_partition_is_not_dropped_under_a_new_view() {
    let cluster = Cluster::start(1).await;
    let (one, other) = (cluster.connect(1).await, cluster.connect(1).await);
    one.run("CREATE TABLE parent (k int, a int) PARTITION BY LIST (k); CREATE TABLE t PARTITION OF parent FOR VALUES IN (1)").await;
    for change in ["DROP a", "ALTER a TYPE text"] {
        other.run(&format!("BEGIN; ALTER TABLE parent DETACH PARTITION t; ALTER TABLE t {change}")).await;
        one.run("CREATE VIEW v AS SELECT a + 1 FROM t").await;
        assert_eq!(other.state("COMMIT").await, "40001");
        one.run("TABLE v; DROP VIEW v").await;
    }
}
