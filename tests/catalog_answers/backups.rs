//! A random catalog with roles and policies is backed up and restored. The restore must have the original's rows, and
//! answer further random statements as the original does.

use std::cell::RefCell;

use futures::future::join_all;
use rand::{SeedableRng, rngs::StdRng};

use super::{
    answer,
    definitions::{GRAMMAR, Grammar, written_out},
};
use crate::{
    files::tool,
    harness::{Client, Cluster},
};

/// Each has two clusters of its own.
const WORKERS: usize = 2;
const EARLIER_STATEMENTS: usize = 70;
const LATER_STATEMENTS: usize = 40;

const START: &str = "CREATE SCHEMA a; CREATE SCHEMA b; CREATE ROLE ann; CREATE ROLE bob; CREATE ROLE staff;
    GRANT ALL ON SCHEMA a TO PUBLIC; GRANT USAGE ON SCHEMA b TO ann, staff";
const ROLES: [&str; 3] = ["ann", "bob", "staff"];

/// It is written out before the grammar of definitions, whose words it uses.
const RIGHTS: Grammar = &[
    ("<step>", &["<statement>", "<statement>", "<right>", "<right>", "<key>", "<fill>", "SET LOCAL ROLE <R>; <own>"]),
    ("<own>", &["<statement>", "<statement>", "<right>", "<fill>"]),
    (
        "<right>",
        &[
            "GRANT <privilege> ON <relation> TO <grantee>",
            "GRANT <privilege> ON ALL TABLES IN SCHEMA <S> TO <grantee>",
            "REVOKE <privilege> ON <relation> FROM <grantee>",
            "GRANT <use> ON SEQUENCE <Q> TO <grantee>",
            "GRANT ALL ON SCHEMA <S> TO <grantee>",
            "REVOKE CREATE ON SCHEMA <S> FROM <grantee>",
            "GRANT <R> TO <R>",
            "REVOKE <R> FROM <R>",
            "ALTER ROLE <R> <attribute>",
            "ALTER <object> OWNER TO <R>",
            "ALTER DEFAULT PRIVILEGES <scope> GRANT <privilege> ON TABLES TO <grantee>",
            "ALTER DEFAULT PRIVILEGES <scope> GRANT <use> ON SEQUENCES TO <grantee>",
            "ALTER TABLE <T> <security> ROW LEVEL SECURITY",
            "ALTER TABLE <T> ENABLE ROW LEVEL SECURITY",
            "CREATE POLICY <policy> ON <T> <kind> TO <grantee> USING (<condition>)",
            "CREATE POLICY <policy> ON <T> USING (<condition>) WITH CHECK (<condition>)",
            "DROP POLICY <policy> ON <T>",
        ],
    ),
    (
        "<key>",
        &[
            "ALTER TABLE <T> ADD CONSTRAINT <constraint> UNIQUE (id)",
            "ALTER TABLE <T> ADD FOREIGN KEY (n) REFERENCES <T> (id)",
            "ALTER TABLE <T> DROP CONSTRAINT <constraint> <how>",
        ],
    ),
    (
        "<fill>",
        &[
            "INSERT INTO <T> (n, pad) VALUES (<number>, '<R>') RETURNING *",
            "INSERT INTO <T> (pad) VALUES ('<R>')",
            "UPDATE <T> SET pad = '<R>' WHERE n > <number> RETURNING *",
            "DELETE FROM <T> WHERE id = <number> RETURNING *",
        ],
    ),
    ("<object>", &["TABLE <T>", "VIEW <V>", "MATERIALIZED VIEW <in>m", "SEQUENCE <Q>", "SCHEMA <S>", "TYPE <in>e"]),
    ("<relation>", &["<T>", "<T>", "<V>", "<in>m"]),
    (
        "<condition>",
        &["pad = current_user", "<C> > <number>", "id % 2 = 0", "'1'::<in>e < '2'", "n IN (SELECT id FROM <T>)"],
    ),
    ("<kind>", &["", "AS RESTRICTIVE", "FOR SELECT", "FOR DELETE"]),
    ("<security>", &["FORCE", "NO FORCE", "DISABLE"]),
    ("<attribute>", &["NOINHERIT", "BYPASSRLS", "CREATEROLE"]),
    ("<scope>", &["", "IN SCHEMA <S>", "FOR ROLE <R>"]),
    ("<privilege>", &["ALL", "SELECT", "INSERT", "SELECT, UPDATE", "TRUNCATE, REFERENCES"]),
    ("<use>", &["ALL", "USAGE", "SELECT", "UPDATE"]),
    ("<grantee>", &["<R>", "<R>", "PUBLIC"]),
    ("<policy>", &["p", "r"]),
    ("<constraint>", &["j", "k"]),
    ("<number>", &["1", "2", "3"]),
    ("<R>", &ROLES),
];

