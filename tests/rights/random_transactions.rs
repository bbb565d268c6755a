//! Random changes of rights beside an open transaction. We may refuse more than PostgreSQL, but never allow or show more.

use std::collections::BTreeSet;

use fuzzer::PrivatePostgres;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio_postgres::SimpleQueryMessage;

use super::random::{expanded, outcome};
use crate::harness::{Client, Cluster, patiently};

/// Each is an open transaction, some changes by an admin, and some statements in the transaction.
const SEQUENCES_PER_SEED: usize = 25;

const SETUP: &str = "CREATE ROLE a; CREATE ROLE b; CREATE ROLE c NOINHERIT; CREATE ROLE d;
    CREATE SCHEMA s AUTHORIZATION a; GRANT ALL ON SCHEMA s TO a, b, c, d; SET ROLE a;
    CREATE TABLE s.t (k int, id serial); INSERT INTO s.t SELECT generate_series(1, 12); CREATE SEQUENCE s.q;
    CREATE TABLE s.p (k int) PARTITION BY RANGE (k); CREATE TABLE s.low PARTITION OF s.p FOR VALUES FROM (0) TO (99);
    INSERT INTO s.p SELECT k FROM s.t; GRANT ALL ON s.t, s.p, s.low, s.q TO b, c;
    SET ROLE b; CREATE VIEW s.v AS SELECT k FROM s.t; CREATE VIEW s.w AS TABLE s.v UNION SELECT k + 20 FROM s.low;
    CREATE MATERIALIZED VIEW s.m AS TABLE s.p; GRANT SELECT ON s.v, s.w, s.m TO c, d; RESET ROLE";

const CLEAN_UP: &str = "DROP SCHEMA s CASCADE; DROP ROLE a, b, c, d";

