//! Random definitions and writes in two schemas whose relations have equal names, and take each other's.
//! A real PostgreSQL must accept the same statements, and end with the same relations and rows.

use std::collections::BTreeMap;

use fuzzer::PrivatePostgres;
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    harness::{Client, Cluster, patiently},
    rights::random::{expanded, outcome, sorted},
};

const ROUNDS: u64 = 6;
const STEPS: usize = 150;

/// It is run in each schema. `@` stands for the step, here and below.
const SETUP: &str = "CREATE TABLE t (k int PRIMARY KEY, s text DEFAULT 't'::regclass::text, n serial);
    CREATE TABLE u (k int, s text, n int); CREATE VIEW v AS SELECT k, s, n FROM t; CREATE SEQUENCE q;
    CREATE TABLE p (k int, s text, n int) PARTITION BY RANGE (k); CREATE TABLE x PARTITION OF p FOR VALUES FROM (0) TO (40);
    INSERT INTO t (k) VALUES (@); INSERT INTO u VALUES (@, 'u', 1); INSERT INTO p VALUES (@, 'p', 2)";

/// Each word in capitals after a `$` is replaced by one of its choices.
const CHOICES: &[(&str, &[&str])] = &[
    ("$STEP", &["$ONE", "$ONE", "$ONE", "$ONE", "$MOVING; $ONE", "$ONE; $MOVING; $WRITING"]),
    (
        "$ONE",
        &[
            "$MAKING",
            "$MAKING",
            "$MOVING",
            "$MOVING",
            "$ALTERING",
            "$PARTITIONING",
            "$DROPPING",
            "$WRITING",
            "$WRITING",
        ],
    ),
    (
        "$MAKING",
        &[
            "CREATE TABLE $NEW (k int, s text, n int)",
            "CREATE TABLE $NEW (k int PRIMARY KEY, s text DEFAULT $CONSTANT, n serial)",
            "CREATE TABLE $NEW (LIKE $TABLE INCLUDING DEFAULTS INCLUDING CONSTRAINTS)",
            "CREATE TABLE $NEW AS SELECT k, s, n FROM $RELATION",
            "CREATE VIEW $NEW AS $QUERY",
            "CREATE VIEW $NEW AS $QUERY",
            "CREATE OR REPLACE VIEW $VIEW AS SELECT k, s, n FROM $TABLE WHERE k <> @",
            "CREATE MATERIALIZED VIEW $NEW AS $QUERY",
            "CREATE SEQUENCE $IN$COUNTER START 1@",
        ],
    ),
    (
        "$QUERY",
        &[
            "SELECT k, s, n FROM $RELATION",
            "SELECT k, s, n FROM $VIEW",
            "SELECT k, s, n FROM $RELATION UNION SELECT k, s, n FROM $RELATION",
            "SELECT k, $CONSTANT AS s, n FROM $TABLE",
        ],
    ),
    (
        "$MOVING",
        &[
            "ALTER TABLE $RELATION RENAME TO $WORD",
            "ALTER TABLE $RELATION SET SCHEMA $SCHEMA",
            "ALTER TABLE t RENAME TO away; ALTER TABLE u RENAME TO t; ALTER TABLE away RENAME TO u",
            "ALTER TABLE v RENAME TO away; ALTER TABLE w RENAME TO v; ALTER TABLE away RENAME TO w",
            "ALTER TABLE a.v RENAME TO away; ALTER TABLE b.v SET SCHEMA a; ALTER TABLE a.away SET SCHEMA b; \
             ALTER TABLE b.away RENAME TO v",
            "ALTER SEQUENCE $IN$COUNTER RENAME TO $COUNTER",
            "ALTER SEQUENCE $INt_n_seq RENAME TO own@",
            "ALTER SEQUENCE $INq SET SCHEMA $SCHEMA",
        ],
    ),
    (
        "$ALTERING",
        &[
            "ALTER TABLE $TABLE ALTER s SET DEFAULT $CONSTANT",
            "ALTER TABLE $TABLE ALTER n SET DEFAULT nextval('$SEQUENCE')",
            "ALTER TABLE $TABLE ADD CONSTRAINT c@ CHECK (s <> $CONSTANT || 'x')",
            "ALTER TABLE $TABLE ADD extra int",
            "ALTER TABLE $TABLE DROP extra $CASCADE",
            "ALTER TABLE $INp ADD extra@ int",
        ],
    ),
    (
        "$PARTITIONING",
        &[
            "CREATE TABLE $NEW PARTITION OF $INp $BOUND",
            "CREATE TABLE $NEW PARTITION OF $INp $BOUND",
            "ALTER TABLE $INp ATTACH PARTITION $TABLE $BOUND",
            "ALTER TABLE $INp DETACH PARTITION $INx",
        ],
    ),
    (
        "$BOUND",
        &["DEFAULT", "FOR VALUES FROM (0) TO (40)", "FOR VALUES FROM (40) TO (90)", "FOR VALUES FROM (80) TO (200)"],
    ),
    (
        "$DROPPING",
        &[
            "DROP TABLE $TABLE $CASCADE",
            "DROP VIEW $VIEW $CASCADE",
            "DROP TABLE $RELATION",
            "DROP SEQUENCE $INq $CASCADE",
        ],
    ),
    (
        "$WRITING",
        &[
            "INSERT INTO $TABLE (k) VALUES (@)",
            "INSERT INTO $TABLE (k) VALUES (@)",
            "INSERT INTO $INp (k) VALUES (@)",
            "INSERT INTO $TABLE (k, s, n) SELECT @, max(s), count(*) FROM $RELATION",
            "UPDATE $TABLE SET s = DEFAULT",
            "DELETE FROM $TABLE WHERE k % 3 = @ % 3",
            "TRUNCATE $TABLE",
            "REFRESH MATERIALIZED VIEW $RELATION",
        ],
    ),
    ("$CONSTANT", &["'$RELATION'::regclass::text", "'$RELATION'::regclass::text", "'$SEQUENCE'::regclass::text"]),
    ("$SEQUENCE", &["$IN$COUNTER", "$INq", "$INt_n_seq"]),
    ("$COUNTER", &["q", "r"]),
    ("$RELATION", &["$TABLE", "$VIEW", "$IN$WORD"]),
    ("$TABLE", &["$INt", "$INu", "$INx"]),
    ("$VIEW", &["$INv", "$INv", "$INw"]),
    ("$NEW", &["$IN$WORD"]),
    ("$WORD", &["t", "u", "v", "w", "w", "x", "y", "z", "m"]),
    ("$IN", &["", "", "a.", "b."]),
    ("$SCHEMA", &["a", "b"]),
    ("$CASCADE", &["", "CASCADE"]),
    ("$PATH", &["a, b", "b, a", "a", "b"]),
];