const RELATIONS: &str = "SELECT nspname || '.' || relname, relkind, pg_get_userbyid(relowner), relrowsecurity
    FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname IN ('a', 'b')";
const DESCRIPTIONS: [&str; 2] = [
    "SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid), conindid::regclass::text FROM pg_constraint",
    "SELECT schemaname, tablename, policyname, permissive, roles, cmd FROM pg_policies",
];

/// `BACKUP_SEEDS=0..2000` tries more.
#[tokio::test]
async fn random_catalogs_survive_a_backup_and_a_restore() {
    let seeds = std::env::var("BACKUP_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = RefCell::new(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let work = async |_| {
        let clusters = tokio::join!(Cluster::start(1), Cluster::start(1)).into();
        let (next, mut failures) = (|| seeds.borrow_mut().next(), Vec::new());
        while let Some(seed) = next() {
            let mut done = Vec::new();
            if let Err(difference) = compare(&clusters, seed, &mut done).await {
                failures.push(format!("seed {seed}: {difference}\n  after {}", done.join("; ")));
            }
        }
        failures
    };
    let failures = join_all((0..WORKERS).map(work)).await.concat();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Seed 249 meets this, since a restore moves a sequence's first value.
#[tokio::test]
async fn a_sequence_shows_the_value_just_before_its_first_once_it_has_given_that() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    client.run("CREATE SEQUENCE s START 5").await;
    client.run("SELECT setval('s', 3)").await;
    assert_eq!(client.row("SELECT nextval('s')").await, "4");
    assert_eq!(client.row("TABLE s").await, "4|0|t");
    assert_eq!(client.row("SELECT nextval('s')").await, "5");
}

async fn compare([old, new]: &[Cluster; 2], seed: u64, done: &mut Vec<String>) -> Result<(), String> {
    let (clients, mut random) = (tokio::join!(emptied(old), emptied(new)).into(), StdRng::seed_from_u64(seed));
    let [original, _] = &clients;
    let mut next = |text| written_out(&written_out(text, RIGHTS, &mut random), GRAMMAR, &mut random).replace('@', "");
    Client::run(original, START).await;
    for sql in ["<table>"; 4].into_iter().chain(["<fill>"; 8]).chain(["<step>"; EARLIER_STATEMENTS]).map(&mut next) {
        done.extend(answer(original, &sql, false).await.is_ok().then_some(sql));
    }
    let folder = old.dir().join(format!("saved{seed}"));
    let path = folder.to_str().unwrap();
    tool(old, &["backup", path]).await?;
    tool(old, &["restore", path, "--check"]).await?;
    tool(new, &["restore", path]).await?;
    std::fs::remove_dir_all(folder).unwrap();
    done.push("-- the restore".into());
    agreed(&clients, "SET search_path = a, b").await?;
    compare_rows(&clients).await?;
    for sql in ["<step>"; LATER_STATEMENTS].map(next) {
        done.extend(agreed(&clients, &sql).await?.map(|_| sql));
    }
    compare_rows(&clients).await
}

async fn emptied(cluster: &Cluster) -> Client {
    let client = cluster.connect(1).await;
    client.run("DROP SCHEMA IF EXISTS a, b CASCADE; SET search_path = a, b").await;
    for role in client.rows("SELECT rolname FROM pg_roles WHERE rolname IN ('ann', 'bob', 'staff')").await {
        client.run(&format!("DROP OWNED BY {role}; DROP ROLE {role}")).await;
    }
    client
}

/// Of every relation, as every role sees them.
async fn compare_rows(clients: &[Client; 2]) -> Result<(), String> {
    for sql in DESCRIPTIONS {
        agreed(clients, sql).await?.expect(sql);
    }
    for relation in agreed(clients, RELATIONS).await?.expect(RELATIONS).iter().filter(|relation| relation[1] != "i") {
        for role in ["NONE"].iter().chain(&ROLES) {
            agreed(clients, &format!("SET LOCAL ROLE {role}; SELECT * FROM {}", relation[0])).await?;
        }
    }
    Ok(())
}

/// The rows that both give, or None if both fail with the same SQLSTATE.
async fn agreed([original, restore]: &[Client; 2], sql: &str) -> Result<Option<Vec<Vec<String>>>, String> {
    match tokio::join!(answer(original, sql, false), answer(restore, sql, false)) {
        (Ok(expected), Ok(found)) if expected == found => Ok(Some(found)),
        (Err((expected, _)), Err((found, _))) if expected == found => Ok(None),
        (expected, found) => Err(format!("{sql} gives {found:?} and not {expected:?}")),
    }
}
