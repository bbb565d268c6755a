//! Writes under row policies. A real PostgreSQL must change the same rows, and refuse the same statements.

use fuzzer::PrivatePostgres;

use super::random::sorted;
use crate::{
    harness::{Client, Cluster, patiently},
    known_bug,
    users::log_in,
};

const SETUP: &str = "CREATE ROLE ann; CREATE TABLE t (k integer PRIMARY KEY, n integer CHECK (n < 50), note text);
    INSERT INTO t SELECT k, nullif(k % 4, 0), k FROM generate_series(1, 24) k;
    CREATE TABLE u AS SELECT k FROM generate_series(1, 24, 2) k;
    GRANT ALL ON t, u TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY";

/// Each is added to those before it.
const POLICIES: &[&str] = &[
    "AS RESTRICTIVE FOR UPDATE USING (k <> 5)",
    "FOR UPDATE USING (n = 1) WITH CHECK (n < 4)",
    "FOR DELETE USING (n > 1)",
    "FOR INSERT WITH CHECK (n = 2)",
    "FOR SELECT USING (k < 12)",
    "TO ann USING (k % 3 = 0)",
    "AS RESTRICTIVE WITH CHECK (k <> 102)",
    "FOR UPDATE WITH CHECK (true)",
    "AS RESTRICTIVE FOR SELECT USING (n <> 3)",
];

const WRITES: &[&str] = &[
    "INSERT INTO t VALUES (100, 2)",
    "INSERT INTO t VALUES (100, 2) RETURNING 1",
    "INSERT INTO t VALUES (100, 2) RETURNING k",
    "INSERT INTO t VALUES (-1, 2), (102, 2) RETURNING *",
    "INSERT INTO t VALUES (100, NULL)",
    "INSERT INTO t VALUES (99, 99)",
    "INSERT INTO t SELECT -k, 2 FROM t",
    "UPDATE t SET n = 3",
    "UPDATE t SET n = NULL",
    "UPDATE t SET n = n + 1",
    "UPDATE t SET n = 2 RETURNING *",
    "UPDATE t SET k = k + 300 WHERE k > 1",
    "UPDATE t SET note = 'x' FROM u WHERE u.k = t.k",
    "UPDATE t SET note = (SELECT count(*) FROM t own)",
    "DELETE FROM t",
    "DELETE FROM t RETURNING note",
    "DELETE FROM t USING u WHERE u.k = t.k",
];

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn they_agree_with_postgres() {
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(3).await);
    let (postgres, ours) = (Client::connect(&server.dsn()).await.unwrap(), cluster.connect(1).await);
    tokio::join!(postgres.run(SETUP), ours.run(SETUP));
    for (number, policy) in POLICIES.iter().enumerate() {
        let create = format!("CREATE POLICY p{number} ON t {policy}");
        tokio::join!(postgres.run(&create), ours.run(&create));
        for &write in WRITES {
            let effect = async |client: &Client| {
                client.run("BEGIN; SET LOCAL ROLE ann").await;
                let effect = match patiently(client.execute(write, &[])).await {
                    Ok(count) => Ok((count, sorted(client, "RESET ROLE; TABLE t").await)),
                    Err(error) => Err(error.code().cloned()),
                };
                client.run("ROLLBACK").await;
                effect
            };
            let (expected, found) = tokio::join!(effect(&postgres), effect(&ours));
            assert_eq!(found, expected, "{write}, after {create}");
        }
    }
}

#[tokio::test]
async fn an_open_write_does_not_commit_once_its_policies_are_stricter() {
    let cluster = Cluster::start(2).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE USER ann PASSWORD 'pw' RIGHTS write; CREATE USER bob PASSWORD 'pw' RIGHTS read").await;
    for user in ["ann", "bob"] {
        let client = log_in(&cluster, 2, user, "pw").await.unwrap();
        for (before, meanwhile, commits) in [
            ("", "DROP POLICY low ON t", false),
            ("", "DROP POLICY low ON t; CREATE POLICY low ON t USING (k < 0)", false),
            ("", "CREATE POLICY none ON t AS RESTRICTIVE FOR INSERT WITH CHECK (false)", false),
            ("ALTER ROLE @ BYPASSRLS", "ALTER ROLE @ NOBYPASSRLS", false),
            ("", "CREATE POLICY high ON t USING (k > 9)", true),
            ("", "CREATE POLICY none ON t AS RESTRICTIVE FOR DELETE USING (false)", true),
            ("", "ALTER TABLE t DISABLE ROW LEVEL SECURITY; DROP POLICY low ON t", true),
        ] {
            let setup = "DROP TABLE IF EXISTS t; CREATE TABLE t (k int); GRANT ALL ON t TO PUBLIC;
                ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE t FORCE ROW LEVEL SECURITY;
                CREATE POLICY low ON t USING (k < 5)";
            admin.run(&format!("{setup}; {}", before.replace('@', user))).await;
            client.run("BEGIN; INSERT INTO t VALUES (1)").await;
            admin.run(&meanwhile.replace('@', user)).await;
            match commits {
                true => client.run("COMMIT").await,
                false => assert_eq!(client.state("COMMIT").await, "40001", "{user}: {meanwhile}"),
            }
            assert_eq!(admin.row("SELECT count(*) FROM t").await, u8::from(commits).to_string());
        }
    }
}

const LOW_OR_TEAM: &str = "CREATE USER ann PASSWORD 'pw'; CREATE ROLE team; CREATE TABLE t (k int); GRANT ALL ON t TO ann;
    ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON t USING (k < 5); CREATE POLICY wide ON t TO team USING (true)";

#[tokio::test]
async fn a_later_write_does_not_outlive_the_looser_policies_that_only_it_had() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run(LOW_OR_TEAM).await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    for (give, take) in
        [("ALTER USER ann BYPASSRLS", "ALTER USER ann NOBYPASSRLS"), ("GRANT team TO ann", "REVOKE team FROM ann")]
    {
        for is_undone in [false, true] {
            ann.run("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s").await;
            admin.run(give).await;
            ann.run("INSERT INTO t VALUES (9)").await;
            admin.run(take).await;
            match is_undone {
                true => ann.run("ROLLBACK TO s; COMMIT").await,
                false => assert_eq!(ann.state("COMMIT").await, "40001", "{take}"),
            }
        }
    }
    assert_eq!(admin.rows("TABLE t").await, ["1", "1"]);
}

#[tokio::test]
async fn a_delete_of_no_rows_commits_under_stricter_policies() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run(LOW_OR_TEAM).await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    ann.run("BEGIN; DELETE FROM t WHERE k = 1").await;
    admin.run("DROP POLICY low ON t").await;
    known_bug::shows("a DELETE of no rows rests on no policy", patiently(ann.simple_query("COMMIT")).await.is_ok());
}