/// `@` is a number that no earlier statement has had.
const CHOICES: &[(&str, &[&str])] = &[
    ("$COMMIT", &["$CHANGE", "$CHANGE", "$CHANGE; $CHANGE"]),
    ("$CHANGE", &["$GRANTING", "$GRANTING", "$HIDING", "$MANAGING", "$MANAGING", "$DEFINING"]),
    (
        "$GRANTING",
        &[
            "GRANT $PRIVILEGE ON $RELATION TO $GRANTEE",
            "GRANT ALL ON $RELATION TO $ROLE",
            "REVOKE $PRIVILEGE ON $RELATION FROM $GRANTEE",
            "REVOKE ALL ON ALL TABLES IN SCHEMA s FROM $GRANTEE",
            "GRANT $DRAWING ON SEQUENCE s.q TO $GRANTEE",
            "REVOKE $DRAWING ON SEQUENCE s.q FROM $GRANTEE",
            "GRANT USAGE ON SCHEMA s TO a, b, c, d",
            "REVOKE ALL ON SCHEMA s FROM $ROLE",
        ],
    ),
    (
        "$HIDING",
        &[
            "ALTER TABLE $TABLE $SWITCH ROW LEVEL SECURITY",
            "DROP POLICY IF EXISTS wide ON $TABLE",
            "CREATE POLICY wide ON $TABLE TO $GRANTEE USING (k > 2)",
            "CREATE POLICY p@ ON $TABLE $COMMAND TO $GRANTEE USING (k % 3 = @ % 3)",
            "CREATE POLICY p@ ON $TABLE AS RESTRICTIVE $COMMAND TO $ROLE USING (k % 5 <> @ % 5)",
        ],
    ),
    (
        "$MANAGING",
        &[
            "GRANT $ROLE TO $ROLE",
            "REVOKE a, b, c, d FROM $ROLE",
            "ALTER ROLE $ROLE $ATTRIBUTE",
            "ALTER TABLE $RELATION OWNER TO $ROLE",
            "ALTER SEQUENCE s.q OWNER TO $ROLE",
            "ALTER SCHEMA s OWNER TO $ROLE",
            "REASSIGN OWNED BY d TO $HEIR; DROP OWNED BY d; DROP ROLE d; CREATE ROLE d",
        ],
    ),
    (
        "$DEFINING",
        &[
            "CREATE OR REPLACE VIEW s.v AS SELECT k FROM s.t /* @ */",
            "COMMENT ON TABLE $TABLE IS '@'",
            "ALTER VIEW s.v RENAME TO away; ALTER VIEW s.away RENAME TO v",
        ],
    ),
    (
        "$USE",
        &[
            "SELECT k FROM $RELATION",
            "SELECT k FROM $RELATION",
            "SELECT k FROM $RELATION",
            "DELETE FROM $TABLE RETURNING k",
            "UPDATE $TABLE SET k = k RETURNING k",
            "INSERT INTO s.p VALUES (@ % 12)",
            "INSERT INTO s.t VALUES (@ % 12, 0)",
            "TRUNCATE $TABLE",
            "REFRESH MATERIALIZED VIEW s.m; TABLE s.m",
            "SELECT nextval('s.q') * 0",
            "SELECT nextval('s.q') * 0; SELECT lastval() * 0",
            "SELECT setval('s.q', 5)",
            "SELECT setval('s.t_id_seq', 50)",
            "SELECT last_value * 0 FROM s.q",
            "CREATE TABLE s.new (k int)",
            "CREATE INDEX ON s.low (k)",
            "COMMENT ON TABLE $TABLE IS 'mine'",
            "ALTER TABLE $TABLE DISABLE ROW LEVEL SECURITY",
            "ALTER TABLE $RELATION OWNER TO $ROLE",
            "DROP VIEW s.w",
        ],
    ),
    ("$RELATION", &["$TABLE", "$TABLE", "s.low", "s.v", "s.w", "s.m"]),
    ("$TABLE", &["s.t", "s.p"]),
    ("$GRANTEE", &["$ROLE", "$ROLE", "$ROLE", "PUBLIC"]),
    ("$ROLE", &["a", "b", "c", "d"]),
    ("$HEIR", &["a", "b", "c"]),
    ("$PRIVILEGE", &["SELECT", "SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "ALL"]),
    ("$DRAWING", &["USAGE", "SELECT", "UPDATE", "ALL"]),
    ("$SWITCH", &["ENABLE", "ENABLE", "ENABLE", "DISABLE", "FORCE", "NO FORCE"]),
    ("$COMMAND", &["", "FOR SELECT", "FOR UPDATE", "FOR DELETE"]),
    ("$ATTRIBUTE", &["INHERIT", "NOINHERIT", "BYPASSRLS", "NOBYPASSRLS", "NOBYPASSRLS"]),
];

/// These come before `CHOICES` in the second test. The table `s.high` may become a partition of `s.p`.
const ATTACHING: &[(&str, &[&str])] = &[
    ("$BEFORE", &["SELECT 1", "SELECT 1", NEW_HIGH]),
    ("$COMMIT", &["$EITHER", "$EITHER", "$EITHER; $EITHER"]),
    ("$EITHER", &["$CHANGE", "$CHANGE", "$CHANGE", "$OF_HIGH", "$OF_HIGH"]),
    (
        "$OF_HIGH",
        &[
            "ALTER TABLE s.p ATTACH PARTITION s.high FOR VALUES FROM (100) TO (200)",
            "ALTER TABLE s.high $SWITCH ROW LEVEL SECURITY",
            // With a copy of its parent's policies, it would follow their later changes.
            "CREATE POLICY own ON s.high TO $GRANTEE USING (k > 2)",
            "CREATE POLICY p@ ON s.high TO $GRANTEE USING (k % 3 = @ % 3)",
            "REVOKE $PRIVILEGE ON s.high FROM $ROLE",
            "ALTER TABLE s.high OWNER TO $ROLE",
        ],
    ),
    ("$STATEMENT", &["$USE", "$USE", "TABLE s.high"]),
    (
        "$DROP",
        &[
            "TABLE s.t",
            "TABLE s.p",
            "TABLE s.low",
            "TABLE s.high",
            "VIEW s.v",
            "MATERIALIZED VIEW s.m",
            "SEQUENCE s.q",
            "SCHEMA s",
        ],
    ),
];

const NEW_HIGH: &str = "DROP TABLE IF EXISTS s.high; CREATE TABLE s.high AS SELECT generate_series(100, 105) AS k;
    GRANT ALL ON s.high TO b, c; ALTER TABLE s.high OWNER TO a";

/// The values of its first column, or the state of its error. It is undone, and so holds no lock afterwards.
async fn attempt(client: &Client, sql: &str) -> Result<BTreeSet<String>, String> {
    let messages = patiently(client.simple_query(sql)).await;
    client.run("ROLLBACK TO clean").await;
    let value = |message| if let SimpleQueryMessage::Row(row) = message { row.get(0).map(String::from) } else { None };
    Ok(messages.map_err(|error| error.code().unwrap().code().to_owned())?.into_iter().filter_map(value).collect())
}

/// `RIGHTS_SEED=100 RIGHTS_SEEDS=800` runs other and more sequences.
#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn an_open_transaction_gets_no_more_than_in_postgres() {
    compare(false).await;
}

/// An open transaction can still use what has been dropped, so PostgreSQL is asked what it allows just before the drop.
#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn nor_does_it_after_an_attach_or_a_drop() {
    compare(true).await;
}

