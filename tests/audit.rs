//! `shardline.audit`.

use crate::{
    harness::{Cluster, eventually},
    users::log_in,
};

#[tokio::test]
async fn logins_grants_and_definitions_are_recorded_for_admins_and_outlive_a_restart() {
    let cluster = Cluster::start(2).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'sesame'; CREATE TABLE t (k int); GRANT SELECT ON t TO ann").await;
    admin.run("INSERT INTO t VALUES (1); UPDATE t SET k = 2; ANALYZE t").await;
    assert!(log_in(&cluster, 2, "ann", "guess").await.is_err());
    let ann = log_in(&cluster, 2, "ann", "sesame").await.unwrap();
    assert_eq!([ann.row("TABLE t").await, ann.state("DROP TABLE t").await], ["2", "42501"]);

    let events = "SELECT kind, username = 'ann', address IS NULL, error IS NULL, left(query, 12) FROM shardline.audit
        WHERE kind <> 'login' OR username = 'ann' ORDER BY happened_at";
    let expected = [
        "rights|f|t|t|CREATE USER ",
        "definition|f|t|t|CREATE TABLE",
        "rights|f|t|t|GRANT SELECT",
        "login|t|f|f|NULL",
        "login|t|f|t|NULL",
        "definition|t|t|f|DROP TABLE t",
    ];
    eventually("all are written", async || admin.rows(events).await.len() >= expected.len()).await;
    assert_eq!(admin.rows(events).await, expected);
    assert_eq!(admin.row("SELECT count(*) FROM shardline.audit WHERE query LIKE '%sesame%'").await, "0");
    assert_eq!(ann.row("SELECT count(*) FROM shardline.audit").await, "0");

    cluster.kill([1, 2]).await;
    cluster.launcher("up").await;
    let admin = cluster.connect(2).await;
    eventually("both nodes answer", async || admin.simple_query(events).await.is_ok()).await;
    assert_eq!(admin.rows(events).await, expected);
}

const RIGHTS: &str = "SELECT query FROM shardline.audit WHERE kind = 'rights' ORDER BY happened_at";

#[tokio::test]
async fn a_change_of_rights_is_recorded_with_all_but_its_password() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    let changes = [
        ("CREATE ROLE a PASSWORD 'sesame' CREATEROLE", "CREATE USER a PASSWORD *** NOLOGIN CREATEROLE"),
        (
            "CREATE USER \"B c\" IN ROLE a PASSWORD 'sesame' BYPASSRLS",
            "CREATE USER \"B c\" PASSWORD *** BYPASSRLS IN ROLE a",
        ),
        ("CREATE USER d PASSWORD 'sesame' ROLE a ADMIN \"B c\"", "CREATE USER d PASSWORD *** ROLE a ADMIN \"B c\""),
        (
            "ALTER USER a NOINHERIT LOGIN PASSWORD 'sesame' SUPERUSER",
            "ALTER USER a PASSWORD *** SUPERUSER LOGIN NOINHERIT",
        ),
    ];
    for (sql, _) in changes {
        admin.run(sql).await;
    }
    assert_eq!(admin.rows(RIGHTS).await, changes.map(|it| it.1));
    let padded = format!("GRANT /* {} */ a TO CURRENT_USER", "é".repeat(20_000));
    admin.run(&padded).await;
    assert_eq!(admin.rows(RIGHTS).await[changes.len()..].concat(), padded);
    for _ in 0..80 {
        admin.run(&format!("GRANT /* {} */ a TO CURRENT_USER", "x".repeat(250_000))).await;
    }
    assert_eq!(admin.rows(&format!("{RIGHTS} LIMIT {}", changes.len())).await, changes.map(|it| it.1));
}

#[tokio::test]
async fn a_statement_that_is_refused_while_it_is_prepared_is_recorded() {
    let cluster = Cluster::start(1).await;
    let admin = cluster.connect(1).await;
    admin.run("CREATE USER ann PASSWORD 'pw'; CREATE SCHEMA hr; CREATE TABLE hr.pay (k int)").await;
    let ann = log_in(&cluster, 1, "ann", "pw").await.unwrap();
    let attempts = ["GRANT SELECT ON hr.pay TO ann", "DROP TABLE hr.pay"];
    for sql in attempts.into_iter().chain(["TABLE hr.pay"]) {
        ann.prepare(sql).await.unwrap_err();
    }
    let refused = "SELECT query FROM shardline.audit WHERE error LIKE '%permission denied%' ORDER BY happened_at";
    assert_eq!(admin.rows(refused).await, attempts);
}

#[tokio::test]
async fn a_reading_that_lacks_a_node_fails_and_a_kill_loses_no_change_of_rights() {
    let cluster = Cluster::start(3).await;
    let admin = cluster.connect(1).await;
    cluster.connect(3).await.run("CREATE ROLE late").await;
    cluster.kill([3]).await;
    eventually("the others have a leader", async || admin.simple_query("SELECT 1").await.is_ok()).await;
    assert_eq!(admin.state(RIGHTS).await, "58000");
    assert_eq!(admin.row("SELECT count(*) FROM shardline.audit WHERE node <> 'n3' AND kind = 'rights'").await, "0");
    cluster.launcher("up").await;
    eventually("it answers", async || admin.simple_query(RIGHTS).await.is_ok()).await;
    assert_eq!(admin.rows(RIGHTS).await, ["CREATE ROLE late"]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn rights_change_only_once_the_record_is_synced() {
    let mut cluster = Cluster::unstarted();
    cluster.preload(include_str!("preload/failing_fsync.rs"));
    cluster.launcher("up --port 0 --nodes 1 --memory 256MiB --threads 2").await;
    let (admin, history) = (cluster.connect(1).await, cluster.node(1).data.join("history"));
    std::fs::create_dir_all(&history).unwrap();
    std::fs::write(history.join("fsync-fails"), "").unwrap();
    assert_eq!(admin.state("CREATE ROLE unrecorded").await, "58030");
    admin.run("CREATE TABLE t (k int); DROP TABLE t").await;
    assert_eq!(admin.row("SELECT count(*) FROM shardline.audit WHERE kind = 'definition'").await, "2");
    std::fs::remove_file(history.join("fsync-fails")).unwrap();
    admin.run("CREATE ROLE recorded").await;
    assert_eq!(admin.rows("SELECT rolname FROM pg_roles WHERE rolname LIKE '%recorded'").await, ["recorded"]);
    assert_eq!(admin.rows(RIGHTS).await, ["CREATE ROLE unrecorded", "CREATE ROLE recorded"]);
}

#[tokio::test]
async fn the_record_outlasts_a_node_that_is_drained() {
    let cluster = Cluster::start(4).await;
    let admin = cluster.connect(1).await;
    cluster.connect(4).await.run("CREATE ROLE early").await;
    admin.run("DRAIN NODE 'n4'").await;
    let state = "SELECT state FROM shardline.nodes WHERE node = 'n4'";
    eventually("it is drained", async || admin.rows(state).await == ["drained"]).await;
    cluster.kill([4]).await;
    eventually("it is forgotten", async || admin.rows(state).await.is_empty()).await;
    let is_told = admin.simple_query(RIGHTS).await.is_err() || !admin.rows(RIGHTS).await.is_empty();
    crate::known_bug::shows("the audit record has every change of rights, or says what it lacks", is_told);
}
