//! Temporary tables among sessions and through failures. `sql/temporary.slt` has what one session sees.

use std::time::Duration;

use nix::sys::signal::Signal;

use crate::harness::{Cluster, eventually};

/// The catalog gives up no session sooner.
const LEASE: Duration = Duration::from_secs(30);

const CREATE: &str = "CREATE TEMP TABLE t AS SELECT generate_series(1, 1000) AS n";
const COUNT: &str = "SELECT count(*) FROM t";

#[tokio::test]
async fn no_other_session_can_reach_a_temporary_table() {
    let cluster = Cluster::start(1).await;
    let (owner, other) = (cluster.connect(1).await, cluster.connect(1).await);
    owner.run(CREATE).await;
    let schema = owner.row("SELECT table_schema FROM information_schema.tables WHERE table_name = 't'").await;
    for listing in ["shardline.tables", "pg_class WHERE relname = 't'", "pg_namespace WHERE nspname LIKE 'pg_temp%'"] {
        assert_eq!(other.row(&format!("SELECT count(*) FROM {listing}")).await, "0", "{listing}");
    }
    other.run("CREATE TEMP TABLE t (n integer)").await;
    assert_eq!(other.copy("COPY t FROM STDIN", "1\n2\n").await.unwrap(), 2);
    for (sql, state) in [
        (format!("TABLE {schema}.t"), "42P01"),
        (format!("TRUNCATE {schema}.t"), "3F000"),
        (format!("CREATE TABLE {schema}.u (n integer)"), "3F000"),
        (format!("DROP SCHEMA {schema} CASCADE"), "0A000"),
    ] {
        assert_eq!(other.state(&sql).await, state, "{sql}");
    }
    assert_eq!([owner.row(COUNT).await, other.row(COUNT).await], ["1000", "2"]);
}

#[tokio::test]
async fn a_temporary_view_keeps_what_it_reads_until_its_session_ends() {
    const VIEWS: &str = "CREATE TABLE t (n integer); CREATE TEMP VIEW v AS TABLE t; CREATE TEMP VIEW w AS TABLE v";
    let cluster = Cluster::start(1).await;
    let (owner, other) = (cluster.connect(1).await, cluster.connect(1).await);
    owner.run(VIEWS).await;
    assert_eq!(owner.row("SELECT count(*) FROM shardline.definitions WHERE kind = 'view'").await, "0");
    for (sql, state) in [("TABLE v", "42P01"), ("DROP TABLE t", "2BP01"), ("ALTER TABLE t ALTER n TYPE text", "0A000")]
    {
        assert_eq!(other.state(sql).await, state, "{sql}");
    }
    other.run("DROP TABLE t CASCADE").await;
    assert_eq!(owner.state("TABLE w").await, "42P01");
    owner.run(VIEWS).await;
    drop(owner);
    eventually("the views are gone", async || other.simple_query("DROP TABLE t").await.is_ok()).await;
}

#[tokio::test]
async fn temporary_tables_outlive_other_nodes_and_go_with_their_session_or_its_node() {
    let cluster = Cluster::on_files(5).await;
    let (closed, paused, killed) = (cluster.connect(1).await, cluster.connect(4).await, cluster.connect(5).await);
    closed.run("CREATE TABLE t (n integer)").await;
    for client in [&closed, &paused, &killed] {
        client.run(CREATE).await;
    }
    cluster.kill([5]).await;
    cluster.signal(4, Signal::SIGSTOP);
    assert_eq!(closed.row(COUNT).await, "1000");
    drop(closed);
    let has_files = || (1..=3).any(|node| !cluster.segments(node).is_empty());
    assert!(has_files());
    tokio::time::sleep(LEASE).await;
    eventually("the tables' files are deleted", async || !has_files()).await;

    // The name must not fall through to the permanent table.
    cluster.signal(4, Signal::SIGCONT);
    eventually("the session hears of its loss", async || paused.state(COUNT).await == "55000").await;
    assert_eq!(paused.state("DROP TABLE t").await, "55000");
    paused.run("DISCARD TEMP").await;
    assert_eq!(paused.row(COUNT).await, "0");
}

#[tokio::test]
async fn a_temporary_view_stays_with_its_session_whatever_others_do_to_its_table() {
    let cluster = Cluster::start(1).await;
    let (owner, other) = (cluster.connect(1).await, cluster.connect(1).await);
    other
        .run(
            "CREATE SCHEMA s; CREATE TYPE s.kind AS ENUM ('a'); CREATE TABLE s.parent (k int, a int, b int) PARTITION BY LIST (k);
            CREATE TABLE s.t (gone int, k int, a int, b int); ALTER TABLE s.t DROP gone; INSERT INTO s.t VALUES (1, 2, 3)",
        )
        .await;
    owner.run("CREATE TEMP VIEW v AS SELECT a FROM s.t; CREATE TEMP VIEW w AS SELECT 'a'::s.kind").await;
    other.run("ALTER TABLE s.parent ATTACH PARTITION s.t FOR VALUES IN (1)").await;
    assert_eq!([owner.row("TABLE v").await, other.state("TABLE v").await], ["2", "42P01"]);
    other.run("DROP SCHEMA s CASCADE").await;
    assert_eq!([owner.state("TABLE v").await, owner.state("TABLE w").await], ["42P01"; 2]);
}

#[tokio::test]
async fn what_is_discarded_holds_up_nothing() {
    let cluster = Cluster::start(1).await;
    let client = cluster.connect(1).await;
    for (make, drop) in [
        ("CREATE TABLE t (n int); CREATE TEMP VIEW v AS TABLE t", "DROP TABLE t"),
        ("CREATE TYPE kind AS ENUM ('a'); CREATE TEMP TABLE t (k kind)", "DROP TYPE kind"),
    ] {
        client.run(make).await;
        client.run("BEGIN READ ONLY; DISCARD TEMP; ROLLBACK").await;
        assert_eq!(client.state(drop).await, "2BP01");
        client.run(&format!("DISCARD TEMP; {drop}")).await;
    }
}