/// Says whether it was made. `and_ours` goes into the same commit, here alone.
async fn change_both((theirs, ours): &(Client, Client), change: &str, and_ours: &str, log: &mut String) -> bool {
    let found = outcome(ours, &format!("{change}; {and_ours}")).await;
    *log += &format!("admin: {change}; {and_ours} -- {found}\n");
    // We refuse a handover that opens a view, and a new policy on a partition.
    let is_refused_here = found == "2BP01" && (change.contains("OWNER TO") || change.contains("REASSIGN"))
        || found == "0A000" && change.contains("ON s.high TO");
    assert!(is_refused_here || found == outcome(theirs, change).await, "{log}");
    found == "ok"
}

async fn compare(attaches_and_drops: bool) {
    let grammar = if attaches_and_drops { [ATTACHING, CHOICES].concat() } else { CHOICES.into() };
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(1).await);
    let connect = async || (Client::connect(&server.dsn()).await.unwrap(), cluster.connect(1).await);
    let (admins, users) = (connect().await, connect().await);
    let on_both = async |(theirs, ours): &(Client, Client), sql: &str| _ = tokio::join!(theirs.run(sql), ours.run(sql));
    let setting = |name, usual: u64| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (first, mut allowed, mut refused) = (setting("RIGHTS_SEED", 0), 0, 0);
    for seed in first..first + setting("RIGHTS_SEEDS", 3) {
        let (mut random, mut lengths, mut number) = (StdRng::seed_from_u64(seed), StdRng::seed_from_u64(!seed), 0);
        let mut draw = |word: &str| {
            number += 1;
            expanded(word.into(), &grammar, &mut random).replace('@', &number.to_string())
        };
        let mut log = format!("seed {seed}\n");
        let setup = if attaches_and_drops { format!("{SETUP}; {NEW_HIGH}") } else { SETUP.into() };
        on_both(&admins, &setup).await;
        for sequence in 0..SEQUENCES_PER_SEED {
            if attaches_and_drops {
                change_both(&admins, &draw("$BEFORE"), "", &mut log).await;
            }
            on_both(&users, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
            log += "user: BEGIN\n";
            for _ in 0..lengths.random_range(0..4) {
                change_both(&admins, &draw("$COMMIT"), "", &mut log).await;
            }
            let has_dropped = attaches_and_drops
                && sequence % 5 == 4
                && change_both(&admins, &draw("$EITHER"), &draw("DROP $DROP CASCADE"), &mut log).await;
            // PostgreSQL hears of changes when it takes a new lock.
            let start = draw("SELECT 1 FROM pg_am; SET LOCAL ROLE $ROLE; SAVEPOINT clean");
            on_both(&users, &start).await;
            log += &format!("user: {start}\n");
            for _ in 0..4 {
                let sql = draw(if attaches_and_drops { "$STATEMENT" } else { "$USE" });
                let (expected, found) = tokio::join!(attempt(&users.0, &sql), attempt(&users.1, &sql));
                log += &format!("user: {sql} -- {found:?}\n");
                let is_sound = match &found {
                    Ok(rows) => expected.as_ref().is_ok_and(|theirs| rows.is_subset(theirs)),
                    Err(state) if state == "40001" && has_dropped && sql.contains("val(") => true,
                    // The name of a partition with row security of its own is closed.
                    Err(state) if state == "0A000" && sql == "TABLE s.high" => true,
                    Err(state) => state == "42501" || expected.is_err() && !state.starts_with("XX"),
                };
                assert!(is_sound, "{log}PostgreSQL: {expected:?}");
                *(if found.is_ok() { &mut allowed } else { &mut refused }) += 1;
            }
            on_both(&users, "ROLLBACK").await;
            if has_dropped {
                on_both(&admins, &format!("CREATE SCHEMA IF NOT EXISTS s; {CLEAN_UP}")).await;
                on_both(&admins, &setup).await;
            }
        }
        on_both(&admins, CLEAN_UP).await;
    }
    assert!(allowed > refused / 5 && refused > allowed / 5, "{allowed} allowed, {refused} refused");
}
