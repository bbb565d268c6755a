//! Users, their passwords and their rights.

use std::fs;

use futures::future::join_all;

use crate::{
    gauge::anonymous_bytes,
    harness::{Client, Cluster, eventually, refusal},
    memory::{REFERENCE, list},
};

pub async fn log_in(
    cluster: &Cluster,
    node: usize,
    user: &str,
    password: &str,
) -> Result<Client, tokio_postgres::Error> {
    let (host, port) =
        cluster.node(node).sql.split_once(':').map(|(host, port)| (host.to_owned(), port.to_owned())).unwrap();
    Client::connect(&format!("host={host} port={port} user={user} password='{password}'")).await
}

/// Gives an admin's session on the first node.
async fn with_users(cluster: &Cluster) -> Client {
    let setup = "CREATE USER root PASSWORD 'pw-root' RIGHTS admin; CREATE USER wes WITH RIGHTS write PASSWORD 'pw-wes';
        CREATE USER ann PASSWORD 'pw-ann' RIGHTS read; CREATE TABLE t (a integer); INSERT INTO t VALUES (1)";
    cluster.connect(1).await.run(setup).await;
    log_in(cluster, 1, "root", "pw-root").await.unwrap()
}

#[tokio::test]
async fn each_right_allows_what_it_says_and_no_more() {
    let cluster = Cluster::start(2).await;
    let root = with_users(&cluster).await;
    let (ann, wes) =
        (log_in(&cluster, 2, "ann", "pw-ann").await.unwrap(), log_in(&cluster, 2, "wes", "pw-wes").await.unwrap());
    assert_eq!(ann.row("SELECT current_user, a FROM t").await, "ann|1");
    ann.run("EXPLAIN DELETE FROM t").await;
    let writes = [
        "INSERT INTO t VALUES (2)",
        "UPDATE t SET a = 3",
        "EXPLAIN ANALYZE DELETE FROM t",
        "WITH none AS (SELECT 1) DELETE FROM t",
        "CREATE TABLE u AS SELECT * FROM t",
        "CREATE VIEW v AS SELECT 1",
        "ANALYZE t",
        "TRUNCATE t",
        "DROP TABLE u",
    ];
    assert_eq!(ann.state("COPY t FROM STDIN").await, "42501");
    for sql in writes {
        assert_eq!(ann.state(sql).await, "42501", "{sql}");
        wes.run(sql).await;
    }
    let for_admins = [
        "DRAIN NODE n2",
        "CREATE USER x PASSWORD 'x' RIGHTS read",
        "ALTER USER wes RIGHTS admin",
        "ALTER USER ann PASSWORD 'x'",
        "DROP USER ann",
    ];
    for sql in for_admins {
        assert_eq!(wes.state(sql).await, "42501", "{sql}");
    }
    assert_eq!(root.state("CREATE USER ann PASSWORD 'x'").await, "42710");
    assert_eq!(root.state("DROP USER nobody").await, "42704");
    root.run("BEGIN; DROP USER wes; ROLLBACK; DROP USER IF EXISTS nobody").await;
    let users = ann.rows("SELECT * FROM shardline.users WHERE name <> 'shardline' ORDER BY name").await;
    assert_eq!(users, ["ann|read", "root|admin", "wes|write"]);
    root.run("DROP USER IF EXISTS shardline").await;
    for sql in ["DROP USER root", "ALTER USER root RIGHTS write"] {
        assert_eq!(root.state(sql).await, "55000", "{sql}");
    }
}

#[tokio::test]
async fn open_sessions_lose_their_rights_with_their_user() {
    let cluster = Cluster::start(2).await;
    let root = with_users(&cluster).await;
    let wes = log_in(&cluster, 2, "wes", "pw-wes").await.unwrap();
    root.run("ALTER USER wes RIGHTS read").await;
    assert_eq!(wes.state("INSERT INTO t VALUES (2)").await, "42501");

    root.run("ALTER USER wes RIGHTS write").await;
    wes.run("BEGIN; INSERT INTO t VALUES (2)").await;
    root.run("DROP USER wes; CREATE USER wes PASSWORD 'another' RIGHTS admin").await;
    log_in(&cluster, 2, "wes", "another").await.unwrap();
    assert_eq!(wes.state("COMMIT").await, "28000");
    assert_eq!(wes.state("SELECT * FROM t").await, "28000");
    assert_eq!(refusal(wes.prepare("SELECT * FROM t").await).code().code(), "28000");
    assert_eq!(root.row("SELECT a FROM t").await, "1");
}

#[tokio::test]
async fn passwords_are_checked_on_every_node_and_shown_nowhere() {
    let cluster = Cluster::start(3).await;
    let root = with_users(&cluster).await;
    log_in(&cluster, 2, "ann", "pw-ann").await.unwrap().run("ALTER USER ann PASSWORD 'pw-ﬁne é'").await;
    let (wrong, unknown) = (log_in(&cluster, 3, "ann", "pw-ann").await, log_in(&cluster, 3, "bob", "pw-ann").await);
    let (wrong, unknown) = (refusal(wrong), refusal(unknown));
    assert_eq!(wrong.code().code(), "28P01");
    assert_eq!(format!("{wrong:?}").replace("ann", "bob"), format!("{unknown:?}"));
    for client in join_all((0..300).map(|_| log_in(&cluster, 3, "ann", "pw-ﬁne é"))).await {
        assert_eq!(client.unwrap().row("SELECT current_user").await, "ann");
    }

    let mut shown = String::new();
    for sql in ["ALTER USER ann PASWORD 'pw-x'", "ALTER USER ann 'pw-x'", "CREATE USER ann PASSWORD 'pw-x'"] {
        shown += &format!("{:?}", refusal(root.simple_query(sql).await));
    }
    shown += &root.rows("SELECT * FROM shardline.queries").await.concat();
    assert!(shown.contains("ALTER USER ann PASSWORD ***"), "{shown}");
    shown.extend(cluster.nodes().iter().map(|node| fs::read_to_string(&node.log).unwrap()));
    assert!(!shown.contains("pw-"), "{shown}");
}