const RELATIONS: &str =
    "SELECT nspname || '.' || relname, relkind FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname IN ('a', 'b')";

const PARTS: &[&str] = &[
    "SELECT conrelid::regclass, conname FROM pg_constraint WHERE connamespace::regnamespace::text IN ('a', 'b')",
    "SELECT adrelid::regclass, adnum FROM pg_attrdef",
    "SELECT inhrelid::regclass, inhparent::regclass FROM pg_inherits",
];

/// `NAMESAKES_SEED=100` runs other rounds.
#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn random_definitions_agree_with_postgres() {
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(1).await);
    let (postgres, ours) = (Client::connect(&server.dsn()).await.unwrap(), cluster.connect(1).await);
    let on_both = async |sql: &str| drop(tokio::join!(postgres.rows(sql), ours.rows(sql)));
    let (first, mut outcomes) = (std::env::var("NAMESAKES_SEED").map_or(0, |it| it.parse().unwrap()), BTreeMap::new());
    for seed in first..first + ROUNDS {
        let (random, mut log) = (&mut StdRng::seed_from_u64(seed), format!("-- seed {seed}\n"));
        on_both("DROP SCHEMA IF EXISTS a, b CASCADE; CREATE SCHEMA a; CREATE SCHEMA b").await;
        for (schema, key) in [("a", "1"), ("b", "2")] {
            on_both(&format!("SET search_path = {schema}; {}", SETUP.replace('@', key))).await;
        }
        for step in 3..STEPS {
            let path = expanded("SET search_path = $PATH".into(), CHOICES, random);
            on_both(&path).await;
            let sql = expanded("$STEP".into(), CHOICES, random).replace('@', &step.to_string());
            let (done, found) = in_both(&ours, &postgres, &sql, &log).await;
            log += &format!("{path}; {done} -- {found}\n");
            if found == "ok" {
                compare_all(&ours, &postgres, &log).await;
            }
            *outcomes.entry(found).or_insert(0) += 1;
        }
    }
    assert!(outcomes["ok"] > outcomes.values().sum::<usize>() / 5, "few statements succeed: {outcomes:?}");
}

/// Runs the statements in one transaction, up to the first that fails. PostgreSQL is spared those that we do not support.
/// Gives what it ran, and how that ended.
async fn in_both(ours: &Client, postgres: &Client, statements: &str, log: &str) -> (String, String) {
    let (mut done, mut found) = (String::new(), String::new());
    for sql in ["BEGIN"].into_iter().chain(statements.split("; ")).chain(["COMMIT"]) {
        (done, found) = (format!("{done} {sql};"), outcome(ours, sql).await);
        // A partition cannot have a NOT NULL that its parent lacks.
        if found != "0A000" && !(found == "42804" && sql.contains("ATTACH")) {
            // A statement may have two faults, so the errors need not be the same.
            let expected = outcome(postgres, sql).await;
            assert!((found == "ok") == (expected == "ok"), "{log}{done} -- {found}, but PostgreSQL: {expected}");
        }
        if found != "ok" {
            tokio::join!(ours.run("ROLLBACK"), postgres.run("ROLLBACK"));
            break;
        }
    }
    (done, found)
}

async fn compare_all(ours: &Client, postgres: &Client, log: &str) {
    let compare = async |query: &str| {
        if let Err(error) = patiently(ours.simple_query(query)).await {
            panic!("{log}{query}: {error:?}");
        }
        let (found, expected) = tokio::join!(sorted(ours, query), sorted(postgres, query));
        assert_eq!(found, expected, "{log}{query}");
        found
    };
    for relation in compare(RELATIONS).await {
        match relation.split_once('|').unwrap() {
            (name, "r" | "p" | "v" | "m") => compare(&format!("TABLE {name}")).await,
            (name, "S") => compare(&format!("SELECT last_value, is_called FROM {name}")).await,
            _ => continue,
        };
    }
    for query in PARTS {
        compare(query).await;
    }
}
