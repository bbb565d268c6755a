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
    eventually("both nodes answer", async || admin.rows(events).await == expected).await;
}