#[tokio::test]
async fn only_its_user_and_admins_see_a_statement() {
    let cluster = Cluster::start(2).await;
    let root = with_users(&cluster).await;
    let log_in = async |node, user| log_in(&cluster, node, user, &format!("pw-{user}")).await.unwrap();
    let (ann, wes) = (log_in(1, "ann").await, log_in(2, "wes").await);
    ann.run("SELECT count(*) FROM t WHERE a::text = 'private'").await;
    assert_eq!(ann.state("SELECT (a || 'private')::integer FROM t").await, "22P02");
    let view = "CREATE VIEW seen AS SELECT count(*) AS listed, count(*) FILTER (WHERE query LIKE '%private%') AS texts,
        count(error) AS errors, count(profile) > 0 AS plans FROM shardline.queries WHERE username = 'ann' AND node = 'n1'";
    root.run(view).await;
    let (seen, all, nothing) = ("SELECT * FROM seen", "2|2|1|t", "2|0|0|f");
    assert_eq!(root.row(seen).await, all);
    assert_eq!(log_in(2, "ann").await.row(seen).await, all);
    for (rights, expected) in [("write", nothing), ("admin", all), ("read", nothing)] {
        root.run(&format!("ALTER USER wes RIGHTS {rights}")).await;
        assert_eq!(wes.row(seen).await, expected, "{rights}");
    }
    root.run("DROP USER ann; CREATE USER ann PASSWORD 'pw-ann' RIGHTS read").await;
    assert_eq!(log_in(2, "ann").await.row(seen).await, nothing);
}

#[tokio::test]
async fn an_unknown_database_is_refused() {
    let cluster = Cluster::start(1).await;
    with_users(&cluster).await;
    let open = async |name| Client::connect(&format!("postgresql://ann:pw-ann@{}/{name}", cluster.node(1).sql)).await;
    for name in ["shardline", "postgres", "db", "ann"] {
        assert_eq!(open(name).await.unwrap().row("SELECT current_database(), a FROM t").await, format!("{name}|1"));
    }
    for name in ["dev", "wes", "Shardline", "template1"] {
        assert_eq!(refusal(open(name).await).code().code(), "3D000", "{name}");
    }
}

#[tokio::test]
async fn only_its_user_or_an_admin_cancels_a_query() {
    let cluster = Cluster::start(2).await;
    let root = with_users(&cluster).await;
    let log_in = async |node, user| log_in(&cluster, node, user, &format!("pw-{user}")).await.unwrap();
    let (victim, ann, wes) = (log_in(2, "ann").await, log_in(1, "ann").await, log_in(1, "wes").await);
    for canceller in [&ann, &root] {
        let cancel = async {
            let cancel = format!("CANCEL QUERY {}", crate::activity::running_id(&root).await);
            assert_eq!(wes.state(&cancel).await, "42501");
            canceller.run(&cancel).await;
        };
        assert_eq!(tokio::join!(victim.state(crate::admission::ENDLESS), cancel).0, "57014");
    }
}

#[tokio::test]
async fn a_dropped_user_gets_no_more_rows_and_loses_the_session() {
    let cluster = Cluster::start(2).await;
    let root = with_users(&cluster).await;
    let (holder, mut pager) =
        (log_in(&cluster, 2, "ann", "pw-ann").await.unwrap(), log_in(&cluster, 2, "ann", "pw-ann").await.unwrap());
    let query = "SELECT * FROM generate_series(1, 10) ORDER BY 1";
    holder.run(&format!("DECLARE c CURSOR WITH HOLD FOR {query}")).await;
    assert_eq!(holder.row("FETCH 1 FROM c").await, "1");
    let transaction = pager.postgres.transaction().await.unwrap();
    let portal = transaction.bind(query, &[]).await.unwrap();
    assert_eq!(transaction.query_portal(&portal, 1).await.unwrap().len(), 1);

    root.run("DROP USER ann").await;
    assert_eq!(holder.state("FETCH 1 FROM c").await, "28000");
    assert_eq!(refusal(transaction.query_portal(&portal, 1).await).code().code(), "28000");
    eventually("the session is closed", async || holder.is_closed()).await;
}

#[tokio::test]
async fn changes_of_rights_behind_an_open_snapshot_take_no_memory() {
    let cluster = Cluster::start_with(1, REFERENCE).await;
    let (admin, reader) = (cluster.connect(1).await, cluster.connect(1).await);
    admin.run(&list(100, ";", |at| format!("CREATE USER u{at} PASSWORD 'pw' RIGHTS read"))).await;
    reader.run("BEGIN; SELECT 1").await;
    let churn = async |rounds| {
        for right in ["write", "read"].iter().cycle().take(rounds) {
            admin.run(&list(100, ";", |at| format!("ALTER USER u{at} RIGHTS {right}"))).await;
        }
        anonymous_bytes(&cluster.node(1))
    };
    // The first rounds fill the catalog's caches, whose size is fixed.
    let (before, after) = (churn(200).await, churn(200).await);
    assert!(after < before + (5 << 20), "{before} {after}");
    assert_eq!(reader.rows("SELECT DISTINCT rights FROM shardline.users WHERE name LIKE 'u%'").await, ["read"]);
}
